//! A row that is corrected in the whole file, or added to it, is compared with every paid row of its run.

use std::time::Duration;

use itertools::Itertools;

use crate::host::{Host, create_call, format_file};
use crate::ledger::MockLedger;

#[tokio::test(start_paused = true)]
async fn correction_is_compared_with_a_row_of_a_later_request() {
    let (host, rows) = (Host::new(), (0..2000).map(|index| format!("0,4,1,R-{index}\n")).join(""));
    let [first, corrected] = [99, 3].map(|payee| format!("0,{payee},5,INV-18\n{rows}0,3,5,INV-18"));
    host.expect_rows("a --allow-partial", &first, Ok(2001)).await;
    host.expect_rows("a", &corrected, Err("rows resemble")).await;
    host.expect_rows("a --repeat", &corrected, Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn correction_of_any_fields_is_compared_with_its_run() {
    let resembles = Err("rows resemble");
    for (rejected, corrected, expected) in [
        ("0,99,50,INV-18", "0,3,5,INV-18", resembles),
        ("0,99,50,Other", "0,3,5,INV-18", resembles),
        ("0,99,5,INV-18\n0,99,5,INV-18", "0,99,5,INV-18\n0,3,5,INV-18", resembles),
        ("0,99,50,Other", "0,3,6,INV-19", Ok(1)),
        ("2,3,5,INV-18", "0,3,5,INV-18", resembles),
    ] {
        let (host, command) = (Host::new(), "a --allow-partial");
        for paid_count in [1, 0] {
            host.expect_rows(command, &format!("0,3,5,INV-18\n{rejected}"), Ok(paid_count)).await;
        }
        host.expect_rows(command, &format!("0,3,5,INV-18\n{corrected}"), expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_is_added_to_a_file_is_compared_with_its_run() {
    let files = ["0,3,5,INV-18", "0,3,5,INV-18\n0,99,7,Fee"];
    for (rows, is_format_4) in files.into_iter().cartesian_product([false, true]) {
        let (host, extended) = (Host::new(), format!("{rows}\n0,3,5,INV-18\n0,4,1"));
        host.expect_rows("a --allow-partial", rows, Ok(1)).await;
        if is_format_4 {
            host.ledger.upgrade_from_format_4();
        }
        let host = Host::connect(&host.ledger);
        host.expect_rows("a --allow-partial", rows, Ok(0)).await;
        host.expect_rows("a --allow-partial", &extended, Err("rows resemble")).await;
        for paid_count in [1, 0] {
            host.expect_rows("a --allow-partial --skip-paid", &extended, Ok(paid_count)).await;
        }
        host.expect_rows("a --allow-partial --repeat", &extended, Ok(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unsent_equal_rows_of_an_unchanged_file_are_paid_without_a_flag() {
    let (host, rows) = (Host::new(), "0,3,5,INV-18\n".repeat(3000));
    // The run starts with the first file of which it pays a row.
    host.expect_rows("a", "0,99,5,INV-18", Ok(0)).await;
    let text = format_file(&rows);
    let wait_for_first_request = async {
        while host.ledger.get_balance(3) == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = host.send_file("a", &text) => panic!("the run was not interrupted"),
        () = wait_for_first_request => host.ledger.drain_mempool().await,
    }
    let unpaid_count = 3000 - host.ledger.get_balance(3) as usize / 5;
    assert!(unpaid_count > 0);
    Host::connect(&host.ledger).expect_rows("a", &rows, Ok(unpaid_count)).await;
}

#[tokio::test(start_paused = true)]
async fn correction_is_compared_with_a_row_whose_payer_was_corrected() {
    let (host, command) = (Host::new(), "a --allow-partial");
    host.expect_rows(command, "0,4,1,Fee\n2,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
    host.expect_rows(command, "0,4,1,Fee\n0,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
    host.expect_rows(command, "0,4,1,Fee\n0,3,5,INV-18\n0,3,5,INV-18", Err("rows resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn file_of_rejected_rows_with_an_added_row_is_retried() {
    let (host, text) = (Host::new(), format_file("0,4,1,Fee\n0,99,5,INV-18"));
    let (_, rejected) = host.submit_file("a --allow-partial", &text).await.unwrap();
    let last_line = rejected.lines().last().unwrap().replace("0,99,5", "1,3,2");
    let added =
        last_line.split(',').map(|it| if it.starts_with("row-") { "" } else { it }).join(",");
    let corrected = format!("{}{added}\n", rejected.replace("0,99,5", "0,3,3"));
    for expected in [2, 0] {
        assert_eq!(host.submit_file("", &corrected).await.unwrap().0, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn correction_in_a_file_of_rejected_rows_is_compared_with_the_rows_that_it_has_paid() {
    let (host, command) = (Host::new(), " --allow-partial");
    let text = format_file("0,4,1,Fee\n0,98,5,INV-2\n0,99,5,INV-2");
    let (_, rejected) = host.submit_file("a --allow-partial", &text).await.unwrap();
    let first = rejected.replace("0,98,5", "0,3,5");
    assert_eq!(host.submit_file(command, &first).await.unwrap().0, 1);
    let second = first.replace("0,99,5", "0,3,5");
    assert!(host.submit_file(command, &second).await.unwrap_err().contains("rows resemble"));
}

#[tokio::test(start_paused = true)]
async fn interrupted_file_of_corrected_equal_rows_is_finished_without_a_flag() {
    let (host, rows) = (Host::new(), "0,99,5,INV-18\n".repeat(3000));
    let text = format_file(&format!("0,4,1,Fee\n{rows}"));
    let (_, rejected) = host.submit_file("a --allow-partial", &text).await.unwrap();
    let corrected = rejected.replace("0,99,5", "0,3,5");
    let wait_for_first_request = async {
        while host.ledger.get_balance(3) == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        result = host.send_file("", &corrected) => panic!("not interrupted: {:?}", result.err()),
        () = wait_for_first_request => host.ledger.drain_mempool().await,
    }
    assert!(host.ledger.get_balance(3) < 15_000);
    Host::connect(&host.ledger).submit_file("", &corrected).await.unwrap();
    assert_eq!(host.ledger.get_balance(3), 15_000);
}

#[tokio::test(start_paused = true)]
async fn skip_paid_is_not_advised_if_a_paid_row_has_another_strict_id() {
    for (id, is_advised) in [("rent_47", false), ("rent-47", true)] {
        let host = Host::new();
        host.expect_rows("a", &format!("0,3,900,,{id}"), Ok(1)).await;
        let refusal = host.submit_file("a", &format_file("0,3,900,,rent_4711")).await.unwrap_err();
        assert_eq!(refusal.contains("--skip-paid"), is_advised, "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_rows_of_an_earlier_release_are_paid_on_a_ledger_that_was_once_restarted() {
    let host = Host::new();
    host.ledger.restart_at(host.ledger.get_height());
    let text = format_file("0,4,1,Fee\n0,99,5,INV-18");
    let (_, rejected) = host.submit_file("a --allow-partial", &text).await.unwrap();
    // That release wrote no timeline after the last height.
    let corrected = rejected.rsplit_once('.').unwrap().0.replace("0,99,5", "0,3,5") + "\n";
    assert_eq!(host.submit_file("", &corrected).await.unwrap().0, 1);
}

#[tokio::test(start_paused = true)]
async fn repeat_after_a_restart_refuses_only_the_rejected_one_of_two_equal_rows() {
    let (host, command) = (Host::new(), "a --allow-partial");
    let (height, amount) = (host.ledger.get_height(), host.ledger.get_balance(0));
    let format_rows = |ids: &[&str]| {
        format_file(
            &ids.iter().map(|id| format!("0,3,{amount},Fee,{id}")).collect::<Vec<_>>().join("\n"),
        )
    };
    let text = format_rows(&["inv_1", "inv_2"]);
    host.submit_file(command, &text).await.unwrap();
    host.ledger.restart_at(height);
    let refusal = host.submit_file(command, &text).await.unwrap_err();
    assert!(
        refusal.contains("1 of 2 rows were rejected") && refusal.contains("line 3"),
        "{refusal}"
    );
    host.submit_file(command, &format_rows(&["inv_1"])).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_run_without_a_name_refuses_its_discarded_rejection() {
    let (host, text) = (Host::new(), format_file("0,4,1,Fee\n0,99,5,INV-1"));
    let height = host.ledger.get_height();
    host.submit_file(" --allow-partial", &text).await.unwrap();
    host.ledger.restart_at(height);
    let refusal = host.submit_file(" --allow-partial", &text).await.unwrap_err();
    assert!(refusal.contains("1 of 2 rows were rejected"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_discarded_rerun_refuses_a_row_whose_rejection_is_kept() {
    let (host, command) = (Host::new(), "a --allow-partial");
    let text = format_file("0,4,1,Fee\n0,99,5,INV-1\n0,98,6,INV-2");
    let (_, rejected) = host.submit_file(command, &text).await.unwrap();
    let height = host.ledger.get_height();
    let correct_row = |text: &str| text.replace("0,99,5", "0,3,5");
    assert_eq!(host.submit_file(command, &correct_row(&text)).await.unwrap().0, 1);
    host.ledger.restart_at(height);
    for text in [&text, &rejected] {
        let refusal = host.submit_file(command, &correct_row(text)).await.unwrap_err();
        assert!(refusal.contains("(amount 6)") && !refusal.contains("(amount 5)"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_rows_from_before_a_restart_are_not_paid_after_their_correction() {
    for is_rejected_again in [false, true] {
        let (host, command) = (Host::new(), "a --allow-partial");
        let (height, text) = (host.ledger.get_height(), format_file("0,4,1,Fee\n0,99,5,INV-18"));
        (0..50).for_each(|_| host.pay_with_key(8, 2, ""));
        let (_, rejected) = host.submit_file(command, &text).await.unwrap();
        host.ledger.restart_at(height);
        if is_rejected_again {
            // The first host refuses the row that the discarded heights had rejected.
            Host::connect(&host.ledger).submit_file(command, &text).await.unwrap();
        }
        host.submit_file(command, &text.replace("0,99,5", "0,3,5")).await.unwrap();
        let corrected = rejected.replace("0,99,5,INV-18", "0,3,6,INV-18a");
        let refusal = host.submit_file("", &corrected).await.unwrap_err();
        assert!(refusal.contains("changed or missing"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn row_whose_id_was_truncated_is_not_paid_again_under_a_new_name() {
    let (host, text) = (Host::new(), "from,to,amount,id\n0,3,900,rent_4711\n");
    _ = host.submit_file("a", text.strip_suffix("11\n").unwrap()).await;
    _ = host.submit_file("b --skip-paid", text).await;
    assert_eq!(host.ledger.get_balance(3), 900);
}

#[tokio::test(start_paused = true)]
async fn truncated_id_stays_not_strict_in_the_file_of_rejected_rows() {
    let (host, text) = (Host::new(), "from,to,amount,id\n2,3,900,rent_4711\n");
    let (_, rejected) = host.submit_file("a", text.strip_suffix("11\n").unwrap()).await.unwrap();
    host.pay_with_key(2, 1800, "");
    assert_eq!(host.submit_file("", &rejected).await.unwrap().0, 1);
    host.submit_file("b --skip-paid", text).await.unwrap();
    assert_eq!(host.ledger.get_balance(3), 900);
}

#[tokio::test(start_paused = true)]
async fn last_id_without_a_line_ending_matches_only_an_id_that_it_may_be_the_start_of() {
    // The ends of two files, and whether the second is paid.
    let cases = [
        ("rent_01", "rent_02", true),
        ("rent_01\n", "rent_02", true),
        ("rent_01", "rent_02\n", true),
        ("rent_9", "rent_10", true),
        ("rent_9", "rent_10\n", true),
        ("rent_1\n", "rent_10", true),
        ("rent_10\n", "rent_1\n", true),
        ("41", "42", true),
        ("rent_1", "RENT_10\n", false),
        ("rent_1", "rent_10", false),
        ("rent_10\n", "rent_1", false),
        ("rent_10", "rent_1", false),
        ("4", "42\n", false),
        ("42\n", "4", false),
    ];
    // Twenty other rows put the length of the last id in the second call of lengths.
    let layouts = [(0, "", ""), (20, "Rent", ""), (20, "", "true")];
    for ((first, second, is_paid), (other_count, reference, linked)) in
        cases.into_iter().cartesian_product(layouts)
    {
        for (seed, is_gateway) in [0, 2].into_iter().cartesian_product([false, true]) {
            let host = Host::connect(&MockLedger::new(seed, None));
            let [first_file, second_file] = [(4, first), (5, second)].map(|(to, end)| {
                let mut others =
                    (0..other_count).map(|it| format!("0,{to},1,,{linked},a{to}_{it}\n"));
                format!(
                    "from,to,amount,reference,linked,id\n{}0,3,9,{reference},,{end}",
                    others.join("")
                )
            });
            match is_gateway {
                true => assert!(host.post_file(&first_file, &|_| true).await),
                false => drop(host.submit_file("a", &first_file).await.unwrap()),
            }
            let result = Host::connect(&host.ledger).submit_file("b", &second_file).await;
            let case = format!("{first_file:?}, {second:?}, is_gateway {is_gateway}: {result:?}");
            assert_eq!(host.ledger.get_balance(3), if is_paid { 18 } else { 9 }, "{case}");
            assert!(is_paid || result.unwrap_err().contains("without a line ending"), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn last_id_without_a_line_ending_is_strict_beside_other_payments() {
    let host = Host::new();
    let format_row = |row: &str| format!("from,to,amount,reference,id\n{row}");
    host.pay_with_key(3, 9, "Fee");
    for (command, row, expected_count) in [
        ("a", "0,3,9,April,rent_april", 1),
        ("b", "0,3,9,May,rent_may", 1),
        ("c --skip-paid", "0,3,9,May,rent_may", 0),
    ] {
        let (paid_count, rejected) = host.submit_file(command, &format_row(row)).await.unwrap();
        assert_eq!((paid_count, rejected.lines().count()), (expected_count, 1), "{command}");
    }
    assert_eq!(host.send_transfer(&create_call(0, 3, 9, "Gas"), Some("gas")).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn skip_paid_holds_a_row_whose_id_may_be_truncated_to_a_paid_one() {
    let (host, text) = (Host::new(), "from,to,amount,id\n0,3,9,rent_1\n");
    host.submit_file("a", text).await.unwrap();
    let (_, rejected) = host.submit_file("b --skip-paid", text.trim_end()).await.unwrap();
    assert!(rejected.contains("possible_duplicate"), "{rejected}");
}
