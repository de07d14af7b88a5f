//! Decides when a client sends a request, and when it calls further validators. The client library and the
//! simulator's clients share these rules.
//!
//! Invariants: nothing here does I/O or reads a clock, and nothing here affects a request's result.
//! Every copy of a request has the same id, so it executes at most once.

mod copy_budget;
mod delays;
mod omission;
mod secondary;
mod window;

pub use copy_budget::CopyBudget;
pub use delays::{
    FAN_OUT, FinalityDelay, MIN_FAILBACK_DELAY, MIN_HEDGE_DELAY, ORDERING_DELAY,
    SILENCE_GRACE_PERIOD, compute_hedge_interval,
};
pub use omission::{MIN_POLL_INTERVAL, OmissionAction, OmissionDetector};
pub use secondary::Secondary;
pub use window::WindowUsage;
