//! The time, in the forms that the state machines take.

use std::time::{Instant, SystemTime};

use silverbrook_types::Time;

pub(crate) fn get_time(started_at: Instant) -> Time {
    Time { monotonic_ms: started_at.elapsed().as_millis() as u64, unix_ms: get_unix_ms() }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
