//! Makes a refusal final by recording it on the ledger.
//!
//! A refusal is a call with the refused key and a placeholder. The key rule then excludes every request
//! that any writer has signed for that key, and each writer abandons the attempts that it accepted before
//! its cache had the refusal. The cache files a refusal under another digest, so the key stays unused, and
//! a later call may pay it.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_peers::TokenBucket;
use silverbrook_types::{Height, KeyDigest, RequestId};
use tokio::time::Instant;

use crate::admission::MIN_CONFIRMATION_TIMEOUT;
use crate::key::derive_key;
use crate::{Annotation, CallRecord, Owner, Resolution, Result, State, Submission, Submitter};

/// Each refusal stays on the ledger, and even an owner that may pay nothing can cause one.
const REFUSALS_PER_SECOND: u64 = 20;
const MAX_REFUSAL_BURST: u64 = 1_000;
/// An attempt ends without a refusal if it joins a pending call of its key that is then abandoned.
const MAX_ATTEMPTS: usize = 3;

pub(crate) struct Refusals {
    /// The cache has no refusal above this height, so most calls need no look-up.
    last_height: AtomicU64,
    buckets: Mutex<HashMap<Option<Owner>, TokenBucket>>,
    started_at: Instant,
}

impl Submitter {
    /// Returns [`Resolution::Refused`] once no request that was signed for the key of `submission` can
    /// execute. If one was saved first, returns its record. `None` if neither is known after `timeout`.
    pub async fn refuse_call(
        &self,
        submission: Submission,
        timeout: Duration,
    ) -> Result<Option<Resolution>> {
        // Without a minimum, a caller that never waits would never learn of a refusal.
        let deadline = Instant::now() + timeout.max(MIN_CONFIRMATION_TIMEOUT);
        let (refusal, mut resolution) = (submission.into_refusal(), None);
        for _ in 0..MAX_ATTEMPTS {
            let handle = self.submit_call(refusal.clone())?;
            resolution = self.state.resolve_handle(&handle, deadline - Instant::now()).await;
            if !matches!(resolution, None | Some(Resolution::Expired)) || Instant::now() >= deadline
            {
                break;
            }
        }
        Ok(resolution)
    }
}

impl Refusals {
    pub fn new(cached_height: Height) -> Self {
        let last_height = AtomicU64::new(cached_height.0);
        Self { last_height, buckets: Mutex::default(), started_at: Instant::now() }
    }

    /// Returns whether `owner` may record another refusal now.
    pub fn try_acquire(&self, owner: Option<Owner>) -> bool {
        let mut buckets = self.buckets.lock();
        let bucket = buckets
            .entry(owner)
            .or_insert(TokenBucket::new(REFUSALS_PER_SECOND, MAX_REFUSAL_BURST));
        bucket.try_acquire(self.started_at.elapsed().as_millis() as u64, 1)
    }

    /// Moves each refusal among `records`, which the follower has just read, to the digest under which the
    /// cache files it.
    pub fn separate_records(&self, records: &mut [(KeyDigest, CallRecord)]) {
        for (key, record) in records {
            if record.annotation == Some(Annotation::Refusal) {
                *key = derive_refusal_key(*key);
                self.last_height.fetch_max(record.height.0, Ordering::SeqCst);
            }
        }
    }
}

impl State {
    /// Whether a refusal ends this attempt. A refusal needs one of its own `request_ids`, because another
    /// writer may have accepted the key again since any other.
    pub(crate) fn is_refused(
        &self,
        submission: &Submission,
        request_ids: &[RequestId],
    ) -> Result<bool> {
        let accepted_height = submission.extension.accepted_height.unwrap_or_default();
        let refusal = self.find_refusal_above(submission, accepted_height)?;
        Ok(refusal
            .is_some_and(|it| !submission.is_refusal() || request_ids.contains(&it.request_id)))
    }

    /// The last refusal of the key of `submission`, in any spelling, if it is above `height`.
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

fn derive_refusal_key(key: KeyDigest) -> KeyDigest {
    derive_key("refused idempotency key", (), key)
}
