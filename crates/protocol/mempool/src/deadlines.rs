//! The cost of a request, and the times that a leader has for one.

use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Request, SignedRequest};

use crate::LeaderClock;

/// Bounds the size of a report in a small validator set.
const MAX_QUANTUM: usize = 2 * MAX_REQUEST_OPERATIONS;

/// The share of a batch's capacity that `request` takes, in operations.
pub fn compute_cost(request: &Request) -> usize {
    request.compute_cost()
}

pub fn sum_costs(requests: &[SignedRequest]) -> usize {
    requests.iter().map(|signed| compute_cost(&signed.request)).sum()
}

/// The values by which a validator judges the current leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadlines {
    /// The leader timeout `T`.
    pub timeout_ms: u64,
    /// The load `N`: the allowance of the requests that one batch interval finalizes.
    pub load_ms: u64,
    /// The cost per second that every member is promised, and its sum over all members.
    pub fair_share: u64,
    pub total_share: u64,
    pub clock: LeaderClock,
}

impl Deadlines {
    /// The time from the arrival of a batch to its finality.
    pub fn get_deadline_ms(&self) -> u64 {
        self.timeout_ms + self.load_ms
    }

    /// Rule R6: for how long a request that went to collectors may be in no batch.
    pub fn get_merge_timeout_ms(&self) -> u64 {
        self.get_report_interval_ms(0) / 2
    }

    /// The cost that one report holds.
    pub fn get_quantum(&self) -> usize {
        ((self.fair_share * self.timeout_ms / 2000) as usize).clamp(1, MAX_QUANTUM)
    }

    /// The further time for a member's backlog of `cost`, beyond the first quantum.
    pub fn get_queue_delay_ms(&self, cost: usize) -> u64 {
        cost.saturating_sub(self.get_quantum()) as u64 * 1000 / self.fair_share.max(1)
    }

    /// For how long the leader may pass over a backlog of `cost`, and the pause after a report of that cost.
    pub fn get_report_interval_ms(&self, cost: usize) -> u64 {
        (self.timeout_ms + self.load_ms) / 2 + self.get_queue_delay_ms(cost)
    }

    /// For how much longer the leader may pass over a report of `cost`.
    pub fn get_report_deadline_ms(&self, cost: usize) -> u64 {
        self.get_report_interval_ms(cost) + self.timeout_ms / 4
    }
}
