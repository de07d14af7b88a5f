//! The redundancy of the leader's broadcasts follows the loss that followers report (rule B2).

use silverbrook_broadcast::Redundancy;
use silverbrook_types::{SignerSet, Time, ValidatorIndex};

use crate::PacingTuning;

pub struct RedundancyController {
    tuning: PacingTuning,
    inherited_until_ms: u64,
    /// The end of the last period of full redundancy after a loss.
    full_until_ms: Option<u64>,
    /// From this time, that period ends once the relays that may have caused it are unusable.
    early_end_ms: Option<u64>,
    reporters: SignerSet,
    window_start_ms: u64,
}

impl RedundancyController {
    pub fn new(tuning: PacingTuning) -> Self {
        let (full_until_ms, early_end_ms, reporters) = Default::default();
        Self {
            tuning,
            inherited_until_ms: 0,
            full_until_ms,
            early_end_ms,
            reporters,
            window_start_ms: 0,
        }
    }

    pub fn get_redundancy(&self, now: Time) -> Redundancy {
        let is_full =
            now.monotonic_ms < self.inherited_until_ms.max(self.full_until_ms.unwrap_or(0));
        if is_full { Redundancy::Full } else { Redundancy::Low }
    }

    /// The previous leader needed full redundancy.
    pub fn inherit_redundancy(&mut self, now: Time) {
        self.inherited_until_ms = now.monotonic_ms + self.tuning.min_full_code_ms;
    }

    /// Validators that have crashed or are paused are no longer chosen as relays.
    pub fn observe_links(&mut self, now: Time, usable_count: usize, validator_count: usize) {
        let is_explained =
            self.is_widespread(validator_count.saturating_sub(usable_count), validator_count);
        if self.early_end_ms.take_if(|end_ms| is_explained && now.monotonic_ms >= *end_ms).is_some()
        {
            self.full_until_ms = self.full_until_ms.min(Some(now.monotonic_ms));
        }
    }

    /// Returns whether the redundancy has risen, so that uncertified payloads are to be sent again.
    pub fn record_report(
        &mut self,
        now: Time,
        reporter: ValidatorIndex,
        validator_count: usize,
    ) -> bool {
        let PacingTuning { loss_window_ms, min_full_code_ms, max_full_code_ms, .. } = self.tuning;
        if now.since(self.window_start_ms) > loss_window_ms {
            (self.reporters, self.window_start_ms) = (SignerSet::default(), now.monotonic_ms);
        }
        self.reporters.insert(reporter);
        let has_risen = self.get_redundancy(now) == Redundancy::Low
            && self.is_widespread(self.reporters.count_signers(), validator_count);
        if has_risen {
            let is_first =
                self.full_until_ms.is_none_or(|end_ms| now.since(end_ms) >= max_full_code_ms);
            self.early_end_ms = is_first.then_some(now.monotonic_ms + min_full_code_ms);
            self.full_until_ms = Some(now.monotonic_ms + max_full_code_ms);
        }
        has_risen
    }

    fn is_widespread(&self, count: usize, validator_count: usize) -> bool {
        count > validator_count * self.tuning.loss_percent / 100
    }
}
