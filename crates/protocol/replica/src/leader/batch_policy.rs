//! When the leader cuts its next batch, and how large that may be (rule O5).

use std::collections::VecDeque;

use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{Height, Time};

use super::cut::CutSize;
use super::prover_scheduler::ProverCapacity;
use crate::settings::{MIN_INTERVALS_PER_TIMEOUT, Settings};
use crate::{Config, PacingTuning};

/// This many small batches nearly fill the second larger size class.
const BURST_FACTOR: usize = 4;
/// With this many batches of the largest size waiting, every suitable prover is needed.
const DEEP_BACKLOG_BATCH_COUNT: usize = 4;
/// More waiting operations than this behind smaller batches show that the provers are too few to spare one.
const MAX_SHORT_QUEUE_COUNT: usize = MAX_BATCH_OPERATIONS / 4;

#[derive(Default)]
pub struct BatchPolicy {
    tuning: PacingTuning,
    configured_latency_ms: u64,
    max_operation_count: usize,
    /// An estimate of the operations that fit in the preferred work. A batch with that many is full.
    full_count: usize,
    last_cut_ms: Option<u64>,
    /// The time between the last two cuts, up to two batch intervals.
    last_interval_ms: u64,
    /// The operations that were waiting at the last cut, and those that the batch before it left.
    waiting_count: usize,
    remaining_count: usize,
    /// Of the cuts since `timely_count` was last 0.
    arrivals: ArrivalRate,
    /// The time until which the batches so far have used up the rate of full ones.
    paced_until_ms: u64,
    /// The same for the rate of one batch per batch interval, at most a burst ahead.
    interval_paced_until_ms: u64,
    /// This leader's batches without a certificate, lowest first.
    pending: VecDeque<PendingBatch>,
    /// The moving average of the time from a proof's broadcast to its certificate.
    certification_ms: u64,
    /// The same from a cut until its batch is ordered. It shows this leader's queues, and no prover's time.
    ordering_ms: u64,
    /// The same from a cut until its proof and all earlier ones are verified. It is 0 before the first.
    proving_ms: u64,
    /// The certificates since the last late one, or the last backlog.
    timely_count: usize,
    finalized_times_ms: VecDeque<u64>,
}

/// Decaying sums. Their quotient is unbiased, unlike an average of the quotients of short intervals.
#[derive(Default)]
struct ArrivalRate {
    operation_count: f64,
    period_ms: f64,
}

struct PendingBatch {
    height: Height,
    operation_count: usize,
    /// Whether it exceeds the preferred work of a quorum that does not keep up.
    is_large: bool,
    /// Whether it is of the largest size class.
    is_largest: bool,
    cut_ms: u64,
    is_ordered: bool,
    proof_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct PolicyInput {
    pub settings: Settings,
    pub finalized_height: Height,
    pub tip_height: Height,
    /// The operations in the leader's queue.
    pub waiting_count: usize,
    /// The usual time for which a QC waits for its slowest voter.
    pub quorum_lag_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// This many batches may be cut without a pause. It is at least 1.
    Now {
        batch_count: usize,
    },
    After {
        delay_ms: u64,
    },
    AfterFinality,
}

impl BatchPolicy {
    pub fn new(config: &Config) -> Self {
        Self {
            tuning: config.tuning.pacing,
            configured_latency_ms: config.batch_latency_ms,
            max_operation_count: config.max_batch_operations,
            full_count: config.max_batch_operations,
            ..Self::default()
        }
    }

    /// The batch latency `B`. Rarer batches must be larger, and a leader cannot take longer than its timeout.
    pub fn get_latency_ms(&self, settings: Settings) -> u64 {
        let min_latency_ms = MIN_INTERVALS_PER_TIMEOUT * settings.batch_interval_ms;
        self.configured_latency_ms.max(min_latency_ms).min(settings.leader_timeout_ms)
    }

    /// The usual time from a proof to its certificate, as a share of `B`.
    pub fn get_certification_percent(&self, settings: Settings) -> u64 {
        100 * self.certification_ms / self.get_latency_ms(settings).max(1)
    }

    pub fn is_full(&self, waiting_count: usize) -> bool {
        waiting_count >= self.full_count
    }

    /// Whether a slow prover's proof would delay more operations than a wait for a faster prover.
    pub fn may_wait_for_prover(&self, waiting_count: usize) -> bool {
        waiting_count <= MAX_SHORT_QUEUE_COUNT
            || waiting_count < DEEP_BACKLOG_BATCH_COUNT * self.max_operation_count
                && self.pending.iter().any(|batch| batch.is_largest)
    }

    /// Whether votes are delayed, which means that the leader or the voters lack CPU time.
    pub fn is_congested(&self, settings: Settings) -> bool {
        self.get_vote_delay_ms(settings) > 0
    }

    /// The size of the first of `batch_count` batches that [`Permit::Now`] allows.
    pub fn choose_size(
        &self,
        input: PolicyInput,
        batch_count: usize,
        capacity: ProverCapacity,
    ) -> CutSize {
        let latency_ms = self.get_latency_ms(input.settings);
        // A larger proof would take longer than the other half waits for its batches, unless those are delayed.
        let is_delayed = self.get_full_interval_ms(input) > self.get_usual_limit_ms(input.settings);
        // Finality is in order, so behind a batch of the largest class a smaller one is no sooner final.
        let is_behind_largest = input.waiting_count >= self.max_operation_count
            && self.pending.iter().any(|batch| batch.is_largest && batch.proof_ms.is_none());
        let part_count = if is_delayed || is_behind_largest {
            1
        } else {
            2 * batch_count.min(capacity.idle_count)
        };
        // The next class above a small batch adds no more time than one interval.
        let part_count = (part_count - usize::from(self.is_keeping_up())).max(1);
        let work_ms = latency_ms * self.tuning.preferred_work_permille / 1000;
        CutSize {
            preferred_work_ms: (!self.is_keeping_up()).then_some(work_ms),
            max_work_ms: capacity.max_work_ms,
            min_operation_count: input.waiting_count / part_count,
        }
    }

    pub fn record_cut(&mut self, now: Time, input: PolicyInput) {
        let elapsed_ms = self.last_cut_ms.map_or(0, |last_ms| now.since(last_ms));
        self.last_interval_ms = elapsed_ms.min(2 * input.settings.batch_interval_ms);
        self.last_cut_ms = Some(now.monotonic_ms);
        self.waiting_count = input.waiting_count;
        let interval_ms = input.settings.batch_interval_ms;
        self.interval_paced_until_ms = (self.interval_paced_until_ms.max(now.monotonic_ms)
            + interval_ms)
            .min(now.monotonic_ms + self.tuning.burst_count * interval_ms);
        self.paced_until_ms =
            self.paced_until_ms.max(now.monotonic_ms) + self.get_full_interval_ms(input);
    }

    /// `preferred_count` is `None` if the whole selection was within the preferred work.
    pub fn record_batch(
        &mut self,
        height: Height,
        operation_count: usize,
        preferred_count: Option<usize>,
    ) {
        let raised_count = self.full_count + self.full_count.div_ceil(16);
        self.full_count =
            preferred_count.unwrap_or(raised_count).clamp(1, self.max_operation_count);
        self.record_arrivals(operation_count);
        let is_large =
            !self.is_keeping_up() && preferred_count.is_some_and(|count| operation_count > count);
        self.pending.push_back(PendingBatch {
            height,
            operation_count,
            is_large,
            is_largest: false,
            cut_ms: self.last_cut_ms.unwrap_or(0),
            is_ordered: false,
            proof_ms: None,
        });
    }

    /// The heights up to `height` are ordered.
    pub fn record_ordering(&mut self, now: Time, height: Height) {
        let ordered = self.pending.iter_mut().take_while(|batch| batch.height <= height);
        for batch in ordered.filter(|batch| !batch.is_ordered) {
            batch.is_ordered = true;
            self.ordering_ms = update_delay_average(self.ordering_ms, now.since(batch.cut_ms));
        }
    }

    /// With scattered accounts, a batch of the largest class has few operations and a long proof.
    pub fn record_largest_batch(&mut self, height: Height, settings: Settings) {
        if let Some(batch) = self.pending.iter_mut().find(|batch| batch.height == height)
            && !std::mem::replace(&mut batch.is_largest, true)
        {
            self.paced_until_ms = self.paced_until_ms.saturating_sub(settings.largest_discount_ms);
        }
    }

    pub fn record_proof(&mut self, now: Time, height: Height) {
        if let Some(batch) = self.pending.iter_mut().find(|batch| batch.height == height) {
            let proof_ms = *batch.proof_ms.get_or_insert(now.monotonic_ms);
            self.proving_ms = update_delay_average(self.proving_ms, proof_ms - batch.cut_ms);
        }
    }

    /// The heights up to `height` have certificates.
    pub fn record_finality(&mut self, now: Time, height: Height, settings: Settings) {
        while let Some(batch) = self.pending.pop_front_if(|batch| batch.height <= height) {
            self.finalized_times_ms.push_back(now.monotonic_ms);
            if let Some(sample_ms) = batch.proof_ms.map(|proof_ms| now.since(proof_ms)) {
                let average_ms = update_delay_average(self.certification_ms, sample_ms);
                self.certification_ms = average_ms.min(2 * sample_ms);
                let max_permille = match self.is_keeping_up() {
                    true => self.tuning.late_ordering_permille,
                    false => self.tuning.timely_votes_permille,
                };
                let is_timely = !self.is_congested(settings)
                    && self.ordering_ms <= self.get_latency_ms(settings) * max_permille / 1000;
                self.set_timely_count(if is_timely { self.timely_count + 1 } else { 0 });
            }
        }
    }

    pub fn get_permit(&mut self, now: Time, input: PolicyInput) -> Permit {
        self.record_finality(now, input.finalized_height, input.settings);
        let Settings { batch_interval_ms, small_batch_interval_ms, .. } = input.settings;
        if input.waiting_count > MAX_BATCH_OPERATIONS / 2
            || small_batch_interval_ms >= batch_interval_ms
        {
            self.set_timely_count(0);
        }
        self.pending.retain(|batch| batch.height <= input.tip_height);
        let room_count = self.count_room(now, input);
        if room_count == 0 {
            return Permit::AfterFinality;
        }
        let full_interval_ms = self.get_full_interval_ms(input).max(1);
        let debt_ms = self.paced_until_ms.saturating_sub(now.monotonic_ms);
        let max_debt_ms = self.tuning.burst_count.saturating_sub(1) * full_interval_ms;
        let mut delay_ms = debt_ms.saturating_sub(max_debt_ms);
        // A load that overflows small batches would gain nothing from their rate, at the highest cost.
        let is_overflowing = self.is_keeping_up() && self.is_filled_within(small_batch_interval_ms);
        let min_interval_ms = match self.is_full(input.waiting_count) {
            // A longer wait would take the batch into a third larger class.
            true if is_overflowing && input.waiting_count > BURST_FACTOR * self.full_count => {
                Some(small_batch_interval_ms)
            }
            true => is_overflowing.then_some(input.settings.overflow_interval_ms),
            false => Some(batch_interval_ms.max(full_interval_ms)),
        };
        if let Some((last_ms, interval_ms)) = self.last_cut_ms.zip(min_interval_ms) {
            delay_ms = interval_ms.saturating_sub(now.since(last_ms));
            // On a lightly loaded ledger only the mean rate of batches costs anything.
            if input.finalized_height == input.tip_height {
                let debt_ms = self.interval_paced_until_ms.saturating_sub(now.monotonic_ms);
                let max_debt_ms =
                    self.tuning.burst_count.saturating_sub(1) * input.settings.batch_interval_ms;
                delay_ms = delay_ms.min(debt_ms.saturating_sub(max_debt_ms));
            }
        }
        let burst_count =
            self.tuning.burst_count.saturating_sub(debt_ms.div_ceil(full_interval_ms));
        match delay_ms {
            0 if is_overflowing => Permit::Now { batch_count: 1 },
            0 => Permit::Now { batch_count: (burst_count as usize).clamp(1, room_count) },
            _ => Permit::After { delay_ms },
        }
    }

    /// Whether batches are small and frequent, which shortens a request's wait and costs every validator more.
    fn is_keeping_up(&self) -> bool {
        self.timely_count >= self.tuning.min_timely_count
    }

    /// The last cut has taken `cut_count` operations. Batches would hide the growth of a backlog, because
    /// small ones are paced.
    fn record_arrivals(&mut self, cut_count: usize) {
        let arrival_count = self.waiting_count.saturating_sub(self.remaining_count);
        self.remaining_count = self.waiting_count.saturating_sub(cut_count);
        let decay = 1.0 - 1.0 / self.tuning.min_timely_count.max(1) as f64;
        let ArrivalRate { operation_count, period_ms } = &mut self.arrivals;
        *operation_count = decay * *operation_count + arrival_count as f64;
        *period_ms = decay * *period_ms + self.last_interval_ms as f64;
    }

    /// Whether the arrivals fill a batch of the preferred work within `interval_ms`, or are unknown.
    fn is_filled_within(&self, interval_ms: u64) -> bool {
        let ArrivalRate { operation_count, period_ms } = self.arrivals;
        self.full_count as f64 * period_ms <= operation_count * interval_ms as f64
    }

    fn set_timely_count(&mut self, timely_count: usize) {
        if timely_count == 0 {
            self.arrivals = ArrivalRate::default();
        }
        let was_keeping_up = self.is_keeping_up();
        self.timely_count = timely_count;
        if was_keeping_up && !self.is_keeping_up() {
            self.full_count = self.max_operation_count;
        }
    }

    /// The further batches that may lack a certificate.
    fn count_room(&mut self, now: Time, input: PolicyInput) -> usize {
        let settings = input.settings;
        let PacingTuning { min_window, min_window_percent, max_window_percent, .. } = self.tuning;
        let has_largest = self.pending.iter().any(|batch| batch.is_largest);
        let counts = self.pending.iter().map(|batch| batch.operation_count);
        let largest_count = if has_largest { Some(MAX_BATCH_OPERATIONS) } else { counts.max() };
        // No certificate of a burst is due yet, so the idle provers need not wait for one.
        let is_young =
            |batch: &PendingBatch| now.since(batch.cut_ms) < self.get_latency_ms(settings) / 2;
        let is_oldest_young = self.pending.front().is_none_or(is_young);
        let is_burst = has_largest && !self.is_congested(settings) && is_oldest_young;
        let min_window = if is_burst { 2 * min_window } else { min_window };
        let growth_percent = max_window_percent.saturating_sub(min_window_percent)
            * largest_count.unwrap_or(0) as u64
            / MAX_BATCH_OPERATIONS as u64;
        // By Little's law, a saturated ledger finalizes a batch within this period.
        let mut period_ms =
            self.get_latency_ms(settings) * (min_window_percent + growth_percent) / 100;
        if input.waiting_count >= MAX_BATCH_OPERATIONS && !is_oldest_young && self.proving_ms > 0 {
            // Further batches would only wait for votes, ahead of a light member's next request.
            period_ms = period_ms.min(self.proving_ms + self.get_timely_votes_ms(settings));
        }
        while self.finalized_times_ms.pop_front_if(|ms| now.since(*ms) > period_ms).is_some() {}
        let is_advancing = !self.finalized_times_ms.is_empty();
        let large_count = self.pending.iter().filter(|batch| batch.is_large).count();
        let small_count = self.pending.len() - large_count;
        let weight = large_count + if is_advancing { small_count / 2 } else { small_count };
        (self.finalized_times_ms.len().saturating_sub(self.pending.len()))
            .max(min_window.saturating_sub(weight))
    }

    fn get_vote_delay_ms(&self, settings: Settings) -> u64 {
        self.certification_ms.saturating_sub(self.get_timely_votes_ms(settings))
    }

    fn get_timely_votes_ms(&self, settings: Settings) -> u64 {
        self.get_latency_ms(settings) * self.tuning.timely_votes_permille / 1000
    }

    /// The longest interval while no slow voter holds up the quorum.
    fn get_usual_limit_ms(&self, settings: Settings) -> u64 {
        settings.batch_interval_ms * self.tuning.delayed_interval_percent / 100
    }

    /// Every batch costs the leader and the voters a fixed amount, so only the largest get the highest
    /// rate, unless the quorum keeps up.
    fn get_full_interval_ms(&self, input: PolicyInput) -> u64 {
        let Settings { batch_interval_ms, full_batch_interval_ms, .. } = input.settings;
        if input.waiting_count >= self.max_operation_count {
            return full_batch_interval_ms;
        }
        if self.is_keeping_up() {
            return input.settings.small_batch_interval_ms;
        }
        // Rarer batches help a slow voter. If all votes are late, bytes are the limit, and they do not.
        let lag_limit_ms = (input.quorum_lag_ms * self.tuning.quorum_lag_percent / 100)
            .min(batch_interval_ms * self.tuning.max_interval_percent / 100);
        (self.get_vote_delay_ms(input.settings) * self.tuning.vote_delay_percent / 100)
            .min(self.get_usual_limit_ms(input.settings).max(lag_limit_ms))
            .max(batch_interval_ms * self.tuning.preferred_interval_percent / 100)
            .max(full_batch_interval_ms)
    }
}

/// Limits `sample_ms`, because a stall must not slow the batches that drain it.
pub fn update_delay_average(average_ms: u64, sample_ms: u64) -> u64 {
    (3 * average_ms + sample_ms.min(2 * average_ms + 100)) / 4
}
