//! Detects a leader that has stopped, sooner than the leader timeout does.
//!
//! The leader must have made no progress and sent nothing at all: one that only waits for its disk
//! is back sooner than a successor could take over.
//!
//! The limit follows the longest recent waits for progress. It grows when replaced leaders turn out
//! to be alive, at every validator and not only at those that complained, because `f` faulty
//! validators can turn any one honest false alarm into a replacement.

use std::collections::VecDeque;

use silverbrook_types::{Height, Round, Time, ValidatorIndex};

use crate::Config;

const SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_COUNT: usize = 48;
/// The replacement of a live leader raises the limit for this long.
const FALSE_ALARM_MEMORY_MS: u64 = 600_000;
/// Each such replacement adds its weight, and each unit beyond this adds half of the limit. Some
/// are normal: terms end, and slow or censoring leaders are alive too.
const FREE_WEIGHT: u64 = 2;
/// The weight if this validator itself took the leader for stopped. One doubles the limit.
const OWN_FALSE_ALARM_WEIGHT: u64 = FREE_WEIGHT + 2;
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
    /// Whether the limit was exceeded in the current wait.
    has_expired: bool,
    replacements: Vec<Replacement>,
}

struct Replacement {
    leader: ValidatorIndex,
    time_ms: u64,
    weight: u64,
    /// Whether a message of the leader has arrived since.
    is_alive: bool,
}

impl Silence {
    /// `leader` is the one that was replaced.
    pub fn start_term(&mut self, now: Time, leader: ValidatorIndex) {
        (self.wait_ms, self.observed_ms, self.has_progressed) = (0, None, false);
        let weight = if std::mem::take(&mut self.has_expired) { OWN_FALSE_ALARM_WEIGHT } else { 1 };
        self.replacements.push(Replacement {
            leader,
            time_ms: now.monotonic_ms,
            weight,
            is_alive: false,
        });
    }

    pub fn record_message(&mut self, from: ValidatorIndex) {
        self.replacements.iter_mut().for_each(|it| it.is_alive |= it.leader == from);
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
        let probation_ms = PROBATION_TIMEOUT_COUNT * timeout_ms;
        self.replacements.retain(|it| {
            now.since(it.time_ms) < if it.is_alive { FALSE_ALARM_MEMORY_MS } else { probation_ms }
        });
        self.wait_ms += self.observed_ms.map_or(0, |it| now.since(it).min(timeout_ms / 10));
        self.observed_ms = is_expected.then_some(now.monotonic_ms);
        if progress > self.progress {
            (self.progress, self.has_expired) = (progress, false);
            if std::mem::replace(&mut self.has_progressed, true) && self.wait_ms > 0 {
                self.add_sample(self.wait_ms);
            }
            self.wait_ms = 0;
        } else if !is_expected {
            self.wait_ms = 0;
        }
    }

    /// Returns whether the leader, whose last message is `message_age_ms` old, has stopped. A new
    /// leader that `has_started` gets twice the limit, because it first collects timeouts.
    pub fn check_limit(&mut self, config: &Config, message_age_ms: u64, has_started: bool) -> bool {
        let timeout_ms = config.leader_timeout_ms;
        let floor_ms = (timeout_ms / 4).max(config.batch_interval_ms + timeout_ms / 8);
        let weight: u64 =
            self.replacements.iter().map(|it| it.weight * u64::from(it.is_alive)).sum();
        let limit_ms =
            floor_ms.max(2 * self.tail_ms) * (2 + weight.saturating_sub(FREE_WEIGHT)) / 2;
        let factor = if has_started && !self.has_progressed { 2 } else { 1 };
        let is_expired = self.samples_ms.len() >= MIN_SAMPLE_COUNT
            && self.wait_ms.min(message_age_ms) > factor * limit_ms;
        self.has_expired |= is_expired;
        is_expired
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
        /// A follower that has seen 60 rounds of `round_ms` each.
        fn new(round_ms: u64) -> Self {
            let mut follower =
                Self { silence: Silence::default(), now: Time::default(), round: Round(0) };
            for _ in 0..60 {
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
            while !self.silence.check_limit(&Config::default(), u64::MAX, false) {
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
        assert!(!follower.silence.check_limit(&Config::default(), u64::MAX, false));
    }

    #[test]
    fn leader_that_still_sends_messages_has_not_stopped() {
        let mut follower = Follower::new(100);
        follower.measure_detection_ms();
        assert!(!follower.silence.check_limit(&Config::default(), 200, false));
    }

    #[test]
    fn own_false_alarm_doubles_the_limit() {
        let (mut follower, leader) = (Follower::new(100), ValidatorIndex(0));
        follower.measure_detection_ms();
        follower.silence.start_term(follower.now, leader);
        follower.silence.record_message(leader);
        assert_eq!(follower.measure_detection_ms(), 520);
    }

    #[test]
    fn limit_grows_only_if_replaced_leaders_are_alive() {
        for (is_alive, expected_ms) in [(false, 270), (true, 770)] {
            let mut follower = Follower::new(100);
            for leader in (0..6).map(ValidatorIndex) {
                follower.silence.start_term(follower.now, leader);
                if is_alive {
                    follower.silence.record_message(leader);
                }
            }
            assert_eq!(follower.measure_detection_ms(), expected_ms);
        }
    }
}
