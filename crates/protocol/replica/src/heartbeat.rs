//! The request for an empty batch, which advances an idle chain's timestamp and round.

use silverbrook_types::{Throttle, Time};

/// An empty batch is ordered only after this long without a batch.
const IDLE_MS: u64 = 1000;

#[derive(Default)]
pub struct Heartbeat {
    last_batch_ms: Option<u64>,
    requested_ms: Option<u64>,
    request_timer: Throttle,
}

impl Heartbeat {
    /// Since when the leader owes a batch.
    pub fn requested_ms(&self) -> Option<u64> {
        self.requested_ms
    }

    /// Whether this validator may ask every other for an empty batch.
    pub fn try_request(&mut self, now: Time) -> bool {
        self.is_idle(now) && self.request_timer.try_acquire(now, IDLE_MS)
    }

    /// Returns whether the request is new. The leader may have finalized the last batch after its
    /// followers, so it accepts a request at any time, and they limit the rate.
    pub fn handle_request(&mut self, now: Time, is_leader: bool) -> bool {
        let is_new = (is_leader || self.is_idle(now)) && self.requested_ms.is_none();
        if is_new {
            self.requested_ms = Some(now.monotonic_ms);
        }
        is_new
    }

    /// Whether the leader is to cut the empty batch.
    pub fn is_due(&self, now: Time) -> bool {
        self.requested_ms.is_some()
            && self.last_batch_ms.is_none_or(|last_ms| now.since(last_ms) >= IDLE_MS / 2)
    }

    pub fn record_batch(&mut self, now: Time) {
        (self.last_batch_ms, self.requested_ms) = (Some(now.monotonic_ms), None);
    }

    fn is_idle(&self, now: Time) -> bool {
        self.last_batch_ms.is_none_or(|last_ms| now.since(last_ms) >= IDLE_MS)
    }
}
