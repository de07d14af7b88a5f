//! How fast each member's backlog drains, which predicts how long a new request would wait.

use std::collections::BTreeMap;

use silverbrook_types::{MemberIndex, Time};

/// Per member, a moving sum of the operations that left the queue for a batch. At a steady rate it
/// approaches the operations of one `period_ms`.
pub struct ServiceRates {
    /// The sum, and the monotonic time of its last update.
    sums: BTreeMap<MemberIndex, (usize, u64)>,
    period_ms: u64,
}

impl ServiceRates {
    pub fn new(period_ms: u64) -> Self {
        Self { sums: BTreeMap::new(), period_ms: period_ms.max(1) }
    }

    pub fn record_operations(&mut self, now: Time, member: MemberIndex, operation_count: usize) {
        let sum = self.count_recent_operations(now, member) + operation_count;
        self.sums.insert(member, (sum, now.monotonic_ms));
    }

    pub fn count_recent_operations(&self, now: Time, member: MemberIndex) -> usize {
        self.sums.get(&member).map_or(0, |&(sum, updated_ms)| {
            let remaining_ms = self.period_ms.saturating_sub(now.since(updated_ms));
            (sum as u64 * remaining_ms / self.period_ms) as usize
        })
    }
}
