//! Creating, repairing and restoring backups.

mod faults;
mod incremental;
mod manifests;

use std::fs;
use std::path::Path;
use std::time::Duration;

use silverbrook_types::*;
use tempfile::TempDir;

use super::faults::run_with_fault;
use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::frame::write_value;
use crate::quotas::QUOTAS_NAME;
use crate::*;

/// Rereads the whole backup. The paths of earlier backups would add operations to each later one, and a
/// loop that fails every operation in turn would not end.
pub fn create_backup(data: &Path, epochs: &EpochHistory, backup: &Path) -> Result<BackupSummary> {
    fs::remove_dir_all(data.join(outputs::OUTPUTS_NAME)).ok();
    crate::create_backup(data, epochs, backup, Duration::ZERO)
}

pub fn update_backup(ledger: &Ledger, source: &Validator, backup: &Path) -> Result<BackupSummary> {
    create_backup(source.directory.path(), &ledger.epochs, backup)
}

/// Formats 1 to 4 have no manifest.
pub fn convert_backup_to_format_4(ledger: &Ledger, backup: &Path) {
    fs::remove_file(backup.join("manifest")).unwrap();
    write_value(&disk::Directory::new(backup, ledger.get_root()), "backup", &true).unwrap();
}

/// Restores `backup`. Returns the height at which the validator starts, and its readable heights.
pub fn restore_heights(ledger: &Ledger, backup: &Path) -> (u64, Vec<u64>) {
    let restored = TempDir::new().unwrap();
    restore_backup(backup, &ledger.epochs, restored.path()).unwrap();
    list_readable_heights(ledger, restored.path())
}

/// Like [`restore_heights`] for a restore that must fail with `expected_message`.
pub fn restore_defective(
    ledger: &Ledger,
    backup: &Path,
    expected_message: &str,
) -> (u64, Vec<u64>) {
    let restored = TempDir::new().unwrap();
    let message = restore_backup(backup, &ledger.epochs, restored.path()).unwrap_err().to_string();
    assert!(message.contains(expected_message), "{message}");
    list_readable_heights(ledger, restored.path())
}

fn list_readable_heights(ledger: &Ledger, data_directory: &Path) -> (u64, Vec<u64>) {
    let (storage, recovered) = ledger.open(data_directory);
    let height = ledger.check_recovered(&storage, &recovered);
    (height, (1..=height).filter(|&height| storage.read_batch(Height(height)).is_ok()).collect())
}

#[test]
fn restore_checks_a_snapshot_without_its_own_batch_against_the_next_batch() {
    let ledger = Ledger::generate(60, 5);
    for is_certified in [true, false] {
        let source = Validator::new(&ledger, 1..61, 10);
        if !is_certified {
            let Snapshot { height, mut accounts, quotas, .. } =
                source.storage.read_snapshot(Height(10)).unwrap().unwrap();
            accounts[0].balance.0 += 1;
            source
                .storage
                .write_snapshot(height, &quotas, accounts.into_iter(), &Default::default())
                .unwrap();
        }
        let [backup, restored] = [(); 2].map(|()| TempDir::new().unwrap());
        update_backup(&ledger, &source, backup.path()).unwrap();
        super::scan::repair::damage_height(backup.path(), &ledger, 10);
        let result = restore_backup(backup.path(), &ledger.epochs, restored.path());
        let message = result.unwrap_err().to_string();
        assert!(message.contains("heights 10 to 10 are missing"), "{message}");
        assert_eq!(message.contains("10.snapshot is damaged"), !is_certified, "{message}");
    }
}

#[test]
fn backup_is_incremental_and_restores_all_but_the_safety_record() {
    let ledger = Ledger::generate(60, 5);
    let (directory, output) = (ledger.init(), TempDir::new().unwrap());
    let (backup, restored) = (output.path().join("backup"), output.path().join("restored"));
    let (storage, _) = ledger.open(directory.path());
    storage.append(&[create_safety(9)]).unwrap();
    ledger.finalize(&storage, 1..=55);
    ledger.write_snapshot(&storage, 50).unwrap();
    storage.write_aggregate(Height(52), b"aggregate").unwrap();
    let epochs = &ledger.epochs;
    let first = create_backup(directory.path(), epochs, &backup).unwrap();
    ledger.finalize(&storage, 56..=60);
    let second = create_backup(directory.path(), epochs, &backup).unwrap();
    assert_eq!((first.height, second.height, second.missing_heights), (Height(55), Height(60), 0));
    assert!(second.copied_bytes < first.copied_bytes / 3);
    assert!(list_files(&backup).iter().all(|file| !file.to_string_lossy().contains("voting")));

    let result = create_backup(directory.path(), epochs, ledger.init().path());
    assert!(matches!(result, Err(StorageError::OutputExists { .. })));
    let result = restore_backup(&backup, epochs, ledger.init().path());
    assert!(matches!(result, Err(StorageError::AlreadyInitialized { .. })));
    let result = restore_backup(directory.path(), epochs, &restored);
    assert!(matches!(result, Err(StorageError::IncompleteBackup { .. })));
    restore_backup(&backup, epochs, &restored).unwrap();
    let (storage, recovered) = ledger.open(&restored);
    assert_eq!((ledger.check_recovered(&storage, &recovered), recovered.state.safety), (60, None));
    assert_eq!(storage.read_aggregate().unwrap(), Some((Height(52), b"aggregate".to_vec())));
    assert_eq!(storage.read_proof(Height(60)).unwrap(), Some(ledger.create_proof(60)));
}

#[test]
fn backup_keeps_its_heights_and_snapshot_whatever_the_validator_prunes_or_loses() {
    let ledger = Ledger::generate(100, 3);
    let (backup, pruned) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..61, 55));
    update_backup(&ledger, &pruned, backup.path()).unwrap();
    assert_eq!(pruned.archive_and_prune(PRUNE_ALL).first_height, Height(42));
    for source in [pruned, Validator::new(&ledger, 1..1, 0), Validator::new(&ledger, 1..11, 10)] {
        update_backup(&ledger, &source, backup.path()).unwrap();
        assert_eq!(restore_heights(&ledger, backup.path()), (60, (1..=60).collect()));
        assert!(backup.path().join("snapshots/0000000000055.snapshot").exists());
    }
    let synced = Validator::new(&ledger, 80..101, 100);
    let message = update_backup(&ledger, &synced, backup.path()).unwrap_err().to_string();
    assert!(message.contains("heights 61 to 79 are missing"), "{message}");
    synced.storage.mark_gaps_pruned(Height(80)).unwrap();
    let message = update_backup(&ledger, &synced, backup.path()).unwrap_err().to_string();
    assert!(message.contains("own log lacks the pruned heights 61 to 79"), "{message}");
    let archived = Validator::new(&ledger, 1..101, 100);
    archived.archive_and_prune(PRUNE_ALL);
    let (data, archives) = (synced.directory.path(), archived.archives.path());
    refill_own_log(data, &ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
    let message = update_backup(&ledger, &synced, backup.path()).unwrap_err().to_string();
    assert!(message.contains("heights 61 to 79 were pruned before it copied them"), "{message}");
    fs::remove_file(backup.path().join("skipped-heights")).unwrap();
    assert_eq!(update_backup(&ledger, &synced, backup.path()).unwrap().pruned_heights, 19);
    assert_eq!(restore_heights(&ledger, backup.path()), (100, (1..=60).chain(80..=100).collect()));
}

#[test]
fn damage_to_any_file_of_a_backup_is_found_and_then_repaired() {
    let ledger = Ledger::generate(20, 3);
    let (intact, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..11, 10));
    source.storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    let quotas = source.storage.store.root.get_child(QUOTAS_NAME);
    quotas.prepare().unwrap();
    write_value(&quotas, &"0".repeat(64), &()).unwrap();
    update_backup(&ledger, &source, intact.path()).unwrap();
    ledger.finalize(&source.storage, 11..=20);
    update_backup(&ledger, &source, intact.path()).unwrap();
    let files = list_files(intact.path()).into_iter().filter(|file| !file.ends_with("lock"));
    for (file, is_erased) in itertools::iproduct!(files, [false, true]) {
        let backup = copy_directory(intact.path());
        let verify = || verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS);
        edit_file(&backup.path().join(&file), |bytes| match bytes.len() / 2 {
            _ if is_erased => bytes.fill(0),
            middle => bytes[middle] ^= 1,
        });
        let message = verify().unwrap_err().to_string();
        assert!(message.contains(&format!("{} is damaged", file.display())), "{message}");
        assert_eq!(list_files(backup.path()), list_files(intact.path()));
        update_backup(&ledger, &source, backup.path()).unwrap();
        assert_eq!(verify().unwrap().height, Height(20), "{file:?}");
    }
}

#[test]
fn lost_segment_that_the_validator_has_pruned_is_a_failure() {
    let ledger = Ledger::generate(60, 3);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..11, 10));
    update_backup(&ledger, &source, backup.path()).unwrap();
    ledger.finalize(&source.storage, 11..=60);
    source.write_checkpoint(55);
    update_backup(&ledger, &source, backup.path()).unwrap();
    source.archive_and_prune(PRUNE_ALL);
    fs::remove_file(backup.path().join("history/0000000000001-0000000000010.log")).unwrap();
    for _ in 0..2 {
        let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
        assert!(message.contains("heights 1 to 10 are missing"), "{message}");
    }
    let restored = restore_defective(&ledger, backup.path(), "heights 1 to 10 are missing");
    assert_eq!(restored, (60, (11..=60).collect()));
}

#[test]
fn snapshot_with_valid_checksums_and_another_state_root_fails_verification() {
    let ledger = Ledger::generate(10, 3);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..11, 10));
    source
        .storage
        .write_snapshot(Height(10), &QUOTAS, ledger.states[2].iter().copied(), &Default::default())
        .unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    let error = verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap_err();
    assert!(error.to_string().contains("10.snapshot is damaged"), "{error}");
}

#[test]
fn update_that_fails_at_any_step_leaves_a_usable_backup() {
    let ledger = Ledger::generate(40, 1);
    let earlier = TempDir::new().unwrap();
    update_backup(&ledger, &Validator::new(&ledger, 1..37, 30), earlier.path()).unwrap();
    let source = Validator::new(&ledger, 1..41, 40);
    source.archive_and_prune(PRUNE_ALL);
    for success_count in 0.. {
        let backup = copy_directory(earlier.path());
        let update = || update_backup(&ledger, &source, backup.path()).is_ok();
        let (is_complete, _) = run_with_fault(success_count, update);
        let (height, readable) = restore_heights(&ledger, backup.path());
        assert!(height >= 36 && readable.len() as u64 == height, "step {success_count}");
        if is_complete {
            break;
        }
    }
}

#[test]
fn backup_is_not_used_as_a_data_directory_or_stored_in_one() {
    let ledger = Ledger::generate(5, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..6, 5));
    update_backup(&ledger, &source, backup.path()).unwrap();
    let result = ledger.try_open(backup.path());
    assert!(matches!(result, Err(StorageError::BackupAsDataDirectory { .. })));
    let result = update_backup(&ledger, &source, &source.directory.path().join("copy"));
    assert!(matches!(result, Err(StorageError::InsideDataDirectory { .. })));
}

#[test]
fn update_repairs_a_deleted_marker_and_damage_to_files_that_the_validator_no_longer_has() {
    let ledger = Ledger::generate(40, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..31, 2));
    update_backup(&ledger, &source, backup.path()).unwrap();
    for name in ["proofs/0000000000001-0000000000030.log", "snapshots/0000000000002.snapshot"] {
        edit_file(&backup.path().join(name), |bytes| bytes[200] ^= 1);
    }
    fs::remove_file(backup.path().join("backup")).unwrap();
    update_backup(&ledger, &Validator::new(&ledger, 1..41, 25), backup.path()).unwrap();
    verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap();
}
