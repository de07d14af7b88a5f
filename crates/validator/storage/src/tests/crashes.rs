//! Starting, torn writes, damage and failing disks.

use std::fs;

use silverbrook_types::{GenesisRoot, Height, Record, SafetyRecord, ValidatorIndex};
use tempfile::TempDir;

use super::faults::run_with_fault;
use super::fixture::*;
use crate::frame::FILE_HEADER_BYTES;
use crate::{Options, Storage, StorageError};

/// A voting log with a group for each of rounds 1 to 3, its length after each group (and before the
/// first), and its watermark file at the same moments.
fn create_voting_log(ledger: &Ledger) -> (TempDir, Vec<usize>, Vec<Vec<u8>>) {
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    let (mut lengths, mut watermarks) = (Vec::new(), Vec::new());
    for round in 0..=3 {
        match round {
            0 => {}
            3 => storage.append(&[ledger.create_batch_record(3), create_safety(3)]).unwrap(),
            _ => storage.append(&[create_safety(round)]).unwrap(),
        }
        lengths.push(get_length(&directory.path().join("voting.log")));
        watermarks.push(fs::read(directory.path().join("voting.watermark")).unwrap());
    }
    (directory, lengths, watermarks)
}

#[test]
fn only_init_creates_a_safety_record() {
    let ledger = Ledger::generate(0, 1);
    let parent = TempDir::new().unwrap();
    let missing = parent.path().join("a/b");
    for _ in 0..2 {
        assert_eq!(ledger.open(&missing).1.state.safety, None);
    }
    let error = Storage::init(&missing, ledger.get_root(), Default::default()).unwrap_err();
    assert!(matches!(error, StorageError::AlreadyInitialized { .. }), "{error}");
    assert_eq!(ledger.open(ledger.init().path()).1.state.safety, Some(SafetyRecord::default()));
}

#[test]
fn directory_is_locked_until_the_last_clone_drops() {
    let ledger = Ledger::generate(0, 1);
    let directory = ledger.init();
    let clone = ledger.open(directory.path()).0.clone();
    assert!(matches!(ledger.try_open(directory.path()), Err(StorageError::Locked { .. })));
    drop(clone);
    ledger.open(directory.path());
}

#[test]
fn other_ledger_and_unknown_version_are_refused_by_name() {
    let ledger = Ledger::generate(0, 1);
    let directory = ledger.init();
    let result = Storage::open(directory.path(), GenesisRoot([9; 32]), Options::default());
    assert!(result.err().unwrap().to_string().contains(&ledger.get_root().to_string()));
    assert_eq!(get_voted_round(&ledger.open(directory.path()).1), Some(0));
    edit_file(&directory.path().join("ledger"), |bytes| {
        bytes[8] = 77;
        let checksum = crc32fast::hash(&bytes[..54]);
        bytes[54..58].copy_from_slice(&checksum.to_le_bytes());
    });
    let error = ledger.try_open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("format version 77"), "{error}");
}

#[test]
fn restart_returns_only_unfinalized_batches_and_headers() {
    let ledger = Ledger::generate(40, 3);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    for height in 1..=40 {
        let header = *ledger.get_batch(height).header();
        let proved = Record::Proved { header, outcomes: Vec::new() };
        storage
            .append(&[ledger.create_batch_record(height), create_safety(height), proved])
            .unwrap();
        if height > 2 {
            ledger.finalize(&storage, height - 2..=height - 2);
        }
    }
    assert!(get_length(&directory.path().join("voting.log")) < 6000);
    drop(storage);
    let (storage, recovered) = ledger.open(directory.path());
    assert_eq!(ledger.check_recovered(&storage, &recovered), 38);
    assert_eq!(get_voted_round(&recovered), Some(40));
    let batches: Vec<_> = recovered.state.batches.into_iter().map(Record::Batch).collect();
    assert_eq!(batches, [39, 40].map(|height| ledger.create_batch_record(height)));
    assert_eq!(recovered.state.proved, [39, 40].map(|height| *ledger.get_batch(height).header()));
}

#[test]
fn each_group_is_synced_before_it_is_acknowledged() {
    let ledger = Ledger::generate(3, 1);
    let directory = ledger.init();
    let (storage, _) =
        Storage::open(directory.path(), ledger.get_root(), Options::default()).unwrap();
    ledger.finalize(&storage, 1..=1);
    let list_operations = |records: &[Record]| {
        let (_, operations) = run_with_fault(usize::MAX, || storage.append(records).unwrap());
        let prefix = format!("{}/", directory.path().file_name().unwrap().display());
        operations.join(", ").replace(&prefix, "")
    };
    assert_eq!(
        list_operations(&[ledger.create_batch_record(2), create_safety(2)]),
        "write voting.log, sync voting.log, write voting.watermark"
    );
    assert_eq!(
        list_operations(&[ledger.create_finalized(2), ledger.create_finalized(3)]),
        "write proofs/active.log, write proofs/active.log, sync proofs/active.log, \
         write history/active.log, write history/active.log, sync history/active.log, \
         write history/watermark"
    );
}

#[test]
fn every_rename_follows_a_file_sync_and_precedes_a_directory_sync() {
    let ledger = Ledger::generate(20, 3);
    let directory = ledger.init();
    let (_, operations) = run_with_fault(usize::MAX, || {
        let (storage, _) = ledger.open(directory.path());
        ledger.finalize(&storage, 1..=20);
        ledger.write_snapshot(&storage, 20).unwrap();
    });
    let renames = operations.windows(3).filter(|window| window[1].starts_with("rename"));
    let checked = renames.inspect(|window| {
        let path = window[1].strip_prefix("rename ").unwrap();
        assert_eq!(window[0], format!("sync {path}"));
        assert!(
            window[2].starts_with("sync") && window[2].ends_with(path.split('/').next().unwrap())
        );
    });
    assert!(checked.count() > 10);
}

#[test]
fn unacknowledged_voting_tail_is_trimmed_at_every_byte() {
    let ledger = Ledger::generate(0, 1);
    let (source, lengths, watermarks) = create_voting_log(&ledger);
    let log = fs::read(source.path().join("voting.log")).unwrap();
    for cut in lengths[2]..lengths[3] {
        let truncated = log[..cut].to_vec();
        let mut zero_filled = truncated.clone();
        zero_filled.resize(lengths[3] + 100, 0);
        // Sectors may reach the disk out of order.
        let mut reordered = log.clone();
        reordered[lengths[2]..=cut].fill(0);
        for bytes in [truncated, zero_filled, reordered] {
            let expected = if bytes.starts_with(&log) { 3 } else { 2 };
            fs::write(source.path().join("voting.log"), bytes).unwrap();
            fs::write(source.path().join("voting.watermark"), &watermarks[2]).unwrap();
            assert_eq!(get_voted_round(&ledger.open(source.path()).1), Some(expected), "cut {cut}");
        }
    }
}

#[test]
fn any_damage_to_the_acknowledged_voting_log_voids_the_safety_record() {
    let ledger = Ledger::generate(0, 1);
    let (source, lengths, watermarks) = create_voting_log(&ledger);
    let log = fs::read(source.path().join("voting.log")).unwrap();
    for offset in 0..log.len() {
        let mut flipped = log.clone();
        flipped[offset] ^= 4;
        let mut cases = vec![(log[..offset].to_vec(), 3), (flipped.clone(), 3)];
        if offset < lengths[2] {
            // After a power loss the watermark lags, and only the later frame shows the damage.
            cases.push((flipped, 0));
        }
        for (bytes, watermark_index) in cases {
            fs::write(source.path().join("voting.log"), bytes).unwrap();
            fs::write(source.path().join("voting.watermark"), &watermarks[watermark_index])
                .unwrap();
            assert_eq!(get_voted_round(&ledger.open(source.path()).1), None, "offset {offset}");
        }
    }
    assert_eq!(get_voted_round(&ledger.open(source.path()).1), None);
}

#[test]
fn older_copy_of_the_voting_log_voids_the_safety_record() {
    let ledger = Ledger::generate(0, 1);
    let (directory, ..) = create_voting_log(&ledger);
    let old_log = fs::read(directory.path().join("voting.log")).unwrap();
    ledger.open(directory.path()).0.append(&[create_safety(4)]).unwrap();
    fs::write(directory.path().join("voting.log"), old_log).unwrap();
    assert_eq!(get_voted_round(&ledger.open(directory.path()).1), None);
}

#[test]
fn torn_history_falls_back_to_the_last_whole_batch_at_every_byte() {
    let ledger = Ledger::generate(2, 1);
    let source = ledger.init();
    let (storage, _) = ledger.open(source.path());
    let lengths = [1, 2].map(|height| {
        ledger.finalize(&storage, height..=height);
        get_length(&source.path().join("history/active.log"))
    });
    drop(storage);
    for cut in (0..lengths[0]).step_by(29).chain(lengths[0]..lengths[1]) {
        let directory = copy_directory(source.path());
        edit_file(&directory.path().join("history/active.log"), |bytes| bytes.truncate(cut));
        let (storage, recovered) = ledger.open(directory.path());
        let height = ledger.check_recovered(&storage, &recovered);
        assert_eq!((height, get_voted_round(&recovered)), (u64::from(cut >= lengths[0]), Some(0)));
        ledger.finalize(&storage, 1..=2);
        assert_eq!(&storage.read_batch(Height(2)).unwrap(), ledger.get_batch(2));
    }
}

#[test]
fn crash_at_any_step_of_a_repair_loses_nothing() {
    let ledger = Ledger::generate(3, 1);
    for is_log_damaged in [false, true] {
        let source = ledger.init();
        let (storage, _) = ledger.open(source.path());
        ledger.finalize(&storage, 1..=3);
        storage.append(&[create_safety(1)]).unwrap();
        storage.append(&[create_safety(2)]).unwrap();
        drop(storage);
        if is_log_damaged {
            edit_file(&source.path().join("voting.log"), |bytes| bytes.truncate(bytes.len() - 1));
        }
        for name in ["voting.log", "history/active.log", "proofs/active.log"] {
            edit_file(&source.path().join(name), |bytes| bytes.extend([0xab; 50]));
        }
        for success_count in 0.. {
            let directory = copy_directory(source.path());
            let open = || ledger.try_open(directory.path()).is_ok();
            let (is_complete, _) = run_with_fault(success_count, open);
            let (storage, recovered) = ledger.open(directory.path());
            assert_eq!(ledger.check_recovered(&storage, &recovered), 3);
            assert_eq!(get_voted_round(&recovered), (!is_log_damaged).then_some(2));
            assert_eq!(storage.read_proof(Height(3)).unwrap(), Some(ledger.create_proof(3)));
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn failure_of_any_write_or_sync_is_fatal_and_keeps_all_that_was_acknowledged() {
    let ledger = Ledger::generate(10, 3);
    for success_count in 0.. {
        let directory = ledger.init();
        let (storage, _) = ledger.open(directory.path());
        let (mut round, mut height) = (0, 0);
        let (result, _) = run_with_fault(success_count, || {
            for next in 1..=10 {
                storage
                    .append(&[ledger.create_batch_record(next), create_safety(next)])
                    .map_err(|_| true)?;
                round = next;
                storage.append(&[ledger.create_finalized(next)]).map_err(|_| true)?;
                height = next;
                if next % 4 == 0 {
                    ledger.write_snapshot(&storage, next).map_err(|_| false)?;
                    storage.write_aggregate(Height(next), b"aggregate").map_err(|_| false)?;
                }
            }
            Ok(())
        });
        let has_append_failed = result == Err(true);
        if has_append_failed {
            assert!(matches!(storage.append(&[create_safety(99)]), Err(StorageError::Poisoned)));
        }
        drop(storage);
        let (storage, recovered) = ledger.open(directory.path());
        let recovered_height = ledger.check_recovered(&storage, &recovered);
        assert!((height..=height + 1).contains(&recovered_height));
        assert!((round..=round + 1).contains(&get_voted_round(&recovered).unwrap()));
        assert_eq!(
            storage.read_proof(Height(recovered_height)).unwrap().is_some(),
            recovered_height > 0
        );
        ledger.finalize(&storage, 1..=10);
        if result.is_ok() {
            assert!(success_count > 100);
            break;
        }
    }
}

#[test]
fn damage_to_any_other_file_needs_no_operator() {
    let ledger = Ledger::generate(50, 3);
    let source = ledger.init();
    let (storage, _) = ledger.open(source.path());
    ledger.finalize(&storage, 1..=50);
    storage.append(&[create_safety(50)]).unwrap();
    [20, 45].into_iter().for_each(|height| ledger.write_snapshot(&storage, height).unwrap());
    storage.write_aggregate(Height(48), b"aggregate").unwrap();
    storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    finish_maintenance(&storage);
    drop(storage);
    let mut files = list_files(source.path());
    files.retain(|file| !file.ends_with("voting.log") && !file.ends_with("lock"));
    for (file, damage_kind) in itertools::iproduct!(files, 0..4) {
        let directory = copy_directory(source.path());
        let path = directory.path().join(&file);
        let middle = get_length(&path) / 2;
        match damage_kind {
            0 => edit_file(&path, |bytes| bytes[middle] ^= 1),
            1 => edit_file(&path, |bytes| bytes.truncate(middle)),
            2 => edit_file(&path, |bytes| bytes.fill(0)),
            _ => fs::remove_file(&path).unwrap(),
        }
        let (storage, recovered) = ledger.open(directory.path());
        let height = ledger.check_recovered(&storage, &recovered);
        assert!(height == 50 || file.starts_with("history"), "{file:?}");
        assert_eq!(get_voted_round(&recovered), Some(50));
        // Peers supply what is missing, as the replica's catch-up and the backfill do.
        ledger.finalize(&storage, 1..=50);
        for height in 1..=50 {
            if let Err(error) = storage.read_batch(Height(height)) {
                assert!(matches!(error, StorageError::Missing { .. }), "{error}");
                let gaps = storage.list_gaps().into_iter();
                gaps.for_each(|gap| ledger.install(&storage, gap.start.0..gap.end.0));
            }
            let proof = storage.read_proof(Height(height)).unwrap();
            assert!(proof.is_none_or(|proof| proof == ledger.create_proof(height)));
        }
        storage.read_aggregate().unwrap();
        storage.read_evidence().unwrap();
        drop(storage);
        let (storage, recovered) = ledger.open(directory.path());
        assert_eq!(ledger.check_recovered(&storage, &recovered), 50, "{file:?}");
        for height in 1..=50 {
            assert_eq!(&storage.read_batch(Height(height)).unwrap(), ledger.get_batch(height));
        }
    }
}

#[test]
fn damage_in_the_active_segment_is_a_gap_at_once_and_loses_no_other_height() {
    let ledger = Ledger::generate(9, 3);
    let directory = ledger.init();
    let open = || Storage::open(directory.path(), ledger.get_root(), Options::default()).unwrap();
    let (storage, _) = open();
    let path = directory.path().join("history/active.log");
    let lengths = [1, 2, 3, 4, 5, 6].map(|height| {
        ledger.finalize(&storage, height..=height);
        get_length(&path)
    });
    edit_file(&path, |bytes| [1, 3].into_iter().for_each(|index| bytes[lengths[index] - 20] ^= 1));
    let expected_gaps = [Height(2)..Height(3), Height(4)..Height(5)];
    assert!(matches!(storage.read_batch(Height(2)), Err(StorageError::Missing { .. })));
    assert_eq!(storage.list_gaps(), expected_gaps);

    ledger.install(&storage, 2..3);
    ledger.finalize(&storage, 7..=9);
    assert_eq!(storage.list_gaps(), expected_gaps[1..]);
    ledger.install(&storage, 4..5);
    assert_eq!(storage.list_gaps(), []);
    drop(storage);
    let (storage, recovered) = open();
    assert_eq!(ledger.check_recovered(&storage, &recovered), 9);
}

#[test]
fn restart_keeps_the_batches_that_follow_damage_in_the_active_segment() {
    let ledger = Ledger::generate(5, 1);
    let source = ledger.init();
    let (storage, _) = Storage::open(source.path(), ledger.get_root(), Options::default()).unwrap();
    let lengths = [1, 2, 3, 4, 5].map(|height| {
        ledger.finalize(&storage, height..=height);
        get_length(&source.path().join("history/active.log"))
    });
    drop(storage);
    let first_offset = FILE_HEADER_BYTES as usize;
    for (bytes, heights) in [
        (first_offset..first_offset + 1, 1..2),
        (lengths[1] - 1..lengths[1], 2..3),
        (lengths[0] + 20..lengths[2] + 20, 2..5),
    ] {
        let directory = copy_directory(source.path());
        edit_file(&directory.path().join("history/active.log"), |file| {
            file[bytes].iter_mut().for_each(|byte| *byte ^= 1)
        });
        let (storage, recovered) = ledger.open(directory.path());
        assert_eq!(ledger.check_recovered(&storage, &recovered), heights.start - 1);
        ledger.install(&storage, heights);
        assert_eq!(ledger.check_recovered(&storage, &storage.recover().unwrap()), 5);
    }
}

#[test]
fn skipped_height_is_refused() {
    let ledger = Ledger::generate(2, 1);
    let directory = ledger.init();
    let error = ledger.open(directory.path()).0.append(&[ledger.create_finalized(2)]).unwrap_err();
    assert!(matches!(error, StorageError::NonConsecutive { expected: Height(1), .. }), "{error}");
}

#[test]
fn synced_history_counts_only_with_its_snapshot_and_whole_window() {
    let ledger = Ledger::generate(60, 2);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=5);
    storage.append(&[create_safety(5)]).unwrap();
    let recover_height = || ledger.check_recovered(&storage, &storage.recover().unwrap());

    let mut abandoned = storage.stage_history().unwrap();
    abandoned.push(ledger.get_batch(6)).unwrap();
    drop(abandoned);
    ledger.install(&storage, 38..51);
    assert_eq!(recover_height(), 5, "there is no snapshot");
    ledger.write_snapshot(&storage, 50).unwrap();
    assert_eq!(recover_height(), 5, "height 37 bounds the window of height 50");
    ledger.install(&storage, 37..38);
    assert_eq!(storage.get_finalized_height(), Height(5));
    assert_eq!(recover_height(), 50);
    assert_eq!(storage.find_window_start(Height(50)).unwrap(), Height(37));
    assert_eq!(storage.list_gaps(), [Height(6)..Height(37)]);

    ledger.finalize(&storage, 6..=60);
    drop(storage);
    let (storage, recovered) = ledger.open(directory.path());
    assert_eq!(ledger.check_recovered(&storage, &recovered), 60);
    assert_eq!(get_voted_round(&recovered), Some(5));
    assert_eq!(&storage.read_batch(Height(5)).unwrap(), ledger.get_batch(5));
    assert_eq!(storage.get_usage().unwrap().missing_heights, 31);
}
