//! Detects a leader that meets every timeout, but commits slowly as a habit.
//!
//! The limit follows the last few leaders, so that a cluster that is slow as a whole replaces only
//! those few and then keeps one.

use std::collections::VecDeque;

use silverbrook_types::{Throttle, Time};

/// The leader is replaced after this many slow periods in a row. Each lasts one leader timeout.
const SLOW_PERIOD_LIMIT: u32 = 2;
/// Each replacement costs a latency spike. A larger count makes it less likely that all of these
/// leaders and their successor are faulty, which is 4% of cases.
const REMEMBERED_TERM_COUNT: usize = 2;

#[derive(Default)]
pub struct Pace {
    period: Throttle,
    /// The sum and the number of this period's commit latencies.
    latencies: (u64, u64),
    /// The mean latency of this term's last period with a commit.
    mean_ms: Option<u64>,
    slow_period_count: u32,
    /// The last `mean_ms` of each earlier term that had one.
    earlier_means_ms: VecDeque<u64>,
}

impl Pace {
    pub fn add_sample(&mut self, commit_latency_ms: u64) {
        self.latencies = (self.latencies.0 + commit_latency_ms, self.latencies.1 + 1);
    }

    #[must_use]
    pub fn start_term(mut self) -> Self {
        self.earlier_means_ms.extend(self.mean_ms);
        if self.earlier_means_ms.len() > REMEMBERED_TERM_COUNT {
            self.earlier_means_ms.pop_front();
        }
        Self { earlier_means_ms: self.earlier_means_ms, ..Self::default() }
    }

    /// Returns whether the leader is too slow. `missing_percent` is the share of the tolerated faults
    /// that is used up: without spare voters, even an honest leader waits for the slowest one.
    pub fn check_period(&mut self, now: Time, timeout_ms: u64, missing_percent: u64) -> bool {
        if self.period.try_acquire(now, timeout_ms) {
            let (sum_ms, count) = std::mem::take(&mut self.latencies);
            let mean_ms = sum_ms.checked_div(count);
            let is_known = self.earlier_means_ms.len() == REMEMBERED_TERM_COUNT;
            let best_ms = self.earlier_means_ms.iter().min().filter(|_| is_known);
            let floor_ms = timeout_ms * 2 / 5 * (100 + missing_percent.min(100)) / 100;
            let limit_ms = floor_ms.max(best_ms.map_or(0, |it| it * 3 / 2));
            let is_slow = mean_ms.is_some_and(|mean_ms| mean_ms > limit_ms);
            self.slow_period_count = if is_slow { self.slow_period_count + 1 } else { 0 };
            self.mean_ms = mean_ms.or(self.mean_ms);
        }
        self.slow_period_count >= SLOW_PERIOD_LIMIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_without_spare_voters_may_take_twice_as_long() {
        let is_replaced = |missing_percent| {
            let mut pace = Pace::default();
            (0..10_000).step_by(100).any(|monotonic_ms| {
                pace.add_sample(700);
                pace.check_period(Time { monotonic_ms, unix_ms: 0 }, 1000, missing_percent)
            })
        };
        assert!(is_replaced(0) && !is_replaced(100));
    }

    #[test]
    fn uniformly_slow_cluster_replaces_two_leaders_and_keeps_the_third() {
        let (mut pace, mut replaced_count) = (Pace::default(), 0);
        for monotonic_ms in (0..100_000).step_by(100) {
            pace.add_sample(700);
            if pace.check_period(Time { monotonic_ms, unix_ms: 0 }, 1000, 0) {
                (pace, replaced_count) = (pace.start_term(), replaced_count + 1);
            }
        }
        assert_eq!(replaced_count, REMEMBERED_TERM_COUNT);
    }
}
