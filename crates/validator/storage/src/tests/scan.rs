//! The scan for damage.

pub mod repair;

use std::ops::ControlFlow;

use silverbrook_types::Height;

use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};

#[test]
fn scan_turns_damage_into_a_gap_and_a_request_for_a_snapshot() {
    let ledger = Ledger::generate(50, 3);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=50);
    ledger.write_snapshot(&storage, 40).unwrap();
    finish_maintenance(&storage);
    let [history, snapshots] = ["history", "snapshots"].map(|name| directory.path().join(name));
    let scan_files = || storage.scan_files(|_| ControlFlow::Continue(())).unwrap();

    edit_file(&history.join(&list_files(&history)[0]), |bytes| bytes[100] ^= 1);
    assert_eq!(storage.list_gaps(), []);
    scan_files();
    assert_eq!(storage.list_gaps(), [Height(1)..Height(2)]);
    assert!(!storage.needs_snapshot(Height(50)).unwrap());

    edit_file(&snapshots.join("0000000000040.snapshot"), |bytes| bytes[200] ^= 1);
    scan_files();
    assert!(storage.needs_snapshot(Height(50)).unwrap());
    ledger.install(&storage, 1..2);
    assert!(storage.needs_snapshot(Height(50)).unwrap(), "a restart would replay from genesis");
    assert_eq!(list_files(&snapshots), ["0000000000040.damaged"].map(std::path::Path::new));
    ledger.write_snapshot(&storage, 50).unwrap();
    assert!(!storage.needs_snapshot(Height(50)).unwrap());
    assert_eq!(list_files(&snapshots), ["0000000000050.snapshot"].map(std::path::Path::new));
}

/// An offer of state sync includes the certificate of its snapshot.
#[test]
fn snapshot_without_its_own_batch_is_replaced() {
    let ledger = Ledger::generate(50, 3);
    let [damaged, pruned] = [(); 2].map(|()| Validator::new(&ledger, 1..51, 10));
    assert!(!damaged.storage.needs_snapshot(Height(50)).unwrap());
    repair::damage_height(damaged.directory.path(), &ledger, 10);
    damaged.storage.scan_files(|_| ControlFlow::Continue(())).unwrap();
    let root = crate::disk::Directory::new(pruned.directory.path(), ledger.get_root());
    crate::history::History::open_read_only(&root).unwrap().set_first_height(Height(11)).unwrap();
    drop(pruned.storage);
    for storage in [damaged.storage, ledger.open(pruned.directory.path()).0] {
        assert!(storage.read_certificate(Height(10)).is_err());
        assert!(!storage.needs_snapshot(Height(10)).unwrap(), "it would have the same height");
        assert!(storage.needs_snapshot(Height(50)).unwrap());
        ledger.write_snapshot(&storage, 50).unwrap();
        assert!(!storage.needs_snapshot(Height(50)).unwrap());
    }
}

#[test]
fn pruned_validator_that_starts_without_a_snapshot_can_catch_up_from_genesis() {
    let ledger = Ledger::generate(50, 3);
    let validator = Validator::new(&ledger, 1..51, 50);
    validator.archive_and_prune(PRUNE_ALL);
    let Validator { storage, directory, .. } = validator;
    drop(storage);
    edit_file(&directory.path().join("snapshots/0000000000050.snapshot"), |bytes| bytes[200] ^= 1);
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=5);
    assert_eq!(&storage.read_batch(Height(1)).unwrap(), ledger.get_batch(1));
}
