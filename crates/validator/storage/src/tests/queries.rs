//! Look-ups, statements and feeds, compared with a plain scan of the ledger.

use std::sync::atomic::{AtomicBool, Ordering};

use silverbrook_api::Cursor;
use silverbrook_types::{
    AccountId, Batch, Denial, FeedTransfer, FinalizedBatch, GrantDecisions, GrantId, Height,
    MemberIndex, Operation, Outcome, RequestId, RequestKey, RowOutcome, Verdict,
};
use tempfile::TempDir;

use super::fixture::*;
use crate::index::{INDEX_NAME, Index};
use crate::*;

const FEED_MEMBER: MemberIndex = MemberIndex(1);
const UNKNOWN_KEY: RequestKey = RequestKey { member: MemberIndex(0), id: RequestId([200; 16]) };

/// Stores `ledger` so that its index has merged runs, single runs and buffered batches.
fn store_ledger(ledger: &Ledger) -> (TempDir, Storage) {
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    for height in (1..=ledger.batches.len() as u64).step_by(5) {
        finish_maintenance(&storage);
        ledger.finalize(&storage, height..=height + 4);
    }
    (directory, storage)
}

fn get_anchor(ledger: &Ledger, account: u32, height: u64) -> BalanceAnchor {
    let balance = ledger.states[height as usize][account as usize].balance;
    BalanceAnchor { height: Height(height), balance }
}

pub fn create_query(
    account: u32,
    from_height: u64,
    to_height: u64,
    limit: usize,
) -> StatementQuery {
    let (from_height, to_height) = (Height(from_height), Height(to_height));
    StatementQuery { account: AccountId(account), from_height, to_height, cursor: None, limit }
}

/// Reads all pages of `query`, and compares them with the ledger.
pub fn check_statement(
    ledger: &Ledger,
    storage: &Storage,
    mut query: StatementQuery,
) -> Result<()> {
    let (account, heights) = (query.account, query.from_height.0.max(1)..=query.to_height.0);
    let opening = get_anchor(ledger, account.0, heights.start() - 1).balance;
    let closing = get_anchor(ledger, account.0, *heights.end()).balance;
    let (mut balance, mut expected, mut actual) = (opening, Vec::new(), Vec::new());
    for record in heights.flat_map(|height| list_transfers(ledger.get_batch(height))) {
        let transfer = record.transfer;
        if record.outcome == Outcome::Applied && [transfer.from, transfer.to].contains(&account) {
            match transfer.to == account {
                true => balance.0 += transfer.amount.0,
                false => balance.0 -= transfer.amount.0,
            }
            let other = if transfer.to == account { transfer.from } else { transfer.to };
            expected.push(StatementEntry { record, counterparty: get_owner(other), balance });
        }
    }
    loop {
        let anchor = get_anchor(ledger, account.0, storage.get_finalized_height().0);
        let page = storage.read_statement(&query, anchor)?;
        assert_eq!((page.opening_balance, page.closing_balance), (opening, closing));
        assert!(page.entries.len() <= query.limit);
        actual.extend(page.entries);
        query.cursor = page.next;
        if page.next.is_none() {
            assert_eq!(actual, expected, "{query:?}");
            return Ok(());
        }
    }
}

fn create_feed_query(cursor: Cursor, to_height: u64, limit: usize) -> FeedQuery {
    FeedQuery { member: FEED_MEMBER, cursor, to_height: Height(to_height), reference: None, limit }
}

fn scan_feed(ledger: &Ledger) -> Vec<TransferRecord> {
    let is_in_feed = |record: &TransferRecord| {
        record.request.member == FEED_MEMBER
            || record.outcome == Outcome::Applied && get_owner(record.transfer.to) == FEED_MEMBER
    };
    ledger.batches.iter().flat_map(|batch| list_transfers(batch)).filter(is_in_feed).collect()
}

fn convert_entry(entry: &FeedEntry) -> TransferRecord {
    let FeedTransfer { index, request, transfer, outcome, payee, .. } = entry.transfer;
    assert_eq!(payee, (outcome == Outcome::Applied).then(|| get_owner(transfer.to)));
    let (position, timestamp_ms) = (Cursor { height: entry.height, index }, entry.timestamp_ms);
    let reference = entry.transfer.get_reference();
    TransferRecord {
        position,
        timestamp_ms,
        request,
        transfer,
        reference,
        outcome,
        grant_id: None,
        payer: None,
    }
}

fn find_height(storage: &Storage, key: RequestKey, since_ms: u64) -> Result<Option<u64>> {
    Ok(match storage.find_request(key, since_ms, |_| true)? {
        RequestLookup::Found { batch, request_index } => {
            assert_eq!(batch.batch.requests[request_index].request.key, key);
            Some(batch.header().height.0)
        }
        RequestLookup::Absent { .. } => None,
    })
}

fn get_timestamp(ledger: &Ledger, height: u64) -> u64 {
    ledger.get_batch(height).header().timestamp_ms
}

#[test]
fn statements_match_the_ledger_for_hot_and_cold_accounts() {
    let ledger = Ledger::generate(400, 30);
    let (directory, storage) = store_ledger(&ledger);
    let run_count = list_files(&directory.path().join("index")).len();
    assert!((2..15).contains(&run_count), "{run_count} runs");
    let ranges = [(0, 400), (1, 1), (137, 311), (398, 400), (0, 0), (401, 400)];
    for (account, (from_height, to_height)) in itertools::iproduct!(0..ACCOUNT_COUNT, ranges) {
        let limit = [1000, 97, 7][account.min(2) as usize];
        let query = create_query(account, from_height, to_height, limit);
        check_statement(&ledger, &storage, query).unwrap();
    }
    check_statement(&ledger, &storage, create_query(0, 390, 400, 1)).unwrap();
}

#[test]
fn rewound_snapshot_has_the_accounts_of_each_earlier_height() {
    let ledger = Ledger::generate(150, 30);
    let (_directory, storage) = store_ledger(&ledger);
    for height in (0..150).map(Height) {
        let accounts = ledger.states[150].clone();
        let mut snapshot =
            Snapshot { height: Height(150), accounts, quotas: vec![5], grants: Default::default() };
        while snapshot.height > height {
            storage.rewind_snapshot(&mut snapshot, height).unwrap();
        }
        assert_eq!(snapshot.accounts, ledger.states[height.0 as usize]);
    }
}

#[test]
fn invalid_statement_queries_are_refused() {
    let ledger = Ledger::generate(10, 2);
    let (_directory, storage) = store_ledger(&ledger);
    let read = |query| storage.read_statement(&query, get_anchor(&ledger, 0, 10)).unwrap_err();
    assert!(matches!(read(create_query(0, 1, u64::MAX, 5)), StorageError::NotFinalized { .. }));
    assert!(matches!(read(create_query(0, u64::MAX, 3, 5)), StorageError::InvalidQuery(_)));
    let cursor = Some("2-0".parse().unwrap());
    let error = read(StatementQuery { cursor, ..create_query(0, 3, 9, 5) });
    assert_eq!(error.to_string(), "cursor 2-0 is outside heights 3 to 9");
    assert!(
        ["", "3", "3-", "-1-2", "1-4294967296"].iter().all(|text| text.parse::<Cursor>().is_err())
    );
}

#[test]
fn feed_has_no_gap_or_repeat_while_the_ledger_grows() {
    let ledger = Ledger::generate(60, 8);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    let (mut cursor, mut actual) = (Cursor::default(), Vec::new());
    for (height, limit) in (1..=60).zip([1, 3, 1000].into_iter().cycle()) {
        ledger.finalize(&storage, height..=height);
        finish_maintenance(&storage);
        let page = storage.read_feed(&create_feed_query(cursor, height, limit)).unwrap();
        assert!(page.entries.len() <= limit);
        actual.extend(page.entries.iter().map(convert_entry));
        cursor = page.next.to_string().parse().unwrap();
    }
    assert_eq!((actual, cursor), (scan_feed(&ledger), Cursor { height: Height(61), index: 0 }));
}

#[test]
fn search_finds_exactly_the_feed_entries_with_the_reference() {
    let ledger = Ledger::generate(100, 8);
    let (_directory, storage) = store_ledger(&ledger);
    let feed = scan_feed(&ledger);
    for (text, is_present) in
        [("RE-2", true), (&feed[0].reference.to_string(), true), ("RE-9", false), ("0", false)]
    {
        let reference = Some(text.parse().unwrap());
        let query = FeedQuery { reference, ..create_feed_query(Cursor::default(), 100, 1000) };
        let page = storage.read_feed(&query).unwrap();
        let expected = feed.iter().filter(|record| record.reference.to_string() == text);
        itertools::assert_equal(page.entries.iter().map(convert_entry), expected.cloned());
        assert_eq!((!page.entries.is_empty(), page.next.height), (is_present, Height(101)));
    }
}

#[test]
fn reused_request_id_keeps_its_first_receipt() {
    let ledger = Ledger::generate(200, 10);
    let (_directory, storage) = store_ledger(&ledger);
    for (height, member) in itertools::iproduct!(1..=200, 0..MEMBER_COUNT) {
        let key = get_request_key(member, height);
        let uses = || (1..=200).filter(|other| other % 50 == height % 50 && other % 7 != 0);
        assert_eq!(find_height(&storage, key, 0).unwrap(), uses().next());
        let since_ms = get_timestamp(&ledger, height);
        let expected = uses().find(|&other| other >= height);
        assert_eq!(find_height(&storage, key, since_ms).unwrap(), expected);
    }
    let last_use = &ledger.get_batch(151).batch.requests[2].request;
    let lookup = storage.find_request(last_use.key, 0, |request| request == last_use).unwrap();
    let batch = ledger.get_batch(151).clone();
    assert_eq!(lookup, RequestLookup::Found { batch, request_index: 2 });
    let absent =
        RequestLookup::Absent { height: Height(200), timestamp_ms: get_timestamp(&ledger, 200) };
    assert_eq!(storage.find_request(UNKNOWN_KEY, 0, |_| true).unwrap(), absent);
}

#[test]
fn gap_is_an_error_and_never_an_absence_until_it_is_filled() {
    let ledger = Ledger::generate(60, 3);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=10);
    ledger.write_snapshot(&storage, 55).unwrap();
    ledger.install(&storage, 40..61);
    storage.recover().unwrap();
    finish_maintenance(&storage);
    let is_missing = |error| matches!(error, StorageError::Missing { .. });
    let since_ms = get_timestamp(&ledger, 40);
    assert_eq!(find_height(&storage, UNKNOWN_KEY, since_ms).unwrap(), None);
    assert!(is_missing(find_height(&storage, UNKNOWN_KEY, since_ms - 1).unwrap_err()));
    // Height 3 has the first use of this id, so the one at height 53 is not the answer.
    assert!(is_missing(find_height(&storage, get_request_key(0, 53), 0).unwrap_err()));
    check_statement(&ledger, &storage, create_query(0, 40, 60, 10)).unwrap();
    assert!(is_missing(check_statement(&ledger, &storage, create_query(0, 1, 5, 10)).unwrap_err()));
    let read_feed =
        |cursor: &str| storage.read_feed(&create_feed_query(cursor.parse().unwrap(), 60, 1000));
    assert!(is_missing(read_feed("39-0").unwrap_err()));
    assert_eq!(read_feed("40-0").unwrap().next, Cursor { height: Height(61), index: 0 });
    for height in [1, 9, 40, 60] {
        let timestamp_ms = get_timestamp(&ledger, height) + 1;
        assert_eq!(storage.find_height_by_time(timestamp_ms).unwrap(), Height(height));
    }
    assert_eq!(storage.find_height_by_time(5).unwrap(), Height(0));
    assert!(is_missing(storage.find_height_by_time(since_ms - 1).unwrap_err()));

    ledger.install(&storage, 11..40);
    finish_maintenance(&storage);
    assert_eq!(storage.list_gaps(), []);
    assert_eq!(find_height(&storage, get_request_key(0, 53), 0).unwrap(), Some(3));
    check_statement(&ledger, &storage, create_query(0, 1, 60, 10)).unwrap();
}

#[test]
fn damaged_index_is_rebuilt_and_never_gives_a_wrong_answer() {
    let ledger = Ledger::generate(150, 30);
    let (source, storage) = store_ledger(&ledger);
    drop(storage);
    let files = list_files(&source.path().join(INDEX_NAME));
    for (file, is_truncated) in itertools::iproduct!(files, [false, true]) {
        let directory = copy_directory(source.path());
        edit_file(&directory.path().join(INDEX_NAME).join(file), |bytes| match is_truncated {
            true => bytes.truncate(58 + 4096),
            false => bytes[100] ^= 1,
        });
        let (storage, _) = ledger.open(directory.path());
        let check = || check_statement(&ledger, &storage, create_query(0, 1, 150, 1000));
        if let Err(error) = check() {
            assert!(matches!(error, StorageError::Indexing { .. }), "{error}");
            finish_maintenance(&storage);
            check().unwrap();
        }
    }
}

#[test]
fn inputs_of_an_interrupted_merge_are_removed_at_start() {
    let ledger = Ledger::generate(150, 30);
    let (short, _) = store_ledger(&Ledger::generate(20, 30));
    let (directory, _) = store_ledger(&ledger);
    let index_directory = directory.path().join(INDEX_NAME);
    let expected = list_files(&index_directory);
    let inputs = list_files(&short.path().join(INDEX_NAME));
    assert!(!inputs.is_empty());
    for file in inputs {
        std::fs::copy(short.path().join(INDEX_NAME).join(&file), index_directory.join(file))
            .unwrap();
    }
    Index::open(crate::disk::Directory::new(&index_directory, ledger.get_root()), 300).unwrap();
    assert_eq!(list_files(&index_directory), expected);
}

#[test]
fn reads_are_right_while_batches_are_appended_and_runs_are_merged() {
    let ledger = Ledger::generate(300, 10);
    let directory = ledger.init();
    let (storage, _) = ledger.open(directory.path());
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for height in 1..=300 {
                ledger.finalize(&storage, height..=height);
                finish_maintenance(&storage);
            }
            is_done.store(true, Ordering::Relaxed);
        });
        while !is_done.load(Ordering::Relaxed) {
            let height = storage.get_finalized_height().0;
            check_statement(&ledger, &storage, create_query(5, 1, height, 1000)).unwrap();
            if height % 7 != 0 {
                let (key, since_ms) = (get_request_key(1, height), get_timestamp(&ledger, height));
                assert_eq!(find_height(&storage, key, since_ms).unwrap(), Some(height));
            }
        }
    });
}

#[test]
fn merging_runs_of_many_pages_loses_no_entry() {
    let ledger = Ledger::generate(1400, 30);
    let directory = ledger.init();
    // Each flush then writes a run of about four pages.
    let options = Options { index_buffer_entries: 3000, ..Options::default() };
    let (storage, _) = Storage::open(directory.path(), ledger.get_root(), options).unwrap();
    storage.record_owners(&ledger.states[0]);
    for height in (1..=1400).step_by(10) {
        ledger.finalize(&storage, height..=height + 9);
        finish_maintenance(&storage);
    }
    let index_directory = directory.path().join(INDEX_NAME);
    let sizes =
        list_files(&index_directory).into_iter().map(|f| get_length(&index_directory.join(f)));
    let sizes: Vec<_> = sizes.collect();
    assert!(sizes.iter().any(|&size| size > 15 * 4096), "no merge: {sizes:?}");
    for account in (0..ACCOUNT_COUNT).step_by(3) {
        check_statement(&ledger, &storage, create_query(account, 1, 1400, 1000)).unwrap();
    }
    for height in (1..=1400).filter(|height| height % 7 != 0) {
        let (key, since_ms) = (get_request_key(2, height), get_timestamp(&ledger, height));
        assert_eq!(find_height(&storage, key, since_ms).unwrap(), Some(height));
    }
}

#[test]
fn listed_debit_names_a_payer_only_if_a_grant_permitted_it() {
    let mut finalized = FinalizedBatch::clone(&Ledger::generate(1, 1).batches[0]);
    let (owner, mut signed) = (MemberIndex(2), finalized.batch.requests[0].clone());
    let grant_id = GrantId::compute(owner, Default::default(), 0);
    // The first debit is denied, but its status is that of its group.
    signed.request.operations = vec![Operation::from_debit(Default::default(), Some(grant_id)); 3];
    let verdicts = [0, 1].map(|index| (index, Verdict::Denied(Denial::NoGrant))).to_vec();
    let mut batch = Batch::new(vec![signed]);
    batch.set_grant_decisions(Some(GrantDecisions { verdicts, ..Default::default() }));
    finalized.batch = batch.into();
    finalized.outcomes = vec![RowOutcome::LinkedFailed, RowOutcome::Invalid, RowOutcome::Applied];
    let payers = list_transfers(&finalized).map(|record| record.describe_transfer().payer);
    assert_eq!(Vec::from_iter(payers), [None, None, Some(owner)]);
}

#[test]
fn query_that_refuses_a_large_backlog_indexes_none_of_it_and_still_indexes_a_small_one() {
    let ledger = Ledger::generate(160, 600);
    let validator = super::validator::Validator::new(&ledger, 2..161, 160);
    let (history, directory) = (&validator.storage.store.history, TempDir::new().unwrap());
    // No worker maintains this index.
    let index =
        Index::open(disk::Directory::new(directory.path(), ledger.get_root()), 1 << 18).unwrap();
    let find_shortfall = |last_height, backlog| {
        index.collect_view_with(history, Height(last_height), |_, _| false, backlog).shortfall
    };
    let shortfall = find_shortfall(160, Backlog::Refuse);
    assert!(
        matches!(shortfall, Some(StorageError::Indexing { height: Height(160) })),
        "{shortfall:?}"
    );
    assert!(index.collect_all_parts().1.is_empty());
    for (last_height, backlog) in [(150, Backlog::Index), (160, Backlog::Refuse)] {
        let shortfall = find_shortfall(last_height, backlog);
        assert!(
            matches!(shortfall, Some(StorageError::Missing { height: Height(1) })),
            "{shortfall:?}"
        );
    }
}
