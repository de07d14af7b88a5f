//! Archives, pruning and imports.

mod faults;

use std::fs;
use std::sync::Arc;

use silverbrook_types::*;
use tempfile::TempDir;

use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::*;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn pruning_follows_an_archive_and_keeps_what_state_sync_needs() {
    let ledger = Ledger::generate(100, 10);
    let (directory, output) = (ledger.init(), TempDir::new().unwrap());
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=100);
    finish_maintenance(&storage);
    let export = |name, first_height: Option<u64>| {
        let (path, heights) = (output.path().join(name), (first_height.map(Height), None));
        export_archive(directory.path(), &ledger.epochs, heights, &path, IGNORE_PROGRESS)
            .map(|_| path)
    };
    let prune = |path| {
        prune_history(
            directory.path(),
            &ledger.epochs,
            Copies::Local(path),
            PRUNE_ALL,
            IGNORE_PROGRESS,
        )
    };
    let (whole, late) = (export("whole", None).unwrap(), export("late", Some(2)).unwrap());
    assert!(matches!(export("whole", None), Err(StorageError::ArchiveExists { .. })));
    let mut batches = Vec::new();
    verify_archive(&whole, &ledger.epochs, |batch| batches.push(Arc::new(batch.clone()))).unwrap();
    assert_eq!(batches, ledger.batches);

    [60, 90].into_iter().for_each(|height| ledger.write_snapshot(&storage, height).unwrap());
    assert_eq!(prune(&whole).unwrap().pruned_heights, 0, "there is no aggregate");
    storage.write_aggregate(Height(80), b"").unwrap();
    assert!(matches!(prune(&late), Err(StorageError::ArchiveGap { .. })));
    let truncated = export("truncated", None).unwrap();
    edit_file(&truncated, |bytes| bytes.truncate(bytes.len() - 1));
    assert!(matches!(prune(&truncated), Err(StorageError::Archive { .. })));
    let bytes_before = storage.get_usage().unwrap().history_bytes;
    assert_eq!(prune(&whole).unwrap().first_height, Height(47));
    finish_maintenance(&storage);

    let is_pruned = |error| matches!(error, StorageError::Pruned { first_height: Height(47), .. });
    assert!(is_pruned(storage.read_batch(Height(46)).unwrap_err()));
    assert!(is_pruned(storage.find_request(get_request_key(9, 1), 0, |_| true).unwrap_err()));
    let lookup = storage.find_request(get_request_key(0, 48), 0, |_| true).unwrap();
    assert_eq!(
        lookup,
        RequestLookup::Found { batch: ledger.get_batch(48).clone(), request_index: 0 }
    );
    assert_eq!(storage.find_window_start(Height(60)).unwrap(), Height(47));
    let usage = storage.get_usage().unwrap();
    assert!(usage.history_bytes < bytes_before * 2 / 3 && usage.missing_heights == 0, "{usage:?}");
    drop(storage);
    let (storage, recovered) = ledger.open(directory.path());
    assert_eq!(ledger.check_recovered(&storage, &recovered), 100);
}

#[test]
fn default_prune_keeps_the_longest_month_until_the_next_one_ends() {
    let ledger = Ledger::generate_with_interval(100, 3, 24 * HOUR_MS);
    let policy = PrunePolicy { min_age_days: DEFAULT_MIN_HISTORY_DAYS, ..PRUNE_ALL };
    let first_height = Validator::new(&ledger, 1..101, 90).archive_and_prune(policy).first_height;
    assert!((2..100 - 2 * 31).contains(&first_height.0), "{first_height}");
}

#[test]
fn neither_age_nor_size_nor_a_wrong_clock_prunes_below_the_minimum_age() {
    let ledger = Ledger::generate_with_interval(100, 3, 12 * HOUR_MS);
    let default = PrunePolicy { min_age_days: 35, ..PRUNE_ALL };
    let by_size = |bytes| PrunePolicy { max_age_days: None, max_bytes: Some(bytes), ..default };
    let now_ms = ledger.get_batch(90).header().timestamp_ms;
    for (policy, expected_height, expected_limit) in [
        (default, 30, PruneLimit::MinimumAge),
        (PrunePolicy { now_ms, ..default }, 20, PruneLimit::MinimumAge),
        (PrunePolicy { max_age_days: Some(45), ..default }, 10, PruneLimit::Retention),
        (by_size(1), 30, PruneLimit::MinimumAge),
        (by_size(1 << 30), 1, PruneLimit::Retention),
        (PRUNE_ALL, 89, PruneLimit::Snapshot),
    ] {
        let validator = Validator::new(&ledger, 1..101, 90);
        let summary = validator.archive_and_prune(policy);
        assert_eq!((summary.first_height.0, summary.limited_by), (expected_height, expected_limit));
    }
}

#[test]
fn pruning_by_size_keeps_as_many_segments_as_fit() {
    let ledger = Ledger::generate(100, 3);
    let validator = Validator::new(&ledger, 1..101, 100);
    validator.archive_and_prune(PrunePolicy {
        max_age_days: None,
        max_bytes: Some(30_000),
        ..PRUNE_ALL
    });
    let history_bytes = validator.storage.get_usage().unwrap().history_bytes;
    assert!((25_000..=30_000).contains(&history_bytes), "{history_bytes}");
}

#[test]
fn series_continues_after_a_prune_and_an_import_restores_the_pruned_heights() {
    let ledger = Ledger::generate(100, 3);
    let validator = Validator::new(&ledger, 1..61, 50);
    assert_eq!(validator.archive_and_prune(PRUNE_ALL).first_height, Height(37));
    ledger.finalize(&validator.storage, 61..=100);
    validator.write_checkpoint(90);
    assert_eq!(validator.archive_and_prune(PRUNE_ALL).first_height, Height(77));
    assert_eq!(validator.archive_and_prune(PRUNE_ALL).pruned_heights, 0);
    let Validator { storage, directory, archives, .. } = validator;
    let listed = list_archives(archives.path(), &ledger.epochs).unwrap();
    let heights: Vec<_> = listed.iter().map(|(_, range)| range.start.0..range.end.0).collect();
    assert_eq!(heights, [1..61, 61..101]);

    let import = |path| import_archives(directory.path(), &ledger.epochs, path, IGNORE_PROGRESS);
    assert!(matches!(import(&listed[0].0), Err(StorageError::Locked { .. })));
    drop(storage);
    assert_eq!(import(&listed[0].0).unwrap().imported_heights, 60);
    let (storage, _) = ledger.open(directory.path());
    assert_eq!(&storage.read_batch(Height(1)).unwrap(), ledger.get_batch(1));
    assert!(matches!(storage.read_batch(Height(61)), Err(StorageError::Pruned { .. })));
    assert_eq!(storage.list_gaps(), []);
    drop(storage);
    import(archives.path()).unwrap();
    assert_eq!(ledger.open(directory.path()).0.list_stored(), [Height(1)..Height(101)]);
}

#[test]
fn export_fails_while_its_directory_lacks_a_deleted_archive_of_pruned_heights() {
    let ledger = Ledger::generate(100, 3);
    let validator = Validator::new(&ledger, 1..61, 50);
    assert_eq!(validator.archive_and_prune(PRUNE_ALL).first_height, Height(37));
    let (archives, new_directory) = (validator.archives.path(), TempDir::new().unwrap());
    let extend = |path| {
        extend_archives(validator.directory.path(), &ledger.epochs, path, IGNORE_PROGRESS)
            .map(|summary| summary.pruned_heights)
    };
    let (path, _) = list_archives(archives, &ledger.epochs).unwrap().remove(0);
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    for _ in 0..2 {
        let message = extend(archives).unwrap_err().to_string();
        assert!(message.contains("heights 1 to 36 are gone"), "{message}");
    }
    fs::write(&path, bytes).unwrap();
    assert_eq!(extend(archives).unwrap(), 0);

    fs::remove_file(&path).unwrap();
    fs::remove_file(archives.join(".heights")).unwrap();
    assert_eq!([archives, new_directory.path()].map(|path| extend(path).unwrap()), [36, 36]);
}

#[test]
fn series_holds_the_heights_around_a_gap_and_gains_the_gap_later() {
    let ledger = Ledger::generate(60, 1);
    let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 30..61, 60);
    ledger.install(&storage, 1..10);
    let extend =
        || extend_archives(directory.path(), &ledger.epochs, archives.path(), IGNORE_PROGRESS);
    assert!(matches!(extend(), Err(StorageError::Missing { height: Height(10) })));
    assert_eq!(list_archives(archives.path(), &ledger.epochs).unwrap().len(), 2);
    ledger.install(&storage, 10..30);
    let [added] = extend().unwrap().archives[..] else { panic!("expected one new archive") };
    assert_eq!((added.first_height, added.last_height), (Height(10), Height(29)));
}

#[test]
fn archive_inside_the_data_directory_is_refused() {
    let ledger = Ledger::generate(5, 1);
    let validator = Validator::new(&ledger, 1..6, 5);
    let (data, epochs) = (validator.directory.path(), &ledger.epochs);
    let result = export_archive(data, epochs, (None, None), &data.join("index/a"), IGNORE_PROGRESS);
    assert!(matches!(result, Err(StorageError::InsideDataDirectory { .. })));
}

#[test]
fn error_says_what_is_wrong_with_an_archive() {
    let ledger = Ledger::generate(9, 1);
    let validator = Validator::new(&ledger, 1..10, 9);
    validator.archive_and_prune(PRUNE_ALL);
    let (path, _) = list_archives(validator.archives.path(), &ledger.epochs).unwrap().remove(0);
    let intact = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        bytes
    };
    for (bytes, expected) in [
        (Vec::new(), "is not a history archive"),
        (fs::read(validator.directory.path().join("aggregate")).unwrap(), "not a history archive"),
        (intact[..30].to_vec(), "damaged or truncated header"),
        (flip_bit(75), "damaged or truncated header"),
        (intact[..90].to_vec(), "truncated: heights 1 to 9 are missing"),
        (intact[..intact.len() - 1].to_vec(), "truncated: heights 9 to 9 are missing"),
        (flip_bit(intact.len() - 1), "the batch at height 9 fails its checksum"),
        ([&intact[..], b"x"].concat(), "other data follows its last height 9"),
    ] {
        fs::write(&path, bytes).unwrap();
        let message = verify_archive(&path, &ledger.epochs, |_| {}).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
