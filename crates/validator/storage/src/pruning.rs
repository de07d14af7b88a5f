//! Deletes history that is archived, old enough and not needed. Works beside a running validator.

use std::path::Path;
use std::time::UNIX_EPOCH;

use rangemap::RangeSet;
use serde::Serialize;
use silverbrook_types::{EpochHistory, Height};

use crate::archive::report_progress;
use crate::archive_directory::check_not_absent;
use crate::backup::check_not_backup;
use crate::blobs::read_aggregate;
use crate::checked_files::CheckedFiles;
use crate::clock_steps::compute_past_time_ms;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::history::History;
use crate::outputs::check_first_use;
use crate::own_log::prepare_pruning;
use crate::retention::RETENTION_NAME;
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::{ArchiveReader, ArchiveSet, Progress, Result, Storage, StorageError};

/// Keeps a calendar month readable throughout the next one.
pub const DEFAULT_MIN_HISTORY_DAYS: u16 = 65;
pub(crate) const DAY_MS: u64 = 24 * 3_600_000;
/// Holds the Unix time, in milliseconds, of the last import or restore.
const IMPORTED_NAME: &str = "imported";
const PRUNING_DEFERRAL_MS: u64 = 3 * DAY_MS;

/// How much of the archived history to delete.
#[derive(Clone, Copy, Debug)]
pub struct PrunePolicy {
    /// Unix time. Ages count from it or from the newest batch, whichever is earlier, so that one
    /// wrong clock deletes nothing early. A recorded step of the clock adds nothing to them.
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
    /// The own log lacks it: no validator of this release has recorded its member, or there are no local
    /// archives, and the disk is full or a backfill is incomplete.
    OwnLog,
}

/// Where the heights survive that are pruned.
#[derive(Clone, Copy, Debug)]
pub enum Copies<'a> {
    /// In this archive, or directory of archives.
    Local(&'a Path),
    /// Like `Local`, for a mirror, which has no own log.
    Mirrored(&'a Path),
    /// With the archivists, of which enough have claimed verified archives through this height.
    Attested(Height),
}

/// Deletes the history that `policy` selects and `copies` hold, after verifying any local ones. It keeps
/// what a restart and a peer's state sync need: all from the deduplication window of the newest
/// snapshot under the aggregate. It first completes the own log.
pub fn prune_history(
    data_directory: &Path,
    epochs: &EpochHistory,
    copies: Copies,
    policy: PrunePolicy,
    progress: Progress,
) -> Result<PruneSummary> {
    let root = Directory::new(data_directory, epochs.genesis_root());
    check_not_backup(&root)?;
    let history = History::open_read_only(&root)?;
    history.load_epochs(epochs)?;
    let (previous_height, first_unpruned) =
        (history.get_first_height(), history.find_first_unpruned());
    let ignore_pruned = |result| match result {
        Err(StorageError::Pruned { .. }) => Ok(Height(0)),
        result => result,
    };
    // The last batch that is old enough stays, as the evidence that no younger one is missing.
    let find_by_age = |days| {
        ignore_pruned(history.find_height_by_time(policy.get_max_timestamp_ms(&history, days)?))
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

    let mut archived = RangeSet::new();
    let archives = match copies {
        Copies::Local(path) | Copies::Mirrored(path) => {
            let directory = Directory::new(path, epochs.genesis_root());
            match path.is_file() {
                true => check_first_use(&root, path)?,
                false => check_not_absent(&root, &directory)?,
            }
            let mut archives = ArchiveSet::list(path, epochs)?;
            if let Some((_, error)) = archives.defects.pop() {
                return Err(error);
            }
            for (file, heights) in &archives.files {
                let prunable = heights.start.max(previous_height).0..heights.end.min(limit).0;
                // A single file is always checked, because the caller may rely on the result.
                if archived.gaps(&prunable).next().is_some() || file == path {
                    verify_archive_of(&history, epochs, file, progress).inspect_err(|error| {
                        if error.is_archive_defect() && file != path {
                            // The defect is the error to report, also on a read-only volume.
                            _ = CheckedFiles::remove_record(&directory);
                        }
                    })?;
                    archived.insert(heights.start.0..heights.end.0);
                }
            }
            Some(archives)
        }
        Copies::Attested(height) => {
            archived.extend(Some(1..height.next().0).filter(|heights| !heights.is_empty()));
            None
        }
    };
    // A backfill may have added heights during the verification.
    let history = History::open_read_only(&root)?;
    let archived_end = find_archived_end(&history, &archived)?;
    let selected_height = limit.min(archived_end).max(history.get_first_height());
    let complete_own_log = |history: &History| match copies {
        Copies::Mirrored(_) => Ok(selected_height),
        _ => prepare_pruning(history, (epochs, archives.as_ref()), selected_height, progress),
    };
    // Only pruning frees a full disk, and the verified archives can supply the pages afterwards.
    let (first_height, is_own_log_deferred) = match complete_own_log(&history) {
        Err(error) if error.is_disk_full() && archives.is_some() => (selected_height, true),
        result => (result?, false),
    };
    if first_height > history.get_first_height() {
        write_retention(&history, first_height)?;
    }
    history.log.remove_below(first_height.0)?;
    if is_own_log_deferred {
        complete_own_log(&History::open_read_only(&root)?)?;
    }
    Ok(PruneSummary {
        first_height: first_height.max(first_unpruned),
        pruned_heights: first_height.0.saturating_sub(first_unpruned.0),
        limited_by: match archived_end < limit {
            _ if first_height < selected_height => PruneLimit::OwnLog,
            true => PruneLimit::Archive,
            false => reason,
        },
    })
}

impl PrunePolicy {
    /// The latest timestamp that is `age_days` old.
    pub(crate) fn get_max_timestamp_ms(&self, history: &History, age_days: u16) -> Result<u64> {
        let newest_ms = history.get_finalized().map_or(0, |header| header.timestamp_ms);
        let age_ms = u64::from(age_days) * DAY_MS;
        let past_time_ms = compute_past_time_ms(&history.root, self.now_ms, age_ms)?;
        Ok(self.now_ms.min(newest_ms).saturating_sub(age_ms).min(past_time_ms))
    }
}

impl Storage {
    /// Whether scheduled pruning must wait at the Unix time `now_ms`, so that it does not undo a
    /// recent import or restore.
    pub fn is_pruning_deferred(&self, now_ms: u64) -> Result<bool> {
        let imported_ms = tolerate_loss(read_value::<u64>(&self.store.root, IMPORTED_NAME))?;
        Ok(imported_ms.is_some_and(|time_ms| time_ms.abs_diff(now_ms) < PRUNING_DEFERRAL_MS))
    }
}

pub(crate) fn defer_pruning(root: &Directory) -> Result<()> {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    write_value(root, IMPORTED_NAME, &now_ms).map(drop)
}

/// Checks that the archive at `path` is durable, certified and of the same history as `history`.
fn verify_archive_of(
    history: &History,
    epochs: &EpochHistory,
    path: &Path,
    progress: Progress,
) -> Result<()> {
    history.root.check_outside(path)?;
    let reader = ArchiveReader::open(path, epochs)?;
    reader.sync_file()?;
    let (stored, mut last_common) = (history.log.get_stored(), None);
    for finalized in reader {
        let header = *finalized?.header();
        report_progress(progress, header.height)?;
        last_common = stored.contains(&header.height.0).then_some(header).or(last_common);
    }
    // Each header commits to all earlier ones.
    match last_common {
        Some(header) if history.contradicts_header(&header)? => {
            Err(StorageError::OtherHistory { path: path.to_owned() })
        }
        _ => Ok(()),
    }
}

/// The first retained height that is neither in `archived` nor pruned already, at most the height
/// after the last archived one.
fn find_archived_end(history: &History, archived: &RangeSet<u64>) -> Result<Height> {
    let first_height = history.get_first_height().0;
    let heights = first_height..archived.last().map_or(0, |last| last.end).max(first_height);
    let Some(unarchived) = (archived | &history.get_pruned_gaps()).gaps(&heights).next() else {
        return Ok(Height(heights.end));
    };
    if history.log.get_stored().contains(&unarchived.start)
        && let Some(next) = archived.iter().find(|next| next.start >= unarchived.end)
    {
        let (archive_height, first_height) = (Height(next.start), Height(unarchived.start));
        return Err(StorageError::ArchiveGap { archive_height, first_height });
    }
    Ok(Height(unarchived.start))
}

/// On a full disk, the segments are deleted first. A crash then leaves gaps, which are archived.
fn write_retention(history: &History, first_height: Height) -> Result<()> {
    let write = || write_value(&history.root, RETENTION_NAME, &first_height).map(drop);
    match write() {
        Err(error) if error.is_disk_full() => {
            history.log.remove_below(first_height.0)?;
            history.log.directory.sync()?;
            write()
        }
        result => result,
    }
}

fn find_first_needed(history: &History) -> Result<Height> {
    let Some((aggregate_height, _)) = read_aggregate(&history.root)? else { return Ok(Height(1)) };
    let covered_height = aggregate_height.min(history.get_finalized_height());
    let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
    for height in snapshots.list()?.into_iter().rev() {
        if height <= covered_height && snapshots.read_if_intact(height)?.is_some() {
            return history.find_window_start(height);
        }
    }
    Ok(Height(1))
}
