//! The replica thread: feeds inputs to the replica and routes its outputs.

mod epochs;
mod poll_limiter;
mod reused_ids;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use silverbrook_network::{Event, Inbox, Lane, Network};
use silverbrook_read_api::Receipts;
use silverbrook_replica::{
    Context, Evidence, HistoryResponse, Message, Output, Replica, SubmitError, Time,
};
use silverbrook_storage::{Storage, StorageError};
use silverbrook_types::{Epoch, FinalizedBatch, Height, ValidatorIndex, encode};
use tokio::sync::{broadcast, watch};

use self::epochs::{ChainView, rebuild_replica};
pub(crate) use self::epochs::{NextReplica, run_replicas};
use self::poll_limiter::PollLimiter;
use crate::NodeError;
use crate::admission::StoredRequestIds;
#[cfg(feature = "adversary")]
use crate::adversary::{self, Kind, Participant, wrap_replica};
use crate::aggregation::AggregationHandle;
use crate::blocking_pool::BlockingPool;
use crate::clock::get_replica_time;
use crate::driver_handle::{DriverChannels, DriverHandle, Input, Watermark};
use crate::epochs::{Membership, ReplicaFactory};
use crate::finalized::{FinalizedEvent, FinalizedHead};
use crate::metrics::Metrics;
use crate::proving::{ProverCommand, ProverHandle};
use crate::stage_timer::StageTimer;
use crate::state_sync::StateSyncHandle;
use crate::status::ReplicaView;
use crate::storage_writer::StorageWriter;
use crate::storage_writer::{BacklogTimer, FramePolicy};
use crate::supervisor::{Supervisor, WorkerTask};

/// Timers run after at most this many peer messages.
const MAX_BURST_EVENTS: usize = 256;
/// While shards arrive, the thread sleeps until there can be enough of them. Another large message
/// from a peer other than the leader then waits at most this long.
const SHARD_TIMEOUT: Duration = Duration::from_millis(5);
/// The published status is at most this old. In this crate's tests it outlasts a batch's finalization.
const STATUS_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 3_000 } else { 10 });

pub(crate) struct Handles {
    pub factory: ReplicaFactory,
    pub membership: Arc<Membership>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub network: Network,
    pub driver: DriverHandle,
    pub receipts: Arc<Receipts>,
    pub saved_ids: StoredRequestIds,
    pub replica_view: Arc<RwLock<ReplicaView>>,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub aggregation: Arc<AggregationHandle>,
    pub started_at: Instant,
}

/// Where the replica's outputs go.
pub(crate) struct Workers {
    pub writer: StorageWriter,
    /// The replica bounds the jobs of each kind that are in flight.
    pub long_jobs: crossbeam_channel::Sender<WorkerTask>,
    pub short_jobs: crossbeam_channel::Sender<WorkerTask>,
    pub prover: ProverHandle,
    pub state_sync: StateSyncHandle,
    /// Runs the rare disk accesses.
    pub disk_pool: BlockingPool,
}

/// Drives one replica.
struct Driver<'a> {
    handles: &'a Arc<Handles>,
    context: Context,
    workers: &'a Workers,
    chain: &'a mut ChainView,
    replica: Participant,
    /// Counts replicas, so that a result for an earlier one is dropped.
    generation: u64,
    stage_timer: StageTimer,
    /// Since when the epoch chain has had the seal of this replica's epoch.
    seal_known_since: Option<Instant>,
    needs_rebuild: bool,
    /// The ordered height that the status shows.
    published_ordered_height: Height,
    /// The highest height that storage had finalized, or held above a damaged one, at the start. Receipts
    /// for it may have left, so the validator is not ready below it.
    stored_height: Height,
    id_check: Option<reused_ids::IdCheck>,
}

impl<'a> Driver<'a> {
    fn new(
        handles: &'a Arc<Handles>,
        workers: &'a Workers,
        chain: &'a mut ChainView,
        (replica, context): (Replica, Context),
        generation: u64,
    ) -> Self {
        let mut replica = wrap_replica(replica, &context);
        for peer in handles.network.list_connected_peers() {
            if !replica.peers().is_connected(peer) {
                replica.handle_link(
                    get_replica_time(handles.started_at, &handles.factory.identity.epochs),
                    peer,
                    true,
                );
            }
        }
        let (stage_timer, seal_known_since, needs_rebuild) = Default::default();
        Self {
            handles,
            context,
            workers,
            chain,
            replica,
            generation,
            stage_timer,
            seal_known_since,
            needs_rebuild,
            published_ordered_height: Height(0),
            stored_height: handles.storage.get_watermark(),
            id_check: None,
        }
    }

    fn run(
        mut self,
        channels: &DriverChannels,
        inbox: &mut Inbox,
    ) -> Result<NextReplica, NodeError> {
        let DriverChannels { inputs, wakeups, waker } = channels;
        let handles = self.handles;
        self.announce_stored_height()?;
        let mut next_status = Instant::now();
        let mut poll_limiter = PollLimiter::new(Instant::now());
        let mut backlog_timer = BacklogTimer::default();
        let mut drained_at = Instant::now();
        while !handles.supervisor.is_stopping() {
            for input in inputs.try_iter().take(inputs.len()) {
                self.handle_input(input);
            }
            self.route_outputs()?;
            if self.needs_rebuild {
                return rebuild_replica(handles, self.workers);
            } else if let Some(next) = self.follow_chain()? {
                return Ok(next);
            }
            #[cfg(feature = "adversary")]
            let is_reading = !adversary::is_active(Kind::StopReading, self.context.index);
            #[cfg(not(feature = "adversary"))]
            let is_reading = true;
            // With a hung or slow disk, the validator stops following the ledger and catches up later.
            let policy =
                backlog_timer.select_policy(Instant::now(), self.workers.writer.is_backlogged());
            let is_reading = is_reading && policy != FramePolicy::Postpone;
            let is_polling = is_reading && poll_limiter.get_delay(Instant::now()).is_zero();
            let (mut event_count, mut has_broadcast) = (0, false);
            while event_count < MAX_BURST_EVENTS
                && is_polling
                && let Some(event) = inbox.poll_receive(waker)
            {
                if policy == FramePolicy::Handle || matches!(event, Event::Link { .. }) {
                    has_broadcast |= self.handle_network_event(event);
                }
                self.route_outputs()?;
                event_count += 1;
            }
            if (1..MAX_BURST_EVENTS).contains(&event_count) {
                poll_limiter.record_poll(Instant::now());
            }
            if is_polling && event_count < MAX_BURST_EVENTS {
                drained_at = Instant::now();
            }
            self.replica.set_inbox_delay_ms(drained_at.elapsed().as_millis() as u64);
            if handles.driver.take_heartbeat_request() {
                let now = self.get_time();
                self.replica.handle_heartbeat_request(now);
            }
            self.replica.set_aggregation_load(handles.aggregation.get_load());
            self.replica.set_prover_warm(self.workers.prover.is_warm());
            self.replica.set_syncing(self.workers.state_sync.is_running());
            self.check_pending_ids();
            self.replica.handle_tick(self.get_time());
            self.stage_timer.handle_progress(self.replica.get_progress(), &self.handles.metrics);
            self.route_outputs()?;

            let until_timer = self.replica.poll_deadline();
            let until_timer = until_timer.saturating_sub(self.get_time().monotonic_ms);
            let mut timeout = Duration::from_millis(until_timer.clamp(1, 1000));
            match next_status.checked_duration_since(Instant::now()) {
                Some(until_status) => timeout = timeout.min(until_status),
                None => {
                    self.publish_status();
                    next_status = Instant::now() + STATUS_INTERVAL;
                }
            }
            if has_broadcast {
                inbox.set_wake_threshold(
                    self.replica.count_missing_shards(),
                    self.replica.get_leader(),
                );
                timeout = timeout.min(SHARD_TIMEOUT);
            }
            let poll_delay = poll_limiter.get_delay(Instant::now());
            if !poll_delay.is_zero() {
                // Frames accumulate meanwhile, and only an input ends the wait early.
                if let Ok(input) = inputs.recv_timeout(poll_delay) {
                    self.handle_input(input);
                }
                wakeups.try_recv().ok();
            } else if event_count < MAX_BURST_EVENTS && is_polling == is_reading {
                crossbeam_channel::select! {
                    recv(wakeups) -> _ => {}
                    recv(handles.supervisor.get_stop_receiver()) -> _ => {}
                    default(timeout) => {}
                }
            }
        }
        Ok(None)
    }

    /// Peers that start later learn the height from this replica's reports, and wait for it too.
    fn announce_stored_height(&mut self) -> Result<(), NodeError> {
        if let Some(certificate) = self.handles.storage.read_top_certificate()? {
            self.stored_height = self.stored_height.max(certificate.statement.height);
            if certificate.clone().verify(&self.context.committee).is_ok() {
                let message = Message::FinalityCertificate(certificate);
                let now = self.get_time();
                self.replica.handle_message(now, self.context.index, message);
            }
        }
        Ok(())
    }

    fn get_time(&self) -> Time {
        get_replica_time(self.handles.started_at, &self.handles.factory.identity.epochs)
    }

    fn handle_input(&mut self, input: Input) {
        let now = self.get_time();
        match input {
            Input::Requests(members, submissions) => {
                for submission in submissions {
                    submission.submit(|request| {
                        match self.context.members.accepts_request_of(&members, &request.request) {
                            true => self.replica.handle_request(now, request),
                            false => Err(SubmitError::NotReady),
                        }
                    });
                }
            }
            Input::ReusedIds(keys) => {
                keys.into_iter().for_each(|key| self.replica.handle_reused_id(key))
            }
            Input::Change(epoch, change) if epoch == self.replica.epoch() => {
                self.replica.handle_change(now, change)
            }
            Input::JobResult { generation, result } if generation == self.generation => {
                self.replica.handle_job_result(now, *result);
            }
            Input::Synced { generation, watermark } if generation == self.generation => {
                match watermark {
                    Watermark::Voting { sequence } => self.replica.handle_synced(now, sequence),
                    Watermark::History(height) => self.replica.handle_finalized_synced(now, height),
                }
            }
            Input::Change(..) | Input::JobResult { .. } | Input::Synced { .. } => {}
            Input::Proof(proof) => self.replica.handle_proof(now, *proof),
            Input::HistoryServed { to, byte_count } => {
                self.replica.handle_history_served(now, to, byte_count)
            }
            Input::Rebuild => self.needs_rebuild = true,
            Input::Offender(peer) => self.replica.handle_malformed(now, peer),
        }
    }

    /// Returns whether `event` is part of a broadcast.
    fn handle_network_event(&mut self, event: Event) -> bool {
        let now = self.get_time();
        match event {
            _ if !self.chain.admit_event(self.handles, &event) => {}
            Event::Link { peer, is_connected } => self.replica.handle_link(now, peer, is_connected),
            Event::Frame { from, frame } => match borsh::from_slice::<(Epoch, Message)>(&frame) {
                Ok((epoch, message)) => {
                    let metrics = &self.handles.metrics;
                    metrics.record_messages("received", message.get_name(), 1, frame.len());
                    let is_broadcast = matches!(message, Message::Broadcast(_));
                    let latest_epoch = self.chain.latest_epoch();
                    if epoch > latest_epoch {
                        self.handles.membership.suggest_peer(from);
                    }
                    if let Some(message) =
                        self.replica.admit_message(now, from, epoch, message, latest_epoch)
                    {
                        self.replica.handle_message(now, from, message);
                    }
                    return is_broadcast;
                }
                Err(error) => {
                    tracing::debug!(%from, %error, "peer sent a malformed message");
                    self.replica.handle_malformed(now, from);
                }
            },
        }
        false
    }

    fn route_outputs(&mut self) -> Result<(), NodeError> {
        let mut records = self.workers.writer.start_group(self.generation);
        while let Some(output) = self.replica.poll_output() {
            self.publish_ordered_height();
            let (handles, generation, epoch) =
                (self.handles, self.generation, self.replica.epoch());
            match output {
                Output::Send { to, message } => _ = send_message(handles, epoch, &to, &message),
                Output::Store { sequence, record } => {
                    self.stage_timer.handle_record(&record);
                    records.push(sequence, record);
                }
                Output::Job(job) => {
                    let (handles, context) = (handles.clone(), self.context.clone());
                    let Workers { long_jobs, short_jobs, .. } = self.workers;
                    let workers = if job.is_long() { long_jobs } else { short_jobs };
                    let run_job = move || {
                        let (name, start) = (job.get_name(), Instant::now());
                        let result = Box::new(job.run_with_ids(
                            &context,
                            |request| handles.saved_ids.is_reused(request.key),
                            |request| handles.saved_ids.may_be_reused(request),
                        ));
                        handles.metrics.record_job(name, start.elapsed());
                        if let Some(tree) = result.get_receipt_tree() {
                            handles.receipts.insert_proved_tree(tree.clone());
                        }
                        handles.driver.send(Input::JobResult { generation, result });
                    };
                    workers.send(Box::new(run_job)).ok();
                }
                Output::Prove(task) => self.workers.prover.send(ProverCommand::Prove(task)),
                Output::ExecuteAhead(batch) => {
                    self.stage_timer.handle_proposed(batch.height);
                    self.workers.prover.send(ProverCommand::ExecuteAhead(batch));
                }
                Output::WarmUpProver => self.workers.prover.send(ProverCommand::WarmUp),
                Output::CancelProof(id) => self.workers.prover.send(ProverCommand::Cancel(id)),
                Output::Finalized(batch) => self.publish_finalized(batch)?,
                Output::ServeHistory { to, height } => {
                    self.spawn_disk_task(move |handles| {
                        serve_history(handles, epoch, to, height);
                        Ok(())
                    });
                }
                Output::Complaint(reason) => handles.metrics.record_complaint(reason),
                Output::NeedStateSync => self.workers.state_sync.request_sync(),
                Output::Evidence(evidence) => {
                    self.spawn_disk_task(move |handles| store_evidence(handles, epoch, &evidence));
                }
                Output::Mute { peer, duration_ms } => {
                    handles.network.mute_peer(peer, Duration::from_millis(duration_ms));
                }
                Output::Halt(reason) => return Err(NodeError::Halted(reason)),
            }
        }
        Ok(())
    }

    fn publish_finalized(&mut self, batch: Arc<FinalizedBatch>) -> Result<(), NodeError> {
        let Handles { metrics, finalized_head, finalized_events, membership, .. } = &**self.handles;
        if let Some(seal) = batch.get_certified_seal() {
            membership
                .append_seals(&[seal])
                .map_err(|error| NodeError::Halted(error.to_string()))?;
        }
        let (height, timestamp_ms) = (batch.header().height, batch.header().timestamp_ms);
        tracing::debug!(%height, operations = batch.outcomes.len(), "finalized");
        metrics.finalized_batches.inc();
        metrics.finalized_operations.inc_by(batch.outcomes.len() as u64);
        let ordered_at = self.stage_timer.handle_finalized(height, metrics);
        finalized_head.send_replace(FinalizedHead { height, timestamp_ms });
        finalized_events.send(FinalizedEvent::Batch { batch: batch.clone(), ordered_at }).ok();
        self.workers.prover.send(ProverCommand::Finalized(batch));
        Ok(())
    }

    /// A gateway takes a key as unpaid once it has read the ordered heights of a quorum. So the status
    /// must show a height before this validator's finality vote for it leaves.
    fn publish_ordered_height(&mut self) {
        let height = self.replica.get_progress().ordered_height;
        if height > self.published_ordered_height {
            self.handles.replica_view.write().status.ordered_height = height;
            self.published_ordered_height = height;
        }
    }

    fn publish_status(&mut self) {
        let mut status = self.replica.get_status();
        status.is_ready &= status.finalized_height >= self.stored_height;
        self.handles.driver.publish_peers(self.replica.peers());
        let (prover, is_on_standby) = (&self.workers.prover, self.replica.is_on_standby());
        if !is_on_standby {
            prover.cancel_warm_up();
        }
        let is_warming_up = is_on_standby && !prover.is_warm() && self.replica.is_in_prover_pool();
        let mut view = self.handles.replica_view.write();
        self.published_ordered_height = status.ordered_height;
        view.ready_epoch = status.is_ready.then(|| self.replica.epoch()).or(view.ready_epoch);
        view.update(status);
        view.is_warming_up = is_warming_up;
    }

    fn spawn_disk_task(
        &self,
        task: impl FnOnce(&Handles) -> Result<(), NodeError> + Send + 'static,
    ) {
        let (handles, pool) = (self.handles.clone(), &self.workers.disk_pool);
        let task = pool.spawn_task(move || task(&handles));
        self.handles.supervisor.spawn_task("disk task", pool.get_runtime(), async move {
            task.await.unwrap_or(Err(NodeError::Panic("disk task")))
        });
    }
}

#[cfg(not(feature = "adversary"))]
type Participant = Replica;

#[cfg(not(feature = "adversary"))]
fn wrap_replica(replica: Replica, _: &Context) -> Participant {
    replica
}

/// Returns the size of the frame.
fn send_message(
    handles: &Handles,
    epoch: Epoch,
    to: &[ValidatorIndex],
    message: &Message,
) -> usize {
    let frame = encode(&(epoch, message));
    let byte_count = frame.len();
    handles.metrics.record_messages("sent", message.get_name(), to.len(), byte_count);
    let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Priority };
    handles.network.send(to, lane, frame.into());
    byte_count
}

/// A failed read does not stop the node, or a peer could keep it in a restart loop.
fn serve_history(handles: &Handles, epoch: Epoch, to: ValidatorIndex, height: Height) {
    let storage = &handles.storage;
    let read_entry = || match storage.read_proof(height)? {
        Some(proof) => Ok(Some((storage.read_batch(height)?, proof))),
        None => Ok(None),
    };
    let entry = read_entry().unwrap_or_else(|error: StorageError| {
        tracing::warn!(%height, %to, %error, "cannot serve a height to a peer");
        None
    });
    let message = Message::History(HistoryResponse { height, entry });
    let byte_count = send_message(handles, epoch, &[to], &message);
    handles.driver.send(Input::HistoryServed { to, byte_count });
}

fn store_evidence(handles: &Handles, epoch: Epoch, evidence: &Evidence) -> Result<(), NodeError> {
    let offender = evidence.get_offender();
    tracing::warn!(%offender, "recorded evidence of misbehaviour");
    handles.metrics.evidence.inc();
    let seals = handles.factory.identity.epochs.get_chain_to(epoch);
    Ok(handles.storage.write_evidence(offender, &encode(&(evidence, seals)))?)
}
