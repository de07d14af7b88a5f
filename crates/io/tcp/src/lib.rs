//! TCP listeners and outgoing connections, for peer links and HTTP.
//!
//! Invariants:
//! - If any of a name's first 32 addresses completes the handshake, the others delay the connection
//!   to it by at most one second, even if they drop packets or reach another server (RFC 8305).
//! - A name that gets no answer delays no other name, and occupies no thread of a runtime.

mod resolver;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::resolver::SYSTEM_RESOLVER;

const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_LAST_ATTEMPT_DELAY: Duration = Duration::from_secs(1);
/// Covers the kernel's first retransmission of a SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// With the default of 128, a burst of connections waits a second for a retransmitted SYN.
const LISTEN_BACKLOG: u32 = 4096;

/// Call it inside a Tokio runtime. `[::]` accepts IPv4 too, whatever the host's default.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    if address.is_ipv6() {
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Resolves `address`, which is `host:port`, and returns the first successful result of
/// `perform_handshake`, which needs a timeout of its own.
pub async fn connect_to_host<T, F: Future<Output = io::Result<T>>>(
    address: &str,
    perform_handshake: impl Fn(TcpStream) -> F,
) -> io::Result<T> {
    let addresses = SYSTEM_RESOLVER.resolve_address(address).await?;
    let connect = |address| connect_to_address(address).and_then(&perform_handshake);
    race_attempts(addresses, connect).await
}

/// Otherwise the kernel accepts megabytes of bulk data, behind which a short message would wait.
pub fn limit_unsent_bytes(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(32 << 10)?;
    _ = socket;
    Ok(())
}

/// The key of a limit for each address. One IPv6 host usually controls a whole /64 prefix.
pub fn get_address_prefix(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) if !address.is_loopback() => {
            IpAddr::V6((address.to_bits() >> 64 << 64).into())
        }
        _ => address,
    }
}

/// Starts an attempt whenever one fails or an interval elapses.
async fn race_attempts<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let interval = (MAX_LAST_ATTEMPT_DELAY.checked_div(addresses.len() as u32))
        .ok_or_else(|| io::Error::other("the name has no address"))?
        .min(MAX_ATTEMPT_INTERVAL);
    let mut remaining = addresses.into_iter().peekable();
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(remaining.next().map(&connect));
        let has_remaining = remaining.peek().is_some();
        tokio::select! {
            Some(result) = attempts.next() => if result.is_ok() || attempts.is_empty() && !has_remaining {
                return result;
            },
            () = sleep(interval), if has_remaining => {}
        }
    }
}

/// Sets `SO_REUSEADDR` on outgoing connections too. Otherwise an ephemeral port could not be bound by
/// a validator on this host that is configured to listen on it, and starts later.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    #[cfg(target_os = "linux")]
    limit_loss_delay(&socket);
    Ok(socket)
}

/// Shortens what a lost packet costs, where the kernel allows it. Accepted sockets inherit both options.
///
/// Under CUBIC, a loss of 0.5% leaves a window of about 25 kB, so a proof takes six round trips. BBR
/// keeps its window, also while a link is idle. Most messages are one packet, whose loss only a
/// timeout reveals, by default after 200 ms.
#[cfg(target_os = "linux")]
fn limit_loss_delay(socket: &TcpSocket) {
    use std::os::fd::AsRawFd;

    /// In `linux/tcp.h` since 6.15.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Above the 40 ms by which a peer may delay its acknowledgement.
    const MIN_RETRANSMISSION_TIMEOUT_US: libc::c_int = 50_000;
    socket2::SockRef::from(socket).set_tcp_congestion(b"bbr").ok();
    let value = std::ptr::from_ref(&MIN_RETRANSMISSION_TIMEOUT_US).cast();
    let length = size_of::<libc::c_int>() as libc::socklen_t;
    #[expect(unsafe_code, reason = "the socket is open, and `value` points to `length` bytes")]
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length);
    }
}

async fn connect_to_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    socket.set_nodelay(true)?;
    let result = timeout(CONNECT_TIMEOUT, socket.connect(address)).await;
    result.map_err(|_| create_timeout_error(address, CONNECT_TIMEOUT))?
}

fn create_timeout_error(host: impl std::fmt::Display, duration: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("{host} did not respond within {duration:?}"))
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    const WORKING: u16 = 1;
    const SILENT: u16 = 2;
    const REFUSING: u16 = 3;

    /// Returns the result and the virtual time that it took. A port selects its address's behaviour.
    async fn race_ports(ports: &[u16]) -> (io::Result<()>, Duration) {
        let addresses = ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect();
        let connect = async |address: SocketAddr| match address.port() {
            WORKING => Ok(()),
            SILENT => timeout(CONNECT_TIMEOUT, std::future::pending()).await?,
            _ => Err(io::ErrorKind::ConnectionRefused.into()),
        };
        let start = Instant::now();
        (race_attempts(addresses, connect).await, start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn working_address_is_reached_behind_any_number_of_failing_ones() {
        for failing_count in [1, 2, 30] {
            for (port, max_delay) in [(SILENT, MAX_LAST_ATTEMPT_DELAY), (REFUSING, Duration::ZERO)]
            {
                let ports = [vec![port; failing_count], vec![WORKING]].concat();
                let (result, delay) = race_ports(&ports).await;
                assert!(result.is_ok() && delay <= max_delay, "{ports:?}: {result:?}, {delay:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn name_without_a_working_address_fails() {
        for ports in [&[][..], &[REFUSING], &[SILENT, REFUSING]] {
            assert!(race_ports(ports).await.0.is_err());
        }
    }

    #[tokio::test]
    async fn outgoing_connection_allows_a_listener_on_its_port() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let stream = connect_to_host(&address, async |socket| Ok(socket)).await.unwrap();
        assert!(socket2::SockRef::from(&stream).reuse_address().unwrap());
    }
}
