//! The leader's side of a term: collect timeouts, propose, and collect votes.

use std::sync::Arc;

use silverbrook_types::{
    AnyVote, Ballot, Batch, Block, BlockStatement, ChainBlock, Height, Payload, Recipients, Round,
    Throttle, Time, TimeoutCertificate, TimeoutStatement, Verified, Vote, VoteCollector,
};

use crate::{Consensus, ConsensusMessage, Output, Phase, ProposalMessage};

#[derive(Default)]
pub struct Leader {
    /// The round to which `stage` refers.
    round: Round,
    stage: Stage,
    /// The timeout certificate that this leader formed for the previous round.
    timeout: Option<Verified<TimeoutCertificate>>,
    resend: Throttle,
    last_round_duration_ms: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    Inactive,
    /// Validators may have voted in this round, so it has to time out.
    CollectingTimeouts(VoteCollector<TimeoutStatement>),
    /// This leader ended the previous round, so nobody has voted in this one.
    Ready {
        is_announced: bool,
    },
    CollectingVotes(Box<Outstanding>),
}

struct Outstanding {
    message: ProposalMessage,
    statement: BlockStatement,
    votes: VoteCollector<BlockStatement>,
    start_ms: u64,
}

/// What the leader may propose now.
pub struct ProposalSlot {
    /// The unfinalized ancestors of the new block.
    pub chain: Vec<ChainBlock>,
    pub parent_height: Height,
    pub timestamp_ms: u64,
    /// Whether an ancestor's batch needs a further round to commit.
    pub needs_commit: bool,
    pub last_round_duration_ms: u64,
}

impl Consensus {
    pub fn is_leader(&self) -> bool {
        self.get_leader(0) == self.index && self.get_phase() == Phase::Active
    }

    pub fn get_proposal_slot(&self, now: Time) -> Option<ProposalSlot> {
        if !matches!(self.leader.stage, Stage::Ready { .. }) || !self.is_leading_round() {
            return None;
        }
        let chain = self.tree.get_certified_chain(self.safety.high_certificate()).ok()?;
        let (parent_height, parent_timestamp_ms) = self.get_tip_position(&chain);
        Some(ProposalSlot {
            parent_height,
            timestamp_ms: now.unix_ms.max(parent_timestamp_ms.saturating_add(1)),
            needs_commit: self.find_uncommitted_batch(&chain).is_some(),
            last_round_duration_ms: self.leader.last_round_duration_ms,
            chain,
        })
    }

    /// Proposes a block in `slot`, and votes for it. The caller has checked the batch.
    pub fn propose(
        &mut self,
        now: Time,
        slot: &ProposalSlot,
        payload: Option<(Payload, Arc<Batch>)>,
    ) {
        let (payload, batch) = payload.unzip();
        let block = Block {
            round: self.get_round(),
            term: self.get_term(),
            parent: self.safety.high_certificate().clone(),
            timestamp_ms: slot.timestamp_ms,
            height: slot.parent_height + u64::from(payload.is_some()),
            payload,
        };
        let statement = block.compute_statement();
        let Ok(guarded) = self.safety.sign_proposal(block, self.index) else {
            self.leader.stage = Stage::Inactive;
            return;
        };
        let proposal = self.release(guarded);
        self.tree.insert_proposal(statement.block_id, proposal.clone());
        if let Some(batch) = &batch {
            self.tree.insert_batch(statement.block_id, batch.clone());
        }
        let timeout = self.leader.timeout.take();
        let message = ProposalMessage {
            proposal,
            timeout: timeout.as_deref().cloned(),
            term: self.safety.record().term_certificate.clone(),
        };
        self.outputs.push_back(Output::Propose { message: message.clone(), batch });
        self.leader.resend = Throttle::after(now, self.timeout_ms / 2);
        self.leader.stage = Stage::CollectingVotes(Box::new(Outstanding {
            message,
            statement,
            votes: VoteCollector::default(),
            start_ms: now.monotonic_ms,
        }));
        self.follower.set_candidate(statement.block_id, statement.round, timeout);
        self.vote(now, statement.block_id);
    }

    /// Sends the last certificate to everyone, because no proposal follows that would carry it.
    pub fn announce_certificate(&mut self) {
        if let Stage::Ready { is_announced: is_announced @ false } = &mut self.leader.stage {
            *is_announced = true;
            self.send(Recipients::Peers, ConsensusMessage::Sync(self.get_certificates()));
        }
    }

    pub(crate) fn advance_leader(&mut self, now: Time) {
        if !self.is_leader() {
            return;
        }
        if self.leader.round != self.get_round() || matches!(self.leader.stage, Stage::Inactive) {
            let stage = Stage::CollectingTimeouts(VoteCollector::default());
            self.leader = Leader { round: self.get_round(), stage, ..Leader::default() };
        }
        if matches!(self.leader.stage, Stage::Ready { .. })
            || !self.leader.resend.try_acquire(now, self.timeout_ms / 2)
        {
            return;
        }
        if let Stage::CollectingVotes(outstanding) = &self.leader.stage {
            let message = ConsensusMessage::Proposal(outstanding.message.clone());
            self.outputs.push_back(Output::SendDurable { to: Recipients::Peers, message });
        } else {
            let everyone = Recipients::Listed(self.committee.validators().collect());
            self.send(everyone, ConsensusMessage::TimeoutRequest(self.get_certificates()));
        }
    }

    pub(crate) fn collect_vote(&mut self, now: Time, ballot: Ballot<Vote<BlockStatement>>) {
        let Stage::CollectingVotes(outstanding) = &mut self.leader.stage else { return };
        if ballot.vote.statement != outstanding.statement {
            return;
        }
        let duration_ms = now.since(outstanding.start_ms);
        let collected = outstanding.votes.add_vote(&self.committee, ballot);
        if let Some(certificate) = self.take_certificate(collected, AnyVote::Ordering) {
            self.observe_quorum(certificate);
            self.leader.last_round_duration_ms = duration_ms;
            self.finish_round();
        }
    }

    pub(crate) fn collect_timeout(&mut self, ballot: Ballot<Vote<TimeoutStatement>>) {
        let TimeoutStatement { round, high_round } = ballot.vote.statement;
        // A timeout that reports an unproven block would oblige the leader to extend it.
        let is_proven = high_round <= self.safety.high_certificate().statement.round;
        if !is_proven || round != self.leader.round || !self.is_leading_round() {
            return;
        }
        let Stage::CollectingTimeouts(timeouts) = &mut self.leader.stage else { return };
        let collected = timeouts.add_timeout(&self.committee, ballot);
        if let Some(certificate) = self.take_certificate(collected, AnyVote::Timeout) {
            self.leader.timeout = Some(certificate.clone());
            self.observe_timeout(certificate);
            self.finish_round();
        }
    }

    fn finish_round(&mut self) {
        self.leader.round = self.leader.round.next();
        self.leader.stage = Stage::Ready { is_announced: false };
    }

    fn is_leading_round(&self) -> bool {
        self.is_leader() && self.leader.round == self.get_round()
    }
}
