//! The lag of the aggregate by the local clock, and rule A8: the batch interval that follows from it.

use std::collections::VecDeque;

use crate::Position;

/// Ordering is not slowed up to this lag. Faulty validators alone cannot cause a longer one.
pub const THROTTLE_LAG_MS: u64 = 30_000;
/// Transfers are still saved if no validator can aggregate at all.
pub const MAX_BATCH_INTERVAL_MS: u64 = 5_000;
/// Each this many milliseconds of further lag add one to the interval.
const LAG_MS_PER_INTERVAL_MS: u64 = 20;
/// The interval falls at most this many times as fast as it rises. Validators receive an aggregate at
/// different times, and must still derive about the same interval.
const DECAY_FACTOR: u64 = 4;
/// Positions finalized this close together share one entry.
const RESOLUTION_MS: u64 = 200;

pub(crate) struct LagTracker {
    head: Position,
    /// In increasing order.
    entries: VecDeque<Entry>,
}

struct Entry {
    last_position: Position,
    first_time_ms: u64,
}

#[derive(Default)]
pub(crate) struct BatchThrottle {
    excess_lag_ms: u64,
    update_time_ms: u64,
    /// The least interval once the lag has been excessive. Without it, ordering would return to full
    /// speed whenever the backlog drains, and the lag would oscillate.
    floor_ms: Option<u64>,
}

impl LagTracker {
    pub fn new(now_ms: u64, head: Position) -> Self {
        Self { head, entries: [Entry { last_position: head, first_time_ms: now_ms }].into() }
    }

    pub fn head(&self) -> Position {
        self.head
    }

    pub fn record_head(&mut self, now_ms: u64, head: Position) {
        if head <= self.head {
            return;
        }
        self.head = head;
        match self.entries.back_mut() {
            Some(entry) if now_ms < entry.first_time_ms + RESOLUTION_MS => {
                entry.last_position = head;
            }
            _ => self.entries.push_back(Entry { last_position: head, first_time_ms: now_ms }),
        }
    }

    pub fn record_aggregate(&mut self, end: Position) {
        self.entries.drain(..self.entries.partition_point(|entry| entry.last_position <= end));
    }

    pub fn get_lag_ms(&self, now_ms: u64) -> u64 {
        self.entries.front().map_or(0, |entry| now_ms - entry.first_time_ms)
    }
}

impl BatchThrottle {
    /// A `sustainable_interval_ms` of `None` removes the floor.
    pub fn record_lag(&mut self, now_ms: u64, lag_ms: u64, sustainable_interval_ms: Option<u64>) {
        self.floor_ms =
            sustainable_interval_ms.filter(|_| self.floor_ms.is_some() || lag_ms > THROTTLE_LAG_MS);
        let decay_ms = DECAY_FACTOR * (now_ms - self.update_time_ms);
        self.excess_lag_ms = lag_ms
            .saturating_sub(THROTTLE_LAG_MS)
            .max(self.excess_lag_ms.saturating_sub(decay_ms))
            .min(MAX_BATCH_INTERVAL_MS * LAG_MS_PER_INTERVAL_MS);
        self.update_time_ms = now_ms;
    }

    pub fn get_interval_ms(&self) -> u64 {
        let floor_ms = self.floor_ms.unwrap_or(0).min(MAX_BATCH_INTERVAL_MS);
        floor_ms.max(self.get_lag_interval_ms())
    }

    pub fn get_lag_interval_ms(&self) -> u64 {
        self.excess_lag_ms / LAG_MS_PER_INTERVAL_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_lasts_from_an_excessive_lag_until_this_validator_is_idle() {
        let mut throttle = BatchThrottle::default();
        for (now_ms, lag_ms, sustainable_interval_ms, expected_ms) in [
            (1_000, 30_000, Some(300), 0),
            (2_000, 30_001, Some(300), 300),
            (3_000, 0, Some(200), 200),
            (4_000, 0, None, 0),
            (5_000, 0, Some(200), 0),
        ] {
            throttle.record_lag(now_ms, lag_ms, sustainable_interval_ms);
            assert_eq!(throttle.get_interval_ms(), expected_ms);
        }
    }

    #[test]
    fn interval_follows_the_lag_up_to_its_ceiling_and_falls_gradually() {
        let mut throttle = BatchThrottle::default();
        for (now_ms, lag_ms, expected_ms) in [
            (30_000, 30_000, 0),
            (50_000, 50_000, 1_000),
            (900_000, 900_000, 5_000),
            (901_000, 0, 4_800),
            (925_000, 0, 0),
        ] {
            throttle.record_lag(now_ms, lag_ms, None);
            assert_eq!(throttle.get_interval_ms(), expected_ms);
        }
    }
}
