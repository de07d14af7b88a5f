//! Extends a stopped validator's history with archived heights, so that a restart can keep them.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use silverbrook_executor::execute_batch;
use silverbrook_storage::{
    ArchiveReader, Options, Progress, Storage, StorageError, StoredLedger, list_archives,
};
use silverbrook_types::{BatchProof, Epoch, EpochHistory, Height, Record, Signed};

use super::rebuild_state;
use crate::proof_system::select_circuits;
use crate::read_store::check_root;
use crate::{NodeConfig, NodeError};

/// Executes, proves and stores each height of `archives` that continues the history in `data_dir`. A
/// repeat completes an interrupted call. `ledger` is any chain of the ledger. Returns the number of new
/// heights, and the last height.
pub fn prove_archived_heights(
    config: &NodeConfig,
    ledger: &EpochHistory,
    archives: &Path,
    progress: Progress,
) -> Result<(u64, Height), NodeError> {
    let epochs = ledger.copy_through(Epoch(0));
    let stored = StoredLedger::read(&config.data_dir, &epochs)?;
    let (mut state, mut parent) = rebuild_state(config, &epochs, &stored)?;
    let (base_height, mut stored_epoch) = (parent.height, epochs.get_latest().epoch());
    let files = list_archives(archives, &epochs)?;
    let circuits = select_circuits(&epochs)?;
    let check_continues = |first: Height, last: Height| match first <= last.next() {
        true => Ok(()),
        false => Err(StorageError::InvalidQuery(format!(
            "the history ends at height {last}, but the next archive starts at height {first}; add the \
             archives between them, or restore a later backup"
        ))),
    };
    // Wrong archives must not create `data_dir`, because a backup is restored only to an empty one.
    let Some((_, first)) = files.iter().find(|(_, heights)| heights.end > base_height.next())
    else {
        return Ok((0, base_height));
    };
    check_continues(first.start, base_height)?;
    let (storage, _) = Storage::open(&config.data_dir, ledger.genesis_root(), Options::default())?;
    for (path, heights) in files {
        if heights.end <= parent.height.next() {
            continue;
        }
        check_continues(heights.start, parent.height)?;
        let mut reader = ArchiveReader::open(&path, &epochs)?;
        reader.skip_below(parent.height.next())?;
        for finalized in reader {
            let batch = Arc::new(finalized?);
            let (header, height) = (*batch.header(), batch.header().height);
            if progress(height) == ControlFlow::Break(()) {
                return Err(StorageError::Interrupted.into());
            } else if header.parent != parent.compute_digest() {
                return Err(StorageError::OtherHistory { path }.into());
            }
            let (witness, _) = execute_batch(
                &mut state,
                epochs.genesis_root(),
                height,
                batch.batch.collect_input(),
            )
            .map_err(|error| NodeError::Proving { height, reason: error.to_string() })?;
            check_root(&state, &header)?;
            if witness.outcomes != batch.outcomes {
                let reason = "its certified outcomes differ from those of its execution".into();
                return Err(StorageError::InvalidBatch { height, reason }.into());
            }
            let proof = BatchProof {
                batch_id: header.batch_id,
                batch_digest: header.batch_digest,
                stark: circuits.get_circuit(height).prove_batch(&witness),
                transition: witness.transition,
                outcomes: witness.outcomes,
            };
            // No height holds the seal of a restart, so the chain must be stored before the next height.
            if header.epoch > stored_epoch {
                storage.write_epochs(&epochs.copy_through(header.epoch))?;
                stored_epoch = header.epoch;
            }
            let proof = Arc::new(Signed::without_signer(proof));
            storage.append(&[Record::Finalized { batch, proof }])?;
            parent = header;
        }
    }
    Ok((parent.height.0 - base_height.0, parent.height))
}
