//! Shows a disk write that does not return.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct WriteMonitor {
    /// When each storage lane started the write that it has not finished.
    write_starts: Mutex<HashMap<&'static str, Instant>>,
}

impl WriteMonitor {
    /// Runs `write`, which is reported as a blocked disk if it takes too long.
    pub fn monitor_write<T>(&self, lane: &'static str, write: impl FnOnce() -> T) -> T {
        self.write_starts.lock().insert(lane, Instant::now());
        let result = write();
        self.write_starts.lock().remove(lane);
        result
    }

    pub fn get_oldest_write_start(&self) -> Option<Instant> {
        self.write_starts.lock().values().min().copied()
    }
}
