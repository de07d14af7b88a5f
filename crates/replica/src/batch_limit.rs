//! Spreads the backlog of a leader change over several batches.
//!
//! Finality is in order, and one prover proves a whole batch. A single batch with the backlog of
//! half a second would take several times the usual proving time, while the other provers idle.
//! So a new leader first proposes batches of about the usual size at a shorter interval, and lets
//! them grow only if the backlog outlasts that.

use silverbrook_types::Time;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

use crate::Replica;

/// The limit reaches `max_batch_operations` after at most this many leader timeouts.
const RAMP_TIMEOUT_COUNT: u64 = 4;
/// The divisor of the batch interval while a new leader has a backlog.
const BACKLOG_INTERVAL_DIVISOR: u64 = 3;

impl Replica {
    /// The largest batch that this validator proposes now.
    pub(crate) fn get_batch_limit(&self, now: Time) -> usize {
        let (max_count, delay_ms) = (self.config.max_batch_operations, self.get_ramp_delay_ms());
        let ramp_ms = RAMP_TIMEOUT_COUNT * self.config.leader_timeout_ms - delay_ms;
        let elapsed_ms = now.since(self.consensus.get_term_start_ms() + delay_ms).min(ramp_ms);
        let growth_count = (max_count as u64 * elapsed_ms / ramp_ms) as usize;
        let start_count =
            (self.monitor.mean_operation_count * 5 / 4).max(2 * MAX_REQUEST_OPERATIONS);
        (start_count + growth_count).min(max_count)
    }

    /// The least time between the last batch and the next one that this validator proposes.
    pub(crate) fn get_batch_interval_ms(&self, now: Time) -> u64 {
        let has_backlog = now.since(self.consensus.get_term_start_ms()) < self.get_ramp_delay_ms()
            && self.mempool.count_operations() >= self.get_batch_limit(now);
        self.config.batch_interval_ms / if has_backlog { BACKLOG_INTERVAL_DIVISOR } else { 1 }
    }

    /// The time from the start of a term until its batches begin to grow.
    fn get_ramp_delay_ms(&self) -> u64 {
        self.config.leader_timeout_ms / 2
    }
}
