//! A rate limiter that takes the time as an argument.

/// A rate in tokens per second is then a whole number of millitokens per millisecond.
const MILLITOKENS_PER_TOKEN: u64 = 1000;

/// Starts full, and refills at a constant rate up to its capacity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenBucket {
    tokens_per_second: u64,
    capacity_millitokens: u64,
    /// What was missing from a full bucket at `updated_ms`. An overdraft exceeds the capacity.
    deficit_millitokens: u64,
    updated_ms: u64,
}

impl TokenBucket {
    pub const fn new(tokens_per_second: u64, capacity: u64) -> Self {
        let capacity_millitokens = to_millitokens(capacity);
        Self { tokens_per_second, capacity_millitokens, deficit_millitokens: 0, updated_ms: 0 }
    }

    /// Takes `token_count` tokens if the bucket holds that many, and otherwise none.
    pub fn try_acquire(&mut self, now_ms: u64, token_count: u64) -> bool {
        let is_allowed = token_count <= self.count_tokens(now_ms);
        if is_allowed {
            self.charge(now_ms, token_count);
        }
        is_allowed
    }

    /// Takes `token_count` tokens, even if that overdraws the bucket. For a cost that is known only
    /// afterwards or may exceed the capacity: check [`Self::has_tokens`] first.
    pub fn charge(&mut self, now_ms: u64, token_count: u64) {
        self.deficit_millitokens =
            self.compute_deficit(now_ms).saturating_add(to_millitokens(token_count));
        self.updated_ms = self.updated_ms.max(now_ms);
    }

    /// Returns `token_count` tokens, up to the capacity. For a reservation that was not used.
    pub fn refund(&mut self, now_ms: u64, token_count: u64) {
        self.deficit_millitokens =
            self.compute_deficit(now_ms).saturating_sub(to_millitokens(token_count));
        self.updated_ms = self.updated_ms.max(now_ms);
    }

    pub fn has_tokens(&self, now_ms: u64) -> bool {
        self.count_tokens(now_ms) > 0
    }

    pub fn count_tokens(&self, now_ms: u64) -> u64 {
        self.capacity_millitokens.saturating_sub(self.compute_deficit(now_ms))
            / MILLITOKENS_PER_TOKEN
    }

    /// The time until an overdraft is repaid: 0 without one, and `u64::MAX` at a rate of 0.
    pub fn get_overdraft_ms(&self, now_ms: u64) -> u64 {
        match self.compute_deficit(now_ms).saturating_sub(self.capacity_millitokens) {
            0 => 0,
            _ if self.tokens_per_second == 0 => u64::MAX,
            overdraft => overdraft.div_ceil(self.tokens_per_second),
        }
    }

    fn compute_deficit(&self, now_ms: u64) -> u64 {
        let elapsed_ms = now_ms.saturating_sub(self.updated_ms);
        self.deficit_millitokens.saturating_sub(elapsed_ms.saturating_mul(self.tokens_per_second))
    }
}

const fn to_millitokens(token_count: u64) -> u64 {
    token_count.saturating_mul(MILLITOKENS_PER_TOKEN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_the_capacity_and_then_the_rate() {
        let mut bucket = TokenBucket::new(3, 5);
        let allowed_count = (0..=10_000).filter(|&now_ms| bucket.try_acquire(now_ms, 1)).count();
        assert_eq!(allowed_count, 5 + 3 * 10);
    }

    #[test]
    fn idle_bucket_holds_only_its_capacity_and_a_refusal_takes_nothing() {
        let mut bucket = TokenBucket::new(100, 5);
        assert!(!bucket.try_acquire(1_000_000, 6));
        assert!(bucket.try_acquire(1_000_000, 5));
        assert!(!bucket.has_tokens(1_000_000));
    }

    #[test]
    fn overdraft_is_repaid_before_tokens_return() {
        let mut bucket = TokenBucket::new(100, 100);
        bucket.charge(0, 100);
        assert_eq!(bucket.get_overdraft_ms(0), 0);
        bucket.charge(0, 300);
        assert_eq!(bucket.get_overdraft_ms(1000), 2000);
        assert!(!bucket.has_tokens(3009));
        assert!(bucket.has_tokens(3010));
    }

    #[test]
    fn refund_restores_at_most_the_capacity() {
        let mut bucket = TokenBucket::new(1, 10);
        bucket.charge(0, 8);
        for expected in [7, 10] {
            bucket.refund(0, 5);
            assert_eq!(bucket.count_tokens(0), expected);
        }
    }

    #[test]
    fn earlier_time_does_not_refill_twice() {
        let mut bucket = TokenBucket::new(1, 10);
        bucket.charge(5000, 9);
        bucket.charge(0, 1);
        assert_eq!(bucket.count_tokens(5000), 0);
    }

    #[test]
    fn extreme_values_saturate() {
        let mut bucket = TokenBucket::new(0, 10);
        assert!(!bucket.try_acquire(0, u64::MAX));
        bucket.charge(0, u64::MAX);
        bucket.charge(0, 1);
        assert!(!bucket.has_tokens(u64::MAX));
        assert_eq!(bucket.get_overdraft_ms(u64::MAX), u64::MAX);
    }
}
