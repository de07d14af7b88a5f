//! A file of JSON lines that says which token submitted what, and with which result.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::Serialize;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::GrantId;

use crate::GatewayError;
use crate::bodies::{SavedSubmission, TransferBody};
use crate::grants::GrantBody;
use crate::log_space::{DiskUsage, LogSpace};

/// Lines share a `write` up to this size, which is atomic for a pipe too.
const MAX_WRITE_BYTES: usize = 4096;

pub struct CallLog {
    path: PathBuf,
    /// The lines for the next holder of `writer`, each with its token.
    queue: Mutex<Vec<(String, Vec<u8>)>>,
    writer: Mutex<LogWriter>,
}

struct LogWriter {
    file: File,
    /// The lines that are not yet written, oldest first.
    backlog: VecDeque<Vec<u8>>,
    /// Why the backlog cannot be written.
    error: Option<io::Error>,
    /// Whether the path no longer opens.
    is_rotated: bool,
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

impl CallLog {
    pub fn open(path: PathBuf) -> Result<Self, GatewayError> {
        let file = open_file(&path)
            .map_err(|error| GatewayError::Io(format!("cannot write {}", path.display()), error))?;
        let mut writer = LogWriter {
            file,
            backlog: VecDeque::new(),
            error: None,
            is_rotated: false,
            space: LogSpace::default(),
        };
        // A power loss may have cut the last line.
        if read_last_byte(&path).is_some_and(|byte| byte != b'\n') {
            writer.append_line(vec![b'\n']);
        }
        Ok(Self { path, queue: Mutex::default(), writer: Mutex::new(writer) })
    }

    /// Fails unless the line is written, and the call must then not be sent.
    pub fn append_call(
        &self,
        token: &str,
        key: &str,
        event: CallEvent<'_>,
    ) -> Result<(), GatewayError> {
        // While writes fail, only calls that are in flight add to the backlog.
        self.check_writable()?;
        if self.writer.lock().space.iterate_refused_tokens().any(|name| name == token) {
            return Err(GatewayError::CallLogShare(self.path.clone()));
        }
        self.append_event(token, key, event);
        self.check_writable().inspect_err(|error| {
            let problem = Problem::new(ErrorCode::NotReady, error);
            self.append_event(token, key, CallEvent::Error(&problem));
        })
    }

    /// A line that cannot be written now is kept until it can.
    pub fn append_event(&self, token: &str, key: &str, event: CallEvent<'_>) {
        self.queue_event(token, key, event);
        self.write_queue(&mut self.writer.lock());
    }

    /// Follow it with [`Self::flush_queue`].
    pub fn queue_event(&self, token: &str, key: &str, event: CallEvent<'_>) {
        let line = Line { time_ms: get_unix_time_ms(), token, key, event };
        let mut bytes = serde_json::to_vec(&line).expect("a line has only string keys");
        bytes.push(b'\n');
        let entry = (token.to_owned(), bytes);
        self.queue.lock().push(entry);
    }

    /// The results of a batch come at once. Those that meet a write in progress share the next one.
    pub async fn flush_queue(&self) {
        if self.writer.is_locked() {
            tokio::task::yield_now().await;
        }
        self.write_queue(&mut self.writer.lock());
    }

    fn write_queue(&self, writer: &mut LogWriter) {
        let (queue, mut lines) = (std::mem::take(&mut *self.queue.lock()), Vec::new());
        for (token, line) in queue {
            writer.space.record_write(&token, line.len() as u64);
            if !lines.is_empty() && lines.len() + line.len() > MAX_WRITE_BYTES {
                writer.append_line(std::mem::take(&mut lines));
            }
            lines.extend(line);
        }
        if !lines.is_empty() {
            writer.append_line(lines);
        }
    }

    pub fn is_refusing_calls(&self) -> bool {
        let writer = self.writer.lock();
        writer.error.is_some() || writer.space.iterate_refused_tokens().next().is_some()
    }

    /// Also fails if all of `paying_names` that use the log are refused. An idle name can still pay then.
    pub fn check_readiness(&self, paying_names: &BTreeSet<String>) -> Result<(), GatewayError> {
        self.check_writable()?;
        if self.writer.lock().space.is_exhausted_for(paying_names) {
            return Err(GatewayError::CallLog(self.path.clone(), "its disk is almost full".into()));
        }
        Ok(())
    }

    fn check_writable(&self) -> Result<(), GatewayError> {
        let error = self.writer.lock().error.as_ref().map(io::Error::to_string);
        error.map_or(Ok(()), |cause| Err(GatewayError::CallLog(self.path.clone(), cause)))
    }

    /// Follows a rotation of the file, and writes the backlog. Until a new file can be opened, lines
    /// go to the renamed one. The free space is divided only if the log `is_shared` by several tokens.
    pub fn reopen_file(&self, is_shared: bool) {
        let opened = open_file(&self.path);
        let usage = opened.as_ref().ok().filter(|_| is_shared).and_then(DiskUsage::from_file);
        let mut writer = self.writer.lock();
        writer.space.set_usage(usage);
        let was_rotated = std::mem::replace(&mut writer.is_rotated, opened.is_err());
        match opened {
            Ok(file) => writer.file = file,
            Err(error) => {
                if !was_rotated {
                    tracing::warn!("cannot reopen {}: {error}", self.path.display());
                }
                if writer.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
                    writer.error = Some(error);
                    return;
                }
            }
        }
        writer.write_backlog();
    }
}

impl LogWriter {
    fn append_line(&mut self, line: Vec<u8>) {
        self.backlog.push_back(line);
        if self.error.is_none() {
            self.write_backlog();
        }
    }

    fn write_backlog(&mut self) {
        let was_failed = self.error.take().is_some();
        while let Some(line) = self.backlog.front_mut() {
            if let Err(error) = write_line(&self.file, line) {
                if !was_failed {
                    tracing::error!("cannot write the call log, so no call is sent: {error}");
                }
                self.error = Some(error);
                return;
            }
            self.backlog.pop_front();
        }
    }
}

/// No line is split over two `write`s, so several gateways may share the file. After a failure, the part that was
/// written is removed from the file if it is still its end, and otherwise from `line`.
fn write_line(mut file: &File, line: &mut Vec<u8>) -> io::Result<()> {
    let mut written_count = 0;
    while written_count < line.len() {
        match file.write(&line[written_count..]) {
            Ok(count) => written_count += count,
            Err(error) => {
                if written_count > 0 && truncate_end(file, written_count as u64).is_none() {
                    line.drain(..written_count);
                }
                return Err(error);
            }
        }
    }
    Ok(())
}

fn truncate_end(mut file: &File, byte_count: u64) -> Option<()> {
    let length = file.metadata().ok()?.len();
    let end = file.stream_position().ok().filter(|&end| end == length)?;
    file.set_len(end.checked_sub(byte_count)?).ok()
}

/// `None` for an empty file, a pipe or a device.
fn read_last_byte(path: &Path) -> Option<u8> {
    let (offset, mut byte) = (path.metadata().ok()?.len().checked_sub(1)?, [0]);
    File::open(path).ok()?.read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readiness_fails_if_the_call_log_refuses_every_active_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = CallLog::open(file.path().to_owned()).unwrap();
        let is_ready = |free_bytes, names: [&str; 2]| {
            let usage = DiskUsage { inode: 1, file_bytes: 0, free_bytes };
            log.writer.lock().space.set_usage(Some(usage));
            log.check_readiness(&names.map(String::from).into()).is_ok()
        };
        assert!(is_ready(100_000, ["busy", "light"]), "no name has written");
        for name in ["busy"; 100].into_iter().chain(["light"]) {
            log.append_call(name, "key", CallEvent::OpenAccount).unwrap();
        }
        assert!(is_ready(1_000, ["busy", "light"]));
        assert!(!is_ready(0, ["busy", "light"]));
        assert!(!is_ready(1_000, ["busy", "idle"]));
        assert!(is_ready(100_000, ["busy", "idle"]), "space was freed");
    }

    #[tokio::test]
    async fn queued_lines_are_written_whole_and_before_later_ones() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = CallLog::open(file.path().to_owned()).unwrap();
        let keys = Vec::from_iter((0..200).map(|index: u32| index.to_string()));
        for (index, key) in keys.iter().enumerate() {
            match index {
                150 => log.append_event("desk", key, CallEvent::OpenAccount),
                _ => log.queue_event("desk", key, CallEvent::OpenAccount),
            }
        }
        log.flush_queue().await;
        let parse_line = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
        let text = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(Vec::from_iter(text.lines().map(|line| parse_line(line)["key"].take())), keys);
    }

    #[test]
    fn paying_token_leaves_space_in_the_call_log_for_another() {
        const DISK_BYTES: u64 = 100_000;
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = CallLog::open(file.path().to_owned()).unwrap();
        let set_disk_size = |disk_bytes: u64| {
            let usage = DiskUsage::from_file(file.as_file()).unwrap();
            let free_bytes = disk_bytes.checked_sub(usage.file_bytes).expect("the disk is full");
            log.writer.lock().space.set_usage(Some(DiskUsage { free_bytes, ..usage }));
        };
        let is_logged = |token| log.append_call(token, "key", CallEvent::OpenAccount).is_ok();
        let exhaust_share = || {
            while is_logged("busy") {
                set_disk_size(DISK_BYTES);
            }
            assert!(is_logged("other") && log.is_refusing_calls());
        };
        exhaust_share();
        file.as_file().set_len(0).unwrap();
        set_disk_size(DISK_BYTES);
        assert!(is_logged("busy"), "the log was rotated");
        exhaust_share();
        set_disk_size(1 << 30);
        assert!(is_logged("busy") && !log.is_refusing_calls());
    }
}
