//! Finds what a backup lacks or has damaged.

use std::ops::Range;
use std::path::PathBuf;

use itertools::Itertools;
use rangemap::RangeSet;
use rayon::prelude::*;
use silverbrook_state::State;
use silverbrook_types::{EpochHistory, Height, LedgerId};

use super::{BACKUP_NAME, BackupSummary, HEIGHTS_NAME};
use crate::archive::{VERIFICATION_GROUP_SIZE, report_progress};
use crate::blobs::{AGGREGATE_NAME, EVIDENCE_NAME, list_evidence_files, read_aggregate_height};
use crate::disk::{Directory, format_range_name};
use crate::epochs::EPOCHS_NAME;
use crate::error::tolerate_loss;
use crate::frame::{is_value_intact, read_value, write_value};
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History, PRUNED_GAPS_NAME, RETENTION_NAME, count_heights};
use crate::recovery::recover_history;
use crate::snapshot::{self, SNAPSHOTS_NAME, Snapshots};
use crate::storage::{MARKER_NAME, PROOFS_NAME};
use crate::{Progress, Result, Snapshot, StorageError, decode_certified_batch, segment};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupDefect {
    #[error("heights {} to {} are missing or damaged", .0.start, .0.end - 1)]
    MissingHeights(Range<u64>),
    #[error("no intact snapshot and history lead to its last height {0}")]
    UnreachableHeight(Height),
    #[error("{0} is damaged")]
    DamagedFile(PathBuf),
}

pub(super) struct Inspection {
    history: History,
    snapshots: Snapshots,
    /// Where a validator would start, and from which snapshot.
    height: Height,
    snapshot: Option<Snapshot>,
    /// The heights that the backup holds, has held, or should have received.
    expected: RangeSet<u64>,
    damaged_files: Vec<PathBuf>,
}

impl Inspection {
    /// The log of `history` has recorded all its damage.
    pub fn new(history: History) -> Result<Self> {
        let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
        let recovered =
            recover_history(&history, snapshots.list()?, |at| snapshots.read_if_intact(at))?;
        let height = recovered.state.finalized.map_or(Height(0), |last| last.statement.height);
        let mut expected = list_held_heights(&history)?;
        let end = expected.last().map_or(0, |heights| heights.end);
        let unpruned = history.get_pruned_gaps_end().0..end;
        expected.extend(Some(unpruned).filter(|heights| !heights.is_empty()));
        let evidence = history.root.get_child(EVIDENCE_NAME);
        let mut damaged_files = list_damaged_values(&evidence, &list_evidence_files(&evidence)?)?;
        damaged_files.extend(list_damaged_values(&history.root, &[AGGREGATE_NAME])?);
        let snapshot = recovered.snapshot;
        Ok(Self { history, snapshots, height, snapshot, expected, damaged_files })
    }

    /// Also reads every file, and checks the contents against the certificates.
    pub fn verify_contents(
        root: &Directory,
        epochs: &EpochHistory,
        progress: Progress,
    ) -> Result<Self> {
        let history = History::new(root, HeightLog::open_read_only(root.get_child(HISTORY_NAME))?)?;
        history.load_epochs(epochs)?;
        let batches = &history.log;
        let proofs = HeightLog::open_read_only(root.get_child(PROOFS_NAME))?;
        let markers =
            [BACKUP_NAME, MARKER_NAME, HEIGHTS_NAME, RETENTION_NAME, PRUNED_GAPS_NAME, EPOCHS_NAME];
        let mut damaged_files = list_damaged_values(root, &markers)?;
        for log in [batches, &proofs] {
            for heights in log.find_damaged_segments()? {
                let name = format_range_name(&heights, segment::EXTENSION);
                damaged_files.push(log.directory.path.join(name));
            }
        }
        for heights in &batches.get_stored().into_iter().flatten().chunks(VERIFICATION_GROUP_SIZE) {
            let heights = heights.map(Height).collect_vec();
            report_progress(progress, heights[0])?;
            heights.into_par_iter().try_for_each(|height| match batches.read(height.0)? {
                Some(bytes) => decode_certified_batch(epochs, height, &bytes).map(drop),
                None => Ok(()),
            })?;
        }
        let mut inspection = Self::new(history)?;
        inspection.damaged_files.extend(damaged_files);
        inspection.verify_snapshots(epochs.ledger())?;
        Ok(inspection)
    }

    pub fn record_heights(&self) -> Result<()> {
        let heights = list_held_heights(&self.history)?.into_iter().collect_vec();
        write_value(&self.history.root, HEIGHTS_NAME, &heights).map(drop)
    }

    pub fn remove_obsolete_snapshots(&self) -> Result<()> {
        let aggregate_height = read_aggregate_height(&self.history.root)?;
        self.snapshots.remove_obsolete(aggregate_height.unwrap_or_default(), self.height)
    }

    pub fn check_defects(&self) -> Result<()> {
        let last_height = self.history.find_stored_below(Height(u64::MAX));
        let unreachable = (self.height < last_height).then_some(last_height);
        let defects = itertools::chain!(
            self.list_missing().into_iter().map(BackupDefect::MissingHeights),
            unreachable.map(BackupDefect::UnreachableHeight),
            self.damaged_files.iter().cloned().map(BackupDefect::DamagedFile),
        );
        match defects.collect_vec() {
            defects if defects.is_empty() => Ok(()),
            defects => Err(StorageError::Backup { path: self.history.root.path.clone(), defects }),
        }
    }

    pub fn summarize(&self, copied_bytes: u64) -> BackupSummary {
        let first_height = self.expected.first().map_or(1, |heights| heights.start);
        BackupSummary {
            height: self.height,
            first_height: Height(first_height),
            missing_heights: count_heights(self.list_missing()),
            pruned_heights: count_heights(self.expected.gaps(&(first_height..self.height.0))),
            copied_bytes,
        }
    }

    fn list_missing(&self) -> Vec<Range<u64>> {
        let stored = self.history.log.get_stored();
        self.expected.iter().flat_map(|heights| stored.gaps(heights)).collect()
    }

    fn verify_snapshots(&mut self, ledger: LedgerId) -> Result<()> {
        let mut damaged = Vec::new();
        for height in self.snapshots.list()? {
            if self.snapshots.read_if_intact(height)?.is_none() {
                damaged.push(height);
            }
        }
        if let Some(Snapshot { height, accounts, quotas }) = self.snapshot.take() {
            let expected_root = match height {
                Height(0) => ledger.genesis_state_root,
                height => self.history.read_certificate(height)?.statement.state_root,
            };
            if !State::new(accounts, quotas).is_ok_and(|state| state.root() == expected_root) {
                damaged.push(height);
            }
        }
        let names = damaged.into_iter().map(snapshot::format_name);
        self.damaged_files.extend(names.map(|name| self.snapshots.0.path.join(name)));
        Ok(())
    }
}

fn list_held_heights(history: &History) -> Result<RangeSet<u64>> {
    let recorded = tolerate_loss(read_value::<Vec<Range<u64>>>(&history.root, HEIGHTS_NAME))?;
    let mut heights = history.log.get_stored();
    heights.extend(history.log.list_segments());
    heights.extend(recorded.into_iter().flatten().filter(|heights| !heights.is_empty()));
    Ok(heights)
}

/// Those of the one-frame files `names` that exist and are damaged.
fn list_damaged_values(directory: &Directory, names: &[impl AsRef<str>]) -> Result<Vec<PathBuf>> {
    let mut damaged = Vec::new();
    for name in names.iter().map(AsRef::as_ref) {
        let path = directory.path.join(name);
        if path.exists() && !is_value_intact(directory, name)? {
            damaged.push(path);
        }
    }
    Ok(damaged)
}
