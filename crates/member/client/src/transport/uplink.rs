//! Sends long bodies to one validator in turn, and shows their progress.
//!
//! Interleaved on a slow link, all bodies would arrive at the end, after their hedge delays and the
//! validator's timeout. A body consists of chunks, each of which is dropped once the socket has taken it.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

/// A body of at most this size waits for no turn. One chunk in each hedge delay of 700 ms counts as
/// progress, which is 190 kbit/s.
pub(super) const CHUNK_BYTES: usize = 16 << 10;
/// The bodies that are uploaded at once. At 512 kbit/s they arrive within a validator's timeout of 5 s.
const MAX_UPLOADING_BYTES: usize = 256 << 10;
/// Beyond this, a sender signs no further request, which would only age while it waits.
const MAX_QUEUED_BYTES: usize = MAX_UPLOADING_BYTES;
/// A chunk that follows the previous one later than this has waited for the link.
const MIN_LINK_DELAY: Duration = Duration::from_millis(10);
/// Bound on the time that the last chunks spend in buffers.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Uplink {
    /// One for each byte of the bodies that have their turn.
    permits: Arc<Semaphore>,
    /// Of the long bodies that wait or are being uploaded.
    queued_bytes: watch::Sender<usize>,
    written_at: Mutex<Instant>,
    /// When the link last took a chunk that had to wait for it. That shows the peer's acknowledgements.
    progressed_at: Mutex<Option<Instant>>,
}

/// The state of one call's upload.
#[derive(Clone, Default)]
pub(crate) struct UploadProgress(Arc<Mutex<Stage>>);

#[derive(Default)]
enum Stage {
    #[default]
    Unstarted,
    Waiting(Arc<Uplink>),
    /// With the start of its turn.
    Sending(Arc<Uplink>, Instant),
    /// With the time by which it has probably arrived.
    Sent(Instant),
}

/// A body's entry in the queue. Dropping it ends its turn.
struct Upload {
    uplink: Arc<Uplink>,
    progress: UploadProgress,
    byte_count: usize,
    permit: Option<OwnedSemaphorePermit>,
}

/// `None` once the turn has ended.
type SharedUpload = Arc<Mutex<Option<Upload>>>;

/// Ends the turn of a call that fails or is cancelled while its connection still holds the body.
pub(super) struct UploadGuard(SharedUpload);

struct Chunk {
    bytes: Bytes,
    upload: SharedUpload,
    is_last: bool,
}

#[derive(Default)]
pub(super) struct RequestBody {
    remaining: Bytes,
    upload: Option<SharedUpload>,
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_UPLOADING_BYTES)),
            queued_bytes: watch::Sender::default(),
            written_at: Mutex::new(Instant::now()),
            progressed_at: Mutex::default(),
        }
    }
}

impl Uplink {
    /// Waits for the turn of `bytes`. The call holds the guard until it ends.
    pub(super) async fn create_body(
        self: &Arc<Self>,
        bytes: Bytes,
        progress: Option<&UploadProgress>,
    ) -> (RequestBody, Option<UploadGuard>) {
        let (byte_count, mut body) = (bytes.len(), RequestBody { remaining: bytes, upload: None });
        if byte_count <= CHUNK_BYTES {
            return (body, None);
        }
        let progress = progress.cloned().unwrap_or_default();
        *progress.0.lock() = Stage::Waiting(self.clone());
        self.queued_bytes.send_modify(|bytes| *bytes += byte_count);
        let mut upload = Upload { uplink: self.clone(), progress, byte_count, permit: None };
        let permit_count = byte_count.min(MAX_UPLOADING_BYTES) as u32;
        upload.permit = self.permits.clone().acquire_many_owned(permit_count).await.ok();
        *upload.progress.0.lock() = Stage::Sending(self.clone(), Instant::now());
        let upload = Arc::new(Mutex::new(Some(upload)));
        body.upload = Some(upload.clone());
        (body, Some(UploadGuard(upload)))
    }

    pub(crate) fn has_capacity(&self) -> bool {
        *self.queued_bytes.borrow() <= MAX_QUEUED_BYTES
    }

    pub(crate) async fn wait_for_capacity(&self) {
        _ = self.queued_bytes.subscribe().wait_for(|&bytes| bytes <= MAX_QUEUED_BYTES).await;
    }

    pub(crate) fn get_progressed_at(&self) -> Option<Instant> {
        *self.progressed_at.lock()
    }
}

impl UploadProgress {
    /// The time until which the link, and not the validator, explains the lack of a response.
    pub(crate) fn get_active_until(&self) -> Option<Instant> {
        match &*self.0.lock() {
            Stage::Unstarted => None,
            Stage::Waiting(uplink) | Stage::Sending(uplink, _) => uplink.get_progressed_at(),
            Stage::Sent(arrived_at) => Some(*arrived_at),
        }
    }

    pub(crate) fn is_waiting(&self) -> bool {
        matches!(*self.0.lock(), Stage::Waiting(_))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let (now, mut stage) = (Instant::now(), self.progress.0.lock());
        *stage = match *stage {
            Stage::Sending(_, start) => Stage::Sent(now + (now - start).min(MAX_DRAIN_TIME)),
            _ => Stage::Unstarted,
        };
        self.uplink.queued_bytes.send_modify(|bytes| *bytes -= self.byte_count);
    }
}

impl Drop for UploadGuard {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let (now, mut upload) = (Instant::now(), self.upload.lock());
        if let Some(Upload { progress, .. }) = &*upload
            && let Stage::Sending(uplink, start) = &*progress.0.lock()
        {
            let written_at = std::mem::replace(&mut *uplink.written_at.lock(), now);
            if now - written_at.max(*start) >= MIN_LINK_DELAY {
                *uplink.progressed_at.lock() = Some(now);
            }
        }
        upload.take_if(|_| self.is_last);
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let chunk_bytes = self.remaining.len().min(CHUNK_BYTES);
        let bytes = self.remaining.split_to(chunk_bytes);
        let chunk = match self.upload.clone() {
            Some(upload) => {
                Bytes::from_owner(Chunk { bytes, upload, is_last: self.remaining.is_empty() })
            }
            None => bytes,
        };
        Poll::Ready((chunk_bytes > 0).then(|| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.len() as u64)
    }
}
