//! Everything that replicas send to each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_broadcast::{BroadcastMessage, PayloadKind};
use silverbrook_consensus::{Certificates, ConsensusMessage, RejoinReport};
use silverbrook_finality::HistoryResponse;
use silverbrook_types::{
    BatchId, ChainBatch, FinalityCertificate, FinalityHeader, Height, SignedProof, SignedRequest,
    Term, Vote, deserialize_requests,
};

use crate::{Item, Profile};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a message is moved once; boxing would allocate")]
pub enum Message {
    Consensus(ConsensusMessage),
    FinalityVote(Vote<FinalityHeader>),
    FinalityCertificate(FinalityCertificate),
    /// A batch or a proof of the leader.
    Broadcast(BroadcastMessage),
    /// The leader of `term` asks for a proof of `batch`.
    Assignment {
        term: Term,
        batch: Arc<ChainBatch>,
    },
    /// The leader has a proof of this assignment's batch, and needs only to know when this one is done.
    Withdrawal(BatchId),
    /// The answer to a withdrawn assignment.
    Completion(BatchId),
    /// Too few shards of a broadcast of the leader have arrived.
    LossReport,
    Pull(Item),
    /// The answer to a `Pull`.
    Batch(Arc<ChainBatch>),
    /// The answer to a `Pull` or an `Assignment`.
    Proof(Arc<SignedProof>),
    /// Requests for the leader.
    Forward(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// A request that the leader has not ordered in time. Each receiver watches it too.
    Overdue {
        request: SignedRequest,
        is_sample: bool,
    },
    /// Asks for an empty batch on an idle chain.
    HeartbeatRequest,
    /// The leader is waiting for a proof.
    Keepalive,
    /// Periodic gossip, which repairs any lost certificate.
    Status {
        status: Box<PeerStatus>,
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

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub certificates: Certificates,
    pub highest_finality: FinalityCertificate,
    pub finalized_height: Height,
    pub profile: Profile,
}

impl Message {
    /// Whether the message is large, and so must not delay votes.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Broadcast(_)
                | Self::Assignment { .. }
                | Self::Batch(_)
                | Self::Proof(_)
                | Self::Forward(_)
                | Self::Overdue { .. }
                | Self::History(_)
        )
    }

    pub fn is_vote(&self) -> bool {
        use ConsensusMessage::{Complaint, Timeout, Vote};
        matches!(
            self,
            Self::FinalityVote(_) | Self::Consensus(Vote(_) | Timeout { .. } | Complaint { .. })
        )
    }

    /// The kind, for metrics.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Consensus(ConsensusMessage::Vote(_)) => "ordering_vote",
            Self::Consensus(ConsensusMessage::Timeout { .. }) => "timeout",
            Self::Consensus(ConsensusMessage::Complaint { .. }) => "complaint",
            Self::Consensus(ConsensusMessage::Proposal(_)) => "proposal",
            Self::Consensus(ConsensusMessage::Sync(_)) => "ordering_certificate",
            Self::Consensus(ConsensusMessage::TimeoutRequest(_)) => "timeout_request",
            Self::FinalityVote(_) => "finality_vote",
            Self::FinalityCertificate(_) => "finality_certificate",
            Self::Broadcast(message) => match message.topic().kind {
                PayloadKind::Batch => "batch_broadcast",
                PayloadKind::Proof => "proof_broadcast",
            },
            Self::Assignment { .. } => "assignment",
            Self::Pull(Item::Batch(_)) => "block_request",
            Self::Pull(Item::Proof(_)) => "proof_request",
            Self::Batch(_) => "block_response",
            Self::Proof(_) => "proof_response",
            Self::Withdrawal(_) => "withdrawal",
            Self::Completion(_) => "completion",
            Self::LossReport => "loss_report",
            Self::Forward(_) => "forward",
            Self::Overdue { .. } => "overdue",
            Self::HeartbeatRequest => "heartbeat_request",
            Self::Keepalive => "keepalive",
            Self::Status { .. } => "status",
            Self::RejoinQuery { .. } => "rejoin_query",
            Self::RejoinReply { .. } => "rejoin_reply",
            Self::HistoryRequest(_) => "history_request",
            Self::History(_) => "history",
        }
    }
}
