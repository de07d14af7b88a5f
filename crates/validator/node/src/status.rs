//! Collects the validator's status from its services.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use silverbrook_api::{
    ArchiveStatus, DiskUsage, Heights, HistoryGap, NodeStatus, STALL_THRESHOLD_MS, build,
};
use silverbrook_health::{Observations, ReportExchange, ReportedState, VotingPhase, assess_health};
use silverbrook_network::Network;
use silverbrook_replica::{Phase, Status};
use silverbrook_storage::Storage;
use silverbrook_types::{Committee, Epoch, Height, Round, ValidatorIndex};
use tokio::sync::watch;

use crate::NodeConfig;
use crate::blocking_pool::BlockingPool;
use crate::clock::get_time;
use crate::epochs::get_max_rules_version;
use crate::finalized::FinalizedHead;
use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::read_store::ReadStore;
use crate::write_monitor::WriteMonitor;

/// The replica thread, a disk write or a thread pool is blocked once it has made no progress for this long.
const BLOCKED_THRESHOLD: Duration = Duration::from_secs(5);
const LOW_DISK_PERCENT: u64 = 10;

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub network: Network,
    pub read_store: Arc<ReadStore>,
    pub replica_view: Arc<RwLock<ReplicaView>>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
    pub aggregated_height: watch::Receiver<Height>,
    pub report_exchange: Arc<Mutex<ReportExchange>>,
    pub write_monitor: Arc<WriteMonitor>,
    pub blocking_pools: [BlockingPool; 2],
    pub started_at: Instant,
}

/// The replica as its thread last published it.
#[derive(Clone, Default)]
pub(crate) struct ReplicaView {
    pub status: Status,
    /// While the replica is ready, the finalized height at which it became so. No read returns a
    /// lower height.
    pub ready_height: Option<Height>,
    /// The last epoch in which a replica of this process was ready.
    pub ready_epoch: Option<Epoch>,
    /// Whether the validator is on proving duty and its working memory is not yet mapped.
    pub is_warming_up: bool,
    /// Whether the member has approved a restart that is not yet in force here.
    pub is_awaiting_restart: bool,
    /// Since when work has been waiting without the finalized height advancing.
    waiting_since: Option<Instant>,
    published_at: Option<Instant>,
}

impl ReplicaView {
    /// Whether the epoch of `committee` begins with a restart, and no certificate of it is known.
    pub fn is_at_restart(&self, committee: &Committee) -> bool {
        committee.follows_binding_restart()
            && self.status.round == Round(1)
            && self.status.certified_height <= committee.start_header().height
    }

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
        let published_at = Some(Instant::now());
        *self = Self { status, ready_height, waiting_since, published_at, ..*self };
    }

    fn get_stalled_ms(&self) -> u64 {
        self.waiting_since.map_or(0, |since| since.elapsed().as_millis() as u64)
    }
}

pub(crate) fn build_status(handles: &Handles) -> NodeStatus {
    let view = handles.replica_view.read().clone();
    let status = &view.status;
    let applied = handles.read_store.get_applied_height();
    let latest = handles.identity.epochs.get_latest();
    let mut node_status = NodeStatus {
        version: build::VERSION.into(),
        commit: build::get_commit().map(String::from),
        genesis_root: handles.identity.epochs.genesis_root(),
        validator: handles.identity.index,
        epoch: latest.epoch().0,
        max_rules_version: get_max_rules_version(),
        is_ready: view.ready_height.is_some_and(|height| applied >= height)
            && handles.identity.has_key_in(&latest),
        is_warming_up: view.is_warming_up,
        heights: Heights {
            ordered: status.ordered_height,
            committed: status.committed_height,
            proved: status.proved_height,
            finalized: status.finalized_height,
            applied,
            aggregated: *handles.aggregated_height.borrow(),
            highest_certified: status.certified_height,
        },
        term: status.term.0,
        round: status.round.0,
        leader: status.leader,
        complaints: status
            .complaint_counts
            .iter()
            .map(|(reason, &count)| (<&str>::from(reason).to_owned(), count))
            .collect(),
        pending_operations: status.pending_operations as u64,
        finalized_timestamp_ms: handles.finalized_head.borrow().timestamp_ms,
        stalled_ms: view.get_stalled_ms(),
        aggregation_lag_seconds: handles.metrics.aggregation_lag_seconds.get() as u64,
        account_count: handles.read_store.read().map_or(0, |read| read.state.account_count()),
        disk: read_disk_usage(handles),
        history_gap: find_history_gap(handles),
        uptime_ms: handles.started_at.elapsed().as_millis() as u64,
        ..NodeStatus::default()
    };
    node_status.archives = handles.storage.get_archive_claim().map(|claim| ArchiveStatus {
        verified_height: claim.height,
        // A wiped validator has no gap until it has caught up.
        has_all_heights: node_status.is_ready
            && handles.storage.find_first_unpruned() <= claim.height.next()
            && node_status.history_gap.is_none_or(|gap| gap.last <= claim.height),
    });
    let observations = collect_observations(handles);
    assess_health(&mut node_status, &observations, &handles.report_exchange.lock());
    node_status
}

pub(crate) fn collect_observations(handles: &Handles) -> Observations {
    let view = handles.replica_view.read().clone();
    let latest = handles.identity.epochs.get_latest();
    let (quorum, disk) = (latest.committee.quorum(), read_disk_usage(handles));
    let is_blocked = |since: Instant| since.elapsed() >= BLOCKED_THRESHOLD;
    let is_isolated = handles.report_exchange.lock().count_connected() < quorum;
    let state = ReportedState {
        phase: match view.status.phase {
            Phase::Booting => VotingPhase::Booting,
            Phase::Recovering => VotingPhase::Recovering,
            Phase::Active => VotingPhase::Active,
        },
        is_replica_blocked: view.published_at.is_some_and(is_blocked),
        is_disk_blocked: handles.write_monitor.get_oldest_write_start().is_some_and(is_blocked),
        is_isolated,
        is_stalled: view.get_stalled_ms() >= STALL_THRESHOLD_MS,
        has_history_gap: find_history_gap(handles).is_some(),
        lacks_prover: handles.config.threads.get_prover_count() == 0,
        lacks_aggregator: handles.config.threads.get_aggregator_count() == 0,
        is_disk_low: disk.available_bytes < disk.total_bytes / 100 * LOW_DISK_PERCENT,
    };
    let get_name = |validator: ValidatorIndex| {
        (validator, latest.descriptor.members[validator.as_usize()].name.clone())
    };
    // A ban mutes the link too.
    let mut paused = handles.network.list_muted_peers();
    paused.retain(|peer| !view.status.banned_validators.contains(peer));
    let mut pool_stalls = handles.blocking_pools.iter().filter_map(BlockingPool::get_stall_start);
    Observations {
        is_pool_blocked: pool_stalls.any(is_blocked),
        is_awaiting_restart: view.is_awaiting_restart,
        is_at_restart: view.is_at_restart(&latest.committee),
        now: get_time(handles.started_at),
        ledger_clock: latest.descriptor.clock.clone(),
        rules_version: latest.descriptor.rules_version,
        admin_key_notice: (latest.descriptor.get_member(handles.identity.index.into()).ok())
            .and_then(|record| record.admin_key_notice),
        names: latest.committee.validators().map(get_name).collect(),
        quorum,
        leader_timeout_ms: view.status.leader_timeout_ms,
        state,
        banned: view.status.banned_validators,
        paused,
        duplicated: handles.network.list_duplicated_validators(),
        failing_tasks: handles.storage.list_failing_tasks(),
    }
}

fn read_disk_usage(handles: &Handles) -> DiskUsage {
    let usage = rustix::fs::statvfs(&handles.config.data_dir).map(|usage| DiskUsage {
        available_bytes: usage.f_bavail * usage.f_frsize,
        total_bytes: usage.f_blocks * usage.f_frsize,
    });
    usage.unwrap_or_default()
}

fn find_history_gap(handles: &Handles) -> Option<HistoryGap> {
    let mut gaps = handles.storage.list_gaps();
    gaps.extend(handles.storage.find_lost_tail());
    let height_count = gaps.iter().map(|gap| gap.end.0 - gap.start.0).sum();
    let (first, last) = (gaps.first()?.start, gaps.last()?.end.previous());
    let is_prunable = last <= handles.storage.get_prunable_gap_height();
    Some(HistoryGap { first, last, height_count, is_prunable })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_chain_is_not_stalled() {
        let mut view = ReplicaView::default();
        view.update(Status { pending_operations: 1, ..Default::default() });
        assert!(view.waiting_since.is_some());
        view.update(Status::default());
        assert!(view.waiting_since.is_none());
    }
}
