//! The transfers of all members, by cursor.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{Cursor, DEFAULT_PAGE_ENTRIES, ErrorCode, PageCursor, TransferRecord, paths};
use silverbrook_read_api::{ApiError, ReadApi, compute_deadline};
use silverbrook_types::Height;

const MAX_PAGE_ENTRIES: usize = 10_000;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransfersQuery {
    /// The `next_cursor` of the previous page, or a position such as `120-0`. Default: genesis.
    #[param(value_type = Option<String>)]
    cursor: Option<PageCursor>,
    /// The list ends at this height. Default: the latest.
    #[param(value_type = Option<u64>)]
    to_height: Option<Height>,
    /// Entries in the page. Default 100, at most 10,000.
    limit: Option<usize>,
    /// How long to wait for `to_height`, or else for the cursor's height. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct TransfersPage {
    /// In ledger order, rejected transfers included. A page may be short or empty before the end.
    entries: Vec<TransferRecord>,
    #[schema(value_type = String)]
    next_cursor: PageCursor,
    /// The mirror's height when it read the page, or else `to_height`.
    #[schema(value_type = u64)]
    height: Height,
    /// Whether `next_cursor` is past `height`. Without `to_height`, the mirror is then also ready.
    is_caught_up: bool,
}

/// Read the transfers of all members from a cursor
///
/// Passing each `next_cursor` to the next call yields every transfer once. A call that has caught up
/// waits for the next height. A mirror that is not ready still serves the heights that it has.
#[utoipa::path(get, path = paths::ALL_TRANSFERS, tag = "history", params(TransfersQuery),
    responses(ProblemResponse, (status = 200, description = "The page", body = TransfersPage)))]
pub(crate) async fn list_transfers(
    State(api): State<Arc<ReadApi>>,
    Query(query): Query<TransfersQuery>,
) -> Result<Response, ApiError> {
    let timeline = api.get_handles().epochs.get_timeline();
    query.cursor.map_or(Ok(()), |it| it.check_timeline(timeline, None)).map_err(ApiError)?;
    let start =
        query.cursor.unwrap_or_default().position.max(Cursor { height: Height(1), index: 0 });
    let awaited_height = query.to_height.unwrap_or(start.height);
    let is_reached =
        api.wait_for_finalized(awaited_height, compute_deadline(query.wait_ms)).await?;
    let read = api.run_bulk(move |handles, _| {
        let finalized = handles.storage.get_finalized_height();
        if !is_reached && query.to_height.is_some() {
            let detail = format!("the mirror is at height {finalized}, below {awaited_height}");
            return Err(ApiError::new_retryable(ErrorCode::HeightNotReached, detail));
        }
        // No page has such a cursor, so it is another ledger's, and would skip transfers.
        if start.height > finalized.next() {
            let detail = format!("the mirror is at height {finalized}, below the cursor {start}");
            return Err(ApiError::new_retryable(ErrorCode::HeightNotReached, detail));
        }
        let height = query.to_height.unwrap_or(finalized);
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        let (records, next) = handles.storage.read_transfers(start, height, limit)?;
        let is_current = query.to_height.is_some() || handles.source.get_ready_height().is_ok();
        let page = TransfersPage {
            entries: records.iter().map(|record| record.describe_transfer()).collect(),
            next_cursor: next.on_timeline(timeline),
            height,
            is_caught_up: next.height > height && is_current,
        };
        Ok(Json(page).into_response())
    });
    read.await
}
