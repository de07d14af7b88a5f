//! The leader's side of a term: collect timeouts, propose, and collect votes.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_types::limits::MAX_ROUNDS_AHEAD;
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
    /// Whether the others have been sent the certificate that started `round`.
    is_announced: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Inactive,
    /// Validators may have voted in this round, so it has to time out.
    CollectingTimeouts(VoteCollector<TimeoutStatement>),
    /// This leader ended the previous round, so the others vote only for its proposals. These are
    /// the uncertified ones, of consecutive rounds from the current one.
    Proposing(VecDeque<Outstanding>),
}

struct Outstanding {
    message: ProposalMessage,
    statement: BlockStatement,
    votes: VoteCollector<BlockStatement>,
    /// When the block could first get votes.
    start_ms: u64,
}

/// What the leader may propose now.
pub struct ProposalSlot {
    /// The unfinalized ancestors of the new block.
    pub chain: Vec<ChainBlock>,
    pub timestamp_ms: u64,
    /// Whether an ancestor's batch needs a further round to commit, and no round is running.
    pub needs_commit: bool,
    pub last_round_duration_ms: u64,
    /// The number of uncertified blocks before the new one.
    pub ahead_count: u64,
    round: Round,
    parent: BlockStatement,
    parent_height: Height,
}

impl Consensus {
    pub fn is_leader(&self) -> bool {
        self.get_leader(0) == self.index && self.get_phase() == Phase::Active
    }

    pub fn get_proposal_slot(&self, now: Time) -> Option<ProposalSlot> {
        let outstanding = self.get_outstanding()?;
        let ahead_count = outstanding.len() as u64;
        // A block ahead is justified by a quorum certificate, so none follows a timeout.
        let follows_timeout = outstanding.front().is_some_and(|it| it.message.timeout.is_some());
        if ahead_count > MAX_ROUNDS_AHEAD || follows_timeout {
            return None;
        }
        let parent = self.get_last_proposed().unwrap_or(self.safety.high_certificate().statement);
        let chain = self.tree.get_chain(parent.block_id, parent.round).ok()?;
        let (parent_height, parent_timestamp_ms) = self.get_tip_position(&chain);
        Some(ProposalSlot {
            ahead_count,
            round: self.get_round() + ahead_count,
            parent,
            parent_height,
            timestamp_ms: now.unix_ms.max(parent_timestamp_ms.saturating_add(1)),
            needs_commit: ahead_count == 0 && self.find_uncommitted_batch(&chain).is_some(),
            last_round_duration_ms: self.leader.last_round_duration_ms,
            chain,
        })
    }

    /// Proposes a block in `slot`, and votes for it once its round starts. The caller has checked
    /// the batch.
    pub fn propose(
        &mut self,
        now: Time,
        slot: &ProposalSlot,
        payload: Option<(Payload, Arc<Batch>)>,
    ) {
        let (payload, batch) = payload.unzip();
        let block = Block {
            round: slot.round,
            term: self.get_term(),
            parent: slot.parent,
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
        let message = ProposalMessage {
            proposal,
            quorum: self.safety.high_certificate().clone(),
            timeout: self.leader.timeout.as_deref().cloned(),
            term: self.safety.record().term_certificate.clone(),
        };
        self.outputs.push_back(Output::Propose { message: message.clone(), batch });
        self.leader.is_announced = true;
        let (votes, start_ms) = (VoteCollector::default(), now.monotonic_ms);
        if let Stage::Proposing(outstanding) = &mut self.leader.stage {
            outstanding.push_back(Outstanding { message, statement, votes, start_ms });
        }
        if slot.round == self.get_round() {
            self.start_voting(now);
        } else if let Some(chain) = self.get_chain() {
            self.store_chain(&chain);
        }
    }

    /// Sends the last certificate to everyone, unless a proposal has carried it.
    pub fn announce_certificate(&mut self) {
        if self.get_outstanding().is_some() && !self.leader.is_announced {
            self.leader.is_announced = true;
            self.send(Recipients::Peers, ConsensusMessage::Sync(self.get_certificates()));
        }
    }

    /// The newest uncertified block of this leader.
    pub(crate) fn get_last_proposed(&self) -> Option<BlockStatement> {
        Some(self.get_outstanding()?.back()?.statement)
    }

    pub(crate) fn advance_leader(&mut self, now: Time) {
        if !self.is_leader() {
            return;
        }
        if self.leader.round != self.get_round() || matches!(self.leader.stage, Stage::Inactive) {
            let stage = Stage::CollectingTimeouts(VoteCollector::default());
            self.leader = Leader { round: self.get_round(), stage, ..Leader::default() };
        }
        let is_idle = self.get_outstanding().is_some_and(VecDeque::is_empty);
        if is_idle || !self.leader.resend.try_acquire(now, self.timeout_ms / 2) {
            return;
        }
        if let Some(current) = self.get_outstanding().and_then(VecDeque::front) {
            let message = ConsensusMessage::Proposal(current.message.clone());
            self.outputs.push_back(Output::SendDurable { to: Recipients::Peers, message });
        } else {
            let everyone = Recipients::Listed(self.committee.validators().collect());
            self.send(everyone, ConsensusMessage::TimeoutRequest(self.get_certificates()));
        }
    }

    pub(crate) fn collect_vote(&mut self, now: Time, ballot: Ballot<Vote<BlockStatement>>) {
        let Stage::Proposing(outstanding) = &mut self.leader.stage else { return };
        let is_current = |it: &&mut Outstanding| it.statement == ballot.vote.statement;
        let Some(current) = outstanding.front_mut().filter(is_current) else { return };
        let duration_ms = now.since(current.start_ms);
        let collected = current.votes.add_vote(&self.committee, ballot);
        if let Some(certificate) = self.take_certificate(collected, AnyVote::Ordering) {
            self.observe_quorum(certificate);
            self.leader.last_round_duration_ms = duration_ms;
            self.finish_round();
            if self.get_last_proposed().is_some() {
                self.announce_certificate();
                self.start_voting(now);
            }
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

    /// Starts the wait for votes on the proposal of the current round, and casts the leader's own.
    fn start_voting(&mut self, now: Time) {
        let Stage::Proposing(outstanding) = &mut self.leader.stage else { return };
        let Some(current) = outstanding.front_mut() else { return };
        current.start_ms = now.monotonic_ms;
        current.message.quorum = self.safety.high_certificate().clone();
        let BlockStatement { block_id, round, .. } = current.statement;
        self.leader.resend = Throttle::after(now, self.timeout_ms / 2);
        self.follower.set_candidate(block_id, round, self.leader.timeout.take());
        self.vote(now, block_id);
    }

    fn finish_round(&mut self) {
        self.leader.round = self.leader.round.next();
        self.leader.is_announced = false;
        match &mut self.leader.stage {
            Stage::Proposing(outstanding) => drop(outstanding.pop_front()),
            stage => *stage = Stage::Proposing(VecDeque::new()),
        }
    }

    /// `None` unless this validator may propose in the current round or has done so.
    fn get_outstanding(&self) -> Option<&VecDeque<Outstanding>> {
        let Stage::Proposing(outstanding) = &self.leader.stage else { return None };
        self.is_leading_round().then_some(outstanding)
    }

    fn is_leading_round(&self) -> bool {
        self.is_leader() && self.leader.round == self.get_round()
    }
}
