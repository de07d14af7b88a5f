//! The aggregation service: one thread drives the scheduler, verifies and stores, and each proving
//! job gets a low-priority thread pool that ends with it.

mod history;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Wake, Waker};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::{Mutex, RwLock};
use silverbrook_aggregation::{
    BRANCH_LEAF_COUNT, Job, JobOutput, Message, Output, RangeProof, Scheduler, Span,
};
use silverbrook_network::{Event, Inbox, Lane, Network};
use silverbrook_peers::PeerTable;
use silverbrook_replica::{AggregationLoad, Status};
use silverbrook_selector::{CancellationToken, MAX_RANGE_PROOF_BYTES, MAX_STEP_RANGES};
use silverbrook_stark::preemption::{UrgentProof, set_preemptible_until};
use silverbrook_storage::Storage;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{Height, ValidatorIndex, encode};
use tokio::sync::watch;

use self::history::History;
use crate::clock::get_time;
use crate::driver_handle::DriverHandle;
use crate::finalized::FinalizedHead;
use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::status::ReplicaView;
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeConfig, NodeError};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Timers run after at most this many peer messages.
const MAX_BURST_EVENTS: usize = 256;
/// After this long without a job, the proving keys are dropped. They take about 1 GB. It is
/// shorter than the prover's idle timeout, at which freed memory returns to the system.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A job takes over 1 GB and outlives its node. A process that starts several nodes runs one job at
/// a time, and the waiting job of a stopped node fails at its first read.
static JOB_LOCK: Mutex<()> = Mutex::new(());

const _: () = {
    assert!(2 * MAX_RANGE_PROOF_BYTES < MAX_MESSAGE_BYTES, "a response must fit in one frame");
    assert!(BRANCH_LEAF_COUNT <= MAX_STEP_RANGES as u64, "a branch must take one step");
};

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub network: Network,
    pub driver: DriverHandle,
    pub replica_view: Arc<RwLock<ReplicaView>>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
    pub aggregated_height: watch::Sender<Height>,
    pub aggregation: Arc<AggregationHandle>,
    pub started_at: Instant,
}

/// What the service shares with the other threads.
#[derive(Default)]
pub(crate) struct AggregationHandle {
    requested_height: AtomicU64,
    load: Mutex<AggregationLoad>,
    /// Whether an aggregate is stored, which `aggregated_height` does not tell at height 0.
    pub has_aggregate: watch::Sender<bool>,
}

struct Service {
    handles: Arc<Handles>,
    history: Arc<History>,
    scheduler: Scheduler,
    #[cfg(feature = "adversary")]
    colluder: Option<silverbrook_aggregation::adversary::Colluder>,
    peers: watch::Receiver<PeerTable>,
    /// The last value of `aggregated_height` that the scheduler knows.
    known_height: Option<Height>,
    /// The timestamp of the first finalized batch that the aggregate lacks. The scheduler does not know
    /// the age of one that precedes this process, or that this validator has fetched.
    inherited_timestamp_ms: Option<u64>,
    /// When the last job ended, while its proving keys are still cached.
    idle_since: Option<Instant>,
    /// Present while the scheduler yields. It pauses a job as a batch proof does.
    pause: Option<UrgentProof>,
    /// That of the last job.
    cancellation: CancellationToken,
    job_sender: Sender<JobResult>,
    job_results: Receiver<JobResult>,
    waker: Waker,
}

struct JobResult {
    proof: Option<JobOutput>,
    duration: Duration,
}

struct ThreadWaker(Thread);

impl AggregationHandle {
    /// A client waits for an aggregate that covers `height`, which is finalized.
    pub fn request_height(&self, height: Height) {
        self.requested_height.fetch_max(height.0, Ordering::Relaxed);
    }

    pub fn get_load(&self) -> AggregationLoad {
        *self.load.lock()
    }
}

pub(crate) fn run_aggregation(handles: Arc<Handles>, mut inbox: Inbox) -> Result<(), NodeError> {
    while !handles.supervisor.is_stopping() {
        run_scheduler(handles.clone(), &mut inbox)?;
    }
    Ok(())
}

/// Returns when the number of validator indexes changes, because the scheduler's tables depend on it.
fn run_scheduler(handles: Arc<Handles>, inbox: &mut Inbox) -> Result<(), NodeError> {
    let Handles { identity, config, metrics, .. } = &*handles;
    let storage = Arc::new(handles.storage.clone());
    let history = History::new(&storage, identity, config.accounts_file.clone(), metrics.clone());
    let batch_core_ms = identity.circuits.get_latest_circuit().estimate_aggregation_core_ms();
    tracing::info!(batch_core_ms, "estimated the CPU time of aggregating a batch");
    let mut peers = handles.driver.subscribe_peers();
    let table = peers.borrow_and_update().clone();
    let validator_count = table.validator_count();
    let initial_head = *handles.finalized_head.borrow();
    // Peers compare their own counts with the published one, which is that of proving threads.
    let thread_count = match config.threads.get_aggregator_count() {
        0 => 0,
        _ => config.threads.get_prover_count().max(1),
    };
    let scheduler = Scheduler::new(
        get_time(handles.started_at).monotonic_ms,
        table,
        thread_count.try_into().unwrap_or(u16::MAX),
        history.get_position(initial_head.height),
        rand::random(),
    )
    .with_leaf_length(history.leaf_length)
    .with_genesis_units(history.unit_step_counts.clone());
    let (job_sender, job_results) = crossbeam_channel::unbounded();
    let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
    let mut service = Service {
        handles,
        history: Arc::new(history),
        scheduler,
        #[cfg(feature = "adversary")]
        colluder: None,
        peers,
        known_height: None,
        inherited_timestamp_ms: None,
        idle_since: None,
        pause: None,
        cancellation: CancellationToken::default(),
        job_sender,
        job_results,
        waker: waker.clone(),
    };
    while !service.handles.supervisor.is_stopping() {
        if service.peers.has_changed().unwrap_or(false) {
            let table = service.peers.borrow_and_update().clone();
            if table.validator_count() != validator_count {
                break;
            }
            service.scheduler.handle_peers(table);
        }
        service.read_shared_state()?;
        service.handle_job_results();
        let events = std::iter::from_fn(|| inbox.poll_receive(&waker)).take(MAX_BURST_EVENTS);
        let event_count = events.map(|event| service.handle_event(event)).count();
        for output in service.run_tick() {
            service.handle_output(output)?;
        }
        service.publish_state();
        if event_count < MAX_BURST_EVENTS {
            std::thread::park_timeout(TICK_INTERVAL);
        }
    }
    // Nothing receives the result of a running job.
    service.cancellation.cancel();
    Ok(())
}

impl Service {
    fn read_shared_state(&mut self) -> Result<(), NodeError> {
        let Self { handles, history, scheduler, .. } = self;
        let now_ms = get_time(handles.started_at).monotonic_ms;
        let head = handles.finalized_head.borrow().height;
        let Status { certified_height, is_trailing, .. } = handles.replica_view.read().status;
        scheduler.set_trailing(is_trailing);
        let pause = self.pause.take();
        if scheduler.is_yielding(now_ms) {
            self.pause = pause.or_else(|| Some(UrgentProof::start()));
        }
        scheduler.handle_head(
            now_ms,
            history.get_position(head),
            history.get_position(certified_height),
        );
        let stored_height = Some(*handles.aggregated_height.borrow());
        if stored_height > self.known_height {
            self.known_height = stored_height;
            if let Some((height, bytes)) = handles.storage.read_aggregate()? {
                let (span, bytes) = (Span::from_origin(history.get_position(height)), bytes.into());
                scheduler.handle_stored_aggregate(now_ms, RangeProof { span, bytes });
            }
            self.inherited_timestamp_ms = None;
        }
        self.inherited_timestamp_ms =
            self.inherited_timestamp_ms.or_else(|| self.find_inherited_timestamp_ms());
        let requested_height = self.handles.aggregation.requested_height.load(Ordering::Relaxed);
        self.scheduler.handle_flush_request(self.history.get_position(Height(requested_height)));
        Ok(())
    }

    /// `None` if the aggregate covers the finalized head, whose timestamp stands in for an unreadable batch.
    fn find_inherited_timestamp_ms(&self) -> Option<u64> {
        let (height, head) =
            (self.known_height.unwrap_or_default().next(), *self.handles.finalized_head.borrow());
        (height <= head.height).then(|| {
            let batch = self.handles.storage.read_batch(height);
            batch.map_or(head.timestamp_ms, |batch| batch.header().timestamp_ms)
        })
    }

    /// The scheduler's lag starts with this process, because downtime shows no shortage of capacity.
    fn get_lag_ms(&self) -> u64 {
        let (now, clock) =
            (get_time(self.handles.started_at), self.handles.identity.epochs.get_clock());
        let inherited_ms = self
            .inherited_timestamp_ms
            .map_or(0, |timestamp_ms| now.unix_ms.saturating_sub(clock.to_unix_ms(timestamp_ms)));
        self.scheduler.get_lag_ms(now.monotonic_ms).max(inherited_ms)
    }

    fn publish_state(&self) {
        let Handles { aggregation, identity, metrics, .. } = &*self.handles;
        if self.history.get_height(self.scheduler.get_aggregate_end()).is_some() {
            aggregation.has_aggregate.send_if_modified(|value| !std::mem::replace(value, true));
        }
        let load = AggregationLoad {
            batch_core_ms: identity.circuits.get_latest_circuit().estimate_aggregation_core_ms(),
            is_behind: self.scheduler.is_behind(),
            min_batch_interval_ms: self.scheduler.get_min_batch_interval_ms(),
        };
        *aggregation.load.lock() = load;
        metrics.aggregation_lag_seconds.set((self.get_lag_ms() / 1000) as i64);
    }

    fn handle_job_results(&mut self) {
        for JobResult { proof, duration } in self.job_results.try_iter() {
            self.handles.metrics.record_stage("aggregation", duration);
            self.scheduler.handle_job_result(
                get_time(self.handles.started_at).monotonic_ms,
                proof,
                &*self.history,
            );
            self.idle_since = Some(Instant::now());
            crate::memory::retain_memory();
        }
        if self.idle_since.take_if(|since| since.elapsed() >= IDLE_TIMEOUT).is_some() {
            silverbrook_selector::clear_proving_keys();
        }
    }

    fn handle_event(&mut self, event: Event) {
        // The peer table reports the links.
        let Event::Frame { from, frame } = event else { return };
        self.handles.metrics.record_messages("received", "aggregation", 1, frame.len());
        let Ok(message) = borsh::from_slice::<Message>(&frame) else {
            return self.report_offender(from, "a malformed aggregation message");
        };
        #[cfg(feature = "adversary")]
        if let Some(colluder) = &mut self.colluder {
            colluder.observe_message(&self.scheduler, from, &message);
        }
        self.scheduler.handle_message(
            get_time(self.handles.started_at).monotonic_ms,
            from,
            message,
            &*self.history,
        );
    }

    fn run_tick(&mut self) -> Vec<Output> {
        let now = get_time(self.handles.started_at);
        #[cfg(feature = "adversary")]
        {
            let create_colluder = || crate::adversary::create_colluder(&self.handles.identity);
            self.colluder = self.colluder.take().or_else(create_colluder);
            if let Some(colluder) = &mut self.colluder {
                return colluder.run_tick(now, &mut self.scheduler);
            }
        }
        self.scheduler.run_tick(now.monotonic_ms)
    }

    fn handle_output(&mut self, output: Output) -> Result<(), NodeError> {
        let Handles { metrics, network, .. } = &*self.handles;
        match output {
            Output::Send { to, message } => {
                let frame = encode(&message);
                metrics.record_messages("sent", "aggregation", to.len(), frame.len());
                network.send(&to, Lane::Aggregation, frame.into());
            }
            Output::Prove(job) => self.start_job(job)?,
            Output::Cancel => self.cancellation.cancel(),
            Output::Store(aggregate) => self.store_aggregate(&aggregate)?,
            Output::ReportOffender(peer) => self.report_offender(peer, "an invalid range proof"),
        }
        Ok(())
    }

    fn report_offender(&self, peer: ValidatorIndex, offence: &str) {
        if !self.scheduler.peers().is_banned(peer) {
            tracing::warn!(%peer, "a validator sent {offence}");
            self.handles.driver.report_offender(peer);
        }
    }

    fn start_job(&mut self, job: Job) -> Result<(), NodeError> {
        let Handles { supervisor, config, .. } = &*self.handles;
        let priority = if job.is_urgent { Priority::Proving } else { Priority::Aggregating };
        let pool =
            supervisor.build_pool("aggregator", priority, config.threads.get_aggregator_count())?;
        if !job.is_urgent {
            let deadline = Instant::now() + Duration::from_millis(job.max_pause_ms);
            pool.spawn_broadcast(move |_| set_preemptible_until(deadline));
        }
        let (history, job_sender) = (self.history.clone(), self.job_sender.clone());
        self.cancellation = CancellationToken::default();
        let (waker, cancellation) = (self.waker.clone(), self.cancellation.clone());
        // Dropping a pool ends its threads once its jobs have finished.
        pool.spawn(move || {
            let _guard = JOB_LOCK.lock();
            crate::memory::retain_memory();
            let (start, span, range_count) = (Instant::now(), job.span, job.ranges.len());
            let proof = cancellation.run_cancellable(|| history.prove_job(&job));
            let duration = start.elapsed();
            match &proof {
                Ok(_) => {
                    tracing::debug!(?span, range_count, ?duration, "finished an aggregation job");
                }
                Err(_) if cancellation.is_cancelled() => {
                    tracing::info!(?span, ?duration, "cancelled an obsolete aggregation job");
                }
                Err(error) => tracing::warn!(?span, %error, "an aggregation job failed"),
            }
            // The receiver is gone only if the node has stopped.
            job_sender.send(JobResult { proof: proof.ok(), duration }).ok();
            waker.wake();
        });
        Ok(())
    }

    fn store_aggregate(&mut self, aggregate: &RangeProof) -> Result<(), NodeError> {
        // A part of the genesis proof is of no use to an auditor, and peers can supply it again.
        let Some(height) = self.history.get_height(aggregate.span.end) else { return Ok(()) };
        self.handles.storage.write_aggregate(height, &aggregate.bytes)?;
        self.handles.aggregated_height.send_modify(|stored| *stored = height.max(*stored));
        self.known_height = self.known_height.max(Some(height));
        self.inherited_timestamp_ms = self.find_inherited_timestamp_ms();
        tracing::debug!(%height, "stored an aggregate proof");
        Ok(())
    }
}

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
