//! Joins consensus with the mempool and finality: what to vote for, and what to propose.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silverbrook_consensus::ProposalSlot;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{
    Batch, BatchError, Block, BlockId, ChainBlock, Height, Payload, Round, Time,
};

use crate::job::Task;
use crate::replica::get_view;
use crate::{Output, Replica};

#[derive(Default)]
pub struct Ordering {
    pub ordered_height: Height,
    pub committed_height: Height,
    /// The round of the oldest ordered batch that is not committed.
    pub uncommitted_round: Option<Round>,
    /// Monotonic time at which the chain last gained a batch.
    pub last_batch_ms: Option<u64>,
    last_batch_round: Round,
    /// The rounds of uncommitted batches, and the times at which the chain gained them.
    uncommitted: VecDeque<(Round, u64)>,
    /// The checks of the candidates' requests.
    checks: BTreeMap<BlockId, BatchCheck>,
    /// The round of the last block that the prover was told to execute.
    executed_round: Round,
    /// Whether the chain has changed since this tick last looked at it.
    is_stale: bool,
}

struct BatchCheck {
    round: Round,
    /// `None` while the signatures are being checked.
    verdict: Option<Result<(), BatchError>>,
}

impl Ordering {
    pub fn set_verdict(&mut self, block_id: BlockId, result: Result<(), BatchError>) {
        if let Some(check) = self.checks.get_mut(&block_id) {
            check.verdict = Some(result);
        }
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    pub fn take_is_stale(&mut self) -> bool {
        std::mem::take(&mut self.is_stale)
    }
}

impl Replica {
    pub(crate) fn advance_ordering(&mut self, now: Time) {
        if let Err(reason) = self.consider_candidate(now) {
            self.consensus.reject_candidate();
            self.ban(now, self.consensus.get_leader(0), reason);
        }
        self.follow_chain(now);
        if let Some(slot) = self.consensus.get_proposal_slot(now) {
            self.consider_proposing(now, &slot);
        }
        self.consensus.announce_certificate();
    }

    /// Whether the leader may order another batch.
    pub(crate) fn is_window_open(&self) -> bool {
        self.ordering.ordered_height < self.finality.tip().height + self.config.max_unproved_batches
    }

    /// An error means that the leader proposed an invalid block.
    fn consider_candidate(&mut self, now: Time) -> Result<(), String> {
        // The vote waits until this validator's clock is near the timestamp, which delays the chain.
        if self.consensus.get_candidate_timestamp_ms() > Some(now.unix_ms + MAX_CLOCK_DRIFT_MS) {
            self.complain(now, "it postdated a block");
        }
        let chain = self.consensus.get_candidate_chain(now).map_err(|fault| fault.to_string())?;
        let Some((candidate, ancestors)) = chain.as_deref().and_then(<[_]>::split_last) else {
            return Ok(());
        };
        let timestamp_ms = candidate.block().timestamp_ms;
        if let Some(batch) = candidate.batch() {
            let Some(verdict) = self.check_batch(candidate) else { return Ok(()) };
            verdict.map_err(|error| error.to_string())?;
            self.mempool.set_chain(now, ancestors);
            if self.mempool.has_duplicate(batch, timestamp_ms) {
                return Err("the batch repeats an ordered request".into());
            }
        }
        if timestamp_ms + MAX_CLOCK_DRIFT_MS + self.config.leader_timeout_ms < now.unix_ms {
            self.complain(now, "it backdated a block");
        }
        self.consensus.vote(now, candidate.id);
        Ok(())
    }

    fn follow_chain(&mut self, now: Time) {
        let Some(chain) = self.consensus.get_chain() else { return };
        let committed_round = self.consensus.get_committed_round(&chain);
        self.mempool.set_chain(now, &chain);
        self.follow_candidates(now, chain.clone(), committed_round);
        let committed = &chain[..chain.partition_point(|it| it.block().round <= committed_round)];
        // A finality vote promises the batch, also if this validator did not vote to order it.
        self.consensus.store_chain(committed);
        self.ordering.ordered_height = self.consensus.get_tip_position(&chain).0;
        self.ordering.committed_height = self.consensus.get_tip_position(committed).0;
        let uncommitted = self.consensus.find_uncommitted_batch(&chain);
        self.ordering.uncommitted_round = uncommitted.map(|block| block.block().round);
        let last = chain.iter().rfind(|block| block.batch().is_some());
        if let Some(last) = last.filter(|it| it.block().round > self.ordering.last_batch_round) {
            self.observe_batch(now, last);
        }
        while let Some((_, start_ms)) =
            self.ordering.uncommitted.pop_front_if(|it| it.0 <= committed_round)
        {
            if start_ms >= self.consensus.get_term_start_ms() {
                self.monitor.pace.add_sample(now.since(start_ms));
            }
        }
    }

    /// Provers start on a batch as soon as it has a provable form: they need wait neither for its
    /// signatures nor for its round.
    fn follow_candidates(&mut self, now: Time, mut chain: Vec<ChainBlock>, committed_round: Round) {
        let (round, voted_count) = (self.consensus.get_round(), chain.len());
        self.ordering.checks.retain(|_, check| check.round >= round);
        self.consensus.append_candidates(&mut chain);
        let mut candidates = chain[voted_count..].iter();
        if let Some(index) = candidates.position(|it| matches!(self.check_batch(it), Some(Err(_))))
        {
            chain.truncate(voted_count + index);
        }
        for block in chain.iter().filter(|it| it.batch().is_some()) {
            if block.block().round > self.ordering.executed_round {
                self.ordering.executed_round = block.block().round;
                self.outbox.push(Output::ExecuteAhead(block.stored.clone()));
            }
        }
        self.finality.set_chain(now, &chain, committed_round);
    }

    /// The verdict on the requests of `candidate`, or `None` while a job checks their signatures.
    fn check_batch(&mut self, candidate: &ChainBlock) -> Option<Result<(), BatchError>> {
        let Some(batch) = candidate.batch() else { return Some(Ok(())) };
        if let Some(check) = self.ordering.checks.get(&candidate.id) {
            return check.verdict.clone();
        }
        let (block_id, &Block { round, timestamp_ms, .. }) = (candidate.id, candidate.block());
        let verdict = batch.check_form(&self.context.committee).err().map(Err);
        if verdict.is_none() {
            self.start_job(Task::Batch { block_id, timestamp_ms, batch: batch.clone() });
        }
        self.ordering.checks.insert(block_id, BatchCheck { round, verdict: verdict.clone() });
        verdict
    }

    fn observe_batch(&mut self, now: Time, block: &ChainBlock) {
        self.ordering.last_batch_round = block.block().round;
        self.ordering.last_batch_ms = Some(now.monotonic_ms);
        self.intake.heartbeat_since_ms = None;
        let Some(batch) = block.batch() else { return };
        self.monitor_batch(now, batch);
        let operation_count = batch.count_operations();
        // A leader may cut a backlog at a size class, which holds at least half of it.
        let max_count = self.get_batch_limit(now);
        if 2 * operation_count >= max_count
            || (8 * operation_count >= max_count
                && self.context.proof_system.is_near_capacity(&batch.collect_operations()))
        {
            self.monitor.ignore_delay(now);
        } else {
            self.ordering.uncommitted.push_back((block.block().round, now.monotonic_ms));
        }
    }

    fn consider_proposing(&mut self, now: Time, slot: &ProposalSlot) {
        let has_work =
            self.mempool.count_operations() > 0 || self.intake.heartbeat_since_ms.is_some();
        if has_work && self.is_window_open() {
            let elapsed_ms = self.ordering.last_batch_ms.map_or(u64::MAX, |it| now.since(it));
            let wait_ms = self.config.batch_interval_ms.saturating_sub(elapsed_ms);
            if wait_ms > 0 {
                self.wake_after(now, wait_ms);
                // The next batch commits the earlier ones about as soon as an empty block would.
                if wait_ms <= slot.last_round_duration_ms {
                    return;
                }
            } else if let Some(payload) = self.build_payload(now, slot) {
                self.consensus.propose(now, slot, Some(payload));
                return self.ordering.mark_stale();
            }
        }
        if slot.needs_commit {
            self.consensus.propose(now, slot, None);
        }
    }

    fn build_payload(&mut self, now: Time, slot: &ProposalSlot) -> Option<(Payload, Arc<Batch>)> {
        self.mempool.set_chain(now, &slot.chain);
        let requests = self.mempool.select_requests(slot.timestamp_ms, self.get_batch_limit(now));
        if requests.is_empty() && self.intake.heartbeat_since_ms.is_none() {
            return None;
        }
        let mut batch = Batch { requests };
        let length = self.context.proof_system.choose_batch_length(&batch.collect_operations());
        let mut operation_count = 0;
        let fitting = batch.requests.iter().take_while(|signed| {
            operation_count += signed.request.operations.len();
            operation_count <= length
        });
        batch.requests.truncate(fitting.count().max(1));

        let view = get_view(now, &self.consensus, &self.peers);
        let (provers, primary_count) = self.finality.choose_provers(&view);
        let payload = Payload { batch_digest: batch.compute_digest(), provers, primary_count };
        Some((payload, Arc::new(batch)))
    }
}
