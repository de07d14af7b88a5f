//! Status, metrics, health and the status page.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{Activity, EmptyQuery, ErrorCode, NodeStatus, paths};
use silverbrook_read_api::ApiError;

use super::{Api, ApiState, build_openapi_document};
use crate::metrics::METRICS_CONTENT_TYPE;
use crate::status::build_status;
use crate::status_metrics::StatusMetrics;

/// The status page loads nothing from elsewhere, and runs no inline script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
pub(super) const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("../../assets/index.html")),
    ("/status.css", "text/css; charset=utf-8", include_str!("../../assets/status.css")),
    ("/status.js", "text/javascript; charset=utf-8", include_str!("../../assets/status.js")),
    ("/charts.js", "text/javascript; charset=utf-8", include_str!("../../assets/charts.js")),
    ("/account.js", "text/javascript; charset=utf-8", include_str!("../../assets/account.js")),
    ("/common.js", "text/javascript; charset=utf-8", include_str!("../../assets/common.js")),
];

pub(super) fn build_asset_routes() -> Router<Arc<Api>> {
    let document = Bytes::from(serde_json::json!(build_openapi_document()).to_string());
    let assets = ASSETS.map(|(path, content_type, text)| (path, content_type, Bytes::from(text)));
    let assets = assets.into_iter().chain([(paths::OPENAPI, "application/json", document)]);
    assets.fold(Router::new(), |router, (path, content_type, body)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        ];
        router.route(path, get(move |_: Query<EmptyQuery>| async { (headers, body) }))
    })
}

/// Read the validator's status, with the diagnosis of any stall
#[utoipa::path(get, path = paths::STATUS, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The status", body = NodeStatus)))]
pub(super) async fn get_status(State(api): ApiState, _: Query<EmptyQuery>) -> Json<NodeStatus> {
    Json(build_status(&api.handles.status))
}

/// Read the throughput and latency of the last five minutes
#[utoipa::path(get, path = paths::ACTIVITY, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The samples", body = Activity)))]
pub(super) async fn get_activity(State(api): ApiState, _: Query<EmptyQuery>) -> Json<Activity> {
    let activity = api.handles.health.activity.lock();
    Json(activity.get_activity(api.handles.started_at.elapsed().as_millis() as u64))
}

/// Read the Prometheus metrics
#[utoipa::path(get, path = paths::METRICS, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let metrics = &api.handles.metrics;
    metrics.connections.set(api.server.get_usage().connection_count as i64);
    metrics.waiters.set(api.limits.waiters.count_in_use() as i64);
    let (status, network) = (build_status(&api.handles.status), api.handles.network.get_counters());
    let text = metrics.encode(StatusMetrics { status, network }).map_err(ApiError::new_internal)?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

/// Check that the process is running
#[utoipa::path(get, path = paths::HEALTH, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "Running", body = String)))]
pub(super) async fn get_health(_: Query<EmptyQuery>) -> &'static str {
    "ok\n"
}

/// Check that the validator has caught up, has a quorum and has no other critical problem
#[utoipa::path(get, path = paths::READY, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "Ready", body = String)))]
pub(super) async fn get_readiness(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> Result<&'static str, ApiError> {
    match build_status(&api.handles.status).find_critical_problem() {
        Some(cause) => Err(ApiError::new_retryable(ErrorCode::NotReady, cause)),
        None => Ok("ready\n"),
    }
}
