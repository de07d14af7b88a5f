//! Each caller of a batcher gets the result of its own operations, in time.

use std::collections::HashSet;
use std::task::Poll;
use std::time::Duration;

use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::*;
use silverbrook_mock_ledger::{create_transfer, start_ledger};
use silverbrook_types::Outcome;
use tokio::time::timeout;

use crate::failover::{TIMEOUT, expect_saved};

#[tokio::test]
async fn unknown_call_resolves_to_its_own_operations() {
    let (ledger, client, signer) = start_ledger([NotReady; 4]).await;
    let config = BatcherConfig { timeout: Duration::from_millis(100), ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let calls = [(u64::MAX, Outcome::InsufficientFunds), (250, Outcome::Applied)]
        .map(|(amount, outcome)| (vec![create_transfer(amount, false)], outcome));
    let tickets = calls.clone().map(|(operations, _)| batcher.enqueue_operations(operations));
    let mut requests = Vec::new();
    for ticket in tickets {
        let mut completion = ticket.unwrap().wait_for_completion().await.unwrap();
        // A second `Unknown` keeps the call too.
        if let Completion::Unknown { request, .. } = completion {
            completion = client.submit_request(request, Duration::from_millis(10)).await;
        }
        let Completion::Unknown { request, .. } = completion else { panic!("{completion:?}") };
        requests.push(request);
    }
    ledger.records.lock().behaviours = [Honest; 4];
    for (request, (operations, outcome)) in requests.into_iter().zip(calls) {
        let saved = expect_saved(client.submit_request((*request).clone(), TIMEOUT).await);
        assert_eq!((saved.operations(), saved.outcomes()), (&operations[..], &[outcome][..]));
    }
    assert_eq!(ledger.records.lock().executed.len(), 1);
}

#[tokio::test]
async fn entries_behind_unlimited_ones_end_while_the_window_is_full() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let max_queue_delay = Duration::from_millis(1);
    let config = BatcherConfig { max_queue_delay, ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let transfer = create_transfer(1, false);
    expect_saved(batcher.submit_operations(vec![transfer]).await.unwrap());
    ledger.records.lock().behaviours = [Silent; 4];
    let mut bulk_job = Box::pin(futures_util::future::join_all(
        (0..100).map(|_| batcher.submit_operations(vec![transfer; 1024])),
    ));
    let polls = tokio::task::unconstrained(async { futures_util::poll!(&mut bulk_job) });
    assert!(polls.await.is_pending());

    let ticket = batcher.enqueue_operations(vec![transfer]).unwrap();
    let timed = batcher.submit_with_deadline(vec![transfer], Some(get_unix_time_ms() + 300));
    let results = async { tokio::join!(ticket.wait_for_completion(), timed) };
    let (queued, timed) = timeout(TIMEOUT / 2, results).await.expect("the entries are hidden");
    assert!(matches!(queued, Err(ClientError::QueueTimeout(_))), "{queued:?}");
    assert!(matches!(timed, Ok(Completion::Expired)), "{timed:?}");
}

#[tokio::test]
async fn single_requests_wait_unsigned_behind_the_window_in_their_order() {
    let (_ledger, client, _) = start_ledger([Honest; 4]).await;
    let (window, operations) = (SendWindow::with_slow_start(&client), [create_transfer(1, false)]);
    let wait_for_permit = |max_delay| {
        Box::pin(window.enqueue_request(&operations).unwrap().wait_for_permit(max_delay))
    };
    let mut waits: Vec<_> = (0..5000).map(|_| wait_for_permit(TIMEOUT)).collect();
    let mut permits = Vec::new();
    tokio::task::unconstrained(async {
        for wait in &mut waits {
            if let Poll::Ready(permit) = futures_util::poll!(wait) {
                permits.push(permit.unwrap());
            }
        }
    })
    .await;
    // A request of one transfer costs as much as five transfers.
    assert_eq!(permits.len(), window.get_size().div_ceil(5));
    let mut waits = waits.split_off(permits.len());
    drop(waits.remove(0));
    let overdue = wait_for_permit(Duration::from_millis(1));
    permits.pop().unwrap().record_result(true);
    assert!(matches!(overdue.await, Err(ClientError::QueueTimeout(_))));

    drop(permits);
    for wait in waits {
        timeout(TIMEOUT / 2, wait).await.expect("a permit has leaked").unwrap().record_result(true);
    }
}

#[tokio::test]
#[ignore = "known failure: `submit_request` sends every signed request at once, without a window"]
async fn flood_of_signed_requests_stays_within_the_member_window() {
    let (ledger, client, signer) = start_ledger([Silent; 4]).await;
    let (request_count, operations) = (100, vec![create_transfer(1, false); 1024]);
    let submissions = (0..request_count).map(|_| {
        let request = signer.sign_request(operations.clone(), DEFAULT_EXPIRY).unwrap();
        client.submit_request(request, Duration::from_secs(5))
    });
    futures_util::future::join_all(submissions).await;
    let submissions = &ledger.records.lock().submissions;
    let bodies: HashSet<_> = submissions.iter().map(|(.., body)| body).collect();
    // The last request may exceed the window.
    let max_count = SendWindow::new(&client).get_size().div_ceil(operations.len());
    assert!(
        bodies.len() <= max_count,
        "{} requests were sent, expected at most {max_count}",
        bodies.len()
    );
}
