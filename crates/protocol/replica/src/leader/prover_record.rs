//! What a leader knows of one prover (rule V2): its published profile, corrected by its answers.
//!
//! The *work* of a batch is the time that its proof takes on the reference machine.

use silverbrook_types::{BatchId, Time};

use crate::assignments::WasteAccount;
use crate::settings::{MAX_CLAIMED_THREADS, Profile};

/// The nominal round trip and fixed cost of a proof.
const OVERHEAD_MS: f64 = 50.0;
/// The assumed time for a cold prover to copy the state.
const COLD_START_MS: f64 = 500.0;
/// An assignment is late after this multiple of its predicted time, plus this margin.
const LATE_FACTOR: u64 = 2;
const LATE_MARGIN_MS: u64 = 100;
/// A prover's measurement is valid for this many batches.
const MEASUREMENT_BATCH_COUNT: u64 = 300;
/// No prover counts as faster than its claim by more than the range of claims.
const MIN_RATIO: f64 = 1.0 / MAX_CLAIMED_THREADS as f64;
/// Each assignment in a row without an answer keeps its prover unused this many times longer.
const TIMEOUT_BACKOFF_FACTOR: u64 = 16;

/// What all provers share. Load slows them alike, so it must not change their ranking.
#[derive(Clone, Copy)]
pub struct PoolState {
    /// The ratio of the measured time of recent verified proofs to their nominal one.
    pub slowdown: f64,
    /// Follows the lowest recent ratios, which include no wait for a link or for earlier batches.
    pub min_slowdown: f64,
    /// The batches that this leader has assigned.
    pub batch_count: u64,
}

#[derive(Default)]
pub struct ProverRecord {
    /// 0 if the validator only votes.
    pub thread_count: u16,
    pub is_warm: bool,
    /// Its verified proofs since it last failed. Recent ones that it signed in an earlier term count too.
    pub proof_count: u32,
    /// Orders provers with equal predictions. It is private and random.
    pub tie_break: u32,
    pub assigned_ms: u64,
    /// The time of its last verdict, and 0 unless that found a valid proof.
    pub verified_ms: u64,
    pub waste: WasteAccount,
    pub assignment: Option<Assignment>,
    /// The ratio of its slowdown to the pool's, and the pool's `batch_count` at the last sample.
    measurement: Option<(f64, u64)>,
    /// The slowdown of its last answer, until the proof is verified.
    unverified_slowdown: Option<f64>,
    /// Whether its last answer was late and overtaken, and so earns no trust.
    has_failed: bool,
    /// Consecutive assignments without an answer.
    pub timeout_count: u32,
}

#[derive(Clone, Copy, Default)]
pub struct Assignment {
    pub id: BatchId,
    pub late_ms: u64,
    pub is_withdrawn: bool,
    /// Whether another prover has delivered the batch, or a later assignment, in time, so that load is no excuse.
    pub is_overtaken: bool,
    /// Whether it was the first choice of its attempt.
    pub is_primary: bool,
    pub work_ms: u64,
    /// A cold start, or a proof that exists already, says nothing of the prover's speed.
    pub is_measured: bool,
}

impl Default for PoolState {
    fn default() -> Self {
        Self { slowdown: 1.0, min_slowdown: 1.0, batch_count: 0 }
    }
}

impl ProverRecord {
    pub fn new(tie_break: u32) -> Self {
        Self { thread_count: 1, tie_break, ..Self::default() }
    }

    pub fn set_profile(&mut self, profile: Profile) {
        self.thread_count = profile.prover_thread_count.min(MAX_CLAIMED_THREADS);
        self.is_warm = profile.is_prover_warm;
    }

    /// Whether its `proof_count` includes a proof that this leader has verified.
    pub fn is_verified(&self) -> bool {
        self.proof_count > 0 && self.verified_ms > 0
    }

    /// The ratio of its slowdown to the pool's, if it was measured recently.
    pub fn get_measurement(&self, pool: PoolState) -> Option<f64> {
        let (ratio, batch_count) = self.measurement?;
        (pool.batch_count < batch_count + MEASUREMENT_BATCH_COUNT).then_some(ratio)
    }

    /// The time from an assignment until its proof has arrived.
    pub fn predict_ms(&self, pool: PoolState, work_ms: u64) -> u64 {
        let start_ms = if self.is_warm { 0.0 } else { COLD_START_MS };
        (start_ms + self.get_slowdown(pool) * self.get_nominal_ms(work_ms)) as u64
    }

    /// The most work for which its nominal time exceeds the work by at most a third of
    /// `batch_latency_ms`. Its measured time may reach that latency plus twice the work, without the
    /// waits under load, which a smaller batch would not shorten.
    pub fn compute_work_limit_ms(&self, pool: PoolState, batch_latency_ms: u64) -> u64 {
        let compute_limit_ms = |slowdown: f64, fixed_ms: u64, work_factor: f64| {
            let spare_ms = fixed_ms as f64 - slowdown * OVERHEAD_MS;
            (spare_ms / (slowdown * self.get_slope() - work_factor).max(0.0)) as u64
        };
        let slowdown = pool.min_slowdown * self.get_measurement(pool).unwrap_or(1.0);
        compute_limit_ms(slowdown.min(1.0), batch_latency_ms / 3, 1.0).min(compute_limit_ms(
            slowdown,
            batch_latency_ms,
            2.0,
        ))
    }

    pub fn assign_batch(
        &mut self,
        now: Time,
        pool: PoolState,
        id: BatchId,
        work_ms: u64,
    ) -> &mut Assignment {
        let allowed_ms = LATE_FACTOR * self.predict_ms(pool, work_ms) + LATE_MARGIN_MS;
        self.assigned_ms = now.monotonic_ms;
        self.assignment.insert(Assignment {
            id,
            work_ms,
            late_ms: now.monotonic_ms + allowed_ms,
            is_measured: self.is_warm,
            ..Assignment::default()
        })
    }

    pub fn is_late(&self, now: Time) -> bool {
        self.assignment.is_some_and(|running| now.monotonic_ms >= running.late_ms)
    }

    /// Ends the assignment, and measures the prover by it.
    pub fn record_answer(&mut self, now: Time, pool: PoolState) {
        self.has_failed = self.detect_failure(now);
        self.timeout_count = 0;
        self.unverified_slowdown = self.end_assignment(now, pool);
    }

    pub fn record_verdict(&mut self, now: Time, pool: &mut PoolState, is_valid: bool) {
        self.proof_count =
            if is_valid && !self.has_failed { self.proof_count.saturating_add(1) } else { 0 };
        self.verified_ms = if is_valid { now.monotonic_ms.max(1) } else { 0 };
        if let Some(slowdown) = self.unverified_slowdown.take().filter(|_| is_valid) {
            pool.slowdown = update_average(pool.slowdown, slowdown, 0.25);
            let weight = if slowdown < pool.min_slowdown { 0.5 } else { 0.05 };
            pool.min_slowdown = update_average(pool.min_slowdown, slowdown, weight);
        }
    }

    /// Gives up an assignment that has no answer.
    pub fn check_assignment(&mut self, now: Time, pool: PoolState, min_timeout_ms: u64) {
        self.detect_failure(now);
        let timeout_ms = TIMEOUT_BACKOFF_FACTOR
            .saturating_pow(self.timeout_count)
            .saturating_mul(min_timeout_ms);
        if self.assignment.is_some_and(|running| now.since(running.late_ms) > timeout_ms) {
            // The first timeout may be a pause of the leader itself.
            if self.timeout_count > 0 {
                self.end_assignment(now, pool);
            }
            (self.assignment, self.proof_count) = (None, 0);
            self.timeout_count += 1;
        }
    }

    /// A prover that is late with an overtaken assignment loses its record. Returns whether it is.
    fn detect_failure(&mut self, now: Time) -> bool {
        let has_failed =
            self.is_late(now) && self.assignment.is_some_and(|running| running.is_overtaken);
        if has_failed {
            self.proof_count = 0;
        }
        has_failed
    }

    /// Returns the slowdown of the assignment, if it is measured.
    fn end_assignment(&mut self, now: Time, pool: PoolState) -> Option<f64> {
        let assignment = self.assignment.take().filter(|assignment| assignment.is_measured)?;
        let slowdown = now.since(self.assigned_ms) as f64 / self.get_nominal_ms(assignment.work_ms);
        let sample = slowdown.max(MIN_RATIO * pool.slowdown) / pool.slowdown;
        let ratio = match self.get_measurement(pool) {
            Some(previous) => update_average(previous, sample, 0.3),
            None => sample.min(2.0),
        };
        self.measurement = Some((ratio, pool.batch_count));
        Some(slowdown)
    }

    fn get_slowdown(&self, pool: PoolState) -> f64 {
        pool.slowdown * self.get_measurement(pool).unwrap_or(1.0)
    }

    /// Nominal milliseconds per millisecond of work.
    fn get_slope(&self) -> f64 {
        f64::from(MAX_CLAIMED_THREADS) / f64::from(self.thread_count.max(1))
    }

    fn get_nominal_ms(&self, work_ms: u64) -> f64 {
        OVERHEAD_MS + self.get_slope() * work_ms as f64
    }
}

/// A sample counts as at least half and at most twice `average`, so that one stall changes little.
fn update_average(average: f64, sample: f64, weight: f64) -> f64 {
    average + weight * (sample.max(average / 2.0).min(average * 2.0) - average)
}
