use super::*;

/// The table of the last of 400 validators, of which the first `count` publish `profile`.
fn create_table(own: Profile, count: u16, profile: Profile) -> ProfileTable {
    let mut table = ProfileTable::new(create_committee(400), own, 32);
    (0..count).for_each(|index| table.set_profile(ValidatorIndex(index), Some(profile)));
    table
}

#[test]
fn l1_faulty_third_changes_no_setting() {
    for value in [0, u32::MAX] {
        let profile = Profile {
            leader_timeout_ms: value,
            batch_interval_ms: value,
            min_batch_interval_ms: value,
            ..create_profile(value as u16)
        };
        let mut table = create_table(create_profile(2), 133, profile);
        (0..133).for_each(|index| table.set_round_trip_ms(ValidatorIndex(index), value.into()));
        assert_eq!(table.compute_settings(), SETTINGS);
    }
}

#[test]
fn l1_majority_overrides_the_local_timeout_until_it_disconnects() {
    let mut table = create_table(
        create_profile(2),
        201,
        Profile { leader_timeout_ms: 3000, ..create_profile(2) },
    );
    assert_eq!(table.compute_settings().leader_timeout_ms, 3000);
    (0..2).for_each(|index| table.set_profile(ValidatorIndex(index), None));
    assert_eq!(table.compute_settings().leader_timeout_ms, 1000);
    (0..201).for_each(|index| table.set_round_trip_ms(ValidatorIndex(index), 100));
    assert_eq!(table.compute_settings().leader_timeout_ms, 1500);
}

#[test]
fn l1_slow_aggregation_raises_the_timeout_and_lowers_the_fair_share() {
    let profile = Profile { min_batch_interval_ms: 1000, ..create_profile(2) };
    let settings = create_table(profile, 0, profile).compute_settings();
    assert_eq!(
        (settings.leader_timeout_ms, settings.full_batch_interval_ms, settings.fair_share),
        (4000, 1000, 10)
    );
}

#[test]
fn o4_false_thread_counts_cannot_make_a_voter_stricter_than_the_leader() {
    for (size, thread_count) in
        [4, 16, 25, 64, 100].into_iter().flat_map(|size| [(size, 2), (size, 8)])
    {
        let [voter, leader] = [0, 8].map(|claimed_count| {
            let mut table =
                ProfileTable::new(create_committee(size), create_profile(thread_count), 32);
            (0..(size - 1) / 3).for_each(|index| {
                table.set_profile(ValidatorIndex(index), Some(create_profile(claimed_count)))
            });
            table.compute_settings()
        });
        assert!(voter.vote_interval_ms < leader.full_batch_interval_ms, "{size} validators");
        let largest_interval_ms = leader.full_batch_interval_ms - leader.largest_discount_ms;
        assert!(
            voter.vote_interval_ms - voter.vote_discount_ms < largest_interval_ms,
            "{size} validators"
        );
    }
}

#[test]
fn o5_few_threads_stretch_only_the_interval_of_batches_that_are_not_full() {
    let settings = ProfileTable::new(create_committee(4), create_profile(8), 32).compute_settings();
    assert_eq!((settings.batch_interval_ms, settings.full_batch_interval_ms), (100, 30));
}

#[test]
fn o5_small_ledger_shortens_the_interval_only_while_it_can_aggregate_that_rate() {
    // The validators, their interval, their cost, whether they lag, and the intervals of full and of small batches.
    for (size, batch_interval_ms, batch_core_ms, is_behind, expected_ms) in [
        (4, 60, 240, false, (30, 33)),
        (4, 60, 396, false, (50, 50)),
        (4, 60, 555, false, (60, 70)),
        (4, 60, 2000, false, (60, 100)),
        (4, 60, 300, true, (60, 100)),
        (4, 200, 300, false, (200, 200)),
        (10, 60, 550, false, (30, 33)),
        (10, 60, 600, true, (60, 60)),
        (25, 60, 600, true, (30, 33)),
    ] {
        let own = Profile { batch_interval_ms, ..create_profile(8) };
        let mut table = ProfileTable::new(create_committee(size), own, 32);
        let load = crate::AggregationLoad { batch_core_ms, is_behind, min_batch_interval_ms: 0 };
        table.set_aggregation_load(load);
        let settings = table.compute_settings();
        let intervals_ms = (settings.full_batch_interval_ms, settings.small_batch_interval_ms);
        assert_eq!(intervals_ms, expected_ms, "{size} validators, {load:?}");
        assert_eq!(settings.vote_interval_ms, expected_ms.0 * 96 / 100);
    }
}

#[test]
fn v1_honest_validators_fill_the_pool_and_keep_a_reserve_whatever_the_others_claim() {
    for (own_count, claimed_count, expected) in [(8, u16::MAX, 32.0), (2, 2, 32.0), (2, 8, 8.0)] {
        let table = create_table(create_profile(own_count), 133, create_profile(claimed_count));
        assert_eq!((267.0 * table.compute_standby_probability()).round(), expected);
    }
    assert!(
        create_table(create_profile(8), 368, create_profile(2)).compute_standby_probability()
            >= 1.0
    );
}

#[test]
fn o5_aggregation_interval_follows_each_change_of_the_claimed_threads() {
    let load = crate::AggregationLoad { batch_core_ms: 600, ..Default::default() };
    let mut table = ProfileTable::new(create_committee(10), create_profile(8), 32);
    let intervals_ms = [Some(8), Some(1), None].map(|thread_count| {
        table.set_profile(ValidatorIndex(0), thread_count.map(create_profile));
        table.set_aggregation_load(load);
        table.own().min_batch_interval_ms
    });
    assert_eq!(intervals_ms, [32, 37, 32]);
}
