//! Runs the [`OmissionDetector`] of an overdue submission.

use rand::seq::IndexedRandom;
use silverbrook_hedging::{MIN_POLL_INTERVAL, OmissionAction, OmissionDetector};
use tokio::time::{Instant, sleep, timeout};

use crate::freshness::SAMPLE_TIMEOUT;
use crate::{Client, get_unix_time_ms};

impl Client {
    /// Completes when the request is to fan out, and returns the detector for the next time.
    pub(crate) async fn wait_for_omission(
        &self,
        mut detector: OmissionDetector,
    ) -> OmissionDetector {
        loop {
            let batch_ms = self.get_highest_header().map_or(0, |it| self.compute_ordered_ms(&it));
            let result_ms = self.route.backlog.get_completed_unix_ms();
            match detector.check_progress(get_unix_time_ms(), result_ms, batch_ms) {
                OmissionAction::Wait(delay) => sleep(delay).await,
                OmissionAction::PollLedger(delay) => {
                    self.start_height_poll();
                    sleep(delay).await;
                }
                OmissionAction::FanOut => return detector,
                OmissionAction::Stop => std::future::pending().await,
            }
        }
    }

    /// Does nothing if the process has just started one. The certificate also names current signers,
    /// which the route prefers.
    fn start_height_poll(&self) {
        let mut polled_at = self.shared.height_polled_at.lock();
        if polled_at.elapsed() >= MIN_POLL_INTERVAL
            && let Some(&validator) = self.route.list_validators().choose(&mut rand::rng())
        {
            *polled_at = Instant::now();
            let client = self.clone();
            let poll = async move { client.read_validator_height(validator).await };
            tokio::spawn(timeout(SAMPLE_TIMEOUT, poll));
        }
    }
}
