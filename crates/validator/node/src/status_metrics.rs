//! The metrics that are read from the status and the network at each scrape.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use silverbrook_api::{DiagnosisKind, NodeStatus, ValidatorFault};
use silverbrook_network::Counters;
use strum::IntoEnumIterator;

#[derive(Debug)]
pub(crate) struct StatusMetrics {
    pub status: NodeStatus,
    pub network: Counters,
}

impl Collector for StatusMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_gauges(&mut encoder)?;
        self.encode_labelled_gauges(&mut encoder)?;
        self.encode_network_counters(&mut encoder)
    }
}

impl StatusMetrics {
    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let status = &self.status;
        let mut encode =
            |name, value: f64, help| encode_metric(encoder, name, help, ConstGauge::new(value));
        let (offset, ahead) = (status.clock.offset_ms as f64, status.clock.ledger_ahead_ms as f64);
        encode("clock_offset_seconds", offset / 1e3, "This clock minus the validators' median")?;
        encode("ledger_time_ahead_seconds", ahead / 1e3, "Last timestamp minus the median clock")?;

        let mut encode =
            |name, value: i64, help| encode_metric(encoder, name, help, ConstGauge::new(value));
        let is_ready = status.find_critical_problem().is_none();
        let gap_count = status.history_gap.map_or(0, |gap| gap.height_count as i64);
        let queued_bytes = self.network.queued_outbound_bytes as i64;
        encode("ready", is_ready.into(), "1 if the validator has no critical problem")?;
        encode("can_vote", status.can_vote.into(), "1 if it counts towards the quorum")?;
        encode("quorum_margin", status.validators.quorum_margin, "Voters that may still stop")?;
        encode("stalled_seconds", status.stalled_ms as i64 / 1000, "Time that work has waited")?;
        encode("pending_operations", status.pending_operations as i64, "Operations not saved")?;
        encode("term", status.term as i64, "Current leader term")?;
        encode("round", status.round as i64, "Current ordering round")?;
        encode("history_gap_heights", gap_count, "Finalized heights still to be fetched")?;
        encode("uptime_seconds", status.uptime_ms as i64 / 1000, "Time since the start")?;
        encode("network_queued_outbound_bytes", queued_bytes, "Memory of unsent peer frames")
    }

    fn encode_labelled_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let NodeStatus {
            version,
            genesis_root,
            validator,
            heights,
            validators,
            disk,
            problems,
            ..
        } = &self.status;
        let labels = [
            ("version", version.clone()),
            ("commit", self.status.commit.clone().unwrap_or_default()),
            ("genesis_root", genesis_root.to_string()),
            ("validator", validator.to_string()),
        ];
        encode_family(
            encoder,
            "build_info",
            "The release, ledger and validator index",
            [(labels, 1)],
        )?;

        let stages = [
            ("ordered", heights.ordered),
            ("committed", heights.committed),
            ("proved", heights.proved),
            ("finalized", heights.finalized),
            ("applied", heights.applied),
            ("aggregated", heights.aggregated),
            ("highest_certified", heights.highest_certified),
        ];
        let stages = stages.map(|(stage, height)| ([("stage", stage)], height.0));
        encode_family(encoder, "height", "Last height that a pipeline stage completed", stages)?;

        let count_validators = |fault: ValidatorFault| {
            let impaired = validators.impaired.iter().filter(|entry| entry.faults.contains(&fault));
            (fault.into(), impaired.count())
        };
        let states = [("total", validators.count), ("voting", validators.voting)]
            .into_iter()
            .chain(ValidatorFault::iter().map(count_validators))
            .map(|(state, count)| ([("state", state)], count as u64));
        encode_family(encoder, "validators", "Validators by state", states)?;

        let severities = DiagnosisKind::iter().map(|kind| {
            let problem = problems.iter().find(|problem| problem.kind == kind);
            (
                [("kind", <&str>::from(kind))],
                problem.map_or(0, |problem| 1 + u64::from(problem.is_critical)),
            )
        });
        encode_family(
            encoder,
            "problem",
            "0 if absent, 1 for a warning, 2 if critical",
            severities,
        )?;

        let sizes = [
            ([("kind", "available")], disk.available_bytes),
            ([("kind", "total")], disk.total_bytes),
        ];
        encode_family(encoder, "disk_bytes", "Size of the file system of data_dir", sizes)
    }

    fn encode_network_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let totals = &self.network;
        let mut encode = |name, value: u64, help| {
            encode_metric(encoder, &format!("network_{name}"), help, ConstCounter::new(value))
        };
        encode("sent_bytes", totals.sent_bytes, "Bytes sent to peers, before TLS")?;
        encode("sent_frames", totals.sent_frames, "Frames sent to peers")?;
        encode("received_bytes", totals.received_bytes, "Bytes received from peers, after TLS")?;
        encode("received_frames", totals.received_frames, "Frames received from peers")?;
        encode("dropped_outbound_frames", totals.dropped_outbound_frames, "Frames not sent")?;
        encode("dropped_inbound_frames", totals.dropped_inbound_frames, "Frames not delivered")?;
        encode("opened_links", totals.opened_links, "Peer links opened")?;
        encode("failed_handshakes", totals.failed_handshakes, "Inbound handshakes that failed")
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(
        name,
        &format!("{help}."),
        None,
        metric.metric_type(),
    )?)
}

fn encode_family(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    gauges: impl IntoIterator<Item = (impl EncodeLabelSet, u64)>,
) -> fmt::Result {
    let mut family =
        encoder.encode_descriptor(name, &format!("{help}."), None, MetricType::Gauge)?;
    gauges.into_iter().try_for_each(|(labels, value)| {
        ConstGauge::new(value as i64).encode(family.encode_family(&labels)?)
    })
}
