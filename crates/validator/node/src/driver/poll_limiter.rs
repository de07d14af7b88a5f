//! Limits how often the replica thread reads peers' frames.
//!
//! A leader receives over 10,000 small frames a second. Read one at a time, each would cost a
//! wake-up, a tick and a signature job.

use std::time::{Duration, Instant};

/// The sustained interval between polls, and so the longest delay of a frame.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// This many polls in a row have no delay, which covers a follower's traffic.
const BURST_POLL_COUNT: u32 = 8;

pub(super) struct PollLimiter {
    next_poll: Instant,
}

impl PollLimiter {
    pub fn new(now: Instant) -> Self {
        Self { next_poll: now }
    }

    /// The time until the next poll is allowed.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.next_poll.saturating_duration_since(now)
    }

    /// Records a poll that returned frames.
    pub fn record_poll(&mut self, now: Instant) {
        let earliest = now.checked_sub(BURST_POLL_COUNT * POLL_INTERVAL).unwrap_or(now);
        self.next_poll = self.next_poll.max(earliest) + POLL_INTERVAL;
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
            let expected = u32::from(poll_index >= BURST_POLL_COUNT) * POLL_INTERVAL;
            assert_eq!(limiter.get_delay(now), expected, "poll {poll_index}");
            now += expected;
        }
    }
}
