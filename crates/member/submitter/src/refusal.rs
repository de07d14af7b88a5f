//! Makes a refusal final by recording it on the ledger.
//!
//! A refusal is a placeholder under the refused key, so the key rule excludes every request that any writer
//! has signed for that key. The cache files it under another digest, and the key stays unused. A second call
//! of the request has a digest of the refused call's owner, key and contents as its key. For
//! [`REFUSAL_PERIOD_MS`] after that record, no writer signs such a call, whenever it arrives. Writers sign
//! every other call with the key again.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use silverbrook_client::UnpaidProof;
use silverbrook_peers::TokenBucket;
use silverbrook_types::{Amount, Height, KeyDigest};
use tokio::time::Instant;

use crate::admission::MIN_CONFIRMATION_TIMEOUT;
use crate::cache::LaneCursor;
use crate::key::derive_key;
use crate::{Annotation, CallRecord, Owner, Resolution, Result, State, Submission, Submitter};

/// Every writer of a lane must use the same value.
pub const REFUSAL_PERIOD_MS: u64 = 600_000;
/// Each refusal stays on the ledger, and even an owner that may pay nothing can cause one.
const REFUSALS_PER_SECOND: u64 = 20;
const MAX_REFUSAL_BURST: u64 = 1_000;
/// An attempt ends without a refusal if it joins a pending call of its key that is then abandoned.
const MAX_ATTEMPTS: usize = 3;

/// The ledger keeps it, so that every writer gives the same answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalCause {
    Permission,
    CallLimit,
    DailyLimit { spent: Amount, limit: Amount },
}

pub(crate) struct Refusals {
    /// The cache has no refusal above this height or after this timestamp, so most calls need no look-up.
    last_height: AtomicU64,
    last_timestamp_ms: AtomicU64,
    buckets: Mutex<HashMap<Option<Owner>, TokenBucket>>,
    started_at: Instant,
}

impl Submitter {
    /// Returns [`Resolution::Refused`] once the ledger has the refusal of `submission`. If its key was used
    /// first, returns that result. `None` if neither is known after `timeout`.
    pub async fn refuse_call(
        &self,
        submission: Submission,
        cause: RefusalCause,
        timeout: Duration,
    ) -> Result<Option<Resolution>> {
        // Without a minimum, a caller that never waits would never learn of a refusal.
        let deadline = Instant::now() + timeout.max(MIN_CONFIRMATION_TIMEOUT);
        let (refusal, mut resolution) = (submission.into_refusal(cause), None);
        for _ in 0..MAX_ATTEMPTS {
            let handle = self.submit_call(refusal.clone())?;
            resolution = self.state.resolve_handle(&handle, deadline - Instant::now()).await;
            if !matches!(resolution, None | Some(Resolution::Expired(_)))
                || Instant::now() >= deadline
            {
                break;
            }
        }
        Ok(resolution)
    }
}

impl Refusals {
    pub fn new(cached_height: Height, cached_timestamp_ms: u64) -> Self {
        Self {
            last_height: cached_height.0.into(),
            last_timestamp_ms: cached_timestamp_ms.into(),
            buckets: Mutex::default(),
            started_at: Instant::now(),
        }
    }

    /// Returns whether `owner` may record another refusal now.
    pub fn try_acquire(&self, owner: Option<Owner>) -> bool {
        let mut buckets = self.buckets.lock();
        let bucket = buckets
            .entry(owner)
            .or_insert(TokenBucket::new(REFUSALS_PER_SECOND, MAX_REFUSAL_BURST));
        bucket.try_acquire(self.started_at.elapsed().as_millis() as u64, 1)
    }

    /// Moves the placeholder of each refusal among `records`, which the follower has just read, to the digest
    /// under which the cache files it. It keeps [`Annotation::Refusal`] only if it names no call.
    pub fn separate_records(&self, records: &mut [(KeyDigest, CallRecord)]) {
        let naming_ids: HashSet<_> = (records.iter())
            .filter(|(_, record)| matches!(record.annotation, Some(Annotation::RefusedCall(_))))
            .map(|(_, record)| record.request_id)
            .collect();
        for (key, record) in records {
            if record.annotation == Some(Annotation::Refusal) {
                *key = derive_refusal_key(*key);
                record.annotation.take_if(|_| naming_ids.contains(&record.request_id));
                self.last_height.fetch_max(record.height.0, Ordering::SeqCst);
                self.last_timestamp_ms.fetch_max(record.timestamp_ms, Ordering::SeqCst);
            }
        }
    }
}

impl State {
    /// The answer for `submission` if a saved refusal ends it.
    pub(crate) fn find_refusal(
        &self,
        submission: &Submission,
        checked: LaneCursor,
    ) -> Result<Option<Resolution>> {
        let accepted_height = submission.extension.accepted_height.unwrap_or_default();
        let Some(record) = self.find_binding_refusal(submission, checked)? else {
            // A refusal of format version 5 names no call, and ends every attempt that preceded it.
            let placeholder = self.find_refusal_above(submission, accepted_height)?;
            let refusal = placeholder
                .filter(|record| record.annotation.is_some() && !submission.is_refusal());
            return Ok(refusal.map(|it| Resolution::Expired(UnpaidProof::from_conflict(it.height))));
        };
        let until_ms = record.timestamp_ms + REFUSAL_PERIOD_MS;
        // A writer that refuses the call by itself starts a new period.
        if self.client.get_timestamp_ms() > until_ms
            || submission.is_refusal() && record.height <= accepted_height
        {
            return Ok(None);
        }
        let cause = match record.annotation {
            Some(Annotation::RefusedCall(cause)) => cause,
            _ => RefusalCause::Permission,
        };
        let until_ms = self.client.epochs().get_clock().to_unix_ms(until_ms);
        let proof = UnpaidProof::from_saved_refusal(record.height, until_ms);
        Ok(Some(Resolution::Refused(cause, proof)))
    }

    /// The record of the last refusal of `submission`, unless its period has ended at `checked`.
    pub(crate) fn find_binding_refusal(
        &self,
        submission: &Submission,
        checked: LaneCursor,
    ) -> Result<Option<CallRecord>> {
        let is_binding = |saved_ms: u64| checked.timestamp_ms <= saved_ms + REFUSAL_PERIOD_MS;
        if !is_binding(self.refusals.last_timestamp_ms.load(Ordering::SeqCst)) {
            return Ok(None);
        }
        let record = self.cache.read_record(submission.compute_refusal_digest())?;
        Ok(record.filter(|record| is_binding(record.timestamp_ms)))
    }

    /// The last placeholder of a refusal under the key of `submission`, in any spelling, if it is above `height`.
    pub(crate) fn find_refusal_above(
        &self,
        submission: &Submission,
        height: Height,
    ) -> Result<Option<CallRecord>> {
        if self.refusals.last_height.load(Ordering::SeqCst) <= height.0 {
            return Ok(None);
        }
        let keys = submission.iterate_keys().map(derive_refusal_key);
        let records: Vec<_> = keys.map(|key| self.cache.read_record(key)).collect::<Result<_>>()?;
        let above = records.into_iter().flatten().filter(|record| record.height > height);
        Ok(above.max_by_key(|record| record.height))
    }
}

impl Submission {
    /// Equal for all spellings of the key, inside and outside its owner's namespace.
    pub(crate) fn compute_refusal_digest(&self) -> KeyDigest {
        let key = self.extension.plain_key.or(self.extension.alias).unwrap_or(self.key);
        derive_key("refused call", (self.get_owner(), self.content_digest), key)
    }
}

fn derive_refusal_key(key: KeyDigest) -> KeyDigest {
    derive_key("refused idempotency key", (), key)
}
