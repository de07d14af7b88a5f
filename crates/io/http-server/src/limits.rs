//! The limits of a server.

use std::io;
use std::time::Duration;

const MIN_OVERFLOW_CONNECTIONS: usize = 16;
const CONNECTIONS_PER_OVERFLOW_CONNECTION: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    pub max_connections: usize,
    pub max_connections_per_address: usize,
    /// Authenticated calls whose handlers are running. Each further 2 KiB of a call's headers count
    /// as another call.
    pub max_calls: usize,
    /// The same for each class of anonymous calls. One address may have half of them.
    pub max_anonymous_calls: usize,
    pub max_body_bytes: usize,
    /// The bodies of the authenticated calls whose handlers are running, each rounded down to 2 KiB.
    pub max_open_body_bytes: usize,
    /// Incomplete requests, unsent responses and stream tables of all connections. Past it, the
    /// connections that hold the most are closed.
    pub max_buffered_bytes: usize,
    /// Unsent responses of one connection. Past it, its reads are refused.
    pub max_unsent_bytes: usize,
    /// Time from a request's headers to the end of its body.
    pub body_timeout: Duration,
    /// A connection is closed once a response frame has been unsent for one to two such periods.
    pub send_timeout: Duration,
    /// A connection with no open call is closed after this time, plus up to one `send_timeout`.
    pub idle_timeout: Duration,
    /// Time in which a new connection may authenticate before another can displace it.
    pub authentication_timeout: Duration,
    /// Time in which a closing connection may finish its open calls.
    pub drain_timeout: Duration,
}

/// Raises the process's limit on open files. Returns the highest `max_connections`, up to
/// `requested_count`, that leaves `reserved_count` descriptors to the rest of the process.
pub fn fit_connection_limit(requested_count: usize, reserved_count: usize) -> io::Result<usize> {
    let limit = usize::try_from(rlimit::increase_nofile_limit(u64::MAX)?).unwrap_or(usize::MAX);
    let reserved_count = reserved_count + MIN_OVERFLOW_CONNECTIONS;
    let descriptor_count = limit.saturating_sub(reserved_count);
    let available = descriptor_count - descriptor_count / CONNECTIONS_PER_OVERFLOW_CONNECTION;
    if available == 0 {
        return Err(io::Error::other(format!(
            "the limit on open files is {limit}, not over {reserved_count}; raise it with \
             `ulimit -n` or LimitNOFILE"
        )));
    }
    if available < requested_count {
        tracing::warn!(limit, available, "the limit on open files reduces max_connections");
    }
    Ok(available.min(requested_count))
}

impl ServerLimits {
    /// Connections past the limits, which are accepted for monitoring calls and refusals.
    pub(crate) fn get_max_overflow_connections(&self) -> usize {
        MIN_OVERFLOW_CONNECTIONS + self.max_connections / CONNECTIONS_PER_OVERFLOW_CONNECTION
    }
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            max_connections: 16_384,
            max_connections_per_address: 16_384,
            max_calls: 65_536,
            max_anonymous_calls: 256,
            max_body_bytes: 1 << 20,
            max_open_body_bytes: 128 << 20,
            max_buffered_bytes: 192 << 20,
            max_unsent_bytes: 32 << 20,
            body_timeout: Duration::from_secs(20),
            send_timeout: Duration::from_secs(20),
            // Above the 60 s after which common load balancers close an idle connection themselves.
            idle_timeout: Duration::from_secs(80),
            authentication_timeout: Duration::from_secs(1),
            drain_timeout: Duration::from_secs(5),
        }
    }
}
