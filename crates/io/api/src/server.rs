//! Glue for axum servers: responses, extractors and fallbacks that fail with a [`Problem`].

use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use silverbrook_types::format_cell;

use crate::{
    ErrorCode, PROBLEM_CONTENT_TYPE, Problem, StatementEntry, StatementFormat, StatementPage,
    TransferFields,
};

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

/// In CSV, the fields of the page that are not rows travel in headers.
pub fn format_statement(
    page: &StatementPage,
    format: StatementFormat,
) -> Result<Response, Problem> {
    if format == StatementFormat::Json {
        return Ok(Json(page).into_response());
    }
    let body =
        format_rows(&page.entries).map_err(|error| Problem::new(ErrorCode::Internal, error))?;
    let headers = [
        (header::CONTENT_TYPE.as_str(), "text/csv".to_string()),
        ("to-height", page.to_height.to_string()),
        ("opening-balance", page.opening_balance.to_string()),
        ("closing-balance", page.closing_balance.to_string()),
    ];
    let next_cursor = page.next_cursor.map(|cursor| [("next-cursor", cursor.to_string())]);
    Ok((headers, next_cursor, body).into_response())
}

fn format_rows(entries: &[StatementEntry]) -> Result<Vec<u8>, csv::Error> {
    let header = "height,index,timestamp_ms,request_id,from,to,amount,reference,balance\n";
    let mut writer = csv::Writer::from_writer(Vec::from(header));
    for StatementEntry { record, balance, .. } in entries {
        let position = (record.height, record.index, record.timestamp_ms, record.request_id);
        let TransferFields { from, to, amount, reference, .. } = &record.transfer;
        writer.serialize((position, from, to, amount, format_cell(reference), balance))?;
    }
    Ok(writer.into_inner().map_err(|error| error.into_error())?)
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
