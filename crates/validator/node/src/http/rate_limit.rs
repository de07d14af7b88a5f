//! `max_calls_per_second`, for each client address and class of call. Behind a proxy all clients share
//! an address, and callers without a token must not use up the limit of members or probes.

use std::convert::Infallible;
use std::mem::{Discriminant, discriminant};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_http_server::{CallClass, get_address_prefix};
use silverbrook_peers::TokenBucket;
use silverbrook_types::Ed25519PublicKey;

/// Beyond this, a rarely seen address starts again with a full bucket.
const MAX_ADDRESSES: usize = 16_384;
/// What a signature check counts against `max_calls_per_second`, in calls.
pub(super) const VERIFICATION_COST: u64 = 20;

#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub address: IpAddr,
    pub class: CallClass,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum BucketId {
    Address(IpAddr, Discriminant<CallClass>),
    AccessKey(Ed25519PublicKey),
}

pub(super) struct AddressRateLimit {
    calls_per_second: u64,
    buckets: Cache<BucketId, Arc<Mutex<TokenBucket>>>,
    started_at: Instant,
}

impl AddressRateLimit {
    pub fn new(calls_per_second: u64) -> Self {
        Self { calls_per_second, buckets: Cache::new(MAX_ADDRESSES), started_at: Instant::now() }
    }

    pub fn acquire(&self, caller: Caller, call_count: u64) -> Result<(), Problem> {
        let id = BucketId::Address(get_address_prefix(caller.address), discriminant(&caller.class));
        self.charge_bucket(id, caller, call_count)
    }

    /// Beyond the limit of its address, `caller` gets the share of `key` in one more such limit, which
    /// `key_count` keys divide equally. So calls that name other keys cannot use up all of it.
    pub fn acquire_for_key(
        &self,
        caller: Caller,
        call_count: u64,
        key: Ed25519PublicKey,
        key_count: usize,
    ) -> Result<(), Problem> {
        self.acquire(caller, call_count).or_else(|problem| {
            let cost = call_count * key_count as u64;
            self.charge_bucket(BucketId::AccessKey(key), caller, cost).or(Err(problem))
        })
    }

    fn charge_bucket(&self, id: BucketId, caller: Caller, call_count: u64) -> Result<(), Problem> {
        let (prefix, limit) = (get_address_prefix(caller.address), self.calls_per_second);
        let create_bucket = || Ok::<_, Infallible>(Arc::new(TokenBucket::new(limit, limit).into()));
        let Ok(bucket) = self.buckets.get_or_insert_with(&id, create_bucket);
        let (mut bucket, now_ms) = (bucket.lock(), self.started_at.elapsed().as_millis() as u64);
        if !bucket.has_tokens(now_ms) {
            let detail = format!("{prefix} exceeded max_calls_per_second, which is {limit}");
            let delay_ms = bucket.get_overdraft_ms(now_ms) + 1000_u64.div_ceil(limit);
            return Err(Problem::new(ErrorCode::RateLimited, detail).with_retry_after(delay_ms));
        }
        bucket.charge(now_ms, call_count);
        Ok(())
    }
}
