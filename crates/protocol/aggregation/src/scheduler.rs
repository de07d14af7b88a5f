//! One validator's part in aggregation: it picks and proves tasks, and holds the aggregate.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use silverbrook_peers::PeerTable;
use silverbrook_types::ValidatorIndex;

use crate::claims::Claims;
use crate::gossip::Gossip;
use crate::interface::Outbox;
use crate::lag::{BatchThrottle, LagTracker};
use crate::range_server::RangeServer;
use crate::range_store::RangeStore;
use crate::timing::{TaskTimers, Timing};
use crate::tree::{Backlog, Task};
use crate::{
    Job, JobOutput, LEAF_LENGTH, Message, Output, Position, RangeProof, Span, Verdict, Verifier,
};

/// A job starts this long after its claim at the earliest, so that a concurrent claim can arrive.
const CLAIM_DELAY_MS: u64 = 100;
/// A new scheduler claims nothing for this long, so that its links connect and deliver earlier claims.
const START_DELAY_MS: u64 = 500;
/// A validator further behind than this neither proves nor slows ordering: it is catching up, and
/// its peers have aggregated its backlog.
const MAX_POSITIONS_BEHIND: u64 = 64;
/// From this lag, such a validator fetches an aggregate that it can verify only later. If it stays
/// further behind than its peers' aggregates, it would otherwise never get one.
const EARLY_REQUEST_LAG_MS: u64 = 10_000;

/// Times are monotonic milliseconds.
pub struct Scheduler {
    peers: PeerTable,
    aggregate: Option<RangeProof>,
    lag: LagTracker,
    throttle: BatchThrottle,
    timing: Timing,
    claims: Claims,
    ranges: RangeStore,
    server: RangeServer,
    gossip: Gossip,
    state: WorkerState,
    start_time_ms: u64,
    /// The tasks that are ready and unclaimed, and those whose inputs were verified here.
    unclaimed_tasks: TaskTimers,
    verified_tasks: TaskTimers,
    /// The oldest open request. The first is for the backlog at the start, whose age is unknown.
    requested_position: Position,
    leaf_length: u64,
    /// By genesis unit.
    unit_step_counts: Vec<u64>,
    certified_head: Position,
    is_trailing: bool,
    rng: StdRng,
    outbox: Outbox,
}

enum WorkerState {
    Idle,
    /// Waits for concurrent claims and for the inputs.
    Claimed {
        task: Task,
        claim_time_ms: u64,
    },
    Proving {
        task: Task,
        start_time_ms: u64,
        /// As planned. A leader can raise the actual count.
        step_count: u64,
    },
    /// The job is obsolete, and has yet to end.
    Cancelled,
    /// The last job failed, for example because a batch proof is missing here.
    Suspended {
        until_ms: u64,
    },
}

impl Scheduler {
    /// `head` is the position of the last finalized batch, or the end of the genesis proof: a
    /// non-zero multiple of the leaf length. With no threads it takes no task. No peer may know `seed`.
    pub fn new(
        now_ms: u64,
        peers: PeerTable,
        prover_thread_count: u16,
        head: Position,
        seed: u64,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut timing = Timing::new(prover_thread_count, &mut rng);
        timing.update_rank_count(&peers);
        Self {
            aggregate: None,
            lag: LagTracker::new(now_ms, head),
            throttle: BatchThrottle::default(),
            timing,
            claims: Claims::default(),
            ranges: RangeStore::new(peers.validator_count()),
            server: RangeServer::new(peers.validator_count()),
            gossip: Gossip::new(peers.validator_count()),
            state: WorkerState::Idle,
            start_time_ms: now_ms,
            unclaimed_tasks: TaskTimers::default(),
            verified_tasks: TaskTimers::default(),
            requested_position: head,
            leaf_length: LEAF_LENGTH,
            unit_step_counts: Vec::new(),
            certified_head: head,
            is_trailing: false,
            rng,
            outbox: Outbox::default(),
            peers,
        }
    }

    /// For a ledger whose steps all take more than [`LEAF_LENGTH`] batches. Its validators must agree on it.
    #[must_use]
    pub fn with_leaf_length(self, leaf_length: u64) -> Self {
        Self { leaf_length, ..self }
    }

    /// Sets the work of the first leaves in steps, which lengthens the timeouts of their claims.
    #[must_use]
    pub fn with_genesis_units(self, unit_step_counts: Vec<u64>) -> Self {
        Self { unit_step_counts, ..self }
    }

    /// Every batch up to `head` is finalized and readable, and peers have certified `certified_head`.
    pub fn handle_head(&mut self, now_ms: u64, head: Position, certified_head: Position) {
        self.certified_head = certified_head;
        self.lag.record_head(now_ms, head);
        self.lag.record_aggregate(self.get_aggregate_end());
    }

    /// Rule O6: this validator responds much more slowly than most, and a quorum may need its votes.
    pub fn set_trailing(&mut self, is_trailing: bool) {
        self.is_trailing = is_trailing;
    }

    /// Whether this validator leaves tasks to its peers. The caller then pauses a running job, for up
    /// to [`Job::max_pause_ms`].
    pub fn is_yielding(&self, now_ms: u64) -> bool {
        self.is_trailing && self.get_lag_ms(now_ms) < self.timing.get_yielding_lag_ms()
    }

    /// A verified aggregate is in storage, from before a restart or from a state sync.
    pub fn handle_stored_aggregate(&mut self, now_ms: u64, aggregate: RangeProof) {
        if aggregate.span.end > self.get_aggregate_end() {
            self.lag.record_aggregate(aggregate.span.end);
            self.gossip.announce_aggregate(now_ms, aggregate.span, &mut self.outbox);
            self.aggregate = Some(aggregate);
            self.ranges.remove_obsolete_nodes(self.get_backlog());
            self.server.remove_obsolete_nodes(self.get_backlog());
        }
    }

    /// A client waits for an aggregate that reaches `position`, so an extension is due as soon as it
    /// is ready. Repeat the call until then, because an earlier request comes first.
    pub fn handle_flush_request(&mut self, position: Position) {
        if self.requested_position <= self.get_aggregate_end() {
            self.requested_position = position.min(self.lag.head());
        }
    }

    /// Call when the table has changed.
    pub fn handle_peers(&mut self, peers: PeerTable) {
        let usable_peers = peers.usable().as_slice().iter().copied();
        let new_peers: Vec<_> = usable_peers.filter(|&peer| !self.peers.is_usable(peer)).collect();
        for node in self.server.list_nodes() {
            self.outbox.send_message(&new_peers, Message::Announcement(node));
        }
        if let WorkerState::Claimed { task, .. } | WorkerState::Proving { task, .. } = &self.state {
            self.outbox.send_message(&new_peers, Message::Claim(task.span));
        }
        self.ranges.remove_unusable_sources(&peers);
        self.timing.update_rank_count(&peers);
        self.peers = peers;
    }

    pub fn handle_message(
        &mut self,
        now_ms: u64,
        from: ValidatorIndex,
        message: Message,
        verifier: &impl Verifier,
    ) {
        if from.as_usize() >= self.peers.validator_count() || self.peers.is_banned(from) {
            return;
        }
        if let Some((sender, proof)) = self.gossip.take_early_response(self.lag.head()) {
            self.verify_response(now_ms, sender, proof, verifier);
        }
        let backlog = self.get_backlog();
        match message {
            Message::Announcement(span) if span.is_aggregate() => {
                self.gossip.record_announcement(from, span.end);
            }
            Message::Claim(span) | Message::Announcement(span) if !backlog.is_relevant(span) => {}
            Message::Claim(span) => self.claims.record_claim(now_ms, from, span),
            Message::Announcement(node) => self.ranges.record_announcement(from, node),
            Message::Subscription(position) => {
                self.gossip.record_subscription(now_ms, from);
                if backlog.aggregate_end > position {
                    let span = Span::from_origin(backlog.aggregate_end);
                    self.outbox.send_message(&[from], Message::Announcement(span));
                }
            }
            Message::Request(span) if span.is_aggregate() => {
                if let Some(aggregate) = &self.aggregate
                    && self.gossip.admit_request(now_ms, from)
                {
                    self.outbox.send_message(&[from], Message::Response(aggregate.clone()));
                }
            }
            Message::Request(node) => self.server.record_request(from, node),
            Message::Response(proof) => self.handle_response(now_ms, from, proof, verifier),
        }
    }

    /// `output` is that of the last [`Output::Prove`], or `None` if that job failed or ended early.
    pub fn handle_job_result(
        &mut self,
        now_ms: u64,
        output: Option<JobOutput>,
        verifier: &impl Verifier,
    ) {
        if matches!(self.state, WorkerState::Cancelled) {
            self.state = WorkerState::Idle;
        }
        let WorkerState::Proving { task, start_time_ms, .. } = &self.state else { return };
        let step_count = output.as_ref().map_or(1, |output| output.step_count.max(1));
        let proof =
            output.map(|output| RangeProof { span: task.span, bytes: Arc::new(output.bytes) });
        let Some(proof) = proof.filter(|proof| verifier.verify_range(proof) == Verdict::Valid)
        else {
            // Outlasts the claim, so that a peer takes the task.
            let until_ms = now_ms + 4 * self.get_claim_timeout_ms(now_ms, task.span);
            self.state = WorkerState::Suspended { until_ms };
            return;
        };
        self.timing.record_job(now_ms, *start_time_ms, step_count);
        self.state = WorkerState::Idle;
        self.publish_node(&proof);
        self.insert_proof(now_ms, proof);
    }

    /// Runs all timers, starts new work, and returns the outputs since the last call. Call it at
    /// least every 100 ms.
    pub fn run_tick(&mut self, now_ms: u64) -> Vec<Output> {
        let (backlog, mut claims) = (self.get_backlog(), std::mem::take(&mut self.claims));
        claims.retain(|span, claim| {
            backlog.is_relevant(span)
                && self.peers.is_usable(claim.claimant)
                && now_ms < claim.time_ms + self.get_claim_timeout_ms(now_ms, span)
        });
        self.claims = claims;
        self.cancel_obsolete_job(now_ms);
        let bounds = (backlog, self.get_max_response_end(now_ms));
        self.gossip.handle_tick(now_ms, bounds, &self.peers, &mut self.rng, &mut self.outbox);
        self.server.send_responses(now_ms, &mut self.outbox);
        let running_lag_ms = self.lag.record_tick(now_ms);
        if self.is_catching_up() {
            self.throttle.record_backlog(now_ms, 0, 0);
            return self.outbox.take_outputs();
        }
        let lag_ms = self.get_lag_ms(now_ms);
        self.throttle.record_backlog(
            now_ms,
            running_lag_ms,
            backlog.head.saturating_sub(backlog.aggregate_end),
        );
        if matches!(self.state, WorkerState::Suspended { until_ms } if now_ms >= until_ms) {
            self.state = WorkerState::Idle;
        }
        self.abandon_lost_claim(now_ms);
        let takes_task = self.timing.has_threads() && !self.is_yielding(now_ms);
        if !takes_task && matches!(self.state, WorkerState::Idle) {
            return self.outbox.take_outputs();
        }
        let is_hedging = lag_ms >= self.timing.get_hedging_lag_ms(now_ms);
        // A backoff keeps work on few validators, which is not worth slowing ordering for.
        self.claim_task(now_ms, is_hedging || self.get_min_batch_interval_ms() > 0);
        self.advance_claimed_task(now_ms);
        let tasks = self.list_tasks(now_ms, |node| self.ranges.get_proof(node).is_some());
        self.verified_tasks.replace_tasks(now_ms, &tasks);
        if is_hedging {
            self.hedge_tasks(now_ms, tasks);
        }
        self.outbox.take_outputs()
    }

    /// 0 without an aggregate.
    pub fn get_aggregate_end(&self) -> Position {
        self.aggregate.as_ref().map_or(0, |aggregate| aggregate.span.end)
    }

    /// How long the oldest position outside the aggregate has waited, at most since this start.
    pub fn get_lag_ms(&self, now_ms: u64) -> u64 {
        self.lag.get_lag_ms(now_ms)
    }

    /// Rule A8: the least time between two batches. It is 0 unless honest capacity is short.
    pub fn get_min_batch_interval_ms(&self) -> u64 {
        self.throttle.get_interval_ms()
    }

    /// Whether the lag has recently exceeded half of the throttle's. Rule O5 then slows a small ledger.
    pub fn is_behind(&self) -> bool {
        self.throttle.is_behind()
    }

    pub fn peers(&self) -> &PeerTable {
        &self.peers
    }

    pub(crate) fn get_backlog(&self) -> Backlog {
        Backlog {
            aggregate_end: self.get_aggregate_end(),
            head: self.lag.head(),
            leaf_length: self.leaf_length,
        }
    }

    /// Starts `task` if no job runs and all of its inputs are held.
    pub(crate) fn try_start_job(&mut self, now_ms: u64, task: Task) {
        let ranges = task.inputs.iter().map(|&span| self.get_proof(span).cloned());
        if let Some(ranges) = ranges.collect()
            && self.can_start_job()
        {
            let claim_age_ms = match self.state {
                WorkerState::Claimed { claim_time_ms, .. } => now_ms - claim_time_ms,
                _ => 0,
            };
            let slack_ms = self.timing.get_max_pause_ms(now_ms, self.estimate_steps(task.span));
            let max_pause_ms = slack_ms.saturating_sub(claim_age_ms);
            let is_urgent = self.get_lag_ms(now_ms) >= self.timing.get_urgent_lag_ms(now_ms)
                && !self.is_yielding(now_ms);
            let job = Job {
                span: task.span,
                ranges,
                max_pause_ms,
                is_urgent,
                leaf_length: self.leaf_length,
            };
            let step_count = job.count_steps().max(self.estimate_steps(task.span));
            self.state = WorkerState::Proving { task, start_time_ms: now_ms, step_count };
            self.outbox.push(Output::Prove(job));
        }
    }

    /// Rule A2. An announcement only starts a download, or a liar could stop aggregation.
    fn cancel_obsolete_job(&mut self, now_ms: u64) {
        let WorkerState::Proving { ref task, start_time_ms, step_count } = self.state else {
            return;
        };
        let span = task.span;
        if let Some(proof) = self.ranges.get_proof(span).cloned() {
            // Its source may withhold it from the validators that rely on this one's claim.
            self.publish_node(&proof);
        } else if self.get_backlog().is_relevant(span) {
            return self.ranges.request_proof(now_ms, span, &mut self.outbox);
        }
        self.timing.record_cancelled_job(now_ms, start_time_ms, step_count);
        self.state = WorkerState::Cancelled;
        self.outbox.push(Output::Cancel);
    }

    /// Rule A3: announces and serves a verified `proof`, if it is of a relevant node.
    fn publish_node(&mut self, proof: &RangeProof) {
        if !proof.span.is_aggregate() && self.get_backlog().is_relevant(proof.span) {
            self.broadcast_message(Message::Announcement(proof.span));
            self.server.insert_proof(proof.clone());
        }
    }

    /// Rule A7.
    fn handle_response(
        &mut self,
        now_ms: u64,
        from: ValidatorIndex,
        proof: RangeProof,
        verifier: &impl Verifier,
    ) {
        let was_requested = if proof.span.is_aggregate() {
            self.gossip.admit_response(from)
        } else {
            self.ranges.admit_response(from, proof.span)
        };
        if !was_requested || proof.span.end > self.get_max_response_end(now_ms) {
            return;
        }
        if proof.span.end <= self.lag.head() {
            self.verify_response(now_ms, from, proof, verifier);
        } else if proof.span.is_aggregate() {
            self.gossip.hold_early_response(from, proof);
        }
    }

    fn is_catching_up(&self) -> bool {
        self.certified_head > self.lag.head() + MAX_POSITIONS_BEHIND
    }

    fn get_max_response_end(&self, now_ms: u64) -> Position {
        let accepts_early = self.is_catching_up()
            && self.get_lag_ms(now_ms) >= EARLY_REQUEST_LAG_MS
            && !self.gossip.has_early_response();
        if accepts_early { self.certified_head } else { self.lag.head() }
    }

    /// `proof` was requested, and ends at a finalized position.
    fn verify_response(
        &mut self,
        now_ms: u64,
        from: ValidatorIndex,
        proof: RangeProof,
        verifier: &impl Verifier,
    ) {
        if proof.span.end > self.get_aggregate_end() {
            match verifier.verify_range(&proof) {
                Verdict::Valid => {
                    if proof.span.is_aggregate() {
                        self.gossip.record_delivery(from, proof.span.end);
                    } else {
                        self.server.record_supplied_proof(from);
                    }
                    self.insert_proof(now_ms, proof);
                }
                Verdict::Invalid => self.outbox.push(Output::ReportOffender(from)),
                Verdict::Unknown => {}
            }
        }
    }

    /// Rule A2: claims a task that has been ready and unclaimed for this validator's backoff.
    fn claim_task(&mut self, now_ms: u64, is_late: bool) {
        if now_ms < self.start_time_ms + START_DELAY_MS {
            return;
        }
        let mut tasks = self.list_tasks(now_ms, |node| self.ranges.is_available(now_ms, node));
        tasks.retain(|task| self.claims.find_claimant(task.span).is_none());
        self.unclaimed_tasks.replace_tasks(now_ms, &tasks);
        tasks.retain(|task| {
            let is_urgent = is_late || self.is_requested(task);
            self.unclaimed_tasks.get_age_ms(now_ms, task)
                >= self.timing.get_backoff_ms(now_ms, is_urgent)
        });
        if matches!(self.state, WorkerState::Idle)
            && let Some(task) = self.choose_task(&tasks, 3)
        {
            self.broadcast_message(Message::Claim(task.span));
            self.state = WorkerState::Claimed { task, claim_time_ms: now_ms };
        }
    }

    /// Rule A2.
    fn abandon_lost_claim(&mut self, now_ms: u64) {
        let WorkerState::Claimed { task, .. } = &self.state else { return };
        let is_available =
            |&span| self.get_proof(span).is_some() || self.ranges.is_available(now_ms, span);
        let claimant = self.claims.find_claimant(task.span);
        if claimant.is_some_and(|claimant| claimant < self.peers.own_index())
            || !self.get_backlog().is_relevant(task.span)
            || !task.inputs.iter().all(is_available)
        {
            self.state = WorkerState::Idle;
        }
    }

    /// Rule A2: downloads the inputs of the claimed task, and then starts it.
    fn advance_claimed_task(&mut self, now_ms: u64) {
        let WorkerState::Claimed { task, claim_time_ms } = &self.state else { return };
        if now_ms >= claim_time_ms + CLAIM_DELAY_MS {
            for &input in &task.inputs {
                self.ranges.request_proof(now_ms, input, &mut self.outbox);
            }
            self.try_start_job(now_ms, task.clone());
        }
    }

    /// Rule A4: ignores all but new claims, and counts only the proofs that were verified here. Unclaimed tasks
    /// come first, so that hedging takes no capacity from a backlog.
    fn hedge_tasks(&mut self, now_ms: u64, mut tasks: Vec<Task>) {
        for node in self.get_backlog().list_nodes() {
            self.ranges.request_proof(now_ms, node, &mut self.outbox);
        }
        tasks.retain(|task| {
            let delay_ms = self.timing.get_hedging_delay_ms(now_ms, self.estimate_steps(task.span));
            self.verified_tasks.get_age_ms(now_ms, task) >= delay_ms
                && self
                    .claims
                    .find_first_time_ms(task.span)
                    .is_none_or(|time_ms| now_ms >= time_ms + delay_ms)
                && !self.ranges.is_response_expected(now_ms, task.span)
        });
        if matches!(self.state, WorkerState::Idle)
            && let Some(task) = self.choose_task(&tasks, 1)
        {
            self.broadcast_message(Message::Claim(task.span));
            self.try_start_job(now_ms, task);
        }
    }

    /// The extension if it is due, and then the nodes from the lowest.
    fn list_tasks(&self, now_ms: u64, has_proof: impl Fn(Span) -> bool) -> Vec<Task> {
        let backlog = self.get_backlog();
        let is_due = self.get_lag_ms(now_ms) >= self.timing.get_extension_lag_ms(now_ms);
        let extension =
            backlog.plan_extension(&has_proof).filter(|task| is_due || self.is_requested(task));
        extension.into_iter().chain(backlog.list_node_tasks(&has_proof)).collect()
    }

    /// Whether `task` is a node up to the requested position, or an extension over all of those.
    fn is_requested(&self, task: &Task) -> bool {
        let (position, span) = (self.requested_position, task.span);
        match span.is_aggregate() && !task.inputs.is_empty() {
            true => (self.get_aggregate_end() + 1..span.end + self.leaf_length).contains(&position),
            false => span.end <= position,
        }
    }

    /// Weights the `k`-th task by `k` to the power of `-exponent`. The first tasks hold the aggregate back,
    /// but validators must rarely pick the same one. That costs a claim only a delay, and a hedge a step.
    fn choose_task(&mut self, tasks: &[Task], exponent: i32) -> Option<Task> {
        let indexed: Vec<_> = tasks.iter().enumerate().collect();
        let choice = indexed
            .choose_weighted(&mut self.rng, |&(index, _)| ((index + 1) as f64).powi(-exponent));
        choice.ok().map(|&(_, task)| task.clone())
    }

    /// The timeouts for one step allow for every task but a genesis unit.
    fn estimate_steps(&self, span: Span) -> u64 {
        let step_count = self.unit_step_counts.get((span.start / self.leaf_length) as usize);
        step_count.copied().filter(|_| span.end == span.start + self.leaf_length).unwrap_or(1)
    }

    fn get_claim_timeout_ms(&self, now_ms: u64, span: Span) -> u64 {
        self.timing.get_claim_timeout_ms(now_ms, self.estimate_steps(span))
    }

    fn can_start_job(&self) -> bool {
        matches!(self.state, WorkerState::Idle | WorkerState::Claimed { .. })
    }

    fn get_proof(&self, span: Span) -> Option<&RangeProof> {
        let aggregate = self.aggregate.as_ref().filter(|aggregate| aggregate.span == span);
        aggregate.or_else(|| self.ranges.get_proof(span))
    }

    fn insert_proof(&mut self, now_ms: u64, proof: RangeProof) {
        if proof.span.is_aggregate() && proof.span.end > self.get_aggregate_end() {
            self.outbox.push(Output::Store(proof.clone()));
            self.handle_stored_aggregate(now_ms, proof);
        } else if self.get_backlog().is_relevant(proof.span) {
            self.ranges.insert_proof(proof);
        }
    }

    fn broadcast_message(&mut self, message: Message) {
        self.outbox.send_message(self.peers.usable().as_slice(), message);
    }
}
