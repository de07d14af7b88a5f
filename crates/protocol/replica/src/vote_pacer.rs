//! Limits the rate of heights that a validator votes for (rule O4), so that no leader can outrun
//! aggregation. It only delays a vote, and so needs no agreement on the interval.

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{Height, Time};

#[derive(Default)]
pub struct VotePacer {
    max_height: Height,
    /// The time up to which `max_height` has advanced.
    updated_ms: u64,
    discounted_height: Height,
}

impl VotePacer {
    /// The batch at `height` needs `discount_ms` less than an interval. Each height counts once.
    pub fn discount_batch(&mut self, height: Height, discount_ms: u64) {
        if height > self.discounted_height {
            self.discounted_height = height;
            self.updated_ms = self.updated_ms.saturating_sub(discount_ms);
        }
    }

    /// The limit gains one height per `interval_ms`, up to a window above `ordered_height`.
    pub fn get_max_height(
        &mut self,
        now: Time,
        ordered_height: Height,
        interval_ms: u64,
    ) -> Height {
        let is_new = self.max_height == Height(0);
        let gained_count = now.since(self.updated_ms).checked_div(interval_ms).filter(|_| !is_new);
        self.updated_ms = now.monotonic_ms - now.since(self.updated_ms) % interval_ms.max(1);
        let gained_count = gained_count.unwrap_or(u64::MAX).min(MAX_UNFINALIZED_BATCHES);
        self.max_height = (self.max_height.max(ordered_height) + gained_count)
            .min(ordered_height + MAX_UNFINALIZED_BATCHES);
        self.max_height
    }
}
