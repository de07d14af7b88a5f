//! A sum of costs that forgets them exponentially.

use silverbrook_types::Time;

/// At a steady rate, it equals the costs of `PERIOD_MS`.
#[derive(Default)]
pub struct DecayingSum<const PERIOD_MS: u64> {
    sum: f64,
    updated_ms: u64,
}

impl<const PERIOD_MS: u64> DecayingSum<PERIOD_MS> {
    pub fn add_cost(&mut self, now: Time, cost: usize) {
        (self.sum, self.updated_ms) = (self.get_sum(now) + cost as f64, now.monotonic_ms);
    }

    pub fn get_sum(&self, now: Time) -> f64 {
        self.sum * (-(now.since(self.updated_ms) as f64) / PERIOD_MS as f64).exp()
    }
}
