//! The client behind a firewall that forgets its connections.

use std::time::Duration;

use silverbrook_api::paths;
use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::Honest;
use silverbrook_mock_ledger::{MockLedger, create_transfer, start_ledger};
use silverbrook_types::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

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
