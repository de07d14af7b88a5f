//! Rule D7: finds the files of heights above a restart, and moves them out of use.

use std::path::PathBuf;

use itertools::Itertools;
use silverbrook_types::{Digest, Epoch, EpochHistory, Height, VerificationError};

use super::LockedDirectory;
use crate::balance_tables::TABLES_NAME;
use crate::blobs::{AGGREGATE_NAME, read_aggregate_height};
use crate::disk::{Directory, format_range_name, mutate};
use crate::epochs::{EPOCHS_NAME, read_seals};
use crate::error::tolerate_loss;
use crate::frame::{FrameReader, write_value};
use crate::height_log::{ACTIVE_NAME, HeightLog};
use crate::history::HISTORY_NAME;
use crate::index::INDEX_NAME;
use crate::own_log::{OWN_INDEX_NAME, OWN_LOG_NAME, keep_pages_through};
use crate::segment::{EXTENSION, SegmentWriter};
use crate::snapshot::SNAPSHOTS_NAME;
use crate::storage::PROOFS_NAME;
use crate::voting_log::{LOG_NAME, VotingLog};
use crate::watermark::{HistoryWatermark, read_watermark};
use crate::{Result, Storage, StorageError};

const LOG_NAMES: [&str; 2] = [HISTORY_NAME, PROOFS_NAME];
/// The directories whose files derive from the history, and are named after their heights.
const DERIVED_NAMES: [&str; 5] =
    [SNAPSHOTS_NAME, TABLES_NAME, INDEX_NAME, OWN_INDEX_NAME, OWN_LOG_NAME];

impl Storage {
    /// Fails if `epochs` has a restart, after its first `stored_count` seals, that discards stored data.
    pub(crate) fn check_new_restarts(
        &self,
        epochs: &EpochHistory,
        stored_count: usize,
    ) -> Result<()> {
        let last = match self.get_finalized_height() {
            Height(0) => epochs.get_genesis_certificate().into_inner(),
            height => match self.read_certificate(height) {
                Err(StorageError::Missing { .. }) => epochs.get_genesis_certificate().into_inner(),
                certificate => certificate?,
            },
        };
        // A history that continues after a restart has only lost the chain's file.
        let last_epoch = last.statement.epoch;
        let is_contradicted = (epochs.verify_certificate(last))
            .is_err_and(|error| !matches!(error, VerificationError::UnknownEpoch(_)));
        let root = &self.store.root;
        let mut new_seals = epochs.list_all_seals().into_iter().skip(stored_count);
        let Some(restart) = new_seals.find(|link| {
            link.seal.find_restart().is_some() && (is_contradicted || link.seal.epoch >= last_epoch)
        }) else {
            return Ok(());
        };
        let (base, epoch) = (restart.header().get_batch_ref(), restart.seal.epoch);
        let voting = self.store.voting_log.lock().state.collect_evidence();
        let signed_height = voting.find_omitted_vote(epoch, base).unwrap_or_default();
        let applied_height = find_highest_height(root, &[SNAPSHOTS_NAME, TABLES_NAME, INDEX_NAME])?;
        if is_contradicted || applied_height.max(signed_height) > base.height {
            let height = find_highest_stored_height(root)?.max(signed_height);
            return Err(StorageError::DiscardedHeight { height, restart_height: base.height });
        }
        // A refill has written any later pages from an archive, so they are no copy of their heights.
        let target = get_discard_directory(root, restart.header().compute_digest());
        self.truncate_own_log(base.height, || {
            keep_pages_through(root, base.height)?;
            move_derived_files(root, &target, &[OWN_INDEX_NAME, OWN_LOG_NAME], base.height)
        })
    }
}

impl LockedDirectory {
    /// Moves all that is above `height`, or of an epoch after `last_epoch`, to a
    /// subdirectory that is named after `restart_digest`. Returns its path, if it exists. A repeat
    /// completes an interrupted call.
    pub fn move_discarded_data(
        &self,
        last_epoch: Epoch,
        height: Height,
        restart_digest: Digest,
    ) -> Result<Option<PathBuf>> {
        let root = &self.root;
        let target = get_discard_directory(root, restart_digest);
        keep_pages_through(root, height)?;
        move_derived_files(root, &target, &DERIVED_NAMES, height)?;
        if read_aggregate_height(root)? > Some(height) {
            move_file(root, &target, AGGREGATE_NAME)?;
        }
        for name in LOG_NAMES {
            truncate_log(root.get_child(name), &target.get_child(name), height)?;
        }
        let history = root.get_child(HISTORY_NAME);
        if read_watermark(&history)? > height {
            HistoryWatermark::create(&history, height)?;
        }
        let mut log = VotingLog::open(root, 0)?;
        let has_later_record =
            log.state.safety.as_ref().is_some_and(|record| record.epoch > last_epoch);
        if has_later_record || log.state.batches.values().any(|batch| batch.height > height) {
            target.create()?;
            write_value(&target, LOG_NAME, &(0u64, &log.state))?;
            log.state.batches.retain(|_, batch| batch.height <= height);
            log.state.proved.retain(|key, _| key.0 <= height);
            log.state.safety.take_if(|_| has_later_record);
            log.write_checkpoint()?;
        }
        // The chain goes last, because the caller derives `height` from it.
        let seals = read_seals(root)?;
        if seals.len() > last_epoch.as_usize() {
            target.create()?;
            write_value(&target, EPOCHS_NAME, &seals)?;
            write_value(root, EPOCHS_NAME, &&seals[..last_epoch.as_usize()])?;
        }
        Ok(Some(target.path).filter(|path| path.exists()))
    }
}

/// Moves the files above `height` from the subdirectories `names` of `root` to those of `target`.
fn move_derived_files(
    root: &Directory,
    target: &Directory,
    names: &[&str],
    height: Height,
) -> Result<()> {
    for name in names {
        let directory = root.get_child(name);
        for file_name in directory.list()? {
            if parse_last_height(&file_name) > Some(height) {
                move_file(&directory, &target.get_child(name), &file_name)?;
            }
        }
    }
    Ok(())
}

pub(super) fn get_discard_directory(root: &Directory, restart_digest: Digest) -> Directory {
    root.get_child(&format!("discarded-{:.16}", restart_digest.to_string()))
}

/// The greatest height of any batch, proof, snapshot, index file, page of the own log, aggregate or watermark.
pub(crate) fn find_highest_stored_height(root: &Directory) -> Result<Height> {
    find_highest_height(root, &DERIVED_NAMES)
}

/// Like [`find_highest_stored_height`], with only `derived_names` of the derived directories.
fn find_highest_height(root: &Directory, derived_names: &[&str]) -> Result<Height> {
    let mut heights = Vec::from_iter(read_aggregate_height(root)?);
    for name in derived_names {
        heights
            .extend(root.get_child(name).list()?.iter().filter_map(|name| parse_last_height(name)));
    }
    for name in LOG_NAMES {
        let log = HeightLog::open_read_only(root.get_child(name))?;
        let last = log.get_stored().last().map_or(0, |heights| heights.end - 1);
        // The active segment is created for the height after the sealed ones.
        heights.push(Height(last + u64::from(has_unreadable_segment(&log.directory)?)));
        heights.push(log.watermark);
    }
    Ok(heights.into_iter().max().unwrap_or_default())
}

/// Parses `HEIGHT.*` and `FIRST-LAST.*`.
pub(super) fn parse_last_height(file_name: &str) -> Option<Height> {
    file_name.split_once('.')?.0.rsplit('-').next()?.parse().ok()
}

fn has_unreadable_segment(directory: &Directory) -> Result<bool> {
    Ok(directory.path.join(ACTIVE_NAME).exists()
        && tolerate_loss(FrameReader::open(directory, ACTIVE_NAME))?.is_none())
}

/// Moves each segment with an entry above `height` to `target`, after it has copied the other entries.
fn truncate_log(directory: Directory, target: &Directory, height: Height) -> Result<()> {
    if has_unreadable_segment(&directory)? {
        move_file(&directory, target, ACTIVE_NAME)?;
    }
    let (log, end) = (HeightLog::open(directory, 0)?, height.next().0);
    let segments =
        log.list_segments().into_iter().filter(|heights| heights.end > end).collect_vec();
    let mut copy = SegmentWriter::create(&log.directory)?;
    for kept_height in segments.first().map_or(end, |heights| heights.start)..end {
        match log.read(kept_height)? {
            Some(payload) => copy.append(kept_height, &payload)?,
            None => {
                log.install(std::mem::replace(&mut copy, SegmentWriter::create(&log.directory)?))?
            }
        }
    }
    log.install(copy)?;
    let mut names = segments.iter().map(|heights| format_range_name(heights, EXTENSION));
    names.try_for_each(|name| move_file(&log.directory, target, &name))
}

pub(super) fn move_file(source: &Directory, target: &Directory, name: &str) -> Result<()> {
    target.create()?;
    let path = source.path.join(name);
    mutate("rename", &path, || std::fs::rename(&path, target.path.join(name)))?;
    target.sync()?;
    source.sync()
}
