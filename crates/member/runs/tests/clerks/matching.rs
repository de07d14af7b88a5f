//! The three rules by which payments match, and what each flag does with a match.

use itertools::Itertools;
use silverbrook_runs::{Payer, RowState};

use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger};

const MATCH: Result<usize, &str> = Err("resemble earlier payments");

#[tokio::test(start_paused = true)]
async fn row_is_paid_only_if_it_matches_no_earlier_row() {
    let (changed, group) = (Err("changed or missing"), "0,4,2,,fee_1,true\n0,3,5,,rent_1");
    for (first, command, second, expected) in [
        ("0,3,5,A,fee-1", "b", "1,4,6,B,FEE-1", Err("has the id of")),
        ("0,3,5,A,fee-1", "b --repeat", "1,4,6,B,FEE-1", Err("no flag pays an id twice")),
        ("0,3,5,A,Счет-7", "b --repeat", "0,4,6,B,Счет-7", MATCH),
        ("0,3,5,A,fee-1", "b", "0,4,6,B,fee 01", Ok(1)),
        (group, "b --repeat", "0,5,9,Reminder,RENT_1", MATCH),
        ("0,5,9,Reminder,rent_1", "b --repeat", group, MATCH),
        (group, "b", "0,4,2,,fee_2,true\n0,3,5,,rent_2", Ok(2)),
        (group, "b", "0,5,1,,x,true\n0,5,2,,y\n0,5,3,,y", Err("as on line 3")),
        ("0,3,5,INV-1", "b", "1,3,6,INV-1", Err("has the payee and reference of")),
        ("0,3,5,INV-1,a_1", "b", "0,3,6,INV-1,a-2", MATCH),
        ("0,3,5,INV-1", "b", "0,3,6,inv-1\n0,4,5,INV-1", Ok(2)),
        ("0,3,5,Rent,a_1", "b", "0,3,5,Rent,a_2\n0,3,5,Rent,17", Ok(2)),
        ("0,3,5,Zähler 7", "b", "1,3,5,Zaehler 7", Err("has the payee and amount of")),
        ("0,3,5,A,a_1", "b", "0,3,5,B", MATCH),
        ("0,3,5,A,0001", "b", "0,3,5,B,1", MATCH),
        ("0,3,5,maj 2027", "b --repeat", "0,3,5,czerwiec 2027", Ok(1)),
        ("0,3,5", "b", "0,3,6", Ok(1)),
        (group, "a", "0,3,5,,rent_1,true\n0,4,2,,fee_1", Ok(0)),
        (group, "a --skip-paid", "0,4,2,,fee_1,true\n0,3,5,,rent_2", changed),
        ("0,3,5,,0001", "a --skip-paid --repeat", "0,3,5,,0002", changed),
        ("0,3,5,INV-1", "a --skip-paid --repeat", "0,3,5,INV-2", changed),
    ] {
        let host = Host::new();
        host.expect_rows("a", first, Ok(first.lines().count())).await;
        Host::connect(&host.ledger).expect_rows(command, second, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn equal_amount_matches_for_65_days_and_a_reference_or_id_for_good() {
    let host = Host::new();
    host.expect_rows("a", "0,3,5,INV-1,a-1", Ok(1)).await;
    for (day_count, expected) in [(64, MATCH), (2, Ok(0))] {
        tokio::time::sleep(day_count * DAY).await;
        host.pay_with_key(8, 1, "");
        host.expect_rows("b --dry-run", "0,3,5,INV-2", expected).await;
    }
    host.expect_rows("b", "0,3,6,INV-1", MATCH).await;
    host.expect_rows("b", "0,4,6,INV-2,A-1", MATCH).await;
}

#[tokio::test(start_paused = true)]
async fn command_matches_a_row_by_its_amount_and_another_command_only_by_its_reference() {
    let [first, second] = ["INV-1", "INV-2"].map(|reference| create_call(0, 3, 5, reference));
    for (row, key, is_paid) in
        [("0,3,5,A", Some("k"), false), ("0,3,5,A,7", None, false), ("0,3,5,A,7", Some("k"), true)]
    {
        let (host, other) = (Host::new(), Host::new());
        host.expect_rows("a", row, Ok(1)).await;
        assert_eq!(host.send_transfer(&first, key).await.is_ok(), is_paid, "{row} {key:?}");
        other.send_transfer(&first, key).await.unwrap();
        other.expect_rows("a", row, if is_paid { Ok(1) } else { MATCH }).await;
    }
    for keys in [[None, None], [Some("k"), None], [None, Some("k")], [Some("k"), Some("l")]] {
        let host = Host::new();
        host.send_transfer(&first, keys[0]).await.unwrap();
        host.send_transfer(&second, keys[0].and(Some("m"))).await.unwrap();
        let is_paid = host.send_transfer(&first, keys[1]).await.is_ok();
        assert_eq!(is_paid, !keys.contains(&None), "{keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keyless_command_is_refused_with_the_key_of_an_equal_one_that_its_host_has_not_reported() {
    let (host, call) = (Host::new(), create_call(0, 3, 5, ""));
    for _ in 0..2 {
        assert_eq!(host.send_transfer(&call, None).await, Ok(true));
    }
    let other = Host::connect(&host.ledger);
    let refusal = other.send_transfer(&call, None).await.unwrap_err();
    let key = refusal.split("retry of it, give: --key=").nth(1).unwrap().lines().next();
    assert_eq!((other.send_transfer(&call, key).await, host.ledger.get_balance(3)), (Ok(true), 10));
    assert_eq!(
        (other.send_transfer(&call, None).await, host.ledger.get_balance(3)),
        (Ok(true), 15)
    );
}

#[tokio::test(start_paused = true)]
async fn skip_paid_counts_only_an_identical_row_with_a_strict_id() {
    let host = Host::new();
    let paid = "0,3,1,,a_1\n0,3,2,,a_2\n0,3,3,,a-3\n0,3,4,Band 1.5 MW\n0,3,5,,a_5\n0,3,6,,a_6";
    host.expect_rows("a", paid, Ok(6)).await;
    let rows =
        "0,3,1,,A_1\n0,3,9,,a_2\n0,3,3,,a-3\n0,3,4,Band 1.5 MW\n0,3,5,,a_5,true\n0,4,1,,a_7\n0,5,1";
    let (_, result) = host.send_file("b --skip-paid", &format_file(rows)).await.unwrap();
    assert_eq!(result.rows[0].get_payer(), Some(Payer::Other));
    assert_eq!(result.rows[1..6], [RowState::Held; 5]);
    assert_eq!([3, 4, 5].map(|account| host.ledger.get_balance(account)), [21, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn skip_paid_holds_a_row_whose_id_only_numbers_the_rows_of_its_file() {
    for rows in [
        "0,3,5,Rent January,1",
        "0,3,5,Rent February,1",
        "0,3,5,,1",
        "1,3,5,Rent January,1",
        "0,3,5,Rent January,1,true\n0,4,6,Fee,2",
    ] {
        let host = Host::new();
        host.expect_rows("january", "0,3,5,Rent January,1\n0,4,6,Fee,2", Ok(2)).await;
        for command in ["february --skip-paid", "february --skip-paid --repeat"] {
            let state = host.send_file(command, &format_file(rows)).await.unwrap().1.rows[0];
            assert_eq!(state, RowState::Held, "{rows}");
        }
        assert_eq!(host.ledger.get_balance(3), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_payment_matches_a_row_by_its_amount_whatever_its_reference() {
    for (seed, reference) in [0, 1].into_iter().cartesian_product(["", "4711", "INV-4711"]) {
        let host = Host::connect(&MockLedger::new(seed, None));
        host.pay_with_key(3, 5, reference);
        for row in ["0,3,5", "0,3,5,17", "1,3,5,Invoice 4711"] {
            host.expect_rows("a", row, Err("has the payee and amount of")).await;
        }
        host.expect_rows("a", "0,3,5,17,invoice_17\n0,3,6", Ok(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn held_rows_are_paid_only_with_repeat_and_only_once() {
    for name in ["", "c"] {
        let host = Host::new();
        host.expect_rows("a", "0,3,5", Ok(1)).await;
        let text = format_file("0,3,5,INV-1\n0,3,5,INV-2\n0,4,1");
        let (paid_count, held) = host.submit_file("b --skip-paid", &text).await.unwrap();
        assert_eq!((paid_count, held.matches("possible_duplicate").count()), (1, 2));
        let rest = held.lines().filter(|line| !line.contains("INV-1")).join("\n") + "\n";
        assert!(host.submit_file(name, &rest).await.unwrap_err().contains("1 of 1 rows"));
        for expected in [1, 0] {
            assert_eq!(
                host.submit_file(&format!("{name} --repeat"), &rest).await.unwrap().0,
                expected
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn index_grows_by_at_most_12_bytes_for_each_payment_of_a_program() {
    let (directory, mut host) = (tempfile::tempdir().unwrap(), Host::new());
    let path = directory.path().join("index");
    host.index = silverbrook_runs::Index::open(&path, DAY).unwrap();
    host.expect_rows("a", "0,3,5,A", Ok(1)).await;
    let size = path.metadata().unwrap().len();
    (0..2000).for_each(|number| host.pay_with_key(4, 1, &format!("Meter {number}")));
    host.expect_rows("b", "0,4,2,Meter 17", MATCH).await;
    let growth = path.metadata().unwrap().len() - size;
    assert!(growth <= 2000 * 12, "{growth}");
}

#[tokio::test(start_paused = true)]
async fn many_checked_payments_hide_no_older_payment_of_a_program() {
    let host = Host::new();
    host.pay_with_key(3, 5, "Rent");
    for number in 0..20 {
        let text = format_file(&format!("1,3,5,Rent,rent_{number}"));
        assert!(host.post_file(&text, &|transfer| transfer.from.0 == 1).await);
    }
    host.expect_rows("a", "0,3,5,Rent,rent_20", Err("a gateway or another program")).await;
}

#[tokio::test(start_paused = true)]
async fn rows_with_one_payee_and_amount_are_not_compared_pairwise() {
    const ROW_COUNT: usize = 500;
    let format_rows = |second| {
        let rows = (0..ROW_COUNT).map(|it| format!("0,3,5,2027-01-09 15:30:{second}.{it:03}7"));
        Vec::from_iter(rows).join("\n")
    };
    let (host, comparison_count) = (Host::new(), std::cell::Cell::new(0));
    host.expect_rows("a", &format_rows(10), Ok(ROW_COUNT)).await;
    // Hiding every payment makes each search visit all of its candidates.
    let is_visible = |_: &_| {
        comparison_count.update(|count| count + 1);
        false
    };
    assert!(host.post_file(&format_file(&format_rows(20)), &is_visible).await);
    assert_eq!(comparison_count.get(), ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn reference_matches_what_a_file_makes_of_it_but_no_other_command() {
    let references = [("4711.00", "4711.00"), ("4711,0", "4711"), (" A ", "A"), ("'=1", "'=1")];
    for (seed, (reference, cell)) in [0, 1].into_iter().cartesian_product(references) {
        let (call, row) = (create_call(0, 3, 5, reference), format!("0,3,6,{cell},a_1"));
        let [program, command, file] =
            [(); 3].map(|()| Host::connect(&MockLedger::new(seed, None)));
        program.ledger.execute_call(call.clone());
        command.send_transfer(&call, Some("k")).await.unwrap();
        for (host, other_reference) in [(program, reference.trim()), (command, cell)] {
            host.expect_rows("a", &row, Err("has the payee and reference of")).await;
            let result = host.send_transfer(&create_call(0, 3, 7, other_reference), None).await;
            assert_eq!(result.is_ok(), other_reference != reference, "{other_reference}");
        }
        file.expect_rows("a", &row, Ok(1)).await;
        assert!(file.send_transfer(&call, Some("k")).await.unwrap_err().contains("resembles"));
    }
}

#[tokio::test(start_paused = true)]
async fn total_row_that_sums_the_account_columns_is_not_paid() {
    for total_row in [",,12", "1,7,12"] {
        let host = Host::new();
        let text = format!("from,to,amount\n0,3,5\n1,4,7\n{total_row}\n");
        let result = host.submit_file("a", &text).await;
        assert_eq!(host.ledger.get_balance(7), 0, "total_row {total_row}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn total_row_of_a_single_payment_is_not_paid() {
    let host = Host::new();
    let result = host.submit_file("a", &format_file("0,3,5,INV-1\n0,3,5,Total")).await;
    let balance = host.ledger.get_balance(3);
    assert!(balance <= 5, "account 3 received {balance} for an invoice of 5: {result:?}");
}

#[tokio::test(start_paused = true)]
async fn subtotal_row_before_a_last_payment_is_not_paid() {
    let host = Host::new();
    let text = format_file("0,3,5,INV-1\n1,4,7,INV-2\n1,7,12,Subtotal\n0,5,9,INV-3");
    let result = host.submit_file("a", &text).await;
    assert_eq!(host.ledger.get_balance(7), 0, "{result:?}");
}
