//! Whether the leader keeps the batch interval that aggregation needs (rule L1). Otherwise it could
//! raise the aggregate's lag without a bound, and with it that interval and the leader timeout.

/// Validators' values of the interval differ while it changes, so the leader may be this many times
/// faster, and ahead of that rate by this many leader timeouts.
const RATE_TOLERANCE: u64 = 2;
const BURST_TIMEOUT_COUNT: u64 = 4;

/// It measures timestamps, so that a follower's own delays do not count.
#[derive(Default)]
pub struct BatchRateMonitor {
    last_timestamp_ms: u64,
    /// The time by which the batches of this term are ahead of the tolerated rate.
    excess_ms: u64,
}

impl BatchRateMonitor {
    pub fn record_batch(&mut self, timestamp_ms: u64, min_interval_ms: u64) {
        if timestamp_ms > self.last_timestamp_ms {
            let elapsed_ms =
                timestamp_ms - std::mem::replace(&mut self.last_timestamp_ms, timestamp_ms);
            self.excess_ms =
                (self.excess_ms + min_interval_ms / RATE_TOLERANCE).saturating_sub(elapsed_ms);
        }
    }

    pub fn is_exceeded(&self, leader_timeout_ms: u64) -> bool {
        self.excess_ms > BURST_TIMEOUT_COUNT * leader_timeout_ms
    }
}
