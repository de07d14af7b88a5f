//! The validator as the source of the read routes.

use silverbrook_api::ErrorCode;
use silverbrook_read_api::{ApiError, Source};
use silverbrook_types::{Epoch, EpochPage, Height, RESTART_WAIT_ADVICE, RequestKey};

use super::Handles;

impl Source for Handles {
    fn get_ready_height(&self) -> Result<Height, ApiError> {
        let view = self.replica_view.read();
        view.ready_height.ok_or_else(|| {
            if !view.is_at_restart(&self.identity.epochs.get_latest().committee) {
                return ApiError::new_not_ready();
            }
            let detail = format!("the restarted ledger has not resumed yet. {RESTART_WAIT_ADVICE}");
            ApiError::new_retryable(ErrorCode::NotReady, detail)
        })
    }

    fn get_epoch_page(&self, known_epoch: Epoch) -> EpochPage {
        self.membership.get_page(known_epoch)
    }

    fn request_heartbeat(&self) {
        self.driver.request_heartbeat();
    }

    fn request_aggregate(&self, height: Height) {
        self.aggregation.request_height(height);
    }

    fn is_request_absent(&self, key: RequestKey, since_ms: u64) -> bool {
        self.admission.request_filter.read().is_absent(key, since_ms)
    }
}
