//! A CSV statement whose pages come from two histories.

use axum::body::to_bytes;
use axum::http::Version;
use serde_json::json;
use silverbrook_api::server::respond_with_statement;
use silverbrook_api::{StatementFormat, StatementQuery};
use silverbrook_mock_ledger::{Behaviour, start_ledger};

/// Whether a download of two pages completes, if the first has the opening and closing balances 9 and 5.
async fn is_download_complete(later_balances: [&'static str; 2], limit: Option<usize>) -> bool {
    let (_ledger, client, _) = start_ledger([Behaviour::Honest; 4]).await;
    let read_page = move |query: StatementQuery| async move {
        let [opening, closing] = query.cursor.map_or(["9", "5"], |_| later_balances);
        let page = json!({
            "account": 0, "owner": 0, "from_height": 1, "to_height": 8, "entries": [],
            "opening_balance": opening, "closing_balance": closing,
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
async fn csv_statement_fails_if_a_later_page_has_other_balances() {
    for limit in [None, Some(10)] {
        for (balances, expected) in [(["9", "5"], true), (["9", "7"], false), (["8", "5"], false)] {
            assert_eq!(is_download_complete(balances, limit).await, expected, "{balances:?}");
        }
    }
}
