//! Past balances start at a table, and tables follow the kept history.

use std::ops::ControlFlow;
use std::path::Path;

use silverbrook_types::Height;

use super::fixture::{Ledger, edit_file, finish_maintenance, list_files};
use crate::balance_tables::TABLES_NAME;
use crate::{Snapshot, Storage};

const LAST_HEIGHT: u64 = 280;

fn create_snapshot(ledger: &Ledger, height: u64) -> Snapshot {
    let accounts = ledger.states[height as usize].clone();
    Snapshot { height: Height(height), accounts, quotas: vec![5], grants: Default::default() }
}

/// Returns the heights of the tables.
fn maintain_tables(ledger: &Ledger, storage: &Storage, directory: &Path) -> Vec<u64> {
    let height = storage.get_finalized_height();
    let get_current = || Some(create_snapshot(ledger, height.0));
    storage
        .maintain_balance_tables((height, 1), get_current, &|_| ControlFlow::Continue(()))
        .unwrap();
    let names = list_files(&directory.join(TABLES_NAME)).into_iter();
    names.map(|name| name.file_stem().unwrap().to_str().unwrap().parse().unwrap()).collect()
}

/// Returns the height after the first step of each rewind, by its target.
fn check_all_rewinds(ledger: &Ledger, storage: &Storage) -> Vec<u64> {
    let opened_count = |height: u64| {
        ledger.states[LAST_HEIGHT as usize].len() - ledger.states[height as usize].len()
    };
    let rewind = |height: u64| {
        let (mut snapshot, mut first_step) = (create_snapshot(ledger, LAST_HEIGHT), None);
        while snapshot.height.0 > height {
            storage.rewind_snapshot(&mut snapshot, Height(height)).unwrap();
            first_step.get_or_insert(snapshot.height.0);
        }
        assert_eq!(snapshot.accounts, ledger.states[height as usize]);
        assert_eq!(snapshot.quotas, [5 + opened_count(height) as u32]);
        first_step.unwrap()
    };
    (0..LAST_HEIGHT).map(rewind).collect()
}

#[test]
fn rewind_starts_at_the_next_table_whether_that_was_written_on_time_or_later() {
    let ledger = Ledger::generate(LAST_HEIGHT, 8);
    for step in [5, LAST_HEIGHT] {
        let directory = ledger.init();
        let (storage, _) = ledger.open(directory.path());
        let mut tables = Vec::new();
        for first in (1..=LAST_HEIGHT).step_by(step as usize) {
            ledger.finalize(&storage, first..=first + step - 1);
            tables = maintain_tables(&ledger, &storage, directory.path());
        }
        finish_maintenance(&storage);
        assert!(tables.len() >= 4, "{tables:?}");
        for (after, last) in std::iter::once(&0).chain(&tables).zip(&tables) {
            assert!(storage.store.history.log.estimate_bytes(after + 1..last + 1) <= 15_000);
        }
        for (height, first_step) in (0..).zip(check_all_rewinds(&ledger, &storage)) {
            let next = tables.iter().find(|&&table| (height..LAST_HEIGHT).contains(&table));
            assert!(next.is_none_or(|&table| table == first_step));
        }
        assert_eq!(maintain_tables(&ledger, &storage, directory.path()), tables);
    }
}

#[test]
fn damaged_table_is_skipped_and_then_replaced() {
    let ledger = Ledger::generate(LAST_HEIGHT, 8);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=LAST_HEIGHT);
    let tables = maintain_tables(&ledger, &storage, directory.path());
    finish_maintenance(&storage);
    let path = directory.path().join(TABLES_NAME);
    for index in [0, 1] {
        edit_file(&path.join(&list_files(&path)[index]), |bytes| *bytes.last_mut().unwrap() ^= 1);
        assert_eq!(check_all_rewinds(&ledger, &storage)[tables[index] as usize], tables[index + 1]);
        assert_eq!(maintain_tables(&ledger, &storage, directory.path()), tables);
    }
}
