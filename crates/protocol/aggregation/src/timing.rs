//! The delays of rules A2 and A4. They follow this validator's own step time and a private random
//! rank, so the fastest validators act first without being told which they are.

use rand::{Rng, RngExt};
use silverbrook_peers::PeerTable;

/// An extension is due at this lag. A longer delay makes its step fuller.
pub(crate) const EXTENSION_LAG_MS: u64 = 6_000;
/// Allows for the messages and downloads of a task.
const NETWORK_ALLOWANCE_MS: u64 = 2_000;
/// The step time assumed without a measurement is this, divided by the number of threads...
const STEP_THREAD_MS: u64 = 6_000;
/// ...up to this many.
const MAX_EFFECTIVE_THREADS: u16 = 8;
/// A measurement expires after this many times its own value, or one slow step could keep a
/// validator from ever measuring another.
const MEASUREMENT_LIFETIME_STEPS: u64 = 20;
/// The backoff grows with the idle time up to this, so that work stays on few validators.
const MAX_IDLE_MS: u64 = 30_000;
/// One more validator joins in per this time.
const RANK_DELAY_MS: u64 = 125;
const MIN_RANK_COUNT: usize = 16;
/// A full tree has 6.1 batches per step. The rest allows for steps that are not full.
const SUSTAINED_STEP_BATCHES: u64 = 4;

pub(crate) struct Timing {
    thread_count: u16,
    measured_step_ms: Option<u64>,
    last_job_end_ms: Option<u64>,
    /// Uniform in `0..1`.
    rank_fraction: f64,
    rank_count: usize,
}

impl Timing {
    pub fn new(thread_count: u16, rng: &mut impl Rng) -> Self {
        Self {
            thread_count,
            measured_step_ms: None,
            last_job_end_ms: None,
            rank_fraction: rng.random(),
            rank_count: MIN_RANK_COUNT,
        }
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
        self.measured_step_ms = Some(self.get_step_ms(start_time_ms).midpoint(step_ms));
        self.last_job_end_ms = Some(now_ms);
    }

    /// How long a task must be ready and unclaimed before this validator claims it.
    pub fn get_backoff_ms(&self, now_ms: u64) -> u64 {
        let step_ms = self.get_step_ms(now_ms);
        let idle_ms = self.get_idle_ms(now_ms).min(MAX_IDLE_MS);
        step_ms / 8 + (step_ms + self.get_rank_delay_ms()) * idle_ms / MAX_IDLE_MS
    }

    pub fn get_claim_timeout_ms(&self, now_ms: u64) -> u64 {
        NETWORK_ALLOWANCE_MS + 3 * self.get_step_ms(now_ms)
    }

    /// The lag from which this validator hedges. Validators as fast as this one stay below it.
    pub fn get_hedging_lag_ms(&self, now_ms: u64) -> u64 {
        let proving_ms = 5 * self.get_step_ms(now_ms);
        EXTENSION_LAG_MS + NETWORK_ALLOWANCE_MS + proving_ms + self.get_rank_delay_ms()
    }

    /// The batch interval that `validator_count` validators like this one sustain. `None` unless this
    /// one has worked recently.
    pub fn estimate_sustainable_interval_ms(
        &self,
        now_ms: u64,
        validator_count: usize,
    ) -> Option<u64> {
        Some(self.get_measured_step_ms(now_ms)? / (SUSTAINED_STEP_BATCHES * validator_count as u64))
    }

    fn get_step_ms(&self, now_ms: u64) -> u64 {
        let thread_count = self.thread_count.clamp(1, MAX_EFFECTIVE_THREADS);
        self.get_measured_step_ms(now_ms).unwrap_or(STEP_THREAD_MS / u64::from(thread_count))
    }

    fn get_measured_step_ms(&self, now_ms: u64) -> Option<u64> {
        let idle_ms = self.get_idle_ms(now_ms);
        self.measured_step_ms.filter(|step_ms| idle_ms < MEASUREMENT_LIFETIME_STEPS * step_ms)
    }

    fn get_idle_ms(&self, now_ms: u64) -> u64 {
        self.last_job_end_ms.map_or(u64::MAX, |end_ms| now_ms - end_ms)
    }

    fn get_rank_delay_ms(&self) -> u64 {
        (self.rank_fraction * (self.rank_count as u64 * RANK_DELAY_MS) as f64) as u64
    }
}
