//! The list of a backup's files.

use std::fs;
use std::path::Path;

use silverbrook_types::{Height, ValidatorIndex};
use tempfile::TempDir;

use crate::tests::backups::{
    convert_backup_to_format_4, restore_defective, restore_heights, update_backup,
};
use crate::tests::faults::run_with_fault;
use crate::tests::fixture::*;
use crate::tests::validator::Validator;
use crate::verify_backup;

/// The validator has two pieces of evidence.
fn create_backup_with_evidence(ledger: &Ledger) -> (Validator<'_>, TempDir) {
    let (backup, source) = (TempDir::new().unwrap(), Validator::new(ledger, 1..3, 1));
    for evidence in [b"first", b"other"] {
        source.storage.write_evidence(ValidatorIndex(1), evidence).unwrap();
    }
    update_backup(ledger, &source, backup.path()).unwrap();
    (source, backup)
}

#[track_caller]
fn expect_defect(ledger: &Ledger, backup: &Path, expected: &str) {
    let message = verify_backup(backup, &ledger.epochs, IGNORE_PROGRESS).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn backup_of_an_earlier_release_opens_whole_and_gains_a_manifest() {
    let ledger = Ledger::generate(2, 1);
    let (source, backup) = create_backup_with_evidence(&ledger);
    convert_backup_to_format_4(&ledger, backup.path());
    let verified = verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS).unwrap();
    assert_eq!(verified.height, Height(2));
    assert_eq!(restore_heights(&ledger, backup.path()), (2, vec![1, 2]));
    update_backup(&ledger, &source, backup.path()).unwrap();
    fs::remove_file(backup.path().join("manifest")).unwrap();
    expect_defect(&ledger, backup.path(), "manifest is missing");
}

#[test]
fn file_that_another_intact_one_has_replaced_is_found_and_repaired() {
    let ledger = Ledger::generate(2, 1);
    let (source, backup) = create_backup_with_evidence(&ledger);
    let directory = backup.path().join("evidence");
    let paths = Vec::from_iter(list_files(&directory).iter().map(|name| directory.join(name)));
    let expected = fs::read(&paths[1]).unwrap();
    fs::copy(&paths[0], &paths[1]).unwrap();
    expect_defect(&ledger, backup.path(), ".evidence is damaged");
    update_backup(&ledger, &source, backup.path()).unwrap();
    assert_eq!(fs::read(&paths[1]).unwrap(), expected);
}

#[test]
fn update_does_not_hide_a_lost_file_that_the_validator_lacks_too() {
    let ledger = Ledger::generate(2, 1);
    let (source, backup) = create_backup_with_evidence(&ledger);
    for root in [&backup, &source.directory] {
        fs::remove_dir_all(root.path().join("evidence")).unwrap();
    }
    let expected = ".evidence is missing";
    for _ in 0..2 {
        let message = update_backup(&ledger, &source, backup.path()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        expect_defect(&ledger, backup.path(), expected);
    }
    assert_eq!(restore_defective(&ledger, backup.path(), expected), (2, vec![1, 2]));
}

#[test]
fn deleted_file_shows_after_an_update_that_failed_at_any_step() {
    let ledger = Ledger::generate(4, 1);
    let (source, earlier) = create_backup_with_evidence(&ledger);
    ledger.finalize(&source.storage, 3..=4);
    for success_count in 0.. {
        let backup = copy_directory(earlier.path());
        let update = || update_backup(&ledger, &source, backup.path()).is_ok();
        let (is_complete, _) = run_with_fault(success_count, update);
        fs::remove_dir_all(backup.path().join("evidence")).unwrap();
        expect_defect(&ledger, backup.path(), ".evidence is missing");
        if is_complete {
            break;
        }
    }
}
