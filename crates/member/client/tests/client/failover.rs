//! The client against mock validators, honest and faulty.

use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::FutureExt;
use futures_util::future::join_all;
use silverbrook_api::{ErrorCode, Problem, paths};
use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::{self, *};
use silverbrook_mock_ledger::{
    INITIAL_BALANCE, MockLedger, RETRY_DELAY, create_transfer, start_ledger,
};
use silverbrook_types::*;

use crate::hedging::exhaust_copy_budget;

pub const TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_EXPIRY: Duration = Duration::from_millis(300);

pub fn expect_saved(completion: Completion) -> SavedOperations {
    match completion {
        Completion::Saved(saved) => saved,
        other => panic!("expected a receipt, got {other:?}"),
    }
}

pub async fn submit_transfer(client: &Client, signer: &RequestSigner) -> SavedOperations {
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    expect_saved(client.submit_request(request, TIMEOUT).await)
}

#[tokio::test]
async fn faulty_validator_is_bypassed_with_the_same_bytes_and_then_avoided() {
    let faults = [Silent, Paused, NotReady, Overloaded, Halted, RefusesButOrders, ClaimsAbsence];
    let lies = [AltersValue, ForgesCertificate, Replays, SendsHugeBody];
    let check_behaviour = async |behaviour: Behaviour| {
        let (ledger, client, signer) = start_ledger([Honest; 4]).await;
        let start = std::time::Instant::now();
        submit_transfer(&client, &signer).await;
        // After 750 ms, a suspension would hide that the route has not moved.
        let max_skip_delay = (start.elapsed() / 2).min(Duration::from_millis(300));
        // A new route starts at validator 0 even if the first submission was slow.
        let client = client.prefer_validator(ValidatorIndex(0)).unwrap();
        ledger.records.lock().behaviours[0] = behaviour;
        ledger.records.lock().submissions.clear();

        let saved = submit_transfer(&client, &signer).await;
        assert_eq!((saved.height(), saved.outcomes()), (Height(2), &[Outcome::Applied][..]));
        assert_eq!(client.get_verified_height(), Height(2), "{behaviour:?}");
        let submissions = std::mem::take(&mut ledger.records.lock().submissions);
        assert!(submissions.len() >= 2 && submissions[0].0 == 0, "{behaviour:?}");
        assert!(submissions.iter().all(|(_, _, body)| *body == submissions[0].2), "{behaviour:?}");

        // The route leaves a silent validator half of the measured finality delay after the hedge.
        if behaviour == Silent {
            tokio::time::sleep(max_skip_delay).await;
        }
        if behaviour == Silent || lies.contains(&behaviour) {
            submit_transfer(&client, &signer).await;
            assert_ne!(ledger.records.lock().submissions[0].0, 0, "{behaviour:?}");
        }
    };
    for behaviour in faults.into_iter().chain(lies) {
        check_behaviour(behaviour).await;
    }
}

/// Submits a transfer, and returns the validator that got it first.
async fn find_first_choice(ledger: &MockLedger, client: &Client, signer: &RequestSigner) -> usize {
    ledger.records.lock().submissions.clear();
    submit_transfer(client, signer).await;
    ledger.records.lock().submissions[0].0
}

#[tokio::test]
async fn client_returns_to_its_own_validator_within_seconds() {
    for behaviour in [Silent, Paused, NotReady] {
        let (ledger, client, signer) = start_ledger([behaviour, Honest, Honest, Honest]).await;
        while find_first_choice(&ledger, &client, &signer).await == 0 {}
        ledger.records.lock().behaviours[0] = Honest;
        let wait_for_return = async {
            // A trial call reaches validator 0 too, so no other may have got the request.
            while find_first_choice(&ledger, &client, &signer).await != 0
                || (1..4).any(|index| ledger.count_submissions(index) > 0)
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(TIMEOUT / 2, wait_for_return).await.expect("the route stays away");
    }
}

#[tokio::test]
async fn own_validator_that_has_failed_gets_only_copies_until_it_answers_one() {
    let check_behaviour = async |first_behaviour: Behaviour| {
        let (ledger, client, signer) =
            start_ledger([first_behaviour, Honest, Honest, Honest]).await;
        while find_first_choice(&ledger, &client, &signer).await == 0 {}
        // It passes health checks, and refuses nothing.
        ledger.records.lock().behaviours[0] = Silent;
        let wait_for_trial = async {
            loop {
                ledger.records.lock().submissions.clear();
                let start = tokio::time::Instant::now();
                submit_transfer(&client, &signer).await;
                // A request that goes there alone waits 700 ms for its hedge.
                let is_prompt = start.elapsed() < Duration::from_millis(700);
                tokio::time::sleep(Duration::from_millis(100)).await;
                if is_prompt && ledger.count_submissions(0) > 0 {
                    break;
                }
            }
        };
        let result = tokio::time::timeout(TIMEOUT / 2, wait_for_trial).await;
        assert!(result.is_ok(), "after {first_behaviour:?}, each return has cost a hedge delay");
    };
    tokio::join!(check_behaviour(Silent), check_behaviour(NotReady));
}

#[tokio::test]
async fn client_stays_with_its_own_validator_through_a_stall_of_the_ledger() {
    let (ledger, client, signer) = start_ledger([Halted; 4]).await;
    exhaust_copy_budget(&ledger, &client, &signer).await;
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    tokio::select! {
        completion = client.submit_request(request, TIMEOUT) => panic!("got {completion:?}"),
        // The second hedge follows the time at which a route leaves a slow validator.
        () = async {
            while (1..4).filter(|&index| ledger.count_submissions(index) > 0).count() < 2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        } => {}
    }
    ledger.records.lock().behaviours = [Honest; 4];
    let second = submit_transfer(&client, &signer).await;
    let expected = encode(second.receipt().request());
    let records = ledger.records.lock();
    let first = records.submissions.iter().find(|(_, _, body)| body.starts_with(&expected));
    assert_eq!(first.unwrap().0, 0);
}

#[tokio::test]
async fn submission_to_an_unresponsive_validator_goes_to_three_others_at_once() {
    let (ledger, client, signer) = start_ledger([Paused, Silent, Silent, Silent]).await;
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    tokio::spawn(async move { client.submit_request(request, TIMEOUT).await });
    while ledger.records.lock().submissions.len() < 4 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // One hedge after another would take twice the hedge delay of 700 ms.
    let submissions = &ledger.records.lock().submissions;
    let duration = submissions[3].1 - submissions[1].1;
    assert!(duration < Duration::from_millis(1300), "the three calls took {duration:?}");
}

#[tokio::test]
async fn one_honest_validator_is_enough_to_submit() {
    let (ledger, client, signer) = start_ledger([Silent, Silent, ForgesCertificate, Honest]).await;
    assert_eq!(submit_transfer(&client, &signer).await.outcomes(), [Outcome::Applied]);
    assert_eq!(ledger.records.lock().executed.len(), 1);
}

#[tokio::test]
async fn paused_validator_is_replaced_by_a_responsive_one_without_a_hedge() {
    let (_ledger, client, _) = start_ledger([Paused, Paused, Honest, Paused]).await;
    // With this timeout, a read of all accounts is hedged only after 15 s.
    let read = client.get_all_accounts(Height(0), Duration::from_secs(60));
    let table = tokio::time::timeout(Duration::from_secs(14), read).await.unwrap().unwrap();
    assert_eq!(table.accounts().len(), 8);
}

#[tokio::test]
async fn silent_validator_does_not_use_up_the_timeout_of_a_read_of_all_accounts() {
    let (_ledger, client, _) = start_ledger([Silent, Honest, Honest, Honest]).await;
    let table = client.get_all_accounts(Height(0), Duration::from_secs(12)).await.unwrap();
    assert_eq!(table.accounts().len(), 8);
}

#[tokio::test]
async fn read_of_all_accounts_starts_at_a_validator_that_answers() {
    let (_ledger, client, _) = start_ledger([Silent, Silent, Silent, Honest]).await;
    // With this timeout, a read of all accounts is hedged only after 15 s.
    let read = client.get_all_accounts(Height(0), Duration::from_secs(60));
    let table = tokio::time::timeout(Duration::from_secs(14), read).await.unwrap().unwrap();
    assert_eq!(table.accounts().len(), 8);
}

#[tokio::test]
async fn retry_waits_for_the_requested_delay() {
    let (ledger, client, signer) = start_ledger([Overloaded; 4]).await;
    let client = client.pin_validator(ValidatorIndex(0)).unwrap();
    let end_overload = async {
        while ledger.count_submissions(0) < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        ledger.records.lock().behaviours[0] = Honest;
    };
    tokio::join!(submit_transfer(&client, &signer), end_overload);
    let submissions = &ledger.records.lock().submissions;
    assert!(submissions.windows(2).all(|pair| pair[1].1 - pair[0].1 >= RETRY_DELAY));
}

#[tokio::test]
async fn expiry_is_reported_once_a_quorum_has_signed_it() {
    let (ledger, client, signer) = start_ledger([Halted, Silent, NotReady, Halted]).await;
    let request = signer.sign_request(vec![create_transfer(5, false)], SHORT_EXPIRY).unwrap();
    let completion = client.submit_request(request.clone(), Duration::from_secs(4)).await;
    assert!(matches!(completion, Completion::Unknown { .. }), "got {completion:?}");
    ledger.records.lock().behaviours[2] = Halted;
    assert!(matches!(client.submit_request(request, TIMEOUT).await, Completion::Expired));
    assert!(ledger.records.lock().executed.is_empty());
}

#[tokio::test]
async fn executed_request_stays_unknown_on_one_signer_and_refusals_then_resolves() {
    let behaviours = [ClaimsAbsence, RelaysAbsence, RelaysAbsence, RefusesButOrders];
    let (ledger, client, signer) = start_ledger(behaviours).await;
    let request =
        signer.sign_request(vec![create_transfer(5, false)], Duration::from_secs(2)).unwrap();
    let completion = client.submit_request(request, Duration::from_secs(4)).await;
    let Completion::Unknown { request, .. } = completion else { panic!("got {completion:?}") };

    ledger.records.lock().behaviours[3] = Honest;
    let saved = expect_saved(client.submit_request((*request).clone(), TIMEOUT).await);
    assert_eq!(saved.height(), Height(1));
    assert_eq!(ledger.records.lock().executed.len(), 1);
}

#[tokio::test]
async fn retired_keys_do_not_prove_that_an_executed_request_expired() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let request =
        signer.sign_request(vec![create_transfer(5, false)], Duration::from_secs(2)).unwrap();
    expect_saved(client.submit_request(request.clone(), TIMEOUT).await);
    ledger.records.lock().behaviours = [ClaimsAbsence, ClaimsAbsence, NotReady, NotReady];
    let is_expired = async |timeout| {
        matches!(
            ledger.create_client().submit_request(request.clone(), timeout).await,
            Completion::Expired
        )
    };
    // No certificate is past the expiry.
    assert!(!is_expired(Duration::from_secs(4)).await);

    let seal = ledger.retire_keys([0, 1]);
    ledger.records.lock().seals.push(seal);
    assert!(!is_expired(Duration::from_secs(3)).await);
    // A certificate is past the expiry, and no validator shows the seal.
    ledger.records.lock().seals.clear();
    assert!(!is_expired(Duration::from_secs(4)).await);
    // Only the number of keys makes the difference.
    ledger.records.lock().behaviours[2] = ClaimsAbsence;
    assert!(is_expired(TIMEOUT).await);
}

#[tokio::test]
async fn one_validator_with_the_seal_prevents_a_false_expiry_by_a_quorum_of_retired_keys() {
    check_expiry_by_retired_quorum(true, Duration::from_secs(15)).await;
}

// Known failure: this client gets the same answers as on a ledger without the seal.
#[tokio::test]
#[should_panic(expected = "an executed request is reported as expired")]
async fn quorum_that_hides_its_seal_does_not_prove_that_an_executed_request_expired() {
    check_expiry_by_retired_quorum(false, TIMEOUT).await;
}

/// Only validator 3 shows the seal.
async fn check_expiry_by_retired_quorum(has_all_urls: bool, timeout: Duration) {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let request =
        signer.sign_request(vec![Operation::OpenAccount], Duration::from_secs(5)).unwrap();
    expect_saved(client.submit_request(request.clone(), TIMEOUT).await);
    let seal = ledger.retire_keys([0, 1]);
    ledger.records.lock().seals.push(seal);
    ledger.records.lock().behaviours = [ClaimsAbsence, ClaimsAbsence, ClaimsAbsence, NotReady];
    // A client that stops after the answers of a majority misses the seal.
    ledger.records.lock().epoch_delays[3] = Duration::from_millis(300);
    let mut urls = Vec::from_iter(client.endpoints().iter().map(Endpoint::url));
    if !has_all_urls {
        urls[3].clear();
    }
    let new_client = Client::new(ledger.genesis.clone(), &urls).unwrap();
    let completion = new_client.submit_request(request, timeout).await;
    assert!(
        !matches!(completion, Completion::Expired),
        "an executed request is reported as expired"
    );
    assert_eq!(new_client.epochs().get_latest().epoch(), Epoch(1), "the client lacks the seal");
}

#[tokio::test]
async fn validators_without_the_route_of_epochs_confirm_no_epoch() {
    let (ledger, honest, _) = start_ledger([Honest; 4]).await;
    let certificate = honest.endpoints()[0].get_bytes(paths::CERTIFICATE, 1 << 20).await.unwrap();
    let refusal = (StatusCode::NOT_FOUND, Json(Problem::new(ErrorCode::NotFound, "no such route")));
    let router = Router::new().route(paths::CERTIFICATE, get(certificate)).fallback(refusal);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("http://{}", listener.local_addr().unwrap()); 4];
    tokio::spawn(axum::serve(listener, router).into_future());
    let [client, later_client] =
        [(); 2].map(|()| Client::new(ledger.genesis.clone(), &urls).unwrap());
    later_client.epochs().append_seals(&[ledger.retire_keys([0, 1])]).unwrap();
    for (epoch, client) in [client, later_client].iter().enumerate() {
        let error = client.get_certificate(Height(0), Duration::from_secs(5)).await.unwrap_err();
        let expected = format!("the keys of epoch {epoch} are not retired");
        assert!(error.to_string().contains(&expected), "{error}");
    }
}

#[tokio::test]
async fn batcher_fills_requests_without_splitting_linked_groups() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let batcher = Batcher::new(&client, signer, BatcherConfig::default()).unwrap();
    let create_group = |index: u64| {
        let last_amount = if index.is_multiple_of(2) { index + 1 } else { u64::MAX };
        vec![
            create_transfer(1, true),
            create_transfer(2, true),
            create_transfer(last_amount, false),
        ]
    };
    let tickets: Vec<_> =
        (0..700).map(|i| batcher.enqueue_operations(create_group(i)).unwrap()).collect();
    for (index, ticket) in (0..).zip(tickets) {
        let saved = expect_saved(ticket.wait_for_completion().await.unwrap());
        let rejected = [Outcome::LinkedFailed, Outcome::LinkedFailed, Outcome::InsufficientFunds];
        assert_eq!(saved.operations(), create_group(index));
        assert_eq!(saved.outcomes(), if index % 2 == 0 { [Outcome::Applied; 3] } else { rejected });
        assert_eq!(u64::from(saved.first_index()), index % 341 * 3);
    }
    let mut lengths: Vec<_> =
        ledger.records.lock().executed.iter().map(|r| r.operations.len()).collect();
    lengths.sort_unstable();
    assert_eq!(lengths, [54, 1023, 1023]);
}

#[tokio::test]
async fn idle_batcher_does_not_linger() {
    let (_ledger, client, signer) = start_ledger([Honest; 4]).await;
    let config = BatcherConfig { linger: Some(TIMEOUT * 100), ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let completion =
        tokio::time::timeout(TIMEOUT, batcher.submit_operations(vec![Operation::OpenAccount]));
    let saved = expect_saved(completion.await.unwrap().unwrap());
    assert_eq!(saved.outcomes(), [Outcome::Opened(AccountId(8))]);
}

#[tokio::test]
async fn batcher_refuses_malformed_operations_and_a_full_queue() {
    let (_ledger, client, signer) = start_ledger([Silent; 4]).await;
    let config = BatcherConfig { max_pending_operations: 1024, ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let enqueue = |operation, count| batcher.enqueue_operations(vec![operation; count]).err();
    let transfer = create_transfer(1, false);
    assert!(matches!(enqueue(create_transfer(1, true), 1), Some(ClientError::Request(_))));
    assert!(matches!(enqueue(transfer, 1025), Some(ClientError::Request(_))));
    assert!(enqueue(transfer, 1024).is_none());
    assert!(matches!(enqueue(transfer, 1), Some(ClientError::QueueFull(1024))));
}

#[tokio::test]
async fn full_window_opens_when_a_request_completes() {
    let (_ledger, client, _) = start_ledger([Honest; 4]).await;
    let window = SendWindow::new(&client);
    window.record_sent(window.get_size());
    let mut wait = Box::pin(window.wait_for_capacity());
    assert!(wait.as_mut().now_or_never().is_none());
    window.record_completed(1, false);
    assert!(wait.now_or_never().is_some());
}

#[tokio::test]
async fn batcher_that_sheds_load_refuses_once_a_window_is_unsent() {
    let (_ledger, client, signer) = start_ledger([Silent; 4]).await;
    let config = BatcherConfig { sheds_load: true, ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    // The batcher's task does not run before this one yields.
    let enqueue = || batcher.enqueue_operations(vec![create_transfer(1, false); 1024]).ok();
    let accepted_count = std::iter::from_fn(enqueue).count();
    assert_eq!(accepted_count * 1024, limits::MAX_BATCH_OPERATIONS / 2);
}

/// Enqueues `request_count` full requests at once.
fn enqueue_burst(batcher: &Batcher, request_count: usize) -> Vec<Ticket> {
    let enqueue = |_| batcher.enqueue_operations(vec![create_transfer(1, false); 1024]).unwrap();
    (0..request_count).map(enqueue).collect()
}

#[tokio::test]
async fn batcher_refuses_what_it_cannot_send_in_time_and_never_sends_it() {
    let (ledger, client, signer) = start_ledger([Backlogged; 4]).await;
    let max_queue_delay = Duration::from_millis(500);
    let config = BatcherConfig { max_queue_delay, ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let tickets = enqueue_burst(&batcher, 200);
    let unlimited = batcher.submit_operations(vec![Operation::OpenAccount]);
    let results = join_all(tickets.into_iter().map(Ticket::wait_for_completion));
    let (results, unlimited) = tokio::join!(results, unlimited);
    expect_saved(unlimited.unwrap());
    let (saved, refused) = results.split_at(results.partition_point(Result::is_ok));
    // The first window, and two requests for each that is saved within `max_queue_delay`.
    assert!((16..=40).contains(&saved.len()), "{} were sent", saved.len());
    assert!(saved.iter().all(|result| matches!(result, Ok(Completion::Saved(_)))));
    assert!(refused.iter().all(|result| matches!(result, Err(ClientError::QueueTimeout(_)))));
    assert_eq!(ledger.records.lock().executed.len(), saved.len() + 1);
    // The refused operations no longer count against the queue.
    expect_saved(enqueue_burst(&batcher, 1).remove(0).wait_for_completion().await.unwrap());
}

#[tokio::test]
async fn batcher_saves_a_whole_control_cycle_that_an_outage_delays() {
    let (ledger, client, signer) = start_ledger([NotReady; 4]).await;
    let config = BatcherConfig::default();
    let tickets = enqueue_burst(&Batcher::new(&client, signer, config).unwrap(), 118);
    tokio::time::sleep(config.max_queue_delay + Duration::from_millis(500)).await;
    ledger.records.lock().behaviours = [Honest; 4];
    for ticket in tickets {
        expect_saved(ticket.wait_for_completion().await.unwrap());
    }
}

/// Submits `request_count` full requests. Returns how many reached each validator.
async fn submit_backlog(
    behaviour: Behaviour,
    request_count: usize,
    is_in_order: bool,
) -> [usize; 4] {
    let (ledger, client, signer) = start_ledger([behaviour, Honest, Honest, Honest]).await;
    let submissions = (0..request_count).map(async |index| {
        // HTTP/2 reorders requests that are sent together.
        while is_in_order
            && (0..4).map(|validator| ledger.count_submissions(validator)).sum::<usize>() < index
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let operations = vec![create_transfer(1, false); 1024];
        let request = signer.sign_request(operations, DEFAULT_EXPIRY).unwrap();
        client.submit_request(request, TIMEOUT).await
    });
    join_all(submissions).await.into_iter().for_each(|completion| _ = expect_saved(completion));
    std::array::from_fn(|index| ledger.count_submissions(index))
}

#[tokio::test]
async fn backlog_that_drains_is_not_copied_to_other_validators() {
    assert_eq!(submit_backlog(Backlogged, 20, true).await, [20, 0, 0, 0]);
}

#[tokio::test]
async fn backlog_of_concurrent_requests_that_drains_is_not_copied_to_other_validators() {
    assert_eq!(submit_backlog(Backlogged, 20, false).await, [20, 0, 0, 0]);
}

#[tokio::test]
async fn backlog_at_a_silent_validator_moves_to_another_at_once() {
    // One hedge delay for each request would exceed `TIMEOUT`.
    for is_in_order in [true, false] {
        assert!(submit_backlog(Silent, 100, is_in_order).await[1..].iter().sum::<usize>() >= 100);
    }
}

#[tokio::test]
async fn false_or_stale_read_is_rejected_and_repeated_elsewhere() {
    for behaviour in [AltersValue, ForgesCertificate, Replays, SendsHugeBody] {
        let (ledger, client, signer) = start_ledger([Honest; 4]).await;
        submit_transfer(&client, &signer).await;
        ledger.records.lock().behaviours[0] = behaviour;

        let read = client.get_account(AccountId(1), Height(0), TIMEOUT).await.unwrap();
        assert_eq!(read.account().unwrap().balance, Amount(INITIAL_BALANCE + 5), "{behaviour:?}");
        let table = client.get_all_accounts(Height(0), TIMEOUT).await.unwrap();
        assert_eq!(table.accounts()[0].balance, Amount(INITIAL_BALANCE - 5), "{behaviour:?}");

        let liar = client.pin_validator(ValidatorIndex(0)).unwrap();
        let errors = [
            liar.get_account(AccountId(1), Height(0), TIMEOUT).await.err(),
            liar.get_all_accounts(Height(0), TIMEOUT).await.err(),
        ];
        for error in errors {
            let is_rejected =
                matches!(error, Some(ClientError::Validator(_, CallError::Invalid(_))));
            assert!(is_rejected, "{behaviour:?} gave {error:?}");
        }
    }
}

#[tokio::test]
async fn validator_cannot_hold_a_new_client_at_an_old_height() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    submit_transfer(&client, &signer).await;
    ledger.records.lock().behaviours[0] = Replays;
    let read = ledger.create_client().get_account(AccountId(1), Height(0), TIMEOUT).await;
    assert_eq!(read.unwrap().header().height, Height(1));
}

#[tokio::test]
async fn validator_cannot_hold_a_lane_reader_at_an_old_height() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    submit_transfer(&client, &signer).await;
    ledger.records.lock().behaviours[0] = Replays;
    let reader = LaneReader::new(&ledger.create_client(), MemberIndex(0), Lane::Keys);
    let read = reader.read_page(LaneStart { after: Height(0), since_ms: 0 }, Duration::ZERO).await;
    assert_eq!(read.unwrap().header.height, Height(1));
}

#[tokio::test]
async fn balance_proof_is_the_earlier_output_only_on_its_own_ledger() {
    let (_ledger, client, _) = start_ledger([Honest; 4]).await;
    let read = client.get_account(AccountId(1), Height(0), TIMEOUT).await.unwrap();
    let bytes = ProofFile::from_account(client.epochs(), &read).encode();
    assert!(ProofFile::holds_balance(&bytes, client.epochs().genesis_root(), AccountId(1)));
    assert!(!ProofFile::holds_balance(&bytes, GenesisRoot::default(), AccountId(1)));
}

#[tokio::test]
async fn missing_account_is_proved_absent() {
    let (_ledger, client, _) = start_ledger([Honest; 4]).await;
    let read = client.get_account(AccountId(u32::MAX), Height(0), TIMEOUT).await.unwrap();
    assert_eq!(read.account(), None);
}

#[tokio::test]
async fn proof_files_verify_offline_and_no_altered_byte_changes_their_claim() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let saved = submit_transfer(&client, &signer).await;
    let account = client.get_account(AccountId(1), Height(0), TIMEOUT).await.unwrap();
    let batcher = Batcher::new(&client, signer, BatcherConfig::default()).unwrap();
    let [_, ticket, _] =
        [6, 7, 8].map(|amount| batcher.enqueue_operations(vec![create_transfer(amount, false)]));
    let shared = expect_saved(ticket.unwrap().wait_for_completion().await.unwrap());
    assert_eq!(shared.receipt().request().operations.len(), 3);
    let root = ledger.genesis.compute_root();
    let verify_bytes = |bytes: &[u8], root| {
        Ok::<_, ProofError>(match ProofFile::decode(bytes)?.verify(root)? {
            VerifiedClaim::Receipt(r) => format!("{:?}", (r.header(), r.request(), r.outcomes())),
            VerifiedClaim::Call(c) => format!("{:?}", (c.header(), c.receipt())),
            VerifiedClaim::Account(a) => format!("{:?}", (a.header(), a.id(), a.account())),
        })
    };
    for (file, expected) in [
        (ProofFile::from_receipt(client.epochs(), saved.receipt()), "[Applied]"),
        (ProofFile::from_account(client.epochs(), &account), "Amount(1000005)"),
        (
            ProofFile::from_receipt(client.epochs(), shared.receipt()),
            &format!("{:?}", [create_transfer(7, false)]),
        ),
    ] {
        let bytes = file.encode();
        assert!(verify_bytes(&bytes, root).unwrap().contains(expected));
        assert!(verify_bytes(&bytes, GenesisRoot([1; 32])).is_err());
        let mut verifier = ProofVerifier::new(root);
        let mut verify_cached = |bytes: &[u8]| verifier.verify_file(ProofFile::decode(bytes)?);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 2;
            assert!(verify_bytes(&altered, root).is_err(), "byte {index} of {}", bytes.len());
            verify_cached(&bytes).unwrap();
            assert!(verify_cached(&altered).is_err(), "byte {index}, with a cached certificate");
        }
        silverbrook_fuzz::fuzz_verifier(&bytes, 1000, |input| verify_bytes(input, root).is_ok());
    }
}
