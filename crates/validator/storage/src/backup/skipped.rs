//! The heights that the validator has pruned between two updates of a backup. An update copies them from the
//! validator's archives, and fails until it has them. The backup stays valid without them.

use std::ops::{ControlFlow, Range};

use rangemap::RangeSet;
use silverbrook_types::{EpochHistory, Height};

use super::{BackupDefect, BackupState, list_held_heights, read_backup_state};
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::history::{History, get_last_height};
use crate::outputs::list_recorded_outputs;
use crate::{ArchiveSet, Result};

/// No manifest covers it, because an operator deletes it to accept the gap.
const SKIPPED_NAME: &str = "skipped-heights";

/// The heights that `backup` has held, that count as pruned in it, or that precede its first one.
pub(super) fn list_accounted_heights(backup: &Directory) -> Result<RangeSet<u64>> {
    let history = History::open_without_marker(backup)?;
    let held = list_held_heights(&history)?;
    let mut accounted = &held | &history.list_pruned();
    // A first backup starts with the heights that the validator keeps.
    let is_first = read_backup_state(backup)? == Some(BackupState::Incomplete);
    accounted
        .insert(0..if is_first { u64::MAX } else { held.first().map_or(1, |first| first.end) });
    Ok(accounted)
}

/// Records the heights that `source` has pruned, except those that `backup` had `accounted` for before the update.
pub(super) fn record_skipped_heights(
    source: &History,
    backup: &Directory,
    accounted: &RangeSet<u64>,
) -> Result<()> {
    let recorded = read_skipped_heights(backup)?;
    let mut skipped = recorded.clone();
    skipped.extend(source.list_pruned().iter().flat_map(|heights| accounted.gaps(heights)));
    if skipped != recorded {
        write_value(backup, SKIPPED_NAME, &Vec::from_iter(skipped))?;
    }
    Ok(())
}

/// Copies the recorded heights from each directory of archives that the data directory `source` has used.
pub(super) fn copy_skipped_heights(
    source: &Directory,
    backup: &History,
    epochs: &EpochHistory,
) -> Result<()> {
    // Archives have no proofs, so they must not extend the backup.
    let end = get_last_height(&backup.log.get_stored()).0;
    let list_gaps = || {
        list_absent_heights(backup)
            .map(|it| Vec::from_iter(it.into_iter().filter(|gap| gap.end <= end)))
    };
    if list_gaps()?.is_empty() {
        return Ok(());
    }
    for path in list_recorded_outputs(source)?.into_iter().filter(|path| path.is_dir()) {
        // A reader of archives appends their seals, which a restart may have discarded.
        let chain = epochs.copy_through(epochs.get_latest().epoch());
        let copy_heights = || {
            let archives = ArchiveSet::list(&path, &chain)?;
            archives.copy_heights(backup, list_gaps()?, &|_| ControlFlow::Continue(()))?
        };
        if let Err(error) = copy_heights() {
            tracing::warn!(%error, "cannot copy the pruned heights from {}", path.display());
        }
    }
    let first_stored = backup.log.get_stored().first().map_or(1, |heights| heights.start);
    backup.set_first_height(backup.get_first_height().min(Height(first_stored)))
}

pub(super) fn list_skipped_defects(backup: &History) -> Result<Vec<BackupDefect>> {
    let record_path = backup.root.path.join(SKIPPED_NAME);
    let describe =
        |heights| BackupDefect::SkippedHeights { heights, record_path: record_path.clone() };
    Ok(list_absent_heights(backup)?.into_iter().map(describe).collect())
}

fn list_absent_heights(backup: &History) -> Result<Vec<Range<u64>>> {
    let (skipped, stored) = (read_skipped_heights(&backup.root)?, backup.log.get_stored());
    Ok(skipped.iter().flat_map(|heights| stored.gaps(heights)).collect())
}

fn read_skipped_heights(backup: &Directory) -> Result<RangeSet<u64>> {
    let stored = tolerate_loss(read_value::<Vec<Range<u64>>>(backup, SKIPPED_NAME))?;
    Ok(stored.into_iter().flatten().filter(|heights| !heights.is_empty()).collect())
}
