use super::*;
use crate::fair_queue::FairQueue;
use crate::{Delivery, LeaderQueue, ReportId};

const NOW: Time = Time { monotonic_ms: 0, unix_ms: 0 };

fn create_queue() -> LeaderQueue {
    LeaderQueue::new(&create_committee(4))
}

/// `sender` forwards requests of its own member.
fn forward_requests(
    queue: &mut LeaderQueue,
    sender: u16,
    ids: std::ops::Range<u128>,
    cost: usize,
) -> bool {
    let requests = ids.map(|id| create_request(sender, id, cost)).collect();
    queue.handle_requests(NOW, (ValidatorIndex(sender), None), requests, &create_history(), true)
}

fn start_check(queue: &mut LeaderQueue) -> Option<Vec<Delivery<SignedRequest>>> {
    queue.start_check(NOW, &create_history(), true)
}

fn check_requests(queue: &mut LeaderQueue) {
    while let Some(group) = start_check(queue) {
        let checked = group.into_iter().map(|delivery| delivery.map(verify_request).map(Some));
        queue.finish_check(NOW, checked.collect());
    }
}

fn cut_batch(
    queue: &mut LeaderQueue,
    history: &RequestHistory,
    operation_limit: usize,
) -> Vec<u128> {
    check_requests(queue);
    let selected = queue.select_requests(NOW, history, 10, operation_limit);
    queue.remove_selected(NOW, &selected);
    list_ids(selected.iter().map(|selected| &selected.signed))
}

#[test]
fn r1_small_requests_use_up_the_credit_before_and_after_their_check() {
    let mut queue = create_queue();
    for sender in 0..4 {
        assert!(forward_requests(&mut queue, sender, 0..6500, 5));
    }
    assert_eq!(queue.grant_credit(NOW, ValidatorIndex(0)), None);
    check_requests(&mut queue);
    assert_eq!(queue.grant_credit(NOW, ValidatorIndex(0)), None);
    cut_batch(&mut queue, &create_history(), 2000);
    assert!(queue.grant_credit(NOW, ValidatorIndex(0)).is_some());
}

#[test]
fn r1_validators_with_full_accounts_leave_credit_for_one_with_a_short_queue() {
    let mut queue = LeaderQueue::new(&create_committee(16));
    for sender in 1..=5 {
        assert!(forward_requests(&mut queue, sender, 0..80, 1000));
    }
    assert_eq!(queue.grant_credit(NOW, ValidatorIndex(1)), None);
    // Of 8 full batches, each of the five counts for one share beside the four of an idle leader.
    assert_eq!(queue.grant_credit(NOW, ValidatorIndex(0)), Some(8 * 16_384 / 9));
}

#[test]
fn r4_report_gets_four_times_the_share_of_a_member() {
    let (mut queue, history) = (create_queue(), create_history());
    assert!(forward_requests(&mut queue, 0, 0..100, 20));
    let requests: Vec<_> = (100..108).map(|id| create_request(1, id, 20)).collect();
    let (reporter, id) = (ValidatorIndex(1), ReportId::new(ValidatorIndex(1), &requests));
    assert!(queue.handle_requests(NOW, (reporter, Some(id)), requests, &history, true));
    assert!(queue.has_report(id));
    let ids = cut_batch(&mut queue, &history, 10 * 16);
    assert_eq!(ids.iter().filter(|&&id| id >= 100).count(), 8, "{ids:?}");
    assert!(!queue.has_report(id));
}

#[test]
fn r2_flows_get_equal_cost_and_an_idle_one_saves_up_nothing() {
    let mut queue = FairQueue::default();
    (0..6).for_each(|item| _ = queue.push('a', 10, item));
    assert_eq!([queue.pop(), queue.pop()], [Some(0), Some(1)]);
    (10..12).for_each(|item| _ = queue.push('b', 20, item));
    assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [2, 3, 10, 4, 5, 11]);
}

#[test]
fn r2_new_flow_passes_the_standing_backlog_of_many_flows_of_small_items() {
    let mut queue = FairQueue::default();
    (0..50_000).for_each(|index| _ = queue.push(index % 400, 5, index % 400));
    for _ in 0..100_000 {
        let flow = queue.pop().unwrap();
        queue.push(flow, 5, flow);
    }
    queue.push(400, 5, 400);
    let ahead_count = std::iter::from_fn(|| queue.pop()).position(|flow| flow == 400).unwrap();
    assert!(ahead_count <= 3 * 400, "{ahead_count} items are served first");
}

#[test]
fn r2_light_member_is_in_the_next_check_and_the_next_batch() {
    let mut queue = create_queue();
    forward_requests(&mut queue, 0, 0..2000, 10);
    forward_requests(&mut queue, 1, 5000..5001, 10);
    assert_eq!(start_check(&mut queue).unwrap()[1].sender, ValidatorIndex(1));
    let mut queue = create_queue();
    forward_requests(&mut queue, 0, 0..2000, 10);
    assert_eq!(cut_batch(&mut queue, &create_history(), 12), [0, 1]);
    forward_requests(&mut queue, 1, 5001..5002, 10);
    assert_eq!(cut_batch(&mut queue, &create_history(), 18), [2, 5001, 3]);
}

#[test]
fn r2_large_request_that_was_cut_off_leads_the_next_batch() {
    // The first limit cuts it off during the selection, and the size class does so afterwards.
    for operation_limit in [500, usize::MAX] {
        let mut queue = create_queue();
        forward_requests(&mut queue, 0, 0..1, 1000);
        // The selection skips the second request with this id.
        forward_requests(&mut queue, 1, 1..2, 5);
        forward_requests(&mut queue, 1, 1..2, 6);
        check_requests(&mut queue);
        let selected = queue.select_requests(NOW, &create_history(), 10, operation_limit);
        forward_requests(&mut queue, 2, 2..3, 5);
        check_requests(&mut queue);
        queue.remove_selected(NOW, &selected[..1]);
        forward_requests(&mut queue, 3, 3..4, 5);
        assert_eq!(cut_batch(&mut queue, &create_history(), usize::MAX), [0, 2, 3, 1]);
    }
}

#[test]
fn r2_light_member_passes_the_equal_requests_of_heavy_ones() {
    let mut queue = create_queue();
    for (sender, id) in (0..3).zip(0..) {
        forward_requests(&mut queue, sender, id..id + 1, 900);
    }
    assert_eq!(cut_batch(&mut queue, &create_history(), 1100), [0]);
    forward_requests(&mut queue, 3, 3..4, 5);
    let ids = cut_batch(&mut queue, &create_history(), 1100);
    assert!(ids.contains(&3), "the next batch lacks the light member's request");
}

#[test]
fn r2_repeated_and_ordered_requests_are_dropped() {
    let (mut queue, mut history) = (create_queue(), create_history());
    forward_requests(&mut queue, 0, 0..3, 10);
    forward_requests(&mut queue, 0, 0..3, 10);
    history.handle_chain_event(&ChainEvent::Validated(create_batch(
        1,
        1,
        &[create_request(0, 1, 10)],
    )));
    assert_eq!(cut_batch(&mut queue, &history, 1000), [0, 2]);
    assert_eq!(queue.count_operations(), 0);
}

#[test]
fn r1_each_sender_has_a_bound_that_batches_release() {
    let mut queue = create_queue();
    assert!(!forward_requests(&mut queue, 0, 0..100, 1000));
    assert!(forward_requests(&mut queue, 1, 0..1, 1000));
    assert_eq!(cut_batch(&mut queue, &create_history(), usize::MAX).len(), 82);
    assert!(forward_requests(&mut queue, 0, 100..181, 1000));
}

#[test]
fn r1_concurrent_checks_are_bounded() {
    let mut queue = create_queue();
    forward_requests(&mut queue, 0, 0..2000, 10);
    assert_eq!(std::iter::from_fn(|| start_check(&mut queue)).count(), 3);
}

#[test]
fn r4_pulled_report_passes_the_backlog_of_its_member() {
    let (mut queue, requests) = (create_queue(), vec![create_request(0, 99, 10)]);
    forward_requests(&mut queue, 0, 0..100, 10);
    let source = (ValidatorIndex(2), Some(ReportId::new(ValidatorIndex(0), &requests)));
    queue.handle_requests(NOW, source, requests, &create_history(), true);
    assert_eq!(cut_batch(&mut queue, &create_history(), 18), [99, 0, 1]);
}

#[test]
fn r2_ordered_or_held_request_needs_no_second_check() {
    let (mut queue, mut history) = (create_queue(), create_history());
    let requests = [0, 1].map(|id| create_request(0, id, 10));
    forward_requests(&mut queue, 0, 0..2, 10);
    assert_eq!(cut_batch(&mut queue, &history, 6), [0]);
    history.handle_chain_event(&ChainEvent::Validated(create_batch(1, 1, &requests[..1])));
    let source = (ValidatorIndex(2), Some(ReportId::new(ValidatorIndex(0), &requests)));
    for is_established in [true, false] {
        queue.handle_requests(NOW, source, requests.to_vec(), &history, is_established);
        let group = queue.start_check(NOW, &history, is_established);
        assert_eq!(group.map(|group| group.len()), (!is_established).then_some(1));
    }
}

#[test]
fn r2_copy_of_a_request_that_was_checked_or_ordered_while_it_waited_needs_no_check() {
    let (mut queue, mut history) = (create_queue(), create_history());
    let requests = [0, 1, 2].map(|id| create_request(0, id, 10));
    forward_requests(&mut queue, 0, 0..2, 10);
    let group = start_check(&mut queue).unwrap();
    queue.handle_requests(NOW, (ValidatorIndex(1), None), requests.to_vec(), &history, true);
    let checked = group.into_iter().map(|delivery| delivery.map(verify_request).map(Some));
    queue.finish_check(NOW, checked.collect());
    let selected = queue.select_requests(NOW, &history, 10, 6);
    queue.remove_selected(NOW, &selected);
    history.handle_chain_event(&ChainEvent::Validated(create_batch(1, 1, &requests[..1])));

    let group = queue.start_check(NOW, &history, true).unwrap();
    assert_eq!(list_ids(group.iter().map(|delivery| &delivery.request)), [2]);
}

#[test]
fn b5_invalid_request_drops_only_the_unchecked_requests_of_its_sender() {
    let mut queue = create_queue();
    forward_requests(&mut queue, 0, 0..2000, 10);
    let group = start_check(&mut queue).unwrap();
    forward_requests(&mut queue, 1, 5000..5001, 10);
    queue.finish_check(NOW, group.into_iter().map(|delivery| delivery.map(|_| None)).collect());
    assert_eq!(cut_batch(&mut queue, &create_history(), 1000), [5000]);
    forward_requests(&mut queue, 0, 0..1, 10);
    assert_eq!(cut_batch(&mut queue, &create_history(), 1000), [0]);
}

#[test]
fn r2_short_lived_request_with_the_same_id_does_not_displace_a_lasting_one() {
    let (mut queue, history, lasting) =
        (create_queue(), create_history(), create_request(0, 0, 10));
    let twin = Request { expiry_ms: 5, ..lasting.request.clone() };
    let twin = mocks::sign_request(twin, create_committee(4).genesis_root());
    for (sender, signed) in [(0, twin), (1, lasting)] {
        queue.handle_requests(NOW, (ValidatorIndex(sender), None), vec![signed], &history, true);
        check_requests(&mut queue);
    }
    // The batch is cut off before the twin, which has expired by the next one.
    assert_eq!(queue.select_requests(NOW, &history, 1, 1000).len(), 1);
    assert_eq!(cut_batch(&mut queue, &history, 1000), [0]);
}

#[test]
fn r2_queued_request_is_dropped_although_the_ordered_one_with_its_id_has_expired() {
    let first = Request { expiry_ms: 5, ..create_request(0, 0, 10).request };
    let first =
        create_batch(1, 1, &[mocks::sign_request(first, create_committee(4).genesis_root())]);
    let events = [
        ChainEvent::Validated(first.clone()),
        create_finalized_event(&first),
        create_finalized_event(&create_batch(2, 100, &[])),
        create_finalized_event(&create_batch(3, 30_000, &[])),
    ];
    for event_count in 1..=events.len() {
        // After the last event, the check finds the id in storage.
        for checked_index in 0..=event_count.min(events.len() - 1) {
            let (mut queue, mut history) = (create_queue(), create_history());
            for index in 0..=event_count {
                if index == checked_index {
                    forward_requests(&mut queue, 0, 0..2, 10);
                    check_requests(&mut queue);
                }
                if let Some(event) = events[..event_count].get(index) {
                    queue.prepare_chain_event(NOW, event, &history);
                    history.handle_chain_event(event);
                }
            }
            let selected = queue.select_requests(NOW, &history, 30_001, 1000);
            let ids = list_ids(selected.iter().map(|selected| &selected.signed));
            assert_eq!(ids, [1], "checked after {checked_index} of {event_count} events");
        }
    }
}
