//! The messages of the state-sync lane. A response names what it answers, so none needs an id.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_storage::{ArchiveClaim, SnapshotChunk, StorageError};
use silverbrook_types::{FinalityCertificate, Height, SignedProof, ValidatorIndex};

/// A response with batches ends with the first batch that takes it past this size.
pub const RESPONSE_BYTES: usize = 1 << 20;
pub const MAX_RESPONSE_BATCHES: u64 = 64;
pub const MAX_INVENTORY_RANGES: usize = 64;
/// The responses that a [`Transport`] must be able to queue.
pub const RESPONSE_QUEUE_CAPACITY: usize = 32;
/// Bound on the encoding of a [`Message::Request`].
pub const MAX_REQUEST_BYTES: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    Response(Response),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Offer,
    Chunk { height: Height, index: u32 },
    Batches { first_height: Height, count: u64 },
    Inventory,
    Proof { height: Height },
    Quotas { height: Height },
    ArchiveClaim,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Offer(Box<Offer>),
    Chunk {
        height: Height,
        index: u32,
        chunk: SnapshotChunk,
    },
    /// At least one of the requested batches, from the first, each in storage's compact encoding.
    Batches {
        first_height: Height,
        batches: Vec<Vec<u8>>,
    },
    /// The peer lacks the data.
    Refusal(Request),
    Inventory(Inventory),
    Proof(Arc<SignedProof>),
    /// Those that the first seal above the requested height has replaced.
    Quotas(Vec<u32>),
    /// The link authenticates its sender.
    ArchiveClaim(ArchiveClaim),
}

/// A peer's unverified account of its history.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The height after the last that is pruned.
    pub first_unpruned: Height,
    /// The newest ranges that it can supply, in increasing order.
    pub stored: Vec<Range<Height>>,
}

/// What a peer can sync another validator to. Every height in it comes with its certificate.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The stored aggregate proof, from genesis to the height of `certificate`.
    pub aggregate: Vec<u8>,
    pub certificate: FinalityCertificate,
    /// The peer's newest snapshot at or below the aggregate. It may be the genesis certificate.
    pub snapshot: FinalityCertificate,
    /// The last height before the aggregate's deduplication window, which may be genesis, and the
    /// height after it.
    pub window_boundary: [FinalityCertificate; 2],
}

/// The requester's side of the lane.
pub trait Transport {
    /// The peers that are connected and not banned.
    fn list_peers(&self) -> Vec<ValidatorIndex>;
    /// Delivery may fail.
    fn send_request(&self, peer: ValidatorIndex, request: Request);
    /// `peer` has sent batches that do not verify.
    fn report_invalid(&self, _peer: ValidatorIndex) {}
    /// Returns `None` after `timeout`.
    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError>;
}

#[derive(Debug, thiserror::Error)]
pub enum SyncError {
    #[error("the node is stopping")]
    Stopped,
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Threads(silverbrook_runtime::NodeError),
    #[error("no peer supplied {0}")]
    Unavailable(String),
    #[error("no peer supplied the batch at height {0}")]
    MissingBatch(Height),
    #[error("other work has priority")]
    Interrupted,
    /// No lying peer can cause this, only more faulty validators than the ledger tolerates.
    #[error("certified history contradicts itself or the aggregate proof: {0}")]
    Contradiction(String),
}

impl Inventory {
    pub fn is_well_formed(&self) -> bool {
        let bounds = self.stored.iter().flat_map(|heights| [heights.start, heights.end]);
        self.stored.len() <= MAX_INVENTORY_RANGES && bounds.is_sorted()
    }

    pub fn contains(&self, height: Height) -> bool {
        self.stored.iter().any(|heights| heights.contains(&height))
    }
}
