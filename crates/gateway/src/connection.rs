//! Accepts HTTP/1.1 and HTTP/2 connections, and runs all calls of a connection on one task.
//!
//! A batch completes thousands of calls at once. With hyper's default of one task per call, each is
//! a separate wake-up on any thread, which contends for its connection's lock and frees memory that
//! another thread allocated. No handler may block, because it would delay the whole connection.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::response::Response;
use axum_server::accept::Accept;
use axum_server::tls_rustls::RustlsAcceptor;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, coop};
use tokio::time::{sleep, timeout};

const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// The caller reads the first responses of a batch while later ones are built.
const MAX_RESPONSES_PER_WRITE: usize = 64;
/// Bound on the wait for a connection's first call, and for each later one over HTTP/1.1.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Queues each HTTP/2 stream for the task of its connection.
#[derive(Clone)]
struct StreamExecutor(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

/// Returns once `shutdown` has completed and open calls have finished, or after `SHUTDOWN_TIMEOUT`.
pub async fn serve_connections<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    tls: Option<RustlsAcceptor>,
    handle_call: impl Fn(Request<Incoming>) -> F + Clone + Send + Sync + 'static,
    shutdown: impl Future<Output = ()>,
) {
    let (mut connections, mut shutdown) = (JoinSet::new(), pin!(shutdown));
    let (stop_sender, stop) = watch::channel(());
    loop {
        let accepted = tokio::select! {
            () = &mut shutdown => break,
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let Ok((socket, _)) = accepted.inspect_err(|error| {
            tracing::warn!(%error, "cannot accept a connection");
        }) else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        // An error means that the peer has disconnected, which the first read reports too.
        _ = socket.set_nodelay(true);
        let (tls, handle_call, stop) = (tls.clone(), handle_call.clone(), stop.clone());
        connections.spawn(async move {
            match tls {
                None => serve_connection(socket, handle_call, stop).await,
                // The acceptor has its own handshake timeout.
                Some(tls) => match tls.accept(socket, ()).await {
                    Ok((socket, _)) => serve_connection(socket, handle_call, stop).await,
                    Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                },
            }
        });
    }
    drop((listener, stop_sender));
    let drain = async { while connections.join_next().await.is_some() {} };
    _ = timeout(SHUTDOWN_TIMEOUT, drain).await;
}

/// Starts a graceful shutdown when the sender of `stop` is dropped.
async fn serve_connection<F: Future<Output = Response> + Send + 'static>(
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    handle_call: impl Fn(Request<Incoming>) -> F,
    mut stop: watch::Receiver<()>,
) {
    let has_call = AtomicBool::new(false);
    let service = service_fn(|request| {
        has_call.store(true, Ordering::Relaxed);
        handle_call(request).map(Ok::<_, Infallible>)
    });
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let mut builder = Builder::new(StreamExecutor(sender));
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    let streams = stream::poll_fn(|context| receiver.poll_recv(context));
    let mut finished = streams.buffer_unordered(usize::MAX).ready_chunks(MAX_RESPONSES_PER_WRITE);
    let mut first_call_timeout = pin!(sleep(IDLE_TIMEOUT).fuse());
    let mut stop = pin!(stop.changed().fuse());
    loop {
        tokio::select! {
            biased;
            _ = &mut connection => return,
            _ = &mut stop => connection.as_mut().graceful_shutdown(),
            () = &mut first_call_timeout => if !has_call.load(Ordering::Relaxed) {
                return;
            },
            // Once Tokio's budget of 128 operations is spent, every other ready stream would be
            // polled in vain and queued again, at a cost quadratic in the number of ready streams.
            Some(_) = coop::unconstrained(finished.next()) => {}
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        // Sending fails only after the connection has closed.
        _ = self.0.send(stream.boxed());
    }
}
