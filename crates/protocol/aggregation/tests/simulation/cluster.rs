//! Validators under virtual time, with a proof system in which a proof is its span's encoding.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_aggregation::adversary::Colluder;
use silverbrook_aggregation::*;
use silverbrook_peers::PeerTable;
use silverbrook_types::{Time, ValidatorIndex, encode};

use crate::scenario::{Fault, Machine, Scenario};

const RESOLUTION_MS: u64 = 20;
const TICK_INTERVAL_MS: u64 = 100;
const LATENCY_MS: u64 = 40;
/// What a proof takes on one link besides the latency, as in TCP's slow start.
const TRANSFER_MS: u64 = 160;
const PROOF_BITS: u64 = 420_000 * 8;
const UPLINK_BITS_PER_MS: u64 = 1_000_000;
const COLLUDER_MACHINE: Machine = Machine { thread_count: u16::MAX, step_ms: RESOLUTION_MS };

pub struct Node {
    pub scheduler: Scheduler,
    pub stored: Option<RangeProof>,
    pub has_batch_proofs: bool,
    machine: Machine,
    colluder: Option<Colluder>,
    is_running: bool,
    /// The running job and its end.
    job: Option<(Job, u64)>,
    next_tick_ms: u64,
    /// When the uplink is idle again, in bits of its rate.
    uplink_cursor_bits: u64,
    usage: Usage,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    step_count: u64,
    received_bits: u64,
    sent_bits: u64,
    received_message_count: u64,
}

/// Covers the honest validators that run. Rates are means over the run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    /// From the finality of a batch until it is in a stored aggregate.
    pub max_lag_ms: u64,
    pub max_interval_ms: u64,
    /// Between two validators at one time.
    pub max_interval_difference_ms: u64,
    pub max_unaggregated_batches: u64,
    pub batch_count: u64,
    pub step_count: u64,
    /// Relative to a tree in which every step is full.
    pub step_ratio: f64,
    /// The validators that ran a job. The others are voters.
    pub worker_count: usize,
    /// In the busier direction.
    pub max_worker_kbit_per_second: u64,
    pub max_voter_kbit_per_second: u64,
    pub max_voter_messages_per_second: u64,
}

pub struct Cluster {
    pub scenario: Scenario,
    pub nodes: Vec<Node>,
    pub now_ms: u64,
    pub loss_probability: f64,
    /// Since the start.
    pub step_count: u64,
    /// By position.
    finality_times_ms: Vec<u64>,
    last_batch_ms: u64,
    rng: StdRng,
    /// By the time of arrival.
    deliveries: BTreeMap<u64, Vec<Delivery>>,
}

struct Delivery {
    from: usize,
    to: Vec<ValidatorIndex>,
    message: Message,
}

pub struct EncodingVerifier;

pub fn create_proof(span: Span) -> RangeProof {
    RangeProof { span, bytes: Arc::new(encode(&span)) }
}

impl Verifier for EncodingVerifier {
    fn verify_range(&self, proof: &RangeProof) -> Verdict {
        if *proof == create_proof(proof.span) { Verdict::Valid } else { Verdict::Invalid }
    }
}

impl Node {
    fn get_stored_end(&self) -> Position {
        self.stored.as_ref().map_or(0, |proof| proof.span.end)
    }
}

impl Cluster {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        let Scenario { validator_count, fast_count, .. } = scenario;
        let mut cluster = Self {
            scenario,
            nodes: Vec::new(),
            now_ms: 0,
            loss_probability: 0.0,
            step_count: 0,
            finality_times_ms: vec![
                0;
                (scenario.genesis_unit_count * scenario.leaf_length) as usize
            ],
            last_batch_ms: 0,
            rng: StdRng::seed_from_u64(seed),
            deliveries: BTreeMap::new(),
        };
        let faulty_count = cluster.count_faulty();
        let fast_faulty_count = fast_count.div_ceil(3).min(faulty_count);
        let mut fast_indexes = (0..faulty_count).sample(&mut cluster.rng, fast_faulty_count);
        let honest_indexes = faulty_count..validator_count;
        fast_indexes
            .extend(honest_indexes.sample(&mut cluster.rng, fast_count - fast_faulty_count));
        for index in 0..validator_count {
            let is_fast = fast_indexes.contains(&index);
            let machine = if is_fast { scenario.fast_machine } else { scenario.slow_machine };
            let node = cluster.create_node(index, machine, None);
            cluster.nodes.push(node);
        }
        cluster.update_peer_tables();
        cluster
    }

    pub fn get_head(&self) -> Position {
        self.finality_times_ms.len() as u64
    }

    /// The faulty third has the lowest indexes, which win concurrent claims and are asked first.
    pub fn inject_fault(&mut self, fault: Fault) {
        let faulty_count = self.count_faulty();
        self.inject_fault_where(fault, |index| index < faulty_count);
    }

    pub fn inject_fault_where(&mut self, fault: Fault, is_faulty: impl Fn(usize) -> bool) {
        let honest_indexes = (0..self.nodes.len()).filter(|&index| !is_faulty(index));
        let honest: Vec<_> = honest_indexes.map(to_validator).collect();
        for (_, node) in self.nodes.iter_mut().enumerate().filter(|&(index, _)| is_faulty(index)) {
            match fault {
                Fault::None => {}
                Fault::Crash => node.is_running = false,
                Fault::Collusion(strategy) => {
                    node.colluder = Some(Colluder::new(strategy, honest.clone()));
                    node.machine = COLLUDER_MACHINE;
                }
            }
        }
        self.update_peer_tables();
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].is_running = false;
        self.update_peer_tables();
    }

    /// Keeps only the stored aggregate.
    pub fn restart_node(&mut self, index: usize) {
        let Node { machine, stored, .. } = &self.nodes[index];
        self.nodes[index] = self.create_node(index, *machine, stored.clone());
        self.update_peer_tables();
    }

    pub fn finalize_batch(&mut self) {
        self.finality_times_ms.push(self.now_ms);
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Report {
        let (mut report, first_head) = (Report::default(), self.get_head());
        self.nodes.iter_mut().for_each(|node| node.usage = Usage::default());
        for _ in 0..duration_ms / RESOLUTION_MS {
            self.advance_time();
            self.record_sample(&mut report);
        }
        report.batch_count = self.get_head() - first_head;
        for Node { usage, .. } in self.list_honest_nodes() {
            let kbit_per_second = usage.sent_bits.max(usage.received_bits) / duration_ms;
            report.step_count += usage.step_count;
            if usage.step_count > 0 {
                report.worker_count += 1;
                raise_maximum(&mut report.max_worker_kbit_per_second, kbit_per_second);
            } else {
                raise_maximum(&mut report.max_voter_kbit_per_second, kbit_per_second);
                let message_rate = 1000 * usage.received_message_count / duration_ms;
                raise_maximum(&mut report.max_voter_messages_per_second, message_rate);
            }
        }
        Report {
            step_ratio: self.compute_step_ratio(report.step_count, report.batch_count),
            ..report
        }
    }

    /// As [`Report::step_ratio`], since the start.
    pub fn get_step_ratio(&self) -> f64 {
        self.compute_step_ratio(self.step_count, self.get_head())
    }

    /// Runs until every honest validator has stored an aggregate that reaches the present head.
    #[track_caller]
    pub fn run_until_aggregated(&mut self, timeout_ms: u64) {
        let (head, deadline_ms) = (self.get_head(), self.now_ms + timeout_ms);
        while let Some(end) = self.list_honest_nodes().map(Node::get_stored_end).min()
            && end < head
        {
            assert!(self.now_ms < deadline_ms, "aggregate ends at {end}, expected {head}");
            self.advance_time();
        }
    }

    pub fn deliver_message(&mut self, from: usize, to: usize, message: Message) {
        let node = &mut self.nodes[to];
        if !node.is_running {
            return;
        }
        node.usage.received_bits += count_bits(&message);
        node.usage.received_message_count += 1;
        // Other messages wait for the next tick, which makes the simulation several times faster.
        if matches!(
            message,
            Message::Request(_)
                | Message::Response(_)
                | Message::Announcement(Span { start: 0, .. })
        ) {
            node.next_tick_ms = self.now_ms;
        }
        if let Some(colluder) = &mut node.colluder {
            colluder.observe_message(&node.scheduler, to_validator(from), &message);
        }
        node.scheduler.handle_message(self.now_ms, to_validator(from), message, &EncodingVerifier);
    }

    fn compute_step_ratio(&self, step_count: u64, position_count: u64) -> f64 {
        let leaf_count = position_count as f64 / self.scenario.leaf_length as f64;
        step_count as f64 / (leaf_count + leaf_count / (BRANCH_LEAF_COUNT - 1) as f64)
    }

    fn count_faulty(&self) -> usize {
        (self.scenario.validator_count - 1) / 3
    }

    fn list_honest_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_running && node.colluder.is_none())
    }

    fn list_intervals_ms(&self) -> impl Iterator<Item = u64> {
        self.list_honest_nodes().map(|node| node.scheduler.get_min_batch_interval_ms())
    }

    fn record_sample(&self, report: &mut Report) {
        let end = self.list_honest_nodes().map(Node::get_stored_end).min().unwrap();
        let oldest_ms = self.finality_times_ms.get(end as usize).copied().unwrap_or(self.now_ms);
        raise_maximum(&mut report.max_lag_ms, self.now_ms - oldest_ms);
        raise_maximum(&mut report.max_unaggregated_batches, self.get_head() - end);
        let interval_ms = self.list_intervals_ms().max().unwrap();
        raise_maximum(&mut report.max_interval_ms, interval_ms);
        let difference_ms = interval_ms - self.list_intervals_ms().min().unwrap();
        raise_maximum(&mut report.max_interval_difference_ms, difference_ms);
    }

    fn advance_time(&mut self) {
        self.now_ms += RESOLUTION_MS;
        // The replica applies the upper median of the validators' intervals.
        let mut intervals_ms: Vec<_> = self.list_intervals_ms().collect();
        intervals_ms.sort_unstable();
        let throttle_ms = intervals_ms[intervals_ms.len() / 2];
        if let Some(interval_ms) = self.scenario.batch_interval_ms {
            let due_ms = self.last_batch_ms + interval_ms.max(throttle_ms);
            if self.now_ms >= due_ms {
                self.last_batch_ms = due_ms.max(self.now_ms - RESOLUTION_MS);
                self.finalize_batch();
            }
        }
        let later_deliveries = self.deliveries.split_off(&(self.now_ms + 1));
        let due_deliveries = std::mem::replace(&mut self.deliveries, later_deliveries);
        for Delivery { from, to, message } in due_deliveries.into_values().flatten() {
            for peer in to {
                if self.loss_probability == 0.0 || !self.rng.random_bool(self.loss_probability) {
                    self.deliver_message(from, peer.as_usize(), message.clone());
                }
            }
        }
        (0..self.nodes.len()).for_each(|index| self.run_node(index));
    }

    fn run_node(&mut self, index: usize) {
        let (now_ms, head) = (self.now_ms, self.get_head());
        let node = &mut self.nodes[index];
        let finished_job = node.job.take_if(|(_, end_ms)| now_ms >= *end_ms);
        if !node.is_running || (finished_job.is_none() && now_ms < node.next_tick_ms) {
            return;
        }
        if let Some((job, _)) = finished_job {
            let is_provable = node.has_batch_proofs || job.ranges.len() > 1;
            let step_count = check_job(&job, &self.scenario);
            let output = is_provable.then(|| JobOutput { bytes: encode(&job.span), step_count });
            node.scheduler.handle_job_result(now_ms, output, &EncodingVerifier);
        }
        node.next_tick_ms = now_ms + TICK_INTERVAL_MS;
        node.scheduler.handle_head(now_ms, head, head);
        let outputs = if let Some(colluder) = &mut node.colluder {
            colluder.run_tick(Time { monotonic_ms: now_ms, unix_ms: now_ms }, &mut node.scheduler)
        } else {
            node.scheduler.run_tick(now_ms)
        };
        outputs.into_iter().for_each(|output| self.handle_output(index, output));
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let head = self.get_head();
        let node = &mut self.nodes[index];
        match output {
            Output::Store(proof) => {
                assert_eq!(proof, create_proof(Span::from_origin(proof.span.end)));
                assert!(node.get_stored_end() < proof.span.end && proof.span.end <= head);
                node.stored = Some(proof);
            }
            Output::Prove(job) => {
                assert!(node.job.is_none() && job.span.end <= head);
                let step_count = check_job(&job, &self.scenario);
                self.step_count += step_count;
                node.usage.step_count += step_count;
                let step_ms = node.machine.step_ms * self.rng.random_range(80..120) / 100;
                node.job = Some((job, self.now_ms + step_count * step_ms));
            }
            // A cancelled job runs to its end here, which is the worst case.
            Output::Cancel => {}
            Output::Send { to, message } => {
                assert!(!to.contains(&to_validator(index)));
                let bit_count = count_bits(&message) * to.len() as u64;
                node.usage.sent_bits += bit_count;
                node.uplink_cursor_bits =
                    node.uplink_cursor_bits.max(self.now_ms * UPLINK_BITS_PER_MS) + bit_count;
                let departure_ms = match message {
                    Message::Response(_) => {
                        node.uplink_cursor_bits / UPLINK_BITS_PER_MS + TRANSFER_MS
                    }
                    _ => self.now_ms,
                };
                let deliveries = self.deliveries.entry(departure_ms + LATENCY_MS).or_default();
                deliveries.push(Delivery { from: index, to, message });
            }
            Output::ReportOffender(peer) => {
                assert!(self.nodes[peer.as_usize()].colluder.is_some(), "{peer} is honest");
                let node = &mut self.nodes[index];
                let mut peers = node.scheduler.peers().clone();
                peers.ban(self.now_ms, peer);
                node.scheduler.handle_peers(peers);
            }
        }
    }

    fn create_node(&mut self, index: usize, machine: Machine, stored: Option<RangeProof>) -> Node {
        let peers = PeerTable::new(to_validator(index), self.scenario.validator_count);
        let (head, seed) = (self.get_head(), self.rng.random());
        let Scenario { leaf_length, genesis_unit_count, unit_step_count, .. } = self.scenario;
        let mut scheduler = Scheduler::new(self.now_ms, peers, machine.thread_count, head, seed)
            .with_leaf_length(leaf_length)
            .with_genesis_units(vec![unit_step_count; genesis_unit_count as usize]);
        if let Some(aggregate) = stored.clone() {
            scheduler.handle_stored_aggregate(self.now_ms, aggregate);
        }
        Node {
            scheduler,
            stored,
            has_batch_proofs: true,
            machine,
            colluder: None,
            is_running: true,
            job: None,
            next_tick_ms: 0,
            uplink_cursor_bits: 0,
            usage: Usage::default(),
        }
    }

    fn update_peer_tables(&mut self) {
        for index in 0..self.nodes.len() {
            let mut peers = self.nodes[index].scheduler.peers().clone();
            for (peer_index, peer) in self.nodes.iter().enumerate() {
                peers.set_connected(to_validator(peer_index), peer.is_running);
                peers.set_capacity_hint(to_validator(peer_index), peer.machine.thread_count);
            }
            self.nodes[index].scheduler.handle_peers(peers);
        }
    }
}

fn to_validator(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

fn raise_maximum(maximum: &mut u64, value: u64) {
    *maximum = value.max(*maximum);
}

/// A small message takes 100 bytes with its headers.
fn count_bits(message: &Message) -> u64 {
    if matches!(message, Message::Response(_)) { PROOF_BITS } else { 800 }
}

/// Checks the inputs of `job`, and returns its number of steps.
fn check_job(job: &Job, scenario: &Scenario) -> u64 {
    let bounds = job.ranges.iter().flat_map(|range| [range.span.start, range.span.end]);
    assert!([job.span.start].into_iter().chain(bounds).chain([job.span.end]).is_sorted());
    assert!(job.ranges.iter().all(|range| *range == create_proof(range.span)));
    // Independent of `Job::count_steps`: a step adds a leaf of batches or 7 further ranges.
    let get_length = |span: Span| span.end - span.start;
    let proved_count: u64 = job.ranges.iter().map(|range| get_length(range.span)).sum();
    let join_count = (job.ranges.len() as u64).saturating_sub(1);
    let leaf_count = (get_length(job.span) - proved_count).div_ceil(scenario.leaf_length);
    let step_count = leaf_count + join_count.div_ceil(7);
    assert_eq!(job.count_steps(), step_count);
    assert!((1..=3).contains(&step_count));
    let is_genesis = job.span.end <= scenario.genesis_unit_count * scenario.leaf_length;
    let chunk_step_count = if is_genesis { scenario.unit_step_count - 1 } else { 0 };
    step_count + leaf_count * (scenario.leaf_step_count - 1 + chunk_step_count)
}
