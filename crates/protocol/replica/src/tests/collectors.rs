use rand::SeedableRng;
use rand::rngs::StdRng;
use silverbrook_types::Recipients;

use super::*;
use crate::leader::collectors::CollectorSelector;
use crate::vote_router::VoteRouter;

const LEADER: ValidatorIndex = ValidatorIndex(0);

/// The number of certificates from `source` after which the collectors change.
fn count_until_change(selector: &mut CollectorSelector, source: ValidatorIndex) -> usize {
    let mut rng = StdRng::seed_from_u64(0);
    let has_changed = |_: &usize| {
        selector.record_certificate(
            (source, Height(2)),
            Height(1),
            (1..100).map(ValidatorIndex),
            &mut rng,
        )
    };
    (1..10_000).find(has_changed).unwrap()
}

fn create_delegating_selector() -> CollectorSelector {
    let mut selector = CollectorSelector::new(LEADER, 33);
    assert_eq!(count_until_change(&mut selector, LEADER), 5);
    assert!(!selector.get_collectors().contains(&LEADER));
    selector
}

#[test]
fn f5_faster_collector_stays() {
    let mut selector = create_delegating_selector();
    let [_, challenger] = selector.get_collectors();
    assert_eq!(count_until_change(&mut selector, challenger), 40);
    assert_eq!(selector.get_collectors()[0], challenger);
}

#[test]
fn f5_leader_collects_for_longer_after_each_failure() {
    let mut selector = create_delegating_selector();
    for expected_count in [20, 80, 320, 1280, 1280] {
        assert_eq!(count_until_change(&mut selector, LEADER), 1);
        assert_eq!(selector.get_collectors(), [LEADER; 2]);
        assert_eq!(count_until_change(&mut selector, LEADER), expected_count);
    }
}

#[test]
fn f5_collectors_fail_if_a_sixth_of_the_voters_is_unserved() {
    for (voter_count, expected_count) in [(16, 40), (17, 1)] {
        let mut selector = create_delegating_selector();
        let collectors = selector.get_collectors();
        (0..voter_count)
            .for_each(|index| selector.record_unserved(ValidatorIndex(index), collectors));
        assert_eq!(count_until_change(&mut selector, collectors[1]), expected_count);
    }
}

#[test]
fn f5_voter_repeats_a_vote_to_the_leader_and_reports_collectors_that_omit_it() {
    let (mut router, collectors) = (VoteRouter::new(LEADER), [1, 2].map(ValidatorIndex));
    router.set_collectors(collectors);
    for expected in [&collectors[..], &[LEADER]] {
        assert!(
            matches!(router.route_vote(Height(1)), Recipients::Listed(actual) if actual == expected)
        );
    }
    let mut find_report = |sources: &[u16]| {
        sources
            .iter()
            .position(|&source| router.record_certificate(ValidatorIndex(source)).is_some())
    };
    assert_eq!(find_report(&[9, 2].repeat(50)), None);
    assert_eq!(find_report(&[9; 50]), Some(5));
}
