//! The delays of rules A2 and A4. They follow this validator's own step time and a private random
//! rank, so the fastest validators act first without being told which they are.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use silverbrook_peers::PeerTable;

use crate::Span;
use crate::tree::Task;

/// An extension is due at this lag plus three steps. A longer delay makes its step fuller.
const EXTENSION_LAG_MS: u64 = 4_200;
/// A validator hedges from this lag plus five steps.
const HEDGING_LAG_MS: u64 = 8_000;
/// A job is urgent from this lag less two steps. Batch proofs lengthen a step that is not, so on a
/// full machine more jobs become urgent, before the lag reaches the throttle of rule A8.
const URGENT_LAG_MS: u64 = 22_000;
/// Allows for the messages and downloads of a task.
const NETWORK_ALLOWANCE_MS: u64 = 2_000;
/// The step time assumed without a measurement is this, divided by the number of threads...
const STEP_THREAD_MS: u64 = 6_000;
/// ...up to this many.
const MAX_EFFECTIVE_THREADS: u16 = 8;
/// A measurement halves towards the assumed time after this many times its own value, or one slow step
/// could keep a validator from ever measuring another.
const MEASUREMENT_HALF_LIFE_STEPS: u64 = 40;
/// The backoff grows with the idle time up to this, so that work stays on few validators.
const MAX_IDLE_MS: u64 = 30_000;
const URGENT_BACKOFF_DIVISOR: u64 = 16;
/// One more validator joins in per this time.
const RANK_DELAY_MS: u64 = 125;
const MIN_RANK_COUNT: usize = 16;
/// By alternating size classes, a leader can multiply the planned steps of a job by this.
const MAX_STEP_FACTOR: u64 = 3;

pub(crate) struct Timing {
    thread_count: u16,
    measured_step_ms: Option<u64>,
    measurement_time_ms: u64,
    /// Of the last job that yielded a proof.
    last_job_end_ms: Option<u64>,
    /// Uniform in `0..1`.
    rank_fraction: f64,
    rank_count: usize,
}

/// Since when each task of a set has been in it, by [`get_task_key`].
#[derive(Default)]
pub(crate) struct TaskTimers(BTreeMap<Span, u64>);

impl Timing {
    pub fn new(thread_count: u16, rng: &mut impl Rng) -> Self {
        Self {
            thread_count,
            measured_step_ms: None,
            measurement_time_ms: 0,
            last_job_end_ms: None,
            rank_fraction: rng.random(),
            rank_count: MIN_RANK_COUNT,
        }
    }

    pub fn has_threads(&self) -> bool {
        self.thread_count > 0
    }

    /// Counts the peers that claim at least as many threads, less f. False hints cannot raise that
    /// above the number of honest ones.
    pub fn update_rank_count(&mut self, peers: &PeerTable) {
        let hints = peers.usable().as_slice().iter().map(|&peer| peers.get_capacity_hint(peer));
        let peer_count = hints.filter(|&hint| hint >= self.thread_count).count();
        let max_faulty = peers.validator_count().saturating_sub(1) / 3;
        self.rank_count = peer_count.saturating_sub(max_faulty).max(MIN_RANK_COUNT);
    }

    pub fn record_job(&mut self, now_ms: u64, start_time_ms: u64, step_count: u64) {
        let step_ms = (now_ms - start_time_ms) / step_count;
        let previous_ms =
            self.measured_step_ms.map_or(step_ms, |_| self.get_step_ms(start_time_ms));
        self.measured_step_ms = Some(previous_ms.midpoint(step_ms));
        self.measurement_time_ms = now_ms;
        self.last_job_end_ms = Some(now_ms);
    }

    /// The job's duration gives a lower bound of the step time. A validator whose jobs are all
    /// cancelled would otherwise never learn that it is slow.
    pub fn record_cancelled_job(&mut self, now_ms: u64, start_time_ms: u64, step_count: u64) {
        let min_step_ms = (now_ms - start_time_ms) / (MAX_STEP_FACTOR * step_count);
        if min_step_ms > self.get_step_ms(now_ms) {
            (self.measured_step_ms, self.measurement_time_ms) = (Some(min_step_ms), now_ms);
        }
    }

    pub fn get_extension_lag_ms(&self, now_ms: u64) -> u64 {
        EXTENSION_LAG_MS + 3 * self.get_step_ms(now_ms)
    }

    pub fn get_urgent_lag_ms(&self, now_ms: u64) -> u64 {
        URGENT_LAG_MS.saturating_sub(2 * self.get_step_ms(now_ms))
    }

    /// The lag up to which a trailing validator leaves tasks to its peers. It ignores the measured
    /// step time, or a slower validator would yield for less time.
    pub fn get_yielding_lag_ms(&self) -> u64 {
        URGENT_LAG_MS - 2 * self.get_assumed_step_ms()
    }

    /// How long a task must be ready and unclaimed before this validator claims it. For an urgent
    /// one, it waits less for the validators that have worked more recently.
    pub fn get_backoff_ms(&self, now_ms: u64, is_urgent: bool) -> u64 {
        let step_ms = self.get_step_ms(now_ms);
        let idle_ms = self.get_idle_ms(now_ms).min(MAX_IDLE_MS);
        let backoff_ms = step_ms / 8 + (step_ms + self.get_rank_delay_ms()) * idle_ms / MAX_IDLE_MS;
        if is_urgent { backoff_ms / URGENT_BACKOFF_DIVISOR } else { backoff_ms }
    }

    pub fn get_claim_timeout_ms(&self, now_ms: u64, step_count: u64) -> u64 {
        NETWORK_ALLOWANCE_MS + 3 * step_count * self.get_step_ms(now_ms)
    }

    /// The part of an idle peer's claim timeout that proving does not need. Pauses lengthen the measured
    /// step, so that shortens the next pause: a prover that is never idle would otherwise pause ever longer.
    pub fn get_max_pause_ms(&self, now_ms: u64, step_count: u64) -> u64 {
        let (step_ms, assumed_ms) = (self.get_step_ms(now_ms), self.get_assumed_step_ms());
        let slack_ms = NETWORK_ALLOWANCE_MS + 2 * step_count * step_ms.min(assumed_ms);
        slack_ms.saturating_sub(2 * step_ms.saturating_sub(assumed_ms))
    }

    /// The lag from which this validator hedges. Validators as fast as this one stay below it.
    pub fn get_hedging_lag_ms(&self, now_ms: u64) -> u64 {
        let proving_ms = 5 * self.get_step_ms(now_ms);
        HEDGING_LAG_MS + proving_ms + self.get_rank_delay_ms()
    }

    /// How long a task must be ready and claimed before this validator hedges it. Validators join
    /// a longer task at longer intervals, or it would occupy all of them until it ends.
    pub fn get_hedging_delay_ms(&self, now_ms: u64, step_count: u64) -> u64 {
        let stagger_ms = step_count / 2 * self.get_rank_delay_ms();
        step_count * self.get_step_ms(now_ms) * 3 / 2 + stagger_ms
    }

    fn get_assumed_step_ms(&self) -> u64 {
        STEP_THREAD_MS / u64::from(self.thread_count.clamp(1, MAX_EFFECTIVE_THREADS))
    }

    fn get_step_ms(&self, now_ms: u64) -> u64 {
        let assumed_ms = self.get_assumed_step_ms();
        let Some(measured_ms) = self.measured_step_ms else { return assumed_ms };
        let age_ms = now_ms.saturating_sub(self.measurement_time_ms);
        let halving_count = age_ms / (MEASUREMENT_HALF_LIFE_STEPS * measured_ms).max(1);
        (0..halving_count.min(u32::BITS.into()))
            .fold(measured_ms, |step_ms, _| step_ms.midpoint(assumed_ms))
    }

    fn get_idle_ms(&self, now_ms: u64) -> u64 {
        self.last_job_end_ms.map_or(u64::MAX, |end_ms| now_ms - end_ms)
    }

    fn get_rank_delay_ms(&self) -> u64 {
        (self.rank_fraction * (self.rank_count as u64 * RANK_DELAY_MS) as f64) as u64
    }
}

impl TaskTimers {
    pub fn replace_tasks(&mut self, now_ms: u64, tasks: &[Task]) {
        let create_entry = |task| (get_task_key(task), now_ms - self.get_age_ms(now_ms, task));
        self.0 = tasks.iter().map(create_entry).collect();
    }

    pub fn get_age_ms(&self, now_ms: u64, task: &Task) -> u64 {
        self.0.get(&get_task_key(task)).map_or(0, |since_ms| now_ms - since_ms)
    }
}

/// An extension stays the same task while its end grows, so its key is the aggregate that it extends.
fn get_task_key(task: &Task) -> Span {
    task.inputs.first().copied().filter(|input| input.is_aggregate()).unwrap_or(task.span)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn job_beside_constant_batch_proofs_pauses_for_about_one_step() {
        let (mut timing, mut now_ms) = (Timing::new(8, &mut StdRng::seed_from_u64(0)), 0);
        for _ in 0..20 {
            let start_ms = now_ms;
            now_ms += timing.get_max_pause_ms(now_ms, 1) + 1_000;
            timing.record_job(now_ms, start_ms, 1);
        }
        assert!((900..=1_100).contains(&timing.get_max_pause_ms(now_ms, 1)));
    }
}
