//! Whether a validator's forward goes to the collectors of its part, or directly to the leader (rule R6).

use std::collections::VecDeque;

use silverbrook_peers::TokenBucket;
use silverbrook_types::{RequestKey, SignedRequest, Time};

use crate::merger::create_merge_budget;
use crate::sum_costs;

/// The first period of direct forwards after a timeout, its factor at each repeat, and its limit.
const MIN_DIRECT_MS: u64 = 500;
const DIRECT_FACTOR: u64 = 8;
const MAX_DIRECT_MS: u64 = 60_000;
/// A timeout this soon after a period of direct forwards is a repeat.
const REPEAT_WINDOW_MS: u64 = 1000;

pub struct MergeRoute {
    budget: TokenBucket,
    /// The time and the key of each request that went to collectors and may be unordered, oldest first.
    sent: VecDeque<(u64, RequestKey)>,
    direct_period_ms: std::ops::Range<u64>,
}

impl Default for MergeRoute {
    fn default() -> Self {
        Self { budget: create_merge_budget(0), sent: VecDeque::new(), direct_period_ms: 0..0 }
    }
}

impl MergeRoute {
    /// Returns whether `requests` go to the collectors of a part of `part_size` validators.
    pub fn try_send(&mut self, now: Time, requests: &[SignedRequest], part_size: usize) -> bool {
        let charge = (sum_costs(requests) * part_size) as u64;
        let is_merged = now.monotonic_ms >= self.direct_period_ms.end
            && self.budget.try_acquire(now.monotonic_ms, charge);
        if is_merged {
            self.sent.extend(requests.iter().map(|signed| (now.monotonic_ms, signed.request.key)));
        }
        is_merged
    }

    /// Once a request has been unordered for `timeout_ms`, returns all that went to collectors, each
    /// with the time since then.
    pub fn poll_timeout(
        &mut self,
        now: Time,
        timeout_ms: u64,
        is_unordered: impl Fn(RequestKey) -> bool,
    ) -> Vec<(RequestKey, u64)> {
        while self.sent.pop_front_if(|(_, key)| !is_unordered(*key)).is_some() {}
        let Some(&(sent_ms, _)) = self.sent.front().filter(|it| now.since(it.0) >= timeout_ms)
        else {
            return Vec::new();
        };
        let std::ops::Range { start, end } = self.direct_period_ms;
        let previous_ms = if sent_ms < end + REPEAT_WINDOW_MS { end - start } else { 0 };
        let duration_ms = (DIRECT_FACTOR * previous_ms).clamp(MIN_DIRECT_MS, MAX_DIRECT_MS);
        self.direct_period_ms = now.monotonic_ms..now.monotonic_ms + duration_ms;
        self.sent.drain(..).map(|(sent_ms, key)| (key, now.since(sent_ms))).collect()
    }
}
