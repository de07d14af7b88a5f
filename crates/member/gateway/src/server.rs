//! The listener, authentication and the OpenAPI document.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use axum::http::request::Parts;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use axum::{Json, Router};
use silverbrook_api::server::{Query, add_fallbacks};
use silverbrook_api::{EmptyQuery, Problem, paths};
use silverbrook_client::{Client, RequestSigner};
use silverbrook_http_server::{
    Application, CallClass, CertificateLoader, CredentialCheck, Encryption, Peer, Server,
    ServerLimits, TlsFiles, fit_connection_limit, get_bearer_token,
};
use silverbrook_submitter::{MAX_CACHED_FILES, SubmitterConfig};
use silverbrook_types::ValidatorIndex;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::startup::StartupServer;
use crate::state::{Gateway, GatewayState};
use crate::{
    GatewayError, feed, grants, height_floor, monitoring, open_calls, reads, runs, settlement,
    stopping, tokens, writes,
};

/// Descriptors for the two databases and other files, beyond those of the connections.
const RESERVED_DESCRIPTORS: usize = 2 * MAX_CACHED_FILES + 64;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Every other path needs a token.
const PUBLIC_PATHS: [&str; 3] = [paths::OPENAPI, paths::HEALTH, paths::READY];

pub struct GatewayConfig {
    pub listen: SocketAddr,
    pub data_dir: PathBuf,
    /// Whether a missing `data_dir` is created on a ledger that release 1 launched too.
    pub is_first_start: bool,
    /// Holds the token that may do everything. It is read again while the gateway runs.
    pub token_file: Option<PathBuf>,
    /// A [`TokenFile`](crate::TokenFile), which is read again while the gateway runs.
    pub named_tokens_file: Option<PathBuf>,
    pub call_log_file: Option<PathBuf>,
    pub submitter: SubmitterConfig,
    pub tls: Option<TlsFiles>,
    /// How long `/ready` fails before the port closes.
    pub stop_delay: Duration,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Silverbrook gateway", description = "Amounts are decimal strings."),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct GatewayDocument;

/// Serves until `shutdown` completes, on a multi-threaded Tokio runtime. Calls `on_listening` once.
/// While `signer` is pending, calls are refused with `not_ready`.
pub async fn run_gateway(
    config: GatewayConfig,
    client: &Client,
    signer: impl Future<Output = Result<RequestSigner, GatewayError>>,
    on_listening: impl FnOnce(SocketAddr),
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> Result<(), GatewayError> {
    let load_certificate = |files: &TlsFiles| {
        CertificateLoader::new(files.clone())
            .map_err(|error| GatewayError::Io(files.describe_failure(), error))
    };
    let certificate = config.tls.as_ref().map(load_certificate).transpose()?;
    if certificate.is_none() && !config.listen.ip().is_loopback() {
        return Err(GatewayError::Unencrypted(config.listen));
    }
    let get_encryption = || match &certificate {
        Some(certificate) => Encryption::Required(certificate.identity.clone()),
        None => Encryption::None,
    };
    let describe_error =
        |error| GatewayError::Io(format!("cannot serve on {}", config.listen), error);
    let listener = silverbrook_tcp::bind_listener(config.listen).map_err(describe_error)?;

    let committee = client.committee();
    let defaults = ServerLimits::default();
    let max_connections =
        fit_connection_limit(defaults.max_connections, RESERVED_DESCRIPTORS + committee.size())
            .map_err(describe_error)?;
    let server = Server::new(ServerLimits { max_connections, ..defaults });

    let address = listener.local_addr().map_err(describe_error)?;
    let mut on_listening = Some(on_listening);
    let mut announce_address = || on_listening.take().map(|callback| callback(address));
    let (mut signer, mut shutdown) = (pin!(signer), pin!(shutdown));
    let signer = match poll_fn(|context| Poll::Ready(signer.as_mut().poll(context))).await {
        Poll::Ready(signer) => signer?,
        Poll::Pending => {
            let _server = StartupServer::start(server.clone(), &listener, get_encryption())
                .map_err(describe_error)?;
            announce_address();
            tokio::select! {
                signer = signer => signer?,
                () = &mut shutdown => return Ok(()),
            }
        }
    };
    let client = client.prefer_validator(ValidatorIndex(signer.member().0))?;
    // A predecessor keeps the data directory while its calls finish.
    let lock_deadline = Instant::now() + defaults.drain_timeout;
    let gateway = loop {
        match GatewayState::open(&config, client.clone(), signer.clone()) {
            Err(GatewayError::LockedStore(_)) if Instant::now() < lock_deadline => {
                tokio::time::sleep(LOCK_RETRY_DELAY).await
            }
            result => break result?,
        }
    };
    let shutdown = stopping::wait_for_stop(gateway.clone(), shutdown, config.stop_delay);
    // The data directory may hold a greater height than the profile.
    tokio::task::block_in_place(|| gateway.client.store_verified_state());
    let router = build_router(gateway.clone());

    announce_address();
    tokio::select! {
        () = server.serve_connections(listener, get_encryption(), gateway.clone(), router, shutdown) => Ok(()),
        Err(error) = gateway.run_background_tasks(certificate.as_ref()) => Err(error),
    }
}

fn build_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::with_openapi(GatewayDocument::openapi())
        .routes(routes!(writes::submit_transfers))
        .routes(routes!(runs::submit_run))
        .routes(routes!(settlement::predict_transfers))
        .routes(routes!(grants::create_grant, grants::list_grants))
        .routes(routes!(grants::get_grant))
        .routes(routes!(grants::end_grant))
        .routes(routes!(writes::open_account))
        .routes(routes!(writes::get_submission))
        .routes(routes!(writes::get_receipt))
        .routes(routes!(tokens::get_token))
        .routes(routes!(reads::list_accounts))
        .routes(routes!(reads::get_account))
        .routes(routes!(reads::get_statement))
        .routes(routes!(feed::get_feed))
        .routes(routes!(feed::get_transfer))
        .routes(routes!(feed::get_transfer_receipt))
        .routes(routes!(feed::list_members))
}

/// The document that a gateway serves at `/openapi.json`.
pub fn build_openapi_document() -> utoipa::openapi::OpenApi {
    let mut document = build_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    height_floor::describe_heights(&mut document);
    document
}

fn build_router(gateway: Gateway) -> Router {
    let document = Json(Arc::new(build_openapi_document()));
    let router = Router::from(build_routes())
        .route_layer(from_fn_with_state(gateway.clone(), height_floor::apply_min_height))
        .route_layer(from_fn_with_state(gateway.clone(), height_floor::publish_height))
        .route_layer(from_fn_with_state(gateway.clone(), open_calls::run_submission))
        .route_layer(from_fn_with_state(gateway.clone(), stopping::answer_before_exit))
        .route(paths::OPENAPI, get(move |_: Query<EmptyQuery>| async { document }))
        .route(paths::READY, get(monitoring::check_readiness))
        .route(paths::METRICS, get(monitoring::get_metrics))
        .route(paths::HEALTH, get(async |_: Query<EmptyQuery>| "ok\n"));
    add_fallbacks(router).with_state(gateway)
}

impl Application for GatewayState {
    fn admit_call(&self, head: &mut Parts, _: Peer) -> Result<CallClass, Problem> {
        if PUBLIC_PATHS.contains(&head.uri.path()) {
            return Ok(CallClass::Monitoring);
        }
        let token = self.tokens.authenticate_token(get_bearer_token(head))?;
        token.check_route(&head.method, head.uri.path())?;
        if height_floor::is_read(&head.method, &head.uri) {
            let (tokens, token) = (self.tokens.clone(), token.clone());
            head.extensions
                .insert(CredentialCheck(Arc::new(move || tokens.check_unchanged(&token))));
        }
        head.extensions.insert(token.caller_id);
        head.extensions.insert(token);
        Ok(CallClass::Authenticated)
    }
}
