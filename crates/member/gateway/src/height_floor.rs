//! Keeps a caller's heights from decreasing, across gateways and restarts.
//!
//! Each response names a height, and each read accepts one as `min_height`. A read of the latest
//! state without it waits for the submitter's barrier.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use silverbrook_api::{ErrorCode, HEIGHT_HEADER, Problem, convert_wait};
use silverbrook_types::Height;
use utoipa::IntoParams;
use utoipa::openapi::header::HeaderBuilder;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::RETRY_AFTER_MS;
use crate::reads::{MIN_READ_TIMEOUT, describe_client_error};
use crate::settlement::DRY_RUN_PATH;
use crate::state::Gateway;

const HEIGHT_STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// The parameters that apply to every read. [`apply_min_height`] adds it to the request's extensions.
#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[serde(default)]
pub struct HeightFloor {
    /// The highest `silverbrook-height` that the caller has received, or 0. The read waits until the
    /// gateway has verified that height. Without it, a read of the latest state needs a quorum.
    #[param(value_type = Option<u64>)]
    min_height: Option<Height>,
    #[param(ignore)]
    wait_ms: Option<u64>,
}

impl HeightFloor {
    /// Whether the caller has given a `min_height` that an answer of `height` meets.
    pub fn is_met_by(self, height: Height) -> bool {
        self.min_height.is_some_and(|min_height| min_height <= height)
    }

    /// Unless the caller gave `min_height`, raises the verified height to that of every result that any
    /// gateway has returned. A route calls it before it reads the latest state.
    pub async fn confirm_latest_height(self, gateway: &Gateway) -> Result<(), Problem> {
        if self.min_height.is_some() {
            return Ok(());
        }
        let timeout = convert_wait(self.wait_ms).max(MIN_READ_TIMEOUT);
        gateway.submitter.confirm_height(timeout).await.map(drop).map_err(|error| {
            let detail = format!(
                "the latest height was not confirmed within {timeout:?}: {error}. Give min_height, \
                 which may be 0, to read the newest state that is available"
            );
            Problem::new(ErrorCode::NotReady, detail).with_retry_after(RETRY_AFTER_MS)
        })
    }
}

/// Middleware that delays a read until `min_height` is verified, and removes that parameter.
pub async fn apply_min_height(
    State(gateway): State<Gateway>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if is_read(request.method(), request.uri()) {
        let floor = axum::extract::Query::<HeightFloor>::try_from_uri(request.uri())?.0;
        if let Some(min_height) = floor.min_height {
            let timeout = convert_wait(floor.wait_ms).max(MIN_READ_TIMEOUT);
            let history = gateway.history.clone().with_timeout(timeout);
            let wait = history.require_height(min_height, floor.wait_ms);
            wait.await.map_err(describe_client_error)?;
            *request.uri_mut() = remove_min_height(request.uri())?;
        }
        request.extensions_mut().insert(floor);
    }
    Ok(next.run(request).await)
}

/// Middleware that names the verified height, and delays the response until it is durable, so that no
/// read after a restart is older. A refusal may rest on a height too, but a server error claims nothing.
pub async fn publish_height(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Response {
    let is_read = is_read(request.method(), request.uri());
    let mut response = next.run(request).await;
    let height = gateway.client.get_verified_height();
    let store = gateway.submitter.record_height(height);
    if !response.status().is_server_error()
        && tokio::time::timeout(HEIGHT_STORE_TIMEOUT, store).await.is_err()
    {
        // `not_ready` would claim that a submission changed nothing.
        let code = if is_read { ErrorCode::NotReady } else { ErrorCode::ResultPending };
        let detail = format!(
            "the verified height was not stored within {HEIGHT_STORE_TIMEOUT:?}; check the \
             gateway's disk, and repeat the call"
        );
        response = Problem::new(code, detail).with_retry_after(RETRY_AFTER_MS).into_response();
    }
    response.headers_mut().insert(HEIGHT_HEADER, HeaderValue::from(height.0));
    response
}

/// Adds `min_height` to every read of `document`, and the header to every response.
pub fn describe_heights(document: &mut OpenApi) {
    let header = HeaderBuilder::new()
        .schema(Some(<u64 as utoipa::PartialSchema>::schema()))
        .description(Some("At least the height of the result. Pass the highest as `min_height`."))
        .build();
    for (path, item) in &mut document.paths.paths {
        if let Some(read) = if path == DRY_RUN_PATH { &mut item.post } else { &mut item.get } {
            let parameters = HeightFloor::into_params(|| Some(ParameterIn::Query));
            read.parameters.get_or_insert_default().extend(parameters.into_iter().map(Into::into));
        }
        for operation in item.get.iter_mut().chain(&mut item.post) {
            for response in operation.responses.responses.values_mut() {
                if let RefOr::T(response) = response {
                    response.headers.insert(HEIGHT_HEADER.to_owned(), header.clone().into());
                }
            }
        }
    }
}

pub fn is_read(method: &Method, uri: &Uri) -> bool {
    method.is_safe() || uri.path() == DRY_RUN_PATH
}

/// The other parameters keep their bytes, so that the route validates what the caller sent.
fn remove_min_height(uri: &Uri) -> Result<Uri, Problem> {
    let is_min_height =
        |pair: &str| form_urlencoded::parse(pair.as_bytes()).any(|(name, _)| name == "min_height");
    let pairs = uri.query().unwrap_or_default().split('&').filter(|pair| !is_min_height(pair));
    let uri = format!("{}?{}", uri.path(), Vec::from_iter(pairs).join("&"));
    uri.parse().map_err(|error| Problem::new(ErrorCode::Malformed, error))
}
