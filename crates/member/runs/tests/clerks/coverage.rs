//! A check refuses what its view does not cover, and no flag but `--ignore-pruned-keys` waives that.

use std::time::Duration;

use silverbrook_runs::{Index, Ledger, LedgerTime, PaymentFile, SavedIds, compare_saved_ids};
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::{Call, Height, Lane, encode};
use tokio::time::sleep;

use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger};

const PRUNED: Result<usize, &str> = Err("the validators pruned");

#[tokio::test(start_paused = true)]
async fn repeat_needs_the_pruned_payments_of_a_gateway_for_an_id_or_a_name() {
    // With this seed, the ledger has rules version 1, under which only the lane `keys` has the file.
    let host = Host::connect(&MockLedger::new(2, None));
    assert!(host.post_file(&format_file("0,3,5,INV-5,invoice_5"), &|_| true).await);
    sleep(2 * DAY).await;
    host.ledger.prune_history(DAY);
    let other = Host::connect(&host.ledger);
    other.expect_rows(" --repeat", "0,3,5,INV-5,invoice_5", PRUNED).await;
    other.expect_rows("a --repeat", "0,3,5,INV-5", PRUNED).await;
    other.expect_rows(" --repeat", "0,3,5,INV-5", Ok(1)).await;
    other.expect_rows("a --repeat --ignore-pruned-keys", "0,4,5,INV-6,invoice_6", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn command_without_a_reference_needs_the_pruned_rows_of_65_days() {
    let (host, call) = (Host::new(), create_call(0, 3, 5, ""));
    host.expect_rows("a", "0,3,5", Ok(1)).await;
    for (day_count, is_paid) in [(2, false), (64, true)] {
        sleep(day_count * DAY).await;
        host.ledger.prune_history(DAY);
        host.pay_with_key(8, 1, "");
        let result = Host::connect(&host.ledger).send_transfer(&call, None).await;
        assert_eq!(result.is_ok(), is_paid, "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn check_sees_a_payment_of_a_program_that_its_validator_lacks_at_first() {
    for is_file in [false, true] {
        let host = Host::new();
        host.ledger.start_lagging();
        host.pay_with_key(3, 5, "INV-10");
        let result = match is_file {
            true => host.submit_file("", &format_file("0,3,5,INV-10")).await.map(drop),
            false => host.send_transfer(&create_call(0, 3, 5, "INV-10"), None).await.map(drop),
        };
        assert_eq!(host.ledger.get_balance(3), 5, "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn run_is_not_planned_on_an_index_that_another_command_has_begun_to_repair() {
    let mut interrupted_count = 0;
    // The other command is killed at each point of its repair.
    for lifetime_ms in (0..400).step_by(10) {
        let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
        Host::connect(&ledger).expect_rows("a", "0,3,5,INV-1,a_1", Ok(1)).await;
        sleep(2 * DAY).await;
        ledger.prune_history(DAY);
        let open_index = || Index::open(&directory.path().join(Index::FILE_NAME), DAY).unwrap();
        let (other_ledger, other_index) = (ledger.clone(), open_index());
        let (sender, receiver) = std::sync::mpsc::channel();
        ledger.set_search_hook(async move {
            other_ledger.restore_history();
            let repair = other_index.synchronize_payments(&other_ledger);
            let result = tokio::time::timeout(Duration::from_millis(lifetime_ms), repair).await;
            sender.send(result.is_err()).unwrap();
        });
        let host = Host { ledger: ledger.clone(), index: open_index() };
        let result = host.submit_file("a", &format_file("0,3,5,INV-1,a_1")).await;
        assert_eq!(ledger.get_balance(3), 5, "killed after {lifetime_ms} ms: {result:?}");
        interrupted_count += usize::from(receiver.try_recv().unwrap());
    }
    assert!((1..40).contains(&interrupted_count), "{interrupted_count}");
}

#[tokio::test(start_paused = true)]
async fn checkpoint_covers_no_id() {
    let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
    let (path, row) = (directory.path().join(Index::FILE_NAME), "0,3,5,INV-1,a_1");
    Host::connect(&ledger).expect_rows("a", row, Ok(1)).await;
    let gap = LedgerTime { height: ledger.get_height(), timestamp_ms: ledger.get_time_ms() };
    sleep(2 * DAY).await;
    ledger.prune_history(DAY);
    // An index of format 5 that has read only a checkpoint of format 4, which covers its gap.
    drop(Index::open(&path, DAY).unwrap());
    let progress = (gap.height, gap.height, gap, gap, gap.height, [Height(0); 3]);
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute("REPLACE INTO progress VALUES (0, ?)", [encode(&progress)]).unwrap();
    connection.pragma_update(None, "user_version", 5).unwrap();
    let host = Host { ledger, index: Index::open(&path, DAY).unwrap() };
    host.expect_rows(" --repeat", row, PRUNED).await;
    host.expect_rows(" --repeat", "0,4,5", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn upgraded_index_refuses_a_name_that_may_be_the_key_of_a_pruned_call() {
    let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
    let path = directory.path().join(Index::FILE_NAME);
    let open_host = || Host { ledger: ledger.clone(), index: Index::open(&path, DAY).unwrap() };
    open_host().send_transfer(&create_call(0, 3, 5, "Rent"), Some("rent")).await.unwrap();
    // Format 5 has the transfer, but not the call.
    let (height, gap) = (ledger.get_height(), LedgerTime::default());
    let progress = (height, height, gap, gap, Height(0), height, [Height(0); 2]);
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute("REPLACE INTO progress VALUES (0, ?)", [encode(&progress)]).unwrap();
    let statements = "DELETE FROM calls; DELETE FROM fingerprints; DELETE FROM fingerprint_sums";
    connection.execute_batch(statements).unwrap();
    connection.pragma_update(None, "user_version", 5).unwrap();
    sleep(2 * DAY).await;
    ledger.prune_history(DAY);

    let host = open_host();
    host.expect_rows("rent --repeat", "0,3,5,Rent", PRUNED).await;
    host.expect_rows("other --repeat", "0,3,6,Rent", Ok(1)).await;
    ledger.restore_history();
    host.expect_rows("rent --repeat", "0,3,5,Rent", Err("this name is the key of")).await;
    host.expect_rows("new --repeat", "0,3,5,Rent", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn payment_of_a_program_that_the_own_validator_omits_is_not_paid_again() {
    let host = Host::new();
    host.pay_with_key(3, 5, "INV-1");
    host.ledger.omit_matches();
    host.expect_rows("a", "0,3,5,INV-1", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn call_without_a_key_has_none_beside_a_keyed_call_of_its_request() {
    let (host, key) = (Host::new(), "rent".parse::<IdempotencyKey>().unwrap());
    let keyed = Call { key: Some(key.compute_digest()), ..create_call(0, 4, 7, "INV-2") };
    host.ledger.execute_calls(vec![create_call(0, 3, 5, "INV-1"), keyed, create_call(0, 3, 6, "")]);
    let result = host.send_transfer(&create_call(0, 3, 5, "INV-1"), Some("k")).await;
    assert!(result.as_ref().is_err_and(|error| error.contains("resembles")), "{result:?}");
    host.expect_rows("a", "0,3,6,,fee_1", Err("resemble")).await;
    host.expect_rows("a", "0,4,7,,fee_1", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn host_that_has_seen_a_pruned_payment_of_a_program_pays_without_its_validator() {
    // With an odd seed, the member's own validator is down.
    let host = Host::connect(&MockLedger::new(1, None));
    host.pay_with_key(3, 5, "INV-1");
    host.expect_rows("a", "0,3,6,INV-2", Ok(1)).await;
    sleep(2 * DAY).await;
    host.ledger.prune_history(DAY);
    host.expect_rows("b", "0,3,7,INV-3", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn run_is_refused_under_the_key_of_a_program() {
    let (host, key) = (Host::new(), "rent".parse::<IdempotencyKey>().unwrap());
    let call = Call { key: Some(key.compute_digest()), ..create_call(0, 3, 5, "Rent") };
    host.ledger.execute_keyless_call(call);
    host.expect_rows("other --repeat", "0,3,5,Rent", Ok(1)).await;
    host.expect_rows("rent --repeat", "0,3,5,Rent", Err("this name is the key of")).await;
}

#[tokio::test(start_paused = true)]
async fn generated_name_is_refused_with_or_without_quotes_once_the_other_form_has_paid() {
    let names = ["run-00000000000000ab", "\"run-00000000000000ab\""];
    for [first, second] in [names, [names[1], names[0]]] {
        let host = Host::new();
        host.expect_rows(first, "0,3,5,Rent", Ok(1)).await;
        host.expect_rows(&format!("{second} --repeat"), "0,3,5,Rent", Err("names a run")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn run_is_refused_under_the_key_of_a_program_that_paid_any_of_its_rows() {
    for row_index in 0..5 {
        let (host, key) = (Host::new(), "rent".parse::<IdempotencyKey>().unwrap());
        let call = Call { key: Some(key.compute_digest()), ..create_call(0, 3, 5, "Rent") };
        host.ledger.execute_keyless_call(call);
        let mut rows = vec!["0,4,1,Fee 1", "0,5,2,Fee 2", "0,6,3,Fee 3", "0,7,4,Fee 4"];
        rows.insert(row_index, "0,3,5,Rent");
        let result = host.submit_file("rent --repeat", &format_file(&rows.join("\n"))).await;
        assert_eq!(host.ledger.get_balance(3), 5, "row_index {row_index}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known failure: a new index lacks the ids of a pruned call, so a gateway answers its retry with 504"]
async fn saved_file_with_ids_is_recognized_by_a_new_index_after_pruning() {
    let (host, text) = (Host::new(), format_file("0,3,5,INV-5,invoice_5"));
    assert!(host.post_file(&text, &|_| true).await);
    let ledger = &host.ledger;
    let page = ledger.read_lane(Lane::Keys, Height(0), Duration::ZERO).await.unwrap();
    let call = ledger.find_key(page.links[0].entries[0].calls[0].key).unwrap();
    let file = PaymentFile::parse(text.as_bytes(), Default::default()).unwrap();
    sleep(2 * DAY).await;
    for is_pruned in [false, true] {
        if is_pruned {
            ledger.prune_history(DAY);
        }
        let ids = compare_saved_ids(ledger, &Host::connect(ledger).index, &file, &call).await;
        assert_eq!(ids.unwrap(), SavedIds::Equal, "is_pruned {is_pruned}");
    }
}

#[tokio::test(start_paused = true)]
async fn omitted_payment_of_a_program_matches_by_each_rule_and_only_within_its_period() {
    let host = Host::new();
    host.ledger.omit_matches();
    for (amount, reference, day_count) in [(5, "INV-1", 60), (6, "INV-2", 10), (7, "INV-3", 0)] {
        host.pay_with_key(3, amount, reference);
        host.expect_rows(&format!("a{amount}"), &format!("0,4,{amount}"), Ok(1)).await;
        sleep(day_count * DAY).await;
    }
    host.ledger.execute_keyless_call(create_call(0, 3, 8, ""));
    for host in [Host::connect(&host.ledger), host] {
        for row in ["0,3,9,INV-1", "0,3,6", "0,3,7", "0,3,8,,a_1"] {
            host.expect_rows("b", row, Err("resemble")).await;
        }
        host.expect_rows("b --dry-run", "0,3,5\n0,3,7,,a_1", Ok(0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_a_pruned_payment_of_a_program_may_match_is_refused_without_the_own_validator() {
    let host = Host::connect(&MockLedger::new(1, None));
    host.pay_with_key(3, 5, "INV-1");
    host.expect_rows("a", "0,3,6,INV-2", Ok(1)).await;
    sleep(66 * DAY).await;
    host.ledger.prune_history(DAY);
    host.pay_with_key(8, 1, "");
    for command in ["b", "b --repeat"] {
        host.expect_rows(command, "0,3,7,INV-1", PRUNED).await;
    }
    host.expect_rows("b", "0,3,5,INV-3", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn payment_of_a_program_is_found_at_a_height_that_a_restart_has_discarded_before() {
    let host = Host::new();
    host.pay_with_key(3, 5, "INV-1");
    let height = host.ledger.get_height();
    host.pay_with_key(3, 6, "INV-2");
    host.expect_rows("a", "0,4,1", Ok(1)).await;
    host.ledger.restart_at(height);
    host.pay_with_key(3, 7, "INV-3");
    for (index, expected) in [(1, Err("resemble")), (3, Err("resemble")), (2, Ok(1))] {
        host.expect_rows("b", &format!("0,3,9,INV-{index}"), expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn index_that_has_lost_the_payments_of_a_program_pays_nothing() {
    let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
    let path = directory.path().join(Index::FILE_NAME);
    let host = Host { ledger, index: Index::open(&path, DAY).unwrap() };
    host.pay_with_key(3, 5, "INV-1");
    host.expect_rows("a", "0,4,1", Ok(1)).await;
    rusqlite::Connection::open(&path).unwrap().execute("DELETE FROM program_segments", []).unwrap();
    host.expect_rows("b", "0,3,5,INV-1", Err("lost the payments of a program")).await;
}

#[tokio::test(start_paused = true)]
async fn run_is_refused_under_the_key_of_a_program_that_many_equal_payments_follow() {
    let (host, key) = (Host::new(), "rent".parse::<IdempotencyKey>().unwrap());
    let call = Call { key: Some(key.compute_digest()), ..create_call(0, 3, 5, "Rent") };
    host.ledger.execute_keyless_call(call);
    (0..100).for_each(|_| host.pay_with_key(3, 5, "Rent"));
    host.expect_rows("rent --repeat", "0,3,5,Rent", Err("this name is the key of")).await;
}
