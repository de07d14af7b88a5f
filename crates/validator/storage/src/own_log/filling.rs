//! Fills the gaps of the own log from the history and from archives. Works beside a running validator.

use std::ops::Range;
use std::path::Path;

use serde::Serialize;
use silverbrook_types::{
    AccountOwners, EpochHistory, FinalityHeader, Height, MAX_CHECKPOINT_DISTANCE,
};

use super::OwnLog;
use super::writer::LogWriter;
use crate::archive::report_progress;
use crate::backup::check_not_backup;
use crate::disk::Directory;
use crate::history::{History, count_heights};
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::{ArchiveReader, Progress, Result, StorageError, list_archives};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RefillSummary {
    pub refilled_heights: u64,
}

/// Adds to the own log the pruned heights that it lacks and `archives` hold. `archives` is a file or a
/// directory. Fails afterwards if the log still lacks one.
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
    let end = find_checkpoint_from(&history, history.find_first_unpruned().0)?;
    log.verify_segments(1..end, |_| report_progress(progress, Height(0)))?;
    let missing_count = count_heights(log.list_gaps(1..end));
    log.fill_gaps(&history, (epochs, Some(archives)), 1..end, progress)?;
    match log.list_gaps(1..end).first() {
        None => Ok(RefillSummary { refilled_heights: missing_count }),
        Some(gap) => Err(StorageError::IncompleteOwnLog {
            first_height: Height(gap.start),
            last_height: Height(gap.end - 1),
        }),
    }
}

/// Makes the own log hold, durably, all that `history` and `archives` have of the heights below
/// `first_height`. Returns the height below which the history may be pruned. That is lower if the
/// member is unknown, the disk is full, or the log lacks a height that peers may still supply.
pub(crate) fn prepare_pruning(
    history: &History,
    (epochs, archives): (&EpochHistory, Option<&Path>),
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
    if is_pruning {
        log.verify_segments(kept_height.0..end, |_| report_progress(progress, first_height))?;
    }
    match log.fill_gaps(history, (epochs, archives), 1..end, progress) {
        Err(error) if error.is_disk_full() => {
            if let Some(gap) = log.list_gaps(kept_height.0..end).first() {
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
        let owners = read_owners(history)?;
        match log.fill_from_history(history, heights.start..end, &owners, progress) {
            // Only pruning frees a full disk, and an archive can restore that page.
            Err(error) if error.is_disk_full() => {}
            result => result?,
        }
    }
    Ok(first_height)
}

impl OwnLog {
    fn list_gaps(&self, heights: Range<u64>) -> Vec<Range<u64>> {
        self.list_covered().gaps(&heights).collect()
    }

    fn fill_gaps(
        &self,
        history: &History,
        (epochs, archives): (&EpochHistory, Option<&Path>),
        heights: Range<u64>,
        progress: Progress,
    ) -> Result<()> {
        let gaps = self.list_gaps(heights.clone());
        if gaps.is_empty() {
            return Ok(());
        }
        let owners = read_owners(history)?;
        for gap in gaps {
            self.fill_from_history(history, gap, &owners, progress)?;
        }
        let Some(archives) = archives.map(|path| (epochs, path)) else { return Ok(()) };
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

    fn fill_from_archives(
        &self,
        history: &History,
        (epochs, archives): (&EpochHistory, &Path),
        heights: Range<u64>,
        owners: &AccountOwners,
        progress: Progress,
    ) -> Result<()> {
        let mut writer = LogWriter::new(heights.start, owners.clone());
        let mut next_height = Height(heights.start.saturating_sub(MAX_CHECKPOINT_DISTANCE));
        let mut files = list_archives(archives, epochs)?;
        if !files.iter().any(|(_, held)| held.start.0 < heights.end && heights.start < held.end.0) {
            return Ok(());
        }
        files.retain(|(_, held)| held.start.0 < heights.end);
        for (path, held) in files {
            if held.end <= next_height {
                continue;
            }
            let mut reader = ArchiveReader::open(&path, epochs)?;
            reader.skip_below(next_height)?;
            let count = held.end.0.min(heights.end).saturating_sub(held.start.max(next_height).0);
            for finalized in reader.take(count as usize) {
                let finalized = finalized?;
                report_progress(progress, finalized.header().height)?;
                if history.contradicts_header(finalized.header())? {
                    return Err(StorageError::OtherHistory { path });
                }
                writer.append_batch(self, &finalized)?;
                next_height = finalized.header().height.next();
            }
        }
        // The archives may end shortly before the checkpoint at which the next page starts.
        for height in history.list_stored(next_height.0..heights.end).into_iter().flatten() {
            if height == writer.next_height && height >= history.get_first_height().0 {
                writer.append_batch(self, &history.read_batch(Height(height))?)?;
            }
        }
        writer.seal_segment(self)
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

/// The owners in the newest intact snapshot. No later height is pruned.
fn read_owners(history: &History) -> Result<AccountOwners> {
    let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
    for height in snapshots.list()?.into_iter().rev() {
        if let Some(snapshot) = snapshots.read_if_intact(height)? {
            return Ok(snapshot.accounts.iter().map(|account| account.owner).collect());
        }
    }
    Ok(AccountOwners::default())
}
