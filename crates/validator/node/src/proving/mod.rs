//! The proving service. It holds no state and no threads but its own until it gets a task.
//!
//! Each running proof has a thread pool to itself. In a shared pool, a thread that waits inside an
//! older proof would steal the whole of a newer one, and finality is in order.

mod speculation;
mod warm_up;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use rayon::ThreadPool;
use silverbrook_executor::Witness;
use silverbrook_replica::ProveTask;
use silverbrook_storage::Storage;
use silverbrook_types::{BatchId, BatchProof, ChainBatch, Digest, FinalizedBatch, Height};
use tokio::sync::watch;

use self::speculation::Speculation;
use self::warm_up::WarmUp;
use crate::driver_handle::{DriverHandle, Input};
use crate::finalized::FinalizedHead;
use crate::identity::Identity;
use crate::memory::{ExcessPurger, release_idle_memory, retain_memory};
use crate::memory_limit::{MemoryLimit, get_purge_thresholds};
use crate::metrics::Metrics;
use crate::read_store::ReadStore;
use crate::stage_timer::trace_stage;
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeConfig, NodeError};

/// After this long outside the prover pool and without a task, the state copy and the proving threads are dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const COMMAND_CAPACITY: usize = 512;
/// The rest of the capacity is reserved for tasks. Storage makes up for any other lost command.
const MAX_QUEUED_UPDATES: usize = 256;
/// Between two attempts to copy the state.
const COPY_RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub driver: DriverHandle,
    pub read_store: Arc<ReadStore>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
}

pub(crate) enum ProverCommand {
    Prove(ProveTask),
    Cancel(BatchId),
    /// This validator is in the prover pool, so its first proof should not start cold.
    WarmUp,
    /// A new batch. Executing it now takes that work out of the latency of a later task.
    ExecuteAhead(Arc<ChainBatch>),
    Finalized(Arc<FinalizedBatch>),
}

pub(crate) struct ProverHandle {
    commands: Sender<ProverCommand>,
    warm_up: WarmUp,
}

struct Scheduler {
    handles: Arc<Handles>,
    state_copy: Option<StateCopy>,
    next_copy_at: Instant,
    /// The replica's unfinalized batches.
    chain: BTreeMap<Height, Arc<ChainBatch>>,
    /// Tasks that are not yet executed. They wait here while there is no state copy.
    tasks: BTreeMap<(Height, BatchId), ProveTask>,
    /// Executed batches that wait for a pool, oldest height first.
    queue: BTreeMap<(Height, BatchId), QueuedProof>,
    idle_pools: Vec<Arc<ThreadPool>>,
    running_count: usize,
    /// Returns the pool of a finished proof.
    finished: Sender<Arc<ThreadPool>>,
    last_task_at: Instant,
    warm_up: WarmUp,
}

struct StateCopy {
    speculation: Speculation,
    /// Hashes the tree, at a higher priority than running proofs.
    pool: ThreadPool,
}

struct QueuedProof {
    batch_digest: Digest,
    witness: Arc<Witness>,
    queued_at: Instant,
}

impl ProverHandle {
    pub fn start(handles: &Arc<Handles>) -> Result<Self, NodeError> {
        let (sender, commands) = crossbeam_channel::bounded(COMMAND_CAPACITY);
        let (finished, returned_pools) = crossbeam_channel::unbounded();
        let warm_up = WarmUp::default();
        let scheduler = Scheduler {
            handles: handles.clone(),
            state_copy: None,
            next_copy_at: Instant::now(),
            chain: BTreeMap::new(),
            tasks: BTreeMap::new(),
            queue: BTreeMap::new(),
            idle_pools: Vec::new(),
            running_count: 0,
            finished,
            last_task_at: Instant::now(),
            warm_up: warm_up.clone(),
        };
        let run = move || scheduler.run(&commands, &returned_pools);
        handles.supervisor.spawn_thread("executor", Priority::Serving, run)?;
        Ok(Self { commands: sender, warm_up })
    }

    /// Whether a proof would find its working memory mapped.
    pub fn is_warm(&self) -> bool {
        self.warm_up.is_finished()
    }

    /// Ends a running warm-up, and the execution of batches that began with it.
    pub fn cancel_warm_up(&self) {
        self.warm_up.cancel();
    }

    /// Drops `command` if the service is far behind. A backup prover then takes over.
    pub fn send(&self, command: ProverCommand) {
        let queued_count = self.commands.len();
        let is_task = matches!(command, ProverCommand::Prove(_) | ProverCommand::Cancel(_));
        if (!is_task && queued_count >= MAX_QUEUED_UPDATES)
            || self.commands.try_send(command).is_err_and(|error| error.is_full())
        {
            tracing::warn!(queued_count, is_task, "the prover's queue is full");
        }
    }
}

impl Scheduler {
    fn run(
        mut self,
        commands: &Receiver<ProverCommand>,
        returned_pools: &Receiver<Arc<ThreadPool>>,
    ) -> Result<(), NodeError> {
        let supervisor = self.handles.supervisor.clone();
        let account_count =
            self.handles.read_store.read().map_or(0, |current| current.state.account_count());
        let mut purger =
            ExcessPurger::new(get_purge_thresholds(MemoryLimit::read(), account_count));
        let mut has_more_work = false;
        loop {
            let timeout = match (has_more_work, self.tasks.is_empty()) {
                (true, _) => Duration::ZERO,
                (false, false) => COPY_RETRY_INTERVAL,
                (false, true) => IDLE_TIMEOUT,
            };
            select_biased! {
                recv(supervisor.get_stop_receiver()) -> _ => return Ok(()),
                recv(returned_pools) -> pool => {
                    self.idle_pools.extend(pool);
                    self.running_count -= 1;
                }
                recv(commands) -> command => match command {
                    Ok(command) => self.handle_command(command)?,
                    Err(_) => return Ok(()),
                },
                default(timeout) => {}
            }
            // A task that is queued behind its own batch is then executed only once.
            for command in commands.try_iter().take(commands.len()) {
                self.handle_command(command)?;
            }
            has_more_work = self.execute_next_task()? || self.execute_next_batch()?;
            self.start_proofs()?;
            if !has_more_work && self.running_count == 0 {
                self.rehash_if_due();
            }
            if self.last_task_at.elapsed() >= IDLE_TIMEOUT || self.warm_up.is_cancelled() {
                self.state_copy = None;
                self.idle_pools.clear();
                self.warm_up.reset();
            }
            release_idle_memory(IDLE_TIMEOUT);
            // A purge would delay a task that is ready.
            if !has_more_work {
                purger.purge_if_due();
            }
        }
    }

    fn handle_command(&mut self, command: ProverCommand) -> Result<(), NodeError> {
        match command {
            ProverCommand::Prove(task) => {
                self.record_activity();
                self.warm_up.finish();
                if let Some(entry) = task.chain.last() {
                    self.tasks.insert((entry.height, entry.id), task);
                }
            }
            ProverCommand::WarmUp => self.start_warm_up()?,
            ProverCommand::Cancel(cancelled) => self.retain_tasks(|(_, id)| *id != cancelled),
            ProverCommand::ExecuteAhead(batch) => {
                self.chain.retain(|height, _| *height < batch.height);
                self.chain.insert(batch.height, batch);
            }
            ProverCommand::Finalized(finalized) => {
                let height = finalized.header().height;
                self.chain.retain(|chain_height, _| *chain_height > height);
                self.retain_tasks(|(task_height, _)| *task_height > height);
                self.state_copy.take_if(|copy| copy.speculation.base_height().next() < height);
                if let Some(StateCopy { speculation, .. }) = &mut self.state_copy
                    && speculation.base_height() < height
                {
                    speculation.advance_base(&finalized)?;
                }
            }
        }
        Ok(())
    }

    fn retain_tasks(&mut self, is_needed: impl Fn(&(Height, BatchId)) -> bool) {
        self.tasks.retain(|key, _| is_needed(key));
        self.queue.retain(|key, _| is_needed(key));
    }

    fn record_activity(&mut self) {
        self.last_task_at = Instant::now();
        retain_memory();
    }

    fn start_warm_up(&mut self) -> Result<(), NodeError> {
        self.record_activity();
        self.ensure_state_copy(Height(0))?;
        if self.idle_pools.is_empty() && !self.warm_up.is_finished() {
            let pool = self.take_pool()?;
            let Identity { circuits, epochs, .. } = &*self.handles.identity;
            self.warm_up.start(
                circuits.get_latest_circuit(),
                epochs.genesis().account_count as usize,
                &pool,
            );
            self.idle_pools.push(pool);
        }
        Ok(())
    }

    fn take_pool(&mut self) -> Result<Arc<ThreadPool>, NodeError> {
        let idle_pool = self.idle_pools.pop();
        idle_pool.map_or_else(|| self.build_pool("prover", Priority::Proving).map(Arc::new), Ok)
    }

    fn build_pool(&self, name: &'static str, priority: Priority) -> Result<ThreadPool, NodeError> {
        let Handles { supervisor, config, .. } = &*self.handles;
        supervisor.build_pool(name, priority, config.threads.get_prover_count())
    }

    /// Queues the proof of the lowest task. Returns whether a task was ready.
    fn execute_next_task(&mut self) -> Result<bool, NodeError> {
        let started_at = Instant::now();
        let Some((_, task)) = self.tasks.first_key_value() else { return Ok(false) };
        self.ensure_state_copy(task.base_height)?;
        let Some(StateCopy { speculation, pool }) = &mut self.state_copy else { return Ok(false) };
        if let Some((key, task)) = self.tasks.pop_first()
            && let Some(entry) = task.chain.last()
            && let Some(witness) = pool.install(|| speculation.compute_witness(&task))?
        {
            let (batch_digest, queued_at) = (entry.batch_digest, Instant::now());
            self.handles.metrics.record_stage("execution", queued_at - started_at);
            self.queue.insert(key, QueuedProof { batch_digest, witness, queued_at });
        }
        Ok(true)
    }

    /// Returns whether the chain had a batch that the state copy lacked.
    fn execute_next_batch(&mut self) -> Result<bool, NodeError> {
        let Some(StateCopy { speculation, pool }) = &mut self.state_copy else { return Ok(false) };
        let Some(batch) = self.chain.get(&speculation.get_next_height()) else { return Ok(false) };
        let execute = || pool.install(|| speculation.execute_ahead(batch));
        self.handles.metrics.measure_stage("execution_ahead", execute).map(|()| true)
    }

    /// Uses the time between two proofs, which would otherwise be lost to the leader's round trip.
    fn rehash_if_due(&mut self) {
        if let Some(StateCopy { speculation, pool }) = &mut self.state_copy
            && speculation.is_rehash_due()
        {
            let rehash = || pool.install(|| speculation.rehash_tree());
            self.handles.metrics.measure_stage("rehash_ahead", rehash);
        }
    }

    /// Leaves a state copy whose base is at least `min_height`, or none.
    fn ensure_state_copy(&mut self, min_height: Height) -> Result<(), NodeError> {
        self.state_copy.take_if(|copy| copy.speculation.base_height() < min_height);
        if self.state_copy.is_some() || Instant::now() < self.next_copy_at {
            return Ok(());
        }
        // Below the finalized head, the next `Finalized` command would not follow the base.
        let finalized_height = self.handles.finalized_head.borrow().height;
        // Priorities add up, so the pool gets that of this thread.
        let pool = self.build_pool("hasher", Priority::Voting)?;
        match pool.install(|| self.copy_state(min_height.max(finalized_height)))? {
            Some(speculation) => self.state_copy = Some(StateCopy { speculation, pool }),
            None => self.next_copy_at = Instant::now() + COPY_RETRY_INTERVAL,
        }
        Ok(())
    }

    /// Copies the read store, at `min_height` or later. `None` while the read store has yet to
    /// load the snapshot of a state sync.
    fn copy_state(&self, min_height: Height) -> Result<Option<Speculation>, NodeError> {
        let Handles { read_store, storage, identity, .. } = &*self.handles;
        let Some(copy) = read_store.read().map(|current| current.clone()) else { return Ok(None) };
        match copy.replay_history(storage, min_height) {
            Ok(copy) => {
                let genesis_root = identity.epochs.genesis_root();
                Ok(Some(Speculation::new(genesis_root, copy.state, copy.certificate.statement)))
            }
            Err(NodeError::Storage(error)) => {
                tracing::warn!(%min_height, %error, "cannot prove before the accounts catch up");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    fn start_proofs(&mut self) -> Result<(), NodeError> {
        let threads = self.handles.config.threads;
        while self.running_count < threads.get_concurrent_proofs()
            && let Some(((_, batch_id), queued)) = self.queue.pop_first()
        {
            let (handles, finished) = (self.handles.clone(), self.finished.clone());
            let pool = self.take_pool()?;
            self.running_count += 1;
            let circuit = handles.identity.circuits.get_circuit(queued.witness.transition.height);
            // The proof does not keep `handles`, and with it the lock on storage, past a stop.
            let handles = Arc::downgrade(&handles);
            pool.clone().spawn(move || {
                let started_at = Instant::now();
                let stark = circuit.prove_batch(&queued.witness);
                if let Some(handles) = handles.upgrade() {
                    handles.metrics.record_stage("proving_queue", started_at - queued.queued_at);
                    handles.metrics.record_stage("proving", started_at.elapsed());
                    let height = queued.witness.transition.height;
                    trace_stage("proof_started", height, started_at);
                    trace_stage("proof_finished", height, Instant::now());
                    submit_proof(&handles, batch_id, &queued, stark);
                }
                finished.send(pool).ok();
            });
        }
        Ok(())
    }
}

fn submit_proof(handles: &Handles, batch_id: BatchId, queued: &QueuedProof, stark: Vec<u8>) {
    handles.metrics.proofs_produced.inc();
    handles.driver.send(Input::Proof(Box::new(BatchProof {
        batch_id,
        batch_digest: queued.batch_digest,
        transition: queued.witness.transition,
        outcomes: queued.witness.outcomes.clone(),
        stark,
    })));
}
