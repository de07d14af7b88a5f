//! How far this validator's view of the ledger trails the certificates that it knows (rule F4).
//!
//! The `f` + 1 honest voters of a certified height were durable within `MAX_UNFINALIZED_BATCHES` of it,
//! and serve those heights. So no leader can make them behind, or keep another validator behind.

use std::collections::VecDeque;

use silverbrook_types::limits::{MAX_UNFINALIZED_BATCHES, RETRY_INTERVAL_MS};
use silverbrook_types::{Height, Time};

/// A validator is behind from this lag on. A leader can hold every voter at two thirds of it.
const BEHIND_LAG: u64 = MAX_UNFINALIZED_BATCHES * 3 / 2;
/// It stays behind until its lag is at most this, or has been within `BEHIND_LAG` for the timeout.
const CAUGHT_UP_LAG: u64 = 16;
const BEHIND_TIMEOUT_MS: u64 = 5000;
/// A validator whose lag has been the same for this long has no peer that serves it.
const STALL_TIMEOUT_MS: u64 = 2000;
/// The same with a quorum of links, whose peers may all lack the heights. It outlasts the repeats of a request.
const LINKED_STALL_TIMEOUT_MS: u64 = 30_000;
/// Bound on the arrivals that are kept. Further certificates count as having come with the last.
const MAX_ARRIVAL_COUNT: usize = 4 * MAX_UNFINALIZED_BATCHES as usize;

#[derive(Default)]
pub struct LagTracker {
    /// While this validator is behind, the last time at which its lag exceeded `BEHIND_LAG`.
    behind_ms: Option<u64>,
    /// The lag, and the time of its last change.
    last_change: (u64, u64),
    /// The certified heights above the chain, each with the leader's clock at its certificate's arrival.
    arrivals: VecDeque<(Height, u64)>,
}

impl LagTracker {
    /// `lag` is the number of certified heights that are not durable here.
    pub fn record_lag(&mut self, now: Time, lag: u64) {
        if lag != self.last_change.0 {
            self.last_change = (lag, now.monotonic_ms);
        }
        self.behind_ms = match lag > BEHIND_LAG {
            true => Some(now.monotonic_ms),
            false => self
                .behind_ms
                .filter(|&it| lag > CAUGHT_UP_LAG && now.since(it) < BEHIND_TIMEOUT_MS),
        };
    }

    pub fn is_behind(&self) -> bool {
        self.behind_ms.is_some()
    }

    /// Whether this validator is behind, and may expect that to end. Without progress it cannot, and
    /// serves the reads that it served before it learned of its lag.
    pub fn is_catching_up(&self, now_ms: u64, has_quorum: bool, is_fetching: bool) -> bool {
        let timeout_ms = if has_quorum { LINKED_STALL_TIMEOUT_MS } else { STALL_TIMEOUT_MS };
        self.is_behind() && (has_quorum && is_fetching || now_ms < self.last_change.1 + timeout_ms)
    }

    /// For how long a certified batch has been missing from the chain, beyond the time of one pull.
    /// A request may be in that batch. `clock_ms` is the reading of the leader's clock.
    pub fn measure_unseen_ms(
        &mut self,
        clock_ms: u64,
        (committed_height, certified_height): (Height, Height),
    ) -> u64 {
        let is_full = self.arrivals.len() == MAX_ARRIVAL_COUNT;
        match self.arrivals.back_mut() {
            Some((height, _)) if is_full || *height == certified_height => {
                *height = certified_height
            }
            _ => self.arrivals.push_back((certified_height, clock_ms)),
        }
        while self.arrivals.pop_front_if(|(height, _)| *height <= committed_height).is_some() {}
        let oldest = self.arrivals.front();
        oldest.map_or(0, |(_, arrival_ms)| clock_ms.saturating_sub(arrival_ms + RETRY_INTERVAL_MS))
    }
}
