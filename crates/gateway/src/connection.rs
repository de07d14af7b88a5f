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

/// Queues each HTTP/2 stream for the task of its connection. The queue is bounded, because a stream
/// that the caller has reset no longer counts against `MAX_STREAMS_PER_CONNECTION`.
#[derive(Clone)]
struct StreamExecutor(mpsc::Sender<BoxFuture<'static, ()>>);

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
    let max_stream_count = MAX_STREAMS_PER_CONNECTION as usize;
    let (sender, mut receiver) = mpsc::channel(max_stream_count);
    let mut builder = Builder::new(StreamExecutor(sender));
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    let streams = stream::poll_fn(|context| receiver.poll_recv(context));
    let mut finished =
        streams.buffer_unordered(max_stream_count).ready_chunks(MAX_RESPONSES_PER_WRITE);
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
        // If the queue is full, dropping `stream` resets it before its handler has run.
        _ = self.0.try_send(stream.boxed());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;

    use tokio::io::AsyncWriteExt;

    use super::*;

    const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

    /// A HEADERS frame with a complete `GET /`.
    fn encode_call(stream_id: u32) -> Vec<u8> {
        [&[0, 0, 3, 1, 5][..], &stream_id.to_be_bytes(), &[0x82, 0x86, 0x84]].concat()
    }

    /// An RST_STREAM frame with the code CANCEL.
    fn encode_reset(stream_id: u32) -> Vec<u8> {
        [&[0, 0, 4, 3, 0][..], &stream_id.to_be_bytes(), &[0, 0, 0, 8]].concat()
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn calls_that_are_reset_do_not_accumulate() {
        let (mut caller, socket) = tokio::io::duplex(1 << 20);
        let (call_count_sender, mut call_count) = watch::channel(0);
        // Each unfinished call holds a reference.
        let peak_count = Arc::new(AtomicUsize::new(0));
        let weak_peak_count = Arc::downgrade(&peak_count);
        let handle_call = move |_| {
            let peak_count = weak_peak_count.upgrade().unwrap();
            peak_count.fetch_max(Arc::strong_count(&peak_count) - 2, Ordering::Relaxed);
            call_count_sender.send_modify(|count| *count += 1);
            std::future::pending().map(move |()| peak_count).map(|_| Response::default())
        };
        let (_stop_sender, stop) = watch::channel(());
        let socket = tokio::io::join(socket, tokio::io::sink());
        tokio::spawn(serve_connection(socket, handle_call, stop));

        caller.write_all(PREFACE_AND_SETTINGS).await.unwrap();
        let burst_length = MAX_STREAMS_PER_CONNECTION;
        let encode_burst = |burst: u32| {
            let list_ids =
                |burst| (0..burst_length).map(move |it| 2 * (burst * burst_length + it) + 1);
            let resets = burst.checked_sub(1).into_iter().flat_map(list_ids).flat_map(encode_reset);
            resets.chain(list_ids(burst).flat_map(encode_call)).collect()
        };
        let bursts: Vec<Vec<u8>> = (0..12).map(encode_burst).collect();
        for (burst_count, frames) in (1..).zip(bursts) {
            caller.write_all(&frames).await.unwrap();
            call_count.wait_for(|&count| count == burst_count * burst_length).await.unwrap();
        }
        let peak_count = peak_count.load(Ordering::Relaxed);
        assert!(peak_count <= 2 * burst_length as usize, "{peak_count} calls were held at once");
    }
}
