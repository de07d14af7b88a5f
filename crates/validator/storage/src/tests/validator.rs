//! A data directory that can be pruned, with a directory for its archives.

use std::ops::Range;

use silverbrook_types::Height;
use tempfile::TempDir;

use super::fixture::{IGNORE_PROGRESS, Ledger};
use crate::{Copies, PrunePolicy, PruneSummary, Storage, extend_archives, prune_history};

pub const PRUNE_ALL: PrunePolicy =
    PrunePolicy { now_ms: u64::MAX, min_age_days: 0, max_age_days: Some(0), max_bytes: None };

pub struct Validator<'a> {
    ledger: &'a Ledger,
    pub storage: Storage,
    pub directory: TempDir,
    pub archives: TempDir,
}

impl<'a> Validator<'a> {
    /// Holds `heights`, as after a state sync unless they start at 1.
    pub fn new(ledger: &'a Ledger, heights: Range<u64>, snapshot_height: u64) -> Self {
        let directory = ledger.init();
        let (storage, _) = ledger.open(directory.path());
        match heights.start {
            1 => ledger.finalize(&storage, 1..=heights.end - 1),
            _ => ledger.install(&storage, heights),
        }
        let validator = Self { ledger, storage, directory, archives: TempDir::new().unwrap() };
        validator.write_checkpoint(snapshot_height);
        validator.storage.recover().unwrap();
        validator
    }

    /// Stops the validator and starts it again.
    pub fn reopen(self) -> Self {
        drop(self.storage);
        Self { storage: self.ledger.open(self.directory.path()).0, ..self }
    }

    /// Writes a snapshot and an aggregate.
    pub fn write_checkpoint(&self, height: u64) {
        self.ledger.write_snapshot(&self.storage, height).unwrap();
        self.storage.write_aggregate(Height(height), b"aggregate").unwrap();
    }

    pub fn archive_and_prune(&self, policy: PrunePolicy) -> PruneSummary {
        let (data, archives) = (self.directory.path(), self.archives.path());
        extend_archives(data, &self.ledger.epochs, archives, IGNORE_PROGRESS).unwrap();
        prune_history(data, &self.ledger.epochs, Copies::Local(archives), policy, IGNORE_PROGRESS)
            .unwrap()
    }
}
