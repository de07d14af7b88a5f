//! A token bucket that delays its caller.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const BURST: Duration = Duration::from_secs(1);

pub(crate) struct RateLimiter {
    units_per_second: f64,
    /// When the bucket will be full again.
    refill_time: Instant,
}

impl RateLimiter {
    pub fn new(units_per_second: usize) -> Self {
        Self { units_per_second: units_per_second as f64, refill_time: Instant::now() }
    }

    /// Takes `unit_count` tokens, and waits while the bucket is overdrawn.
    pub async fn acquire(&mut self, unit_count: usize) {
        let now = Instant::now();
        let cost = Duration::from_secs_f64(unit_count as f64 / self.units_per_second);
        self.refill_time = self.refill_time.max(now) + cost;
        if self.refill_time > now + BURST {
            sleep_until(self.refill_time - BURST).await;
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
