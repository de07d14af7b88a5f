//! The approved changes that wait for this epoch's seal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MIN_EPOCH_MS};
use silverbrook_types::{ApprovedChange, Authority, Time, ValidatorIndex};

/// Holds one valid change per authority, as a seal does.
pub struct PendingChanges {
    entries: BTreeMap<Authority, Entry>,
    /// The peers of which a change is being checked.
    checked_senders: BTreeSet<ValidatorIndex>,
    /// Monotonic, so that a leader and its followers agree on it whatever their clocks.
    earliest_seal_ms: u64,
}

struct Entry {
    change: Arc<ApprovedChange>,
    /// When a client submitted it to this validator, which then holds the leader to it.
    submitted_ms: Option<u64>,
}

impl PendingChanges {
    pub fn new(now: Time) -> Self {
        let (entries, checked_senders) = Default::default();
        Self { entries, checked_senders, earliest_seal_ms: now.monotonic_ms + MIN_EPOCH_MS }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_epoch_new(&self, monotonic_ms: u64) -> bool {
        monotonic_ms < self.earliest_seal_ms
    }

    /// Returns whether it is the first that a client has submitted for its authority.
    pub fn insert_submitted(&mut self, now: Time, change: Arc<ApprovedChange>) -> bool {
        let authority = change.proposal.authority;
        let is_first =
            self.entries.get(&authority).is_none_or(|entry| entry.submitted_ms.is_none());
        if is_first {
            self.entries.insert(authority, Entry { change, submitted_ms: Some(now.monotonic_ms) });
        }
        is_first
    }

    /// Returns whether `change` is to be checked, and answered with [`Self::finish_check`].
    pub fn start_check(&mut self, sender: ValidatorIndex, change: &ApprovedChange) -> bool {
        !self.entries.contains_key(&change.proposal.authority)
            && self.checked_senders.insert(sender)
    }

    /// `change` is `None` if it is invalid.
    pub fn finish_check(&mut self, sender: ValidatorIndex, change: Option<Arc<ApprovedChange>>) {
        self.checked_senders.remove(&sender);
        if let Some(change) = change {
            self.entries
                .entry(change.proposal.authority)
                .or_insert(Entry { change, submitted_ms: None });
        }
    }

    /// Drops the changes that a leader with a tolerable clock may consider expired.
    pub fn remove_expiring(&mut self, now: Time) {
        self.entries.retain(|_, entry| {
            entry.change.proposal.expiry_ms > now.unix_ms + 2 * MAX_CLOCK_DRIFT_MS
        });
    }

    pub fn iterate_submitted(&self) -> impl Iterator<Item = &Arc<ApprovedChange>> {
        self.entries
            .values()
            .filter(|entry| entry.submitted_ms.is_some())
            .map(|entry| &entry.change)
    }

    /// Since when the leader owes a seal.
    pub fn get_owed_since_ms(&self) -> Option<u64> {
        let first_ms = self.entries.values().filter_map(|entry| entry.submitted_ms).min()?;
        Some(first_ms.max(self.earliest_seal_ms))
    }

    /// What the leader is to seal now.
    pub fn list_due(&self, now: Time) -> Vec<Arc<ApprovedChange>> {
        let entries = self.entries.values().filter(|_| !self.is_epoch_new(now.monotonic_ms));
        entries.map(|entry| entry.change.clone()).collect()
    }
}
