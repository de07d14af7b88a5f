//! What a validator knows of its peers, and the rate limiter for their budgets. Neither does I/O.
//!
//! Every `now_ms` is a monotonic time in milliseconds. Its origin is arbitrary, but must be the same
//! in all calls on one value. No argument causes a panic, so all may come from a peer.

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod table;
mod token_bucket;

pub use table::{FIRST_BAN_MS, MAX_BAN_MS, PeerTable};
pub use token_bucket::TokenBucket;
