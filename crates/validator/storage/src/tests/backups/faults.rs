//! A backup passes only if it alone can restart the ledger, and no failed update changes that.

use std::fs;
use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::*;
use tempfile::TempDir;

use crate::disk::Directory;
use crate::frame::FrameWriter;
use crate::history::History;
use crate::tests::backups::{create_backup, restore_defective, restore_heights, update_backup};
use crate::tests::faults::run_with_fault;
use crate::tests::fixture::*;
use crate::tests::scan::repair::damage_height;
use crate::tests::validator::{PRUNE_ALL, Validator};
use crate::*;

fn open_restored(ledger: &Ledger, backup: &Path) -> (Storage, TempDir) {
    let restored = TempDir::new().unwrap();
    restore_backup(backup, &ledger.epochs, restored.path()).unwrap();
    (ledger.open(restored.path()).0, restored)
}

/// Release 2 has format version 3, and no watermark that would show the number of lost heights.
fn convert_to_release_2(ledger: &Ledger, data: &Path) {
    fs::remove_file(data.join("history/watermark")).unwrap();
    let root = Directory::new(data, ledger.get_root());
    let mut marker = FrameWriter::create_with_version(&root, 3).unwrap();
    marker.append_frame(&[]).unwrap();
    marker.publish("ledger").unwrap();
}

#[test]
fn backup_of_a_validator_that_finalizes_meanwhile_has_every_proof() {
    let ledger = Ledger::generate(300, 1);
    let source = Validator::new(&ledger, 1..2, 1);
    let backups = std::thread::scope(|scope| {
        let writer =
            scope.spawn(|| (2..=300).for_each(|at| ledger.finalize(&source.storage, at..=at)));
        let mut backups = Vec::new();
        while backups.is_empty() || !writer.is_finished() {
            let backup = TempDir::new().unwrap();
            update_backup(&ledger, &source, backup.path()).unwrap();
            backups.push(backup);
        }
        backups
    });
    for backup in backups {
        assert_eq!(open_restored(&ledger, backup.path()).0.list_missing_proofs(), []);
    }
}

#[test]
fn update_that_fails_at_any_step_restores_a_consistent_state() {
    let ledger = Ledger::generate(100, 1);
    let earlier = TempDir::new().unwrap();
    update_backup(&ledger, &Validator::new(&ledger, 1..21, 10), earlier.path()).unwrap();
    let [whole, pruned] = [(); 2].map(|()| Validator::new(&ledger, 1..101, 95));
    pruned.archive_and_prune(PRUNE_ALL);
    for source in [whole, pruned] {
        for success_count in 0.. {
            let backup = copy_directory(earlier.path());
            // The record of each earlier copy would add operations. That of the archives supplies the pruned heights.
            let root = &source.storage.store.root;
            fs::remove_dir_all(root.path.join(outputs::OUTPUTS_NAME)).ok();
            outputs::record_output(root, source.archives.path());
            let update = || {
                crate::create_backup(&root.path, &ledger.epochs, backup.path(), Duration::ZERO)
                    .is_ok()
            };
            let (is_complete, _) = run_with_fault(success_count, update);
            let verified = verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap();
            let (storage, _directory) = open_restored(&ledger, backup.path());
            let height = storage.get_finalized_height();
            assert!(height >= Height(20) && height == verified.height, "step {success_count}");
            assert!(storage.read_aggregate().unwrap().unwrap().0 <= height, "step {success_count}");
            assert!(storage.list_snapshots().unwrap().last() <= Some(&height));
            assert_eq!(storage.read_proof(Height(100)).unwrap().is_some(), height == Height(100));
            assert!(storage.list_missing_proofs().iter().all(|lost| lost.start > Height(20)));
            if is_complete {
                assert_eq!((height, storage.list_missing_proofs()), (Height(100), vec![]));
                assert_eq!(verified.pruned_heights, 0);
                break;
            }
        }
    }
}

#[test]
fn backup_without_an_aggregate_or_its_proofs_is_defective() {
    let ledger = Ledger::generate(60, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..61, 55));
    source.archive_and_prune(PRUNE_ALL);
    edit_file(&source.directory.path().join("aggregate"), |bytes| bytes[80] ^= 1);
    let expected = "neither its aggregate nor its batch proofs cover heights 1 to";
    let created = update_backup(&ledger, &source, backup.path());
    for result in [created, verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS)] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(restore_defective(&ledger, backup.path(), expected).0, 60);
}

#[test]
fn restore_names_the_newest_heights_that_the_backup_has_lost() {
    let ledger = Ledger::generate(8, 1);
    let backup = TempDir::new().unwrap();
    for end in [5, 9] {
        update_backup(&ledger, &Validator::new(&ledger, 1..end, 1), backup.path()).unwrap();
    }
    let (segment, expected) =
        (backup.path().join("history/0000000000005-0000000000008.log"), "heights 5 to 8");
    edit_file(&segment, |bytes| bytes.truncate(bytes.len() - 1));
    assert_eq!(restore_defective(&ledger, backup.path(), expected).0, 4);
    fs::remove_file(segment).unwrap();
    assert_eq!(restore_defective(&ledger, backup.path(), expected).0, 4);
}

#[test]
fn damaged_height_that_the_validator_has_pruned_is_restored_as_a_gap() {
    let ledger = Ledger::generate(60, 3);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..61, 55));
    update_backup(&ledger, &source, backup.path()).unwrap();
    source.archive_and_prune(PRUNE_ALL);
    update_backup(&ledger, &source, backup.path()).unwrap();
    damage_height(backup.path(), &ledger, 7);
    for is_format_3 in [false, true] {
        if is_format_3 {
            let root = Directory::new(backup.path(), ledger.get_root());
            frame::write_value(&root, retention::PRUNED_GAPS_NAME, &42u64).unwrap();
        }
        let restored = TempDir::new().unwrap();
        let error = restore_backup(backup.path(), &ledger.epochs, restored.path()).unwrap_err();
        assert!(error.to_string().contains("heights 7 to 7"), "{error}");
        assert_eq!(ledger.open(restored.path()).0.list_gaps(), [Height(7)..Height(8)]);
    }
}

#[test]
fn damaged_newest_batch_is_named_and_all_others_are_copied() {
    let ledger = Ledger::generate(6, 1);
    let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 1..7, 1);
    let (data, epochs, backup) = (directory.path(), &ledger.epochs, TempDir::new().unwrap());
    let export = |name, last_height| {
        export_archive(
            data,
            epochs,
            (None, last_height),
            &archives.path().join(name),
            IGNORE_PROGRESS,
        )
    };
    export("whole", None).unwrap();
    drop(storage);
    // A start seals the active segment.
    drop(ledger.open(data));
    damage_height(data, &ledger, 6);

    let message = create_backup(data, epochs, backup.path()).unwrap_err().to_string();
    assert!(message.contains("heights 6 to 6"), "{message}");
    assert_eq!(restore_defective(&ledger, backup.path(), "heights 6 to 6").0, 5);
    let extended = extend_archives(data, epochs, archives.path(), IGNORE_PROGRESS);
    assert!(matches!(extended, Err(StorageError::Missing { height: Height(6) })));
    assert_eq!(list_archives(archives.path(), epochs).unwrap()[0].1, Height(1)..Height(6));
    assert!(matches!(export("all", None), Err(StorageError::Missing { height: Height(6) })));
    export("early", Some(Height(2))).unwrap();

    import_archives(data, epochs, &archives.path().join("whole"), IGNORE_PROGRESS).unwrap();
    create_backup(data, epochs, backup.path()).unwrap();
    assert_eq!(restore_heights(&ledger, backup.path()), (6, (1..=6).collect_vec()));
}

#[test]
fn update_from_a_history_that_lost_its_end_fails_and_leaves_the_backup_valid() {
    let ledger = Ledger::generate(5, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..4, 1));
    update_backup(&ledger, &source, backup.path()).unwrap();
    let path = source.directory.path().join("history/active.log");
    let boundary = get_length(&path);
    ledger.finalize(&source.storage, 4..=5);
    edit_file(&path, |bytes| bytes.truncate(boundary));
    for _ in 0..2 {
        let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
        assert!(message.contains("heights 4 to 5"), "{message}");
        verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap();
    }
    assert_eq!(restore_heights(&ledger, backup.path()), (3, vec![1, 2, 3]));
}

#[test]
fn readers_of_a_backup_share_its_lock_and_exclude_an_update() {
    let ledger = Ledger::generate(5, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..6, 5));
    update_backup(&ledger, &source, backup.path()).unwrap();
    let use_backup = |_| {
        let result = update_backup(&ledger, &source, backup.path());
        assert!(matches!(result, Err(StorageError::Locked { .. })));
        assert_eq!(restore_heights(&ledger, backup.path()).0, 5);
        std::ops::ControlFlow::Break(())
    };
    let result = verify_backup(backup.path(), &ledger.epochs, &use_backup);
    assert!(matches!(result, Err(StorageError::Interrupted)));
}

#[test]
fn backup_holds_the_published_addresses() {
    let ledger = Ledger::generate(1, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..2, 1));
    source.storage.write_addresses(&AddressBook::default()).unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    let (_storage, restored) = open_restored(&ledger, backup.path());
    let read_file = |directory: &TempDir| fs::read(directory.path().join("addresses")).unwrap();
    assert_eq!(read_file(&restored), read_file(&source.directory));
}

#[test]
fn damaged_header_or_end_of_the_active_segment_fails_a_backup_until_its_repair() {
    let ledger = Ledger::generate(2, 1);
    for is_in_header in [true, false] {
        let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..3, 1));
        let data = source.directory.path();
        match is_in_header {
            true => edit_file(&data.join("history/active.log"), |bytes| bytes[48] ^= 1),
            false => damage_height(data, &ledger, 2),
        }
        let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
        assert!(message.contains("are missing or damaged"), "{message}");
        let exported =
            extend_archives(data, &ledger.epochs, source.archives.path(), IGNORE_PROGRESS);
        assert!(matches!(exported, Err(StorageError::Missing { .. })));

        source.storage.scan_files(|_| std::ops::ControlFlow::Continue(())).unwrap();
        for gap in source.storage.list_gaps() {
            ledger.install(&source.storage, gap.start.0..gap.end.0);
        }
        assert_eq!(update_backup(&ledger, &source, backup.path()).unwrap().height, Height(2));
    }
}

#[test]
fn restore_that_fails_at_any_step_is_unusable_until_a_repeat_finishes_it() {
    let ledger = Ledger::generate(60, 1);
    let [whole, pruned] = [(); 2].map(|()| Validator::new(&ledger, 1..61, 55));
    pruned.archive_and_prune(PRUNE_ALL);
    for source in [whole, pruned] {
        let backup = TempDir::new().unwrap();
        let first_height = update_backup(&ledger, &source, backup.path()).unwrap().first_height;
        let restore =
            |target: &TempDir| restore_backup(backup.path(), &ledger.epochs, target.path());
        let (_, operations) = run_with_fault(usize::MAX, || restore(&TempDir::new().unwrap()));
        // The last operation only syncs the removal of the marker.
        for success_count in 0..operations.len() - 1 {
            let target = TempDir::new().unwrap();
            run_with_fault(success_count, || restore(&target)).0.unwrap_err();
            if target.path().join("ledger").exists() {
                let locked = LockedDirectory::open(target.path(), ledger.get_root());
                let proposed = StoredLedger::read(target.path(), &ledger.epochs);
                let copied =
                    create_backup(target.path(), &ledger.epochs, TempDir::new().unwrap().path());
                for error in [
                    locked.err(),
                    proposed.err(),
                    copied.err(),
                    ledger.try_open(target.path()).err(),
                ] {
                    assert!(matches!(error, Some(StorageError::UnfinishedRestore { .. })));
                }
            }
            assert_eq!(restore(&target).unwrap().first_height, first_height);
            assert!(matches!(restore(&target), Err(StorageError::AlreadyInitialized { .. })));
            let (storage, recovered) = ledger.open(target.path());
            assert_eq!(ledger.check_recovered(&storage, &recovered), 60);
            assert_eq!(storage.list_stored(), [first_height..Height(61)]);
            assert_eq!((storage.list_gaps(), storage.list_missing_proofs()), (vec![], vec![]));
        }
    }
}

#[test]
fn damaged_active_segment_fails_the_update_of_copies_that_have_its_first_heights() {
    let ledger = Ledger::generate(3, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..2, 1));
    let Validator { storage, directory, archives, .. } = source;
    let (data, epochs) = (directory.path(), &ledger.epochs);
    let update_copies = || {
        let exported = extend_archives(data, epochs, archives.path(), IGNORE_PROGRESS);
        [create_backup(data, epochs, backup.path()).err(), exported.err()]
    };
    assert!(matches!(update_copies(), [None, None]));
    ledger.finalize(&storage, 2..=3);
    let whole = archives.path().join("whole");
    export_archive(data, epochs, (None, None), &whole, IGNORE_PROGRESS).unwrap();
    drop(storage);
    convert_to_release_2(&ledger, data);
    edit_file(&data.join("history/active.log"), |bytes| bytes[48] ^= 1);
    // Only the proofs show how many heights the segment has held.
    let [proofs, moved] = ["proofs", "moved"].map(|name| data.join(name));
    fs::rename(&proofs, &moved).unwrap();
    for error in update_copies() {
        assert!(matches!(error, Some(StorageError::DamagedTail { height: 1, .. })), "{error:?}");
    }
    fs::rename(moved, proofs).unwrap();
    let [copied, exported] = update_copies();
    assert!(copied.unwrap().to_string().contains("heights 2 to 3 are missing"));
    assert!(matches!(exported, Some(StorageError::Missing { height: Height(2) })));
    assert_eq!(import_archives(data, epochs, &whole, IGNORE_PROGRESS).unwrap().imported_heights, 3);
    drop(ledger.open(data));
    assert!(matches!(update_copies(), [None, None]));
    assert_eq!(restore_heights(&ledger, backup.path()).0, 3);
}

#[test]
fn lost_end_of_the_history_fails_backups_and_exports_also_after_a_start() {
    let ledger = Ledger::generate(2, 1);
    for (damage_kind, is_started) in itertools::iproduct!(0..4, [false, true]) {
        let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 1..2, 1);
        let (data, backup) = (directory.path(), TempDir::new().unwrap());
        let path = data.join("history/active.log");
        let boundary = get_length(&path);
        ledger.finalize(&storage, 2..=2);
        drop(storage);
        match damage_kind {
            0 => edit_file(&path, |bytes| bytes.truncate(boundary)),
            1 => edit_file(&path, |bytes| bytes[boundary..].fill(0)),
            2 => fs::remove_file(path).unwrap(),
            _ => {
                drop(ledger.open(data));
                fs::remove_file(data.join("history/0000000000001-0000000000002.log")).unwrap();
            }
        }
        if is_started {
            drop(ledger.open(data));
        }
        let export = || extend_archives(data, &ledger.epochs, archives.path(), IGNORE_PROGRESS);
        let message = create_backup(data, &ledger.epochs, backup.path()).unwrap_err().to_string();
        assert!(message.contains("to 2 are missing"), "{message}");
        assert!(matches!(export(), Err(StorageError::Missing { .. })));
        verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap_err();

        ledger.finalize(&ledger.open(data).0, 1..=2);
        assert_eq!(create_backup(data, &ledger.epochs, backup.path()).unwrap().height, Height(2));
        export().unwrap();
    }
}

#[test]
fn running_validator_writes_a_deleted_active_segment_again() {
    let ledger = Ledger::generate(3, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..3, 1));
    for name in ["history/active.log", "proofs/active.log"] {
        fs::remove_file(source.directory.path().join(name)).unwrap();
    }
    source.storage.scan_files(|_| std::ops::ControlFlow::Continue(())).unwrap();
    ledger.finalize(&source.storage, 3..=3);
    assert_eq!(update_backup(&ledger, &source, backup.path()).unwrap().height, Height(3));
}

#[test]
fn running_validator_creates_its_deleted_directories_again() {
    let ledger = Ledger::generate(3, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..3, 1));
    for name in ["history", "proofs"] {
        fs::remove_dir_all(source.directory.path().join(name)).unwrap();
    }
    source.storage.scan_files(|_| std::ops::ControlFlow::Continue(())).unwrap();
    ledger.finalize(&source.storage, 3..=3);
    assert_eq!(update_backup(&ledger, &source, backup.path()).unwrap().height, Height(3));
}

#[test]
fn backfill_creates_the_deleted_directories_before_a_scan() {
    let ledger = Ledger::generate(3, 1);
    let Validator { storage, directory, .. } = Validator::new(&ledger, 1..3, 1);
    for name in ["history", "proofs"] {
        fs::remove_dir_all(directory.path().join(name)).unwrap();
    }
    ledger.install(&storage, 1..2);
    storage.install_proof(Height(2), &ledger.create_proof(2)).unwrap();
    assert_eq!(&storage.read_batch(Height(2)).unwrap(), ledger.get_batch(2));

    fs::remove_dir_all(directory.path()).unwrap();
    assert!(storage.stage_history().is_err() && !directory.path().exists());
}

#[test]
fn deleted_quota_file_fails_the_verification_of_a_backup() {
    let ledger = Ledger::generate(2, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..3, 1));
    let header = ledger.get_batch(2).header();
    source.storage.write_replaced_quotas(header, &[], &[1]).unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
    fs::remove_file(backup.path().join("quotas").join(header.parent.to_string())).unwrap();
    verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS)
        .expect_err("the backup lacks a quota file");
}

#[test]
fn update_names_a_file_of_quotas_that_it_cannot_repair() {
    let ledger = Ledger::generate(2, 1);
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(&ledger, 1..3, 1));
    update_backup(&ledger, &source, backup.path()).unwrap();
    fs::write(backup.path().join("quotas").join("0".repeat(64)), "damaged").unwrap();
    let error = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
    assert!(error.contains("000 is damaged"), "{error}");
}

#[test]
fn lost_history_directory_fails_backups_and_exports_also_after_a_start() {
    let ledger = Ledger::generate(3, 1);
    for is_started in [false, true] {
        let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 1..4, 1);
        let (data, backup) = (directory.path(), TempDir::new().unwrap());
        drop(storage);
        fs::remove_dir_all(data.join("history")).unwrap();
        if is_started {
            drop(ledger.open(data));
        }
        let message = create_backup(data, &ledger.epochs, backup.path()).unwrap_err().to_string();
        assert!(message.contains("heights 1 to 3"), "{message}");
        let exported = extend_archives(data, &ledger.epochs, archives.path(), IGNORE_PROGRESS);
        assert!(matches!(exported, Err(StorageError::Missing { .. })));

        ledger.finalize(&ledger.open(data).0, 1..=3);
        assert_eq!(create_backup(data, &ledger.epochs, backup.path()).unwrap().height, Height(3));
    }
}

#[test]
fn loss_of_the_watermark_and_the_last_segment_fails_a_backup() {
    let ledger = Ledger::generate_with_interval(62, 1, 30_000);
    for (is_pruned, is_whole, is_started) in
        itertools::iproduct!([false, true], [false, true], [false, true])
    {
        let source = Validator::new(&ledger, 1..61, 50);
        if is_pruned {
            assert!(source.archive_and_prune(PRUNE_ALL).first_height > Height(1));
        }
        let Validator { storage, directory, archives, .. } = source;
        let (data, backup) = (directory.path(), TempDir::new().unwrap());
        drop(storage);
        ledger.finalize(&ledger.open(data).0, 61..=62);
        for name in ["history/active.log", "history/watermark"] {
            fs::remove_file(data.join(name)).unwrap();
        }
        if is_whole {
            fs::remove_dir_all(data.join("history")).unwrap();
        }
        let started = is_started.then(|| ledger.open(data).0);
        let error = create_backup(data, &ledger.epochs, backup.path()).unwrap_err().to_string();
        assert!(error.contains("to 62 are missing"), "{error}");
        verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap_err();
        let exported = extend_archives(data, &ledger.epochs, archives.path(), IGNORE_PROGRESS);
        assert!(matches!(exported, Err(StorageError::Missing { .. })), "{exported:?}");

        let storage = started.unwrap_or_else(|| ledger.open(data).0);
        assert_eq!(storage.find_lost_tail().map(|heights| heights.end), Some(Height(63)));
        ledger.finalize(&storage, 1..=62);
        assert_eq!(create_backup(data, &ledger.epochs, backup.path()).unwrap().height, Height(62));
    }
}

/// Stores height 1, and only the proof of height 2, as a crash between the two writes leaves it.
fn create_interrupted_append(ledger: &Ledger) -> Validator<'_> {
    let source = Validator::new(ledger, 1..2, 1);
    source.storage.install_proof(Height(2), &ledger.create_proof(2)).unwrap();
    source
}

#[test]
fn crash_between_a_proof_and_its_batch_does_not_fail_a_backup() {
    let ledger = Ledger::generate(2, 1);
    let Validator { storage, directory, .. } = create_interrupted_append(&ledger);
    let (data, backup) = (directory.path(), TempDir::new().unwrap());
    drop(storage);
    assert_eq!(create_backup(data, &ledger.epochs, backup.path()).unwrap().height, Height(1));
    assert_eq!(ledger.open(data).0.find_lost_tail(), None);
}

/// Without a watermark, the files equal those after the loss of the last segment.
#[test]
fn same_crash_of_an_earlier_release_fails_a_backup_until_the_height_is_finalized() {
    let ledger = Ledger::generate(2, 1);
    let Validator { storage, directory, .. } = create_interrupted_append(&ledger);
    let (data, backup) = (directory.path(), TempDir::new().unwrap());
    drop(storage);
    convert_to_release_2(&ledger, data);
    let message = create_backup(data, &ledger.epochs, backup.path()).unwrap_err().to_string();
    assert!(message.contains("heights 2 to 2 are missing"), "{message}");
    assert_eq!(restore_defective(&ledger, backup.path(), "heights 2 to 2"), (1, vec![1]));
    ledger.finalize(&ledger.open(data).0, 2..=2);
    assert_eq!(create_backup(data, &ledger.epochs, backup.path()).unwrap().height, Height(2));
}

#[test]
fn lost_last_segment_of_an_earlier_release_fails_a_backup() {
    let ledger = Ledger::generate(2, 1);
    let Validator { storage, directory, .. } = Validator::new(&ledger, 1..2, 1);
    let (data, backup) = (directory.path(), TempDir::new().unwrap());
    drop(storage);
    ledger.finalize(&ledger.open(data).0, 2..=2);
    convert_to_release_2(&ledger, data);
    fs::remove_file(data.join("history/active.log")).unwrap();
    create_backup(data, &ledger.epochs, backup.path()).expect_err("the backup omits height 2");
}

#[test]
fn backup_without_a_watermark_waits_for_the_batch_that_a_validator_is_writing() {
    let ledger = Ledger::generate(2, 1);
    let source = create_interrupted_append(&ledger);
    let data = source.directory.path();
    fs::remove_file(data.join("history/watermark")).unwrap();
    let root = Directory::new(data, ledger.get_root());
    let history = History::open_with_retry(&root, || ledger.finalize(&source.storage, 2..=2));
    assert_eq!(history.unwrap().get_finalized_height(), Height(2));
}

#[test]
fn usable_height_ends_below_a_lost_batch_that_the_aggregate_does_not_cover() {
    let ledger = Ledger::generate(60, 1);
    for (lost_height, expected) in [(10, 60), (20, 60), (21, 20), (30, 29)] {
        let source = Validator::new(&ledger, 1..61, 20);
        ledger.write_snapshot(&source.storage, 55).unwrap();
        let (data, epochs) = (source.directory.path(), &ledger.epochs);
        damage_height(data, &ledger, lost_height);
        let heights = [StoredLedger::read(data, epochs), StoredLedger::read_usable(data, epochs)]
            .map(|stored| stored.unwrap().get_last_certificate(epochs).statement.height.0);
        assert_eq!(heights, [60, expected]);
        let error = update_backup(&ledger, &source, TempDir::new().unwrap().path()).unwrap_err();
        assert_eq!(error.to_string().contains("no peer can sync"), expected < 60, "{error}");
    }
}
