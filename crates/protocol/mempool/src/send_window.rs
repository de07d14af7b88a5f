//! Flow control between a validator and the leader (rule R1). The chain is the acknowledgement.

use silverbrook_types::Time;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;

use crate::decaying_sum::DecayingSum;

/// The initial windows of all validators together.
const TOTAL_INITIAL_COST: usize = 8 * MAX_BATCH_OPERATIONS;
pub const MAX_WINDOW_COST: usize = 2 * MAX_BATCH_OPERATIONS;
/// Growth decays with this time constant, so a steady window holds this period's requests. It
/// exceeds the ordering deadline, or a leader within that could still throttle a busy member.
const GROWTH_PERIOD_MS: u64 = 1000;

/// The cost per second that a validator forwards for other members than its own. Their clients may
/// send the same requests to every validator.
pub fn get_guest_rate(validator_count: usize) -> u64 {
    const TOTAL_GUEST_COST_PER_SECOND: usize = 100 * MAX_BATCH_OPERATIONS;
    (TOTAL_GUEST_COST_PER_SECOND / validator_count) as u64
}

/// A validator's share of the initial windows.
pub fn get_initial_cost(validator_count: usize) -> usize {
    TOTAL_INITIAL_COST / validator_count
}

/// One member's requests between this validator and a batch.
#[derive(Default)]
pub struct SendWindow {
    in_flight_cost: usize,
    growth: DecayingSum<GROWTH_PERIOD_MS>,
}

impl SendWindow {
    /// The last request may exceed the window.
    pub fn is_open(&self, now: Time, initial_cost: usize) -> bool {
        self.in_flight_cost < MAX_WINDOW_COST.min(initial_cost + self.growth.get_sum(now) as usize)
    }

    pub fn in_flight_cost(&self) -> usize {
        self.in_flight_cost
    }

    pub fn record_sent(&mut self, cost: usize) {
        self.in_flight_cost += cost;
    }

    /// The leader no longer holds a request of `cost`.
    pub fn release(&mut self, cost: usize) {
        self.in_flight_cost -= cost;
    }

    pub fn record_ordered(&mut self, now: Time, cost: usize) {
        self.growth.add_cost(now, cost);
    }
}
