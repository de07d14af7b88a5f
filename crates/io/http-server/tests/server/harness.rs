//! A server with a few routes, and clients that control what they read.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::http::request::Parts;
use axum::http::{Method, Request, StatusCode};
use axum::routing::{any, get, post};
use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_http_server::{Application, CallClass, Encryption, Peer, Server, ServerLimits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

pub const PAGE_BYTES: usize = 100_000;
pub const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
pub const LONG_TIMEOUT: Duration = Duration::from_secs(3600);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestServer {
    pub server: Server,
    pub counters: Arc<Counters>,
    address: SocketAddr,
}

#[derive(Default)]
pub struct Counters {
    pub call_count: AtomicUsize,
    pub response_count: AtomicUsize,
    /// Each running handler of `/wait` holds a reference.
    waiter_token: Arc<()>,
    pub peak_waiter_count: AtomicUsize,
}

pub struct Http2Client {
    sender: SendRequest<Bytes>,
    pub connection: JoinHandle<Result<(), h2::Error>>,
}

/// No timeout elapses during a test.
pub fn create_limits() -> ServerLimits {
    ServerLimits {
        body_timeout: LONG_TIMEOUT,
        send_timeout: LONG_TIMEOUT,
        idle_timeout: LONG_TIMEOUT,
        authentication_timeout: LONG_TIMEOUT,
        drain_timeout: LONG_TIMEOUT,
        ..ServerLimits::default()
    }
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    run_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

/// Returns what arrived before the server closed or reset the connection.
pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    _ = run_with_timeout(socket.read_to_end(&mut bytes)).await;
    String::from_utf8_lossy(&bytes).into_owned()
}

pub async fn read_response(response: ResponseFuture) -> (u16, String) {
    let (head, mut body) = run_with_timeout(response).await.unwrap().into_parts();
    let mut bytes = Vec::new();
    while let Some(data) = run_with_timeout(body.data()).await {
        let data = data.unwrap();
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    (head.status.as_u16(), String::from_utf8(bytes).unwrap())
}

impl Application for Counters {
    fn admit_call(&self, head: &mut Parts, _: Peer) -> Result<CallClass, Problem> {
        self.call_count.fetch_add(1, Relaxed);
        match (head.uri.path(), head.uri.query()) {
            ("/health", _) => Ok(CallClass::Monitoring),
            (_, Some("anonymous")) => Ok(CallClass::Anonymous),
            (_, Some("refused")) => Err(Problem::new(ErrorCode::Unauthorized, "no credential")),
            _ => Ok(CallClass::Authenticated),
        }
    }

    fn record_response(&self, _: StatusCode) {
        self.response_count.fetch_add(1, Relaxed);
    }
}

impl Counters {
    pub fn count_waiters(&self) -> usize {
        Arc::strong_count(&self.waiter_token) - 1
    }
}

impl TestServer {
    pub async fn start(limits: ServerLimits) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (server, counters) = (Server::new(limits), Arc::<Counters>::default());
        let shared = counters.clone();
        let wait = async move || {
            let _token = shared.waiter_token.clone();
            shared.peak_waiter_count.fetch_max(shared.count_waiters(), Relaxed);
            std::future::pending::<()>().await;
        };
        let router = Router::new()
            .route("/health", get("ok"))
            .route("/small", get("small"))
            .route("/page", any(async || "x".repeat(PAGE_BYTES)))
            .route("/echo", post(async |body: Bytes| body))
            .route("/length", any(async |body: Bytes| body.len().to_string()))
            .route("/wait", get(wait));
        let address = listener.local_addr().unwrap();
        let started = Self { server: server.clone(), counters: counters.clone(), address };
        tokio::spawn(async move {
            let shutdown = std::future::pending();
            server.serve_connections(listener, Encryption::None, counters, router, shutdown).await;
        });
        started
    }

    pub async fn send_bytes(&self, bytes: impl AsRef<[u8]>) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        // The server may close the connection before it has read everything.
        _ = socket.write_all(bytes.as_ref()).await;
        socket
    }

    /// Returns the whole response of a call on a new connection.
    pub async fn get_http1(&self, path: &str) -> String {
        let request = format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n");
        read_until_closed(self.send_bytes(request).await).await
    }

    /// With a window of 0, the client receives headers but no body.
    pub async fn connect_http2(&self, stream_window_bytes: u32) -> Http2Client {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(stream_window_bytes).initial_connection_window_size(1 << 30);
        let (sender, connection) = builder.handshake(self.send_bytes("").await).await.unwrap();
        Http2Client { sender, connection: tokio::spawn(connection) }
    }

    pub async fn wait_for_responses(&self, count: usize) {
        wait_until(|| self.counters.response_count.load(Relaxed) >= count).await;
    }
}

impl Http2Client {
    pub fn start_get(&self, path: &str) -> ResponseFuture {
        self.start_call(Method::GET, path)
    }

    pub fn start_call(&self, method: Method, path: &str) -> ResponseFuture {
        let request = Request::builder().method(method).uri(format!("http://test{path}"));
        self.sender.clone().send_request(request.body(()).unwrap(), true).unwrap().0
    }
}
