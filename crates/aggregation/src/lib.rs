//! Schedules proof aggregation across validators, as a state machine without I/O.
//!
//! The statement to prove is a line of positions: the units of the genesis proof, then one position
//! per finalized batch. The *aggregate* is a proof from position 0. One validator, the coordinator,
//! cuts the rest of the line into one-step jobs for a small pool of workers, has their results
//! joined in a tree, and announces each new aggregate, which the others pull from one another.
//! Validators replace a coordinator that falls behind.
//!
//! Invariants: only a proof that passed [`Backend::verify_range`] here is stored, served or used
//! for planning. A validator verifies one proof per request of its own, and a bounded number per
//! term from a coordinator. It runs at most one job at a time.
//! Nothing here affects finality.

mod backoff;
mod config;
mod election;
mod exchange;
mod handover;
mod lag;
mod message;
mod plan;
mod pool;
mod scheduler;
mod task;

pub use config::Config;
pub use message::{Job, Message, Position, RangeProof, Span};
pub use scheduler::{Output, Scheduler};
pub use task::{Backend, Task, TaskResult};
