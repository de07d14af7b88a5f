//! A file of JSON lines that says which token submitted what, and with which result.
//!
//! A thread of its own writes it, so a full pipe or a hung volume stops only the submissions.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::GrantId;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::GatewayError;
use crate::bodies::{SavedSubmission, TransferBody};
use crate::grants::GrantBody;
use crate::log_file::LogFile;
use crate::log_space::{DiskUsage, LogSpace};

/// An idle log follows a rotation, measures its free space and repeats a failed write this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A write that takes longer counts as failed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct CallLog {
    path: PathBuf,
    shared: Arc<(Mutex<State>, Condvar)>,
}

/// Never locked during a system call.
#[derive(Default)]
struct State {
    /// The lines for the next write. Each sender is dropped once that has ended.
    queue: Vec<(Vec<u8>, oneshot::Sender<()>)>,
    /// Why the last write has failed. Its lines are kept.
    error: Option<String>,
    writing_since: Option<Instant>,
    /// The free space is divided only if several tokens may pay.
    is_shared: bool,
    space: LogSpace,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum CallEvent<'a> {
    Transfers { transfers: &'a [TransferBody] },
    OpenAccount,
    CreateGrant(&'a GrantBody),
    EndGrant { grant_id: GrantId },
    Saved(&'a SavedSubmission),
    Error(&'a Problem),
}

#[derive(Serialize)]
struct Line<'a> {
    time_ms: u64,
    token: &'a str,
    key: &'a str,
    #[serde(flatten)]
    event: CallEvent<'a>,
}

#[derive(Deserialize)]
struct StoredLine {
    token: String,
}

impl CallLog {
    pub fn open(path: PathBuf, is_shared: bool) -> Result<Self, GatewayError> {
        let start = || {
            let (file, mut state) =
                (LogFile::open(path.clone())?, State { is_shared, ..State::default() });
            if let Some(usage) = DiskUsage::from_file(file.get_file()).filter(|_| is_shared) {
                // The file may be readable only by its collector.
                _ = restore_space(&mut state.space, usage, &path);
            }
            let shared = Arc::new((Mutex::new(state), Condvar::new()));
            let (thread, own) =
                (std::thread::Builder::new().name("call_log".into()), shared.clone());
            thread.spawn(move || write_queued_lines(file, &own)).map(|_| shared)
        };
        let shared = start()
            .map_err(|error| GatewayError::Io(format!("cannot write {}", path.display()), error))?;
        Ok(Self { path, shared })
    }

    /// Fails unless the line is written, and the call must then not be sent.
    pub async fn append_call(
        &self,
        token: &str,
        key: &str,
        event: CallEvent<'_>,
    ) -> Result<(), GatewayError> {
        // While writes fail, only calls that are in flight add to the backlog.
        self.check_writable()?;
        if self.lock_state().space.iterate_refused_tokens().any(|name| name == token) {
            return Err(GatewayError::CallLogShare(self.path.clone()));
        }
        let result = match timeout(WRITE_TIMEOUT, self.queue_event(token, key, event)).await {
            Ok(_) => self.check_writable(),
            Err(_) => Err(self.describe_stall()),
        };
        result.inspect_err(|error| {
            let problem = Problem::new(ErrorCode::NotReady, error);
            drop(self.queue_event(token, key, CallEvent::Error(&problem)));
        })
    }

    /// A line that cannot be written now is kept until it can.
    pub async fn append_event(&self, token: &str, key: &str, event: CallEvent<'_>) {
        let written = self.queue_event(token, key, event);
        if self.check_writable().is_ok() {
            _ = timeout(WRITE_TIMEOUT, written).await;
        }
    }

    /// The result completes once the write of the line has succeeded or failed.
    fn queue_event(&self, token: &str, key: &str, event: CallEvent<'_>) -> oneshot::Receiver<()> {
        let line = Line { time_ms: get_unix_time_ms(), token, key, event };
        let mut bytes = serde_json::to_vec(&line).expect("a line has only string keys");
        bytes.push(b'\n');
        let ((sender, written), mut state) = (oneshot::channel(), self.lock_state());
        state.space.record_write(token, bytes.len() as u64);
        state.queue.push((bytes, sender));
        self.shared.1.notify_one();
        written
    }

    pub fn set_shared(&self, is_shared: bool) {
        self.lock_state().is_shared = is_shared;
    }

    pub fn is_refusing_calls(&self) -> bool {
        self.check_writable().is_err()
            || self.lock_state().space.iterate_refused_tokens().next().is_some()
    }

    /// Also fails if all of `paying_names` that use the log are refused. An idle name can still pay then.
    pub fn check_readiness(&self, paying_names: &BTreeSet<String>) -> Result<(), GatewayError> {
        self.check_writable()?;
        if self.lock_state().space.is_exhausted_for(paying_names) {
            return Err(GatewayError::CallLog(self.path.clone(), "its disk is almost full".into()));
        }
        Ok(())
    }

    fn check_writable(&self) -> Result<(), GatewayError> {
        let state = self.lock_state();
        if state.writing_since.is_some_and(|time| time.elapsed() > WRITE_TIMEOUT) {
            return Err(self.describe_stall());
        }
        let error = state.error.clone();
        error.map_or(Ok(()), |cause| Err(GatewayError::CallLog(self.path.clone(), cause)))
    }

    fn describe_stall(&self) -> GatewayError {
        GatewayError::CallLog(
            self.path.clone(),
            format!("a write has taken over {WRITE_TIMEOUT:?}"),
        )
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.shared.0.lock()
    }
}

/// Returns once the [`CallLog`] is dropped. The results of a batch come at once, and share a write.
fn write_queued_lines(mut file: LogFile, shared: &Arc<(Mutex<State>, Condvar)>) {
    let (mut state, mut check_at) = (shared.0.lock(), Instant::now() + CHECK_INTERVAL);
    while Arc::strong_count(shared) > 1 || !state.queue.is_empty() {
        shared.1.wait_while_until(&mut state, |state| state.queue.is_empty(), check_at);
        let (lines, senders): (Vec<_>, Vec<_>) = state.queue.drain(..).unzip();
        let (now, is_shared, was_failed) = (Instant::now(), state.is_shared, state.error.is_some());
        state.writing_since = Some(now);
        let (result, usage) = MutexGuard::unlocked(&mut state, || {
            lines.into_iter().for_each(|line| file.push_line(line));
            if was_failed {
                _ = file.reopen_file();
            }
            let result = file.write_backlog();
            if let Some(error) = result.as_ref().err().filter(|_| !was_failed) {
                tracing::error!("cannot write the call log, so no call is sent: {error}");
            }
            (result, (now >= check_at).then(|| DiskUsage::from_file(file.get_file())))
        });
        (state.writing_since, state.error) = (None, result.err().map(|error| error.to_string()));
        if let Some(usage) = usage {
            state.space.set_usage(usage.filter(|_| is_shared));
            check_at = now + CHECK_INTERVAL;
        }
        MutexGuard::unlocked(&mut state, || drop(senders));
    }
}

/// Charges each token for the lines that it wrote into the reserve before this start.
fn restore_space(space: &mut LogSpace, usage: DiskUsage, path: &Path) -> io::Result<()> {
    let byte_count = usage.count_reserve_bytes();
    space.set_usage(Some(usage));
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(usage.file_bytes - byte_count))?;
    for line in BufReader::new(io::Read::take(file, byte_count)).split(b'\n') {
        let line = line?;
        if let Ok(StoredLine { token }) = serde_json::from_slice(&line) {
            space.record_write(&token, line.len() as u64 + 1);
        }
    }
    space.set_usage(Some(usage));
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// Has no thread, which would replace the disk usage that a test sets. Its lines stay queued.
    fn create_unwritten_log() -> CallLog {
        CallLog { path: PathBuf::new(), shared: Arc::default() }
    }

    /// Returns whether the call was admitted to the queue.
    fn queue_call(log: &CallLog, token: &str) -> bool {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _guard = runtime.enter();
        let call = log.append_call(token, "key", CallEvent::OpenAccount);
        futures_util::FutureExt::now_or_never(call).is_none()
    }

    fn list_keys(path: &Path) -> Vec<serde_json::Value> {
        let parse_line = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().map(|line| parse_line(line)["key"].take()).collect()
    }

    #[test]
    fn readiness_fails_if_the_call_log_refuses_every_active_name() {
        let log = create_unwritten_log();
        let is_ready = |free_bytes, names: [&str; 2]| {
            let usage = DiskUsage { inode: 1, file_bytes: 0, free_bytes };
            log.lock_state().space.set_usage(Some(usage));
            log.check_readiness(&names.map(String::from).into()).is_ok()
        };
        assert!(is_ready(100_000, ["busy", "light"]), "no name has written");
        for name in ["busy"; 100].into_iter().chain(["light"]) {
            assert!(queue_call(&log, name));
        }
        assert!(is_ready(1_000, ["busy", "light"]));
        assert!(!is_ready(0, ["busy", "light"]));
        assert!(!is_ready(1_000, ["busy", "idle"]));
        assert!(is_ready(100_000, ["busy", "idle"]), "space was freed");
    }

    #[tokio::test]
    async fn queued_lines_are_written_whole_and_before_later_ones() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = CallLog::open(file.path().to_owned(), false).unwrap();
        let keys = Vec::from_iter((0..200).map(|index: u32| index.to_string()));
        join_all(keys.iter().map(|key| log.queue_event("desk", key, CallEvent::OpenAccount))).await;
        assert_eq!(list_keys(file.path()), keys);
    }

    #[tokio::test]
    async fn line_after_a_rotation_is_in_the_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, rotated] = ["calls.log", "calls.log.1"].map(|name| directory.path().join(name));
        let log = CallLog::open(path.clone(), false).unwrap();
        for key in (0..20).map(|index: u32| index.to_string()) {
            std::fs::rename(&path, &rotated).unwrap();
            _ = log.queue_event("desk", &key, CallEvent::OpenAccount).await;
            assert_eq!(list_keys(&path), [key]);
        }
    }

    #[test]
    fn paying_token_leaves_space_in_the_call_log_for_another() {
        const DISK_BYTES: u64 = 100_000;
        let log = create_unwritten_log();
        let join_lines =
            || Vec::from_iter(log.lock_state().queue.iter().flat_map(|it| it.0.clone()));
        let get_usage = |disk_bytes: u64| {
            let file_bytes = join_lines().len() as u64;
            let free_bytes = disk_bytes.checked_sub(file_bytes).expect("the disk is full");
            DiskUsage { inode: 1, file_bytes, free_bytes }
        };
        let set_disk_size = |disk_bytes| {
            let usage = get_usage(disk_bytes);
            log.lock_state().space.set_usage(Some(usage));
        };
        let exhaust_share = || {
            while queue_call(&log, "busy") {
                set_disk_size(DISK_BYTES);
            }
            assert!(queue_call(&log, "other") && log.is_refusing_calls());
        };
        exhaust_share();

        let (file, restarted) = (tempfile::NamedTempFile::new().unwrap(), create_unwritten_log());
        std::fs::write(&file, join_lines()).unwrap();
        restore_space(&mut restarted.lock_state().space, get_usage(DISK_BYTES), file.path())
            .unwrap();
        assert!(!queue_call(&restarted, "busy") && queue_call(&restarted, "other"));

        log.lock_state().queue.clear();
        set_disk_size(DISK_BYTES);
        assert!(queue_call(&log, "busy"), "the log was rotated");
        exhaust_share();
        set_disk_size(1 << 30);
        assert!(queue_call(&log, "busy") && !log.is_refusing_calls());
    }
}
