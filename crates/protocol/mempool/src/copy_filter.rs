//! Each collector of a part sends the leader the same requests, and only the first copy needs a check (rule R6).

use std::collections::HashMap;

use silverbrook_types::{RequestKey, SignedRequest, Throttle, Time};

/// A request is remembered for one or two of these periods.
const PERIOD_MS: u64 = 100;

#[derive(Default)]
pub struct CopyFilter {
    /// The requests of this period, and of the previous one.
    requests: [HashMap<RequestKey, SignedRequest>; 2],
    period: Throttle,
}

impl CopyFilter {
    /// Returns whether `signed` is new. Other contents under a known key are, so a faulty collector
    /// cannot suppress a request.
    pub fn insert_request(&mut self, now: Time, signed: &SignedRequest) -> bool {
        if self.period.try_acquire(now, PERIOD_MS) {
            self.requests.reverse();
            self.requests[0].clear();
        }
        let key = signed.request.key;
        let is_new = self.requests.iter().all(|requests| requests.get(&key) != Some(signed));
        if is_new {
            self.requests[0].insert(key, signed.clone());
        }
        is_new
    }
}
