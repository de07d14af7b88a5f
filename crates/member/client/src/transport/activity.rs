//! A socket that records when its connection last showed that it works.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

pub(super) struct MonitoredSocket {
    socket: TcpStream,
    /// When bytes last arrived, or the peer's acknowledgements made room in a full send buffer.
    last_active_at: Arc<Mutex<Instant>>,
    is_send_buffer_full: bool,
}

impl MonitoredSocket {
    pub fn new(socket: TcpStream, last_active_at: Arc<Mutex<Instant>>) -> io::Result<Self> {
        // Otherwise an upload would show no progress while the kernel sends megabytes.
        silverbrook_tcp::limit_unsent_bytes(&socket)?;
        Ok(Self { socket, last_active_at, is_send_buffer_full: false })
    }

    fn record_write(&mut self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if std::mem::replace(&mut self.is_send_buffer_full, result.is_pending())
            && result.is_ready()
        {
            *self.last_active_at.lock() = Instant::now();
        }
        result
    }
}

impl AsyncRead for MonitoredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        *self.last_active_at.lock() = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MonitoredSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl hyper_util::client::legacy::connect::Connection for MonitoredSocket {
    fn connected(&self) -> hyper_util::client::legacy::connect::Connected {
        self.socket.connected()
    }
}
