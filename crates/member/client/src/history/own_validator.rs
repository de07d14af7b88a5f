//! Waits for the trusted validator while it is only busy. Asking the others instead would make each of
//! hundreds compute the same page, and so make them busy too.

use std::pin::pin;
use std::time::Duration;

use serde::de::DeserializeOwned;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, sleep, timeout};

use super::HistoryReader;
use super::agreement::{RETRY_DELAY_MS, TRUSTED_TIMEOUT};
use super::tally::Answer;
use crate::CallError;
use crate::downloads::run_with_timeout;
use crate::failover::add_jitter;
use crate::liveness::check_health;

impl HistoryReader {
    /// Returns `None` once `validator` fails or misses a health check, or half of the timeout has passed.
    pub(super) async fn ask_trusted<T: DeserializeOwned>(
        &self,
        validator: ValidatorIndex,
        path: &str,
    ) -> Option<Answer<T>> {
        let read = async {
            loop {
                match self.read_answer(validator, path).await {
                    Err(CallError::Refused(Problem { code: ErrorCode::Overloaded, .. })) => {}
                    result => return result.ok(),
                }
                sleep(add_jitter(Duration::from_millis(RETRY_DELAY_MS))).await;
            }
        };
        self.run_while_healthy(validator, read).await?
    }

    /// Returns `None` once `validator` misses a health check, or half of the timeout has passed.
    pub(super) async fn run_while_healthy<T>(
        &self,
        validator: ValidatorIndex,
        read: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut read, deadline) = (pin!(read), Instant::now() + self.timeout / 2);
        loop {
            let endpoint = self.client.get_endpoint(validator).clone();
            let health = tokio::spawn(async move {
                sleep(TRUSTED_TIMEOUT / 2).await;
                matches!(timeout(TRUSTED_TIMEOUT / 2, check_health(&endpoint)).await, Ok(Ok(())))
            });
            if let Some(answer) = run_with_timeout(TRUSTED_TIMEOUT, &mut read).await {
                health.abort();
                return Some(answer);
            } else if Instant::now() >= deadline || !health.await.unwrap_or(false) {
                return None;
            }
        }
    }
}
