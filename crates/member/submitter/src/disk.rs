//! Notices a disk that no longer completes writes.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Result, SubmitterError};

const MAX_OPERATION_DURATION: Duration = Duration::from_secs(5);

/// The start times of the running disk operations, in ascending order.
#[derive(Default)]
pub(crate) struct DiskMonitor(Mutex<Vec<Instant>>);

impl DiskMonitor {
    pub fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let start = {
            let (mut starts, start) = (self.0.lock(), Instant::now());
            starts.push(start);
            start
        };
        let value = operation();
        let mut starts = self.0.lock();
        let index = starts.partition_point(|&other| other < start);
        starts.remove(index);
        value
    }

    pub fn check_progress(&self) -> Result<()> {
        match self.0.lock().first().map(Instant::elapsed) {
            Some(duration) if duration > MAX_OPERATION_DURATION => {
                Err(SubmitterError::StalledDisk { seconds: duration.as_secs() })
            }
            _ => Ok(()),
        }
    }
}
