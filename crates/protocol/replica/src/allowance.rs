//! The time that batches get for their size (rule L3).

use std::collections::VecDeque;

use silverbrook_mempool::DecayingSum;
use silverbrook_types::{Height, Time};

use crate::settings::Settings;

/// A batch's allowance is this multiple of its work, plus a millisecond for this much of its cost.
const ALLOWANCE_PER_WORK: u64 = 2;
const COST_PER_ALLOWANCE_MS: u64 = 10;
const MAX_ALLOWANCE_TIMEOUTS: u64 = 2;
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
        work_ms: u64,
        cost: usize,
    ) {
        let allowance_ms = ALLOWANCE_PER_WORK * work_ms + cost as u64 / COST_PER_ALLOWANCE_MS;
        while self.recent.pop_back_if(|(earlier_ms, ..)| *earlier_ms <= allowance_ms).is_some() {}
        self.recent.push_back((allowance_ms, height, now.monotonic_ms));
        self.sum.add_cost(create_time(clock_ms), allowance_ms as usize);
    }

    pub fn revert_above(&mut self, height: Height) {
        self.recent.retain(|&(_, batch_height, _)| batch_height <= height);
    }

    /// Forgets finalized batches that are two deadlines old.
    pub fn remove_old(&mut self, now: Time, finalized_height: Height, settings: &Settings) {
        let is_old = |(allowance_ms, height, arrival_ms): &mut (u64, Height, u64)| {
            let deadline_ms = settings.leader_timeout_ms + *allowance_ms;
            *height <= finalized_height && now.since(*arrival_ms) > 2 * deadline_ms
        };
        while self.recent.pop_front_if(is_old).is_some() {}
    }

    /// The allowance `A`.
    pub fn get_max_ms(&self, settings: &Settings) -> u64 {
        let allowance_ms = self.recent.front().map_or(0, |&(allowance_ms, ..)| allowance_ms);
        allowance_ms.min(MAX_ALLOWANCE_TIMEOUTS * settings.leader_timeout_ms)
    }

    /// The load `N`: the allowances of one batch interval. Fewer and larger batches do not raise it.
    pub fn get_load_ms(&self, clock_ms: u64, settings: &Settings) -> u64 {
        let load_ms = self.sum.get_sum(create_time(clock_ms)) as u64 * settings.batch_interval_ms
            / MEAN_PERIOD_MS;
        load_ms.min(self.get_max_ms(settings))
    }
}

fn create_time(clock_ms: u64) -> Time {
    Time { monotonic_ms: clock_ms, unix_ms: 0 }
}
