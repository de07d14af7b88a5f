//! A corrected, repeated or rewritten file pays each of its rows once, whatever became of the index.

use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_runs::*;

use crate::PlantedBug;
use crate::host::{Host, create_call, create_index, format_file};
use crate::ledger::{DAY, MockLedger};

#[tokio::test(start_paused = true)]
async fn largest_linked_group_records_all_ids_beside_the_longest_name() {
    let host = Host::new();
    let mut rows =
        (0..1024).map(|index| format!("0,3,1,Grid fee {index},b-{index},{}", index < 1023));
    host.expect_rows(&"x".repeat(255), &rows.join("\n"), Ok(1024)).await;
    host.expect_rows("next", "0,5,9,Other,b-1023", Err("for \"Grid fee 1023\"")).await;
}

#[tokio::test(start_paused = true)]
async fn keyed_payment_refuses_a_row_with_its_rewritten_reference() {
    for (reference, cell) in [("4711.00", "4711.00"), ("2027-02-01", "46419"), ("10:30", "1")] {
        let host = Host::new();
        host.pay_with_key(3, 5, reference);
        host.expect_rows("a", &format!("0,3,5,{cell}"), Err("1 of 1 rows")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn payment_in_no_lane_is_not_taken_for_one_with_another_key() {
    let host = Host::new();
    let calls = [(3, "INV-17"), (4, "")].map(|(to, reference)| create_call(0, to, 5, reference));
    calls.iter().for_each(|call| host.ledger.execute_call(call.clone()));
    assert_eq!(host.send_transfer(&calls[0], Some("k")).await, Ok(true));
    host.expect_rows("a --dry-run", "0,4,5,,a_1", Ok(0)).await;
    calls.iter().for_each(|call| host.ledger.execute_keyless_call(call.clone()));
    assert!(host.send_transfer(&calls[0], Some("b")).await.unwrap_err().contains("resembles"));
    host.expect_rows("a", "0,4,5,,a_1", Err("without a key")).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_job_does_not_issue_a_corrected_row_again() {
    let (host, job) = (Host::new(), "a --allow-partial --skip-paid");
    let [first, retyped] = [99, 98].map(|payee| format!("0,4,7,Fee\n0,{payee},5,INV-18"));
    let (_, rejected) = host.submit_file(job, &format_file(&first)).await.unwrap();
    assert_eq!(host.submit_file("", &rejected.replace("0,99,", "0,3,")).await.unwrap().0, 1);
    for rows in [first, retyped] {
        host.expect_rows(job, &rows, Err("changed or missing")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_is_corrected_in_the_whole_file_is_compared_with_its_run() {
    for (payee, expected) in [(3, Err("1 of 2 rows resemble")), (4, Ok(1))] {
        let host = Host::new();
        host.expect_rows("a --allow-partial", "0,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
        let corrected = format!("0,3,5,INV-18\n0,{payee},5,INV-18");
        host.expect_rows("a", &corrected, expected).await;
        host.expect_rows("a --repeat", &corrected, Ok(expected.is_err().into())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_rows_of_a_gateway_are_retried_like_any_file() {
    let (host, text) = (Host::new(), REJECTED_COLUMNS.join(",") + "\n0,3,5,INV-1,false,2,,,\n");
    for expected_count in [1, 0] {
        assert_eq!(host.submit_file("a", &text).await.unwrap().0, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_rejected_run_pays_a_part_only_with_the_flag() {
    let (host, rows) = (Host::new(), "2,3,100\n2,4,100\n2,5,100");
    host.expect_rows("a", rows, Ok(0)).await;
    host.pay_with_key(2, 250, "");
    host.expect_rows("a", rows, Ok(0)).await;
    host.expect_rows("a --allow-partial", rows, Ok(2)).await;
}

#[tokio::test(start_paused = true)]
async fn retry_reports_the_concurrent_payment_that_its_first_attempt_did_not() {
    let (host, rows) = (Host::new(), "0,3,5,INV-18");
    host.ledger.stall_ordering(Duration::from_secs(3));
    let payment = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        host.pay_with_key(3, 5, "INV-18");
    };
    let text = format_file(rows);
    tokio::join!(host.send_file("a", &text), payment).0.unwrap();
    Host { index: create_index(), ..host }.expect_rows("a", rows, Err("at the same time")).await;
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_report_a_payment_that_its_first_attempt_had_passed() {
    // Like an earlier release with a narrower comparison, the first attempt finds no resemblance.
    let ledger = MockLedger::new(0, Some(PlantedBug::IgnoresPrograms));
    let (host, rows) = (Host { ledger, index: create_index() }, "0,3,55,2027-001");
    host.pay_with_key(3, 100, "2027-001");
    host.expect_rows("a", rows, Ok(1)).await;
    host.ledger.remove_bug();
    Host { index: create_index(), ..host }.expect_rows("a", rows, Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn run_stops_before_a_row_that_a_key_has_paid_since_it_began() {
    let host = Host::new();
    let rows = (0..2000).map(|index| format!("0,4,1,R-{index}\n")).join("") + "0,3,5,INV-18";
    let payment = async {
        while host.ledger.get_balance(4) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        host.pay_with_key(3, 5, "INV-18");
    };
    let text = format_file(&rows);
    let (_, result) = tokio::join!(host.send_file("a", &text), payment).0.unwrap();
    assert!(matches!(result.end, RunEnd::Failed(RunError::Doubt(_))), "{:?}", result.end);
    host.submit_file("a --skip-paid", &text).await.unwrap();
    assert_eq!([3, 4].map(|account| host.ledger.get_balance(account)), [5, 2000]);
}

#[tokio::test(start_paused = true)]
async fn preempted_run_has_the_outcomes_of_file_order() {
    // The second of these rows makes the run plan again, and the first does not.
    for (other_row, read_count) in [("0,8,7,Other", 7), ("0,4,2,R-1", 9)] {
        let host = Host::new();
        let rows = (0..3000).map(|index| format!("0,4,1,R-{index}\n")).join("");
        let text = format_file(&format!("2,5,100,First\n0,2,100,Funds\n{rows}2,6,100,Last"));
        let other_run = async {
            while host.ledger.get_balance(4) == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let other = Host { ledger: host.ledger.clone(), index: create_index() };
            other.expect_rows("b --repeat", other_row, Ok(1)).await;
            assert!(host.ledger.get_balance(4) < 3000, "the run was not preempted");
        };
        tokio::join!(host.send_file("a --allow-partial", &text), other_run).0.unwrap();
        assert_eq!([5, 6].map(|account| host.ledger.get_balance(account)), [0, 100]);
        // The first plans read 5 and 2 accounts. A later one reads only the 2 payers.
        assert_eq!(host.ledger.get_account_read_count(), read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn unnamed_repeat_that_was_killed_is_refused_on_another_host() {
    let (host, rows) = (Host::new(), "0,3,5,Rent");
    host.send_file(" --repeat", &format_file(rows)).await.unwrap();
    host.pay_with_key(3, 5, "Rent");
    let other = Host { index: create_index(), ..host };
    other.expect_rows(" --repeat", rows, Err("did not finish, or ran on another host")).await;
}

#[tokio::test(start_paused = true)]
async fn uuids_with_one_first_id_name_two_runs() {
    let host = Host::new();
    let names = ["01a2f499-0a00-7b3a-9046-622b8376f049", "01a2f499-0a00-79fc-a307-7a6c0807251f"];
    for (names, expected_count) in [(names.map(String::from), 1), (names.map(str::to_uppercase), 0)]
    {
        for name in names {
            host.expect_rows(&format!("{name} --repeat"), "0,3,5", Ok(expected_count)).await;
        }
    }
    let runs = host.index.list_runs(&host.ledger).await.unwrap().runs;
    assert_eq!(runs.iter().map(|run| run.name.to_string()).collect_vec(), names);
}

#[tokio::test(start_paused = true)]
async fn restart_of_the_ledger_rewinds_the_index_and_keeps_its_pruned_payments() {
    let host = Host::new();
    host.expect_rows("old", "0,3,5,INV-1", Ok(1)).await;
    tokio::time::sleep(2 * DAY).await;
    let other = Host { ledger: host.ledger.clone(), index: create_index() };
    other.expect_rows("kept", "0,3,6,INV-2", Ok(1)).await;
    host.ledger.prune_history(DAY);
    let height = other.index.synchronize_payments(&host.ledger).await.unwrap().height;
    (0..100).for_each(|_| host.pay_with_key(8, 1, ""));
    host.expect_rows("lost", "0,3,7,INV-3", Ok(1)).await;
    host.ledger.restart_at(height);
    other.expect_rows("rent", "0,3,8,INV-4", Ok(1)).await;
    (0..200).for_each(|_| host.pay_with_key(8, 1, ""));

    host.expect_rows("rent", "0,3,8,INV-4", Ok(0)).await;
    host.expect_rows("lost", "0,3,7,INV-3", Ok(1)).await;
    host.expect_rows("old", "0,3,5,INV-1", Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_of_the_index_makes_a_paid_row_due() {
    let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
    let (path, rows) =
        (directory.path().join(Index::FILE_NAME), "0,3,5,INV-1,a_1\n0,4,6\n0,5,7,4711");
    let open_host = || Index::open(&path, DAY).map(|index| Host { ledger: ledger.clone(), index });
    open_host().unwrap().expect_rows("a", rows, Ok(3)).await;
    let (intact, mut error_count) = (std::fs::read(&path).unwrap(), 0);
    // The first page holds only the schema.
    for offset in intact.iter().positions(|&byte| byte != 0).filter(|&offset| offset >= 4096) {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1 << (offset % 8);
        std::fs::write(&path, bytes).unwrap();
        let Ok(host) = open_host() else { continue };
        for command in ["a --dry-run", "b --dry-run --skip-paid"] {
            match host.send_file(command, &format_file(rows)).await {
                Ok((_, result)) => {
                    assert!(
                        result.rows.iter().all(|row| !matches!(row, RowState::Unsent(_))),
                        "{command}: {offset}"
                    )
                }
                Err(_) => error_count += 1,
            }
        }
    }
    assert!(error_count > 100, "{error_count}");
}

#[test]
fn index_opens_with_any_timeout() {
    assert!(Index::open(Path::new(":memory:"), Duration::MAX).is_ok());
}

#[tokio::test(start_paused = true)]
async fn keyless_retry_of_an_interrupted_key_is_refused_after_an_equal_call_with_another_key() {
    let (host, call) = (Host::new(), create_call(0, 3, 5, ""));
    // An interrupted command has not recorded its result, like one on another host.
    Host::connect(&host.ledger).send_transfer(&call, Some("a")).await.unwrap();
    host.send_transfer(&call, Some("b")).await.unwrap();
    let refusal = host.send_transfer(&call, None).await.unwrap_err();
    assert!(refusal.contains("an equal command was applied"), "{refusal}");
    host.send_transfer(&call, Some("a")).await.unwrap();
    assert_eq!(host.ledger.get_balance(3), 10);
    assert_eq!(host.send_transfer(&call, None).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn row_that_a_retry_reports_as_unpaid_is_not_paid_by_an_earlier_attempt() {
    // The first retry has missed its deadline, and the second predicts a rejection.
    for (flags, amount) in [("--deadline", 1), ("", 5)] {
        let (host, text) = (Host::new(), format_file("0,3,5\n2,4,5"));
        host.pay_with_key(2, 10, "");
        host.ledger.delay_next_request(Duration::from_secs(8));
        let attempt = tokio::time::timeout(Duration::from_secs(2), host.send_file("a", &text));
        assert!(attempt.await.is_err());
        host.ledger.execute_call(create_call(2, 8, amount + 1, ""));
        host.ledger.delay_next_request(Duration::ZERO);
        let retry = Host::connect(&host.ledger);
        let (_, result) = retry.send_file(&format!("a {flags}"), &text).await.unwrap();
        assert!(matches!(result.rows[0], RowState::Unsent(_)), "{flags}: {:?}", result.end);
        host.ledger.drain_mempool().await;
        assert_eq!(host.ledger.get_balance(3), 0, "{flags}: {:?}", result.end);
    }
}

#[tokio::test(start_paused = true)]
async fn skip_paid_holds_a_paid_row_whose_row_number_has_shifted() {
    let host = Host::new();
    host.expect_rows("a", "0,3,5,INV-1,1\n0,4,6,INV-2,2", Ok(2)).await;
    let rows = "0,5,7,INV-3,1\n0,3,5,INV-1,2\n0,4,6,INV-2,3\n0,6,8,INV-4,4";
    host.expect_rows("b --skip-paid", rows, Ok(1)).await;
    assert_eq!([3, 4, 6].map(|account| host.ledger.get_balance(account)), [5, 6, 8]);
}
