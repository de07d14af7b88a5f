//! Whether a quorum is connected, and what time it is on an idle ledger. No certificate shows either, so
//! both come from the validators' status reports.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use silverbrook_api::{NodeStatus, paths};
use silverbrook_client::{Client, Endpoint, get_unix_time_ms};
use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::{Result, State, SubmitterError};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Other validators are probed if the last usable one gives no usable report within this time.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(100);
const PROBE_SAMPLE_SIZE: usize = 16;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long one report keeps the submitter ready.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The same, once its validator denies a quorum. That validator has already waited for its peers.
const DENIED_REPORT_LIFETIME: Duration = Duration::from_millis(250);
/// A validator whose work has waited this long cannot get a request saved.
const MAX_STALL_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct QuorumMonitor {
    /// The latest report of a validator that has a quorum.
    report: watch::Sender<Option<ClockReport>>,
    /// Why a validator last gave no usable report.
    last_error: Mutex<Option<String>>,
    /// A validator has reported an epoch that the client lacks.
    epoch_reported: Notify,
}

/// A validator's clock, which it read between the two instants.
#[derive(Clone, Copy)]
struct ClockReport {
    unix_ms: u64,
    sent_at: Instant,
    received_at: Instant,
    /// The end of the readiness that rests on this report.
    expires_at: Instant,
}

enum StatusError {
    QuorumDenied,
    Unusable,
}

impl QuorumMonitor {
    pub fn check_quorum(&self) -> Result<()> {
        let is_recent = self.report.borrow().is_some_and(ClockReport::is_recent);
        is_recent.then_some(()).ok_or_else(|| self.create_quorum_error())
    }

    /// Fails if requests that are signed with `expiry` by the local clock would not be ordered.
    pub fn check_clock(&self, expiry: Duration) -> Result<()> {
        self.report.borrow().map_or(Ok(()), |report| report.check_clock(expiry))
    }

    pub async fn wait_for_quorum(&self) {
        _ = self
            .report
            .subscribe()
            .wait_for(|report| report.is_some_and(ClockReport::is_recent))
            .await;
    }

    pub async fn wait_for_correct_clock(&self, expiry: Duration) {
        let is_correct = |report: ClockReport| report.check_clock(expiry).is_ok();
        _ = self.report.subscribe().wait_for(|report| report.is_some_and(is_correct)).await;
    }

    pub async fn wait_for_later_epoch(&self) {
        self.epoch_reported.notified().await;
    }

    pub fn create_quorum_error(&self) -> SubmitterError {
        let cause = self.last_error.lock().clone();
        SubmitterError::NoQuorum(cause.unwrap_or_else(|| "the validators are slow".to_owned()))
    }

    /// Returns whether `report` agrees with the local clock. One that does not replaces no recent
    /// one that does, so a faulty validator cannot make the submitter refuse calls.
    fn record_report(&self, report: ClockReport, expiry: Duration) -> bool {
        let is_agreeing =
            |report: ClockReport| report.is_recent() && report.check_clock(expiry).is_ok();
        self.report.send_modify(|stored| {
            if is_agreeing(report) || !stored.is_some_and(is_agreeing) {
                *stored = Some(report);
            }
        });
        is_agreeing(report)
    }

    /// Leaves the other validators a short time to report a quorum.
    fn retract_report(&self) {
        self.report.send_modify(|stored| {
            if let Some(report) = stored {
                report.expires_at = report.expires_at.min(Instant::now() + DENIED_REPORT_LIFETIME);
            }
        });
    }

    /// Fails unless the validator is in contact with a quorum that finalizes batches.
    async fn fetch_status(
        &self,
        client: &Client,
        endpoint: &Endpoint,
    ) -> std::result::Result<NodeStatus, StatusError> {
        let (url, read) = (endpoint.url(), endpoint.get_json::<NodeStatus>(paths::STATUS));
        let result = timeout(STATUS_TIMEOUT, read).await;
        if let Ok(Ok(status)) = &result
            && status.epoch > client.epochs().get_latest().epoch().0
        {
            self.epoch_reported.notify_one();
        }
        let is_denied = matches!(&result, Ok(Ok(status)) if status.validators.quorum_margin < 0);
        let error = match result {
            Err(_) => format!("{url} did not respond within {STATUS_TIMEOUT:?}"),
            Ok(Err(error)) => error.to_string(),
            Ok(Ok(status))
                if status.is_ready
                    && status.validators.quorum_margin >= 0
                    && status.stalled_ms < MAX_STALL_MS =>
            {
                return Ok(status);
            }
            Ok(Ok(status)) => {
                format!(
                    "{url} reports: {:?}",
                    status.find_critical_problem().unwrap_or("No quorum.")
                )
            }
        };
        *self.last_error.lock() = Some(error);
        Err(if is_denied { StatusError::QuorumDenied } else { StatusError::Unusable })
    }
}

impl ClockReport {
    fn is_recent(self) -> bool {
        Instant::now() < self.expires_at
    }

    fn check_clock(self, expiry: Duration) -> Result<()> {
        let extrapolate =
            |start: Instant| self.unix_ms.saturating_add(start.elapsed().as_millis() as u64);
        let (earliest_ms, local_ms) = (extrapolate(self.received_at), get_unix_time_ms());
        let lead_ms = local_ms.saturating_sub(extrapolate(self.sent_at));
        let (lag_ms, expiry_ms) = (earliest_ms.saturating_sub(local_ms), expiry.as_millis() as u64);
        if lead_ms + expiry_ms > MAX_EXPIRY_MS {
            Err(SubmitterError::Clock { seconds: lead_ms / 1000, direction: "ahead of" })
        } else if lag_ms > (expiry_ms / 2).max(MAX_CLOCK_DRIFT_MS) {
            Err(SubmitterError::Clock { seconds: lag_ms / 1000, direction: "behind" })
        } else {
            Ok(())
        }
    }
}

pub(crate) async fn probe_validators(state: Arc<State>) -> Result<()> {
    let mut preferred = state.client.endpoints().get(state.signer.member().as_usize()).cloned();
    let (client, monitor, expiry) = (&state.client, &state.quorum, state.config.expiry);
    loop {
        let endpoints = client.list_validator_endpoints();
        let sample: Vec<_> =
            endpoints.sample(&mut rand::rng(), PROBE_SAMPLE_SIZE).cloned().collect();
        let first = preferred.take().filter(Endpoint::has_url);
        let hedge_delay = if first.is_some() { PROBE_HEDGE_DELAY } else { Duration::ZERO };
        let start_probe = |endpoint: Endpoint, is_last_reporter: bool| {
            Box::pin(async move {
                sleep(if is_last_reporter { Duration::ZERO } else { hedge_delay }).await;
                let sent_at = Instant::now();
                let status = monitor.fetch_status(client, &endpoint).await.map_err(|error| {
                    if is_last_reporter && matches!(error, StatusError::QuorumDenied) {
                        monitor.retract_report();
                    }
                })?;
                let (unix_ms, received_at) = (status.clock.unix_ms, Instant::now());
                let expires_at = received_at + REPORT_LIFETIME;
                let report = ClockReport { unix_ms, sent_at, received_at, expires_at };
                monitor.record_report(report, expiry).then_some(endpoint).ok_or(())
            })
        };
        let mut probes = Vec::from_iter(first.map(|endpoint| start_probe(endpoint, true)));
        probes.extend(sample.into_iter().map(|endpoint| start_probe(endpoint, false)));
        if !probes.is_empty() {
            preferred = select_ok(probes).await.ok().map(|(endpoint, _)| endpoint);
        }
        sleep(PROBE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn denied_quorum_ends_the_readiness_before_the_report_would() {
        let (monitor, now) = (QuorumMonitor::default(), Instant::now());
        let (unix_ms, expires_at) = (get_unix_time_ms(), now + REPORT_LIFETIME);
        let report = ClockReport { unix_ms, sent_at: now, received_at: now, expires_at };
        monitor.record_report(report, Duration::from_secs(60));
        monitor.retract_report();
        assert!(monitor.check_quorum().is_ok());
        sleep(DENIED_REPORT_LIFETIME).await;
        assert!(monitor.check_quorum().is_err());
    }
}
