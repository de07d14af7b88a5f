//! The leader's choice of provers (rules V2 and V3). It starts from what the provers publish, and
//! corrects that by its own measurements.
//!
//! The *work* of a batch is the time that its proof takes on the reference machine.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use silverbrook_types::{AvailablePeers, BatchId, BatchRef, Committee, Time, ValidatorIndex};

use crate::settings::{MAX_CLAIMED_THREADS, Profile};

/// The nominal round trip and fixed cost of a proof.
const OVERHEAD_MS: f64 = 50.0;
/// The assumed time for a cold prover to copy the state.
const COLD_START_MS: f64 = 500.0;
/// An assignment is late after this multiple of its predicted time, plus this margin.
const LATE_FACTOR: f64 = 2.0;
const LATE_MARGIN_MS: f64 = 100.0;
/// Only this many of the lowest unproved batches get further provers for being late.
const MAX_RETRIED_COUNT: usize = 2;
/// Batches are sized for the prover of this rank, so that enough provers can share the load.
const SIZING_RANK: usize = 8;
/// A batch's predicted time may be this multiple of its work, plus a third of the leader timeout.
const MEASURED_WORK_FACTOR: f64 = 3.0;
/// Smaller batches would spend most of a slow prover's time on the fixed cost.
const MIN_WORK_LIMIT_MS: u64 = 60;
/// An attempt takes one prover in this many of the idle ones, and at most `MAX_ATTEMPT_WIDTH`.
const IDLE_PROVERS_PER_ASSIGNMENT: usize = 8;
const MAX_ATTEMPT_WIDTH: usize = 16;
/// A prover's slowdown falls by 1 in this time, so that each is tried again.
const SLOWDOWN_DECAY_MS: f64 = 60_000.0;
/// Each assignment in a row without an answer keeps its prover unused this many times longer.
const TIMEOUT_BACKOFF_FACTOR: u64 = 16;
/// Rule V3: this many timely proofs in a row always earn trust.
const MAX_REQUIRED_PROOFS: u32 = 4;

pub struct ProverScheduler {
    provers: BTreeMap<ValidatorIndex, Prover>,
    /// The provers of each unproved batch, and the time at which each is late.
    attempts: BTreeMap<BatchId, Vec<(ValidatorIndex, u64)>>,
    sizing_rank: usize,
    /// The `proof_count` from which a prover is trusted.
    required_proof_count: u32,
    /// The least time after which an assignment without an answer is given up.
    min_timeout_ms: u64,
}

#[derive(Clone, Copy)]
pub struct SchedulerLimits<'a> {
    pub peers: &'a AvailablePeers,
    pub leader_timeout_ms: u64,
    /// Rule V4: the least mean time between two assignments of one prover.
    pub assignment_interval_ms: u64,
}

#[derive(Default)]
struct Prover {
    thread_count: u16,
    is_warm: bool,
    /// The ratio of its measured time to its nominal one, and when that was updated.
    slowdown: Option<(f64, u64)>,
    /// Its verified proofs since it was last late. `Some(0)` if it has only signed a proof of an earlier
    /// term, which that leader may have arranged.
    proof_count: Option<u32>,
    /// Consecutive assignments without an answer.
    timeout_count: u32,
    /// Orders provers with equal predictions. It is private and random.
    tie_break: u32,
    assigned_ms: u64,
    /// Rule V4: the time until which its assignments have used up its rate.
    paced_until_ms: u64,
    assignment: Option<Assignment>,
}

#[derive(Clone, Copy)]
struct Assignment {
    id: BatchId,
    work_ms: u64,
    late_ms: u64,
    is_cold: bool,
    is_withdrawn: bool,
}

impl ProverScheduler {
    pub fn new(committee: &Committee, min_timeout_ms: u64, rng: &mut impl Rng) -> Self {
        let mut create_prover =
            || Prover { thread_count: 1, tie_break: rng.random(), ..Prover::default() };
        Self {
            provers: committee.validators().map(|index| (index, create_prover())).collect(),
            attempts: BTreeMap::new(),
            sizing_rank: SIZING_RANK.min(committee.quorum() - committee.max_faulty()),
            required_proof_count: 0,
            min_timeout_ms,
        }
    }

    /// Keeps the measurements of the previous epoch. Answers to its assignments no longer arrive.
    pub fn continue_from(&mut self, previous: Self, committee: &Committee) {
        self.required_proof_count = previous.required_proof_count;
        for (index, prover) in previous.provers {
            if committee.is_continuing(index) {
                let assignment = prover.assignment.filter(|_| prover.timeout_count > 0);
                self.provers.insert(index, Prover { assignment, ..prover });
            }
        }
    }

    pub fn set_profile(&mut self, validator: ValidatorIndex, profile: Profile) {
        if let Some(prover) = self.provers.get_mut(&validator) {
            prover.thread_count = profile.prover_thread_count.clamp(1, MAX_CLAIMED_THREADS);
            prover.is_warm = profile.is_prover_warm;
        }
    }

    /// Measures `sender`, if it was asked for a proof of `id`. The caller bans it if the proof fails.
    pub fn record_delivery(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) {
        self.record_answer(now, sender, |assignment| assignment.id == id);
        let attempt = self.attempts.get_mut(&id).into_iter().flatten();
        for (_, late_ms) in attempt.filter(|(prover, _)| *prover == sender) {
            *late_ms = now.monotonic_ms + self.min_timeout_ms;
        }
    }

    /// Measures `sender`, if its assignment of `id` was withdrawn. Nothing verifies the claim, but it
    /// can make `sender` seem only as fast as the prover whose proof was used.
    pub fn record_completion(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) -> bool {
        self.record_answer(now, sender, |assignment| assignment.id == id && assignment.is_withdrawn)
    }

    pub fn record_verified_proof(&mut self, sender: ValidatorIndex) {
        self.provers.entry(sender).and_modify(|prover| {
            prover.proof_count = Some(prover.proof_count.unwrap_or(0).saturating_add(1))
        });
    }

    pub fn inherit_trust(&mut self, signer: ValidatorIndex) {
        self.provers.entry(signer).and_modify(|prover| prover.proof_count = Some(0));
    }

    /// The trusted provers, each with the threads that it claims.
    pub fn iterate_trusted(&self) -> impl Iterator<Item = (ValidatorIndex, u16)> + Clone {
        let trusted = self.provers.iter().filter(|(_, prover)| prover.is_verified());
        trusted.map(|(&index, prover)| (index, prover.thread_count))
    }

    /// Rule V2: the most work that the next batch may have. `None` while no suitable prover is idle
    /// for a batch of `expected_work_ms`.
    pub fn find_work_limit(
        &mut self,
        now: Time,
        limits: SchedulerLimits,
        expected_work_ms: u64,
    ) -> Option<u64> {
        self.rank_idle_provers(now, limits, expected_work_ms, false).first()?;
        let usable = self
            .provers
            .iter()
            .filter(|(index, prover)| prover.is_warm && limits.peers.contains(**index));
        let mut provers: Vec<_> = usable.map(|(_, prover)| prover).collect();
        provers.sort_by(|left, right| right.get_speed(now).total_cmp(&left.get_speed(now)));
        // Fewer provers set the size if they are trusted, and do more than the full number can.
        let trusted =
            provers.iter().filter(|prover| prover.is_verified()).zip(1..self.sizing_rank).skip(1);
        let last = provers.iter().take(self.sizing_rank).next_back().zip(Some(self.sizing_rank));
        let get_capacity = |&(prover, count): &(&&Prover, usize)| {
            (1000.0 * count as f64 * prover.get_speed(now)) as u64
        };
        let limit_ms = trusted.chain(last).max_by_key(get_capacity).map_or(0, |(prover, count)| {
            // A request waits for one of them to become idle, so fewer get smaller batches.
            let share = if count < self.sizing_rank { count } else { SIZING_RANK };
            let max_ms = limits.leader_timeout_ms / 2 * share as u64 / SIZING_RANK as u64;
            prover.compute_work_limit_ms(now, limits.leader_timeout_ms).min(max_ms)
        });
        Some(limit_ms.max(MIN_WORK_LIMIT_MS).min(limits.leader_timeout_ms / 2))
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
        for (position, &(BatchRef { id, .. }, work_ms)) in unproved.iter().enumerate() {
            let earlier = self.attempts.get(&id).map_or(&[][..], Vec::as_slice);
            let is_timely = |&(prover, late_ms): &_| {
                (now.monotonic_ms < late_ms || position >= MAX_RETRIED_COUNT)
                    && limits.peers.contains(prover)
            };
            if earlier.iter().any(is_timely) {
                continue;
            }
            let is_retry = !earlier.is_empty();
            let late = earlier.iter().filter(|(index, _)| limits.peers.contains(*index));
            let late_counts = late.filter_map(|(index, _)| self.provers[index].proof_count);
            if let Some(count) = late_counts.filter(|&count| count < MAX_REQUIRED_PROOFS).max() {
                self.require_proofs(count + 1);
            }
            let ranked = self.rank_idle_provers(now, limits, work_ms, is_retry);
            if ranked.is_empty() {
                break;
            }
            let chosen = self.choose_provers(&ranked, is_retry);
            for &index in &chosen {
                let prover = self.provers.entry(index).or_default();
                prover.paced_until_ms =
                    prover.paced_until_ms.max(now.monotonic_ms) + limits.assignment_interval_ms;
                let late_ms = prover.assign(now, id, work_ms);
                // A slow or cold prover must leave time for another attempt.
                let max_ms = now.monotonic_ms + limits.leader_timeout_ms * 2 / 5 + 4 * work_ms;
                self.attempts.entry(id).or_default().push((index, late_ms.min(max_ms)));
            }
            assignments.push((chosen, id));
        }
        assignments
    }

    /// The provers that still work on a batch that is not among `unproved`, once each.
    pub fn withdraw_assignments(
        &mut self,
        unproved: &[(BatchRef, u64)],
    ) -> Vec<(ValidatorIndex, BatchId)> {
        let is_needed = |id: BatchId| unproved.iter().any(|(batch, _)| batch.id == id);
        let mut withdrawals = Vec::new();
        for (id, attempt) in self.attempts.extract_if(.., |&id, _| !is_needed(id)) {
            for (index, _) in attempt {
                if let Some(assignment) = &mut self.provers.entry(index).or_default().assignment
                    && assignment.id == id
                    && !std::mem::replace(&mut assignment.is_withdrawn, true)
                {
                    withdrawals.push((index, id));
                }
            }
        }
        withdrawals
    }

    /// A prover with fewer than `count` proofs was late, and its accomplices may behave alike.
    fn require_proofs(&mut self, count: u32) {
        self.required_proof_count = self.required_proof_count.max(count);
        for prover in self.provers.values_mut() {
            prover.proof_count.take_if(|count| *count == 0);
        }
    }

    /// `ranked` must not be empty.
    fn choose_provers(&self, ranked: &[ValidatorIndex], is_retry: bool) -> Vec<ValidatorIndex> {
        let is_trusted = |prover: &Prover| prover.proof_count >= Some(self.required_proof_count);
        let has_failed = is_retry || self.required_proof_count > 0;
        let has_spare = ranked.len() > 2;
        let min_width = if has_failed && has_spare { 2 } else { 1 };
        let width =
            ranked.len().div_ceil(IDLE_PROVERS_PER_ASSIGNMENT).clamp(min_width, MAX_ATTEMPT_WIDTH);
        let trusted = ranked.iter().find(|index| is_trusted(&self.provers[index]));
        let mut chosen = if is_retry
            || self.provers.values().all(|prover| prover.proof_count.is_none())
        {
            // False claims may fill the top of the ranking.
            (0..width).map(|step| ranked[step * (ranked.len() - 1) / (width - 1).max(1)]).collect()
        } else {
            ranked[..if trusted.is_some() { 1 } else { width }].to_vec()
        };
        let backup =
            trusted.or_else(|| ranked.iter().find(|index| self.provers[index].is_verified()));
        chosen.extend(backup.filter(|index| has_spare && !chosen.contains(index)));
        chosen
    }

    /// Returns whether `sender` had such an assignment.
    fn record_answer(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        is_answered: impl FnOnce(&mut Assignment) -> bool,
    ) -> bool {
        let Some(prover) = self.provers.get_mut(&sender) else { return false };
        let Some(assignment) = prover.assignment.take_if(is_answered) else { return false };
        if now.monotonic_ms >= assignment.late_ms {
            prover.proof_count = None;
        }
        prover.timeout_count = 0;
        if !assignment.is_cold {
            prover.add_sample(now, assignment.work_ms);
        }
        true
    }

    /// The idle provers that are fast enough for `work_ms`, best first.
    fn rank_idle_provers(
        &mut self,
        now: Time,
        limits: SchedulerLimits,
        work_ms: u64,
        is_retry: bool,
    ) -> Vec<ValidatorIndex> {
        let mut ranked = Vec::new();
        for (&index, prover) in &mut self.provers {
            prover.expire_assignment(now, self.min_timeout_ms);
            // One that was cut off may be behind when it returns.
            prover.proof_count.take_if(|count| *count > 0 && !limits.peers.contains(index));
            // A late prover must not keep the others from qualifying.
            let is_late =
                prover.assignment.is_some_and(|running| now.monotonic_ms >= running.late_ms);
            // Rule V4 allows a burst of two proofs, which is reserved for retries.
            let burst_ms =
                if is_retry && prover.is_verified() { limits.assignment_interval_ms } else { 0 };
            let is_idle =
                prover.assignment.is_none() && prover.paced_until_ms <= now.monotonic_ms + burst_ms;
            if !is_late && limits.peers.contains(index) {
                ranked.push((
                    prover.predict_ms(now, work_ms) as u64,
                    prover.tie_break,
                    index,
                    is_idle,
                ));
            }
        }
        ranked.sort_unstable();
        let mut best = ranked.iter().take(self.sizing_rank);
        let is_trusted = |(_, _, index, _): &&_| self.provers[index].proof_count.is_some();
        // Much smaller machines are a reserve, while enough larger ones exist and one of them delivers.
        let min_thread_count = match (best.clone().next_back(), ranked.iter().find(is_trusted)) {
            (Some(last), Some(trusted)) if !is_retry => {
                self.provers[&last.2].thread_count.min(self.provers[&trusted.2].thread_count) / 2
            }
            _ => 0,
        };
        let reference = best.clone().find(is_trusted).or(best.next_back());
        let reference_ms = reference.map_or(0, |&(predicted_ms, ..)| predicted_ms);
        let max_ms = (limits.leader_timeout_ms / 3 + work_ms).max(reference_ms * 3 / 2);
        ranked.retain(|&(predicted_ms, _, index, is_idle)| {
            is_idle
                && self.provers[&index].thread_count >= min_thread_count
                && predicted_ms <= max_ms
        });
        ranked.into_iter().map(|(_, _, index, _)| index).collect()
    }
}

impl Prover {
    fn is_verified(&self) -> bool {
        self.proof_count > Some(0)
    }

    fn get_slowdown(&self, now: Time) -> f64 {
        self.slowdown.map_or(1.0, |(slowdown, updated_ms)| {
            (slowdown - now.since(updated_ms) as f64 / SLOWDOWN_DECAY_MS).max(slowdown.min(1.0))
        })
    }

    /// Nominal milliseconds per millisecond of work.
    fn get_slope(&self) -> f64 {
        f64::from(MAX_CLAIMED_THREADS) / f64::from(self.thread_count)
    }

    fn get_speed(&self, now: Time) -> f64 {
        1.0 / (self.get_slowdown(now) * self.get_slope())
    }

    fn get_nominal_ms(&self, work_ms: u64) -> f64 {
        OVERHEAD_MS + self.get_slope() * work_ms as f64
    }

    fn predict_ms(&self, now: Time, work_ms: u64) -> f64 {
        let start_ms = if self.is_warm { 0.0 } else { COLD_START_MS };
        start_ms + self.get_slowdown(now) * self.get_nominal_ms(work_ms)
    }

    /// Rule V2. Under load, much of the measured time is a wait for earlier batches, which a smaller
    /// batch would not shorten. So that time has a wider limit than the nominal one.
    fn compute_work_limit_ms(&self, now: Time, leader_timeout_ms: u64) -> u64 {
        let compute_limit_ms = |slowdown: f64, fixed_ms: u64, work_factor: f64| {
            let spare_ms = fixed_ms as f64 - slowdown * OVERHEAD_MS;
            (spare_ms / (slowdown * self.get_slope() - work_factor).max(0.0)) as u64
        };
        let slowdown = self.get_slowdown(now);
        compute_limit_ms(slowdown.min(1.0), leader_timeout_ms / 3, 1.0)
            .min(compute_limit_ms(slowdown, leader_timeout_ms / 3, MEASURED_WORK_FACTOR))
            .min(compute_limit_ms(slowdown, leader_timeout_ms, 0.0))
    }

    /// Returns the time at which the assignment is late.
    fn assign(&mut self, now: Time, id: BatchId, work_ms: u64) -> u64 {
        let allowed_ms = LATE_FACTOR * self.predict_ms(now, work_ms) + LATE_MARGIN_MS;
        let late_ms = now.monotonic_ms + allowed_ms as u64;
        self.assigned_ms = now.monotonic_ms;
        self.assignment =
            Some(Assignment { id, work_ms, late_ms, is_cold: !self.is_warm, is_withdrawn: false });
        late_ms
    }

    fn expire_assignment(&mut self, now: Time, min_timeout_ms: u64) {
        let timeout_ms = TIMEOUT_BACKOFF_FACTOR
            .saturating_pow(self.timeout_count)
            .saturating_mul(min_timeout_ms);
        if let Some(expired) =
            self.assignment.take_if(|running| now.since(running.late_ms) > timeout_ms)
        {
            // The first timeout may be a pause of the leader itself.
            if self.timeout_count > 0 {
                self.add_sample(now, expired.work_ms);
            }
            self.timeout_count += 1;
            self.proof_count = None;
        }
    }

    /// One sample at most doubles the slowdown, so a stall does not cost the ledger its fast provers.
    fn add_sample(&mut self, now: Time, work_ms: u64) {
        let elapsed_ms = now.since(self.assigned_ms).max(1) as f64;
        let previous = self.get_slowdown(now);
        let sample = (elapsed_ms / self.get_nominal_ms(work_ms)).min(LATE_FACTOR * previous);
        let weight = if self.slowdown.is_some() { 0.3 } else { 1.0 };
        let slowdown = (previous + weight * (sample - previous)).min(LATE_FACTOR * sample);
        self.slowdown = Some((slowdown, now.monotonic_ms));
    }
}
