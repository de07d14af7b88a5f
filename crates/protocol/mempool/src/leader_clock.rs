//! The time that counts against the leader's treatment of requests (rule R3).

use silverbrook_types::Time;

/// It runs with the monotonic clock, except while the ledger stalls, which rules L2 to L4 judge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaderClock {
    /// The total time for which it has stood still.
    pub stopped_ms: u64,
    /// The reading from which the current leader answers for requests.
    pub term_start_ms: u64,
    /// Every batch that arrived before this reading is finalized.
    pub finalized_ms: u64,
    /// This validator lacks a batch that was certified this long ago, so it judges as of that time.
    pub unseen_ms: u64,
}

impl LeaderClock {
    pub fn read_ms(&self, now: Time) -> u64 {
        now.monotonic_ms.saturating_sub(self.stopped_ms)
    }

    /// For how long the leader has passed over a request that it owes since the reading `since_ms`. A
    /// batch that holds it counts only until a later one is finalized, because it may be a decoy.
    pub(crate) fn get_passed_over_ms(&self, now: Time, since_ms: u64, is_ordered: bool) -> u64 {
        let until_ms = if is_ordered { self.finalized_ms } else { self.read_ms(now) };
        let until_ms = until_ms.min(self.read_ms(now).saturating_sub(self.unseen_ms));
        until_ms.saturating_sub(since_ms.max(self.term_start_ms))
    }

    pub(crate) fn read_time(&self, now: Time) -> Time {
        Time { monotonic_ms: self.read_ms(now), ..now }
    }
}
