//! Messages of the ordering protocol. Votes travel as `AnyVote`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    BlockId, Complaint, Proposal, QuorumCertificate, Round, StoredBlock, TermCertificate,
    TimeoutCertificate, TimeoutStatement, Vote,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a message is moved once; boxing would allocate")]
pub enum ConsensusMessage {
    Proposal(ProposalMessage),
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
    BlockRequest(BlockId),
    BlockResponse(Arc<StoredBlock>),
}

/// A proposal with the certificates that justify its round and term.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalMessage {
    pub proposal: Proposal,
    /// Certifies the parent, or an earlier ancestor if the block is proposed ahead of its round.
    pub quorum: QuorumCertificate,
    /// Present if the parent is not from the previous round.
    pub timeout: Option<TimeoutCertificate>,
    pub term: Option<TermCertificate>,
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
    pub is_recovering: bool,
    pub certificates: Certificates,
    /// The newest certificate that carries the starting validator's own vote.
    pub witness: Option<QuorumCertificate>,
}

impl Certificates {
    /// The round that these certificates start.
    pub fn get_round(&self) -> Round {
        let timeout_round = self.timeout.as_ref().map_or(Round(0), |timeout| timeout.round);
        self.quorum.statement.round.max(timeout_round).next()
    }
}
