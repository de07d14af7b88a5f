//! One connection, all of whose calls run on one task.
//!
//! A batch completes thousands of calls at once. With hyper's default of one task per call, each is
//! a separate wake-up on any thread, which contends for its connection's lock and frees memory that
//! another thread allocated.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::Request;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Version};
use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use futures_util::{FutureExt, StreamExt, stream};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use silverbrook_api::Problem;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio::task::coop;
use tokio::time::{sleep, timeout};

use crate::read_quota::{QuotaReader, ReadQuota};
use crate::server::Context;
use crate::usage::ConnectionUsage;
use crate::{CallClass, Encryption, Peer};

const MAX_STREAMS: usize = 16_384;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// h2 allows one small unconsumed DATA frame for each 512 bytes of this window. That exceeds the
/// number of frames in a read quota.
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// The caller reads the first responses of a batch while later ones are built.
const MAX_RESPONSES_PER_WRITE: usize = 64;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte of a TLS connection. No HTTP method starts with it.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;

pub(crate) struct Connection {
    context: Arc<Context>,
    address: IpAddr,
    usage: Arc<ConnectionUsage>,
    /// Whether it is within the limits on connections.
    is_admitted: AtomicBool,
    /// Notified by a call that leaves the connection past those limits.
    overflow_call: Notify,
}

/// Queues each HTTP/2 stream for the task of its connection. The queue is bounded, because a stream
/// that the caller has reset no longer counts against `MAX_STREAMS`.
#[derive(Clone)]
struct StreamExecutor(mpsc::Sender<BoxFuture<'static, ()>>);

impl Connection {
    pub fn new(context: Arc<Context>, address: IpAddr) -> Self {
        let (usage, is_admitted) = context.registry.open_connection(address);
        let (is_admitted, overflow_call) = (is_admitted.into(), Notify::new());
        Self { context, address, usage, is_admitted, overflow_call }
    }

    pub async fn serve_socket(self, socket: TcpStream) {
        tokio::select! {
            biased;
            () = self.usage.wait_until_closed() => {}
            result = self.negotiate_encryption(socket) => if let Err(error) = result {
                tracing::debug!(address = %self.address, %error, "an HTTP connection failed");
            },
        }
    }

    async fn negotiate_encryption(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut first_byte = [0];
        tokio::select! {
            result = socket.peek(&mut first_byte) => result?,
            () = self.wait_until_obsolete() => return Ok(()),
        };
        match (&self.context.encryption, first_byte) {
            (Encryption::Required(tls), _)
            | (Encryption::Optional(tls), [TLS_HANDSHAKE_RECORD]) => {
                let stream =
                    timeout(HANDSHAKE_TIMEOUT, tls.get_acceptor().accept(socket)).await??;
                self.serve_calls(tokio::io::split(stream), true).await
            }
            _ => self.serve_calls(socket.into_split(), false).await,
        }
    }

    async fn serve_calls(
        &self,
        (reader, writer): (impl AsyncRead + Unpin + 'static, impl AsyncWrite + Unpin + 'static),
        is_encrypted: bool,
    ) -> io::Result<()> {
        let peer = Peer { address: self.address, is_encrypted };
        let service = service_fn(|request: Request<Incoming>| {
            let (mut head, body) = request.into_parts();
            let admission = self.context.application.admit_call(&mut head, peer);
            if admission == Ok(CallClass::Authenticated) {
                self.usage.mark_authenticated(head.extensions.get().copied());
            }
            let admission = self.check_limits(admission);
            let is_last = !self.is_admitted.load(Relaxed) && head.version != Version::HTTP_2;
            let call = self.context.clone().start_call(&self.usage, peer, admission, head, body);
            call.map(move |mut response| {
                // hyper may write the response before the graceful shutdown starts.
                if is_last {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            })
        });
        let (sender, mut receiver) = mpsc::channel(MAX_STREAMS);
        let mut builder = Builder::new(StreamExecutor(sender));
        // Incomplete headers are no open call, so the idle timeout covers them.
        builder.http1().header_read_timeout(None).max_buf_size(MAX_HEADER_BYTES);
        builder
            .http2()
            .max_concurrent_streams(MAX_STREAMS as u32)
            .max_pending_accept_reset_streams(MAX_STREAMS)
            // h2 counts over a connection's lifetime, and includes streams past `MAX_STREAMS`.
            .max_local_error_reset_streams(MAX_STREAMS)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let quota = ReadQuota::default();
        let socket = tokio::io::join(QuotaReader { reader, quota: quota.clone() }, writer);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
        let streams = stream::poll_fn(|context| receiver.poll_recv(context));
        let mut finished =
            streams.buffer_unordered(2 * MAX_STREAMS).ready_chunks(MAX_RESPONSES_PER_WRITE);
        let mut obsolete = pin!(self.wait_until_obsolete());
        let mut drain_deadline = pin!(Fuse::terminated());
        while !self.usage.is_closed() {
            tokio::select! {
                biased;
                () = &mut obsolete, if drain_deadline.is_terminated() => {
                    connection.as_mut().graceful_shutdown();
                    drain_deadline.set(sleep(self.context.registry.limits.drain_timeout).fuse());
                }
                () = &mut drain_deadline => break,
                result = &mut connection => return result.map_err(io::Error::other),
                // Once Tokio's budget of 128 operations is spent, every other ready stream would be
                // polled in vain and queued again, at a cost quadratic in the number of ready streams.
                Some(_) = coop::unconstrained(finished.next()) => {}
                () = quota.renew_when_spent() => {}
            }
            coop::consume_budget().await;
        }
        Ok(())
    }

    /// Applies the limits on connections to a call that the application has classified.
    fn check_limits(&self, admission: Result<CallClass, Problem>) -> Result<CallClass, Problem> {
        if !self.is_admitted.load(Relaxed) {
            if let Err(problem) = self.context.registry.promote_connection(&self.usage) {
                self.overflow_call.notify_one();
                return Some(admission?)
                    .filter(|class| matches!(class, CallClass::Monitoring | CallClass::Reserved))
                    .ok_or(problem);
            }
            self.is_admitted.store(true, Relaxed);
        }
        admission
    }

    /// Returns when the connection should finish its open calls and close.
    async fn wait_until_obsolete(&self) {
        let wait_for_timeout = async {
            loop {
                sleep(self.context.registry.limits.send_timeout).await;
                if self.usage.advance_generation() || self.usage.is_idle() {
                    return;
                }
            }
        };
        let mut is_stopping = self.context.is_stopping.subscribe();
        tokio::select! {
            () = wait_for_timeout => {}
            () = self.overflow_call.notified() => {}
            _ = is_stopping.wait_for(|&is_stopping| is_stopping) => {}
        }
    }
}

/// Also runs if a handler panics.
impl Drop for Connection {
    fn drop(&mut self) {
        self.context.registry.close_connection(self.usage.id);
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        // If the queue is full, dropping `stream` resets it before its handler has run.
        _ = self.0.try_send(stream.boxed());
    }
}
