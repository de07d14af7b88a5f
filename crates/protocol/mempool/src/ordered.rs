//! The keys of ordered requests that have not expired.
//!
//! A request is a duplicate in a batch if an ancestor holds its key with an expiry not before the
//! batch's timestamp. That depends only on the chain, so all validators agree.

use std::collections::HashMap;
use std::hash::Hasher;

use hashbrown::HashTable;
use silverbrook_types::{Batch, Digest, RequestKey};
use siphasher::sip::SipHasher13;

/// So many that one rehash or eviction neither doubles the memory of all keys nor delays a vote.
const SHARD_COUNT: usize = 1024;
/// The shards drop their expired keys in turn, one per this much ledger time.
const EVICTION_INTERVAL_MS: u64 = 10;

pub struct OrderedRequests {
    /// By the hash of the key, so that one busy member fills them evenly.
    finalized: Vec<HashTable<FinalizedRequest>>,
    /// Has a secret key, because members choose the ids.
    hash_state: SipHasher13,
    /// The finalized timestamp of the last eviction.
    evicted_at_ms: u64,
    /// Requests in the unfinalized chain.
    unfinalized: HashMap<RequestKey, u64>,
}

/// Packed, which saves 6 of 32 bytes.
#[repr(Rust, packed(2))]
struct FinalizedRequest {
    key: RequestKey,
    expiry_ms: u64,
}

impl OrderedRequests {
    /// `seed` yields the hash key, and must be secret.
    pub fn new(seed: u64) -> Self {
        let secret = Digest::compute("request table key", &seed).0;
        let finalized = std::iter::repeat_with(HashTable::new).take(SHARD_COUNT).collect();
        Self {
            finalized,
            hash_state: SipHasher13::new_with_key(&std::array::from_fn(|index| secret[index])),
            evicted_at_ms: 0,
            unfinalized: HashMap::new(),
        }
    }

    pub fn contains(&self, key: RequestKey, timestamp_ms: u64) -> bool {
        let get_finalized = || {
            let hash = hash_key(&self.hash_state, key);
            let shard = &self.finalized[select_shard(hash)];
            shard.find(hash, |request| request.key == key).map(|request| request.expiry_ms)
        };
        let expiry_ms = self.unfinalized.get(&key).copied().or_else(get_finalized);
        // Whether an earlier expiry is still stored depends on `hash_state`.
        let min_expiry_ms = timestamp_ms.max(self.evicted_at_ms);
        expiry_ms.is_some_and(|expiry_ms| expiry_ms >= min_expiry_ms)
    }

    pub fn is_unfinalized(&self, key: RequestKey) -> bool {
        self.unfinalized.contains_key(&key)
    }

    /// With their expiries. Some may have expired.
    pub fn iterate_finalized(&self) -> impl Iterator<Item = (RequestKey, u64)> {
        self.finalized.iter().flatten().map(|request| (request.key, request.expiry_ms))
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
        let hash = hash_key(&self.hash_state, key);
        let rehash = |request: &FinalizedRequest| hash_key(&self.hash_state, request.key);
        self.finalized[select_shard(hash)]
            .entry(hash, |request| request.key == key, rehash)
            .and_modify(|request| request.expiry_ms = expiry_ms.max(request.expiry_ms))
            .or_insert(FinalizedRequest { key, expiry_ms });
    }

    /// Forgets, within about 10 s, the requests that no batch after the finalized `timestamp_ms` can repeat.
    pub fn evict(&mut self, timestamp_ms: u64) {
        let ticks = self.evicted_at_ms / EVICTION_INTERVAL_MS..timestamp_ms / EVICTION_INTERVAL_MS;
        for tick in ticks.take(SHARD_COUNT) {
            let shard = &mut self.finalized[tick as usize % SHARD_COUNT];
            shard.retain(|request| request.expiry_ms >= timestamp_ms);
            // Otherwise the shard would keep the size of the largest burst, and tombstones would double
            // one that is half full. This does nothing unless fewer buckets suffice.
            let min_capacity = shard.len() + shard.len() / 2;
            shard.shrink_to(min_capacity, |request| hash_key(&self.hash_state, request.key));
        }
        self.evicted_at_ms = timestamp_ms.max(self.evicted_at_ms);
    }
}

fn hash_key(hash_state: &SipHasher13, key: RequestKey) -> u64 {
    let mut hasher = *hash_state;
    hasher.write(&key.id.0);
    hasher.write_u16(key.member.0);
    hasher.finish()
}

/// A table uses the lowest and the highest bits of `hash`.
fn select_shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARD_COUNT
}

pub fn iterate_expiries(batch: &Batch) -> impl Iterator<Item = (RequestKey, u64)> {
    batch.requests.iter().map(|signed| (signed.request.key, signed.request.expiry_ms))
}
