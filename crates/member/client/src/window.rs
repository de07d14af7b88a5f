//! Bounds a member's operations in flight by the rate at which the ledger saves them.
//!
//! A signed request that has to wait is refused, retried and hedged, and may expire. An operation
//! that waits unsigned in the client costs the validators nothing (journal/overload.md).
//!
//! The window is what was saved in the last *period*, plus an allowance. The allowance is large for a
//! burst or a stall, and small for a standing backlog, whose requests then take about one period.

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Client;

/// The window of a member that was idle: a second's worth at 65,000 operations a second.
const BASE_OPERATIONS: usize = 4 * MAX_BATCH_OPERATIONS;
/// The least allowance of a window with slow start, outside a standing backlog.
const INITIAL_OPERATIONS: usize = MAX_BATCH_OPERATIONS;
/// The allowance during a standing backlog.
const BACKLOG_OPERATIONS: usize = 2 * MAX_REQUEST_OPERATIONS;
/// The period is this, or the ledger's expected latency if that is longer.
const MIN_PERIOD: Duration = Duration::from_secs(2);
/// A standing backlog ends once no completion has shown it for this many periods.
const BACKLOG_PERIOD_COUNT: u32 = 3;
/// During a standing backlog, this many windows may wait unsent. Each takes about one period.
const QUEUED_WINDOW_COUNT: usize = 2;

#[derive(Clone)]
pub struct SendWindow {
    client: Client,
    usage: watch::Sender<Usage>,
}

#[derive(Default)]
struct Usage {
    in_flight_count: usize,
    /// The time and the operation count of each recently saved request, oldest first, and their sum.
    saved: VecDeque<(Instant, usize)>,
    saved_count: usize,
    period: Duration,
    /// Since when every completion has found more in flight than one period saves.
    excess_since: Option<Instant>,
    backlog_until: Option<Instant>,
    /// With slow start, the highest `saved_count` since the last standing backlog.
    peak_saved_count: Option<usize>,
    /// The time of the last saved request, and the service time then.
    last_service: Option<(Instant, Duration)>,
}

impl SendWindow {
    pub fn new(client: &Client) -> Self {
        Self { client: client.clone(), usage: watch::Sender::default() }
    }

    /// For a sender with a queue. The allowance is what the ledger has shown that it saves in a period,
    /// because an operation in flight can no longer be refused.
    pub(crate) fn with_slow_start(client: &Client) -> Self {
        let usage = Usage { peak_saved_count: Some(0), ..Usage::default() };
        Self { client: client.clone(), usage: watch::Sender::new(usage) }
    }

    pub async fn wait_for_capacity(&self) {
        let mut changes = self.usage.subscribe();
        while !self.has_capacity() {
            _ = changes.changed().await;
        }
    }

    /// A clock that runs while the ledger saves the member's operations. An outage stops it.
    pub(crate) fn get_service_time(&self) -> Duration {
        self.usage.borrow().get_service_time(Instant::now())
    }

    pub fn has_capacity(&self) -> bool {
        self.usage.borrow().has_capacity(Instant::now())
    }

    /// The operations that may be in flight.
    pub fn get_size(&self) -> usize {
        self.usage.borrow().get_size(Instant::now())
    }

    /// The operations that may wait behind the window. `None` unless the ledger saves the member's
    /// operations, and more slowly than they come: a burst or an outage is no reason to refuse any.
    pub fn get_queue_limit(&self) -> Option<usize> {
        self.usage.borrow().get_queue_limit(Instant::now())
    }

    pub fn record_sent(&self, operation_count: usize) {
        self.usage.send_modify(|usage| usage.in_flight_count += operation_count);
    }

    pub fn record_completed(&self, operation_count: usize, is_saved: bool) {
        let period = self.client.get_expected_latency().max(MIN_PERIOD);
        self.usage.send_modify(|usage| {
            usage.record_completed(Instant::now(), period, operation_count, is_saved);
        });
    }
}

impl Usage {
    fn has_capacity(&self, now: Instant) -> bool {
        self.in_flight_count < self.get_size(now)
    }

    fn get_size(&self, now: Instant) -> usize {
        let allowance = match self.peak_saved_count {
            _ if self.has_backlog(now) => BACKLOG_OPERATIONS,
            Some(count) => count.clamp(INITIAL_OPERATIONS, BASE_OPERATIONS),
            None => BASE_OPERATIONS,
        };
        let expired = self.saved.iter().take_while(|(time, _)| now - *time >= self.period);
        allowance + self.saved_count - expired.map(|(_, count)| count).sum::<usize>()
    }

    fn get_queue_limit(&self, now: Instant) -> Option<usize> {
        self.has_backlog(now).then(|| QUEUED_WINDOW_COUNT * self.get_size(now))
    }

    fn get_service_time(&self, now: Instant) -> Duration {
        (self.last_service)
            .map_or(Duration::ZERO, |(saved_at, time)| time + (now - saved_at).min(MIN_PERIOD))
    }

    fn has_backlog(&self, now: Instant) -> bool {
        self.backlog_until.is_some_and(|until| now < until)
    }

    fn record_completed(&mut self, now: Instant, period: Duration, count: usize, is_saved: bool) {
        self.period = period;
        while let Some((_, count)) = self.saved.pop_front_if(|(time, _)| now - *time >= period) {
            self.saved_count -= count;
        }
        // A stall has no completions, so only a backlog that outlasts one by a period counts.
        let has_excess = self.in_flight_count > self.saved_count + BACKLOG_OPERATIONS / 2;
        self.excess_since = has_excess.then(|| self.excess_since.unwrap_or(now));
        if self.excess_since.is_some_and(|since| now - since >= period || self.has_backlog(now)) {
            self.backlog_until = Some(now + period * BACKLOG_PERIOD_COUNT);
        }
        self.in_flight_count -= count;
        if is_saved {
            self.saved.push_back((now, count));
            self.saved_count += count;
            self.last_service = Some((now, self.get_service_time(now)));
        }
        let has_backlog = self.has_backlog(now);
        if let Some(peak) = &mut self.peak_saved_count {
            *peak = self.saved_count.max(if has_backlog { 0 } else { *peak });
        }
        self.excess_since.take_if(|_| self.in_flight_count == 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: usize = MAX_REQUEST_OPERATIONS;

    #[test]
    fn only_recently_saved_operations_enlarge_the_window() {
        let start = Instant::now();
        let mut usage = Usage { in_flight_count: BASE_OPERATIONS + 2099, ..Usage::default() };
        usage.record_completed(start, MIN_PERIOD, 1000, false);
        usage.record_completed(start, MIN_PERIOD, 1000, true);
        assert!(usage.has_capacity(start));
        assert!(!usage.has_capacity(start + MIN_PERIOD));
        usage.in_flight_count += 901;
        assert!(!usage.has_capacity(start));
    }

    #[test]
    fn standing_backlog_shrinks_the_window_to_one_period_and_its_end_restores_it() {
        let (mut usage, mut now) = (Usage::default(), Instant::now());
        // The ledger saves 2 requests a second, and the member always has more.
        for step in 0..200 {
            while usage.has_capacity(now) {
                usage.in_flight_count += REQUEST;
            }
            assert!(step < 100 || usage.in_flight_count == 6 * REQUEST, "step {step}");
            let expected = (step >= 5).then(|| 2 * usage.get_size(now));
            assert_eq!(usage.get_queue_limit(now), expected, "step {step}");
            now += Duration::from_millis(500);
            usage.record_completed(now, MIN_PERIOD, REQUEST, true);
        }
        assert_eq!(usage.get_size(now + MIN_PERIOD * BACKLOG_PERIOD_COUNT), BASE_OPERATIONS);
        assert_eq!(usage.get_queue_limit(now + MIN_PERIOD * BACKLOG_PERIOD_COUNT), None);
    }

    #[test]
    fn slow_start_allows_what_one_period_has_saved_until_a_backlog_shows_less() {
        let (mut usage, mut now) =
            (Usage { peak_saved_count: Some(0), ..Usage::default() }, Instant::now());
        let idle_time = MIN_PERIOD * BACKLOG_PERIOD_COUNT;
        assert_eq!(usage.get_size(now), INITIAL_OPERATIONS);
        for (count, expected) in [(40_000, 40_000), (10, 40_000), (99_000, BASE_OPERATIONS)] {
            usage.in_flight_count = count;
            usage.record_completed(now, MIN_PERIOD, count, true);
            now += idle_time;
            assert_eq!(usage.get_size(now), expected);
        }
        usage.in_flight_count = 20 * REQUEST;
        while usage.in_flight_count > 0 {
            now += Duration::from_millis(500);
            usage.record_completed(now, MIN_PERIOD, REQUEST, true);
        }
        assert_eq!(usage.get_size(now + idle_time), INITIAL_OPERATIONS);
    }

    #[test]
    fn outage_adds_one_period_to_the_service_time() {
        let (mut usage, start) = (Usage { in_flight_count: 4, ..Usage::default() }, Instant::now());
        for (second, is_saved, expected) in
            [(9, true, 0), (10, true, 1), (40, false, 3), (70, true, 3)]
        {
            let now = start + Duration::from_secs(second);
            usage.record_completed(now, MIN_PERIOD, 1, is_saved);
            assert_eq!(usage.get_service_time(now), Duration::from_secs(expected));
        }
    }

    #[test]
    fn stall_that_drains_within_a_period_keeps_the_window() {
        let mut usage = Usage { in_flight_count: 60 * REQUEST, ..Usage::default() };
        let mut now = Instant::now() + Duration::from_secs(30);
        for _ in 0..60 {
            now += Duration::from_millis(50);
            usage.record_completed(now, MIN_PERIOD, REQUEST, true);
            assert!(usage.get_size(now) >= BASE_OPERATIONS);
            assert_eq!(usage.get_queue_limit(now), None);
        }
    }
}
