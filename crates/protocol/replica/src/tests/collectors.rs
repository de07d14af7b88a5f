use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::{Recipients, Round, SignerSet, VoteSum};

use super::*;
use crate::collection::VoteRouter;
use crate::leader::collectors::{Candidate, CollectorSelector, VoteKind};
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
        let selector = CollectorSelector::new(LEADER, create_committee(size), &Default::default());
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

    /// Certifies a height every 50 ms, and returns the times at which the plan changes.
    fn list_changes_ms(
        &mut self,
        end_ms: u64,
        voter_count: u16,
        is_overdue: fn(u64) -> bool,
    ) -> Vec<u64> {
        let mut changes_ms = Vec::new();
        while self.now_ms < end_ms {
            let (now, is_overdue) = (create_time(self.now_ms), is_overdue(self.now_ms));
            (0..voter_count)
                .for_each(|index| self.selector.record_vote(now, ValidatorIndex(index)));
            self.selector.record_certificate(now, VoteKind::Finality, is_overdue);
            changes_ms.extend(self.review_plan(0).then_some(self.now_ms));
            self.now_ms += 50;
        }
        changes_ms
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
    router.set_plan(CollectorPlan { parts: parts.into(), mergers: Default::default() });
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
    (24..100).for_each(|index| fixture.selector.record_vote(create_time(0), ValidatorIndex(index)));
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
        fixture.selector.record_sums(now, collectors[0]);
        fixture.selector.record_certified_height(now);
        assert_eq!(fixture.review_plan(1), height == 5);
    }
    let actual = fixture.get_part().collectors;
    assert!(actual.contains(&collectors[0]) && !actual.contains(&collectors[1]));
}

#[test]
fn f5_overdue_certificates_cause_four_draws_a_minute_of_mostly_small_machines() {
    let mut fixture = Fixture::create_delegating();
    assert_eq!(fixture.list_changes_ms(61_000, 100, |_| true), [750, 1950, 3150, 4350]);
    let collectors: Vec<_> = fixture.selector.plan().iterate_collectors().collect();
    assert_eq!(collectors.len(), 12);
    assert!((4..8).contains(&collectors.iter().filter(|index| index.0 < 24).count()));
    assert_eq!(fixture.list_changes_ms(70_000, 100, |_| true).len(), 4);
    assert_eq!(fixture.list_changes_ms(200_000, 100, |_| false).len(), 1);
    assert_eq!(fixture.selector.plan().iterate_collectors().count(), 8);
}

#[test]
fn f5_occasional_delays_and_delays_without_a_spare_voter_cause_no_draw() {
    let mut fixture = Fixture::create_delegating();
    assert_eq!(fixture.list_changes_ms(10_000, 100, |now_ms| now_ms % 1000 < 500), [0; 0]);
    assert_eq!(fixture.list_changes_ms(11_500, 67, |_| false), [0; 0]);
    assert_eq!(fixture.list_changes_ms(20_000, 67, |_| true), [0; 0]);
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
    router
        .set_plan(CollectorPlan { parts: vec![create_part(0..8, 7)], mergers: Default::default() });
    router.set_plan(CollectorPlan {
        parts: vec![create_part(0..4, 1), create_part(4..8, 5)],
        mergers: Default::default(),
    });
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
        CollectorPlan { parts: parts.collect(), mergers: Default::default() }
            .is_well_formed(&create_committee(8))
    };
    assert!(is_well_formed(&[(0..4, &[1, 2]), (4..8, &[5])]));
    assert!(!is_well_formed(&[(0..5, &[1, 2]), (4..8, &[5])]));
    assert!(!is_well_formed(&[(0..4, &[1, 1]), (4..8, &[5])]));
}

#[test]
fn r6_collectors_merge_forwards_only_for_a_busy_and_smaller_leader_and_within_a_site() {
    let mut fixture = Fixture::create_delegating();
    fixture.selector.record_batch(create_time(0), 6000);
    assert!(!fixture.review_plan(250));
    assert_eq!(fixture.selector.plan().mergers, SignerSet::default());
    fixture.candidates[LEADER.as_usize()].thread_count = 2;
    assert!(fixture.review_plan(250));
    let plan = fixture.selector.plan();
    assert_eq!(plan.mergers, plan.iterate_collectors().collect());
    // The rate decays to 2,207 and then to 1,339.
    assert!(!fixture.review_plan(500) && fixture.review_plan(500));
    assert_eq!(fixture.selector.plan().mergers, SignerSet::default());
    fixture.selector.record_batch(create_time(fixture.now_ms), 60_000);
    fixture.candidates.iter_mut().zip(0..).for_each(|(candidate, site)| candidate.site = site);
    assert!(fixture.review_plan(1000));
    let plan = fixture.selector.plan();
    assert_eq!((plan.parts.len(), plan.mergers.count_signers()), (1, 0));
}
