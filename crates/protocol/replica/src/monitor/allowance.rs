//! The time that batches get for their size (rule L1). It follows from their cost alone, so no
//! prover's speed changes it.

use std::collections::VecDeque;

use silverbrook_mempool::DecayingSum;
use silverbrook_types::{Height, Time};

const MEAN_PERIOD_MS: u64 = 1000;

#[derive(Default)]
pub struct Allowances {
    /// Decreasing allowances, each with the height and arrival of the last batch that had at least as much.
    recent: VecDeque<(u64, Height, u64)>,
    /// It decays on the leader's clock, so a stall does not lower the load.
    sum: DecayingSum<MEAN_PERIOD_MS>,
}

impl Allowances {
    pub fn append_batch(
        &mut self,
        (now, clock_ms): (Time, u64),
        height: Height,
        allowance_ms: u64,
    ) {
        while self.recent.pop_back_if(|(earlier_ms, ..)| *earlier_ms <= allowance_ms).is_some() {}
        self.recent.push_back((allowance_ms, height, now.monotonic_ms));
        self.sum.add_cost(create_time(clock_ms), allowance_ms as usize);
    }

    pub fn revert_above(&mut self, height: Height) {
        self.recent.retain(|&(_, batch_height, _)| batch_height <= height);
    }

    /// Forgets each finalized batch that is older than twice the sum of `timeout_ms` and its allowance.
    pub fn remove_old(&mut self, now: Time, finalized_height: Height, timeout_ms: u64) {
        let is_old = |(allowance_ms, height, arrival_ms): &mut (u64, Height, u64)| {
            *height <= finalized_height && now.since(*arrival_ms) > 2 * (timeout_ms + *allowance_ms)
        };
        while self.recent.pop_front_if(is_old).is_some() {}
    }

    /// The allowance `A`, before its limit.
    pub fn get_max_ms(&self) -> u64 {
        self.recent.front().map_or(0, |&(allowance_ms, ..)| allowance_ms)
    }

    /// The load `N`: the allowances of one batch interval. Fewer and larger batches do not raise it.
    pub fn get_load_ms(&self, clock_ms: u64, batch_interval_ms: u64) -> u64 {
        self.sum.get_sum(create_time(clock_ms)) as u64 * batch_interval_ms / MEAN_PERIOD_MS
    }
}

fn create_time(clock_ms: u64) -> Time {
    Time { monotonic_ms: clock_ms, unix_ms: 0 }
}
