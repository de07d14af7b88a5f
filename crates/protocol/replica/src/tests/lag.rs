use super::*;
use crate::lag::LagTracker;

/// Whether the validator is behind after each of `lags`, which are a second apart.
fn list_states<const COUNT: usize>(lags: [u64; COUNT]) -> [bool; COUNT] {
    let (mut tracker, mut time_ms) = (LagTracker::default(), 0);
    lags.map(|lag| {
        time_ms += 1000;
        tracker.record_lag(create_time(time_ms), lag);
        tracker.is_behind()
    })
}

#[test]
fn f4_lag_that_a_leader_can_cause_makes_no_validator_behind() {
    assert_eq!(list_states([64, 64, 80, 0]), [false; 4]);
}

#[test]
fn f4_validator_whose_lag_varies_stays_behind_until_it_has_caught_up() {
    let lags = [100, 90, 100, 40, 90, 20, 100, 16, 90];
    assert_eq!(list_states(lags), [true, true, true, true, true, true, true, false, false]);
}

#[test]
fn f4_withheld_certificates_keep_a_validator_behind_for_five_seconds_at_most() {
    assert_eq!(list_states([100, 64, 64, 64, 64, 64]), [true, true, true, true, true, false]);
}

#[test]
fn f4_validator_that_is_behind_and_has_lost_its_peers_serves_reads_again() {
    let mut tracker = LagTracker::default();
    [1000, 3000].into_iter().for_each(|now_ms| tracker.record_lag(create_time(now_ms), 200));
    for (now_ms, has_quorum, expected) in
        [(2999, false, true), (3000, false, false), (3000, true, true)]
    {
        assert_eq!(tracker.is_catching_up(now_ms, has_quorum, false), expected, "at {now_ms} ms");
    }
}

#[test]
fn r3_missing_batch_delays_the_judgement_until_it_arrives() {
    let mut tracker = LagTracker::default();
    for (clock_ms, committed, certified, expected_ms) in
        [(0, 5, 5, 0), (1000, 5, 9, 0), (2000, 5, 20, 750), (3000, 9, 30, 750), (3100, 30, 30, 0)]
    {
        let heights = (Height(committed), Height(certified));
        assert_eq!(tracker.measure_unseen_ms(clock_ms, heights), expected_ms, "at {clock_ms} ms");
    }
}

#[test]
fn r3_leader_that_withholds_every_batch_until_it_is_pulled_gains_only_the_time_of_one_pull() {
    let mut tracker = LagTracker::default();
    for index in 0..10_000_u64 {
        let heights = (Height(index.saturating_sub(10)), Height(index));
        assert!(tracker.measure_unseen_ms(35 * index, heights) < 100);
    }
}

#[test]
fn f4_validator_whose_lag_stands_serves_no_reads_while_heights_arrive() {
    let mut tracker = LagTracker::default();
    tracker.record_lag(create_time(1000), 200);
    for (now_ms, is_fetching, expected) in
        [(30_999, false, true), (31_000, false, false), (100_000, true, true)]
    {
        assert_eq!(tracker.is_catching_up(now_ms, true, is_fetching), expected, "at {now_ms} ms");
    }
}
