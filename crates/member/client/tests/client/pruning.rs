//! Reads without a proof, from mock validators that have pruned different heights.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use silverbrook_api::{
    Cursor, ErrorCode, FeedPage, FeedQuery, LaneQuery, PaymentMatches, PaymentQuery, PaymentSearch,
    Problem, StatementQuery, paths,
};
use silverbrook_client::{Client, ClientError, Endpoint, HistoryReader, LaneReader, VerifiedPage};
use silverbrook_mock_ledger::{Behaviour, start_ledger};
use silverbrook_types::{
    AccountId, Call, Epoch, Height, KeyDigest, Lane, LaneStart, MemberIndex, Operation, Reference,
    ValidatorIndex,
};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use self::Mock::*;

const LAST_HEIGHT: Height = Height(1_000_000);
const ABSENT_ACCOUNT: AccountId = AccountId(999_999);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Mock {
    /// Keeps the heights from this one on. A search takes two pages, and has no match.
    Keeps(u64),
    /// Like `Keeps`, but answers last.
    Slow(u64),
    /// Claims to keep the heights from one above the requested one.
    Evades,
    /// Knows no account.
    Behind,
    /// Ends each page one index after its start.
    Shortens,
    /// Like `Shortens`, but its first page contradicts the others. Counts its calls.
    Equivocates(&'static AtomicUsize),
    /// Like `Equivocates`, but its first page is whole, with a false `is_caught_up`.
    Retracts(&'static AtomicUsize),
    /// Like `Silent`, and counts its calls.
    Withholds(&'static AtomicUsize),
    Silent,
    Down,
}

async fn serve_feed(mock: Mock, query: HashMap<String, String>) -> Response {
    let start = query["cursor"].parse::<Cursor>().unwrap();
    let Height(height) = start.height.max(Height(1));
    let first_height = match mock {
        Keeps(first_height) => first_height,
        Slow(first_height) => {
            tokio::time::sleep(Duration::from_millis(200)).await;
            first_height
        }
        Evades => height + 1,
        Shortens | Equivocates(_) | Retracts(_) => 1,
        Withholds(call_count) => {
            call_count.fetch_add(1, Ordering::Relaxed);
            std::future::pending().await
        }
        Silent => std::future::pending().await,
        Down | Behind => return StatusCode::BAD_GATEWAY.into_response(),
    };
    if height < first_height {
        let problem = Problem::new(ErrorCode::HistoryPruned, "pruned");
        let first_height = Some(Height(first_height));
        return (StatusCode::GONE, Json(Problem { first_height, ..problem })).into_response();
    }
    let next_cursor = match mock {
        Equivocates(call_count) if call_count.fetch_add(1, Ordering::Relaxed) == 0 => start,
        Retracts(call_count) if call_count.fetch_add(1, Ordering::Relaxed) > 0 => {
            Cursor { index: start.index + 1, ..start }
        }
        Shortens | Equivocates(_) => Cursor { index: start.index + 1, ..start },
        _ => Cursor { height: LAST_HEIGHT.max(Height(height + 1)), index: 0 },
    };
    let is_forged = matches!(mock, Retracts(_)) && next_cursor.height >= LAST_HEIGHT;
    let (entries, is_caught_up) = (Vec::new(), is_forged || next_cursor.height > LAST_HEIGHT);
    let next_cursor = next_cursor.on_timeline(Default::default());
    Json(FeedPage { entries, next_cursor, height: LAST_HEIGHT, is_caught_up, pruned_height: None })
        .into_response()
}

/// Only a validator that keeps the heights has their proof.
async fn serve_feed_proof(mock: Mock, query: LaneQuery, proof: Vec<u8>) -> Response {
    match mock {
        Keeps(first_height) | Slow(first_height) if query.after.next().0 >= first_height => {
            proof.into_response()
        }
        Keeps(_) | Slow(_) | Evades => Problem::new(ErrorCode::HistoryPruned, "").into_response(),
        Silent | Withholds(_) => std::future::pending().await,
        _ => StatusCode::BAD_GATEWAY.into_response(),
    }
}

async fn serve_statement(mock: Mock) -> Response {
    if matches!(mock, Behind) {
        let problem = Problem::new(ErrorCode::UnknownAccount, "unknown account");
        return (StatusCode::NOT_FOUND, Json(problem)).into_response();
    }
    r#"{"account":1,"owner":1,"from_height":0,"to_height":0,"opening_balance":"0",
        "closing_balance":"0","entries":[],"next_cursor":null}"#
        .into_response()
}

/// Validator 0 is the trusted one. Its certificate route sends junk.
async fn start_reader(mocks: [Mock; 4], timeout: Duration) -> (Client, HistoryReader) {
    let (ledger, honest, _) = start_ledger([Behaviour::Honest; 4]).await;
    let proof_path = paths::format_account_proof(AccountId(1));
    let proof = honest.endpoints()[0].get_bytes(&proof_path, 1 << 20).await.unwrap();
    let absence_path = paths::format_account_proof(ABSENT_ACCOUNT);
    let absence = honest.endpoints()[0].get_bytes(&absence_path, 1 << 20).await.unwrap();
    let epochs_path = paths::format_epochs(Epoch(0));
    let epochs = honest.endpoints()[0].get_bytes(&epochs_path, 1 << 20).await.unwrap();
    let feed = silverbrook_types::encode(&ledger.prove_empty_feed(MemberIndex(0), LAST_HEIGHT));
    let mut urls = Vec::new();
    for mock in mocks {
        let feed = feed.clone();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let router = Router::new()
            .route(paths::FEED, get(move |Query(query)| serve_feed(mock, query)))
            .route(paths::FEED_PROOF, get(move |Query(query)| serve_feed_proof(mock, query, feed)))
            .route(&proof_path, get(proof.clone()))
            .route(&absence_path, get(absence.clone()))
            .route(paths::EPOCHS, get(epochs.clone()))
            .route(paths::STATEMENT, get(move || serve_statement(mock)))
            .route(paths::CERTIFICATE, get("junk"));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
    let client = client.prefer_validator(ValidatorIndex(0)).unwrap();
    client.raise_verified_height(LAST_HEIGHT);
    let reader = HistoryReader::new(&client, Some(ValidatorIndex(0)), timeout);
    (client, reader)
}

async fn search_from(
    reader: &HistoryReader,
    cursor: Option<Cursor>,
) -> Result<FeedPage, ClientError> {
    let (to_height, reference) = (Some(LAST_HEIGHT), Some(Reference::Number(7)));
    let cursor = cursor.map(|cursor| cursor.on_timeline(Default::default()));
    let query = FeedQuery { cursor, to_height, reference, ..FeedQuery::default() };
    let search = reader.read_feed(MemberIndex(0), &query);
    tokio::time::timeout(Duration::from_secs(60), search).await.expect("the search still waits")
}

/// The height at which a search from genesis starts, once it has followed every refusal.
async fn find_first_height(reader: &HistoryReader) -> Result<u64, ClientError> {
    let mut height = Height(1);
    loop {
        match search_from(reader, Some(Cursor { height, index: 0 })).await {
            Err(ClientError::Pruned(Problem { first_height: Some(next), .. })) => {
                assert!(next > height.next(), "the search advances by single heights");
                height = next;
            }
            result => return result.map(|_| height.0),
        }
    }
}

#[tokio::test]
async fn read_skips_only_to_the_lowest_height_that_enough_validators_keep() {
    for (mocks, expected) in [
        ([Down, Keeps(6), Keeps(12), Keeps(1)], 6),
        ([Down, Keeps(6), Keeps(12), Keeps(9)], 9),
        ([Keeps(12), Keeps(6), Keeps(12), Slow(8)], 8),
        ([Keeps(12), Keeps(9), Keeps(6), Keeps(1)], 6),
        ([Slow(4), Keeps(9), Keeps(9), Keeps(9)], 4),
        ([Keeps(900), Evades, Keeps(700), Keeps(1)], 700),
    ] {
        let (_, reader) = start_reader(mocks, LONG_TIMEOUT).await;
        assert_eq!(find_first_height(&reader).await.unwrap(), expected, "{mocks:?}");
    }
}

#[tokio::test]
async fn suspension_of_the_trusted_validator_hides_no_kept_history() {
    let (client, reader) = start_reader([Keeps(6), Keeps(6), Slow(1), Slow(1)], LONG_TIMEOUT).await;
    let trusted = client.pin_validator(ValidatorIndex(0)).unwrap();
    trusted.get_certificate(Height(0), LONG_TIMEOUT).await.unwrap_err();
    assert_eq!(find_first_height(&reader).await.unwrap(), 1);
}

#[tokio::test]
async fn history_that_an_unreachable_validator_may_keep_does_not_count_as_pruned() {
    for mocks in [[Keeps(6), Down, Down, Down], [Keeps(6), Keeps(6), Keeps(1), Down]] {
        let (_, reader) = start_reader(mocks, Duration::from_secs(1)).await;
        let result = find_first_height(&reader).await;
        assert!(result.is_err(), "{mocks:?}: {result:?}");
    }
}

#[tokio::test]
async fn read_without_a_start_continues_while_one_other_validator_is_faulty() {
    for faulty in [Down, Silent] {
        let (_, reader) = start_reader([Keeps(9), Keeps(6), Keeps(9), faulty], LONG_TIMEOUT).await;
        let error = search_from(&reader, None).await.unwrap_err();
        assert!(error.to_string().contains("no transfer from height 9 on"), "{error}");
    }
}

#[tokio::test]
async fn search_without_a_match_fails_after_pruning_however_many_pages_it_takes() {
    let (_, reader) = start_reader([Keeps(6); 4], LONG_TIMEOUT).await;
    let error = search_from(&reader, None).await.unwrap_err();
    assert!(error.to_string().contains("accept that with the cursor 6-0"), "{error}");
}

#[tokio::test]
async fn trusted_validator_that_is_behind_does_not_make_an_account_unknown() {
    let (client, reader) = start_reader([Behind, Keeps(1), Keeps(1), Keeps(1)], LONG_TIMEOUT).await;
    // The account's proof is of height 0.
    client.discard_verified_height(LAST_HEIGHT, Height(0));
    let query = StatementQuery { to_height: Some(Height(0)), ..StatementQuery::default() };
    assert_eq!(reader.read_statement(AccountId(1), query).await.unwrap().owner, MemberIndex(1));
}

/// The position at which the first page of a search from genesis ends.
async fn read_page_end(reader: &HistoryReader) -> Cursor {
    let start = Cursor { height: Height(1), index: 0 };
    search_from(reader, Some(start)).await.unwrap().next_cursor.position
}

#[tokio::test]
async fn faulty_witness_does_not_shorten_a_page_that_the_others_have_pruned_or_do_not_serve() {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    for mocks in [
        [Keeps(1), Keeps(6), Keeps(6), Shortens],
        [Keeps(1), Keeps(6), Down, Shortens],
        [Keeps(1), Down, Down, Shortens],
        [Keeps(1), Keeps(6), Keeps(6), Equivocates(&CALL_COUNT)],
    ] {
        let (_, reader) = start_reader(mocks, LONG_TIMEOUT).await;
        assert!(read_page_end(&reader).await.height >= LAST_HEIGHT, "{mocks:?}");
    }
}

#[tokio::test]
async fn contradicted_page_of_the_trusted_validator_is_replaced_by_the_proved_one() {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mocks = [Retracts(&CALL_COUNT), Keeps(1), Down, Down];
    let (_, reader) = start_reader(mocks, LONG_TIMEOUT).await;
    assert_eq!(read_page_end(&reader).await, Cursor { height: LAST_HEIGHT.next(), index: 0 });
}

#[tokio::test]
async fn page_that_nobody_confirms_or_proves_is_refused_unless_the_validator_is_named() {
    let start = Some(Cursor { height: Height(1), index: 0 });
    for other in [Down, Keeps(6)] {
        let timeout = Duration::from_secs(2);
        let (client, reader) = start_reader([Shortens, other, other, other], timeout).await;
        assert!(search_from(&reader, start).await.is_err(), "{other:?}");
        let client = client.pin_validator(ValidatorIndex(0)).unwrap();
        let reader = HistoryReader::new(&client, Some(ValidatorIndex(0)), LONG_TIMEOUT);
        search_from(&reader, start).await.unwrap();
    }
}

#[tokio::test]
async fn silent_witness_is_not_asked_for_every_page() {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    for other in [Keeps(6), Keeps(1)] {
        let mocks = [Keeps(1), other, other, Withholds(&CALL_COUNT)];
        let (_, reader) = start_reader(mocks, Duration::from_secs(4)).await;
        for _ in 0..3 {
            read_page_end(&reader).await;
        }
        let call_count = CALL_COUNT.swap(0, Ordering::Relaxed);
        assert!(call_count <= 1, "{call_count} calls with {other:?}");
    }
}

#[tokio::test]
async fn trusted_validator_does_not_invent_an_account() {
    let (client, reader) = start_reader([Keeps(1), Behind, Behind, Behind], LONG_TIMEOUT).await;
    client.discard_verified_height(LAST_HEIGHT, Height(0));
    let query = StatementQuery { to_height: Some(Height(0)), ..StatementQuery::default() };
    let error = reader.read_statement(ABSENT_ACCOUNT, query).await.unwrap_err();
    assert!(error.to_string().contains(&ABSENT_ACCOUNT.0.to_string()), "{error}");
    // Witnesses that are only behind do not hide an account.
    assert_eq!(reader.read_statement(AccountId(1), query).await.unwrap().owner, MemberIndex(1));
}

#[tokio::test]
async fn statement_goes_to_several_other_validators_only_if_the_trusted_one_misses_its_health_check()
 {
    for is_alive in [true, false] {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let (mut urls, other_calls) = (Vec::new(), Arc::new(AtomicUsize::new(0)));
        for index in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let other_calls = other_calls.clone();
            let serve_slowly = async move || {
                match index {
                    0 if is_alive => tokio::time::sleep(Duration::from_secs(4)).await,
                    0 => std::future::pending().await,
                    _ => _ = other_calls.fetch_add(1, Ordering::Relaxed),
                }
                serve_statement(Keeps(1)).await
            };
            let check_health =
                async move || if is_alive { "ok" } else { std::future::pending().await };
            let router = Router::new()
                .route(paths::STATEMENT, get(serve_slowly))
                .route(paths::HEALTH, get(check_health));
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
        let reader = HistoryReader::new(&client, Some(ValidatorIndex(0)), LONG_TIMEOUT);
        let query = StatementQuery { to_height: Some(Height(0)), ..StatementQuery::default() };
        let read = tokio::time::timeout(
            Duration::from_secs(60),
            reader.read_statement(AccountId(1), query),
        );
        read.await.unwrap().unwrap();
        // One confirms the answer of the trusted validator, but it takes two to replace that.
        let call_count = other_calls.load(Ordering::Relaxed);
        assert!(if is_alive { call_count == 1 } else { call_count >= 2 }, "{call_count}");
    }
}

#[tokio::test]
async fn pruned_lane_is_read_from_the_own_validator_while_another_is_silent() {
    let behaviours =
        [Behaviour::Honest, Behaviour::ClaimsPruned, Behaviour::ClaimsPruned, Behaviour::Paused];
    let client = start_ledger_with_link(behaviours).await;
    let result = tokio::time::timeout(Duration::from_secs(10), read_lane(&client)).await;
    assert_eq!(result.expect("the read waits for its timeout").unwrap().page.links.len(), 1);
}

#[tokio::test]
async fn pruned_lane_is_reported_before_the_timeout_while_a_validator_is_silent() {
    let client = start_pruned_ledger(Behaviour::Paused).await;
    let result = tokio::time::timeout(Duration::from_secs(10), read_lane(&client)).await;
    let error = result.expect("the read waits for its timeout").err();
    assert!(matches!(error, Some(ClientError::Pruned(_))), "got {error:?}");
}

#[tokio::test]
async fn lane_that_only_a_paused_validator_keeps_is_read_once_it_resumes() {
    let client = start_pruned_ledger(Behaviour::Honest).await;
    let mut urls = Vec::from_iter(client.endpoints().iter().map(Endpoint::url));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = std::mem::replace(&mut urls[3], format!("http://{}", proxy.local_addr().unwrap()));
    tokio::spawn(async move {
        // The pause ends well before the connection's ping would time out.
        tokio::time::sleep(Duration::from_secs(6)).await;
        while let Ok((mut caller, _)) = proxy.accept().await {
            let mut server = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut server).await });
        }
    });
    let client = Client::new(client.genesis().clone(), &urls).unwrap();
    assert_eq!(read_lane(&client).await.unwrap().page.links.len(), 1);
}

/// The lane has one link, which validators 0 to 2 have pruned.
async fn start_pruned_ledger(last_behaviour: Behaviour) -> Client {
    let mut behaviours = [Behaviour::ClaimsPruned; 4];
    behaviours[3] = last_behaviour;
    start_ledger_with_link(behaviours).await
}

async fn start_ledger_with_link(behaviours: [Behaviour; 4]) -> Client {
    let (_ledger, client, signer) = start_ledger(behaviours).await;
    let (key, operations) = (Some(KeyDigest::compute("test", &0)), vec![Operation::OpenAccount]);
    let call = Call { key, operations, ..Call::default() };
    let expiry_ms = client.compute_expiry_ms(Duration::from_secs(60));
    let request = signer.sign_calls([call], Lane::Keys, Height(0), expiry_ms).unwrap();
    client.submit_request(request, LONG_TIMEOUT).await;
    client
}

async fn read_lane(client: &Client) -> Result<VerifiedPage, ClientError> {
    let reader = LaneReader::new(client, MemberIndex(0), Lane::Keys).with_timeout(LONG_TIMEOUT);
    reader.read_page(LaneStart { after: Height(0), since_ms: 0 }, Duration::ZERO).await
}

#[tokio::test]
async fn validators_that_have_pruned_are_asked_again_only_after_a_backoff() {
    const MAX_CALL_COUNT: usize = 100;
    let (honest, call_count) = (start_pruned_ledger(Behaviour::Honest).await, Arc::default());
    let refuse_call = async |State(call_count): State<Arc<AtomicUsize>>| {
        call_count.fetch_add(1, Ordering::Relaxed);
        let problem = Problem::new(ErrorCode::HistoryPruned, "pruned");
        (StatusCode::GONE, Json(Problem { min_since_ms: Some(1), ..problem }))
    };
    let pruned = Router::new().fallback(refuse_call).with_state(Arc::clone(&call_count));
    let silent = Router::new().fallback(std::future::pending::<()>);
    let urls = serve_routers([silent, pruned.clone(), pruned.clone(), pruned]).await;
    let client = Client::new(honest.genesis().clone(), &urls).unwrap();
    _ = tokio::time::timeout(Duration::from_secs(3), read_lane(&client)).await;
    assert!(call_count.load(Ordering::Relaxed) <= MAX_CALL_COUNT, "{call_count:?} calls");
}

#[tokio::test]
async fn payment_search_below_the_verified_height_fails() {
    let honest = start_pruned_ledger(Behaviour::Honest).await;
    let answer = PaymentMatches { height: Height(1), ..PaymentMatches::default() };
    let router = Router::new().fallback(async move || silverbrook_types::encode(&answer));
    let urls = serve_routers([(); 4].map(|()| router.clone())).await;
    let client = Client::new(honest.genesis().clone(), &urls).unwrap();
    let queries = vec![PaymentQuery::Reference { to: AccountId(1), reference: "A".to_owned() }];
    let search = PaymentSearch { queries, ..PaymentSearch::default() };
    for (verified_height, is_answered) in [(1, true), (2, false)] {
        client.raise_verified_height(Height(verified_height));
        let result = client.find_payments(MemberIndex(0), &search, LONG_TIMEOUT).await;
        assert_eq!(result.is_ok(), is_answered, "{result:?}");
    }
}

/// Returns the URL of each.
async fn serve_routers(routers: [Router; 4]) -> Vec<String> {
    let mut urls = Vec::new();
    for router in routers {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    urls
}
