//! The size of a send window and of its queue.
//!
//! The window is what was saved in the last *period*, plus an allowance. The allowance is large for a
//! burst or a stall, and small for a *standing backlog*, whose requests then take about one period.
//! The member is *overloaded* once its queue has grown while the ledger saved its requests, and until
//! that queue is empty. The queue of a burst or of an outage only shrinks.

use std::collections::VecDeque;
use std::time::Duration;

use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS};

/// The window of a member that was idle: a second's worth at 65,000 operations a second.
const BASE_COST: usize = 4 * MAX_BATCH_OPERATIONS;
/// With slow start, the members divide this cost for their least allowances, within these bounds.
const TOTAL_INITIAL_COST: usize = 2 * MAX_BATCH_OPERATIONS;
const MIN_INITIAL_COST: usize = 4 * MAX_REQUEST_OPERATIONS;
const MAX_INITIAL_COST: usize = 8 * MAX_REQUEST_OPERATIONS;
/// The period is this, or the ledger's expected latency if that is longer.
const MIN_PERIOD: Duration = Duration::from_secs(1);
/// A backlog or a growing queue counts once it has lasted this long, or for a period if that is longer.
/// So does the absence of results, as an outage.
const DETECTION_DELAY: Duration = Duration::from_secs(2);
/// A standing backlog ends once no completion has shown it for this many detection delays.
const BACKLOG_DELAY_COUNT: u32 = 3;
/// A shorter queue counts as empty, because its operations only wait to share a request.
const MIN_QUEUE_COST: usize = MAX_REQUEST_OPERATIONS;
/// An overloaded member may queue what the ledger saves of it in this time.
const QUEUE_DURATION: Duration = Duration::from_secs(3);
/// The share of the longest queue delay that applies to an overloaded member. It ends the queue that
/// formed before the overload showed.
const OVERLOAD_DELAY_PERCENT: u32 = 80;
/// Requests that are saved within this time share an element of `WindowUsage::saved`.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Each time is that since one origin. The default is for a sender without a queue.
#[derive(Clone, Default)]
pub struct WindowUsage {
    pub in_flight_cost: usize,
    pub queued_cost: usize,
    /// The time and the cost of the recently saved requests, oldest first, and their sum.
    saved: VecDeque<(Duration, usize)>,
    saved_cost: usize,
    period: Duration,
    /// Since when every completion has found more in flight than one period saves.
    excess_since: Option<Duration>,
    backlog_until: Option<Duration>,
    /// Absent for a sender without a queue.
    slow_start: Option<SlowStart>,
    /// The time of the last saved request, and the service time then.
    last_service: Option<(Duration, Duration)>,
    /// A time at which a request was saved, and `queued_cost` then. The queue has not been empty since.
    queue_sample: Option<(Duration, usize)>,
    is_overloaded: bool,
}

/// The allowance is what the ledger has shown that it saves in a period.
#[derive(Clone)]
struct SlowStart {
    initial_cost: usize,
    /// The highest `saved_cost` since the last standing backlog.
    peak_cost: usize,
}

impl WindowUsage {
    pub fn with_slow_start(member_count: usize) -> Self {
        let initial_cost =
            (TOTAL_INITIAL_COST / member_count).clamp(MIN_INITIAL_COST, MAX_INITIAL_COST);
        Self { slow_start: Some(SlowStart { initial_cost, peak_cost: 0 }), ..Self::default() }
    }

    /// The last request may exceed the window.
    pub fn has_capacity(&self, now: Duration) -> bool {
        self.in_flight_cost < self.get_size(now)
    }

    pub fn get_size(&self, now: Duration) -> usize {
        let allowance = match &self.slow_start {
            _ if self.has_backlog(now) => self.get_backlog_allowance(),
            Some(start) => start.peak_cost.clamp(start.initial_cost, BASE_COST),
            None => BASE_COST,
        };
        allowance + self.sum_saved_cost(now)
    }

    pub fn get_queue_limit(&self) -> Option<usize> {
        self.is_overloaded.then(|| {
            let period_count = QUEUE_DURATION.div_duration_f64(self.period);
            MAX_REQUEST_OPERATIONS + (self.saved_cost as f64 * period_count) as usize
        })
    }

    pub fn limit_queue_delay(&self, max_delay: Duration) -> Duration {
        if self.is_overloaded { Self::get_overload_delay(max_delay) } else { max_delay }
    }

    /// The least result of [`Self::limit_queue_delay`].
    pub fn get_overload_delay(max_delay: Duration) -> Duration {
        max_delay / 100 * OVERLOAD_DELAY_PERCENT
    }

    /// A clock that runs while the ledger saves the member's operations. An outage stops it.
    pub fn get_service_time(&self, now: Duration) -> Duration {
        (self.last_service)
            .map_or(Duration::ZERO, |(saved_at, time)| time + (now - saved_at).min(DETECTION_DELAY))
    }

    pub fn release_queued(&mut self, cost: usize) {
        self.queued_cost -= cost;
        if self.queued_cost < MIN_QUEUE_COST {
            (self.queue_sample, self.is_overloaded) = (None, false);
        }
    }

    /// `latency` is the ledger's expected one.
    pub fn record_completed(
        &mut self,
        now: Duration,
        latency: Duration,
        cost: usize,
        is_saved: bool,
    ) {
        // Without a queue, the window alone has to absorb what is no overload.
        let period =
            latency.max(if self.slow_start.is_some() { MIN_PERIOD } else { DETECTION_DELAY });
        let delay = period.max(DETECTION_DELAY);
        self.period = period;
        while let Some((_, cost)) = self.saved.pop_front_if(|(time, _)| now - *time >= period) {
            self.saved_cost -= cost;
        }
        // A stall has no completions, so only a backlog that outlasts one counts.
        let has_excess = self.in_flight_cost > self.saved_cost + self.get_backlog_allowance() / 2;
        self.excess_since = has_excess.then(|| self.excess_since.unwrap_or(now));
        if self.excess_since.is_some_and(|since| now - since >= delay || self.has_backlog(now)) {
            self.backlog_until = Some(now + delay * BACKLOG_DELAY_COUNT);
        }
        self.in_flight_cost -= cost;
        if is_saved {
            self.sample_queue(now);
            match self.saved.back_mut().filter(|(time, _)| now - *time < SAMPLE_INTERVAL) {
                Some((_, sum)) => *sum += cost,
                None => self.saved.push_back((now, cost)),
            }
            self.saved_cost += cost;
            self.last_service = Some((now, self.get_service_time(now)));
        }
        let has_backlog = self.has_backlog(now);
        if let Some(SlowStart { peak_cost, .. }) = &mut self.slow_start {
            *peak_cost = self.saved_cost.max(if has_backlog { 0 } else { *peak_cost });
        }
        self.excess_since.take_if(|_| self.in_flight_cost == 0);
    }

    /// Call it before `last_service` moves, so that growth during an outage does not count.
    fn sample_queue(&mut self, now: Duration) {
        if !self.is_served(now) {
            self.queue_sample = None;
        }
        let is_due = |&mut (time, _): &mut (Duration, usize)| now - time >= DETECTION_DELAY;
        if let Some((_, cost)) = self.queue_sample.take_if(is_due) {
            self.is_overloaded |= self.queued_cost > cost;
        }
        if self.queued_cost >= MIN_QUEUE_COST {
            self.queue_sample.get_or_insert((now, self.queued_cost));
        }
    }

    fn sum_saved_cost(&self, now: Duration) -> usize {
        let expired = self.saved.iter().take_while(|(time, _)| now - *time >= self.period);
        self.saved_cost - expired.map(|(_, cost)| cost).sum::<usize>()
    }

    fn get_backlog_allowance(&self) -> usize {
        MAX_REQUEST_OPERATIONS * if self.slow_start.is_some() { 1 } else { 2 }
    }

    fn has_backlog(&self, now: Duration) -> bool {
        self.backlog_until.is_some_and(|until| now < until)
    }

    fn is_served(&self, now: Duration) -> bool {
        let timeout = self.period.max(DETECTION_DELAY);
        self.last_service.is_some_and(|(saved_at, _)| now - saved_at < timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: usize = MAX_REQUEST_OPERATIONS;
    const STEP: Duration = Duration::from_millis(10);
    const LATENCY: Duration = Duration::from_millis(500);
    const MAX_DELAY: Duration = Duration::from_secs(5);

    /// The longest times from an arrival to its result, and the refused cost.
    #[derive(Debug, Default)]
    struct Summary {
        saved_delay: Duration,
        refusal_delay: Duration,
        refused_cost: usize,
        saved_cost: usize,
    }

    /// Runs a queue and a window for 30 s. Requests cost 5, and take at least `LATENCY`. The functions give
    /// the cost that arrives, and that the ledger can save, per second at a time in milliseconds.
    fn run_sender(get_rate: impl Fn(u64) -> usize, get_capacity: impl Fn(u64) -> usize) -> Summary {
        let (mut usage, start) = (WindowUsage::with_slow_start(100), Duration::ZERO);
        let (mut queued, mut in_flight) = (VecDeque::new(), VecDeque::new());
        let mut summary = Summary::default();
        for time_ms in (0..30_000).step_by(STEP.as_millis() as usize) {
            let now = start + Duration::from_millis(time_ms);
            for _ in 0..get_capacity(time_ms) / 500 {
                let is_due =
                    |&mut (_, sent_at): &mut (Duration, Duration)| now >= sent_at + LATENCY;
                if let Some((arrived_at, _)) = in_flight.pop_front_if(is_due) {
                    usage.record_completed(now, LATENCY * 3 / 2, 5, true);
                    summary.saved_delay = summary.saved_delay.max(now - arrived_at);
                    summary.saved_cost += 5;
                }
            }
            for _ in 0..get_rate(time_ms) / 500 {
                if usage.get_queue_limit().is_some_and(|limit| usage.queued_cost >= limit) {
                    summary.refused_cost += 5;
                } else {
                    usage.queued_cost += 5;
                    queued.push_back((now, usage.get_service_time(now)));
                }
            }
            while let Some(&(arrived_at, queued_at)) = queued.front() {
                if usage.get_service_time(now) - queued_at >= usage.limit_queue_delay(MAX_DELAY) {
                    summary.refusal_delay = summary.refusal_delay.max(now - arrived_at);
                    summary.refused_cost += 5;
                } else if usage.has_capacity(now) {
                    usage.in_flight_cost += 5;
                    in_flight.push_back((arrived_at, now));
                } else {
                    break;
                }
                queued.pop_front();
                usage.release_queued(5);
            }
        }
        summary
    }

    #[test]
    fn sudden_overload_uses_the_capacity_and_refuses_the_rest_within_five_seconds() {
        for capacity in [2_500, 5_000, 40_000] {
            for factor in [2, 20] {
                let get_rate = |time_ms| if time_ms < 5000 { 500 } else { capacity * factor };
                let summary = run_sender(get_rate, |_| capacity);
                assert!(summary.saved_cost > capacity * 25 * 9 / 10, "{summary:?}");
                assert!(summary.refusal_delay < Duration::from_millis(4500), "{summary:?}");
                assert!(summary.saved_delay < Duration::from_millis(6500), "{summary:?}");
            }
        }
    }

    #[test]
    fn control_cycle_burst_and_outage_refuse_nothing() {
        let get_cycle_rate = |time_ms| if time_ms % 4000 < 100 { 1_200_000 } else { 500 };
        let get_burst_rate = |time_ms| if time_ms / 10_000 == 1 { 93_000 } else { 30_000 };
        let get_outage_capacity = |time_ms| if time_ms / 10_000 == 1 { 0 } else { 130_000 };
        for summary in [
            run_sender(get_cycle_rate, |_| 40_000),
            run_sender(get_burst_rate, |_| 80_000),
            run_sender(|_| 30_000, get_outage_capacity),
        ] {
            assert_eq!(summary.refused_cost, 0, "{summary:?}");
        }
    }

    #[test]
    fn only_recently_saved_operations_enlarge_the_window() {
        let start = Duration::ZERO;
        let mut usage = WindowUsage { in_flight_cost: BASE_COST + 2099, ..WindowUsage::default() };
        usage.record_completed(start, LATENCY, 1000, false);
        usage.record_completed(start, LATENCY, 1000, true);
        assert!(usage.has_capacity(start));
        assert!(!usage.has_capacity(start + DETECTION_DELAY));
        usage.in_flight_cost += 901;
        assert!(!usage.has_capacity(start));
    }

    #[test]
    fn standing_backlog_shrinks_the_window_to_one_period_and_its_end_restores_it() {
        let (mut usage, mut now) = (WindowUsage::default(), Duration::ZERO);
        // The ledger saves 2 requests a second, and the member always has more.
        for step in 0..200 {
            while usage.has_capacity(now) {
                usage.in_flight_cost += REQUEST;
            }
            assert!(step < 100 || usage.in_flight_cost == 6 * REQUEST, "step {step}");
            now += Duration::from_millis(500);
            usage.record_completed(now, LATENCY, REQUEST, true);
        }
        assert_eq!(usage.get_size(now + DETECTION_DELAY * BACKLOG_DELAY_COUNT), BASE_COST);
    }

    #[test]
    fn slow_start_allows_what_one_period_has_saved_until_a_backlog_shows_less() {
        let (mut usage, mut now) = (WindowUsage::with_slow_start(400), Duration::ZERO);
        let idle_time = DETECTION_DELAY * BACKLOG_DELAY_COUNT;
        assert_eq!(usage.get_size(now), MIN_INITIAL_COST);
        for (cost, expected) in [(40_000, 40_000), (10, 40_000), (99_000, BASE_COST)] {
            usage.in_flight_cost = cost;
            usage.record_completed(now, LATENCY, cost, true);
            now += idle_time;
            assert_eq!(usage.get_size(now), expected);
        }
        usage.in_flight_cost = 20 * REQUEST;
        while usage.in_flight_cost > 0 {
            now += Duration::from_millis(500);
            usage.record_completed(now, LATENCY, REQUEST, true);
        }
        assert_eq!(usage.get_size(now + idle_time), MIN_INITIAL_COST);
    }

    #[test]
    fn outage_adds_two_seconds_to_the_service_time() {
        let (mut usage, start) =
            (WindowUsage { in_flight_cost: 4, ..WindowUsage::default() }, Duration::ZERO);
        for (second, is_saved, expected) in
            [(9, true, 0), (10, true, 1), (40, false, 3), (70, true, 3)]
        {
            let now = start + Duration::from_secs(second);
            usage.record_completed(now, LATENCY, 1, is_saved);
            assert_eq!(usage.get_service_time(now), Duration::from_secs(expected));
        }
    }

    #[test]
    fn stall_that_drains_within_a_period_keeps_the_window() {
        let mut usage = WindowUsage { in_flight_cost: 60 * REQUEST, ..WindowUsage::default() };
        let mut now = Duration::ZERO + Duration::from_secs(30);
        for _ in 0..60 {
            now += Duration::from_millis(50);
            usage.record_completed(now, LATENCY, REQUEST, true);
            assert!(usage.get_size(now) >= BASE_COST);
        }
    }
}
