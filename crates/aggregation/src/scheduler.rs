//! One validator's part in aggregation: coordinator, worker and holder of the aggregate.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use silverbrook_types::{Committee, ValidatorIndex};

use crate::election::{Election, Progress};
use crate::exchange::Exchange;
use crate::handover::Handover;
use crate::lag::LagTracker;
use crate::plan::Plan;
use crate::pool::Pool;
use crate::task::Work;
use crate::{Config, Job, Message, Position, RangeProof, Span, Task, TaskResult};

#[derive(Clone, Debug)]
pub enum Output {
    /// Never to this validator. Loss is tolerated.
    Send { to: Vec<ValidatorIndex>, message: Message },
    /// Run it, and pass the result to [`Scheduler::handle_task_result`].
    Task(Task),
    /// A verified aggregate, longer than every earlier one. Once it is durable, the batch proofs
    /// that it covers may be deleted.
    Store(RangeProof),
}

/// Times are monotonic milliseconds.
pub struct Scheduler {
    config: Config,
    index: ValidatorIndex,
    validator_count: usize,
    connected_peers: BTreeSet<ValidatorIndex>,
    lag: LagTracker,
    election: Election,
    exchange: Exchange,
    handover: Handover,
    plan: Plan,
    pool: Pool,
    aggregate: Option<RangeProof>,
    aggregate_time_ms: u64,
    requested_position: Position,
    /// The head at which the chain was last found idle, and when.
    idle_flush: (Position, u64),
    /// The coordinator's job, held until this validator has finalized its end.
    waiting_job: Option<(ValidatorIndex, Job)>,
    running_span: Option<Span>,
    /// The aggregate end that the successors last heard.
    announced_end: Position,
    outputs: VecDeque<Output>,
}

impl Scheduler {
    /// `aggregate` is the stored one, and `head` is the position of the last finalized batch, or the
    /// end of the genesis proof: a non-zero multiple of `step_length`. Peers start disconnected.
    pub fn new(
        config: Config,
        committee: &Committee,
        index: ValidatorIndex,
        aggregate: Option<RangeProof>,
        head: Position,
        seed: u64,
        now_ms: u64,
    ) -> Self {
        let aggregate_end = aggregate.as_ref().map_or(0, |aggregate| aggregate.span.end);
        let progress = Progress { time_ms: now_ms, aggregate_end, head };
        let election = Election::new(config, committee, index, progress);
        let mut scheduler = Self {
            config,
            index,
            validator_count: committee.size(),
            connected_peers: BTreeSet::new(),
            lag: LagTracker::new(now_ms, head),
            handover: Handover::new(election.get_coordinator()),
            election,
            exchange: Exchange::new(committee, index, seed),
            plan: Plan::default(),
            pool: Pool::new(config, index),
            aggregate: None,
            aggregate_time_ms: now_ms,
            requested_position: 0,
            idle_flush: (head, now_ms),
            waiting_job: None,
            running_span: None,
            announced_end: aggregate_end,
            outputs: VecDeque::new(),
        };
        if let Some(aggregate) = aggregate {
            scheduler.set_aggregate(now_ms, aggregate);
        }
        scheduler
    }

    /// Every batch up to `head` is finalized, and the backend can read it.
    pub fn handle_head(&mut self, now_ms: u64, head: Position) {
        self.lag.record_head(now_ms, head);
        self.lag.record_aggregate(self.get_aggregate_end());
    }

    /// A verified aggregate was stored by other means, such as a state sync.
    pub fn handle_stored_aggregate(&mut self, now_ms: u64, aggregate: RangeProof) {
        if aggregate.span.end > self.get_aggregate_end() {
            self.set_aggregate(now_ms, aggregate);
        }
    }

    /// A client waits for an aggregate that reaches `position`.
    pub fn handle_flush_request(&mut self, now_ms: u64, position: Position) {
        if position.min(self.lag.head) > self.requested_position {
            self.requested_position = position.min(self.lag.head);
            self.send_flush_request(now_ms);
        }
    }

    pub fn handle_link(&mut self, now_ms: u64, peer: ValidatorIndex, is_connected: bool) {
        self.pool.abandon_job(now_ms, peer);
        if is_connected {
            self.connected_peers.insert(peer);
            self.send_message(now_ms, peer, self.create_status());
        } else {
            self.connected_peers.remove(&peer);
        }
    }

    pub fn handle_message(&mut self, now_ms: u64, from: ValidatorIndex, message: Message) {
        if from.as_usize() >= self.validator_count {
            return;
        }
        match message {
            Message::Status { term_vote, aggregate_end } => {
                self.election.record_vote(from, term_vote);
                self.exchange.record_announcement(from, aggregate_end);
            }
            Message::Probe(position) => {
                if self.get_aggregate_end() > position {
                    self.send_message(now_ms, from, self.create_status());
                }
            }
            Message::Flush(position) => {
                // The sender may be a few batches ahead, but cannot make the request permanent.
                let position = position.min(self.lag.head + self.config.step_length);
                self.requested_position = self.requested_position.max(position);
            }
            Message::Job(job) => self.handle_job(now_ms, from, job),
            Message::JobResult { span, bytes } => {
                if self.pool.admit_result(now_ms, from, span, bytes.is_some())
                    && let Some(bytes) = bytes
                {
                    let proof = RangeProof { span, bytes };
                    self.start_task(Work::VerifyJobResult { worker: from, proof });
                }
            }
            Message::RunningJob(span) => {
                if self.is_finalized(span)
                    && self.handover.is_in_progress(now_ms)
                    && self.get_coordinator() == self.index
                {
                    self.pool.adopt_job(now_ms, from, span);
                }
            }
            Message::Handover(proof) => {
                if self.is_finalized(proof.span) && self.handover.admit_range(now_ms, from) {
                    self.start_task(Work::VerifyHandover { peer: from, proof });
                }
            }
            Message::AggregateRequest => {
                let is_admitted = self.exchange.admit_request(now_ms, from);
                let aggregate = self.aggregate.clone().filter(|_| is_admitted);
                self.send_message(now_ms, from, Message::AggregateResponse(aggregate));
            }
            Message::AggregateResponse(proof) => {
                let is_useful = self.create_usefulness_test();
                let proof =
                    proof.filter(|proof| proof.span.start == 0 && is_useful(proof.span.end));
                if self.exchange.admit_response(now_ms, from, proof.is_some())
                    && let Some(proof) = proof
                {
                    self.start_task(Work::VerifyAggregate { peer: from, proof });
                }
            }
        }
    }

    pub fn handle_task_result(&mut self, now_ms: u64, TaskResult { work, result }: TaskResult) {
        match work {
            Work::Prove { coordinator, job } => {
                self.running_span = None;
                let message =
                    Message::JobResult { span: job.span, bytes: result.ok().map(Arc::new) };
                for to in BTreeSet::from([coordinator, self.get_coordinator()]) {
                    self.send_message(now_ms, to, message.clone());
                }
            }
            Work::VerifyJobResult { worker, proof } => {
                self.pool.record_verification(now_ms, worker, result.is_ok());
                if result.is_ok() {
                    self.insert_range(proof.clone());
                    if self.get_coordinator() != self.index {
                        self.handover.queue_range(proof);
                    }
                }
            }
            Work::VerifyHandover { proof, .. } if result.is_ok() => self.insert_range(proof),
            Work::VerifyHandover { .. } => self.handover.record_invalid_range(),
            Work::VerifyAggregate { peer, proof } => {
                self.exchange.record_verification(now_ms, peer, result.is_ok());
                if result.is_ok() && proof.span.end > self.get_aggregate_end() {
                    self.store_aggregate(now_ms, proof);
                }
            }
        }
    }

    /// Runs all timers and starts new work. Call it about every 100 ms and after each task result.
    pub fn handle_tick(&mut self, now_ms: u64) {
        self.publish_prefix(now_ms);
        let (aggregate_end, head) = (self.get_aggregate_end(), self.lag.head);
        let progress = Progress { time_ms: now_ms, aggregate_end, head };
        let must_send_vote = self.election.update_term(progress, &self.connected_peers);
        self.announce_status(must_send_vote);
        if aggregate_end < head
            && let Some(peer) = self.exchange.poll_probe(now_ms, &self.connected_peers)
        {
            self.send_message(now_ms, peer, Message::Probe(aggregate_end));
            // The request may have been lost, or sent to an earlier coordinator.
            self.send_flush_request(now_ms);
        }
        self.send_handover(now_ms);
        let is_useful = self.create_usefulness_test();
        if let Some(peer) = self.exchange.poll_request(now_ms, &self.connected_peers, is_useful) {
            self.send_message(now_ms, peer, Message::AggregateRequest);
        }
        self.start_waiting_job();
        self.pool.expire_jobs(now_ms);
        self.assign_jobs(now_ms);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// 0 without an aggregate.
    pub fn get_aggregate_end(&self) -> Position {
        self.aggregate.as_ref().map_or(0, |aggregate| aggregate.span.end)
    }

    /// How long the oldest position outside the aggregate has waited, at most since this start.
    pub fn get_lag_ms(&self, now_ms: u64) -> u64 {
        self.lag.get_lag_ms(now_ms)
    }

    pub fn get_coordinator(&self) -> ValidatorIndex {
        self.election.get_coordinator()
    }

    /// Whether this validator is in the coordinator's pool while no worker is suspended.
    pub fn is_worker(&self) -> bool {
        self.election.list_ranking().take(self.config.pool_size).any(|it| it == self.index)
    }

    fn handle_job(&mut self, now_ms: u64, from: ValidatorIndex, job: Job) {
        if (from == self.election.get_coordinator() || from == self.index)
            && self.running_span.is_none()
            && job.is_well_formed(&self.config)
            && job.span.end > self.get_aggregate_end()
        {
            self.waiting_job = Some((from, job));
            self.start_waiting_job();
        } else {
            self.send_message(now_ms, from, Message::JobResult { span: job.span, bytes: None });
        }
    }

    fn start_waiting_job(&mut self) {
        let ready_job = self.waiting_job.take_if(|(_, job)| job.span.end <= self.lag.head);
        if let Some((coordinator, job)) = ready_job {
            self.running_span = Some(job.span);
            self.start_task(Work::Prove { coordinator, job });
        }
    }

    fn assign_jobs(&mut self, now_ms: u64) {
        let is_coordinator = self.election.get_coordinator() == self.index;
        if !(is_coordinator || self.election.is_backup_active())
            || self.handover.is_in_progress(now_ms)
        {
            return;
        }
        let flush_target = self.update_flush_target(now_ms);
        loop {
            let running = self.pool.list_running_spans();
            let ranking = self.election.list_ranking().filter(|validator| {
                *validator == self.index
                    || is_coordinator && self.connected_peers.contains(validator)
            });
            let worker = self.pool.select_worker(now_ms, ranking);
            let job = self.plan.choose_job(&self.config, &running, self.lag.head, flush_target);
            let (Some(worker), Some(job)) = (worker, job) else { return };
            self.pool.assign_job(now_ms, worker, job.span);
            self.send_message(now_ms, worker, Message::Job(job));
        }
    }

    /// The position up to which a step that is not full is worth its cost.
    fn update_flush_target(&mut self, now_ms: u64) -> Position {
        let (idle_head, flush_time_ms) = self.idle_flush;
        // The interval keeps a trickle of batches from costing one step each.
        if self.lag.head > idle_head
            && now_ms >= self.lag.head_time_ms + self.config.idle_delay_ms
            && now_ms >= flush_time_ms + self.config.publish_interval_ms
        {
            self.idle_flush = (self.lag.head, now_ms);
        }
        let overdue = self.lag.find_position_older_than(now_ms, self.config.flush_delay_ms);
        overdue.max(self.idle_flush.0).max(self.requested_position).min(self.lag.head)
    }

    fn publish_prefix(&mut self, now_ms: u64) {
        let aggregate_end = self.get_aggregate_end();
        if let Some(prefix) =
            self.plan.get_prefix().filter(|prefix| prefix.span.end > aggregate_end)
            && (now_ms >= self.aggregate_time_ms + self.config.publish_interval_ms
                || prefix.span.end >= self.lag.head
                || self.requested_position > aggregate_end)
        {
            self.store_aggregate(now_ms, prefix.clone());
        }
    }

    fn store_aggregate(&mut self, now_ms: u64, aggregate: RangeProof) {
        self.outputs.push_back(Output::Store(aggregate.clone()));
        self.set_aggregate(now_ms, aggregate);
    }

    fn set_aggregate(&mut self, now_ms: u64, aggregate: RangeProof) {
        self.lag.record_aggregate(aggregate.span.end);
        self.insert_range(aggregate.clone());
        (self.aggregate, self.aggregate_time_ms) = (Some(aggregate), now_ms);
    }

    fn insert_range(&mut self, proof: RangeProof) {
        let span = proof.span;
        if self.plan.insert_range(proof) {
            self.pool.supersede_jobs(span);
        }
    }

    /// An aggregate is useful if it is longer than this validator's, which can check its end.
    fn create_usefulness_test(&self) -> impl Fn(Position) -> bool + use<> {
        let useful_ends = self.get_aggregate_end() + 1..=self.lag.head;
        move |end| useful_ends.contains(&end)
    }

    fn create_status(&self) -> Message {
        let term_vote = self.election.get_own_vote();
        Message::Status { term_vote, aggregate_end: self.get_aggregate_end() }
    }

    fn is_finalized(&self, span: Span) -> bool {
        span.start < span.end && span.end <= self.lag.head
    }

    fn announce_status(&mut self, must_send_vote: bool) {
        let peers = if must_send_vote { &self.connected_peers } else { &self.exchange.successors };
        if must_send_vote || self.announced_end < self.get_aggregate_end() {
            let (to, message) = (peers.iter().copied().collect(), self.create_status());
            self.outputs.push_back(Output::Send { to, message });
            self.announced_end = self.get_aggregate_end();
        }
    }

    fn send_handover(&mut self, now_ms: u64) {
        let coordinator = self.get_coordinator();
        if self.handover.update_coordinator(now_ms, coordinator) == Some(self.index) {
            self.plan.list_ranges().for_each(|range| self.handover.queue_range(range.clone()));
        }
        if self.handover.poll_job_report(now_ms)
            && let Some(span) = self.running_span
        {
            self.send_message(now_ms, coordinator, Message::RunningJob(span));
        }
        if let Some(range) = self.handover.poll_range(now_ms) {
            self.send_message(now_ms, coordinator, Message::Handover(range));
        }
    }

    fn send_flush_request(&mut self, now_ms: u64) {
        if self.requested_position > self.get_aggregate_end() {
            let message = Message::Flush(self.requested_position);
            self.send_message(now_ms, self.election.get_coordinator(), message);
        }
    }

    /// The coordinator is its own worker through the same messages, so it verifies its own proofs.
    fn send_message(&mut self, now_ms: u64, to: ValidatorIndex, message: Message) {
        if to == self.index {
            self.handle_message(now_ms, to, message);
        } else {
            self.outputs.push_back(Output::Send { to: vec![to], message });
        }
    }

    fn start_task(&mut self, work: Work) {
        self.outputs.push_back(Output::Task(Task(work)));
    }
}
