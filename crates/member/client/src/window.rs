//! Bounds the cost that a member has in flight by the rate at which the ledger saves it.
//!
//! A signed request that has to wait is refused, retried and hedged, and may expire. An operation
//! that waits unsigned in the client costs the validators nothing, and only such an operation can be
//! refused for good (journal/member-window.md).

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_hedging::WindowUsage;
use silverbrook_types::Operation;
use silverbrook_types::limits::REQUEST_COST;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::{Client, ClientError};

/// The least time between two checks for what has waited too long.
pub(crate) const QUEUE_SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// Bound on the cost that waits in [`SendWindow::enqueue_request`], also during an outage.
const MAX_QUEUED_COST: usize = 1 << 20;

/// One member's window, in the unit of [`Request::compute_cost`](silverbrook_types::Request::compute_cost).
/// Cheap to clone.
///
/// A [`Batcher`](crate::Batcher) has its own. A program that signs its requests itself passes each through
/// [`Self::enqueue_request`] first. The repeat of a signed request needs no window.
#[derive(Clone)]
pub struct SendWindow {
    client: Client,
    /// Of the times in `state`.
    origin: Instant,
    state: watch::Sender<State>,
}

struct State {
    usage: WindowUsage,
    /// The requests in [`QueuedCost::wait_for_permit`], oldest first, each with its cost.
    waiters: VecDeque<(usize, oneshot::Sender<WindowPermit>)>,
}

/// Unsigned operations that wait for room in a window. Dropping it removes them from the queue.
pub struct QueuedCost {
    window: SendWindow,
    cost: usize,
    /// On the window's service clock.
    queued_at: Duration,
}

/// The room of one request in a window, from its signing until its result. Dropping it frees the room.
pub struct WindowPermit {
    window: SendWindow,
    cost: usize,
    is_saved: bool,
}

impl SendWindow {
    /// For a sender without a queue, which refuses what exceeds the window.
    pub fn new(client: &Client) -> Self {
        Self::from_usage(client, WindowUsage::default())
    }

    /// For a sender that queues what exceeds the window. The window starts small, because an
    /// operation in flight can no longer be refused.
    pub fn with_slow_start(client: &Client) -> Self {
        Self::from_usage(client, WindowUsage::with_slow_start(client.committee().size()))
    }

    /// Queues a request of `operations` that is not signed yet. It fails with [`ClientError::QueueFull`]
    /// only under a lasting overload, or beyond about 200,000 queued requests.
    pub fn enqueue_request(&self, operations: &[Operation]) -> Result<QueuedCost, ClientError> {
        self.check_queue(Some(MAX_QUEUED_COST))?;
        Ok(self.enqueue_cost(REQUEST_COST + operations.len()))
    }

    pub async fn wait_for_capacity(&self) {
        let mut changes = self.state.subscribe();
        while !self.has_capacity() {
            _ = changes.changed().await;
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.state.borrow().usage.has_capacity(self.origin.elapsed())
    }

    /// The cost that may be in flight.
    pub fn get_size(&self) -> usize {
        self.state.borrow().usage.get_size(self.origin.elapsed())
    }

    /// The cost that may wait behind the window. `None` unless the ledger saves the member's
    /// operations, and more slowly than they come: a burst or an outage is no reason to refuse any.
    pub fn get_queue_limit(&self) -> Option<usize> {
        self.state.borrow().usage.get_queue_limit()
    }

    pub fn record_sent(&self, cost: usize) {
        self.state.send_modify(|state| state.usage.in_flight_cost += cost);
    }

    pub fn record_completed(&self, cost: usize, is_saved: bool) {
        let latency = self.client.get_expected_latency();
        self.state.send_modify(|state| {
            state.usage.record_completed(self.origin.elapsed(), latency, cost, is_saved);
        });
        self.grant_permits();
    }

    /// Fails if the queue has reached `max_cost`, or the limit of [`Self::get_queue_limit`].
    pub(crate) fn check_queue(&self, max_cost: Option<usize>) -> Result<(), ClientError> {
        let usage = &self.state.borrow().usage;
        match usage.get_queue_limit().into_iter().chain(max_cost).min() {
            Some(limit) if usage.queued_cost >= limit => Err(ClientError::QueueFull(limit)),
            _ => Ok(()),
        }
    }

    pub(crate) fn enqueue_cost(&self, cost: usize) -> QueuedCost {
        let queued_at = self.update_state(|state| {
            state.usage.queued_cost += cost;
            state.usage.get_service_time(self.origin.elapsed())
        });
        QueuedCost { window: self.clone(), cost, queued_at }
    }

    /// The result gives the time for which an entry may still wait, or `None` if it has exceeded `max_delay`.
    pub(crate) fn create_delay_check(
        &self,
        max_delay: Duration,
    ) -> impl Fn(&QueuedCost) -> Option<Duration> + use<> {
        let (usage, now) = (&self.state.borrow().usage, self.origin.elapsed());
        let (service_time, max_delay) =
            (usage.get_service_time(now), usage.limit_queue_delay(max_delay));
        move |entry| max_delay.checked_sub(service_time.saturating_sub(entry.queued_at))
    }

    /// Counts `cost` as in flight, whether or not the window has room.
    pub(crate) fn create_permit(&self, cost: usize) -> WindowPermit {
        self.record_sent(cost);
        WindowPermit { window: self.clone(), cost, is_saved: false }
    }

    fn from_usage(client: &Client, usage: WindowUsage) -> Self {
        let state = State { usage, waiters: VecDeque::new() };
        Self { client: client.clone(), origin: Instant::now(), state: watch::Sender::new(state) }
    }

    /// For a change that frees no room.
    fn update_state<T: Default>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut result = T::default();
        self.state.send_if_modified(|state| {
            result = update(state);
            false
        });
        result
    }

    fn grant_permits(&self) {
        while let Some((cost, sender)) =
            self.update_state(|state| state.pop_waiter(self.origin.elapsed()))
        {
            // Outside the lock, because a permit that nobody receives frees its room again.
            _ = sender.send(WindowPermit { window: self.clone(), cost, is_saved: false });
        }
    }
}

impl State {
    /// The oldest waiter, if the window has room. Its cost is then in flight.
    fn pop_waiter(&mut self, now: Duration) -> Option<(usize, oneshot::Sender<WindowPermit>)> {
        while self.waiters.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
        let waiter = self.waiters.pop_front_if(|_| self.usage.has_capacity(now))?;
        self.usage.in_flight_cost += waiter.0;
        Some(waiter)
    }
}

impl QueuedCost {
    /// Waits until the request may be signed. It fails with [`ClientError::QueueTimeout`] as an operation
    /// does after [`BatcherConfig::max_queue_delay`](crate::BatcherConfig::max_queue_delay).
    pub async fn wait_for_permit(self, max_delay: Duration) -> Result<WindowPermit, ClientError> {
        let (sender, mut permit) = oneshot::channel();
        self.window.update_state(|state| state.waiters.push_back((self.cost, sender)));
        // Most requests get their permit before this, and so need no second timer.
        let mut remaining = WindowUsage::get_overload_delay(max_delay);
        loop {
            // The window also grows when a backlog ends, which no event announces.
            self.window.grant_permits();
            if let Ok(permit) = timeout(remaining.max(QUEUE_SCAN_INTERVAL), &mut permit).await {
                return Ok(permit.expect("only a closed waiter is dropped"));
            }
            remaining = self.window.create_delay_check(max_delay)(&self)
                .ok_or(ClientError::QueueTimeout(max_delay))?;
        }
    }
}

impl Drop for QueuedCost {
    fn drop(&mut self) {
        self.window.update_state(|state| state.usage.release_queued(self.cost));
    }
}

impl WindowPermit {
    /// Frees the room. Only a saved request enlarges the window.
    pub fn record_result(mut self, is_saved: bool) {
        self.is_saved = is_saved;
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.record_completed(self.cost, self.is_saved);
    }
}
