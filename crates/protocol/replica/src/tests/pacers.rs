use std::ops::Range;

use super::*;
use crate::Config;
use crate::leader::batch_policy::{BatchPolicy, Permit, PolicyInput};
use crate::leader::outage::OutageDetector;
use crate::leader::prover_scheduler::ProverCapacity;
use crate::vote_pacer::VotePacer;

const MAX_COUNT: usize = 16_384;

fn create_input(waiting_count: usize) -> PolicyInput {
    PolicyInput {
        settings: SETTINGS,
        finalized_height: Height(0),
        tip_height: Height(1000),
        waiting_count,
        quorum_lag_ms: 0,
    }
}

/// The batches that the next second has, while `waiting_count` operations are always waiting.
fn count_cuts(policy: &mut BatchPolicy, start_ms: u64, waiting_count: usize) -> usize {
    let input = create_input(waiting_count);
    let is_cut = |&time_ms: &u64| {
        let is_due = matches!(policy.get_permit(create_time(time_ms), input), Permit::Now { .. });
        is_due.then(|| policy.record_cut(create_time(time_ms), input)).is_some()
    };
    (start_ms..start_ms + 1000).filter(is_cut).count()
}

/// Finalizes `heights` at `time_ms`, each `certification_ms` after its proof.
fn finalize_batches(
    policy: &mut BatchPolicy,
    time_ms: u64,
    heights: Range<u64>,
    certification_ms: u64,
) {
    for height in heights.map(Height) {
        policy.record_batch(height, 5000, Some(5000));
        policy.record_proof(create_time(time_ms - certification_ms), height);
        policy.record_finality(create_time(time_ms), height, SETTINGS);
    }
}

#[test]
fn o5_slow_votes_delay_only_batches_that_can_grow() {
    let mut policy = BatchPolicy::new(&Config::default());
    finalize_batches(&mut policy, 0, 1..2, 0);
    // Full batches start with a burst of 4, and then keep intervals of 45 and 30 ms.
    let cases = [(0, 4999), (2000, 5000), (4000, MAX_COUNT)];
    assert_eq!(cases.map(|(time_ms, count)| count_cuts(&mut policy, time_ms, count)), [17, 26, 37]);
    finalize_batches(&mut policy, 40_000, 2..40, 400);
    assert_eq!(
        cases.map(|(time_ms, count)| count_cuts(&mut policy, 40_000 + time_ms, count)),
        [9, 12, 37]
    );
}

#[test]
fn o5_slow_voter_makes_batches_rarer_and_larger_up_to_a_limit() {
    let capacity = ProverCapacity { max_work_ms: 500, idle_count: 8 };
    for (quorum_lag_ms, expected) in [(0, (120, 3000)), (100, (150, 6000)), (1000, (240, 6000))] {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 1000, 1..40, 800);
        let (now, input) = (create_time(1000), PolicyInput { quorum_lag_ms, ..create_input(10) });
        policy.record_cut(now, input);
        assert_eq!(policy.get_permit(now, input), Permit::After { delay_ms: expected.0 });
        let size = policy.choose_size(PolicyInput { waiting_count: 6000, ..input }, 1, capacity);
        assert_eq!(size.min_operation_count, expected.1);
    }
}

/// Cuts 1,800 operations every 60 ms until 900 ms, of which a small batch holds `small_count`.
fn cut_steadily(policy: &mut BatchPolicy, small_count: usize) {
    policy.record_cut(create_time(0), create_input(1800));
    for time_ms in (60..=900).step_by(60) {
        policy.record_cut(create_time(time_ms), create_input(1800));
        policy.record_batch(Height(0), 1800, Some(small_count));
    }
}

#[test]
fn o5_load_that_would_overflow_small_batches_keeps_the_interval() {
    // Small batches start with a burst of 4, and then keep an interval of 33 ms.
    for (small_count, expected) in [(1260, 34), (1090, 34), (860, 17)] {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 0, 1..17, 0);
        cut_steadily(&mut policy, small_count);
        assert_eq!(count_cuts(&mut policy, 2000, 1800), expected, "{small_count} fit");
    }
}

#[test]
fn o5_backlog_behind_paced_small_batches_restores_the_interval() {
    // The leader cuts 860 operations every 35 ms, while `arrival_count` arrive.
    let counts = [860, 1050].map(|arrival_count| {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 0, 1..17, 0);
        policy.record_cut(create_time(0), create_input(0));
        for index in 1..=20 {
            let waiting_count = 860 + index * (arrival_count - 860);
            policy.record_cut(create_time(35 * index as u64), create_input(waiting_count));
            policy.record_batch(Height(0), 860, Some(860));
        }
        count_cuts(&mut policy, 2000, 1800)
    });
    assert_eq!(counts, [34, 17]);
}

#[test]
fn v2_batch_waits_for_a_faster_prover_unless_that_costs_capacity() {
    let mut policy = BatchPolicy::new(&Config::default());
    let list_verdicts = |policy: &BatchPolicy| {
        [4096, 4097, 4 * MAX_COUNT].map(|waiting_count| policy.may_wait_for_prover(waiting_count))
    };
    policy.record_batch(Height(1), 5000, Some(5000));
    assert_eq!(list_verdicts(&policy), [true, false, false]);
    policy.record_largest_batch(Height(1), SETTINGS);
    assert_eq!(list_verdicts(&policy), [true, true, false]);
}

#[test]
fn o5_burst_does_not_wait_for_the_interval_of_an_overflow() {
    let counts = [4 * 860, 4 * 860 + 1].map(|waiting_count| {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 0, 1..17, 0);
        cut_steadily(&mut policy, 860);
        count_cuts(&mut policy, 2000, waiting_count)
    });
    assert_eq!(counts, [17, 31]);
}

#[test]
fn o5_slow_ordering_keeps_batches_large_and_slow_proofs_do_not() {
    let capacity = ProverCapacity { max_work_ms: 500, idle_count: 8 };
    let (mut policy, mut height) = (BatchPolicy::new(&Config::default()), Height(0));
    for (ordering_ms, expected) in [(200, false), (150, true), (200, true), (300, false)] {
        for _ in 0..40 {
            height = height.next();
            let get_time = |offset_ms| create_time(1000 * height.0 + offset_ms);
            policy.record_cut(get_time(0), create_input(1800));
            policy.record_batch(height, 1800, None);
            policy.record_ordering(get_time(ordering_ms), height);
            policy.record_proof(get_time(400), height);
            policy.record_finality(get_time(500), height, SETTINGS);
        }
        let is_small =
            policy.choose_size(create_input(10), 1, capacity).preferred_work_ms.is_none();
        assert_eq!(is_small, expected, "ordering takes {ordering_ms} ms");
    }
}

#[test]
fn o5_batches_are_small_and_frequent_only_while_the_quorum_keeps_up() {
    let capacity = ProverCapacity { max_work_ms: 500, idle_count: 8 };
    let get_size = |policy: &BatchPolicy| {
        let size = policy.choose_size(create_input(6000), 1, capacity);
        (size.preferred_work_ms, size.min_operation_count)
    };
    for cause in ["backlog", "aggregation", "votes"] {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 1000, 1..16, 100);
        assert_eq!(get_size(&policy), (Some(125), 3000));
        finalize_batches(&mut policy, 1000, 16..17, 100);
        assert_eq!(get_size(&policy), (None, 6000));
        let (now, mut input) = (create_time(2200), create_input(10));
        match cause {
            "backlog" => input.waiting_count = MAX_COUNT,
            "aggregation" => input.settings.small_batch_interval_ms = 60,
            _ => finalize_batches(&mut policy, 2200, 17..27, 200),
        }
        policy.get_permit(now, input);
        assert_eq!(get_size(&policy), (Some(125), 3000), "{cause}");
    }
}

#[test]
fn o5_ledger_without_an_unfinalized_batch_keeps_only_the_mean_interval() {
    let mut policy = BatchPolicy::new(&Config::default());
    let input = PolicyInput { finalized_height: Height(1000), ..create_input(1) };
    let is_cut = |&time_ms: &u64| {
        let is_due = matches!(policy.get_permit(create_time(time_ms), input), Permit::Now { .. });
        is_due.then(|| policy.record_cut(create_time(time_ms), input)).is_some()
    };
    let times_ms: Vec<_> = (0..200).step_by(10).chain(1000..1002).filter(is_cut).collect();
    assert_eq!(times_ms, [0, 10, 20, 30, 60, 120, 180, 1000, 1001]);
}

#[test]
fn o5_expensive_requests_lower_the_length_of_a_full_batch_only_briefly() {
    let mut policy = BatchPolicy::new(&Config::default());
    policy.record_batch(Height(1), 500, Some(500));
    assert!(policy.is_full(500));
    (2..42).for_each(|height| policy.record_batch(Height(height), 500, None));
    assert!(!policy.is_full(5000));
}

#[test]
fn o5_window_follows_the_rate_of_finality_and_the_size_of_batches() {
    let cases = [(1500, MAX_COUNT, 12), (1700, MAX_COUNT, 8), (0, 5000, 16), (1000, 5000, 8)];
    for (time_ms, operation_count, expected) in cases {
        let mut policy = BatchPolicy::new(&Config::default());
        finalize_batches(&mut policy, 0, 1..13, 0);
        let window = (1..64).find(|count| {
            policy.record_batch(Height(12 + count), operation_count, Some(5000));
            policy.get_permit(create_time(time_ms), create_input(MAX_COUNT))
                == Permit::AfterFinality
        });
        assert_eq!(window, Some(expected));
    }
}

#[test]
fn o5_standing_backlog_limits_the_window_to_the_time_of_a_proof_and_its_timely_votes() {
    // 12 batches were certified at 1 s, and the oldest pending one was cut then.
    let cases = [
        (1400, MAX_COUNT, 12),
        (2100, MAX_COUNT - 1, 12),
        (2000, MAX_COUNT, 12),
        (2100, MAX_COUNT, 8),
    ];
    for (time_ms, waiting_count, expected) in cases {
        let mut policy = BatchPolicy::new(&Config::default());
        // The mean time of their proofs has reached 838 ms.
        finalize_batches(&mut policy, 1000, 1..13, 0);
        policy.record_cut(create_time(1000), create_input(waiting_count));
        let window = (1..64).find(|count| {
            policy.record_batch(Height(12 + count), MAX_COUNT, Some(5000));
            policy.get_permit(create_time(time_ms), create_input(waiting_count))
                == Permit::AfterFinality
        });
        assert_eq!(window, Some(expected), "at {time_ms} ms");
    }
}

#[test]
fn o5_longer_leader_timeout_changes_no_batch() {
    let policy = BatchPolicy::new(&Config::default());
    let latencies_ms = [(60, 400), (60, 1000), (60, 60_000), (500, 60_000)].map(
        |(batch_interval_ms, leader_timeout_ms)| {
            policy.get_latency_ms(Settings { batch_interval_ms, leader_timeout_ms, ..SETTINGS })
        },
    );
    assert_eq!(latencies_ms, [400, 1000, 1000, 2000]);
}

#[test]
fn o5_batches_wait_for_the_links_after_an_outage_or_a_pause() {
    let committee = create_committee(4);
    // The time, the usable validators, and whether the leader may assign and cut.
    let steps = [
        (0, 3, [true, true]),
        (100, 2, [false, false]),
        (200, 3, [true, false]),
        (210, 4, [true, true]),
        (400, 3, [true, true]),
        (3000, 4, [false, false]),
        (3020, 4, [true, true]),
    ];
    let mut detector = OutageDetector::default();
    for (time_ms, usable_count, expected) in steps {
        let now = create_time(time_ms);
        detector.observe_links(now, usable_count, &committee);
        assert_eq!([detector.may_assign(now), detector.may_cut(now)], expected, "at {time_ms} ms");
    }
}

#[test]
fn o4_voter_admits_one_window_and_then_one_height_per_interval() {
    let (mut pacer, mut height) = (VotePacer::default(), Height(0));
    for time_ms in (0..=7000).step_by(7) {
        height = pacer.get_max_height(create_time(time_ms), height, 50);
    }
    assert_eq!(height, Height(64 + 140));
    assert_eq!(pacer.get_max_height(create_time(HOUR_MS), height, 50), height + 64);
}

#[test]
fn o4_voter_that_has_caught_up_votes_after_one_interval() {
    let mut pacer = VotePacer::default();
    pacer.get_max_height(create_time(0), Height(0), 50);
    assert_eq!(pacer.get_max_height(create_time(50), Height(1000), 50), Height(1001));
}

#[test]
fn o4_discount_raises_the_rate_once_for_each_height() {
    let count_heights = |repeat_count| {
        let (mut pacer, mut height) = (VotePacer::default(), Height(0));
        for time_ms in 10_000..=16_000 {
            let max_height = pacer.get_max_height(create_time(time_ms), height, 30);
            while height < max_height {
                height = height.next();
                (0..repeat_count).for_each(|_| pacer.discount_batch(height, 10));
            }
        }
        height.0
    };
    // The first window of 64 heights is free, and its discounts are worth 32 more.
    assert_eq!([0, 1, 2].map(count_heights), [64 + 200, 96 + 300, 96 + 300]);
}

/// Cuts a deep backlog into batches of 6,000 operations for `duration_ms`. Each gets its certificate
/// after `batch_time_ms`. Returns the times of the cuts.
fn drain_backlog(is_largest: bool, batch_time_ms: u64, duration_ms: u64) -> Vec<u64> {
    let (mut policy, mut cut_times_ms) = (BatchPolicy::new(&Config::default()), Vec::new());
    for time_ms in 0..duration_ms {
        let finalized_count =
            cut_times_ms.partition_point(|cut_ms| cut_ms + batch_time_ms <= time_ms);
        let input = PolicyInput {
            finalized_height: Height(finalized_count as u64),
            ..create_input(1 << 20)
        };
        if let Permit::Now { .. } = policy.get_permit(create_time(time_ms), input) {
            cut_times_ms.push(time_ms);
            let height = Height(cut_times_ms.len() as u64);
            policy.record_cut(create_time(time_ms), input);
            policy.record_batch(height, 6000, Some(2800));
            if is_largest {
                policy.record_largest_batch(height, SETTINGS);
            }
        }
    }
    cut_times_ms
}

#[test]
fn o5_burst_of_the_largest_class_gets_twice_the_window_and_a_stall_no_more() {
    let count_cuts = |is_largest| drain_backlog(is_largest, 10_000, 5000).len();
    assert_eq!([false, true].map(count_cuts), [8, 16]);
}

#[test]
fn o5_largest_class_reaches_50_batches_a_second_although_each_takes_900_ms() {
    let count_last_second = |is_largest| {
        drain_backlog(is_largest, 900, 10_000).iter().filter(|&&cut_ms| cut_ms >= 9000).count()
    };
    assert_eq!([false, true].map(count_last_second), [15, 50]);
}

#[test]
fn o5_batch_behind_an_unproved_one_of_the_largest_class_takes_a_whole_backlog() {
    let capacity = ProverCapacity { max_work_ms: 500, idle_count: 8 };
    let mut policy = BatchPolicy::new(&Config::default());
    let get_min_count = |policy: &BatchPolicy, waiting_count| {
        policy.choose_size(create_input(waiting_count), 4, capacity).min_operation_count
    };
    policy.record_batch(Height(1), MAX_COUNT, Some(8000));
    policy.record_largest_batch(Height(1), SETTINGS);
    assert_eq!([8000, 40_000].map(|count| get_min_count(&policy, count)), [1000, 40_000]);
    policy.record_proof(create_time(0), Height(1));
    assert_eq!(get_min_count(&policy, 40_000), 5000);
}
