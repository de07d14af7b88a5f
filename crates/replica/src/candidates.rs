//! The leader's blocks that await a vote: checks their requests, votes, and starts their proofs.

use std::collections::BTreeMap;

use silverbrook_consensus::Fault;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{BatchError, Block, BlockId, ChainBlock, Round, Time};

use crate::job::Task;
use crate::{Output, Replica};

#[derive(Default)]
pub struct Candidates {
    checks: BTreeMap<BlockId, BatchCheck>,
    /// The round of the last block that the prover was told to execute.
    executed_round: Round,
}

#[derive(Debug, thiserror::Error)]
pub enum CandidateError {
    #[error(transparent)]
    Block(#[from] Fault),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("the batch repeats an ordered request")]
    Duplicate,
}

struct BatchCheck {
    round: Round,
    /// `None` while the signatures are being checked.
    verdict: Option<Result<(), BatchError>>,
}

impl Candidates {
    pub fn set_verdict(&mut self, block_id: BlockId, result: Result<(), BatchError>) {
        if let Some(check) = self.checks.get_mut(&block_id) {
            check.verdict = Some(result);
        }
    }
}

impl Replica {
    /// An error means that the leader proposed an invalid block.
    pub(crate) fn consider_candidate(&mut self, now: Time) -> Result<(), CandidateError> {
        // The vote waits until this validator's clock is near the timestamp, which delays the chain.
        if self.consensus.get_candidate_timestamp_ms() > Some(now.unix_ms + MAX_CLOCK_DRIFT_MS) {
            self.complain(now, "it postdated a block");
        }
        let chain = self.consensus.get_candidate_chain(now)?;
        let Some((candidate, ancestors)) = chain.as_deref().and_then(<[_]>::split_last) else {
            return Ok(());
        };
        let timestamp_ms = candidate.block().timestamp_ms;
        if let Some(batch) = candidate.batch() {
            let Some(verdict) = self.check_batch(candidate) else { return Ok(()) };
            verdict?;
            self.mempool.set_chain(now, ancestors);
            if self.mempool.has_duplicate(batch, timestamp_ms) {
                return Err(CandidateError::Duplicate);
            }
        }
        if timestamp_ms + MAX_CLOCK_DRIFT_MS + self.config.leader_timeout_ms < now.unix_ms {
            self.complain(now, "it backdated a block");
        }
        self.consensus.vote(now, candidate.id);
        Ok(())
    }

    /// Provers start on a batch as soon as it has a provable form: they need wait neither for its
    /// signatures nor for its round.
    pub(crate) fn follow_candidates(
        &mut self,
        now: Time,
        mut chain: Vec<ChainBlock>,
        committed_round: Round,
    ) {
        let (round, voted_count) = (self.consensus.get_round(), chain.len());
        self.candidates.checks.retain(|_, check| check.round >= round);
        self.consensus.append_candidates(&mut chain);
        let mut candidates = chain[voted_count..].iter();
        if let Some(index) = candidates.position(|it| matches!(self.check_batch(it), Some(Err(_))))
        {
            chain.truncate(voted_count + index);
        }
        for block in chain.iter().filter(|it| it.batch().is_some()) {
            if block.block().round > self.candidates.executed_round {
                self.candidates.executed_round = block.block().round;
                self.outbox.push(Output::ExecuteAhead(block.stored.clone()));
            }
        }
        self.finality.set_chain(now, &chain, committed_round);
    }

    /// The verdict on the requests of `candidate`, or `None` while a job checks their signatures.
    fn check_batch(&mut self, candidate: &ChainBlock) -> Option<Result<(), BatchError>> {
        let Some(batch) = candidate.batch() else { return Some(Ok(())) };
        if let Some(check) = self.candidates.checks.get(&candidate.id) {
            return check.verdict.clone();
        }
        let (block_id, &Block { round, timestamp_ms, .. }) = (candidate.id, candidate.block());
        let verdict = batch.check_form(&self.context.committee).err().map(Err);
        if verdict.is_none() {
            self.start_job(Task::Batch { block_id, timestamp_ms, batch: batch.clone() });
        }
        self.candidates.checks.insert(block_id, BatchCheck { round, verdict: verdict.clone() });
        verdict
    }
}
