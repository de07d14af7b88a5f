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
    /// A `SignedProof` that its prover broadcasts under a [`Delegation`].
    DelegatedProof,
}

/// The leader of `term` lets `prover` broadcast one proof of `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub term: Term,
    pub height: Height,
    pub prover: ValidatorIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "most messages are shards; boxing would allocate")]
pub enum BroadcastMessage {
    /// A whole payload from its origin, which the link authenticates.
    Direct {
        topic: Topic,
        payload: Vec<u8>,
    },
    Shard(Shard),
    /// Like `Direct`, from the prover of `delegation`.
    Delegated {
        delegation: Signed<Delegation>,
        payload: Vec<u8>,
    },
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
    /// One relay per shard, in increasing order.
    pub relays: Vec<ValidatorIndex>,
    /// The validators that get each shard through a second relay.
    pub audiences: Vec<Audience>,
    /// Present if the origin does not own the topic.
    pub delegation: Option<Signed<Delegation>>,
}

/// Validators with relays of their own, usually those of one site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audience {
    pub members: SignerSet,
    /// One relay per shard, in increasing order.
    pub relays: Vec<ValidatorIndex>,
}

impl Shard {
    pub(crate) fn is_relayed_by(&self, validator: ValidatorIndex) -> bool {
        let mut relay_lists = self.header.value.iterate_relay_lists();
        relay_lists.any(|relays| relays.get(self.path.index as usize) == Some(&validator))
    }

    /// The only validator from which `receiver` may get this shard. `None` if the header lacks its relay.
    pub(crate) fn find_sender(&self, receiver: ValidatorIndex) -> Option<ValidatorIndex> {
        let (header, index) = (&self.header.value, self.path.index as usize);
        let first_relay = *header.relays.get(index)?;
        match header.audiences.iter().find(|audience| audience.members.contains(receiver)) {
            _ if receiver == first_relay => Some(self.header.signer),
            Some(audience) if *audience.relays.get(index)? != receiver => {
                Some(audience.relays[index])
            }
            _ => Some(first_relay),
        }
    }
}

impl ShardHeader {
    /// The first relays, and then those of each audience.
    pub(crate) fn iterate_relay_lists(&self) -> impl Iterator<Item = &Vec<ValidatorIndex>> {
        std::iter::once(&self.relays).chain(self.audiences.iter().map(|audience| &audience.relays))
    }
}

impl Signable for ShardHeader {
    const NAMESPACE: &'static str = "broadcast header";
}

impl Signable for Delegation {
    const NAMESPACE: &'static str = "broadcast delegation";
}

impl Delegation {
    /// All delegations of one height share it, so a validator takes one proof from them.
    pub fn get_topic(self) -> Topic {
        let (kind, redundancy) = (PayloadKind::DelegatedProof, Redundancy::Low);
        Topic { term: self.term, height: self.height, kind, redundancy }
    }
}

impl PayloadKind {
    pub fn is_proof(self) -> bool {
        matches!(self, Self::Proof | Self::DelegatedProof)
    }
}

impl Topic {
    /// Receivers refuse a longer payload and blame its origin.
    pub fn get_max_payload_bytes(self) -> usize {
        /// Room for a proof's statement, its signature and one outcome per operation.
        const PROOF_ENVELOPE_BYTES: usize = 256 << 10;
        match self.kind {
            PayloadKind::Batch => MAX_MESSAGE_BYTES,
            PayloadKind::Proof | PayloadKind::DelegatedProof => {
                MAX_PROOF_BYTES + PROOF_ENVELOPE_BYTES
            }
        }
    }
}

impl BroadcastMessage {
    pub fn topic(&self) -> Topic {
        match self {
            Self::Direct { topic, .. } => *topic,
            Self::Shard(shard) => shard.header.value.topic,
            Self::Delegated { delegation, .. } => delegation.value.get_topic(),
        }
    }

    /// The claimed origin of a message received from `from`. It may lie outside the committee:
    /// [`Broadcaster::handle_message`](crate::Broadcaster::handle_message) checks it.
    pub fn origin(&self, from: ValidatorIndex) -> ValidatorIndex {
        match self {
            Self::Direct { .. } | Self::Delegated { .. } => from,
            Self::Shard(shard) => shard.header.signer,
        }
    }

    /// The claimed owner of the topic: the signer of the delegation, or else the origin.
    pub fn get_owner(&self, from: ValidatorIndex) -> ValidatorIndex {
        let delegation = match self {
            Self::Direct { .. } => None,
            Self::Shard(shard) => shard.header.value.delegation.as_ref(),
            Self::Delegated { delegation, .. } => Some(delegation),
        };
        delegation.map_or(self.origin(from), |delegation| delegation.signer)
    }
}
