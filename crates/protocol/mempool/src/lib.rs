//! Requests on their way from a client into a batch (rules R1 to R6), without I/O.
//!
//! | Part | Runs on | Holds |
//! | --- | --- | --- |
//! | [`RequestHistory`] | Every validator | The ids and keys that the chain has used |
//! | [`GrantHistory`] | Every validator | The grant table after each batch |
//! | [`Forwarder`] | The validator that a client calls | Its clients' requests, until they are finalized or expire |
//! | [`Reporter`] | The same | Which of them the leader has passed over |
//! | [`Merger`] | A collector | The small forwards of its part, for a few milliseconds |
//! | [`WatchList`] | Every validator | The requests that peers have reported as overdue |
//! | [`LeaderQueue`], [`ReportFetcher`] | The leader | A bounded amount per validator, in fair order |
//!
//! Invariants: a backlog stays at the forwarder; memory and the rate of reports are bounded; no
//! member can use up another member's share.

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod copy_filter;
mod deadlines;
mod decaying_sum;
mod fair_queue;
mod forwarder;
mod grant_history;
mod history;
mod key_window;
mod leader_clock;
mod leader_queue;
mod merge_route;
mod merger;
mod ordered;
mod report;
mod report_fetcher;
mod reporter;
mod send_queue;
mod send_window;
#[cfg(test)]
mod tests;
mod watch_list;

pub use deadlines::{Deadlines, compute_cost, sum_costs};
pub use decaying_sum::DecayingSum;
pub use forwarder::{Forwarder, Overloaded, TOTAL_FORWARDS_PER_MS};
pub use grant_history::GrantHistory;
pub use history::RequestHistory;
pub use key_window::{KeyError, KeySelection, KeyWindow};
pub use leader_clock::LeaderClock;
pub use leader_queue::{Delivery, LeaderQueue, Selected, Source};
pub use merger::Merger;
pub use ordered::OrderedRequests;
pub use report::ReportId;
pub use report_fetcher::ReportFetcher;
pub use reporter::{HeldRequest, Reporter};
pub use watch_list::{WatchActions, WatchList};
