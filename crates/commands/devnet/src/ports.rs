//! Finds consecutive free ports on loopback.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::Context;

/// Below the ephemeral range, so that no outgoing connection takes a port before it is bound.
const SEARCH_RANGE: Range<u16> = 13_000..14_000;
const MAX_ATTEMPTS: usize = 1_000;

/// Returns the first of `count` ports. It is random, so that concurrent callers rarely collide.
pub fn find_free_ports(count: u16) -> anyhow::Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let draw_base = || rand::random_range(SEARCH_RANGE.start..SEARCH_RANGE.end - count);
    let mut bases = std::iter::repeat_with(draw_base).take(MAX_ATTEMPTS);
    let base = bases.find(|&base| (base..base + count).all(is_free));
    base.with_context(|| {
        format!("no {count} consecutive ports in {SEARCH_RANGE:?} are free; give --base-port")
    })
}
