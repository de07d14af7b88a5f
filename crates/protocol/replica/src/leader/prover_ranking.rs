//! The provers that one attempt at a batch goes to (rule V3).

use std::cmp::Reverse;

use silverbrook_types::{SignerSet, Time, ValidatorIndex};

use super::prover_record::{PoolState, ProverRecord};

/// A suitable prover needs at most this multiple of the time of the best one that has delivered.
const MAX_TIME_FACTOR: u64 = 2;
/// With fewer suitable provers than this, batches are smaller. With half, the others are measured too.
pub const FULL_PROVER_COUNT: usize = 8;
/// Without a trusted prover, an attempt takes one in this many idle ones, up to `MAX_ATTEMPT_WIDTH`.
const IDLE_PROVERS_PER_ASSIGNMENT: usize = 8;
const MAX_ATTEMPT_WIDTH: usize = 16;
/// Beside a trusted prover, it takes one in this many of those that might be better.
const CHALLENGERS_PER_ASSIGNMENT: usize = 32;
/// The proofs that earn trust while batches get a second prover. Otherwise one does.
const REDUNDANT_TRUST_PROOF_COUNT: u32 = 4;
/// While they do, a batch whose first choice is not trusted gets this many provers, if they are idle.
const UNTRUSTED_WIDTH: usize = 3;

type Candidate<'a> = (ValidatorIndex, &'a ProverRecord);

#[derive(Clone, Copy)]
pub struct RankingInput {
    pub now: Time,
    pub pool: PoolState,
    pub work_ms: u64,
    pub waste_interval_ms: u64,
    /// Whether batches get a second prover, even if none is late.
    pub is_redundant: bool,
}

/// The idle provers, best first.
pub struct ProverRanking<'a> {
    input: RankingInput,
    suitable: Vec<Candidate<'a>>,
    /// Warm provers that are too slow, unless the claims are false.
    reserve: Vec<Candidate<'a>>,
    /// The suitable provers that are not idle.
    busy_count: usize,
    has_verified_prover: bool,
}

impl<'a> ProverRanking<'a> {
    pub fn new(
        mut input: RankingInput,
        usable: impl Iterator<Item = Candidate<'a>> + Clone,
        voters: Option<&SignerSet>,
    ) -> Self {
        let RankingInput { now, pool, work_ms, .. } = input;
        // A late first choice without a record may have accomplices. Load only delays its answer.
        input.is_redundant |= usable.clone().any(|(_, prover)| {
            prover.is_late(now)
                && prover.assignment.is_some_and(|running| running.is_primary)
                && prover.proof_count < REDUNDANT_TRUST_PROOF_COUNT
        });
        // Faulty provers that abstain get no batch, and those that vote spare the quorum its slowest voters.
        // Unless most signers are provers, those may include no honest one.
        let voters = voters.filter(|voters| {
            let signers = usable.clone().filter(|(index, _)| voters.contains(*index));
            input.is_redundant && 2 * signers.count() > voters.count_signers()
        });
        let usable = usable.filter(|(index, prover)| {
            prover.is_verified() || voters.is_none_or(|voters| voters.contains(*index))
        });
        // A late prover must not keep the others from being suitable.
        let mut ranked: Vec<_> = (usable.filter(|(_, prover)| !prover.is_late(now)))
            .map(|(index, prover)| (prover.predict_ms(pool, work_ms), index, prover))
            .collect();
        ranked.sort_unstable_by_key(|&(predicted_ms, _, prover)| (predicted_ms, prover.tie_break));
        // Neither must one that is faster than its claim.
        let references = ranked.iter().map(|&(predicted_ms, _, prover)| {
            let ratio = prover.get_measurement(pool).map_or(1.0, |ratio| ratio.min(1.0));
            (prover.proof_count == 0, (predicted_ms as f64 / ratio) as u64)
        });
        let reference_ms = references.min().map_or(0, |(_, time_ms)| time_ms);
        let has_verified_prover = ranked.iter().any(|(.., prover)| prover.is_verified());
        let (mut suitable, mut reserve, mut busy_count) = (Vec::new(), Vec::new(), 0);
        for (predicted_ms, index, prover) in ranked {
            let factor = if prover.is_warm { MAX_TIME_FACTOR } else { 1 };
            let is_idle = prover.assignment.is_none()
                && prover.waste.get_debt_ms(now) <= input.waste_interval_ms;
            match (predicted_ms <= factor * reference_ms, is_idle) {
                (true, true) => suitable.push((index, prover)),
                (true, false) => busy_count += 1,
                (false, true) if prover.is_warm => reserve.push((index, prover)),
                (false, _) => {}
            }
        }
        Self { input, suitable, reserve, busy_count, has_verified_prover }
    }

    /// The suitable provers, whether idle or not.
    pub fn count_suitable(&self) -> usize {
        self.suitable.len() + self.busy_count
    }

    pub fn iterate_idle(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.suitable.iter().map(|&(index, _)| index)
    }

    pub fn count_idle(&self) -> usize {
        self.suitable.len()
    }

    /// The first choice: the best trusted prover, and of those a measured one. `None` if the batch has
    /// to wait, because a busy prover will finish it before an unsuitable one would.
    pub fn find_primary(&self) -> Option<Candidate<'a>> {
        let get_class = |(_, prover): &Candidate| match self.is_trusted(prover) {
            true => usize::from(!self.is_measured(prover)),
            false => 2 + usize::from(prover.proof_count == 0),
        };
        let needs_record =
            self.input.is_redundant && self.busy_count > 0 && self.count_idle() < UNTRUSTED_WIDTH;
        let best = self.suitable.iter().copied().min_by_key(get_class);
        best.filter(|(_, prover)| prover.proof_count > 0 || !needs_record)
    }

    /// The first choice, followed by the redundant provers.
    pub fn choose_provers(&self, is_retry: bool, has_backlog: bool) -> Vec<ValidatorIndex> {
        let Some(primary) = self.find_primary() else { return Vec::new() };
        // Redundancy uses only spare capacity, and leaves a prover room for a retry (rule V4).
        let has_spare = self.count_idle() > 2 && (is_retry || self.count_idle() > self.busy_count);
        let is_risky = self.input.is_redundant && !self.is_trusted(primary.1);
        let is_spare = |&(index, prover): &Candidate| {
            let has_debt = prover.waste.get_debt_ms(self.input.now) > 0;
            (has_spare || is_risky) && index != primary.0 && (is_retry || !has_debt)
        };
        let spare: Vec<_> = self.suitable.iter().copied().filter(is_spare).collect();
        let needs_backup = is_retry || self.input.is_redundant;
        let get_record =
            |(_, prover): &Candidate| Reverse((prover.is_verified(), prover.proof_count));
        let is_spread = !self.is_trusted(primary.1) && (is_retry || !self.has_verified_prover);
        let backup = (spare.iter().copied().min_by_key(get_record))
            .filter(|(_, prover)| needs_backup && (prover.proof_count > 0 || !is_spread));
        let others = if is_spread {
            self.spread_attempt(spare, needs_backup)
        } else if needs_backup && !self.is_trusted(primary.1) {
            let min_width = if is_risky { UNTRUSTED_WIDTH } else { 1 };
            spare.into_iter().take(get_width(self.count_idle()).max(min_width) - 1).collect()
        } else if is_retry || has_backlog {
            Vec::new()
        } else {
            self.choose_challengers(primary, spare)
        };
        let others =
            others.into_iter().filter(|other| backup.is_none_or(|(index, _)| index != other.0));
        [primary].into_iter().chain(backup).chain(others).map(|(index, _)| index).collect()
    }

    /// Provers that might be better than `primary`. They take turns.
    fn choose_challengers(
        &self,
        primary: Candidate,
        mut spare: Vec<Candidate<'a>>,
    ) -> Vec<Candidate<'a>> {
        let predict_ms =
            |prover: &ProverRecord| prover.predict_ms(self.input.pool, self.input.work_ms);
        spare.retain(|(_, prover)| {
            !self.is_measured(prover) || predict_ms(prover) < predict_ms(primary.1)
        });
        if self.count_suitable() <= FULL_PROVER_COUNT / 2 {
            spare.extend(self.reserve.iter().filter(|(_, prover)| !self.is_measured(prover)));
        }
        spare.sort_by_key(|(_, prover)| prover.assigned_ms);
        spare.truncate(spare.len().div_ceil(CHALLENGERS_PER_ASSIGNMENT).min(MAX_ATTEMPT_WIDTH));
        spare
    }

    /// Provers from the whole ranking, because false claims may fill its top.
    fn spread_attempt(
        &self,
        mut spare: Vec<Candidate<'a>>,
        needs_backup: bool,
    ) -> Vec<Candidate<'a>> {
        spare.extend(&self.reserve);
        let count = (get_width(spare.len() + 1) - 1).max(needs_backup.into()).min(spare.len());
        (1..=count).map(|step| spare[step * spare.len() / count - 1]).collect()
    }

    fn is_trusted(&self, prover: &ProverRecord) -> bool {
        prover.proof_count >= if self.input.is_redundant { REDUNDANT_TRUST_PROOF_COUNT } else { 1 }
    }

    fn is_measured(&self, prover: &ProverRecord) -> bool {
        prover.get_measurement(self.input.pool).is_some()
    }
}

fn get_width(idle_count: usize) -> usize {
    idle_count.div_ceil(IDLE_PROVERS_PER_ASSIGNMENT).min(MAX_ATTEMPT_WIDTH)
}
