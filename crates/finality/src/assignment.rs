//! Each validator's own record of the provers, from which it names provers when it leads.
//!
//! No agreement is needed: the block carries the leader's choice, and every validator sees the same
//! proofs and misses, so a new leader starts with nearly the same record.

use std::collections::VecDeque;

use silverbrook_types::{
    AvailablePeers, BlockId, Committee, Height, Payload, Time, ValidatorIndex,
};

use crate::FinalityConfig;
use crate::schedule::get_primaries;

const BACKUP_COUNT: usize = 2;
/// Batches below this size are given the same deadline.
const BASE_OPERATION_COUNT: usize = 4096;
const DURATION_SAMPLE_COUNT: usize = 15;
/// A prover that misses is off duty for this long, times its number of misses.
const SUSPENSION_MS: u64 = 30_000;
/// Misses are forgotten this long after the last one.
const MISS_MEMORY_MS: u64 = 3_600_000;
/// After any miss, each batch gets a second primary for this long.
const REDUNDANCY_MS: u64 = 8_000;
/// In a larger committee the leader does not prove, so that it keeps its CPU for votes.
const MAX_SIZE_WITH_PROVING_LEADER: usize = 8;

pub struct ProverBook {
    own_index: ValidatorIndex,
    config: FinalityConfig,
    /// Indexed by validator.
    records: Vec<ProverRecord>,
    expectations: Vec<Expectation>,
    /// Recent proving times, scaled to `BASE_OPERATION_COUNT`.
    durations_ms: VecDeque<u64>,
    redundant_until_ms: u64,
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
    last_assignment: u64,
}

struct Expectation {
    prover: ValidatorIndex,
    block_id: BlockId,
    due_ms: u64,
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
            durations_ms: VecDeque::new(),
            redundant_until_ms: 0,
            assignment_count: 0,
        }
    }

    /// Twice the median proving time, which a slow third cannot raise, scaled to the batch.
    pub fn get_deadline_ms(&self, operation_count: usize) -> u64 {
        let mut durations_ms = Vec::from(self.durations_ms.clone());
        durations_ms.sort_unstable();
        let median_ms = durations_ms.get(durations_ms.len() / 2).copied().unwrap_or(0);
        let base_ms = self.config.proof_timeout_ms.max(2 * median_ms);
        base_ms * operation_count.max(BASE_OPERATION_COUNT) as u64 / BASE_OPERATION_COUNT as u64
    }

    pub fn record_duration(&mut self, duration_ms: u64, operation_count: usize) {
        if self.durations_ms.len() == DURATION_SAMPLE_COUNT {
            self.durations_ms.pop_front();
        }
        let divisor = operation_count.max(BASE_OPERATION_COUNT) as u64;
        self.durations_ms.push_back(duration_ms * BASE_OPERATION_COUNT as u64 / divisor);
    }

    /// The turn of `validator` among the unnamed backups of `height`.
    pub fn get_rank(&self, validator: ValidatorIndex, height: Height) -> u64 {
        let position = self.records.get(validator.as_usize()).map_or(0, |record| record.position);
        (position as u64).wrapping_add(height.0) % self.records.len() as u64
    }

    pub fn expect_proofs(
        &mut self,
        now: Time,
        block_id: BlockId,
        payload: &Payload,
        deadline_ms: u64,
    ) {
        let due_ms = now.monotonic_ms + deadline_ms;
        let primaries = get_primaries(payload).iter();
        self.expectations.extend(primaries.map(|&prover| Expectation { prover, block_id, due_ms }));
    }

    pub fn note_delivery(&mut self, prover: ValidatorIndex, block_id: BlockId) {
        self.expectations.retain(|it| (it.prover, it.block_id) != (prover, block_id));
        if let Some(record) = self.records.get_mut(prover.as_usize()) {
            record.is_silent = false;
        }
    }

    /// Forgets what is expected for a block that lost.
    pub fn cancel_expectations(&mut self, block_id: BlockId) {
        self.expectations.retain(|expectation| expectation.block_id != block_id);
    }

    pub fn record_misses(&mut self, now: Time) {
        for missed in self.expectations.extract_if(.., |it| it.due_ms <= now.monotonic_ms) {
            let Some(record) = self.records.get_mut(missed.prover.as_usize()) else { continue };
            record.miss_count = record.count_misses(now) + u64::from(!record.is_suspended(now));
            record.last_miss_ms = now.monotonic_ms;
            record.is_silent = true;
            self.redundant_until_ms = now.monotonic_ms + REDUNDANCY_MS;
        }
    }

    /// `busy` lists a prover once for each batch that it is working on.
    pub fn choose_provers(
        &mut self,
        now: Time,
        peers: &AvailablePeers,
        busy: &[ValidatorIndex],
    ) -> (Vec<ValidatorIndex>, u8) {
        let get_record = |validator: &ValidatorIndex| self.records[validator.as_usize()];
        let count_tasks =
            |validator: &ValidatorIndex| busy.iter().filter(|&it| it == validator).count();
        let mut candidates = peers.as_slice().to_vec();
        if self.records.len() <= MAX_SIZE_WITH_PROVING_LEADER || candidates.is_empty() {
            candidates.push(self.own_index);
        }
        candidates.sort_by_key(|validator| {
            let record = get_record(validator);
            (record.is_suspended(now), record.count_misses(now), record.position)
        });
        let on_duty_count =
            candidates.iter().take_while(|it| !get_record(it).is_suspended(now)).count();
        let pool_size = self.config.prover_pool_size.min(on_duty_count).max(1);
        candidates[..pool_size].sort_by_key(|it| (count_tasks(it), get_record(it).last_assignment));
        let is_doubtful =
            now.monotonic_ms < self.redundant_until_ms || get_record(&candidates[0]).is_silent;
        let has_idle_partner = pool_size > 1 && count_tasks(&candidates[1]) == 0;
        let primary_count = 1 + usize::from(is_doubtful && has_idle_partner);
        candidates.truncate(primary_count + BACKUP_COUNT);
        self.assignment_count += 1;
        for primary in &candidates[..primary_count] {
            self.records[primary.as_usize()].last_assignment = self.assignment_count;
        }
        (candidates, primary_count as u8)
    }
}

impl ProverRecord {
    fn count_misses(&self, now: Time) -> u64 {
        if now.since(self.last_miss_ms) < MISS_MEMORY_MS { self.miss_count } else { 0 }
    }

    fn is_suspended(&self, now: Time) -> bool {
        self.is_silent && now.since(self.last_miss_ms) < SUSPENSION_MS * self.count_misses(now)
    }
}
