//! Limits how often the replica thread reads peers' frames.
//!
//! A leader receives over 10,000 small frames a second. Read one at a time, each would cost a
//! wake-up, a tick and a signature job.

use std::time::{Duration, Instant};

use silverbrook_peers::TokenBucket;

/// The sustained rate. A frame waits for at most one interval.
const POLLS_PER_SECOND: u64 = 1000;
/// This many polls in a row have no delay, which covers a follower's traffic.
const BURST_POLL_COUNT: u64 = 8;

pub(super) struct PollLimiter {
    bucket: TokenBucket,
    started_at: Instant,
}

impl PollLimiter {
    pub fn new(now: Instant) -> Self {
        Self { bucket: TokenBucket::new(POLLS_PER_SECOND, BURST_POLL_COUNT), started_at: now }
    }

    /// The time until the next poll is allowed.
    pub fn get_delay(&self, now: Instant) -> Duration {
        let now_ms = self.get_elapsed_ms(now);
        let next_poll = Duration::from_millis(now_ms + self.bucket.get_overdraft_ms(now_ms));
        (self.started_at + next_poll).saturating_duration_since(now)
    }

    /// Records a poll that returned frames.
    pub fn record_poll(&mut self, now: Instant) {
        self.bucket.charge(self.get_elapsed_ms(now), 1);
    }

    fn get_elapsed_ms(&self, now: Instant) -> u64 {
        now.duration_since(self.started_at).as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_after_a_burst_are_one_interval_apart() {
        let mut now = Instant::now();
        let mut limiter = PollLimiter::new(now);
        now += Duration::from_secs(1);
        for poll_index in 0..100 {
            limiter.record_poll(now);
            let expected = Duration::from_millis((poll_index >= BURST_POLL_COUNT).into());
            assert_eq!(limiter.get_delay(now), expected, "poll {poll_index}");
            now += expected;
        }
    }
}
