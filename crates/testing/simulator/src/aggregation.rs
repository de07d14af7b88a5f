//! What the node's aggregation service does. A mock range proof is the encoding of its span, and
//! travels in a frame of the real size.

use silverbrook_aggregation::adversary::Colluder;
use silverbrook_aggregation::{
    JobOutput, LEAF_LENGTH, Message, Output, RangeProof, Scheduler, Verdict, Verifier,
};
use silverbrook_replica::Replica;
use silverbrook_types::{Height, ValidatorIndex, encode};

use crate::cpu::{BackgroundTask, Thread};
use crate::machine::{Input, Machine, Process};
use crate::prover::REFERENCE_CORE_COUNT;
use crate::simulation::{ProcessEvent, Simulation};
use crate::transport::{Content, Frame, count_bytes};

/// The genesis proof has one unit.
const GENESIS_END: u64 = LEAF_LENGTH;
const TICK_INTERVAL_MS: u64 = 100;
const RANGE_PROOF_BYTES: usize = 430_000;
const VERIFICATION_US: u64 = 10_000;
/// Keepalives and health reports are not simulated. Each tick is charged this for them, per peer.
const PEER_OVERHEAD_US: u64 = 15;

pub struct Aggregator {
    scheduler: Scheduler,
    colluder: Option<Colluder>,
    /// The running job may be paused until this time.
    preemptible_until_ms: u64,
}

pub enum AggregationEvent {
    Tick,
    Message { from: ValidatorIndex, message: Message },
    Proved(JobOutput),
}

struct RangeVerifier;

impl Aggregator {
    pub fn new(machine: &Machine, replica: &Replica, seed: u64) -> Self {
        let head = GENESIS_END + machine.disk.get_height().0;
        let (peers, thread_count) = (replica.peers().clone(), machine.context.prover_thread_count);
        let mut scheduler = Scheduler::new(0, peers, thread_count, head, seed);
        if let Some(aggregate) = machine.disk.aggregate.clone() {
            scheduler.handle_stored_aggregate(0, aggregate);
        }
        Self { scheduler, colluder: None, preemptible_until_ms: 0 }
    }

    pub fn get_load(&self, step_ms: u64) -> silverbrook_replica::AggregationLoad {
        silverbrook_replica::AggregationLoad {
            batch_core_ms: REFERENCE_CORE_COUNT * step_ms / silverbrook_aggregation::LEAF_LENGTH,
            is_behind: self.scheduler.is_behind(),
            min_batch_interval_ms: self.scheduler.get_min_batch_interval_ms(),
        }
    }
}

impl Verifier for RangeVerifier {
    fn verify_range(&self, proof: &RangeProof) -> Verdict {
        if proof.bytes.ends_with(&encode(&proof.span)) { Verdict::Valid } else { Verdict::Invalid }
    }
}

/// `None` unless `aggregate` is a valid proof from genesis.
pub fn get_aggregated_height(aggregate: &RangeProof) -> Option<Height> {
    let is_valid =
        aggregate.span.is_aggregate() && RangeVerifier.verify_range(aggregate) == Verdict::Valid;
    aggregate.span.end.checked_sub(GENESIS_END).filter(|_| is_valid).map(Height)
}

impl Simulation<'_> {
    pub fn schedule_aggregation(&mut self, index: usize, delay_ms: u64, event: AggregationEvent) {
        self.schedule_for_process(index, delay_ms, ProcessEvent::Aggregation(event.into()));
    }

    pub fn handle_aggregation_event(&mut self, index: usize, event: AggregationEvent) {
        let paused_until_ms = self.machines[index].process_mut().paused_until_ms;
        if paused_until_ms > self.now_ms {
            return self.schedule_aggregation(index, paused_until_ms - self.now_ms, event);
        }
        let now_ms = self.machines[index].get_time(self.now_ms).monotonic_ms;
        match event {
            AggregationEvent::Tick => {
                self.run_thread(
                    index,
                    Thread::Services,
                    PEER_OVERHEAD_US * self.machines.len() as u64,
                );
                self.schedule_aggregation(index, TICK_INTERVAL_MS, event);
            }
            AggregationEvent::Proved(output) => {
                let scheduler = &mut self.machines[index].process_mut().aggregator.scheduler;
                scheduler.handle_job_result(now_ms, Some(output), &RangeVerifier);
            }
            AggregationEvent::Message { from, message } => {
                if matches!(message, Message::Response(_)) {
                    self.run_thread(index, Thread::Services, VERIFICATION_US);
                }
                let Aggregator { scheduler, colluder, .. } =
                    &mut self.machines[index].process_mut().aggregator;
                if let Some(colluder) = colluder {
                    colluder.observe_message(scheduler, from, &message);
                }
                // The next tick acts on it. A node ticks at once, which would slow the simulation.
                return scheduler.handle_message(now_ms, from, message, &RangeVerifier);
            }
        }
        for output in self.tick_aggregator(index) {
            self.handle_aggregation_output(index, output);
        }
    }

    fn tick_aggregator(&mut self, index: usize) -> Vec<Output> {
        self.activate_colluder(index);
        let now = self.machines[index].get_time(self.now_ms);
        let Process { replica, aggregator, height, cpu, .. } = self.machines[index].process_mut();
        let scheduler = &mut aggregator.scheduler;
        if scheduler.peers() != replica.peers() {
            scheduler.handle_peers(replica.peers().clone());
        }
        let status = replica.get_status();
        scheduler.set_trailing(status.is_trailing);
        let is_preemptible = self.now_ms < aggregator.preemptible_until_ms;
        let is_paused = is_preemptible && scheduler.is_yielding(now.monotonic_ms);
        cpu.set_aggregation_paused(1000 * self.now_ms, is_paused);
        let certified_head = GENESIS_END + status.certified_height.0;
        scheduler.handle_head(now.monotonic_ms, GENESIS_END + height.0, certified_head);
        match &mut aggregator.colluder {
            Some(colluder) => colluder.run_tick(now, scheduler),
            None => scheduler.run_tick(now.monotonic_ms),
        }
    }

    fn activate_colluder(&mut self, index: usize) {
        let machine = &self.machines[index];
        let (validator, now) = (machine.context.index, machine.get_time(self.now_ms));
        if let Some(attack) = &machine.attack
            && let Some(strategy) = attack.get_aggregation_strategy(validator, now.unix_ms)
            && self.machines[index].process_mut().aggregator.colluder.is_none()
        {
            let honest = self.machines.iter().filter(|machine| machine.is_honest);
            let colluder =
                Colluder::new(strategy, honest.map(|other| other.context.index).collect());
            self.machines[index].process_mut().aggregator.colluder = Some(colluder);
        }
    }

    fn handle_aggregation_output(&mut self, index: usize, output: Output) {
        let machine = &mut self.machines[index];
        match output {
            Output::Send { to, message } => self.send_aggregation_message(index, &to, message),
            Output::Prove(job) => {
                machine.process_mut().aggregator.preemptible_until_ms =
                    self.now_ms + if job.is_urgent { 0 } else { job.max_pause_ms };
                let output = JobOutput { bytes: encode(&job.span), step_count: job.count_steps() };
                let step_core_us = 1000 * REFERENCE_CORE_COUNT * self.scenario.aggregation.step_ms;
                let event = ProcessEvent::StartBackground {
                    task: BackgroundTask::Aggregation,
                    work_core_us: output.step_count * step_core_us,
                    completion: ProcessEvent::Aggregation(AggregationEvent::Proved(output).into())
                        .into(),
                };
                self.schedule_for_process(index, 0, event);
            }
            // The job's pending poll reports its end.
            Output::Cancel => {
                let cpu = &mut machine.process_mut().cpu;
                cpu.start_background(1000 * self.now_ms, BackgroundTask::Aggregation, 0);
            }
            Output::Store(aggregate) => machine.disk.aggregate = Some(aggregate),
            Output::ReportOffender(peer) => self.push_input(index, Input::Offender(peer)),
        }
    }

    fn send_aggregation_message(&mut self, from: usize, to: &[ValidatorIndex], message: Message) {
        let is_bulk = matches!(message, Message::Response(_));
        let length = count_bytes(&message).max(usize::from(is_bulk) * RANGE_PROOF_BYTES);
        let frame = Frame { length, is_bulk, content: Content::Aggregation(message) };
        self.send_frame(from, to, &frame.into(), 1000 * self.now_ms);
    }
}
