use std::sync::Arc;

use silverbrook_broadcast::{
    BroadcastMessage, BroadcastOutput, Broadcaster, PayloadKind, Redundancy, Topic,
};
use silverbrook_simulator::mocks::{MockSignatureScheme, MockSigner};
use silverbrook_types::{FinalityCertificate, Term};

use super::*;
use crate::leader::redundancy::RedundancyController;
use crate::loss_detector::LossDetector;
use crate::missed_shards::MissedShards;
use crate::puller::{PULL_DELAY_MS, Puller};

/// The time and the number of peers of each pull of one item in `period_ms`.
fn list_pulls(puller: &mut Puller, period_ms: std::ops::Range<u64>) -> Vec<(u64, usize)> {
    let missing = [create_batch_ref(1).id];
    period_ms
        .filter_map(|time_ms| {
            Some((time_ms, puller.take_due(create_time(time_ms), &missing).pop()?.1))
        })
        .collect()
}

#[test]
fn b3_pulls_start_after_the_delay_and_repeat_with_more_peers_up_to_a_bound() {
    assert_eq!(
        list_pulls(&mut Puller::default(), 0..700),
        [(100, 1), (200, 2), (300, 3), (400, 4), (650, 4)]
    );
}

#[test]
fn b3_item_that_has_arrived_is_forgotten() {
    let mut puller = Puller::default();
    list_pulls(&mut puller, 0..700);
    puller.take_due(create_time(700), &[]);
    assert!(!puller.is_pulling(create_batch_ref(1).id));
    assert_eq!(list_pulls(&mut puller, 700..850), [(800, 1)]);
}

#[test]
fn b3_expedited_item_skips_its_delay_but_no_retry_interval() {
    let mut puller = Puller::default();
    puller.expedite(create_batch_ref(1).id);
    assert_eq!(list_pulls(&mut puller, 0..50), [(0, 1)]);
    puller.expedite(create_batch_ref(1).id);
    assert_eq!(list_pulls(&mut puller, 50..150), [(100, 2)]);
}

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

#[test]
fn b2_follower_reports_a_stalled_payload_of_low_redundancy_once() {
    assert_eq!(list_reports(Redundancy::Low, |_| Some(3)), [PULL_DELAY_MS]);
    assert!(list_reports(Redundancy::Full, |_| Some(3)).is_empty());
}

#[test]
fn b2_follower_reports_neither_slow_shards_nor_a_complete_payload() {
    assert!(list_reports(Redundancy::Low, |now_ms| Some(2 * now_ms / PULL_DELAY_MS)).is_empty());
    assert!(list_reports(Redundancy::Low, |now_ms| (now_ms == 0).then_some(3)).is_empty());
}

#[test]
fn b2_widespread_loss_raises_the_redundancy_once_and_temporarily() {
    let mut controller = RedundancyController::new(Default::default());
    let rises = (0..400)
        .filter(|&index| controller.record_report(create_time(0), ValidatorIndex(index), 400));
    assert_eq!(rises.collect::<Vec<_>>(), [40]);
    let actual = [499, 500].map(|time_ms| controller.get_redundancy(create_time(time_ms)));
    assert_eq!(actual, [Redundancy::Full, Redundancy::Low]);
}

/// The periods of the full code after losses, each of which follows that much time of the light code.
fn list_full_periods_ms<const N: usize>(gaps_ms: [u64; N]) -> [u64; N] {
    let (mut controller, mut now_ms) = (RedundancyController::new(Default::default()), 0);
    gaps_ms.map(|gap_ms| {
        let start_ms = now_ms + gap_ms;
        for index in 0..41 {
            controller.record_report(create_time(start_ms), ValidatorIndex(index), 400);
        }
        now_ms = start_ms;
        while controller.get_redundancy(create_time(now_ms)) == Redundancy::Full {
            now_ms += 1;
        }
        now_ms - start_ms
    })
}

#[test]
fn b2_full_redundancy_is_brief_after_rare_losses_and_backs_off_if_they_recur() {
    assert_eq!(list_full_periods_ms([6000; 4]), [500; 4]);
    assert_eq!(list_full_periods_ms([200; 5]), [500, 4000, 32_000, 60_000, 60_000]);
    assert_eq!(list_full_periods_ms([0, 0, 0, 0, 20_000]), [500, 4000, 32_000, 60_000, 500]);
}

#[test]
fn b2_full_redundancy_ends_early_once_nearly_a_third_is_absent() {
    for (absent_count, expected) in [(116, Redundancy::Full), (117, Redundancy::Low)] {
        let mut controller = RedundancyController::new(Default::default());
        controller.inherit_redundancy(create_time(0));
        controller.observe_absence(create_time(100), absent_count, 133);
        let actual = [599, 600].map(|time_ms| controller.get_redundancy(create_time(time_ms)));
        assert_eq!(actual, [Redundancy::Full, expected]);
    }
}

#[test]
fn b2_successor_starts_with_full_redundancy_only_briefly_and_if_it_inherits_that() {
    let mut controller = RedundancyController::new(Default::default());
    assert_eq!(controller.get_redundancy(create_time(0)), Redundancy::Low);
    controller.inherit_redundancy(create_time(0));
    let actual = [3999, 4000].map(|time_ms| controller.get_redundancy(create_time(time_ms)));
    assert_eq!(actual, [Redundancy::Full, Redundancy::Low]);
}

#[test]
fn b2_repeated_or_sporadic_reports_do_not_raise_the_redundancy() {
    let mut controller = RedundancyController::new(Default::default());
    let reports = (0..400).map(|_| 0).chain(0..400);
    for index in reports {
        assert!(!controller.record_report(
            create_time(10 * u64::from(index)),
            ValidatorIndex(index),
            400
        ));
    }
}

#[test]
fn b1_validator_whose_index_exceeds_the_size_of_its_committee_reaches_all_peers() {
    let (committee, index) = (create_committee(6), ValidatorIndex(5));
    let scheme = Arc::new(MockSignatureScheme::new(6, Arc::default()));
    let signer = Arc::new(MockSigner { index, meter: Arc::default() });
    let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
    let topic = Topic { term: Term(0), height: Height(1), kind, redundancy };
    for removed_count in 0..=2 {
        let validators = (removed_count..6).map(ValidatorIndex);
        let last_certificate = FinalityCertificate::genesis(&committee);
        let successor = committee.create_successor(
            last_certificate,
            &Default::default(),
            validators,
            scheme.clone(),
        );
        let mut broadcaster = Broadcaster::new(successor, index, signer.clone(), 0);
        broadcaster.broadcast(topic, &[], &[]);
        let to = (removed_count..5).map(ValidatorIndex).collect();
        let message = BroadcastMessage::Direct { topic, payload: Vec::new() };
        assert_eq!(broadcaster.poll_output(), Some(BroadcastOutput::Send { to, message }));
    }
}

#[test]
fn b2_slow_shards_lengthen_the_timeout_of_a_loss_up_to_a_limit() {
    let after_one_gap = |now_ms: u64| Some((now_ms / 90).min(1));
    assert_eq!(list_reports(Redundancy::Low, after_one_gap), [90 + 270]);
    let after_two_gaps = |now_ms| Some(u64::from(now_ms >= 90) + u64::from(now_ms >= 260));
    assert_eq!(list_reports(Redundancy::Low, after_two_gaps), [260 + 3 * PULL_DELAY_MS]);
}

#[test]
fn b1_relay_keeps_a_recent_shard_once_for_each_peer_without_a_link() {
    let redundancy = Redundancy::Low;
    let topic = Topic { term: Term(0), height: Height(1), kind: PayloadKind::Batch, redundancy };
    let shard = BroadcastMessage::Direct { topic, payload: Vec::new() };
    let mut missed = MissedShards::default();
    missed.insert_shard(create_time(0), vec![ValidatorIndex(1), ValidatorIndex(2)], &shard);
    let shard_counts = [(100, 1), (100, 1), (100, 3), (501, 2)]
        .map(|(now_ms, peer)| missed.take_shards(create_time(now_ms), ValidatorIndex(peer)).len());
    assert_eq!(shard_counts, [1, 0, 0, 0]);
}
