//! Everything that replicas send to each other.

use std::num::NonZeroU32;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_broadcast::{BroadcastMessage, Delegation};
use silverbrook_consensus::{Certificates, ConsensusMessage, RejoinReport};
use silverbrook_finality::HistoryResponse;
use silverbrook_mempool::ReportId;
use silverbrook_types::{
    ApprovedChange, BatchId, BatchRef, ChainBatch, FinalityCertificate, FinalityHeader, Height,
    Signed, SignedProof, SignedRequest, SignerSet, Term, ValidatorIndex, Vote,
    deserialize_requests,
};

use crate::{CollectorPlan, Evidence, Profile, SiteLabel, VoteSums};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a message is moved once; boxing would allocate")]
pub enum Message {
    Consensus(ConsensusMessage),
    FinalityVote(Vote<FinalityHeader>),
    FinalityCertificate(FinalityCertificate),
    /// A batch of the leader, or a proof of the leader or of its prover.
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
    /// Too few shards of a broadcast have arrived.
    LossReport,
    Pull(Item),
    /// The answer to a `Pull`: a batch and its ancestors, newest first.
    Batches(Vec<Arc<ChainBatch>>),
    /// The answer to a `Pull` or an `Assignment`.
    Proof(Arc<SignedProof>),
    /// Requests for the leader.
    Forward(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// Requests for the leader, which a collector of the sender's part is to merge with others.
    PartForward(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// Those of a whole part, from its collector.
    MergedForward(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// The sender's window is full, and its member has more requests.
    CreditRequest,
    /// The leader's answer, if it has room: the cost by which that window may exceed the initial one.
    Credit(u32),
    /// Requests that are overdue at the sender. Each receiver watches them.
    Report(#[borsh(deserialize_with = "deserialize_requests")] Vec<SignedRequest>),
    /// Reports that the sender watches, and that the leader may lack.
    Notice(Vec<ReportId>),
    /// The answer to a `Pull`.
    WatchedReport {
        reporter: ValidatorIndex,
        #[borsh(deserialize_with = "deserialize_requests")]
        requests: Vec<SignedRequest>,
    },
    /// The leader names the validators to which votes go.
    Collectors(CollectorPlan),
    VoteSums(VoteSums),
    /// The sender's collectors send it no certificates.
    Unserved,
    /// For the leader to seal.
    Change(Arc<ApprovedChange>),
    /// Asks for an empty batch on an idle chain.
    HeartbeatRequest,
    /// The leader is waiting for a proof.
    Keepalive,
    /// The sender cannot vote before it has caught up, and is making progress (rule L1).
    CatchingUp,
    /// Periodic gossip, which repairs any lost certificate.
    Status {
        status: Box<PeerStatus>,
        kind: StatusKind,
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
    /// The sender holds evidence against the leader of this term.
    EvidenceAnnouncement(Term),
    /// The answer to a `Pull`.
    Evidence(Arc<Evidence>),
    /// Like `Assignment`, for a prover that gets the batch by its broadcast.
    BackupAssignment {
        term: Term,
        batch: BatchRef,
    },
    /// Precedes an `Assignment` whose prover is to broadcast the proof, with none of `spared` as a relay.
    Delegation {
        delegation: Signed<Delegation>,
        spared: SignerSet,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub certificates: Certificates,
    pub highest_finality: FinalityCertificate,
    /// The sender needs no finality certificate up to this height.
    pub contiguous_height: Height,
    pub proved_height: Height,
    pub profile: Profile,
    /// The lowest label that the sender has drawn or heard from a nearby peer (rule B1).
    pub site: SiteLabel,
    /// The longest recent time for which the sender did not run, or waited for its disk (rule L1).
    pub response_delay_ms: u32,
    /// The usual time that the sender takes to check a proof (rule O6).
    pub check_delay_ms: Option<NonZeroU32>,
    /// Whether the sender has just had a timely answer to a probe (rule L6).
    pub has_timely_probe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StatusKind {
    /// Asks for a `Reply`.
    Probe,
    Reply,
    /// For a new link, or for the leader after a change of the profile.
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// The batch `tip`, and its ancestors above `base_height`.
    Batches {
        tip: BatchId,
        base_height: Height,
    },
    Proof(BatchId),
    Report(ReportId),
    /// Against the leader of this term.
    Evidence(Term),
}

impl Message {
    /// Whether the message is large, and so must not delay votes.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Broadcast(_)
                | Self::Assignment { .. }
                | Self::Batches(_)
                | Self::Proof(_)
                | Self::Forward(_)
                | Self::PartForward(_)
                | Self::MergedForward(_)
                | Self::Change(_)
                | Self::Report(_)
                | Self::WatchedReport { .. }
                | Self::History(_)
                | Self::Evidence(_)
        )
    }

    /// What the message counts for in a peer's budget (rule B4), and whether it comes with every height.
    pub(crate) fn compute_charge(&self) -> (usize, bool) {
        use ConsensusMessage::{Excluded, Proposal, Sync, Vote};
        const FREQUENT_BYTES: usize = 128;
        match self {
            Self::Consensus(Vote(_) | Proposal(_) | Sync(_) | Excluded(_))
            | Self::VoteSums(_)
            | Self::FinalityVote(_)
            | Self::FinalityCertificate(_) => (FREQUENT_BYTES, true),
            Self::PartForward(_) | Self::MergedForward(_) => {
                (borsh::object_length(self).unwrap_or(0), true)
            }
            _ => (borsh::object_length(self).unwrap_or(0), false),
        }
    }

    /// Whether a leader sends more of this kind than any other validator may (rule B4).
    pub(crate) fn is_part_of_leading(&self) -> bool {
        !self.is_bulk() || matches!(self, Self::Broadcast(_) | Self::Assignment { .. })
    }

    /// Whether the message is large, and sent only on request.
    pub(crate) fn is_response(&self) -> bool {
        matches!(self, Self::Proof(_) | Self::Batches(_) | Self::History(_) | Self::Evidence(_))
    }

    /// Whether a rule limits the requests or ids in the message, but not the number of such messages.
    pub(crate) fn is_request_traffic(&self) -> bool {
        matches!(self, Self::Forward(_) | Self::PartForward(_) | Self::Report(_) | Self::Notice(_))
    }

    pub fn is_vote(&self) -> bool {
        use ConsensusMessage::{Complaint, Timeout, Vote};
        matches!(
            self,
            Self::FinalityVote(_)
                | Self::VoteSums(_)
                | Self::Consensus(Vote(_) | Timeout { .. } | Complaint { .. })
        )
    }

    /// The kind, for metrics.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Consensus(ConsensusMessage::Vote(_)) => "ordering_vote",
            Self::Consensus(ConsensusMessage::Timeout { .. }) => "timeout",
            Self::Consensus(ConsensusMessage::Complaint { .. }) => "complaint",
            Self::Consensus(ConsensusMessage::Resignation(_)) => "resignation",
            Self::Consensus(
                ConsensusMessage::Proposal(_) | ConsensusMessage::PipelinedBlocks { .. },
            ) => "proposal",
            Self::Consensus(ConsensusMessage::Excluded(_) | ConsensusMessage::RoundRequest(_)) => {
                "round_request"
            }
            Self::Consensus(ConsensusMessage::Sync(_)) => "ordering_certificate",
            Self::Consensus(ConsensusMessage::TimeoutRequest(_)) => "timeout_request",
            Self::FinalityVote(_) => "finality_vote",
            Self::FinalityCertificate(_) => "finality_certificate",
            Self::Broadcast(message) if message.topic().kind.is_proof() => "proof_broadcast",
            Self::Broadcast(_) => "batch_broadcast",
            Self::Delegation { .. } => "delegation",
            Self::Assignment { .. } | Self::BackupAssignment { .. } => "assignment",
            Self::Pull(Item::Batches { .. }) => "block_request",
            Self::Pull(Item::Proof(_)) => "proof_request",
            Self::Pull(Item::Report(_)) => "report_request",
            Self::WatchedReport { .. } => "report_response",
            Self::Batches(_) => "block_response",
            Self::Proof(_) => "proof_response",
            Self::Withdrawal(_) => "withdrawal",
            Self::Completion(_) => "completion",
            Self::LossReport => "loss_report",
            Self::Forward(_) => "forward",
            Self::PartForward(_) => "part_forward",
            Self::MergedForward(_) => "merged_forward",
            Self::CreditRequest => "credit_request",
            Self::Credit(_) => "credit",
            Self::Report(_) => "overdue",
            Self::Notice(_) => "notice",
            Self::Collectors(_) => "collectors",
            Self::VoteSums(_) => "vote_sums",
            Self::Unserved => "unserved",
            Self::HeartbeatRequest => "heartbeat_request",
            Self::Change(_) => "change",
            Self::Keepalive => "keepalive",
            Self::CatchingUp => "catching_up",
            Self::Status { .. } => "status",
            Self::RejoinQuery { .. } => "rejoin_query",
            Self::RejoinReply { .. } => "rejoin_reply",
            Self::HistoryRequest(_) => "history_request",
            Self::History(_) => "history",
            Self::EvidenceAnnouncement(_) => "evidence_announcement",
            Self::Pull(Item::Evidence(_)) => "evidence_request",
            Self::Evidence(_) => "evidence_response",
        }
    }
}
