//! Validators under virtual time, with a proof system in which a proof is its span's digest.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_aggregation::*;
use silverbrook_types::*;

use crate::fuzz::mutate_message;

pub const STEP_LENGTH: u64 = 8;
pub const STEP_RANGES: usize = 8;
pub const TICK_MS: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    Crashed,
    /// Keeps its links up and sends nothing.
    Silent,
    /// Announces the head, votes for the last term, and answers with invalid proofs, many times.
    Lying,
    /// Sends mutations of its messages, and then the originals.
    Fuzzing,
    /// Correct, but 15 times slower.
    Slow,
    /// Has lost its batch proofs.
    MissingProofs,
}

pub struct Node {
    pub scheduler: Scheduler,
    pub behavior: Behavior,
    pub stored: Option<RangeProof>,
    pub step_count: u64,
    pub failed_verification_count: u64,
    pub received_proof_count: u64,
    pub sent_proof_count: u64,
    pub sent_message_count: u64,
    restart_count: u64,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now_ms: u64,
    pub head: Position,
    /// `None` for an idle chain.
    pub batch_interval_ms: Option<u64>,
    pub step_duration_ms: u64,
    pub loss_probability: f64,
    committee: Committee,
    rng: StdRng,
    /// By (time, sequence number).
    events: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
}

enum Event {
    Message(ValidatorIndex, Message),
    Task { task: Task, restart_count: u64 },
}

struct DigestBackend {
    head: Position,
    has_batch_proofs: bool,
}

struct NoSignatures;

pub fn create_proof(span: Span) -> RangeProof {
    RangeProof { span, bytes: Arc::new(Digest::compute("range", &span).0.to_vec()) }
}

impl Backend for DigestBackend {
    fn prove_range(&self, job: &Job) -> Result<Vec<u8>, String> {
        let remainder = job.get_remainder();
        assert!(job.span.end <= self.head && remainder.end - remainder.start <= STEP_LENGTH);
        job.ranges.iter().try_for_each(|range| self.verify_range(range))?;
        if remainder.start < remainder.end && !self.has_batch_proofs {
            return Err("missing batch proof".into());
        }
        Ok(create_proof(job.span).bytes.to_vec())
    }

    fn verify_range(&self, proof: &RangeProof) -> Result<(), String> {
        assert!(proof.span.end <= self.head);
        (*proof == create_proof(proof.span)).then_some(()).ok_or("invalid proof".into())
    }
}

impl SignatureScheme for NoSignatures {
    fn aggregate_votes(&self, _: &[BlsSignature]) -> Option<BlsSignature> {
        None
    }

    fn verify_votes(&self, _: &[(Digest, Vec<ValidatorIndex>)], _: &BlsSignature) -> bool {
        false
    }

    fn verify_identity(&self, _: ValidatorIndex, _: Digest, _: &Ed25519Signature) -> bool {
        false
    }

    fn verify_requests(&self, _: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        false
    }
}

impl Cluster {
    pub fn new(size: u16, genesis_unit_count: u64, seed: u64) -> Self {
        let genesis_root = GenesisRoot(Digest::compute("genesis", &seed).0);
        let scheme = Arc::new(NoSignatures);
        let mut cluster = Self {
            nodes: Vec::new(),
            now_ms: 0,
            head: genesis_unit_count * STEP_LENGTH,
            batch_interval_ms: None,
            step_duration_ms: 1_000,
            loss_probability: 0.0,
            committee: Committee::with_scheme(genesis_root, StateRoot::default(), size, scheme),
            rng: StdRng::seed_from_u64(seed),
            events: BTreeMap::new(),
            event_count: 0,
        };
        for index in 0..size.into() {
            let scheduler = cluster.create_scheduler(index, None);
            cluster.nodes.push(Node {
                scheduler,
                behavior: Behavior::Honest,
                stored: None,
                step_count: 0,
                failed_verification_count: 0,
                received_proof_count: 0,
                sent_proof_count: 0,
                sent_message_count: 0,
                restart_count: 0,
            });
        }
        (0..size.into()).for_each(|index| cluster.update_links(index, 0..index));
        cluster
    }

    pub fn set_behavior(&mut self, index: usize, behavior: Behavior) {
        self.nodes[index].behavior = behavior;
        if behavior == Behavior::Crashed {
            self.update_links(index, 0..self.nodes.len());
        }
    }

    /// Keeps only the stored aggregate.
    pub fn restart_node(&mut self, index: usize) {
        self.nodes[index].scheduler =
            self.create_scheduler(index, self.nodes[index].stored.clone());
        self.nodes[index].behavior = Behavior::Honest;
        self.nodes[index].restart_count += 1;
        self.update_links(index, 0..self.nodes.len());
    }

    pub fn list_honest_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.behavior == Behavior::Honest)
    }

    pub fn get_coordinator(&self) -> usize {
        self.list_honest_nodes().next().unwrap().scheduler.get_coordinator().as_usize()
    }

    pub fn count_steps(&self) -> u64 {
        self.nodes.iter().map(|node| node.step_count).sum()
    }

    /// Returns the largest lag that an honest validator had.
    pub fn run_for(&mut self, duration_ms: u64) -> u64 {
        let measure_tick = |_| {
            self.run_tick();
            let lags = self.list_honest_nodes().map(|node| node.scheduler.get_lag_ms(self.now_ms));
            lags.max().unwrap()
        };
        (0..duration_ms / TICK_MS).map(measure_tick).max().unwrap()
    }

    /// Runs until every honest validator has stored an aggregate that reaches `position`.
    #[track_caller]
    pub fn run_until_stored(&mut self, position: Position, timeout_ms: u64) {
        let deadline_ms = self.now_ms + timeout_ms;
        let get_end = |node: &Node| node.stored.as_ref().map_or(0, |proof| proof.span.end);
        while let Some(end) = self.list_honest_nodes().map(get_end).min()
            && end < position
        {
            assert!(self.now_ms < deadline_ms, "aggregate ends at {end}, expected {position}");
            self.run_tick();
        }
    }

    fn run_tick(&mut self) {
        self.now_ms += TICK_MS;
        let now_ms = self.now_ms;
        self.head += u64::from(self.batch_interval_ms.is_some_and(|ms| now_ms.is_multiple_of(ms)));
        self.nodes.iter_mut().for_each(|node| node.scheduler.handle_head(now_ms, self.head));
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= now_ms) {
            let (index, event) = entry.remove();
            self.handle_event(index, event);
        }
        for index in 0..self.nodes.len() {
            if !matches!(self.nodes[index].behavior, Behavior::Crashed | Behavior::Silent) {
                self.nodes[index].scheduler.handle_tick(now_ms);
                while let Some(output) = self.nodes[index].scheduler.poll_output() {
                    self.handle_output(index, output);
                }
            }
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let node = &mut self.nodes[index];
        match event {
            _ if matches!(node.behavior, Behavior::Crashed | Behavior::Silent) => {}
            Event::Message(from, message) => {
                node.received_proof_count += count_proofs(&message);
                node.scheduler.handle_message(self.now_ms, from, message);
            }
            Event::Task { task, restart_count } if restart_count == node.restart_count => {
                let has_batch_proofs = node.behavior != Behavior::MissingProofs;
                let is_verification = task.get_job().is_none();
                let result = task.run(&DigestBackend { head: self.head, has_batch_proofs });
                node.failed_verification_count +=
                    u64::from(is_verification && result.describe_error().is_some());
                node.scheduler.handle_task_result(self.now_ms, result);
            }
            Event::Task { .. } => {}
        }
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let node = &mut self.nodes[index];
        match output {
            Output::Store(proof) => {
                assert_eq!(proof, create_proof(Span { start: 0, end: proof.span.end }));
                assert!(node.stored.as_ref().is_none_or(|old| old.span.end < proof.span.end));
                node.stored = Some(proof);
            }
            Output::Task(task) => {
                let is_step = u64::from(task.get_job().is_some());
                node.step_count += is_step;
                let slowdown = if node.behavior == Behavior::Slow { 15 } else { 1 };
                let step_ms = self.step_duration_ms * self.rng.random_range(80..120) / 100;
                let event = Event::Task { task, restart_count: node.restart_count };
                self.schedule_event(is_step * step_ms * slowdown, index, event);
            }
            Output::Send { to, message } => {
                node.sent_message_count += to.len() as u64;
                node.sent_proof_count += count_proofs(&message) * to.len() as u64;
                let messages = match node.behavior {
                    Behavior::Lying => vec![falsify_message(message, self.head); 3],
                    Behavior::Fuzzing => {
                        let mutant = mutate_message(&message, self.rng.random());
                        mutant.into_iter().chain([message]).collect()
                    }
                    _ => vec![message],
                };
                for (peer, message) in
                    to.iter().flat_map(|peer| messages.iter().map(move |m| (peer, m)))
                {
                    assert_ne!(peer.as_usize(), index);
                    if !self.rng.random_bool(self.loss_probability) {
                        let event = Event::Message(ValidatorIndex(index as u16), message.clone());
                        self.schedule_event(TICK_MS, peer.as_usize(), event);
                    }
                }
            }
        }
    }

    fn schedule_event(&mut self, delay_ms: u64, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), (index, event));
    }

    fn create_scheduler(&mut self, index: usize, aggregate: Option<RangeProof>) -> Scheduler {
        let (config, index) = (Config::new(STEP_LENGTH, STEP_RANGES), ValidatorIndex(index as u16));
        let seed = self.rng.random();
        Scheduler::new(config, &self.committee, index, aggregate, self.head, seed, self.now_ms)
    }

    fn update_links(&mut self, index: usize, peers: std::ops::Range<usize>) {
        for peer in peers.filter(|&peer| peer != index) {
            let is_up =
                [index, peer].iter().all(|&end| self.nodes[end].behavior != Behavior::Crashed);
            for (local, remote) in [(index, peer), (peer, index)] {
                let remote = ValidatorIndex(remote as u16);
                self.nodes[local].scheduler.handle_link(self.now_ms, remote, is_up);
            }
        }
    }
}

fn count_proofs(message: &Message) -> u64 {
    match message {
        Message::Job(job) => job.ranges.len() as u64,
        Message::Handover(_)
        | Message::JobResult { bytes: Some(_), .. }
        | Message::AggregateResponse(Some(_)) => 1,
        _ => 0,
    }
}

fn falsify_message(message: Message, head: Position) -> Message {
    let bytes = Arc::new(vec![0; 32]);
    match message {
        Message::Status { .. } => Message::Status { term_vote: u64::MAX, aggregate_end: head },
        Message::JobResult { span, .. } => Message::JobResult { span, bytes: Some(bytes) },
        Message::AggregateResponse(_) => Message::AggregateResponse(Some(RangeProof {
            span: Span { start: 0, end: head },
            bytes,
        })),
        Message::Job(mut job) => {
            job.ranges.iter_mut().for_each(|range| range.bytes = bytes.clone());
            Message::Job(job)
        }
        Message::Handover(range) => Message::Handover(RangeProof { bytes, ..range }),
        Message::RunningJob(_) => Message::RunningJob(Span { start: 0, end: head }),
        Message::Probe(_) | Message::Flush(_) | Message::AggregateRequest => {
            Message::Flush(u64::MAX)
        }
    }
}
