//! Runs the leader's clock, on which a request's wait for a batch is measured (rule R3).
//!
//! The clock stops while the leader waits for a quorum or a proof, which other timers limit.

use silverbrook_mempool::LeaderClock;
use silverbrook_types::Time;

use super::progress::ProgressTracker;
use super::tuning::Timeouts;

#[derive(Default)]
pub struct RequestClock {
    clock: LeaderClock,
    /// By how much it was more often stopped than running in this term.
    stopped_excess_ms: u64,
}

impl RequestClock {
    pub fn clock(&self) -> LeaderClock {
        self.clock
    }

    /// The leader has `grace_ms` to receive the requests again.
    pub fn start_term(&mut self, now: Time, grace_ms: u64) {
        self.clock.term_start_ms = self.clock.read_ms(now) + grace_ms;
        self.stopped_excess_ms = 0;
    }

    /// For time in which this validator could not judge the leader.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.clock.stopped_ms += duration_ms;
    }

    /// `pending_ms` is the age of the oldest pending work, and `None` if that does not excuse the leader.
    pub fn advance_clock(
        &mut self,
        now: Time,
        (progress, pending_ms): (&ProgressTracker, Option<u64>),
        timeouts: &Timeouts,
        elapsed_ms: u64,
    ) {
        let last_batch_ms = progress.batches().back().map_or(0, |batch| batch.arrival_ms);
        let is_stalled = pending_ms.is_some_and(|pending_ms| {
            pending_ms.min(now.since(last_batch_ms)) > timeouts.clock_stall_ms
        });
        if is_stalled && self.stopped_excess_ms < timeouts.clock_stopped_ms {
            self.stopped_excess_ms += elapsed_ms;
            self.clock.stopped_ms += elapsed_ms;
        } else {
            self.stopped_excess_ms = self.stopped_excess_ms.saturating_sub(elapsed_ms);
        }
        let oldest = progress.batches().front().filter(|_| pending_ms.is_some());
        self.clock.finalized_ms = oldest.map_or(self.clock.read_ms(now), |batch| batch.clock_ms);
    }
}
