//! The integration tests of audits.

mod bundle;
mod circuit_2;
mod history;
mod switch;
