//! The time that this validator takes to check a proof, including the wait for a core (rule O6).
//!
//! All validators check the same proofs, so it compares their machines. A host that is short of CPU time
//! slows the workers much more than the replica's thread, whose delays therefore do not show it.

use std::collections::{BTreeMap, VecDeque};

use silverbrook_types::{Time, ValidatorIndex};

/// The moving average spans about this many checks.
const SAMPLE_COUNT: u64 = 16;

#[derive(Default)]
pub struct CheckDelay {
    /// Checks may end in another order, which does not change the sum of their times.
    start_times_ms: VecDeque<u64>,
    /// `SAMPLE_COUNT` times the moving average.
    sum_ms: u64,
}

impl CheckDelay {
    pub fn start_check(&mut self, now: Time) {
        self.start_times_ms.push_back(now.monotonic_ms);
    }

    pub fn finish_check(&mut self, now: Time) {
        if let Some(start_ms) = self.start_times_ms.pop_front() {
            self.sum_ms = self.sum_ms - self.sum_ms / SAMPLE_COUNT + now.since(start_ms);
        }
    }

    pub fn get_average_ms(&self) -> u32 {
        (self.sum_ms / SAMPLE_COUNT).try_into().unwrap_or(u32::MAX)
    }
}

/// Whether `own_ms` exceeds both `min_ms` and `factor` times the median. A third of the claims cannot move
/// the median beyond the honest ones.
pub fn is_outlier(
    own_ms: u32,
    claims_ms: &BTreeMap<ValidatorIndex, u32>,
    min_ms: u64,
    factor: u64,
) -> bool {
    let mut delays_ms: Vec<_> = claims_ms.values().copied().chain([own_ms]).collect();
    let rank = delays_ms.len() / 2;
    let median_ms = u64::from(*delays_ms.select_nth_unstable(rank).1);
    u64::from(own_ms) > min_ms.max(factor * median_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_checks(duration_ms: u64) -> u32 {
        let mut delay = CheckDelay::default();
        for start_ms in (0..200).map(|index| 100 * index) {
            delay.start_check(Time { monotonic_ms: start_ms, unix_ms: 0 });
            delay.finish_check(Time { monotonic_ms: start_ms + duration_ms, unix_ms: 0 });
        }
        delay.get_average_ms()
    }

    #[test]
    fn o6_validator_trails_only_if_its_checks_are_slow_and_those_of_most_peers_are_not() {
        for (own_ms, peer_ms, expected) in [(40, 8, true), (18, 4, false), (40, 25, false)] {
            let get_claim_ms = |index| if index % 3 == 0 { 0 } else { measure_checks(peer_ms) };
            let claims_ms =
                (0..9).map(|index| (ValidatorIndex(index), get_claim_ms(index))).collect();
            assert_eq!(is_outlier(measure_checks(own_ms), &claims_ms, 20, 2), expected);
        }
    }
}
