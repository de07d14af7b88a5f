//! When a follower reports lost shards to the leader (rule B2).

use silverbrook_broadcast::{Redundancy, Topic};
use silverbrook_types::Time;

use crate::puller::PULL_DELAY_MS;

/// Faulty relays can lengthen the gaps between shards, so one counts as at most `PULL_DELAY_MS`.
const GAPS_PER_TIMEOUT: u64 = 3;

#[derive(Default)]
pub struct LossDetector {
    /// The oldest unfinished topic and its number of shards.
    unfinished: Option<(Topic, usize)>,
    /// Since when that has been unchanged, until it is reported.
    since_ms: Option<u64>,
    /// A decaying maximum of the gaps between shards that ended before the timeout.
    max_gap_ms: u64,
}

impl LossDetector {
    /// Returns true once when a topic of low redundancy stops gaining shards. Shards that only arrive
    /// slowly mean congestion, which more redundancy would increase.
    pub fn detect_loss(&mut self, now: Time, oldest_unfinished: Option<(Topic, usize)>) -> bool {
        let unfinished = oldest_unfinished.filter(|(topic, _)| topic.redundancy == Redundancy::Low);
        let previous = std::mem::replace(&mut self.unfinished, unfinished);
        if previous != unfinished {
            if previous.map(|(topic, _)| topic) != unfinished.map(|(topic, _)| topic) {
                self.max_gap_ms = self.max_gap_ms.saturating_sub(1);
            }
            let gap_ms = self.since_ms.map_or(0, |since_ms| now.since(since_ms));
            self.max_gap_ms = self.max_gap_ms.max(gap_ms).min(PULL_DELAY_MS);
            self.since_ms = unfinished.map(|_| now.monotonic_ms);
        }
        let timeout_ms = PULL_DELAY_MS.max(GAPS_PER_TIMEOUT * self.max_gap_ms);
        self.since_ms.take_if(|since_ms| now.since(*since_ms) >= timeout_ms).is_some()
    }
}
