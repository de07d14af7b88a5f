//! The bodies of unfinalized batches, and the branch of them that a validator follows, without I/O.
//!
//! Invariants: the chain is a path from the last finalized batch, with consecutive heights and
//! increasing timestamps (rule O1); every change of it yields one [`ChainEvent`]; batches become
//! valid in order of height; a committed batch is never reverted; the chain and the batches outside
//! it are bounded, and no ancestor of the certified or the proposed tip is evicted.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_UNFINALIZED_BATCHES};
use silverbrook_types::{
    BatchId, BatchRef, ChainBatch, ChainEvent, Epoch, FinalityHeader, FinalizedBatch, Height, Term,
};

/// Bound on the length of a certified branch. The voters of formats 1 and 2 counted their window
/// from a finalized height that a power loss could undo.
const MAX_CERTIFIED_BATCHES: u64 = 2 * MAX_UNFINALIZED_BATCHES;
/// Bound on the operations outside the chain that no vote or block requires. A batch counts as at
/// least its share of `MAX_UNFINALIZED_BATCHES` in it.
const MAX_DETACHED_OPERATIONS: usize = 24 * MAX_BATCH_OPERATIONS;

pub struct BatchStore {
    epoch: Epoch,
    root: FinalityHeader,
    chain: VecDeque<Entry>,
    /// The lengths of the valid and of the committed prefix of `chain`.
    valid_count: usize,
    committed_count: usize,
    /// Batches of other branches, and those whose parent is missing.
    detached: BTreeMap<BatchId, Entry>,
    anchors: Anchors,
    next_sequence: u64,
    events: VecDeque<ChainEvent>,
}

/// The tips that consensus requires of the store.
#[derive(Clone, Copy, Debug)]
pub struct Anchors {
    /// The tip of the highest quorum certificate. It and its ancestors count as valid.
    pub certified: BatchId,
    /// The tip of the current round's block.
    pub proposed: Option<BatchId>,
}

/// Rule O3: what a voter requires, at the time of its vote, of each batch that a block adds.
#[derive(Clone, Debug)]
pub struct VoteLimits {
    pub max_height: Height,
    pub timestamps_ms: RangeInclusive<u64>,
}

struct Entry {
    batch: Arc<ChainBatch>,
    /// The term whose leader broadcast the batch.
    term: Option<Term>,
    /// Orders entries by their arrival.
    sequence: u64,
    validity: Validity,
    is_persisted: bool,
}

/// A batch's id fixes its ancestors, so its validity does not change when it leaves the chain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Validity {
    Unknown,
    /// It has passed the checks that do not depend on its ancestors.
    Checked,
    Valid,
}

impl BatchStore {
    /// `persisted` are the batches that earlier votes promised. They are checked again, because
    /// those votes may have been of an earlier `epoch`.
    pub fn new(epoch: Epoch, root: FinalityHeader, persisted: &[Arc<ChainBatch>]) -> Self {
        let detached = persisted.iter().cloned().map(|batch| {
            let validity = Validity::Unknown;
            (batch.id, Entry { batch, term: None, sequence: 0, validity, is_persisted: true })
        });
        Self {
            epoch,
            root,
            chain: VecDeque::new(),
            valid_count: 0,
            committed_count: 0,
            detached: detached.collect(),
            anchors: Anchors { certified: root.batch_id, proposed: None },
            next_sequence: 0,
            events: VecDeque::new(),
        }
    }

    /// `term` is present if that term's leader broadcast the batch, and absent if it was pulled.
    pub fn insert_batch(&mut self, batch: Arc<ChainBatch>, term: Option<Term>) {
        if batch.version_1_block().is_some() && !self.needs_version_1_block(batch.id) {
            return;
        }
        if let Some(entry) = self.find_entry_mut(batch.id) {
            entry.term = entry.term.max(term);
        } else if batch.is_above(self.root.height) {
            self.next_sequence += 1;
            let (sequence, validity) = (self.next_sequence, Validity::Unknown);
            let entry = Entry { batch, term, sequence, validity, is_persisted: false };
            self.detached.insert(entry.batch.id, entry);
            self.evict_detached();
        }
    }

    /// Makes the chain pass through the proposed tip, or else the certified one, and continue with
    /// the batches of the leader of `term`. Returns the newest missing batch between the chain and
    /// that tip, if there is one.
    pub fn follow_branch(&mut self, anchors: Anchors, term: Term) -> Option<BatchId> {
        self.anchors = anchors;
        let (mut path, base) =
            self.find_detached_path(anchors.proposed.unwrap_or(anchors.certified));
        let common_count = self.count_through(base);
        if let Some(count) = common_count {
            let is_kept = |entry: &&Entry| path.is_empty() && entry.term == Some(term);
            self.truncate_chain(count + self.chain.range(count..).take_while(is_kept).count());
            while path.pop().is_some_and(|id| self.try_append(id)) {}
        }
        while self.find_child(term).is_some_and(|id| self.try_append(id)) {}
        self.validate_prefix(self.count_through(anchors.certified).unwrap_or(0));
        common_count.is_none().then_some(base)
    }

    /// Records that the batch `id` has passed the checks of rule O2 that need no ancestor.
    pub fn mark_checked(&mut self, id: BatchId) {
        self.raise_validity(id, Validity::Checked);
    }

    /// Records that the batch `id` meets all of rule O2, because this validator has built it.
    pub fn mark_valid(&mut self, id: BatchId) {
        self.raise_validity(id, Validity::Valid);
    }

    /// Commits the chain up to `tip`, if it contains that.
    pub fn commit_through(&mut self, tip: BatchId) {
        if let Some(count) = self.count_through(tip).filter(|&count| count > self.committed_count) {
            self.validate_prefix(count);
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
        self.valid_count = self.valid_count.saturating_sub(count);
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

    /// `has_conflict` completes rule O2: it says whether a batch conflicts with the batches of all
    /// earlier `Validated` and `Finalized` events, which are then exactly its ancestors.
    pub fn poll_event(
        &mut self,
        has_conflict: impl FnOnce(&ChainBatch) -> bool,
    ) -> Option<ChainEvent> {
        if self.events.is_empty() {
            let next = self.chain.get_mut(self.valid_count)?;
            match next.validity {
                Validity::Unknown => {}
                Validity::Checked if has_conflict(&next.batch) => {
                    next.validity = Validity::Unknown;
                    self.events.push_back(ChainEvent::Rejected(next.batch.get_ref()));
                }
                Validity::Checked | Validity::Valid => self.validate_prefix(self.valid_count + 1),
            }
        }
        self.events.pop_front()
    }

    /// The tip that a leader proposes after `parent_tip`. `None` unless the chain is valid that far.
    ///
    /// It includes batches that have become too old. The leader cannot withdraw those, and its
    /// followers would never replace it for a batch that they have not seen.
    pub fn find_orderable_tip(&self, parent_tip: BatchId, limits: &VoteLimits) -> Option<BatchId> {
        let limits = VoteLimits { timestamps_ms: 0..=*limits.timestamps_ms.end(), ..*limits };
        self.find_last_within(parent_tip, &limits)
    }

    /// Rule O3: whether a block may order `tip` after `parent_tip`.
    pub fn may_order(&self, parent_tip: BatchId, tip: BatchId, limits: &VoteLimits) -> bool {
        let last = self.find_last_within(parent_tip, limits);
        self.is_ancestor(parent_tip, tip) && last.is_some_and(|last| self.is_ancestor(tip, last))
    }

    /// The batch of the chain that follows `parent`.
    pub fn find_successor(&self, parent: BatchId) -> Option<&Arc<ChainBatch>> {
        self.chain.get(self.count_through(parent)?).map(|entry| &entry.batch)
    }

    /// Whether the chain leads through `ancestor` to `tip`. They may be equal.
    pub fn is_ancestor(&self, ancestor: BatchId, tip: BatchId) -> bool {
        let counts = self.count_through(ancestor).zip(self.count_through(tip));
        counts.is_some_and(|(ancestor_count, tip_count)| ancestor_count <= tip_count)
    }

    /// Whether `id` is the last finalized batch or in the chain.
    pub fn is_in_chain(&self, id: BatchId) -> bool {
        self.count_through(id).is_some()
    }

    /// Rule S6: whether the chain ends in this epoch's seal, which no batch may follow.
    pub fn is_sealed(&self) -> bool {
        let is_root_sealed = self.root.is_seal_of(self.epoch);
        self.chain.back().map_or(is_root_sealed, |entry| entry.batch.batch.seal.is_some())
    }

    /// Whether the batch `id` awaits [`Self::mark_checked`].
    pub fn needs_check(&self, id: BatchId) -> bool {
        self.find_entry(id).is_some_and(|entry| entry.validity == Validity::Unknown)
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

    /// The batch `tip` and its ancestors, newest first, as far as the store holds them.
    pub fn iterate_branch(&self, tip: BatchId) -> impl Iterator<Item = &Arc<ChainBatch>> {
        std::iter::successors(self.get_batch(tip), |batch| self.get_batch(batch.parent))
    }

    pub fn get_tip(&self) -> BatchRef {
        self.get_last_of(self.chain.len())
    }

    /// At least the height of every batch that this validator's votes can have made final. The chain's tip alone is
    /// not: a proposal can revert it below the certified tip, and after a start the store may lack that tip.
    pub fn get_promised_height(&self) -> Height {
        let (certified, tip_height) = (self.anchors.certified, self.get_tip().height);
        if self.is_in_chain(certified) {
            return tip_height;
        }
        let persisted = self.detached.values().filter(|entry| entry.is_persisted);
        let highest =
            self.detached.get(&certified).or_else(|| persisted.max_by_key(|it| it.batch.height));
        highest.map_or(tip_height, |entry| entry.batch.height.max(tip_height))
    }

    pub fn get_tip_timestamp_ms(&self) -> u64 {
        self.chain.back().map_or(self.root.timestamp_ms, |entry| entry.batch.timestamp_ms)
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

    /// The end of the run of valid batches after `parent_tip` that meet `limits`.
    fn find_last_within(&self, parent_tip: BatchId, limits: &VoteLimits) -> Option<BatchId> {
        let parent_count = self.count_through(parent_tip)?;
        let added =
            self.chain.range(parent_count..).take(self.valid_count.checked_sub(parent_count)?);
        let orderable = added.take_while(|Entry { batch, .. }| {
            batch.height <= limits.max_height && limits.timestamps_ms.contains(&batch.timestamp_ms)
        });
        Some(self.get_last_of(parent_count + orderable.count()).id)
    }

    fn find_entry(&self, id: BatchId) -> Option<&Entry> {
        self.detached.get(&id).or_else(|| self.chain.iter().rfind(|entry| entry.batch.id == id))
    }

    fn find_entry_mut(&mut self, id: BatchId) -> Option<&mut Entry> {
        self.chain.iter_mut().find(|entry| entry.batch.id == id).or(self.detached.get_mut(&id))
    }

    fn find_child(&self, term: Term) -> Option<BatchId> {
        let tip = self.get_tip().id;
        let is_child = |entry: &&Entry| entry.term == Some(term) && entry.batch.parent == tip;
        self.detached.values().find(is_child).map(|entry| entry.batch.id)
    }

    /// The detached batches from `tip` down, and the first ancestor that is not detached.
    fn find_detached_path(&self, tip: BatchId) -> (Vec<BatchId>, BatchId) {
        let (mut path, mut id) = (Vec::new(), tip);
        while let Some(entry) = self.detached.get(&id) {
            path.push(id);
            id = entry.batch.parent;
        }
        (path, id)
    }

    /// No leader makes version 1 blocks. One is needed only below the first later header, and only
    /// as the next missing ancestor of the certified tip.
    fn needs_version_1_block(&self, id: BatchId) -> bool {
        self.root.lanes.is_none() && self.find_detached_path(self.anchors.certified).1 == id
    }

    fn raise_validity(&mut self, id: BatchId, validity: Validity) {
        if let Some(entry) = self.find_entry_mut(id) {
            entry.validity = entry.validity.max(validity);
        }
    }

    fn validate_prefix(&mut self, count: usize) {
        for entry in self.chain.range_mut(self.valid_count.min(count)..count) {
            entry.validity = Validity::Valid;
            if !entry.batch.is_placeholder() {
                self.events.push_back(ChainEvent::Validated(entry.batch.clone()));
            }
        }
        self.valid_count = self.valid_count.max(count);
    }

    /// Rule O1.
    fn may_append(&self, batch: &ChainBatch) -> bool {
        let (tip, root_height) = (self.get_tip(), self.root.height);
        let mut certified = self.iterate_branch(self.anchors.certified);
        batch.parent == tip.id
            && !self.is_sealed()
            && batch.height == tip.height + u64::from(!batch.is_placeholder())
            && batch.timestamp_ms > self.get_tip_timestamp_ms()
            && (batch.height <= root_height + MAX_UNFINALIZED_BATCHES
                || batch.height <= root_height + MAX_CERTIFIED_BATCHES
                    && certified.any(|ancestor| ancestor.id == batch.id))
    }

    fn try_append(&mut self, id: BatchId) -> bool {
        let may_append = self.get_batch(id).is_some_and(|batch| self.may_append(batch));
        let Some(entry) = may_append.then(|| self.detached.remove(&id)).flatten() else {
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
            self.valid_count = self.valid_count.min(retained_count);
            self.events.push_back(ChainEvent::Reverted(self.get_tip().height));
        }
    }

    /// The ancestors of the anchors. Lower ones are finalized, and come from the peers' histories.
    fn collect_required(&self) -> BTreeSet<BatchId> {
        let tips = self.anchors.proposed.into_iter().chain([self.anchors.certified]);
        let ancestors =
            tips.flat_map(|tip| self.iterate_branch(tip).take(MAX_CERTIFIED_BATCHES as usize));
        ancestors.map(|batch| batch.id).collect()
    }

    /// Drops the earliest arrivals among the batches that nothing requires.
    fn evict_detached(&mut self) {
        let required = self.collect_required();
        let is_evictable = |Entry { batch, is_persisted, .. }: &&Entry| {
            !is_persisted && !required.contains(&batch.id) && batch.version_1_block().is_none()
        };
        let evictable = self.detached.values().filter(is_evictable);
        let by_arrival: BTreeMap<_, _> =
            evictable.map(|entry| (entry.sequence, entry.batch.clone())).collect();
        let min_count = MAX_DETACHED_OPERATIONS / MAX_UNFINALIZED_BATCHES as usize;
        let mut total_count = 0;
        for batch in by_arrival.values().rev() {
            total_count += batch.operation_count.max(min_count);
            if total_count > MAX_DETACHED_OPERATIONS {
                self.detached.remove(&batch.id);
            }
        }
    }
}
