//! The relation between Unix time and the ledger's timestamps.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// After a repair, a timestamp advances by 1 ms in this many, until Unix time has reached it.
const SLOWDOWN_FACTOR: u64 = 2;

/// A restart's statement that the last finalized timestamp was ahead of correct clocks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct TimeRepair {
    /// When the restart was proposed.
    pub unix_ms: u64,
    /// Of the header at which the restart ends the epoch.
    pub timestamp_ms: u64,
}

/// Converts between Unix time and the scale of header timestamps and expiries. Both conversions are
/// monotonic, and are the identity on a ledger without a [`TimeRepair`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerClock {
    repairs: Vec<TimeRepair>,
}

impl TimeRepair {
    /// The Unix time from which this repair has no effect.
    pub fn compute_end_ms(self) -> u64 {
        let lead_ms = self.timestamp_ms.saturating_sub(self.unix_ms);
        self.timestamp_ms.saturating_add(lead_ms / (SLOWDOWN_FACTOR - 1))
    }
}

impl LedgerClock {
    pub fn add_repair(&mut self, repair: TimeRepair) {
        self.repairs.push(repair);
    }

    /// The timestamp of a batch that is ordered at `unix_ms`.
    pub fn to_timestamp_ms(&self, unix_ms: u64) -> u64 {
        let timestamps_ms = self.repairs.iter().filter_map(|repair| {
            let elapsed_ms = unix_ms.checked_sub(repair.unix_ms)?;
            Some(repair.timestamp_ms.saturating_add(elapsed_ms / SLOWDOWN_FACTOR))
        });
        timestamps_ms.fold(unix_ms, u64::max)
    }

    /// The earliest Unix time whose timestamp is at least `timestamp_ms`.
    pub fn to_unix_ms(&self, timestamp_ms: u64) -> u64 {
        let times_ms = self.repairs.iter().map(|repair| {
            let advance_ms = timestamp_ms.saturating_sub(repair.timestamp_ms);
            repair.unix_ms.saturating_add(advance_ms.saturating_mul(SLOWDOWN_FACTOR))
        });
        times_ms.fold(timestamp_ms, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPAIR: TimeRepair = TimeRepair { unix_ms: 100, timestamp_ms: 150 };

    #[test]
    fn timestamps_continue_from_the_repair_until_unix_time_reaches_them() {
        let clock = LedgerClock { repairs: vec![REPAIR] };
        let timestamps_ms =
            [99, 100, 150, 198, 200, 300, u64::MAX].map(|unix_ms| clock.to_timestamp_ms(unix_ms));
        assert_eq!(timestamps_ms, [99, 150, 175, 199, 200, 300, u64::MAX]);
        assert_eq!(REPAIR.compute_end_ms(), 200);
        assert_eq!(clock.to_unix_ms(u64::MAX), u64::MAX);
    }

    #[test]
    fn both_conversions_assign_a_timestamp_to_the_same_periods() {
        let overlapping = TimeRepair { unix_ms: 131, timestamp_ms: 240 };
        for repairs in [vec![], vec![REPAIR], vec![REPAIR, overlapping]] {
            let clock = LedgerClock { repairs };
            for unix_ms in 0..400 {
                for timestamp_ms in 0..400 {
                    assert_eq!(
                        timestamp_ms <= clock.to_timestamp_ms(unix_ms),
                        clock.to_unix_ms(timestamp_ms) <= unix_ms
                    );
                }
            }
        }
    }
}
