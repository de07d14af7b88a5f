//! The send window of a client that follows the library. A request waits for room before its first call,
//! and its latency includes that wait. None is refused, as with `Batcher::submit_operations`.

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_hedging::WindowUsage;

use crate::simulation::{Event, Simulation};

#[derive(Clone)]
pub struct MemberWindow {
    usage: WindowUsage,
    /// The index and the cost of each unsent request, oldest first.
    queue: VecDeque<(usize, usize)>,
}

impl MemberWindow {
    pub fn new(member_count: usize) -> Self {
        Self { usage: WindowUsage::with_slow_start(member_count), queue: VecDeque::new() }
    }
}

impl Simulation<'_> {
    pub fn enqueue_request(&mut self, member: usize, index: usize, cost: usize) {
        self.clients.windows[member].queue.push_back((index, cost));
        self.start_queued_requests(member);
    }

    /// A request that [`Self::enqueue_request`] took has its result.
    pub fn release_window(&mut self, member: usize, cost: usize, is_saved: bool) {
        let latency = self.clients.members[member].finality_delay.get_expected_latency();
        let now = Duration::from_millis(self.now_ms);
        self.clients.windows[member].usage.record_completed(now, latency, cost, is_saved);
        if !self.clients.windows[member].queue.is_empty() {
            self.schedule(0, Event::StartRequests(member));
        }
    }

    pub fn start_queued_requests(&mut self, member: usize) {
        let now = Duration::from_millis(self.now_ms);
        while let MemberWindow { usage, queue } = &mut self.clients.windows[member]
            && let Some((index, cost)) = queue.pop_front_if(|_| usage.has_capacity(now))
        {
            usage.in_flight_cost += cost;
            self.start_request(index);
        }
    }
}
