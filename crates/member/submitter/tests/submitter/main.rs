//! The integration tests of the submitter, against a mock ledger.

mod budgets;
mod calls;
mod delays;
mod refusals;
mod retention;
