//! Verifiable reads of a member's history: its key lanes, its feed, and the receipt of one call.
//! Also the search of its payments.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{
    Certified, Cursor, ErrorCode, LaneQuery, MAX_PAYMENT_QUERIES, PaymentMatches, PaymentSearch,
    WaitQuery, paths,
};
use silverbrook_storage::{self as storage, Storage};
use silverbrook_types::{CallReceipt, Height, KeyPage, Lane, LanePage, LaneStart, MemberIndex};
use tokio::sync::broadcast::Receiver;
use tokio::time::{Instant, timeout_at};

use crate::history::read_certificate;
use crate::limits::compute_deadline;
use crate::response::{ApiError, Binary, Borsh, decode_body};
use crate::{ApiState, Handles, ReadApi};
use silverbrook_runtime::finalized::{FinalizedEvent, FinalizedHead};

/// While the ledger advances, a wait for a link ends after this long. The caller's `checked_height`
/// then stays within the key window.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

type PageResult<T> = storage::Result<storage::CertifiedPage<T>>;

/// Read the history of a member's idempotency keys, with a proof
///
/// For the next page, pass the certificate's height as `after`. A call that has caught up waits for
/// the next link, and for at most a second while the ledger advances.
#[utoipa::path(get, path = paths::LANE, tag = "history",
    params(("member" = u16, Path), ("lane" = String, Path, description = "`keys` or `rows`"),
        LaneQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<KeyPage>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_key_page(
    State(api): ApiState,
    Path((member, lane)): Path<(MemberIndex, Lane)>,
    Query(query): Query<LaneQuery>,
) -> Result<Borsh<Certified<KeyPage>>, ApiError> {
    let deadline = compute_deadline(query.wait_ms);
    api.check_member(member)?;
    let read_page = move |storage: &Storage, query| storage.read_key_page(query, lane);
    api.require_page_heights(member, query, deadline, read_page).await?;
    let events = api.handles.finalized_events.subscribe();
    let page = api.read_lane_page(member, query, read_page).await?;
    if !page.value.links.is_empty() || Instant::now() >= deadline {
        return Ok(Borsh(page));
    }
    let _permit = api.limits.waiting_reads.try_acquire()?;
    let has_advanced = page.certificate.statement.height > query.after;
    let wait = timeout_at(deadline, wait_for_link(events, (member, lane), has_advanced));
    api.handles.supervisor.run_until_stop(wait).await;
    api.read_lane_page(member, query, read_page).await.map(Borsh)
}

/// Read a member's outgoing and incoming transfers, with a proof
///
/// For the next page, pass the certificate's height as `after`. A call that has caught up waits for
/// the next height.
#[utoipa::path(get, path = paths::FEED_PROOF, tag = "history",
    params(("member" = u16, Path), LaneQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<TransferPage>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_transfer_page(
    State(api): ApiState,
    Path(member): Path<MemberIndex>,
    Query(query): Query<LaneQuery>,
) -> Result<Response, ApiError> {
    let deadline = compute_deadline(query.wait_ms);
    api.check_member(member)?;
    api.require_page_heights(member, query, deadline, Storage::read_transfer_page).await?;
    api.wait_for_finalized(query.after.next(), deadline).await?;
    let read = api.run_bulk(move |handles, _| {
        let page = build_lane_page(handles, member, query, Storage::read_transfer_page)?;
        Ok(Borsh(page).into_response())
    });
    read.await
}

/// Search a member's payments by payee and reference, or by payee and amount
///
/// The body is a Borsh `PaymentSearch`. Only the member's own validator answers, and without a proof.
#[utoipa::path(post, path = paths::PAYMENT_SEARCH, tag = "history",
    params(("member" = u16, Path), WaitQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "Borsh `PaymentMatches`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn search_payments(
    State(api): ApiState,
    Path(member): Path<MemberIndex>,
    Query(query): Query<WaitQuery>,
    body: Bytes,
) -> Result<Borsh<PaymentMatches>, ApiError> {
    api.check_member(member)?;
    let search: PaymentSearch = decode_body(body, "PaymentSearch")?;
    let query_count = search.queries.len();
    if query_count > MAX_PAYMENT_QUERIES {
        let detail = format!("got {query_count} queries, expected at most {MAX_PAYMENT_QUERIES}");
        return Err(ApiError::new(ErrorCode::Malformed, detail));
    }
    api.require_finalized(search.min_height, compute_deadline(query.wait_ms)).await?;
    let read = api.run_blocking(move |handles| {
        // The heights before the member's admission have no payment, and may be pruned.
        let admission_height =
            storage::find_first_member_height(&handles.epochs, member).previous();
        let search = PaymentSearch { after: search.after.max(admission_height), ..search };
        Ok(handles.storage.find_payments(member, &search)?)
    });
    read.await.map(Borsh)
}

/// Read the receipt of one call
///
/// It shows no other call of the request.
#[utoipa::path(get, path = paths::CALL_RECEIPT, tag = "requests",
    params(("member" = u16, Path),
        ("position" = String, Path, description = "`height-index` of any operation of the call"),
        WaitQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<CallReceipt>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_call_receipt(
    State(api): ApiState,
    Path((member, position)): Path<(MemberIndex, Cursor)>,
    Query(query): Query<WaitQuery>,
) -> Result<Borsh<Certified<CallReceipt>>, ApiError> {
    api.check_member(member)?;
    api.require_finalized(position.height, compute_deadline(query.wait_ms)).await?;
    let read = api.run_blocking(move |handles| {
        let finalized = handles.storage.read_cached_batch(position.height)?;
        let build_receipt = || {
            let (request_index, call_index) = finalized.find_call(member, position.index)?;
            let Certified { certificate, value } =
                handles.receipts.build_receipt(&finalized, request_index)?;
            let request = &finalized.batch.requests[request_index].request;
            Some(Certified { certificate, value: value.extract_call_receipt(request, call_index)? })
        };
        let detail = format!("member {member} has no call at position {position}");
        build_receipt().ok_or_else(|| ApiError::new(ErrorCode::UnknownRequest, detail))
    });
    read.await.map(Borsh)
}

impl ReadApi {
    /// Fails unless the validator is ready, and has finalized `min_height` by `deadline`.
    pub(crate) async fn require_finalized(
        &self,
        min_height: Height,
        deadline: Instant,
    ) -> Result<(), ApiError> {
        let min_height = min_height.max(self.get_ready_height()?);
        if self.wait_for_finalized(min_height, deadline).await? {
            return Ok(());
        }
        let height = self.handles.finalized_head.borrow().height;
        let detail = format!("the validator has finalized height {height}, below {min_height}");
        Err(ApiError::new_retryable(ErrorCode::HeightNotReached, detail))
    }

    /// Returns whether `height` is finalized by `deadline`.
    pub async fn wait_for_finalized(
        &self,
        height: Height,
        deadline: Instant,
    ) -> Result<bool, ApiError> {
        let min_head = FinalizedHead { height, timestamp_ms: 0 };
        self.wait_for_height(&self.handles.finalized_head, min_head, deadline).await
    }

    /// Waits for the heights of `query`, unless its start is pruned. A validator that is cut off would
    /// otherwise keep its client waiting for a page that it can never serve.
    async fn require_page_heights<T: Send + 'static>(
        &self,
        member: MemberIndex,
        query: LaneQuery,
        deadline: Instant,
        read_page: impl FnOnce(&Storage, storage::LaneQuery) -> PageResult<T> + Send + 'static,
    ) -> Result<(), ApiError> {
        let storage = &self.handles.storage;
        self.get_ready_height()?;
        if query.min_height > storage.get_finalized_height()
            && storage.find_pruned_end() > Some(query.after)
            && let Err(error) =
                self.read_lane_page(member, LaneQuery { limit: Some(1), ..query }, read_page).await
            && error.0.code == ErrorCode::HistoryPruned
        {
            return Err(error);
        }
        self.require_finalized(query.after.max(query.min_height), deadline).await
    }

    async fn read_lane_page<T: Send + 'static>(
        &self,
        member: MemberIndex,
        query: LaneQuery,
        read_page: impl FnOnce(&Storage, storage::LaneQuery) -> PageResult<T> + Send + 'static,
    ) -> Result<Certified<LanePage<T>>, ApiError> {
        self.run_lane_read(move |handles| build_lane_page(handles, member, query, read_page)).await
    }
}

fn build_lane_page<T>(
    handles: &Handles,
    member: MemberIndex,
    query: LaneQuery,
    read_page: impl FnOnce(&Storage, storage::LaneQuery) -> PageResult<T>,
) -> Result<Certified<LanePage<T>>, ApiError> {
    let query = storage::LaneQuery {
        member,
        start: LaneStart { after: query.after, since_ms: query.since_ms },
        last_height: handles.storage.get_finalized_height(),
        entry_limit: query.limit.unwrap_or(usize::MAX),
    };
    let (value, certificate) = read_page(&handles.storage, query)?;
    let certificate = certificate.map_or_else(|| read_certificate(handles, Height(0)), Ok)?;
    Ok(Certified { certificate, value })
}

/// Returns once `lane` may have a new link, or the ledger has advanced and a refresh is due.
async fn wait_for_link(
    mut events: Receiver<FinalizedEvent>,
    lane: (MemberIndex, Lane),
    mut has_advanced: bool,
) {
    let refresh_at = Instant::now() + REFRESH_INTERVAL;
    loop {
        let event = tokio::select! {
            event = events.recv() => event,
            () = tokio::time::sleep_until(refresh_at), if has_advanced => return,
        };
        let Ok(FinalizedEvent::Batch { batch: finalized, .. }) = event else { return };
        let batch = &finalized.batch;
        if batch
            .requests
            .iter()
            .flat_map(|it| batch.iterate_lanes(&it.request))
            .any(|it| it == lane)
        {
            return;
        }
        has_advanced = true;
    }
}
