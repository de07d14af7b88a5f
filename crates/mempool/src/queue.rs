//! Pending requests in arrival order, per member.

use std::collections::{BTreeMap, HashMap};

use silverbrook_types::{MemberIndex, RequestKey, SignedRequest, Time};

pub struct Entry {
    pub signed: SignedRequest,
    /// Monotonic time of arrival.
    pub arrival_ms: u64,
    /// The entry is kept until this time, so that a step of the Unix clock cannot drop it.
    pub monotonic_expiry_ms: u64,
    /// Whether a client of this validator submitted the request.
    pub is_local: bool,
}

#[derive(Default)]
pub struct Queue {
    sequences: HashMap<RequestKey, u64>,
    members: BTreeMap<MemberIndex, MemberQueue>,
    local: BTreeMap<u64, RequestKey>,
    next_sequence: u64,
    operation_count: usize,
}

#[derive(Default)]
pub struct MemberQueue {
    pub entries: BTreeMap<u64, Entry>,
    pub operation_count: usize,
}

impl Entry {
    pub fn is_valid_at(&self, now: Time) -> bool {
        self.signed.request.check_expiry(now.unix_ms).is_ok()
    }

    pub fn count_operations(&self) -> usize {
        self.signed.request.operations.len()
    }
}

impl Queue {
    pub fn operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn members(&self) -> &BTreeMap<MemberIndex, MemberQueue> {
        &self.members
    }

    pub fn get(&self, key: RequestKey) -> Option<&Entry> {
        self.members.get(&key.member)?.entries.get(self.sequences.get(&key)?)
    }

    /// Local entries from `first_sequence` on, with their sequence numbers.
    pub fn iterate_local(&self, first_sequence: u64) -> impl Iterator<Item = (u64, &Entry)> {
        let keys = self.local.range(first_sequence..);
        keys.filter_map(|(&sequence, &key)| Some((sequence, self.get(key)?)))
    }

    /// Replaces any entry with the same key.
    pub fn push(&mut self, entry: Entry) {
        let key = entry.signed.request.key;
        self.remove(key);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.sequences.insert(key, sequence);
        if entry.is_local {
            self.local.insert(sequence, key);
        }
        let member = self.members.entry(key.member).or_default();
        member.operation_count += entry.count_operations();
        self.operation_count += entry.count_operations();
        member.entries.insert(sequence, entry);
    }

    pub fn remove(&mut self, key: RequestKey) -> Option<Entry> {
        let sequence = self.sequences.remove(&key)?;
        self.local.remove(&sequence);
        let member = self.members.get_mut(&key.member)?;
        let entry = member.entries.remove(&sequence)?;
        member.operation_count -= entry.count_operations();
        self.operation_count -= entry.count_operations();
        if member.entries.is_empty() {
            self.members.remove(&key.member);
        }
        Some(entry)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        let entries = self.members.values().flat_map(|member| member.entries.values());
        let keys: Vec<_> =
            entries.filter(|it| !is_kept(it)).map(|it| it.signed.request.key).collect();
        for key in keys {
            self.remove(key);
        }
    }
}
