//! Exports, pruning and imports beside gaps, damage and foreign files.

use std::fs::{self, File};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use silverbrook_types::*;

use crate::pruning::DAY_MS;
use crate::tests::faults::run_on_full_disk;
use crate::tests::fixture::*;
use crate::tests::own_log::{check_own_history, open_with_log};
use crate::tests::scan::repair::damage_height;
use crate::tests::validator::{PRUNE_ALL, Validator};
use crate::*;

#[test]
fn pruning_stops_at_a_missing_height_and_passes_one_that_peers_have_pruned() {
    let ledger = Ledger::generate(100, 3);
    let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 30..101, 100);
    ledger.install(&storage, 1..10);
    let (data, epochs) = (directory.path(), &ledger.epochs);
    extend_archives(data, epochs, archives.path(), IGNORE_PROGRESS).unwrap_err();
    let prune = || {
        prune_history(data, epochs, Copies::Local(archives.path()), PRUNE_ALL, IGNORE_PROGRESS)
            .unwrap()
    };
    let summary = prune();
    assert_eq!((summary.first_height, summary.limited_by), (Height(10), PruneLimit::Archive));
    finish_maintenance(&storage);
    assert_eq!(storage.list_gaps(), [Height(10)..Height(30)]);
    storage.mark_gaps_pruned(Height(30)).unwrap();
    assert_eq!(prune().first_height, Height(87));
}

#[test]
fn heights_that_a_backfill_adds_during_a_prune_are_kept() {
    let ledger = Ledger::generate(100, 3);
    let Validator { storage, directory, archives, .. } = Validator::new(&ledger, 30..101, 100);
    storage.mark_gaps_pruned(Height(30)).unwrap();
    let (data, epochs) = (directory.path(), &ledger.epochs);
    extend_archives(data, epochs, archives.path(), IGNORE_PROGRESS).unwrap();
    let backfill = |height| {
        if height == Height(50) {
            ledger.install(&storage, 1..30);
        }
        std::ops::ControlFlow::Continue(())
    };
    let result = prune_history(data, epochs, Copies::Local(archives.path()), PRUNE_ALL, &backfill);
    assert!(matches!(result, Err(StorageError::ArchiveGap { .. })));
    finish_maintenance(&storage);
    assert_eq!(storage.list_stored(), [Height(1)..Height(101)]);
}

#[test]
fn pruning_frees_space_on_a_full_disk_and_keeps_the_own_history() {
    let ledger = Ledger::generate(100, 3);
    // Height 56 is the last checkpoint from which the history continues an own log that ends at 60.
    for (own_log_height, has_archives, has_proofs, expected) in [
        (100, true, true, 87),
        (60, true, true, 87),
        (100, false, true, 87),
        (60, false, true, 87),
        (60, false, false, 56),
    ] {
        let validator = Validator::new(&ledger, 1..own_log_height + 1, own_log_height);
        validator.storage.start_own_log(silverbrook_types::MemberIndex(0)).unwrap();
        finish_maintenance(&validator.storage);
        let validator = validator.reopen();
        ledger.finalize(&validator.storage, own_log_height + 1..=100);
        validator.write_checkpoint(100);
        let Validator { storage, directory, archives, .. } = validator;
        drop(storage);
        let (data, epochs) = (directory.path(), &ledger.epochs);
        extend_archives(data, epochs, archives.path(), IGNORE_PROGRESS).unwrap();
        if !has_proofs {
            fs::remove_dir_all(data.join("proofs")).unwrap();
        }
        let copies = match has_archives {
            true => Copies::Local(archives.path()),
            false => Copies::Attested(Height(100)),
        };
        run_on_full_disk(|| prune_history(data, epochs, copies, PRUNE_ALL, IGNORE_PROGRESS))
            .unwrap();
        let storage = open_with_log(&ledger, data);
        assert_eq!((storage.find_first_unpruned().0, storage.list_gaps()), (expected, vec![]));
        check_own_history(&ledger, &storage);
    }
}

#[test]
fn partial_import_reports_its_gap_defers_pruning_and_hides_no_damage() {
    let ledger = Ledger::generate(200, 3);
    let validator = Validator::new(&ledger, 1..31, 30);
    let (enclosed, heights) =
        (validator.archives.path().join("enclosed"), (Some(Height(10)), Some(Height(20))));
    export_archive(validator.directory.path(), &ledger.epochs, heights, &enclosed, IGNORE_PROGRESS)
        .unwrap();
    validator.archive_and_prune(PRUNE_ALL);
    ledger.finalize(&validator.storage, 31..=200);
    validator.write_checkpoint(90);
    validator.archive_and_prune(PRUNE_ALL);
    let Validator { storage, directory, archives, .. } = validator;
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(!storage.is_pruning_deferred(now_ms).unwrap());
    drop(storage);
    let import =
        |archive| import_archives(directory.path(), &ledger.epochs, archive, IGNORE_PROGRESS);
    assert_eq!(import(&enclosed).unwrap().pruned_gap, Some((Height(21), Height(73))));
    let (first_archive, _) = &list_archives(archives.path(), &ledger.epochs).unwrap()[0];
    assert_eq!(import(first_archive).unwrap().pruned_gap, None);

    let (storage, _) = ledger.open(directory.path());
    finish_maintenance(&storage);
    let deferrals = [2, 4].map(|days| storage.is_pruning_deferred(now_ms + days * DAY_MS).unwrap());
    assert_eq!(deferrals, [true, false]);
    let start = LaneStart { after: Height(0), since_ms: 0 };
    let query =
        LaneQuery { member: MemberIndex(0), start, last_height: Height(200), entry_limit: 1000 };
    let result = storage.read_key_page(query, Lane::Keys);
    assert!(matches!(result, Err(StorageError::LanePruned { .. })), "{:?}", result.err());

    damage_height(directory.path(), &ledger, 5);
    assert!(matches!(storage.read_batch(Height(5)), Err(StorageError::Missing { .. })));
    assert_eq!(storage.list_gaps(), [Height(5)..Height(6)]);
}

#[test]
fn statements_and_balances_below_the_first_pruned_height_follow_from_genesis() {
    let ledger = Ledger::generate(100, 3);
    let (whole, partial) =
        (Validator::new(&ledger, 1..101, 100), Validator::new(&ledger, 80..101, 100));
    ledger.write_snapshot(&partial.storage, 0).unwrap();
    [1..31, 40..50].into_iter().for_each(|heights| ledger.install(&partial.storage, heights));
    partial.storage.mark_gaps_pruned(Height(80)).unwrap();
    [&whole.storage, &partial.storage].into_iter().for_each(finish_maintenance);
    let read_statement = |validator: &Validator, from_height, to_height| {
        let (account, from_height, to_height) =
            (AccountId(0), Height(from_height), Height(to_height));
        let query = StatementQuery { account, from_height, to_height, cursor: None, limit: 1000 };
        let anchor = BalanceAnchor { height: Height(100), balance: ledger.states[100][0].balance };
        validator.storage.read_statement(&query, anchor)
    };
    let read_accounts = |height| {
        let mut accounts = ledger.states[100].clone();
        // It stands for an account that was opened at a pruned height.
        accounts.push(Account { owner: MemberIndex(0), balance: Amount(7) });
        let mut snapshot = Snapshot {
            height: Height(100),
            accounts,
            quotas: vec![4, 5, 5],
            grants: Default::default(),
        };
        partial.storage.rewind_snapshot(&mut snapshot, Height(height)).map(|()| snapshot)
    };
    for (first, last) in [(0, 1), (1, 30), (10, 20), (31, 30)] {
        assert_eq!(
            read_statement(&partial, first, last).unwrap(),
            read_statement(&whole, first, last).unwrap()
        );
        let (accounts, quotas) = (ledger.states[last as usize].clone(), QUOTAS.to_vec());
        assert_eq!(
            read_accounts(last).unwrap(),
            Snapshot { height: Height(last), accounts, quotas, grants: Default::default() }
        );
    }
    for (first, last) in [(1, 31), (41, 45)] {
        assert!(matches!(read_statement(&partial, first, last), Err(StorageError::Pruned { .. })));
        assert!(matches!(read_accounts(last), Err(StorageError::Pruned { .. })));
    }
}

#[test]
fn export_ignores_hidden_files_and_removes_the_remainder_of_a_killed_export() {
    let ledger = Ledger::generate(5, 1);
    let validator = Validator::new(&ledger, 1..6, 5);
    let get_path = |name: &str| validator.archives.path().join(name);
    for (name, contents, age_hours) in [
        ("._1-5.archive", "metadata", 2),
        (".killed.tmp", "SILVERBK", 2),
        (".running.tmp", "SILVERBK", 0),
        (".foreign.tmp", "other contents", 2),
    ] {
        fs::write(get_path(name), contents).unwrap();
        let modified_at = SystemTime::now() - Duration::from_secs(age_hours * 3600);
        File::open(get_path(name)).unwrap().set_modified(modified_at).unwrap();
    }
    validator.archive_and_prune(PRUNE_ALL);
    assert!(!get_path(".killed.tmp").exists());
    assert!(get_path(".heights").exists());
    assert_eq!(list_files(validator.archives.path()).len(), 5);
}
