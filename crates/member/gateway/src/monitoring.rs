//! Readiness and Prometheus metrics.

use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use silverbrook_api::server::Query;
use silverbrook_api::{EmptyQuery, ErrorCode, Problem};

use crate::state::Gateway;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub struct Metrics {
    submissions: Family<[(&'static str, u16); 1], Counter>,
    saved_seconds: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        let saved_seconds = Histogram::new(exponential_buckets(0.025, 1.25, 36));
        Self { submissions: Family::default(), saved_seconds }
    }

    pub fn record_submission(&self, problem: Option<&Problem>, duration: Duration) {
        self.submissions
            .get_or_create(&[("status", problem.map_or(200, |problem| problem.status))])
            .inc();
        if problem.is_none() {
            self.saved_seconds.observe(duration.as_secs_f64());
        }
    }
}

pub async fn check_readiness(
    State(gateway): State<Gateway>,
    _: Query<EmptyQuery>,
) -> Result<&'static str, Problem> {
    gateway.check_readiness()?;
    Ok("ready\n")
}

pub async fn get_metrics(
    State(gateway): State<Gateway>,
    _: Query<EmptyQuery>,
) -> Result<impl IntoResponse, Problem> {
    let (metrics, status) = (&gateway.metrics, gateway.submitter.get_status());
    let mut registry = Registry::with_prefix("silverbrook_gateway");
    registry.register("submissions", "Submissions by HTTP status", metrics.submissions.clone());
    registry.register(
        "saved_seconds",
        "Time from a call to its result",
        metrics.saved_seconds.clone(),
    );
    if let Some(expiry) = gateway.tokens.find_next_expiry() {
        let help = "When the first named token expires";
        registry.register(
            "token_expiry_timestamp_seconds",
            help,
            ConstGauge::new(expiry.as_second()),
        );
    }
    let is_log_failed = gateway.call_log.iter().any(|log| log.is_refusing_calls());
    for (name, help, value) in [
        ("ready", "1 if the gateway can pay", i64::from(gateway.check_readiness().is_ok())),
        ("call_log_failed", "1 if the call log refuses a token's calls", is_log_failed.into()),
        ("height", "Height through which the key cache is complete", status.height.0 as i64),
        ("pending_calls", "Calls that wait for the ledger", status.pending_call_count as i64),
        (
            "keys_pruned",
            "1 if unknown keys are refused, because of pruned history",
            status.refuses_unknown_keys.into(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .map_err(|error| Problem::new(ErrorCode::Internal, error))?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}
