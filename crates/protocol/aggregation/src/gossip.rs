//! Rule A5: spreads the aggregate. A validator subscribes to privately random peers, and downloads
//! only from those, so faulty validators are no more likely to be its source than their share.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IteratorRandom;
use silverbrook_peers::PeerTable;
use silverbrook_types::ValidatorIndex;

use crate::interface::Outbox;
use crate::range_server::PeerBudgets;
use crate::range_store::RETRY_DELAY_MS;
use crate::tree::Backlog;
use crate::{Message, Position, RangeProof, Span};

/// With one new subscription per `RETRY_DELAY_MS`, a validator has eight sources.
const SUBSCRIPTION_DURATION_MS: u64 = 8 * RETRY_DELAY_MS;
/// Rule A6. Divided equally among all validators.
const SERVED_AGGREGATES_PER_SECOND: u64 = 4;
const SERVED_BURST_AGGREGATES: u64 = 2;

pub(crate) struct Gossip {
    sources: BTreeMap<ValidatorIndex, Source>,
    /// The expiry of each peer's subscription.
    subscribers: BTreeMap<ValidatorIndex, u64>,
    /// The peers that have not responded to a request.
    requested_peers: BTreeSet<ValidatorIndex>,
    budgets: PeerBudgets,
    next_subscription_ms: u64,
    next_request_ms: u64,
    /// A response that ends beyond this validator's head, and so cannot be verified yet.
    early_response: Option<(ValidatorIndex, RangeProof)>,
}

struct Source {
    expiry_ms: u64,
    announced_end: Position,
    /// The end that it had announced at the last request, until it delivers a new aggregate that long.
    expected_end: Option<Position>,
}

impl Gossip {
    pub fn new(validator_count: usize) -> Self {
        Self {
            sources: BTreeMap::new(),
            subscribers: BTreeMap::new(),
            requested_peers: BTreeSet::new(),
            budgets: PeerBudgets::new(
                validator_count,
                SERVED_AGGREGATES_PER_SECOND,
                SERVED_BURST_AGGREGATES,
            ),
            next_subscription_ms: 0,
            next_request_ms: 0,
            early_response: None,
        }
    }

    pub fn record_subscription(&mut self, now_ms: u64, peer: ValidatorIndex) {
        self.subscribers.insert(peer, now_ms + SUBSCRIPTION_DURATION_MS);
    }

    pub fn record_announcement(&mut self, peer: ValidatorIndex, end: Position) {
        if let Some(source) = self.sources.get_mut(&peer) {
            source.announced_end = end;
        }
    }

    pub fn admit_request(&mut self, now_ms: u64, peer: ValidatorIndex) -> bool {
        self.budgets.try_acquire(now_ms, peer)
    }

    /// Whether a response of `peer` was expected.
    pub fn admit_response(&mut self, peer: ValidatorIndex) -> bool {
        self.requested_peers.remove(&peer)
    }

    pub fn has_early_response(&self) -> bool {
        self.early_response.is_some()
    }

    pub fn hold_early_response(&mut self, peer: ValidatorIndex, proof: RangeProof) {
        self.early_response = Some((peer, proof));
    }

    pub fn take_early_response(&mut self, head: Position) -> Option<(ValidatorIndex, RangeProof)> {
        self.early_response.take_if(|(_, proof)| proof.span.end <= head)
    }

    /// `peer` has delivered a valid aggregate that was longer than this validator's.
    pub fn record_delivery(&mut self, peer: ValidatorIndex, end: Position) {
        if let Some(source) = self.sources.get_mut(&peer) {
            source.expected_end.take_if(|expected_end| *expected_end <= end);
        }
    }

    pub fn announce_aggregate(&mut self, now_ms: u64, span: Span, outbox: &mut Outbox) {
        self.subscribers.retain(|_, expiry_ms| now_ms < *expiry_ms);
        let subscribers: Vec<_> = self.subscribers.keys().copied().collect();
        outbox.send_message(&subscribers, Message::Announcement(span));
    }

    /// Sends at most one subscription and one request per `RETRY_DELAY_MS`, and none without a backlog.
    /// The requested aggregate ends at `max_end` at the latest.
    pub fn handle_tick(
        &mut self,
        now_ms: u64,
        (Backlog { aggregate_end, head, .. }, max_end): (Backlog, Position),
        peers: &PeerTable,
        rng: &mut impl Rng,
        outbox: &mut Outbox,
    ) {
        self.sources.retain(|&peer, source| now_ms < source.expiry_ms && peers.is_usable(peer));
        if now_ms >= self.next_subscription_ms && aggregate_end < head {
            self.next_subscription_ms = now_ms + RETRY_DELAY_MS;
            let candidates = peers.usable().sample(rng, self.sources.len() + 1);
            let candidates = candidates.into_iter().filter(|peer| !self.sources.contains_key(peer));
            if let Some(peer) = candidates.choose(rng) {
                let expiry_ms = now_ms + SUBSCRIPTION_DURATION_MS;
                self.sources
                    .insert(peer, Source { expiry_ms, announced_end: 0, expected_end: None });
                outbox.send_message(&[peer], Message::Subscription(aggregate_end));
            }
        }
        if now_ms < self.next_request_ms {
            return;
        }
        let sources = self.sources.iter_mut().filter(|(_, source)| {
            source.expected_end.is_none()
                && (aggregate_end + 1..=max_end).contains(&source.announced_end)
        });
        let best = sources.max_by_key(|(_, source)| (source.announced_end, rng.next_u32()));
        if let Some((&peer, source)) = best {
            self.next_request_ms = now_ms + RETRY_DELAY_MS;
            self.requested_peers.insert(peer);
            source.expected_end = Some(source.announced_end);
            outbox.send_message(&[peer], Message::Request(Span::from_origin(source.announced_end)));
        }
    }
}
