//! When a follower reports lost shards to the leader (rule B2).

use silverbrook_broadcast::{Redundancy, Topic};
use silverbrook_types::Time;

use crate::puller::PULL_DELAY_MS;

#[derive(Default)]
pub struct LossDetector {
    /// The oldest unfinished topic and its number of shards.
    unfinished: Option<(Topic, usize)>,
    /// Since when that has been unchanged, until it is reported.
    since_ms: Option<u64>,
}

impl LossDetector {
    /// Returns true once when a topic of low redundancy stops gaining shards. Shards that only arrive
    /// slowly mean congestion, which more redundancy would increase.
    pub fn detect_loss(&mut self, now: Time, oldest_unfinished: Option<(Topic, usize)>) -> bool {
        let unfinished = oldest_unfinished.filter(|(topic, _)| topic.redundancy == Redundancy::Low);
        if std::mem::replace(&mut self.unfinished, unfinished) != unfinished {
            self.since_ms = unfinished.map(|_| now.monotonic_ms);
        }
        self.since_ms.take_if(|since_ms| now.since(*since_ms) >= PULL_DELAY_MS).is_some()
    }
}
