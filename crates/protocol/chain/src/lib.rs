//! The bodies of unfinalized batches, and the branch of them that a validator follows, without I/O.
//!
//! Invariants: the chain is a path from the last finalized batch, with consecutive heights and
//! increasing timestamps (rule O1); every change of it yields one [`ChainEvent`]; a committed batch
//! is never reverted; the chain and the batches outside it are bounded.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_UNFINALIZED_BATCHES};
use silverbrook_types::{
    BatchId, BatchRef, ChainBatch, ChainEvent, FinalityHeader, FinalizedBatch, Height, Term,
};

/// Bound on the operations outside the chain that no vote has promised. A batch counts as at least
/// its share of `MAX_UNFINALIZED_BATCHES` in it.
const MAX_DETACHED_OPERATIONS: usize = 24 * MAX_BATCH_OPERATIONS;

pub struct BatchStore {
    root: FinalityHeader,
    chain: VecDeque<Entry>,
    /// The number of entries of `chain` that are committed.
    committed_count: usize,
    /// Batches of other branches, and those whose parent is missing.
    detached: BTreeMap<BatchId, Entry>,
    next_sequence: u64,
    events: VecDeque<ChainEvent>,
}

struct Entry {
    batch: Arc<ChainBatch>,
    /// The term whose leader broadcast the batch.
    term: Option<Term>,
    /// Orders entries by their arrival.
    sequence: u64,
    is_valid: bool,
    is_persisted: bool,
}

impl BatchStore {
    /// `persisted` are the batches that earlier votes promised.
    pub fn new(root: FinalityHeader, persisted: &[Arc<ChainBatch>]) -> Self {
        let detached = persisted.iter().cloned().map(|batch| {
            (batch.id, Entry { batch, term: None, sequence: 0, is_valid: true, is_persisted: true })
        });
        Self {
            root,
            chain: VecDeque::new(),
            committed_count: 0,
            detached: detached.collect(),
            next_sequence: 0,
            events: VecDeque::new(),
        }
    }

    /// `term` is present if that term's leader broadcast the batch, and absent if it was pulled.
    pub fn insert_batch(&mut self, batch: Arc<ChainBatch>, term: Option<Term>) {
        // No leader makes version 1 blocks. Placeholders would extend the chain without a bound.
        let term = term.filter(|_| batch.version_1_block().is_none());
        if let Some(entry) = self.find_entry_mut(batch.id) {
            entry.term = entry.term.max(term);
        } else if batch.is_above(self.root.height) {
            self.next_sequence += 1;
            let sequence = self.next_sequence;
            let entry = Entry { batch, term, sequence, is_valid: false, is_persisted: false };
            self.detached.insert(entry.batch.id, entry);
            self.evict_detached();
        }
    }

    /// Makes the chain pass through `anchor`, and continue with the batches of the leader of `term`.
    /// Returns the newest missing batch between the chain and `anchor`, if there is one.
    pub fn follow_branch(&mut self, anchor: BatchId, term: Term) -> Option<BatchId> {
        let (mut path, mut id) = (Vec::new(), anchor);
        while let Some(entry) = self.detached.get(&id) {
            path.push(id);
            id = entry.batch.parent;
        }
        let common_count = self.count_through(id);
        if let Some(count) = common_count {
            let is_kept = |entry: &&Entry| path.is_empty() && entry.term == Some(term);
            self.truncate_chain(count + self.chain.range(count..).take_while(is_kept).count());
            while path.pop().is_some_and(|id| self.try_append(id)) {}
        }
        while self.find_child(term).is_some_and(|id| self.try_append(id)) {}
        common_count.is_none().then_some(id)
    }

    /// Records that the batch `id` has passed the checks of rule O2.
    pub fn mark_valid(&mut self, id: BatchId) {
        if let Some(entry) = self.find_entry_mut(id) {
            entry.is_valid = true;
        }
    }

    /// Records that a quorum has checked the chain up to `tip`.
    pub fn mark_certified(&mut self, tip: BatchId) {
        let count = self.count_through(tip).unwrap_or(0);
        self.chain.range_mut(..count).for_each(|entry| entry.is_valid = true);
    }

    /// Commits the chain up to `tip`, if it contains that.
    pub fn commit_through(&mut self, tip: BatchId) {
        if let Some(count) = self.count_through(tip).filter(|&count| count > self.committed_count) {
            self.committed_count = count;
            self.events.push_back(ChainEvent::Committed(self.get_committed().height));
        }
    }

    /// `finalized` must be the height after the last finalized one.
    pub fn finalize_batch(&mut self, finalized: Arc<FinalizedBatch>) {
        let header = *finalized.header();
        let count = self.count_through(header.batch_id).unwrap_or_else(|| {
            self.committed_count = 0;
            self.truncate_chain(0);
            0
        });
        self.chain.drain(..count);
        self.committed_count = self.committed_count.saturating_sub(count);
        self.root = header;
        self.detached.retain(|_, entry| entry.batch.is_above(header.height));
        self.events.push_back(ChainEvent::Finalized(finalized));
    }

    /// The batches up to `tip` that this method has not returned before.
    pub fn take_unpersisted(&mut self, tip: BatchId) -> Vec<Arc<ChainBatch>> {
        let count = self.count_through(tip).unwrap_or(0);
        let take_batch = |entry: &mut Entry| {
            (!std::mem::replace(&mut entry.is_persisted, true)).then(|| entry.batch.clone())
        };
        self.chain.range_mut(..count).filter_map(take_batch).collect()
    }

    pub fn poll_event(&mut self) -> Option<ChainEvent> {
        self.events.pop_front()
    }

    /// The height of `tip`, if the chain leads through `ancestor` to it, and is valid that far.
    pub fn find_valid_extension(&self, ancestor: BatchId, tip: BatchId) -> Option<Height> {
        let count = self.count_through(tip)?;
        let is_valid = self.chain.range(..count).all(|entry| entry.is_valid);
        (is_valid && self.count_through(ancestor)? <= count).then(|| self.get_last_of(count).height)
    }

    /// Whether `id` is the last finalized batch or in the chain.
    pub fn is_in_chain(&self, id: BatchId) -> bool {
        self.count_through(id).is_some()
    }

    pub fn is_valid(&self, id: BatchId) -> bool {
        self.find_entry(id).is_some_and(|entry| entry.is_valid)
    }

    /// The term whose leader broadcast the batch `id`.
    pub fn get_term(&self, id: BatchId) -> Option<Term> {
        self.find_entry(id)?.term
    }

    /// The batches of the chain that the leader of `term` broadcast.
    pub fn list_broadcast(&self, term: Term) -> Vec<Arc<ChainBatch>> {
        let entries = self.chain.iter().filter(|entry| entry.term == Some(term));
        entries.map(|entry| entry.batch.clone()).collect()
    }

    pub fn get_batch(&self, id: BatchId) -> Option<&Arc<ChainBatch>> {
        self.find_entry(id).map(|entry| &entry.batch)
    }

    pub fn get_tip(&self) -> BatchRef {
        self.get_last_of(self.chain.len())
    }

    pub fn get_tip_timestamp_ms(&self) -> u64 {
        self.chain.back().map_or(self.root.timestamp_ms, |entry| entry.batch.timestamp_ms)
    }

    /// The last batch at or below `max_height` up to which the chain is valid.
    pub fn get_valid_tip(&self, max_height: Height) -> BatchRef {
        let is_included = |entry: &&Entry| entry.is_valid && entry.batch.height <= max_height;
        self.get_last_of(self.chain.iter().take_while(is_included).count())
    }

    pub fn get_committed(&self) -> BatchRef {
        self.get_last_of(self.committed_count)
    }

    /// The length of the prefix of the chain that ends in `id`.
    fn count_through(&self, id: BatchId) -> Option<usize> {
        let index = self.chain.iter().rposition(|entry| entry.batch.id == id);
        index.map(|index| index + 1).or((id == self.root.batch_id).then_some(0))
    }

    /// The last batch of the chain's prefix of length `count`.
    fn get_last_of(&self, count: usize) -> BatchRef {
        let last = self.chain.range(..count).next_back();
        last.map_or(self.root.get_batch_ref(), |entry| entry.batch.get_ref())
    }

    fn find_entry(&self, id: BatchId) -> Option<&Entry> {
        self.chain.iter().find(|entry| entry.batch.id == id).or(self.detached.get(&id))
    }

    fn find_entry_mut(&mut self, id: BatchId) -> Option<&mut Entry> {
        self.chain.iter_mut().find(|entry| entry.batch.id == id).or(self.detached.get_mut(&id))
    }

    fn find_child(&self, term: Term) -> Option<BatchId> {
        let tip = self.get_tip().id;
        let is_child = |entry: &&Entry| entry.term == Some(term) && entry.batch.parent == tip;
        self.detached.values().find(is_child).map(|entry| entry.batch.id)
    }

    fn try_append(&mut self, id: BatchId) -> bool {
        let (tip, tip_timestamp_ms) = (self.get_tip(), self.get_tip_timestamp_ms());
        let is_next = |_: &BatchId, Entry { batch, .. }: &mut Entry| {
            batch.parent == tip.id
                && batch.height == tip.height + u64::from(!batch.is_placeholder())
                && batch.height <= self.root.height + MAX_UNFINALIZED_BATCHES
                && batch.timestamp_ms > tip_timestamp_ms
        };
        let Some((_, entry)) = self.detached.extract_if(id..=id, is_next).next() else {
            return false;
        };
        if !entry.batch.is_placeholder() {
            self.events.push_back(ChainEvent::Appended(entry.batch.clone()));
        }
        self.chain.push_back(entry);
        true
    }

    fn truncate_chain(&mut self, retained_count: usize) {
        let retained_count = retained_count.max(self.committed_count);
        if retained_count < self.chain.len() {
            let removed = self.chain.drain(retained_count..);
            self.detached.extend(removed.map(|entry| (entry.batch.id, entry)));
            self.events.push_back(ChainEvent::Reverted(self.get_tip().height));
        }
    }

    /// Drops the earliest arrivals. A validator that is behind gets those from its peers' histories.
    fn evict_detached(&mut self) {
        let min_count = MAX_DETACHED_OPERATIONS / MAX_UNFINALIZED_BATCHES as usize;
        let unpersisted = self.detached.values().filter(|entry| !entry.is_persisted);
        let counts: BTreeMap<_, _> = unpersisted
            .map(|entry| (entry.sequence, entry.batch.batch.count_operations().max(min_count)))
            .collect();
        let mut total_count = 0;
        let last_evicted = counts.into_iter().rfind(|(_, count)| {
            total_count += count;
            total_count > MAX_DETACHED_OPERATIONS
        });
        if let Some((sequence, _)) = last_evicted {
            self.detached.retain(|_, entry| entry.is_persisted || entry.sequence > sequence);
        }
    }
}
