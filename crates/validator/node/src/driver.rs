//! The replica thread: feeds inputs to the replica and routes its outputs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rayon::ThreadPool;
use silverbrook_network::{Event, Inbox, Lane, Network};
use silverbrook_replica::{Context, Evidence, HistoryResponse, Message, Output, Replica, Time};
use silverbrook_storage::{Storage, StorageError};
use silverbrook_types::{FinalizedBatch, Height, Record, ValidatorIndex, encode};
use tokio::sync::{broadcast, watch};

#[cfg(feature = "adversary")]
use crate::adversary::{self, Kind, Participant, wrap_replica};
use crate::aggregation::AggregationHandle;
use crate::clock::get_time;
use crate::driver_handle::{DriverChannels, DriverHandle, Input, Watermark};
use crate::finalized::{FinalizedEvent, FinalizedHead, get_finalized_head};
use crate::metrics::Metrics;
use crate::proving::{ProverCommand, ProverHandle};
use crate::receipts::Receipts;
use crate::stage_timer::StageTimer;
use crate::state_sync::StateSyncHandle;
use crate::status::ReplicaView;
use crate::storage_writer::StorageWriter;
use crate::supervisor::Supervisor;
use crate::{NodeConfig, NodeError};

/// Timers run after at most this many peer messages.
const MAX_BURST_EVENTS: usize = 256;
/// While shards arrive, the thread sleeps until there can be enough of them. Another large message
/// from a peer other than the leader then waits at most this long.
const SHARD_TIMEOUT: Duration = Duration::from_millis(5);
/// The published status is at most this old.
const STATUS_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub network: Network,
    pub driver: DriverHandle,
    pub receipts: Arc<Receipts>,
    pub replica_view: Arc<RwLock<ReplicaView>>,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub aggregation: Arc<AggregationHandle>,
    pub started_at: Instant,
}

/// Where the replica's outputs go.
pub(crate) struct Workers {
    pub writer: StorageWriter,
    pub jobs: ThreadPool,
    pub prover: ProverHandle,
    pub state_sync: StateSyncHandle,
    /// Its blocking pool runs the rare disk accesses.
    pub runtime: tokio::runtime::Handle,
}

pub(crate) struct Driver {
    handles: Arc<Handles>,
    context: Context,
    workers: Workers,
    replica: Participant,
    /// Counts rebuilds, so that a result for an earlier replica is dropped.
    generation: u64,
    stage_timer: StageTimer,
}

impl Driver {
    pub fn new(
        handles: Arc<Handles>,
        context: Context,
        workers: Workers,
        replica: Replica,
    ) -> Self {
        let stage_timer = StageTimer::default();
        let replica = wrap_replica(replica, &context);
        Self { handles, context, workers, replica, generation: 0, stage_timer }
    }

    pub fn run(mut self, channels: &DriverChannels, mut inbox: Inbox) -> Result<(), NodeError> {
        let DriverChannels { inputs, wakeups, waker } = channels;
        let handles = self.handles.clone();
        let mut next_status = Instant::now();
        while !handles.supervisor.is_stopping() {
            for input in inputs.try_iter().take(inputs.len()) {
                self.handle_input(input)?;
            }
            self.route_outputs()?;
            #[cfg(feature = "adversary")]
            let is_reading = !adversary::is_active(Kind::StopReading, self.context.index);
            #[cfg(not(feature = "adversary"))]
            let is_reading = true;
            let (mut event_count, mut has_broadcast) = (0, false);
            while event_count < MAX_BURST_EVENTS
                && is_reading
                && let Some(event) = inbox.poll_receive(waker)
            {
                has_broadcast |= self.handle_network_event(event);
                self.route_outputs()?;
                event_count += 1;
            }
            if handles.driver.take_heartbeat_request() {
                let now = self.get_time();
                self.replica.handle_heartbeat_request(now);
            }
            self.replica.set_min_batch_interval_ms(handles.aggregation.get_min_batch_interval_ms());
            self.replica.set_prover_warm(self.workers.prover.is_warm());
            self.replica.handle_tick(self.get_time());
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
            if event_count < MAX_BURST_EVENTS {
                crossbeam_channel::select! {
                    recv(wakeups) -> _ => {}
                    recv(handles.supervisor.get_stop_receiver()) -> _ => {}
                    default(timeout) => {}
                }
            }
        }
        Ok(())
    }

    fn get_time(&self) -> Time {
        get_time(self.handles.started_at)
    }

    fn handle_input(&mut self, input: Input) -> Result<(), NodeError> {
        let now = self.get_time();
        match input {
            Input::Requests(submissions) => {
                for submission in submissions {
                    submission.submit(|request| self.replica.handle_request(now, request));
                }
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
            Input::JobResult { .. } | Input::Synced { .. } => {}
            Input::Proof(proof) => self.replica.handle_proof(now, *proof),
            Input::Rebuild => self.rebuild_replica()?,
            Input::Offender(peer) => self.replica.handle_malformed(now, peer),
        }
        Ok(())
    }

    /// Returns whether `event` is part of a broadcast.
    fn handle_network_event(&mut self, event: Event) -> bool {
        let now = self.get_time();
        match event {
            Event::Link { peer, is_connected } => self.replica.handle_link(now, peer, is_connected),
            Event::Frame { from, frame } => match borsh::from_slice::<Message>(&frame) {
                Ok(message) => {
                    let metrics = &self.handles.metrics;
                    metrics.record_messages("received", message.get_name(), 1, frame.len());
                    let is_broadcast = matches!(message, Message::Broadcast(_));
                    self.replica.handle_message(now, from, message);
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

    /// Replaces the replica with one built from storage, as a restart would.
    fn rebuild_replica(&mut self) -> Result<(), NodeError> {
        self.route_outputs()?;
        let handles = &self.handles;
        handles.replica_view.write().ready_height = None;
        self.workers.writer.flush(&handles.supervisor);
        if handles.supervisor.is_stopping() {
            return Ok(());
        }
        let recovered = handles.storage.recover()?.state;
        let head = get_finalized_head(&recovered);
        let (config, now) = (handles.config.replica.clone(), self.get_time());
        let replica = Replica::new(self.context.clone(), config, recovered, rand::random(), now)?;
        self.replica = wrap_replica(replica, &self.context);
        self.generation += 1;
        for peer in handles.network.list_connected_peers() {
            self.replica.handle_link(now, peer, true);
        }
        handles.finalized_head.send_replace(head);
        handles.finalized_events.send(FinalizedEvent::Synced).ok();
        tracing::info!(height = %head.height, "rebuilt the replica from storage");
        Ok(())
    }

    fn route_outputs(&mut self) -> Result<(), NodeError> {
        while let Some(output) = self.replica.poll_output() {
            let (handles, generation) = (&self.handles, self.generation);
            match output {
                Output::Send { to, message } => send_message(handles, &to, &message),
                Output::Store { sequence, record } => self.store_record(sequence, record),
                Output::Job(job) => {
                    let (handles, context) = (handles.clone(), self.context.clone());
                    self.workers.jobs.spawn_fifo(move || {
                        let (name, start) = (job.get_name(), Instant::now());
                        let result = Box::new(job.run(&context));
                        handles.metrics.record_job(name, start.elapsed());
                        if let Some(tree) = result.get_receipt_tree() {
                            handles.receipts.insert_proved_tree(tree.clone());
                        }
                        handles.driver.send(Input::JobResult { generation, result });
                    });
                }
                Output::Prove(task) => self.workers.prover.send(ProverCommand::Prove(task)),
                Output::ExecuteAhead(batch) => {
                    self.stage_timer.handle_proposed(batch.height);
                    self.workers.prover.send(ProverCommand::ExecuteAhead(batch));
                }
                Output::WarmUpProver => self.workers.prover.send(ProverCommand::WarmUp),
                Output::CancelProof(id) => self.workers.prover.send(ProverCommand::Cancel(id)),
                Output::Finalized(batch) => self.publish_finalized(batch),
                Output::ServeHistory { to, height } => {
                    self.spawn_disk_task(move |handles| {
                        serve_history(handles, to, height);
                        Ok(())
                    });
                }
                Output::Complaint(reason) => handles.metrics.record_complaint(reason),
                Output::NeedStateSync => self.workers.state_sync.request_sync(),
                Output::Evidence(evidence) => {
                    self.spawn_disk_task(move |handles| store_evidence(handles, &evidence));
                }
                Output::Mute { peer, duration_ms } => {
                    handles.network.mute_peer(peer, Duration::from_millis(duration_ms));
                }
                Output::Halt(reason) => return Err(NodeError::Halted(reason)),
            }
        }
        Ok(())
    }

    fn store_record(&mut self, sequence: u64, record: Record) {
        self.stage_timer.handle_record(&record, &self.handles.metrics);
        self.workers.writer.write(self.generation, sequence, record);
    }

    fn publish_finalized(&mut self, batch: Arc<FinalizedBatch>) {
        let Handles { metrics, finalized_head, finalized_events, .. } = &*self.handles;
        let (height, timestamp_ms) = (batch.header().height, batch.header().timestamp_ms);
        tracing::debug!(%height, operations = batch.outcomes.len(), "finalized");
        metrics.finalized_batches.inc();
        metrics.finalized_operations.inc_by(batch.outcomes.len() as u64);
        let ordered_at = self.stage_timer.handle_finalized(height, metrics);
        finalized_head.send_replace(FinalizedHead { height, timestamp_ms });
        finalized_events.send(FinalizedEvent::Batch { batch: batch.clone(), ordered_at }).ok();
        self.workers.prover.send(ProverCommand::Finalized(batch));
    }

    fn publish_status(&mut self) {
        let status = self.replica.get_status();
        self.handles.driver.publish_peers(self.replica.peers());
        self.stage_timer.handle_committed(status.committed_height, &self.handles.metrics);
        let is_warming_up = !self.workers.prover.is_warm() && self.replica.is_in_prover_pool();
        let mut view = self.handles.replica_view.write();
        view.update(status);
        view.is_warming_up = is_warming_up;
    }

    fn spawn_disk_task(
        &self,
        task: impl FnOnce(&Handles) -> Result<(), NodeError> + Send + 'static,
    ) {
        let (handles, runtime) = (self.handles.clone(), &self.workers.runtime);
        let task = runtime.spawn_blocking(move || task(&handles));
        self.handles.supervisor.spawn_task("disk task", runtime, async move {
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

fn send_message(handles: &Handles, to: &[ValidatorIndex], message: &Message) {
    let frame = encode(message);
    handles.metrics.record_messages("sent", message.get_name(), to.len(), frame.len());
    let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Priority };
    handles.network.send(to, lane, frame.into());
}

/// A failed read does not stop the node, or a peer could keep it in a restart loop.
fn serve_history(handles: &Handles, to: ValidatorIndex, height: Height) {
    let storage = &handles.storage;
    let read_entry = || match storage.read_proof(height)? {
        Some(proof) => Ok(Some((storage.read_batch(height)?, proof))),
        None => Ok(None),
    };
    let entry = read_entry().unwrap_or_else(|error: StorageError| {
        tracing::warn!(%height, %to, %error, "cannot serve a height to a peer");
        None
    });
    send_message(handles, &[to], &Message::History(HistoryResponse { height, entry }));
}

fn store_evidence(handles: &Handles, evidence: &Evidence) -> Result<(), NodeError> {
    let offender = evidence.get_offender();
    tracing::warn!(%offender, "recorded evidence of misbehaviour");
    handles.metrics.evidence.inc();
    Ok(handles.storage.write_evidence(offender, &encode(evidence))?)
}
