//! Chooses the height from which a validator starts.
//!
//! A height is usable if the disk holds a snapshot at or below it (genesis counts), every batch
//! after that snapshot, and every batch of its deduplication window. Recovery takes the highest
//! usable height and deletes nothing above it. Its cost does not depend on the history's length.

use std::sync::Arc;

use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{Account, AccountOwners, Height, RecoveredState};

use crate::blobs::read_aggregate_height;
use crate::history::History;
use crate::{Result, Snapshot, Storage, StorageError};

#[derive(Debug)]
pub struct Recovered {
    /// Without a `snapshot`, its `owners` lack the genesis accounts until those are passed to
    /// [`Storage::record_owners`].
    pub state: RecoveredState,
    /// The newest snapshot at or below `state.finalized`; `None` stands for the genesis accounts.
    /// All batches after it up to `state.finalized` are stored.
    pub snapshot: Option<Snapshot>,
}

impl Storage {
    /// Records the owners of `accounts`, which start at id 0, and returns all known owners.
    pub fn record_owners(&self, accounts: &[Account]) -> AccountOwners {
        self.store.history.record_owners(accounts)
    }
}

/// Fills in all but the voting log's part of the state. `candidates` are the heights of the
/// snapshots, in increasing order.
pub(crate) fn recover_history(
    history: &History,
    candidates: Vec<Height>,
    read_snapshot: impl Fn(Height) -> Result<Option<Snapshot>>,
) -> Result<Recovered> {
    recover_history_below(history, Height(u64::MAX), candidates, read_snapshot)
}

/// The first height above the aggregate whose batch is unreadable. The aggregate cannot pass it, and
/// state sync ends at the aggregate, so no peer reaches that height from this directory alone.
pub(crate) fn find_usable_end(history: &History) -> Result<Height> {
    let mut end = read_aggregate_height(&history.root)?.unwrap_or_default().next();
    while history.find_certificate(end)?.is_some() {
        end = end.next();
    }
    Ok(end)
}

/// Like [`recover_history`], as if the history had no height from `end` on.
pub(crate) fn recover_history_below(
    history: &History,
    end: Height,
    mut candidates: Vec<Height>,
    read_snapshot: impl Fn(Height) -> Result<Option<Snapshot>>,
) -> Result<Recovered> {
    let mut height = history.find_stored_below(end);
    let mut snapshot: Option<Snapshot> = None;
    loop {
        snapshot = snapshot.filter(|snapshot| snapshot.height <= height);
        while snapshot.is_none()
            && let Some(candidate) = candidates.pop()
        {
            if candidate <= height {
                snapshot = read_snapshot(candidate)?;
            }
        }
        match read_recent_history(history, snapshot.as_ref(), height) {
            Ok(mut state) => {
                let accounts = snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.accounts);
                state.owners = history.record_owners(accounts);
                return Ok(Recovered { state, snapshot });
            }
            Err(StorageError::Missing { height: missing }) => {
                tracing::warn!(%height, %missing, "history is incomplete; starting from earlier");
                height = history.find_stored_below(missing);
            }
            Err(StorageError::Pruned { height: pruned, .. }) => {
                height = history.find_stored_below(pruned);
            }
            Err(error) => return Err(error),
        }
    }
}

/// Reads backwards from `last_height` to both `snapshot` and the first batch that is older
/// than the deduplication window.
fn read_recent_history(
    history: &History,
    snapshot: Option<&Snapshot>,
    last_height: Height,
) -> Result<RecoveredState> {
    let (mut state, mut now_ms) = (RecoveredState::default(), 0);
    let snapshot_height = snapshot.map_or(Height(0), |snapshot| snapshot.height);
    // Any other height only lets grants expire, which the last one does too.
    let mut grant_heights = Vec::new();
    for height in (1..=last_height.0).rev().map(Height) {
        let finalized = Arc::new(history.read_batch(height)?);
        state.add_earlier_batch(&finalized);
        history.owners.write().record_opened(&finalized.batch, &finalized.outcomes);
        let (batch, is_last) = (&finalized.batch, height == last_height);
        if height > snapshot_height
            && (is_last || batch.seal.is_some() || batch.get_grant_decisions().is_some())
        {
            grant_heights.push(height);
        }
        now_ms = finalized.header().timestamp_ms.max(now_ms);
        let is_before_window = finalized.header().timestamp_ms + MAX_EXPIRY_MS < now_ms;
        if is_before_window && height.previous() <= snapshot_height {
            break;
        }
    }
    state.grants = snapshot.map(|snapshot| snapshot.grants.clone()).unwrap_or_default();
    for height in grant_heights.into_iter().rev() {
        let finalized = history.read_batch(height)?;
        state.grants = state.grants.apply_finalized_batch(&finalized);
    }
    state.finalized.iter().try_for_each(|last| state.grants.check_root(&last.statement))?;
    Ok(state)
}
