//! Starts the node's services, and gives each the `Handles` that it uses. All handles outlive a
//! rebuild of the replica.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use silverbrook_health::ReportExchange;
use silverbrook_network::{Inboxes, Network};
use silverbrook_peers::PeerTable;
use silverbrook_read_api::Receipts;
use silverbrook_storage::Storage;
use silverbrook_types::Height;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};

use crate::admission::StoredRequestIds;
use crate::admission::{self, create_request_filter};
use crate::aggregation::{self, AggregationHandle, run_aggregation};
use crate::blocking_pool::BlockingPool;
use crate::driver::{self, NextReplica, Workers, run_replicas};
use crate::driver_handle::DriverHandle;
use crate::epochs::{self, Membership, ReplicaFactory, start_epoch_service};
use crate::finalized::{FINALIZED_EVENT_CAPACITY, FinalizedHead};
use crate::health::{self, HealthHandle, start_health};
use crate::http::{self, AccessControl};
use crate::identity::Identity;
use crate::key_conflicts::KeyConflicts;
use crate::metrics::Metrics;
use crate::notifier::run_notifier;
use crate::proving::{self, ProverHandle};
use crate::read_store::maintenance::{self, start_maintenance};
use crate::read_store::{self, CertifiedState, ReadStore, run_applier};
use crate::repairs::{self, start_repairs};
use crate::state_sync::{self, StateSyncHandle};
use crate::status::{self, ReplicaView};
use crate::storage_writer::{self, StorageWriter};
use crate::supervisor::{Priority, Supervisor};
use crate::write_monitor::WriteMonitor;
use crate::{NodeConfig, NodeError};

/// What start-up has loaded, opened and bound.
pub(crate) struct Resources {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub membership: Arc<Membership>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub head: FinalizedHead,
    pub accounts: CertifiedState,
    pub network: Network,
    pub inboxes: Inboxes,
    pub factory: ReplicaFactory,
    pub replica: NextReplica,
    pub access: Arc<AccessControl>,
    pub api_listener: TcpListener,
    pub api_runtime: Handle,
    pub peer_runtime: Handle,
    pub started_at: Instant,
}

pub(crate) fn start_services(resources: Resources) -> Result<(), NodeError> {
    let Resources { config, identity, supervisor, metrics, storage, network, .. } = resources;
    let Resources { head, inboxes, replica, api_runtime, started_at, .. } = resources;
    let index_count = identity.epochs.get_latest().committee.index_count();
    let peers = PeerTable::new(identity.index, index_count);
    let (driver, driver_channels) = DriverHandle::new(peers);
    let read_store = Arc::new(ReadStore::new(resources.accounts));
    let receipts = Arc::new(Receipts::new(identity.epochs.genesis_root()));
    let key_conflicts = Arc::new(KeyConflicts::default());
    let request_filter = Arc::new(RwLock::new(create_request_filter(head)));
    let replica_view = Arc::new(RwLock::new(ReplicaView::default()));
    let finalized_events = broadcast::Sender::new(FINALIZED_EVENT_CAPACITY);
    let finalized_head = watch::Sender::new(head);
    let aggregated_height =
        watch::Sender::new(storage.read_aggregate()?.map_or(Height(0), |(height, _)| height));
    let aggregation = Arc::new(AggregationHandle::default());
    let health = Arc::new(HealthHandle::default());
    let report_exchange = Arc::new(Mutex::new(ReportExchange::new(index_count)));
    let write_monitor = Arc::new(WriteMonitor::default());
    let api_pool = BlockingPool::new(api_runtime.clone());
    let peer_pool = BlockingPool::new(resources.peer_runtime.clone());

    let membership = resources.membership;
    let handles = Arc::new(epochs::Handles {
        config: config.clone(),
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        storage: storage.clone(),
        network: network.clone(),
        membership: membership.clone(),
    });
    start_epoch_service(&handles, &api_runtime);

    let notify = run_notifier(
        receipts.clone(),
        key_conflicts.clone(),
        request_filter.clone(),
        finalized_events.subscribe(),
    );
    supervisor.spawn_task("notifier", &api_runtime, notify);

    let handles = Arc::new(read_store::Handles {
        config: config.storage.clone(),
        genesis_files: config.get_genesis_files(),
        epochs: identity.epochs.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        read_store: read_store.clone(),
        finalized_head: finalized_head.subscribe(),
    });
    let (events, runtime) = (finalized_events.subscribe(), api_runtime.clone());
    let apply = move || run_applier(&handles, events, &runtime);
    supervisor.spawn_thread("applier", Priority::Background, apply)?;

    start_repairs(&Arc::new(repairs::Handles {
        config: config.clone(),
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        storage: storage.clone(),
        driver: driver.clone(),
    }))?;

    let (attested_sender, attested_heights) = crossbeam_channel::bounded(1);
    let heartbeat_driver = driver.clone();
    start_maintenance(&Arc::new(maintenance::Handles {
        request_heartbeat: Box::new(move || heartbeat_driver.request_heartbeat()),
        metrics: metrics.clone(),
        config: config.storage.clone(),
        validator: Some(identity.index),
        attested_heights,
        archive_requests: crossbeam_channel::never(),
        data_dir: config.data_dir.clone(),
        epochs: identity.epochs.clone(),
        supervisor: supervisor.clone(),
        storage: storage.clone(),
        read_store: read_store.clone(),
    }))?;

    let writer = StorageWriter::start(&Arc::new(storage_writer::Handles {
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        driver: driver.clone(),
        write_monitor: write_monitor.clone(),
    }))?;

    let prover = ProverHandle::start(&Arc::new(proving::Handles {
        config: config.clone(),
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        driver: driver.clone(),
        read_store: read_store.clone(),
        finalized_head: finalized_head.subscribe(),
    }))?;

    let handles = Arc::new(state_sync::Handles {
        attested_heights: attested_sender,
        proof_system: resources.factory.proof_system.clone(),
        config: config.clone(),
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        network: network.clone(),
        driver: driver.clone(),
        read_store: read_store.clone(),
        finalized_head: finalized_head.clone(),
        aggregated_height: aggregated_height.clone(),
        started_at,
    });
    let state_sync = StateSyncHandle::start(&handles, inboxes.state_sync, &resources.peer_runtime)?;

    let handles = Arc::new(driver::Handles {
        factory: resources.factory,
        saved_ids: StoredRequestIds {
            epochs: identity.epochs.clone(),
            storage: storage.clone(),
            request_filter: request_filter.clone(),
        },
        membership: membership.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        network: network.clone(),
        driver: driver.clone(),
        receipts: receipts.clone(),
        replica_view: replica_view.clone(),
        finalized_events: finalized_events.clone(),
        finalized_head: finalized_head.clone(),
        aggregation: aggregation.clone(),
        started_at,
    });
    let spawn_workers =
        |name| supervisor.spawn_workers(name, Priority::Voting, config.threads.get_job_count());
    let workers = Workers {
        writer,
        long_jobs: spawn_workers("job")?,
        short_jobs: spawn_workers("short_job")?,
        prover,
        state_sync,
        disk_pool: peer_pool.clone(),
    };
    let drive =
        move || run_replicas(&handles, &workers, replica, &driver_channels, inboxes.replica);
    supervisor.spawn_thread("replica", Priority::Voting, drive)?;

    let handles = Arc::new(aggregation::Handles {
        config: config.clone(),
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        network: network.clone(),
        driver: driver.clone(),
        replica_view: replica_view.clone(),
        finalized_head: finalized_head.subscribe(),
        aggregated_height: aggregated_height.clone(),
        aggregation: aggregation.clone(),
        started_at,
    });
    let aggregate = move || run_aggregation(handles, inboxes.aggregation);
    supervisor.spawn_thread("aggregation", Priority::Serving, aggregate)?;

    let status = Arc::new(status::Handles {
        config: config.clone(),
        identity: identity.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        network: network.clone(),
        read_store: read_store.clone(),
        replica_view: replica_view.clone(),
        finalized_head: finalized_head.subscribe(),
        aggregated_height: aggregated_height.subscribe(),
        report_exchange: report_exchange.clone(),
        write_monitor: write_monitor.clone(),
        blocking_pools: [api_pool.clone(), peer_pool],
        started_at,
    });
    let handles = Arc::new(health::Handles {
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        network: network.clone(),
        finalized_events: finalized_events.clone(),
        finalized_head: finalized_head.subscribe(),
        health: health.clone(),
        report_exchange: report_exchange.clone(),
        status: status.clone(),
        started_at,
    });
    start_health(&handles, inboxes.health, &api_runtime)?;

    let admission = Arc::new(admission::Handles {
        identity: identity.clone(),
        supervisor: supervisor.clone(),
        metrics: metrics.clone(),
        storage: storage.clone(),
        driver: driver.clone(),
        request_filter: request_filter.clone(),
        finalized_head: finalized_head.subscribe(),
    });
    let handles = admission.clone();
    supervisor.spawn_thread("request_filter", Priority::Background, move || {
        admission::refill_request_filter(&handles);
        Ok(())
    })?;
    let handles = Arc::new(http::Handles {
        blocking_pool: api_pool,
        config,
        identity,
        membership,
        supervisor,
        metrics,
        storage,
        network,
        driver,
        read_store,
        receipts,
        key_conflicts,
        replica_view,
        finalized_events,
        finalized_head,
        aggregated_height,
        aggregation,
        health,
        admission,
        status,
        started_at,
    });
    http::start_server(&handles, resources.api_listener, resources.access, &api_runtime)
}
