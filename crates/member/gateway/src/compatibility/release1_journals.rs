//! Detects damage to an older journal of release 1's database. fjall truncates it silently, and the
//! newest journal still has the request count. Each keyspace is flushed on its own, so a request can
//! then remain although its keys are lost.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use itertools::Itertools;

/// fjall starts a new journal only after this many bytes.
const MIN_SEALED_BYTES: u64 = 64_000_000;

/// Each journal but the newest, with the length that it keeps if it is intact.
pub struct SealedJournals(Vec<(File, u64)>);

impl SealedJournals {
    /// Call this before fjall opens `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let entries: Vec<_> = fs::read_dir(directory)?.try_collect()?;
        let journals = entries.iter().filter_map(|entry| {
            let id: u64 = entry.file_name().to_str()?.strip_suffix(".jnl")?.parse().ok()?;
            Some((id, entry.path()))
        });
        let sealed = journals.sorted().rev().skip(1).map(|(_, path)| {
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            file.read_to_end(&mut bytes)?;
            // Preallocated space is zero, and an entry's last byte is not.
            let length = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
            Ok((file, MIN_SEALED_BYTES.max(length as u64)))
        });
        sealed.try_collect().map(Self)
    }

    /// Call this after fjall has opened the directory.
    pub fn is_truncated(&self) -> bool {
        self.0.iter().any(|(file, length)| file.metadata().is_ok_and(|found| found.len() < *length))
    }
}
