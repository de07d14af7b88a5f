//! What the leader has yet to deliver, and since when (rules L3 and L4).

use std::collections::VecDeque;

use silverbrook_types::{Height, Round, Time};

use super::Observation;

/// Measures for how long a state has been the same.
#[derive(Default)]
struct StateTimer<T>(Option<(T, u64)>);

impl<T: PartialEq> StateTimer<T> {
    /// `None` stops the timer, and another `state` restarts it.
    fn set_state(&mut self, now: Time, state: Option<T>) {
        if self.0.as_ref().map(|(current, _)| current) != state.as_ref() {
            self.0 = state.map(|state| (state, now.monotonic_ms));
        }
    }

    fn get_start_ms(&self) -> Option<u64> {
        self.0.as_ref().map(|&(_, start_ms)| start_ms)
    }
}

/// Rule L1. It follows from the batches' costs alone, so no prover's speed changes it.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    pub own_ms: u64,
    /// The largest of this batch and those that were unfinalized at its arrival, for which it waits.
    pub backlog_ms: u64,
}

pub struct UnfinalizedBatch {
    pub height: Height,
    /// The arrival on the monotonic clock, and on the leader's.
    pub arrival_ms: u64,
    pub clock_ms: u64,
    pub allowance: Allowance,
    /// The time in this term for which it has waited for votes, and not only for a proof.
    voting_ms: u64,
}

/// The steps of the lowest unfinalized height. Each is taken once, so a leader cannot repeat one to gain time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Steps {
    finalized_height: Height,
    has_term_certificate: bool,
    is_ordered: bool,
    is_proved: bool,
    is_committed: bool,
}

/// The time for which each timer has run. It is 0 for one that is stopped.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// For the oldest pending work, from the start of the term.
    pub pending_ms: u64,
    /// For the oldest pending work, from the term's first proposal.
    pub finality_ms: u64,
    /// For the proof of the lowest unfinalized batch, or for the next batch of a proposal.
    pub proof_ms: u64,
    /// For the term's first TC, and then for the next certificate that the oldest pending work needs.
    pub certificate_ms: u64,
    /// The sum of the oldest batch's waits for votes.
    pub voting_ms: u64,
}

#[derive(Default)]
pub struct ProgressTracker {
    batches: VecDeque<UnfinalizedBatch>,
    /// The start of the term, and the time at which a quorum was seen to have entered it.
    term_start_ms: u64,
    entry_ms: Option<u64>,
    /// The highest certified round when this validator entered the term. `None` until the next update.
    inherited_round: Option<Round>,
    has_term_certificate: bool,
    pending_since_ms: Option<u64>,
    /// By the height that each waits for, the certified round, and the steps taken.
    batch_timer: StateTimer<Height>,
    proof_timer: StateTimer<Height>,
    proposal_timer: StateTimer<Round>,
    certificate_timer: StateTimer<Steps>,
}

impl ProgressTracker {
    /// The leader may have certified its first block before this validator started.
    pub fn new(now: Time) -> Self {
        let start_ms = now.monotonic_ms;
        let (term_start_ms, entry_ms) = (start_ms, Some(start_ms));
        Self { term_start_ms, entry_ms, has_term_certificate: true, ..Self::default() }
    }

    pub fn start_term(&mut self, now: Time) {
        let mut batches = std::mem::take(&mut self.batches);
        batches.iter_mut().for_each(|batch| batch.voting_ms = 0);
        *self = Self { batches, term_start_ms: now.monotonic_ms, ..Self::default() };
    }

    pub fn append_batch(
        &mut self,
        (now, clock_ms): (Time, u64),
        height: Height,
        allowance_ms: u64,
    ) {
        let arrival_ms = now.monotonic_ms;
        let earlier_ms = self.batches.iter().map(|batch| batch.allowance.own_ms);
        let backlog_ms = earlier_ms.fold(allowance_ms, u64::max);
        self.batches.push_back(UnfinalizedBatch {
            height,
            arrival_ms,
            clock_ms,
            allowance: Allowance { own_ms: allowance_ms, backlog_ms },
            voting_ms: 0,
        });
    }

    pub fn revert_above(&mut self, height: Height) {
        self.batches.retain(|batch| batch.height <= height);
    }

    /// Returns the sum of the allowances of the batches up to `height`.
    pub fn remove_finalized(&mut self, height: Height) -> u64 {
        let removed =
            std::iter::from_fn(|| self.batches.pop_front_if(|batch| batch.height <= height));
        removed.map(|batch| batch.allowance.own_ms).sum()
    }

    pub fn batches(&self) -> &VecDeque<UnfinalizedBatch> {
        &self.batches
    }

    pub fn term_start_ms(&self) -> u64 {
        self.term_start_ms
    }

    pub fn pending_since_ms(&self) -> Option<u64> {
        self.pending_since_ms
    }

    /// The arrival of the current proposal.
    pub fn get_proposal_ms(&self) -> Option<u64> {
        self.proposal_timer.get_start_ms()
    }

    /// Whether this validator has seen a QC in the current term.
    pub fn has_term_certificate(&self) -> bool {
        self.has_term_certificate
    }

    pub fn update_timers(&mut self, now: Time, observation: &Observation) {
        let Observation { certified_round, proved_height, finalized_height, .. } = *observation;
        self.has_term_certificate |=
            *self.inherited_round.get_or_insert(certified_round) != certified_round;
        // A term's first proposal holds a quorum's timeouts.
        if observation.has_proposal || self.has_term_certificate {
            self.entry_ms.get_or_insert(now.monotonic_ms);
        }
        self.proposal_timer.set_state(now, observation.has_proposal.then_some(certified_round));
        let unproved = self.batches.front().filter(|batch| batch.height > proved_height);
        self.proof_timer.set_state(now, unproved.map(|batch| batch.height));
        let tip_height = self.batches.back().map_or(finalized_height, |batch| batch.height);
        self.batch_timer.set_state(now, observation.is_batch_missing.then_some(tip_height.next()));
        let pending_times_ms = [
            self.batches.front().map(|batch| batch.arrival_ms),
            observation.waiting_since_ms,
            self.proposal_timer.get_start_ms(),
            (!self.has_term_certificate).then_some(self.term_start_ms),
        ];
        self.pending_since_ms = pending_times_ms.into_iter().flatten().min();
        let steps = Steps {
            finalized_height,
            has_term_certificate: self.has_term_certificate,
            is_ordered: observation.ordered_height > finalized_height,
            is_proved: proved_height > finalized_height,
            is_committed: observation.committed_height > finalized_height,
        };
        let awaits_only_proof = steps.has_term_certificate && steps.is_ordered && !steps.is_proved;
        let is_running = self.pending_since_ms.is_some() && !awaits_only_proof;
        self.certificate_timer.set_state(now, is_running.then_some(steps));
    }

    /// No time before `start_ms` counts, and `elapsed_ms` have passed since the last call.
    pub fn measure_waits(
        &mut self,
        now: Time,
        observation: &Observation,
        (start_ms, elapsed_ms): (u64, u64),
    ) -> Waits {
        let measure_wait = |since_ms: Option<u64>, origin_ms: u64| {
            since_ms.map_or(0, |since_ms| now.since(since_ms.max(origin_ms).max(start_ms)))
        };
        let pending_ms = measure_wait(self.pending_since_ms, self.term_start_ms);
        let Some(entry_ms) = self.entry_ms else {
            return Waits { pending_ms, certificate_ms: pending_ms, ..Waits::default() };
        };
        let unproved = observation.proved_height.next()..=observation.ordered_height;
        for batch in self.batches.iter_mut().filter(|batch| !unproved.contains(&batch.height)) {
            batch.voting_ms += elapsed_ms.min(now.since(start_ms.max(entry_ms)));
        }
        let voting = self.batches.front().filter(|batch| !unproved.contains(&batch.height));
        let finality_ms = measure_wait(self.pending_since_ms, entry_ms);
        Waits {
            pending_ms,
            finality_ms,
            proof_ms: measure_wait(self.proof_timer.get_start_ms(), entry_ms)
                .max(measure_wait(self.batch_timer.get_start_ms(), entry_ms)),
            certificate_ms: measure_wait(self.certificate_timer.get_start_ms(), entry_ms)
                .min(finality_ms),
            voting_ms: voting.map_or(0, |batch| batch.voting_ms),
        }
    }
}
