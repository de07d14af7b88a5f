//! Compares clocks without mistaking network delay or a paused process for an offset.

use jiff::SignedDuration;
use silverbrook_types::Time;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;

const DAY_SECONDS: u64 = 86_400;

/// A reading of another clock.
#[derive(Clone, Copy)]
pub struct ClockSample {
    pub remote_unix_ms: u64,
    /// The local monotonic time at which the reading arrived.
    pub received_ms: u64,
    /// Bound on the age of the reading at its arrival.
    pub round_trip_ms: u64,
}

impl ClockSample {
    /// How far the remote clock is ahead of the local one: the offset of least magnitude that the
    /// reading permits. A step of the local clock since the reading is included.
    pub fn get_offset_ms(self, now: Time) -> i64 {
        let earliest_ms = self.remote_unix_ms.saturating_add(now.since(self.received_ms));
        let latest_ms = earliest_ms.saturating_add(self.round_trip_ms);
        let offset_ms =
            i128::from(now.unix_ms.clamp(earliest_ms, latest_ms)) - i128::from(now.unix_ms);
        i64::try_from(offset_ms).unwrap_or(i64::MAX)
    }
}

/// Whether two clocks differ by more than the protocol tolerates.
pub fn exceeds_drift_limit(offset_ms: i64) -> bool {
    offset_ms.unsigned_abs() > MAX_CLOCK_DRIFT_MS
}

/// For example `1h 5s ahead of` or `3s behind`.
pub fn describe_offset(offset_ms: i64) -> String {
    let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
    format!("{} {direction}", format_duration(offset_ms.unsigned_abs()))
}

/// Rounds to seconds.
pub(crate) fn format_duration(duration_ms: u64) -> String {
    let seconds = duration_ms.saturating_add(500) / 1000;
    let (day_count, rest) =
        (seconds / DAY_SECONDS, SignedDuration::from_secs((seconds % DAY_SECONDS) as i64));
    let days = format!("{day_count}day{}", if day_count == 1 { "" } else { "s" });
    match day_count {
        0 => format!("{rest:#}"),
        _ if rest.is_zero() => days,
        _ => format!("{days} {rest:#}"),
    }
}

/// The offset from the local clock to the median of it and the peers' clocks. More than `max_faulty`
/// peers are at least that far off in the same direction, so an honest one is.
pub(crate) fn compute_median_offset_ms(mut peer_offsets_ms: Vec<i64>, max_faulty: usize) -> i64 {
    peer_offsets_ms.sort_unstable();
    let skipped_count = peer_offsets_ms.len().div_ceil(2).max(max_faulty);
    let behind_ms = peer_offsets_ms.get(skipped_count).map_or(0, |&offset_ms| offset_ms.min(0));
    let ahead_ms =
        peer_offsets_ms.iter().nth_back(skipped_count).map_or(0, |&offset_ms| offset_ms.max(0));
    behind_ms + ahead_ms
}
