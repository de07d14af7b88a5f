//! The leader's choice of provers (rules V2 to V5). It rests on the leader's own measurements, and
//! on the provers' untrusted profiles until it has some.
//!
//! The *work* of a batch is the time that its proof takes on the reference machine.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{AvailablePeers, BatchId, BatchRef, Time, ValidatorIndex};

use crate::settings::{MAX_CLAIMED_THREADS, Profile};

/// The assumed round trip and fixed cost of a proof, before a measurement.
const PRIOR_OVERHEAD_MS: f64 = 80.0;
/// An unmeasured prover is assumed this many times slower than the reference.
const PRIOR_SLOWDOWN: f64 = 2.0;
/// The assumed time for a cold prover to copy the state and map its memory.
const COLD_START_MS: f64 = 1000.0;
/// V3: further provers start after this multiple of the predicted time, and this allowance.
const HEDGE_FACTOR: f64 = 1.4;
const HEDGE_ALLOWANCE_MS: u64 = 50;
/// V3: only this many of the lowest unproved batches get further provers. If later ones are late too,
/// the cause is probably common to all provers, and more assignments would add to it.
const HEDGED_BATCH_COUNT: usize = 2;
/// V3: the provers of a further attempt.
const FAN_OUT: usize = 3;
/// V3: `f` claims of a warm prover may be false. So an attempt without a prover that has delivered is
/// multiplied by the number of warm candidates divided by this.
const CANDIDATES_PER_WIDTH: usize = 24;
/// V3: for this long after a failed attempt, every batch starts with two provers.
const REDUNDANCY_PERIOD_MS: u64 = 30_000;
/// V4: a late delivery counts against a prover for this long, decreasing linearly.
const LATENESS_MEMORY_MS: f64 = 600_000.0;
/// V5: the interval between redundant assignments that measure another prover.
const TRIAL_INTERVAL_MS: u64 = 2000;

pub struct ProverScheduler {
    provers: Vec<Prover>,
    attempts: BTreeMap<BatchId, Attempt>,
    /// The least time after which an assignment without an answer is given up.
    min_timeout_ms: u64,
    /// When a quorum last answered this validator as the leader.
    last_quorum_ms: u64,
    redundant_until_ms: u64,
    last_trial_ms: u64,
    /// Whether a batch has had to wait for an idle prover since the last trial.
    is_saturated: bool,
}

struct Prover {
    index: ValidatorIndex,
    thread_count: u16,
    is_warm: bool,
    /// A proof takes `overhead_ms` plus `slowdown` times what its work takes on `thread_count` threads.
    overhead_ms: f64,
    slowdown: f64,
    is_measured: bool,
    /// Whether it has sent this leader a proof that it needed. A completion is only a claim.
    has_delivered: bool,
    /// Orders provers of equal cost. It is private and random.
    tie_break: u32,
    /// The largest recent excess over a prediction, and when it was seen.
    lateness_ms: f64,
    late_at_ms: u64,
    last_vote_ms: u64,
    last_assigned_ms: Option<u64>,
    assignment: Option<Assignment>,
}

#[derive(Clone, Copy)]
struct Assignment {
    id: BatchId,
    work_ms: u64,
    start_ms: u64,
    predicted_ms: f64,
    is_cold: bool,
    is_withdrawn: bool,
}

/// The assignments of one unproved batch.
struct Attempt {
    first_ms: u64,
    count: u32,
    deadline_ms: u64,
    provers: Vec<ValidatorIndex>,
}

impl ProverScheduler {
    pub fn new(validator_count: usize, min_timeout_ms: u64, rng: &mut impl Rng) -> Self {
        let create_prover = |index| Prover {
            index: ValidatorIndex(index as u16),
            thread_count: 1,
            is_warm: false,
            overhead_ms: PRIOR_OVERHEAD_MS,
            slowdown: PRIOR_SLOWDOWN,
            is_measured: false,
            has_delivered: false,
            tie_break: rng.random(),
            lateness_ms: 0.0,
            late_at_ms: 0,
            last_vote_ms: 0,
            last_assigned_ms: None,
            assignment: None,
        };
        Self {
            provers: (0..validator_count).map(create_prover).collect(),
            attempts: BTreeMap::new(),
            min_timeout_ms,
            last_quorum_ms: 0,
            redundant_until_ms: 0,
            last_trial_ms: 0,
            is_saturated: false,
        }
    }

    pub fn set_profile(&mut self, validator: ValidatorIndex, profile: Profile) {
        if let Some(prover) = self.provers.get_mut(validator.as_usize()) {
            prover.thread_count = profile.prover_thread_count.clamp(1, MAX_CLAIMED_THREADS);
            prover.is_warm = profile.is_prover_warm;
        }
    }

    pub fn record_vote(&mut self, now: Time, voter: ValidatorIndex) {
        if let Some(prover) = self.provers.get_mut(voter.as_usize()) {
            prover.last_vote_ms = now.monotonic_ms;
        }
    }

    /// Notes that a round of this leader has ended. Validators that take no part rank like cold ones.
    pub fn record_quorum(&mut self, now: Time) {
        self.last_quorum_ms = now.monotonic_ms;
    }

    /// V4: measures `sender`, if it was asked for a proof of `id`. The caller bans it if that fails.
    pub fn record_delivery(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) {
        let Some(prover) = self.provers.get_mut(sender.as_usize()) else { return };
        let Some(assignment) = prover.assignment.take_if(|assignment| assignment.id == id) else {
            return;
        };
        prover.is_warm = true;
        prover.has_delivered |= !assignment.is_withdrawn;
        // The proof has yet to be verified. If it fails, its sender is no longer usable.
        if let Some(attempt) = self.attempts.get_mut(&id) {
            attempt.deadline_ms = attempt.deadline_ms.max(now.monotonic_ms + HEDGE_ALLOWANCE_MS);
        }
        if !assignment.is_cold {
            prover.add_sample(now, assignment);
        }
    }

    /// V2: the most work that the prover of a batch of about `work_ms` could finish within both
    /// `max_ms` and `max_excess_ms` more than that work. `None` while no suitable prover is idle.
    pub fn find_work_limit(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
        work_ms: u64,
        (max_ms, max_excess_ms): (u64, u64),
    ) -> Option<u64> {
        let best = self.rank_idle_provers(now, peers, work_ms, 0).first().copied();
        self.is_saturated |= best.is_none();
        let prover = &self.provers[best?.as_usize()];
        let (slope, overhead_ms) = (prover.get_slope(), prover.overhead_ms.min(PRIOR_OVERHEAD_MS));
        let limit_ms = (max_ms as f64 - overhead_ms) / slope;
        Some(limit_ms.min((max_excess_ms as f64 - overhead_ms) / (slope - 1.0).max(0.0)) as u64)
    }

    /// V3 and V5: the provers that are to start now. `unproved` lists the batches without a proof and
    /// their work, lowest height first.
    pub fn assign_provers(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
        unproved: &[(BatchRef, u64)],
    ) -> Vec<(ValidatorIndex, BatchRef)> {
        let mut assignments = Vec::new();
        for (index, &(batch, work_ms)) in unproved.iter().enumerate() {
            let (first_ms, deadline_ms) = (now.monotonic_ms, 0);
            let new = Attempt { first_ms, count: 0, deadline_ms, provers: Vec::new() };
            let mut attempt = self.attempts.remove(&batch.id).unwrap_or(new);
            if index < HEDGED_BATCH_COUNT && now.monotonic_ms >= attempt.deadline_ms
                || !attempt.provers.iter().any(|&prover| peers.contains(prover))
            {
                let provers = self.start_attempt(now, peers, (batch.id, work_ms), &mut attempt);
                assignments.extend(provers.into_iter().map(|prover| (prover, batch)));
            }
            self.attempts.insert(batch.id, attempt);
        }
        assignments
    }

    /// V6: the provers that still work on a batch that is not among `unproved`, once each.
    pub fn withdraw_assignments(
        &mut self,
        unproved: &[(BatchRef, u64)],
    ) -> Vec<(ValidatorIndex, BatchId)> {
        let is_needed = |id: BatchId| unproved.iter().any(|(batch, _)| batch.id == id);
        if self.attempts.extract_if(.., |&id, _| !is_needed(id)).count() == 0 {
            return Vec::new();
        }
        let withdraw = |prover: &mut Prover| {
            let assignment =
                prover.assignment.as_mut().filter(|assignment| !is_needed(assignment.id))?;
            (!std::mem::replace(&mut assignment.is_withdrawn, true))
                .then_some((prover.index, assignment.id))
        };
        self.provers.iter_mut().filter_map(withdraw).collect()
    }

    /// V4: measures `sender`, if its assignment of `id` was withdrawn. A false claim can make it seem
    /// only as fast as the prover whose proof was used.
    pub fn record_completion(&mut self, now: Time, sender: ValidatorIndex, id: BatchId) {
        let assignment = self.provers.get(sender.as_usize()).and_then(|prover| prover.assignment);
        if assignment.is_some_and(|assignment| assignment.is_withdrawn) {
            self.record_delivery(now, sender, id);
        }
    }

    /// Forgets the assignments of a term that has ended. Their proofs go to the next leader.
    pub fn cancel_assignments(&mut self) {
        self.attempts.clear();
        self.provers.iter_mut().for_each(|prover| prover.assignment = None);
    }

    fn start_attempt(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
        (id, work_ms): (BatchId, u64),
        attempt: &mut Attempt,
    ) -> Vec<ValidatorIndex> {
        let mut chosen = self.rank_idle_provers(now, peers, work_ms, now.since(attempt.first_ms));
        let Some(best) = chosen.first().map(|best| &self.provers[best.as_usize()]) else {
            return chosen;
        };
        let (predicted_ms, thread_count) = (best.predict_ms(work_ms), best.thread_count);
        if attempt.count > 0 {
            self.redundant_until_ms = now.monotonic_ms + REDUNDANCY_PERIOD_MS;
        }
        let is_redundant = !best.has_delivered || now.monotonic_ms < self.redundant_until_ms;
        let width = if attempt.count > 0 { FAN_OUT } else { 1 + usize::from(is_redundant) };
        let warm_count =
            chosen.iter().filter(|prover| self.provers[prover.as_usize()].is_warm).count();
        let width =
            width * if best.has_delivered { 1 } else { (warm_count / CANDIDATES_PER_WIDTH).max(1) };
        // Later batches need provers too.
        chosen.truncate(width.min(chosen.len().div_ceil(FAN_OUT + 1)));
        attempt.count += 1;
        attempt.deadline_ms =
            now.monotonic_ms + HEDGE_ALLOWANCE_MS + (HEDGE_FACTOR * predicted_ms) as u64;
        attempt.provers.clone_from(&chosen);
        chosen.iter().for_each(|prover| self.provers[prover.as_usize()].assign(now, id, work_ms));
        if now.since(self.last_trial_ms) >= TRIAL_INTERVAL_MS {
            self.last_trial_ms = now.monotonic_ms;
            let may_be_cold = std::mem::take(&mut self.is_saturated);
            let candidates = self.provers.iter_mut().filter(|prover| {
                prover.assignment.is_none()
                    && peers.contains(prover.index)
                    && (prover.is_warm || may_be_cold)
                    && 2 * prover.thread_count >= thread_count
            });
            let stalest =
                candidates.min_by_key(|prover| (prover.last_assigned_ms, prover.tie_break));
            if let Some(prover) = stalest {
                prover.assign(now, id, work_ms);
                chosen.push(prover.index);
            }
        }
        chosen
    }

    /// The idle provers that are better than waiting for a busy one, best first. The longer a batch
    /// has waited, the worse they may be.
    fn rank_idle_provers(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
        work_ms: u64,
        waited_ms: u64,
    ) -> Vec<ValidatorIndex> {
        self.provers
            .iter_mut()
            .for_each(|prover| prover.check_assignment(now, self.min_timeout_ms));
        let usable = self.provers.iter().filter(|prover| peers.contains(prover.index));
        let compute_cost_ms = |prover: &Prover| {
            let is_absent = prover.last_vote_ms + RETRY_INTERVAL_MS < self.last_quorum_ms;
            let absence_ms = if is_absent { COLD_START_MS } else { 0.0 };
            (prover.predict_ms(work_ms) + prover.get_lateness_ms(now) + absence_ms) as u64
        };
        let mut ranked: Vec<_> = usable.map(|prover| (compute_cost_ms(prover), prover)).collect();
        ranked.sort_unstable_by_key(|&(cost_ms, prover)| (cost_ms, prover.tie_break));
        // Unmeasured provers are tried before a batch waits, however fast the measured ones are.
        let best_ms = ranked.first().map_or(0, |&(cost_ms, prover)| {
            let prior_slope = PRIOR_SLOWDOWN * prover.get_slope() / prover.slowdown;
            cost_ms.max((PRIOR_OVERHEAD_MS + prior_slope * work_ms as f64) as u64)
        });
        let max_cost_ms = best_ms * 3 / 2 + waited_ms / 2;
        let idle = ranked.into_iter().filter(|(_, prover)| prover.assignment.is_none());
        idle.take_while(|&(cost_ms, _)| cost_ms <= max_cost_ms)
            .map(|(_, prover)| prover.index)
            .collect()
    }
}

impl Prover {
    /// Milliseconds per millisecond of work.
    fn get_slope(&self) -> f64 {
        self.slowdown * f64::from(MAX_CLAIMED_THREADS) / f64::from(self.thread_count)
    }

    fn predict_ms(&self, work_ms: u64) -> f64 {
        let start_ms = if self.is_warm { 0.0 } else { COLD_START_MS };
        start_ms + self.overhead_ms + self.get_slope() * work_ms as f64
    }

    fn get_lateness_ms(&self, now: Time) -> f64 {
        self.lateness_ms * (1.0 - now.since(self.late_at_ms) as f64 / LATENESS_MEMORY_MS).max(0.0)
    }

    fn assign(&mut self, now: Time, id: BatchId, work_ms: u64) {
        let (start_ms, predicted_ms) = (now.monotonic_ms, self.predict_ms(work_ms));
        self.last_assigned_ms = Some(start_ms);
        self.assignment = Some(Assignment {
            id,
            work_ms,
            start_ms,
            predicted_ms,
            is_cold: !self.is_warm,
            is_withdrawn: false,
        });
    }

    /// Counts the lateness of a running assignment, and gives it up after its timeout.
    fn check_assignment(&mut self, now: Time, min_timeout_ms: u64) {
        let Some(Assignment { start_ms, predicted_ms, .. }) = self.assignment else { return };
        let elapsed_ms = now.since(start_ms);
        self.set_lateness(now, self.get_lateness_ms(now).max(elapsed_ms as f64 - predicted_ms));
        self.assignment.take_if(|_| elapsed_ms > min_timeout_ms + 2 * predicted_ms as u64);
    }

    /// Moves each term of the model toward the sample, in proportion to its share of the prediction.
    fn add_sample(
        &mut self,
        now: Time,
        Assignment { work_ms, start_ms, is_withdrawn, .. }: Assignment,
    ) {
        let (elapsed_ms, predicted_ms) =
            (now.since(start_ms).max(1) as f64, self.predict_ms(work_ms));
        // Nothing verifies the answer to a withdrawn assignment, so it earns no trust.
        if is_withdrawn && !self.has_delivered && elapsed_ms < predicted_ms {
            return;
        }
        let weight = if self.is_measured { 0.25 } else { 1.0 };
        let step = weight * (elapsed_ms / predicted_ms - 1.0);
        let overhead_share = self.overhead_ms / predicted_ms;
        let largest_share = overhead_share.max(1.0 - overhead_share);
        self.overhead_ms *= 1.0 + step * overhead_share / largest_share;
        self.slowdown *= 1.0 + step * (1.0 - overhead_share) / largest_share;
        let earlier_ms = match self.is_measured {
            _ if is_withdrawn => self.get_lateness_ms(now),
            true => self.get_lateness_ms(now) / 2.0,
            false => 0.0,
        };
        self.set_lateness(now, earlier_ms.max(elapsed_ms - self.predict_ms(work_ms)));
        self.is_measured = true;
    }

    fn set_lateness(&mut self, now: Time, lateness_ms: f64) {
        (self.lateness_ms, self.late_at_ms) = (lateness_ms, now.monotonic_ms);
    }
}
