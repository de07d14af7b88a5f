//! Keeps one connection to each peer: accepting, dialing and backoff.
//!
//! Both sides dial, so that a restarted validator does not wait for its peers' backoff. The side
//! with the lower index selects the connection, by writing one byte on it.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_tcp::{connect_to_host, get_address_prefix, limit_unsent_bytes};
use silverbrook_types::ValidatorIndex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::PeerConfig;
use crate::connection::{create_rate_limiter, run_connection};
use crate::instances::InstanceId;
use crate::network::Mesh;
use crate::rate_limiter::RateLimiter;
use crate::tls::Stream;

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The higher index waits this much longer before it dials, which avoids most double handshakes.
const SECOND_DIALER_DELAY: Duration = Duration::from_millis(150);
/// A connection offered this soon after the current one is a simultaneous dial, not a restart.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Over this, the oldest of the address prefix that has most is aborted, so that idle connections and
/// queued queries cannot exclude a validator.
const MAX_INBOUND_HANDSHAKES: usize = 256;
/// Bounds the CPU time of unauthenticated handshakes to about a quarter of a core.
const MAX_ACCEPTS_PER_SECOND: usize = 1024;

pub(crate) async fn accept_connections(mesh: Arc<Mesh>, listener: TcpListener) {
    let mut rate_limiter = RateLimiter::new(MAX_ACCEPTS_PER_SECOND);
    let mut tasks = JoinSet::new();
    let mut handshakes = VecDeque::<(IpAddr, AbortHandle)>::new();
    loop {
        rate_limiter.acquire(1).await;
        let (mut socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                sleep(10 * MIN_BACKOFF).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        handshakes.retain(|(_, handshake)| !handshake.is_finished());
        if handshakes.len() >= MAX_INBOUND_HANDSHAKES
            && let Some(oldest) = evict_handshake(&mut handshakes)
        {
            oldest.abort();
            mesh.counters.failed_handshakes.add(1);
        }
        let (mesh, prefix) = (mesh.clone(), get_address_prefix(address.ip().to_canonical()));
        let handshake = tasks.spawn(async move {
            let result = match mesh.public_server.try_serve(&mut socket, prefix).await {
                Ok(true) => return,
                Ok(false) => perform_handshake(&mesh, socket, None).await,
                Err(error) => Err(error),
            };
            match result {
                // A full channel already holds a connection from this peer.
                Ok((peer, stream)) => drop(mesh.get_peer(peer).accepted_streams.try_send(stream)),
                Err(error) => {
                    tracing::debug!(%address, %error, "inbound handshake failed");
                    mesh.counters.failed_handshakes.add(1);
                }
            }
        });
        handshakes.push_back((prefix, handshake));
    }
}

fn evict_handshake(handshakes: &mut VecDeque<(IpAddr, AbortHandle)>) -> Option<AbortHandle> {
    let counts = handshakes.iter().counts_by(|&(prefix, _)| prefix);
    let index = handshakes.iter().position_min_by_key(|(prefix, _)| Reverse(counts[prefix]))?;
    handshakes.remove(index).map(|(_, handshake)| handshake)
}

/// Keeps a link for as long as `peer` has one key, and then starts over.
pub(crate) async fn maintain_peer(
    mesh: Arc<Mesh>,
    peer: ValidatorIndex,
    mut accepted_streams: mpsc::Receiver<Box<Stream>>,
) {
    let mut configs = mesh.get_peer(peer).config.subscribe();
    let get_key = |config: &Option<PeerConfig>| config.as_ref().map(|config| config.identity_key);
    while let Ok(key) = configs.wait_for(Option::is_some).await.map(|config| get_key(&config)) {
        tokio::select! {
            () = Box::pin(maintain_link(&mesh, peer, &mut accepted_streams)) => {}
            _ = configs.wait_for(|config| get_key(config) != key) => {}
        }
        tracing::info!(%peer, "the peer's key is retired");
        *mesh.get_peer(peer).muted_until.lock() = Instant::now();
        *mesh.get_peer(peer).instances.lock() = Default::default();
        mesh.reset_link(peer, false);
    }
}

async fn maintain_link(
    mesh: &Mesh,
    peer: ValidatorIndex,
    accepted_streams: &mut mpsc::Receiver<Box<Stream>>,
) {
    let is_selector = mesh.index < peer;
    let mut backoff = MIN_BACKOFF;
    // A peer gains no budget by reconnecting.
    let mut rate_limiter = create_rate_limiter(mesh);
    loop {
        let mut stream = tokio::select! {
            stream = Box::pin(dial_until_connected(mesh, peer, &mut backoff)) => stream,
            Some(stream) = accepted_streams.recv() => stream,
        };
        let error = loop {
            if mesh.authenticator.find_peer(&stream).ok() != Some(peer) {
                break io::Error::other("the key was retired during the handshake");
            }
            if is_selector && let Err(error) = select_stream(&mut stream).await {
                break error;
            }
            tracing::debug!(%peer, "link is up");
            mesh.reset_link(peer, true);
            let start_time = Instant::now();
            let receive_replacement = async {
                loop {
                    let stream = accepted_streams.recv().await?;
                    if !is_selector || start_time.elapsed() >= MIN_REPLACEMENT_AGE {
                        return Some(stream);
                    }
                }
            };
            stream = tokio::select! {
                Err(error) = run_connection(mesh, peer, stream, &mut rate_limiter) => {
                    if start_time.elapsed() >= MAX_BACKOFF {
                        backoff = MIN_BACKOFF;
                    }
                    break error;
                }
                Some(replacement) = receive_replacement => replacement,
            };
        };
        // Frames are delimited, so a close without TLS's closing alert is an ordinary one.
        let is_closed = error.kind() == io::ErrorKind::UnexpectedEof;
        let reason = if is_closed { "the peer closed it".into() } else { error.to_string() };
        tracing::info!(%peer, reason, "link is down");
        mesh.reset_link(peer, false);
    }
}

async fn dial_until_connected(
    mesh: &Mesh,
    peer: ValidatorIndex,
    backoff: &mut Duration,
) -> Box<Stream> {
    let extra_delay = if mesh.index < peer { Duration::ZERO } else { SECOND_DIALER_DELAY };
    let (start_time, mut has_warned) = (Instant::now(), false);
    loop {
        sleep(extra_delay + backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        *backoff = (2 * *backoff).min(MAX_BACKOFF);
        let config = mesh.get_peer(peer).config.borrow().clone();
        let Some(address) = config.and_then(|config| config.address) else { continue };
        match connect_to_host(&address, |socket| perform_handshake(mesh, socket, Some(peer))).await
        {
            Ok((_, stream)) => return stream,
            Err(error) if !has_warned && needs_operator(&error, start_time.elapsed()) => {
                tracing::warn!(%peer, address, %error, "cannot connect to a peer; still retrying");
                has_warned = true;
            }
            Err(error) => tracing::debug!(%peer, address, %error, "cannot connect to a peer"),
        }
    }
}

/// A wrong key, ledger or address needs attention at once. A peer that is still starting does not.
fn needs_operator(error: &io::Error, downtime: Duration) -> bool {
    const MAX_QUIET_DOWNTIME: Duration = Duration::from_secs(120);
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::Other)
        || downtime >= MAX_QUIET_DOWNTIME
}

/// Authenticates the other side, exchanges instance ids and, if the other side has the lower index,
/// waits until it selects `socket`.
async fn perform_handshake(
    mesh: &Mesh,
    socket: TcpStream,
    dialed_peer: Option<ValidatorIndex>,
) -> io::Result<(ValidatorIndex, Box<Stream>)> {
    socket.set_nodelay(true)?;
    limit_unsent_bytes(&socket)?;
    let (started_at, address) = (Instant::now(), socket.peer_addr()?);
    let handshake = async {
        let (peer, mut stream) = match dialed_peer {
            Some(_) => mesh.authenticator.connect(socket).await?,
            None => mesh.authenticator.accept(socket).await?,
        };
        if peer == mesh.index || dialed_peer.is_some_and(|expected| expected != peer) {
            return Err(io::Error::other(format!("reached validator {peer}: check the peer list")));
        }
        stream.write_u64(mesh.instance_id).await?;
        stream.flush().await?;
        record_instance(mesh, peer, stream.read_u64().await?, address, started_at);
        if peer < mesh.index {
            stream.read_u8().await?;
        }
        Ok((peer, Box::new(stream)))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

fn record_instance(
    mesh: &Mesh,
    peer: ValidatorIndex,
    id: InstanceId,
    address: SocketAddr,
    started_at: Instant,
) {
    let (mut instances, now) = (mesh.get_peer(peer).instances.lock(), Instant::now());
    let was_duplicated = instances.is_duplicated(now);
    instances.record_handshake(id, started_at, now);
    if instances.is_duplicated(now) && !was_duplicated {
        tracing::warn!(%peer, host = %address.ip(), "two processes run with a peer's validator key");
    }
}

async fn select_stream(stream: &mut Stream) -> io::Result<()> {
    let write_selection = async {
        stream.write_u8(1).await?;
        stream.flush().await
    };
    timeout(HANDSHAKE_TIMEOUT, write_selection).await?
}
