//! The redundancy of the leader's broadcasts follows the loss that followers report (rule B2).
//!
//! A follower cannot tell a lost shard from one whose relay has paused. Silent relays cause the next
//! loss as soon as the light code returns, and pauses rarely do. So the period of the full code starts
//! short, and has an exponential backoff.

use silverbrook_broadcast::Redundancy;
use silverbrook_types::{SignerSet, Time, ValidatorIndex};

use crate::PacingTuning;

/// A loss multiplies the period by this.
const BACKOFF_FACTOR: u64 = 8;

pub struct RedundancyController {
    tuning: PacingTuning,
    /// The length and the end of the last period of full redundancy.
    period_ms: u64,
    full_until_ms: u64,
    reporters: SignerSet,
    window_start_ms: u64,
}

impl RedundancyController {
    pub fn new(tuning: PacingTuning) -> Self {
        let reporters = SignerSet::default();
        Self { tuning, period_ms: 0, full_until_ms: 0, reporters, window_start_ms: 0 }
    }

    pub fn get_redundancy(&self, now: Time) -> Redundancy {
        if now.monotonic_ms < self.full_until_ms { Redundancy::Full } else { Redundancy::Low }
    }

    /// The previous leader needed full redundancy.
    pub fn inherit_redundancy(&mut self, now: Time) {
        self.start_period(now, self.tuning.loss_memory_ms);
    }

    /// Absent validators are not chosen as relays. If they are nearly all that may be faulty, the light code suffices.
    pub fn observe_absence(&mut self, now: Time, absent_count: usize, max_faulty: usize) {
        if absent_count > 0 && absent_count >= max_faulty - max_faulty / 8 {
            let end_ms = now.monotonic_ms + self.tuning.min_full_code_ms;
            self.full_until_ms = self.full_until_ms.min(end_ms);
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
            && self.reporters.count_signers() > validator_count * self.tuning.loss_percent / 100;
        if has_risen {
            let halving_count =
                now.since(self.full_until_ms) / (self.tuning.loss_memory_ms / 2).max(1);
            let period_ms = (BACKOFF_FACTOR * self.period_ms) >> halving_count.min(63);
            self.start_period(now, period_ms.max(min_full_code_ms).min(max_full_code_ms));
        }
        has_risen
    }

    fn start_period(&mut self, now: Time, period_ms: u64) {
        (self.period_ms, self.full_until_ms) = (period_ms, now.monotonic_ms + period_ms);
    }
}
