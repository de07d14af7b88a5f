//! The time, in the forms that the state machines take.

use std::time::{Instant, SystemTime};

use silverbrook_types::{EpochHistory, Time};

pub fn get_time(started_at: Instant) -> Time {
    Time { monotonic_ms: started_at.elapsed().as_millis() as u64, unix_ms: get_unix_ms() }
}

pub fn get_replica_time(started_at: Instant, epochs: &EpochHistory) -> Time {
    let now = get_time(started_at);
    Time { unix_ms: epochs.get_clock().to_timestamp_ms(now.unix_ms), ..now }
}

/// The present time, for comparison with header timestamps and the expiries of requests and changes.
pub fn get_timestamp_ms(epochs: &EpochHistory) -> u64 {
    epochs.get_clock().to_timestamp_ms(get_unix_ms())
}

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
