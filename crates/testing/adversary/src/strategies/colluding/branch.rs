//! A colluding leader that certifies one branch of its own batches, and then resigns.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use silverbrook_consensus::{Certificates, ConsensusMessage, ProposalMessage};
use silverbrook_replica::Message;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    Batch, Block, BlockStatement, ChainBatch, Complaint, MemberIndex, Operation, Request,
    RequestId, RequestKey, Term, ValidatorIndex, Vote, VoteCollector,
};

use crate::Coalition;
use crate::attacker::Attacker;

/// Rule V4.
const MAX_UNFINISHED_ASSIGNMENTS: usize = 3;

pub struct BranchLeader {
    coalition: Coalition,
    peers: Vec<ValidatorIndex>,
    /// The last certificates that the replica announced in a `Sync`.
    certificates: Option<Certificates>,
    batches: Vec<Arc<ChainBatch>>,
    /// The term and the monotonic time of the proposal.
    proposal: Option<(Term, u64)>,
    votes: VoteCollector<BlockStatement>,
    /// The number of batches that each peer was assigned.
    assigned_counts: BTreeMap<ValidatorIndex, usize>,
    has_resigned: bool,
}

impl BranchLeader {
    pub fn new(attacker: &Attacker, coalition: Coalition) -> Self {
        let validators = attacker.context.committee.validators();
        Self {
            coalition,
            peers: validators.filter(|&peer| peer != attacker.context.index).collect(),
            certificates: None,
            batches: Vec::new(),
            proposal: None,
            votes: VoteCollector::default(),
            assigned_counts: BTreeMap::new(),
            has_resigned: false,
        }
    }

    /// Whether the replica is kept from requests, so that its chain becomes idle.
    pub fn is_draining(&self, attacker: &Attacker) -> bool {
        self.coalition.parameters.branch_batch_count > 0 && attacker.is_leader()
    }

    /// From the proposal on, the replica neither sends nor receives a message.
    pub fn has_proposed(&self) -> bool {
        self.proposal.is_some()
    }

    pub fn record_sent_message(&mut self, message: &Message) {
        if let Message::Consensus(ConsensusMessage::Sync(certificates)) = message {
            self.certificates = Some(certificates.clone());
        }
    }

    pub fn handle_message(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: Message,
    ) {
        match message {
            Message::Consensus(ConsensusMessage::Vote(vote)) => self.add_vote(attacker, from, vote),
            Message::Proof(_) => self.assign_next_batch(attacker, from),
            _ => {}
        }
    }

    pub fn handle_tick(&mut self, attacker: &mut Attacker) {
        match self.proposal {
            None if self.is_draining(attacker) => self.try_propose_branch(attacker),
            Some((term, proposed_ms)) if !self.has_resigned => {
                let delay_ms = self.coalition.parameters.branch_resignation_ms;
                self.has_resigned = attacker.now.since(proposed_ms) >= delay_ms;
                let vote = attacker.sign_vote(Complaint::new(term, attacker.now.unix_ms));
                let resignation = ConsensusMessage::Complaint { vote, term_certificate: None };
                let message = match self.has_resigned {
                    true => Message::Consensus(resignation),
                    false => Message::Keepalive,
                };
                attacker.send(self.peers.clone(), message);
            }
            _ => {}
        }
    }

    fn try_propose_branch(&mut self, attacker: &mut Attacker) {
        let (Some(root), Some(certificates)) =
            (attacker.last_batch.clone(), self.certificates.clone())
        else {
            return;
        };
        let parent = certificates.quorum.statement;
        if attacker.status.finalized_height != root.height || parent.parent_tip != root.id {
            return;
        }
        let parameters = self.coalition.parameters;
        let mut tip = root;
        for remaining_count in (0..parameters.branch_batch_count).rev() {
            let is_full = remaining_count < parameters.branch_full_batch_count;
            let batch = if is_full { self.create_full_batch(attacker) } else { Batch::default() };
            tip = Arc::new(ChainBatch::new(tip.get_ref(), tip.timestamp_ms + 1, Arc::new(batch)));
            self.batches.push(tip.clone());
        }
        let mut recipients = self.peers.clone();
        if parameters.branch_reaches_only_quorum > 0 {
            recipients.sort_by_key(|&peer| !self.coalition.validators.contains(peer));
            recipients.truncate(attacker.context.committee.quorum() - 1);
        }
        self.batches.iter().for_each(|batch| attacker.send_batch(recipients.clone(), batch));
        let term = attacker.status.term;
        let block = Block { round: parent.round.next(), term, parent, tip: tip.id };
        let message = ProposalMessage { proposal: attacker.sign_value(block), certificates };
        attacker.send(recipients, Message::Consensus(ConsensusMessage::Proposal(message)));
        self.proposal = Some((term, attacker.now.monotonic_ms));
        let own_vote = attacker.sign_vote(block.get_statement());
        self.add_vote(attacker, attacker.context.index, own_vote);
        for peer in self.peers.repeat(MAX_UNFINISHED_ASSIGNMENTS) {
            self.assign_next_batch(attacker, peer);
        }
    }

    fn add_vote(
        &mut self,
        attacker: &mut Attacker,
        voter: ValidatorIndex,
        vote: Vote<BlockStatement>,
    ) {
        if self.batches.last().is_none_or(|tip| tip.id != vote.statement.tip) {
            return;
        }
        if let Some(set) = self.votes.add_vote(&attacker.context.committee, voter, vote)
            && let Ok(quorum) = set.aggregate(&attacker.context.committee).result
        {
            let certificates =
                Certificates { quorum: quorum.into_inner(), timeout: None, term: None };
            attacker
                .send(self.peers.clone(), Message::Consensus(ConsensusMessage::Sync(certificates)));
        }
    }

    fn assign_next_batch(&mut self, attacker: &mut Attacker, prover: ValidatorIndex) {
        let assigned_count = self.assigned_counts.entry(prover).or_default();
        if self.coalition.parameters.assigns_all_validators > 0
            && !self.has_resigned
            && let Some(batch) = self.batches.get(*assigned_count).cloned()
        {
            *assigned_count += 1;
            attacker.send(vec![prover], Message::Assignment { term: attacker.status.term, batch });
        }
    }

    fn create_full_batch(&self, attacker: &mut Attacker) -> Batch {
        let create_request = |_| {
            let member = MemberIndex(attacker.context.index.0);
            let expiry_ms = attacker.now.unix_ms + 60_000;
            let key = RequestKey { member, id: RequestId::new(expiry_ms, attacker.rng.random()) };
            let operations = vec![Operation::OpenAccount; MAX_REQUEST_OPERATIONS];
            let request = Request::new(key, expiry_ms, operations);
            (self.coalition.sign_request)(request, attacker.context.committee.genesis_root())
        };
        let request_count = MAX_BATCH_OPERATIONS / MAX_REQUEST_OPERATIONS;
        Batch::new((0..request_count).map(create_request).collect())
    }
}
