//! Checks a batch that comes from outside: from a peer or from an archive.

use silverbrook_circuit2::history::is_entry_of;
use silverbrook_types::{EpochHistory, FinalizedBatch, Height, ReceiptTree};

use crate::{Result, StorageError, codec};

/// Decodes the compact encoding of the batch at `height`, and checks that a quorum certified exactly
/// these requests and outcomes for that height.
pub fn decode_certified_batch(
    epochs: &EpochHistory,
    height: Height,
    bytes: &[u8],
) -> Result<FinalizedBatch> {
    let reject = |reason: &str| StorageError::InvalidBatch { height, reason: reason.to_owned() };
    let finalized = codec::decode_batch(bytes).ok_or_else(|| reject("it does not decode"))?;
    let header = finalized.header();
    if header.height != height {
        return Err(reject(&format!("its certificate is for height {}", header.height)));
    }
    epochs
        .verify_certificate(finalized.certificate.clone())
        .map_err(|error| reject(&error.to_string()))?;
    if finalized.batch.compute_digest() != header.batch_digest {
        return Err(reject("its requests do not match the certified batch digest"));
    }
    let receipts = ReceiptTree::new(epochs.genesis_root(), &finalized.batch, &finalized.outcomes);
    if receipts.map(|receipts| receipts.root()) != Some(header.receipt_root) {
        return Err(reject("its outcomes do not match the certified receipt root"));
    }
    if !finalized.has_valid_checkpoint() {
        return Err(reject("its lane checkpoint does not match the certified header"));
    }
    if !is_entry_of(header, finalized.history.as_deref()) {
        return Err(reject("its history entry does not match the certified header"));
    }
    Ok(finalized)
}
