//! The connections to one URL.
//!
//! A firewall that loses its state drops the packets of old connections, and admits new ones. So a
//! silent connection is replaced if the validator answers on another, and kept if it does not.

use std::collections::HashSet;
use std::error::Error;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use hyper::body::Incoming;
use hyper::{Request, Response, Uri};
use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use silverbrook_access::{ExpectedServer, create_client_config, find_endorser};
use silverbrook_api::paths;
use silverbrook_tcp::connect_to_host;
use silverbrook_types::Ed25519PublicKey;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tower_service::Service;

use super::activity::MonitoredSocket;
use super::proxy::{ENVIRONMENT_PROXIES, ForwardProxy, ProxySettings};
use super::uplink::{CHUNK_BYTES, RequestBody};

type BoxError = Box<dyn Error + Send + Sync>;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// While a call is outstanding, pings keep a working connection from being silent.
const PING_INTERVAL: Duration = Duration::from_millis(400);
/// After this long, a second connection is tried.
const MAX_SILENCE: Duration = Duration::from_millis(800);
/// Closes a connection whose peer lost power.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Below a validator's, so that no call races the closing of its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A validator is called over one HTTP/2 connection. Whatever may be a proxy is called over
/// HTTP/1.1, with a connection for each concurrent call: a proxy limits the streams of an HTTP/2
/// connection, typically to 100, and waiting reads would then queue payments behind them.
pub(super) struct ConnectionPool {
    client: Client<Connector, RequestBody>,
    connector: Connector,
    /// When the last probe ended. Locked during one.
    probed_at: tokio::sync::Mutex<Instant>,
    replacement: SetOnce<Arc<Self>>,
}

#[derive(Clone)]
struct Connector {
    expected_server: ExpectedServer,
    is_http2: bool,
    proxies: Arc<ProxySettings>,
    last_active_at: Arc<Mutex<Instant>>,
    /// See [`ConnectionPool::list_endorsers`].
    endorsers: Arc<Mutex<HashSet<Option<Ed25519PublicKey>>>>,
}

impl ConnectionPool {
    pub fn new(expected_server: ExpectedServer) -> Self {
        Self::with_proxies(expected_server, ENVIRONMENT_PROXIES.clone())
    }

    fn with_proxies(expected_server: ExpectedServer, proxies: Arc<ProxySettings>) -> Self {
        let is_http2 = matches!(expected_server, ExpectedServer::Validator(_));
        let last_active_at = Arc::new(Mutex::new(Instant::now()));
        let endorsers = Arc::default();
        let connector = Connector { expected_server, is_http2, proxies, last_active_at, endorsers };
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http1_max_buf_size(4 * CHUNK_BYTES)
            .http2_only(is_http2)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            .build(connector.clone());
        Self { client, connector, probed_at: Instant::now().into(), replacement: SetOnce::new() }
    }

    pub async fn send_request(
        &self,
        request: Request<RequestBody>,
    ) -> Result<Response<Incoming>, legacy::Error> {
        self.client.request(request).await
    }

    /// The identity key that has endorsed the server of each TLS connection so far. `None` is a proxy.
    pub fn list_endorsers(&self) -> Vec<Option<Ed25519PublicKey>> {
        self.connector.endorsers.lock().iter().copied().collect()
    }

    pub fn get_replacement(&self) -> Option<Arc<Self>> {
        self.replacement.get().cloned()
    }

    /// Runs beside a call. Completes only once the connection has proved dead, so that the call must be
    /// repeated on [`Self::get_replacement`]. `get_url` returns the validator's URL.
    pub async fn wait_for_replacement(&self, get_url: impl Fn() -> String) {
        tokio::select! {
            _ = self.replacement.wait() => {}
            // HTTP/1.1 has no pings, so its silence shows nothing.
            () = self.replace_if_dead(get_url), if self.connector.is_http2 => {}
        }
    }

    async fn replace_if_dead(&self, get_url: impl Fn() -> String) {
        let get_last_active_at = || *self.connector.last_active_at.lock();
        let mut silent_since = Instant::now();
        loop {
            sleep_until(silent_since + MAX_SILENCE).await;
            let mut probed_at = self.probed_at.lock().await;
            let latest = get_last_active_at().max(*probed_at);
            if latest > silent_since {
                silent_since = latest;
                continue;
            }
            let other = Arc::new(Self::new(self.connector.expected_server));
            let is_answered = Box::pin(other.check_health(get_url())).await;
            *probed_at = Instant::now();
            if is_answered && get_last_active_at() <= silent_since {
                _ = self.replacement.set(other);
                return;
            }
        }
    }

    /// Any response counts.
    async fn check_health(&self, url: String) -> bool {
        let Ok(request) = Request::get(url + paths::HEALTH).body(RequestBody::default()) else {
            return false;
        };
        matches!(timeout(HANDSHAKE_TIMEOUT, self.send_request(request)).await, Ok(Ok(_)))
    }
}

impl Connector {
    async fn connect(
        self,
        uri: Uri,
    ) -> Result<MaybeHttpsStream<TokioIo<MonitoredSocket>>, BoxError> {
        let is_tls = uri.scheme_str() == Some("https");
        let port = uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
        let host = uri.host().unwrap_or_default();
        let mut config = create_client_config(self.expected_server);
        config.alpn_protocols.push(if self.is_http2 { "h2" } else { "http/1.1" }.into());
        let tls = &TlsConnector::from(Arc::new(config));
        let (last_active_at, endorsers) = (&self.last_active_at, &self.endorsers);
        let (proxy, uri) = (&ForwardProxy::find(&self.proxies, &uri)?, &uri);
        let perform_handshake = |mut socket| async move {
            if let Some(proxy) = proxy {
                socket =
                    timeout(HANDSHAKE_TIMEOUT, proxy.open_tunnel(socket, uri.clone())).await??;
            }
            let socket = TokioIo::new(MonitoredSocket::new(socket, last_active_at.clone())?);
            if !is_tls {
                return Ok(MaybeHttpsStream::Http(socket));
            }
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
            let handshake = tls.connect(name.map_err(io::Error::other)?, TokioIo::new(socket));
            let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            endorsers.lock().insert(certificate.and_then(find_endorser));
            Ok(stream.into())
        };
        Ok(match proxy {
            None => connect_to_host(&format!("{host}:{port}"), perform_handshake).await?,
            Some(proxy) => (connect_to_host(&proxy.get_address()?, perform_handshake).await)
                .map_err(|error| proxy.describe_error(error))?,
        })
    }
}

impl Service<Uri> for Connector {
    type Response = MaybeHttpsStream<TokioIo<MonitoredSocket>>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        self.clone().connect(uri).boxed()
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_access::ApiCertificate;
    use silverbrook_types::ValidatorKeys;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;
    use tokio_rustls::rustls::ServerConfig;

    use super::*;
    use crate::Endpoint;

    fn create_acceptor() -> TlsAcceptor {
        let certificate = ApiCertificate::new(&ValidatorKeys::from_seed(&[1; 32]), vec![]).unwrap();
        let config = ServerConfig::builder_with_provider(
            create_client_config(ExpectedServer::Any).crypto_provider().clone(),
        );
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![certificate.der], certificate.private_key);
        TlsAcceptor::from(Arc::new(config.unwrap()))
    }

    #[tokio::test]
    async fn call_passes_the_tunnel_of_a_proxy_which_resolves_the_name() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_url = format!("http://user:secret@{}", listener.local_addr().unwrap());
        let proxies =
            Arc::new(ProxySettings::new(|name| (name == "HTTPS_PROXY").then(|| proxy_url.clone())));
        let pool = ConnectionPool::with_proxies(ExpectedServer::Any, proxies);
        let send_call = || {
            let request = Request::get("https://validator.test:7400/health");
            pool.send_request(request.body(RequestBody::default()).unwrap())
        };
        let accept_tunnel = async |status: &str| {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            assert!(head.starts_with("CONNECT validator.test:7400 "), "{head}");
            assert!(head.contains("Basic dXNlcjpzZWNyZXQ="), "{head}");
            socket.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await.unwrap();
            socket
        };
        let (result, _) = tokio::join!(send_call(), accept_tunnel("407 Denied"));
        let error = result.unwrap_err().source().unwrap().to_string();
        assert!(error.contains("NO_PROXY") && !error.contains("secret"), "{error}");

        let serve_call = async {
            let mut stream = create_acceptor().accept(accept_tunnel("200 OK").await).await.unwrap();
            stream.read_line(&mut String::new()).await.unwrap();
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
            stream.flush().await.unwrap();
            stream
        };
        assert_eq!(tokio::join!(send_call(), serve_call).0.unwrap().status(), 204);
    }

    #[tokio::test]
    async fn tls_server_without_http2_is_called_over_http1() {
        let acceptor = create_acceptor();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint =
            Endpoint::new(&format!("https://{}", listener.local_addr().unwrap())).unwrap();
        let serve_connection = async move || {
            let mut stream = acceptor.accept(listener.accept().await?.0).await?;
            let mut line = String::new();
            stream.read_line(&mut line).await?;
            stream.write_all(format!("HTTP/1.1 200 OK\r\n\r\n{line}").as_bytes()).await?;
            stream.shutdown().await
        };
        tokio::select! {
            () = async { loop { _ = serve_connection().await } } => {}
            body = endpoint.get_bytes("/health", 100) => {
                assert_eq!(body.unwrap(), b"GET /health HTTP/1.1\r\n");
            }
        }
    }
}
