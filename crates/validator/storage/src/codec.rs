//! A finalized batch as the history stores it.

use std::sync::Arc;

use borsh::BorshDeserialize;
use silverbrook_types::compact::{self, ExtensionFormat, take_optional};
use silverbrook_types::{FinalityCertificate, FinalizedBatch, append_encoding, encode};

/// Returns `None` unless `finalized` has one outcome per operation.
pub(crate) fn encode_batch(finalized: &FinalizedBatch) -> Option<Vec<u8>> {
    let FinalizedBatch { certificate, batch, outcomes, checkpoint, history } = finalized;
    let mut output = encode(certificate);
    let timestamp_ms = certificate.statement.timestamp_ms;
    compact::encode_batch(&mut output, batch, timestamp_ms, outcomes, ExtensionFormat::Compact);
    checkpoint.iter().for_each(|checkpoint| append_encoding(&mut output, checkpoint));
    history.iter().for_each(|entry| append_encoding(&mut output, entry));
    (outcomes.len() == batch.count_operations()).then_some(output)
}

pub(crate) fn decode_batch(mut input: &[u8]) -> Option<FinalizedBatch> {
    let input = &mut input;
    let certificate = FinalityCertificate::deserialize(input).ok()?;
    let (batch, outcomes) = compact::decode_batch(input, certificate.statement.timestamp_ms)?;
    let batch = Arc::new(batch);
    let checkpoint = take_optional(input, certificate.statement.is_checkpoint()).ok()?;
    let history = take_optional(input, certificate.statement.history_root.is_some()).ok()?;
    input.is_empty().then_some(FinalizedBatch { certificate, batch, outcomes, checkpoint, history })
}

pub(crate) fn decode_certificate(mut input: &[u8]) -> Option<FinalityCertificate> {
    FinalityCertificate::deserialize(&mut input).ok()
}
