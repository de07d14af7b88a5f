//! The lag of the aggregate by the local clock, and rule A8: the batch interval that follows from it.

use std::collections::VecDeque;

use crate::Position;

/// Ordering is not slowed up to this lag. Faulty validators alone cannot cause a longer one.
pub const THROTTLE_LAG_MS: u64 = 30_000;
/// Transfers are still saved if no validator can aggregate at all.
pub const MAX_BATCH_INTERVAL_MS: u64 = 5_000;
/// Each this many milliseconds of further lag add one to the interval.
const LAG_MS_PER_INTERVAL_MS: u64 = 30;
/// The interval falls at most this many times as fast as it rises. Validators receive an aggregate at
/// different times, and must still derive about the same interval.
const DECAY_FACTOR: u64 = 6;
/// Under half of `THROTTLE_LAG_MS`, it also falls exponentially, with this time constant. A long
/// interval beside so short a lag remains from an outage, and not from slow steps.
const RECOVERY_TIME_MS: u64 = 1_000;
/// While capacity is short, each batch outside the aggregate also asks for this much of the interval.
/// The lag shows a new backlog only 30 s later, so on its own it would make the interval oscillate.
const INTERVAL_MS_PER_BATCH: u64 = 8;
/// That floor is at most this share of the mean interval of those batches, so that it slows ordering
/// in steps, and does not stop a ledger whose backlog is many frequent batches.
const MAX_FLOOR_PERCENT: u64 = 150;
/// Positions finalized this close together share one entry.
const RESOLUTION_MS: u64 = 200;
/// A longer time between two ticks is a pause of this process.
const MAX_TICK_INTERVAL_MS: u64 = 1000;

pub(crate) struct LagTracker {
    head: Position,
    /// In increasing order.
    entries: VecDeque<Entry>,
    running_lag_ms: u64,
    tick_time_ms: u64,
}

struct Entry {
    last_position: Position,
    first_time_ms: u64,
}

#[derive(Default)]
pub(crate) struct BatchThrottle {
    excess_lag_ms: u64,
    update_time_ms: u64,
    /// Capacity is short from an excessive lag, until the lag has been under half of that for as long.
    shortage_end_ms: u64,
    /// The aggregate is behind from half of that lag, for as long.
    behind_until_ms: u64,
}

impl LagTracker {
    pub fn new(now_ms: u64, head: Position) -> Self {
        let entries = [Entry { last_position: head, first_time_ms: now_ms }].into();
        Self { head, entries, running_lag_ms: 0, tick_time_ms: now_ms }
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

    /// Returns the lag, whose excess over `THROTTLE_LAG_MS` grows only while this process runs. A pause
    /// shows no shortage of capacity.
    pub fn record_tick(&mut self, now_ms: u64) -> u64 {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.tick_time_ms, now_ms));
        let max_lag_ms =
            self.running_lag_ms.max(THROTTLE_LAG_MS) + elapsed_ms.min(MAX_TICK_INTERVAL_MS);
        self.running_lag_ms = self.get_lag_ms(now_ms).min(max_lag_ms);
        self.running_lag_ms
    }
}

impl BatchThrottle {
    pub fn record_backlog(&mut self, now_ms: u64, lag_ms: u64, batch_count: u64) {
        let is_short = now_ms < self.shortage_end_ms;
        if lag_ms > if is_short { THROTTLE_LAG_MS / 2 } else { THROTTLE_LAG_MS } {
            self.shortage_end_ms = now_ms + THROTTLE_LAG_MS;
        }
        if lag_ms > THROTTLE_LAG_MS / 2 {
            self.behind_until_ms = now_ms + THROTTLE_LAG_MS;
        }
        let max_floor_ms = lag_ms * MAX_FLOOR_PERCENT / 100 / batch_count.max(1);
        let floor_ms =
            if is_short { (batch_count * INTERVAL_MS_PER_BATCH).min(max_floor_ms) } else { 0 };
        let elapsed_ms = now_ms - self.update_time_ms;
        let max_change_ms = DECAY_FACTOR * elapsed_ms;
        let max_fall_ms = match lag_ms > THROTTLE_LAG_MS / 2 {
            true => max_change_ms,
            false => max_change_ms.max(self.excess_lag_ms * elapsed_ms / RECOVERY_TIME_MS),
        };
        self.excess_lag_ms = lag_ms
            .saturating_sub(THROTTLE_LAG_MS)
            .max((floor_ms * LAG_MS_PER_INTERVAL_MS).min(self.excess_lag_ms + max_change_ms))
            .max(self.excess_lag_ms.saturating_sub(max_fall_ms))
            .min(MAX_BATCH_INTERVAL_MS * LAG_MS_PER_INTERVAL_MS);
        self.update_time_ms = now_ms;
    }

    pub fn is_behind(&self) -> bool {
        self.update_time_ms < self.behind_until_ms
    }

    pub fn get_interval_ms(&self) -> u64 {
        self.excess_lag_ms / LAG_MS_PER_INTERVAL_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_sets_the_interval_from_an_excessive_lag_until_the_lag_has_stayed_short() {
        let mut throttle = BatchThrottle::default();
        for (now_ms, lag_ms, expected_ms) in [
            (1_000, 30_000, 0),
            (2_000, 30_030, 1),
            (30_000, 15_001, 200),
            (59_000, 15_000, 200),
            (60_000, 15_000, 0),
        ] {
            throttle.record_backlog(now_ms, lag_ms, 25);
            assert_eq!(throttle.get_interval_ms(), expected_ms);
        }
    }

    #[test]
    fn aggregate_is_behind_until_the_lag_has_stayed_under_half_of_the_bound() {
        let mut throttle = BatchThrottle::default();
        for (now_ms, lag_ms, expected) in
            [(1_000, 15_000, false), (2_000, 15_001, true), (31_999, 0, true), (32_000, 0, false)]
        {
            throttle.record_backlog(now_ms, lag_ms, 25);
            assert_eq!((throttle.is_behind(), throttle.get_interval_ms()), (expected, 0));
        }
    }

    #[test]
    fn brief_excess_of_lag_slows_frequent_batches_by_at_most_a_third() {
        let mut throttle = BatchThrottle::default();
        throttle.record_backlog(1_000, 30_030, 750);
        for now_ms in (2_000..60_000).step_by(1_000) {
            throttle.record_backlog(now_ms, 24_000, 600);
            assert_eq!(throttle.get_interval_ms(), 60);
        }
    }

    #[test]
    fn interval_follows_the_lag_up_to_its_ceiling_and_falls_gradually() {
        let mut throttle = BatchThrottle::default();
        for (now_ms, lag_ms, expected_ms) in [
            (30_000, 30_000, 0),
            (60_000, 60_000, 1_000),
            (900_000, 900_000, 5_000),
            (901_000, 15_001, 4_800),
            (901_100, 15_000, 4_320),
            (901_200, 15_001, 4_300),
            (923_000, 15_001, 0),
        ] {
            throttle.record_backlog(now_ms, lag_ms, 0);
            assert_eq!(throttle.get_interval_ms(), expected_ms);
        }
    }
}
