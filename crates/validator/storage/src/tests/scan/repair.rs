//! Unreadable sectors, and the files that a running validator writes again from its memory.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use silverbrook_types::{Height, encode};

use crate::StorageError;
use crate::tests::faults::run_with_unreadable;
use crate::tests::fixture::*;
use crate::tests::validator::{PRUNE_ALL, Validator};

/// Flips a bit in each copy of the batch at `height`.
pub fn damage_height(root: &Path, ledger: &Ledger, height: u64) {
    let (history, certificate) =
        (root.join("history"), encode(&ledger.get_batch(height).certificate));
    for name in list_files(&history) {
        edit_file(&history.join(name), |bytes| {
            if let Some(offset) =
                bytes.windows(certificate.len()).position(|found| found == certificate)
            {
                bytes[offset] ^= 1;
            }
        });
    }
}

fn create_stopped_validator(ledger: &Ledger) -> tempfile::TempDir {
    let validator = Validator::new(ledger, 1..31, 25);
    validator.storage.append(&[create_safety(9)]).unwrap();
    finish_maintenance(&validator.storage);
    validator.directory
}

#[test]
fn unreadable_sector_in_any_file_prevents_no_start_and_no_repair() {
    let ledger = Ledger::generate(30, 10);
    let intact = create_stopped_validator(&ledger);
    for (name, is_in_header) in itertools::iproduct!(list_files(intact.path()), [true, false]) {
        let directory = copy_directory(intact.path());
        let path = directory.path().join(&name);
        let offset = if is_in_header { 0 } else { get_length(&path) as u64 / 2 };
        run_with_unreadable([(path, offset..offset + 512)], || {
            let (storage, recovered) = ledger.open(directory.path());
            assert!(matches!(get_voted_round(&recovered), None | Some(9)), "{name:?}");
            storage.scan_files(|_| ControlFlow::Continue(())).unwrap();
            storage
                .list_gaps()
                .iter()
                .for_each(|gap| ledger.install(&storage, gap.start.0..gap.end.0));
            ledger.finalize(&storage, 1..=30);
            for height in 1..=30 {
                assert_eq!(&storage.read_batch(Height(height)).unwrap(), ledger.get_batch(height));
            }
        });
    }
}

#[test]
fn device_that_fails_every_read_for_a_while_loses_nothing() {
    let ledger = Ledger::generate(30, 1);
    let parent = tempfile::TempDir::new().unwrap();
    let data = parent.path().join("data");
    fs::rename(create_stopped_validator(&ledger).path(), &data).unwrap();
    let files = list_files(&data).into_iter().map(|name| (data.join(name), 0..u64::MAX));
    let result = run_with_unreadable(files, || ledger.try_open(&data));
    assert!(matches!(result, Err(StorageError::Io { .. })));
    let (storage, recovered) = ledger.open(&data);
    assert_eq!(
        (ledger.check_recovered(&storage, &recovered), get_voted_round(&recovered)),
        (30, Some(9))
    );
}

#[test]
fn scan_rewrites_a_damaged_aggregate_and_voting_log() {
    let ledger = Ledger::generate(10, 1);
    let Validator { storage, directory, .. } = Validator::new(&ledger, 1..11, 10);
    storage.append(&[create_safety(9)]).unwrap();
    for name in ["aggregate", "voting.log"] {
        edit_file(&directory.path().join(name), |bytes| bytes[75] ^= 1);
    }
    storage.scan_files(|_| ControlFlow::Continue(())).unwrap();
    drop(storage);
    let (storage, recovered) = ledger.open(directory.path());
    assert_eq!(storage.read_aggregate().unwrap(), Some((Height(10), b"aggregate".to_vec())));
    assert_eq!(get_voted_round(&recovered), Some(9));
}

#[test]
fn deleted_active_segment_is_sealed_before_a_scan() {
    let ledger = Ledger::generate(30, 1);
    let Validator { storage, directory, .. } = Validator::new(&ledger, 1..3, 1);
    for name in ["history", "proofs"] {
        fs::remove_dir_all(directory.path().join(name)).unwrap();
    }
    for height in 3..=30 {
        let result = storage.append(&[ledger.create_finalized(height)]);
        result.unwrap_or_else(|error| panic!("{error}"));
    }
    assert_eq!(&storage.read_batch(Height(30)).unwrap(), ledger.get_batch(30));
}

#[test]
fn append_to_a_deleted_active_segment_is_durable() {
    let ledger = Ledger::generate(3, 1);
    for is_damaged in [false, true] {
        let Validator { storage, directory, .. } = Validator::new(&ledger, 1..3, 1);
        if is_damaged {
            damage_height(directory.path(), &ledger, 1);
        }
        for name in ["history/active.log", "proofs/active.log"] {
            fs::remove_file(directory.path().join(name)).unwrap();
        }
        ledger.finalize(&storage, 3..=3);
        let stored = [Height(1 + u64::from(is_damaged))..Height(4)];
        assert_eq!(storage.list_stored(), stored);
        drop(storage);
        let (storage, _) = ledger.open(directory.path());
        assert_eq!(storage.list_stored(), stored);
        assert_eq!(storage.read_proof(Height(3)).unwrap(), Some(ledger.create_proof(3)));
    }
}

#[test]
fn snapshot_is_written_after_its_directory_is_deleted() {
    let ledger = Ledger::generate(3, 1);
    let Validator { storage, directory, .. } = Validator::new(&ledger, 1..4, 1);
    fs::remove_dir_all(directory.path().join("snapshots")).unwrap();
    ledger.write_snapshot(&storage, 2).unwrap();
    assert_eq!(storage.read_snapshot(Height(2)).unwrap().unwrap().accounts, ledger.states[2]);

    fs::remove_dir_all(directory.path()).unwrap();
    assert!(ledger.write_snapshot(&storage, 3).is_err() && !directory.path().exists());
}

#[test]
fn active_segment_with_a_damaged_header_is_set_aside() {
    let ledger = Ledger::generate(30, 1);
    let directory = create_stopped_validator(&ledger);
    let path = directory.path().join("history/active.log");
    edit_file(&path, |bytes| bytes[20] ^= 1);
    let expected = fs::read(&path).unwrap();
    drop(ledger.open(directory.path()));
    assert_eq!(fs::read(path.with_extension("damaged")).unwrap(), expected);
}

#[test]
fn pruned_validator_that_starts_from_genesis_resumes_once_its_damage_is_repaired() {
    let ledger = Ledger::generate(50, 3);
    let validator = Validator::new(&ledger, 1..51, 50);
    validator.archive_and_prune(PRUNE_ALL);
    let Validator { storage, directory, .. } = validator;
    drop(storage);
    damage_height(directory.path(), &ledger, 45);
    let (storage, _) = ledger.open(directory.path());
    assert_eq!(
        (storage.get_finalized_height(), storage.find_resumable_height().unwrap()),
        (Height(0), None)
    );
    ledger.install(&storage, 45..46);
    assert_eq!(storage.find_resumable_height().unwrap(), Some(Height(50)));
}
