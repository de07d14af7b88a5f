use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_types::{AvailablePeers, BatchRef, Time, ValidatorIndex};

use super::{HOUR_MS, create_batch_ref, create_time};
use crate::prover_scheduler::ProverScheduler;
use crate::settings::MAX_CLAIMED_THREADS;
use crate::{Config, Profile};

const PROVER_COUNT: u16 = 16;
const WORK_MS: u64 = 100;
const PROOF_MS: u64 = 150;
const SUBJECT: ValidatorIndex = ValidatorIndex(5);

struct Leader {
    scheduler: ProverScheduler,
    peers: AvailablePeers,
    now: Time,
    unproved: Vec<(BatchRef, u64)>,
    height: u64,
}

/// Leaders with different private orders, whose provers are all warm and claim the most threads.
fn create_leaders() -> impl Iterator<Item = Leader> {
    (0..20).map(|seed| {
        let mut leader = Leader {
            scheduler: ProverScheduler::new(
                PROVER_COUNT.into(),
                1000,
                &mut StdRng::seed_from_u64(seed),
            ),
            peers: AvailablePeers::new(ValidatorIndex(0)),
            now: create_time(0),
            unproved: Vec::new(),
            height: 0,
        };
        for prover in iterate_provers() {
            leader.peers.set_available(prover, true);
            leader.set_profile(prover, MAX_CLAIMED_THREADS, true);
        }
        leader
    })
}

fn iterate_provers() -> impl Iterator<Item = ValidatorIndex> {
    (0..PROVER_COUNT).map(ValidatorIndex)
}

impl Leader {
    fn set_profile(
        &mut self,
        prover: ValidatorIndex,
        prover_thread_count: u16,
        is_prover_warm: bool,
    ) {
        let profile =
            Profile { prover_thread_count, is_prover_warm, ..Config::default().create_profile(1) };
        self.scheduler.set_profile(prover, profile);
    }

    /// Leaves `SUBJECT` with twice the threads of every other prover.
    fn prefer_subject(mut self) -> Self {
        for prover in iterate_provers().filter(|&prover| prover != SUBJECT) {
            self.set_profile(prover, MAX_CLAIMED_THREADS / 2, true);
        }
        self
    }

    fn assign_provers(&mut self) -> Vec<ValidatorIndex> {
        let assignments = self.scheduler.assign_provers(self.now, &self.peers, &self.unproved);
        assignments.into_iter().map(|(prover, _)| prover).collect()
    }

    fn add_batch(&mut self) -> Vec<ValidatorIndex> {
        self.height += 1;
        self.unproved.push((create_batch_ref(self.height), WORK_MS));
        self.assign_provers()
    }

    /// Lets every prover of a new batch deliver after its duration. Returns them, best first.
    fn prove_batch(
        &mut self,
        get_duration_ms: impl Fn(ValidatorIndex) -> u64,
    ) -> Vec<ValidatorIndex> {
        let (provers, start_ms) = (self.add_batch(), self.now.monotonic_ms);
        for (duration_ms, prover) in
            BTreeSet::from_iter(provers.iter().map(|&it| (get_duration_ms(it), it)))
        {
            self.now = create_time(start_ms + duration_ms);
            self.scheduler.record_delivery(self.now, prover, create_batch_ref(self.height).id);
        }
        self.unproved.clear();
        assert_eq!(self.scheduler.withdraw_assignments(&[]), []);
        provers
    }

    fn find_work_limit(&mut self, max_ms: u64) -> Option<u64> {
        self.scheduler.find_work_limit(self.now, &self.peers, WORK_MS, (max_ms, max_ms))
    }
}

#[test]
fn v2_first_choice_has_the_most_threads_unless_it_is_cold_absent_or_unusable() {
    let demotions: [fn(&mut Leader); 4] = [
        |_| {},
        |leader| leader.set_profile(SUBJECT, MAX_CLAIMED_THREADS, false),
        |leader| leader.peers.set_available(SUBJECT, false),
        |leader| {
            leader.now = create_time(HOUR_MS);
            leader.scheduler.record_quorum(leader.now);
            let voters = iterate_provers().filter(|&prover| prover != SUBJECT);
            voters.for_each(|voter| leader.scheduler.record_vote(leader.now, voter));
        },
    ];
    for (index, demote_subject) in demotions.into_iter().enumerate() {
        for mut leader in create_leaders().map(Leader::prefer_subject) {
            demote_subject(&mut leader);
            assert_eq!(leader.add_batch()[0] == SUBJECT, index == 0, "case {index}");
        }
    }
}

#[test]
fn v2_order_of_equal_provers_is_private_and_an_inflated_claim_does_not_change_it() {
    let mut first_choices = BTreeSet::new();
    for (mut leader, mut deceived) in create_leaders().zip(create_leaders()) {
        deceived.set_profile(SUBJECT, u16::MAX, true);
        let expected = leader.add_batch();
        assert_eq!(deceived.add_batch(), expected);
        first_choices.insert(expected[0]);
    }
    assert!(first_choices.len() > 4);
}

#[test]
fn v2_work_limit_follows_the_time_limit_and_the_measured_speed() {
    for mut leader in create_leaders() {
        let claimed_ms = leader.find_work_limit(500).unwrap();
        assert!(leader.find_work_limit(250).unwrap() < claimed_ms && claimed_ms < 500);
        (0..100).for_each(|_| drop(leader.prove_batch(|_| 4 * PROOF_MS)));
        assert!((1..claimed_ms / 2).contains(&leader.find_work_limit(500).unwrap()));
    }
}

#[test]
fn v3_prover_has_one_assignment_and_no_batch_is_cut_while_all_are_busy() {
    for mut leader in create_leaders() {
        let mut assigned: Vec<_> = (0..2 * PROVER_COUNT).flat_map(|_| leader.add_batch()).collect();
        assigned.sort();
        assert!(assigned.into_iter().eq(iterate_provers()));
        assert_eq!(leader.find_work_limit(500), None);
        leader.now = create_time(HOUR_MS);
        assert!(leader.find_work_limit(500).is_some(), "unanswered assignments must time out");
    }
}

#[test]
fn v3_batch_has_several_provers_only_before_a_measurement_and_after_a_failure() {
    for mut leader in create_leaders() {
        assert!(leader.prove_batch(|_| PROOF_MS).len() > 1);
        let failed = leader.add_batch();
        assert_eq!(failed.len(), 1);
        leader.now.monotonic_ms += PROOF_MS;
        assert_eq!(leader.assign_provers(), []);
        leader.now.monotonic_ms += 2 * PROOF_MS;
        let hedges = leader.assign_provers();
        assert!(hedges.len() > 1 && !hedges.contains(&failed[0]));
        leader.now.monotonic_ms += PROOF_MS;
        for prover in hedges {
            leader.scheduler.record_delivery(leader.now, prover, create_batch_ref(2).id);
        }
        assert!(leader.add_batch().len() > 1);
    }
}

#[test]
fn v3_batch_is_assigned_again_at_once_when_its_provers_are_unusable() {
    for mut leader in create_leaders() {
        leader.set_profile(ValidatorIndex(0), 1, false);
        for prover in leader.add_batch() {
            assert_eq!(leader.assign_provers(), []);
            leader.peers.set_available(prover, false);
        }
        assert!(!leader.assign_provers().is_empty());
    }
}

#[test]
fn v3_general_delay_adds_provers_only_to_the_lowest_batches() {
    for mut leader in create_leaders() {
        (0..500).for_each(|_| drop(leader.prove_batch(|_| PROOF_MS)));
        (0..6).for_each(|_| drop(leader.add_batch()));
        let Leader { mut scheduler, peers, now, unproved, .. } = leader;
        let hedges = scheduler.assign_provers(
            create_time(now.monotonic_ms + 3 * PROOF_MS),
            &peers,
            &unproved,
        );
        let is_hedged = |index: usize| hedges.iter().any(|&(_, batch)| batch == unproved[index].0);
        assert!(is_hedged(0) && !is_hedged(5));
    }
}

#[test]
fn v4_one_late_delivery_demotes_the_fastest_prover_temporarily() {
    let get_duration_ms = |prover| if prover == SUBJECT { PROOF_MS } else { 2 * PROOF_MS };
    for (delay_ms, is_first) in [(0, false), (HOUR_MS, true)] {
        for mut leader in create_leaders().map(Leader::prefer_subject) {
            leader.prove_batch(get_duration_ms);
            assert_eq!(leader.prove_batch(|_| 4 * PROOF_MS), [SUBJECT]);
            leader.now.monotonic_ms += delay_ms;
            assert_eq!(leader.add_batch()[0] == SUBJECT, is_first);
        }
    }
}

#[test]
fn v5_trials_reach_every_warm_prover_and_find_the_fastest() {
    let get_duration_ms = |prover| if prover == SUBJECT { PROOF_MS / 2 } else { PROOF_MS };
    let cold = ValidatorIndex(1);
    for mut leader in create_leaders() {
        leader.set_profile(cold, MAX_CLAIMED_THREADS, false);
        let assigned: Vec<_> =
            (0..2000).flat_map(|_| leader.prove_batch(get_duration_ms)).collect();
        assert!(assigned.len() < 2500, "{} assignments", assigned.len());
        assert!(iterate_provers().all(|prover| assigned.contains(&prover) == (prover != cold)));
        assert_eq!(leader.add_batch()[0], SUBJECT);
    }
}

#[test]
fn v6_other_provers_are_withdrawn_once_and_cannot_claim_an_earlier_completion() {
    for mut leader in create_leaders() {
        let (provers, id) = (leader.add_batch(), create_batch_ref(1).id);
        let Leader { mut scheduler, now, unproved, .. } = leader;
        scheduler.record_completion(now, provers[1], id);
        scheduler.record_delivery(now, provers[1], create_batch_ref(2).id);
        scheduler.record_delivery(now, provers[0], id);
        assert_eq!(scheduler.withdraw_assignments(&unproved), []);
        let expected: BTreeSet<_> = provers[1..].iter().map(|&prover| (prover, id)).collect();
        assert_eq!(BTreeSet::from_iter(scheduler.withdraw_assignments(&[])), expected);
        assert_eq!(scheduler.withdraw_assignments(&[]), []);
    }
}

#[test]
fn v6_prover_is_idle_after_its_completion_or_the_end_of_the_term() {
    for mut leader in create_leaders().map(Leader::prefer_subject) {
        leader.add_batch();
        leader.scheduler.cancel_assignments();
        assert_eq!(leader.assign_provers()[0], SUBJECT);
        leader.scheduler.withdraw_assignments(&[]);
        leader.now.monotonic_ms += PROOF_MS;
        leader.scheduler.record_completion(leader.now, SUBJECT, create_batch_ref(1).id);
        assert_eq!(leader.assign_provers()[0], SUBJECT);
    }
}
