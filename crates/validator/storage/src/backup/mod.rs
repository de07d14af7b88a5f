//! Backups of a data directory, taken beside a running validator.
//!
//! A backup never holds the voting log. An old safety record would let a restored validator
//! contradict votes that it cast later; without one, it rejoins through its peers. The index is left
//! out too, because it is rebuilt from the history.
//!
//! An update only adds heights, whatever the validator has pruned or lost since the last one.

mod inspection;
mod merge;

use std::path::Path;

use serde::Serialize;
use silverbrook_types::{EpochHistory, GenesisRoot, Height};

pub use self::inspection::BackupDefect;
use self::inspection::Inspection;
use self::merge::merge_state;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{has_magic, read_value, write_value};
use crate::history::History;
use crate::storage::{MARKER_NAME, lock_unused};
use crate::{Progress, Result, StorageError, check_unlocked, voting_log};

/// Marks a backup directory, and holds whether a backup to it has completed.
const BACKUP_NAME: &str = "backup";
/// Lists every height that the backup has held, so that a deleted segment shows.
const HEIGHTS_NAME: &str = "heights";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The finalized height from which a validator starts on the copy.
    pub height: Height,
    pub first_height: Height,
    /// Heights that are absent or damaged. A validator fetches them from its peers.
    pub missing_heights: u64,
    /// Heights above `first_height` that were pruned before a backup copied them.
    pub pruned_heights: u64,
    pub copied_bytes: u64,
}

/// Adds to `backup_directory`, which is new, empty or an earlier backup, what `data_directory` has
/// and it lacks or has damaged. It fails afterwards if a defect remains.
pub fn create_backup(
    data_directory: &Path,
    genesis_root: GenesisRoot,
    backup_directory: &Path,
) -> Result<BackupSummary> {
    let source = Directory::new(data_directory, genesis_root);
    History::open_read_only(&source)?;
    source.check_outside(backup_directory)?;
    let target = Directory::new(backup_directory, genesis_root);
    target.create()?;
    if !is_backup(&target) {
        if target.list()?.iter().any(|name| name != "lost+found") {
            return Err(StorageError::OutputExists { path: target.path });
        }
        write_value(&target, BACKUP_NAME, &false)?;
    }
    // Refuses the backup of another ledger.
    read_completion(&target)?;
    let _lock = target.lock()?;
    let (history, copied_bytes) = merge_state(&source, &target)?;
    let inspection = Inspection::new(history)?;
    inspection.record_heights()?;
    inspection.remove_obsolete_snapshots()?;
    write_value(&target, BACKUP_NAME, &true)?;
    inspection.check_defects().map(|()| inspection.summarize(copied_bytes))
}

/// Checks every file of a backup, each batch against its certificate, and the snapshot from which
/// a validator would start against its certified root. It changes nothing.
pub fn verify_backup(
    backup_directory: &Path,
    epochs: &EpochHistory,
    progress: Progress,
) -> Result<BackupSummary> {
    let backup = open_backup(backup_directory, epochs.genesis_root())?;
    let inspection = Inspection::verify_contents(&backup, epochs, progress)?;
    inspection.check_defects().map(|()| inspection.summarize(0))
}

/// Copies what is intact in a backup to `data_directory`, which must hold no state.
pub fn restore_backup(
    backup_directory: &Path,
    genesis_root: GenesisRoot,
    data_directory: &Path,
) -> Result<BackupSummary> {
    let source = open_backup(backup_directory, genesis_root)?;
    let target = Directory::new(data_directory, genesis_root);
    let _lock = lock_unused(&target)?;
    let (history, copied_bytes) = merge_state(&source, &target)?;
    Ok(Inspection::new(history)?.summarize(copied_bytes))
}

/// A validator would prune a backup that it used as its data directory.
pub(crate) fn check_not_backup(root: &Directory) -> Result<()> {
    match is_backup(root) {
        true => Err(StorageError::BackupAsDataDirectory { path: root.path.clone() }),
        false => Ok(()),
    }
}

fn open_backup(path: &Path, genesis_root: GenesisRoot) -> Result<Directory> {
    let backup = Directory::new(path, genesis_root);
    if read_completion(&backup)? == Some(false) || !is_backup(&backup) {
        return Err(StorageError::IncompleteBackup { path: backup.path });
    }
    check_unlocked(path).map(|()| backup)
}

/// Any one of the markers may be damaged or deleted.
fn is_backup(root: &Directory) -> bool {
    let is_container = |name| has_magic(&root.path.join(name)).unwrap_or(false);
    [BACKUP_NAME, HEIGHTS_NAME].iter().any(|name| root.path.join(name).is_file())
        && !root.path.join(voting_log::LOG_NAME).exists()
        && (is_container(BACKUP_NAME) || is_container(MARKER_NAME))
}

fn read_completion(backup: &Directory) -> Result<Option<bool>> {
    tolerate_loss(read_value(backup, BACKUP_NAME))
}
