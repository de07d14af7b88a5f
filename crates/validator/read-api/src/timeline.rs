//! Refuses the reads of a caller that knows a restart which this node lacks. This node's heights may be
//! discarded ones, which no unproved answer would reveal.

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use silverbrook_api::{ErrorCode, TIMELINE_HEADER, paths};
use silverbrook_types::{CommonHeight, EpochHistory, Timeline};

use crate::ApiError;

/// A middleware for [`build_routes`](crate::build_routes).
pub async fn check_timeline(
    State(epochs): State<EpochHistory>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let header = request.headers().get(TIMELINE_HEADER);
    let expected = header.and_then(|value| value.to_str().ok()?.parse::<Timeline>().ok());
    // The caller compares the chains, to learn which of the two restarts is in force.
    if let Some(expected) = expected.filter(|_| request.uri().path() != paths::EPOCHS)
        && let CommonHeight::Through(height) = epochs.get_timeline().find_common_height(&expected)
    {
        let detail =
            format!("this node lacks the caller's restart after height {height}; ask another");
        return Err(ApiError::new_retryable(ErrorCode::NotReady, &detail));
    }
    Ok(next.run(request).await)
}
