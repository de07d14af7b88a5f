//! The block of format version 1, which voting logs and evidence files of release 1 contain.
//!
//! Such a block held at most one batch, so its id serves as a [`BatchId`], and its certificates are
//! valid certificates of today's ordering protocol.

use std::io::{Error, ErrorKind, Read, Result};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, BatchId, BlockStatement, ChainBatch, Digest, Height, Round, Signable, Signed, Term,
    ValidatorIndex,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub round: Round,
    pub term: Term,
    pub parent: BlockStatement,
    pub timestamp_ms: u64,
    /// The number of batches up to and including this block.
    pub height: Height,
    pub payload: Option<Payload>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload {
    pub batch_digest: Digest,
    pub provers: Vec<ValidatorIndex>,
    pub primary_count: u8,
}

impl Signable for Block {
    const NAMESPACE: &'static str = "proposal";
}

pub(crate) fn read_stored_block(reader: &mut impl Read) -> Result<ChainBatch> {
    let (signed, batch) = <(Box<Signed<Block>>, Option<Arc<Batch>>)>::deserialize_reader(reader)?;
    let (block, batch_digest) = (&signed.value, batch.as_deref().map(Batch::compute_digest));
    if block.payload.as_ref().map(|payload| payload.batch_digest) != batch_digest {
        return Err(Error::new(ErrorKind::InvalidData, "the batch does not match its block"));
    }
    Ok(ChainBatch {
        operation_count: batch.as_deref().map_or(0, Batch::count_operations),
        id: BatchId(Digest::compute("block", block).0),
        height: block.height,
        parent: block.parent.tip,
        round: block.round,
        timestamp_ms: block.timestamp_ms,
        batch_digest: batch_digest.unwrap_or_default(),
        batch: batch.unwrap_or_default(),
        version_1_block: Some(signed),
    })
}
