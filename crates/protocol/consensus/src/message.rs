//! Messages of the ordering protocol.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    BlockStatement, Complaint, Proposal, QuorumCertificate, Round, Term, TermCertificate,
    TimeoutCertificate, TimeoutStatement, Vote,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Proposal(ProposalMessage),
    Vote(Vote<BlockStatement>),
    Sync(Certificates),
    /// The leader asks for timeouts in the round that follows its certificates.
    TimeoutRequest(Certificates),
    Timeout {
        vote: Vote<TimeoutStatement>,
        high_certificate: QuorumCertificate,
    },
    Complaint {
        vote: Vote<Complaint>,
        term_certificate: Option<TermCertificate>,
    },
    /// A leader's complaint about its own term, which the sender has verified.
    Resignation(Vote<Complaint>),
}

/// A proposal with the certificates that justify its round and term.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalMessage {
    pub proposal: Proposal,
    /// Its `quorum` certifies the parent.
    pub certificates: Certificates,
}

/// A validator's highest certificates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificates {
    pub quorum: QuorumCertificate,
    pub timeout: Option<TimeoutCertificate>,
    pub term: Option<TermCertificate>,
}

/// The answer to a starting validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinReport {
    pub record_state: RecordState,
    pub certificates: Certificates,
    /// The newest certificate that carries the starting validator's own vote.
    pub witness: Option<QuorumCertificate>,
}

impl Certificates {
    /// The term that these certificates start.
    pub fn get_term(&self) -> Term {
        self.term.as_ref().map_or(Term(0), |certificate| certificate.statement.term.next())
    }

    /// The round that these certificates start.
    pub fn get_round(&self) -> Round {
        let timeout_round = self.timeout.as_ref().map_or(Round(0), |timeout| timeout.round);
        self.quorum.statement.round.max(timeout_round).next()
    }
}

/// What a reporter knows of its own votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordState {
    Intact,
    Recovering,
    /// Intact since the restart of the ledger, but it may have forgotten a height before that.
    IntactSinceRestart,
}
