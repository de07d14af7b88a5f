//! Receipts from the secondary, and the fan-out of a request that the ledger omits.

use std::time::Duration;

use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::*;
use silverbrook_mock_ledger::{INITIAL_BALANCE, MockLedger, create_transfer, start_ledger};
use silverbrook_types::*;
use tokio::time::{Instant, sleep};

use crate::failover::{TIMEOUT, submit_transfer};

fn count_all_submissions(ledger: &MockLedger) -> usize {
    ledger.records.lock().submissions.len()
}

/// Abandons a full request once it has reached every validator of a halted `ledger`.
pub async fn exhaust_copy_budget(ledger: &MockLedger, client: &Client, signer: &RequestSigner) {
    let request =
        signer.sign_request(vec![create_transfer(1, false); 1024], DEFAULT_EXPIRY).unwrap();
    tokio::select! {
        completion = client.submit_request(request, TIMEOUT) => panic!("got {completion:?}"),
        () = async {
            while (0..4).any(|index| ledger.count_submissions(index) == 0) {
                sleep(Duration::from_millis(10)).await;
            }
        } => ledger.records.lock().submissions.clear(),
    }
}

#[tokio::test]
async fn receipt_comes_from_the_secondary_without_a_second_submission_and_reads_include_it() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    submit_transfer(&client, &signer).await;
    assert!(ledger.records.lock().receipt_reads.is_empty(), "a first request needs one connection");
    ledger.records.lock().behaviours[0] = Lagging;
    ledger.records.lock().submissions.clear();
    submit_transfer(&client, &signer).await;
    assert_eq!((ledger.count_submissions(0), count_all_submissions(&ledger)), (1, 1));
    let read = client.get_account(AccountId(1), Height(0), TIMEOUT).await.unwrap();
    assert_eq!(read.account().unwrap().balance, Amount(INITIAL_BALANCE + 10));
}

#[tokio::test]
async fn secondary_gets_the_request_too_while_the_own_validator_lags() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    submit_transfer(&client, &signer).await;
    ledger.records.lock().behaviours[0] = Lagging;
    for _ in 0..200 {
        let (start, read_count) = (Instant::now(), ledger.records.lock().receipt_reads.len());
        let saved = submit_transfer(&client, &signer).await;
        let (records, request) = (ledger.records.lock(), saved.receipt().request());
        assert_eq!(records.executed.iter().filter(|it| it.key == request.key).count(), 1);
        let is_copy = |it: &(usize, Instant, _)| it.0 != 0 && it.1 >= start;
        // A hedge would follow a read of the receipt.
        if records.submissions.iter().any(is_copy) && records.receipt_reads.len() == read_count {
            return;
        }
    }
    panic!("no request went to the secondary");
}

#[tokio::test]
async fn secondary_gets_the_request_too_just_after_a_return_to_the_own_validator() {
    let (ledger, client, signer) = start_ledger([NotReady, Honest, Honest, Honest]).await;
    submit_transfer(&client, &signer).await;
    ledger.records.lock().behaviours[0] = Honest;
    // A trial call is a copy too, but only one in 2 s.
    let (start, mut consecutive_count) = (Instant::now(), 0);
    while consecutive_count < 3 {
        assert!(start.elapsed() < TIMEOUT, "no requests went to two validators");
        ledger.records.lock().submissions.clear();
        submit_transfer(&client, &signer).await;
        sleep(Duration::from_millis(100)).await;
        let is_copied = ledger.count_submissions(0) > 0 && count_all_submissions(&ledger) > 1;
        consecutive_count = if is_copied { consecutive_count + 1 } else { 0 };
    }
}

#[tokio::test]
async fn false_receipt_of_the_secondary_is_ignored_and_it_is_replaced() {
    let (ledger, client, signer) =
        start_ledger([Backlogged, AltersValue, AltersValue, Honest]).await;
    while ledger.records.lock().receipt_reads.iter().all(|&index| index != 1)
        || ledger.records.lock().receipt_reads.iter().all(|&index| index != 2)
    {
        assert_eq!(submit_transfer(&client, &signer).await.outcomes(), [Outcome::Applied]);
        assert!(count_all_submissions(&ledger) < 200, "the secondary is never replaced");
    }
}

#[tokio::test]
async fn stalled_ledger_gets_one_read_of_the_receipt() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    submit_transfer(&client, &signer).await;
    ledger.records.lock().behaviours = [Halted; 4];
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    let completion = client.submit_request(request, Duration::from_secs(3)).await;
    assert!(matches!(completion, Completion::Unknown { .. }), "got {completion:?}");
    assert_eq!(ledger.records.lock().receipt_reads.len(), 1);
}

/// Every validator drops the request. Returns the time from its call of the second validator to that of
/// the fourth.
async fn measure_copy_interval(is_ledger_advancing: bool, has_copy_budget: bool) -> Duration {
    let (ledger, client, signer) = start_ledger([Halted; 4]).await;
    if !has_copy_budget {
        exhaust_copy_budget(&ledger, &client, &signer).await;
    }
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    let body = encode(&request);
    tokio::spawn(async move { client.submit_request(request, TIMEOUT).await });
    loop {
        if is_ledger_advancing {
            ledger.advance_time_past(get_unix_time_ms());
        }
        sleep(Duration::from_millis(50)).await;
        let submissions = &ledger.records.lock().submissions;
        let find_first =
            |index| Some(submissions.iter().find(|it| it.0 == index && it.2 == body)?.1);
        if let Some(times) = (1..4).map(find_first).collect::<Option<Vec<Instant>>>() {
            return *times.iter().max().unwrap() - *times.iter().min().unwrap();
        }
    }
}

#[tokio::test]
async fn request_goes_to_three_validators_at_once_only_within_the_budget_or_if_the_ledger_omits_it()
{
    // Hedges follow the first after 700 and 2,100 ms.
    let limit = Duration::from_secs(2);
    let (within_budget, advancing, stalled) = tokio::join!(
        measure_copy_interval(false, true),
        measure_copy_interval(true, false),
        measure_copy_interval(false, false)
    );
    assert!(within_budget < limit, "{within_budget:?}");
    assert!(advancing < limit && stalled >= limit, "{advancing:?} and {stalled:?}");
}
