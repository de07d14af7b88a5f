//! Glue for axum servers: responses, extractors and fallbacks that fail with a [`Problem`].

mod statement;

use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};

pub use self::statement::respond_with_statement;
use crate::{ErrorCode, PROBLEM_CONTENT_TYPE, Problem};

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub struct Query<T>(pub T);

/// Describes the error response of an operation in an OpenAPI document.
#[derive(utoipa::IntoResponses)]
#[response(status = "default", description = "An error", content_type = "application/problem+json")]
pub struct ProblemResponse(pub Problem);

/// Answers an unknown path or a wrong method with a problem. Call it after adding all routes.
pub fn add_fallbacks<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    router
        .fallback(async || Problem::new(ErrorCode::NotFound, "no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            Problem::new(ErrorCode::MethodNotAllowed, "wrong method; see /openapi.json")
        })
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let delay = self.retry_after_ms.map(|delay_ms| HeaderValue::from(delay_ms.div_ceil(1000)));
        let retry_after = delay.map(|seconds| [(header::RETRY_AFTER, seconds)]);
        let content_type = [(header::CONTENT_TYPE, PROBLEM_CONTENT_TYPE)];
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, content_type, retry_after, challenge, Json(self)).into_response()
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new(ErrorCode::Malformed, rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(ErrorCode::Malformed, rejection.body_text())
    }
}
