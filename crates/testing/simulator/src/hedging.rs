//! When the client library repeats a member's request at another validator.

use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

/// The constants of the library's `submit.rs`, `failover.rs` and `routing.rs`.
pub const FAILBACK_DELAY_MS: u64 = 2000;
pub const SUBSTITUTE_COUNT: usize = 3;
const ORDERING_DELAY_MS: u64 = 250;
const MAX_HEDGE_DELAY_MS: u64 = 5000;
const MAX_HEDGE_INTERVAL_MS: u64 = 16_000;

/// The state of one member's client.
#[derive(Clone, Default)]
pub struct HedgeSchedule {
    /// The operations of all its requests, and of those with a result.
    sent_count: usize,
    completed_count: usize,
    /// The moving average of the time from a batch's timestamp to a receipt.
    finality_ms: u64,
}

impl HedgeSchedule {
    /// Returns the request's position in the member's backlog.
    pub fn record_request(&mut self, operation_count: usize) -> usize {
        self.sent_count += operation_count;
        self.sent_count - operation_count
    }

    pub fn record_result(&mut self, operation_count: usize) {
        self.completed_count += operation_count;
    }

    pub fn record_finality(&mut self, sample_ms: u64) {
        self.finality_ms = (7 * self.finality_ms + sample_ms) / 8;
    }

    /// A request behind a full one is not hedged, unless its member has moved to another validator.
    pub fn is_queued(&self, position: usize) -> bool {
        position >= self.completed_count + MAX_REQUEST_OPERATIONS
    }

    /// The time until the next hedge of a request that has had `hedge_count`.
    pub fn get_delay_ms(&self, min_delay_ms: u64, hedge_count: u32) -> u64 {
        let expected_ms = self.finality_ms * 3 / 2 + ORDERING_DELAY_MS;
        let delay_ms = expected_ms.min(MAX_HEDGE_DELAY_MS).max(min_delay_ms);
        (delay_ms << hedge_count.saturating_sub(1).min(4)).min(MAX_HEDGE_INTERVAL_MS)
    }

    /// The time from a request's first hedge until its member moves on.
    pub fn get_skip_delay_ms(&self) -> u64 {
        self.finality_ms / 2
    }
}
