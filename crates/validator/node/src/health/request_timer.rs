//! Times each request once, from its first arrival until it is saved.
//!
//! Clients send a slow request to several validators, cancel calls and repeat them. Timing calls
//! would count a request more than once, and would omit the first part of the slowest ones.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silverbrook_types::RequestKey;

/// Further requests are not timed.
const MAX_TIMED_REQUESTS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct RequestTimer {
    arrivals: Mutex<HashMap<RequestKey, Instant>>,
}

impl RequestTimer {
    /// Call it once the client's first attempt has been admitted.
    pub fn start_timing(&self, key: RequestKey, arrived_at: Instant) {
        let mut arrivals = self.arrivals.lock();
        if arrivals.len() < MAX_TIMED_REQUESTS {
            arrivals.entry(key).or_insert(arrived_at);
        }
    }

    /// Returns the arrival times of those `saved_keys` that were being timed.
    pub(super) fn take_arrivals(
        &self,
        saved_keys: impl Iterator<Item = RequestKey>,
    ) -> Vec<Instant> {
        let mut arrivals = self.arrivals.lock();
        saved_keys.filter_map(|key| arrivals.remove(&key)).collect()
    }

    pub(super) fn remove_older_than(&self, max_age: Duration) {
        let now = Instant::now();
        self.arrivals.lock().retain(|_, arrived_at| now - *arrived_at < max_age);
    }
}
