//! The complete description of one run.

use std::ops::Range;
use std::sync::Arc;

use silverbrook_adversary::{Kind, Parameters};
use silverbrook_replica::{Config, Message};
use silverbrook_types::ValidatorIndex;

use crate::stand_ins::create_committee;

/// Machine `i` runs validator `i`. Twins follow, at indices from `validator_count` on.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub validator_count: u16,
    pub config: Config,
    pub workload: Workload,
    pub prover: ProverModel,
    pub aggregation: AggregationModel,
    /// These machines prove with 2 threads instead of 8.
    pub slow_machines: Vec<usize>,
    /// These machines take 10 ms longer for each fsync.
    pub slow_disks: Vec<usize>,
    /// The CPU time that a host spends on a frame outside the replica. It is spread over as many
    /// cores as the machine has prover threads.
    pub frame_cpu_us: u64,
    /// Each fault with its time in milliseconds.
    pub faults: Vec<(u64, Fault)>,
    pub adversaries: Vec<Adversary>,
    /// The strategy of the adversaries of `Kind::Colluding`.
    pub collusion: Parameters,
    /// This many of the highest-numbered validators run on two machines with the same keys.
    pub twin_count: u16,
    /// Heights for which machines keep proofs. A validator further behind needs state sync.
    pub proof_retention: u64,
    pub planted_bug: Option<PlantedBug>,
    /// The checker's limit on a stall. A request may wait three times as long.
    pub max_stall_ms: u64,
    /// Each fsync of the history lane takes this much longer.
    pub history_sync_ms: u64,
    pub contention: ContentionModel,
}

/// Work of one machine that competes for its cores. The default value has no effect.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContentionModel {
    /// The CPU time of sending a frame. If it is not 0, a vote also waits for earlier bulk frames.
    pub send_cpu_us: u64,
    /// Each proof takes longer by a uniformly random share of up to this.
    pub max_proof_slowdown_percent: u64,
    /// While a machine proves, its replica thread, its jobs and its sending take this much longer.
    pub proving_slowdown_percent: u64,
    /// About every 5 s, a replica thread is descheduled for a uniformly random time of up to this.
    pub max_descheduled_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Adversary {
    pub machine: usize,
    pub kind: Kind,
    pub onset_ms: u64,
}

/// Open-loop load, spread over all members.
#[derive(Clone, Debug)]
pub struct Workload {
    /// Clients create requests until this time. The run continues until each has a result.
    pub end_ms: u64,
    /// Clients create no requests in this period.
    pub idle_ms: Range<u64>,
    /// The report covers requests and messages from this time on.
    pub measure_from_ms: u64,
    pub requests_per_second: u64,
    pub operations_per_request: usize,
    /// Member `i` sends in proportion to `i + 1` to the power of minus this.
    pub member_zipf_exponent: f64,
    /// The rate is this many times higher in the last tenth of every 10 s.
    pub burst_factor: u64,
    /// The share of requests with an idempotency key. Clients do not sign them again, so one that
    /// waits longer than the key window expires.
    pub keyed_percent: u64,
    /// This many of the highest-numbered members send requests of the largest size instead. The report's latencies leave them out.
    pub greedy_member_count: u16,
    /// Whether a client fails over while an honest validator still holds its request. Such a retry
    /// hides a validator that has lost the request.
    pub retries_accepted_requests: bool,
    /// If present, every client uses this machine and no other.
    pub only_machine: Option<usize>,
}

/// A machine proves one batch at a time. The times are those of 8 threads.
#[derive(Clone, Copy, Debug)]
pub struct ProverModel {
    pub base_ms: u64,
    pub per_operation_us: u64,
    /// The time that a process needs to warm its prover up.
    pub cold_start_ms: u64,
    pub proof_bytes: usize,
    /// The operations in the largest proof that a leader chooses.
    pub max_operation_count: usize,
}

/// A machine runs one aggregation job at a time, which does not slow its batch proofs.
#[derive(Clone, Copy, Debug)]
pub struct AggregationModel {
    /// With 8 threads. The real circuit takes about 800 ms, which few validators cannot sustain.
    pub step_ms: u64,
    /// The checker's limit.
    pub max_lag_ms: u64,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// Kills the process. Its links close, and a random prefix of its unsynced writes survives.
    Crash(usize),
    /// Drops all unsynced writes. Peers notice only after the silence timeout.
    PowerLoss(usize),
    Restart(usize),
    /// Empties the disk of a stopped machine.
    WipeDisk(usize),
    /// Drops the last heights of a stopped machine's history, and perhaps its safety record.
    DamageDisk {
        machine: usize,
        lost_height_count: usize,
        loses_safety_record: bool,
    },
    BackUpDisk(usize),
    /// Replaces the disk of a stopped machine with its last backup.
    RollBackDisk(usize),
    Pause {
        machine: usize,
        duration_ms: u64,
    },
    /// Replaces the previous partition. Unless `closes_links`, frames vanish without a link event.
    Partition {
        isolated: Vec<usize>,
        direction: Direction,
        closes_links: bool,
    },
    Heal,
    /// Closes one link, loses its frames in flight, and opens it again.
    ResetLink(usize, usize),
    SetNoise(Noise),
    /// Steps the machine's Unix time to this offset from true time.
    SkewClock {
        machine: usize,
        offset_ms: i64,
    },
    /// All validators' keys certify a state that mints credits, and offer it to this machine.
    ForgeCertificate(usize),
    /// Machine `to` receives a message that the replica of machine `from` did not send.
    InjectMessage {
        from: usize,
        to: usize,
        message: Box<Message>,
    },
}

/// The traffic that a partition blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    FromIsolated,
    ToIsolated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Noise {
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// Bound on a random extra delay per frame, which reorders frames.
    pub jitter_ms: u64,
}

/// A defect in a replica's environment, which the checkers must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// The verifier accepts every proof.
    SkippedProofCheck,
    /// Storage acknowledges writes before they are durable.
    SkippedFsync,
    /// An empty disk is treated as a first start.
    WeakRejoin,
}

impl Scenario {
    /// Ten seconds of light load without faults.
    pub fn new(seed: u64, validator_count: u16) -> Self {
        Self {
            seed,
            validator_count,
            config: Config::default(),
            workload: Workload {
                end_ms: 10_000,
                idle_ms: 0..0,
                measure_from_ms: 2000,
                requests_per_second: 40,
                operations_per_request: 2,
                member_zipf_exponent: 0.0,
                burst_factor: 1,
                keyed_percent: 0,
                greedy_member_count: 0,
                retries_accepted_requests: true,
                only_machine: None,
            },
            prover: ProverModel {
                base_ms: 60,
                per_operation_us: 75,
                cold_start_ms: 0,
                proof_bytes: 64,
                max_operation_count: usize::MAX,
            },
            aggregation: AggregationModel { step_ms: 100, max_lag_ms: 30_000 },
            slow_machines: Vec::new(),
            slow_disks: Vec::new(),
            frame_cpu_us: 0,
            faults: Vec::new(),
            adversaries: Vec::new(),
            collusion: Parameters::get_worst(),
            twin_count: 0,
            proof_retention: 256,
            planted_bug: None,
            max_stall_ms: 5000,
            history_sync_ms: 0,
            contention: ContentionModel::default(),
        }
    }

    /// 30,000 transfers a second, with the proof size and proving time of the real circuit.
    pub fn with_peak_load(mut self) -> Self {
        self.workload.requests_per_second = 1000;
        self.workload.operations_per_request = 30;
        (self.prover.base_ms, self.prover.per_operation_us) = (60, 28);
        self.prover.proof_bytes = 390_000;
        self
    }

    /// The batch rate and proving time of the peak load, with small payloads.
    pub fn with_scaled_load(mut self) -> Self {
        self.workload.requests_per_second = 200;
        self.workload.operations_per_request = 1;
        self.prover.base_ms = 285;
        self.with_sharded_proofs()
    }

    /// Uneven members, bursts to three times the rate, and keys on half of the requests.
    pub fn with_uneven_load(mut self) -> Self {
        let workload = &mut self.workload;
        (workload.member_zipf_exponent, workload.burst_factor) = (0.7, 3);
        workload.keyed_percent = 50;
        self
    }

    /// The smallest proofs that travel as shards, if the committee is large enough to use them.
    pub fn with_sharded_proofs(mut self) -> Self {
        if self.validator_count > 7 {
            self.prover.proof_bytes = (2 << 20) / usize::from(self.validator_count - 1);
        }
        self
    }

    /// Only `fast_count` random machines prove with 8 threads, and a quarter have slow disks.
    pub fn with_uneven_machines(mut self, fast_count: usize) -> Self {
        let shuffle =
            |domain| self.shuffle_validators(domain).into_iter().map(ValidatorIndex::as_usize);
        (self.slow_machines, self.slow_disks) = (
            shuffle("slow machines").skip(fast_count).collect(),
            shuffle("slow disks").step_by(4).collect(),
        );
        self
    }

    /// A third of the validators, the first leader among them, turn `kind` at `onset_ms`.
    pub fn with_adversaries(mut self, kind: Kind, onset_ms: u64) -> Self {
        let leader = self.find_first_leader();
        let mut validators = self.shuffle_validators("adversaries");
        validators.sort_by_key(|validator| validator.as_usize() != leader);
        let faulty = validators.into_iter().take(self.get_max_faulty().into());
        self.adversaries =
            faulty.map(|it| Adversary { machine: it.as_usize(), kind, onset_ms }).collect();
        self
    }

    /// Moves adversaries to other machines, so that exactly the first `count` leaders are faulty.
    pub fn with_faulty_leaders(mut self, count: usize) -> Self {
        let (leaders, others) = (self.list_leaders(), self.shuffle_validators("adversaries"));
        let first_leaders = &leaders[..=count.min(self.adversaries.len())];
        let others = others.into_iter().map(ValidatorIndex::as_usize);
        let machines = (first_leaders.iter().copied().take(count))
            .chain(others.filter(|machine| !first_leaders.contains(machine)));
        self.adversaries.iter_mut().zip(machines).for_each(|(it, machine)| it.machine = machine);
        self
    }

    /// The adversaries turn after 3 s. The report covers 12 s, from 10 s after that.
    pub fn with_attack(mut self, kind: Kind) -> Self {
        (self.workload.measure_from_ms, self.workload.end_ms) = (13_000, 25_000);
        self.with_adversaries(kind, 3000)
    }

    pub fn find_first_leader(&self) -> usize {
        self.list_leaders()[0]
    }

    /// The machines that lead the terms from 0 on.
    pub fn list_leaders(&self) -> Vec<usize> {
        let committee = create_committee(self.seed, self.validator_count, Arc::default());
        committee.compute_leader_order().into_iter().map(ValidatorIndex::as_usize).collect()
    }

    pub fn is_greedy(&self, member: u16) -> bool {
        member + self.workload.greedy_member_count >= self.validator_count
    }

    /// Greedy and colluding members may exceed their fair shares, and so delay their own requests.
    pub fn is_measured(&self, member: u16) -> bool {
        let is_colluding =
            |it: &Adversary| (it.machine, it.kind) == (member.into(), Kind::Colluding);
        !self.is_greedy(member) && !self.adversaries.iter().any(is_colluding)
    }

    pub fn count_machines(&self) -> usize {
        (self.validator_count + self.twin_count).into()
    }

    /// The number of faulty validators that the ledger tolerates.
    pub fn get_max_faulty(&self) -> u16 {
        (self.validator_count - 1) / 3
    }

    fn shuffle_validators(&self, domain: &str) -> Vec<ValidatorIndex> {
        create_committee(self.seed, self.validator_count, Arc::default()).shuffle_validators(domain)
    }
}

impl Workload {
    /// The requests per second at `time_ms`.
    pub fn get_rate(&self, time_ms: u64) -> u64 {
        self.requests_per_second * if time_ms % 10_000 >= 9000 { self.burst_factor } else { 1 }
    }
}

impl ProverModel {
    /// The part of a proof's time that does not depend on the number of threads.
    const FIXED_MS: u64 = 20;

    pub fn compute_work_ms(&self, operation_count: usize) -> u64 {
        self.base_ms.saturating_sub(Self::FIXED_MS)
            + self.per_operation_us * operation_count as u64 / 1000
    }

    pub fn compute_duration_ms(&self, operation_count: usize, thread_count: u16) -> u64 {
        Self::FIXED_MS + self.compute_work_ms(operation_count) * 8 / u64::from(thread_count)
    }
}

impl Default for Noise {
    fn default() -> Self {
        Self { loss_percent: 0, duplicate_percent: 0, jitter_ms: 2 }
    }
}

impl Noise {
    /// Whether the liveness bounds apply under this noise.
    pub fn is_mild(&self) -> bool {
        self.loss_percent <= 1 && self.jitter_ms <= 50
    }
}
