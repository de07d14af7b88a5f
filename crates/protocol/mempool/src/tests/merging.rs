use super::*;
use crate::{Forwarder, LeaderQueue, Merger, Reporter};

const PART_SIZE: usize = 100;

/// The validator of member 0 among 400. The timeout of a merged request is 250 ms.
struct Fixture {
    forwarder: Forwarder,
    history: RequestHistory,
}

impl Fixture {
    fn new() -> Self {
        Self { forwarder: Forwarder::new(MemberIndex(0), 400, 1 << 20), history: create_history() }
    }

    fn insert_request(&mut self, time_ms: u64, signed: SignedRequest) {
        let (now, request) = (create_time(time_ms), verify_request(signed));
        self.forwarder.insert_request(now, request, &self.history, &DEADLINES).unwrap();
    }

    /// The requests of the next forward, and whether it goes to the collectors.
    fn poll_forward(&mut self, time_ms: u64) -> Option<(Vec<SignedRequest>, bool)> {
        let now = create_time(time_ms);
        self.forwarder.requeue_unmerged(now, &DEADLINES);
        let requests = self.forwarder.poll_forward(now)?;
        let is_merged = self.forwarder.try_merge(now, &requests, PART_SIZE);
        Some((requests, is_merged))
    }

    fn order_requests(&mut self, time_ms: u64, requests: &[SignedRequest]) {
        let event = ChainEvent::Validated(create_batch(1, 1, requests));
        self.forwarder.handle_chain_event(create_time(time_ms), &event, &self.history);
    }
}

fn merge_requests(queue: &mut LeaderQueue, collector: u16, requests: &[SignedRequest]) -> bool {
    let (collector, requests) = (ValidatorIndex(collector), requests.to_vec());
    queue.handle_merged(create_time(0), collector, requests, &create_history(), true)
}

#[test]
fn r6_only_a_small_flow_is_merged() {
    for (cost, expected_range) in [(10, 100..=100), (100, 15..=17), (1000, 0..=0)] {
        let mut fixture = Fixture::new();
        let merged = (0..100).filter(|&id| {
            fixture.insert_request(20 * id, create_request(0, id.into(), cost));
            let (requests, is_merged) = fixture.poll_forward(20 * id).unwrap();
            fixture.order_requests(20 * id, &requests);
            is_merged
        });
        let merged_count = merged.count();
        assert!(expected_range.contains(&merged_count), "{merged_count} of cost {cost}");
    }
}

#[test]
fn r6_collectors_that_drop_everything_delay_requests_by_one_timeout_and_ever_more_rarely() {
    let (mut fixture, mut resend_times_ms) = (Fixture::new(), Vec::new());
    for time_ms in (0..50_000).step_by(50) {
        fixture.insert_request(time_ms, create_request(0, time_ms.into(), 5));
        let (requests, is_merged) = fixture.poll_forward(time_ms).unwrap();
        if !is_merged {
            assert!(u128::from(time_ms) <= list_ids(&requests)[0] + 250);
            resend_times_ms.extend((requests.len() > 1).then_some(time_ms));
            fixture.order_requests(time_ms, &requests);
        }
    }
    assert_eq!(resend_times_ms, [250, 1000, 5250, 37_500]);
    assert!(fixture.forwarder.iterate_held().all(|held| held.is_ordered));
}

#[test]
fn r6_time_at_collectors_delays_no_report_and_shows_no_unfair_leader() {
    let (mut fixture, mut reporter) = (Fixture::new(), Reporter::new(MemberIndex(0)));
    fixture.insert_request(0, create_request(0, 0, 10));
    let mut report_times_ms = Vec::new();
    let unfair_ms = (0..5000).step_by(50).find(|&time_ms| {
        let now = create_time(time_ms);
        fixture.poll_forward(time_ms);
        let held = fixture.forwarder.iterate_held();
        let report = reporter.poll_report(now, held, &fixture.history, &DEADLINES);
        report_times_ms.extend(report.map(|_| time_ms));
        reporter.is_leader_unfair(now, &DEADLINES)
    });
    assert_eq!((report_times_ms[0], unfair_ms), (500, Some(250 + 500 + 750)));
}

#[test]
fn r6_collector_merges_a_share_of_each_sender_in_one_message_per_interval() {
    let mut merger = Merger::default();
    let mut handle_request = |sender, id, cost| {
        let requests = vec![create_request(sender, id, cost)];
        merger.handle_requests(create_time(0), (ValidatorIndex(sender), PART_SIZE), requests)
    };
    assert_eq!([0, 1].map(|id| handle_request(1, id, 1000)), [true, false]);
    assert!(handle_request(2, 2, 10));
    let group = merger.start_check(create_time(0)).unwrap();
    assert_eq!(list_ids(group.iter().map(|delivery| &delivery.request)), [0, 2]);
    let requests = vec![create_request(2, 3, 10)];
    assert!(merger.handle_requests(create_time(1), (ValidatorIndex(2), PART_SIZE), requests));
    assert_eq!(merger.get_next_check_ms(), None);
    merger.finish_check();
    assert_eq!([5, 6].map(|ms| merger.start_check(create_time(ms)).is_some()), [false, true]);
}

#[test]
fn r6_leader_checks_one_copy_and_other_contents_under_its_key_do_not_suppress_it() {
    let mut queue = LeaderQueue::new(&create_committee(4));
    let signed = create_request(0, 0, 10);
    let altered = SignedRequest { signature: signed.signature, ..create_request(0, 0, 11) };
    for (collector, signed) in [(1, &altered), (2, &signed), (3, &signed)] {
        assert!(merge_requests(&mut queue, collector, std::slice::from_ref(signed)));
    }
    let group = queue.start_check(create_time(0), &create_history(), true).unwrap();
    assert_eq!(Vec::from_iter(group.iter().map(|delivery| delivery.sender.0)), [2, 1]);
}

#[test]
fn r6_merged_requests_are_bounded_and_leave_the_account_of_their_collector() {
    let (mut queue, history) = (LeaderQueue::new(&create_committee(4)), create_history());
    let expected_count = (0..600)
        .filter(|&id| merge_requests(&mut queue, 1, &[create_request(0, id, 1024)]))
        .count();
    assert_eq!(expected_count, 512);
    let (now, own) = (create_time(0), vec![create_request(1, 0, 1024)]);
    assert!(queue.handle_requests(now, (ValidatorIndex(1), None), own, &history, true));
    assert_eq!(queue.start_check(now, &history, true).unwrap().len(), 80 + 1);
}

#[test]
fn r6_collector_whose_checks_are_too_slow_holds_a_bounded_cost() {
    let mut merger = Merger::default();
    for id in 0..1000 {
        let sender = (ValidatorIndex(id as u16 % 4), 4);
        let requests = vec![create_request(0, id.into(), 1000)];
        assert!(merger.handle_requests(create_time(10 * id), sender, requests));
    }
    let groups = (10_000..20_000).filter_map(|time_ms| {
        merger.finish_check();
        merger.start_check(create_time(time_ms))
    });
    let held_cost: usize = groups.flatten().map(|delivery| delivery.cost).sum();
    assert!((60_000..70_000).contains(&held_cost), "{held_cost}");
}
