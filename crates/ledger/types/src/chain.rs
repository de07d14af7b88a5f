//! The hash chain of batches that blocks order, and the events by which a replica's parts follow it.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::define_bytes;

use crate::compact::ExtensionFormat;
use crate::limits::{MAX_HEIGHT, MAX_ROUND};
use crate::{
    Batch, BatchProof, Digest, Epoch, FinalityHeader, FinalizedBatch, Height, Round, Signed,
    compact, version_1,
};

/// Starts an encoded [`ChainBatch`]. A stored block of version 1 starts with its round instead.
const ENCODING_MARKER: [u8; 8] = [u8::MAX; 8];
/// Replaces it if the batch has a round, which then follows.
const ROUND_MARKER: [u8; 8] = (u64::MAX - 1).to_le_bytes();

define_bytes!(
    /// Identifies a batch together with all of its ancestors. Genesis has the genesis root.
    BatchId[32]
);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchRef {
    pub height: Height,
    pub id: BatchId,
}

/// A batch at its position in the chain. Its id and digest are computed, and never decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainBatch {
    pub id: BatchId,
    pub height: Height,
    pub parent: BatchId,
    /// The round in which its leader means to propose it. Only that round's certificate permits an
    /// early finality vote (rule F2). With 0, as in format 2, none does.
    pub round: Round,
    /// Unix time. Strictly greater than the parent's.
    pub timestamp_ms: u64,
    pub batch_digest: Digest,
    pub operation_count: usize,
    pub batch: Arc<Batch>,
    /// The block from which the other fields derive, if release 1 ordered this batch.
    pub(crate) version_1_block: Option<Box<Signed<version_1::Block>>>,
}

/// A change of the unfinalized chain that a validator follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainEvent {
    /// The child of the last batch. Its requests have a provable form, and no other check yet.
    Appended(Arc<ChainBatch>),
    /// The lowest appended batch that was not valid yet meets rule O2. No state on which the validity
    /// of another batch depends may follow a batch before this event.
    Validated(Arc<ChainBatch>),
    /// That batch conflicts with one of its ancestors instead.
    Rejected(BatchRef),
    /// The batches above this height have left the chain. None of them was committed.
    Reverted(Height),
    /// The batches up to this height will be finalized.
    Committed(Height),
    /// The next height. If the chain is not empty, this is its first batch.
    Finalized(Arc<FinalizedBatch>),
}

impl ChainBatch {
    /// A batch of round 0.
    pub fn new(parent: BatchRef, timestamp_ms: u64, batch: Arc<Batch>) -> Self {
        Self::with_round(parent, Round(0), timestamp_ms, batch)
    }

    pub fn with_round(
        parent: BatchRef,
        round: Round,
        timestamp_ms: u64,
        batch: Arc<Batch>,
    ) -> Self {
        let (height, batch_digest) = (parent.height.next(), batch.compute_digest());
        let digest = match round {
            Round(0) => Digest::compute("chain batch", &(parent, timestamp_ms, batch_digest)),
            _ => Digest::compute("chain batch", &(parent, timestamp_ms, batch_digest, round)),
        };
        let (id, parent) = (BatchId(digest.0), parent.id);
        Self {
            id,
            height,
            parent,
            round,
            timestamp_ms,
            batch_digest,
            operation_count: batch.count_operations(),
            batch,
            version_1_block: None,
        }
    }

    pub fn get_ref(&self) -> BatchRef {
        BatchRef { height: self.height, id: self.id }
    }

    pub fn version_1_block(&self) -> Option<&version_1::Block> {
        self.version_1_block.as_ref().map(|signed| &signed.value)
    }

    /// Whether this is a version 1 block without a batch. It links its parent to its child, and has
    /// its parent's height.
    pub fn is_placeholder(&self) -> bool {
        self.version_1_block().is_some_and(|block| block.payload.is_none())
    }

    /// Whether this may descend from the batch of height `finalized_height`.
    pub fn is_above(&self, finalized_height: Height) -> bool {
        self.height + u64::from(self.is_placeholder()) > finalized_height
    }
}

impl BatchProof {
    pub fn get_batch_ref(&self) -> BatchRef {
        BatchRef { height: self.transition.height, id: self.batch_id }
    }
}

impl FinalityHeader {
    /// Whether this is the last height of `epoch`.
    pub fn is_seal_of(&self, epoch: Epoch) -> bool {
        self.is_seal && self.epoch == epoch
    }

    pub fn get_batch_ref(&self) -> BatchRef {
        BatchRef { height: self.height, id: self.batch_id }
    }
}

impl BorshSerialize for ChainBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let parent = BatchRef { height: self.height.previous(), id: self.parent };
        match &self.version_1_block {
            None => {
                let requests = encode_requests(&self.batch, self.round, self.timestamp_ms);
                match self.round {
                    Round(0) => ENCODING_MARKER.serialize(writer)?,
                    round => (ROUND_MARKER, round).serialize(writer)?,
                }
                (parent, self.timestamp_ms, requests).serialize(writer)
            }
            Some(block) => {
                (block, (!self.is_placeholder()).then_some(&self.batch)).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for ChainBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 8]>::deserialize_reader(reader)?;
        let round = match prefix {
            ENCODING_MARKER => Round(0),
            ROUND_MARKER => read_round(reader)?,
            _ => return version_1::read_stored_block(&mut prefix.as_slice().chain(reader)),
        };
        let (parent, timestamp_ms, requests) =
            <(BatchRef, u64, Vec<u8>)>::deserialize_reader(reader)?;
        if parent.height.0 >= MAX_HEIGHT {
            let message = format!("height {} exceeds the limit of {MAX_HEIGHT}", parent.height);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let batch = compact::decode_batch(&mut &requests[..], timestamp_ms).map(|(batch, _)| batch);
        let batch = batch.filter(|batch| encode_requests(batch, round, timestamp_ms) == requests);
        let message = "the requests of a batch are not in their canonical encoding";
        let batch = batch.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))?;
        Ok(Self::with_round(parent, round, timestamp_ms, Arc::new(batch)))
    }
}

fn read_round(reader: &mut impl Read) -> io::Result<Round> {
    match u64::deserialize_reader(reader)? {
        round @ 1..MAX_ROUND => Ok(Round(round)),
        round => {
            let message =
                format!("the round of a batch is {round}, expected 1 to {}", MAX_ROUND - 1);
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
    }
}

fn encode_requests(batch: &Batch, round: Round, timestamp_ms: u64) -> Vec<u8> {
    let mut output = Vec::new();
    let format = if round == Round(0) { ExtensionFormat::Borsh } else { ExtensionFormat::Compact };
    compact::encode_batch(&mut output, batch, timestamp_ms, &[], format);
    output
}
