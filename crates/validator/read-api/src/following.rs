//! The routes by which a mirror follows the ledger.

use axum::body::Bytes;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ReadQuery, WaitQuery, paths};
use silverbrook_sync::{Request, answer_request};
use silverbrook_types::FinalityCertificate;

use crate::ApiState;
use crate::history::read_certificate;
use crate::limits::compute_deadline;
use crate::response::{ApiError, Binary, Borsh, decode_body};

/// Read the certificate of the last finalized height
///
/// Unlike `/v1/certificate`, it does not wait for the balances. If `min_height` is not finalized
/// within the wait, it returns a lower height.
#[utoipa::path(get, path = paths::FINALIZED, tag = "ledger", params(ReadQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `FinalityCertificate`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_finalized(
    State(api): ApiState,
    Query(query): Query<ReadQuery>,
) -> Result<Borsh<FinalityCertificate>, ApiError> {
    api.get_ready_height()?;
    api.wait_for_finalized(query.min_height, compute_deadline(query.wait_ms)).await?;
    let read = api.run_bulk(|handles, _| {
        let height = handles.finalized_head.borrow().height;
        read_certificate(handles, height)
    });
    read.await.map(Borsh)
}

/// Read certified batches or snapshots, as a validator does from its peers
///
/// The body is a Borsh `Request` of state sync. A request for batches waits for its first height.
#[utoipa::path(post, path = paths::SYNC, tag = "ledger", params(WaitQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Response` of state sync",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn answer_sync_request(
    State(api): ApiState,
    Query(query): Query<WaitQuery>,
    body: Bytes,
) -> Result<Response, ApiError> {
    let request: Request = decode_body(body, "Request")?;
    if let Request::Batches { first_height, .. } = request {
        api.wait_for_finalized(first_height, compute_deadline(query.wait_ms)).await?;
    }
    let read = api.run_bulk(move |handles, _| {
        Ok(Borsh(answer_request(&handles.storage, &handles.epochs, request)).into_response())
    });
    read.await
}
