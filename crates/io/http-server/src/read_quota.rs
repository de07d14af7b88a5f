//! Stops a connection from reading further ahead than its calls have run.
//!
//! h2 reads all available frames before it yields a stream. It sends GOAWAY if too many of them
//! reset a stream that it has not yielded, or are small DATA frames that no call has consumed. A
//! correct caller reaches any such limit while the server is paused, unless reads have a quota.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};

/// The last read may exceed it by the size of h2's read buffer.
const QUOTA_BYTES: usize = 32 << 10;

/// Counts the bytes read since the last renewal. It registers no waker, so one task must poll the
/// reader and then [`Self::renew_when_spent`].
#[derive(Clone, Default)]
pub(crate) struct ReadQuota(Arc<AtomicUsize>);

pub(crate) struct QuotaReader<R> {
    pub reader: R,
    pub quota: ReadQuota,
}

impl ReadQuota {
    pub async fn renew_when_spent(&self) {
        poll_fn(|_| if self.is_spent() { Poll::Ready(()) } else { Poll::Pending }).await;
        self.0.store(0, Relaxed);
    }

    fn is_spent(&self) -> bool {
        self.0.load(Relaxed) >= QUOTA_BYTES
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for QuotaReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.quota.is_spent() {
            return Poll::Pending;
        }
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        self.quota.0.fetch_add(buffer.filled().len() - initial_length, Relaxed);
        Poll::Ready(Ok(()))
    }
}
