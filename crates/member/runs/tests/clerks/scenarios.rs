//! What a refusal says, and what races and pruning lead to.

use std::collections::HashSet;
use std::time::Duration;

use tokio::time::sleep;

use crate::PlantedBug;
use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger};

#[tokio::test(start_paused = true)]
async fn refusal_names_the_payment_and_the_flags() {
    for (name, second, expected) in [
        ("mar", "0,3,5,rent", "If they are new payments, give: --key=mar --repeat"),
        ("Feb", "0,3,5,rent", "the run feb, give: --key=feb"),
        ("", "0,3,5,rent", "the run feb paid 1 rows with a total of 5, the last on 2027-01-15"),
        ("", "0,3,6,rent", "line 2 (amount 6) has the payee and reference of a payment of 5 from"),
        ("mar", "0,3,5,x", "pay the others, give: --key=mar --skip-paid"),
        ("feb", "0,4,5,B", "1 of them are changed or missing"),
        ("feb", "0,4,5,B", "--key=NEW-NAME --skip-paid"),
    ] {
        let host = Host::new();
        host.expect_rows("feb", "0,3,5,rent", Ok(1)).await;
        Host::connect(&host.ledger).expect_rows(name, second, Err(expected)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_with_another_id_hides_no_older_payment() {
    let host = Host::new();
    host.expect_rows("urgent", "0,3,5,PPA-7", Ok(1)).await;
    host.expect_rows("a --repeat", "0,3,5,PPA-7,part_1", Ok(1)).await;
    host.expect_rows("b", "0,3,5,PPA-7,part_2", Err("by the run urgent")).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_file_and_transfer_pay_an_invoice_once() {
    let (call, mut transfer_count) = (create_call(0, 3, 5, "INV-9"), 0);
    for seed in 0..40 {
        let ledger = MockLedger::new(seed, None);
        let (file_host, transfer_host) = (Host::connect(&ledger), Host::connect(&ledger));
        // The invoice is in the only request, in a later one, or in one of several in flight.
        let other_count = [0, 0, 0, 600, 4_200][seed as usize % 5];
        let others: String = (0..other_count).map(|index| format!("0,4,1,R-{index}\n")).collect();
        let (text, key) = (format_file(&(others + "1,3,5,inv 9")), (seed % 2 == 0).then_some("k"));
        let run = file_host.submit_file(" --concurrency", &text);
        let (run, transfer) = tokio::join!(run, transfer_host.send_transfer(&call, key));
        ledger.drain_mempool().await;
        assert_eq!(ledger.get_balance(3), 5, "seed {seed}");
        let paid_count = run.map_or(0, |(count, _)| count) + usize::from(transfer.is_ok());
        assert_eq!(paid_count as u64, ledger.get_balance(4) + 1, "seed {seed}");
        transfer_count += usize::from(transfer.is_ok());
    }
    assert!((5..=35).contains(&transfer_count), "{transfer_count}");
}

#[tokio::test(start_paused = true)]
async fn command_that_is_saved_after_a_concurrent_program_reports_it() {
    let (call, mut results) = (create_call(0, 3, 5, "INV-9"), HashSet::new());
    for seed in 0..100 {
        let (host, is_file) = (Host::connect(&MockLedger::new(seed, None)), seed % 2 == 0);
        let program = async {
            sleep(Duration::from_millis(seed * 5)).await;
            let is_first = host.ledger.get_balance(3) == 0;
            is_first.then(|| host.ledger.execute_call(call.clone()));
        };
        let command = async {
            match is_file {
                true => host.submit_file("", &format_file("1,3,5,INV-9")).await.err(),
                false => host.send_transfer(&call, None).await.err(),
            }
        };
        let error = tokio::join!(program, command).1;
        let is_reported =
            error.as_ref().is_some_and(|it| it.contains("at the same time, for 1 of"));
        assert_eq!(is_reported, host.ledger.get_balance(3) == 10, "{seed}: {error:?}");
        results.insert((is_file, is_reported));
    }
    assert_eq!(results.len(), 4, "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn pruned_payment_stops_a_run_on_a_new_host() {
    let cases = [
        (false, None, Err("--ignore-pruned-keys")),
        (true, None, Err("--ignore-pruned-keys")),
        (true, Some(PlantedBug::IgnoresFeedPruning), Ok(1)),
    ];
    // With an odd seed, the member's own validator is down. Otherwise it is wiped.
    for (seed, (is_program, bug, expected)) in itertools::iproduct!([0, 1], cases) {
        let host = Host::connect(&MockLedger::new(seed, bug));
        match is_program {
            true => host.ledger.execute_keyless_call(create_call(0, 3, 5, "INV-9")),
            false => host.expect_rows("jan", "0,3,5,INV-9", Ok(1)).await,
        }
        sleep(2 * DAY).await;
        host.ledger.prune_history(DAY);
        Host::connect(&host.ledger).expect_rows("feb", "0,3,5,INV-9", expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn gap_is_read_once_a_validator_has_it_again() {
    let host = Host::new();
    host.expect_rows("jan", "0,3,4,INV-8", Ok(1)).await;
    let other = Host::connect(&host.ledger);
    other.expect_rows("jan", "0,3,4,INV-8", Ok(0)).await;
    host.expect_rows("feb", "0,3,5,INV-9", Ok(1)).await;
    sleep(2 * DAY).await;
    host.ledger.prune_history(DAY);
    other.expect_rows("mar", "0,3,6,INV-10", Err("--ignore-pruned-keys")).await;
    host.ledger.restore_history();
    other.expect_rows("mar", "0,3,6,INV-9", Err("by the run feb")).await;
    other.expect_rows("mar", "0,3,6,INV-10", Ok(1)).await;
    assert_eq!(
        Vec::from_iter(
            other.index.list_runs(&host.ledger).await.unwrap().runs.iter().map(|it| it.amount)
        ),
        [4, 5, 6]
    );
}

#[tokio::test(start_paused = true)]
async fn host_that_has_read_every_pruned_payment_pays_without_its_validator() {
    for has_program_payment in [false, true] {
        // With an odd seed, the member's own validator is down.
        let host = Host::connect(&MockLedger::new(1, None));
        host.expect_rows("jan", "0,3,4,INV-7", Ok(1)).await;
        if has_program_payment {
            host.ledger.execute_keyless_call(create_call(0, 3, 6, "INV-9"));
        }
        assert_eq!(host.send_transfer(&create_call(0, 3, 5, "INV-8"), None).await, Ok(true));
        sleep(2 * DAY).await;
        host.ledger.prune_history(DAY);

        let repeated = host.send_transfer(&create_call(0, 3, 9, "INV-7"), None).await;
        assert!(repeated.unwrap_err().contains("by the run jan"));
        let result = host.send_transfer(&create_call(0, 3, 6, "INV-9"), None).await;
        if has_program_payment {
            assert!(result.unwrap_err().contains("--ignore-pruned-keys"));
        } else {
            assert_eq!(result, Ok(true));
            host.expect_rows("feb", "0,3,7,INV-10", Ok(1)).await;
        }
    }
}
