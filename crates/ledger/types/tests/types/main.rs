//! The integration tests of the data model.

mod epochs;
mod lanes;
mod timelines;
mod verification;
