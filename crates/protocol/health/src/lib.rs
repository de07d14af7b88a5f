//! Exchanges validators' reports of their own state, and diagnoses what delays finality.
//!
//! An open link does not show that a peer can vote, so each validator sends a [`Report`] to every
//! other. [`ReportExchange`] holds the latest ones, and [`assess_health`] turns them into the count
//! of voters and the diagnoses of a status. Nothing here performs I/O.
//!
//! Invariants: no report influences consensus; a peer's report implicates no third validator; a
//! claim about this validator ends its readiness only if more peers make it than may be faulty; no
//! report causes a panic or holds more than a fixed amount of memory.

#![cfg_attr(not(test), deny(clippy::unwrap_used, clippy::expect_used, clippy::panic))]

mod assessment;
pub mod clock;
mod diagnosis;
mod exchange;
mod report;

pub use assessment::{Observations, assess_health};
pub use exchange::ReportExchange;
pub use report::{Message, Report, ReportedState, Suspicion, VotingPhase};
