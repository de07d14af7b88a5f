use std::collections::VecDeque;

use super::*;
use crate::send_window::{CreditPool, MAX_WINDOW_COST, SendWindow, get_initial_cost};
use crate::{Forwarder, Overloaded};

/// The validator of member 0 among 400. Each of its windows starts at a cost of 327.
struct Fixture {
    forwarder: Forwarder,
    history: RequestHistory,
}

impl Fixture {
    fn new(capacity: usize) -> Self {
        Self { forwarder: Forwarder::new(MemberIndex(0), 400, capacity), history: create_history() }
    }

    fn insert_request(&mut self, time_ms: u64, signed: SignedRequest) -> Result<(), Overloaded> {
        self.forwarder.insert_request(
            create_time(time_ms),
            verify_request(signed),
            &self.history,
            &DEADLINES,
        )
    }

    fn handle_event(&mut self, time_ms: u64, event: ChainEvent) {
        self.history.handle_chain_event(&event);
        self.forwarder.handle_chain_event(create_time(time_ms), &event, &self.history);
    }

    fn poll_forward(&mut self, time_ms: u64) -> Option<Vec<u128>> {
        self.forwarder.poll_forward(create_time(time_ms)).as_ref().map(list_ids)
    }
}

#[test]
fn r1_window_grows_by_what_was_recently_ordered_up_to_a_bound() {
    let (mut window, initial_cost) = (SendWindow::default(), get_initial_cost(400));
    window.record_sent(1000);
    assert!(!window.is_open(create_time(0), initial_cost));
    window.record_ordered(create_time(0), 1000);
    assert!(
        window.is_open(create_time(0), initial_cost)
            && !window.is_open(create_time(500), initial_cost)
    );
    window.record_ordered(create_time(0), 10 * MAX_WINDOW_COST);
    window.record_sent(MAX_WINDOW_COST - 1000);
    assert!(!window.is_open(create_time(0), initial_cost));
    window.release(1);
    assert!(window.is_open(create_time(0), initial_cost));
}

#[test]
fn r1_leader_within_the_ordering_deadline_does_not_throttle_a_busy_member() {
    const DELAY_MS: u64 = 700;
    let (mut window, mut sent_times_ms) = (SendWindow::default(), VecDeque::new());
    let mut unsent_count = 0;
    for time_ms in (0..20_000).step_by(50) {
        let now = create_time(time_ms);
        while sent_times_ms.pop_front_if(|sent_ms| *sent_ms + DELAY_MS <= time_ms).is_some() {
            window.release(200);
            window.record_ordered(now, 200);
        }
        unsent_count += 1;
        while unsent_count > 0 && window.is_open(now, get_initial_cost(400)) {
            unsent_count -= 1;
            window.record_sent(200);
            sent_times_ms.push_back(time_ms);
        }
    }
    assert_eq!(unsent_count, 0);
}

#[test]
fn r1_each_leader_gets_one_window_of_a_backlog_once_and_oldest_first() {
    let mut fixture = Fixture::new(1 << 20);
    (0..100).for_each(|id| fixture.insert_request(0, create_request(0, id, 200)).unwrap());
    assert_eq!(fixture.poll_forward(0), Some(vec![0, 1]));
    assert_eq!(fixture.poll_forward(5000), None);
    fixture.forwarder.restart_forwarding();
    assert_eq!(fixture.poll_forward(5000), Some(vec![0, 1]));
    fixture.handle_event(
        6000,
        ChainEvent::Validated(create_batch(1, 1, &[create_request(0, 0, 200)])),
    );
    assert_eq!(fixture.poll_forward(6000), Some(vec![2, 3]));
}

#[test]
fn r1_backlog_of_a_guest_neither_delays_nor_refuses_another_member() {
    let mut fixture = Fixture::new(4000);
    let results = (0..30).map(|id| fixture.insert_request(0, create_request(1, id, 200)));
    assert_eq!(results.filter(Result::is_err).count(), 10);
    fixture.insert_request(0, create_request(2, 200, 10)).unwrap();
    assert_eq!(fixture.poll_forward(0), Some(vec![200, 0, 1]));
    fixture.insert_request(0, create_request(0, 100, 10)).unwrap();
    assert_eq!(fixture.poll_forward(100), Some(vec![100]));
}

#[test]
fn r1_unordered_requests_of_heavy_guests_do_not_block_a_light_guest() {
    let mut fixture = Fixture::new(1 << 20);
    (0..30).for_each(|id| {
        fixture.insert_request(0, create_request(1 + id as u16 % 2, id, 1000)).unwrap()
    });
    assert_eq!(fixture.poll_forward(0), Some(vec![0, 1]));
    (100..110).for_each(|id| fixture.insert_request(100, create_request(3, id, 30)).unwrap());
    // A third of the initial window of 327.
    assert_eq!(fixture.poll_forward(100), Some(vec![100, 101, 102, 103]));
}

#[test]
fn r1_guests_together_have_at_most_one_full_window_in_flight() {
    let mut fixture = Fixture::new(1 << 20);
    // Among two validators, the guests' initial window exceeds the limit.
    fixture.forwarder.start_epoch(2, |_| true);
    (1..4).flat_map(|member| (0..40).map(move |id| (member, id))).for_each(|(member, id)| {
        fixture.insert_request(0, create_request(member, id, 1024)).unwrap();
    });
    let forwards = (60_000..61_000).step_by(10).filter_map(|time_ms| fixture.poll_forward(time_ms));
    assert_eq!(forwards.flatten().count() * 1024, MAX_WINDOW_COST);
}

#[test]
fn r1_member_is_refused_once_its_backlog_is_three_timeouts_old() {
    let mut fixture = Fixture::new(1 << 20);
    (0..2).for_each(|id| fixture.insert_request(0, create_request(0, id, 1000)).unwrap());
    assert_eq!(fixture.insert_request(2999, create_request(0, 2, 10)), Ok(()));
    assert_eq!(fixture.insert_request(3000, create_request(0, 3, 10)), Err(Overloaded));
    assert_eq!(fixture.insert_request(3000, create_request(0, 2, 10)), Ok(()));
}

#[test]
fn r1_request_that_arrives_while_ordered_is_forwarded_only_if_its_batch_is_reverted() {
    let (mut fixture, requests) = (Fixture::new(1 << 20), [create_request(0, 7, 10)]);
    fixture.handle_event(0, ChainEvent::Validated(create_batch(1, 1, &requests)));
    fixture.insert_request(0, requests[0].clone()).unwrap();
    for time_ms in [0, 100] {
        assert_eq!(fixture.poll_forward(time_ms), None);
        fixture.handle_event(time_ms, ChainEvent::Reverted(Height(0)));
        assert_eq!(fixture.poll_forward(time_ms), Some(vec![7]));
        fixture.handle_event(time_ms, ChainEvent::Validated(create_batch(1, 2, &requests)));
    }
}

#[test]
fn r1_request_is_held_until_both_clocks_show_its_expiry() {
    let mut fixture = Fixture::new(1 << 20);
    fixture.insert_request(0, create_request(0, 0, 10)).unwrap();
    for (monotonic_ms, expected_count) in [(1, 6), (EXPIRY_MS + 1, 0)] {
        fixture
            .forwarder
            .remove_stale(Time { monotonic_ms, unix_ms: EXPIRY_MS + 1 }, &fixture.history);
        assert_eq!(fixture.forwarder.count_operations(), expected_count);
    }
}

#[test]
fn r1_request_is_forwarded_again_once_a_slow_clock_accepts_its_expiry() {
    let (mut fixture, usual) = (Fixture::new(1000), create_request(1, 0, 10));
    let request =
        Request { expiry_ms: limits::MAX_EXPIRY_MS - 100, ..create_request(1, 1, 10).request };
    for signed in [usual, mocks::sign_request(request, create_committee(4).genesis_root())] {
        fixture.insert_request(0, signed).unwrap();
    }
    let forwards = (0..10_000).step_by(100).filter_map(|time_ms| {
        fixture.forwarder.requeue_early(create_time(time_ms));
        Some((time_ms, fixture.poll_forward(time_ms)?))
    });
    assert_eq!(Vec::from_iter(forwards), [(0, vec![0, 1]), (2000, vec![1])]);
}

#[test]
fn r1_request_that_another_validator_forwarded_does_not_grow_the_window() {
    let mut fixture = Fixture::new(1 << 20);
    let requests: Vec<_> = (0..40).map(|id| create_request(0, id, 200)).collect();
    requests.iter().for_each(|signed| fixture.insert_request(0, signed.clone()).unwrap());
    fixture.handle_event(0, ChainEvent::Validated(create_batch(1, 1, &requests[..20])));
    assert_eq!(fixture.poll_forward(0), Some(vec![20, 21]));
}

#[test]
fn r1_full_window_asks_for_credit_at_a_bounded_rate_and_a_false_credit_is_bounded() {
    let mut fixture = Fixture::new(1 << 20);
    fixture.insert_request(0, create_request(0, 0, 1024)).unwrap();
    assert_eq!(fixture.poll_forward(0), Some(vec![0]));
    assert!(!fixture.forwarder.poll_credit_request(create_time(0)));
    (1..50).for_each(|id| fixture.insert_request(0, create_request(0, id, 1024)).unwrap());
    let requests = [0, 249, 250].map(|ms| fixture.forwarder.poll_credit_request(create_time(ms)));
    assert_eq!(requests, [true, false, true]);
    let forwards = (250..500).step_by(10).filter_map(|time_ms| {
        fixture.forwarder.handle_credit(create_time(time_ms), usize::MAX);
        fixture.poll_forward(time_ms)
    });
    assert_eq!((1 + forwards.flatten().count()) * 1024, MAX_WINDOW_COST);
    assert!(!fixture.forwarder.poll_credit_request(create_time(500)));
}

#[test]
fn r1_credits_fall_with_the_recent_ones_and_with_the_queue_of_the_leader() {
    let mut pool = CreditPool::default();
    let costs =
        Vec::from_iter((0..400).filter_map(|_| pool.grant_credit(create_time(0), 0, Vec::new())));
    assert_eq!((costs[0], costs.len()), (MAX_WINDOW_COST, 125));
    assert!(costs.iter().sum::<usize>() < 15 * MAX_WINDOW_COST);
    let costs = [4, 2].map(|count| {
        pool.grant_credit(create_time(5000), MAX_WINDOW_COST, vec![MAX_WINDOW_COST; count])
    });
    assert_eq!(costs, [None, Some(MAX_WINDOW_COST / 2)]);
}
