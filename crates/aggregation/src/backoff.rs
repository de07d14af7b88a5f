//! Exponential backoff for a peer that failed a request.

const MAX_DELAY_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    delay_ms: u64,
    end_ms: u64,
}

impl Backoff {
    /// The least delay after a proof that does not verify.
    pub const INVALID_PROOF_DELAY_MS: u64 = 300_000;

    pub fn record_failure(&mut self, now_ms: u64, min_delay_ms: u64) {
        self.delay_ms = (2 * self.delay_ms).max(min_delay_ms).min(MAX_DELAY_MS);
        self.end_ms = now_ms + self.delay_ms;
    }

    /// Only halves the delay, so that a peer cannot clear its record with one valid proof.
    pub fn record_success(&mut self) {
        *self = Self { delay_ms: self.delay_ms / 2, end_ms: 0 };
    }

    pub fn is_active(self, now_ms: u64) -> bool {
        now_ms < self.end_ms
    }
}
