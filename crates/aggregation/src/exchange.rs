//! Spreads the aggregate: a validator pulls it from a random peer that announced a newer one.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_types::ValidatorIndex;

use crate::Position;
use crate::backoff::Backoff;

/// Pulls are spread over this times the committee size, so that early holders serve later ones.
const PULL_SPREAD_MS_PER_VALIDATOR: u64 = 5;
/// A peer is served once in this times the committee size, which bounds what faulty peers can pull.
const SERVE_INTERVAL_MS_PER_VALIDATOR: u64 = 25;
const PULL_TIMEOUT_MS: u64 = 2_000;
/// Bounds the growth of the timeout on a slow link, and what each silent peer can cost.
const MAX_TIMEOUT_COUNT: u64 = 4;
const MIN_RETRY_DELAY_MS: u64 = 1_000;

pub(crate) struct Exchange {
    rng: StdRng,
    /// By validator index.
    peers: Vec<Peer>,
    state: PullState,
    /// Consecutive pulls that timed out.
    timeout_count: u64,
}

#[derive(Clone, Default)]
struct Peer {
    announced_end: Position,
    backoff: Backoff,
    next_serve_time_ms: u64,
}

#[derive(Clone, Copy)]
enum PullState {
    Idle,
    Scheduled { time_ms: u64 },
    Requested { peer: ValidatorIndex, deadline_ms: u64 },
    Verifying,
}

impl Exchange {
    pub fn new(validator_count: usize, seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            peers: vec![Peer::default(); validator_count],
            state: PullState::Idle,
            timeout_count: 0,
        }
    }

    pub fn record_announcement(&mut self, peer: ValidatorIndex, aggregate_end: Position) {
        self.peers[peer.as_usize()].announced_end = aggregate_end;
    }

    /// Whether to answer `peer`'s request with the aggregate.
    pub fn admit_request(&mut self, now_ms: u64, peer: ValidatorIndex) -> bool {
        let interval_ms = SERVE_INTERVAL_MS_PER_VALIDATOR * self.peers.len() as u64;
        let peer = &mut self.peers[peer.as_usize()];
        let is_admitted = now_ms >= peer.next_serve_time_ms;
        if is_admitted {
            peer.next_serve_time_ms = now_ms + interval_ms;
        }
        is_admitted
    }

    /// Returns the peer to ask now, among those whose announcement satisfies `is_useful`.
    pub fn poll_request(
        &mut self,
        now_ms: u64,
        connected_peers: &BTreeSet<ValidatorIndex>,
        is_useful: impl Fn(Position) -> bool,
    ) -> Option<ValidatorIndex> {
        match self.state {
            PullState::Idle => {}
            PullState::Scheduled { time_ms } if now_ms >= time_ms => {}
            PullState::Requested { peer, deadline_ms } if now_ms >= deadline_ms => {
                self.timeout_count = (self.timeout_count + 1).min(MAX_TIMEOUT_COUNT);
                self.record_failure(now_ms, peer, 10 * MIN_RETRY_DELAY_MS);
            }
            _ => return None,
        }
        let holders = connected_peers.iter().copied().filter(|peer| {
            let peer = &self.peers[peer.as_usize()];
            is_useful(peer.announced_end) && !peer.backoff.is_active(now_ms)
        });
        let Some(&peer) = holders.collect::<Vec<_>>().choose(&mut self.rng) else {
            self.state = PullState::Idle;
            return None;
        };
        if matches!(self.state, PullState::Idle) {
            let spread_ms = PULL_SPREAD_MS_PER_VALIDATOR * self.peers.len() as u64;
            let time_ms = now_ms + self.rng.random_range(0..spread_ms);
            self.state = PullState::Scheduled { time_ms };
            return None;
        }
        let deadline_ms = now_ms + PULL_TIMEOUT_MS * (1 + self.timeout_count);
        self.state = PullState::Requested { peer, deadline_ms };
        Some(peer)
    }

    /// Whether to verify a response from `from`: it must be awaited and useful.
    pub fn admit_response(&mut self, now_ms: u64, from: ValidatorIndex, is_useful: bool) -> bool {
        if !matches!(self.state, PullState::Requested { peer, .. } if peer == from) {
            return false;
        }
        self.state = PullState::Verifying;
        if !is_useful {
            self.record_failure(now_ms, from, MIN_RETRY_DELAY_MS);
        }
        is_useful
    }

    pub fn record_verification(&mut self, now_ms: u64, peer: ValidatorIndex, is_valid: bool) {
        if is_valid {
            self.peers[peer.as_usize()].backoff.record_success();
            (self.state, self.timeout_count) = (PullState::Idle, 0);
        } else {
            self.record_failure(now_ms, peer, Backoff::INVALID_PROOF_DELAY_MS);
        }
    }

    fn record_failure(&mut self, now_ms: u64, peer: ValidatorIndex, min_delay_ms: u64) {
        self.peers[peer.as_usize()].backoff.record_failure(now_ms, min_delay_ms);
        self.state = PullState::Scheduled { time_ms: now_ms };
    }
}
