//! Backups of a data directory, taken beside a running validator.
//!
//! A backup never holds the voting log. An old safety record would let a restored validator
//! contradict votes that it cast later; without one, it rejoins through its peers. The index is left
//! out too, because it is rebuilt from the history.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use serde::Serialize;
use silverbrook_types::{GenesisRoot, Height};

use crate::blobs::{AGGREGATE_NAME, EVIDENCE_NAME};
use crate::disk::{Directory, TEMPORARY_SUFFIX, mutate, parse_range_name};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{read_value, write_value};
use crate::height_log::ACTIVE_NAME;
use crate::history::{HISTORY_NAME, History, RETENTION_NAME};
use crate::recovery::recover_history;
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::storage::{MARKER_NAME, PROOFS_NAME, lock_unused};
use crate::{Result, StorageError, segment, voting_log};

/// Marks a backup directory, and holds whether a backup to it has completed.
const BACKUP_NAME: &str = "backup";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// The finalized height from which a validator starts on the copy.
    pub height: Height,
    /// Heights that were absent or damaged in the source. A validator fetches them from its peers.
    pub missing_heights: u64,
    pub copied_bytes: u64,
}

/// Copies `data_directory` to `backup_directory`, which is new, empty or an earlier backup. An
/// earlier backup is updated: only what changed is copied.
pub fn create_backup(
    data_directory: &Path,
    genesis_root: GenesisRoot,
    backup_directory: &Path,
) -> Result<BackupSummary> {
    let source = Directory::new(data_directory, genesis_root);
    History::open_read_only(&source)?;
    let target = Directory::new(backup_directory, genesis_root);
    target.create()?;
    let names = target.list()?;
    let is_backup = tolerate_loss(read_value::<bool>(&target, BACKUP_NAME))?.is_some()
        && !names.iter().any(|name| name == voting_log::LOG_NAME);
    if !is_backup && names.iter().any(|name| name != "lost+found") {
        return Err(StorageError::OutputExists { path: target.path });
    }
    if !is_backup {
        write_value(&target, BACKUP_NAME, &false)?;
    }
    let _lock = target.lock()?;
    let summary = copy_state(&source, &target)?;
    write_value(&target, BACKUP_NAME, &true)?;
    Ok(summary)
}

/// Copies a backup to `data_directory`, which must hold no state.
pub fn restore_backup(
    backup_directory: &Path,
    genesis_root: GenesisRoot,
    data_directory: &Path,
) -> Result<BackupSummary> {
    let source = Directory::new(backup_directory, genesis_root);
    if tolerate_loss(read_value(&source, BACKUP_NAME))? != Some(true) {
        return Err(StorageError::IncompleteBackup { path: source.path });
    }
    let target = Directory::new(data_directory, genesis_root);
    let _lock = lock_unused(&target)?;
    copy_state(&source, &target)
}

/// Copies the history last, so that it reaches at least as far as the snapshots and the aggregate.
fn copy_state(source: &Directory, target: &Directory) -> Result<BackupSummary> {
    target.prepare()?;
    let mut copied_bytes = 0;
    for name in [MARKER_NAME, RETENTION_NAME, AGGREGATE_NAME] {
        copied_bytes += copy_file(source, target, name)?;
    }
    target.sync()?;
    let mut new_segments = Vec::new();
    for child in [SNAPSHOTS_NAME, EVIDENCE_NAME, PROOFS_NAME, HISTORY_NAME] {
        let (source, target) = (source.get_child(child), target.get_child(child));
        target.prepare()?;
        let previous_names = target.list()?;
        // The active segment comes first: if it is sealed meanwhile, the listing has it.
        copied_bytes += copy_file(&source, &target, ACTIVE_NAME)?;
        let mut names = tolerate_loss(source.list())?.unwrap_or_default();
        names.sort();
        for name in &names {
            // All files but the active segment are immutable.
            if name != ACTIVE_NAME
                && !name.ends_with(TEMPORARY_SUFFIX)
                && !target.path.join(name).exists()
            {
                copied_bytes += copy_file(&source, &target, name)?;
                let heights = parse_range_name(name, segment::EXTENSION);
                new_segments.extend(heights.filter(|_| child == HISTORY_NAME));
            }
        }
        target.sync()?;
        if matches!(child, SNAPSHOTS_NAME | PROOFS_NAME) {
            let is_obsolete = |name: &&String| names.binary_search(name).is_err();
            previous_names.iter().filter(is_obsolete).try_for_each(|name| target.remove(name))?;
        }
    }
    let history = History::open_read_only(target)?;
    for height in new_segments.into_iter().flatten() {
        // A read checks the checksum, and records damage as a gap.
        history.log.read(height)?;
    }
    let recovered = recover_history(&history, &Snapshots(target.get_child(SNAPSHOTS_NAME)))?;
    let height = recovered.state.finalized.map_or(Height(0), |last| last.statement.height);
    Ok(BackupSummary { height, missing_heights: history.count_missing_heights(), copied_bytes })
}

/// Copies the file atomically, if it exists. Returns its length.
fn copy_file(source: &Directory, target: &Directory, name: &str) -> Result<u64> {
    let source_path = source.path.join(name);
    let input = tolerate_loss(File::open(&source_path).context("open", &source_path))?;
    let Some(mut input) = input else { return Ok(0) };
    let temporary = target.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
    mutate("write", &temporary, || {
        let mut output = File::create(&temporary)?;
        let length = io::copy(&mut input, &mut output)?;
        output.sync_data()?;
        fs::rename(&temporary, target.path.join(name)).map(|()| length)
    })
}
