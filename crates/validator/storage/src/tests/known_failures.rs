//! Losses that no command notices yet, and a disk that pruning does not free.

use std::fs;

use silverbrook_types::{Height, ValidatorIndex};
use tempfile::TempDir;

use super::backups::update_backup;
use super::faults::run_on_full_disk;
use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::*;

#[test]
#[ignore = "known failure: data_dir has no list of its evidence"]
fn deleted_file_of_evidence_fails_a_first_backup() {
    let ledger = Ledger::generate(2, 1);
    let (source, backup) = (Validator::new(&ledger, 1..3, 1), TempDir::new().unwrap());
    source.storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    let directory = source.directory.path().join("evidence");
    fs::remove_file(directory.join(&list_files(&directory)[0])).unwrap();
    update_backup(&ledger, &source, backup.path()).expect_err("the backup lacks the evidence");
}

#[test]
#[ignore = "known failure: without a manifest, a deleted first archive counts as pruned before the first export"]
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
    extend_archives(data, &ledger.epochs, archives, IGNORE_PROGRESS)
        .expect_err("heights 1 to 20 are gone");
}

#[test]
#[ignore = "known failure: without local archives, pruning waits for the own log, which a full disk stops"]
fn pruning_of_attested_heights_frees_a_full_disk_whose_own_log_lags() {
    let ledger = Ledger::generate(60, 1);
    let source = Validator::new(&ledger, 1..61, 55);
    let (data, copies) = (source.directory.path(), Copies::Attested(Height(60)));
    let summary = run_on_full_disk(|| {
        prune_history(data, &ledger.epochs, copies, PRUNE_ALL, IGNORE_PROGRESS)
    });
    assert!(summary.unwrap().pruned_heights > 0, "nothing is pruned");
}
