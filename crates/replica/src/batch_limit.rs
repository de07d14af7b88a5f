//! Spreads the backlog of a leader change over several batches.
//!
//! Finality is in order, and one prover proves a whole batch. A single batch with the backlog of
//! half a second would take several times the usual proving time, while the other provers idle.

use silverbrook_types::Time;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

use crate::Replica;

/// The limit reaches `max_batch_operations` after at most this many leader timeouts.
const RAMP_TIMEOUT_COUNT: u64 = 4;

impl Replica {
    /// The largest batch that this validator proposes now.
    pub(crate) fn get_batch_limit(&self, now: Time) -> usize {
        let max_count = self.config.max_batch_operations;
        let ramp_ms = RAMP_TIMEOUT_COUNT * self.config.leader_timeout_ms;
        let elapsed_ms = now.since(self.consensus.get_term_start_ms()).min(ramp_ms);
        let start_count =
            (self.monitor.mean_operation_count * 5 / 4).max(2 * MAX_REQUEST_OPERATIONS);
        (start_count + (max_count as u64 * elapsed_ms / ramp_ms) as usize).min(max_count)
    }
}
