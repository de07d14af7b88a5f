use silverbrook_broadcast::{PayloadKind, Redundancy, Topic};
use silverbrook_types::{Height, Term, ValidatorIndex};

use super::{HOUR_MS, create_time};
use crate::puller::PULL_DELAY_MS;
use crate::redundancy::{LossDetector, RedundancyController};

const VALIDATOR_COUNT: u16 = 400;

/// The times of the reports about one topic. `count_shards` returns `None` once it is complete.
fn list_reports(redundancy: Redundancy, count_shards: fn(u64) -> Option<u64>) -> Vec<u64> {
    let topic = Topic { term: Term(0), height: Height(1), kind: PayloadKind::Batch, redundancy };
    let mut detector = LossDetector::default();
    let is_reported = |&now_ms: &u64| {
        let unfinished = count_shards(now_ms).map(|count| (topic, count as usize));
        detector.detect_loss(create_time(now_ms), unfinished)
    };
    (0..20 * PULL_DELAY_MS).filter(is_reported).collect()
}

/// How often the redundancy rises during `reports`, each a time and a reporter.
fn count_rises(
    controller: &mut RedundancyController,
    reports: impl Iterator<Item = (u64, u16)>,
) -> usize {
    let has_risen = |&(now_ms, reporter): &(u64, u16)| {
        controller.record_report(
            create_time(now_ms),
            ValidatorIndex(reporter),
            VALIDATOR_COUNT.into(),
        )
    };
    reports.filter(has_risen).count()
}

#[test]
fn b7_follower_reports_a_stalled_payload_of_low_redundancy_once() {
    assert!(matches!(list_reports(Redundancy::Low, |_| Some(3))[..], [1..=u64::MAX]));
    assert!(list_reports(Redundancy::Full, |_| Some(3)).is_empty());
}

#[test]
fn b7_follower_reports_neither_slow_shards_nor_a_complete_payload() {
    assert!(list_reports(Redundancy::Low, |now_ms| Some(2 * now_ms / PULL_DELAY_MS)).is_empty());
    assert!(list_reports(Redundancy::Low, |now_ms| (now_ms == 0).then_some(3)).is_empty());
}

#[test]
fn b7_widespread_loss_raises_the_redundancy_once_and_temporarily() {
    let mut controller = RedundancyController::default();
    for now_ms in [HOUR_MS, 2 * HOUR_MS] {
        assert_eq!(controller.get_redundancy(create_time(now_ms)), Redundancy::Low);
        let reports = (0..VALIDATOR_COUNT / 2).map(|reporter| (now_ms, reporter));
        assert_eq!(count_rises(&mut controller, reports), 1);
        assert_eq!(controller.get_redundancy(create_time(now_ms + 1000)), Redundancy::Full);
    }
}

#[test]
fn b7_repeated_or_sporadic_reports_do_not_raise_the_redundancy() {
    let repeated = (0..1000).map(|now_ms| (now_ms, 1));
    let sporadic = (1..VALIDATOR_COUNT).map(|reporter| (u64::from(reporter) * 10_000, reporter));
    assert_eq!(count_rises(&mut RedundancyController::default(), repeated.chain(sporadic)), 0);
}
