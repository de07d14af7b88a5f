//! Decides when to try the next leader because votes are slow (rule L4).
//!
//! A follower cannot tell a slow leader from a slow quorum. So slowness only leads to a trial of the
//! next leader, and trials that recur are delayed exponentially.

use silverbrook_types::Time;

use super::progress::Waits;
use super::tuning::Timeouts;

/// Each level of backoff doubles the timeouts, and multiplies the slow period by this.
const SLOW_PERIOD_FACTOR: u64 = 16;
const MAX_BACKOFF_LEVEL: u32 = 2;

/// Counts the recent terms that ended for one kind of reason.
#[derive(Default)]
pub struct Backoff {
    count: u32,
    changed_ms: u64,
}

impl Backoff {
    /// Is 0 for the first `prompt_count` recent terms, and then rises with each.
    pub fn get_level(&self, prompt_count: u32) -> u32 {
        (self.count + 1).saturating_sub(prompt_count).min(MAX_BACKOFF_LEVEL)
    }

    pub fn record_term(&mut self, now: Time, prompt_count: u32) {
        self.count += u32::from(self.get_level(prompt_count) < MAX_BACKOFF_LEVEL);
        self.changed_ms = now.monotonic_ms;
    }

    /// Forgets one term in each period of `memory_ms`.
    pub fn forget_terms(&mut self, now: Time, memory_ms: u64) {
        if now.since(self.changed_ms) > memory_ms {
            (self.count, self.changed_ms) = (self.count.saturating_sub(1), now.monotonic_ms);
        }
    }
}

/// The state of one term.
#[derive(Default)]
pub struct SlownessDetector {
    /// By how much the oldest batch was more often late than timely.
    late_ms: u64,
    /// Whether a timer had run for half of its limit at the last check.
    is_suspected: bool,
}

impl SlownessDetector {
    /// Returns whether a trial is due. `elapsed_ms` have counted since the last call.
    pub fn check_waits(
        &mut self,
        waits: &Waits,
        timeouts: &Timeouts,
        backoff_level: u32,
        elapsed_ms: u64,
    ) -> bool {
        let period_ms = timeouts.slow_period_ms * SLOW_PERIOD_FACTOR.pow(backoff_level);
        let is_late =
            waits.voting_ms > timeouts.late_votes_ms || waits.finality_ms > timeouts.late_batch_ms;
        // The excess lets a complaint outlast a timely moment.
        self.late_ms = match is_late {
            true => (self.late_ms + elapsed_ms).min(period_ms + timeouts.certificate_ms),
            false => self.late_ms.saturating_sub(elapsed_ms),
        };
        let timers = [
            (waits.entry_ms, timeouts.entry_ms << backoff_level),
            (waits.certificate_ms, timeouts.certificate_ms << backoff_level),
            (self.late_ms, period_ms),
        ];
        self.is_suspected = timers.iter().any(|&(wait_ms, limit_ms)| wait_ms > limit_ms / 2);
        timers.iter().any(|&(wait_ms, limit_ms)| wait_ms > limit_ms)
    }

    /// Whether slowness may have ended the term. Other validators' complaints can come before this one's.
    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }
}
