//! Backups of a data directory, taken beside a running validator.
//!
//! A backup never holds the voting log. An old safety record would let a restored validator
//! contradict votes that it cast later; without one, it rejoins through its peers. The index is left
//! out too, because it is rebuilt from the history.
//!
//! An update only adds heights, whatever the validator has pruned or lost since the last one. One
//! that fails at any point leaves the backup usable.

mod inspection;
mod manifest;
mod merge;
mod skipped;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rangemap::RangeSet;
use serde::Serialize;
use silverbrook_types::{EpochHistory, Height, SealError};

pub use self::inspection::BackupDefect;
use self::inspection::Inspection;
use self::manifest::{Manifest, list_file_defects, list_history_files, start_update};
use self::merge::{merge_state, remove_state_above};
use self::skipped::{
    copy_skipped_heights, list_accounted_heights, list_skipped_defects, record_skipped_heights,
};
use crate::blobs::{list_lost_evidence, read_aggregate_height};
use crate::checked_files::CheckedFiles;
use crate::disk::{Directory, DirectoryLock, TEMPORARY_SUFFIX};
use crate::epochs::read_seals;
use crate::error::tolerate_loss;
use crate::frame::{has_magic, read_value, write_value};
use crate::history::{History, get_last_height};
use crate::outputs::{check_first_use, record_output};
use crate::own_log::{MEMBER_NAME, OWN_INDEX_NAME, OwnLogCopy, read_member};
use crate::pruning::defer_pruning;
use crate::restart::remove_superseded_restart;
use crate::storage::{MARKER_NAME, check_unused};
use crate::{Progress, Result, StorageError, voting_log};

/// Marks a backup directory, and holds its [`BackupState`].
const BACKUP_NAME: &str = "backup";
/// Lists every height that the backup has held, so that a deleted segment shows.
const HEIGHTS_NAME: &str = "heights";
/// Marks a data directory from the first write of a restore to the last.
const PENDING_RESTORE_NAME: &str = "restore.pending";

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum BackupState {
    /// The first copy has not finished.
    Incomplete,
    /// As formats 1 to 4 leave a backup.
    WithoutManifest,
    WithManifest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The finalized height from which a validator starts on the copy.
    pub height: Height,
    pub first_height: Height,
    /// Heights that are absent or damaged. An operation that leaves any fails.
    pub missing_heights: u64,
    /// Heights above `first_height` that were pruned before a backup copied them.
    pub pruned_heights: u64,
    pub copied_bytes: u64,
}

/// Adds to `backup_directory`, which is new, empty or an earlier backup, what `data_directory` has
/// and it lacks or has damaged. It fails afterwards if a defect remains. It does not read the
/// unchanged history that it has found intact within `max_check_age`.
pub fn create_backup(
    data_directory: &Path,
    epochs: &EpochHistory,
    backup_directory: &Path,
    max_check_age: Duration,
) -> Result<BackupSummary> {
    let genesis_root = epochs.genesis_root();
    let source = Directory::new(data_directory, genesis_root);
    let history = History::open_read_only(&source)?;
    source.check_outside(backup_directory)?;
    let target = Directory::new(backup_directory, genesis_root);
    if !is_backup(&target) {
        let is_temporary = |name: &str| name.starts_with('.') && name.ends_with(TEMPORARY_SUFFIX);
        if target.list()?.iter().any(|name| name != "lost+found" && !is_temporary(name)) {
            return Err(StorageError::OutputExists { path: target.path });
        }
        check_first_use(&source, backup_directory)?;
        target.create()?;
        write_value(&target, BACKUP_NAME, &BackupState::Incomplete)?;
    }
    // Refuses the backup of another ledger.
    let is_update = read_backup_state(&target)? != Some(BackupState::Incomplete);
    let _lock = target.lock()?;
    start_update(&target, || prepare_update(&history, &target, epochs))?;
    record_output(&source, backup_directory);
    if is_update {
        check_seals(&history, &target, epochs)?;
    }
    let checked = CheckedFiles::take_record(&target, max_check_age)?;
    let mut manifest = Manifest::read(&target)?.unwrap_or_default();
    let known = manifest.take_checked(&target, &checked);
    let mut irreplaceable = manifest.repair_permanent_files(&source, &target)?;

    let is_checked = |path: &Path| checked.contains(path);
    let accounted = list_accounted_heights(&target)?;
    record_skipped_heights(&history, &target, &accounted)?;
    let merged = merge_state(&source, &target, epochs, History::open_read_only, &is_checked)?;
    // A prune may have run meanwhile.
    record_skipped_heights(&merged.source, &target, &accounted)?;
    copy_skipped_heights(&source, &merged.target, epochs)?;
    let skipped_defects = list_skipped_defects(&merged.target)?;
    let held = list_held_heights(&merged.target)?;
    let damaged =
        get_last_height(&held).next().0..get_last_height(&merged.source.list_held()).next().0;
    let mut expected = held.clone();
    expected.extend(Some(damaged).filter(|heights| !heights.is_empty()));
    // No gap shows that the validator's newest batches are damaged, so a new backup records them. An
    // update only fails, because the earlier backup must stay valid.
    let recorded = if is_update { &held } else { &expected };
    write_value(&target, HEIGHTS_NAME, &recorded.iter().collect_vec())?;
    let member_defect = copy_member(&source, &target)?;
    let own_log = OwnLogCopy::read(&target, &target, &is_checked)?;
    let mut inspection = Inspection::new(merged.target, expected, own_log)?;
    inspection.remove_obsolete_files(epochs)?;
    irreplaceable.add_absent_quotas(&target, inspection.list_required_quotas(epochs))?;
    let mut file_defects = irreplaceable.write_with_current_files(&target, (&known, &checked))?;
    file_defects.extend(member_defect.into_iter().chain(skipped_defects));
    file_defects.extend(list_lost_evidence(&source, &target)?);
    inspection.check_backup(epochs, file_defects)?;
    checked.write_record(list_history_files(&target)?.iter())?;
    merged.source.log.check_tail().map(|()| inspection.summarize(merged.copied_bytes))
}

/// Fails if neither `source` nor `backup` has a seal that the newest batch follows. No restart accepts a
/// backup with such a batch. `epochs` has the seals of both.
fn check_seals(source: &History, backup: &Directory, epochs: &EpochHistory) -> Result<()> {
    source.load_epochs(epochs)?;
    let epoch = epochs.get_latest().epoch();
    if source.get_finalized().is_some_and(|last| last.epoch > epoch) {
        let defects = vec![BackupDefect::MissingSeal(epoch)];
        return Err(StorageError::Backup { path: backup.path.clone(), defects });
    }
    Ok(())
}

/// Records whose own log `backup` must hold. Returns a defect if `source` has lost that file.
fn copy_member(source: &Directory, backup: &Directory) -> Result<Option<BackupDefect>> {
    match [read_member(source)?, read_member(backup)?] {
        [Some(member), stored] if stored != Some(member) => {
            write_value(backup, MEMBER_NAME, &member).map(|_| None)
        }
        // The index shows that a validator with an own log has run in `source`.
        [None, None] if source.list()?.iter().any(|name| name == OWN_INDEX_NAME) => {
            Ok(Some(BackupDefect::MissingFile(source.path.join(MEMBER_NAME))))
        }
        _ => Ok(None),
    }
}

/// Checks every file of a backup against its manifest, each batch against its certificate, and the snapshot from which
/// a validator would start against its certified root. It changes nothing.
pub fn verify_backup(
    backup_directory: &Path,
    epochs: &EpochHistory,
    progress: Progress,
) -> Result<BackupSummary> {
    let (backup, _lock) = open_backup(backup_directory, epochs)?;
    let history = open_usable_history(&backup)?;
    history.load_epochs(epochs)?;
    let held = list_expected_heights(&history)?;
    let inspection = Inspection::verify_contents(history, held, epochs, progress)?;
    inspection.check_backup(epochs, list_file_defects(&backup)?).map(|()| inspection.summarize(0))
}

/// Copies what is intact in a backup to `data_directory`, which must hold no state but that of an
/// unfinished restore. It fails afterwards if the copy lacks a height, or cannot restart the ledger
/// without a peer.
pub fn restore_backup(
    backup_directory: &Path,
    epochs: &EpochHistory,
    data_directory: &Path,
) -> Result<BackupSummary> {
    let (source, _source_lock) = open_backup(backup_directory, epochs)?;
    let target = Directory::new(data_directory, epochs.genesis_root());
    let _lock = start_restore(&source, &target, epochs)?;
    let merged = merge_state(&source, &target, epochs, open_usable_history, &|_| false)?;
    defer_pruning(&target)?;
    // The copy gets no member, because another member's validator may start in it.
    let manifest = Manifest::read(&source)?.unwrap_or_default();
    let own_log = manifest.read_own_log(&target, &source)?;
    let inspection =
        Inspection::new(merged.target, list_expected_heights(&merged.source)?, own_log)?;
    let lost_files = manifest.compare_permanent_files(&source, &target);
    let result = inspection.check_restored(epochs, lost_files);
    target.remove(PENDING_RESTORE_NAME)?;
    target.sync()?;
    result.map(|()| inspection.summarize(merged.copied_bytes))
}

/// Marks `target`, or checks that `source` continues its unfinished restore. Returns its lock.
fn start_restore(
    source: &Directory,
    target: &Directory,
    epochs: &EpochHistory,
) -> Result<DirectoryLock> {
    target.create()?;
    let lock = target.lock()?;
    if has_unfinished_restore(target) {
        prepare_update(&open_usable_history(source)?, target, epochs)?;
    } else {
        check_unused(target)?;
        write_value(target, PENDING_RESTORE_NAME, &())?;
    }
    Ok(lock)
}

/// Undoes the incomplete part of an interrupted copy, and fails if `target` has another history.
fn prepare_update(source: &History, target: &Directory, epochs: &EpochHistory) -> Result<()> {
    let previous = History::open_without_marker(target)?;
    let last_height = get_last_height(&list_held_heights(&previous)?);
    remove_state_above(target, last_height)?;
    source.load_epochs(epochs)?;
    remove_superseded_restart(source, epochs, &previous, last_height)?;
    check_same_history(source, &previous, epochs)
}

/// An earlier release ignores the marker, and may have run a validator in the directory.
fn has_unfinished_restore(root: &Directory) -> bool {
    root.path.join(PENDING_RESTORE_NAME).exists() && !root.path.join(voting_log::LOG_NAME).exists()
}

/// A validator would prune a backup that it used as its data directory.
pub(crate) fn check_not_backup(root: &Directory) -> Result<()> {
    match is_backup(root) {
        true => Err(StorageError::BackupAsDataDirectory { path: root.path.clone() }),
        false => check_restore_finished(root),
    }
}

/// A backup of a partial copy, or a restart from it, would omit the rest.
pub(crate) fn check_restore_finished(root: &Directory) -> Result<()> {
    match has_unfinished_restore(root) {
        true => Err(StorageError::UnfinishedRestore { path: root.path.clone() }),
        false => Ok(()),
    }
}

/// The returned lock keeps updates out.
fn open_backup(path: &Path, epochs: &EpochHistory) -> Result<(Directory, Option<DirectoryLock>)> {
    let backup = Directory::new(path, epochs.genesis_root());
    if read_backup_state(&backup)? == Some(BackupState::Incomplete) || !is_backup(&backup) {
        return Err(StorageError::IncompleteBackup { path: backup.path });
    }
    backup.lock_shared().map(|lock| (backup, lock))
}

/// Opens a backup's history without the heights that a restart has discarded, and without those that
/// an interrupted update has added after a gap, to which no aggregate or proof leads.
fn open_usable_history(backup: &Directory) -> Result<History> {
    let history = History::open_without_marker(backup)?;
    for heights in history.list_discarded(&read_seals(backup)?)? {
        history.log.exclude_heights(heights);
    }
    if let Some(recorded) = read_recorded_heights(backup)?.last() {
        let held = history.list_held();
        let aggregate_end = read_aggregate_height(backup)?.unwrap_or_default().next().0;
        let end = recorded.end.max(aggregate_end);
        history.log.exclude_heights(held.get(&end).map_or(end, |added| added.end)..u64::MAX);
    }
    let last = history.read_certificate_below(Height(u64::MAX))?;
    history.set_finalized(last.map(|certificate| certificate.statement));
    Ok(history)
}

/// The heights that a history from [`open_usable_history`] must have.
fn list_expected_heights(history: &History) -> Result<RangeSet<u64>> {
    let recorded = read_recorded_heights(&history.root)?;
    Ok(if recorded.is_empty() {
        history.list_held()
    } else {
        &recorded | &history.log.get_stored()
    })
}

/// Fails unless one history continues the other. `epochs` has the seals of `source`, and gets those of
/// `backup`.
fn check_same_history(source: &History, backup: &History, epochs: &EpochHistory) -> Result<()> {
    let reject =
        |history: &History| Err(StorageError::OtherHistory { path: history.root.path.clone() });
    match backup.load_epochs(epochs) {
        Err(StorageError::EpochChain(SealError::Conflict(_))) => return reject(backup),
        result => result?,
    }
    let seals = epochs.list_all_seals();
    for (history, other) in [(backup, source), (source, backup)] {
        if !history.list_discarded(&seals)?.is_empty() {
            return reject(history);
        } else if let Some(last) = history.get_finalized()
            && other.contradicts_header(&last)?
        {
            return reject(backup);
        }
    }
    // The snapshots and proofs of discarded heights remain even if their batches are lost.
    let lost = backup.get_finalized_height()..get_last_height(&list_held_heights(backup)?);
    let new_seals = seals.iter().skip(read_seals(&backup.root)?.len());
    match new_seals.filter_map(|link| link.seal.find_restart()).any(|(at, _)| lost.contains(&at)) {
        true => reject(backup),
        false => Ok(()),
    }
}

fn read_recorded_heights(root: &Directory) -> Result<RangeSet<u64>> {
    let recorded = tolerate_loss(read_value::<Vec<Range<u64>>>(root, HEIGHTS_NAME))?;
    Ok(recorded.into_iter().flatten().filter(|heights| !heights.is_empty()).collect())
}

fn list_held_heights(history: &History) -> Result<RangeSet<u64>> {
    Ok(&read_recorded_heights(&history.root)? | &history.list_held())
}

/// Any one of the markers may be damaged or deleted.
fn is_backup(root: &Directory) -> bool {
    let is_container = |name| has_magic(&root.path.join(name)).unwrap_or(false);
    [BACKUP_NAME, HEIGHTS_NAME].iter().any(|name| root.path.join(name).is_file())
        && !root.path.join(voting_log::LOG_NAME).exists()
        && (is_container(BACKUP_NAME) || is_container(MARKER_NAME))
}

fn read_backup_state(backup: &Directory) -> Result<Option<BackupState>> {
    tolerate_loss(read_value(backup, BACKUP_NAME))
}
