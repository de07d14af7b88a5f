//! The client behind a firewall that forgets its connections, and on a slow uplink.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use silverbrook_api::paths;
use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::Honest;
use silverbrook_mock_ledger::{MockLedger, create_transfer, start_ledger};
use silverbrook_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A ping closes a silent connection only after this long.
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a client whose connections pass proxies. After each change of `resets`, the existing ones
/// stay open and forward nothing.
async fn connect_through_firewall(ledger: &MockLedger, resets: &watch::Sender<()>) -> Client {
    let mut urls = Vec::new();
    for endpoint in ledger.create_client().endpoints().iter().take(4) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let (target, resets) = (endpoint.url().replace("http://", ""), resets.clone());
        tokio::spawn(async move {
            while let Ok((mut inbound, _)) = listener.accept().await {
                let mut outbound = TcpStream::connect(&target).await.unwrap();
                let mut reset = resets.subscribe();
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = reset.changed() => std::future::pending().await,
                        _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => {}
                    }
                });
            }
        });
    }
    let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
    client.prefer_validator(ValidatorIndex(0)).unwrap()
}

#[tokio::test]
async fn submission_continues_on_a_new_connection_before_a_ping_times_out() {
    let ((ledger, ..), resets) = (start_ledger([Honest; 4]).await, watch::Sender::new(()));
    let client = connect_through_firewall(&ledger, &resets).await;
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    for endpoint in client.endpoints().iter().take(4) {
        endpoint.get_bytes(paths::HEALTH, 100).await.unwrap();
    }
    resets.send_replace(());
    let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
    let completion = client.submit_request(request, PING_TIMEOUT).await;
    assert!(matches!(completion, Completion::Saved(_)), "{completion:?}");
    assert_eq!(ledger.records.lock().executed.len(), 1);
}

/// Returns a client whose uploads to the validators in `throttled` share `bytes_per_second`.
async fn connect_through_uplink(
    ledger: &MockLedger,
    throttled: Range<usize>,
    bytes_per_second: u32,
) -> Client {
    let (mut urls, free_at) = (Vec::new(), Arc::new(Mutex::new(Instant::now())));
    for (index, endpoint) in ledger.create_client().endpoints().iter().take(4).enumerate() {
        if !throttled.contains(&index) {
            urls.push(endpoint.url());
            continue;
        }
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(16 << 10).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        urls.push(format!("http://{}", socket.local_addr().unwrap()));
        let (listener, free_at) = (socket.listen(16).unwrap(), free_at.clone());
        let target = endpoint.url().replace("http://", "");
        tokio::spawn(async move {
            while let Ok((inbound, _)) = listener.accept().await {
                let (mut from_client, mut to_client) = inbound.into_split();
                let outbound = TcpStream::connect(&target).await.unwrap();
                let (mut from_validator, mut to_validator) = outbound.into_split();
                tokio::spawn(async move { copy(&mut from_validator, &mut to_client).await });
                let (free_at, mut packet) = (free_at.clone(), [0; 4096]);
                tokio::spawn(async move {
                    while let Ok(length @ 1..) = from_client.read(&mut packet).await {
                        let arrival = {
                            let mut free_at = free_at.lock();
                            *free_at = Instant::now().max(*free_at)
                                + Duration::from_secs(length as u64) / bytes_per_second;
                            *free_at
                        };
                        sleep_until(arrival).await;
                        _ = to_validator.write_all(&packet[..length]).await;
                    }
                });
            }
        });
    }
    Client::new(ledger.genesis.clone(), &urls).unwrap()
}

/// Sends full requests of about 30 kB through a batcher, and checks that each is saved.
async fn submit_full_requests(client: &Client, request_count: usize, expiry: Duration) {
    let signer = RequestSigner::new(client, TransferKey::from_seed(&[0; 32])).unwrap();
    let config = BatcherConfig { expiry, ..BatcherConfig::default() };
    let batcher = Batcher::new(client, signer, config).unwrap();
    let submit = |_| batcher.submit_operations(vec![create_transfer(1, false); 1024]);
    for completion in join_all((0..request_count).map(submit)).await {
        assert!(matches!(completion, Ok(Completion::Saved(_))), "a request is not saved");
    }
}

#[tokio::test]
async fn backlog_on_an_uplink_of_two_megabits_neither_expires_nor_is_copied() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let client = connect_through_uplink(&ledger, 0..4, 250_000).await;
    // The link needs over 10 s.
    submit_full_requests(&client, 100, Duration::from_secs(6)).await;
    let submission_count = ledger.records.lock().submissions.len();
    assert!(submission_count <= 120, "{submission_count} submissions");
}

#[tokio::test]
async fn validator_that_reads_requests_slowly_is_left() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let client = connect_through_uplink(&ledger, 0..1, 30_000).await;
    submit_full_requests(&client, 100, DEFAULT_EXPIRY).await;
    let own_count = ledger.count_submissions(0);
    assert!(own_count < 50, "{own_count} requests waited for the slow validator");
}
