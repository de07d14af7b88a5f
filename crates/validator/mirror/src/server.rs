//! The listener, access control and the routes for monitoring. They outlast a restart of the services.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use parking_lot::RwLock;
use prometheus_client::encoding::text;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use silverbrook_api::server::{ProblemResponse, Query, add_fallbacks};
use silverbrook_api::{EmptyQuery, ErrorCode, Problem, paths};
use silverbrook_http_server::{
    Application, CallClass, CertificateLoader, Encryption, Peer, Server, ServerLimits, TlsFiles,
    fit_connection_limit, get_bearer_token, is_addressed_to_loopback,
};
use silverbrook_read_api::{self as read_api, ApiError, ReadApi};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::metrics::METRICS_CONTENT_TYPE;
use tokio::net::TcpListener;
use tower_service::Service;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::progress::{MirrorStatus, Progress};
use crate::{MirrorConfig, transfers};

/// Descriptors for storage, beyond those of the connections.
const RESERVED_DESCRIPTORS: usize = 512;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// They need no token.
const MONITORING_PATHS: [&str; 4] = [paths::HEALTH, paths::READY, paths::STATUS, paths::METRICS];

pub(crate) struct MirrorServer {
    pub address: SocketAddr,
    server: Server,
    /// Its comparison takes constant time.
    token_hash: Option<blake3::Hash>,
    certificate: Option<CertificateLoader>,
    progress: Arc<Progress>,
    /// `None` while the services start.
    read_routes: RwLock<Option<Router>>,
}

type ServerState = State<Arc<MirrorServer>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Silverbrook mirror API",
        description = "The read routes of a validator, from replayed heights."
    ),
    components(schemas(Problem))
)]
struct MirrorDocument;

/// The document that a mirror serves at `/openapi.json`.
pub fn build_openapi_document() -> utoipa::openapi::OpenApi {
    build_monitoring_routes().into_openapi().merge_from(build_read_routes().into_openapi())
}

pub(crate) fn build_read_routes() -> OpenApiRouter<Arc<ReadApi>> {
    read_api::build_routes().routes(routes!(transfers::list_transfers))
}

fn build_monitoring_routes() -> OpenApiRouter<Arc<MirrorServer>> {
    OpenApiRouter::with_openapi(MirrorDocument::openapi())
        .routes(routes!(get_status))
        .routes(routes!(get_metrics))
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
}

impl MirrorServer {
    pub fn bind(
        config: &MirrorConfig,
        progress: Arc<Progress>,
    ) -> Result<(Arc<Self>, TcpListener), NodeError> {
        let address = config.listen;
        if !address.ip().is_loopback() && (config.token.is_none() || config.tls.is_none()) {
            return Err(NodeError::Config(format!(
                "--listen {address} is not loopback, so it needs --token-file, --tls-certificate and --tls-key"
            )));
        }
        let load_certificate = |files: &TlsFiles| {
            CertificateLoader::new(files.clone()).map_err(|error| {
                NodeError::Config(format!("{}: {error}", files.describe_failure()))
            })
        };
        let certificate = config.tls.as_ref().map(load_certificate).transpose()?;
        let describe_error = |reason| NodeError::Listen { address, reason };
        let (defaults, validator_count) = (ServerLimits::default(), progress.count_validators());
        let max_connections =
            fit_connection_limit(defaults.max_connections, RESERVED_DESCRIPTORS + validator_count);
        let limits = ServerLimits {
            max_connections: max_connections.map_err(describe_error)?,
            drain_timeout: DRAIN_TIMEOUT,
            ..defaults
        };
        let listener = silverbrook_tcp::bind_listener(address).map_err(describe_error)?;
        let server = Self {
            address: listener.local_addr().map_err(describe_error)?,
            server: Server::new(limits),
            token_hash: config.token.as_ref().map(|token| blake3::hash(token.as_bytes())),
            certificate,
            progress,
            read_routes: RwLock::default(),
        };
        Ok((Arc::new(server), listener))
    }

    pub fn set_read_routes(&self, routes: Option<Router>) {
        *self.read_routes.write() = routes.map(add_fallbacks);
    }

    pub async fn serve_calls(
        self: Arc<Self>,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) {
        let document = Json(Arc::new(build_openapi_document()));
        let router = Router::from(build_monitoring_routes())
            .route(paths::OPENAPI, get(move |_: Query<EmptyQuery>| async { document }));
        let router = add_fallbacks(router).fallback(forward_read).with_state(self.clone());
        let encryption = (self.certificate.as_ref())
            .map_or(Encryption::None, |it| Encryption::Required(it.identity.clone()));
        let reload_certificate = async {
            loop {
                tokio::time::sleep(CERTIFICATE_CHECK_INTERVAL).await;
                self.certificate.iter().for_each(CertificateLoader::reload_files);
            }
        };
        tokio::select! {
            () = self.server.serve_connections(listener, encryption, self.clone(), router, shutdown) => {}
            () = reload_certificate => {}
        }
    }
}

impl Application for MirrorServer {
    fn admit_call(&self, head: &mut Parts, peer: Peer) -> Result<CallClass, Problem> {
        if MONITORING_PATHS.contains(&head.uri.path()) {
            return Ok(CallClass::Monitoring);
        }
        let refusal = match self.token_hash {
            Some(hash)
                if get_bearer_token(head).is_some_and(|it| blake3::hash(it.as_bytes()) == hash) =>
            {
                None
            }
            Some(_) => Some(
                "send `Authorization: Bearer TOKEN`, with the token of the mirror's --token-file",
            ),
            None if peer.address.is_loopback() && is_addressed_to_loopback(head) => None,
            None => Some("without --token-file, the mirror serves only direct calls to loopback"),
        };
        refusal.map_or(Ok(CallClass::Authenticated), |detail| {
            Err(Problem::new(ErrorCode::Unauthorized, detail))
        })
    }
}

async fn forward_read(State(server): ServerState, request: Request) -> Result<Response, ApiError> {
    let routes = server.read_routes.read().clone();
    let Some(mut routes) = routes else {
        return Err(server
            .progress
            .get_ready_height()
            .err()
            .unwrap_or_else(ApiError::new_not_ready));
    };
    let Ok(response) = routes.call(request).await;
    Ok(response)
}

/// Read the mirror's heights, and why it is not ready
#[utoipa::path(get, path = paths::STATUS, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The status", body = MirrorStatus)))]
async fn get_status(State(server): ServerState, _: Query<EmptyQuery>) -> Json<MirrorStatus> {
    Json(server.progress.build_status())
}

/// Read the Prometheus metrics
#[utoipa::path(get, path = paths::METRICS, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
async fn get_metrics(
    State(server): ServerState,
    _: Query<EmptyQuery>,
) -> Result<Response, ApiError> {
    let (status, metrics) = (server.progress.build_status(), &server.progress.metrics);
    let mut registry = Registry::with_prefix("silverbrook_mirror");
    for (name, help, value) in [
        ("ready", "Whether the mirror has caught up", u64::from(status.is_ready)),
        ("finalized_height", "The last replayed height", status.heights.finalized),
        ("certified_height", "The validators' last height", status.heights.highest_certified),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, counter) in [
        ("finalized_batches", "Batches replayed", &metrics.finalized_batches),
        ("finalized_operations", "Operations replayed", &metrics.finalized_operations),
        (
            "maintenance_failures",
            "Failed storage scans, exports and prunes",
            &metrics.maintenance_failures,
        ),
    ] {
        registry.register(name, help, counter.clone());
    }
    let mut body = String::new();
    text::encode(&mut body, &registry).map_err(ApiError::new_internal)?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], body).into_response())
}

/// Check that the process is running
#[utoipa::path(get, path = paths::HEALTH, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "Running", body = String)))]
async fn get_health(_: Query<EmptyQuery>) -> &'static str {
    "ok\n"
}

/// Check that the mirror is at most 10 s behind the validators
#[utoipa::path(get, path = paths::READY, tag = "operations",
    responses(ProblemResponse, (status = 200, description = "Ready", body = String)))]
async fn get_readiness(
    State(server): ServerState,
    _: Query<EmptyQuery>,
) -> Result<&'static str, ApiError> {
    server.progress.check_ready().map(|()| "ready\n")
}
