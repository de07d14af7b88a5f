//! The messages of the state-sync lane. A response names what it answers, so none needs an id.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_storage::{SnapshotChunk, StorageError};
use silverbrook_types::{FinalityCertificate, Height, ValidatorIndex};

/// A response with batches ends with the first batch that takes it past this size.
pub(super) const RESPONSE_BYTES: usize = 1 << 20;
pub(super) const MAX_RESPONSE_BATCHES: u64 = 64;
/// Bound on the encoding of a [`Message::Request`].
pub(super) const MAX_REQUEST_BYTES: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    Request(Request),
    Response(Response),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    Offer,
    Chunk { height: Height, index: u32 },
    Batches { first_height: Height, count: u64 },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Response {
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
    /// The peer lacks the data, or the requester is over its budget.
    Refusal(Request),
}

/// What a peer can sync another validator to. Every height in it comes with its certificate.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Offer {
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
pub(super) trait Transport {
    fn list_peers(&self) -> Vec<ValidatorIndex>;
    /// Delivery may fail.
    fn send_request(&self, peer: ValidatorIndex, request: Request);
    /// Returns `None` after `timeout`.
    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError>;
}

#[derive(Debug, thiserror::Error)]
pub(super) enum SyncError {
    #[error("the node is stopping")]
    Stopped,
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("no peer supplied {0}")]
    Unavailable(String),
    /// No lying peer can cause this, only more faulty validators than the ledger tolerates.
    #[error("certified history contradicts itself or the aggregate proof: {0}")]
    Contradiction(String),
}
