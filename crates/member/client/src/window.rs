//! Bounds a member's operations in flight by the rate at which the ledger saves them.
//!
//! A signed request that has to wait is refused, retried and hedged, and may expire. An operation
//! that waits unsigned in the client costs the validators nothing (journal/overload.md).

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use tokio::sync::watch;
use tokio::time::Instant;

/// The window of a member that was idle: a second's worth at 65,000 operations a second.
const BASE_OPERATIONS: usize = 4 * MAX_BATCH_OPERATIONS;
/// The window grows by the operations that were saved in this period.
const SAVED_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct SendWindow(watch::Sender<Usage>);

#[derive(Default)]
struct Usage {
    in_flight_count: usize,
    /// The time and the operation count of each recently saved request, oldest first.
    saved: VecDeque<(Instant, usize)>,
}

impl SendWindow {
    pub async fn wait_for_capacity(&self) {
        _ = self.0.subscribe().wait_for(|usage| usage.has_capacity(Instant::now())).await;
    }

    pub fn has_capacity(&self) -> bool {
        self.0.borrow().has_capacity(Instant::now())
    }

    pub fn record_sent(&self, operation_count: usize) {
        self.0.send_modify(|usage| usage.in_flight_count += operation_count);
    }

    pub fn record_completed(&self, operation_count: usize, is_saved: bool) {
        self.0.send_modify(|usage| {
            let now = Instant::now();
            usage.in_flight_count -= operation_count;
            while usage.saved.pop_front_if(|(time, _)| now - *time >= SAVED_PERIOD).is_some() {}
            usage.saved.extend(is_saved.then_some((now, operation_count)));
        });
    }
}

impl Usage {
    fn has_capacity(&self, now: Instant) -> bool {
        let recent = self.saved.iter().filter(|(time, _)| now - *time < SAVED_PERIOD);
        self.in_flight_count < BASE_OPERATIONS
            || self.in_flight_count
                < BASE_OPERATIONS + recent.map(|(_, count)| count).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn full_window_opens_when_a_request_completes() {
        let window = SendWindow::default();
        window.record_sent(BASE_OPERATIONS);
        let mut wait = Box::pin(window.wait_for_capacity());
        assert!(wait.as_mut().now_or_never().is_none());
        window.record_completed(1, false);
        assert!(wait.now_or_never().is_some());
    }

    #[test]
    fn only_recently_saved_operations_enlarge_the_window() {
        let (window, start) = (SendWindow::default(), Instant::now());
        window.record_sent(BASE_OPERATIONS + 2099);
        window.record_completed(1000, false);
        window.record_completed(1000, true);
        assert!(window.0.borrow().has_capacity(start));
        assert!(!window.0.borrow().has_capacity(Instant::now() + SAVED_PERIOD));
        window.record_sent(901);
        assert!(!window.0.borrow().has_capacity(start));
    }
}
