//! Starts and stops the services that work on the store. They follow one timeline of the ledger.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use silverbrook_audit::HistoryVerifier;
use silverbrook_client::Client;
use silverbrook_read_api::{self as read_api, ApiError, ReadApi, ReadLimits, Receipts, Source};
use silverbrook_read_store::maintenance::{self, start_maintenance};
use silverbrook_read_store::{self as read_store, CertifiedState, ReadStore, run_applier};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::blocking_pool::BlockingPool;
use silverbrook_runtime::finalized::{
    FINALIZED_EVENT_CAPACITY, FinalizedEvent, FinalizedHead, get_finalized_head,
};
use silverbrook_runtime::supervisor::{Priority, Supervisor};
use silverbrook_storage::{Recovered, Storage};
use silverbrook_types::{Digest, Epoch, EpochHistory, EpochPage, Height};
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast, watch};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::follower::{Fetcher, QUEUE_CAPACITY, replay_heights};
use crate::key_audit::KeyAudit;
use crate::progress::Progress;
use crate::validators::Validators;
use crate::{MirrorConfig, aggregate, heads, server};

/// A predecessor holds the store until its threads and calls have ended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const DAY_MS: u64 = 24 * 3_600_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Services {
    pub supervisor: Supervisor,
    pub read_routes: Router,
    progress: Arc<Progress>,
}

pub(crate) struct Handles {
    /// The chain of the store. That of the validators' client may be ahead.
    pub epochs: EpochHistory,
    pub supervisor: Supervisor,
    pub storage: Storage,
    pub archive_directory: PathBuf,
    pub validators: Arc<Validators>,
    pub progress: Arc<Progress>,
    pub receipts: Arc<Receipts>,
    /// The highest height whose certificate a validator has shown.
    pub certified_height: watch::Sender<Height>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub has_aggregate: watch::Sender<bool>,
    pub aggregated_height: watch::Sender<Height>,
    pub requested_aggregate: watch::Sender<Height>,
    pub heartbeat_request: Notify,
}

impl Services {
    pub async fn start(
        config: &MirrorConfig,
        client: &Client,
        progress: &Arc<Progress>,
    ) -> Result<Self, NodeError> {
        let started_at = Instant::now();
        let (storage, recovered, epochs) = loop {
            match block_in_place(|| config.directory.open_store(client.epochs(), &config.storage)) {
                Err(error) if error.is_resource_in_use() && started_at.elapsed() < LOCK_TIMEOUT => {
                    sleep(POLL_INTERVAL).await;
                }
                result => break result?,
            }
        };
        let head = get_finalized_head(&recovered.state);
        let aggregated_height = storage.read_aggregate()?.map(|(height, _)| height);
        progress.set_finalized(head);
        progress.set_aggregated(aggregated_height.unwrap_or_default());
        let handles = Arc::new(Handles {
            supervisor: Supervisor::new(),
            archive_directory: config.storage.archive_dir.clone().unwrap_or_default(),
            validators: Arc::new(Validators::new(client.clone(), progress.clone())),
            progress: progress.clone(),
            receipts: Arc::new(Receipts::new(epochs.genesis_root())),
            certified_height: watch::Sender::new(head.height),
            finalized_head: watch::Sender::new(head),
            finalized_events: broadcast::Sender::new(FINALIZED_EVENT_CAPACITY),
            has_aggregate: watch::Sender::new(aggregated_height.is_some()),
            aggregated_height: watch::Sender::new(aggregated_height.unwrap_or_default()),
            requested_aggregate: watch::Sender::default(),
            heartbeat_request: Notify::new(),
            storage,
            epochs,
        });
        let (supervisor, progress) = (handles.supervisor.clone(), progress.clone());
        let read_routes = block_in_place(|| start_threads(config, &handles, recovered))
            .inspect_err(|_| supervisor.request_stop())?;
        tracing::info!(height = %head.height, elapsed_ms = started_at.elapsed().as_millis(), "started");
        Ok(Self { supervisor, read_routes, progress })
    }

    /// Returns the error that had already stopped them, if any.
    pub fn stop(self) -> Result<(), NodeError> {
        let result = block_in_place(|| self.supervisor.join_threads());
        self.progress.clear_samples();
        result
    }
}

impl Handles {
    /// Whether the validators have shown a restart of the ledger since these services started.
    pub fn has_new_timeline(&self) -> bool {
        self.validators.client.epochs().get_timeline() != self.epochs.get_timeline()
    }

    /// Fails if the store has another header at `height` than the certified one with `digest`.
    pub fn check_header(&self, height: Height, digest: Digest) -> Result<(), NodeError> {
        match self.storage.read_certificate(height) {
            Ok(own) if own.statement.compute_digest() != digest && !self.has_new_timeline() => Err(
                NodeError::Halted(format!("a quorum has certified two headers at height {height}")),
            ),
            _ => Ok(()),
        }
    }
}

impl Source for Handles {
    fn get_ready_height(&self) -> Result<Height, ApiError> {
        match self.has_new_timeline() {
            true => Err(ApiError::new_not_ready()),
            false => self.progress.get_ready_height(),
        }
    }

    fn get_epoch_page(&self, known_epoch: Epoch) -> EpochPage {
        let addresses = self.validators.client.get_addresses().list_records();
        EpochPage::new(&self.epochs, known_epoch, addresses)
            .with_earlier_seals(known_epoch, self.epochs.list_restarts())
    }

    fn request_heartbeat(&self) {
        self.heartbeat_request.notify_one();
    }

    fn request_aggregate(&self, height: Height) {
        self.requested_aggregate.send_modify(|known| *known = height.max(*known));
    }
}

/// Returns the read routes.
fn start_threads(
    config: &MirrorConfig,
    handles: &Arc<Handles>,
    recovered: Recovered,
) -> Result<Router, NodeError> {
    let Handles { epochs, supervisor, storage, progress, .. } = &**handles;
    let (runtime, height) = (Handle::current(), handles.finalized_head.borrow().height);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = Arc::new(supervisor.build_pool("replay", Priority::Serving, core_count)?);
    let genesis_files = config.directory.get_genesis_files();
    let accounts = pool.install(|| {
        CertifiedState::restore(&genesis_files, epochs, storage, recovered.snapshot, height)
    })?;
    storage.record_owners(accounts.state.accounts());
    let verifier =
        HistoryVerifier::resume_replay(epochs.clone(), accounts.state.clone(), recovered.state)
            .map_err(|error| NodeError::Recovery(error.to_string()))?
            .allow_unchecked_keys();
    let read_store = Arc::new(ReadStore::new(accounts));

    let applier = Arc::new(read_store::Handles {
        config: config.storage.clone(),
        genesis_files,
        epochs: epochs.clone(),
        supervisor: supervisor.clone(),
        metrics: progress.metrics.clone(),
        storage: storage.clone(),
        read_store: read_store.clone(),
        finalized_head: handles.finalized_head.subscribe(),
    });
    let (events, applier_runtime) = (handles.finalized_events.subscribe(), runtime.clone());
    let apply = move || run_applier(&applier, events, &applier_runtime);
    supervisor.spawn_thread("applier", Priority::Serving, apply)?;

    let ((archive_sender, archive_requests), source) =
        (crossbeam_channel::bounded(1), handles.clone());
    start_maintenance(&Arc::new(maintenance::Handles {
        config: config.storage.clone(),
        data_dir: config.directory.get_store_path(),
        epochs: epochs.clone(),
        supervisor: supervisor.clone(),
        metrics: progress.metrics.clone(),
        storage: storage.clone(),
        request_heartbeat: Box::new(move || source.request_heartbeat()),
        archive_requests,
        validator: None,
        attested_heights: crossbeam_channel::never(),
        read_store: read_store.clone(),
    }))?;
    let source = handles.clone();
    supervisor.spawn_task("catch-up", &runtime, async move {
        while source.get_ready_height().is_err() {
            sleep(POLL_INTERVAL).await;
        }
        tracing::info!(height = %source.storage.get_finalized_height(), "caught up");
        archive_sender.try_send(()).ok();
        // A closed channel would start another run.
        std::future::pending().await
    });

    let (queue, queued) = crossbeam_channel::bounded(QUEUE_CAPACITY);
    let fetcher = Fetcher {
        handles: handles.clone(),
        runtime: runtime.clone(),
        pool: pool.clone(),
        queue,
        height,
    };
    supervisor.spawn_thread("fetcher", Priority::Serving, move || fetcher.fetch_heights())?;
    let shared = handles.clone();
    let replay = move || replay_heights(&shared, verifier, &queued, &pool);
    supervisor.spawn_thread("replayer", Priority::Serving, replay)?;
    let retention_days = config.storage.max_history_days.map_or(u64::from(u16::MAX), u64::from);
    let (directory, retention_ms) =
        (config.directory.get_key_log_path(), retention_days.max(1).saturating_mul(DAY_MS));
    let audit = KeyAudit { handles: handles.clone(), directory, retention_ms };
    let audit_pool = supervisor.build_pool("key sort", Priority::BulkReading, 1)?;
    supervisor.spawn_thread("key audit", Priority::BulkReading, move || {
        audit_pool.install(|| audit.audit_keys());
        Ok(())
    })?;
    supervisor.spawn_task("height poll", &runtime, heads::poll_next_heights(handles.clone()));
    supervisor.spawn_task("height sample", &runtime, heads::sample_heights(handles.clone()));
    supervisor.spawn_task("epoch refresh", &runtime, heads::refresh_epochs(handles.clone()));
    supervisor.spawn_task("heartbeat", &runtime, heads::forward_heartbeats(handles.clone()));
    supervisor.spawn_task("aggregate", &runtime, aggregate::refresh_aggregate(handles.clone()));
    let (stopping, receipts) = (supervisor.clone(), handles.receipts.clone());
    runtime.spawn(async move {
        stopping.wait_for_stop().await;
        receipts.release_waiters();
    });

    let read_handles = read_api::Handles {
        source: handles.clone(),
        epochs: epochs.clone(),
        supervisor: supervisor.clone(),
        storage: storage.clone(),
        blocking_pool: BlockingPool::new(runtime),
        read_store,
        receipts: handles.receipts.clone(),
        finalized_events: handles.finalized_events.clone(),
        finalized_head: handles.finalized_head.clone(),
        has_aggregate: handles.has_aggregate.clone(),
        aggregated_height: handles.aggregated_height.clone(),
    };
    let api = Arc::new(ReadApi::new(read_handles, ReadLimits::default())?);
    let check_timeline =
        axum::middleware::from_fn_with_state(epochs.clone(), read_api::check_timeline);
    Ok(Router::from(server::build_read_routes()).route_layer(check_timeline).with_state(api))
}
