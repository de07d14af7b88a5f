//! Self-clocked fair queueing: each flow gets an equal share of the cost, and keeps its order.

use std::collections::BTreeMap;

pub struct FairQueue<Flow, Item> {
    items: BTreeMap<Position, (Flow, Item)>,
    /// For each flow with queued items: their count, and the finish tag of its last one.
    flows: BTreeMap<Flow, (usize, u64)>,
    /// The highest finish tag that has been served.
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
        let (items, flows) = Default::default();
        Self { items, flows, virtual_time: 0, pinned: None, next_sequence: 0 }
    }
}

impl<Flow: Copy + Ord, Item> FairQueue<Flow, Item> {
    /// `cost` must not be zero.
    pub fn push(&mut self, flow: Flow, cost: usize, item: Item) -> Position {
        let (item_count, last_tag) = self.flows.entry(flow).or_default();
        *item_count += 1;
        *last_tag = self.virtual_time.max(*last_tag) + cost as u64;
        let position = Position { finish_tag: *last_tag, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.items.insert(position, (flow, item));
        position
    }

    /// Serves the item at `position` next, whatever arrives later.
    pub fn pin_item(&mut self, position: Position) {
        self.pinned = Some(position);
    }

    pub fn get(&self, position: Position) -> Option<&Item> {
        self.items.get(&position).map(|(_, item)| item)
    }

    pub fn pop(&mut self) -> Option<Item> {
        let (position, _) = self.iter().next()?;
        self.remove(position)
    }

    /// Serves the item at `position`, which must be near the front.
    pub fn remove(&mut self, position: Position) -> Option<Item> {
        let item = self.discard(position)?;
        self.virtual_time = self.virtual_time.max(position.finish_tag);
        Some(item)
    }

    /// Removes the item at any `position` without serving it, so later items are not queued behind it.
    pub fn discard(&mut self, position: Position) -> Option<Item> {
        let (flow, item) = self.items.remove(&position)?;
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
        pinned.into_iter().chain(others).map(|(&position, (_, item))| (position, item))
    }
}
