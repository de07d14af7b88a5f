//! The HTTP/1.1 and HTTP/2 server of validators, gateways and mirrors.
//!
//! Invariants: the descriptors, calls and buffered bytes that callers hold are bounded, and so is
//! the time for which a caller can hold them without progress; callers without a credential cannot
//! take them from callers with one; a refusal is a `Problem` in the caller's own protocol; a
//! monitoring call is served even at the limits on connections and calls; one [`CallerId`] cannot
//! take another's share of them.
//!
//! All calls of a connection run on one task, so no handler may block.

mod call;
mod certificate_files;
mod connection;
mod limits;
mod loopback;
mod permits;
mod read_quota;
mod registry;
mod server;
mod tls;
mod token_file;
mod usage;

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
pub use certificate_files::{CertificateLoader, TlsFiles};
pub use limits::{ServerLimits, fit_connection_limit};
pub use loopback::is_addressed_to_loopback;
pub use permits::{CallPermit, CallPermits, CallerId};
pub use server::{Server, ServerUsage};
use silverbrook_api::Problem;
pub use silverbrook_tcp::get_address_prefix;
pub use tls::{Encryption, TlsIdentity};
pub use token_file::{TokenLoader, check_not_deleted};

/// What a server does around its routes. As axum layers, these steps would be boxed and cloned for
/// each call.
pub trait Application: Send + Sync + 'static {
    /// Runs before the body is buffered and the call is routed. It may add extensions to `head`.
    fn admit_call(&self, head: &mut Parts, peer: Peer) -> Result<CallClass, Problem>;

    /// Runs once for each response, refusals included.
    fn record_response(&self, _status: StatusCode) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallClass {
    /// A health check or a scrape, whose handler never waits. It counts against no limit on calls.
    Monitoring,
    /// Counts against `max_anonymous_calls`.
    Anonymous,
    /// An anonymous call that the other anonymous calls must not exclude. This class has
    /// `max_anonymous_calls` permits of its own, and is served past the limits on connections.
    Reserved,
    /// Counts against `max_calls`, and gives its connection priority over anonymous ones.
    Authenticated,
}

/// Fails once the credential of a call no longer admits it. If [`Application::admit_call`] adds it as an
/// extension, it runs after the handler, and its refusal replaces the response. So it suits only reads.
#[derive(Clone)]
pub struct CredentialCheck(pub Arc<dyn Fn() -> Result<(), Problem> + Send + Sync>);

/// The other end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    /// An IPv4-mapped address is given as IPv4.
    pub address: IpAddr,
    pub is_encrypted: bool,
}

/// The token of an `Authorization: Bearer` header.
pub fn get_bearer_token(head: &Parts) -> Option<&str> {
    let (scheme, token) = head.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
