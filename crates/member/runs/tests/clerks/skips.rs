//! What `--skip-paid` has counted as one invoice stays that invoice.

use silverbrook_runs::*;

use crate::resemblance::{
    RESEMBLES, create_options, create_transfer, expect_in_both_orders, retry_transfer,
};
use crate::retries::Host;

#[tokio::test(start_paused = true)]
async fn one_payment_is_skipped_for_one_invoice() {
    for (paid, first, second) in [
        ("", "Fee 2027-01", "Fee 2027-02"),
        ("", ",fee-1", ",fee-2"),
        ("Fee", "Fee,fee-1", "Fee,fee-2"),
    ] {
        let host = Host::new();
        let [paid, first, second] = [paid, first, second].map(|cells| format!("0,3,5,{cells}"));
        host.expect_rows("manual", &paid, Ok(1)).await;
        host.expect_rows("b --skip-paid --dry-run", &second, Ok(0)).await;
        host.expect_rows("a --skip-paid", &first, Ok(0)).await;
        host.expect_rows("b --skip-paid", &second, RESEMBLES).await;
        host.expect_rows("c --skip-paid", &first.to_uppercase(), Ok(0)).await;
        host.expect_rows("next --repeat", &paid, Ok(1)).await;
        host.expect_rows("b --skip-paid", &second, Ok(0)).await;
        host.expect_rows("d --skip-paid", &format!("{second}\n{first}"), Ok(0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn payment_that_a_transfer_has_skipped_is_not_skipped_for_another_invoice() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5", Ok(1)).await;
    assert!(!retry_transfer(&host, &create_transfer("INV-1"), None).await);
    host.expect_rows("a --skip-paid", "0,3,5,INV-2", RESEMBLES).await;
    host.expect_rows("a --skip-paid", "0,3,5,INV-1", Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn reference_with_another_sign_or_number_is_not_skipped() {
    for (references, expected) in [
        (["aFRR+ 2027-01", "aFRR- 2027-01"], RESEMBLES),
        (["Band 1.05 MW", "Band 1.5 MW"], RESEMBLES),
        (["Lot 17-1", "Lot171"], RESEMBLES),
        (["+4930123", "4930123"], Ok(0)),
        (["Fee 09.01.2027", "Fee 9.1.2027"], Ok(0)),
        (["Fee 01.2027", "FEE 1/2027"], Ok(0)),
    ] {
        expect_in_both_orders(references, expected).await;
    }
}

// A known failure: a run that skips every row sends nothing, so only its own host knows of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(0)")]
async fn one_payment_is_skipped_for_one_invoice_on_two_hosts() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5", Ok(1)).await;
    host.expect_rows("a --skip-paid", "0,3,5,INV-1", Ok(0)).await;
    let other_host = Host { ledger: host.ledger, ..Host::new() };
    other_host.expect_rows("b --skip-paid", "0,3,5,INV-2", RESEMBLES).await;
}

/// Pays a keyless call without reporting it, and retries it with a key.
async fn skip_with_key(host: &Host) -> SavedCall {
    let (call, options) = (create_transfer(""), create_options(Intent::default()));
    let interrupted = pay_call(&host.ledger, &host.index, &call, options, drop);
    let Ok(CallEnd::Saved(saved)) = host.ledger.run_beside(interrupted).await else {
        panic!("the call is not saved")
    };
    assert!(!retry_transfer(host, &call, Some("key")).await);
    saved
}

async fn check_with_key(host: &Host) -> Result<Option<SavedCall>, RunError> {
    let intent = Intent { name: "key".parse().ok(), skips_paid: true, ..Intent::default() };
    check_keyed_call(&host.ledger, &host.index, &create_transfer(""), &intent).await
}

#[tokio::test(start_paused = true)]
async fn keyed_skip_returns_its_result_after_an_equal_payment() {
    let host = Host::new();
    let first = skip_with_key(&host).await;
    let (call, options) = (create_transfer(""), create_options(Intent::default()));
    let payment = pay_call(&host.ledger, &host.index, &call, options, drop);
    finish_call(&host.index, &call, &host.ledger.run_beside(payment).await.unwrap()).unwrap();
    let actual = check_with_key(&host).await.unwrap();
    assert_eq!(actual.map(|saved| saved.request_id), Some(first.request_id));
}

#[tokio::test(start_paused = true)]
async fn keyed_skip_is_refused_on_another_host() {
    let host = Host::new();
    skip_with_key(&host).await;
    let other_host = Host { ledger: host.ledger, ..Host::new() };
    assert!(matches!(check_with_key(&other_host).await, Err(RunError::Doubt(_))));
}
