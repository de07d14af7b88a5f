//! Each validator's own record of the provers, from which it names provers when it leads.
//!
//! No agreement is needed: the block carries the leader's choice, and every validator sees the same
//! proofs and misses, so a new leader starts with nearly the same record.

use std::cmp::Reverse;

use silverbrook_types::{AvailablePeers, BlockId, Committee, Height, Time, ValidatorIndex};

use crate::FinalityConfig;
use crate::schedule::FIRST_UNNAMED_COUNT;
use crate::state::Slot;
use crate::timing::ProvingTimes;

const BACKUP_COUNT: usize = 2;
/// The default pool size. It is a constant here, because validators must agree on each other's turns.
const MAX_HEAD_COUNT: u64 = 16;
/// A prover's first proof also loads the accounts and maps its memory, so it gets this many deadlines
/// and a partner. Otherwise each new prover would miss, and be replaced by another new prover.
const COLD_DEADLINE_COUNT: u64 = 3;
/// A prover is demoted once this many of its last eight proofs were slow.
const SLOW_PROOF_LIMIT: u32 = 3;
/// A first demotion lasts this long, and each further one four times as long. It ends before the
/// prover releases its memory, because a slow spell is usually over sooner than a new prover is warm.
const FIRST_DEMOTION_MS: u64 = 30_000;
/// A primary's proof is still received this many deadlines after the start, even once it is not
/// needed, because only a whole proof shows that the prover works.
const EXPECTATION_DEADLINE_COUNT: u64 = 4;
/// A prover that misses is off duty for this long, times its number of misses.
const SUSPENSION_MS: u64 = 30_000;
/// Misses are forgotten this long after the last one.
const MISS_MEMORY_MS: u64 = 3_600_000;
/// After a miss, each batch gets a second primary for this long per prover that is still silent,
/// so provers that fail one at a time have to wait ever longer for a batch of their own.
const REDUNDANCY_MS: u64 = 8_000;
/// In a larger committee the leader does not prove, so that it keeps its CPU for votes.
const MAX_SIZE_WITH_PROVING_LEADER: usize = 8;

pub struct ProverBook {
    own_index: ValidatorIndex,
    config: FinalityConfig,
    /// Indexed by validator.
    records: Vec<ProverRecord>,
    expectations: Vec<Expectation>,
    times: ProvingTimes,
    assignment_count: u64,
}

#[derive(Clone, Copy, Default)]
struct ProverRecord {
    /// Position in the order in which validators join the pool.
    position: usize,
    miss_count: u64,
    last_miss_ms: u64,
    /// Whether it has sent no proof since its last miss.
    is_silent: bool,
    /// Whether it has ever sent a proof.
    is_warm: bool,
    /// One bit for each of its last proofs, set if that was slow.
    slow_proofs: u8,
    /// Whether its last proof took longer than is typical. It then proves only if the others are busy.
    is_reserve: bool,
    /// The start and the duration of its last demotion.
    demotion_ms: (u64, u64),
    last_assignment: u64,
    /// When its last ordering vote or timeout arrived. Only the leader receives those.
    last_vote_ms: u64,
}

struct Expectation {
    prover: ValidatorIndex,
    block_id: BlockId,
    height: Height,
    operation_count: usize,
    start_ms: u64,
    deadline_ms: u64,
    /// Whether the prover had an earlier batch to finish first.
    is_queued: bool,
    is_missed: bool,
}

impl ProverBook {
    pub fn new(committee: &Committee, own_index: ValidatorIndex, config: FinalityConfig) -> Self {
        let mut records = vec![ProverRecord::default(); committee.size()];
        for (position, validator) in committee.shuffle_validators("prover order").iter().enumerate()
        {
            records[validator.as_usize()].position = position;
        }
        Self {
            own_index,
            config,
            records,
            expectations: Vec::new(),
            times: ProvingTimes::new(config.proof_timeout_ms),
            assignment_count: 0,
        }
    }

    pub fn get_deadline_ms(&self, operation_count: usize) -> u64 {
        self.times.get_deadline_ms(operation_count)
    }

    /// After this long, the first named backup starts.
    pub fn get_hedge_delay_ms(&self, operation_count: usize) -> u64 {
        let delay_ms = self.times.get_hedge_delay_ms(operation_count);
        delay_ms.unwrap_or_else(|| self.get_deadline_ms(operation_count))
    }

    /// After this long, a proof that has not arrived may have gone only to other validators.
    pub fn get_pull_delay_ms(&self, operation_count: usize) -> u64 {
        let deadline_ms = self.get_deadline_ms(operation_count);
        self.times.get_usual_limit_ms(operation_count).map_or(deadline_ms, |it| it.min(deadline_ms))
    }

    /// The turn of `validator` among the unnamed backups of `height`. The head of the pool's order
    /// goes first, because a validator that has never proved takes ten times as long.
    pub fn get_rank(&self, validator: ValidatorIndex, height: Height) -> u64 {
        let position = self.records.get(validator.as_usize()).map_or(0, |it| it.position as u64);
        let size = self.records.len() as u64;
        let head_count = size.div_ceil(2).min(MAX_HEAD_COUNT);
        let group = if position < head_count { 0..head_count } else { head_count..size };
        let offset = position.wrapping_add(height.0.wrapping_mul(FIRST_UNNAMED_COUNT));
        group.start + offset % (group.end - group.start)
    }

    pub fn expect_proofs(&mut self, slot: &Slot) {
        for &prover in slot.payload.get_primaries() {
            self.expectations.push(Expectation {
                prover,
                block_id: slot.entry.block_id,
                height: slot.entry.height,
                operation_count: slot.operation_count,
                start_ms: slot.start_ms,
                deadline_ms: slot.deadline_ms,
                is_queued: self.expectations.iter().any(|it| it.prover == prover),
                is_missed: false,
            });
        }
    }

    pub fn record_vote(&mut self, now: Time, voter: ValidatorIndex) {
        if let Some(record) = self.records.get_mut(voter.as_usize()) {
            record.last_vote_ms = now.monotonic_ms;
        }
    }

    pub fn is_expected(&self, prover: ValidatorIndex, height: Height, block_id: BlockId) -> bool {
        self.expectations
            .iter()
            .any(|it| (it.prover, it.height, it.block_id) == (prover, height, block_id))
    }

    /// Notes a whole proof that `prover` itself sent.
    pub fn record_delivery(&mut self, now: Time, prover: ValidatorIndex, block_id: BlockId) {
        let Some(record) = self.records.get_mut(prover.as_usize()) else { return };
        for expected in
            self.expectations.extract_if(.., |it| (it.prover, it.block_id) == (prover, block_id))
        {
            let duration_ms = now.since(expected.start_ms);
            record.is_silent = false;
            // A late proof is only a slow one.
            record.miss_count = record.miss_count.saturating_sub(expected.is_missed.into());
            if !std::mem::replace(&mut record.is_warm, true) {
                continue;
            }
            let is_slow =
                expected.is_missed || self.times.is_slow(duration_ms, expected.operation_count);
            if !expected.is_queued {
                record.is_reserve =
                    self.times.is_above_median(duration_ms, expected.operation_count);
            }
            if !(is_slow && expected.is_queued) {
                record.record_speed(now, is_slow);
            }
            self.times.add_sample(duration_ms, expected.deadline_ms, expected.operation_count);
        }
    }

    /// Forgets what is expected for a block that lost.
    pub fn cancel_expectations(&mut self, block_id: BlockId) {
        self.expectations.retain(|expectation| expectation.block_id != block_id);
    }

    pub fn record_misses(&mut self, now: Time, finalized_height: Height) {
        // A prover skips a queued batch that is finalized in the meantime.
        self.expectations.retain(|it| it.height > finalized_height || !it.is_queued);
        for missed in &mut self.expectations {
            let Some(record) = self.records.get_mut(missed.prover.as_usize()) else { continue };
            let deadline_count = if record.is_warm { 1 } else { COLD_DEADLINE_COUNT };
            if missed.is_missed || now.since(missed.start_ms) < deadline_count * missed.deadline_ms
            {
                continue;
            }
            missed.is_missed = true;
            record.miss_count = record.count_misses(now) + u64::from(!record.is_suspended(now));
            record.last_miss_ms = now.monotonic_ms;
            record.is_silent = true;
        }
        self.expectations.retain(|it| {
            it.height > finalized_height
                || now.since(it.start_ms) < EXPECTATION_DEADLINE_COUNT * it.deadline_ms
        });
    }

    /// A late proof ends its prover's silence: a second primary would only slow a busy pool further.
    fn needs_redundancy(&self, now: Time) -> bool {
        let silent = || self.records.iter().filter(|record| record.is_suspended(now));
        let last_miss_ms = silent().map(|record| record.last_miss_ms).max();
        last_miss_ms.is_some_and(|it| now.since(it) < REDUNDANCY_MS * silent().count() as u64)
    }

    pub fn is_on_duty(&self, now: Time, peers: &AvailablePeers) -> bool {
        let get_order = |it: &ValidatorIndex| self.records[it.as_usize()].get_pool_order(now);
        let own_order = get_order(&self.own_index);
        let rank = peers.as_slice().iter().filter(|peer| get_order(peer) < own_order).count();
        rank < self.config.prover_pool_size + BACKUP_COUNT
    }

    /// Returns the provers in rank order, and the number of primaries.
    pub fn choose_provers(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
    ) -> (Vec<ValidatorIndex>, u8) {
        let get_record = |validator: &ValidatorIndex| self.records[validator.as_usize()];
        let count_tasks = |validator: &ValidatorIndex| {
            self.expectations.iter().filter(|it| it.prover == *validator).count()
        };
        let mut candidates = peers.as_slice().to_vec();
        if self.records.len() <= MAX_SIZE_WITH_PROVING_LEADER || candidates.is_empty() {
            candidates.push(self.own_index);
        }
        candidates.sort_by_key(|validator| get_record(validator).get_pool_order(now));
        let on_duty_count =
            candidates.iter().take_while(|it| !get_record(it).is_suspended(now)).count();
        let pool_size = self.config.prover_pool_size.min(on_duty_count).max(1);
        // A validator that has stopped voting has probably stopped proving too.
        let last_vote_ms = self.records.iter().map(|record| record.last_vote_ms).max().unwrap_or(0);
        let is_absent =
            |record: &ProverRecord| record.last_vote_ms + self.config.timeout_ms / 2 < last_vote_ms;
        let get_fitness = |validator: &ValidatorIndex| {
            let record = get_record(validator);
            (
                is_absent(&record),
                count_tasks(validator),
                record.count_faults(now),
                record.is_reserve,
            )
        };
        candidates[..pool_size].sort_by_key(|it| (get_fitness(it), get_record(it).last_assignment));
        let first = get_record(&candidates[0]);
        // The partner of a new prover is the best warm prover.
        let warm_index = candidates[..pool_size].iter().position(|it| get_record(it).is_warm);
        let is_first_cold = warm_index > Some(0);
        if let Some(index @ 1..) = warm_index {
            candidates.swap(1, index);
        }
        let is_doubtful = self.needs_redundancy(now) || first.is_silent || is_absent(&first);
        let has_idle_partner = pool_size > 1 && count_tasks(&candidates[1]) == 0;
        // Waiting for a busy partner takes less time than a new prover's first proof.
        let primary_count = 1 + usize::from(is_first_cold || is_doubtful && has_idle_partner);
        // The idle prover that was assigned last has just delivered, and is the last to be needed again.
        if let Some(backups) = candidates.get_mut(primary_count..pool_size) {
            backups.sort_by_key(|it| (get_fitness(it), Reverse(get_record(it).last_assignment)));
        }
        candidates.truncate(primary_count + BACKUP_COUNT);
        self.assignment_count += 1;
        for primary in &candidates[..primary_count] {
            self.records[primary.as_usize()].last_assignment = self.assignment_count;
        }
        (candidates, primary_count as u8)
    }
}

impl ProverRecord {
    fn get_pool_order(&self, now: Time) -> (bool, u64, usize) {
        (self.is_suspended(now), self.count_faults(now), self.position)
    }

    fn count_misses(&self, now: Time) -> u64 {
        if now.since(self.last_miss_ms) < MISS_MEMORY_MS { self.miss_count } else { 0 }
    }

    fn count_faults(&self, now: Time) -> u64 {
        self.count_misses(now) + u64::from(self.is_demoted(now))
    }

    fn is_demoted(&self, now: Time) -> bool {
        now.since(self.demotion_ms.0) < self.demotion_ms.1
    }

    fn record_speed(&mut self, now: Time, is_slow: bool) {
        self.slow_proofs = self.slow_proofs << 1 | u8::from(is_slow);
        if is_slow && self.slow_proofs.count_ones() >= SLOW_PROOF_LIMIT && !self.is_demoted(now) {
            let (start_ms, last_ms) = self.demotion_ms;
            let is_repeat = last_ms > 0 && now.since(start_ms + last_ms) < 2 * last_ms;
            let duration_ms = if is_repeat { 4 * last_ms } else { FIRST_DEMOTION_MS };
            self.demotion_ms = (now.monotonic_ms, duration_ms.min(MISS_MEMORY_MS));
            self.is_warm &= !is_repeat;
        }
    }

    fn is_suspended(&self, now: Time) -> bool {
        self.is_silent && now.since(self.last_miss_ms) < SUSPENSION_MS * self.count_misses(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: FinalityConfig =
        FinalityConfig { timeout_ms: 1000, proof_timeout_ms: 1000, prover_pool_size: 4 };

    /// A leader whose provers deliver one at a time. Validators 1 to 4 are the first pool.
    struct Leader {
        book: ProverBook,
        peers: AvailablePeers,
        now: Time,
    }

    impl Leader {
        fn new() -> Self {
            let create_record = |position| ProverRecord { position, ..ProverRecord::default() };
            let book = ProverBook {
                own_index: ValidatorIndex(0),
                config: CONFIG,
                records: (0..16).map(create_record).collect(),
                expectations: Vec::new(),
                times: ProvingTimes::new(CONFIG.proof_timeout_ms),
                assignment_count: 0,
            };
            let mut peers = AvailablePeers::new(ValidatorIndex(0));
            (1..16).for_each(|index| peers.set_available(ValidatorIndex(index), true));
            let mut leader = Self { book, peers, now: Time::default() };
            leader.run_batches(20, |_| 200);
            leader
        }

        fn deliver_proof(&mut self, prover: ValidatorIndex, duration_ms: u64) {
            let (block_id, height) = Default::default();
            self.book.expectations.push(Expectation {
                prover,
                block_id,
                height,
                operation_count: 100,
                start_ms: self.now.monotonic_ms,
                deadline_ms: 1000,
                is_queued: false,
                is_missed: false,
            });
            self.now.monotonic_ms += duration_ms;
            self.book.record_misses(self.now, Height(0));
            self.book.record_delivery(self.now, prover, block_id);
        }

        /// Returns the primaries of each batch.
        fn run_batches(&mut self, count: usize, get_duration_ms: fn(u16) -> u64) -> Vec<Vec<u16>> {
            let run_batch = |_| {
                let (provers, primary_count) = self.book.choose_provers(self.now, &self.peers);
                let primaries = &provers[..primary_count.into()];
                primaries.iter().for_each(|&it| self.deliver_proof(it, get_duration_ms(it.0)));
                primaries.iter().map(|it| it.0).collect()
            };
            (0..count).map(run_batch).collect()
        }
    }

    #[test]
    fn slower_prover_is_not_chosen_again_while_others_are_idle() {
        let batches = Leader::new().run_batches(40, |prover| if prover == 2 { 300 } else { 200 });
        assert_eq!(batches.concat().iter().filter(|&&prover| prover == 2).count(), 1);
    }

    #[test]
    fn one_late_proof_brings_no_cold_prover_into_the_pool() {
        let mut leader = Leader::new();
        leader.deliver_proof(ValidatorIndex(2), 1500);
        assert!(leader.run_batches(40, |_| 200).concat().iter().all(|&prover| prover <= 4));
    }

    #[test]
    fn demoted_prover_is_replaced_beside_a_warm_one_and_returns_to_the_pool() {
        let (mut leader, prover) = (Leader::new(), ValidatorIndex(2));
        (0..SLOW_PROOF_LIMIT).for_each(|_| leader.deliver_proof(prover, 600));
        let batches = leader.run_batches(1, |_| 200);
        assert!(matches!(batches[0][..], [5, 1 | 3 | 4]), "{batches:?}");
        leader.now.monotonic_ms += FIRST_DEMOTION_MS;
        assert!(!leader.run_batches(20, |_| 200).concat().contains(&5));
    }

    #[test]
    fn every_validator_has_its_own_turn_and_the_head_of_the_pool_order_goes_first() {
        let book = Leader::new().book;
        for height in (0..20).map(Height) {
            let mut ranks: Vec<_> =
                (0..16).map(|index| book.get_rank(ValidatorIndex(index), height)).collect();
            ranks.chunks_mut(8).for_each(<[u64]>::sort_unstable);
            assert_eq!(ranks, (0..16).collect::<Vec<_>>());
        }
    }
}
