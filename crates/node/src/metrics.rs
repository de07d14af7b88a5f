//! Prometheus metrics.

use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use silverbrook_api::NodeStatus;

type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];
type Histograms = Family<Labels<1>, Histogram>;

pub(crate) struct Metrics {
    registry: Registry,
    stage_seconds: Histograms,
    job_seconds: Histograms,
    messages: Family<Labels<2>, Counter>,
    message_bytes: Family<Labels<2>, Counter>,
    http_responses: Family<[(&'static str, u16); 1], Counter>,
    pub finalized_operations: Counter,
    pub finalized_batches: Counter,
    pub proofs_produced: Counter,
    pub evidence: Counter,
    pub connections: Gauge,
    pub waiters: Gauge,
    pub aggregation_lag_seconds: Gauge,
    height: Family<Labels<1>, Gauge>,
    validators: Family<Labels<1>, Gauge>,
    disk_bytes: Family<Labels<1>, Gauge>,
    quorum_margin: Gauge,
    stalled_seconds: Gauge,
    pending_operations: Gauge,
    term: Gauge,
    round: Gauge,
    ready: Gauge,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("silverbrook");
        let all = &mut registry;
        Self {
            stage_seconds: register_histograms(all, "stage_seconds", "Time in a pipeline stage"),
            job_seconds: register_histograms(all, "job_seconds", "Time of a job on the job pool"),
            messages: register(all, "messages", "Peer messages, counted once per recipient"),
            message_bytes: register(all, "message_bytes", "Encoded bytes of peer messages"),
            http_responses: register(all, "http_responses", "HTTP responses by status code"),
            finalized_operations: register(all, "finalized_operations", "Operations finalized"),
            finalized_batches: register(all, "finalized_batches", "Batches finalized"),
            proofs_produced: register(all, "proofs_produced", "Batch proofs produced here"),
            evidence: register(all, "evidence", "Proofs of misbehaviour recorded"),
            connections: register(all, "http_connections", "Open HTTP connections"),
            waiters: register(all, "waiters", "Submitted requests that wait for a receipt"),
            aggregation_lag_seconds: register(
                all,
                "aggregation_lag_seconds",
                "Age of the oldest batch outside the aggregate",
            ),
            height: register(all, "height", "Last height that a pipeline stage completed"),
            validators: register(all, "validators", "Validators by state"),
            disk_bytes: register(all, "disk_bytes", "Size of the file system of data_dir"),
            quorum_margin: register(all, "quorum_margin", "Validators that may still stop"),
            stalled_seconds: register(all, "stalled_seconds", "Time that work awaits finality"),
            pending_operations: register(all, "pending_operations", "Operations not yet ordered"),
            term: register(all, "term", "Current leader term"),
            round: register(all, "round", "Current ordering round"),
            ready: register(all, "ready", "1 if the validator serves reads"),
            registry,
        }
    }

    pub fn record_stage(&self, stage: &'static str, duration: Duration) {
        self.stage_seconds.get_or_create(&[("stage", stage)]).observe(duration.as_secs_f64());
    }

    pub fn measure_stage<T>(&self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        self.record_stage(stage, start.elapsed());
        result
    }

    pub fn record_job(&self, job: &'static str, duration: Duration) {
        self.job_seconds.get_or_create(&[("job", job)]).observe(duration.as_secs_f64());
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

    pub fn record_response(&self, status: u16) {
        self.http_responses.get_or_create(&[("status", status)]).inc();
    }

    /// The OpenMetrics text, with the gauges taken from `status`.
    pub fn encode(&self, status: &NodeStatus) -> Result<String, std::fmt::Error> {
        let NodeStatus { heights, validators, disk, .. } = status;
        for (family, label, value) in [
            (&self.height, ("stage", "ordered"), heights.ordered.0),
            (&self.height, ("stage", "committed"), heights.committed.0),
            (&self.height, ("stage", "proved"), heights.proved.0),
            (&self.height, ("stage", "finalized"), heights.finalized.0),
            (&self.height, ("stage", "applied"), heights.applied.0),
            (&self.height, ("stage", "aggregated"), heights.aggregated.0),
            (&self.height, ("stage", "highest_certified"), heights.highest_certified.0),
            (&self.validators, ("state", "total"), validators.count as u64),
            (&self.validators, ("state", "missing"), validators.missing.len() as u64),
            (&self.validators, ("state", "banned"), validators.banned.len() as u64),
            (&self.disk_bytes, ("kind", "available"), disk.available_bytes),
            (&self.disk_bytes, ("kind", "total"), disk.total_bytes),
        ] {
            family.get_or_create(&[label]).set(value as i64);
        }
        self.quorum_margin.set(validators.quorum_margin);
        self.pending_operations.set(status.pending_operations as i64);
        self.stalled_seconds.set((status.stalled_ms / 1000) as i64);
        self.term.set(status.term as i64);
        self.round.set(status.round as i64);
        self.ready.set(status.is_ready.into());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)?;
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
