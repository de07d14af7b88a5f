//! Deletes history that is archived, old enough and not needed. Works beside a running validator.

use std::path::Path;

use serde::Serialize;
use silverbrook_types::{EpochHistory, Height};

use crate::backup::check_not_backup;
use crate::blobs::read_aggregate;
use crate::disk::Directory;
use crate::frame::write_value;
use crate::history::{History, RETENTION_NAME};
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::{ArchiveReader, Progress, Result, StorageError, list_archives};

/// Keeps a calendar month readable throughout the next one.
pub const DEFAULT_MIN_HISTORY_DAYS: u16 = 65;
pub(crate) const DAY_MS: u64 = 24 * 3_600_000;

/// How much of the archived history to delete.
#[derive(Clone, Copy, Debug)]
pub struct PrunePolicy {
    /// Unix time. Ages count from it or from the newest batch, whichever is earlier, so that one
    /// wrong clock deletes nothing early.
    pub now_ms: u64,
    /// Younger history is always kept.
    pub min_age_days: u16,
    /// Older history is deleted.
    pub max_age_days: Option<u16>,
    /// The oldest history beyond this size is deleted.
    pub max_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PruneSummary {
    /// The first height that the validator keeps now.
    pub first_height: Height,
    pub pruned_heights: u64,
    pub limited_by: PruneLimit,
}

/// Why the first kept height was not pruned too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PruneLimit {
    MinimumAge,
    /// It is within the maximum age and size.
    Retention,
    /// A restart or a peer's state sync needs it.
    Snapshot,
    /// No archive holds it.
    Archive,
}

/// Deletes the history that `policy` selects and `archives` hold, after verifying them. `archives`
/// is a file or a directory. It keeps what a restart and a peer's state sync need: all from the
/// deduplication window of the newest snapshot under the aggregate.
pub fn prune_history(
    data_directory: &Path,
    epochs: &EpochHistory,
    archives: &Path,
    policy: PrunePolicy,
    progress: Progress,
) -> Result<PruneSummary> {
    let root = Directory::new(data_directory, epochs.genesis_root());
    check_not_backup(&root)?;
    let history = History::open_read_only(&root)?;
    let (previous_height, first_unpruned) =
        (history.get_first_height(), history.find_first_unpruned());
    let ignore_pruned = |result| match result {
        Err(StorageError::Pruned { .. }) => Ok(Height(0)),
        result => result,
    };
    let newest_ms = history.get_finalized().map_or(0, |header| header.timestamp_ms);
    // The last batch that is old enough stays, as the evidence that no younger one is missing.
    let find_by_age = |days: u16| {
        let timestamp_ms = policy.now_ms.min(newest_ms).saturating_sub(u64::from(days) * DAY_MS);
        ignore_pruned(history.find_height_by_time(timestamp_ms))
    };
    let by_age = policy.max_age_days.map(find_by_age).transpose()?;
    let by_size = policy.max_bytes.map(|bytes| Height(history.log.find_size_boundary(bytes)));
    let limits = [
        (find_by_age(policy.min_age_days)?, PruneLimit::MinimumAge),
        (by_age.max(by_size).unwrap_or_default(), PruneLimit::Retention),
        (ignore_pruned(find_first_needed(&history))?, PruneLimit::Snapshot),
    ];
    let (limit, reason) =
        limits.into_iter().min_by_key(|&(height, _)| height).expect("the array is not empty");

    let mut archived_end = previous_height;
    for (path, heights) in list_archives(archives, epochs)? {
        let is_useful = archived_end < limit.min(heights.end) && heights.start < limit;
        // A single file is always checked, because the caller may rely on the result.
        if !is_useful && archives.is_dir() {
            continue;
        }
        root.check_outside(&path)?;
        let reader = ArchiveReader::open(&path, epochs)?;
        reader.sync_file()?;
        reader.verify_all(progress)?;
        let skipped = archived_end.0..heights.start.0;
        if let Some(stored) = history.list_stored(skipped).first() {
            let (archive_height, first_height) = (heights.start, Height(stored.start));
            return Err(StorageError::ArchiveGap { archive_height, first_height });
        }
        archived_end = archived_end.max(heights.end);
    }
    let first_height = limit.clamp(previous_height, archived_end);
    if first_height > previous_height {
        write_value(&root, RETENTION_NAME, &first_height)?;
    }
    history.log.remove_below(first_height.0)?;
    Ok(PruneSummary {
        first_height: first_height.max(first_unpruned),
        pruned_heights: first_height.0.saturating_sub(first_unpruned.0),
        limited_by: if archived_end < limit { PruneLimit::Archive } else { reason },
    })
}

fn find_first_needed(history: &History) -> Result<Height> {
    let Some((aggregate_height, _)) = read_aggregate(&history.root)? else { return Ok(Height(1)) };
    let covered_height = aggregate_height.min(history.get_finalized_height());
    let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
    for height in snapshots.list()?.into_iter().rev() {
        if height <= covered_height && snapshots.read(height)?.is_some() {
            return history.find_window_start(height);
        }
    }
    Ok(Height(1))
}
