//! The forward proxy that `HTTPS_PROXY` names. It only relays the TLS connection to a validator, so it
//! can neither read nor alter a call.

use std::future::{Ready, ready};
use std::io;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};

use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower_service::Service;

use super::url::is_loopback_url;

/// From `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`, also in lower case.
pub(super) static ENVIRONMENT_PROXIES: LazyLock<Arc<Matcher>> =
    LazyLock::new(|| Arc::new(Matcher::from_env()));

pub(super) struct ForwardProxy(Intercept);

/// Gives [`Tunnel`] a socket that is already connected.
struct ConnectedSocket(Option<TcpStream>);

impl ForwardProxy {
    /// `None` for cleartext, for loopback, and for a host in `NO_PROXY`.
    pub fn find(proxies: &Matcher, target: &Uri) -> Option<Self> {
        let is_loopback = target.to_string().parse().is_ok_and(|url| is_loopback_url(&url));
        let is_proxied = target.scheme_str() == Some("https") && !is_loopback;
        proxies.intercept(target).filter(|_| is_proxied).map(Self)
    }

    /// As `host:port`.
    pub fn get_address(&self) -> io::Result<String> {
        let uri = self.0.uri();
        match (uri.scheme_str(), uri.host()) {
            (Some("http"), Some(host)) => Ok(format!("{host}:{}", uri.port_u16().unwrap_or(80))),
            _ => Err(self.describe_error("only an http:// proxy is supported")),
        }
    }

    /// `socket` is connected to the proxy, which resolves the name of `target`.
    pub async fn open_tunnel(&self, socket: TcpStream, target: Uri) -> io::Result<TcpStream> {
        let mut tunnel = Tunnel::new(self.0.uri().clone(), ConnectedSocket(Some(socket)));
        if let Some(credentials) = self.0.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        Ok(tunnel.call(target).await.map_err(io::Error::other)?.into_inner())
    }

    /// The URL has no credentials.
    pub fn describe_error(&self, cause: impl std::fmt::Display) -> io::Error {
        io::Error::other(format!(
            "the proxy {} from HTTPS_PROXY or ALL_PROXY failed: {cause}. List the host in NO_PROXY to \
             connect directly",
            self.0.uri()
        ))
    }
}

impl Service<Uri> for ConnectedSocket {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Ready<io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        ready(self.0.take().map(TokioIo::new).ok_or(io::ErrorKind::NotConnected.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tls_to_a_remote_host_outside_no_proxy_uses_the_proxy() {
        let proxies =
            Matcher::builder().all("http://proxy.test:3128").no("10.0.0.0/8").build_lossy();
        for (target, is_proxied) in [
            ("https://validator.test:7400", true),
            ("https://192.0.2.1:7400", true),
            ("https://10.0.0.3:7400", false),
            ("https://127.0.0.2:7400", false),
            ("https://[::1]:7400", false),
            ("https://localhost:7400", false),
            ("http://validator.test:7400", false),
        ] {
            let proxy = ForwardProxy::find(&proxies, &target.parse().unwrap());
            let address = proxy.map(|proxy| proxy.get_address().unwrap());
            assert_eq!(address.as_deref(), is_proxied.then_some("proxy.test:3128"), "{target}");
        }
    }
}
