//! Which commands need no flag, and what a refusal says.

use std::collections::HashSet;
use std::time::Duration;

use silverbrook_runs::*;
use silverbrook_types::Height;
use tokio::time::{Instant, sleep};

use crate::PlantedBug;
use crate::job::Row;
use crate::ledger::{DAY, MockLedger};
use crate::office::{create_call, create_index};

/// Submits `rows` of `from,to,amount,reference,id` under the run `name`, if that is not empty. It
/// may end in ` --repeat`. Returns the number of rows that it paid.
async fn submit_rows(
    ledger: &MockLedger,
    index: &Index,
    name: &str,
    rows: &str,
) -> Result<usize, String> {
    let file = PaymentFile::parse(format!("from,to,amount,reference,id\n{rows}").as_bytes(), None)?;
    let (name, is_repeat) =
        name.strip_suffix(" --repeat").map_or((name, false), |name| (name, true));
    let options = RunOptions {
        intent: Intent { name: name.parse().ok(), is_repeat, ..Intent::default() },
        nonce: rand::random(),
        is_dry_run: false,
        allows_partial: true,
        concurrency: None,
        timeout: DAY,
    };
    let result = ledger.run_beside(pay_run(ledger, index, &file, &options, drop)).await;
    let result = result.map_err(|error| error.to_string())?;
    index_run(ledger, index, &result).await.unwrap();
    finish_run(index, &result).unwrap();
    if let Some(concurrent) =
        ConcurrentPayments::find_for_run(ledger, index, &file, &result).await.unwrap()
    {
        return Err(concurrent.to_string());
    }
    let payers = result.rows.iter().filter_map(|row| row.get_payer());
    Ok(payers.filter(|payer| matches!(payer, Payer::ThisCommand { .. })).count())
}

#[tokio::test(start_paused = true)]
async fn second_file_is_paid_or_refused_with_the_cause() {
    for (first_name, first, name, second, expected) in [
        ("", "0,3,5,INV-1,", "", "0,3,5,INV-2,", Ok(1)),
        ("", "0,3,5,4711,", "", "0,3,5,4712,\n0,4,5,4711,", Ok(2)),
        ("", "0,3,5,2179141779025240,", "", "0,3,5,543058439932118123,\n0,3,5,INV-1,", Ok(2)),
        ("", "0,3,5,543058439932118923,", "", "0,3,5,543058439932119000,", Err("1 of 1 rows")),
        ("", "0,3,5,,", "", "0,3,6,,", Ok(1)),
        ("", "0,3,5,rent,T-1", "", "0,3,5,rent,T-2", Ok(1)),
        (
            "rent-2027-02",
            "0,3,5,rent,",
            "rent-2027-03",
            "0,3,5,rent,",
            Err("--key=rent-2027-03 --repeat"),
        ),
        ("rent-2027-02", "0,3,5,rent,", "rent-2027-03 --repeat", "0,3,5,rent,", Ok(1)),
        ("feb", "0,3,5,rent 2027-02,", "mar", "0,3,5,rent 2027-03,", Ok(1)),
        ("run-1", "0,3,5,INV-1,", "run-2", "0,3,5,INV-1,", Err("give: --key=run-1")),
        ("feb", "0,3,5,0004711,", "feb", "0,4,1,,\n0,3,5,4711,", Ok(1)),
        (
            "feb",
            "0,3,5,rent,",
            "",
            "0,3,5,rent,",
            Err("the run feb paid 1 rows with a total of 5, the last on 2027-01-15"),
        ),
        ("feb", "0,3,5,C-1,", "Feb", "0,3,5,C-1,", Err("the run feb, give: --key=feb")),
        ("", "0,3,5,C-1,", "feb", "1,3,5,c 1,", Err("--key=feb --repeat")),
        ("", "0,3,5,C-1,", "", "0,3,6,C-1,", Err("line 2 (amount 6) resembles 5 from account 0")),
        ("", "0,3,5,12E3,", "", "0,3,5,12000,", Err("1 of 1 rows")),
        ("", "0,3,5,2027-02-01,", "", "0,3,5,1.2.2027,", Err("pay the other 0 with a total of 0")),
        ("pay-1", "0,3,5,A,T-1", "pay-2", "0,4,6,B,T-1", Err("by the run pay-1")),
        ("try-1", "0,3,5,A,\n0,99,5,B,", "try-2", "0,3,5,A,\n0,4,5,B,", Err("--key=try-1")),
        ("feb", "0,3,5,INV-1,", "feb", "0,3,5,INV-2,", Err("line 2 (amount 5) resembles 5")),
        ("", "0,3,5,Oktober 2027,", "", "0,3,5,Okt 27,", Err("1 of 1 rows")),
        ("feb", "0,3,5,A,", "feb", "0,4,5,B,", Err("1 of them are changed or missing")),
    ] {
        let ledger = MockLedger::new(0, None);
        assert_eq!(submit_rows(&ledger, &create_index(), first_name, first).await, Ok(1));
        match (submit_rows(&ledger, &create_index(), name, second).await, expected) {
            (Err(message), Err(expected)) => assert!(message.contains(expected), "{message}"),
            (actual, expected) => assert_eq!(actual, expected.map_err(String::from), "{second}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn row_with_another_id_hides_no_older_payment() {
    let (ledger, index) = (MockLedger::new(0, None), create_index());
    assert_eq!(submit_rows(&ledger, &index, "urgent", "0,3,5,PPA-7,").await, Ok(1));
    assert_eq!(submit_rows(&ledger, &index, "a --repeat", "0,3,5,PPA-7,part-1").await, Ok(1));
    let refusal = submit_rows(&ledger, &index, "b", "0,3,5,PPA-7,part-2").await.unwrap_err();
    assert!(refusal.contains("by the run urgent"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_file_and_transfer_pay_an_invoice_once() {
    let call =
        create_call(&Row { credit: (3, 5), reference: "INV-9".to_owned(), ..Row::default() });
    let mut transfer_count = 0;
    for seed in 0..40 {
        let ledger = MockLedger::new(seed, None);
        let (file_host, transfer_host) = (create_index(), create_index());
        // The invoice is in the only request, in a later one, or in one of several in flight.
        let other_count = [0, 0, 0, 600, 4_200][seed as usize % 5];
        let others: String = (0..other_count).map(|index| format!("0,4,1,R-{index},\n")).collect();
        let (rows, deadline) = (others + "1,3,5,inv 9,", Instant::now() + DAY);
        let options = CallOptions {
            intent: Intent::default(),
            refuses_once: false,
            expiry: DAY / 2880,
            deadline,
        };
        let transfer = ledger.run_beside(pay_call(&ledger, &transfer_host, &call, options, drop));
        let (run, transfer) = tokio::join!(submit_rows(&ledger, &file_host, "", &rows), transfer);
        ledger.drain_mempool().await;
        assert_eq!(ledger.get_balance(3), 5, "seed {seed}");
        let paid_count = run.unwrap_or(0) + usize::from(transfer.is_ok());
        assert_eq!(paid_count as u64, ledger.get_balance(4) + 1, "seed {seed}");
        transfer_count += usize::from(transfer.is_ok());
    }
    assert!((5..=35).contains(&transfer_count), "{transfer_count}");
}

#[tokio::test(start_paused = true)]
async fn file_and_keyed_transfer_never_both_succeed_for_one_invoice() {
    let call =
        create_call(&Row { credit: (3, 5), reference: "INV-9".to_owned(), ..Row::default() });
    let mut results = HashSet::new();
    for seed in 0..200 {
        let ledger = MockLedger::new(seed, None);
        let (file_host, transfer_host) = (create_index(), create_index());
        let transfer = async {
            sleep(Duration::from_millis(seed % 20 * 50)).await;
            let intent = Intent::default();
            let check = check_keyed_call(&ledger, &transfer_host, &call, &intent).await;
            check.map_err(|error| error.to_string())?;
            sleep(Duration::from_millis(seed / 20 * 100)).await;
            let end = CallEnd::Saved(ledger.execute_call(call.clone()));
            transfer_host.synchronize_payments(&ledger).await.unwrap();
            let found = ConcurrentPayments::find_for_call(
                &ledger,
                &transfer_host,
                &call,
                &end,
                true,
                Height(0),
            )
            .await;
            found.unwrap().map_or(Ok(()), |concurrent| Err(concurrent.to_string()))
        };
        let run = submit_rows(&ledger, &file_host, "", "0,4,1,INV-9,\n1,3,5,inv 9,");
        let (run, transfer) = tokio::join!(run, transfer);
        let errors = [run.err(), transfer.err()];
        let is_reported = errors.each_ref().map(|error| {
            error.as_ref().is_some_and(|error| error.contains("at the same time, for 1 of"))
        });
        assert_eq!(is_reported.contains(&true), ledger.get_balance(3) == 10, "{seed}: {errors:?}");
        results.insert(is_reported);
    }
    assert!(results.contains(&[false, false]) && results.contains(&[false, true]), "{results:?}");
    assert!(results.iter().any(|&[is_reported_by_run, _]| is_reported_by_run), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn new_host_knows_every_run_of_three_pruned_years() {
    const RUN_COUNT: usize = 3 * 365;
    let (ledger, index) = (MockLedger::new(0, None), create_index());
    let format_rows = |day| format!("0,3,5,fee,fee-{day}\n0,4,7,INV-{day},");
    for day in 0..RUN_COUNT {
        assert_eq!(
            submit_rows(&ledger, &index, &format!("day-{day}"), &format_rows(day)).await,
            Ok(2)
        );
        tokio::time::sleep(DAY).await;
        ledger.prune_history(35 * DAY);
    }
    let index = create_index();
    let refusal = submit_rows(&ledger, &index, "", "0,4,7,INV-3,").await.unwrap_err();
    assert!(refusal.contains("the run day-3 paid 2 rows with a total of 12"), "{refusal}");
    let refusal = submit_rows(&ledger, &index, "day-9999", &format_rows(9999)).await.unwrap_err();
    assert!(refusal.contains("--key=day-9999 --ignore-pruned-keys"), "{refusal}");
    assert_eq!(submit_rows(&ledger, &index, "day-9999 --repeat", &format_rows(9999)).await, Ok(2));
    let totals: Vec<_> = index.list_runs().unwrap().iter().map(|run| run.amount).collect();
    assert_eq!(totals, [12; RUN_COUNT + 1]);
}

#[tokio::test(start_paused = true)]
async fn pruned_gateway_payment_stops_the_first_run_of_a_member() {
    let row = Row { credit: (3, 5), reference: "INV-9".to_owned(), ..Row::default() };
    for (bug, expected, expected_balance) in
        [(None, Err(true), 5), (Some(PlantedBug::IgnoresFeedPruning), Ok(1), 10)]
    {
        let ledger = MockLedger::new(0, bug);
        ledger.execute_call(create_call(&row));
        tokio::time::sleep(2 * DAY).await;
        ledger.prune_history(DAY);
        let result = submit_rows(&ledger, &create_index(), "feb", "0,3,5,INV-9,").await;
        assert_eq!(result.map_err(|refusal| refusal.contains("--ignore-pruned-keys")), expected);
        assert_eq!(ledger.get_balance(3), expected_balance);
    }
}
