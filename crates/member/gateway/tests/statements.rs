//! A CSV statement whose pages come from two histories.

use axum::body::to_bytes;
use axum::http::Version;
use serde_json::json;
use silverbrook_api::server::respond_with_statement;
use silverbrook_api::{StatementFormat, StatementQuery};
use silverbrook_mock_ledger::{Behaviour, start_ledger};
use silverbrook_types::{Digest, Height, Timeline};

/// Whether a download of two pages through height 8 completes, if the ledger is restarted after
/// `restart_height` between them. Both histories have equal balances.
async fn is_download_complete(restart_height: u64, limit: Option<usize>) -> bool {
    let (_ledger, client, _) = start_ledger([Behaviour::Honest; 4]).await;
    let read_page = move |query: StatementQuery| async move {
        let timeline =
            Timeline::default().append_restart(Digest::default(), Height(restart_height));
        query.cursor.map_or(Ok(()), |cursor| cursor.check_timeline(timeline, query.to_height))?;
        let page = json!({
            "account": 0, "owner": 0, "from_height": 1, "to_height": 8, "entries": [],
            "opening_balance": "9", "closing_balance": "5",
            "next_cursor": query.cursor.is_none().then_some("4-0"),
        });
        Ok(serde_json::from_value(page).unwrap())
    };
    let query = StatementQuery { format: StatementFormat::Csv, limit, ..StatementQuery::default() };
    let epochs = client.epochs().clone();
    match respond_with_statement(Version::HTTP_11, query, None, epochs, read_page).await {
        Ok(response) => to_bytes(response.into_body(), usize::MAX).await.is_ok(),
        Err(_) => false,
    }
}

#[tokio::test]
async fn csv_statement_fails_if_a_later_page_is_of_another_timeline() {
    for limit in [None, Some(10)] {
        for (restart_height, expected) in [(8, true), (7, false), (2, false)] {
            assert_eq!(
                is_download_complete(restart_height, limit).await,
                expected,
                "{restart_height}"
            );
        }
    }
}
