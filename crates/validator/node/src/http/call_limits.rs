//! The limits on calls and on submissions.

use silverbrook_read_api::{ApiError, Capacity};
use tokio::sync::Mutex;

use super::rate_limit::AddressRateLimit;
use super::{Api, Handles};
use crate::ApiLimits;

pub(super) struct Limits {
    pub rate: AddressRateLimit,
    /// Signature checks of tokens that are not cached.
    pub token_rate: AddressRateLimit,
    /// Held during the check of a change's first approval, so that forgeries occupy one thread at most.
    pub approval_lock: Mutex<()>,
    /// The further signature checks of changes.
    pub change_rate: AddressRateLimit,
    pub unverified_requests: Capacity,
    pub waiters: Capacity,
}

impl Limits {
    pub fn new(config: ApiLimits) -> Self {
        let create_rate_limit = || AddressRateLimit::new(config.max_calls_per_second.get().into());
        Self {
            rate: create_rate_limit(),
            token_rate: create_rate_limit(),
            approval_lock: Mutex::default(),
            change_rate: create_rate_limit(),
            unverified_requests: Capacity::new(
                "max_unverified_requests",
                config.max_unverified_requests.get(),
            ),
            waiters: Capacity::new("max_waiters", config.max_waiters.get()),
        }
    }
}

impl Api {
    /// Runs `read`, which may block on the disk, off the runtime.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Handles) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let handles = self.handles.clone();
        self.reads.run_blocking(move |_| read(&handles)).await
    }
}
