use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::{Recipients, Round, SignerSet, VoteSum};

use super::*;
use crate::collection::VoteRouter;
use crate::leader::collectors::{Candidate, CollectorSelector};
use crate::{CollectorPlan, Part, VoteSums};

const LEADER: ValidatorIndex = ValidatorIndex(0);

/// 100 validators in 4 sites. Those below 24 have large machines.
struct Fixture {
    selector: CollectorSelector,
    candidates: Vec<Candidate>,
    now_ms: u64,
}

impl Fixture {
    fn new(size: u16) -> Self {
        let create_candidate = |index| Candidate {
            site: u32::from(index % 4),
            thread_count: if index < 24 { 8 } else { 2 },
            is_usable: true,
            is_slow: false,
        };
        let selector = CollectorSelector::new(LEADER, create_committee(size));
        Self { selector, candidates: (0..size).map(create_candidate).collect(), now_ms: 0 }
    }

    fn create_delegating() -> Self {
        let mut fixture = Self::new(100);
        assert!(fixture.review_plan(0));
        assert_eq!(fixture.selector.list_audience().len(), 8);
        fixture
    }

    fn review_plan(&mut self, delay_ms: u64) -> bool {
        self.now_ms += delay_ms;
        let (now, mut rng) = (create_time(self.now_ms), StdRng::seed_from_u64(self.now_ms));
        self.selector.review_plan(now, |index| self.candidates[index.as_usize()], &mut rng)
    }

    fn get_part(&self) -> Part {
        self.selector.plan().parts[1].clone()
    }

    fn omit_votes(&mut self, count: usize) {
        let voters = self.get_part().members.iterate_signers().take(count).collect();
        self.selector.record_single_votes(create_time(self.now_ms), &voters);
    }
}

fn create_set(indices: impl IntoIterator<Item = u16>) -> SignerSet {
    indices.into_iter().map(ValidatorIndex).collect()
}

/// Validators 0 to 3 have the collectors 1 and 2, and validators 4 to 7 have 5 and 6.
fn create_router(own_index: u16) -> VoteRouter {
    let parts = [0, 4].map(|first| Part {
        members: create_set(first..first + 4),
        collectors: vec![ValidatorIndex(first + 1), ValidatorIndex(first + 2)],
    });
    let mut router = VoteRouter::new(ValidatorIndex(own_index), LEADER);
    router.set_plan(CollectorPlan { parts: parts.into() });
    router
}

fn list_indices(recipients: Recipients) -> Vec<u16> {
    let Recipients::Listed(validators) = recipients else { return Vec::new() };
    validators.into_iter().map(|validator| validator.0).collect()
}

#[test]
fn f5_parts_are_the_sites_and_a_large_site_is_divided() {
    for (size, expected) in [(100, vec![25; 4]), (1024, vec![128; 8])] {
        let mut fixture = Fixture::new(size);
        fixture.review_plan(0);
        let plan = fixture.selector.plan();
        assert!(plan.is_well_formed(&create_committee(size)));
        assert!(plan.parts.iter().map(|part| part.members.count_signers()).eq(expected));
    }
}

#[test]
fn f5_small_sites_form_one_part_unless_they_are_few_enough_for_the_leader() {
    for (first, expected_part, expected_count) in
        [(90, Some(create_set(90..100)), 10), (97, None, 11)]
    {
        let mut fixture = Fixture::new(100);
        (first..100).for_each(|index| fixture.candidates[index].site = index as u32);
        fixture.review_plan(0);
        let part = fixture.selector.plan().parts.get(4);
        assert_eq!(part.map(|part| part.members.clone()), expected_part);
        assert_eq!(fixture.selector.list_audience().len(), expected_count);
    }
}

#[test]
fn f5_voter_with_a_small_machine_precedes_a_large_machine_that_abstains() {
    let mut fixture = Fixture::new(100);
    (24..100).for_each(|index| fixture.selector.record_vote(ValidatorIndex(index)));
    fixture.review_plan(0);
    assert!(fixture.selector.plan().iterate_collectors().all(|index| index.0 >= 24));
}

#[test]
fn f5_collectors_are_large_machines_and_stay_until_they_are_slow_or_unusable() {
    let mut fixture = Fixture::create_delegating();
    assert!(fixture.selector.plan().iterate_collectors().all(|index| (1..24).contains(&index.0)));
    assert!(!fixture.review_plan(10_000));
    let collectors = fixture.get_part().collectors;
    fixture.candidates[collectors[0].as_usize()].is_usable = false;
    assert!(fixture.review_plan(1));
    fixture.candidates[collectors[1].as_usize()].is_slow = true;
    assert!(fixture.review_plan(250));
    assert!(fixture.get_part().collectors.iter().all(|index| !collectors.contains(index)));
}

#[test]
fn f5_collector_without_a_sum_for_four_heights_and_400_ms_is_replaced() {
    let mut fixture = Fixture::create_delegating();
    let collectors = fixture.get_part().collectors;
    for height in 1..=5 {
        let now = create_time(100 * (height - 1));
        fixture.selector.record_sum(now, collectors[0], &SignerSet::default());
        fixture.selector.record_certified_height(now);
        assert_eq!(fixture.review_plan(1), height == 5);
    }
    let actual = fixture.get_part().collectors;
    assert!(actual.contains(&collectors[0]) && !actual.contains(&collectors[1]));
}

#[test]
fn f5_three_omitted_votes_replace_all_collectors_of_a_part_unless_they_are_new() {
    let mut fixture = Fixture::create_delegating();
    let mut small_count = 0;
    for _ in 0..3 {
        let collectors = fixture.get_part().collectors;
        for (vote_count, expected) in [(3, false), (2, false), (1, true)] {
            fixture.omit_votes(vote_count);
            assert!(!fixture.review_plan(249));
            assert_eq!(fixture.review_plan(1), expected);
        }
        let actual = fixture.get_part().collectors;
        assert!(actual.len() == 3 && actual.iter().all(|index| !collectors.contains(index)));
        small_count += actual.iter().filter(|index| index.0 >= 24).count();
    }
    assert!((3..=6).contains(&small_count), "{small_count} collectors had small machines");
}

#[test]
fn f5_votes_that_a_later_sum_or_certificate_accounts_for_are_not_omitted() {
    let mut fixture = Fixture::create_delegating();
    let Part { members, collectors } = fixture.get_part();
    fixture.review_plan(500);
    fixture.omit_votes(25);
    assert_eq!(fixture.selector.list_audience().len(), 8 + 23);
    fixture.selector.record_sum(create_time(500), collectors[0], &members);
    assert!(!fixture.review_plan(250));
    fixture.omit_votes(25);
    fixture.selector.record_formed_certificate(collectors[1]);
    assert!(!fixture.review_plan(250));
}

#[test]
fn f5_leader_serves_unserved_voters_and_replaces_the_collectors_of_a_majority() {
    let mut fixture = Fixture::create_delegating();
    fixture.review_plan(500);
    let voters: Vec<_> = fixture.get_part().members.iterate_signers().skip(12).collect();
    for (index, &voter) in voters.iter().enumerate() {
        fixture.selector.record_unserved(create_time(fixture.now_ms), voter);
        assert!(index == 12 || fixture.selector.list_audience().contains(&voter));
        assert_eq!(fixture.review_plan(1), index == 12);
    }
}

#[test]
fn f5_vote_goes_to_the_collectors_and_a_repeated_one_also_to_the_leader() {
    let mut router = create_router(7);
    for expected in [&[5, 6][..], &[5, 6, 0]] {
        assert_eq!(list_indices(router.route_finality_vote(Height(1))), expected);
        assert_eq!(list_indices(router.route_ordering_vote(Round(1))), expected);
    }
    router.record_direct_proposal(Round(2));
    assert_eq!(list_indices(router.route_ordering_vote(Round(2))), [5, 6, 0]);
    assert_eq!(list_indices(create_router(8).route_finality_vote(Height(1))), [0]);
}

#[test]
fn f5_voter_reports_collectors_that_omit_it() {
    let mut router = create_router(3);
    let mut find_report = |sources: &[u16]| {
        sources.iter().position(|&source| router.record_certificate(ValidatorIndex(source)))
    };
    assert_eq!(find_report(&[9, 2].repeat(50)), None);
    assert_eq!(find_report(&[9; 50]), Some(5));
}

#[test]
fn f5_sum_counts_only_from_a_collector_of_all_its_signers() {
    let committee = create_committee(8);
    let certificate = certify_by_all(&committee, *committee.start_header());
    for (sender, signers, expected) in [(5, 4..8, true), (4, 4..8, false), (5, 3..8, false)] {
        let sum = VoteSum { signers: create_set(signers), ..certificate.clone() };
        let sums = VoteSums { ordering: Vec::new(), finality: vec![sum] };
        assert_eq!(create_router(1).admits_sums(ValidatorIndex(sender), &sums), expected);
    }
}

#[test]
fn f5_sum_of_an_earlier_collector_must_lie_within_one_current_part() {
    let committee = create_committee(8);
    let certificate = certify_by_all(&committee, *committee.start_header());
    let mut router = VoteRouter::new(ValidatorIndex(1), LEADER);
    let create_part = |members, collector| Part {
        members: create_set(members),
        collectors: vec![ValidatorIndex(collector)],
    };
    router.set_plan(CollectorPlan { parts: vec![create_part(0..8, 7)] });
    router.set_plan(CollectorPlan { parts: vec![create_part(0..4, 1), create_part(4..8, 5)] });
    for (signers, expected) in [(4..8, true), (3..8, false), (0..4, false)] {
        let sum = VoteSum { signers: create_set(signers), ..certificate.clone() };
        let sums = VoteSums { ordering: Vec::new(), finality: vec![sum] };
        assert_eq!(router.admits_sums(ValidatorIndex(7), &sums), expected);
    }
}

#[test]
fn f5_plan_names_each_member_and_each_collector_once() {
    let is_well_formed = |parts: &[(std::ops::Range<u16>, &[u16])]| {
        let parts = parts.iter().map(|(members, collectors)| Part {
            members: create_set(members.clone()),
            collectors: collectors.iter().copied().map(ValidatorIndex).collect(),
        });
        CollectorPlan { parts: parts.collect() }.is_well_formed(&create_committee(8))
    };
    assert!(is_well_formed(&[(0..4, &[1, 2]), (4..8, &[5])]));
    assert!(!is_well_formed(&[(0..5, &[1, 2]), (4..8, &[5])]));
    assert!(!is_well_formed(&[(0..4, &[1, 1]), (4..8, &[5])]));
}
