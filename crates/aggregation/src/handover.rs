//! Passes a replaced coordinator's verified ranges, and its workers' jobs, to its successor.
//!
//! An overloaded cluster replaces correct coordinators, and cannot afford to repeat their work.

use std::collections::VecDeque;

use silverbrook_types::ValidatorIndex;

use crate::RangeProof;

/// Ranges leave one at a time, so that they do not overflow the successor's inbox.
const SEND_INTERVAL_MS: u64 = 100;
/// The successor starts jobs once no range has arrived for this long.
const QUIET_PERIOD_MS: u64 = 500;
/// A worker reports its job this long into a term, when the successor has entered it too.
const REPORT_DELAY_MS: u64 = 200;
/// Bounds the checks, and the delay, that a faulty coordinator can cause in one term.
const MAX_RANGES_PER_TERM: usize = 64;

pub(crate) struct Handover {
    coordinator: ValidatorIndex,
    predecessor: Option<ValidatorIndex>,
    unsent: VecDeque<RangeProof>,
    next_send_time_ms: u64,
    remaining_count: usize,
    report_time_ms: Option<u64>,
    end_time_ms: u64,
}

impl Handover {
    pub fn new(coordinator: ValidatorIndex) -> Self {
        Self {
            coordinator,
            predecessor: None,
            unsent: VecDeque::new(),
            next_send_time_ms: 0,
            remaining_count: MAX_RANGES_PER_TERM,
            report_time_ms: None,
            end_time_ms: 0,
        }
    }

    /// Returns the validator that `coordinator` replaces, if it is new.
    pub fn update_coordinator(
        &mut self,
        now_ms: u64,
        coordinator: ValidatorIndex,
    ) -> Option<ValidatorIndex> {
        let predecessor = Some(self.coordinator).filter(|&previous| previous != coordinator)?;
        let end_time_ms = now_ms + QUIET_PERIOD_MS;
        *self = Self { predecessor: Some(predecessor), end_time_ms, ..Self::new(coordinator) };
        self.report_time_ms = Some(now_ms + REPORT_DELAY_MS);
        self.predecessor
    }

    /// True once per coordinator.
    pub fn poll_job_report(&mut self, now_ms: u64) -> bool {
        self.report_time_ms.take_if(|time_ms| now_ms >= *time_ms).is_some()
    }

    pub fn queue_range(&mut self, range: RangeProof) {
        self.unsent.push_back(range);
    }

    pub fn poll_range(&mut self, now_ms: u64) -> Option<RangeProof> {
        let range = self.unsent.pop_front_if(|_| now_ms >= self.next_send_time_ms)?;
        self.next_send_time_ms = now_ms + SEND_INTERVAL_MS;
        Some(range)
    }

    /// Whether to verify a range. Its sender may have entered the new term before this validator.
    pub fn admit_range(&mut self, now_ms: u64, from: ValidatorIndex) -> bool {
        let is_admitted = self.remaining_count > 0
            && (from == self.coordinator || Some(from) == self.predecessor);
        if is_admitted {
            self.remaining_count -= 1;
            if self.is_in_progress(now_ms) {
                self.end_time_ms = now_ms + QUIET_PERIOD_MS;
            }
        }
        is_admitted
    }

    pub fn record_invalid_range(&mut self) {
        self.remaining_count = 0;
    }

    pub fn is_in_progress(&self, now_ms: u64) -> bool {
        now_ms < self.end_time_ms
    }
}
