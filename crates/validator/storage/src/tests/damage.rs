//! For every file and directory of every store: after it is deleted, truncated or corrupted, either
//! the store's verification fails, or a restart from that store alone answers every read as before.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::*;
use tempfile::TempDir;

use super::backups::{convert_backup_to_format_4, create_backup, update_backup};
use super::fixture::*;
use super::queries::{check_statement, create_query};
use super::validator::{PRUNE_ALL, Validator};
use crate::*;

const LAST_HEIGHT: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Delete,
    /// Keeps this many quarters of the file, less a byte.
    Truncate(usize),
    /// Flips a bit after this many quarters.
    Corrupt(usize),
}

/// What a validator that starts alone on a directory can answer.
#[derive(Debug, PartialEq)]
struct Answers {
    finalized_height: Height,
    /// To which its peers could sync.
    usable_height: Height,
    first_height: Height,
    readable_heights: Vec<u64>,
    missing_proofs: Vec<std::ops::Range<Height>>,
    past_accounts: Option<Vec<Account>>,
    has_statement: bool,
}

/// Two updates of a backup, with an old and a new snapshot, evidence and replaced quotas.
fn create_stores(ledger: &Ledger, is_pruned: bool) -> (Validator<'_>, TempDir) {
    let (source, backup) = (Validator::new(ledger, 1..31, 25), TempDir::new().unwrap());
    let storage = &source.storage;
    ledger.write_snapshot(storage, 0).unwrap();
    storage.write_evidence(ValidatorIndex(1), b"evidence").unwrap();
    storage.write_addresses(&AddressBook::default()).unwrap();
    storage.write_replaced_quotas(ledger.get_batch(28).header(), &[], &QUOTAS).unwrap();
    if is_pruned {
        assert!(source.archive_and_prune(PRUNE_ALL).first_height > Height(1));
    }
    update_backup(ledger, &source, backup.path()).unwrap();
    ledger.finalize(storage, 31..=LAST_HEIGHT);
    source.write_checkpoint(35);
    update_backup(ledger, &source, backup.path()).unwrap();
    finish_maintenance(storage);
    (source, backup)
}

/// Each fault in each entry of `store`, with a copy of `store` that has it.
fn inject_faults(store: &Path) -> impl Iterator<Item = ((PathBuf, Fault), TempDir)> {
    let files = list_files(store);
    let directories = files.iter().filter_map(|file| file.parent()).map(Path::to_owned).unique();
    let directories = directories.filter(|path| path != Path::new("")).collect_vec();
    let faults = [0, 2, 4].into_iter().flat_map(|at| [Fault::Truncate(at), Fault::Corrupt(at)]);
    let cases = (files.into_iter().cartesian_product(faults.chain([Fault::Delete])))
        .chain(directories.into_iter().map(|directory| (directory, Fault::Delete)));
    cases.map(move |(name, fault)| {
        let copy = copy_directory(store);
        let path = copy.path().join(&name);
        let get_offset = |quarters: usize| (get_length(&path) * quarters / 4).saturating_sub(1);
        match fault {
            Fault::Delete if path.is_dir() => fs::remove_dir_all(&path).unwrap(),
            Fault::Delete => fs::remove_file(&path).unwrap(),
            Fault::Truncate(at) => edit_file(&path, |bytes| bytes.truncate(get_offset(at))),
            Fault::Corrupt(at) => edit_file(&path, |bytes| {
                bytes.get_mut(get_offset(at)).into_iter().for_each(|byte| *byte ^= 1)
            }),
        }
        ((name, fault), copy)
    })
}

/// Panics on a wrong answer.
fn read_answers(ledger: &Ledger, data_directory: &Path) -> Answers {
    let stored = StoredLedger::read_usable(data_directory, &ledger.epochs).unwrap();
    let (storage, recovered) = ledger.open(data_directory);
    let finalized_height = Height(ledger.check_recovered(&storage, &recovered));
    storage.scan_files(|_| std::ops::ControlFlow::Continue(())).unwrap();
    let is_readable = |&height: &u64| {
        let result = storage.read_batch(Height(height));
        result.map(|batch| assert_eq!(&batch, ledger.get_batch(height))).is_ok()
    };
    let first_height = storage.find_first_unpruned();
    let rewind_accounts = || {
        let accounts = ledger.states[finalized_height.0 as usize].clone();
        let mut snapshot = Snapshot {
            height: finalized_height,
            accounts,
            quotas: QUOTAS.into(),
            grants: Default::default(),
        };
        while snapshot.height > first_height {
            storage.rewind_snapshot(&mut snapshot, first_height).ok()?;
        }
        Some(snapshot.accounts)
    };
    let query = create_query(0, first_height.0, LAST_HEIGHT, 10);
    // A read that finds a damaged index file fails, and has it rebuilt.
    let retry_read =
        |read: &dyn Fn() -> bool| (0..3).any(|_| (finish_maintenance(&storage), read()).1);
    Answers {
        finalized_height,
        usable_height: stored.get_last_certificate(&ledger.epochs).statement.height,
        first_height,
        readable_heights: (first_height.0..=LAST_HEIGHT).filter(is_readable).collect(),
        missing_proofs: storage.list_missing_proofs(),
        has_statement: retry_read(&|| check_statement(ledger, &storage, query).is_ok()),
        past_accounts: retry_read(&|| rewind_accounts().is_some()).then(rewind_accounts).flatten(),
    }
}

/// Also returns the restored files that do not derive from the history.
fn restore_answers(ledger: &Ledger, backup: &Path) -> Option<(Answers, Vec<PathBuf>)> {
    let restored = TempDir::new().unwrap();
    restore_backup(backup, &ledger.epochs, restored.path()).ok()?;
    let mut files = list_files(restored.path());
    files.retain(|file| {
        ["quotas", "evidence", "addresses"].iter().any(|name| file.starts_with(name))
    });
    Some((read_answers(ledger, restored.path()), files))
}

/// The faults after which `backup` passes its verification and answers differently.
fn list_backup_violations(ledger: &Ledger, backup: &Path) -> Vec<(PathBuf, Fault)> {
    let verify = |path: &Path| verify_backup(path, &ledger.epochs, IGNORE_PROGRESS);
    let expected = restore_answers(ledger, backup);
    assert_eq!(verify(backup).unwrap().height, Height(LAST_HEIGHT));
    check_complete(ledger, &expected.as_ref().unwrap().0);
    let violations = inject_faults(backup).filter(|(_, copy)| {
        verify(copy.path()).is_ok() && restore_answers(ledger, copy.path()) != expected
    });
    violations.map(|(case, _)| case).collect()
}

fn check_complete(ledger: &Ledger, answers: &Answers) {
    assert_eq!([answers.finalized_height, answers.usable_height], [Height(LAST_HEIGHT); 2]);
    assert_eq!(answers.readable_heights, (answers.first_height.0..=LAST_HEIGHT).collect_vec());
    assert_eq!(answers.missing_proofs, []);
    let accounts = &ledger.states[answers.first_height.0 as usize];
    assert!(answers.has_statement && answers.past_accounts.as_ref() == Some(accounts));
}

#[test]
fn damaged_backup_fails_its_verification_or_answers_as_before() {
    let ledger = Ledger::generate(LAST_HEIGHT, 3);
    for is_pruned in [false, true] {
        let (_source, backup) = create_stores(&ledger, is_pruned);
        assert_eq!(list_backup_violations(&ledger, backup.path()), []);
    }
}

/// The planted bug is a verification without a manifest, which takes an absent file for an unneeded one.
#[test]
fn property_fails_for_a_backup_without_its_manifest() {
    let ledger = Ledger::generate(LAST_HEIGHT, 3);
    let (_source, backup) = create_stores(&ledger, true);
    convert_backup_to_format_4(&ledger, backup.path());
    let violations = list_backup_violations(&ledger, backup.path());
    for name in ["quotas", "evidence", "addresses"] {
        assert!(violations.contains(&(name.into(), Fault::Delete)), "{violations:?}");
    }
}

#[test]
fn update_repairs_every_fault_of_a_backup() {
    let ledger = Ledger::generate(LAST_HEIGHT, 3);
    let (source, backup) = create_stores(&ledger, false);
    let expected = restore_answers(&ledger, backup.path());
    for (case, copy) in inject_faults(backup.path()) {
        update_backup(&ledger, &source, copy.path()).unwrap_or_else(|e| panic!("{case:?}: {e}"));
        let verified = verify_backup(copy.path(), &ledger.epochs, IGNORE_PROGRESS);
        verified.unwrap_or_else(|error| panic!("{case:?}: {error}"));
        assert_eq!(restore_answers(&ledger, copy.path()), expected, "{case:?}");
    }
}

/// A data directory is verified by taking a backup of it.
#[test]
fn damaged_data_directory_fails_its_backup_or_answers_as_before() {
    let ledger = Ledger::generate(LAST_HEIGHT, 3);
    for is_pruned in [false, true] {
        let Validator { storage, directory, .. } = create_stores(&ledger, is_pruned).0;
        drop(storage);
        let expected = read_answers(&ledger, copy_directory(directory.path()).path());
        check_complete(&ledger, &expected);
        let mut passed_count = 0;
        for (case, copy) in inject_faults(directory.path()) {
            let backup = TempDir::new().unwrap();
            if create_backup(copy.path(), &ledger.epochs, backup.path()).is_ok() {
                // A backup also copies the pruned heights that share a segment with kept ones.
                let (restored, _) = restore_answers(&ledger, backup.path()).unwrap();
                check_complete(&ledger, &restored);
                assert!(restored.first_height <= expected.first_height, "{case:?}");
                assert_eq!(read_answers(&ledger, copy.path()), expected, "{case:?}");
                passed_count += 1;
            }
        }
        assert!(passed_count > 0);
    }
}

/// An export verifies its directory, and pruning trusts no more than the export leaves.
#[test]
fn damaged_archive_directory_fails_its_export_or_holds_every_height() {
    let ledger = Ledger::generate(LAST_HEIGHT, 3);
    let (source, epochs) = (Validator::new(&ledger, 1..21, 10), &ledger.epochs);
    let export = |archives: &Path| {
        extend_archives(source.directory.path(), epochs, archives, IGNORE_PROGRESS)?;
        check_archives(source.directory.path(), epochs, (archives, Duration::ZERO), IGNORE_PROGRESS)
    };
    export(source.archives.path()).unwrap();
    ledger.finalize(&source.storage, 21..=LAST_HEIGHT);
    export(source.archives.path()).unwrap();
    for (case, copy) in inject_faults(source.archives.path()) {
        if export(copy.path()).is_ok() {
            let files = list_archives(copy.path(), epochs).unwrap();
            let batches =
                files.iter().flat_map(|(path, _)| ArchiveReader::open(path, epochs).unwrap());
            let batches = batches.map(|batch| std::sync::Arc::new(batch.unwrap())).collect_vec();
            assert!(batches == ledger.batches, "{case:?}");
        }
    }
}
