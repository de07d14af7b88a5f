//! The ordering state machine: its state, its outputs, and the handling of certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_types::{
    AnyVote, AvailablePeers, Ballot, Batch, Block, BlockId, ChainBlock, Collected, Committee,
    FinalityHeader, Proposal, QuorumCertificate, Recipients, Record, RecoveredState, Round,
    StoredBlock, Term, TermCertificate, Time, TimeoutCertificate, ValidatorIndex, ValidatorSigner,
    VerificationError, Verified, Vote,
};

use crate::fetch::Fetch;
use crate::follower::Follower;
use crate::leader::Leader;
use crate::rejoin::Rejoin;
use crate::safety::{Guarded, SafetyRules, find_committed_round};
use crate::term::TermState;
use crate::tree::BlockTree;
use crate::{Certificates, ConsensusMessage, ProposalMessage};

pub struct Consensus {
    pub(crate) committee: Committee,
    pub(crate) index: ValidatorIndex,
    /// Signs complaints only, which bind the signer to nothing.
    pub(crate) signer: Arc<dyn ValidatorSigner>,
    pub(crate) timeout_ms: u64,
    pub(crate) leader_order: Vec<ValidatorIndex>,
    pub(crate) safety: SafetyRules,
    pub(crate) tree: BlockTree,
    pub(crate) term: TermState,
    pub(crate) leader: Leader,
    pub(crate) follower: Follower,
    pub(crate) rejoin: Rejoin,
    pub(crate) fetch: Option<Fetch>,
    pub(crate) rng: StdRng,
    pub(crate) outputs: VecDeque<Output>,
}

#[derive(Debug)]
pub enum Output {
    Store(Record),
    Send {
        to: Recipients,
        message: ConsensusMessage,
    },
    /// Send once every earlier `Store` is durable, like the next two.
    SendDurable {
        to: Recipients,
        message: ConsensusMessage,
    },
    Vote {
        to: ValidatorIndex,
        vote: AnyVote,
    },
    Propose {
        message: ProposalMessage,
        batch: Option<Arc<Batch>>,
    },
    /// Check these votes off this thread, and return the valid ones to `handle_vote`.
    CheckVotes(Vec<Ballot<AnyVote>>),
    /// One validator signed two blocks for one round.
    Equivocation(Box<[Proposal; 2]>),
}

/// Something that no honest validator sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("invalid proposal: {0}")]
    Proposal(&'static str),
    #[error("the batch does not match the digest in its block")]
    BatchDigest,
}

impl Consensus {
    pub fn new(
        committee: Committee,
        index: ValidatorIndex,
        signer: Arc<dyn ValidatorSigner>,
        timeout_ms: u64,
        (root, recovered): (FinalityHeader, &RecoveredState),
        seed: u64,
        now: Time,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut consensus = Self {
            leader_order: committee.shuffle_validators("leader order"),
            safety: SafetyRules::new(&committee, signer.clone(), recovered.safety.clone()),
            tree: BlockTree::new(root, recovered.blocks.clone()),
            term: TermState::new(now, 0),
            leader: Leader::default(),
            follower: Follower::default(),
            rejoin: Rejoin::new(&committee, &mut rng),
            fetch: None,
            outputs: VecDeque::new(),
            committee,
            index,
            signer,
            timeout_ms,
            rng,
        };
        if recovered.safety.is_none() {
            consensus.store_safety_record();
        }
        consensus
    }

    /// An error means that `from` is faulty.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: ConsensusMessage,
    ) -> Result<(), Fault> {
        let ballot = |vote| Ballot { voter: from, vote, is_checked: false };
        match message {
            ConsensusMessage::Proposal(message) => {
                self.handle_proposal(now, from, message, None)?
            }
            ConsensusMessage::Sync(certificates) => self.absorb(now, from, certificates)?,
            ConsensusMessage::TimeoutRequest(certificates) => {
                self.handle_timeout_request(now, from, certificates)?;
            }
            ConsensusMessage::Timeout { vote, high_certificate } => {
                self.absorb_quorum(&high_certificate)?;
                self.handle_vote(now, ballot(AnyVote::Timeout(vote)));
            }
            ConsensusMessage::Complaint { vote, term_certificate } => {
                self.absorb_term(now, from, term_certificate)?;
                self.handle_vote(now, ballot(AnyVote::Complaint(vote)));
            }
            ConsensusMessage::BlockRequest(id) => {
                if let Some(stored) = self.tree.get_complete(id) {
                    self.send(from, ConsensusMessage::BlockResponse(stored.clone()));
                }
            }
            ConsensusMessage::BlockResponse(stored) => self.handle_block_response(&stored)?,
        }
        Ok(())
    }

    pub fn handle_vote(&mut self, now: Time, ballot: Ballot<AnyVote>) {
        match ballot.vote.clone() {
            AnyVote::Ordering(vote) => self.collect_vote(now, ballot.map(|_| vote)),
            AnyVote::Timeout(vote) => self.collect_timeout(ballot.map(|_| vote)),
            AnyVote::Complaint(vote) => self.collect_complaint(now, ballot.map(|_| vote)),
            AnyVote::Finality(_) => {}
        }
    }

    pub fn handle_finalized(&mut self, header: FinalityHeader) {
        self.tree.set_root(header);
    }

    pub fn handle_tick(&mut self, now: Time, peers: &AvailablePeers) {
        self.advance_rejoin();
        self.check_leader_presence(now, peers);
        self.advance_leader(now);
        self.fetch_missing_block(now, peers);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn get_round(&self) -> Round {
        self.safety.get_round()
    }

    pub fn get_term(&self) -> Term {
        self.safety.get_term()
    }

    /// The leader of the term `offset` after the current one.
    pub fn get_leader(&self, offset: u64) -> ValidatorIndex {
        self.get_term_leader(self.get_term() + offset)
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Block> {
        self.tree.get_block(id)
    }

    pub fn get_complete_block(&self, id: BlockId) -> Option<&Arc<StoredBlock>> {
        self.tree.get_complete(id)
    }

    pub fn get_certificates(&self) -> Certificates {
        let record = self.safety.record();
        let quorum = self.safety.high_certificate().clone();
        let timeout = record.high_timeout.clone().filter(|it| it.round > quorum.statement.round);
        Certificates { quorum, timeout, term: record.term_certificate.clone() }
    }

    /// The unfinalized blocks up to this validator's own last proposal, or else up to the one with
    /// its vote in the current round, or else up to the highest certified one. `None` while some
    /// are missing.
    pub fn get_chain(&self) -> Option<Vec<ChainBlock>> {
        let tip = self.get_last_proposed().or(self.follower.get_last_vote(self.get_round()));
        let own_chain = tip.and_then(|tip| self.tree.get_chain(tip.block_id, tip.round).ok());
        own_chain.or_else(|| self.tree.get_certified_chain(self.safety.high_certificate()).ok())
    }

    /// The blocks of `chain`, a result of `get_chain`, up to this round are committed: each of them
    /// is, or precedes, a block whose child of the very next round is certified.
    pub fn get_committed_round(&self, chain: &[ChainBlock]) -> Round {
        let high = &self.safety.high_certificate().statement;
        let tip = chain.iter().any(|block| block.id == high.block_id).then_some(high);
        // The parent of a block that is ahead of its round is not certified.
        let blocks = chain.iter().map(ChainBlock::block).filter(|it| it.round <= self.get_round());
        let certified = blocks.map(|block| &block.parent).chain(tip);
        certified.filter_map(find_committed_round).fold(self.tree.root().round, Round::max)
    }

    /// Adopts whichever of `certificates` are higher than this validator's.
    pub fn absorb(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        certificates: Certificates,
    ) -> Result<(), Fault> {
        self.absorb_term(now, from, certificates.term)?;
        self.absorb_quorum(&certificates.quorum)?;
        if let Some(timeout) = certificates.timeout.filter(|it| it.round >= self.get_round()) {
            self.observe_timeout(timeout.verify(&self.committee)?);
        }
        Ok(())
    }

    pub(crate) fn absorb_quorum(&mut self, certificate: &QuorumCertificate) -> Result<(), Fault> {
        if certificate.statement.round > self.safety.high_certificate().statement.round {
            self.observe_quorum(certificate.clone().verify(&self.committee)?);
        }
        Ok(())
    }

    pub(crate) fn absorb_term(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        certificate: Option<TermCertificate>,
    ) -> Result<(), Fault> {
        if let Some(certificate) = certificate.filter(|it| it.statement.term >= self.get_term()) {
            self.enter_term(now, certificate.verify(&self.committee)?);
            // A faulty relay may have told everyone but the new leader.
            if from != self.get_leader(0) {
                self.send(self.get_leader(0), ConsensusMessage::Sync(self.get_certificates()));
            }
        }
        Ok(())
    }

    pub(crate) fn observe_quorum(&mut self, certificate: Verified<QuorumCertificate>) {
        self.check_own_signature(certificate.statement.round, &certificate.signers);
        self.rejoin.record_witness(&certificate);
        self.safety.observe_quorum(certificate);
    }

    pub(crate) fn observe_timeout(&mut self, certificate: Verified<TimeoutCertificate>) {
        for (_, signers) in &certificate.groups {
            self.check_own_signature(certificate.round, signers);
        }
        self.safety.observe_timeout(certificate);
    }

    pub(crate) fn get_term_leader(&self, term: Term) -> ValidatorIndex {
        self.leader_order[(term.0 % self.leader_order.len() as u64) as usize]
    }

    /// Stores the blocks of `chain` that are not stored yet.
    pub fn store_chain(&mut self, chain: &[ChainBlock]) {
        for block in chain.iter().filter(|block| self.tree.mark_persisted(block.id)) {
            self.outputs.push_back(Output::Store(Record::Block(block.stored.clone())));
        }
    }

    pub(crate) fn store_safety_record(&mut self) {
        self.release(Guarded { record: self.safety.record().clone(), value: () });
    }

    /// Stores the record of `guarded`. The caller sends the value only as a durable output.
    pub(crate) fn release<T>(&mut self, guarded: Guarded<T>) -> T {
        self.outputs.push_back(Output::Store(Record::Safety(Box::new(guarded.record))));
        guarded.value
    }

    pub(crate) fn send(&mut self, to: impl Into<Recipients>, message: ConsensusMessage) {
        self.outputs.push_back(Output::Send { to: to.into(), message });
    }

    /// Returns the certificate in `collected`, and has suspect votes checked.
    pub(crate) fn take_certificate<C, T>(
        &mut self,
        collected: Collected<C, T>,
        wrap: fn(Vote<T>) -> AnyVote,
    ) -> Option<Verified<C>> {
        collected
            .into_certificate(wrap, |ballots| self.outputs.push_back(Output::CheckVotes(ballots)))
    }
}
