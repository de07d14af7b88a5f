//! Keeps one faulty or partitioned validator from holding a reader in the past.
//!
//! An old certificate is either stale or the head of an idle ledger. Other validators tell which:
//! a higher certificate proves itself, whoever sends it.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::IndexedRandom;
use silverbrook_api::{Certified, paths};
use silverbrook_types::{FinalityHeader, ValidatorIndex};
use tokio::time::{Instant, timeout};

use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{CallError, Client, get_unix_time_ms};

/// A read may miss what was finalized within this period, and no more.
const MAX_READ_AGE: Duration = Duration::from_secs(2);
/// With a third of the validators faulty, all 16 are faulty once in 43 million samples.
const SAMPLE_SIZE: usize = 16;
pub(crate) const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Returns whether a validator has shown a height above that of `header`, if `header` is old.
    /// The client's verified height then includes it.
    pub(crate) async fn find_newer_height(&self, header: &FinalityHeader) -> bool {
        // The difference is absolute, so that a wrong local clock costs calls instead of freshness.
        let age =
            Duration::from_millis(get_unix_time_ms().abs_diff(self.compute_ordered_ms(header)));
        if age <= MAX_READ_AGE || self.route.list_validators().len() == 1 {
            return false;
        }
        let mut sampled_at = self.shared.heights_sampled_at.lock().await;
        if sampled_at.is_none_or(|time| time.elapsed() > MAX_READ_AGE) {
            let start = Instant::now();
            let responses: FuturesUnordered<_> = (self.route.list_validators())
                .sample(&mut rand::rng(), SAMPLE_SIZE)
                .map(|&validator| self.read_validator_height(validator))
                .collect();
            let required_count = responses.len() * 2 / 3 + 1;
            let verified = responses.filter(|result| std::future::ready(result.is_ok()));
            _ = timeout(SAMPLE_TIMEOUT, verified.take(required_count).count()).await;
            *sampled_at = Some(start);
        }
        self.get_verified_height() > header.height
    }

    /// Raises the verified height to that of `validator`.
    pub(crate) async fn read_validator_height(
        &self,
        validator: ValidatorIndex,
    ) -> Result<(), CallError> {
        let read = self.get_endpoint(validator).get_borsh(paths::CERTIFICATE, MAX_SMALL_BODY_BYTES);
        let Certified { certificate, value: () } = read.await?;
        self.verify_certificate(certificate).await?;
        Ok(())
    }
}
