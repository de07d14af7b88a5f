//! Spreads the aggregate by gossip: a validator announces a new one to a few fixed successors, and
//! they pull it. While it lags, it also probes a random peer, in case all its predecessors are faulty.
//!
//! Announcements from any other peer are ignored. Otherwise a faulty third could fill the list of
//! holders, and each would cost a timeout.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use silverbrook_types::{Committee, Digest, ValidatorIndex};

use crate::Position;
use crate::backoff::Backoff;

/// Each pseudo-random ring of the committee gives a validator one successor and one predecessor.
/// With a third faulty, 0.4% of the validators have no honest predecessor.
const RING_COUNT: u8 = 5;
const PROBE_INTERVAL_MS: u64 = 2_000;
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
    pub successors: BTreeSet<ValidatorIndex>,
    predecessors: BTreeSet<ValidatorIndex>,
    probed_peer: Option<ValidatorIndex>,
    next_probe_time_ms: u64,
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
    Requested { peer: ValidatorIndex, deadline_ms: u64 },
    Verifying,
}

impl Exchange {
    pub fn new(committee: &Committee, index: ValidatorIndex, seed: u64) -> Self {
        let (mut successors, mut predecessors) = (BTreeSet::new(), BTreeSet::new());
        let mut ring: Vec<_> = committee.validators().collect();
        for ring_index in 0..RING_COUNT {
            ring.sort_by_cached_key(|validator| {
                Digest::compute("gossip ring", &(committee.genesis_root(), ring_index, validator))
            });
            let own_offset = ring.iter().take_while(|&&validator| validator != index).count();
            ring.rotate_left(own_offset);
            // A committee this small announces to everyone.
            let count = if ring.len() <= 1 + usize::from(RING_COUNT) { ring.len() } else { 1 };
            successors.extend(ring[1..].iter().take(count));
            predecessors.extend(ring[1..].iter().rev().take(count));
        }
        Self {
            rng: StdRng::seed_from_u64(seed),
            peers: vec![Peer::default(); committee.size()],
            successors,
            predecessors,
            probed_peer: None,
            next_probe_time_ms: 0,
            state: PullState::Idle,
            timeout_count: 0,
        }
    }

    pub fn record_announcement(&mut self, peer: ValidatorIndex, aggregate_end: Position) {
        if self.predecessors.contains(&peer) || self.probed_peer == Some(peer) {
            self.peers[peer.as_usize()].announced_end = aggregate_end;
        }
    }

    /// Returns a peer to ask for its status, if a probe is due.
    pub fn poll_probe(
        &mut self,
        now_ms: u64,
        connected_peers: &BTreeSet<ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        if now_ms < self.next_probe_time_ms {
            return None;
        }
        self.next_probe_time_ms = now_ms + PROBE_INTERVAL_MS;
        self.probed_peer = connected_peers.iter().copied().choose(&mut self.rng);
        self.probed_peer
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
        let peer = holders.choose(&mut self.rng)?;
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
        self.state = PullState::Idle;
    }
}
