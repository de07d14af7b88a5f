//! What the node's aggregation service does. A range proof is a stand-in: its span's encoding, padded
//! to the size of a batch proof.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_aggregation::adversary::Colluder;
use silverbrook_aggregation::{
    LEAF_LENGTH, Message, Output, RangeProof, Scheduler, Span, Verdict, Verifier,
};
use silverbrook_replica::Replica;
use silverbrook_types::{Height, ValidatorIndex, encode};

use crate::machine::{Machine, Process};
use crate::simulation::{ProcessEvent, Simulation};

/// The genesis proof has one unit.
const GENESIS_END: u64 = LEAF_LENGTH;
const TICK_INTERVAL_MS: u64 = 100;

pub struct Aggregator {
    scheduler: Scheduler,
    colluder: Option<Colluder>,
    /// Separate from the simulation's, so that a change to aggregation leaves other draws alone.
    rng: StdRng,
}

pub enum AggregationEvent {
    Tick,
    /// Arrives only if the link `link_id` is still open.
    Message {
        from: usize,
        link_id: u64,
        message: Message,
    },
    Proved(Span),
}

struct RangeVerifier;

impl Aggregator {
    pub fn new(machine: &Machine, replica: &Replica, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let head = GENESIS_END + machine.disk.get_height().0;
        let (peers, thread_count) = (replica.peers().clone(), machine.context.prover_thread_count);
        let mut scheduler = Scheduler::new(0, peers, thread_count, head, rng.random());
        if let Some(aggregate) = machine.disk.aggregate.clone() {
            scheduler.handle_stored_aggregate(0, aggregate);
        }
        Self { scheduler, colluder: None, rng }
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
            AggregationEvent::Tick => self.schedule_aggregation(index, TICK_INTERVAL_MS, event),
            AggregationEvent::Proved(span) => {
                let bytes = [vec![0; self.scenario.prover.proof_bytes], encode(&span)].concat();
                let scheduler = &mut self.machines[index].process_mut().aggregator.scheduler;
                scheduler.handle_job_result(now_ms, Some(bytes), &RangeVerifier);
            }
            AggregationEvent::Message { from, link_id, message } => {
                let (sender, is_measuring) =
                    (self.machines[from].context.index, self.is_measuring());
                let machine = &mut self.machines[index];
                if machine.links[from] != Some(link_id) {
                    return;
                }
                machine.received_bytes += u64::from(is_measuring) * count_bytes(&message) as u64;
                let Aggregator { scheduler, colluder, .. } = &mut machine.process_mut().aggregator;
                if let Some(colluder) = colluder {
                    colluder.observe_message(scheduler, sender, &message);
                }
                // The next tick acts on it. A node ticks at once, which would slow the simulation.
                return scheduler.handle_message(now_ms, sender, message, &RangeVerifier);
            }
        }
        for output in self.tick_aggregator(index) {
            self.handle_aggregation_output(index, output);
        }
    }

    fn tick_aggregator(&mut self, index: usize) -> Vec<Output> {
        self.activate_colluder(index);
        let now = self.machines[index].get_time(self.now_ms);
        let Process { replica, aggregator, height, .. } = self.machines[index].process_mut();
        let scheduler = &mut aggregator.scheduler;
        if scheduler.peers() != replica.peers() {
            scheduler.handle_peers(replica.peers().clone());
        }
        let certified_head = GENESIS_END + replica.get_status().certified_height.0;
        scheduler.handle_head(now.monotonic_ms, GENESIS_END + height.0, certified_head);
        replica.set_min_batch_interval_ms(scheduler.get_min_batch_interval_ms());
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
            Output::Send { to, message } => self.send_aggregation_message(index, &to, &message),
            Output::Prove(job) => {
                let thread_count = u64::from(machine.context.prover_thread_count);
                let step_ms = self.scenario.aggregation.step_ms * 8 / thread_count;
                let event = AggregationEvent::Proved(job.span);
                self.schedule_aggregation(index, job.count_steps() * step_ms, event);
            }
            Output::Store(aggregate) => machine.disk.aggregate = Some(aggregate),
            Output::ReportOffender(peer) => {
                let now = machine.get_time(self.now_ms);
                machine.process_mut().replica.handle_malformed(now, peer);
                self.wake_at(index, self.now_ms);
            }
        }
    }

    fn send_aggregation_message(&mut self, from: usize, to: &[ValidatorIndex], message: &Message) {
        let (length, is_bulk) = (count_bytes(message), matches!(message, Message::Response(_)));
        if self.is_measuring() && self.machines[from].is_honest {
            self.report.count_messages("aggregation", to.len(), length);
        }
        let recipients: Vec<_> = to.iter().flat_map(|&peer| self.find_machines(peer)).collect();
        for recipient in recipients {
            let Some(link_id) = self.machines[from].links[recipient] else { continue };
            let sent_ms = self.network.transmit_frame(self.now_ms, from, length, is_bulk, 0);
            let rng = &mut self.machines[from].process_mut().aggregator.rng;
            for delay_ms in self.network.draw_delays(rng, from, recipient).into_iter().flatten() {
                let event = AggregationEvent::Message { from, link_id, message: message.clone() };
                self.schedule_aggregation(recipient, sent_ms - self.now_ms + delay_ms, event);
            }
        }
    }
}

fn count_bytes(message: &Message) -> usize {
    borsh::object_length(message).expect("a message is shorter than the address space")
}
