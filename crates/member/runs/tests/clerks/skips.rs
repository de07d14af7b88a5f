//! What `--skip-paid` has counted as one invoice stays that invoice.

use futures_util::FutureExt;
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
        // Ids that differ in case may be two.
        let expected = if first.contains("fee") { RESEMBLES } else { Ok(0) };
        host.expect_rows("c --skip-paid", &first.to_uppercase(), expected).await;
        host.expect_rows("c --skip-paid", &first, Ok(0)).await;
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
        (["2027-01-09 +", "09.01.2027 -"], RESEMBLES),
        (["09 janv. 2027", "09-janv.-2027"], Ok(0)),
        (["+4930123", "4930123"], Ok(0)),
        (["Fee 09.01.2027", "Fee 9.1.2027"], Ok(0)),
        (["Fee 01.2027", "FEE 1/2027"], Ok(0)),
    ] {
        expect_in_both_orders(references, expected).await;
    }
}

const SIGNED_REFERENCES: [[&str; 2]; 9] = [
    ["+aFRR 2027-01", "-aFRR 2027-01"],
    ["+15 MW", "-15 MW"],
    ["Band -5 MW", "Band 5 MW"],
    ["A+ B- 7", "A- B+ 7"],
    ["Band <5 MW", "Band >5 MW"],
    ["mFRR＋ 7", "mFRR－ 7"],
    ["Band .5 MW", "Band 5 MW"],
    ["Fee $5", "Fee €5"],
    ["Band 1.05 MW", "Band 1.5 MW"],
];

#[tokio::test(start_paused = true)]
async fn only_separators_may_differ_in_a_skipped_reference() {
    for references in SIGNED_REFERENCES {
        expect_in_both_orders(references, RESEMBLES).await;
    }
    for references in [["Band -5 MW", "BAND  -05 mw"], ["INV-17/A", "inv #17_a"], ["No. 7", "No 7"]]
    {
        expect_in_both_orders(references, Ok(0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_payment_is_not_skipped_for_two_signs() {
    let ids = [[",FCR+15x", ",FCR-15x"], [",x5gXyZaA", ",x5gXyZaa"]];
    for [first, second] in SIGNED_REFERENCES.into_iter().chain(ids) {
        let host = Host::new();
        host.expect_rows("manual", "0,3,5", Ok(1)).await;
        for (cells, expected) in [(first, Ok(0)), (second, RESEMBLES), (first, Ok(0))] {
            host.expect_rows("a --skip-paid", &format!("0,3,5,{cells}"), expected).await;
        }
    }
}

// A known failure: the two have the forms of `Fee 1.2027` and `Fee 1-2027`, which are one reference.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(0)")]
async fn range_is_not_skipped_for_a_decimal() {
    expect_in_both_orders(["Band 1.5 MW", "Band 1-5 MW"], RESEMBLES).await;
}

// A known failure: a command with another key, or none, may be the next payment with that reference.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "INV-2 with None")]
async fn transfer_for_a_counted_invoice_leaves_the_other_payment() {
    for is_counted_by_run in [true, false] {
        let host = Host::new();
        host.expect_rows("manual", "0,3,5\n0,3,5", Ok(2)).await;
        if is_counted_by_run {
            host.expect_rows("a --skip-paid", "0,3,5,INV-1", Ok(0)).await;
        }
        let commands = [("INV-1", None), ("INV-1", Some("key")), ("INV-2", None)];
        for (reference, key) in commands.into_iter().chain(commands) {
            let is_paid = retry_transfer(&host, &create_transfer(reference), key).await;
            assert!(!is_paid, "{reference} with {key:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_uncounted_payment_is_skipped_for_one_invoice() {
    let format_rows =
        |numbers: &[u32]| numbers.iter().map(|it| format!("0,3,5,INV-{it}\n")).collect::<String>();
    let host = Host::new();
    host.expect_rows("manual", &"0,3,5\n".repeat(9), Ok(9)).await;
    for numbers in [&[1][..], &[1], &[1, 2], &[3, 1], &[4], &[5], &[6], &[7], &[8], &[9], &[1]] {
        host.expect_rows("a --skip-paid", &format_rows(numbers), Ok(0)).await;
    }
    host.expect_rows("a --skip-paid", &format_rows(&[10]), RESEMBLES).await;
}

#[tokio::test(start_paused = true)]
async fn payment_that_a_run_has_skipped_is_not_skipped_for_a_transfer_or_an_id() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5", Ok(1)).await;
    host.expect_rows("a --skip-paid", "0,3,5,INV-1", Ok(0)).await;
    let intent = Intent { skips_paid: true, ..Intent::default() };
    let call = create_transfer("INV-2");
    let result = check_keyed_call(&host.ledger, &host.index, &call, &intent).await;
    assert!(matches!(result, Err(RunError::Doubt(_))), "{result:?}");
    host.expect_rows("b --skip-paid", "0,3,5,,fee-2", RESEMBLES).await;
    host.expect_rows("b --skip-paid", "0,3,5,INV-1,fee-1", Ok(0)).await;
}

// A known failure: the attempt may itself have been a retry of the other host's transfer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the retry returned the older transfer")]
async fn retry_after_an_outage_does_not_return_the_transfer_of_another_host() {
    let (first_host, call) = (Host::new(), create_transfer(""));
    assert!(retry_transfer(&first_host, &call, None).await);
    let host = Host { ledger: first_host.ledger, ..Host::new() };
    let attempt =
        pay_call(&host.ledger, &host.index, &call, create_options(Intent::default()), drop);
    assert!(attempt.now_or_never().is_none());
    assert!(retry_transfer(&host, &call, None).await, "the retry returned the older transfer");
}

// A known failure: a text with a word and two numbers has the form of most references.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: Ok(1)")]
async fn abbreviated_date_with_a_day_is_refused_in_any_language() {
    expect_in_both_orders(["9 lutego 2027", "09.lut.27"], RESEMBLES).await;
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

#[tokio::test(start_paused = true)]
async fn refusal_of_a_skip_does_not_advise_a_skip() {
    let host = Host::new();
    skip_with_key(&host).await;
    let other_host = Host { ledger: host.ledger, ..Host::new() };
    let message = check_with_key(&other_host).await.unwrap_err().to_string();
    assert!(
        message.contains("send nothing") && !message.contains("give: --skip-paid"),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn recurring_transfer_pays_once_each_earlier_payment_is_skipped() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5\n0,3,5", Ok(2)).await;
    for (key, expected) in [("january", false), ("february", false), ("march", true)] {
        let is_paid = retry_transfer(&host, &create_transfer("Rent"), Some(key)).await;
        assert_eq!(is_paid, expected, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn counted_id_is_skipped_without_its_leading_zeros() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5,INV-1", Ok(1)).await;
    for id in ["000015", "15"] {
        host.expect_rows("a --skip-paid", &format!("0,3,5,INV-1,{id}"), Ok(0)).await;
    }
    host.expect_rows("a --skip-paid", "0,3,5,INV-1,150", RESEMBLES).await;
}

// A known failure: the marker of a counted row has the notation of its reference.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "right: Ok(0)")]
async fn counted_date_is_skipped_in_another_notation() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5", Ok(1)).await;
    for date in ["2027-01-09", "09.01.2027"] {
        host.expect_rows("a --skip-paid", &format!("0,3,5,{date}"), Ok(0)).await;
    }
}

// A known failure: a row with an id counts as new, although its reference was counted.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "right: Ok(0)")]
async fn counted_invoice_that_gains_an_id_leaves_the_other_payment() {
    let host = Host::new();
    host.expect_rows("manual", "0,3,5\n0,3,5", Ok(2)).await;
    host.expect_rows("a --skip-paid", "0,3,5,INV-1", Ok(0)).await;
    host.expect_rows("b --skip-paid", "0,3,5,INV-1,fee-1\n0,3,5,INV-2,fee-2", Ok(0)).await;
}

// A known failure: a skip hides its payment from a command with another key, or none.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the keyless retry paid")]
async fn keyless_retry_returns_the_payment_that_a_keyed_one_has_skipped() {
    let (host, call) = (Host::new(), create_transfer("INV-1"));
    host.expect_rows("manual", "0,3,5", Ok(1)).await;
    assert!(!retry_transfer(&host, &call, Some("key")).await);
    assert!(!retry_transfer(&host, &call, None).await, "the keyless retry paid");
}
