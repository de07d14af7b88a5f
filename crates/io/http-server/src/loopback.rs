//! Recognizes the calls that a program on this host has addressed to loopback.

use std::net::IpAddr;

use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::http::uri::Authority;

/// False for a call that a proxy says it forwarded, and for one from a web page whose host name
/// resolves to loopback.
pub fn is_addressed_to_loopback(head: &Parts) -> bool {
    let parse_header = || Authority::try_from(head.headers.get(HOST)?.as_bytes()).ok();
    let is_loopback = |authority: Authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.parse()
            .map_or(host.eq_ignore_ascii_case("localhost"), |address: IpAddr| address.is_loopback())
    };
    let proxy_headers = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];
    head.uri.authority().cloned().or_else(parse_header).is_some_and(is_loopback)
        && !proxy_headers.iter().any(|&name| head.headers.contains_key(name))
}
