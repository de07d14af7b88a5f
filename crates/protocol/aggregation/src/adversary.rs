//! A faulty validator. It rewrites the outputs of an honest [`Scheduler`], and adds its own.
//!
//! Colluders share a [`Strategy`], a clock and the list of honest validators, so they act together
//! without messages. They are honest to one another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silverbrook_types::{Digest, Time, ValidatorIndex};

use crate::tree::{Backlog, Task};
use crate::{Message, Output, RangeProof, Scheduler, Span};

/// The time between two rounds of false claims and announcements.
const ROUND_INTERVAL_MS: u64 = 200;
/// The time between claims of an extension, and between requests for the aggregate. No claim expires
/// this soon.
const REPETITION_INTERVAL_MS: u64 = 2_000;

/// One parameter for each choice that the protocol leaves to a validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Strategy {
    /// Colluders work honestly for this long, so that honest validators become idle...
    pub honest_ms: u64,
    /// ...and then attack for this long, in turns.
    pub attack_ms: u64,
    /// While they attack, they take no task.
    pub stops_proving: bool,
    /// The share of nodes that they claim in advance.
    pub claimed_node_percent: u64,
    pub claims_extensions: bool,
    /// The shares of leaves and branches that they announce in advance.
    pub announced_leaf_percent: u64,
    pub announced_branch_percent: u64,
    /// They announce an aggregate that they do not have to every subscriber, and again when asked for it.
    pub announces_aggregates: bool,
    /// The share of honest validators that receives no false claim or announcement of a span.
    pub excluded_percent: u64,
    /// The share of honest validators whose requests for a span they ignore.
    pub withheld_percent: u64,
    pub announcement_delay_ms: u64,
    pub response_delay_ms: u64,
    /// The share of spans for which they respond with an invalid proof.
    pub junk_percent: u64,
    /// They extend each aggregate by one batch, which makes its next leaf and branch useless.
    pub misaligns_aggregates: bool,
    /// They request every proof, to use up the links and budgets of honest validators.
    pub drains_budgets: bool,
}

pub struct Colluder {
    strategy: Strategy,
    /// Sorted.
    honest_validators: Vec<ValidatorIndex>,
    is_attacking: bool,
    next_round_ms: u64,
    next_repetition_ms: u64,
    /// The nodes for which false claims and announcements have been sent.
    visited_nodes: BTreeSet<Span>,
    /// The latest aggregate with one bit changed.
    junk_bytes: Arc<Vec<u8>>,
    /// By the time at which they are due.
    outputs: BTreeMap<u64, Vec<Output>>,
}

impl Strategy {
    /// The result of the search for the longest lag at 400 validators.
    pub const WORST: Self = Self {
        honest_ms: 35_000,
        attack_ms: 25_000,
        stops_proving: true,
        claimed_node_percent: 90,
        claims_extensions: false,
        announced_leaf_percent: 100,
        announced_branch_percent: 100,
        announces_aggregates: true,
        excluded_percent: 0,
        withheld_percent: 100,
        announcement_delay_ms: 10_000,
        response_delay_ms: 0,
        junk_percent: 0,
        misaligns_aggregates: true,
        drains_budgets: true,
    };

    /// Works honestly, but responds only with invalid proofs.
    pub fn create_junk() -> Self {
        Self { attack_ms: 1, junk_percent: 100, ..Self::default() }
    }
}

impl Colluder {
    pub fn new(strategy: Strategy, mut honest_validators: Vec<ValidatorIndex>) -> Self {
        honest_validators.sort();
        Self {
            strategy,
            honest_validators,
            is_attacking: false,
            next_round_ms: 0,
            next_repetition_ms: 0,
            visited_nodes: BTreeSet::new(),
            junk_bytes: Arc::default(),
            outputs: BTreeMap::new(),
        }
    }

    /// Call before [`Scheduler::handle_message`].
    pub fn observe_message(
        &mut self,
        scheduler: &Scheduler,
        from: ValidatorIndex,
        message: &Message,
    ) {
        if !(self.is_attacking && self.is_honest(from)) {
            return;
        }
        let Strategy { announces_aggregates, drains_budgets, junk_percent, .. } = self.strategy;
        let reply = match *message {
            Message::Announcement(span) if drains_budgets && !span.is_aggregate() => {
                Message::Request(span)
            }
            Message::Request(span) if is_selected("junk", span, junk_percent) => {
                Message::Response(RangeProof { span, bytes: self.junk_bytes.clone() })
            }
            Message::Subscription(_) | Message::Request(Span { start: 0, .. })
                if announces_aggregates =>
            {
                Message::Announcement(Span::from_origin(scheduler.get_backlog().head))
            }
            _ => return,
        };
        self.send_message(0, vec![from], reply);
    }

    /// Call instead of [`Scheduler::run_tick`].
    pub fn run_tick(&mut self, now: Time, scheduler: &mut Scheduler) -> Vec<Output> {
        let Strategy { honest_ms, attack_ms, stops_proving, .. } = self.strategy;
        let now_ms = now.monotonic_ms;
        self.is_attacking = now.unix_ms % (honest_ms + attack_ms).max(1) >= honest_ms;
        if self.is_attacking && now_ms >= self.next_round_ms {
            self.next_round_ms = now_ms + ROUND_INTERVAL_MS;
            self.send_false_messages(now_ms, scheduler.get_backlog());
            self.misalign_aggregate(now_ms, scheduler);
        }
        if self.is_attacking && stops_proving {
            // A scheduler that is catching up takes no task.
            scheduler.handle_head(now_ms, scheduler.get_backlog().head, u64::MAX);
        }
        for output in scheduler.run_tick(now_ms) {
            self.rewrite_output(now_ms, output);
        }
        let later_outputs = self.outputs.split_off(&(now_ms + 1));
        std::mem::replace(&mut self.outputs, later_outputs).into_values().flatten().collect()
    }

    fn send_false_messages(&mut self, now_ms: u64, backlog: Backlog) {
        let strategy = self.strategy;
        let mut messages = Vec::new();
        self.visited_nodes.retain(|&node| backlog.is_relevant(node));
        let nodes = Backlog { head: backlog.head + backlog.leaf_length, ..backlog }.list_nodes();
        for node in nodes.filter(|&node| self.visited_nodes.insert(node)) {
            let announced_percent = match node.end - node.start == backlog.leaf_length {
                true => strategy.announced_leaf_percent,
                false => strategy.announced_branch_percent,
            };
            if is_selected("announcement", node, announced_percent) {
                messages.push((node, Message::Announcement(node)));
            } else if is_selected("claim", node, strategy.claimed_node_percent) {
                messages.push((node, Message::Claim(node)));
            }
        }
        if now_ms >= self.next_repetition_ms {
            self.next_repetition_ms = now_ms + REPETITION_INTERVAL_MS;
            let span = Span::from_origin(backlog.head);
            messages.extend(strategy.claims_extensions.then_some((span, Message::Claim(span))));
            messages.extend(strategy.drains_budgets.then_some((span, Message::Request(span))));
        }
        for (span, message) in messages {
            let mut to = self.honest_validators.clone();
            remove_share(&mut to, span, strategy.excluded_percent);
            self.send_message(0, to, message);
        }
    }

    fn misalign_aggregate(&self, now_ms: u64, scheduler: &mut Scheduler) {
        let Backlog { aggregate_end, head, leaf_length } = scheduler.get_backlog();
        if self.strategy.misaligns_aggregates
            && aggregate_end.is_multiple_of(leaf_length)
            && aggregate_end < head
        {
            let inputs = vec![Span::from_origin(aggregate_end)];
            let task = Task { span: Span::from_origin(aggregate_end + 1), inputs };
            scheduler.try_start_job(now_ms, task);
        }
    }

    fn rewrite_output(&mut self, now_ms: u64, output: Output) {
        if let Output::Store(aggregate) = &output {
            let mut bytes = aggregate.bytes.to_vec();
            bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            self.junk_bytes = Arc::new(bytes);
        }
        let (Output::Send { to, message }, true) = (&output, self.is_attacking) else {
            return self.outputs.entry(0).or_default().push(output);
        };
        let (mut honest, colluding) = to.iter().partition(|&&peer| self.is_honest(peer));
        self.send_message(0, colluding, message.clone());
        let delay_ms = match message {
            Message::Announcement(_) => self.strategy.announcement_delay_ms,
            Message::Response(proof) => {
                remove_share(&mut honest, proof.span, self.strategy.withheld_percent);
                self.strategy.response_delay_ms
            }
            _ => 0,
        };
        self.send_message(now_ms + delay_ms, honest, message.clone());
    }

    fn send_message(&mut self, due_ms: u64, to: Vec<ValidatorIndex>, message: Message) {
        if !to.is_empty() {
            self.outputs.entry(due_ms).or_default().push(Output::Send { to, message });
        }
    }

    fn is_honest(&self, validator: ValidatorIndex) -> bool {
        self.honest_validators.binary_search(&validator).is_ok()
    }
}

/// The same for all colluders.
fn compute_percentile(purpose: &str, span: Span) -> u64 {
    let [low, high, ..] = Digest::compute("colluder's choice", &(purpose, span)).0;
    u64::from(u16::from_le_bytes([low, high])) % 100
}

fn is_selected(purpose: &str, span: Span, percent: u64) -> bool {
    compute_percentile(purpose, span) < percent
}

/// Removes other validators for each span. The multiplier is coprime to 100.
fn remove_share(validators: &mut Vec<ValidatorIndex>, span: Span, percent: u64) {
    let offset = compute_percentile("recipients", span);
    validators.retain(|validator| (offset + 37 * u64::from(validator.0)) % 100 >= percent);
}
