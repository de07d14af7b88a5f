//! Schedules proof aggregation across validators, as a state machine without I/O.
//!
//! The statement to prove is a line of positions: the units of the genesis proof, then one position
//! per finalized batch. The *aggregate* is a proof from position 0. No validator has a role: each
//! picks its own tasks from a fixed tree. Claims prevent duplicate work, and a validator whose
//! aggregate lags ignores them. Comments cite rules A1 to A8 of `crates/protocol/aggregation/README.md`.
//!
//! Invariants: only a proof that the [`Verifier`] accepted here is stored, served or used as an
//! input. A validator verifies at most one proof per request of its own, and runs at most one job at
//! a time. It affects ordering only through [`Scheduler::is_behind`] and
//! [`Scheduler::get_min_batch_interval_ms`].

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

#[cfg(feature = "adversary")]
pub mod adversary;
mod claims;
mod gossip;
mod interface;
mod lag;
mod message;
mod range_server;
mod range_store;
mod scheduler;
mod timing;
mod tree;

pub use interface::{Job, JobOutput, Output, Verdict, Verifier};
pub use lag::{MAX_BATCH_INTERVAL_MS, THROTTLE_LAG_MS};
pub use message::{Message, Position, RangeProof, Span};
pub use scheduler::Scheduler;
pub use tree::{BRANCH_LEAF_COUNT, LEAF_LENGTH};
