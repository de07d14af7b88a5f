use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_types::AvailablePeers;

use super::*;
use crate::leader::prover_scheduler::{ProverScheduler, SchedulerLimits};

/// Its nominal time is 100 ms with 8 threads, and 250 ms with 2.
const WORK_MS: u64 = 50;

struct Fixture {
    scheduler: ProverScheduler,
    peers: AvailablePeers,
}

impl Fixture {
    fn new(thread_counts: &[u16], seed: u64) -> Self {
        let committee = create_committee(thread_counts.len() as u16);
        let mut scheduler =
            ProverScheduler::new(&committee, 1000, &mut StdRng::seed_from_u64(seed));
        let mut peers = AvailablePeers::new(ValidatorIndex(u16::MAX));
        for (index, &thread_count) in committee.validators().zip(thread_counts) {
            scheduler.set_profile(index, create_profile(thread_count));
            peers.set_available(index, true);
        }
        Self { scheduler, peers }
    }

    fn assign_provers(&mut self, time_ms: u64, height: u64) -> Vec<u16> {
        let unproved = [(create_batch_ref(height), WORK_MS)];
        let assignments = self.scheduler.assign_provers(
            create_time(time_ms),
            create_limits(&self.peers),
            &unproved,
        );
        assignments.into_iter().flat_map(|(provers, _)| provers).map(|prover| prover.0).collect()
    }

    fn deliver_proof(&mut self, time_ms: u64, prover: u16, height: u64) {
        self.scheduler.record_delivery(
            create_time(time_ms),
            ValidatorIndex(prover),
            create_batch_ref(height).id,
        );
        self.scheduler.record_verified_proof(ValidatorIndex(prover));
    }

    fn find_work_limit(&mut self, time_ms: u64) -> Option<u64> {
        self.scheduler.find_work_limit(create_time(time_ms), create_limits(&self.peers), WORK_MS)
    }
}

fn create_limits(peers: &AvailablePeers) -> SchedulerLimits<'_> {
    SchedulerLimits { peers, leader_timeout_ms: 1000, assignment_interval_ms: 0 }
}

#[test]
fn v2_first_choice_has_the_most_threads_unless_it_is_cold_or_unusable() {
    let mut fixture = Fixture::new(&[2, 4, 8, 8], 0);
    fixture.peers.set_available(ValidatorIndex(2), false);
    fixture
        .scheduler
        .set_profile(ValidatorIndex(3), Profile { is_prover_warm: false, ..create_profile(8) });
    assert_eq!(fixture.assign_provers(0, 1), [1]);
}

#[test]
fn v2_order_of_equal_provers_is_private_and_an_inflated_claim_does_not_change_it() {
    let list_choices = |counts| {
        (0..20).flat_map(|seed| Fixture::new(counts, seed).assign_provers(0, 1)).collect::<Vec<_>>()
    };
    let choices = list_choices(&[8; 4]);
    assert!((0..4).all(|prover| choices.contains(&prover)));
    assert_eq!(list_choices(&[8, 8, 8, u16::MAX]), choices);
}

#[test]
fn v2_work_limit_follows_the_measured_speed() {
    let mut fixture = Fixture::new(&[4], 0);
    assert_eq!(fixture.find_work_limit(0), Some(283));
    fixture.assign_provers(0, 1);
    fixture.deliver_proof(300, 0, 1);
    assert_eq!(fixture.find_work_limit(300), Some(225));
}

#[test]
fn v2_two_fast_provers_set_the_work_limit_only_once_they_are_trusted() {
    let mut fixture = Fixture::new(&[8, 8, 2, 2, 2, 2, 2], 0);
    assert_eq!(fixture.find_work_limit(0), Some(94));
    for (height, prover) in [1, 2].map(|height| (height, fixture.assign_provers(0, height)[0])) {
        fixture.deliver_proof(100, prover, height);
    }
    assert_eq!(fixture.find_work_limit(100), Some(125));
}

#[test]
fn v2_late_answer_demotes_a_prover_by_a_bounded_factor_and_temporarily() {
    for (other_count, time_ms, expected) in [(6, 9000, 1), (2, 9000, 0), (6, 90_000, 0)] {
        let mut fixture = Fixture::new(&[8, other_count], 0);
        fixture.assign_provers(0, 1);
        fixture.deliver_proof(9000, 0, 1);
        assert_eq!(fixture.assign_provers(time_ms, 2), [expected]);
    }
}

#[test]
fn v2_one_stall_costs_no_prover_but_a_silent_one_is_soon_unused() {
    let mut fixture = Fixture::new(&[8, 6], 0);
    assert_eq!(
        [0, 3000, 6000].map(|time_ms| fixture.assign_provers(time_ms, time_ms)),
        [[0], [0], [1]]
    );
}

#[test]
fn v3_lateness_asks_for_no_more_work_than_the_pool_has() {
    let mut fixture = Fixture::new(&[8; 4], 0);
    assert_eq!((1..10).flat_map(|height| fixture.assign_provers(0, height)).count(), 4);
    assert_eq!((1..10).flat_map(|height| fixture.assign_provers(900, height)).count(), 0);
    assert_eq!(fixture.find_work_limit(900), None);
}

#[test]
fn v3_first_attempt_spans_the_ranking_and_later_ones_include_a_trusted_prover() {
    let mut fixture = Fixture::new(&[&[8; 40][..], &[2; 8]].concat(), 0);
    let provers = fixture.assign_provers(0, 1);
    assert!(provers.len() == 6 && provers[0] < 40 && provers[5] >= 40, "{provers:?}");
    fixture.deliver_proof(250, provers[5], 1);
    assert!(matches!(fixture.assign_provers(250, 2)[..], [0..40, second] if second == provers[5]));
}

#[test]
fn v3_batch_is_assigned_again_once_its_provers_are_late_or_unusable() {
    let mut fixture = Fixture::new(&[8, 7, 6, 5], 0);
    assert_eq!(
        [0, 299, 300].map(|time_ms| fixture.assign_provers(time_ms, 1)),
        [vec![0], vec![], vec![1, 3]]
    );
    for index in [1, 3] {
        fixture.peers.set_available(ValidatorIndex(index), false);
    }
    assert_eq!(fixture.assign_provers(301, 1), [2]);
}

#[test]
fn v4_prover_is_withdrawn_once_and_cannot_claim_an_earlier_completion() {
    let (mut fixture, prover, id) =
        (Fixture::new(&[8], 0), ValidatorIndex(0), create_batch_ref(1).id);
    fixture.assign_provers(0, 1);
    fixture.scheduler.record_completion(create_time(1), prover, id);
    assert_eq!(fixture.find_work_limit(1), None);
    assert_eq!(fixture.scheduler.withdraw_assignments(&[]), [(prover, id)]);
    assert_eq!(fixture.scheduler.withdraw_assignments(&[]), []);
    fixture.scheduler.record_completion(create_time(100), prover, id);
    assert!(fixture.find_work_limit(100).is_some());
}

#[test]
fn v3_one_late_prover_ends_all_inherited_trust() {
    let mut fixture = Fixture::new(&[8; 48], 0);
    (0..48).for_each(|index| fixture.scheduler.inherit_trust(ValidatorIndex(index)));
    assert_eq!(
        [(0, 1), (300, 1), (300, 2)]
            .map(|(time_ms, height)| fixture.assign_provers(time_ms, height).len()),
        [1, 6, 6]
    );
}

#[test]
fn v3_late_prover_with_one_proof_ends_the_trust_in_others_with_one() {
    let mut fixture = Fixture::new(&[8; 48], 0);
    (0..48).for_each(|index| fixture.scheduler.record_verified_proof(ValidatorIndex(index)));
    let attempts = [(0, 1), (300, 1), (300, 2)];
    assert_eq!(
        attempts.map(|(time_ms, height)| fixture.assign_provers(time_ms, height).len()),
        [1, 6, 6]
    );
    (0..48).for_each(|index| fixture.scheduler.record_verified_proof(ValidatorIndex(index)));
    assert_eq!(fixture.assign_provers(300, 3).len(), 1);
}

#[test]
fn v3_general_delay_adds_provers_only_to_the_two_lowest_batches() {
    let Fixture { mut scheduler, peers } = Fixture::new(&[8; 48], 0);
    let unproved = [1, 2, 3, 4].map(|height| (create_batch_ref(height), WORK_MS));
    assert_eq!(
        [0, 900].map(|time_ms| scheduler
            .assign_provers(create_time(time_ms), create_limits(&peers), &unproved)
            .len()),
        [4, 2]
    );
}
