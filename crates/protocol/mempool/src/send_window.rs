//! Flow control between a validator and the leader (rule R1). The chain is the acknowledgement.

use silverbrook_types::Time;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;

/// The initial windows of all validators together.
const TOTAL_INITIAL_COST: usize = 8 * MAX_BATCH_OPERATIONS;
pub const MAX_WINDOW_COST: usize = 2 * MAX_BATCH_OPERATIONS;
/// Growth decays with this time constant, so a steady window holds this period's requests.
const GROWTH_PERIOD_MS: f64 = 500.0;

/// The cost per second that a validator forwards for other members than its own. Their clients may
/// send the same requests to every validator.
pub fn get_guest_rate(validator_count: usize) -> u64 {
    const TOTAL_GUEST_COST_PER_SECOND: usize = 100 * MAX_BATCH_OPERATIONS;
    (TOTAL_GUEST_COST_PER_SECOND / validator_count) as u64
}

pub struct SendWindow {
    initial_cost: usize,
    in_flight_cost: usize,
    growth: f64,
    updated_ms: u64,
}

impl SendWindow {
    pub fn new(validator_count: usize) -> Self {
        let initial_cost = TOTAL_INITIAL_COST / validator_count;
        Self { initial_cost, in_flight_cost: 0, growth: 0.0, updated_ms: 0 }
    }

    /// The last request may exceed the window.
    pub fn is_open(&self, now: Time) -> bool {
        self.in_flight_cost < MAX_WINDOW_COST.min(self.initial_cost + self.get_growth(now) as usize)
    }

    pub fn record_sent(&mut self, cost: usize) {
        self.in_flight_cost += cost;
    }

    /// The leader no longer holds a request of `cost`.
    pub fn release(&mut self, cost: usize) {
        self.in_flight_cost -= cost;
    }

    pub fn record_ordered(&mut self, now: Time, cost: usize) {
        (self.growth, self.updated_ms) = (self.get_growth(now) + cost as f64, now.monotonic_ms);
    }

    fn get_growth(&self, now: Time) -> f64 {
        self.growth * (-(now.since(self.updated_ms) as f64) / GROWTH_PERIOD_MS).exp()
    }
}
