//! The listener, the bearer token and the OpenAPI document.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper::body::Incoming;
use silverbrook_api::server::add_fallbacks;
use silverbrook_api::{ErrorCode, Problem, paths};
use silverbrook_client::{BatcherConfig, Client, RequestSigner, get_unix_time_ms};
use silverbrook_types::{Operation, ValidatorIndex};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower_service::Service;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::connection::serve_connections;
use crate::store::Store;
use crate::submissions::Submissions;
use crate::{GatewayError, reads, writes};

const MIN_TOKEN_LENGTH: usize = 32;
const MAX_BODY_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_CALLS: usize = 65_536;
/// Every other path needs the token.
const PUBLIC_PATHS: [&str; 2] = [paths::OPENAPI, paths::HEALTH];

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

/// Checks calls before routing. As axum layers, the checks would be boxed and cloned for each call.
#[derive(Clone)]
struct Admission {
    router: Router,
    /// Digests compare in constant time.
    token_digest: blake3::Hash,
    permits: Arc<Semaphore>,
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
    let listener = TcpListener::bind(config.listen).await.map_err(describe_error)?;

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
    let admission = Admission {
        router: build_router(gateway),
        token_digest: blake3::hash(config.token.as_bytes()),
        permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
    };
    let handle_call = move |request| admission.handle_call(request);

    on_listening(listener.local_addr().map_err(describe_error)?);
    tokio::select! {
        () = serve_connections(listener, tls.map(RustlsAcceptor::new), handle_call, shutdown) => Ok(()),
        Some(error) = failures.recv() => Err(error),
    }
}

fn build_router(gateway: Gateway) -> Router {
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
    let router = router
        .route(paths::OPENAPI, get(Json(Arc::new(document))))
        .route(paths::HEALTH, get("ok\n"));
    add_fallbacks(router).with_state(gateway)
}

impl Admission {
    fn handle_call(
        &self,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Response> + use<> {
        DefaultBodyLimit::max(MAX_BODY_BYTES).apply(&mut request);
        // A router is always ready, so it needs no `poll_ready`.
        let admitted = (self.admit_call(&request))
            .map(|permit| (permit, Box::pin(self.router.clone().call(request))));
        async move {
            match admitted {
                Ok((_permit, response)) => response.await.into_response(),
                Err(problem) if problem.code == ErrorCode::Unauthorized => {
                    ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response()
                }
                Err(problem) => problem.into_response(),
            }
        }
    }

    /// A call to one of `PUBLIC_PATHS` takes no permit.
    fn admit_call(
        &self,
        request: &Request<Incoming>,
    ) -> Result<Option<OwnedSemaphorePermit>, Problem> {
        if PUBLIC_PATHS.contains(&request.uri().path()) {
            return Ok(None);
        }
        let header = request.headers().get(AUTHORIZATION);
        let credentials = header.and_then(|value| value.to_str().ok()?.split_once(' '));
        if !credentials.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && blake3::hash(token.as_bytes()) == self.token_digest
        }) {
            let detail = "expected `Authorization: Bearer TOKEN` with this gateway's token";
            return Err(Problem::new(ErrorCode::Unauthorized, detail));
        }
        self.permits.clone().try_acquire_owned().map(Some).map_err(|_| {
            let detail = format!("the limit of {MAX_CONCURRENT_CALLS} concurrent calls is reached");
            Problem::new(ErrorCode::Overloaded, detail).with_retry_after(100)
        })
    }
}
