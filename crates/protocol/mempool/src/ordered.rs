//! The keys of ordered requests that have not expired.
//!
//! A request is a duplicate in a batch if an ancestor holds its key with an expiry not before the
//! batch's timestamp. That depends only on the chain, so all validators agree.

use std::collections::{BTreeMap, HashMap};

use silverbrook_types::{Batch, MemberIndex, RequestId, RequestKey};

/// Keys are evicted in groups that expire within this period.
const EVICTION_PERIOD_MS: u64 = 1000;

#[derive(Default)]
pub struct OrderedRequests {
    /// A table per member, so that one rehash neither doubles the memory of all keys nor delays a vote.
    finalized: BTreeMap<MemberIndex, HashMap<RequestId, u64>>,
    by_expiry_period: BTreeMap<u64, Vec<RequestKey>>,
    /// Requests in the unfinalized chain.
    unfinalized: HashMap<RequestKey, u64>,
}

impl OrderedRequests {
    pub fn contains(&self, key: RequestKey, timestamp_ms: u64) -> bool {
        let get_finalized = || self.finalized.get(&key.member)?.get(&key.id);
        let expiry_ms = self.unfinalized.get(&key).or_else(get_finalized);
        expiry_ms.is_some_and(|&expiry_ms| expiry_ms >= timestamp_ms)
    }

    pub fn is_unfinalized(&self, key: RequestKey) -> bool {
        self.unfinalized.contains_key(&key)
    }

    pub fn append_unfinalized(&mut self, batch: &Batch) {
        self.unfinalized.extend(iterate_expiries(batch));
    }

    pub fn clear_unfinalized(&mut self) {
        self.unfinalized.clear();
    }

    pub fn insert_finalized(&mut self, key: RequestKey, expiry_ms: u64) {
        if self.unfinalized.get(&key) == Some(&expiry_ms) {
            self.unfinalized.remove(&key);
        }
        let latest_ms = self.finalized.entry(key.member).or_default().entry(key.id).or_default();
        *latest_ms = expiry_ms.max(*latest_ms);
        self.by_expiry_period.entry(expiry_ms / EVICTION_PERIOD_MS).or_default().push(key);
    }

    /// Forgets requests that no batch after the finalized `timestamp_ms` can repeat.
    pub fn evict(&mut self, timestamp_ms: u64) {
        let retained = self.by_expiry_period.split_off(&(timestamp_ms / EVICTION_PERIOD_MS));
        for key in std::mem::replace(&mut self.by_expiry_period, retained).into_values().flatten() {
            // The member may have reused the key since, with a later expiry.
            if let Some(expiries) = self.finalized.get_mut(&key.member)
                && expiries.get(&key.id).is_some_and(|&expiry_ms| expiry_ms < timestamp_ms)
            {
                expiries.remove(&key.id);
                // Otherwise each member's table would keep the size of its own largest burst.
                if expiries.len() < expiries.capacity() / 4 {
                    expiries.shrink_to(2 * expiries.len());
                }
            }
        }
    }
}

pub fn iterate_expiries(batch: &Batch) -> impl Iterator<Item = (RequestKey, u64)> {
    batch.requests.iter().map(|signed| (signed.request.key, signed.request.expiry_ms))
}
