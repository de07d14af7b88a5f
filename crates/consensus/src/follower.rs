//! The voter's side of a term: check proposals, vote, and time out on request.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_NAMED_PROVERS, MAX_ROUNDS_AHEAD};
use silverbrook_types::{
    AnyVote, Batch, Block, BlockId, BlockStatement, ChainBlock, Height, Proposal, Round, Throttle,
    Time, TimeoutCertificate, ValidatorIndex, Verified, Vote,
};

use crate::safety::SafetyError;
use crate::{Certificates, Consensus, ConsensusMessage, Fault, Output, Phase, ProposalMessage};

/// Bounds the blocks that one leader can make validators store and then abandon.
const MAX_TIMEOUTS_PER_TERM: u32 = 8;

#[derive(Default)]
pub struct Follower {
    candidates: BTreeMap<Round, Candidate>,
    last_vote: Option<Vote<BlockStatement>>,
    vote_resend: Throttle,
    /// The round of the last timeout.
    timeout_round: Round,
    timeout_resend: Throttle,
}

/// A proposal of the current leader, which this validator has not voted for yet.
struct Candidate {
    id: BlockId,
    timeout: Option<Verified<TimeoutCertificate>>,
}

impl Follower {
    pub fn get_last_vote(&self, round: Round) -> Option<BlockStatement> {
        self.last_vote.as_ref().map(|vote| vote.statement).filter(|it| it.round == round)
    }

    pub fn get_candidate(&self, round: Round) -> Option<BlockId> {
        self.candidates.get(&round).map(|candidate| candidate.id)
    }

    pub fn set_candidate(
        &mut self,
        id: BlockId,
        round: Round,
        timeout: Option<Verified<TimeoutCertificate>>,
    ) {
        self.candidates.retain(|&other, _| other + MAX_ROUNDS_AHEAD >= round);
        self.candidates.insert(round, Candidate { id, timeout });
    }

    pub fn discard_candidates(&mut self) {
        self.candidates.clear();
    }
}

impl Consensus {
    /// Handles a proposal that `from` sent directly, or broadcast together with its `batch`.
    pub fn handle_proposal(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: ProposalMessage,
        batch: Option<Arc<Batch>>,
    ) -> Result<(), Fault> {
        let id = message.proposal.value.compute_id();
        let round = message.proposal.value.round;
        if message.proposal.signer != from {
            return Err(Fault::Proposal("the sender is not the signer"));
        }
        self.absorb_quorum(&message.quorum)?;
        let is_handled = self.tree.get_block(id).is_some()
            && (round < self.get_round() || self.follower.get_candidate(round) == Some(id));
        if let Some(vote) = self.follower.last_vote.clone().filter(|it| it.statement.block_id == id)
        {
            if self.follower.vote_resend.try_acquire(now, self.timeout_ms / 4) {
                self.outputs.push_back(Output::Vote { to: from, vote: AnyVote::Ordering(vote) });
            }
        } else if !is_handled && round > self.tree.root().round {
            self.accept_proposal(now, id, message)?;
        }
        match batch.map(|batch| self.tree.insert_batch(id, batch)) {
            Some(false) => Err(Fault::BatchDigest),
            _ => Ok(()),
        }
    }

    /// The chain that ends in the block awaiting this validator's vote, once that block is complete
    /// and passes every check except those on its requests. An error means a faulty leader.
    pub fn get_candidate_chain(&self, now: Time) -> Result<Option<Vec<ChainBlock>>, Fault> {
        let round = self.get_round();
        let Some(candidate) = self.follower.candidates.get(&round) else { return Ok(None) };
        let Ok(chain) = self.tree.get_chain(candidate.id, round) else { return Ok(None) };
        let Some((block, ancestors)) = chain.split_last() else { return Ok(None) };
        let block = block.block();
        self.check_extension(block, ancestors)?;
        match self.safety.check_vote(block, candidate.timeout.as_ref()) {
            // Without a timeout, the block was proposed ahead of a round that has timed out since.
            Err(SafetyError::UnsafeExtension(_)) if candidate.timeout.is_some() => {
                Err(Fault::Proposal("unjustified round"))
            }
            Err(_) => Ok(None),
            Ok(()) => {
                let is_timely =
                    block.timestamp_ms <= now.unix_ms.saturating_add(MAX_CLOCK_DRIFT_MS);
                Ok((is_timely && self.get_phase() == Phase::Active).then_some(chain))
            }
        }
    }

    /// Extends `chain`, a result of `get_chain`, by the complete blocks that await votes on top of it.
    pub fn append_candidates(&self, chain: &mut Vec<ChainBlock>) {
        for (_, &Candidate { id, .. }) in self.follower.candidates.range(self.get_round()..) {
            let Some(stored) = self.tree.get_complete(id) else { return };
            let block = &stored.proposal.value;
            let tip_id = chain.last().map_or(self.tree.root().block_id, |tip| tip.id);
            if block.parent.block_id != tip_id
                || self.tree.is_distant(block)
                || self.check_extension(block, chain).is_err()
            {
                return;
            }
            chain.push(ChainBlock { id, stored: stored.clone() });
        }
    }

    /// The timestamp of the block that awaits this validator's vote.
    pub fn get_candidate_timestamp_ms(&self) -> Option<u64> {
        let id = self.follower.get_candidate(self.get_round())?;
        self.tree.get_block(id).map(|block| block.timestamp_ms)
    }

    /// Votes for the candidate `id`, whose requests the caller has checked.
    pub fn vote(&mut self, now: Time, id: BlockId) {
        let round = self.get_round();
        let candidate = self.follower.candidates.remove(&round);
        let Some(candidate) = candidate.filter(|it| it.id == id) else { return };
        let Ok(chain) = self.tree.get_chain(id, round) else { return };
        let Some(block) = chain.last().map(ChainBlock::block) else { return };
        let Ok(guarded) = self.safety.sign_vote(block, candidate.timeout.as_ref()) else { return };
        self.store_chain(&chain);
        let vote = self.release(guarded);
        self.follower.last_vote = Some(vote.clone());
        self.follower.vote_resend = Throttle::after(now, self.timeout_ms / 4);
        self.term.failed_term_count = 0;
        let to = self.get_leader(0);
        self.outputs.push_back(Output::Vote { to, vote: AnyVote::Ordering(vote) });
    }

    /// Gives up on the candidate, which is invalid, and on those that extend it.
    pub fn reject_candidate(&mut self) {
        self.follower.discard_candidates();
    }

    /// The oldest block of `chain` whose batch is not committed.
    pub fn find_uncommitted_batch<'a>(&self, chain: &'a [ChainBlock]) -> Option<&'a ChainBlock> {
        let committed_round = self.get_committed_round(chain);
        chain.iter().find(|block| block.block().round > committed_round && block.batch().is_some())
    }

    /// The height and timestamp of the last block of `chain`.
    pub fn get_tip_position(&self, chain: &[ChainBlock]) -> (Height, u64) {
        let root = self.tree.root();
        let tip = chain.last().map(ChainBlock::block);
        tip.map_or((root.height, root.timestamp_ms), |tip| (tip.height, tip.timestamp_ms))
    }

    pub(crate) fn handle_timeout_request(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        certificates: Certificates,
    ) -> Result<(), Fault> {
        let round = certificates.get_round();
        self.absorb(now, from, certificates)?;
        let leader = self.get_leader(0);
        self.term.awaited_round.take_if(|_| from == leader);
        if from != leader || round != self.get_round() {
            self.send(from, ConsensusMessage::Sync(self.get_certificates()));
            return Ok(());
        }
        if round > self.follower.timeout_round {
            self.follower.timeout_resend = Throttle::default();
            self.term.timeout_count += 1;
        }
        self.follower.timeout_round = round;
        if self.get_phase() == Phase::Active
            && self.term.timeout_count <= MAX_TIMEOUTS_PER_TERM
            && self.follower.timeout_resend.try_acquire(now, self.timeout_ms / 8)
            && let Ok(guarded) = self.safety.sign_timeout()
        {
            let high_certificate = self.safety.high_certificate().clone();
            let message =
                ConsensusMessage::Timeout { vote: self.release(guarded), high_certificate };
            self.outputs.push_back(Output::SendDurable { to: from.into(), message });
        }
        Ok(())
    }

    /// Checks that the leader of its term signed `proposal`. Returns false, with evidence, if that
    /// leader signed another block for the round.
    pub(crate) fn check_authorship(&mut self, proposal: &Proposal) -> Result<bool, Fault> {
        if proposal.signer != self.get_term_leader(proposal.value.term) {
            return Err(Fault::Proposal("the signer does not lead the term"));
        }
        proposal.verify_signature(&self.committee)?;
        let Some(conflict) = self.tree.find_conflict(proposal) else { return Ok(true) };
        let proposals = Box::new([conflict.clone(), proposal.clone()]);
        self.outputs.push_back(Output::Equivocation(proposals));
        Ok(false)
    }

    fn accept_proposal(
        &mut self,
        now: Time,
        id: BlockId,
        message: ProposalMessage,
    ) -> Result<(), Fault> {
        let ProposalMessage { proposal, quorum, timeout, term } = message;
        let block = &proposal.value;
        self.absorb_term(now, proposal.signer, term)?;
        if block.term > self.get_term() {
            return Err(Fault::Proposal("unjustified term"));
        }
        if block.term < self.get_term() || !self.check_authorship(&proposal)? {
            return Ok(());
        }
        self.check_form(block)?;
        let is_justified = match &timeout {
            Some(timeout) => {
                timeout.round.next() == block.round && quorum.statement == block.parent
            }
            None => {
                block.parent.round.next() == block.round
                    && block.parent.round <= quorum.statement.round + MAX_ROUNDS_AHEAD
            }
        };
        if !is_justified {
            return Err(Fault::Proposal("unjustified round"));
        }
        let timeout = timeout.map(|timeout| timeout.verify(&self.committee)).transpose()?;
        if let Some(timeout) = &timeout {
            // The parent may be lower than the highest certified block, and so not verified yet.
            if quorum != *self.safety.high_certificate() {
                self.observe_quorum(quorum.verify(&self.committee)?);
            }
            self.observe_timeout(timeout.clone());
        }
        if block.round >= self.get_round() {
            self.follower.set_candidate(id, block.round, timeout);
        }
        self.tree.insert_proposal(id, proposal);
        Ok(())
    }

    fn check_form(&self, block: &Block) -> Result<(), Fault> {
        if block.parent.round >= block.round {
            return Err(Fault::Proposal("the parent is not from an earlier round"));
        }
        let has_valid_provers = block.payload.as_ref().is_none_or(|payload| {
            payload.provers.len() <= MAX_NAMED_PROVERS
                && (1..=payload.provers.len()).contains(&payload.primary_count.into())
                && payload.provers.iter().all(|prover| prover.as_usize() < self.committee.size())
        });
        has_valid_provers.then_some(()).ok_or(Fault::Proposal("invalid list of provers"))
    }

    fn check_extension(&self, block: &Block, ancestors: &[ChainBlock]) -> Result<(), Fault> {
        let (parent_height, parent_timestamp_ms) = self.get_tip_position(ancestors);
        let is_chain_committed = ancestors.last().map(ChainBlock::block).is_some_and(|parent| {
            parent.payload.is_none() && parent.parent.round.next() == parent.round
        });
        if block.height != parent_height + u64::from(block.payload.is_some()) {
            Err(Fault::Proposal("the height does not follow the parent's"))
        } else if block.timestamp_ms <= parent_timestamp_ms {
            Err(Fault::Proposal("the timestamp is not after the parent's"))
        } else if block.payload.is_none() && is_chain_committed {
            Err(Fault::Proposal("an empty block has nothing to commit"))
        } else {
            Ok(())
        }
    }
}
