//! Requests that wait for a batch, the deduplication of those that have one, and the record of what
//! the leader owes each member.
//!
//! Invariants: no pending request is in the current chain; a request that a client of this
//! validator submitted stays until it is finalized or expires, also across reverted branches;
//! memory is bounded, and no member can use up another member's share.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod key_window;
mod ordered;
mod pool;
mod queue;
mod usage;
mod watch_list;

pub use key_window::{KeyError, KeySelection, KeyWindow};
pub use ordered::OrderedRequests;
pub use pool::{Mempool, Overloaded, Source};
pub use usage::{Usage, compute_cost};
pub use watch_list::{WatchLimits, WatchList, Watcher};
