//! Files and heights whose absence only a list shows, and a full disk that only pruning frees.

use std::fs;
use std::time::Duration;

use silverbrook_types::{Height, ValidatorIndex};
use tempfile::TempDir;

use super::backups::{restore_heights, update_backup};
use super::faults::run_on_full_disk;
use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::*;

#[test]
fn deleted_file_of_evidence_fails_a_first_backup() {
    let ledger = Ledger::generate(2, 1);
    let (source, backup) = (Validator::new(&ledger, 1..3, 1), TempDir::new().unwrap());
    source.storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    let directory = source.directory.path().join("evidence");
    fs::remove_file(directory.join(&list_files(&directory)[0])).unwrap();
    update_backup(&ledger, &source, backup.path()).expect_err("the backup lacks the evidence");
    fs::remove_file(source.directory.path().join("evidence-list")).unwrap();
    update_backup(&ledger, &source, backup.path()).unwrap();
}

#[test]
fn deleted_first_archive_of_a_directory_without_a_manifest_fails_an_export() {
    let ledger = Ledger::generate(60, 1);
    let source = Validator::new(&ledger, 1..61, 55);
    let (data, archives) = (source.directory.path(), source.archives.path());
    let (first_path, heights) = (archives.join("first.archive"), (None, Some(Height(20))));
    export_archive(data, &ledger.epochs, heights, &first_path, IGNORE_PROGRESS).unwrap();
    source.archive_and_prune(PRUNE_ALL);
    for path in [first_path, archives.join(".heights")] {
        fs::remove_file(path).unwrap();
    }
    // A release without manifests has no record of the directory either.
    fs::remove_dir_all(data.join("outputs")).unwrap();
    let export = || extend_archives(data, &ledger.epochs, archives, IGNORE_PROGRESS);
    for _ in 0..2 {
        let message = export().unwrap_err().to_string();
        assert!(message.contains("heights 1 to 20 are gone"), "{message}");
    }
    fs::remove_file(archives.join(".heights")).unwrap();
    assert_eq!(export().unwrap().pruned_heights, 20);
}

#[test]
fn pruning_of_attested_heights_frees_a_full_disk_whose_own_log_lags() {
    let ledger = Ledger::generate(60, 1);
    let source = Validator::new(&ledger, 1..61, 55);
    let (data, copies) = (source.directory.path(), Copies::Attested(Height(60)));
    let summary = run_on_full_disk(|| {
        prune_history(data, &ledger.epochs, copies, PRUNE_ALL, IGNORE_PROGRESS)
    });
    assert!(summary.unwrap().pruned_heights > 0, "nothing is pruned");
}

#[test]
fn heights_that_are_pruned_between_two_backups_come_from_the_archives_or_fail_the_backup() {
    let ledger = Ledger::generate(100, 2);
    for (has_archives, height) in itertools::iproduct!([true, false], [20, 0]) {
        let (source, backup) =
            (Validator::new(&ledger, 1..height + 1, height), TempDir::new().unwrap());
        let (data, archives) = (source.directory.path(), source.archives.path());
        let create = || create_backup(data, &ledger.epochs, backup.path(), Duration::ZERO);
        let verify = || verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS);
        create().unwrap();
        ledger.finalize(&source.storage, height + 1..=100);
        source.write_checkpoint(100);
        assert_eq!(source.archive_and_prune(PRUNE_ALL).first_height, Height(87));
        if !has_archives {
            let (path, _) = list_archives(archives, &ledger.epochs).unwrap().remove(0);
            let moved_path = path.with_extension("moved");
            fs::rename(&path, &moved_path).unwrap();
            for result in [create(), create()] {
                let message = result.unwrap_err().to_string();
                assert!(message.contains("were pruned before it copied them"), "{message}");
            }
            let verified = verify().unwrap();
            assert!(
                verified.pruned_heights > 0 || height == 0 && verified.first_height > Height(1)
            );
            assert_eq!(restore_heights(&ledger, backup.path()).0, 100);
            fs::rename(moved_path, path).unwrap();
        }
        assert_eq!([create(), verify()].map(|summary| summary.unwrap().pruned_heights), [0, 0]);
        assert_eq!(restore_heights(&ledger, backup.path()), (100, (1..=100).collect()));
    }
}
