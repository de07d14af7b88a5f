use super::*;
use crate::Message;
use crate::budgets::PeerBudgets;
use crate::outbox::Outbox;

const LINK_BYTES_PER_SECOND: usize = 125_000_000;
const REPLY_BYTES: usize = 500_000;
const COMMITTEE_SIZES: [u16; 4] = [4, 16, 400, 1024];
const HONEST: ValidatorIndex = ValidatorIndex(399);

fn create_budgets() -> PeerBudgets {
    PeerBudgets::new(&create_committee(400))
}

/// A faulty third asks without a pause. Returns the bytes that it got, and the number of the 10 ms
/// steps at which an honest peer would have been served.
fn flood_with_requests(duration_ms: u64, is_leader: bool) -> (usize, u64) {
    let (mut budgets, mut byte_count, mut honest_count) = (create_budgets(), 0, 0);
    for now in (0..duration_ms).step_by(10).map(create_time) {
        for peer in (0..133).map(ValidatorIndex) {
            while budgets.may_serve(now, peer) {
                budgets.charge_reply(now, peer, REPLY_BYTES, is_leader);
                byte_count += REPLY_BYTES;
            }
        }
        honest_count += u64::from(budgets.may_serve(now, HONEST));
    }
    (byte_count, honest_count)
}

/// The peak load adds 29 heights a second.
#[test]
fn b4_lagging_validator_may_request_three_times_the_heights_of_the_peak_load() {
    for size in [16, 400] {
        let mut budgets = PeerBudgets::new(&create_committee(size));
        let mut count_requests = |period_ms: std::ops::Range<u64>| {
            let attempts = (period_ms.step_by(10).map(create_time))
                .flat_map(|now| (1..size).map(move |peer| (now, ValidatorIndex(peer))));
            attempts.filter(|&(now, peer)| budgets.try_acquire_history_request(now, peer)).count()
        };
        // The first minute uses up the bursts.
        count_requests(0..60_000);
        let rate = count_requests(60_000..120_000) / 60;
        assert!(rate >= 90, "{size} validators serve {rate} heights a second");
    }
}

/// The heights that one of 16 validators gets from one peer in 100 s, if it asks whenever its account allows.
fn count_served_heights(height_bytes: usize) -> usize {
    let (peer, committee) = (ValidatorIndex(1), create_committee(16));
    let [mut requester, mut server] = [(); 2].map(|()| PeerBudgets::new(&committee));
    let is_served = |&now: &Time| {
        let is_requested = requester.try_acquire_history_request(now, peer);
        if is_requested {
            assert!(server.may_serve(now, peer), "dropped a request at {now:?}");
            server.reserve_history_reply(now, peer, false);
            server.settle_history_reply(now, peer, height_bytes, false);
            requester.record_answer(now, peer, height_bytes, true);
        }
        is_requested
    };
    (0..100_000).map(create_time).filter(is_served).count()
}

#[test]
fn b4_both_sides_charge_a_height_its_actual_size() {
    for height_bytes in [100_000, 2_000_000] {
        let byte_count = count_served_heights(height_bytes) * height_bytes;
        assert!((150_000_000..160_000_000).contains(&byte_count), "{byte_count} bytes");
    }
}

#[test]
fn b4_unanswered_requests_leave_half_of_the_frames_that_a_leader_admits() {
    for size in COMMITTEE_SIZES {
        let (peer, committee) = (ValidatorIndex(1), create_committee(size));
        let [mut sender, mut leader] = [(); 2].map(|()| PeerBudgets::new(&committee));
        for now in (0..10_000).map(create_time) {
            while sender.try_acquire_pull(now, peer, true)
                || sender.try_acquire_history_request(now, peer)
            {
                for _ in 0..2 {
                    leader.limit_frame_burst(now, peer);
                    assert_eq!(leader.charge_unsolicited(now, peer, (50, false)), None, "{size}");
                }
            }
        }
    }
}

#[test]
fn b4_responses_that_are_four_seconds_late_are_free() {
    let (peer, committee) = (ValidatorIndex(1), create_committee(4));
    let mut budgets = PeerBudgets::new(&committee);
    let mut outbox = Outbox::new(&committee, ValidatorIndex(0), Height(0));
    let times = (0..4000).map(create_time);
    let request_count = (times.filter(|&now| budgets.try_acquire_history_request(now, peer)))
        .map(|_| outbox.send_request(vec![peer], Message::HistoryRequest(Height(1))))
        .count();
    assert!(request_count > 0 && (0..request_count).all(|_| outbox.record_response(peer)));
}

#[test]
fn b4_later_pulls_leave_a_budget_for_an_urgent_one() {
    let (mut budgets, now) = (create_budgets(), create_time(0));
    while budgets.try_acquire_pull(now, HONEST, false) {}
    assert!(budgets.try_acquire_pull(now, HONEST, true));
}

#[test]
fn b4_answers_to_a_faulty_third_take_a_small_part_of_the_link_from_the_first_second() {
    assert!(flood_with_requests(1000, false).0 < LINK_BYTES_PER_SECOND / 4);
    assert!(flood_with_requests(1000, true).0 < LINK_BYTES_PER_SECOND / 25);
}

#[test]
fn b4_requests_of_a_faulty_third_exclude_an_honest_peer_only_at_first() {
    assert!(flood_with_requests(100_000, false).1 > 9000);
}

#[test]
fn b4_pauses_hold_a_flooding_third_to_a_tenth_of_the_link_and_affect_no_other_peer() {
    for size in COMMITTEE_SIZES {
        let (mut budgets, mut time_ms, mut byte_count) =
            (PeerBudgets::new(&create_committee(size)), 0, 0);
        while time_ms < 60_000 {
            let mut charge = |peer, frame| {
                budgets.charge_unsolicited(create_time(time_ms), ValidatorIndex(peer), frame)
            };
            byte_count += 10_000;
            assert_eq!(charge(1, (128, true)), None, "{size} validators");
            time_ms += charge(0, (10_000, false)).unwrap_or(0);
        }
        let rate = usize::from(size / 3) * byte_count / 60;
        assert!(rate < LINK_BYTES_PER_SECOND / 10, "{size} validators: {rate} bytes a second");
    }
}

#[test]
fn b4_answers_to_a_faulty_third_take_under_a_quarter_of_the_link_in_a_committee_of_any_size() {
    for size in COMMITTEE_SIZES {
        let (mut budgets, mut byte_count) = (PeerBudgets::new(&create_committee(size)), 0);
        for now in (0..600_000).step_by(10).map(create_time) {
            for peer in (0..size / 3).map(ValidatorIndex) {
                while budgets.may_serve(now, peer) {
                    budgets.charge_reply(now, peer, 50_000, false);
                    byte_count += 50_000;
                }
            }
        }
        let rate = byte_count / 600;
        assert!(rate < LINK_BYTES_PER_SECOND / 4, "{size} validators: {rate} bytes a second");
        assert!(budgets.may_serve(create_time(HOUR_MS), ValidatorIndex(0)));
    }
}

#[test]
fn b4_small_frames_have_a_budget_of_their_own() {
    let mut budgets = create_budgets();
    let is_paused = |_| budgets.charge_unsolicited(create_time(0), HONEST, (1, false)).is_some();
    assert_eq!((0..1000).position(is_paused), Some(40));
}

#[test]
fn b4_leader_admits_a_shorter_burst_of_frames_at_the_same_rate() {
    for (interval_ms, expected_index) in [(0, Some(16)), (50, None)] {
        let mut budgets = create_budgets();
        let is_paused = |index: u64| {
            let now = create_time(index * interval_ms);
            budgets.limit_frame_burst(now, HONEST);
            budgets.charge_unsolicited(now, HONEST, (1, false)).is_some()
        };
        assert_eq!((0..1000).position(is_paused), expected_index);
    }
}

#[test]
fn b4_each_request_exempts_one_response_of_that_peer_up_to_a_bound() {
    let mut outbox = Outbox::new(&create_committee(400), ValidatorIndex(0), Height(0));
    (0..100).for_each(|_| outbox.send_request(vec![HONEST], Message::HistoryRequest(Height(1))));
    assert!(!outbox.record_response(ValidatorIndex(1)));
    assert_eq!((0..100).filter(|_| outbox.record_response(HONEST)).count(), 64);
}

#[test]
fn b4_only_the_previous_leader_is_exempt_and_only_temporarily() {
    let mut budgets = create_budgets();
    budgets.exempt_leader(HONEST, 1000);
    let cases = [(999, HONEST), (1000, HONEST), (0, ValidatorIndex(0))];
    assert_eq!(
        cases.map(|(time_ms, peer)| budgets.is_exempt(create_time(time_ms), peer)),
        [true, false, false]
    );
}

#[test]
fn b5_votes_are_ignored_only_from_the_offender_and_only_temporarily() {
    let (mut budgets, offender) = (create_budgets(), ValidatorIndex(0));
    budgets.ignore_votes(create_time(0), offender);
    let cases = [(1, offender), (HOUR_MS, offender), (1, HONEST)];
    assert_eq!(
        cases.map(|(time_ms, peer)| budgets.are_votes_ignored(time_ms, peer)),
        [true, false, false]
    );
}

#[test]
fn b4_index_outside_the_validator_set_has_no_budget() {
    let (budgets, outsider) = (create_budgets(), ValidatorIndex(400));
    assert!(!budgets.may_serve(create_time(0), outsider) && budgets.are_votes_ignored(0, outsider));
}

#[test]
fn b4_pause_grows_eightfold_while_the_flood_lasts() {
    let (mut budgets, mut time_ms) = (create_budgets(), 0);
    for (gap_ms, expected_ms) in
        [(0, 50), (0, 400), (0, 3200), (3000, 25_600), (0, 60_000), (60_000, 50)]
    {
        time_ms += gap_ms;
        let pause_ms = (0..100)
            .find_map(|_| budgets.charge_unsolicited(create_time(time_ms), HONEST, (1, false)));
        assert_eq!(pause_ms, Some(expected_ms));
        time_ms += expected_ms;
    }
}

#[test]
fn b4_forwards_and_notices_are_free_only_at_an_honest_rate() {
    for (interval_ms, expected_count) in [(8, 1250), (1, 2399)] {
        let mut budgets = create_budgets();
        let times = (0..10_000).step_by(interval_ms).map(create_time);
        let free = times.filter(|&now| budgets.try_acquire_request_frame(now, HONEST));
        assert_eq!(free.count(), expected_count);
    }
}
