//! The connections to one URL.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::{Request, Response, Uri};
use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::connect::Connection;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use silverbrook_access::create_client_config;
use silverbrook_tcp::connect_to_host;
use silverbrook_types::Ed25519PublicKey;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tower_service::Service;

type BoxError = Box<dyn Error + Send + Sync>;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Pings detect a connection whose peer lost power, so that later calls open a new one.
const PING_INTERVAL: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Below a validator's, so that no call races the closing of its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Assumes HTTP/2 until a TLS proxy declines it. If the protocol were left to negotiation, each call
/// that starts before the first handshake ends would open a connection of its own.
pub(super) struct ConnectionPool {
    http2: Client<Connector, Full<Bytes>>,
    http1: Client<Connector, Full<Bytes>>,
    is_http1_only: AtomicBool,
}

#[derive(Clone)]
struct Connector {
    identity_key: Option<Ed25519PublicKey>,
    is_http2: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("the server does not support HTTP/2")]
struct Http2Declined;

impl ConnectionPool {
    /// [`create_client_config`] describes `identity_key`.
    pub fn new(identity_key: Option<Ed25519PublicKey>) -> Self {
        let build_client = |is_http2| {
            Client::builder(TokioExecutor::new())
                .timer(TokioTimer::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(IDLE_TIMEOUT)
                .http2_only(is_http2)
                .http2_keep_alive_interval(PING_INTERVAL)
                .http2_keep_alive_timeout(PING_TIMEOUT)
                .build(Connector { identity_key, is_http2 })
        };
        Self { http2: build_client(true), http1: build_client(false), is_http1_only: false.into() }
    }

    pub async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, legacy::Error> {
        if !self.is_http1_only.load(Relaxed) {
            match self.http2.request(request.clone()).await {
                Err(error) if error.source().is_some_and(|cause| cause.is::<Http2Declined>()) => {
                    self.is_http1_only.store(true, Relaxed);
                }
                result => return result,
            }
        }
        self.http1.request(request).await
    }
}

impl Connector {
    async fn connect(self, uri: Uri) -> Result<MaybeHttpsStream<TokioIo<TcpStream>>, BoxError> {
        let is_tls = uri.scheme_str() == Some("https");
        let port = uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
        let host = uri.host().unwrap_or_default();
        let mut config = create_client_config(self.identity_key);
        config.alpn_protocols.extend(self.is_http2.then(|| b"h2".to_vec()));
        config.alpn_protocols.push(b"http/1.1".to_vec());
        let tls = &TlsConnector::from(Arc::new(config));
        let perform_handshake = |socket| async move {
            let socket = TokioIo::new(socket);
            if !is_tls {
                return Ok(MaybeHttpsStream::Http(socket));
            }
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
            let handshake = tls.connect(name.map_err(io::Error::other)?, TokioIo::new(socket));
            Ok(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
        };
        let stream = connect_to_host(&format!("{host}:{port}"), perform_handshake).await?;
        if is_tls && self.is_http2 && !stream.connected().is_negotiated_h2() {
            return Err(Http2Declined.into());
        }
        Ok(stream)
    }
}

impl Service<Uri> for Connector {
    type Response = MaybeHttpsStream<TokioIo<TcpStream>>;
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
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;
    use tokio_rustls::rustls::ServerConfig;

    use super::*;
    use crate::Endpoint;

    #[tokio::test]
    async fn tls_server_without_http2_is_called_over_http1() {
        let certificate = ApiCertificate::new(&ValidatorKeys::from_seed(&[1; 32]), vec![]).unwrap();
        let config = ServerConfig::builder_with_provider(
            create_client_config(None).crypto_provider().clone(),
        );
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![certificate.der], certificate.private_key);
        let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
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
