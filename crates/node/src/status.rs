//! The validator's status, and the diagnosis of a stall.

use std::time::{Duration, Instant};

use itertools::Itertools;
use silverbrook_api::{DiskUsage, Heights, NodeStatus, ValidatorHealth};
use silverbrook_replica::{Phase, Status};
use silverbrook_types::Height;

use crate::services::Services;

/// Work that has waited this long without a new finalized height is a stall.
const STALL_THRESHOLD: Duration = Duration::from_secs(3);
/// A stage that is this many heights behind the one before it is reported.
const LAG_THRESHOLD: u64 = 32;
const AGGREGATION_LAG_THRESHOLD_SECONDS: u64 = 60;
const LOW_DISK_PERCENT: u64 = 10;

/// The replica as its thread last published it.
#[derive(Clone, Default)]
pub(crate) struct ReplicaView {
    pub status: Status,
    /// While the replica is ready, the finalized height at which it became so. No read returns a
    /// lower height.
    pub ready_height: Option<Height>,
    /// Whether the validator is on proving duty and its working memory is not yet mapped.
    pub is_warming_up: bool,
    /// Since when work has been waiting without the finalized height advancing.
    waiting_since: Option<Instant>,
}

impl ReplicaView {
    pub fn update(&mut self, status: Status) {
        let height = status.finalized_height;
        let ready_height = status.is_ready.then(|| self.ready_height.unwrap_or(height));
        if ready_height != self.ready_height || status.phase != self.status.phase {
            tracing::info!(phase = ?status.phase, is_ready = status.is_ready, %height, "new phase");
        }
        if status.term != self.status.term {
            tracing::info!(term = %status.term, leader = %status.leader, "new term");
        }
        let has_work = status.pending_operations > 0
            || status.ordered_height.max(status.certified_height) > height;
        let unchanged_since = self.waiting_since.filter(|_| height == self.status.finalized_height);
        let waiting_since = has_work.then(|| unchanged_since.unwrap_or_else(Instant::now));
        *self = Self { status, ready_height, waiting_since, ..*self };
    }
}

pub(crate) fn build_status(services: &Services) -> NodeStatus {
    let ReplicaView { status, ready_height, is_warming_up, waiting_since } =
        services.replica_view.read().clone();
    let committee = &services.identity.committee;
    let applied = services.read_store.get_applied_height();
    let (missing, banned) = (status.missing_validators, status.banned_validators);
    let available_count = committee.size() - missing.iter().chain(&banned).unique().count();
    let disk = rustix::fs::statvfs(&services.config.data_dir).map(|usage| DiskUsage {
        available_bytes: usage.f_bavail * usage.f_frsize,
        total_bytes: usage.f_blocks * usage.f_frsize,
    });
    let phase = match status.phase {
        Phase::Booting => "booting",
        Phase::Recovering => "recovering",
        Phase::Active => "active",
    };
    let node_status = NodeStatus {
        version: env!("CARGO_PKG_VERSION").into(),
        genesis_root: committee.genesis_root(),
        validator: services.identity.index,
        phase: phase.into(),
        is_ready: ready_height.is_some_and(|height| applied >= height),
        is_warming_up,
        diagnoses: Vec::new(),
        heights: Heights {
            ordered: status.ordered_height,
            committed: status.committed_height,
            proved: status.proved_height,
            finalized: status.finalized_height,
            applied,
            aggregated: *services.aggregated_height.borrow(),
            highest_certified: status.certified_height,
        },
        term: status.term.0,
        round: status.round.0,
        leader: status.leader,
        pending_operations: status.pending_operations as u64,
        finalized_timestamp_ms: services.finalized_head.borrow().timestamp_ms,
        stalled_ms: waiting_since.map_or(0, |since| since.elapsed().as_millis() as u64),
        aggregation_lag_seconds: services.metrics.aggregation_lag_seconds.get() as u64,
        account_count: services.read_store.read().map_or(0, |read| read.state.account_count()),
        validators: ValidatorHealth {
            count: committee.size(),
            quorum: committee.quorum(),
            missing,
            banned,
            quorum_margin: available_count as i64 - committee.quorum() as i64,
        },
        disk: disk.unwrap_or_default(),
        uptime_ms: services.started_at.elapsed().as_millis() as u64,
    };
    NodeStatus { diagnoses: diagnose_status(&node_status, status.phase), ..node_status }
}

fn diagnose_status(status: &NodeStatus, phase: Phase) -> Vec<String> {
    let NodeStatus { heights, validators, disk, .. } = status;
    let ValidatorHealth { count, quorum, quorum_margin, .. } = *validators;
    let mut diagnoses = Vec::new();
    if quorum_margin < 0 {
        diagnoses.push(format!(
            "No quorum: {} of {count} validators are connected and not banned, and {quorum} are \
             needed. Check the network and the missing validators.",
            quorum as i64 + quorum_margin
        ));
    }
    match phase {
        Phase::Booting => diagnoses
            .push("Booting: waiting for a quorum to report its highest certificates.".into()),
        Phase::Recovering => diagnoses.push(
            "Recovering: the safety record was missing or stale, so this validator signs nothing \
             until the others have certified later rounds."
                .into(),
        ),
        Phase::Active => {}
    }
    let is_stalled = Duration::from_millis(status.stalled_ms) >= STALL_THRESHOLD;
    if is_stalled {
        let seconds = status.stalled_ms / 1000;
        diagnoses.push(format!("Stalled for {seconds} s: {}.", describe_stall(status)));
    }
    if !is_stalled && heights.highest_certified > heights.finalized + LAG_THRESHOLD {
        let Heights { finalized, highest_certified, .. } = heights;
        diagnoses.push(format!("Catching up: at height {finalized} of {highest_certified}."));
    }
    if heights.finalized > heights.applied + LAG_THRESHOLD {
        let Heights { applied, finalized, .. } = heights;
        diagnoses.push(format!("Reads lag: balances are at height {applied} of {finalized}."));
    }
    if status.aggregation_lag_seconds > AGGREGATION_LAG_THRESHOLD_SECONDS {
        diagnoses.push(format!(
            "Aggregation lags: the audit bundle ends at height {}, {} s behind.",
            heights.aggregated, status.aggregation_lag_seconds
        ));
    }
    if quorum_margin == 0 && count > quorum {
        diagnoses.push("No margin: finality stops if one more validator does.".into());
    }
    if disk.available_bytes < disk.total_bytes / 100 * LOW_DISK_PERCENT {
        diagnoses.push(format!(
            "Low disk space: {} MiB are available. The validator stops when a write fails.",
            disk.available_bytes >> 20
        ));
    }
    diagnoses
}

/// Names the first stage that the next height has not passed.
fn describe_stall(status: &NodeStatus) -> String {
    let (heights, leader) = (&status.heights, status.leader);
    let height = heights.finalized.next();
    if heights.highest_certified >= height {
        format!("height {height} is certified, but no peer has sent its batch and proof")
    } else if heights.ordered < height {
        format!("leader {leader} has not ordered {} pending operations", status.pending_operations)
    } else if heights.committed < height {
        format!("height {height} from leader {leader} lacks a quorum of ordering votes")
    } else if heights.proved < height {
        format!("height {height} is committed, but no prover has delivered its proof")
    } else {
        format!("height {height} is proved, but lacks a quorum of finality votes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_healthy_status() -> NodeStatus {
        let validators =
            ValidatorHealth { count: 4, quorum: 3, quorum_margin: 1, ..Default::default() };
        let disk = DiskUsage { available_bytes: 500, total_bytes: 1000 };
        NodeStatus { validators, disk, ..Default::default() }
    }

    #[test]
    fn healthy_validator_has_no_diagnosis() {
        assert_eq!(diagnose_status(&create_healthy_status(), Phase::Active), [""; 0]);
    }

    #[test]
    fn stall_names_the_first_stage_that_the_next_height_has_not_passed() {
        let mut status = NodeStatus { stalled_ms: 4000, ..create_healthy_status() };
        let diagnose = |status: &NodeStatus| diagnose_status(status, Phase::Active).concat();
        assert!(diagnose(&status).contains("has not ordered"));
        status.heights.ordered = Height(1);
        assert!(diagnose(&status).contains("ordering votes"));
        status.heights.committed = Height(1);
        assert!(diagnose(&status).contains("no prover"));
        status.heights.proved = Height(1);
        assert!(diagnose(&status).contains("finality votes"));
        status.heights.highest_certified = Height(1);
        assert!(diagnose(&status).contains("no peer has sent"));
    }

    #[test]
    fn lost_quorum_is_the_first_diagnosis() {
        let mut status = NodeStatus { stalled_ms: 4000, ..create_healthy_status() };
        status.validators.quorum_margin = -1;
        status.disk.available_bytes = 1;
        let diagnoses = diagnose_status(&status, Phase::Active);
        assert!(diagnoses[0].starts_with("No quorum: 2 of 4"), "{diagnoses:?}");
        assert!(diagnoses[2].starts_with("Low disk space"), "{diagnoses:?}");
    }

    #[test]
    fn idle_chain_is_not_stalled() {
        let mut view = ReplicaView::default();
        view.update(Status { pending_operations: 1, ..Default::default() });
        assert!(view.waiting_since.is_some());
        view.update(Status::default());
        assert!(view.waiting_since.is_none());
    }
}
