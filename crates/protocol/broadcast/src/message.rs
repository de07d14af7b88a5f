//! Wire formats.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::limits::{MAX_MESSAGE_BYTES, MAX_PROOF_BYTES};
use silverbrook_types::merkle::MerklePath;
use silverbrook_types::{Digest, Height, Signable, Signed, SignerSet, Term, ValidatorIndex};

/// What a payload is. The leader of `term` broadcasts at most one payload per topic.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Topic {
    pub term: Term,
    pub height: Height,
    pub kind: PayloadKind,
    /// A payload that is lost with low redundancy is sent again with full redundancy.
    pub redundancy: Redundancy,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Redundancy {
    /// A quarter of the relays may fail.
    Low,
    /// A third of all validators may fail.
    Full,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum PayloadKind {
    /// A `ChainBatch`.
    Batch,
    /// A `SignedProof`.
    Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BroadcastMessage {
    /// A whole payload from its origin, which the link authenticates.
    Direct {
        topic: Topic,
        payload: Vec<u8>,
    },
    Shard(Shard),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// Signed by the origin.
    pub header: Signed<ShardHeader>,
    /// `path.index` is the index of the shard, and of its relay in the header.
    pub path: MerklePath,
    pub data: Arc<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardHeader {
    pub topic: Topic,
    pub payload_length: u32,
    pub root: Digest,
    /// The validators to which the relays send, which include them.
    pub audience: SignerSet,
    /// One relay per shard, in increasing order.
    pub relays: Vec<ValidatorIndex>,
}

impl Signable for ShardHeader {
    const NAMESPACE: &'static str = "broadcast header";
}

impl Topic {
    /// Receivers refuse a longer payload and blame its origin.
    pub fn get_max_payload_bytes(self) -> usize {
        /// Room for a proof's statement, its signature and one outcome per operation.
        const PROOF_ENVELOPE_BYTES: usize = 256 << 10;
        match self.kind {
            PayloadKind::Batch => MAX_MESSAGE_BYTES,
            PayloadKind::Proof => MAX_PROOF_BYTES + PROOF_ENVELOPE_BYTES,
        }
    }
}

impl BroadcastMessage {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Direct { topic, .. } => *topic,
            Self::Shard(shard) => shard.header.value.topic,
        }
    }

    /// The claimed origin of a message received from `from`. It may lie outside the committee:
    /// [`Broadcaster::handle_message`](crate::Broadcaster::handle_message) checks it.
    pub fn origin(&self, from: ValidatorIndex) -> ValidatorIndex {
        match self {
            Self::Direct { .. } => from,
            Self::Shard(shard) => shard.header.signer,
        }
    }
}
