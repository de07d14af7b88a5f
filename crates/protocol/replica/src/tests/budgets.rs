use silverbrook_types::ValidatorIndex;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;

use super::{HOUR_MS, create_time};
use crate::budgets::{PeerBudgets, create_sender_budget};

const PEER: ValidatorIndex = ValidatorIndex(1);
const OTHER_PEER: ValidatorIndex = ValidatorIndex(2);
const MESSAGE_BYTES: usize = 50_000;
const LINK_BYTES_PER_SECOND: usize = 125_000_000;
const VALIDATOR_COUNTS: [usize; 4] = [4, 16, 400, 1024];

/// The rate of messages that `try_send` accepts, of one every millisecond for 10 minutes.
fn measure_bytes_per_second(mut try_send: impl FnMut(u64) -> bool) -> usize {
    (0..600_000).filter(|&now_ms| try_send(now_ms)).count() * MESSAGE_BYTES / 600
}

#[test]
fn b4_sender_within_its_own_budget_is_never_paused() {
    for validator_count in VALIDATOR_COUNTS {
        let mut sender = create_sender_budget(validator_count);
        let mut budgets = PeerBudgets::new(validator_count);
        let rate = measure_bytes_per_second(|now_ms| {
            let is_sent = sender.try_acquire(now_ms, MESSAGE_BYTES as u64);
            // As many bytes again may be unexpected, after a leader change or a restart.
            let byte_count = if is_sent { 2 * MESSAGE_BYTES } else { 0 };
            assert_eq!(budgets.charge_unsolicited(create_time(now_ms), PEER, byte_count), None);
            is_sent
        });
        assert!(rate > 0);
    }
}

#[test]
fn b4_pauses_hold_a_flooding_third_to_a_tenth_of_the_link_and_affect_no_other_peer() {
    for validator_count in VALIDATOR_COUNTS {
        let (mut budgets, mut resume_ms) = (PeerBudgets::new(validator_count), 0);
        let rate = measure_bytes_per_second(|now_ms| {
            let (now, is_read) = (create_time(now_ms), now_ms >= resume_ms);
            if is_read {
                resume_ms =
                    now_ms + budgets.charge_unsolicited(now, PEER, MESSAGE_BYTES).unwrap_or(0);
                assert_eq!(budgets.charge_unsolicited(now, OTHER_PEER, 1), None);
            }
            is_read
        });
        assert!(rate * (validator_count / 3) < LINK_BYTES_PER_SECOND / 10, "{rate}");
    }
}

#[test]
fn b4_each_request_exempts_one_response_of_that_peer_up_to_a_bound() {
    let mut budgets = PeerBudgets::new(4);
    budgets.record_request(PEER);
    assert_eq!(
        [OTHER_PEER, PEER, PEER].map(|it| budgets.record_response(it)),
        [false, true, false]
    );
    (0..1000).for_each(|_| budgets.record_request(PEER));
    assert!((2..1000).contains(&(0..1000).filter(|_| budgets.record_response(PEER)).count()));
}

#[test]
fn b5_answers_to_a_faulty_third_take_under_a_quarter_of_the_link_and_delay_no_other_peer() {
    for validator_count in VALIDATOR_COUNTS {
        let mut budgets = PeerBudgets::new(validator_count);
        let rate = measure_bytes_per_second(|now_ms| {
            assert!(budgets.try_serve(create_time(now_ms), OTHER_PEER, 1));
            budgets.try_serve(create_time(now_ms), PEER, MESSAGE_BYTES)
        });
        assert!(rate * (validator_count / 3) < LINK_BYTES_PER_SECOND / 4, "{rate}");
        assert!(budgets.try_serve(create_time(HOUR_MS), PEER, MAX_MESSAGE_BYTES));
    }
}

#[test]
fn b6_votes_are_ignored_only_from_the_offender_and_only_temporarily() {
    let mut budgets = PeerBudgets::new(4);
    budgets.ignore_votes(create_time(HOUR_MS), PEER);
    assert!(budgets.are_votes_ignored(HOUR_MS + 1000, PEER));
    assert!(!budgets.are_votes_ignored(HOUR_MS + 1000, OTHER_PEER));
    assert!(!budgets.are_votes_ignored(2 * HOUR_MS, PEER));
}

#[test]
fn b5_index_outside_the_validator_set_has_no_budget() {
    let (mut budgets, unknown) = (PeerBudgets::new(4), ValidatorIndex(4));
    budgets.record_request(unknown);
    assert!(!budgets.record_response(unknown));
    assert!(!budgets.try_serve(create_time(0), unknown, 1));
    assert!(budgets.are_votes_ignored(0, unknown));
}
