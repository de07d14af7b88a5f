//! Rules D5 and S7, as the production `Consensus` decides them. Two restarts of one epoch each have a
//! quorum's approvals. In random executions, validators stay away and return, start under either
//! restart, and lose all that they have stored, their approvals included.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use silverbrook_consensus::{Consensus, ConsensusMessage, Output};
use silverbrook_simulator::mocks::{MockSignatureScheme, MockSigner, create_committee};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::*;

use crate::model_check::pipelined::get_production_depth;

/// The index of the earlier restart, which may omit a saved height.
const SUPERSEDED: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    /// A block is certified under this restart, which is no violation.
    Resumed(usize),
    LostHeight,
    TwoRestarts,
    SecondVote,
}

#[derive(Clone, Default)]
struct Disk {
    record: Option<SafetyRecord>,
    installed: Option<usize>,
    /// Whether it holds a saved height above the superseded restart.
    has_later_height: bool,
}

struct Execution {
    rng: StdRng,
    /// One for each restart.
    committees: [Committee; 2],
    pipeline_depth: u64,
    permit: RestartPermit,
    disks: BTreeMap<ValidatorIndex, Disk>,
    votes: BTreeMap<(usize, ValidatorIndex, Round), BlockStatement>,
    findings: BTreeSet<Finding>,
}

fn create_restarted_committee(validator_count: u16, proposed_at_ms: u64) -> Committee {
    let halted = create_committee(0, validator_count, Arc::default());
    let (height, header_digest, time_repair) = Default::default();
    let actions = vec![
        Action::Restart { height, header_digest, time_repair },
        Action::BindSignatures { proposed_at_ms },
    ];
    let proposal =
        ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: 0, actions };
    let changes = vec![ApprovedChange { proposal, approvals: Vec::new() }];
    halted.create_successor(
        FinalityCertificate::genesis(&halted),
        &Seal { changes, ..Seal::default() },
        halted.validators(),
        Arc::new(MockSignatureScheme::new(validator_count, Arc::default())),
    )
}

impl Execution {
    /// Does what `approve`, `apply` and a start do, without consent to discard anything.
    fn start_validator(&mut self, index: ValidatorIndex, restart: usize) -> Option<Consensus> {
        let (disk, committee) = (self.disks.get_mut(&index)?, &self.committees[restart]);
        if disk.installed.is_none() && !(disk.has_later_height && restart == SUPERSEDED) {
            let is_recovering = disk.record.is_none();
            let record = SafetyRecord {
                epoch: committee.epoch(),
                is_recovering,
                restart_permit: is_recovering.then(|| self.permit.clone()),
                ..SafetyRecord::default()
            };
            let has_approved_the_other_last = self.rng.random_ratio(1, 8);
            disk.record = Some(record).filter(|_| !has_approved_the_other_last);
            disk.installed = Some(restart);
        }
        let recovered = RecoveredState { safety: disk.record.clone(), ..RecoveredState::default() };
        let signer = Arc::new(MockSigner { index, meter: Arc::default() });
        (disk.installed == Some(restart)).then(|| {
            Consensus::new(
                committee.clone(),
                self.pipeline_depth,
                index,
                signer,
                &recovered,
                self.rng.random(),
            )
        })
    }

    /// Runs most validators under `restart`, and kills them after a random number of messages.
    fn run_validators(&mut self, restart: usize) {
        let mut nodes = BTreeMap::new();
        for index in self.committees[restart].validators() {
            if self.rng.random_ratio(4, 5) {
                nodes.extend(self.start_validator(index, restart).map(|node| (index, node)));
            }
        }
        let (indices, mut messages) = (Vec::from_iter(nodes.keys().copied()), VecDeque::new());
        let mut now = Time { monotonic_ms: 0, unix_ms: 4000 };
        for _ in 0..self.rng.random_range(0..30 * self.disks.len()) {
            match messages.pop_front() {
                Some((from, to, message)) => {
                    nodes.get_mut(&to).unwrap().handle_message(now, from, message).unwrap()
                }
                None => {
                    now.monotonic_ms += 4 * RETRY_INTERVAL_MS;
                    exchange_reports(&mut nodes, &indices);
                    if !nodes.values().any(Consensus::is_leader) {
                        nodes.values_mut().for_each(|node| _ = node.send_complaint(now));
                    }
                }
            }
            for (&from, node) in &mut nodes {
                for (recipients, message) in self.advance_node(now, restart, from, node) {
                    let recipients = indices.iter().filter(|&to| match &recipients {
                        Recipients::Peers => *to != from,
                        Recipients::Listed(listed) => listed.contains(to),
                    });
                    messages.extend(recipients.map(|&to| (from, to, message.clone())));
                }
            }
        }
    }

    /// Proposes and votes whenever the rules permit it. Returns what `node` sends.
    fn advance_node(
        &mut self,
        now: Time,
        restart: usize,
        index: ValidatorIndex,
        node: &mut Consensus,
    ) -> Vec<(Recipients, ConsensusMessage)> {
        node.handle_tick(now);
        node.try_propose_block(now, BatchId(self.rng.random()), false);
        if node.get_candidate().is_some() {
            node.vote_for_candidate();
        }
        let mut messages = Vec::new();
        while let Some(output) = node.poll_output() {
            match output {
                Output::Store(Record::Safety(record)) => {
                    self.disks.entry(index).or_default().record = Some(*record)
                }
                Output::Send { to, message } | Output::SendDurable { to, message } => {
                    if let ConsensusMessage::Vote(Vote { statement, .. }) = message
                        && let earlier =
                            self.votes.insert((restart, index, statement.round), statement)
                        && earlier.is_some_and(|earlier| earlier != statement)
                    {
                        self.findings.insert(Finding::SecondVote);
                    }
                    messages.push((to, message));
                }
                Output::Aggregate(set) => {
                    node.handle_aggregation(set.aggregate(&self.committees[restart]));
                }
                _ => {}
            }
        }
        if node.get_certified().round > Round(0) {
            self.findings.insert(Finding::Resumed(restart));
            if self.findings.contains(&Finding::Resumed(1 - restart)) {
                self.findings.insert(Finding::TwoRestarts);
            }
            if restart == SUPERSEDED && self.disks.values().any(|disk| disk.has_later_height) {
                self.findings.insert(Finding::LostHeight);
            }
        }
        messages
    }
}

fn exchange_reports(nodes: &mut BTreeMap<ValidatorIndex, Consensus>, indices: &[ValidatorIndex]) {
    for &to in indices {
        for &from in indices.iter().filter(|&&from| from != to) {
            if let Some(nonce) = nodes[&to].get_query_nonce(from) {
                let report = nodes[&from].create_report(to);
                nodes.get_mut(&to).unwrap().handle_report(from, nonce, report).unwrap();
            }
        }
    }
}

/// The disaster destroys any disks. Afterwards, fewer than a quorum lose theirs, at any time.
fn run_execution(seed: u64, validator_count: u16, permit: &RestartPermit) -> BTreeSet<Finding> {
    let mut rng = StdRng::seed_from_u64(seed);
    let committees = [0, 1].map(|time_ms| create_restarted_committee(validator_count, time_ms));
    let (quorum, has_later_height) = (committees[0].quorum(), rng.random_ratio(1, 3));
    let signers = committees[0].validators().sample(&mut rng, quorum);
    let unreliable = committees[0].validators().sample(&mut rng, quorum - 1);
    let disks = committees[0].validators().map(|index| {
        let record = rng.random::<bool>().then(SafetyRecord::default);
        let has_later_height = has_later_height && record.is_some() && signers.contains(&index);
        (index, Disk { record, installed: None, has_later_height })
    });
    let (disks, permit, (votes, findings)) = (disks.collect(), permit.clone(), Default::default());
    let pipeline_depth = seed % 2 * get_production_depth();
    let mut execution =
        Execution { rng, committees, pipeline_depth, permit, disks, votes, findings };
    let mut restart = SUPERSEDED;
    for _ in 0..6 {
        restart ^= usize::from(execution.rng.random_ratio(1, 4));
        execution.run_validators(restart);
        for &index in &unreliable {
            if execution.rng.random() {
                execution.disks.insert(index, Disk::default());
            }
        }
    }
    execution.findings
}

fn collect_findings(validator_count: u16, permit: &RestartPermit) -> Vec<Finding> {
    let seeds = (0..10_000).into_par_iter();
    let findings = seeds.flat_map_iter(|seed| run_execution(seed, validator_count, permit));
    Vec::from_iter(findings.collect::<BTreeSet<_>>())
}

#[test]
fn ledger_resumes_under_one_restart_without_a_lost_height_or_a_second_vote() {
    for validator_count in [4, 7] {
        let findings = collect_findings(validator_count, &RestartPermit::default());
        assert_eq!(findings, [Finding::Resumed(0), Finding::Resumed(1)]);
    }
}

#[test]
fn permit_that_waits_only_for_a_quorum_is_detected() {
    let permit = RestartPermit { absent_validators: (0..4).map(ValidatorIndex).collect() };
    let expected = [Finding::LostHeight, Finding::TwoRestarts, Finding::SecondVote];
    assert_eq!(collect_findings(4, &permit)[2..], expected);
}
