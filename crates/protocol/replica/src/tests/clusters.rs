//! Four replicas on an idle ledger, whose links have delays that a test sets.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_simulator::mocks::{MockSigner, certify_by_all};
use silverbrook_types::{FinalityHeader, RecoveredState, SafetyRecord};

use super::penalties::create_context;
use super::*;
use crate::{Context, Message, Output, Replica};

const REPLICA_COUNT: usize = 4;

struct Cluster {
    now_ms: u64,
    replicas: [Replica; REPLICA_COUNT],
    /// The label in each replica's last status.
    site_labels: [u32; REPLICA_COUNT],
    /// The sender, receiver and contents of each message in flight, by its time of arrival.
    messages: BTreeMap<u64, Vec<(usize, usize, Message)>>,
}

impl Cluster {
    fn new() -> Self {
        let replicas = std::array::from_fn(|index| {
            let (safety, seed) = (Some(SafetyRecord::default()), index as u64);
            let state = RecoveredState { safety, ..RecoveredState::default() };
            let (context, now) = (create_replica_context(index), create_time(0));
            let mut replica = Replica::new(context, Default::default(), state, seed, now).unwrap();
            for peer in (0..REPLICA_COUNT).filter(|&peer| peer != index) {
                replica.handle_link(now, ValidatorIndex(peer as u16), true);
            }
            replica
        });
        Self { now_ms: 0, replicas, site_labels: [0; REPLICA_COUNT], messages: BTreeMap::new() }
    }

    /// `get_delay_ms` maps a sender and a receiver to a delay of at least 1, or to `None` for a loss.
    fn advance_time(
        &mut self,
        duration_ms: u64,
        get_delay_ms: impl Fn(usize, usize) -> Option<u64>,
    ) {
        let contexts: [_; REPLICA_COUNT] = std::array::from_fn(create_replica_context);
        for _ in 0..duration_ms {
            self.now_ms += 1;
            let now = create_time(self.now_ms);
            for (from, to, message) in self.messages.remove(&self.now_ms).unwrap_or_default() {
                self.replicas[to].handle_message(now, ValidatorIndex(from as u16), message);
            }
            for (index, replica) in self.replicas.iter_mut().enumerate() {
                replica.handle_tick(now);
                while let Some(output) = replica.poll_output() {
                    match output {
                        Output::Send { to, message } => {
                            if let Message::Status { status, .. } = &message {
                                self.site_labels[index] = status.site.get_value();
                            }
                            for to in to.iter().map(|to| to.as_usize()) {
                                let Some(delay_ms) = get_delay_ms(index, to) else { continue };
                                let arrivals = self.messages.entry(self.now_ms + delay_ms);
                                arrivals.or_default().push((index, to, message.clone()));
                            }
                        }
                        Output::Store { sequence, .. } => replica.handle_synced(now, sequence),
                        Output::Job(job) => {
                            replica.handle_job_result(now, job.run(&contexts[index]))
                        }
                        // No replica has a finalized height or an aggregate to serve.
                        _ => {}
                    }
                }
            }
        }
    }

    fn close_link(&mut self, index: usize, peer: usize) {
        let now = create_time(self.now_ms);
        self.replicas[index].handle_link(now, ValidatorIndex(peer as u16), false);
    }
}

fn create_replica_context(index: usize) -> Context {
    let index = ValidatorIndex(index as u16);
    let signer = Arc::new(MockSigner { index, meter: Arc::default() });
    Context { index, signer, ..create_context() }
}

#[test]
fn b1_sites_have_distinct_labels_again_after_a_period_of_short_round_trips() {
    // Replicas 0 and 1 form one site, and 2 and 3 the other.
    let get_delay_ms = |from: usize, to: usize| Some(if from / 2 == to / 2 { 1 } else { 20 });
    for short_period_ms in [0, 2000] {
        let mut cluster = Cluster::new();
        cluster.advance_time(short_period_ms, |_, _| Some(1));
        cluster.advance_time(120_000, get_delay_ms);
        let labels = cluster.site_labels;
        assert!(
            labels[0] == labels[1] && labels[2] == labels[3] && labels[0] != labels[2],
            "short_period_ms {short_period_ms}: the labels are {labels:?}"
        );
    }
}

#[test]
fn f4_validator_that_is_behind_and_linked_only_to_peers_without_history_serves_reads_again() {
    let committee = create_committee(REPLICA_COUNT as u16);
    let header = FinalityHeader { height: Height(200), ..*committee.start_header() };
    let certificate = Message::FinalityCertificate(certify_by_all(&committee, header));
    // Validator 3 stops after it has sent the certificate. The others have lost its heights.
    for linked_count in [2, 3] {
        let mut cluster = Cluster::new();
        cluster.advance_time(2000, |_, _| Some(1));
        assert!(cluster.replicas[0].is_ready());
        cluster.messages.entry(2001).or_default().push((3, 0, certificate.clone()));
        cluster.advance_time(10, |_, _| Some(1));
        assert!(!cluster.replicas[0].is_ready());
        for index in 0..linked_count {
            (linked_count..REPLICA_COUNT).for_each(|peer| cluster.close_link(index, peer));
        }
        cluster.advance_time(60_000, |from, to| (from.max(to) < linked_count).then_some(1));
        let status = cluster.replicas[0].get_status();
        assert!(status.is_ready, "linked_count {linked_count}: {status:?}");
    }
}
