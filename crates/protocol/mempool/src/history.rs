//! Which requests the chain excludes. It follows only validated batches, so every answer is a function
//! of the chain alone.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{
    BatchKeys, ChainBatch, ChainEvent, FinalizedBatch, Height, RecoveredState, Request, RequestKey,
    Time,
};

use crate::ordered::iterate_expiries;
use crate::{KeyError, KeyWindow, OrderedRequests};

/// How long after a request's expiry a leader still finds its id here. It looks for an older one in
/// storage, which gets a finalized batch only after a delay.
pub(crate) const ID_RETENTION_MS: u64 = 10_000;

pub struct RequestHistory {
    ordered: OrderedRequests,
    keys: KeyWindow,
    unfinalized: VecDeque<Arc<ChainBatch>>,
    finalized_timestamp_ms: u64,
}

impl RequestHistory {
    /// `seed` must be secret.
    pub fn new(recovered: RecoveredState, seed: u64) -> Self {
        let mut ordered = OrderedRequests::new(seed);
        for (key, expiry_ms) in recovered.recent_requests {
            ordered.insert_finalized(key, expiry_ms);
        }
        let last_header = recovered.finalized.map(|certificate| certificate.statement);
        Self {
            ordered,
            keys: KeyWindow::new(recovered.recent_keys),
            unfinalized: VecDeque::new(),
            finalized_timestamp_ms: last_header.map_or(0, |header| header.timestamp_ms),
        }
    }

    pub fn handle_chain_event(&mut self, event: &ChainEvent) {
        match event {
            ChainEvent::Validated(validated) => self.append_batch(validated),
            ChainEvent::Reverted(height) => self.revert_above(*height),
            ChainEvent::Finalized(finalized) => self.finalize_batch(finalized),
            ChainEvent::Appended(_) | ChainEvent::Rejected(_) | ChainEvent::Committed(_) => {}
        }
    }

    /// Rule O2: whether `appended`, as the next batch of the chain, would repeat a request, or may
    /// repeat an idempotency key.
    pub fn has_duplicate(&self, appended: &ChainBatch) -> bool {
        let mut try_add = self.start_selection(appended.timestamp_ms);
        !appended.batch.requests.iter().all(|signed| try_add(&signed.request))
    }

    /// Fails if the idempotency keys of `request` keep it from ever being ordered.
    pub fn check_keys(&self, request: &Request) -> Result<(), KeyError> {
        if self.is_ordered(request.key) { Ok(()) } else { self.keys.check_finalized(request) }
    }

    /// See [`KeyWindow::is_premature`].
    pub fn is_premature(&self, request: &Request) -> bool {
        self.keys.is_premature(request)
    }

    /// Returns a function that adds a request to a batch at `timestamp_ms`, unless it is a duplicate.
    pub(crate) fn start_selection(&self, timestamp_ms: u64) -> impl FnMut(&Request) -> bool {
        let mut selection = self.keys.start_selection();
        move |request| {
            !self.ordered.contains(request.key, timestamp_ms)
                && !self.is_premature(request)
                && selection.try_add(request)
        }
    }

    pub(crate) fn finalized_timestamp_ms(&self) -> u64 {
        self.finalized_timestamp_ms
    }

    pub(crate) fn is_ordered(&self, key: RequestKey) -> bool {
        self.ordered.contains(key, self.finalized_timestamp_ms)
    }

    /// Like [`Self::is_ordered`], until [`ID_RETENTION_MS`] after the expiry.
    pub(crate) fn is_recently_ordered(&self, key: RequestKey) -> bool {
        self.ordered.contains(key, self.finalized_timestamp_ms.saturating_sub(ID_RETENTION_MS))
    }

    pub(crate) fn is_recently_finalized(&self, key: RequestKey) -> bool {
        self.is_recently_ordered(key) && !self.ordered.is_unfinalized(key)
    }

    pub(crate) fn is_finalized(&self, key: RequestKey) -> bool {
        self.is_ordered(key) && !self.ordered.is_unfinalized(key)
    }

    /// Whether a leader with a tolerable clock can still finalize `request`, and has not.
    pub(crate) fn is_outstanding(&self, now: Time, request: &Request) -> bool {
        let times_ms =
            [now.unix_ms.saturating_sub(MAX_CLOCK_DRIFT_MS), now.unix_ms + MAX_CLOCK_DRIFT_MS];
        times_ms.into_iter().all(|time_ms| request.check_expiry(time_ms).is_ok())
            && !self.is_finalized(request.key)
            && !self.is_premature(request)
            && self.keys.check_finalized(request).is_ok()
    }

    /// Whether the unfinalized chain holds `request`, or another that excludes it.
    pub(crate) fn is_excluded(&self, request: &Request) -> bool {
        self.is_ordered(request.key) || self.keys.check_request(request).is_err()
    }

    fn append_batch(&mut self, appended: &Arc<ChainBatch>) {
        let ChainBatch { height, timestamp_ms, batch, .. } = &**appended;
        self.keys.append_batch(BatchKeys::new(*height, *timestamp_ms, batch));
        self.ordered.append_unfinalized(batch);
        self.unfinalized.push_back(appended.clone());
    }

    fn revert_above(&mut self, height: Height) {
        self.unfinalized.retain(|batch| batch.height <= height);
        self.keys.revert_above(height);
        // A reverted batch may reuse the id of an expired request of a retained one.
        self.ordered.clear_unfinalized();
        for retained in &self.unfinalized {
            self.ordered.append_unfinalized(&retained.batch);
        }
    }

    fn finalize_batch(&mut self, finalized: &FinalizedBatch) {
        let header = finalized.header();
        if self.unfinalized.pop_front().is_none() {
            let keys = BatchKeys::new(header.height, header.timestamp_ms, &finalized.batch);
            self.keys.append_batch(keys);
        }
        self.keys.finalize_height(header.height);
        for (key, expiry_ms) in iterate_expiries(&finalized.batch) {
            self.ordered.insert_finalized(key, expiry_ms);
        }
        self.finalized_timestamp_ms = header.timestamp_ms;
        self.ordered.evict(header.timestamp_ms.saturating_sub(ID_RETENTION_MS));
    }
}
