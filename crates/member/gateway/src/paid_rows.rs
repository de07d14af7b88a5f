//! Finds the rows of a file that the member has already paid, by searching its feed by reference.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silverbrook_api::{Cursor, ErrorCode, FeedQuery, Problem, TransferFields};
use silverbrook_client::ClientError;
use silverbrook_runs::{PaymentFile, PaymentRow};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{Height, Outcome, Transfer};
use tokio::time::timeout;

use crate::RETRY_AFTER_MS;
use crate::reads::describe_client_error;
use crate::state::GatewayState;

/// For all runs together. It is below a validator's default `max_history_reads`.
pub const MAX_CONCURRENT_SEARCHES: usize = 8;
/// For all searches of one file.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// A row's line number, and the height of an applied transfer that equals the row.
type PaidRow = (usize, Height);

struct FileSearch<'a> {
    gateway: &'a GatewayState,
    /// Rises when a search finds that the earlier heights are pruned.
    first_height: AtomicU64,
    last_height: Height,
}

/// The rows with the accounts, amount and reference of an applied transfer in the retained history,
/// in file order. Each has the height of the latest such transfer.
pub async fn find_paid_rows(
    gateway: &GatewayState,
    file: &PaymentFile,
) -> Result<Vec<PaidRow>, Problem> {
    let height = gateway.history.read_height().await.map_err(describe_client_error)?;
    let last_height = height.max(gateway.submitter.get_status().height);
    let search = FileSearch { gateway, first_height: AtomicU64::new(1), last_height };
    let groups = file.rows().iter().into_group_map_by(|row| &row.reference);
    let searches = groups.values().map(|rows| search.search_reference(rows)).collect_vec();
    let results = stream::iter(searches).buffer_unordered(MAX_CONCURRENT_SEARCHES).try_concat();
    let result = timeout(SEARCH_TIMEOUT, results).await.map_err(|_| {
        let detail = format!(
            "the search for earlier payments of these references did not finish within \
             {SEARCH_TIMEOUT:?}; this call changed nothing"
        );
        Problem::new(ErrorCode::NotReady, detail).with_retry_after(RETRY_AFTER_MS)
    })?;
    Ok(result.map_err(describe_client_error)?.into_iter().sorted().collect())
}

impl FileSearch<'_> {
    /// `rows` is not empty, and its rows have one reference.
    async fn search_reference(&self, rows: &[&PaymentRow]) -> Result<Vec<PaidRow>, ClientError> {
        let Self { gateway, last_height, .. } = *self;
        let get_key = |row: &PaymentRow| {
            let Transfer { from, to, amount, .. } = row.transfer;
            (from, to, amount)
        };
        let mut paid_heights: HashMap<_, _> = rows.iter().map(|row| (get_key(row), None)).collect();
        let mut cursor =
            Cursor { height: Height(self.first_height.load(Ordering::Relaxed)), index: 0 };
        while cursor.height <= last_height {
            let _permit = gateway.search_permits.acquire().await.expect("it is never closed");
            let query = FeedQuery {
                cursor: Some(cursor),
                to_height: Some(last_height),
                reference: Some(rows[0].reference.clone()),
                limit: Some(MAX_PAGE_ENTRIES),
                wait_ms: None,
            };
            let page = match gateway.history.read_feed(gateway.member, &query).await {
                Err(ClientError::Pruned(Problem { first_height: Some(height), .. }))
                    if height > cursor.height =>
                {
                    self.first_height.fetch_max(height.0, Ordering::Relaxed);
                    cursor = Cursor { height, index: 0 };
                    continue;
                }
                result => result?,
            };
            for entry in page.entries {
                let TransferFields { from, to, amount, .. } = entry.record.transfer;
                if entry.is_outgoing
                    && entry.record.status == Outcome::Applied.as_str()
                    && let Some(paid_height) = paid_heights.get_mut(&(from, to, amount))
                {
                    *paid_height = Some(entry.record.height);
                }
            }
            cursor = page.next_cursor;
        }
        let paid =
            rows.iter().filter_map(|row| Some((row.line_number, paid_heights[&get_key(row)]?)));
        Ok(paid.collect())
    }
}
