//! The listener, access control and the routes for monitoring. They outlast a restart of the services.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::middleware::from_fn;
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
    Application, CallClass, CallerId, CertificateLoader, CredentialCheck, Encryption, Peer, Server,
    ServerLimits, TlsFiles, TokenLoader, fit_connection_limit, get_bearer_token,
    is_addressed_to_loopback,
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
use crate::{MirrorAccess, MirrorConfig, transfers};

/// Descriptors for storage, beyond those of the connections.
const RESERVED_DESCRIPTORS: usize = 512;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// A new token or certificate takes effect within this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct MirrorServer {
    pub address: SocketAddr,
    server: Server,
    /// The comparison of hashes takes constant time. `None` if loopback is trusted.
    token: Option<Arc<TokenLoader<blake3::Hash>>>,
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
    let mut document =
        build_monitoring_routes().into_openapi().merge_from(build_read_routes().into_openapi());
    read_api::describe_access(&mut document);
    document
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
    pub fn check_address(config: &MirrorConfig) -> Result<(), NodeError> {
        let (address, is_open) =
            (config.listen, matches!(config.access, MirrorAccess::TrustedLoopback));
        if !address.ip().is_loopback() && (is_open || config.tls.is_none()) {
            return Err(NodeError::Config(format!(
                "--listen {address} is not loopback, so it needs --tls-certificate and --tls-key, and a token \
                 from --token-file or the data directory"
            )));
        }
        Ok(())
    }

    pub fn bind(
        config: &MirrorConfig,
        progress: Arc<Progress>,
    ) -> Result<(Arc<Self>, TcpListener), NodeError> {
        let address = config.listen;
        let token_path = match &config.access {
            MirrorAccess::TokenFile(path) => Some(path.clone()),
            MirrorAccess::OwnToken => Some(config.directory.prepare_token_file()?),
            MirrorAccess::TrustedLoopback => None,
        };
        let token = token_path.map(|path| TokenLoader::new(path, hash_token).map(Arc::new));
        let token = token.transpose().map_err(|error| NodeError::Config(error.to_string()))?;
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
            token,
            certificate,
            progress,
            read_routes: RwLock::default(),
        };
        Ok((Arc::new(server), listener))
    }

    pub fn set_read_routes(&self, routes: Option<Router>) {
        *self.read_routes.write() = routes
            .map(|routes| add_fallbacks(routes.route_layer(from_fn(read_api::run_as_caller))));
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
        let reload_files = async {
            loop {
                tokio::time::sleep(RELOAD_INTERVAL).await;
                self.token.iter().for_each(|token| token.reload_file());
                self.certificate.iter().for_each(CertificateLoader::reload_files);
            }
        };
        tokio::select! {
            () = self.server.serve_connections(listener, encryption, self.clone(), router, shutdown) => {}
            () = reload_files => {}
        }
    }
}

impl Application for MirrorServer {
    fn admit_call(&self, head: &mut Parts, peer: Peer) -> Result<CallClass, Problem> {
        match (read_api::classify_public_path(head.uri.path()), self.authenticate_call(head, peer))
        {
            (Some(CallClass::Monitoring), _) => Ok(CallClass::Monitoring),
            (_, Ok(())) => Ok(CallClass::Authenticated),
            (class, Err(problem)) => {
                head.extensions.insert(CallerId::Anonymous);
                class.ok_or(problem)
            }
        }
    }
}

impl MirrorServer {
    fn authenticate_call(&self, head: &mut Parts, peer: Peer) -> Result<(), Problem> {
        let refuse = |detail| Problem::new(ErrorCode::Unauthorized, detail);
        let Some(token) = self.token.clone() else {
            let is_local = peer.address.is_loopback() && is_addressed_to_loopback(head);
            let detail = "with --trust-loopback, the mirror serves only direct calls to loopback";
            return is_local.then_some(()).ok_or_else(|| refuse(detail));
        };
        let hash = get_bearer_token(head).map(hash_token);
        let check_token = move || {
            let detail = "send `Authorization: Bearer TOKEN`, with the token of the mirror's --token-file, or \
                          else of the file `token` in its data directory";
            (hash.is_some() && hash == token.get_token())
                .then_some(())
                .ok_or_else(|| refuse(detail))
        };
        check_token()?;
        head.extensions.insert(CredentialCheck(Arc::new(check_token)));
        Ok(())
    }
}

fn hash_token(text: &str) -> blake3::Hash {
    blake3::hash(text.as_bytes())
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
        ("repeated_keys", "Idempotency keys that took effect again", status.repeated_key_count),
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
    if server.token.as_ref().is_some_and(|token| token.get_token().is_none()) {
        let detail =
            "the token file is invalid, so every read is refused; the mirror's log has the cause";
        return Err(ApiError::new_retryable(ErrorCode::NotReady, detail));
    }
    server.progress.check_ready().map(|()| "ready\n")
}
