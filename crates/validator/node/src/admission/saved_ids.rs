//! The leader's check of reused request ids under rules version 1. The validator that admitted a
//! request may have been behind, or may lack the batch that holds the id. Later rules bind an id to
//! its expiry, which voters check, so this check ends one conflict window after their seal.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use silverbrook_storage::{RequestLookup, Storage, StorageError};
use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use silverbrook_types::{EpochHistory, Request, RequestKey};

use crate::admission::{CONFLICT_WINDOW_MS, Handles};
use crate::clock::get_timestamp_ms;
use crate::finalized::FinalizedHead;
use crate::request_filter::RequestFilter;

const REFILL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct StoredRequestIds {
    pub epochs: EpochHistory,
    pub storage: Storage,
    pub request_filter: Arc<RwLock<RequestFilter>>,
}

impl StoredRequestIds {
    /// Whether `key` was saved in the conflict window before `time_ms`, or later. The filter decides
    /// while the history is unreadable.
    fn is_saved(&self, key: RequestKey, time_ms: u64) -> bool {
        let since_ms = time_ms.saturating_sub(CONFLICT_WINDOW_MS);
        match self.storage.find_request(key, since_ms, |_| true) {
            Ok(lookup) => matches!(lookup, RequestLookup::Found { .. }),
            // Every leader may have pruned, and false positives would then replace one after another.
            Err(StorageError::Pruned { .. }) => false,
            Err(_) => self.request_filter.read().may_contain(key),
        }
    }

    pub fn is_reused(&self, key: RequestKey) -> bool {
        let now_ms = get_timestamp_ms(&self.epochs);
        let since_ms = now_ms.saturating_sub(CONFLICT_WINDOW_MS);
        !are_ids_bound(&self.epochs, now_ms)
            && !self.request_filter.read().is_absent(key, since_ms)
            && self.is_saved(key, now_ms)
    }

    pub fn may_be_reused(&self, request: &Request) -> bool {
        let earliest_check_ms =
            request.expiry_ms.saturating_sub(MAX_EXPIRY_MS + MAX_CLOCK_DRIFT_MS);
        !are_ids_bound(&self.epochs, earliest_check_ms)
            && self.is_saved(request.key, earliest_check_ms)
    }
}

/// Whether every id in the conflict window before `time_ms` names its request's expiry.
pub(super) fn are_ids_bound(epochs: &EpochHistory, time_ms: u64) -> bool {
    epochs.get_latest().members.binds_ids_since(time_ms.saturating_sub(CONFLICT_WINDOW_MS))
}

/// The earliest timestamp of a batch that may hold the id of a request that is valid at `now_ms`.
pub(super) fn compute_search_start_ms(epochs: &EpochHistory, now_ms: u64) -> u64 {
    let window_ms = if are_ids_bound(epochs, now_ms) { MAX_EXPIRY_MS } else { CONFLICT_WINDOW_MS };
    now_ms.saturating_sub(window_ms)
}

/// Inserts the stored batches that the request filter lacks after a start or a state sync. Until then
/// every request costs a look-up, which a leader cannot afford for long.
pub(crate) fn refill_request_filter(handles: &Handles) {
    let Handles { identity, supervisor, storage, request_filter, .. } = handles;
    while !supervisor.is_stopping() {
        let since_ms =
            compute_search_start_ms(&identity.epochs, get_timestamp_ms(&identity.epochs));
        let height = request_filter.read().find_skipped_height(since_ms);
        // A batch that is missing or damaged may arrive from a peer.
        let Some(Ok(finalized)) = height.map(|height| storage.read_batch(height)) else {
            supervisor.get_stop_receiver().recv_timeout(REFILL_INTERVAL).ok();
            continue;
        };
        let header = finalized.header();
        let skipped = FinalizedHead { height: header.height, timestamp_ms: header.timestamp_ms };
        let keys = finalized.batch.requests.iter().map(|signed| signed.request.key);
        request_filter.write().insert_skipped_batch(skipped, keys);
    }
}
