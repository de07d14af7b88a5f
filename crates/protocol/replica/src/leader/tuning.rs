//! The parameters of batching, relaying and proving. None of them enters a rule of leader replacement.

use serde::Deserialize;

/// `B` is the batch latency, and `I` the batch interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingTuning {
    /// O5: the quorum keeps up after this many certificates in a row without delayed votes, during which
    /// ordering took no longer than timely votes may.
    pub min_timely_count: usize,
    /// O5: it stops keeping up at a delayed vote, or when ordering takes over this share of `B`.
    pub late_ordering_permille: u64,
    /// O5: until then, this share of `B` is the preferred work of a batch.
    pub preferred_work_permille: u64,
    /// O5: batches of that work follow each other at this share of `I`.
    pub preferred_interval_percent: u64,
    /// O5: after a pause, this many full batches may be cut at once.
    pub burst_count: u64,
    /// O5: votes are delayed by the time from a proof to its certificate that exceeds this share of `B`.
    pub timely_votes_permille: u64,
    /// O5: batches are this share of that delay apart, and at most the second share of `I`.
    pub vote_delay_percent: u64,
    pub delayed_interval_percent: u64,
    /// O5: that limit rises to this share of a QC's wait for its slowest voter, up to the second share of `I`.
    pub quorum_lag_percent: u64,
    pub max_interval_percent: u64,
    /// O5: this many batches may always lack a certificate.
    pub min_window: usize,
    /// O5: so may as many as got one in a period, which grows with their size from the first share of
    /// `B` to the second.
    pub min_window_percent: u64,
    pub max_window_percent: u64,
    /// O6: up to this share of the validators are slow voters, if their votes trail the median by this on average.
    pub slow_voter_percent: usize,
    pub slow_vote_ms: u64,
    /// O6: a validator trails while its response delay or its check delay exceeds its limit here, and this
    /// multiple of the median.
    pub trailing_delay_ms: u64,
    pub trailing_check_ms: u64,
    pub trailing_delay_factor: u64,
    /// O6: a validator checks no batch while it has yet to verify the proofs of more certified heights than this.
    pub max_voter_lag: u64,
    /// S8: the leader proposes a batch at once while fewer rounds than this run.
    pub max_running_rounds: usize,
    /// F5: a collector sends at most one message of sums per this interval.
    pub sum_interval_ms: u64,
    /// F5: new collectors are drawn once rounds or heights have been overdue this much longer than timely.
    pub max_overdue_ms: u64,
    /// R6: collectors merge forwards from this many requests a second on, and until half as many.
    pub merge_request_rate: u64,
    /// B2: a loss is reports from over this share of the validators within this window.
    pub loss_percent: usize,
    pub loss_window_ms: u64,
    /// B2: the shortest and the longest period of the full code.
    pub min_full_code_ms: u64,
    pub max_full_code_ms: u64,
    /// B2: the backoff of that period falls fourfold in this time, and a new leader inherits a loss for as long.
    pub loss_memory_ms: u64,
    /// B6: the shares of `B` for which the leader waits for a delegate that another prover has overtaken,
    /// and for the certificate of a delegated proof.
    pub delegation_grace_percent: u64,
    pub delegation_timeout_percent: u64,
    /// B6: the leader delegates while certificates follow their proofs within this share of `B`.
    pub delegation_delay_percent: u64,
    /// V3: the provers of one attempt get copies of this many operations in all, and at least one copy.
    pub max_copied_operations: usize,
}

impl Default for PacingTuning {
    fn default() -> Self {
        Self {
            min_timely_count: 16,
            late_ordering_permille: 250,
            preferred_work_permille: 125,
            preferred_interval_percent: 75,
            burst_count: 4,
            timely_votes_permille: 166,
            vote_delay_percent: 80,
            delayed_interval_percent: 200,
            quorum_lag_percent: 150,
            max_interval_percent: 400,
            min_window: 8,
            min_window_percent: 25,
            max_window_percent: 160,
            slow_voter_percent: 6,
            slow_vote_ms: 20,
            trailing_delay_ms: 100,
            trailing_check_ms: 20,
            trailing_delay_factor: 2,
            max_voter_lag: 4,
            max_running_rounds: 4,
            sum_interval_ms: 8,
            max_overdue_ms: 750,
            merge_request_rate: 3000,
            loss_percent: 10,
            loss_window_ms: 250,
            min_full_code_ms: 500,
            max_full_code_ms: 60_000,
            loss_memory_ms: 4000,
            delegation_grace_percent: 5,
            delegation_timeout_percent: 25,
            delegation_delay_percent: 40,
            max_copied_operations: 8192,
        }
    }
}
