//! The leader's assignments: when a batch gets provers, and what their answers show (rules V2 and V3).

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_types::{
    AvailablePeers, BatchId, BatchRef, Committee, Height, SignerSet, Time, ValidatorIndex,
};

use super::prover_ranking::{FULL_PROVER_COUNT, ProverRanking, RankingInput};
use super::prover_record::{Assignment, PoolState, ProverRecord};
use crate::settings::Profile;

/// Only this many of the lowest unproved batches get further provers for being late.
const MAX_RETRIED_COUNT: usize = 2;
/// Smaller batches would spend most of a slow prover's time on the fixed cost.
const MIN_WORK_LIMIT_MS: u64 = 60;
/// A batch waits for a busy prover that would finish it in this share of the idle one's time.
const SOONER_PERCENT: u64 = 80;
/// Batches get a second prover for this long after an invalid proof or a change of leader.
const REDUNDANCY_PERIOD_MS: u64 = 30_000;

pub struct ProverScheduler {
    provers: BTreeMap<ValidatorIndex, ProverRecord>,
    /// The provers of each unproved batch, and the time at which the batch stops waiting for each.
    attempts: BTreeMap<BatchId, Vec<(ValidatorIndex, u64)>>,
    pool: PoolState,
    redundant_until_ms: u64,
    /// The least time after which an assignment without an answer is given up.
    min_timeout_ms: u64,
    rng: StdRng,
}

#[derive(Clone, Copy)]
pub struct SchedulerLimits<'a> {
    pub peers: &'a AvailablePeers,
    /// The signers of the highest QC. `None` in a small set, which may have one large machine.
    pub voters: Option<&'a SignerSet>,
    pub batch_latency_ms: u64,
    /// Rule V4.
    pub waste_interval_ms: u64,
    /// Whether a full batch is waiting to be cut, or votes are slow.
    pub has_backlog: bool,
    /// A prover may hold the proofs up to this height already.
    pub inherited_height: Height,
}

/// What the idle provers allow the next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProverCapacity {
    pub max_work_ms: u64,
    pub idle_count: usize,
}

impl ProverScheduler {
    pub fn new(min_timeout_ms: u64, seed: u64) -> Self {
        Self {
            provers: BTreeMap::new(),
            attempts: BTreeMap::new(),
            pool: PoolState::default(),
            redundant_until_ms: 0,
            min_timeout_ms,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Keeps the measurements of the previous epoch. Answers to its assignments no longer arrive.
    pub fn continue_from(&mut self, previous: Self, committee: &Committee) {
        (self.pool, self.redundant_until_ms) = (previous.pool, previous.redundant_until_ms);
        for (index, mut prover) in previous.provers {
            if committee.is_continuing(index) {
                prover.assignment = prover.assignment.filter(|_| prover.timeout_count > 0);
                self.provers.insert(index, prover);
            }
        }
    }

    /// A validator gets assignments only once it has a profile.
    pub fn set_profile(&mut self, validator: ValidatorIndex, profile: Profile) {
        let create_record = || ProverRecord::new(self.rng.random());
        self.provers.entry(validator).or_insert_with(create_record).set_profile(profile);
    }

    /// `signer` has signed a proof of an earlier term. What ended that term may affect provers too.
    pub fn inherit_trust(&mut self, now: Time, signer: ValidatorIndex) {
        self.provers.entry(signer).and_modify(|prover| prover.proof_count += 1);
        self.start_redundancy(now);
    }

    /// The largest claim, as far as it counts.
    pub fn find_max_thread_count(&self) -> u16 {
        self.provers.values().map(|prover| prover.thread_count).max().unwrap_or(0)
    }

    /// Measures `sender`, if it was asked for a proof of `id`.
    pub fn record_delivery(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) {
        let Some(assignment) = self.get_assignment(sender, id) else { return };
        self.hasten_retries(now, sender, assignment);
        self.provers.entry(sender).or_default().record_answer(now, self.pool);
        for (index, retry_ms) in self.attempts.get_mut(&id).into_iter().flatten() {
            if *index == sender {
                *retry_ms = now.monotonic_ms + self.min_timeout_ms;
            }
        }
        let assigned_ms = self.provers[&sender].assigned_ms;
        for prover in self.provers.values_mut().filter(|_| now.monotonic_ms < assignment.late_ms) {
            if let Some(other) = &mut prover.assignment {
                other.is_overtaken |= other.id == id || prover.assigned_ms < assigned_ms;
            }
        }
    }

    /// Measures `sender`, if its assignment of `id` was withdrawn. Nothing verifies the claim, so it
    /// earns no trust.
    pub fn record_completion(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) -> bool {
        let is_expected =
            self.get_assignment(sender, id).is_some_and(|running| running.is_withdrawn);
        if is_expected {
            self.provers.entry(sender).or_default().record_answer(now, self.pool);
        }
        is_expected
    }

    pub fn record_verdict(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        id: BatchId,
        is_valid: bool,
    ) {
        let Some(prover) = self.provers.get_mut(&sender) else { return };
        prover.record_verdict(now, &mut self.pool, is_valid);
        // The batch no longer waits for `sender`, whose proof does not count as unused either.
        self.attempts.entry(id).and_modify(|attempt| attempt.retain(|(index, _)| *index != sender));
        if !is_valid {
            self.start_redundancy(now);
        }
    }

    /// The assignment of `peer`, or its answer, may be lost.
    pub fn record_disconnection(&mut self, peer: ValidatorIndex) {
        let Some(prover) = self.provers.get_mut(&peer) else { return };
        let attempt = prover.assignment.take().and_then(|lost| self.attempts.get_mut(&lost.id));
        attempt.into_iter().for_each(|attempt| attempt.retain(|(index, _)| *index != peer));
    }

    /// Rule V2. `None` while no suitable prover is idle for a batch of `expected_work_ms`.
    pub fn find_capacity(
        &mut self,
        now: Time,
        limits: SchedulerLimits,
        expected_work_ms: u64,
    ) -> Option<ProverCapacity> {
        self.check_assignments(now, limits);
        let ranking = self.rank_provers(now, limits, expected_work_ms);
        let (_, primary) = ranking.find_primary()?;
        // A request waits for a prover to become idle, so fewer provers get smaller batches. So does a
        // leader that has only claims to go by.
        let has_record = self.provers.values().any(|prover| prover.proof_count > 0);
        let count = if has_record { ranking.count_suitable() } else { 0 };
        let max_ms = limits.batch_latency_ms / 2 * count.clamp(2, FULL_PROVER_COUNT) as u64
            / FULL_PROVER_COUNT as u64;
        let limit_ms = primary.compute_work_limit_ms(self.pool, limits.batch_latency_ms);
        let max_work_ms = limit_ms.max(MIN_WORK_LIMIT_MS).min(max_ms);
        Some(ProverCapacity { max_work_ms, idle_count: ranking.count_idle() })
    }

    /// Rule V2: whether a busy prover would finish a batch of `work_ms` well before the first choice
    /// among the idle ones. One that has exceeded its prediction does not count, so it delays no cut.
    pub fn has_sooner_prover(&self, now: Time, limits: SchedulerLimits, work_ms: u64) -> bool {
        let ranking = self.rank_provers(now, limits, work_ms);
        let Some((_, primary)) = ranking.find_primary() else { return false };
        let limit_ms = primary.predict_ms(self.pool, work_ms) * SOONER_PERCENT / 100;
        self.provers.iter().any(|(&index, prover)| {
            let Some(running) = prover.assignment else { return false };
            let running_ms = prover.predict_ms(self.pool, running.work_ms);
            let remaining_ms = running_ms.checked_sub(now.since(prover.assigned_ms));
            prover.is_verified()
                && limits.peers.contains(index)
                && remaining_ms
                    .is_some_and(|ms| ms + prover.predict_ms(self.pool, work_ms) < limit_ms)
        })
    }

    /// Rule V3: the provers that are to start now. `unproved` lists the batches without a proof and
    /// their work, lowest height first.
    pub fn assign_provers(
        &mut self,
        now: Time,
        limits: SchedulerLimits,
        unproved: &[(BatchRef, u64)],
    ) -> Vec<(Vec<ValidatorIndex>, BatchId)> {
        let mut assignments = Vec::new();
        for (position, &(batch, work_ms)) in unproved.iter().enumerate() {
            let earlier = self.attempts.get(&batch.id);
            let is_timely = |&(prover, retry_ms): &_| {
                (now.monotonic_ms < retry_ms || position >= MAX_RETRIED_COUNT)
                    && limits.peers.contains(prover)
            };
            if earlier.is_some_and(|attempt| attempt.iter().any(is_timely)) {
                if let Some(prover) = self.find_responsive_prover(now, limits, (batch, work_ms)) {
                    self.start_attempt(now, limits, (batch, work_ms), &[prover]);
                    assignments.push((vec![prover], batch.id));
                }
                continue;
            }
            let is_retry = earlier.is_some_and(|attempt| !attempt.is_empty());
            if is_retry {
                // The previous leader may have arranged who signed its proofs.
                let unverified = self.provers.values_mut().filter(|prover| !prover.is_verified());
                unverified.for_each(|prover| prover.proof_count = 0);
            }
            self.check_assignments(now, limits);
            let has_backlog = limits.has_backlog || position + 1 < unproved.len();
            let chosen =
                self.rank_provers(now, limits, work_ms).choose_provers(is_retry, has_backlog);
            if chosen.is_empty() {
                break;
            }
            self.pool.batch_count += u64::from(!is_retry);
            self.start_attempt(now, limits, (batch, work_ms), &chosen);
            assignments.push((chosen, batch.id));
        }
        assignments
    }

    /// The provers that still work on a batch that is not among `unproved`, once each.
    pub fn withdraw_assignments(
        &mut self,
        waste_interval_ms: u64,
        unproved: &[(BatchRef, u64)],
    ) -> Vec<(ValidatorIndex, BatchId)> {
        let is_needed = |id: BatchId| unproved.iter().any(|(batch, _)| batch.id == id);
        let mut withdrawals = Vec::new();
        for (id, attempt) in self.attempts.extract_if(.., |&id, _| !is_needed(id)) {
            for (index, _) in attempt {
                let prover = self.provers.entry(index).or_default();
                prover.waste.charge_proof(prover.assigned_ms, waste_interval_ms);
                if let Some(assignment) = &mut prover.assignment
                    && assignment.id == id
                    && !std::mem::replace(&mut assignment.is_withdrawn, true)
                {
                    withdrawals.push((index, id));
                }
            }
        }
        withdrawals
    }

    /// The batch waits as long as the first of `chosen` may take.
    pub fn start_attempt(
        &mut self,
        now: Time,
        limits: SchedulerLimits,
        (batch, work_ms): (BatchRef, u64),
        chosen: &[ValidatorIndex],
    ) {
        // A slow or cold prover must leave time for another attempt.
        let mut retry_ms = now.monotonic_ms + limits.batch_latency_ms * 2 / 5 + 4 * work_ms;
        for (position, &index) in chosen.iter().enumerate() {
            let prover = self.provers.entry(index).or_default();
            let assignment = prover.assign_batch(now, self.pool, batch.id, work_ms);
            assignment.is_measured &= batch.height > limits.inherited_height;
            if position == 0 {
                (assignment.is_primary, retry_ms) = (true, retry_ms.min(assignment.late_ms));
            }
            self.attempts.entry(batch.id).or_default().push((index, retry_ms));
        }
    }

    /// The provers that are idle at a retry may all be silent, because those that answer are busy. So
    /// the first one that delivers a proof after the batch became late joins its attempt, once.
    fn find_responsive_prover(
        &self,
        now: Time,
        limits: SchedulerLimits,
        (batch, work_ms): (BatchRef, u64),
    ) -> Option<ValidatorIndex> {
        let attempt = self.attempts.get(&batch.id)?;
        let &(_, late_ms) = attempt.first()?;
        let is_retried = attempt.iter().any(|(index, _)| {
            self.get_assignment(*index, batch.id).is_some()
                && self.provers[index].assigned_ms >= late_ms
        });
        let is_responsive = |index: &ValidatorIndex| self.provers[index].verified_ms > late_ms;
        if !is_retried || attempt.iter().any(|(index, _)| is_responsive(index)) {
            return None;
        }
        self.rank_provers(now, limits, work_ms).iterate_idle().find(is_responsive)
    }

    /// The proof of `sender` shows how long those that were assigned before it should take. Their
    /// batches wait for only half as long again.
    fn hasten_retries(&mut self, now: Time, sender: ValidatorIndex, delivered: Assignment) {
        let later = &self.provers[&sender];
        let predicted_ms = later.predict_ms(self.pool, delivered.work_ms).max(1);
        let elapsed_ms = now.since(later.assigned_ms).max(predicted_ms);
        for (id, attempt) in &mut self.attempts {
            for (index, retry_ms) in attempt {
                let prover = &self.provers[index];
                if let Some(running) = prover.assignment.filter(|running| running.id == *id)
                    && prover.assigned_ms < later.assigned_ms
                {
                    let expected_ms =
                        prover.predict_ms(self.pool, running.work_ms) * elapsed_ms / predicted_ms;
                    *retry_ms = (*retry_ms).min(prover.assigned_ms + expected_ms * 3 / 2);
                }
            }
        }
    }

    fn check_assignments(&mut self, now: Time, limits: SchedulerLimits) {
        for (&index, prover) in &mut self.provers {
            prover.check_assignment(now, self.pool, self.min_timeout_ms);
            // It may be behind when it returns.
            if !limits.peers.contains(index) {
                prover.proof_count = prover.proof_count.min(1);
            }
        }
    }

    fn rank_provers(&self, now: Time, limits: SchedulerLimits, work_ms: u64) -> ProverRanking<'_> {
        let SchedulerLimits { peers, waste_interval_ms, .. } = limits;
        let is_redundant = now.monotonic_ms < self.redundant_until_ms;
        let input = RankingInput { now, pool: self.pool, work_ms, waste_interval_ms, is_redundant };
        let usable = self
            .provers
            .iter()
            .filter(|(index, prover)| peers.contains(**index) && prover.thread_count > 0);
        ProverRanking::new(input, usable.map(|(&index, prover)| (index, prover)), limits.voters)
    }

    fn get_assignment(&self, prover: ValidatorIndex, id: BatchId) -> Option<Assignment> {
        self.provers.get(&prover)?.assignment.filter(|assignment| assignment.id == id)
    }

    fn start_redundancy(&mut self, now: Time) {
        self.redundant_until_ms = now.monotonic_ms + REDUNDANCY_PERIOD_MS;
    }
}
