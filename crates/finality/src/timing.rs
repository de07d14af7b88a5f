//! How long proofs have recently taken, and what follows from that for a prover's deadline.

use std::collections::VecDeque;

/// Batches below this size are given the same deadline.
const BASE_OPERATION_COUNT: usize = 4096;
const SAMPLE_COUNT: usize = 31;
/// A proof is compared only with at least this many others of its size.
const MIN_COMPARABLE_COUNT: usize = 5;
/// Covers the differences between links and between machines that are not idle.
const SLACK_MS: u64 = 100;
/// A backup starts once a proof is clearly slower than all recent ones except this many.
const HEDGE_OUTLIER_COUNT: usize = 2;
const HEDGE_SLACK_MS: u64 = 25;
/// The fixed part of a proof takes about as long as this many operations.
const FIXED_OPERATION_COUNT: usize = 1024;

pub struct ProvingTimes {
    min_deadline_ms: u64,
    /// Durations with the operation counts of their batches.
    samples: VecDeque<(u64, usize)>,
}

impl ProvingTimes {
    pub fn new(min_deadline_ms: u64) -> Self {
        Self { min_deadline_ms, samples: VecDeque::new() }
    }

    /// A duration counts at most as its `deadline_ms`, so a pause or a partition that delays every
    /// outstanding proof can at most double the next deadline.
    pub fn add_sample(&mut self, duration_ms: u64, deadline_ms: u64, operation_count: usize) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((duration_ms.min(deadline_ms), operation_count));
    }

    /// Twice the median proving time, which a slow third cannot raise, scaled to the batch.
    pub fn get_deadline_ms(&self, operation_count: usize) -> u64 {
        let get_scale = |count: usize| count.max(BASE_OPERATION_COUNT) as u64;
        let scaled = self.samples.iter().map(|&(duration_ms, count)| {
            duration_ms * BASE_OPERATION_COUNT as u64 / get_scale(count)
        });
        let scale =
            |duration_ms| duration_ms * get_scale(operation_count) / BASE_OPERATION_COUNT as u64;
        // Half of the least deadline is slack for the network, which does not grow with the batch.
        let least_ms = self.min_deadline_ms.midpoint(scale(self.min_deadline_ms));
        least_ms.max(scale(2 * find_median(scaled.collect()).unwrap_or(0)))
    }

    /// The time after which a backup starts, if there are enough samples. It follows the tail of the
    /// distribution, so a noisy or overloaded pool hedges no more often than a steady one.
    pub fn get_hedge_delay_ms(&self, operation_count: usize) -> Option<u64> {
        let get_cost = |count: usize| (count + FIXED_OPERATION_COUNT) as u64;
        let scaled = self.samples.iter().map(|&(duration_ms, count)| {
            duration_ms * get_cost(operation_count.max(count)) / get_cost(count)
        });
        let mut durations_ms: Vec<_> = scaled.collect();
        durations_ms.sort_unstable();
        let tail_ms = durations_ms.iter().nth_back(HEDGE_OUTLIER_COUNT)?;
        (durations_ms.len() > SAMPLE_COUNT / 2).then(|| tail_ms * 9 / 8 + HEDGE_SLACK_MS)
    }

    pub fn is_slow(&self, duration_ms: u64, operation_count: usize) -> bool {
        self.get_usual_limit_ms(operation_count).is_some_and(|limit_ms| duration_ms > limit_ms)
    }

    /// A much weaker sign than `is_slow`: an idle prover with a typical time would be the better choice.
    pub fn is_above_median(&self, duration_ms: u64, operation_count: usize) -> bool {
        self.get_median_ms(operation_count)
            .is_some_and(|it| duration_ms > it * 6 / 5 + HEDGE_SLACK_MS)
    }

    /// A duration well above the median.
    pub fn get_usual_limit_ms(&self, operation_count: usize) -> Option<u64> {
        self.get_median_ms(operation_count).map(|it| it * 4 / 3 + SLACK_MS)
    }

    /// The median for batches of about the same size, if there were enough.
    fn get_median_ms(&self, operation_count: usize) -> Option<u64> {
        let similar = (operation_count * 3 / 4)..=(operation_count * 3 / 2 + 16);
        let samples = self.samples.iter().filter(|(_, count)| similar.contains(count));
        let durations_ms: Vec<_> = samples.map(|&(duration_ms, _)| duration_ms).collect();
        let is_known = durations_ms.len() >= MIN_COMPARABLE_COUNT;
        find_median(durations_ms).filter(|_| is_known)
    }
}

fn find_median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_that_delays_every_proof_at_most_doubles_the_deadline() {
        let mut times = ProvingTimes::new(1000);
        (0..SAMPLE_COUNT).for_each(|_| times.add_sample(3_600_000, 1000, 10));
        assert_eq!(times.get_deadline_ms(10), 2000);
    }

    #[test]
    fn hedge_delay_follows_the_tail_but_not_two_outliers() {
        let mut times = ProvingTimes::new(1000);
        (0..SAMPLE_COUNT).for_each(|_| times.add_sample(200, 1000, 1024));
        (0..2).for_each(|_| times.add_sample(800, 1000, 1024));
        assert_eq!(times.get_hedge_delay_ms(1024), Some(250));
        assert_eq!(times.get_hedge_delay_ms(3072), Some(475));
        times.add_sample(800, 1000, 1024);
        assert_eq!(times.get_hedge_delay_ms(1024), Some(925));
    }

    #[test]
    fn proof_is_slow_only_beside_batches_of_its_size() {
        let mut times = ProvingTimes::new(1000);
        (0..SAMPLE_COUNT).for_each(|_| times.add_sample(100, 1000, 100));
        assert!(times.is_slow(400, 100));
        assert!(!times.is_slow(400, 3000));
    }
}
