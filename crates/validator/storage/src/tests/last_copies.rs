//! No repair, update or export gives up the last intact copy, or reports an incomplete one as complete.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use silverbrook_types::*;
use tempfile::TempDir;

use super::backups::{restore_defective, update_backup};
use super::faults::{run_with_fault, run_with_unreadable};
use super::fixture::*;
use super::own_log::{
    check_own_history, create_pruned_validator, damage_first_segment, open_with_log,
};
use super::scan::repair::damage_height;
use super::validator::{PRUNE_ALL, Validator};
use crate::own_log::OWN_LOG_NAME;
use crate::*;

const MEMBER: MemberIndex = MemberIndex(0);

fn scan_storage(storage: &Storage) -> Result<()> {
    let throttle = |_| ControlFlow::Continue(());
    storage.scan_files(throttle).and(storage.scan_own_log(throttle))
}

fn export_heights(ledger: &Ledger, source: &Validator, first: u64, last: u64, path: &Path) {
    let heights = (Some(Height(first)), Some(Height(last)));
    export_archive(source.directory.path(), &ledger.epochs, heights, path, IGNORE_PROGRESS)
        .unwrap();
}

#[test]
fn transient_read_error_loses_no_page_batch_snapshot_or_quotas() {
    let ledger = Ledger::generate(60, 3);
    let validator = create_pruned_validator(&ledger, 61).reopen();
    let (data, storage) = (validator.directory.path(), &validator.storage);
    storage.start_own_log(MEMBER).unwrap();
    storage.write_replaced_quotas(ledger.get_batch(50).header(), &[], &[1; 100]).unwrap();
    let mut files = list_files(data);
    files.retain(|file| {
        [OWN_LOG_NAME, "history", "snapshots", "quotas"].iter().any(|it| file.starts_with(it))
    });
    let sectors = files.iter().map(|file| (data.join(file), 300..u64::MAX));
    _ = run_with_unreadable(sectors, || scan_storage(storage));
    assert!(storage.find_feed_start(MEMBER).is_some() && !storage.list_gaps().is_empty());
    scan_storage(storage).unwrap();
    assert_eq!(
        (storage.list_gaps(), storage.list_snapshots().unwrap()),
        (vec![], vec![Height(56)])
    );
    assert!(
        files.iter().filter(|file| file.starts_with("quotas")).all(|it| data.join(it).exists())
    );
    check_own_history(&ledger, storage);
}

#[test]
fn salvage_on_a_full_disk_loses_no_intact_page() {
    let ledger = Ledger::generate(60, 3);
    let validator = Validator::new(&ledger, 1..61, 55);
    validator.archive_and_prune(PRUNE_ALL);
    // The first page has the heights with a version 1 header.
    damage_first_segment(validator.directory.path(), 2);
    let Validator { storage, directory, .. } = validator;
    drop(storage);
    for success_count in 0.. {
        let copy = copy_directory(directory.path());
        let storage = open_with_log(&ledger, copy.path());
        let scan = || storage.scan_own_log(|_| ControlFlow::Continue(()));
        let (result, _) = run_with_fault(success_count, scan);
        scan().unwrap();
        assert_eq!(storage.find_feed_start(MEMBER), Some(Height(FIRST_LANE_HEIGHT)));
        let error = storage.check_own_log(&ledger.epochs).unwrap_err().to_string();
        assert!(error.contains("lacks heights 1 to 4"), "{error}");
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn failed_update_keeps_the_aggregate_that_a_start_reaches() {
    let ledger = Ledger::generate(80, 1);
    let (source, backup) = (Validator::new(&ledger, 1..61, 55), TempDir::new().unwrap());
    source.archive_and_prune(PRUNE_ALL);
    update_backup(&ledger, &source, backup.path()).unwrap();
    ledger.finalize(&source.storage, 61..=80);
    source.write_checkpoint(80);
    damage_height(source.directory.path(), &ledger, 75);
    update_backup(&ledger, &source, backup.path()).unwrap_err();
    let restored = TempDir::new().unwrap();
    restore_backup(backup.path(), &ledger.epochs, restored.path()).unwrap_err();
    let (storage, _) = ledger.open(restored.path());
    let aggregate_height = storage.read_aggregate().unwrap().unwrap().0;
    assert_eq!((storage.get_finalized_height(), aggregate_height), (Height(74), Height(55)));
}

#[test]
fn verification_reads_the_own_log_after_a_failed_update() {
    let ledger = Ledger::generate(60, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    update_backup(&ledger, &source, backup.path()).unwrap();
    run_with_fault(10, || update_backup(&ledger, &source, backup.path())).0.unwrap_err();
    assert!(backup.path().join("update.pending").exists());
    damage_first_segment(backup.path(), 20);
    let error = verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap_err();
    assert!(error.to_string().contains(".member-0 is damaged"), "{error}");
    restore_defective(&ledger, backup.path(), "own log lacks the pruned heights");
}

#[test]
fn backup_of_a_validator_whose_own_log_is_deleted_fails() {
    let ledger = Ledger::generate(60, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    fs::remove_dir_all(source.directory.path().join(OWN_LOG_NAME)).unwrap();
    let expected = "own log lacks the pruned heights 1 to";
    let created = update_backup(&ledger, &source, backup.path());
    for result in [created, verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS)] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    restore_defective(&ledger, backup.path(), expected);

    assert!(accept_own_log_loss(source.directory.path(), &ledger.epochs).unwrap() > 20);
    source.storage.check_own_log(&ledger.epochs).unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap();
    restore_backup(backup.path(), &ledger.epochs, TempDir::new().unwrap().path()).unwrap();
    assert!(source.storage.find_feed_start(MEMBER).is_some());

    // A refill ends the acceptance.
    let (data, archives) = (source.directory.path(), source.archives.path());
    refill_own_log(data, &ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    fs::remove_dir_all(backup.path().join(OWN_LOG_NAME)).unwrap();
    restore_defective(&ledger, backup.path(), expected);
}

#[test]
fn first_backup_continues_after_a_kill_that_left_a_temporary_file() {
    let ledger = Ledger::generate(2, 1);
    let backup = TempDir::new().unwrap();
    fs::write(backup.path().join(".tmpAbCdEf.tmp"), "SILVERBK").unwrap();
    update_backup(&ledger, &Validator::new(&ledger, 1..3, 1), backup.path()).unwrap();
}

#[test]
fn used_output_that_is_absent_or_empty_stops_every_command_until_it_is_forgotten() {
    let ledger = Ledger::generate(60, 1);
    let (source, root) = (Validator::new(&ledger, 1..61, 55), TempDir::new().unwrap());
    let (data, epochs, volume) =
        (source.directory.path(), &ledger.epochs, root.path().join("volume"));
    let [backup, archives] = ["data", "archives/"].map(|name| volume.join(name));
    let run_commands = || {
        [
            create_backup(data, epochs, &backup, Duration::ZERO).err(),
            extend_archives(data, epochs, &archives, IGNORE_PROGRESS).err(),
            prune_history(
                data,
                epochs,
                Copies::Local(&volume.join("archives")),
                PRUNE_ALL,
                IGNORE_PROGRESS,
            )
            .err(),
        ]
    };
    assert!(run_commands().iter().all(Option::is_none));
    fs::remove_dir_all(&volume).unwrap();
    for _ in ["absent", "empty"] {
        for error in run_commands() {
            assert!(matches!(error, Some(StorageError::AbsentOutput { .. })), "{error:?}");
        }
        assert!(list_files(root.path()).is_empty());
        [&backup, &archives].into_iter().for_each(|path| fs::create_dir_all(path).unwrap());
    }
    for path in [&backup, &archives] {
        forget_output(data, ledger.get_root(), path).unwrap();
    }
    assert!(run_commands().iter().all(Option::is_none));
}

#[test]
fn heights_that_are_pruned_between_two_exports_fail_until_an_archive_has_them() {
    let ledger = Ledger::generate(100, 1);
    let (source, volume) = (Validator::new(&ledger, 1..21, 20), TempDir::new().unwrap());
    let export =
        || extend_archives(source.directory.path(), &ledger.epochs, volume.path(), IGNORE_PROGRESS);
    export().unwrap();
    ledger.finalize(&source.storage, 21..=100);
    source.write_checkpoint(100);
    source.archive_and_prune(PRUNE_ALL);
    for _ in 0..2 {
        let message = export().unwrap_err().to_string();
        assert!(message.contains("heights 21 to 86 are gone"), "{message}");
    }
    let (path, _) = list_archives(source.archives.path(), &ledger.epochs).unwrap().remove(0);
    fs::copy(path, volume.path().join("copy.archive")).unwrap();
    assert_eq!(export().unwrap().pruned_heights, 0);
}

#[test]
fn defective_archive_is_renamed_only_once_other_files_hold_its_heights() {
    let ledger = Ledger::generate(60, 1);
    for (is_pruned, length) in itertools::iproduct!([false, true], [20, 2000]) {
        let source = Validator::new(&ledger, 1..61, 55);
        let (data, archives) = (source.directory.path(), source.archives.path());
        source.archive_and_prune(PrunePolicy { max_age_days: is_pruned.then_some(0), ..PRUNE_ALL });
        let (path, _) = list_archives(archives, &ledger.epochs).unwrap().remove(0);
        let intact = fs::read(&path).unwrap();
        fs::write(&path, &intact[..length]).unwrap();
        let check =
            || check_archives(data, &ledger.epochs, (archives, Duration::MAX), IGNORE_PROGRESS);
        if is_pruned {
            assert!(matches!(check(), Err(StorageError::Archive { .. })) && path.exists());
            fs::write(archives.join("copy.archive"), intact).unwrap();
        }
        assert!(matches!(check(), Err(StorageError::ReplacedArchive { .. })) && !path.exists());
        check().unwrap();
        let claim = extend_archive_claim(archives, &ledger.epochs, IGNORE_PROGRESS).unwrap();
        assert_eq!(claim.height, Height(60));
    }
}

#[test]
fn gap_is_repaired_from_an_intact_archive_beside_a_truncated_one() {
    let ledger = Ledger::generate(60, 1);
    let source = Validator::new(&ledger, 1..61, 55);
    let (archives, storage) = (source.archives.path(), &source.storage);
    for (name, last) in [("truncated.archive", 30), ("intact.archive", 60)] {
        export_heights(&ledger, &source, 1, last, &archives.join(name));
    }
    edit_file(&archives.join("truncated.archive"), |bytes| bytes.truncate(500));
    damage_height(source.directory.path(), &ledger, 7);
    storage.read_batch(Height(7)).unwrap_err();
    _ = storage
        .repair_history(&ArchiveSet::list(archives, &ledger.epochs).unwrap(), IGNORE_PROGRESS);
    assert_eq!(&storage.read_batch(Height(7)).unwrap(), ledger.get_batch(7));
}

#[test]
fn running_validator_writes_its_small_files_and_its_index_again() {
    let ledger = Ledger::generate(100, 10);
    let source = create_pruned_validator(&ledger, 61);
    let data = source.directory.path();
    for name in ["retention", "ledger", "own-member"] {
        fs::remove_file(data.join(name)).unwrap();
    }
    for name in ["index", "own-index", "evidence"] {
        fs::rename(data.join(name), source.archives.path().join(name)).unwrap();
    }
    source.storage.repair_metadata().unwrap();
    source.storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    ledger.finalize(&source.storage, 61..=100);
    finish_maintenance(&source.storage);
    update_backup(&ledger, &source, TempDir::new().unwrap().path()).unwrap();
    assert!(["index", "own-index"].iter().all(|name| data.join(name).is_dir()));
}

/// A backup of 1 to 20 is restored, and the peers have pruned below 60.
#[test]
fn refill_completes_the_own_log_at_every_stage_of_a_recovery() {
    let ledger = Ledger::generate(100, 3);
    let peer = Validator::new(&ledger, 1..101, 100);
    let [sufficient, late] = ["sufficient", "late"].map(|name| peer.archives.path().join(name));
    export_heights(&ledger, &peer, 21, 100, &sufficient);
    export_heights(&ledger, &peer, 40, 100, &late);
    for refill_stage in 0..3 {
        let restored = Validator::new(&ledger, 1..21, 20);
        let refill = |path: &Path| {
            refill_own_log(restored.directory.path(), &ledger.epochs, path, IGNORE_PROGRESS)
        };
        for stage in 0..3 {
            match stage {
                0 => {}
                1 => {
                    ledger.install(&restored.storage, 60..101);
                    restored.write_checkpoint(100);
                    restored.storage.recover().unwrap();
                }
                _ => restored.storage.mark_gaps_pruned(Height(60)).unwrap(),
            }
            if stage == refill_stage {
                let message = refill(&late).unwrap_err().to_string();
                assert!(message.contains("lacks heights 21 to"), "{message}");
                assert!(message.contains("start at height 21 or earlier"), "{message}");
                refill(&sufficient).unwrap();
            }
        }
        restored.storage.start_own_log(MEMBER).unwrap();
        restored.storage.check_own_log(&ledger.epochs).unwrap();
        check_own_history(&ledger, &restored.storage);
    }
}

#[test]
fn first_export_to_archives_without_a_manifest_names_a_gap_between_them() {
    let ledger = Ledger::generate(100, 1);
    let (source, earlier) = (Validator::new(&ledger, 1..101, 100), TempDir::new().unwrap());
    for (first, last) in [(1, 20), (41, 100)] {
        export_heights(
            &ledger,
            &source,
            first,
            last,
            &earlier.path().join(format!("{first}.archive")),
        );
    }
    source.archive_and_prune(PRUNE_ALL);
    let export = || {
        extend_archives(source.directory.path(), &ledger.epochs, earlier.path(), IGNORE_PROGRESS)
    };
    let message = export().unwrap_err().to_string();
    assert!(message.contains("heights 21 to 40 are gone"), "{message}");
    fs::remove_file(earlier.path().join(".heights")).unwrap();
    assert_eq!(export().unwrap().pruned_heights, 20);
}

#[test]
fn absent_directory_becomes_no_archive_file_also_after_a_restore() {
    let ledger = Ledger::generate(60, 1);
    let (source, epochs) = (Validator::new(&ledger, 1..61, 55), &ledger.epochs);
    let [backup, restored] = [(); 2].map(|()| TempDir::new().unwrap());
    let archives = source.archives.path().join("archives");
    extend_archives(source.directory.path(), epochs, &archives, IGNORE_PROGRESS).unwrap();
    create_backup(source.directory.path(), epochs, backup.path(), Duration::ZERO).unwrap();
    restore_backup(backup.path(), epochs, restored.path()).unwrap();
    fs::remove_dir_all(&archives).unwrap();
    for data in [source.directory.path(), restored.path()] {
        for error in [
            export_archive(data, epochs, (None, None), &archives, IGNORE_PROGRESS).err(),
            extend_archives(data, epochs, &archives, IGNORE_PROGRESS).err(),
        ] {
            assert!(matches!(error, Some(StorageError::AbsentOutput { .. })), "{error:?}");
        }
    }
}

#[test]
fn backup_that_names_no_member_fails_without_its_listed_own_log() {
    let ledger = Ledger::generate(60, 3);
    let (source, backup) = (create_pruned_validator(&ledger, 61), TempDir::new().unwrap());
    update_backup(&ledger, &source, backup.path()).unwrap();
    fs::remove_file(backup.path().join("own-member")).unwrap();
    fs::remove_dir_all(backup.path().join(OWN_LOG_NAME)).unwrap();
    restore_defective(&ledger, backup.path(), "own log lacks the pruned heights 1 to");
}
