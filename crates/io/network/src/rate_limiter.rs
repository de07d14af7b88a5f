//! A token bucket that delays its caller.

use std::time::Duration;

use silverbrook_peers::TokenBucket;
use tokio::time::{Instant, sleep};

pub(crate) struct RateLimiter {
    bucket: TokenBucket,
    started_at: Instant,
}

impl RateLimiter {
    /// One second's worth may be taken at once.
    pub fn new(units_per_second: usize) -> Self {
        let rate = units_per_second as u64;
        Self { bucket: TokenBucket::new(rate, rate), started_at: Instant::now() }
    }

    /// Takes `unit_count` tokens, and waits while the bucket is overdrawn.
    pub async fn acquire(&mut self, unit_count: usize) {
        let now_ms = self.started_at.elapsed().as_millis() as u64;
        self.bucket.charge(now_ms, unit_count as u64);
        if let delay_ms @ 1.. = self.bucket.get_overdraft_ms(now_ms) {
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn allows_one_burst_and_then_the_rate() {
        let (mut limiter, start) = (RateLimiter::new(100), Instant::now());
        limiter.acquire(100).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        limiter.acquire(300).await;
        assert_eq!(start.elapsed(), Duration::from_secs(3));
    }
}
