//! Appends lines to the file at a path, which may be renamed or deleted at any time. Every method may block.

use std::collections::VecDeque;
use std::fs::{File, Metadata};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// Lines share a `write` up to this size, which is atomic for a pipe too.
const MAX_WRITE_BYTES: usize = 4096;
/// Between two syncs. No call waits for one, so a power loss can drop the lines of this period and of a running sync.
const SYNC_INTERVAL: Duration = Duration::from_millis(50);

pub struct LogFile {
    path: PathBuf,
    file: Arc<File>,
    /// To the thread that syncs each file or directory that has changed.
    changed_files: Sender<Arc<File>>,
    /// The device and inode of `file`.
    file_id: (u64, u64),
    /// The groups of lines that are not yet written, oldest first.
    backlog: VecDeque<Vec<u8>>,
    /// Whether the path no longer opens.
    is_rotated: bool,
}

impl LogFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let (file, (changed_files, receiver)) = (Arc::new(open_file(&path)?), channel());
        let thread = std::thread::Builder::new().name("call_log_sync".into());
        thread.spawn(move || sync_files(&receiver))?;
        // A power loss may have cut the last line.
        let is_cut = read_last_byte(&path).is_some_and(|byte| byte != b'\n');
        let backlog = is_cut.then(|| vec![b'\n']).into_iter().collect();
        let file_id = get_file_id(&file.metadata()?);
        let log = Self { path, file_id, file, changed_files, backlog, is_rotated: false };
        log.sync_directory();
        Ok(log)
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub fn push_line(&mut self, line: Vec<u8>) {
        match self.backlog.back_mut().filter(|last| last.len() + line.len() <= MAX_WRITE_BYTES) {
            Some(lines) => lines.extend(line),
            None => self.backlog.push_back(line),
        }
    }

    /// Writes the pushed lines, and keeps those that it cannot write. A renamed file may be compressed at once,
    /// so lines that were written while it was renamed are repeated in the new one.
    pub fn write_backlog(&mut self) -> io::Result<()> {
        self.follow_rotation()?;
        while let Some(lines) = self.backlog.front_mut() {
            write_line(&self.file, lines)?;
            _ = self.changed_files.send(self.file.clone());
            if !self.follow_rotation()? {
                self.backlog.pop_front();
            }
        }
        Ok(())
    }

    /// Opens the path again, as a stale descriptor needs after an error.
    pub fn reopen_file(&mut self) -> io::Result<()> {
        let file = open_file(&self.path)?;
        (self.file_id, self.file) = (get_file_id(&file.metadata()?), file.into());
        self.sync_directory();
        Ok(())
    }

    /// So that a file that was just created outlasts a power loss. The gateway may lack the right to read it.
    fn sync_directory(&self) {
        if let Ok(directory) = File::open(self.path.with_file_name(".")) {
            _ = self.changed_files.send(directory.into());
        }
    }

    /// Returns whether it has opened another file. Until that is possible, lines go to the renamed one.
    fn follow_rotation(&mut self) -> io::Result<bool> {
        let old_id = self.file_id;
        let result = match self.path.metadata() {
            Ok(metadata) if get_file_id(&metadata) == old_id => Ok(()),
            _ => self.reopen_file(),
        };
        let was_rotated = std::mem::replace(&mut self.is_rotated, result.is_err());
        if let Err(error) = result {
            if !was_rotated {
                tracing::warn!("cannot reopen {}: {error}", self.path.display());
            }
            if self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
                return Err(error);
            }
        }
        Ok(self.file_id != old_id)
    }
}

/// Returns once the [`LogFile`] is dropped.
fn sync_files(changed_files: &Receiver<Arc<File>>) {
    while let Ok(first) = changed_files.recv() {
        let mut files = Vec::from_iter([first].into_iter().chain(changed_files.try_iter()));
        files.dedup_by(|file, other| Arc::ptr_eq(file, other));
        // A pipe or a device cannot be synced.
        let errors = files.into_iter().filter_map(|file| file.sync_data().err());
        for error in errors.filter(|error| error.kind() != io::ErrorKind::InvalidInput) {
            tracing::warn!("cannot sync the call log, so a power loss may drop lines: {error}");
        }
        std::thread::sleep(SYNC_INTERVAL);
    }
}

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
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
