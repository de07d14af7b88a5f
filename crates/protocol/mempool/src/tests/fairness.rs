use super::*;
use crate::LeaderQueue;
use crate::fair_queue::FairQueue;

#[test]
fn r2_expired_requests_of_a_heavy_member_do_not_delay_a_light_one() {
    let (mut queue, history, now) =
        (LeaderQueue::new(&create_committee(4)), create_history(), create_time(0));
    let mut forward_and_select = |sender, requests| {
        queue.handle_requests(now, (ValidatorIndex(sender), None), requests, &history, true);
        let group = queue.start_check(now, &history, true).unwrap().into_iter();
        queue.finish_check(now, group.map(|item| item.map(verify_request).map(Some)).collect());
        let selected = queue.select_requests(now, &history, 10, usize::MAX);
        list_ids(selected.iter().map(|selected| &selected.signed))
    };
    let mut requests: Vec<_> = (0..100).map(|id| create_request(0, id, 10)).collect();
    let expiring = Request { expiry_ms: 5, ..requests[90].request.clone() };
    requests[90] = mocks::sign_request(expiring, create_committee(4).genesis_root());
    assert_eq!(forward_and_select(0, requests).len(), 99);
    assert_eq!(forward_and_select(1, vec![create_request(1, 500, 10)])[..2], [0, 500]);
}

#[test]
fn r2_flow_keeps_its_order_after_its_last_item_is_discarded() {
    let mut queue = FairQueue::default();
    let positions = [0, 1, 2].map(|item| queue.push('a', 10, item));
    queue.discard(positions[2]);
    queue.push('a', 10, 3);
    assert_eq!(std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(), [0, 1, 3]);
}

#[test]
fn r2_flow_with_one_item_at_a_time_gets_only_its_share() {
    let mut queue = FairQueue::default();
    (0..50).for_each(|_| _ = queue.push('a', 100, 'a'));
    (0..50).for_each(|_| _ = queue.push('b', 100, 'b'));
    let mut served_count = 0;
    queue.push('c', 100, 'c');
    for _ in 0..60 {
        if queue.pop() == Some('c') {
            served_count += 1;
            queue.push('c', 100, 'c');
        }
    }
    assert_eq!(served_count, 20);
}
