//! The integration tests of the submitter, against a mock ledger.

mod calls;
mod delays;
mod known_failures;
mod refusals;
