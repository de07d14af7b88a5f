//! One plain request and response on the peer port, for data that authenticates itself.
//!
//! A validator that has missed a change of keys can complete no handshake, so it learns of the change
//! here.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_fair_semaphore::FairSemaphore;
use silverbrook_tcp::connect_to_host;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::rate_limiter::RateLimiter;

/// No TLS record starts with this byte.
const REQUEST_MARKER: u8 = b'S';
/// Every caller may buffer a request of this size at once.
pub const SMALL_PUBLIC_REQUEST_BYTES: usize = 32 << 10;
/// The callers that may buffer more, up to `MAX_MESSAGE_BYTES`. A longer request is cut.
const MAX_LARGE_REQUESTS: usize = 4;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SERVED_BYTES_PER_SECOND: usize = 8 << 20;

/// Maps a request from anyone, with its address prefix, to its response. It must not block.
pub type PublicHandler = Arc<dyn Fn(IpAddr, &[u8]) -> Vec<u8> + Send + Sync>;

pub(crate) struct PublicServer {
    handler: PublicHandler,
    /// Address prefixes get `rate_limiter` in turn.
    queue: FairSemaphore<IpAddr>,
    rate_limiter: Mutex<RateLimiter>,
    large_requests: FairSemaphore<IpAddr>,
}

/// Calls the [`PublicHandler`] of the validator at `address`. A longer response is cut at `max_bytes`.
pub async fn call_public_handler(
    address: &str,
    request: &[u8],
    max_bytes: usize,
) -> io::Result<Vec<u8>> {
    let exchange = async {
        let mut socket = connect_to_host(address, |socket| async { Ok(socket) }).await?;
        socket.write_all(&[&[REQUEST_MARKER], request].concat()).await?;
        socket.shutdown().await?;
        read_limited(&mut socket, max_bytes).await
    };
    timeout(EXCHANGE_TIMEOUT, exchange).await?
}

impl PublicServer {
    pub fn new(handler: PublicHandler) -> Self {
        let rate_limiter = Mutex::new(RateLimiter::new(MAX_SERVED_BYTES_PER_SECOND));
        let large_requests = FairSemaphore::new(MAX_LARGE_REQUESTS);
        Self { handler, queue: FairSemaphore::new(1), rate_limiter, large_requests }
    }

    /// Returns false, with nothing read, if `socket` does not start with a public request.
    pub async fn try_serve(&self, socket: &mut TcpStream, prefix: IpAddr) -> io::Result<bool> {
        let serve = async {
            let mut marker = [0];
            socket.peek(&mut marker).await?;
            if marker != [REQUEST_MARKER] {
                return Ok(false);
            }
            socket.read_u8().await?;
            let mut request = read_limited(socket, SMALL_PUBLIC_REQUEST_BYTES + 1).await?;
            let mut memory_permit = None;
            if request.len() > SMALL_PUBLIC_REQUEST_BYTES {
                memory_permit = Some(self.large_requests.acquire(prefix).await);
                request.extend(read_limited(socket, MAX_MESSAGE_BYTES - request.len()).await?);
            }
            let permit = self.queue.acquire(prefix).await;
            let mut rate_limiter = self.rate_limiter.lock().await;
            // A caller that was aborted has not waited for its overdraft.
            rate_limiter.acquire(0).await;
            let response = (self.handler)(prefix, &request);
            drop((request, memory_permit));
            rate_limiter.acquire(response.len()).await;
            drop((rate_limiter, permit));
            socket.write_all(&response).await.map(|()| true)
        };
        timeout(EXCHANGE_TIMEOUT, serve).await?
    }
}

async fn read_limited(socket: &mut TcpStream, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    socket.take(max_bytes as u64).read_to_end(&mut bytes).await.map(|_| bytes)
}
