//! Reads, writes and monitors one authenticated connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use silverbrook_types::ValidatorIndex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout_at};

use crate::chunk::{ChunkHeader, FRAME_OVERHEAD_BYTES, HEADER_BYTES, KEEPALIVE};
use crate::link_monitor::{LinkActivity, LinkMonitor};
use crate::network::Mesh;
use crate::outbox::Outbox;
use crate::rate_limiter::RateLimiter;
use crate::tls::Stream;

/// Each peer may send an equal share of this per second, or `MIN_PEER_BYTES_PER_SECOND`.
const SHARED_BYTES_PER_SECOND: usize = 1 << 30;
const MIN_PEER_BYTES_PER_SECOND: usize = 16 << 20;

struct Connection<'a> {
    mesh: &'a Mesh,
    peer: ValidatorIndex,
    /// Since the last tick.
    has_read: AtomicBool,
    /// Since the last tick, keepalives included.
    has_written: AtomicBool,
    /// Since the last tick, keepalives excluded.
    has_written_frame: AtomicBool,
    /// The reader applies back-pressure, so the silence is not the peer's.
    is_reader_blocked: AtomicBool,
    is_keepalive_due: AtomicBool,
}

pub(crate) fn create_rate_limiter(mesh: &Mesh) -> RateLimiter {
    let validator_count = mesh.validator_count.load(std::sync::atomic::Ordering::Relaxed);
    RateLimiter::new((SHARED_BYTES_PER_SECOND / validator_count).max(MIN_PEER_BYTES_PER_SECOND))
}

/// Runs until the connection fails.
pub(crate) async fn run_connection(
    mesh: &Mesh,
    peer: ValidatorIndex,
    stream: Box<Stream>,
    rate_limiter: &mut RateLimiter,
) -> io::Result<Infallible> {
    let connection = Connection {
        mesh,
        peer,
        has_read: true.into(),
        has_written: true.into(),
        has_written_frame: false.into(),
        is_reader_blocked: false.into(),
        is_keepalive_due: false.into(),
    };
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        result = connection.read_chunks(reader, rate_limiter) => result,
        result = connection.write_chunks(writer) => result,
        result = connection.monitor_progress() => result,
    }
}

impl Connection<'_> {
    async fn read_chunks(
        &self,
        mut reader: impl AsyncRead + Unpin,
        rate_limiter: &mut RateLimiter,
    ) -> io::Result<Infallible> {
        loop {
            let mut header_bytes = [0; HEADER_BYTES];
            reader.read_exact(&mut header_bytes).await?;
            let header = ChunkHeader::decode(header_bytes).ok_or_else(|| {
                io::Error::other(format!("invalid chunk header {header_bytes:02x?}"))
            })?;
            let mut chunk = vec![0; header.length];
            reader.read_exact(&mut chunk).await?;
            self.mesh.counters.received_bytes.add(HEADER_BYTES + header.length);

            self.is_reader_blocked.store(true, Relaxed);
            self.enforce_mute().await?;
            rate_limiter.acquire(header.length + FRAME_OVERHEAD_BYTES).await;
            if header_bytes != KEEPALIVE {
                self.handle_chunk(header, chunk).await?;
            }
            self.is_reader_blocked.store(false, Relaxed);
            self.has_read.store(true, Relaxed);
        }
    }

    /// Waits for the end of a mute. After a long one it fails, which discards the peer's stale backlog.
    async fn enforce_mute(&self) -> io::Result<()> {
        const MAX_BACKLOG_AGE: Duration = Duration::from_secs(10);
        let peer = self.mesh.get_peer(self.peer);
        let get_end_time = || Some(*peer.muted_until.lock()).filter(|&end| end > Instant::now());
        let mut result = Ok(());
        while let Some(end_time) = get_end_time() {
            if end_time > Instant::now() + MAX_BACKLOG_AGE {
                result =
                    Err(io::Error::other("the peer's mute ended, and its backlog is discarded"));
            }
            timeout_at(end_time, peer.mute_changed.notified()).await.ok();
        }
        result
    }

    async fn handle_chunk(&self, header: ChunkHeader, chunk: Vec<u8>) -> io::Result<()> {
        let (mesh, peer) = (self.mesh, self.peer);
        let inbox = mesh.get_inbox(header.lane);
        let is_single_chunk = header.is_first && header.is_last;
        if !header.lane.is_background() {
            poll_fn(|context| inbox.lock().poll_capacity(peer, is_single_chunk, context.waker()))
                .await;
        }
        let Some(frame) = mesh.reassembly.lock().push_chunk(peer, header, chunk)? else {
            return Ok(());
        };
        let mut inbox = inbox.lock();
        if header.lane.is_background() && inbox.must_drop_frame(peer, is_single_chunk) {
            mesh.counters.dropped_inbound_frames.add(1);
        } else {
            mesh.counters.received_frames.add(1);
            inbox.push_frame(peer, header.lane, frame.into());
        }
        Ok(())
    }

    async fn write_chunks(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let peer = self.mesh.get_peer(self.peer);
        loop {
            let chunks = peer.outbox.lock().as_mut().map(Outbox::take_chunks);
            let (mut buffer, frame_count) = chunks.unwrap_or_default();
            let is_keepalive_due = self.is_keepalive_due.swap(false, Relaxed);
            if !buffer.is_empty() {
                self.has_written_frame.store(true, Relaxed);
            } else if is_keepalive_due {
                buffer.extend(KEEPALIVE);
            } else {
                peer.writer_wakeup.notified().await;
                continue;
            }
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            self.has_written.store(true, Relaxed);
            self.mesh.counters.sent_bytes.add(buffer.len());
            self.mesh.counters.sent_frames.add(frame_count);
        }
    }

    async fn monitor_progress(&self) -> io::Result<Infallible> {
        let mesh = self.mesh;
        let mut monitor =
            LinkMonitor::new(mesh.silence_timeout, mesh.validator_count.load(Relaxed));
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let delay = monitor.get_first_delay(unix_time, [mesh.index, self.peer]);
        let mut ticks = interval_at(Instant::now() + delay, monitor.period());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let activity = LinkActivity {
                is_live: self.has_read.swap(false, Relaxed) || self.is_reader_blocked.load(Relaxed),
                has_written: self.has_written.swap(false, Relaxed),
                has_written_frame: self.has_written_frame.swap(false, Relaxed),
            };
            if monitor.handle_tick(activity)? {
                self.is_keepalive_due.store(true, Relaxed);
                mesh.get_peer(self.peer).writer_wakeup.notify_one();
            }
        }
    }
}
