//! The finalized accounts. Applies proved outcomes off the voting path, and evaluates no rule.
//!
//! While nobody reads, and at high rates, batches are applied in groups, which hashes a shared tree
//! node only once.
//! Every state that can be read has the root of its certificate.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::finalized::{FinalizedEvent, FinalizedHead};
use silverbrook_runtime::metrics::Metrics;
use silverbrook_runtime::supervisor::{Priority, Supervisor};
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{
    Snapshot, Storage, StorageError, count_snapshot_operations, is_snapshot_due,
};
use silverbrook_types::{
    EpochHistory, FinalityCertificate, FinalityHeader, FinalizedBatch, GrantTable, Height,
};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::maintenance::draw_limit;
use crate::{GenesisFiles, StorageConfig, read_genesis_accounts};

/// Bounds on a group of batches. The first read after a pause waits until its group is applied.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);
/// Below the lag that the status reports as a fault.
const MAX_DEFERRED_BATCHES: usize = 16;
/// The first snapshot is due at a random count of operations from this one on, so that a quorum does
/// not write its snapshots at the same time.
const MIN_FIRST_SNAPSHOT_OPERATIONS: u64 = 2_000_000;
/// For readers, an update is followed by a pause of this many times its duration. That bounds its
/// CPU time, and the time for which it locks them out, to a third.
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_millis(150);
/// The store counts as having readers for this long after a read.
const READER_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Handles {
    pub config: StorageConfig,
    pub genesis_files: GenesisFiles,
    pub epochs: EpochHistory,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub read_store: Arc<ReadStore>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
}

pub struct ReadStore {
    /// `None` after a failed update, so that no read returns an unchecked state.
    current: RwLock<Option<CertifiedState>>,
    height: watch::Sender<Height>,
    /// The result of a state sync, until the finalized head has reached it.
    synced: Mutex<Option<CertifiedState>>,
    last_read_at: Mutex<Option<Instant>>,
    /// Signals a read that may have found batches deferred.
    first_read: Notify,
    snapshot_request: Notify,
    /// The next snapshot may have become due during the write, with no batch to follow.
    snapshot_written: Notify,
}

/// Consecutive batches that follow the read store's height.
#[derive(Default)]
struct DeferredBatches {
    batches: Vec<Arc<FinalizedBatch>>,
    deadline: Option<Instant>,
    max_batch_count: usize,
    /// The end of the pause after the last update.
    pause_end: Option<Instant>,
}

/// A state and a grant table whose roots are those in `certificate`.
#[derive(Clone)]
pub struct CertifiedState {
    pub state: State,
    pub grants: GrantTable,
    pub certificate: FinalityCertificate,
    /// The header of the last snapshot, and the operations applied since.
    snapshot_header: FinalityHeader,
    operations_since_snapshot: u64,
}

impl ReadStore {
    pub fn new(current: CertifiedState) -> Self {
        Self {
            height: watch::Sender::new(current.height()),
            current: RwLock::new(Some(current)),
            synced: Mutex::default(),
            last_read_at: Mutex::default(),
            first_read: Notify::new(),
            snapshot_request: Notify::new(),
            snapshot_written: Notify::new(),
        }
    }

    /// `None` while the node stops on an error. The guard delays the next update: hold it briefly.
    pub fn read(&self) -> Option<impl std::ops::Deref<Target = CertifiedState>> {
        RwLockReadGuard::try_map(self.current.read(), Option::as_ref).ok()
    }

    /// Waits out an update in progress, so that [`Self::read`] rarely blocks a runtime's thread.
    pub async fn wait_until_unlocked(&self) {
        if self.current.is_locked_exclusive() {
            // Every update sends its height after it unlocks.
            let mut updates = self.height.subscribe();
            if self.current.is_locked_exclusive() {
                updates.changed().await.ok();
            }
        }
    }

    /// May trail the finalized height by `MAX_DEFERRAL`.
    pub fn get_applied_height(&self) -> Height {
        *self.height.borrow()
    }

    /// Has batches applied early, for a reader that will wait on the returned height.
    pub fn request_updates(&self) -> &watch::Sender<Height> {
        if !is_recent_read(self.last_read_at.lock().replace(Instant::now())) {
            self.first_read.notify_one();
        }
        &self.height
    }

    /// Has a snapshot written now, unless one is being written.
    pub fn request_snapshot(&self) {
        self.snapshot_request.notify_one();
    }

    /// Saves loading and hashing the snapshot of a state sync. Call it before the finalized head moves.
    pub fn set_synced_state(
        &self,
        state: State,
        grants: GrantTable,
        certificate: FinalityCertificate,
    ) -> Result<(), NodeError> {
        let synced = CertifiedState::from_state(state, grants, certificate);
        synced.check_roots().map(|()| *self.synced.lock() = Some(synced))
    }

    /// Drops the state of [`Self::set_synced_state`] if the store has reached its height without it.
    fn drop_passed_state(&self) {
        let height = self.get_applied_height();
        self.synced.lock().take_if(|synced| synced.height() <= height);
    }

    fn has_readers(&self) -> bool {
        self.height.receiver_count() > 0 || is_recent_read(*self.last_read_at.lock())
    }

    fn update(
        &self,
        change: impl FnOnce(CertifiedState) -> Result<CertifiedState, NodeError>,
    ) -> Result<(), NodeError> {
        let mut current = self.current.write();
        *current = current.take().map(change).transpose()?;
        let height = current.as_ref().map(CertifiedState::height);
        drop(current);
        height.map(|height| self.height.send_replace(height));
        Ok(())
    }
}

fn is_recent_read(read_at: Option<Instant>) -> bool {
    read_at.is_some_and(|read_at| read_at.elapsed() < READER_TIMEOUT)
}

impl CertifiedState {
    /// Builds the state at `height` from `snapshot`, or else the genesis accounts, and the log.
    pub fn restore(
        files: &GenesisFiles,
        epochs: &EpochHistory,
        storage: &Storage,
        snapshot: Option<Snapshot>,
        height: Height,
    ) -> Result<Self, NodeError> {
        let genesis = || Self::load_genesis(files, epochs);
        if !storage.list_snapshots()?.contains(&Height(0)) {
            let Self { state, grants, .. } = genesis()?;
            storage.write_snapshot(
                Height(0),
                state.quotas(),
                state.accounts().iter().copied(),
                &grants,
            )?;
        }
        let start = match snapshot {
            None => genesis()?,
            Some(snapshot) if snapshot.height == Height(0) => {
                Self::new(snapshot, epochs.get_genesis_certificate().into_inner())?
            }
            Some(snapshot) => match storage.read_certificate(snapshot.height) {
                // The replay needs only the later batches, and checks the root at `height`.
                Err(StorageError::Missing { .. } | StorageError::Pruned { .. })
                    if snapshot.height < height =>
                {
                    let batches = read_batches(storage, snapshot.height, height);
                    let next = storage.read_certificate(snapshot.height.next())?;
                    return Self::new_unchecked(snapshot, next)?.apply_batches(storage, batches);
                }
                certificate => Self::new(snapshot, certificate?)?,
            },
        };
        start.replay_history(storage, height)
    }

    /// Fails unless the accounts file matches the genesis descriptor.
    pub fn load_genesis(files: &GenesisFiles, epochs: &EpochHistory) -> Result<Self, NodeError> {
        let path = &files.accounts_file;
        let (accounts, quotas) = (read_genesis_accounts(path)?, epochs.genesis().get_quotas());
        let certificate = epochs.get_genesis_certificate().into_inner();
        Self::new(
            Snapshot { height: Height(0), accounts, quotas, grants: GrantTable::default() },
            certificate,
        )
        .map_err(|_| {
            let genesis_file = files.genesis_file.display();
            NodeError::from_file(path, format!("these are not the accounts of {genesis_file}"))
        })
    }

    pub fn height(&self) -> Height {
        self.certificate.statement.height
    }

    pub fn create_snapshot(&self) -> Snapshot {
        let (accounts, quotas) = (self.state.accounts().into(), self.state.quotas().into());
        Snapshot { height: self.height(), accounts, quotas, grants: self.grants.clone() }
    }

    /// Applies the stored batches up to `height`.
    pub fn replay_history(self, storage: &Storage, height: Height) -> Result<Self, NodeError> {
        let batches = read_batches(storage, self.height(), height);
        self.apply_batches(storage, batches)
    }

    fn new(snapshot: Snapshot, certificate: FinalityCertificate) -> Result<Self, NodeError> {
        let current = Self::new_unchecked(snapshot, certificate)?;
        current.check_roots().map(|()| current)
    }

    fn check_roots(&self) -> Result<(), NodeError> {
        check_root(&self.state, &self.certificate.statement)?;
        Ok(self.grants.check_root(&self.certificate.statement)?)
    }

    fn new_unchecked(
        snapshot: Snapshot,
        certificate: FinalityCertificate,
    ) -> Result<Self, NodeError> {
        let Snapshot { height, accounts, quotas, grants } = snapshot;
        let state = State::new(accounts, quotas)
            .map_err(|error| NodeError::State { height, reason: error.to_string() })?;
        Ok(Self::from_state(state, grants, certificate))
    }

    fn from_state(state: State, grants: GrantTable, certificate: FinalityCertificate) -> Self {
        let snapshot_header = certificate.statement;
        let max_offset =
            count_snapshot_operations(state.account_count()) - MIN_FIRST_SNAPSHOT_OPERATIONS;
        let operations_since_snapshot = rand::random_range(0..max_offset);
        Self { state, grants, certificate, snapshot_header, operations_since_snapshot }
    }

    /// Counts the interval to the next snapshot from the newest stored one. Only the first pass of a state
    /// sync writes one.
    fn adopt_stored_snapshot(mut self, storage: &Storage) -> Result<Self, NodeError> {
        let newest = storage.list_snapshots()?.into_iter().rfind(|&found| found <= self.height());
        // Without that certificate, `Storage::needs_snapshot` requests a snapshot.
        if let Some(Ok(certificate)) = newest.map(|height| storage.read_certificate(height)) {
            self.snapshot_header = certificate.statement;
        }
        Ok(self)
    }

    /// Applies consecutive `batches`, and hashes the tree once.
    fn apply_batches(
        mut self,
        storage: &Storage,
        batches: impl Iterator<Item = Result<Arc<FinalizedBatch>, NodeError>>,
    ) -> Result<Self, NodeError> {
        let mut state = LazyState::new(self.state);
        for finalized in batches {
            let finalized = finalized?;
            if finalized
                .batch
                .seal
                .as_ref()
                .is_some_and(|seal| !seal.list_quota_changes().is_empty())
                && let Err(error) = storage.write_replaced_quotas(
                    finalized.header(),
                    state.accounts(),
                    state.quotas(),
                )
            {
                tracing::warn!(%error, "cannot keep the replaced quotas for reads of past balances");
            }
            apply_finalized_batch(&mut state, &finalized)?;
            self.grants = self.grants.apply_finalized_batch(&finalized);
            self.certificate = finalized.certificate.clone();
            self.operations_since_snapshot += finalized.outcomes.len() as u64;
        }
        self.state = state.into_state();
        self.check_roots().map(|()| self)
    }
}

fn read_batches(
    storage: &Storage,
    after_height: Height,
    last_height: Height,
) -> impl Iterator<Item = Result<Arc<FinalizedBatch>, NodeError>> {
    (after_height.next().0..=last_height.0).map(|height| Ok(storage.read_batch(Height(height))?))
}

pub fn apply_finalized_batch(
    state: &mut LazyState,
    finalized: &FinalizedBatch,
) -> Result<(), NodeError> {
    let height = finalized.header().height;
    let result = state.apply_batch(&finalized.batch.collect_input(), &finalized.outcomes);
    result.map(drop).map_err(|error| NodeError::State { height, reason: error.to_string() })
}

pub fn check_root(state: &State, header: &FinalityHeader) -> Result<(), NodeError> {
    let (height, expected, actual) = (header.height, header.state_root, state.root());
    (expected == actual).then_some(()).ok_or(NodeError::RootMismatch { height, expected, actual })
}

/// Keeps the read store at the finalized height and takes snapshots, until the node stops.
pub fn run_applier(
    handles: &Arc<Handles>,
    mut events: Receiver<FinalizedEvent>,
    runtime: &tokio::runtime::Handle,
) -> Result<(), NodeError> {
    let read_store = &handles.read_store;
    // A second owner of `snapshot_token` exists while a snapshot is being written.
    let snapshot_token = Arc::new(());
    let mut deferred = DeferredBatches::default();
    loop {
        let mut is_snapshot_requested = false;
        let receive_event = async {
            tokio::select! {
                // The batches that queued up during an update join one group.
                biased;
                event = events.recv() => Some(event),
                () = deferred.wait_until_due(read_store) => None,
                () = read_store.snapshot_written.notified() => None,
                () = read_store.snapshot_request.notified() => {
                    is_snapshot_requested = true;
                    None
                }
            }
        };
        let Some(event) = runtime.block_on(handles.supervisor.run_until_stop(receive_event)) else {
            return Ok(());
        };
        let height = Height(read_store.get_applied_height().0 + deferred.batches.len() as u64);
        match event {
            Some(Err(RecvError::Closed)) => return Ok(()),
            Some(Ok(FinalizedEvent::Batch { batch, .. }))
                if batch.header().height == height.next() =>
            {
                deferred.push_batch(batch);
                if deferred.batches.len() >= deferred.max_batch_count && events.is_empty() {
                    deferred.apply_batches(handles)?;
                }
            }
            Some(Ok(FinalizedEvent::Batch { batch, .. })) if batch.header().height <= height => {}
            Some(_) => {
                deferred.apply_batches(handles)?;
                catch_up(handles, height)?;
            }
            None => deferred.apply_batches(handles)?,
        }
        read_store.drop_passed_state();
        if Arc::strong_count(&snapshot_token) == 1 {
            start_snapshot_if_due(handles, snapshot_token.clone(), is_snapshot_requested)?;
        }
    }
}

impl DeferredBatches {
    fn push_batch(&mut self, batch: Arc<FinalizedBatch>) {
        if self.batches.is_empty() {
            self.deadline = Some(Instant::now() + MAX_DEFERRAL);
            self.max_batch_count = draw_limit(MAX_DEFERRED_BATCHES);
        }
        self.batches.push(batch);
    }

    /// Never completes while there is no batch.
    async fn wait_until_due(&self, read_store: &ReadStore) {
        let Some(deadline) = self.deadline else { return std::future::pending().await };
        let wait_for_reader = async {
            if !read_store.has_readers() {
                read_store.first_read.notified().await;
            } else if let Some(pause_end) = self.pause_end.filter(|&end| end > Instant::now()) {
                sleep_until(pause_end).await;
            }
        };
        timeout_at(deadline, wait_for_reader).await.ok();
    }

    fn apply_batches(&mut self, handles: &Handles) -> Result<(), NodeError> {
        if self.batches.is_empty() {
            return Ok(());
        }
        let (batches, started_at) = (std::mem::take(self).batches, Instant::now());
        handles.read_store.update(|current| {
            current.apply_batches(&handles.storage, batches.into_iter().map(Ok))
        })?;
        let duration = started_at.elapsed();
        handles.metrics.record_stage("apply", duration);
        self.pause_end = Some(Instant::now() + (PAUSE_FACTOR * duration).min(MAX_PAUSE));
        Ok(())
    }
}

/// Moves from `height` to the finalized head through storage, on a copy, so that reads continue.
fn catch_up(handles: &Handles, height: Height) -> Result<(), NodeError> {
    let Handles { genesis_files, epochs, storage, read_store, .. } = handles;
    let target = handles.finalized_head.borrow().height;
    if target <= height {
        return Ok(());
    }
    let is_useful = |snapshot: &Height| (height.next()..=target).contains(snapshot);
    let synced = read_store.synced.lock().take_if(|synced| is_useful(&synced.height()));
    let newest = storage.list_snapshots()?.into_iter().filter(is_useful).max();
    let newest = newest.filter(|&newest| synced.as_ref().is_none_or(|it| it.height() < newest));
    let caught_up = match newest.map(|height| storage.read_snapshot(height)).transpose()?.flatten()
    {
        None => {
            let copy_current = || read_store.read().map(|current| current.clone());
            let synced = synced.map(|synced| synced.adopt_stored_snapshot(storage)).transpose()?;
            let Some(base) = synced.or_else(copy_current) else { return Ok(()) };
            base.replay_history(storage, target)?
        }
        snapshot => CertifiedState::restore(genesis_files, epochs, storage, snapshot, target)?,
    };
    tracing::info!(from = %height, to = %target, "read store caught up from storage");
    read_store.update(|_| Ok(caught_up))
}

fn start_snapshot_if_due(
    handles: &Arc<Handles>,
    token: Arc<()>,
    is_requested: bool,
) -> Result<(), NodeError> {
    let Some(current) = handles.read_store.read() else { return Ok(()) };
    let (header, previous) = (current.certificate.statement, current.snapshot_header);
    let (height, interval) = (header.height, handles.config.snapshot_interval_heights.get());
    if !is_requested
        && !is_snapshot_due(
            &previous,
            &header,
            current.operations_since_snapshot,
            current.state.account_count(),
            interval,
        )
    {
        return Ok(());
    }
    let Snapshot { accounts, quotas, grants, .. } = current.create_snapshot();
    drop(current);
    handles.read_store.update(|current| {
        Ok(CertifiedState { snapshot_header: header, operations_since_snapshot: 0, ..current })
    })?;
    let shared = handles.clone();
    handles.supervisor.spawn_thread("snapshot", Priority::Serving, move || {
        let write =
            || shared.storage.write_snapshot(height, &quotas, accounts.into_iter(), &grants);
        shared.metrics.measure_stage("snapshot", write)?;
        tracing::info!(%height, "wrote a snapshot");
        drop(token);
        shared.read_store.snapshot_written.notify_one();
        Ok(())
    })
}
