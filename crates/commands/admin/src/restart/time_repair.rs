//! The time at which a restarted ledger continues.

use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Action, EpochState, FinalityHeader, TimeRepair};

use crate::change_file::ChangeFile;

/// Bounds how far a proposer with a slow clock can move the ledger's time ahead: by half of this.
const MAX_REPAIR_AGE_MS: u64 = 7 * 24 * 3_600_000;

/// The timestamp from which a ledger that halted at `header` would continue now.
pub(super) fn compute_restart_timestamp_ms(latest: &EpochState, header: &FinalityHeader) -> u64 {
    latest.descriptor.clock.to_timestamp_ms(get_unix_time_ms()).max(header.timestamp_ms)
}

/// Returns `None` unless `header` is ahead of this host's clock.
pub(super) fn plan_time_repair(latest: &EpochState, header: &FinalityHeader) -> Option<TimeRepair> {
    let (unix_ms, timestamp_ms) = (get_unix_time_ms(), header.timestamp_ms);
    (timestamp_ms > latest.descriptor.clock.to_timestamp_ms(unix_ms) + MAX_CLOCK_DRIFT_MS)
        .then_some(TimeRepair { unix_ms, timestamp_ms })
}

/// Compares the repair in `change`, if it has one, with the one that this host would propose.
pub(super) fn check_time_repair(
    change: &ChangeFile,
    own: Option<TimeRepair>,
) -> Result<(), InputError> {
    for action in &change.proposal.actions {
        let Action::Restart { time_repair: Some(proposed), .. } = action else { continue };
        ensure_input!(
            own.is_some_and(|own| {
                own.timestamp_ms == proposed.timestamp_ms
                    && proposed.unix_ms <= own.unix_ms + MAX_CLOCK_DRIFT_MS
                    && own.unix_ms.saturating_sub(proposed.unix_ms) <= MAX_REPAIR_AGE_MS
            }),
            "time_repair does not match this host's clock: expected the last header's timestamp_ms, \
             still in the future, and a unix_ms within the past 7 days; check the clocks, and \
             propose the restart again"
        );
    }
    Ok(())
}
