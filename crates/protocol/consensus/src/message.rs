//! Messages of the ordering protocol.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    Block, BlockStatement, Complaint, Proposal, QuorumCertificate, Round, Term, TermCertificate,
    TimeoutCertificate, TimeoutStatement, Vote, read_vector,
};

/// The most rounds that a leader runs at once, and that a voter keeps blocks of.
pub const MAX_RUNNING_ROUNDS: usize = 16;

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
    /// The leader repeats the pipelined blocks that its certificates do not cover (rule S8).
    PipelinedBlocks {
        #[borsh(deserialize_with = "deserialize_blocks")]
        blocks: Vec<Block>,
        certificates: Certificates,
    },
    /// The sender cannot vote for the leader's block, because it has signed in that round (rule L5).
    Excluded(Round),
    /// The sender recovers, and votes only once this round is certified (rule S5).
    RoundRequest(Round),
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

fn deserialize_blocks(reader: &mut impl io::Read) -> io::Result<Vec<Block>> {
    read_vector(reader, "number of pipelined blocks", MAX_RUNNING_ROUNDS)
}
