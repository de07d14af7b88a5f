use std::ops::Range;
use std::sync::Arc;

use silverbrook_simulator::stand_ins::create_committee;
use silverbrook_types::ValidatorIndex;

use crate::settings::{MAX_CLAIMED_THREADS, Profile, ProfileTable};

const VALIDATOR_COUNT: u16 = 16;
const HONEST_PEERS: Range<u16> = 1..11;
const FAULTY_PEERS: Range<u16> = 11..VALIDATOR_COUNT;
const OWN: Profile = Profile { leader_timeout_ms: 1000, ..create_profile(4, 50) };

const fn create_profile(prover_thread_count: u16, interval_ms: u32) -> Profile {
    Profile {
        prover_thread_count,
        is_prover_warm: false,
        leader_timeout_ms: interval_ms,
        batch_interval_ms: interval_ms,
        min_batch_interval_ms: interval_ms,
    }
}

/// The table of validator 0, after `peers` have published `profile`.
fn create_table(peers: Range<u16>, profile: Profile) -> ProfileTable {
    let committee = create_committee(0, VALIDATOR_COUNT, Arc::default());
    let mut table = ProfileTable::new(&committee, ValidatorIndex(0), OWN);
    peers.for_each(|peer| table.set_profile(ValidatorIndex(peer), Some(profile)));
    table
}

#[test]
fn l0_faulty_validators_change_no_interval_and_cannot_raise_the_floor_throughput() {
    let expected = create_table(FAULTY_PEERS, OWN).compute_settings();
    assert_eq!((expected.leader_timeout_ms, expected.batch_interval_ms), (1000, 50));
    let largest = create_profile(u16::MAX, u32::MAX);
    assert_eq!(create_table(FAULTY_PEERS, largest).compute_settings(), expected);
    let mut actual = create_table(FAULTY_PEERS, create_profile(0, 0)).compute_settings();
    assert!(actual.floor_operations_per_second >= expected.floor_operations_per_second / 2);
    actual.floor_operations_per_second = expected.floor_operations_per_second;
    assert_eq!(actual, expected);
}

#[test]
fn l0_majority_overrides_the_local_settings_until_it_disconnects() {
    let mut table = create_table(HONEST_PEERS, Profile { leader_timeout_ms: 3000, ..OWN });
    assert_eq!(table.compute_settings().leader_timeout_ms, 3000);
    HONEST_PEERS.for_each(|peer| table.set_profile(ValidatorIndex(peer), None));
    assert_eq!(table.compute_settings().leader_timeout_ms, 1000);
}

#[test]
fn l0_slow_aggregation_raises_the_timeout_and_lowers_the_floor_throughput() {
    let [fast, slow] = [50, 5000].map(|min_batch_interval_ms| {
        create_table(HONEST_PEERS, Profile { min_batch_interval_ms, ..OWN }).compute_settings()
    });
    assert_eq!(slow.batch_interval_ms, 5000);
    assert!(slow.leader_timeout_ms >= 2 * slow.batch_interval_ms);
    assert!(slow.floor_operations_per_second < fast.floor_operations_per_second);
}

#[test]
fn l6_floor_throughput_falls_in_proportion_to_the_backoff() {
    let settings = create_table(HONEST_PEERS, OWN).compute_settings();
    let limits = settings.get_watch_limits(VALIDATOR_COUNT.into(), 4 * settings.leader_timeout_ms);
    assert_eq!(limits.floor_operations_per_second, settings.floor_operations_per_second / 4);
}

#[test]
fn v1_honest_validators_alone_fill_the_prover_pool_whatever_the_others_claim() {
    let mut table = create_table(FAULTY_PEERS, Profile { prover_thread_count: u16::MAX, ..OWN });
    table.own_mut().prover_thread_count = MAX_CLAIMED_THREADS;
    let honest_count = (HONEST_PEERS.len() + 1) as f64;
    assert!((table.compute_standby_probability(4) * honest_count - 4.0).abs() < 1e-9);
}

#[test]
fn v1_validator_stays_cold_among_faster_ones_and_warm_among_slower_ones() {
    let [among_faster, among_slower] = [8, 1].map(|prover_thread_count| {
        let table = create_table(1..VALIDATOR_COUNT, Profile { prover_thread_count, ..OWN });
        table.compute_standby_probability(4)
    });
    assert!(among_faster == 0.0 && among_slower >= 1.0);
}
