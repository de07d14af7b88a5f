//! The leader's check of reused request ids. The validator that admitted a request may have been
//! behind, or may lack the batch that holds the id.

use std::sync::Arc;

use parking_lot::RwLock;
use silverbrook_storage::{RequestLookup, Storage};
use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use silverbrook_types::{EpochHistory, Request, RequestKey};

use crate::admission::CONFLICT_WINDOW_MS;
use crate::clock::get_timestamp_ms;
use crate::request_filter::RequestFilter;

pub(crate) struct StoredRequestIds {
    pub epochs: EpochHistory,
    pub storage: Storage,
    pub request_filter: Arc<RwLock<RequestFilter>>,
}

impl StoredRequestIds {
    /// Whether `key` was saved in the conflict window before `time_ms`, or later.
    fn is_saved(&self, key: RequestKey, time_ms: u64) -> bool {
        let since_ms = time_ms.saturating_sub(CONFLICT_WINDOW_MS);
        matches!(
            self.storage.find_request(key, since_ms, |_| true),
            Ok(RequestLookup::Found { .. })
        )
    }

    /// A leader cannot afford a look-up for every request, so it relies on its filter alone.
    pub fn is_reused(&self, request: &Request) -> bool {
        let is_candidate = self.request_filter.read().may_contain(request.key);
        is_candidate && self.is_saved(request.key, get_timestamp_ms(&self.epochs))
    }

    pub fn may_be_reused(&self, request: &Request) -> bool {
        let earliest_check_ms =
            request.expiry_ms.saturating_sub(MAX_EXPIRY_MS + MAX_CLOCK_DRIFT_MS);
        self.is_saved(request.key, earliest_check_ms)
    }
}
