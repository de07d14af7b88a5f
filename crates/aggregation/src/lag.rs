//! When each position that is not yet aggregated was finalized, by the local clock.

use std::collections::VecDeque;

use crate::Position;

/// Positions finalized this close together share one entry.
const RESOLUTION_MS: u64 = 500;

pub(crate) struct LagTracker {
    pub head: Position,
    /// When `head` last grew.
    pub head_time_ms: u64,
    /// (highest position, time of the lowest), in increasing order.
    entries: VecDeque<(Position, u64)>,
}

impl LagTracker {
    pub fn new(now_ms: u64, head: Position) -> Self {
        Self { head, head_time_ms: now_ms, entries: [(head, now_ms)].into() }
    }

    pub fn record_head(&mut self, now_ms: u64, head: Position) {
        if head <= self.head {
            return;
        }
        (self.head, self.head_time_ms) = (head, now_ms);
        match self.entries.back_mut() {
            Some((position, time_ms)) if now_ms < *time_ms + RESOLUTION_MS => *position = head,
            _ => self.entries.push_back((head, now_ms)),
        }
    }

    pub fn record_aggregate(&mut self, end: Position) {
        self.entries.drain(..self.entries.partition_point(|&(position, _)| position <= end));
    }

    pub fn get_lag_ms(&self, now_ms: u64) -> u64 {
        self.entries.front().map_or(0, |&(_, time_ms)| now_ms - time_ms)
    }

    /// The highest position that has waited for `age_ms`, or 0.
    pub fn find_position_older_than(&self, now_ms: u64, age_ms: u64) -> Position {
        let count = self.entries.partition_point(|&(_, time_ms)| time_ms + age_ms <= now_ms);
        count.checked_sub(1).map_or(0, |index| self.entries[index].0)
    }
}
