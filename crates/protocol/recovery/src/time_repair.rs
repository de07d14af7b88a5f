//! The time at which a restarted ledger continues. `unix_ms` is the caller's clock.

use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Action, TimeRepair};

use crate::{KeptHistory, Refusal, Restart};

/// Bounds how far a proposer with a slow clock can move the ledger's time ahead: by half of this.
const MAX_REPAIR_AGE_MS: u64 = 7 * 24 * 3_600_000;
/// The time of a proposal orders conflicting restarts, so it may exceed an approver's clock only by this.
const MAX_PROPOSAL_LEAD_MS: u64 = 60_000;

impl KeptHistory {
    /// The timestamp from which the ledger would continue at `unix_ms`.
    pub(crate) fn compute_start_ms(&self, unix_ms: u64) -> u64 {
        let timestamp_ms = self.kept_epochs.get_clock().to_timestamp_ms(unix_ms);
        timestamp_ms.max(self.get_last_header().timestamp_ms)
    }

    /// Returns `None` unless the last header is ahead of `unix_ms`.
    pub(crate) fn plan_time_repair(&self, unix_ms: u64) -> Option<TimeRepair> {
        let timestamp_ms = self.get_last_header().timestamp_ms;
        (timestamp_ms > self.kept_epochs.get_clock().to_timestamp_ms(unix_ms) + MAX_CLOCK_DRIFT_MS)
            .then_some(TimeRepair { unix_ms, timestamp_ms })
    }
}

impl Restart {
    /// Compares the times in the proposal with those that this host would propose.
    pub(crate) fn check_times(&self, unix_ms: u64) -> Result<(), Refusal> {
        let own = self.history.plan_time_repair(unix_ms);
        if let Some(Action::Restart { time_repair: Some(proposed), .. }) =
            self.proposal.actions.first()
            && !own.is_some_and(|own| {
                own.timestamp_ms == proposed.timestamp_ms
                    && proposed.unix_ms <= unix_ms + MAX_CLOCK_DRIFT_MS
                    && unix_ms.saturating_sub(proposed.unix_ms) <= MAX_REPAIR_AGE_MS
            })
        {
            return Err(Refusal::TimeRepair);
        }
        let is_past = self.proposal.find_restart_time_ms() <= Some(unix_ms + MAX_PROPOSAL_LEAD_MS);
        is_past.then_some(()).ok_or(Refusal::PostdatedProposal)
    }
}
