//! Decides which queued entries share a request.
//!
//! Every validator checks every request's signature, so under load a member must not sign each
//! operation alone. A group closes at once if it is full or the previous one closed at least a
//! linger ago; otherwise it collects entries until then.

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_types::Operation;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::Client;

/// Bound on one member's requests without a result.
pub const MAX_REQUESTS_IN_FLIGHT: usize = 2_048;
/// The linger grows with the requests in flight, so a slow ledger gets fewer, larger requests.
const LINGER_PER_REQUEST_IN_FLIGHT: Duration = Duration::from_micros(50);

/// The receiving end of a queue whose entries each hold 1 to 1,024 operations. Its senders bound it.
pub struct GroupReceiver<T> {
    queue: mpsc::UnboundedReceiver<T>,
    client: Client,
    /// `None` follows the load.
    linger: Option<Duration>,
    next_close_at: Instant,
    /// The oldest entries, which have left `queue` but are in no group yet.
    backlog: VecDeque<T>,
}

impl<T: AsRef<[Operation]>> GroupReceiver<T> {
    pub fn new(
        queue: mpsc::UnboundedReceiver<T>,
        client: &Client,
        linger: Option<Duration>,
    ) -> Self {
        Self {
            queue,
            client: client.clone(),
            linger,
            next_close_at: Instant::now(),
            backlog: VecDeque::new(),
        }
    }

    /// Returns entries that fit into one request, in queue order, or `None` once the queue is
    /// closed. Waits for a busy link first. Cancelling it drops the entries collected so far.
    pub async fn receive_group(&mut self, in_flight_count: usize) -> Option<Vec<T>> {
        // The task of the previous group must first queue its request.
        tokio::task::yield_now().await;
        self.client.wait_for_uplink().await;
        let first = match self.backlog.pop_front() {
            Some(entry) => entry,
            None => self.queue.recv().await?,
        };
        let mut operation_count = first.as_ref().len();
        let mut group = vec![first];
        while operation_count < MAX_REQUEST_OPERATIONS
            && let Some(entry) = self.receive_before_close().await
        {
            operation_count += entry.as_ref().len();
            if operation_count > MAX_REQUEST_OPERATIONS {
                self.backlog.push_front(entry);
            } else {
                group.push(entry);
            }
        }
        let linger = self
            .linger
            .unwrap_or_else(|| self.client.shared.linger.lock().get_linger(in_flight_count));
        let linger = linger.max(LINGER_PER_REQUEST_IN_FLIGHT * in_flight_count as u32);
        self.next_close_at = Instant::now() + linger;
        Some(group)
    }

    /// Removes every entry that satisfies `predicate`, in time proportional to the length of the queue.
    pub(crate) fn extract_entries(&mut self, mut predicate: impl FnMut(&T) -> bool) -> Vec<T> {
        let count = self.queue.len();
        self.backlog.extend(std::iter::from_fn(|| self.queue.try_recv().ok()).take(count));
        let mut entries = Vec::from(std::mem::take(&mut self.backlog));
        let extracted = entries.extract_if(.., |entry| predicate(entry)).collect();
        self.backlog = entries.into();
        extracted
    }

    async fn receive_before_close(&mut self) -> Option<T> {
        match self.backlog.pop_front().map_or_else(|| self.queue.try_recv(), Ok) {
            Ok(entry) => Some(entry),
            // Tokio's timers have a granularity of 1 ms, which an idle client must not wait for.
            Err(_) if Instant::now() >= self.next_close_at => None,
            Err(_) => timeout_at(self.next_close_at, self.queue.recv()).await.ok()?,
        }
    }
}
