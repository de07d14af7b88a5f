//! The parameters of leader replacement, and the timeouts that follow from them.

use serde::Deserialize;

use super::progress::Allowance;

/// A field that ends in `_percent` and limits a time is a share of the leader timeout `T`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplacementTuning {
    /// L2: the longest time without a message from a leader that has pending work, beyond a quarter of the load.
    pub silence_percent: u64,
    /// L3: the time that a batch may wait for its finality, beyond the load or its backlog.
    pub finality_percent: u64,
    /// L3: the time that a proposal may wait for its QC once it is too old for a vote.
    pub stale_proposal_percent: u64,
    /// L4: a batch is late once it has waited this long for votes, or this long in all. It is overdue after twice that.
    pub late_votes_percent: u64,
    pub late_batch_percent: u64,
    /// L4: batches may be late for this much longer than they are timely.
    pub slow_period_percent: u64,
    /// L4: the number of recent trials from which each further one is delayed.
    pub prompt_trial_count: u32,
    /// R3: the same for leaders that omit requests.
    pub prompt_omission_count: u32,
    /// L4: the period without a trial after which one trial is forgotten.
    pub trial_memory_ms: u64,
    /// L1: a batch waits for the slowest voter of a quorum up to this many times.
    pub quorum_delay_factor: u64,
    /// L1: the cost of a batch that adds a millisecond to its allowance, and the largest load or backlog.
    pub cost_per_allowance_ms: u64,
    pub max_load_percent: u64,
    /// L1: `T` grows after each run of this many terms that finalize nothing.
    pub terms_per_backoff: u64,
    /// R3: the leader's clock stops once no batch has arrived for this long...
    pub clock_stall_percent: u64,
    /// ...and may be stopped for this much longer than it runs.
    pub clock_stopped_percent: u64,
    /// L6: a leader resigns once one of its writes has taken this long.
    pub write_percent: u64,
    /// L6: it tests its link while work has been pending for this long, and resigns after this many
    /// tests in a row in which under this share of the probes had a timely answer, and under
    /// this share of its peers said that theirs had none.
    pub link_check_percent: u64,
    pub link_failure_count: u32,
    pub link_reply_percent: u64,
    /// L6: it does not test its link this early in a term or after a pause, or from this load on.
    pub link_start_percent: u64,
    pub link_load_percent: u64,
}

impl Default for ReplacementTuning {
    fn default() -> Self {
        Self {
            silence_percent: 50,
            finality_percent: 225,
            stale_proposal_percent: 50,
            late_votes_percent: 50,
            late_batch_percent: 75,
            slow_period_percent: 400,
            prompt_trial_count: 2,
            prompt_omission_count: 6,
            trial_memory_ms: 300_000,
            quorum_delay_factor: 4,
            cost_per_allowance_ms: 5,
            max_load_percent: 200,
            terms_per_backoff: 8,
            clock_stall_percent: 25,
            clock_stopped_percent: 300,
            write_percent: 400,
            link_check_percent: 50,
            link_failure_count: 2,
            link_reply_percent: 20,
            link_start_percent: 250,
            link_load_percent: 60,
        }
    }
}

/// The limit of each timer at one time.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub silence_ms: u64,
    pub proof_ms: u64,
    pub certificate_ms: u64,
    pub finality_ms: u64,
    pub stale_proposal_ms: u64,
    pub late_votes_ms: u64,
    pub late_batch_ms: u64,
    pub overdue_batch_ms: u64,
    pub slow_period_ms: u64,
    pub clock_stall_ms: u64,
    pub clock_stopped_ms: u64,
    pub write_ms: u64,
    pub link_check_ms: u64,
    pub link_start_ms: u64,
    pub link_load_ms: u64,
}

impl ReplacementTuning {
    /// `allowance` is that of the lowest unfinalized batch, and `response_delay_ms` that of the
    /// slowest validator of the fastest quorum.
    pub(super) fn compute_timeouts(
        &self,
        deadlines: &silverbrook_mempool::Deadlines,
        allowance: Allowance,
        response_delay_ms: u64,
    ) -> Timeouts {
        let timeout_ms = deadlines.timeout_ms;
        let load_ms = deadlines.load_ms.min(timeout_ms);
        let scale = |percent: u64| timeout_ms * percent / 100;
        let quorum_ms = self.quorum_delay_factor * response_delay_ms.min(timeout_ms);
        Timeouts {
            silence_ms: scale(self.silence_percent) + load_ms / 4,
            // A proof needs no vote, so a slow quorum is no excuse. Neither is another batch's size.
            proof_ms: timeout_ms + (allowance.own_ms / 2).min(timeout_ms),
            certificate_ms: timeout_ms.max(quorum_ms) + load_ms,
            // A new leader has finalized no load when it cuts its backlog.
            finality_ms: scale(self.finality_percent).max(timeout_ms + quorum_ms)
                + deadlines.load_ms.max(allowance.backlog_ms.min(scale(self.max_load_percent))),
            stale_proposal_ms: scale(self.stale_proposal_percent),
            late_votes_ms: scale(self.late_votes_percent).max(quorum_ms) + load_ms / 2,
            late_batch_ms: scale(self.late_batch_percent).max(quorum_ms) + load_ms,
            overdue_batch_ms: scale(2 * self.late_batch_percent).max(quorum_ms) + load_ms,
            slow_period_ms: scale(self.slow_period_percent),
            clock_stall_ms: scale(self.clock_stall_percent),
            clock_stopped_ms: scale(self.clock_stopped_percent),
            write_ms: scale(self.write_percent),
            link_check_ms: scale(self.link_check_percent),
            link_start_ms: scale(self.link_start_percent),
            link_load_ms: scale(self.link_load_percent),
        }
    }
}
