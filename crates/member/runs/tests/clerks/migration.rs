//! An index of format 4 lacks the keyed payments without a reference, and the ledger lacks the runs of release 1.

use std::path::Path;

use silverbrook_runs::{Index, Ledger, LedgerTime, SavedCall};
use silverbrook_types::{Height, encode};
use tokio::time::sleep;

use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger};

/// A host whose index of format 4 has read the whole ledger, and stored none of its payments.
fn upgrade_host(ledger: &MockLedger, directory: &Path) -> Host {
    let (path, height) = (directory.join(Index::FILE_NAME), ledger.get_height());
    drop(Index::open(&path, DAY).unwrap());
    let progress = (height, height, LedgerTime::default(), LedgerTime::default(), Height(0));
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute("REPLACE INTO progress VALUES (0, ?)", [encode(&progress)]).unwrap();
    connection.pragma_update(None, "user_version", 4).unwrap();
    Host { ledger: ledger.clone(), index: Index::open(&path, DAY).unwrap() }
}

#[tokio::test(start_paused = true)]
async fn row_matches_a_keyed_payment_that_format_4_did_not_store() {
    for seed in [0, 1] {
        let (ledger, directory) = (MockLedger::new(seed, None), tempfile::tempdir().unwrap());
        Host::connect(&ledger).pay_with_key(3, 5, "");
        let host = upgrade_host(&ledger, directory.path());
        host.expect_rows("a", "0,4,5", Ok(1)).await;
        host.expect_rows("b", "0,3,5", Err("has the payee and amount of")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_payment_that_format_4_did_not_store_and_the_own_validator_omits_is_not_paid_again() {
    let (ledger, directory) = (MockLedger::new(0, None), tempfile::tempdir().unwrap());
    Host::connect(&ledger).pay_with_key(3, 5, "");
    let upgraded_host = upgrade_host(&ledger, directory.path());
    ledger.omit_matches();
    Host::connect(&ledger).expect_rows("a", "0,3,5", Err("has the payee and amount of")).await;
    let result = upgraded_host.submit_file("a", &format_file("0,3,5")).await;
    assert_eq!(ledger.get_balance(3), 5, "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn pruned_keyed_payment_stops_only_a_row_that_its_amount_could_match() {
    let (ledger, directory) = (MockLedger::new(0, None), tempfile::tempdir().unwrap());
    Host::connect(&ledger).pay_with_key(3, 5, "");
    let host = upgrade_host(&ledger, directory.path());
    sleep(2 * DAY).await;
    ledger.prune_history(DAY);
    host.expect_rows("a", "0,3,5", Err("--ignore-pruned-keys")).await;
    host.expect_rows("a", "0,3,6,,fee_1", Ok(1)).await;
    sleep(64 * DAY).await;
    host.expect_rows("b", "0,3,5", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn run_is_refused_under_the_key_of_a_pruned_transfer_that_format_4_did_not_store() {
    for is_pruned in [false, true] {
        // With this seed, the ledger has rules version 1.
        let (ledger, directory) = (MockLedger::new(2, None), tempfile::tempdir().unwrap());
        let call = create_call(0, 3, 5, "");
        assert_eq!(Host::connect(&ledger).send_transfer(&call, Some("rent")).await, Ok(true));
        let host = upgrade_host(&ledger, directory.path());
        sleep(2 * DAY).await;
        if is_pruned {
            ledger.prune_history(DAY);
        }
        let result = host.submit_file("rent --repeat", &format_file("0,3,5")).await;
        assert_eq!(ledger.get_balance(3), 5, "is_pruned {is_pruned}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn run_of_release_1_whose_first_request_was_rejected_is_not_paid_again_on_another_host() {
    // Account 2 is empty, so its transfer is rejected.
    for first_payer in [0, 2] {
        let (host, mut journal) = (Host::new(), Vec::new());
        let ledger = &host.ledger;
        for call in [create_call(first_payer, 3, 5, ""), create_call(0, 4, 7, "")] {
            ledger.execute_keyless_call(call);
            let page = ledger.read_feed(ledger.get_height().previous(), None).await.unwrap();
            let (link, entry) = (&page.links[0], &page.links[0].entries[0]);
            let (request_id, outcomes) = (entry.request.id, vec![entry.outcome]);
            let saved = SavedCall { time: link.into(), first_index: 0, request_id, outcomes };
            journal.push((saved, vec![entry.transfer]));
        }
        ledger.upgrade_from_release_1();
        ledger.remove_rejected_feed_entries();
        host.index.import_journal(&journal).unwrap();

        let text = format_file(&format!("{first_payer},3,5\n0,4,7"));
        let refusal = host.submit_file("", &text).await.unwrap_err();
        let name = &refusal[refusal.find("run-").expect(&refusal)..][..20];
        let command = format!("{name} --repeat --allow-partial");
        assert_eq!(host.submit_file(&command, &text).await.unwrap().0, 0);
        let result = Host::connect(ledger).submit_file(&command, &text).await;
        assert_eq!(ledger.get_balance(4), 7, "first_payer {first_payer}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn upgraded_index_keeps_the_payments_that_format_4_did_not_store_after_its_first_check() {
    // With an odd seed, the member's own validator is down.
    let (ledger, directory) = (MockLedger::new(1, None), tempfile::tempdir().unwrap());
    Host::connect(&ledger).pay_with_key(3, 5, "");
    let host = upgrade_host(&ledger, directory.path());
    host.expect_rows("a", "0,4,5", Ok(1)).await;
    sleep(2 * DAY).await;
    ledger.prune_history(DAY);
    host.expect_rows("b", "0,3,6", Ok(1)).await;
    host.expect_rows("c", "0,3,5", Err("--ignore-pruned-keys")).await;
}

#[tokio::test(start_paused = true)]
async fn last_id_that_format_5_has_paid_or_stored_may_be_truncated_for_65_days() {
    for has_old_index in [false, true] {
        let (ledger, directory) = (MockLedger::new(0, None), tempfile::tempdir().unwrap());
        let path = directory.path().join(Index::FILE_NAME);
        let open_host = || Host { ledger: ledger.clone(), index: Index::open(&path, DAY).unwrap() };
        let rows = "0,4,9,Rent,fee_1\n0,3,9,Rent,rent_1";
        if has_old_index {
            // The ledger keeps the lengths, so only the migration can mark the stored rows.
            open_host().expect_rows("a", rows, Ok(2)).await;
            downgrade_rows(&path, ledger.get_height());
        } else {
            Host::connect(&ledger).expect_rows("a", rows, Ok(2)).await;
            ledger.remove_id_lengths();
        }
        let host = open_host();
        host.expect_rows("b", "0,3,9,Rent,rent_10", Err("without a line ending")).await;
        host.expect_rows("c", "0,4,9,Rent,fee_10\n0,3,9,Rent,rent_2", Ok(2)).await;
        sleep(66 * DAY).await;
        host.pay_with_key(8, 1, "");
        host.expect_rows("b", "0,3,9,Rent,rent_10", Ok(1)).await;
    }
}

/// Gives the index at `path` format 5. Each of its transfers has a strict id.
fn downgrade_rows(path: &Path, height: Height) {
    const EXACT_TAG: u8 = 3;
    let connection = rusqlite::Connection::open(path).unwrap();
    let mut statement = connection.prepare("SELECT position, value FROM transfers").unwrap();
    let rows = statement.query_map([], |row| <(i64, Vec<u8>)>::try_from(row)).unwrap();
    for (position, mut value) in Vec::from_iter(rows.map(Result::unwrap)) {
        // A value ends with the tag of its id, the id's 9 bytes, its length and an optional checksum of 8 bytes.
        value.truncate(value.len() - 9);
        let tag_offset = value.len() - 10;
        value[tag_offset] = EXACT_TAG;
        connection
            .execute("UPDATE transfers SET value = ? WHERE position = ?", (value, position))
            .unwrap();
    }
    let gap = LedgerTime::default();
    let progress = (height, height, gap, gap, Height(0), height, [Height(0); 2]);
    connection.execute("REPLACE INTO progress VALUES (0, ?)", [encode(&progress)]).unwrap();
    connection.pragma_update(None, "user_version", 5).unwrap();
}
