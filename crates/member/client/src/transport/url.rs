//! API URLs, and which of them are reached over TLS.

use url::{Host, Url};

use crate::ClientError;

/// The fragment of a URL at which a proxy serves a validator's API.
const PROXY_FRAGMENT: &str = "proxy";

pub fn parse_api_url(url: &str) -> Result<Url, ClientError> {
    let is_valid = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().is_none()
            && url.fragment().is_none_or(|fragment| fragment == PROXY_FRAGMENT)
    };
    Url::parse(url).ok().filter(is_valid).ok_or_else(|| ClientError::Url(url.to_owned()))
}

pub fn is_proxy_url(url: &Url) -> bool {
    url.fragment() == Some(PROXY_FRAGMENT)
}

pub(super) fn is_loopback_url(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

/// A validator serves TLS on its one API port, so beyond loopback `http` becomes `https`.
pub(super) fn upgrade_url(mut url: Url) -> Url {
    if !is_loopback_url(&url) {
        let port = url.port_or_known_default();
        let result = url.set_scheme("https").and_then(|()| url.set_port(port));
        result.expect("an HTTP URL has a host");
    }
    url
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_stays_cleartext_and_the_port_never_changes() {
        for (url, expected) in [
            ("http://127.0.0.2:7400", "http://127.0.0.2:7400/"),
            ("http://[::1]:7400", "http://[::1]:7400/"),
            ("http://LOCALHOST", "http://localhost/"),
            ("https://localhost:7400", "https://localhost:7400/"),
            ("http://localhost.example:7400", "https://localhost.example:7400/"),
            ("http://10.0.0.3/api", "https://10.0.0.3:80/api"),
            ("https://ledger.example", "https://ledger.example/"),
        ] {
            assert_eq!(upgrade_url(parse_api_url(url).unwrap()).as_str(), expected);
        }
    }
}
