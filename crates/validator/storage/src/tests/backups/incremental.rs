//! Updates of backups and archives that skip the files which were checked recently.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;

use crate::checked_files::TIMESTAMP_RESOLUTION_SECONDS;
use crate::tests::fixture::*;
use crate::tests::validator::{PRUNE_ALL, Validator};
use crate::*;

const WEEK: Duration = Duration::from_secs(7 * 86_400);

fn wait_for_stable_stamps() {
    std::thread::sleep(Duration::from_secs(TIMESTAMP_RESOLUTION_SECONDS as u64 + 1));
}

/// What `action` reads from files on this thread.
fn count_read_bytes(action: impl FnOnce()) -> u64 {
    let read_counter = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
    };
    let start_bytes = read_counter();
    action();
    read_counter() - start_bytes
}

/// Returns the file's path and length.
fn find_largest_file(directory: &Path) -> (PathBuf, u64) {
    let entries = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap());
    let files = entries.map(|entry| (entry.path(), entry.metadata().unwrap().len()));
    files.max_by_key(|&(_, length)| length).unwrap()
}

fn damage_file(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn backup_update_skips_checked_history_and_still_repairs_a_changed_file() {
    let ledger = Ledger::generate(60, 5);
    let (source, backup) = (Validator::new(&ledger, 1..51, 50), TempDir::new().unwrap());
    let update = |max_check_age| {
        let (data, epochs) = (source.directory.path(), &ledger.epochs);
        count_read_bytes(|| _ = create_backup(data, epochs, backup.path(), max_check_age).unwrap())
    };
    let verify = || verify_backup(backup.path(), &ledger.epochs, IGNORE_PROGRESS);
    update(WEEK);
    let (segment, length) = find_largest_file(&backup.path().join("history"));
    wait_for_stable_stamps();
    let (whole_bytes, incremental_bytes) = (update(WEEK), update(WEEK));
    assert!(incremental_bytes + length * 3 / 2 < whole_bytes, "{incremental_bytes}, {whole_bytes}");
    ledger.finalize(&source.storage, 51..=60);
    update(WEEK);
    assert_eq!(verify().unwrap().height.0, 60);

    damage_file(&segment);
    verify().unwrap_err();
    update(WEEK);
    verify().unwrap();
}

#[test]
fn export_skips_an_archive_only_while_its_check_is_recent_and_it_is_unchanged() {
    let ledger = Ledger::generate(60, 5);
    let source = Validator::new(&ledger, 1..61, 10);
    let (archives, epochs) = (source.archives.path(), &ledger.epochs);
    extend_archives(source.directory.path(), epochs, archives, IGNORE_PROGRESS).unwrap();
    let (archive, length) = find_largest_file(archives);
    let check = |max_age| {
        check_archives(source.directory.path(), epochs, (archives, max_age), IGNORE_PROGRESS)
    };
    let is_read = |max_age| count_read_bytes(|| check(max_age).unwrap()) >= length;
    wait_for_stable_stamps();
    assert_eq!([WEEK, WEEK, Duration::ZERO, WEEK].map(is_read), [true, false, true, true]);
    // A skipped file keeps the time of its last check.
    wait_for_stable_stamps();
    assert_eq!([WEEK, Duration::from_secs(2), WEEK].map(is_read), [false, true, false]);

    // The validator cannot export the pruned heights again.
    source.write_checkpoint(55);
    source.archive_and_prune(PRUNE_ALL);
    damage_file(&archive);
    wait_for_stable_stamps();
    assert!(check(WEEK).is_err() && check(WEEK).is_err());
}
