//! The heights of a period, from a mock ledger that advances after each read.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use silverbrook_api::paths;
use silverbrook_client::{Client, HistoryReader, LedgerPoint, Period, get_unix_time_ms};
use silverbrook_mock_ledger::{Behaviour, start_ledger};
use silverbrook_types::{Epoch, Height, ValidatorIndex};
use tokio::net::TcpListener;

/// With a slow clock, any later height may be past the end.
#[tokio::test]
async fn open_period_ends_at_the_height_that_was_compared_with_its_end() {
    let (ledger, honest, _) = start_ledger([Behaviour::Honest; 4]).await;
    let path = paths::format_epochs(Epoch(0));
    let epochs = honest.endpoints()[0].get_bytes(&path, 1 << 20).await.unwrap();
    let (shared, endpoint) = (Arc::clone(&ledger), honest.endpoints()[0].clone());
    let serve_next_certificate = async move || {
        shared.advance_time_past(u64::MAX);
        endpoint.get_bytes(paths::CERTIFICATE, 1 << 20).await.unwrap()
    };
    let router = Router::new()
        .route(paths::EPOCHS, get(epochs))
        .route(paths::CERTIFICATE, get(serve_next_certificate));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("http://{}", listener.local_addr().unwrap()); 4];
    tokio::spawn(axum::serve(listener, router).into_future());
    let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
    let client = client.pin_validator(ValidatorIndex(0)).unwrap();
    let reader = HistoryReader::new(&client, None, Duration::from_secs(60));
    let period = Period { last: LedgerPoint::Time(get_unix_time_ms() + 3_600_000), ..Period::ALL };
    let heights = reader.find_heights(period).await.unwrap();
    assert_eq!((heights.last, heights.is_final), (Height(1), false));
}
