//! Paths in the history accumulator. A path lets its holder test guesses of the transfers of its
//! height, so it needs a token, or evidence of that height.

use axum::body::Bytes;
use axum::extract::State;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, HistoryPathQuery, paths};
use silverbrook_audit::{HeightEvidence, encode_path};
use silverbrook_circuit2::history::{InclusionProof, PathError};
use silverbrook_types::Height;

use crate::ApiState;
use crate::history::read_certificate;
use crate::response::{ApiError, Binary, decode_body};

/// Read the path of a height in an audited history
///
/// With the audit bundle of `audited_height`, it shows which state root the proved history has at `height`.
#[utoipa::path(get, path = paths::HISTORY_PATH, tag = "ledger", params(HistoryPathQuery),
    responses(ProblemResponse, (status = 200, description = "The path, for `verify --path`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_history_path(
    State(api): ApiState,
    Query(HistoryPathQuery { height, audited_height }): Query<HistoryPathQuery>,
) -> Result<Vec<u8>, ApiError> {
    api.get_ready_height()?;
    let refuse = |detail: String| ApiError::new(ErrorCode::Malformed, detail);
    if !(Height(1)..=audited_height).contains(&height) {
        return Err(refuse(format!(
            "height is {height}, expected 1 to audited_height, {audited_height}"
        )));
    }
    let read = api.run_bulk(move |handles, _| {
        InclusionProof::create(height, audited_height, |height| {
            let entry = handles.storage.read_batch(height)?.history.as_deref().cloned();
            entry.ok_or_else(|| {
                refuse(format!("circuit 1 proved height {height}, so it has no path"))
            })
        })
    });
    Ok(encode_path(&read.await?))
}

/// Read the path of a height, as the holder of one of its receipts or balance proofs
///
/// The body is a Borsh `HeightEvidence`, which is the credential.
#[utoipa::path(post, path = paths::EVIDENCE_PATH, tag = "ledger", params(HistoryPathQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "The path, for `verify --path`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_evidence_path(
    State(api): ApiState,
    Query(query): Query<HistoryPathQuery>,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let evidence: HeightEvidence = decode_body(body, "HeightEvidence")?;
    api.get_ready_height()?;
    let check = api.run_blocking(move |handles| {
        let header = read_certificate(handles, query.height)?.statement;
        Ok(evidence.matches_header(&header, handles.epochs.genesis()))
    });
    if !check.await? {
        let detail = format!(
            "this validator has no such receipt or state at height {}; send a token, which \
             `verify` does with --profile",
            query.height
        );
        return Err(ApiError::new(ErrorCode::Unauthorized, detail));
    }
    get_history_path(State(api), Query(query)).await
}

impl From<PathError> for ApiError {
    fn from(error: PathError) -> Self {
        Self::new_internal(error)
    }
}
