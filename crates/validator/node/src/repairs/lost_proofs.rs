//! Proves finalized heights again whose proofs are on no validator, as after a restart from a backup
//! that lacks them. The aggregate cannot pass such a height, and no peer can finalize it.

use std::ops::Range;
use std::time::Duration;

use silverbrook_executor::execute_batch;
use silverbrook_state::State;
use silverbrook_storage::Snapshot;
use silverbrook_types::{BatchProof, Height, Signed};

use super::Handles;
use crate::NodeError;
use crate::memory::retain_memory;
use crate::read_store::{CertifiedState, check_root};
use crate::supervisor::Priority;

/// Peers get at least this long to supply a proof, or an aggregate that covers it.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until the node stops, unless it only votes. A failure does not stop the validator.
pub(super) fn replace_lost_proofs(handles: &Handles) {
    let mut previous_start = None;
    while !handles.supervisor.is_stopping() && handles.config.threads.get_prover_count() > 0 {
        let missing = handles.storage.list_missing_proofs().into_iter().next();
        let start = missing.as_ref().map(|heights| heights.start);
        if std::mem::replace(&mut previous_start, start) == start
            && let Some(heights) = missing
            && let Err(error) = prove_heights(handles, heights)
        {
            tracing::warn!(%error, "cannot replace a lost proof yet");
        }
        handles.supervisor.get_stop_receiver().recv_timeout(CHECK_INTERVAL).ok();
    }
}

/// Ends early at a height whose proof is no longer missing.
fn prove_heights(handles: &Handles, heights: Range<Height>) -> Result<(), NodeError> {
    let Handles { config, identity, storage, supervisor, .. } = handles;
    let base_height = storage.list_snapshots()?.into_iter().rfind(|&height| height < heights.start);
    let snapshot = storage.read_snapshot(base_height.unwrap_or_default())?;
    let previous_height = heights.start.previous();
    let mut state = match snapshot {
        // The batch at `height` may be lost too. The loop checks the root of the next height.
        Some(Snapshot { height, accounts, quotas, .. }) if height == previous_height => {
            State::new(accounts, quotas)
                .map_err(|error| NodeError::State { height, reason: error.to_string() })?
        }
        snapshot => {
            CertifiedState::restore(
                &config.get_genesis_files(),
                &identity.epochs,
                storage,
                snapshot,
                previous_height,
            )?
            .state
        }
    };
    let thread_count = config.threads.get_prover_count();
    let pool = supervisor.build_pool("proof_repair", Priority::Aggregating, thread_count)?;
    let is_due = |height: &Height| {
        !supervisor.is_stopping()
            && storage.list_missing_proofs().iter().any(|missing| missing.contains(height))
    };
    for height in (heights.start.0..heights.end.0).map(Height).take_while(is_due) {
        let finalized = storage.read_batch(height)?;
        let (header, input) = (finalized.header(), finalized.batch.collect_input());
        let (witness, _) = execute_batch(&mut state, identity.epochs.genesis_root(), height, input)
            .map_err(|error| NodeError::Proving { height, reason: error.to_string() })?;
        check_root(&state, header)?;
        retain_memory();
        let proof = BatchProof {
            batch_id: header.batch_id,
            batch_digest: header.batch_digest,
            stark: pool.install(|| identity.circuits.get_circuit(height).prove_batch(&witness)),
            transition: witness.transition,
            outcomes: witness.outcomes,
        };
        let domain = identity.epochs.get_epoch_at(height).committee.domain();
        storage
            .install_proof(height, &Signed::new(proof, domain, identity.index, &*identity.keys))?;
        tracing::info!(%height, "proved a height again, because no peer supplied its proof");
    }
    Ok(())
}
