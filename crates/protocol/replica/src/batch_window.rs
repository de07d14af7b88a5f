//! The leader's congestion window (rule O7).
//!
//! Every batch costs each validator a proof of about the same size. A backlog that leaves in one
//! burst fills the links with those proofs, and the votes then wait behind them.

const MIN_SIZE: u64 = 8;

/// The number of batches that may be unfinalized.
pub struct BatchWindow {
    size: u64,
}

impl Default for BatchWindow {
    fn default() -> Self {
        Self { size: MIN_SIZE }
    }
}

impl BatchWindow {
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The time between full batches that spreads one window over `period_ms`.
    pub fn get_interval_ms(&self, period_ms: u64) -> u64 {
        period_ms / self.size
    }

    /// The window grows only while batches are timely and at least half of it is in use.
    pub fn record_finality(&mut self, is_late: bool, unfinalized_count: u64) {
        self.size = match is_late || 2 * unfinalized_count < self.size {
            true => (self.size - 1).max(MIN_SIZE),
            false => self.size + 1,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn o7_window_follows_timely_use_and_shrinks_when_batches_are_late() {
        let mut window = BatchWindow::default();
        (0..100).for_each(|_| window.record_finality(false, 10));
        assert!((20..=21).contains(&window.size()), "{}", window.size());
        (0..100).for_each(|_| window.record_finality(true, 20));
        assert_eq!(window.size(), MIN_SIZE);
    }
}
