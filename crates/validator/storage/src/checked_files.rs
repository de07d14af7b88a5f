//! Remembers which files of a backup or an archive directory were intact, so that an update may skip them.
//!
//! A run records only the files that it has found intact. A write changes a file's stamp, so the record
//! hides only damage below the file system, and only for its maximum age.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Result;
use crate::disk::Directory;
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{read_value, write_value};

const RECORD_NAME: &str = ".checked";
/// A file that has changed within this time before a check could change again with the same stamp.
pub(crate) const TIMESTAMP_RESOLUTION_SECONDS: i64 = 2;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileStamp {
    length: u64,
    /// In seconds and nanoseconds. Unlike the modification time, no copy preserves it.
    change_time: (i64, i64),
}

/// One run's view of the record.
pub(crate) struct CheckedFiles {
    directory: Directory,
    max_age: Duration,
    /// Unix time.
    started_at_seconds: i64,
    /// The stamp and the time of the last check, by the path in `directory`.
    files: BTreeMap<String, (FileStamp, i64)>,
}

impl FileStamp {
    pub fn read(path: &Path) -> Result<Self> {
        let metadata = path.metadata().context("inspect", path)?;
        Ok(Self { length: metadata.len(), change_time: (metadata.ctime(), metadata.ctime_nsec()) })
    }
}

impl CheckedFiles {
    /// Takes the record out of `directory`, and keeps the checks that are younger than `max_age`.
    pub fn take_record(directory: &Directory, max_age: Duration) -> Result<Self> {
        let started_at_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let mut files: BTreeMap<_, (_, i64)> =
            tolerate_loss(read_value(directory, RECORD_NAME))?.unwrap_or_default();
        if !files.is_empty() {
            directory.remove(RECORD_NAME)?;
        }
        files.retain(|_, (_, checked_at)| {
            checked_at.abs_diff(started_at_seconds) < max_age.as_secs()
        });
        Ok(Self { directory: directory.clone(), max_age, started_at_seconds, files })
    }

    /// Makes the next run read every file of `directory`.
    pub fn remove_record(directory: &Directory) -> Result<()> {
        directory.remove(RECORD_NAME)
    }

    /// Whether `path` has not changed since a recent check.
    pub fn contains(&self, path: &Path) -> bool {
        self.find_check(path).is_some()
    }

    /// Records that this run has found each of `paths` intact, or has skipped it.
    pub fn write_record(self, paths: impl Iterator<Item = impl AsRef<Path>>) -> Result<()> {
        if self.max_age.is_zero() {
            return Ok(());
        }
        let create_check = |path: &Path| {
            let stamp = FileStamp::read(path).ok()?;
            let changed_before = self.started_at_seconds - TIMESTAMP_RESOLUTION_SECONDS;
            (stamp.change_time.0 < changed_before).then_some((stamp, self.started_at_seconds))
        };
        let checks = paths.filter_map(|path| {
            let path = path.as_ref();
            let check = self.find_check(path).or_else(|| create_check(path))?;
            Some((self.get_name(path)?.to_owned(), check))
        });
        write_value(&self.directory, RECORD_NAME, &BTreeMap::from_iter(checks)).map(drop)
    }

    fn find_check(&self, path: &Path) -> Option<(FileStamp, i64)> {
        let check = *self.files.get(self.get_name(path)?)?;
        (FileStamp::read(path).ok()? == check.0).then_some(check)
    }

    fn get_name<'a>(&self, path: &'a Path) -> Option<&'a str> {
        path.strip_prefix(&self.directory.path).ok()?.to_str()
    }
}
