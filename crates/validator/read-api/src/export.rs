//! A large response body that gives up its memory and its permit for another call.
//!
//! A connection does not poll a body while its client is not reading, so a task moves the content to a file,
//! and drops it at a deadline. A client on a slow link may read beyond that, until another call needs the space.

use std::fs::File;
use std::io::{Error, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use silverbrook_fair_semaphore::FairPermit;
use silverbrook_http_server::CallerId;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep};

use crate::spool::{Spool, SpoolPermit};

const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 500_000.0;
/// After the deadline, an export ends once its client has taken no frame for this long.
const MAX_PAUSE: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// An export that takes longer moves to a file if another call waits.
const SPOOL_DELAY: Duration = Duration::from_millis(500);
/// Each frame is a copy, so that a connection's write queue does not keep the content allocated.
const FRAME_BYTES: usize = 64 << 10;

pub struct ExportPermit {
    pub(crate) memory: FairPermit,
    pub(crate) caller: Option<CallerId>,
    /// A slow download must not keep the store open after a mirror has stopped its services.
    pub(crate) spool: Weak<Spool>,
}

struct Content {
    source: Source,
    read_at: Instant,
}

enum Source {
    Memory(Arc<Vec<u8>>, FairPermit),
    File(Arc<File>, SpoolPermit),
}

/// `None` after the deadline.
type SharedContent = Mutex<Option<Content>>;

pub(crate) struct ExportBody {
    content: Arc<SharedContent>,
    /// The part that no frame has had yet.
    remaining: Range<usize>,
    file_read: Option<JoinHandle<Result<Bytes, Error>>>,
}

impl ExportBody {
    pub fn new(bytes: Vec<u8>, permit: ExportPermit) -> Self {
        let transfer_time = Duration::from_secs_f64(bytes.len() as f64 / MIN_BYTES_PER_SECOND);
        Self::with_timeout(bytes, permit, BASE_TIMEOUT + transfer_time)
    }

    fn with_timeout(bytes: Vec<u8>, permit: ExportPermit, timeout: Duration) -> Self {
        let (ExportPermit { memory, caller, mut spool }, start) = (permit, Instant::now());
        let (remaining, source) = (0..bytes.len(), Source::Memory(Arc::new(bytes), memory));
        let content = Arc::new(Mutex::new(Some(Content { source, read_at: start })));
        let weak_content = Arc::downgrade(&content);
        tokio::spawn(async move {
            let is_overdue = |it: &mut Content| {
                start.elapsed() >= timeout
                    && (it.source.is_contended() || it.read_at.elapsed() > MAX_PAUSE)
            };
            while weak_content.upgrade().is_some_and(|it| it.lock().take_if(is_overdue).is_none()) {
                if start.elapsed() >= SPOOL_DELAY
                    && let Err(error) = move_to_file(&weak_content, &spool, caller).await
                {
                    tracing::debug!(%error, "cannot move an export to a file");
                    spool = Weak::new();
                }
                sleep(CHECK_INTERVAL).await;
            }
        });
        Self { content, remaining, file_read: None }
    }

    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, Error>> {
        let (offset, length) = (self.remaining.start, self.remaining.len().min(FRAME_BYTES));
        loop {
            if let Some(read) = &mut self.file_read {
                let result = ready!(Pin::new(read).poll(context));
                self.file_read = None;
                return Poll::Ready(result?);
            }
            let mut content = self.content.lock();
            let Content { source, read_at } = content.as_mut().ok_or(ErrorKind::TimedOut)?;
            *read_at = Instant::now();
            let file = match source {
                Source::Memory(bytes, _) => {
                    return Poll::Ready(Ok(Bytes::copy_from_slice(&bytes[offset..][..length])));
                }
                Source::File(file, _) => file.clone(),
            };
            self.file_read = Some(spawn_blocking(move || {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, offset as u64).map(|()| bytes.into())
            }));
        }
    }
}

impl Source {
    fn is_contended(&self) -> bool {
        match self {
            Self::Memory(_, permit) => permit.is_contended(),
            Self::File(_, permit) => permit.is_contended(),
        }
    }
}

/// Does nothing unless another call waits for the memory, and `spool` has a permit.
async fn move_to_file(
    content: &Weak<SharedContent>,
    spool: &Weak<Spool>,
    caller: Option<CallerId>,
) -> Result<(), Error> {
    let bytes = content.upgrade().and_then(|content| match &content.lock().as_ref()?.source {
        Source::Memory(bytes, permit) if permit.is_contended() => Some(bytes.clone()),
        _ => None,
    });
    let Some((bytes, spool)) = bytes.zip(spool.upgrade()) else { return Ok(()) };
    let Some(permit) = spool.try_acquire(caller) else { return Ok(()) };
    let write = move || spool.write_file(&bytes);
    let source = Source::File(Arc::new(spawn_blocking(write).await??), permit);
    if let Some(content) = content.upgrade()
        && let Some(content) = content.lock().as_mut()
    {
        content.source = source;
    }
    Ok(())
}

impl Body for ExportBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        if self.remaining.is_empty() {
            return Poll::Ready(None);
        }
        let bytes = ready!(self.poll_bytes(context))?;
        self.remaining.start += bytes.len();
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use silverbrook_fair_semaphore::FairSemaphore;

    use super::*;

    /// Its export cannot move to a file.
    fn create_permit(memory: FairPermit) -> ExportPermit {
        ExportPermit { memory, caller: None, spool: Weak::new() }
    }

    #[tokio::test]
    async fn slow_body_moves_to_a_file_for_a_waiting_call_and_stays_complete() {
        let (permits, spool) = (FairSemaphore::new(1), Spool::new(|_| tempfile::tempfile()));
        let (memory, caller) = (permits.acquire("slow").await, CallerId::Anonymous);
        let permit = ExportPermit { memory, caller: Some(caller), spool: Arc::downgrade(&spool) };
        let expected: Vec<_> = (0..3 * FRAME_BYTES + 7).map(|index| (index % 251) as u8).collect();
        let mut body =
            ExportBody::with_timeout(expected.clone(), permit, Duration::from_secs(3600));
        let first = body.frame().await.unwrap().unwrap().into_data().unwrap();
        tokio::time::timeout(Duration::from_secs(90), permits.acquire("other")).await.unwrap();
        assert!(spool.has_caller(caller));
        assert_eq!([first, body.collect().await.unwrap().to_bytes()].concat(), expected);
        assert!(!spool.has_caller(caller));
    }

    #[tokio::test]
    async fn body_read_before_the_deadline_is_complete_and_returns_its_permit() {
        let permits = FairSemaphore::new(1);
        let expected: Vec<_> = (0..2 * FRAME_BYTES + 7).map(|index| (index % 251) as u8).collect();
        let permit = create_permit(permits.acquire(()).await);
        let body = ExportBody::with_timeout(expected.clone(), permit, Duration::from_secs(3600));
        assert!(permits.is_share_in_use(&()));
        assert_eq!(body.collect().await.unwrap().to_bytes(), expected);
        assert!(!permits.is_share_in_use(&()));
    }

    #[tokio::test]
    async fn body_is_read_beyond_the_deadline_until_another_call_waits() {
        let permits = FairSemaphore::new(1);
        let permit = create_permit(permits.acquire("slow").await);
        let mut body =
            ExportBody::with_timeout(vec![0; 1000 * FRAME_BYTES], permit, Duration::ZERO);
        let mut read_slowly = async || {
            sleep(CHECK_INTERVAL).await;
            body.frame().await.unwrap().is_ok()
        };
        for _ in 0..5 {
            assert!(read_slowly().await);
        }
        let count_frames = async {
            let mut frame_count = 0;
            while read_slowly().await {
                frame_count += 1;
                assert!(frame_count < 100, "the other call still waits");
            }
        };
        tokio::join!(permits.acquire("other"), count_frames);
    }

    #[tokio::test]
    async fn unread_body_returns_its_permit_at_the_deadline_and_then_fails() {
        let permits = FairSemaphore::new(1);
        let permit = create_permit(permits.acquire(()).await);
        let mut body = ExportBody::with_timeout(vec![0; 2 * FRAME_BYTES], permit, Duration::ZERO);
        let _queued_frame = body.frame().await.unwrap().unwrap();
        let release = async {
            while permits.is_share_in_use(&()) {
                tokio::task::yield_now().await;
            }
        };
        assert!(tokio::time::timeout(Duration::from_secs(90), release).await.is_ok());
        assert_eq!(body.collect().await.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
