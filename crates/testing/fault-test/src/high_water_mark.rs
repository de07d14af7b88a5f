//! The highest height that clients had been told, at any time of a run.

use itertools::Itertools;
use silverbrook_types::Height;

/// Times in increasing order, each with the highest height up to that time.
pub struct HighWaterMark(Vec<(u64, Height)>);

impl HighWaterMark {
    /// `responses` has the time at which each response arrived, and its height, in any order.
    pub fn new(responses: impl IntoIterator<Item = (u64, Height)>) -> Self {
        let mut highest = Height(0);
        let steps = responses.into_iter().sorted().map(|(time_ms, height)| {
            highest = highest.max(height);
            (time_ms, highest)
        });
        Self(steps.collect())
    }

    /// Excludes responses at `time_ms` itself, whose order is unknown.
    pub fn get_height_before(&self, time_ms: u64) -> Height {
        let earlier = &self.0[..self.0.partition_point(|&(end_ms, _)| end_ms < time_ms)];
        earlier.last().map_or(Height(0), |&(_, height)| height)
    }
}
