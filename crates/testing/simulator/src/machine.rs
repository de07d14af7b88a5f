//! One simulated machine: a disk that survives crashes, and a process that does not.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use silverbrook_adversary::{Attack, Participant};
use silverbrook_replica::{Context, JobResult, ProveTask};
use silverbrook_types::{BatchProof, Height, Record, Time, ValidatorIndex};

use crate::aggregation::Aggregator;
use crate::checkers::LagChecker;
use crate::disk::Disk;
use crate::stand_ins::CpuMeter;

/// The Unix time at which every run starts.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;
/// Decoding and dispatching a frame costs this, plus a microsecond per `BYTES_PER_US`.
const FRAME_US: u64 = 2;
const BYTES_PER_US: u64 = 500;

pub struct Machine {
    pub context: Context,
    pub meter: Arc<CpuMeter>,
    /// False for an adversary or a twin, whose outputs the checkers do not judge.
    pub is_honest: bool,
    pub attack: Option<Attack>,
    pub disk: Disk,
    pub backup: Option<Disk>,
    pub clock_offset_ms: i64,
    /// Counts starts, so that events for an earlier process are dropped.
    pub incarnation: u64,
    /// In the measured period.
    pub received_bytes: u64,
    pub process: Option<Process>,
    /// For each machine, the id of the open link to it.
    pub links: Vec<Option<u64>>,
}

pub struct Process {
    pub replica: Participant,
    pub aggregator: Aggregator,
    pub lag_checker: LagChecker,
    pub start_ms: u64,
    pub inbox: VecDeque<Input>,
    pub paused_until_ms: u64,
    /// The replica's thread has modelled work until this time.
    pub busy_until_us: u64,
    /// See `ContentionModel::max_descheduled_ms`.
    pub next_descheduled_ms: u64,
    /// The time of the earliest scheduled `Event::Wake`.
    pub wake_ms: u64,
    /// The ordering lane and the history lane of storage, which sync independently.
    pub lanes: [WriteLane; 2],
    pub workers_free_us: [u64; 4],
    pub prove_queue: VecDeque<ProveTask>,
    pub is_proving: bool,
    /// The time from which the prover is warm.
    pub warm_at_ms: Option<u64>,
    /// The time of the last proof or `Output::WarmUpProver`.
    pub last_warm_up_ms: u64,
    pub muted_until_ms: BTreeMap<ValidatorIndex, u64>,
    /// The last height that the replica output as finalized.
    pub height: Height,
    /// Requests that the replica accepted and has not finalized, with the time of acceptance.
    pub accepted: Vec<(usize, u64)>,
}

#[derive(Default)]
pub struct WriteLane {
    pub unsynced: VecDeque<(u64, Record)>,
    pub is_syncing: bool,
}

pub enum Input {
    Frame { from: ValidatorIndex, frame: Rc<[u8]> },
    Link { peer: ValidatorIndex, is_connected: bool },
    Request(usize),
    Job(Box<JobResult>),
    Proof(Box<BatchProof>),
    Synced(u64),
    FinalizedSynced(Height),
}

impl Machine {
    /// Monotonic time restarts with the process.
    pub fn get_time(&self, now_ms: u64) -> Time {
        let start_ms = self.process.as_ref().map_or(now_ms, |process| process.start_ms);
        let unix_ms = (START_UNIX_MS + now_ms).saturating_add_signed(self.clock_offset_ms);
        Time { monotonic_ms: now_ms - start_ms, unix_ms }
    }

    /// Panics if the machine is stopped.
    pub fn process_mut(&mut self) -> &mut Process {
        self.process.as_mut().expect("the machine is running")
    }

    /// Whether the process runs and is not paused.
    pub fn is_responsive(&self, now_ms: u64) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_until_ms <= now_ms)
    }

    /// Passes `input` to the replica. The caller handles `Input::Request`.
    pub fn handle_input(&mut self, now_ms: u64, input: Input, frame_cpu_us: u64) {
        let now = self.get_time(now_ms);
        let Some(Process { replica, .. }) = &mut self.process else { return };
        match input {
            Input::Frame { from, frame } => {
                let host_us = frame_cpu_us / u64::from(self.context.prover_thread_count);
                self.meter.charge(FRAME_US + host_us + frame.len() as u64 / BYTES_PER_US);
                match borsh::from_slice(&frame) {
                    Ok(message) => replica.handle_message(now, from, message),
                    Err(_) => replica.handle_malformed(now, from),
                }
            }
            Input::Link { peer, is_connected } => replica.handle_link(now, peer, is_connected),
            Input::Job(result) => replica.handle_job_result(now, *result),
            Input::Proof(proof) => replica.handle_proof(now, *proof),
            Input::Synced(sequence) => replica.handle_synced(now, sequence),
            Input::FinalizedSynced(height) => replica.handle_finalized_synced(now, height),
            Input::Request(_) => unreachable!("requests go through the clients"),
        }
    }
}

impl Process {
    pub fn new(replica: Participant, aggregator: Aggregator, now_ms: u64, height: Height) -> Self {
        Self {
            replica,
            aggregator,
            lag_checker: LagChecker::default(),
            start_ms: now_ms,
            inbox: VecDeque::new(),
            paused_until_ms: 0,
            busy_until_us: 0,
            next_descheduled_ms: 0,
            wake_ms: u64::MAX,
            lanes: Default::default(),
            workers_free_us: [0; 4],
            prove_queue: VecDeque::new(),
            is_proving: false,
            warm_at_ms: None,
            last_warm_up_ms: 0,
            muted_until_ms: BTreeMap::new(),
            height,
            accepted: Vec::new(),
        }
    }
}
