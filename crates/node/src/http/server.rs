//! Accepts HTTP/1.1 and cleartext HTTP/2 connections, within the connection and rate limits.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::Write;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use silverbrook_api::{ErrorCode, MAX_WAIT_MS, PROBLEM_CONTENT_TYPE};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Api;
use super::response::ApiError;

/// A connection that starts no call for one such period is closed.
const IDLE_PERIOD: Duration = Duration::from_millis(MAX_WAIT_MS + 30_000);
/// How long a closing connection may take to finish its responses.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_STREAMS: u32 = 16_384;
const MAX_HEADER_BYTES: usize = 16 << 10;

/// Each connection holds a clone of its address's token, so the reference count counts them.
type AddressTokens = HashMap<IpAddr, Arc<()>>;

/// Returns when the node has stopped and the connections have drained.
pub(super) async fn serve_connections(api: Arc<Api>, router: Router, listener: TcpListener) {
    let (mut connections, mut tokens) = (JoinSet::new(), AddressTokens::new());
    let mut cleanup = tokio::time::interval(CLEANUP_INTERVAL);
    loop {
        tokio::select! {
            () = api.services.supervisor.wait_for_stop() => break,
            Some(_) = connections.join_next() => {}
            _ = cleanup.tick() => {
                api.limits.rate.retain_recent();
                tokens.retain(|_, token| Arc::strong_count(token) > 1);
            }
            accepted = listener.accept() => match accepted {
                Ok((stream, peer)) => match admit_connection(&api, &mut tokens, peer.ip()) {
                    Ok(permits) => {
                        let serve = serve_connection(api.clone(), router.clone(), stream, peer.ip());
                        connections.spawn(async move {
                            let _permits = permits;
                            serve.await;
                        });
                    }
                    Err(error) => {
                        api.services.metrics.record_response(error.0.status);
                        refuse_connection(stream, &error).ok();
                    }
                },
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    drop(listener);
    api.services.receipts.release_waiters();
    while connections.join_next().await.is_some() {}
}

fn admit_connection(
    api: &Api,
    tokens: &mut AddressTokens,
    address: IpAddr,
) -> Result<(OwnedSemaphorePermit, Arc<()>), ApiError> {
    let permit = api.limits.connections.try_acquire()?;
    let token = tokens.entry(address).or_default();
    let limit = api.services.config.limits.max_connections_per_address.get();
    if Arc::strong_count(token) > limit as usize {
        let detail = format!("{address} has reached max_connections_per_address, which is {limit}");
        return Err(ApiError::new_retryable(ErrorCode::Overloaded, detail));
    }
    Ok((permit, token.clone()))
}

/// Answers in HTTP/1.1 without reading, so that a refused connection holds no resources.
fn refuse_connection(stream: TcpStream, error: &ApiError) -> std::io::Result<()> {
    let body = serde_json::to_string(&error.0)?;
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\ncontent-type: {PROBLEM_CONTENT_TYPE}\r\n\
         retry-after: 1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.into_std()?.write_all(response.as_bytes())
}

async fn serve_connection(api: Arc<Api>, router: Router, stream: TcpStream, address: IpAddr) {
    stream.set_nodelay(true).ok();
    let (router, has_new_call) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|request| {
        has_new_call.store(true, Ordering::Relaxed);
        let (call, api) = (api.check_rate(address).map(|()| router.call(request)), api.clone());
        async move {
            let response = match call {
                Ok(call) => call.await?,
                Err(error) => error.into_response(),
            };
            api.services.metrics.record_response(response.status().as_u16());
            Ok::<_, Infallible>(response)
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(None)
        .max_buf_size(MAX_HEADER_BYTES);
    builder.http2().timer(TokioTimer::new()).max_concurrent_streams(MAX_CONCURRENT_STREAMS);
    // A client that fails over cancels all of its calls at once.
    builder.http2().max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_idle = async {
        sleep(IDLE_PERIOD).await;
        while has_new_call.swap(false, Ordering::Relaxed) {
            sleep(IDLE_PERIOD).await;
        }
    };
    tokio::select! {
        _ = connection.as_mut() => return,
        _ = api.services.supervisor.run_until_stop(wait_until_idle) => {}
    }
    connection.as_mut().graceful_shutdown();
    timeout(DRAIN_TIMEOUT, connection).await.ok();
}
