//! Everything that replicas send to each other.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_consensus::{Certificates, ConsensusMessage, RejoinReport};
use silverbrook_finality::{FinalityMessage, HistoryResponse};
use silverbrook_types::{
    AnyVote, FinalityCertificate, Height, SignedRequest, deserialize_requests,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Vote(AnyVote),
    Consensus(ConsensusMessage),
    Finality(FinalityMessage),
    Broadcast(BroadcastMessage),
    /// Requests for the leader.
    Forward(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// A request that the leader has not ordered in time. Each receiver watches for it too.
    Overdue(SignedRequest),
    /// Asks for an empty batch on an idle chain.
    HeartbeatRequest,
    /// Periodic gossip, which repairs any lost certificate.
    Status {
        certificates: Certificates,
        finalized: FinalityCertificate,
        is_reply: bool,
    },
    RejoinQuery {
        nonce: u64,
    },
    RejoinReply {
        nonce: u64,
        report: Box<RejoinReport>,
        finalized: FinalityCertificate,
    },
    HistoryRequest(Height),
    History(HistoryResponse),
}

impl Message {
    /// Whether the message is large, and so must not delay votes.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Broadcast(_)
                | Self::Forward(_)
                | Self::Overdue(_)
                | Self::History(_)
                | Self::Consensus(ConsensusMessage::BlockResponse(_))
                | Self::Finality(FinalityMessage::ProofResponse(_))
        )
    }

    /// The kind, for metrics.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Vote(AnyVote::Ordering(_)) => "ordering_vote",
            Self::Vote(AnyVote::Finality(_)) => "finality_vote",
            Self::Vote(AnyVote::Timeout(_)) | Self::Consensus(ConsensusMessage::Timeout { .. }) => {
                "timeout"
            }
            Self::Vote(AnyVote::Complaint(_))
            | Self::Consensus(ConsensusMessage::Complaint { .. }) => "complaint",
            Self::Consensus(ConsensusMessage::Proposal(_)) => "proposal",
            Self::Consensus(ConsensusMessage::Sync(_)) => "ordering_certificate",
            Self::Consensus(ConsensusMessage::TimeoutRequest(_)) => "timeout_request",
            Self::Consensus(ConsensusMessage::BlockRequest(_)) => "block_request",
            Self::Consensus(ConsensusMessage::BlockResponse(_)) => "block_response",
            Self::Finality(FinalityMessage::Certificate(_)) => "finality_certificate",
            Self::Finality(FinalityMessage::CertificateRequest(_)) => "certificate_request",
            Self::Finality(FinalityMessage::ProofRequest(_)) => "proof_request",
            Self::Finality(FinalityMessage::ProofResponse(_)) => "proof_response",
            Self::Broadcast(message) => match message.topic() {
                Topic::Batch(_) => "batch_broadcast",
                Topic::Proof(..) => "proof_broadcast",
            },
            Self::Forward(_) => "forward",
            Self::Overdue(_) => "overdue",
            Self::HeartbeatRequest => "heartbeat_request",
            Self::Status { .. } => "status",
            Self::RejoinQuery { .. } => "rejoin_query",
            Self::RejoinReply { .. } => "rejoin_reply",
            Self::HistoryRequest(_) => "history_request",
            Self::History(_) => "history",
        }
    }
}
