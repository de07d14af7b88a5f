//! Error responses, and Borsh bodies.

use axum::body::Bytes;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{BORSH_CONTENT_TYPE, ErrorCode, Problem};
use silverbrook_storage::StorageError;
use silverbrook_types::encode;

/// The delay after which to retry a call that found the validator busy or behind.
pub const RETRY_AFTER_MS: u64 = 250;

pub struct ApiError(pub Problem);

pub struct Borsh<T>(pub T);

/// Describes a Borsh body in the OpenAPI document.
#[derive(utoipa::ToSchema)]
#[expect(dead_code, reason = "only its derived description is used")]
#[schema(value_type = String, format = Binary)]
pub struct Binary(Vec<u8>);

/// Takes `body` by value, so that a waiting call does not retain it.
pub fn decode_body<T: BorshDeserialize>(body: Bytes, type_name: &str) -> Result<T, ApiError> {
    borsh::from_slice(&body).map_err(|error| {
        ApiError::new(ErrorCode::Malformed, format!("expected a Borsh {type_name}: {error}"))
    })
}

impl ApiError {
    pub fn new(code: ErrorCode, detail: impl ToString) -> Self {
        Self(Problem::new(code, detail))
    }

    pub fn new_retryable(code: ErrorCode, detail: impl ToString) -> Self {
        Self(Problem::new(code, detail).with_retry_after(RETRY_AFTER_MS))
    }

    pub fn new_not_ready() -> Self {
        let detail =
            "the validator is starting, catching up, cut off or stopping; retry or ask another";
        Self::new_retryable(ErrorCode::NotReady, detail)
    }

    /// Logs `cause`, which may name local paths, and hides it from the client.
    pub fn new_internal(cause: impl std::fmt::Display) -> Self {
        tracing::error!(%cause, "an API call failed");
        Self::new(ErrorCode::Internal, "internal error; the validator's log has the cause")
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.0.into_response()
    }
}

impl<T: BorshSerialize> IntoResponse for Borsh<T> {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, BORSH_CONTENT_TYPE)], encode(&self.0)).into_response()
    }
}

/// A failed read does not stop the node, or a client could keep it in a restart loop.
impl From<StorageError> for ApiError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::NotFinalized { .. } => {
                Self::new_retryable(ErrorCode::HeightNotReached, error)
            }
            StorageError::Pruned { first_height, .. } => {
                let problem = Problem::new(ErrorCode::HistoryPruned, error);
                Self(Problem { first_height: Some(first_height), ..problem })
            }
            StorageError::LanePruned { timestamp_ms, .. } => {
                let problem = Problem::new(ErrorCode::HistoryPruned, error);
                Self(Problem { min_since_ms: Some(timestamp_ms + 1), ..problem })
            }
            StorageError::Missing { .. }
            | StorageError::MissingQuotas { .. }
            | StorageError::Indexing { .. } => {
                Self::new_retryable(ErrorCode::HistoryIncomplete, error)
            }
            StorageError::InvalidQuery(_) => Self::new(ErrorCode::Malformed, error),
            _ => Self::new_internal(error),
        }
    }
}
