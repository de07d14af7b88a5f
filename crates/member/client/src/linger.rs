//! The least time between two of a member's requests that are not full.
//!
//! A linger saves signature checks on every validator, which matters only while the whole ledger
//! gets many requests. So it is proportional to that rate, which receipts show: the depth of a
//! Merkle path gives the requests in a batch, and two headers give the batches per second.
//! A short latency shows that validators have CPU time to spare, and also shortens the linger.

use std::time::Duration;

use silverbrook_types::Height;

/// The longest linger keeps all members together below this rate, whose signatures cost each
/// validator about a sixth of a core.
const MAX_REQUESTS_PER_SECOND: f64 = 6_400.0;
/// Bounds the requests that one member's validator receives, at over 100 µs each.
const MIN_LINGER: Duration = Duration::from_millis(5);
/// Until receipts show a sudden load, the ledger gets at most 4 times the maximum rate.
const MIN_LOAD: f64 = 0.25;
/// The longest linger needs this latency. Below it, the linger is at most proportional to it.
const SLOW_LATENCY: Duration = Duration::from_millis(450);
/// Requests in flight that span more than this show a backlog.
const BACKLOG_SPAN: Duration = Duration::from_millis(600);
const MAX_BACKLOG_LINGER: Duration = Duration::from_millis(300);
const MIN_SAMPLE_INTERVAL_MS: u64 = 200;

pub(crate) struct LingerEstimator {
    member_count: usize,
    /// The ledger's request rate as a share of the maximum. It rises at once and falls gradually.
    load: f64,
    last_sample: Option<(Height, u64)>,
}

impl LingerEstimator {
    pub fn new(member_count: usize) -> Self {
        Self { member_count, load: 1.0, last_sample: None }
    }

    /// During a backlog, requests become larger instead of more numerous, so that it is cheap to drain.
    pub fn get_linger(&self, in_flight_count: usize) -> Duration {
        let interval = self.member_count as f64 / MAX_REQUESTS_PER_SECOND;
        let linger = Duration::from_secs_f64(interval * self.load).max(MIN_LINGER);
        let excess = in_flight_count as f64 * linger.div_duration_f64(BACKLOG_SPAN);
        linger.mul_f64(excess.powi(3)).min(MAX_BACKLOG_LINGER).max(linger)
    }

    pub fn record_receipt(
        &mut self,
        height: Height,
        timestamp_ms: u64,
        path_length: usize,
        latency: Duration,
    ) {
        let (last_height, last_ms) = *self.last_sample.get_or_insert((height, timestamp_ms));
        if height <= last_height || timestamp_ms < last_ms + MIN_SAMPLE_INTERVAL_MS {
            return;
        }
        self.last_sample = Some((height, timestamp_ms));
        let batches_per_second =
            (height.0 - last_height.0) as f64 * 1e3 / (timestamp_ms - last_ms) as f64;
        // The tree has more than half of the leaves that its depth allows.
        let requests_per_batch = 0.75 * (path_length as f64).exp2();
        let sample = batches_per_second * requests_per_batch / MAX_REQUESTS_PER_SECOND;
        let sample = sample.min(latency.div_duration_f64(SLOW_LATENCY));
        self.load = sample.max(0.75 * self.load + 0.25 * sample).clamp(MIN_LOAD, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn linger_follows_the_request_rate_of_the_ledger() {
        let (mut estimator, mut height) = (LingerEstimator::new(400), 0);
        // Ten batches a second, of about 12, 384 and 1,536 requests.
        for (path_length, batch_count, expected_ms) in
            [(4, 100, 15), (9, 2, 37), (11, 2, 62), (4, 100, 15)]
        {
            for _ in 0..batch_count {
                height += 1;
                estimator.record_receipt(Height(height), height * 100, path_length, SLOW_LATENCY);
            }
            assert_eq!(estimator.get_linger(0).as_millis(), expected_ms);
        }
        assert_eq!(LingerEstimator::new(4).get_linger(0), MIN_LINGER);
    }

    #[test]
    fn linger_of_a_busy_ledger_follows_its_latency() {
        let (mut estimator, mut height) = (LingerEstimator::new(400), 0);
        for (latency_ms, batch_count, expected_ms) in [(230, 100, 31), (50, 100, 15), (900, 2, 62)]
        {
            for _ in 0..batch_count {
                height += 1;
                let latency = Duration::from_millis(latency_ms);
                estimator.record_receipt(Height(height), height * 100, 11, latency);
            }
            assert_eq!(estimator.get_linger(0).as_millis(), expected_ms);
        }
    }

    #[test]
    fn stall_of_three_seconds_leaves_under_half_as_many_requests() {
        let (estimator, mut elapsed) = (LingerEstimator::new(400), Duration::ZERO);
        let request_count = (0..).take_while(|&in_flight_count| {
            elapsed += estimator.get_linger(in_flight_count);
            elapsed < Duration::from_secs(3)
        });
        assert!((10..24).contains(&request_count.count()));
        assert_eq!(estimator.get_linger(9), estimator.get_linger(0));
    }
}
