//! Decides when to try the next leader because batches are late (rule L4).
//!
//! A follower cannot tell a slow leader from a slow quorum. So slowness only leads to a trial of the
//! next leader, and trials that recur are delayed exponentially. Faulty leaders can cause that
//! backoff, so it excuses only a latency within promise P8: no overdue batch, and no timeout of rule L3.

use silverbrook_types::Time;

use super::progress::Waits;
use super::tuning::Timeouts;

/// Each level of backoff multiplies the slow period by this.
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
    late: ExcessTimer,
    overdue: ExcessTimer,
}

/// Measures by how much a condition has held more often than not.
#[derive(Default)]
struct ExcessTimer {
    excess_ms: u64,
    /// At the last update.
    limit_ms: u64,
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
        let is_late =
            waits.voting_ms > timeouts.late_votes_ms || waits.finality_ms > timeouts.late_batch_ms;
        let is_overdue = waits.finality_ms > timeouts.overdue_batch_ms;
        self.late.limit_ms = timeouts.slow_period_ms * SLOW_PERIOD_FACTOR.pow(backoff_level);
        self.overdue.limit_ms = timeouts.slow_period_ms;
        for (timer, is_running) in [(&mut self.late, is_late), (&mut self.overdue, is_overdue)] {
            // The margin above the limit lets a complaint outlast a timely moment.
            timer.excess_ms = match is_running {
                true => {
                    (timer.excess_ms + elapsed_ms).min(timer.limit_ms + timeouts.certificate_ms)
                }
                false => timer.excess_ms.saturating_sub(elapsed_ms),
            };
        }
        [&self.late, &self.overdue].iter().any(|timer| timer.excess_ms > timer.limit_ms)
    }

    /// Whether late batches may have ended the term. Other validators' complaints can come before this one's.
    pub fn is_suspected(&self) -> bool {
        self.late.excess_ms > self.late.limit_ms / 2
    }
}
