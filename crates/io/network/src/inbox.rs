//! Received frames, in a bounded queue that is fair among peers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;
use silverbrook_types::ValidatorIndex;

use crate::Lane;
use crate::chunk::FRAME_OVERHEAD_BYTES;

/// Each peer may have an equal share of this unread, or `MIN_PEER_BYTES`, plus one frame.
const SHARED_PEER_BYTES: usize = 16 << 20;
const MIN_PEER_BYTES: usize = 256 << 10;
/// With this much unread in all, only frames of one chunk are accepted.
const MAX_UNREAD_BYTES: usize = 32 << 20;
/// An inbox that drops frames takes this much from one peer while it is under half full, because a
/// dropped range proof has to be proved again.
const PEER_BURST_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Frame {
        from: ValidatorIndex,
        frame: Bytes,
    },
    /// The latest state of a link. Two events in a row with `is_connected` mean that the link was
    /// replaced, and that frames may have been lost.
    Link {
        peer: ValidatorIndex,
        is_connected: bool,
    },
}

/// Each inbox gets every link event.
pub struct Inboxes {
    /// The `Priority` and `Bulk` lanes. When it is full for a peer, that socket is not read.
    pub replica: Inbox,
    /// When it is full for a peer, that peer's frames are dropped, so that no vote waits for it.
    pub aggregation: Inbox,
    /// Drops frames like `aggregation`.
    pub state_sync: Inbox,
    /// Drops frames like `aggregation`.
    pub health: Inbox,
}

pub struct Inbox(pub(crate) Arc<Mutex<FairQueue>>);

/// Start-time fair queueing: the next frame is from the peer that has been served the fewest bytes.
pub(crate) struct FairQueue {
    peers: Vec<PeerQueue>,
    /// The number of `peers` that share the budget.
    pub validator_count: usize,
    /// The peers that have frames, by their `virtual_time`.
    ready_peers: BTreeSet<(u64, ValidatorIndex)>,
    virtual_time: u64,
    byte_count: usize,
    link_events: BTreeMap<ValidatorIndex, bool>,
    consumer: Option<Waker>,
    threshold: Option<WakeThreshold>,
    blocked_readers: BTreeMap<ValidatorIndex, Waker>,
}

/// See [`Inbox::set_wake_threshold`].
struct WakeThreshold {
    frame_count: usize,
    exempt_peer: ValidatorIndex,
}

#[derive(Default)]
struct PeerQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
    virtual_time: u64,
}

impl Inbox {
    /// Cancel-safe. Never completes once the network has stopped and the inbox is empty.
    pub async fn receive(&mut self) -> Event {
        tokio::task::coop::consume_budget().await;
        std::future::poll_fn(|context| {
            self.poll_receive(context.waker()).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// For a thread outside the runtime. After `None`, the next event wakes `waker`, which must
    /// not block or use this inbox.
    pub fn poll_receive(&mut self, waker: &Waker) -> Option<Event> {
        let mut queue = self.0.lock();
        let event = queue.pop_event();
        if event.is_none() {
            queue.consumer = Some(waker.clone());
            queue.threshold = None;
        }
        event
    }

    /// Until the next poll, it takes `frame_count` frames of the `Bulk` lane to wake the consumer.
    /// A frame from `exempt_peer`, a full queue and any other event still wake it at once.
    pub fn set_wake_threshold(&mut self, frame_count: usize, exempt_peer: ValidatorIndex) {
        self.0.lock().threshold = Some(WakeThreshold { frame_count, exempt_peer });
    }
}

impl FairQueue {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: std::iter::repeat_with(PeerQueue::default).take(validator_count).collect(),
            validator_count,
            ready_peers: BTreeSet::new(),
            virtual_time: 0,
            byte_count: 0,
            link_events: BTreeMap::new(),
            consumer: None,
            threshold: None,
            blocked_readers: BTreeMap::new(),
        }
    }

    pub fn has_capacity(&self, peer: ValidatorIndex, is_single_chunk: bool) -> bool {
        self.peers[peer.as_usize()].byte_count < self.get_peer_budget()
            && (is_single_chunk || self.byte_count < MAX_UNREAD_BYTES)
    }

    pub fn must_drop_frame(&self, peer: ValidatorIndex, is_single_chunk: bool) -> bool {
        let is_burst_allowed = self.byte_count < MAX_UNREAD_BYTES / 2
            && self.peers[peer.as_usize()].byte_count < PEER_BURST_BYTES;
        !(is_burst_allowed || self.has_capacity(peer, is_single_chunk))
    }

    pub fn poll_capacity(
        &mut self,
        peer: ValidatorIndex,
        is_single_chunk: bool,
        waker: &Waker,
    ) -> Poll<()> {
        if self.has_capacity(peer, is_single_chunk) {
            return Poll::Ready(());
        }
        self.blocked_readers.insert(peer, waker.clone());
        Poll::Pending
    }

    pub fn push_frame(&mut self, peer: ValidatorIndex, lane: Lane, frame: Bytes) {
        let queue = &mut self.peers[peer.as_usize()];
        if queue.frames.is_empty() {
            queue.virtual_time = queue.virtual_time.max(self.virtual_time);
            self.ready_peers.insert((queue.virtual_time, peer));
        }
        queue.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        self.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        queue.frames.push_back(frame);
        let can_wait = lane == Lane::Bulk && self.has_capacity(peer, false);
        match &mut self.threshold {
            Some(it) if can_wait && it.exempt_peer != peer && it.frame_count > 1 => {
                it.frame_count -= 1
            }
            _ => self.wake_consumer(),
        }
    }

    pub fn push_link_event(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.link_events.insert(peer, is_connected);
        self.wake_consumer();
    }

    fn pop_event(&mut self) -> Option<Event> {
        if let Some((peer, is_connected)) = self.link_events.pop_first() {
            return Some(Event::Link { peer, is_connected });
        }
        let (virtual_time, from) = self.ready_peers.pop_first()?;
        let queue = &mut self.peers[from.as_usize()];
        let frame = queue.frames.pop_front()?;
        let cost = frame.len() + FRAME_OVERHEAD_BYTES;
        queue.byte_count -= cost;
        queue.virtual_time += cost as u64;
        if !queue.frames.is_empty() {
            self.ready_peers.insert((queue.virtual_time, from));
        }
        self.virtual_time = virtual_time;
        let was_full = self.byte_count >= MAX_UNREAD_BYTES;
        self.byte_count -= cost;
        if was_full && self.byte_count < MAX_UNREAD_BYTES {
            std::mem::take(&mut self.blocked_readers).into_values().for_each(Waker::wake);
        } else if self.has_capacity(from, true)
            && let Some(reader) = self.blocked_readers.remove(&from)
        {
            reader.wake();
        }
        Some(Event::Frame { from, frame })
    }

    fn get_peer_budget(&self) -> usize {
        (SHARED_PEER_BYTES / self.validator_count).max(MIN_PEER_BYTES)
    }

    fn wake_consumer(&mut self) {
        if let Some(consumer) = self.consumer.take() {
            consumer.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_queue(queue: &mut FairQueue, peer: u16, length: usize) -> usize {
        let (peer, frame) = (ValidatorIndex(peer), Bytes::from(vec![0; length]));
        let push_frame = || {
            queue
                .has_capacity(peer, length < 1000)
                .then(|| queue.push_frame(peer, Lane::Bulk, frame.clone()))
        };
        std::iter::from_fn(push_frame).count()
    }

    #[test]
    fn frame_of_a_quiet_peer_precedes_the_backlog_of_flooding_peers() {
        let mut queue = FairQueue::new(400);
        for peer in 0..133 {
            assert_eq!(fill_queue(&mut queue, peer, 0), 256);
        }
        let (from, frame) = (ValidatorIndex(399), Bytes::from("vote"));
        queue.push_frame(from, Lane::Priority, frame.clone());
        let vote = Event::Frame { from, frame };
        assert_eq!(std::iter::from_fn(|| queue.pop_event()).position(|e| e == vote), Some(133));
    }

    #[test]
    fn wake_threshold_delays_only_bulk_frames_of_other_peers() {
        let mut inbox = Inbox(Arc::new(Mutex::new(FairQueue::new(400))));
        let mut count_frames_to_wake = |threshold: Option<usize>, peer, lane, length| {
            while inbox.poll_receive(Waker::noop()).is_some() {}
            threshold.inspect(|&count| inbox.set_wake_threshold(count, ValidatorIndex(0)));
            let mut queue = inbox.0.lock();
            (1..=10).find(|_| {
                queue.push_frame(ValidatorIndex(peer), lane, vec![0; length].into());
                queue.consumer.is_none()
            })
        };
        assert_eq!(count_frames_to_wake(Some(5), 1, Lane::Bulk, 100), Some(5));
        assert_eq!(count_frames_to_wake(Some(5), 1, Lane::Bulk, MIN_PEER_BYTES / 2), Some(2));
        assert_eq!(count_frames_to_wake(Some(5), 0, Lane::Bulk, 100), Some(1));
        assert_eq!(count_frames_to_wake(Some(5), 1, Lane::Priority, 100), Some(1));
        assert_eq!(count_frames_to_wake(None, 1, Lane::Bulk, 100), Some(1));
    }

    #[test]
    fn burst_of_one_peer_is_dropped_only_once_the_inbox_is_half_full() {
        let mut queue = FairQueue::new(400);
        fill_queue(&mut queue, 0, 420_000);
        assert!(!queue.must_drop_frame(ValidatorIndex(0), false));
        assert_eq!((1..5).map(|peer| fill_queue(&mut queue, peer, 4 << 20)).sum::<usize>(), 4);
        assert!(queue.must_drop_frame(ValidatorIndex(0), false));
        assert!(!queue.must_drop_frame(ValidatorIndex(5), false));
    }

    #[test]
    fn large_frames_are_bounded_in_total_and_leave_capacity_for_votes() {
        let mut queue = FairQueue::new(400);
        assert_eq!((0..133).map(|peer| fill_queue(&mut queue, peer, 4 << 20)).sum::<usize>(), 8);
        assert!(queue.has_capacity(ValidatorIndex(399), true));
        queue.pop_event();
        assert!(queue.has_capacity(ValidatorIndex(399), false));
    }
}
