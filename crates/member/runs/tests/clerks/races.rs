//! A file is in flight while another payment of one of its invoices is ordered.

use std::time::Duration;

use itertools::Itertools;
use silverbrook_runs::Ledger;
use silverbrook_types::{Call, Height, KeyDigest, Lane, Operation};
use tokio::time::{Instant, sleep};

use crate::host::{Host, create_call, format_file};
use crate::ledger::{DAY, MockLedger};

/// A gateway pays 5 to account 3 under `reference` and `id`, after `submit` has signed `rows`.
async fn overtake_rows(rows: &str, reference: &str, id: &str, expected: Result<usize, &str>) {
    let (host, text) = (Host::new(), format_file(&format!("0,3,5,{reference},{id}")));
    host.ledger.delay_next_request(Duration::from_secs(8));
    let payment = async {
        sleep(Duration::from_secs(2)).await;
        assert!(Host::connect(&host.ledger).post_file(&text, &|_| true).await);
    };
    tokio::join!(host.expect_rows("a", rows, expected), payment);
}

#[tokio::test(start_paused = true)]
async fn row_in_flight_is_stopped_by_its_damaged_id() {
    for ids in [["Zähler-7", "Z?hler-7"], ["Zähler-7", "ZÃ¤hler-7"], ["Счет-7", "яВЕР-7"]]
    {
        for [held, first] in [ids, [ids[1], ids[0]]] {
            overtake_rows(&format!("0,3,5,Fee,{held}"), "INV-1", first, Err("resemble")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn row_in_flight_is_stopped_by_its_amount() {
    for row in ["0,3,5", "0,3,5,2027-02"] {
        overtake_rows(row, "INV-1", "", Err("resemble")).await;
    }
    overtake_rows("0,3,6", "INV-1", "", Ok(1)).await;
}

#[tokio::test(start_paused = true)]
async fn linked_group_in_flight_is_stopped_by_its_last_row() {
    for row_count in [100, 1024] {
        let others = (1..row_count).map(|it| format!("0,4,1,Grid fee {it},a-{it},true\n")).join("");
        let rows = format!("{others}0,3,5,INV-1,last_1");
        overtake_rows(&rows, "INV-1", "", Err("resemble")).await;
        overtake_rows(&rows, "INV-2", "other_1", Ok(row_count)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn linked_group_in_flight_is_stopped_by_its_id_with_another_payee() {
    for row_count in [100, 400, 1024] {
        let format_row = |it| format!("0,4,1,Grid fee {it},a-{it},{}", it < row_count);
        let rows = (1..=row_count).map(format_row).join("\n");
        overtake_rows(&rows, "INV-1", "a-2", Err("resemble")).await;
        overtake_rows(&rows, "INV-1", "b-2", Ok(row_count)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_linked_group_shares_no_id_key_with_an_earlier_row() {
    let group =
        (1..=400).map(|it| format!("0,4,1,Grid fee {it},наем-{it},{}", it < 400)).join("\n");
    Host::new().expect_rows("a", &format!("0,3,5,Rent,такса-2\n{group}"), Ok(401)).await;
}

#[tokio::test(start_paused = true)]
async fn request_that_is_saved_during_a_retry_causes_no_rejection() {
    for delay_ms in (0..200).step_by(5) {
        let host = Host::new();
        host.expect_rows("funds", "0,2,10", Ok(1)).await;
        host.ledger.stall_ordering(Duration::from_secs(2));
        let killed = host.expect_rows("a", "2,3,5,INV-1", Ok(1));
        tokio::time::timeout(Duration::from_millis(1900), killed).await.unwrap_err();
        let retry = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            host.expect_rows("a", "2,3,5,INV-1\n2,4,5,INV-2", Ok(1)).await;
        };
        tokio::select! {
            () = retry => {}
            () = host.ledger.run_beside(std::future::pending()) => {}
        }
    }
}

/// Three hosts pay account 3, each as fast as it can, while `rows` are paid.
async fn pay_under_load(seed: u64, rows: &str) {
    let host = Host::connect(&MockLedger::new(seed, None));
    host.ledger.set_distance(Duration::from_millis(500));
    let load = (0..3).map(async |host_index| {
        let other = Host::connect(&host.ledger);
        for number in 0.. {
            let call = create_call(0, 3, 5, &format!("Fee {host_index}-{number}"));
            other.send_transfer(&call, None).await.unwrap();
        }
    });
    let payment = async {
        sleep(Duration::from_secs(2)).await;
        host.expect_rows("a", rows, Ok(rows.lines().count())).await;
    };
    tokio::select! {
        () = payment => {}
        _ = futures_util::future::join_all(load) => {}
        () = sleep(Duration::from_secs(60)) => panic!("seed {seed}: the file is unpaid after 60 s"),
    }
}

#[tokio::test(start_paused = true)]
async fn large_linked_group_is_paid_beside_payments_to_its_payee() {
    let rows = (1..=1024).map(|it| format!("0,3,1,INV-{it},id-{it},{}", it < 1024)).join("\n");
    for seed in 0..10 {
        pay_under_load(seed, &rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reserver_that_dies_delays_a_large_linked_group_only_until_its_reservation_expires() {
    let rows = (1..=1024).map(|it| format!("0,3,1,INV-{it},id-{it},{}", it < 1024)).join("\n");
    for seed in 0..10 {
        let host = Host::connect(&MockLedger::new(seed, None));
        let ledger = &host.ledger;
        let call = Call {
            key: Some(KeyDigest(ledger.draw_bytes())),
            operations: vec![Operation::PLACEHOLDER],
            annotation: b"reservation".to_vec(),
            ..Call::default()
        };
        let expiry_ms = ledger.compute_expiry_ms(Duration::from_secs(60));
        let signed = ledger.sign_calls(None, vec![call], Lane::Rows, Height(0), expiry_ms).unwrap();
        ledger.run_beside(ledger.send_request(signed, DAY)).await.unwrap();

        let start = Instant::now();
        ledger.delay_next_request(Duration::ZERO);
        host.expect_rows("a", &rows, Ok(1024)).await;
        let elapsed_ms = start.elapsed().as_millis();
        assert!((2_900..4_500).contains(&elapsed_ms), "seed {seed}: paid after {elapsed_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn run_of_several_requests_is_paid_beside_payments_to_its_payee() {
    let rows = (1..=3000).map(|number| format!("0,3,1,INV-{number}")).join("\n");
    for seed in 0..5 {
        pay_under_load(seed, &rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_in_flight_is_stopped_by_a_gateway_row_with_a_date_as_reference() {
    overtake_rows("0,3,5,INV-1", "2027-02-01", "", Err("resemble")).await;
}

#[tokio::test(start_paused = true)]
async fn file_is_paid_while_a_program_pays_the_payee_and_amount_of_a_row() {
    let files = [("a", "0,3,5,Fee,fee_1"), ("a --skip-paid", "0,3,5,Held\n0,4,1")];
    for (seed, (command, rows)) in itertools::iproduct!(0..6, files) {
        let host = Host::connect(&MockLedger::new(seed, None));
        let load = async {
            for _ in 0..1000 {
                host.pay_with_key(3, 5, "");
                tokio::time::sleep(Duration::from_millis(40)).await;
            }
        };
        tokio::select! {
            () = host.expect_rows(command, rows, Ok(1)) => {}
            () = load => panic!("seed {seed}: {rows} is unpaid after 40 s"),
        }
    }
}
