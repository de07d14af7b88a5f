//! The connections to one URL.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::{Request, Response, Uri};
use hyper_rustls::MaybeHttpsStream;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use silverbrook_access::{ExpectedServer, create_client_config};
use silverbrook_tcp::connect_to_host;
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

/// A validator is called over one HTTP/2 connection. Whatever may be a proxy is called over
/// HTTP/1.1, with a connection for each concurrent call: a proxy limits the streams of an HTTP/2
/// connection, typically to 100, and waiting reads would then queue payments behind them.
pub(super) struct ConnectionPool(Client<Connector, Full<Bytes>>);

#[derive(Clone)]
struct Connector {
    expected_server: ExpectedServer,
    is_http2: bool,
}

impl ConnectionPool {
    pub fn new(expected_server: ExpectedServer) -> Self {
        let is_http2 = matches!(expected_server, ExpectedServer::Validator(_));
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_only(is_http2)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            .build(Connector { expected_server, is_http2 });
        Self(client)
    }

    pub async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, legacy::Error> {
        self.0.request(request).await
    }
}

impl Connector {
    async fn connect(self, uri: Uri) -> Result<MaybeHttpsStream<TokioIo<TcpStream>>, BoxError> {
        let is_tls = uri.scheme_str() == Some("https");
        let port = uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
        let host = uri.host().unwrap_or_default();
        let mut config = create_client_config(self.expected_server);
        config.alpn_protocols.push(if self.is_http2 { "h2" } else { "http/1.1" }.into());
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
        Ok(connect_to_host(&format!("{host}:{port}"), perform_handshake).await?)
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
            create_client_config(ExpectedServer::Any).crypto_provider().clone(),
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
