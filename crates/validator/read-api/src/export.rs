//! A large response body that gives up its memory and its permit at a deadline.
//!
//! A connection does not poll a body while its client is not reading, so a timer drops the content.
//! A client on a slow link may read beyond the deadline, until another call needs the permit.

use std::io::{Error, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use silverbrook_fair_semaphore::FairPermit;
use tokio::time::{Instant, sleep};

const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 500_000.0;
/// After the deadline, an export ends once its client has taken no frame for this long.
const MAX_PAUSE: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Each frame is a copy, so that a connection's write queue does not keep the content allocated.
const FRAME_BYTES: usize = 64 << 10;

struct Content {
    bytes: Vec<u8>,
    permit: FairPermit,
    read_at: Instant,
}

pub(crate) struct ExportBody {
    /// `None` after the deadline.
    content: Arc<Mutex<Option<Content>>>,
    remaining_bytes: usize,
}

impl ExportBody {
    pub fn new(bytes: Vec<u8>, permit: FairPermit) -> Self {
        let transfer_time = Duration::from_secs_f64(bytes.len() as f64 / MIN_BYTES_PER_SECOND);
        Self::with_timeout(bytes, permit, BASE_TIMEOUT + transfer_time)
    }

    fn with_timeout(bytes: Vec<u8>, permit: FairPermit, timeout: Duration) -> Self {
        let remaining_bytes = bytes.len();
        let content =
            Arc::new(Mutex::new(Some(Content { bytes, permit, read_at: Instant::now() })));
        let weak_content = Arc::downgrade(&content);
        tokio::spawn(async move {
            sleep(timeout).await;
            let is_overdue =
                |it: &mut Content| it.permit.is_contended() || it.read_at.elapsed() > MAX_PAUSE;
            while weak_content.upgrade().is_some_and(|it| it.lock().take_if(is_overdue).is_none()) {
                sleep(CHECK_INTERVAL).await;
            }
        });
        Self { content, remaining_bytes }
    }

    fn take_frame(&mut self) -> Result<Frame<Bytes>, Error> {
        let mut content = self.content.lock();
        let Content { bytes, read_at, .. } = content.as_mut().ok_or(ErrorKind::TimedOut)?;
        *read_at = Instant::now();
        let length = self.remaining_bytes.min(FRAME_BYTES);
        let data = Bytes::copy_from_slice(&bytes[bytes.len() - self.remaining_bytes..][..length]);
        self.remaining_bytes -= length;
        Ok(Frame::data(data))
    }
}

impl Body for ExportBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        Poll::Ready((self.remaining_bytes > 0).then(|| self.take_frame()))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes as u64)
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use silverbrook_fair_semaphore::FairSemaphore;

    use super::*;

    #[tokio::test]
    async fn body_read_before_the_deadline_is_complete_and_returns_its_permit() {
        let permits = FairSemaphore::new(1);
        let expected: Vec<_> = (0..2 * FRAME_BYTES + 7).map(|index| (index % 251) as u8).collect();
        let permit = permits.acquire(()).await;
        let body = ExportBody::with_timeout(expected.clone(), permit, Duration::from_secs(3600));
        assert!(permits.is_share_in_use(&()));
        assert_eq!(body.collect().await.unwrap().to_bytes(), expected);
        assert!(!permits.is_share_in_use(&()));
    }

    #[tokio::test]
    async fn body_is_read_beyond_the_deadline_until_another_call_waits() {
        let permits = FairSemaphore::new(1);
        let permit = permits.acquire("slow").await;
        let mut body =
            ExportBody::with_timeout(vec![0; 1000 * FRAME_BYTES], permit, Duration::ZERO);
        let mut read_slowly = async || {
            sleep(CHECK_INTERVAL).await;
            body.take_frame().is_ok()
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
        let permit = permits.acquire(()).await;
        let mut body = ExportBody::with_timeout(vec![0; 2 * FRAME_BYTES], permit, Duration::ZERO);
        let _queued_frame = body.take_frame().unwrap();
        let release = async {
            while permits.is_share_in_use(&()) {
                tokio::task::yield_now().await;
            }
        };
        assert!(tokio::time::timeout(Duration::from_secs(90), release).await.is_ok());
        assert_eq!(body.collect().await.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
