//! State sync and backfill: serves peers, and fetches from them what this validator lacks.
//!
//! A validator that is too far behind for the batch proofs that peers still hold jumps to the height
//! of an aggregate proof. It then fills the gap in its history in the background, newest first.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use parking_lot::Mutex;
use silverbrook_audit::Bundle;
use silverbrook_network::{Event, Inbox, Lane, Network};
use silverbrook_peers::PeerTable;
use silverbrook_replica::ProofSystem;
use silverbrook_storage::Storage;
use silverbrook_sync::{
    AttestationSchedule, Client, MAX_REQUEST_BYTES, Message, PeerWait, QuotaRepair,
    RESPONSE_QUEUE_CAPACITY, Request, RequestQueue, Response, SyncError, Synced, Transport,
    answer_request,
};
use silverbrook_types::{FinalityCertificate, FinalityHeader, Height, ValidatorIndex, encode};
use tokio::runtime::Handle;
use tokio::sync::watch;

#[cfg(feature = "adversary")]
use crate::adversary::{Kind, is_active};
use crate::driver_handle::{DriverHandle, Input};
use crate::finalized::FinalizedHead;
use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::read_store::ReadStore;
use crate::restart::prove_next_seal;
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeConfig, NodeError};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Each failed sync doubles the bound on a snapshot, up to this factor. Timeouts grow by its root.
const MAX_RETRY_FACTOR: u32 = 256;
const MAX_PROOF_BY_PROOF_HEIGHTS: u64 = 256;
const REBUILD_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer may send this many responses without a new request.
const MAX_EXPECTED_RESPONSES: u8 = 2;
const BACKFILL_INTERVAL: Duration = Duration::from_secs(1);
/// After rounds without progress: while there is a gap, and while only pruned heights are absent.
const MAX_GAP_RETRY_DELAY: Duration = Duration::from_secs(8);
const MAX_PRUNED_RETRY_DELAY: Duration = Duration::from_secs(300);
/// A round of backfill ends after this long, so that the next sees new gaps and peers.
const BACKFILL_ROUND_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub proof_system: Arc<dyn ProofSystem>,
    pub network: Network,
    pub driver: DriverHandle,
    pub read_store: Arc<ReadStore>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub aggregated_height: watch::Sender<Height>,
    /// Leads to the pruner.
    pub attested_heights: Sender<Height>,
    pub started_at: Instant,
}

pub(crate) struct StateSyncHandle {
    signals: Sender<()>,
    is_running: Arc<AtomicBool>,
}

/// What the task that reads the lane shares with the serving and the fetching thread.
struct Shared {
    handles: Arc<Handles>,
    peers: watch::Receiver<PeerTable>,
    requests: Mutex<RequestQueue>,
    /// How many responses each peer owes. Any other is dropped before it is decoded.
    expected_responses: Mutex<HashMap<ValidatorIndex, u8>>,
    responses: Receiver<(ValidatorIndex, Response)>,
    is_running: Arc<AtomicBool>,
}

impl StateSyncHandle {
    pub fn start(
        handles: &Arc<Handles>,
        inbox: Inbox,
        runtime: &Handle,
    ) -> Result<Self, NodeError> {
        let (response_sender, responses) = crossbeam_channel::bounded(RESPONSE_QUEUE_CAPACITY);
        let (request_sender, request_signals) = crossbeam_channel::bounded(1);
        let (sync_sender, sync_signals) = crossbeam_channel::bounded(1);
        let shared = Arc::new(Shared {
            handles: handles.clone(),
            peers: handles.driver.subscribe_peers(),
            requests: Mutex::new(RequestQueue::new(handles.started_at)),
            expected_responses: Mutex::default(),
            responses,
            is_running: Arc::default(),
        });
        let is_running = shared.is_running.clone();
        let supervisor = &handles.supervisor;
        let route = shared.clone().route_frames(inbox, request_sender, response_sender);
        supervisor.spawn_task("sync router", runtime, route);
        let (server, runtime) = (shared.clone(), runtime.clone());
        supervisor.spawn_thread("sync_server", Priority::Serving, move || {
            server.run_server(&request_signals);
            Ok(())
        })?;
        let fetch = move || shared.run_client(&sync_signals, &runtime);
        supervisor.spawn_thread("sync_client", Priority::Serving, fetch)?;
        Ok(Self { signals: sync_sender, is_running })
    }

    /// Starts one attempt, unless one is running. The replica asks again while it is behind.
    pub fn request_sync(&self) {
        self.signals.try_send(()).ok();
    }

    /// Whether a sync is downloading heights above the finalized one. It is false for the rebuilt replica.
    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }
}

impl Shared {
    async fn route_frames(
        self: Arc<Self>,
        mut inbox: Inbox,
        request_signal: Sender<()>,
        responses: Sender<(ValidatorIndex, Response)>,
    ) -> Result<(), NodeError> {
        loop {
            let Event::Frame { from, frame } = inbox.receive().await else { continue };
            if frame.len() <= MAX_REQUEST_BYTES
                && let Ok(Message::Request(request)) = borsh::from_slice(&frame)
            {
                self.requests.lock().push(from, request);
                request_signal.try_send(()).ok();
            } else if self.take_expected_response(from)
                && let Ok(Message::Response(response)) = borsh::from_slice(&frame)
            {
                // The requester repeats a request whose response is lost.
                responses.try_send((from, response)).ok();
            }
        }
    }

    fn take_expected_response(&self, peer: ValidatorIndex) -> bool {
        let mut expected = self.expected_responses.lock();
        expected.get_mut(&peer).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    fn run_server(&self, signals: &Receiver<()>) {
        let Handles { supervisor, storage, identity, .. } = &*self.handles;
        let pop_request = || self.requests.lock().pop(Instant::now());
        while supervisor.receive(signals).is_some() {
            while !supervisor.is_stopping()
                && let Some((peer, request)) = pop_request()
            {
                #[cfg(feature = "adversary")]
                let answer_request = match is_active(Kind::FalseHeights, identity.index) {
                    true => silverbrook_sync::forgery::forge_answer,
                    false => answer_request,
                };
                let response = answer_request(storage, &identity.epochs, request);
                let byte_count = self.send_message(peer, &Message::Response(response));
                let delay = self.requests.lock().charge(Instant::now(), peer, byte_count);
                supervisor.get_stop_receiver().recv_timeout(delay).ok();
            }
        }
    }

    fn run_client(&self, sync_signals: &Receiver<()>, runtime: &Handle) -> Result<(), NodeError> {
        let (mut retry_factor, mut delay) = (1, Duration::ZERO);
        // When the last round of backfill ended, and the batches and proofs that it left absent.
        let (mut last_round_at, mut last_absent) = (Instant::now(), [Vec::new(), Vec::new()]);
        let mut peer_wait = PeerWait::new(Instant::now());
        let mut quota_repair = QuotaRepair::default();
        let archive_interval = self.handles.config.storage.get_archive_interval();
        let mut attestations = AttestationSchedule::new(Instant::now(), archive_interval);
        loop {
            let is_sync_requested = select_biased! {
                recv(self.handles.supervisor.get_stop_receiver()) -> _ => return Ok(()),
                recv(sync_signals) -> signal => match signal {
                    Ok(()) => true,
                    Err(_) => return Ok(()),
                },
                default(delay.min(BACKFILL_INTERVAL)) => false,
            };
            let resumed = self.resume_stored_history(runtime);
            let result = if !matches!(resumed, Ok(false)) {
                resumed.map(drop)
            } else if is_sync_requested {
                let result = self.catch_up(retry_factor, runtime);
                // A request that came meanwhile was about the state before this sync.
                sync_signals.try_recv().ok();
                retry_factor =
                    if result.is_ok() { 1 } else { MAX_RETRY_FACTOR.min(2 * retry_factor) };
                delay = Duration::ZERO;
                result
            } else if attestations.take_round(Instant::now(), delay.is_zero()) {
                self.ask_archivists(delay.is_zero())
            } else if quota_repair.is_due(self.list_seals_without_quotas()) {
                self.repair_quotas(&mut quota_repair, sync_signals)
            } else {
                let storage = &self.handles.storage;
                let list_absent = || [storage.list_absent(), storage.list_missing_proofs()];
                let absent = list_absent();
                if absent.iter().all(Vec::is_empty)
                    || (absent == last_absent && last_round_at.elapsed() < delay)
                {
                    delay = delay.max(BACKFILL_INTERVAL);
                    continue;
                }
                let result = self.backfill_history(sync_signals, &mut peer_wait);
                (last_round_at, last_absent) = (Instant::now(), list_absent());
                let [_, missing_proofs] = &last_absent;
                delay = match storage.list_gaps().is_empty() && missing_proofs.is_empty() {
                    _ if last_absent != absent => Duration::ZERO,
                    true => (2 * delay).clamp(BACKFILL_INTERVAL, MAX_PRUNED_RETRY_DELAY),
                    false => (2 * delay).clamp(BACKFILL_INTERVAL, MAX_GAP_RETRY_DELAY),
                };
                result
            };
            match result {
                Ok(()) | Err(SyncError::Stopped | SyncError::Interrupted) => {}
                Err(SyncError::Storage(error)) => return Err(error.into()),
                Err(error @ SyncError::Contradiction(_)) => {
                    return Err(NodeError::Halted(error.to_string()));
                }
                Err(error) => tracing::warn!(%error, "cannot fetch from peers yet; retrying"),
            }
        }
    }

    /// After a start below a damaged batch, fetches that batch and finalizes the stored heights above
    /// it again. Their proofs were verified before, and may be on no validator by now. Returns whether
    /// the finalized height has advanced.
    fn resume_stored_history(&self, runtime: &Handle) -> Result<bool, SyncError> {
        let Handles { storage, identity, driver, .. } = &*self.handles;
        let has_gap_above = || {
            storage.list_gaps().last().is_some_and(|gap| gap.start > storage.get_finalized_height())
        };
        if has_gap_above() {
            let started_at = Instant::now();
            let is_interrupted =
                || !has_gap_above() || started_at.elapsed() > BACKFILL_ROUND_TIMEOUT;
            let max_faulty = identity.epochs.get_latest().committee.max_faulty();
            let backfill =
                |client: &Client| client.backfill_history(max_faulty, usize::MAX, &is_interrupted);
            match self.run_with_client(1, backfill) {
                Err(SyncError::Interrupted | SyncError::MissingBatch(_)) => {}
                result => result?,
            }
        }
        let Some(height) = storage.find_resumable_height()? else { return Ok(false) };
        driver.send(Input::Rebuild);
        self.wait_for_rebuild(height, runtime).map(|()| true)
    }

    /// The replica catches up only within its epoch. A near seal is reached proof by proof, and a far
    /// one after a jump to the aggregate.
    fn catch_up(&self, retry_factor: u32, runtime: &Handle) -> Result<(), SyncError> {
        let Handles { identity, storage, driver, proof_system, finalized_head, .. } =
            &*self.handles;
        let target = *identity.epochs.get_latest().committee.start_header();
        let lag = target.height.0.saturating_sub(finalized_head.borrow().height.0);
        if lag == 0 {
            return self.sync_state(retry_factor, runtime);
        } else if lag > MAX_PROOF_BY_PROOF_HEIGHTS || retry_factor > 1 {
            match self.sync_state(retry_factor, runtime) {
                Err(SyncError::Unavailable(what)) => {
                    tracing::debug!(what, "cannot jump to an aggregate")
                }
                result => result?,
            }
        }
        let mut result = self.run_with_client(retry_factor, |client| {
            client.finalize_through(&target, &**proof_system)
        });
        if let Err(SyncError::Unavailable(_) | SyncError::MissingBatch(_)) = result {
            match prove_next_seal(&self.handles.config, identity, storage.get_finalized_height()) {
                Ok(Some(record)) => result = Ok(storage.append(&[record])?),
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot prove the next seal"),
            }
        }
        if storage.get_finalized_height() > finalized_head.borrow().height {
            driver.send(Input::Rebuild);
            self.wait_for_rebuild(storage.get_finalized_height(), runtime)?;
        }
        result
    }

    fn wait_for_rebuild(&self, height: Height, runtime: &Handle) -> Result<(), SyncError> {
        let mut heads = self.handles.finalized_head.subscribe();
        self.wait_for_state(height, heads.wait_for(|head| head.height >= height), runtime)
    }

    /// `reached` completes once a state is at `height`.
    fn wait_for_state(
        &self,
        height: Height,
        reached: impl Future,
        runtime: &Handle,
    ) -> Result<(), SyncError> {
        let wait = async { tokio::time::timeout(REBUILD_TIMEOUT, reached).await.is_ok() };
        match runtime.block_on(self.handles.supervisor.run_until_stop(wait)) {
            Some(true) => Ok(()),
            Some(false) => {
                Err(SyncError::Unavailable(format!("a usable state at height {height}")))
            }
            None => Err(SyncError::Stopped),
        }
    }

    fn sync_state(&self, retry_factor: u32, runtime: &Handle) -> Result<(), SyncError> {
        let Handles { read_store, storage, finalized_head, .. } = &*self.handles;
        let started_at = Instant::now();
        // Below the snapshot of an earlier sync, storage may lack the batches that follow the read store.
        let (own_height, mut heights) =
            (finalized_head.borrow().height, read_store.request_updates().subscribe());
        self.wait_for_state(own_height, heights.wait_for(|&it| it >= own_height), runtime)?;
        drop(heights);
        let get_own_state = || {
            read_store
                .read()
                .map(|own| (own.state.clone(), own.grants.clone(), own.certificate.statement))
        };
        let set_running = |is_running| self.is_running.store(is_running, Ordering::Relaxed);
        let sync = |client: &Client| client.sync_state(get_own_state, || set_running(true));
        let synced = self.run_with_client(retry_factor, sync);
        set_running(false);
        let Some(Synced { offer, state }) = synced? else { return Ok(()) };
        let height = offer.certificate.statement.height;
        if let Some((state, grants, _)) = state {
            (read_store.set_synced_state(state, grants, offer.certificate.clone()))
                .map_err(|error| SyncError::Contradiction(error.to_string()))?;
        }
        if storage.get_finalized_height() < height {
            self.handles.driver.send(Input::Rebuild);
        }
        // Whoever reads the aggregate also reads its certificate, so it is stored only after that.
        self.wait_for_rebuild(height, runtime)?;
        storage.write_aggregate(height, &offer.aggregate)?;
        self.handles.aggregated_height.send_modify(|known| *known = height.max(*known));
        tracing::info!(%height, elapsed_ms = started_at.elapsed().as_millis(), "state sync finished");
        Ok(())
    }

    /// Runs one round, which a request for a state sync interrupts.
    fn backfill_history(
        &self,
        sync_signals: &Receiver<()>,
        peer_wait: &mut PeerWait,
    ) -> Result<(), SyncError> {
        let Handles { storage, identity, .. } = &*self.handles;
        let (started_at, had_gaps) = (Instant::now(), !storage.list_gaps().is_empty());
        let is_interrupted =
            || !sync_signals.is_empty() || started_at.elapsed() > BACKFILL_ROUND_TIMEOUT;
        let committee = &identity.epochs.get_latest().committee;
        let connected_count = self.list_peers().len();
        let min_answer_count = peer_wait.count_awaited_peers(
            started_at,
            storage.list_gaps(),
            connected_count,
            committee.size() - 1,
        );
        self.run_with_client(1, |client| {
            if had_gaps && peer_wait.is_supply_too_slow() {
                client.mark_pruned_gaps(committee.max_faulty())?;
            }
            let repaired = client.repair_proofs(&*self.handles.proof_system, &is_interrupted);
            client
                .backfill_history(committee.max_faulty(), min_answer_count, &is_interrupted)
                .and(repaired)
        })?;
        if let Some(gap) = storage.list_gaps().pop() {
            let heights = format!("heights {} to {}", gap.start, gap.end.previous());
            return Err(SyncError::Unavailable(heights));
        } else if had_gaps {
            *peer_wait = PeerWait::new(Instant::now());
            tracing::info!("backfill finished: the history is whole");
        }
        Ok(())
    }

    /// A validator with `archive_dir` relies only on that. An archivist without one never prunes.
    fn ask_archivists(&self, is_backfilling: bool) -> Result<(), SyncError> {
        let Handles { config, identity, metrics, attested_heights, .. } = &*self.handles;
        let archivists = identity.epochs.get_latest().descriptor.list_archivists();
        if config.storage.archive_dir.is_some() || archivists.is_empty() {
            return Ok(());
        } else if archivists.contains(&identity.index) {
            tracing::error!(
                "storage maintenance failed: this validator is an archivist; set archive_dir"
            );
            metrics.maintenance_failures.inc();
            return Ok(());
        }
        let policy = config.storage.create_prune_policy();
        let ask = |client: &Client| client.ask_archivists(&archivists, policy, is_backfilling);
        if let Some(height) = self.run_with_client(1, ask)? {
            attested_heights.try_send(height).ok();
        }
        Ok(())
    }

    /// A directory that cannot be listed shows in the scan of the files.
    fn list_seals_without_quotas(&self) -> Vec<FinalityHeader> {
        let Handles { storage, identity, read_store, .. } = &*self.handles;
        let last_height = read_store.get_applied_height();
        storage.list_seals_without_quotas(&identity.epochs, last_height).unwrap_or_default()
    }

    /// Runs one round, which a request for a state sync interrupts.
    fn repair_quotas(
        &self,
        repair: &mut QuotaRepair,
        sync_signals: &Receiver<()>,
    ) -> Result<(), SyncError> {
        let Handles { read_store, supervisor, .. } = &*self.handles;
        let current = read_store.read().ok_or(SyncError::Stopped)?.create_snapshot();
        let is_interrupted = || !sync_signals.is_empty() || supervisor.is_stopping();
        self.run_with_client(1, |client| repair.run_round(client, &current, &is_interrupted))
    }

    fn run_with_client<T>(
        &self,
        retry_factor: u32,
        action: impl FnOnce(&Client) -> Result<T, SyncError>,
    ) -> Result<T, SyncError> {
        let Handles { identity, storage, read_store, .. } = &*self.handles;
        let verify_aggregate = |aggregate: &[u8], certificate: &FinalityCertificate| {
            let aggregate = borsh::from_slice(aggregate).map_err(|error| error.to_string())?;
            let bundle = Bundle::new(&identity.epochs, aggregate, Some(certificate.clone()));
            let report = bundle.verify_with(&identity.epochs);
            report.map(drop).map_err(|error| error.to_string())
        };
        let own_count = read_store.read().ok_or(SyncError::Stopped)?.state.account_count();
        let thread_count = self.handles.config.threads.get_job_count();
        let pool =
            self.handles.supervisor.build_pool("sync_verify", Priority::Serving, thread_count);
        action(&Client {
            verification_pool: &pool.map_err(SyncError::Threads)?,
            transport: self,
            storage,
            epochs: &identity.epochs,
            verify_aggregate: &verify_aggregate,
            timeout: RESPONSE_TIMEOUT * retry_factor.isqrt(),
            max_account_count: (2 * own_count + (1 << 20)).saturating_mul(retry_factor),
        })
    }

    /// Returns the size of the frame.
    fn send_message(&self, peer: ValidatorIndex, message: &Message) -> usize {
        let frame = encode(message);
        let byte_count = frame.len();
        self.handles.metrics.record_messages("sent", "state_sync", 1, byte_count);
        self.handles.network.send(&[peer], Lane::StateSync, frame.into());
        byte_count
    }
}

impl Transport for Shared {
    fn list_peers(&self) -> Vec<ValidatorIndex> {
        let table = self.peers.borrow();
        // The replica's table may be of an earlier committee.
        let connected = self.handles.network.list_connected_peers().into_iter();
        connected.filter(|&peer| !table.is_banned(peer)).collect()
    }

    fn send_request(&self, peer: ValidatorIndex, request: Request) {
        let mut expected = self.expected_responses.lock();
        let count = expected.entry(peer).or_default();
        *count = MAX_EXPECTED_RESPONSES.min(*count + 1);
        self.send_message(peer, &Message::Request(request));
    }

    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        select_biased! {
            recv(self.handles.supervisor.get_stop_receiver()) -> _ => Err(SyncError::Stopped),
            recv(self.responses) -> response => response.map(Some).map_err(|_| SyncError::Stopped),
            default(timeout) => Ok(None),
        }
    }
}
