//! The listener, the bearer token and the OpenAPI document.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use silverbrook_api::server::add_fallbacks;
use silverbrook_api::{ErrorCode, Problem, paths};
use silverbrook_client::{BatcherConfig, Client, RequestSigner, get_unix_time_ms};
use silverbrook_types::{Operation, ValidatorIndex};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::store::Store;
use crate::submissions::Submissions;
use crate::{GatewayError, reads, writes};

const MIN_TOKEN_LENGTH: usize = 32;
const MAX_BODY_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_CALLS: usize = 65_536;
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// Bound on the wait for a connection's first call, and for each later one over HTTP/1.1.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type Gateway = Arc<Submissions>;

pub struct GatewayConfig {
    pub listen: SocketAddr,
    pub data_dir: PathBuf,
    /// Whether `data_dir` is created instead of opened.
    pub is_first_start: bool,
    /// The age at which a UUIDv7 key is deleted, and from then on refused.
    pub key_retention: Duration,
    pub token: String,
    /// Time from signing a request to its expiry, at most 120 s.
    pub expiry: Duration,
    pub tls: Option<TlsFiles>,
}

/// PEM files.
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Silverbrook gateway", description = "Amounts are decimal strings."),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct GatewayDocument;

struct Admission {
    /// Digests compare in constant time.
    token_digest: blake3::Hash,
    permits: Semaphore,
}

/// Serves until `shutdown` completes, on a multi-threaded Tokio runtime. Calls `on_listening` once.
pub async fn run_gateway(
    config: GatewayConfig,
    client: &Client,
    signer: RequestSigner,
    on_listening: impl FnOnce(SocketAddr),
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> Result<(), GatewayError> {
    if config.token.len() < MIN_TOKEN_LENGTH {
        return Err(GatewayError::ShortToken(config.token.len(), MIN_TOKEN_LENGTH));
    }
    // Reports an invalid `config.expiry` before the first call does.
    signer.sign_request(vec![Operation::OpenAccount], config.expiry)?;
    let tls = match &config.tls {
        Some(files) => Some(
            RustlsConfig::from_pem_file(&files.certificate, &files.key).await.map_err(|error| {
                GatewayError::Io(
                    format!(
                        "cannot load {} and {}",
                        files.certificate.display(),
                        files.key.display()
                    ),
                    error,
                )
            })?,
        ),
        None if config.listen.ip().is_loopback() => None,
        None => return Err(GatewayError::Unencrypted(config.listen)),
    };
    let describe_error =
        |error| GatewayError::Io(format!("cannot serve on {}", config.listen), error);
    let listener = TcpListener::bind(config.listen).map_err(describe_error)?;

    let client = client.prefer_validator(ValidatorIndex(signer.member().0))?;
    let committee = client.committee();
    let (genesis_root, member) = (committee.genesis_root(), signer.member());
    let store = if config.is_first_start {
        Store::create(&config.data_dir, genesis_root, member, get_unix_time_ms())?
    } else {
        Store::open(&config.data_dir, genesis_root, member)?
    };
    let linger = BatcherConfig::default().get_linger(committee.size());
    let (gateway, mut failures) = Submissions::start(client, signer, store, linger, &config)?;
    let service = build_router(gateway, &config.token).into_make_service();

    on_listening(listener.local_addr().map_err(describe_error)?);
    let handle = axum_server::Handle::new();
    let server = axum_server::from_tcp(listener).map_err(describe_error)?;
    let mut server = server.handle(handle.clone()).first_request_timeout(IDLE_TIMEOUT);
    server.http_builder().http1().header_read_timeout(IDLE_TIMEOUT);
    server.http_builder().http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    tokio::spawn(async move {
        shutdown.await;
        handle.graceful_shutdown(Some(SHUTDOWN_TIMEOUT));
    });
    let serve = async {
        match tls {
            Some(tls) => {
                server
                    .acceptor(RustlsAcceptor::new(tls).acceptor(NoDelayAcceptor))
                    .serve(service)
                    .await
            }
            None => server.acceptor(NoDelayAcceptor).serve(service).await,
        }
    };
    tokio::select! {
        result = serve => result.map_err(describe_error),
        Some(error) = failures.recv() => Err(error),
    }
}

fn build_router(gateway: Gateway, token: &str) -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(GatewayDocument::openapi())
        .routes(routes!(writes::submit_transfers))
        .routes(routes!(writes::open_account))
        .routes(routes!(writes::get_submission))
        .routes(routes!(writes::get_receipt))
        .routes(routes!(reads::get_account))
        .routes(routes!(reads::get_statement))
        .routes(routes!(reads::get_feed))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let admission = Arc::new(Admission {
        token_digest: blake3::hash(token.as_bytes()),
        permits: Semaphore::new(MAX_CONCURRENT_CALLS),
    });
    let router = router
        .route_layer(from_fn_with_state(admission, admit_call))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .route(paths::OPENAPI, get(Json(Arc::new(document))))
        .route(paths::HEALTH, get("ok\n"));
    add_fallbacks(router).with_state(gateway)
}

async fn admit_call(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let credentials = header.and_then(|value| value.to_str().ok()?.split_once(' '));
    if !credentials.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer")
            && blake3::hash(token.as_bytes()) == admission.token_digest
    }) {
        let problem = Problem::new(
            ErrorCode::Unauthorized,
            "expected `Authorization: Bearer TOKEN` with this gateway's token",
        );
        return ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response();
    }
    let Ok(_permit) = admission.permits.try_acquire() else {
        let detail = format!("the limit of {MAX_CONCURRENT_CALLS} concurrent calls is reached");
        return Problem::new(ErrorCode::Overloaded, detail).with_retry_after(100).into_response();
    };
    next.run(request).await
}
