//! Spreads evidence against the current leader, so that all validators ban it at once (rule B5).
//!
//! Evidence may hold a batch and a proof, so it is announced and then pulled, within the budgets of rule B4.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use silverbrook_types::{Throttle, Time, ValidatorIndex};

use crate::Evidence;
use crate::puller::PULL_DELAY_MS;

/// The random peers to which a validator announces evidence.
pub const ANNOUNCED_PEER_COUNT: usize = 16;

/// The state of one term. A peer's announcement causes at most one pull and one verification.
#[derive(Default)]
pub struct EvidenceRelay {
    evidence: Option<Arc<Evidence>>,
    announcers: BTreeSet<ValidatorIndex>,
    unasked: BTreeSet<ValidatorIndex>,
    unanswered: BTreeSet<ValidatorIndex>,
    pull_timer: Throttle,
}

impl EvidenceRelay {
    pub fn evidence(&self) -> Option<&Arc<Evidence>> {
        self.evidence.as_ref()
    }

    /// Returns whether `evidence` is the first, and so is to be announced.
    pub fn insert_evidence(&mut self, evidence: Arc<Evidence>) -> bool {
        self.evidence.replace(evidence).is_none()
    }

    pub fn handle_announcement(&mut self, peer: ValidatorIndex) {
        if self.announcers.insert(peer) {
            self.unasked.insert(peer);
        }
    }

    /// The peer to ask for its evidence now.
    pub fn poll_pull(&mut self, now: Time, rng: &mut impl Rng) -> Option<ValidatorIndex> {
        if self.evidence.is_some()
            || self.unasked.is_empty()
            || !self.pull_timer.try_acquire(now, PULL_DELAY_MS)
        {
            return None;
        }
        let peer = self.unasked.iter().copied().choose(rng)?;
        self.unasked.remove(&peer);
        self.unanswered.insert(peer);
        Some(peer)
    }

    /// Returns whether the evidence that `peer` has sent is to be verified.
    pub fn handle_answer(&mut self, peer: ValidatorIndex) -> bool {
        self.unanswered.remove(&peer) && self.evidence.is_none()
    }
}
