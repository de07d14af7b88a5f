//! Checks a batch that comes from outside: from a peer or from an archive.

use silverbrook_circuit2::history::is_entry_of;
use silverbrook_types::{EpochHistory, FinalityCertificate, FinalizedBatch, Height, ReceiptTree};

use crate::{Result, StorageError, codec};

/// Decodes the compact encoding of the batch at `height`, and checks that a quorum certified exactly
/// these requests and outcomes for that height.
pub fn decode_certified_batch(
    epochs: &EpochHistory,
    height: Height,
    bytes: &[u8],
) -> Result<FinalizedBatch> {
    let finalized = decode_matching_batch(epochs, height, bytes)?;
    match epochs.verify_certificate(finalized.certificate.clone()) {
        Ok(_) => Ok(finalized),
        Err(error) => Err(StorageError::InvalidBatch { height, reason: error.to_string() }),
    }
}

/// Like [`decode_certified_batch`] for consecutive heights, and faster.
pub fn decode_certified_batches(
    epochs: &EpochHistory,
    first_height: Height,
    encodings: &[Vec<u8>],
) -> Result<Vec<FinalizedBatch>> {
    let decode = |(bytes, index): (&Vec<u8>, u64)| {
        decode_matching_batch(epochs, first_height + index, bytes)
    };
    let batches: Vec<_> = encodings.iter().zip(0..).map(decode).collect::<Result<_>>()?;
    // Only the certificates of the latest epoch are limited by no seal or restart.
    let latest = epochs.get_latest();
    let (current, others): (Vec<_>, Vec<_>) = (batches.iter().map(|it| &it.certificate))
        .partition(|certificate| certificate.statement.epoch == latest.epoch());
    (others.into_iter().try_for_each(|other| epochs.verify_certificate(other.clone()).map(drop)))
        .and_then(|()| FinalityCertificate::verify_all(&current, &latest.committee))
        .map_err(|error| StorageError::InvalidBatch {
            height: first_height,
            reason: format!("here or in the next {} heights: {error}", batches.len() - 1),
        })?;
    Ok(batches)
}

/// Checks the batch against its certificate, but not the certificate.
fn decode_matching_batch(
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
