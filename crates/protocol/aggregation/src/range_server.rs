//! Rule A6: serves the nodes that this validator proved, within each peer's budget.

use std::collections::{BTreeMap, BTreeSet};

use silverbrook_peers::TokenBucket;
use silverbrook_types::ValidatorIndex;

use crate::interface::Outbox;
use crate::tree::Backlog;
use crate::{Message, RangeProof, Span};

/// Divided equally among all validators.
const RESERVED_PROOFS_PER_SECOND: u64 = 40;
const RESERVED_BURST_PROOFS: u64 = 4;
/// For any peer that has used its own share. A few validators do all the work when none is faulty.
const SHARED_PROOFS_PER_SECOND: u64 = 8;
/// A peer earns this many proofs with each missing one that it supplies. Hedging validators exchange
/// far more than their shares, and faulty ones cannot take that much without doing the work.
const CREDIT_PER_SUPPLIED_PROOF: u8 = 4;
const MAX_CREDIT: u8 = 16;

pub(crate) struct RangeServer {
    entries: BTreeMap<Span, Entry>,
    reserved_budgets: PeerBudgets,
    shared_budget: TokenBucket,
    credits: BTreeMap<ValidatorIndex, u8>,
}

struct Entry {
    proof: RangeProof,
    /// Each peer is served once.
    requesters: BTreeSet<ValidatorIndex>,
    waiting_peers: Vec<ValidatorIndex>,
}

/// An equal share of a total rate of proofs for each validator.
pub(crate) struct PeerBudgets(Vec<TokenBucket>);

impl RangeServer {
    pub fn new(validator_count: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            credits: BTreeMap::new(),
            reserved_budgets: PeerBudgets::new(
                validator_count,
                RESERVED_PROOFS_PER_SECOND,
                RESERVED_BURST_PROOFS,
            ),
            shared_budget: TokenBucket::new(SHARED_PROOFS_PER_SECOND, SHARED_PROOFS_PER_SECOND),
        }
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = Span> {
        self.entries.keys().copied()
    }

    pub fn insert_proof(&mut self, proof: RangeProof) {
        let entry = Entry { proof, requesters: BTreeSet::new(), waiting_peers: Vec::new() };
        self.entries.insert(entry.proof.span, entry);
    }

    pub fn record_supplied_proof(&mut self, peer: ValidatorIndex) {
        let credit = self.credits.entry(peer).or_default();
        *credit = (*credit + CREDIT_PER_SUPPLIED_PROOF).min(MAX_CREDIT);
    }

    pub fn record_request(&mut self, peer: ValidatorIndex, node: Span) {
        if let Some(entry) = self.entries.get_mut(&node)
            && entry.requesters.insert(peer)
        {
            entry.waiting_peers.push(peer);
        }
    }

    /// Answers the requests that the budgets allow, for the lowest nodes first.
    pub fn send_responses(&mut self, now_ms: u64, outbox: &mut Outbox) {
        for entry in self.entries.values_mut() {
            let recipients = entry.waiting_peers.extract_if(.., |&mut peer| {
                let credit = self.credits.get_mut(&peer).filter(|credit| **credit > 0);
                self.reserved_budgets.try_acquire(now_ms, peer)
                    || credit.map(|credit| *credit -= 1).is_some()
                    || self.shared_budget.try_acquire(now_ms, 1)
            });
            let recipients: Vec<_> = recipients.collect();
            outbox.send_message(&recipients, Message::Response(entry.proof.clone()));
        }
    }

    pub fn remove_obsolete_nodes(&mut self, backlog: Backlog) {
        self.entries.retain(|&node, _| backlog.is_relevant(node));
    }
}

impl PeerBudgets {
    pub fn new(validator_count: usize, total_proofs_per_second: u64, burst_proofs: u64) -> Self {
        let capacity = burst_proofs * validator_count as u64;
        Self(vec![TokenBucket::new(total_proofs_per_second, capacity); validator_count])
    }

    pub fn try_acquire(&mut self, now_ms: u64, peer: ValidatorIndex) -> bool {
        let tokens_per_proof = self.0.len() as u64;
        let bucket = self.0.get_mut(peer.as_usize());
        bucket.is_some_and(|bucket| bucket.try_acquire(now_ms, tokens_per_proof))
    }
}
