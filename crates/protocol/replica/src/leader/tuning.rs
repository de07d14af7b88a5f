//! The parameters of batching, relaying and proving. None of them enters a rule of leader replacement.

use serde::Deserialize;

/// `B` is the batch latency, and `I` the batch interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingTuning {
    /// O5: the preferred work of a batch, as a share of `B`.
    pub preferred_work_percent: u64,
    /// O5: batches of the preferred work follow each other at this share of `I`.
    pub preferred_interval_percent: u64,
    /// O5: after a pause, this many full batches may be cut at once.
    pub burst_count: u64,
    /// O5: votes are delayed by the time from a proof to its certificate that exceeds this share of `B`.
    pub timely_votes_percent: u64,
    /// O5: batches are this share of that delay apart, and at most the second share of `I`.
    pub vote_delay_percent: u64,
    pub max_interval_percent: u64,
    /// O5: this many batches may always lack a certificate.
    pub min_window: usize,
    /// O5: so may as many as got one in a period, which grows with their size from the first share of
    /// `B` to the second.
    pub min_window_percent: u64,
    pub max_window_percent: u64,
}

impl Default for PacingTuning {
    fn default() -> Self {
        Self {
            preferred_work_percent: 13,
            preferred_interval_percent: 75,
            burst_count: 4,
            timely_votes_percent: 17,
            vote_delay_percent: 80,
            max_interval_percent: 200,
            min_window: 8,
            min_window_percent: 25,
            max_window_percent: 160,
        }
    }
}
