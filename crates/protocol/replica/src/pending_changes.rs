//! The approved changes that wait for this epoch's seal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MIN_EPOCH_MS};
use silverbrook_types::{ApprovedChange, Authority, Time, ValidatorIndex};

/// Holds one valid change per authority, as a seal does.
pub struct PendingChanges {
    /// The one that expires last, so that the leader has a change for as long as a follower waits for one.
    candidates: BTreeMap<Authority, Arc<ApprovedChange>>,
    /// The first that a client submitted to this validator, and when. It holds the leader to those.
    submitted: BTreeMap<Authority, (Arc<ApprovedChange>, u64)>,
    /// The peers of which a change is being checked.
    checked_senders: BTreeSet<ValidatorIndex>,
    /// Monotonic, so that a leader and its followers agree on it whatever their clocks.
    earliest_seal_ms: u64,
}

impl PendingChanges {
    pub fn new(now: Time) -> Self {
        let (candidates, submitted, checked_senders) = Default::default();
        Self {
            candidates,
            submitted,
            checked_senders,
            earliest_seal_ms: now.monotonic_ms + MIN_EPOCH_MS,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    pub fn is_epoch_new(&self, monotonic_ms: u64) -> bool {
        monotonic_ms < self.earliest_seal_ms
    }

    /// Returns whether it is the first that a client has submitted for its authority.
    pub fn insert_submitted(&mut self, now: Time, change: Arc<ApprovedChange>) -> bool {
        let authority = change.proposal.authority;
        let is_first = !self.submitted.contains_key(&authority);
        if is_first {
            self.submitted.insert(authority, (change.clone(), now.monotonic_ms));
            self.insert_candidate(change);
        }
        is_first
    }

    /// Returns whether `change` is to be checked, and answered with [`Self::finish_check`].
    pub fn start_check(&mut self, sender: ValidatorIndex, change: &ApprovedChange) -> bool {
        self.outlasts_candidate(change) && self.checked_senders.insert(sender)
    }

    /// `change` is `None` if it is invalid.
    pub fn finish_check(&mut self, sender: ValidatorIndex, change: Option<Arc<ApprovedChange>>) {
        self.checked_senders.remove(&sender);
        if let Some(change) = change {
            self.insert_candidate(change);
        }
    }

    /// Drops the changes that a leader with a tolerable clock may consider expired.
    pub fn remove_expiring(&mut self, now: Time) {
        let limit_ms = now.unix_ms + MAX_CLOCK_DRIFT_MS;
        self.candidates.retain(|_, change| change.proposal.expiry_ms > limit_ms);
        // A follower stops waiting before a leader whose clock is ahead drops the candidate.
        self.submitted
            .retain(|_, (change, _)| change.proposal.expiry_ms > limit_ms + MAX_CLOCK_DRIFT_MS);
    }

    pub fn iterate_submitted(&self) -> impl Iterator<Item = &Arc<ApprovedChange>> {
        self.submitted.values().map(|(change, _)| change)
    }

    /// Since when the leader owes a seal.
    pub fn get_owed_since_ms(&self) -> Option<u64> {
        let first_ms = self.submitted.values().map(|&(_, submitted_ms)| submitted_ms).min()?;
        Some(first_ms.max(self.earliest_seal_ms))
    }

    /// What the leader is to seal now.
    pub fn list_due(&self, now: Time) -> Vec<Arc<ApprovedChange>> {
        self.candidates.values().filter(|_| !self.is_epoch_new(now.monotonic_ms)).cloned().collect()
    }

    fn outlasts_candidate(&self, change: &ApprovedChange) -> bool {
        let candidate = self.candidates.get(&change.proposal.authority);
        candidate.is_none_or(|candidate| candidate.proposal.expiry_ms < change.proposal.expiry_ms)
    }

    fn insert_candidate(&mut self, change: Arc<ApprovedChange>) {
        if self.outlasts_candidate(&change) {
            self.candidates.insert(change.proposal.authority, change);
        }
    }
}
