use std::ops::Range;

use silverbrook_types::{AvailablePeers, SignerSet};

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
        let mut scheduler = ProverScheduler::new(1000, seed);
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
        self.record_verdict(time_ms, prover, height, true);
    }

    fn record_verdict(&mut self, time_ms: u64, prover: u16, height: u64, is_valid: bool) {
        self.scheduler.record_verdict(
            create_time(time_ms),
            ValidatorIndex(prover),
            create_batch_ref(height).id,
            is_valid,
        );
    }

    /// Runs one batch a second. `get_time_ms` gives each prover's time. Returns the first choices.
    fn run_batches(&mut self, heights: Range<u64>, get_time_ms: impl Fn(u16) -> u64) -> Vec<u16> {
        let run_batch = |height| {
            let (start_ms, id) = (1000 * height, create_batch_ref(height).id);
            let mut provers = self.assign_provers(start_ms, height);
            let primary = provers[0];
            provers.sort_by_key(|&prover| get_time_ms(prover));
            self.deliver_proof(start_ms + get_time_ms(provers[0]), provers[0], height);
            self.scheduler.withdraw_assignments(0, &[]);
            for &prover in &provers[1..] {
                let now = create_time(start_ms + get_time_ms(prover));
                self.scheduler.record_completion(now, ValidatorIndex(prover), id);
            }
            primary
        };
        heights.map(run_batch).collect()
    }

    fn find_work_limit(&mut self, time_ms: u64) -> Option<u64> {
        let limits = create_limits(&self.peers);
        Some(self.scheduler.find_capacity(create_time(time_ms), limits, WORK_MS)?.max_work_ms)
    }
}

fn create_limits(peers: &AvailablePeers) -> SchedulerLimits<'_> {
    SchedulerLimits {
        peers,
        voters: None,
        batch_latency_ms: 1000,
        waste_interval_ms: 0,
        has_backlog: false,
        inherited_height: Height(0),
    }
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
fn v3_new_leader_assigns_only_provers_that_have_signed_its_certificate() {
    let voters: SignerSet = (12..16).map(ValidatorIndex).collect();
    for seed in 0..10 {
        let Fixture { mut scheduler, peers } = Fixture::new(&[8; 16], seed);
        scheduler.inherit_trust(create_time(0), ValidatorIndex(0));
        let limits = SchedulerLimits { voters: Some(&voters), ..create_limits(&peers) };
        let unproved = [(create_batch_ref(1), WORK_MS)];
        let (provers, _) = scheduler.assign_provers(create_time(0), limits, &unproved).remove(0);
        assert!(provers.iter().all(|&prover| voters.contains(prover)), "{provers:?}");
    }
}

#[test]
fn v3_first_prover_that_delivers_after_a_retry_joins_it_once() {
    let mut fixture = Fixture::new(&[8; 6], 0);
    let unproved = [1, 2].map(|height| (create_batch_ref(height), WORK_MS));
    let assign_provers = |fixture: &mut Fixture, time_ms, count| {
        let limits = SchedulerLimits { has_backlog: true, ..create_limits(&fixture.peers) };
        fixture.scheduler.assign_provers(create_time(time_ms), limits, &unproved[..count])
    };
    assert_eq!(assign_provers(&mut fixture, 0, 1).len(), 1);
    let responsive = assign_provers(&mut fixture, 250, 2)[0].0[0];
    assert_eq!(assign_provers(&mut fixture, 300, 2)[0].1, unproved[0].0.id);
    fixture.deliver_proof(350, responsive.0, 2);
    assert_eq!(assign_provers(&mut fixture, 350, 1), [(vec![responsive], unproved[0].0.id)]);
    assert_eq!(assign_provers(&mut fixture, 360, 1), []);
}

#[test]
fn v3_prover_that_is_late_while_a_later_assignment_is_timely_loses_its_trust() {
    let mut fixture = Fixture::new(&[8; 2], 0);
    let late = fixture.run_batches(1..2, |_| 100)[0];
    assert_eq!(fixture.assign_provers(2000, 2), [late]);
    let timely = fixture.assign_provers(2010, 3)[0];
    fixture.deliver_proof(2200, timely, 3);
    // The other measurement is worse, so only the loss of trust changes the first choice.
    fixture.deliver_proof(2301, late, 2);
    assert_eq!(fixture.assign_provers(3000, 4)[0], timely);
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
    let mut fixture = Fixture::new(&[4; 8], 0);
    assert_eq!(fixture.find_work_limit(0), Some(125));
    fixture.run_batches(1..20, |_| 150);
    assert_eq!(fixture.find_work_limit(20_000), Some(283));
    fixture.run_batches(20..200, |_| 600);
    assert!(matches!(fixture.find_work_limit(200_000), Some(130..140)));
}

#[test]
fn v2_waits_under_load_do_not_lower_the_work_limit() {
    let mut fixture = Fixture::new(&[8; 8], 0);
    for height in 1..200 {
        fixture.run_batches(height..height + 1, |_| if height % 4 == 0 { 150 } else { 900 });
    }
    assert_eq!(fixture.find_work_limit(200_000), Some(500));
}

#[test]
fn v2_load_does_not_make_an_unmeasured_small_machine_suitable() {
    let mut fixture = Fixture::new(&[&[8; 8][..], &[1; 8]].concat(), 0);
    fixture.run_batches(1..100, |prover| if prover < 8 { 500 } else { 990 });
    let provers: Vec<_> =
        (100..120).flat_map(|height| fixture.assign_provers(100_000, height)).collect();
    assert!(provers.len() == 8 && provers.iter().all(|&prover| prover < 8), "{provers:?}");
}

#[test]
fn v2_nearest_of_equal_provers_becomes_the_first_choice() {
    for seed in 0..20 {
        let mut fixture = Fixture::new(&[8; 32], seed);
        let primaries = fixture.run_batches(1..60, |prover| if prover == 17 { 60 } else { 90 });
        assert_eq!(primaries[45..], [17; 14], "seed {seed}");
    }
}

#[test]
fn v2_two_fast_provers_set_the_work_limit() {
    assert_eq!(Fixture::new(&[2; 7], 0).find_work_limit(0), Some(94));
    let mut fixture = Fixture::new(&[8, 8, 2, 2, 2, 2, 2], 0);
    fixture.run_batches(1..20, |prover| if prover < 2 { 100 } else { 250 });
    assert_eq!(fixture.find_work_limit(20_000), Some(125));
}

#[test]
fn v2_late_answer_demotes_a_prover_by_a_bounded_factor_and_temporarily() {
    let get_time_ms = |prover| if prover == 0 { 100 } else { 110 };
    let mut fixture = Fixture::new(&[8, 7, 7, 7], 0);
    assert_eq!(fixture.run_batches(1..10, get_time_ms), [0; 9]);
    fixture.run_batches(10..13, |prover| if prover == 0 { 900 } else { 110 });
    let primaries = fixture.run_batches(20..340, get_time_ms);
    assert!(primaries[0] != 0 && primaries[319] == 0, "{primaries:?}");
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
    assert!(
        matches!(fixture.assign_provers(250, 2)[..], [first, 0..40, 0..40] if first == provers[5])
    );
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
    assert_eq!(fixture.scheduler.withdraw_assignments(0, &[]), [(prover, id)]);
    assert_eq!(fixture.scheduler.withdraw_assignments(0, &[]), []);
    fixture.scheduler.record_completion(create_time(100), prover, id);
    assert!(fixture.find_work_limit(100).is_some());
}

#[test]
fn v3_one_late_prover_ends_all_inherited_trust() {
    let mut fixture = Fixture::new(&[8; 48], 0);
    (0..32).for_each(|index| {
        fixture.scheduler.inherit_trust(create_time(0), ValidatorIndex(index % 8))
    });
    assert!(fixture.assign_provers(0, 1)[..2].iter().all(|&prover| prover < 8));
    assert_eq!([1, 2].map(|height| fixture.assign_provers(300, height).len()), [6, 5]);
}

#[test]
fn v3_late_prover_with_one_proof_ends_the_trust_in_others_with_one() {
    let mut fixture = Fixture::new(&[8; 48], 0);
    (0..48).for_each(|index| fixture.record_verdict(0, index, 0, true));
    fixture.assign_provers(0, 1);
    assert_eq!([1, 2].map(|height| fixture.assign_provers(300, height).len()), [7, 5]);
    // For 30 s, trust takes 4 proofs, and a batch gets a second prover.
    (0..3 * 48).for_each(|index| fixture.record_verdict(300, index % 48, 0, true));
    assert_eq!(fixture.assign_provers(300, 3).len(), 2);
}

#[test]
fn v3_batches_get_a_second_prover_for_a_while_after_an_invalid_proof() {
    let mut fixture = Fixture::new(&[8; 8], 0);
    fixture.run_batches(1..20, |_| 100);
    let [prover] = fixture.assign_provers(20_000, 20)[..] else { panic!("expected one prover") };
    fixture.record_verdict(20_100, prover, 20, false);
    let provers = fixture.assign_provers(20_100, 20);
    assert!(provers.len() == 2 && !provers.contains(&prover), "{provers:?}");
    fixture.deliver_proof(20_200, provers[0], 20);
    assert_eq!(fixture.assign_provers(60_000, 21).len(), 1);
}

#[test]
fn v3_proof_of_a_later_batch_shortens_the_wait_for_an_earlier_one() {
    let mut fixture = Fixture::new(&[8; 4], 0);
    fixture.assign_provers(0, 1);
    let prover = fixture.assign_provers(10, 2)[0];
    fixture.deliver_proof(110, prover, 2);
    assert_eq!(
        [149, 150].map(|time_ms| fixture.assign_provers(time_ms, 1).is_empty()),
        [true, false]
    );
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

#[test]
fn v2_batch_waits_for_a_much_faster_prover_only_while_that_is_about_to_finish() {
    const LARGE_WORK_MS: u64 = 200;
    let mut fixture = Fixture::new(&[8, 4], 0);
    fixture.run_batches(1..4, |prover| [100, 150][usize::from(prover)]);
    assert_eq!(fixture.assign_provers(10_000, 10), [0]);
    // The idle prover needs 450 ms for it, and the busy one 250 ms after its running proof of 100.
    let waits = |time_ms, work_ms| {
        fixture.scheduler.has_sooner_prover(
            create_time(time_ms),
            create_limits(&fixture.peers),
            work_ms,
        )
    };
    assert_eq!([10_050, 10_101].map(|time_ms| waits(time_ms, LARGE_WORK_MS)), [true, false]);
    assert!(!waits(10_050, WORK_MS));
}
