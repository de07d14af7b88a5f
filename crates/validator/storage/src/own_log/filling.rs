//! Fills the gaps of the own log from the history and from archives. Works beside a running validator.

use std::ops::Range;
use std::path::Path;

use rangemap::RangeSet;
use serde::Serialize;
use silverbrook_types::{
    AccountOwners, EpochHistory, FinalityHeader, Height, MAX_CHECKPOINT_DISTANCE, MemberIndex,
};

use super::writer::LogWriter;
use super::{LOST_HEIGHTS_NAME, OwnLog};
use crate::archive::report_progress;
use crate::backup::check_not_backup;
use crate::blobs::read_aggregate_height;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::height_log::HeightLog;
use crate::history::{History, count_heights};
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::storage::PROOFS_NAME;
use crate::{ArchiveSet, Progress, Result, StorageError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RefillSummary {
    pub refilled_heights: u64,
}

/// Adds to the own log the heights that it lacks, that the history cannot supply, and that `archives`
/// hold. `archives` is a file or a directory. Fails afterwards if the log still lacks one.
pub fn refill_own_log(
    data_directory: &Path,
    epochs: &EpochHistory,
    archives: &Path,
    progress: Progress,
) -> Result<RefillSummary> {
    let root = Directory::new(data_directory, epochs.genesis_root());
    check_not_backup(&root)?;
    let history = History::open_read_only(&root)?;
    history.load_epochs(epochs)?;
    let log = OwnLog::open(&history)?.ok_or(StorageError::UnknownOwnMember)?;
    // The peers may have pruned a missing height, and also one above the history.
    let absent_end = history.list_gaps().last().map_or(1, |gap| gap.end);
    let mut end = find_checkpoint_from(&history, absent_end.max(history.find_first_unpruned().0))?;
    let known_restart_count = epochs.list_restarts().len();
    let archived = ArchiveSet::list(archives, epochs)?;
    let archived_end = archived.list_heights().last().map_or(1, |heights| heights.end);
    if archived_end > history.get_retained().end {
        // The validator would take pages above a restart that it has yet to learn for discarded data.
        if epochs.list_restarts().len() > known_restart_count {
            return Err(StorageError::UnknownRestart { path: archives.to_owned() });
        }
        end = archived_end;
    }
    let heights = find_first_member_height(epochs, log.member).0.min(end)..end;
    log.salvage_quarantined()?;
    log.verify_segments(1..end, |_| report_progress(progress, Height(0)))?;
    let missing_count = count_heights(log.list_gaps(heights.clone()));
    log.fill_gaps(&history, Some(&archived), heights.clone(), progress)?;
    log.update_lost_heights(&root)?;
    if let Err(error) = log.check_covered(&history, heights) {
        return Err(archived.into_first_defect().unwrap_or(error));
    }
    Ok(RefillSummary { refilled_heights: missing_count })
}

/// Records the heights that the own log lacks now as lost, so that no backup or check requires them. Reads of
/// them stay refused. Returns their number.
pub fn accept_own_log_loss(data_directory: &Path, epochs: &EpochHistory) -> Result<u64> {
    let root = Directory::new(data_directory, epochs.genesis_root());
    check_not_backup(&root)?;
    let history = History::open_read_only(&root)?;
    history.load_epochs(epochs)?;
    let log = OwnLog::open(&history)?.ok_or(StorageError::UnknownOwnMember)?;
    let required = list_required_heights(&history, epochs, log.member)?;
    let mut lost = read_lost_heights(&root, log.member)?;
    lost.extend(required.into_iter().flat_map(|heights| log.list_gaps(heights)));
    log.list_covered().into_iter().for_each(|heights| lost.remove(heights));
    // Peers may still supply a missing height.
    if let Some(gap) = history.list_gaps().into_iter().flat_map(|gap| log.list_gaps(gap)).next() {
        return Err(StorageError::Missing { height: Height(gap.start) });
    }
    write_value(&root, LOST_HEIGHTS_NAME, &(log.member, Vec::from_iter(lost.iter())))?;
    Ok(count_heights(lost))
}

fn read_lost_heights(root: &Directory, member: MemberIndex) -> Result<RangeSet<u64>> {
    let stored: Option<(MemberIndex, Vec<Range<u64>>)> =
        tolerate_loss(read_value(root, LOST_HEIGHTS_NAME))?;
    let ranges = stored.into_iter().filter(|it| it.0 == member).flat_map(|(_, ranges)| ranges);
    Ok(ranges.filter(|heights| !heights.is_empty()).collect())
}

/// The height after the seal that admitted `member`, or 1. No earlier height has an entry of it.
pub fn find_first_member_height(epochs: &EpochHistory, member: MemberIndex) -> Height {
    let states =
        epochs.iterate_epochs().filter(|state| state.descriptor.get_member(member).is_ok());
    states.map(|state| state.committee.start_header().height.next()).min().unwrap_or(Height(1))
}

/// The heights that a complete own log of `member` has, because `history` cannot supply their pages:
/// the pruned ones, and those that follow them before a checkpoint. It omits those whose loss is accepted.
pub(super) fn list_required_heights(
    history: &History,
    epochs: &EpochHistory,
    member: MemberIndex,
) -> Result<RangeSet<u64>> {
    let (start, end) = (find_first_member_height(epochs, member).0, history.get_retained().end);
    let mut required = RangeSet::new();
    for pruned in history.list_pruned().overlapping(&(start..u64::MAX)) {
        let heights = pruned.start.max(start)..find_checkpoint_from(history, pruned.end)?.min(end);
        required.extend(Some(heights).filter(|heights| !heights.is_empty()));
    }
    read_lost_heights(&history.root, member)?.into_iter().for_each(|lost| required.remove(lost));
    Ok(required)
}

/// Makes the own log hold, durably, all that `history` and `archives` have of the heights below
/// `first_height`. Returns the height below which the history may be pruned. That is lower if the
/// member is unknown, or if there are no `archives` and either the disk is full or the log lacks a height
/// that peers may still supply. With `archives` it fails on a full disk.
pub(crate) fn prepare_pruning(
    history: &History,
    (epochs, archives): (&EpochHistory, Option<&ArchiveSet>),
    first_height: Height,
    progress: Progress,
) -> Result<Height> {
    let kept_height = history.get_first_height();
    let Some(log) = OwnLog::open(history)? else { return Ok(kept_height) };
    let (is_pruning, pruned_end) =
        (first_height > kept_height, first_height.max(history.find_first_unpruned()));
    if pruned_end == Height(1) {
        return Ok(first_height);
    }
    // The kept history serves a chain only from its first checkpoint.
    let end = find_checkpoint_from(history, pruned_end.0)?;
    let heights = find_first_member_height(epochs, log.member).0.min(end)..end;
    if is_pruning {
        log.verify_segments(kept_height.0..end, |_| report_progress(progress, first_height))?;
    }
    let mut filled = log.fill_gaps(history, archives, heights.clone(), progress);
    if archives.is_none() && filled.as_ref().is_err_and(StorageError::is_disk_full) {
        remove_aggregated_proofs(history)?;
        filled = log.fill_gaps(history, archives, heights.clone(), progress);
    }
    match filled {
        Err(error) if error.is_disk_full() && archives.is_none() => {
            if let Some(gap) = log.list_gaps(kept_height.0.max(heights.start)..end).first() {
                let start = find_replay_start(history, &(kept_height.0..end), gap.start)?;
                return Ok(first_height.min(Height(start)));
            }
        }
        result => result?,
    }
    // Without archives, only a backfill can supply a missing height, and pruning would end it.
    let covered = log.list_covered();
    let mut missing = history.list_gaps_below(end).into_iter();
    if archives.is_none() && missing.any(|heights| covered.gaps(&heights).next().is_some()) {
        return Ok(kept_height);
    }
    // Rule D7 drops a page that ends above the restart, so the pruned heights need one that cannot.
    let last_page = log.read_segment(end - 1, |segment| {
        Ok(segment.get_pages_from(end - 1)[0].summary.heights.clone())
    })?;
    if let Some(heights) = last_page.filter(|heights| is_pruning && heights.end > end) {
        let (_, owners) = read_owners(history)?;
        match log.fill_from_history(history, heights.start..end, &owners, progress) {
            // Only pruning frees a full disk, and an archive can restore that page.
            Err(error) if error.is_disk_full() => {}
            result => result?,
        }
    }
    Ok(first_height)
}

/// Frees space for the own log. Only lagging peers use these proofs, and they can sync to the aggregate instead.
fn remove_aggregated_proofs(history: &History) -> Result<()> {
    let aggregate_height = read_aggregate_height(&history.root)?.unwrap_or_default();
    let proofs = HeightLog::open_read_only(history.root.get_child(PROOFS_NAME))?;
    proofs.remove_below(aggregate_height.min(history.get_finalized_height()).0)
}

impl OwnLog {
    fn list_gaps(&self, heights: Range<u64>) -> Vec<Range<u64>> {
        self.list_covered().gaps(&heights).collect()
    }

    /// Ends the accepted loss of the heights that have a durable page again. An empty list stays, so that
    /// it replaces that of a backup.
    pub(super) fn update_lost_heights(&self, root: &Directory) -> Result<()> {
        let (stored, durable) =
            (read_lost_heights(root, self.member)?, self.table.read().durable.clone());
        let lost = Vec::from_iter(stored.iter().flat_map(|heights| durable.gaps(heights)));
        match lost.iter().eq(stored.iter()) {
            true => Ok(()),
            false => write_value(root, LOST_HEIGHTS_NAME, &(self.member, lost)).map(drop),
        }
    }

    pub(super) fn check_covered(&self, history: &History, heights: Range<u64>) -> Result<()> {
        let Some(gap) = self.list_gaps(heights).into_iter().next() else { return Ok(()) };
        // A page needs the lane table of the preceding checkpoint.
        let preceding = gap.start.saturating_sub(MAX_CHECKPOINT_DISTANCE).max(1)..gap.start;
        let stored =
            history.list_stored(preceding.start.max(history.get_first_height().0)..gap.start);
        let has_checkpoint = match stored.last().filter(|stored| stored.end == gap.start) {
            Some(stored) => find_checkpoint_from(history, stored.start)? < gap.start,
            None => false,
        };
        Err(StorageError::IncompleteOwnLog {
            first_height: Height(gap.start),
            last_height: Height(gap.end - 1),
            archive_height: Height(if has_checkpoint { gap.start } else { preceding.start }),
        })
    }

    fn fill_gaps(
        &self,
        history: &History,
        archives: Option<&ArchiveSet>,
        heights: Range<u64>,
        progress: Progress,
    ) -> Result<()> {
        let gaps = self.list_gaps(heights.clone());
        if gaps.is_empty() {
            return Ok(());
        }
        let owners = read_owners(history)?;
        for gap in gaps {
            self.fill_from_history(history, gap, &owners.1, progress)?;
        }
        let Some(archives) = archives else { return Ok(()) };
        let mut gaps = self.list_gaps(heights).into_iter();
        gaps.try_for_each(|gap| self.fill_from_archives(history, archives, gap, &owners, progress))
    }

    /// Writes the pages of those of `heights` that are stored and follow a stored checkpoint.
    pub(super) fn fill_from_history(
        &self,
        history: &History,
        heights: Range<u64>,
        owners: &AccountOwners,
        progress: Progress,
    ) -> Result<()> {
        let mut writer = LogWriter::new(heights.start, owners.clone());
        let retained = history.get_retained();
        for stored in history.list_stored(retained.start..retained.end.min(heights.end)) {
            if stored.end > heights.start {
                let start = find_replay_start(history, &stored, heights.start)?;
                for height in (start..stored.end).map(Height) {
                    report_progress(progress, height)?;
                    writer.append_batch(self, &history.read_batch(height)?)?;
                }
            }
        }
        writer.seal_segment(self)
    }

    /// Replays each height from the history if that has it, and otherwise from `archives`.
    fn fill_from_archives(
        &self,
        history: &History,
        archives: &ArchiveSet,
        heights: Range<u64>,
        (owners_height, owners): &(Height, AccountOwners),
        progress: Progress,
    ) -> Result<()> {
        if !archives.list_heights().overlaps(&(heights.start - 1..heights.end)) {
            return Ok(());
        }
        let mut writer = LogWriter::new(heights.start, owners.clone());
        let start = heights.start.saturating_sub(MAX_CHECKPOINT_DISTANCE);
        let mut next_height = start.min(owners_height.next().0).max(1);
        let stored =
            history.list_stored(next_height.max(history.get_first_height().0)..heights.end);
        let mut result = Ok(());
        for stored in stored.into_iter().chain(std::iter::once(heights.end..heights.end)) {
            let visited =
                archives.visit_batches(history, next_height..stored.start, |finalized| {
                    report_progress(progress, finalized.header().height)?;
                    writer.append_batch(self, finalized)
                })?;
            result = result.and(visited);
            for height in stored.clone().map(Height) {
                report_progress(progress, height)?;
                writer.append_batch(self, &history.read_batch(height)?)?;
            }
            next_height = stored.end;
        }
        writer.seal_segment(self)?;
        // A defective archive matters only if no other has its heights.
        if self.list_gaps(heights).is_empty() { Ok(()) } else { result }
    }
}

/// The last checkpoint of `stored` that is at most `height`, or else the start of `stored`.
pub(super) fn find_replay_start(
    history: &History,
    stored: &Range<u64>,
    height: u64,
) -> Result<u64> {
    for candidate in (stored.start..stored.end.min(height + 1)).rev() {
        if has_known_table(&history.read_certificate(Height(candidate))?.statement) {
            return Ok(candidate);
        }
    }
    Ok(stored.start)
}

/// The first stored checkpoint from `height` on, or else the height after the history.
fn find_checkpoint_from(history: &History, height: u64) -> Result<u64> {
    let end = history.get_retained().end;
    for candidate in history.list_stored(height..end).into_iter().flatten() {
        let certificate = history.find_certificate(Height(candidate))?;
        if certificate.is_some_and(|certificate| has_known_table(&certificate.statement)) {
            return Ok(candidate);
        }
    }
    Ok(end)
}

/// Whether the batch of `header` shows the lane table of the height before it.
fn has_known_table(header: &FinalityHeader) -> bool {
    header.lanes.is_none() || header.is_checkpoint()
}

/// The height of the newest intact snapshot, and its owners. No later height is pruned.
fn read_owners(history: &History) -> Result<(Height, AccountOwners)> {
    let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
    for height in snapshots.list()?.into_iter().rev() {
        if let Some(snapshot) = snapshots.read_if_intact(height)? {
            return Ok((height, snapshot.accounts.iter().map(|account| account.owner).collect()));
        }
    }
    Ok(Default::default())
}
