//! Prometheus metrics.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PREFIX: &str = "silverbrook";
/// Bound on the durations of one stage that wait for the next activity sample.
const MAX_RECENT_DURATIONS: usize = 1 << 15;

/// The durations of each stage, in milliseconds.
pub type StageDurations = BTreeMap<&'static str, Vec<f32>>;
type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];
type Histograms = Family<Labels<1>, Histogram>;

pub struct Metrics {
    registry: Registry,
    stage_seconds: Histograms,
    job_seconds: Histograms,
    messages: Family<Labels<2>, Counter>,
    message_bytes: Family<Labels<2>, Counter>,
    http_responses: Family<[(&'static str, u16); 1], Counter>,
    complaints: Family<Labels<1>, Counter>,
    pub finalized_operations: Counter,
    pub finalized_batches: Counter,
    pub proofs_produced: Counter,
    pub evidence: Counter,
    pub maintenance_failures: Counter,
    pub connections: Gauge,
    pub waiters: Gauge,
    pub aggregation_lag_seconds: Gauge,
    recent_durations: Mutex<StageDurations>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self::new()
    }
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix(PREFIX);
        let all = &mut registry;
        Self {
            stage_seconds: register_histograms(all, "stage_seconds", "Time in a pipeline stage"),
            job_seconds: register_histograms(all, "job_seconds", "Time of a job on the job pool"),
            messages: register(all, "messages", "Peer messages, counted once per recipient"),
            message_bytes: register(all, "message_bytes", "Encoded bytes of peer messages"),
            http_responses: register(all, "http_responses", "HTTP responses by status code"),
            complaints: register(all, "complaints", "Terms with a complaint about the leader"),
            finalized_operations: register(all, "finalized_operations", "Operations finalized"),
            finalized_batches: register(all, "finalized_batches", "Batches finalized"),
            proofs_produced: register(all, "proofs_produced", "Batch proofs produced here"),
            evidence: register(all, "evidence", "Proofs of misbehaviour recorded"),
            maintenance_failures: register(
                all,
                "maintenance_failures",
                "Failed storage scans, exports and prunes",
            ),
            connections: register(all, "http_connections", "Open HTTP connections"),
            waiters: register(all, "waiters", "Submitted requests that wait for a receipt"),
            aggregation_lag_seconds: register(
                all,
                "aggregation_lag_seconds",
                "Age of the oldest batch outside the aggregate",
            ),
            recent_durations: Mutex::default(),
            registry,
        }
    }

    pub fn record_stage(&self, stage: &'static str, duration: Duration) {
        self.stage_seconds.get_or_create(&[("stage", stage)]).observe(duration.as_secs_f64());
        let mut recent_durations = self.recent_durations.lock();
        let durations_ms = recent_durations.entry(stage).or_default();
        if durations_ms.len() < MAX_RECENT_DURATIONS {
            durations_ms.push(duration.as_micros() as f32 / 1e3);
        }
    }

    /// The durations recorded since the previous call.
    pub fn take_recent_durations(&self) -> StageDurations {
        std::mem::take(&mut self.recent_durations.lock())
    }

    pub fn measure_stage<T>(&self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.record_stage(stage, start.elapsed());
        result
    }

    pub fn record_job(&self, job: &'static str, duration: Duration) {
        self.job_seconds.get_or_create(&[("kind", job)]).observe(duration.as_secs_f64());
    }

    /// Counts `count` copies of a message of `length` bytes. `direction` is `sent` or `received`.
    pub fn record_messages(
        &self,
        direction: &'static str,
        kind: &'static str,
        count: usize,
        length: usize,
    ) {
        let labels = [("direction", direction), ("kind", kind)];
        self.messages.get_or_create(&labels).inc_by(count as u64);
        self.message_bytes.get_or_create(&labels).inc_by((count * length) as u64);
    }

    pub fn record_complaint(&self, reason: impl Into<&'static str>) {
        self.complaints.get_or_create(&[("reason", reason.into())]).inc();
    }

    pub fn record_response(&self, status: u16) {
        self.http_responses.get_or_create(&[("status", status)]).inc();
    }

    /// The OpenMetrics text of these metrics and of `status`.
    pub fn encode(&self, status: impl Collector) -> Result<String, std::fmt::Error> {
        let mut status_registry = Registry::with_prefix(PREFIX);
        status_registry.register_collector(Box::new(status));
        let mut text = String::new();
        text::encode_registry(&mut text, &self.registry)?;
        text::encode(&mut text, &status_registry)?;
        Ok(text)
    }
}

fn register<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Buckets from 0.25 ms to 33 s, two for each doubling.
fn register_histograms(registry: &mut Registry, name: &str, help: &str) -> Histograms {
    let family = Histograms::new_with_constructor(|| {
        Histogram::new(exponential_buckets(0.000_25, std::f64::consts::SQRT_2, 35))
    });
    registry.register(name, help, family.clone());
    family
}
