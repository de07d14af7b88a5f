//! A service's standard error, written by a thread of its own.
//!
//! A write to a full pipe blocks. A validator must keep voting, and must still stop on SIGTERM, so
//! it drops log records instead, and reports their number once the pipe has drained.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const MAX_QUEUED_BYTES: usize = 4 << 20;
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    dropped_count: u64,
    is_writing: bool,
}

impl LogQueue {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let shared = queue.clone();
        std::thread::Builder::new()
            .name("log".into())
            .spawn(move || shared.copy_to(&mut output))?;
        Ok(queue)
    }

    /// Gives up after `EXIT_TIMEOUT`.
    pub fn wait_until_written(&self) {
        let is_pending = |state: &mut State| state.is_writing || !state.bytes.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_pending, EXIT_TIMEOUT);
    }

    fn copy_to(&self, output: &mut impl Write) -> ! {
        let mut state = self.state.lock();
        loop {
            self.changed.wait_while(&mut state, |state| state.bytes.is_empty());
            let State { bytes, dropped_count, .. } =
                std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
            MutexGuard::unlocked(&mut state, || {
                // A closed pipe or a full disk leaves nowhere to report the error.
                _ = output.write_all(&bytes);
                if dropped_count > 0 {
                    tracing::warn!(
                        dropped_count,
                        "dropped log records while standard error was blocked"
                    );
                }
            });
            state.is_writing = false;
            self.changed.notify_all();
        }
    }
}

/// Each write is one record, which is queued or dropped whole.
impl Write for &LogQueue {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        if state.bytes.len() < MAX_QUEUED_BYTES {
            state.bytes.extend_from_slice(record);
            self.changed.notify_all();
        } else {
            state.dropped_count += 1;
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn full_pipe_drops_whole_records_and_logging_resumes_when_it_drains() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, record) = (LogQueue::start(writer).unwrap(), "x".repeat(1023));
        let record_count = 3 * MAX_QUEUED_BYTES / 1024;
        for _ in 0..record_count {
            (&*queue).write_all(format!("{record}\n").as_bytes()).unwrap();
        }
        let mut received_count = 0;
        for line in
            BufReader::new(reader).lines().map(Result::unwrap).take_while(|line| line != "end")
        {
            assert_eq!(line, record);
            received_count += 1;
            (&*queue).write_all(b"end\n").unwrap();
        }
        assert!((MAX_QUEUED_BYTES / 1024..record_count).contains(&received_count));
    }
}
