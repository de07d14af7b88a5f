//! Weighted fair queueing: each flow gets an equal share of the cost, and keeps its order.
//!
//! Items are served by the virtual time at which they would finish if all flows were served at once.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// Tags count in this fraction of a cost. A small item's share among many flows is far below one cost,
/// and if rounding let the virtual time outrun the queued items, each new flow would wait behind all.
const TAGS_PER_COST: u64 = 1 << 14;

pub struct FairQueue<Flow, Item> {
    /// Each with its start tag.
    items: BTreeMap<Position, (Flow, u64, Item)>,
    /// For each flow with queued items or a debt: its item count, and the finish tag of its last one.
    flows: BTreeMap<Flow, (usize, u64)>,
    /// The flows without items that were served beyond the virtual time, by that finish tag.
    debtors: BTreeSet<(u64, Flow)>,
    /// The cost that each flow has had as its share.
    virtual_time: u64,
    pinned: Option<Position>,
    next_sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    finish_tag: u64,
    /// The order of arrival.
    pub sequence: u64,
}

impl<Flow, Item> Default for FairQueue<Flow, Item> {
    fn default() -> Self {
        let (items, flows, debtors) = Default::default();
        Self { items, flows, debtors, virtual_time: 0, pinned: None, next_sequence: 0 }
    }
}

impl<Flow: Copy + Ord, Item> FairQueue<Flow, Item> {
    /// `cost` must not be zero.
    pub fn push(&mut self, flow: Flow, cost: usize, item: Item) -> Position {
        let (item_count, last_tag) = self.flows.entry(flow).or_default();
        *item_count += 1;
        self.debtors.remove(&(*last_tag, flow));
        let start_tag = self.virtual_time.max(*last_tag);
        *last_tag = start_tag + cost as u64 * TAGS_PER_COST;
        let position = Position { finish_tag: *last_tag, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.items.insert(position, (flow, start_tag, item));
        position
    }

    /// Serves the item at `position` next, whatever arrives later.
    pub fn pin_item(&mut self, position: Position) {
        self.pinned = Some(position);
    }

    pub fn get(&self, position: Position) -> Option<&Item> {
        self.items.get(&position).map(|(.., item)| item)
    }

    pub fn pop(&mut self) -> Option<Item> {
        let (position, _) = self.iter().next()?;
        self.remove(position)
    }

    /// Serves the item at `position`, which must be near the front.
    pub fn remove(&mut self, position: Position) -> Option<Item> {
        let &(flow, start_tag, _) = self.items.get(&position)?;
        let share = (position.finish_tag - start_tag).div_ceil(self.flows.len() as u64);
        // Discarded items have advanced the tags, but not the virtual time.
        self.virtual_time = start_tag.max(self.virtual_time + share);
        let item = self.discard(position)?;
        // A flow with one item at a time would otherwise pass all others with each.
        if let Entry::Vacant(entry) = self.flows.entry(flow) {
            entry.insert((0, position.finish_tag));
            self.debtors.insert((position.finish_tag, flow));
        }
        while let Some(&(finish_tag, debtor)) = self.debtors.first()
            && (finish_tag <= self.virtual_time || self.items.is_empty())
        {
            self.debtors.pop_first();
            self.flows.remove(&debtor);
        }
        Some(item)
    }

    /// Removes the item at any `position` without serving it, so later items are not queued behind it.
    pub fn discard(&mut self, position: Position) -> Option<Item> {
        let (flow, _, item) = self.items.remove(&position)?;
        let (item_count, _) = self.flows.get_mut(&flow)?;
        *item_count -= 1;
        if *item_count == 0 {
            self.flows.remove(&flow);
        }
        Some(item)
    }

    /// In the order of service.
    pub fn iter(&self) -> impl Iterator<Item = (Position, &Item)> {
        let pinned = self.pinned.and_then(|position| self.items.get_key_value(&position));
        let others = self.items.iter().filter(|&(&position, _)| Some(position) != self.pinned);
        pinned.into_iter().chain(others).map(|(&position, (.., item))| (position, item))
    }
}
