//! Delivers messages in order and without delay, and keeps each validator's stored record.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_consensus::{Consensus, ConsensusMessage, Output};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::*;

pub const TIPS: [BatchId; 3] = [BatchId([1; 32]), BatchId([2; 32]), BatchId([3; 32])];

pub struct Cluster {
    pub committee: Committee,
    /// In the order in which they lead.
    pub nodes: Vec<Node>,
    pub now: Time,
    pipeline_depth: u64,
    start_count: u64,
}

pub struct Node {
    pub index: ValidatorIndex,
    pub consensus: Consensus,
    pub stored: Option<SafetyRecord>,
    pub is_connected: bool,
    /// Each finality vote, with the record that was stored when it left.
    pub finality_votes: Vec<(FinalityHeader, Option<SafetyRecord>)>,
}

pub fn create_keys(index: ValidatorIndex) -> Arc<ValidatorKeys> {
    Arc::new(ValidatorKeys::from_seed(&[index.0 as u8; 32]))
}

impl Cluster {
    /// The first leader has timed out round 1, and certified a block without a batch in round 2.
    pub fn new() -> Self {
        Self::with_pipeline_depth(0)
    }

    /// The rounds of [`Self::new`] are `pipeline_depth` higher.
    pub fn with_pipeline_depth(pipeline_depth: u64) -> Self {
        let create_member = |index| {
            Member::new(
                "",
                0,
                &create_keys(ValidatorIndex(index)),
                &TransferKey::from_seed(&[index as u8; 32]),
            )
        };
        let genesis = GenesisDescriptor::from_members((0..4).map(create_member).collect());
        let committee = Committee::new(&genesis).unwrap();
        let create_node =
            |index| Node::new(&committee, pipeline_depth, index, Some(SafetyRecord::default()), 0);
        let nodes = committee.compute_leader_order().into_iter().map(create_node).collect();
        let mut cluster = Self {
            committee,
            nodes,
            now: Time { monotonic_ms: 0, unix_ms: 4000 },
            pipeline_depth,
            start_count: 0,
        };
        (0..4).for_each(|node| cluster.send_reports(node));
        cluster.deliver_messages();
        cluster.propose_tip(0, cluster.committee.start_header().batch_id, false);
        cluster
    }

    /// Starts `node` from `stored`, with the reports of the connected validators.
    pub fn restart_node(&mut self, node: usize, stored: Option<SafetyRecord>) {
        self.start_count += 1;
        self.nodes[node] = Node::new(
            &self.committee,
            self.pipeline_depth,
            self.nodes[node].index,
            stored,
            self.start_count,
        );
        self.send_reports(node);
    }

    /// Asks twice, because a report that exposes a stale record starts a new query.
    pub fn send_reports(&mut self, node: usize) {
        for peer in (0..4).chain(0..4).filter(|&peer| peer != node) {
            let Node { index, consensus, is_connected, .. } = &self.nodes[peer];
            let (from, report) = (*index, consensus.create_report(self.nodes[node].index));
            if let Some(nonce) =
                self.nodes[node].consensus.get_query_nonce(from).filter(|_| *is_connected)
            {
                self.nodes[node].consensus.handle_report(from, nonce, report).unwrap();
            }
        }
    }

    pub fn propose_tip(&mut self, leader: usize, tip: BatchId, needs_commit: bool) {
        self.nodes[leader].consensus.try_propose_block(self.now, tip, needs_commit);
        self.deliver_messages();
    }

    pub fn send_complaints(&mut self, nodes: &[usize]) {
        self.now.monotonic_ms += 4 * RETRY_INTERVAL_MS;
        for &node in nodes {
            self.nodes[node].consensus.send_complaint(self.now);
        }
        self.deliver_messages();
    }

    /// Runs until no validator has an output. Each votes for every block that its rules permit.
    pub fn deliver_messages(&mut self) {
        let mut messages = VecDeque::new();
        loop {
            for node in &mut self.nodes {
                while node.handle_output(&self.committee, self.now, &mut messages) {}
            }
            let Some((from, to, message)) = messages.pop_front() else { return };
            let is_recipient = |node: &&mut Node| match &to {
                Recipients::Peers => node.index != from,
                Recipients::Listed(listed) => listed.contains(&node.index),
            };
            for node in self.nodes.iter_mut().filter(|node| node.is_connected).filter(is_recipient)
            {
                let message = borsh::from_slice(&encode(&message)).unwrap();
                node.consensus.handle_message(self.now, from, message).unwrap();
            }
        }
    }

    pub fn map_nodes<T>(&self, get_value: impl Fn(&Consensus) -> T) -> Vec<T> {
        self.nodes.iter().map(|node| get_value(&node.consensus)).collect()
    }

    /// A header of height 1.
    pub fn create_header(&self, batch_id: BatchId, round: Round) -> FinalityHeader {
        FinalityHeader { height: Height(1), batch_id, round, ..*self.committee.start_header() }
    }
}

impl Node {
    fn new(
        committee: &Committee,
        pipeline_depth: u64,
        index: ValidatorIndex,
        stored: Option<SafetyRecord>,
        seed: u64,
    ) -> Self {
        let recovered = RecoveredState { safety: stored.clone(), ..RecoveredState::default() };
        let consensus = Consensus::new(
            committee.clone(),
            pipeline_depth,
            index,
            create_keys(index),
            &recovered,
            seed,
        );
        Self { index, consensus, stored, is_connected: true, finality_votes: Vec::new() }
    }

    /// Returns whether there was one.
    fn handle_output(
        &mut self,
        committee: &Committee,
        now: Time,
        messages: &mut VecDeque<(ValidatorIndex, Recipients, ConsensusMessage)>,
    ) -> bool {
        self.consensus.handle_tick(now);
        if self.consensus.get_candidate().is_some() {
            self.consensus.vote_for_candidate();
        }
        let Some(output) = self.consensus.poll_output() else { return false };
        match output {
            Output::Store(Record::Safety(record)) => {
                self.stored = Some(borsh::from_slice(&encode(&record)).unwrap())
            }
            Output::Send { to, message } | Output::SendDurable { to, message } => {
                messages.extend(self.is_connected.then_some((self.index, to, message)))
            }
            Output::FinalityVote(vote) => {
                self.finality_votes.push((vote.statement, self.stored.clone()))
            }
            Output::Aggregate(set) => {
                _ = self.consensus.handle_aggregation(set.aggregate(committee))
            }
            output => panic!("unexpected output {output:?}"),
        }
        true
    }
}
