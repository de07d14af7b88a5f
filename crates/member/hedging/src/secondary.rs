//! Chooses the *secondary*: the validator that a client also asks for each receipt.
//!
//! The first valid receipt counts, so a validator on a starved host does not delay its member. The
//! call is made whether or not anything is late, so a late ledger gets no further work. A secondary
//! that is often slower than the first receipt is replaced, which ends at a nearby, correct one.
//!
//! A starved validator also forwards late. So while the secondary's receipts are far ahead of those of
//! the *entry* validator, which gets the requests, the call carries the request too. It also does
//! just after a return to the own validator. Both end when the ledger is late.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::omission::MAX_OPERATION_COUNT;
use crate::{FinalityDelay, MIN_HEDGE_DELAY};

/// A receipt is late if it follows the first one by more. Validators of one site differ by less.
const MAX_LAG: Duration = Duration::from_millis(25);
/// A receipt that follows by more gives `MAX_PENALTY` at once. A starved validator is punctual most of the time.
const MAX_SINGLE_LAG: Duration = Duration::from_millis(60);
/// A late receipt adds this to the penalty, and a punctual one subtracts 1.
const LATE_PENALTY: u32 = 2;
const MAX_PENALTY: u32 = 3 * LATE_PENALTY;
/// Each replacement opens a connection, so each in a row lengthens the least tenure by this.
const TENURE_STEP: Duration = Duration::from_millis(300);
const MAX_MIN_TENURE: Duration = Duration::from_secs(10);
/// An entry validator that lags by more counts as starved for `STARVATION_PERIOD`.
const MAX_ENTRY_LAG: Duration = Duration::from_millis(120);
const STARVATION_PERIOD: Duration = Duration::from_secs(5);
/// An own validator counts as starved for this long after the client has returned to it. It may still
/// be fetching and indexing history, which can stop its admission for a second.
const PROBATION_PERIOD: Duration = Duration::from_secs(10);

/// Each `now` is the time since any fixed instant.
#[derive(Clone, Debug, Default)]
pub struct Secondary<V> {
    /// With the time of its selection.
    current: Option<(V, Duration)>,
    penalty: u32,
    min_tenure: Duration,
    entry_starved_until: Duration,
}

impl<V: Copy + Eq> Secondary<V> {
    /// Returns the current secondary while it `is_usable` and punctual. Otherwise draws a usable one
    /// from `list_candidates`, if there is one.
    pub fn select_validator<I: IntoIterator<Item = V>>(
        &mut self,
        now: Duration,
        is_usable: impl Fn(V) -> bool,
        list_candidates: impl FnOnce() -> I,
        rng: &mut impl Rng,
    ) -> Option<V> {
        let previous = self.get_validator();
        if let Some((validator, selected_at)) = self.current {
            let tenure = now.saturating_sub(selected_at);
            if is_usable(validator) && (self.penalty < MAX_PENALTY || tenure < self.min_tenure) {
                return previous;
            }
            if tenure > 2 * MAX_MIN_TENURE {
                self.min_tenure = Duration::ZERO;
            }
        }
        let candidates = list_candidates().into_iter();
        let Some(next) = candidates.filter(|&it| Some(it) != previous && is_usable(it)).choose(rng)
        else {
            return previous.filter(|&validator| is_usable(validator));
        };
        let min_tenure = (self.min_tenure + TENURE_STEP).min(MAX_MIN_TENURE);
        (self.current, self.penalty, self.min_tenure) = (Some((next, now)), 0, min_tenure);
        Some(next)
    }

    pub fn get_validator(&self) -> Option<V> {
        self.current.map(|(validator, _)| validator)
    }

    /// `lag` is the time from the secondary's receipt to that of the only validator that got the request.
    pub fn record_entry_lag(&mut self, now: Duration, lag: Duration) {
        if lag > MAX_ENTRY_LAG {
            self.entry_starved_until = self.entry_starved_until.max(now + STARVATION_PERIOD);
        }
    }

    /// The client has returned to its own validator.
    pub fn record_return(&mut self, now: Duration) {
        self.entry_starved_until = now + PROBATION_PERIOD;
    }

    /// Whether a new request that is behind no backlog of its member goes to the secondary too.
    pub fn needs_request(
        &self,
        now: Duration,
        delay: FinalityDelay,
        operation_count: usize,
    ) -> bool {
        now < self.entry_starved_until
            && delay.get_expected_latency() <= MIN_HEDGE_DELAY
            && operation_count <= MAX_OPERATION_COUNT
    }

    /// `lag` is the time from a request's first receipt to that of `validator`, and `None` if it gave
    /// no valid one.
    pub fn record_lag(&mut self, validator: V, lag: Option<Duration>) {
        if self.current.is_some_and(|(current, _)| current == validator) {
            self.penalty = match lag {
                Some(lag) if lag <= MAX_LAG => self.penalty.saturating_sub(1),
                Some(lag) if lag > MAX_SINGLE_LAG => MAX_PENALTY,
                _ => (self.penalty + LATE_PENALTY).min(MAX_PENALTY),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Returns the secondary of each request, at 20 a second. Validator 0 is the client's own.
    fn run_requests(
        seed: u64,
        request_count: u32,
        get_lag_ms: impl Fn(u16, u32) -> Option<u64>,
    ) -> Vec<u16> {
        let (mut secondary, mut rng) = (Secondary::default(), StdRng::seed_from_u64(seed));
        let run_request = |index| {
            let now = Duration::from_millis(50) * index;
            let validator = secondary.select_validator(now, |it| it != 0, || 0..400, &mut rng);
            let validator = validator.unwrap();
            let lag = get_lag_ms(validator, index).map(Duration::from_millis);
            secondary.record_lag(validator, lag);
            validator
        };
        (0..request_count).map(run_request).collect()
    }

    #[test]
    fn search_ends_at_a_nearby_validator_that_is_rarely_late() {
        for seed in 0..100 {
            let validators =
                run_requests(seed, 6000, |validator, index| match (validator % 4, index % 5) {
                    (0, 1..) => Some(5),
                    (1, _) => None,
                    _ => Some(40),
                });
            let last = validators[5999];
            assert!(last.is_multiple_of(4) && !validators.contains(&0), "seed {seed}");
            assert!(validators[5000..].iter().all(|&validator| validator == last), "seed {seed}");
        }
    }

    #[test]
    fn search_leaves_a_validator_that_is_rarely_but_very_late() {
        for seed in 0..100 {
            let validators = run_requests(seed, 6000, |validator, index| {
                Some(if validator % 2 == 1 && index % 20 == 0 { 300 } else { 5 })
            });
            assert!(validators[5999].is_multiple_of(2), "seed {seed}");
        }
    }

    #[test]
    fn search_slows_down_if_every_validator_is_late() {
        let mut last_minute = run_requests(0, 6000, |_, _| Some(40)).split_off(4800);
        last_minute.dedup();
        assert!((6..=7).contains(&last_minute.len()), "{last_minute:?}");
    }

    #[test]
    fn secondary_gets_small_requests_only_while_the_entry_lags_and_the_ledger_is_fast() {
        let [fast, slow] = [150, 400].map(|sample_ms| {
            let mut delay = FinalityDelay::default();
            (0..50).for_each(|_| delay.record_sample(Duration::from_millis(sample_ms)));
            delay
        });
        let (mut secondary, now) = (Secondary::<u16>::default(), Duration::from_secs(1));
        secondary.record_entry_lag(now, MAX_ENTRY_LAG);
        assert!(!secondary.needs_request(now, fast, 1));
        secondary.record_entry_lag(now, 2 * MAX_ENTRY_LAG);
        assert!(secondary.needs_request(now, fast, 1));
        assert!(
            !secondary.needs_request(now, slow, 1) && !secondary.needs_request(now, fast, 1024)
        );
        assert!(!secondary.needs_request(now + STARVATION_PERIOD, fast, 1));
    }

    #[test]
    fn unusable_secondary_is_replaced_at_once() {
        let (mut secondary, mut rng) = (Secondary::default(), StdRng::seed_from_u64(0));
        for usable in [Some(1), Some(2), None] {
            let is_usable = |validator| Some(validator) == usable;
            assert_eq!(
                secondary.select_validator(Duration::ZERO, is_usable, || 0..4, &mut rng),
                usable
            );
        }
    }
}
