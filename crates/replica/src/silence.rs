//! Detects a leader that has stopped, sooner than the leader timeout does.
//!
//! The limit follows the longest recent waits for progress. It grows when replaced leaders turn out
//! to be alive, at every validator and not only at those that complained, because `f` faulty
//! validators can turn any one honest false alarm into a replacement.

use std::collections::VecDeque;

use silverbrook_types::{Height, Round, Time, ValidatorIndex};

use crate::Config;

const SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_COUNT: usize = 16;
/// The replacement of a live leader raises the limit for this long.
const FALSE_ALARM_MEMORY_MS: u64 = 600_000;
/// This many of them are normal: terms end, and slow or censoring leaders are alive too.
const FREE_FALSE_ALARM_COUNT: usize = 2;
/// A replaced leader counts as alive if a message of it arrives within this many leader timeouts.
const PROBATION_TIMEOUT_COUNT: u64 = 5;

#[derive(Default)]
pub struct Silence {
    progress: (Round, Height),
    /// The wait for progress so far. It leaves out pauses of this process.
    wait_ms: u64,
    /// The time of the last observation, if progress was expected then.
    observed_ms: Option<u64>,
    /// False in the first wait of a term, which includes the leader change and is no sample.
    has_progressed: bool,
    samples_ms: VecDeque<u64>,
    /// The second-longest sample, so that one outlier does not disable the detection.
    tail_ms: u64,
    /// Recently replaced leaders, with the time of their replacement.
    replaced: Vec<(ValidatorIndex, u64)>,
    false_alarms_ms: VecDeque<u64>,
}

impl Silence {
    pub fn start_term(&mut self, now: Time, replaced_leader: ValidatorIndex) {
        (self.wait_ms, self.observed_ms, self.has_progressed) = (0, None, false);
        self.replaced.push((replaced_leader, now.monotonic_ms));
    }

    pub fn record_message(&mut self, now: Time, from: ValidatorIndex) {
        if let Some(index) = self.replaced.iter().position(|&(leader, _)| leader == from) {
            self.replaced.swap_remove(index);
            self.false_alarms_ms.push_back(now.monotonic_ms);
        }
    }

    /// `is_expected` says whether the leader owes progress now.
    pub fn observe_progress(
        &mut self,
        now: Time,
        config: &Config,
        progress: (Round, Height),
        is_expected: bool,
    ) {
        let timeout_ms = config.leader_timeout_ms;
        self.replaced.retain(|it| now.since(it.1) < PROBATION_TIMEOUT_COUNT * timeout_ms);
        self.false_alarms_ms.retain(|&time_ms| now.since(time_ms) < FALSE_ALARM_MEMORY_MS);
        self.wait_ms += self.observed_ms.map_or(0, |it| now.since(it).min(timeout_ms / 10));
        self.observed_ms = is_expected.then_some(now.monotonic_ms);
        if progress > self.progress {
            self.progress = progress;
            if std::mem::replace(&mut self.has_progressed, true) && self.wait_ms > 0 {
                self.add_sample(self.wait_ms);
            }
            self.wait_ms = 0;
        } else if !is_expected {
            self.wait_ms = 0;
        }
    }

    /// A new leader that `has_started` gets twice the limit, because it first collects timeouts.
    pub fn is_over_limit(&self, config: &Config, has_started: bool) -> bool {
        let timeout_ms = config.leader_timeout_ms;
        let floor_ms = (timeout_ms / 4).max(config.batch_interval_ms + timeout_ms / 8);
        let excess_count = self.false_alarms_ms.len().saturating_sub(FREE_FALSE_ALARM_COUNT);
        let limit_ms = floor_ms.max(2 * self.tail_ms) * (2 + excess_count as u64) / 2;
        let factor = if has_started && !self.has_progressed { 2 } else { 1 };
        self.samples_ms.len() >= MIN_SAMPLE_COUNT && self.wait_ms > factor * limit_ms
    }

    fn add_sample(&mut self, wait_ms: u64) {
        if self.samples_ms.len() == SAMPLE_COUNT {
            self.samples_ms.pop_front();
        }
        self.samples_ms.push_back(wait_ms);
        let keep_longest =
            |(first, second): (u64, u64), &it: &u64| (first.max(it), second.max(first.min(it)));
        self.tail_ms = self.samples_ms.iter().fold((0, 0), keep_longest).1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Follower {
        silence: Silence,
        now: Time,
        round: Round,
    }

    impl Follower {
        /// A follower that has seen 20 rounds of `round_ms` each.
        fn new(round_ms: u64) -> Self {
            let mut follower =
                Self { silence: Silence::default(), now: Time::default(), round: Round(0) };
            for _ in 0..20 {
                (0..round_ms / 10).for_each(|_| follower.advance_time(10));
                follower.round = follower.round.next();
                follower.advance_time(0);
            }
            follower
        }

        fn advance_time(&mut self, duration_ms: u64) {
            self.now.monotonic_ms += duration_ms;
            let progress = (self.round, Height(0));
            self.silence.observe_progress(self.now, &Config::default(), progress, true);
        }

        fn measure_detection_ms(&mut self) -> u64 {
            let start_ms = self.now.monotonic_ms;
            while !self.silence.is_over_limit(&Config::default(), false) {
                self.advance_time(10);
            }
            self.now.since(start_ms)
        }
    }

    #[test]
    fn limit_is_twice_the_longest_round_and_has_a_floor() {
        assert_eq!(Follower::new(10).measure_detection_ms(), 260);
        assert_eq!(Follower::new(200).measure_detection_ms(), 410);
    }

    #[test]
    fn own_pause_is_not_blamed_on_the_leader() {
        let mut follower = Follower::new(100);
        follower.advance_time(5000);
        assert!(!follower.silence.is_over_limit(&Config::default(), false));
    }

    #[test]
    fn limit_grows_only_if_replaced_leaders_are_alive() {
        for (is_alive, expected_ms) in [(false, 270), (true, 770)] {
            let mut follower = Follower::new(100);
            for leader in (0..6).map(ValidatorIndex) {
                follower.silence.start_term(follower.now, leader);
                if is_alive {
                    follower.silence.record_message(follower.now, leader);
                }
            }
            assert_eq!(follower.measure_detection_ms(), expected_ms);
        }
    }
}
