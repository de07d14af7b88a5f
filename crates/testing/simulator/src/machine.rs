//! One simulated machine: a disk that survives crashes, and a process that does not.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use silverbrook_adversary::{Attack, Participant};
use silverbrook_replica::{Context, JobResult};
use silverbrook_types::{
    ApprovedChange, BatchProof, Epoch, FinalityCertificate, Height, LedgerClock, Record,
    SignedRequest, Time, ValidatorIndex,
};

use crate::aggregation::Aggregator;
use crate::checkers::LagChecker;
use crate::cpu::{Cpu, Thread};
use crate::disk::Disk;
use crate::epochs::HandoverCrash;
use crate::mocks::CpuMeter;
use crate::prover::Prover;
use crate::transport::{FairInbox, LinkQueue};

/// The Unix time at which every run starts.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

pub struct Machine {
    pub context: Context,
    pub core_count: u16,
    pub meter: Arc<CpuMeter>,
    /// False for an adversary or a twin, whose outputs the checkers do not judge.
    pub is_honest: bool,
    pub attack: Option<Attack>,
    pub disk: Disk,
    pub backup: Option<Disk>,
    pub clock_offset_ms: i64,
    pub clock: LedgerClock,
    /// The epochs that a restart has ended, each with its last certificate. A peer supplies them if
    /// the disk is lost.
    pub restarts: BTreeMap<Epoch, FinalityCertificate>,
    /// Counts starts, so that events for an earlier process are dropped.
    pub incarnation: u64,
    /// In the measured period.
    pub received_bytes: u64,
    pub process: Option<Process>,
    /// The process has ended because its validator was removed, and starts again once it is admitted.
    pub awaits_admission: bool,
    pub handover_crash: Option<HandoverCrash>,
    /// For each machine, the id of the open link to it.
    pub links: Vec<Option<u64>>,
}

pub struct Process {
    pub replica: Participant,
    pub aggregator: Aggregator,
    pub lag_checker: LagChecker,
    pub start_ms: u64,
    pub cpu: Cpu,
    pub egress: LinkQueue,
    pub ingress: LinkQueue,
    pub frames: FairInbox,
    pub inputs: VecDeque<Input>,
    /// At the replica's last tick.
    pub leader: ValidatorIndex,
    pub paused_until_ms: u64,
    /// When the first message of an epoch after that of `replica` arrived.
    pub later_epoch_seen_ms: Option<u64>,
    /// The latest epoch of any message.
    pub latest_epoch: Epoch,
    /// The time of the earliest scheduled `Event::Wake`.
    pub wake_ms: u64,
    /// The ordering lane and the history lane of storage, which sync independently.
    pub lanes: [WriteLane; 2],
    pub prover: Prover,
    pub mute_periods_ms: BTreeMap<ValidatorIndex, std::ops::Range<u64>>,
    /// The last height that the replica output as finalized.
    pub height: Height,
    /// Requests that the replica accepted and has not finalized, with the time of acceptance.
    pub accepted: Vec<(usize, u64)>,
    /// Requests whose clients wait here for the receipt only.
    pub receipt_reads: Vec<usize>,
}

#[derive(Default)]
pub struct WriteLane {
    pub unsynced: VecDeque<(u64, Record)>,
    pub is_syncing: bool,
}

pub enum Input {
    Link {
        peer: ValidatorIndex,
        is_connected: bool,
    },
    Request(Rc<SignedRequest>),
    Change(Arc<ApprovedChange>),
    /// With the epoch of the replica that started it.
    Job(Epoch, Box<JobResult>),
    Proof(Box<BatchProof>),
    Synced(u64),
    FinalizedSynced(Height),
    HistoryServed {
        to: ValidatorIndex,
        byte_count: usize,
    },
    /// Another service has received invalid data from this peer.
    Offender(ValidatorIndex),
}

impl Machine {
    /// Monotonic time restarts with the process.
    pub fn get_time(&self, now_ms: u64) -> Time {
        let start_ms = self.process.as_ref().map_or(now_ms, |process| process.start_ms);
        let unix_ms = (START_UNIX_MS + now_ms).saturating_add_signed(self.clock_offset_ms);
        Time { monotonic_ms: now_ms - start_ms, unix_ms: self.clock.to_timestamp_ms(unix_ms) }
    }

    /// Panics if the machine is stopped.
    pub fn process_mut(&mut self) -> &mut Process {
        self.process.as_mut().expect("the machine is running")
    }

    /// Whether the process runs and is not paused.
    pub fn is_responsive(&self, now_ms: u64) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_until_ms <= now_ms)
    }
}

impl Process {
    pub fn new(
        machine: &Machine,
        replica: Participant,
        aggregator: Aggregator,
        now_ms: u64,
    ) -> Self {
        let machine_count = machine.links.len();
        Self {
            leader: replica.get_leader(),
            replica,
            aggregator,
            lag_checker: LagChecker::default(),
            start_ms: now_ms,
            cpu: Cpu::new(machine.core_count),
            egress: LinkQueue::new(machine_count),
            ingress: LinkQueue::new(machine_count),
            frames: FairInbox::new(machine_count),
            inputs: VecDeque::new(),
            paused_until_ms: 0,
            later_epoch_seen_ms: None,
            latest_epoch: Epoch(0),
            wake_ms: u64::MAX,
            lanes: Default::default(),
            prover: Prover::default(),
            mute_periods_ms: BTreeMap::new(),
            height: machine.disk.get_height(),
            accepted: Vec::new(),
            receipt_reads: Vec::new(),
        }
    }

    /// The earliest time at which the replica's thread can run.
    pub fn get_replica_free_ms(&self) -> u64 {
        self.paused_until_ms.max(self.cpu.get_free_time_us(Thread::Replica) / 1000)
    }
}
