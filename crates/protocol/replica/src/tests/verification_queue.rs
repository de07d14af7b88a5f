use std::ops::Range;

use silverbrook_mempool::Watcher;
use silverbrook_types::{
    MemberIndex, Operation, Request, RequestId, RequestKey, SignedRequest, ValidatorIndex,
};

use crate::job::Delivery;
use crate::verification_queue::VerificationQueue;

const FLOODER: ValidatorIndex = ValidatorIndex(1);
const HONEST: ValidatorIndex = ValidatorIndex(2);
const FLOOD: Range<u32> = 0..100_000;

type Unchecked = Delivery<Vec<SignedRequest>>;

fn create_delivery(sender: ValidatorIndex, ids: Range<u32>) -> Unchecked {
    let create_request = |id: u32| {
        let key =
            RequestKey { member: MemberIndex(0), id: RequestId(u128::from(id).to_le_bytes()) };
        let request = Request::new(key, 0, vec![Operation::OpenAccount]);
        SignedRequest { request, signature: Default::default() }
    };
    Delivery { sender, watcher: None, requests: ids.map(create_request).collect() }
}

/// A queue in which one honest request follows a flood.
fn create_flooded_queue() -> VerificationQueue {
    let mut queue = VerificationQueue::new(400);
    queue.push_delivery(create_delivery(FLOODER, FLOOD));
    queue.push_delivery(create_delivery(HONEST, 0..1));
    queue
}

fn drain_queue(queue: &mut VerificationQueue) -> Vec<Unchecked> {
    std::iter::from_fn(|| queue.start_check().inspect(|_| queue.finish_check())).flatten().collect()
}

fn count_requests(deliveries: &[Unchecked], sender: ValidatorIndex) -> usize {
    deliveries.iter().filter(|it| it.sender == sender).map(|it| it.requests.len()).sum()
}

#[test]
fn r1_requests_keep_their_order_sender_and_watcher() {
    let watcher = Some(Watcher::Peer { reporter: HONEST, is_sample: false });
    let expected = Delivery { watcher, ..create_delivery(HONEST, 0..1000) };
    let mut queue = VerificationQueue::new(400);
    queue.push_delivery(create_delivery(FLOODER, 0..0));
    assert!(queue.start_check().is_none());
    queue.push_delivery(expected.clone());
    let deliveries = drain_queue(&mut queue);
    assert!(deliveries.iter().all(|it| (it.sender, it.watcher) == (HONEST, watcher)));
    assert!(deliveries.into_iter().flat_map(|it| it.requests).eq(expected.requests));
}

#[test]
fn r1_flood_does_not_keep_another_sender_out_of_the_next_check() {
    let mut queue = create_flooded_queue();
    assert_eq!(count_requests(&queue.start_check().unwrap(), HONEST), 1);
    assert!(queue.start_check().is_some());
}

#[test]
fn r1_each_sender_has_a_bound_that_checks_release() {
    let mut queue = create_flooded_queue();
    let accepted_count = count_requests(&drain_queue(&mut queue), FLOODER);
    assert!((1..FLOOD.len()).contains(&accepted_count));
    queue.push_delivery(create_delivery(FLOODER, FLOOD));
    queue.start_check().unwrap();
    queue.finish_check();
    queue.push_delivery(create_delivery(FLOODER, FLOOD));
    assert_eq!(count_requests(&drain_queue(&mut queue), FLOODER), accepted_count);
}

#[test]
fn r1_concurrent_checks_are_bounded() {
    let mut queue = create_flooded_queue();
    while queue.start_check().is_some() {}
    queue.finish_check();
    assert!(queue.start_check().is_some() && queue.start_check().is_none());
}

#[test]
fn b6_ban_drops_only_the_requests_of_that_sender() {
    let mut queue = create_flooded_queue();
    queue.remove_sender(FLOODER);
    assert!(queue.start_check().unwrap().iter().map(|it| it.sender).eq([HONEST]));
    queue.push_delivery(create_delivery(FLOODER, 0..1));
    assert_eq!(count_requests(&drain_queue(&mut queue), FLOODER), 1);
}
