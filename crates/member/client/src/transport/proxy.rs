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

pub(super) static ENVIRONMENT_PROXIES: LazyLock<Arc<ProxySettings>> = LazyLock::new(|| {
    let read_variable = |name: &str| Some(std::env::var_os(name)?.to_string_lossy().into_owned());
    Arc::new(ProxySettings::new(read_variable))
});

/// From `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`, also in lower case.
pub(super) struct ProxySettings {
    matcher: Matcher,
    /// The variable whose URL is invalid. `matcher` then only selects the targets that need a proxy.
    invalid_variable: Option<&'static str>,
}

pub(super) struct ForwardProxy(Intercept);

/// Gives [`Tunnel`] a socket that is already connected.
struct ConnectedSocket(Option<TcpStream>);

impl ProxySettings {
    pub fn new(read_variable: impl Fn(&str) -> Option<String>) -> Self {
        let read_first = |names: &[&'static str]| {
            let values = names.iter().filter_map(|&name| Some((name, read_variable(name)?)));
            values.into_iter().find(|(_, value)| !value.is_empty())
        };
        let (name, url) = read_first(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"])
            .unwrap_or_default();
        let (_, exceptions) = read_first(&["NO_PROXY", "no_proxy"]).unwrap_or_default();
        let create_builder = |url: &str| Matcher::builder().https(url).no(&exceptions);
        match create_builder(&url).build_strict() {
            Ok(matcher) if !has_unescaped_password(&url) => {
                Self { matcher, invalid_variable: None }
            }
            _ => Self {
                matcher: create_builder("proxy.invalid").build_lossy(),
                invalid_variable: Some(name),
            },
        }
    }
}

/// Whether the parser would take a part of the credentials in `url` for the host or port, which errors show.
fn has_unescaped_password(url: &str) -> bool {
    let address = url.split_once("://").map_or(url, |(_, address)| address);
    let (credentials, host) = address.rsplit_once('@').unwrap_or(("", address));
    let authority = host.split(['/', '?', '#']).next().unwrap_or_default();
    let port = authority.rsplit(']').next().and_then(|rest| rest.split_once(':'));
    credentials.contains(['/', '?', '#', '@'])
        || port.is_some_and(|(_, port)| port.parse::<u16>().is_err())
}

impl ForwardProxy {
    /// `None` for cleartext, for loopback, and for a host in `NO_PROXY`.
    pub fn find(proxies: &ProxySettings, target: &Uri) -> io::Result<Option<Self>> {
        let is_loopback = target.to_string().parse().is_ok_and(|url| is_loopback_url(&url));
        let is_proxied = target.scheme_str() == Some("https") && !is_loopback;
        let proxy = proxies.matcher.intercept(target).filter(|_| is_proxied).map(Self);
        match proxies.invalid_variable.filter(|_| proxy.is_some()) {
            None => Ok(proxy),
            Some(name) => Err(io::Error::other(format!(
                "{name} is not a proxy URL of the form http://[USER:PASSWORD@]HOST[:PORT]; \
                 percent-encode special characters of the password, such as / as %2F"
            ))),
        }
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
    fn password_with_any_character_is_neither_shown_nor_a_reason_to_connect_directly() {
        let target = "https://validator.test:7400".parse().unwrap();
        for character in (' '..='~').chain(['\u{e9}']) {
            for password in [format!("secret{character}secret"), format!("1234{character}secret")] {
                let url = format!("http://desk:{password}@proxy.test:3128");
                let proxies =
                    ProxySettings::new(|name| (name == "HTTPS_PROXY").then(|| url.clone()));
                let error = match ForwardProxy::find(&proxies, &target) {
                    Ok(proxy) => proxy.expect(&url).describe_error("refused").to_string(),
                    Err(error) => error.to_string(),
                };
                assert!(!["desk", "secret", "1234"].iter().any(|it| error.contains(it)), "{error}");
            }
        }
    }

    #[test]
    fn only_tls_to_a_remote_host_outside_no_proxy_uses_the_proxy() {
        let proxies = ProxySettings::new(|name| match name {
            "HTTPS_PROXY" => Some(String::new()),
            "all_proxy" => Some("http://proxy.test:3128".into()),
            "NO_PROXY" => Some("10.0.0.0/8".into()),
            _ => None,
        });
        for (target, is_proxied) in [
            ("https://validator.test:7400", true),
            ("https://192.0.2.1:7400", true),
            ("https://10.0.0.3:7400", false),
            ("https://127.0.0.2:7400", false),
            ("https://[::1]:7400", false),
            ("https://localhost:7400", false),
            ("http://validator.test:7400", false),
        ] {
            let proxy = ForwardProxy::find(&proxies, &target.parse().unwrap()).unwrap();
            let address = proxy.map(|proxy| proxy.get_address().unwrap());
            assert_eq!(address.as_deref(), is_proxied.then_some("proxy.test:3128"), "{target}");
        }
    }
}
