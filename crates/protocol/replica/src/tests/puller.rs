use super::{HOUR_MS, create_batch_ref, create_time};
use crate::puller::{Item, Puller};

fn create_item() -> Item {
    Item::Batch(create_batch_ref(1).id)
}

fn is_due(puller: &mut Puller, now_ms: u64, delay_ms: u64) -> bool {
    !puller.take_due(create_time(now_ms), &[(create_item(), delay_ms)]).is_empty()
}

#[test]
fn b3_pulls_start_after_the_delay_and_repeat_with_more_peers_up_to_a_bound() {
    let mut puller = Puller::default();
    let take_pull = |now_ms| {
        let (_, peer_count) = puller.take_due(create_time(now_ms), &[(create_item(), 70)]).pop()?;
        Some((now_ms, peer_count))
    };
    let (times_ms, peer_counts): (Vec<_>, Vec<_>) = (0..60_000).filter_map(take_pull).unzip();
    assert_eq!((times_ms[0], peer_counts[0]), (70, 1));
    assert!((60..2000).contains(&times_ms.len()), "{} pulls", times_ms.len());
    assert!(peer_counts.is_sorted() && (2..=16).contains(peer_counts.last().unwrap()));
}

#[test]
fn b3_item_that_has_arrived_is_forgotten() {
    let mut puller = Puller::default();
    assert!(is_due(&mut puller, 0, 0) && puller.is_pulling(create_item()));
    let proof = Item::Proof(create_batch_ref(1).id);
    assert_eq!(puller.take_due(create_time(1), &[(proof, 0)]), [(proof, 1)]);
    assert!(!puller.is_pulling(create_item()) && !is_due(&mut puller, HOUR_MS, 70));
}

#[test]
fn b3_shorter_delay_advances_only_the_first_pull() {
    let mut puller = Puller::default();
    assert_eq!(
        [HOUR_MS, 0, 0].map(|delay_ms| is_due(&mut puller, 0, delay_ms)),
        [false, true, false]
    );
}

#[test]
fn b3_expedited_item_skips_its_delay_but_no_retry_interval() {
    let mut puller = Puller::default();
    for expected in [true, false] {
        puller.expedite(create_item());
        assert_eq!(is_due(&mut puller, 0, HOUR_MS), expected);
    }
}
