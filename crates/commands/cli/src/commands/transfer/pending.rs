//! The files in `pending/` of format version 2. Each holds the request of a command without a key
//! that never reported its result, and that the lane does not record.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use silverbrook_runs::{ClientLedger, Ledger, LedgerTime, SavedCall};
use silverbrook_types::{BinaryFormat, Call, Digest, SignedRequest};

use crate::error::InputContext;
use crate::files::read_file;
use crate::session::Session;

const FORMAT: BinaryFormat =
    BinaryFormat { name: "a pending command's file", magic: b"silverbrook pending\n" };

pub struct PendingFile(PathBuf);

impl PendingFile {
    /// A failure is only logged, because the exit code must report the payment.
    pub fn remove(self) {
        if let Err(error) = std::fs::remove_file(&self.0) {
            tracing::error!("cannot remove {}: {error}", self.0.display());
        }
    }
}

/// Resolves the requests that equal `call`, and returns the first that was applied.
pub async fn find_paid_command(
    session: &Session,
    ledger: &ClientLedger,
    call: &Call,
    timeout: Duration,
) -> anyhow::Result<Option<(PendingFile, SavedCall)>> {
    let (client, directory) =
        (ledger.client(), session.state_directory.profile_directory.join("pending"));
    if !directory.exists() {
        return Ok(None);
    }
    // Only a request with a text reference listed its call.
    let calls = Vec::from_iter((!call.references.is_empty()).then_some(call));
    let contents = (client.committee().genesis_root(), ledger.member(), &call.operations, calls);
    let prefix = Digest::compute("pending command", &contents).to_string();
    for entry in directory.read_dir().with_input_context(directory.display())? {
        let entry = entry?;
        if !entry.file_name().to_string_lossy().starts_with(&prefix) {
            continue;
        }
        let path = entry.path();
        let signed: SignedRequest =
            FORMAT.decode_file(&read_file(&path)?).with_input_context(path.display())?;
        // A damaged request would be proved absent, and then paid again.
        let signed =
            client.epochs().verify_past_request(signed).with_input_context(path.display())?;
        let receipt = client.resolve_request(signed.into(), timeout).await.with_context(|| {
            format!(
                "an equal command may have executed. If its history is pruned, check an archive \
                 and delete {}",
                path.display()
            )
        })?;
        let saved = receipt.map(|receipt| SavedCall {
            time: LedgerTime {
                height: receipt.header().height,
                timestamp_ms: receipt.header().timestamp_ms,
            },
            first_index: receipt.first_index(),
            request_id: receipt.request().key.id,
            outcomes: receipt.outcomes().to_vec(),
        });
        match saved.filter(SavedCall::is_applied) {
            Some(saved) => return Ok(Some((PendingFile(path), saved))),
            None => PendingFile(path).remove(),
        }
    }
    Ok(None)
}
