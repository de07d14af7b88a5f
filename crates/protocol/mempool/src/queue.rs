//! Pending requests, per member.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};

use silverbrook_types::{MemberIndex, RequestKey, SignedRequest, Time};

use crate::usage::{RANK_TOLERANCE, Usage, compute_cost};

pub struct Entry {
    pub signed: SignedRequest,
    pub cost: usize,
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
    cost: usize,
}

#[derive(Default)]
pub struct MemberQueue {
    /// By sequence number, which is the order of arrival.
    entries: BTreeMap<u64, Entry>,
    /// Each entry's size class and sequence number.
    by_size: BTreeSet<(usize, u64)>,
    local: BTreeSet<u64>,
    pub cost: usize,
}

/// Requests of one class differ in cost by less than a factor of two, and none exceeds this value.
pub fn get_size_class(cost: usize) -> usize {
    cost.next_power_of_two()
}

impl Entry {
    pub fn new(now: Time, signed: SignedRequest, is_local: bool) -> Self {
        let lifetime_ms = signed.request.expiry_ms.saturating_sub(now.unix_ms);
        let monotonic_expiry_ms = now.monotonic_ms.saturating_add(lifetime_ms);
        let (cost, arrival_ms) = (compute_cost(&signed.request), now.monotonic_ms);
        Self { signed, cost, arrival_ms, monotonic_expiry_ms, is_local }
    }

    pub fn is_valid_at(&self, now: Time) -> bool {
        self.signed.request.check_expiry(now.unix_ms).is_ok()
    }
}

impl MemberQueue {
    pub fn get_oldest_arrival_ms(&self) -> u64 {
        self.entries.values().next().map_or(0, |entry| entry.arrival_ms)
    }

    /// Oldest first.
    pub fn iterate_local(&self) -> impl Iterator<Item = &Entry> {
        self.local.iter().filter_map(|sequence| self.entries.get(sequence))
    }

    /// Each entry with its rank and sequence number. The oldest goes first if that raises the rank
    /// by no more than followers tolerate. Otherwise the smallest does, so that no request waits
    /// behind one of a much higher rank.
    fn iterate_by_rank(&self, mut usage: u64) -> impl Iterator<Item = (u64, u64, &Entry)> {
        let (mut by_age, mut by_size) = (self.entries.iter().peekable(), self.by_size.iter());
        let mut taken = BTreeSet::new();
        std::iter::from_fn(move || {
            while by_age.next_if(|(sequence, _)| taken.remove(*sequence)).is_some() {}
            let (&oldest_sequence, oldest) = *by_age.peek()?;
            let sequence = if (usage + oldest.cost as u64) as f64 <= RANK_TOLERANCE * usage as f64 {
                oldest_sequence
            } else {
                by_size.find(|&&(_, sequence)| sequence >= oldest_sequence)?.1
            };
            taken.insert(sequence);
            let entry = self.entries.get(&sequence)?;
            usage += entry.cost as u64;
            Some((usage, sequence, entry))
        })
    }
}

impl Queue {
    pub fn operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn cost(&self) -> usize {
        self.cost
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

    /// All entries with their sequence numbers, by increasing rank (rule R2).
    pub fn iterate_by_rank<'a>(
        &'a self,
        now: Time,
        usage: &Usage,
    ) -> impl Iterator<Item = (u64, &'a Entry)> + use<'a> {
        let (mut cursors, mut heads) = (Vec::new(), BinaryHeap::new());
        for (&member, queue) in &self.members {
            let mut entries = queue.iterate_by_rank(usage.get_usage(now, member) as u64).peekable();
            if let Some(&(_, sequence, entry)) = entries.peek() {
                let rank =
                    usage.compute_rank(now, member, entry.cost, queue.get_oldest_arrival_ms());
                heads.push(Reverse((rank, sequence, cursors.len())));
            }
            cursors.push(entries);
        }
        std::iter::from_fn(move || {
            let Reverse((_, _, index)) = heads.pop()?;
            let (_, sequence, entry) = cursors[index].next()?;
            if let Some(&(rank, next_sequence, _)) = cursors[index].peek() {
                heads.push(Reverse((rank, next_sequence, index)));
            }
            Some((sequence, entry))
        })
    }

    /// Replaces any entry with the same key.
    pub fn push(&mut self, entry: Entry) {
        let key = entry.signed.request.key;
        self.remove(key);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.sequences.insert(key, sequence);
        let member = self.members.entry(key.member).or_default();
        if entry.is_local {
            self.local.insert(sequence, key);
            member.local.insert(sequence);
        }
        member.cost += entry.cost;
        self.cost += entry.cost;
        self.operation_count += entry.signed.request.operations.len();
        member.by_size.insert((get_size_class(entry.cost), sequence));
        member.entries.insert(sequence, entry);
    }

    pub fn remove(&mut self, key: RequestKey) -> Option<Entry> {
        let sequence = self.sequences.remove(&key)?;
        self.local.remove(&sequence);
        let member = self.members.get_mut(&key.member)?;
        let entry = member.entries.remove(&sequence)?;
        member.local.remove(&sequence);
        member.by_size.remove(&(get_size_class(entry.cost), sequence));
        member.cost -= entry.cost;
        self.cost -= entry.cost;
        self.operation_count -= entry.signed.request.operations.len();
        if member.entries.is_empty() {
            self.members.remove(&key.member);
        }
        Some(entry)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        let entries = self.members.values().flat_map(|member| member.entries.values());
        let removed = entries.filter(|entry| !is_kept(entry));
        for key in removed.map(|entry| entry.signed.request.key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }
}
