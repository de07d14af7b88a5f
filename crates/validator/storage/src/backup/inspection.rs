//! Finds what a backup lacks or has damaged.

use std::ops::Range;
use std::path::PathBuf;

use itertools::Itertools;
use rangemap::RangeSet;
use rayon::prelude::*;
use silverbrook_state::{LazyState, State};
use silverbrook_types::{Epoch, EpochHistory, Height, LedgerId};

use super::manifest::Manifest;
use super::{BACKUP_NAME, BackupSummary, HEIGHTS_NAME, read_recorded_heights};
use crate::archive::{VERIFICATION_GROUP_SIZE, report_progress};
use crate::blobs::{AGGREGATE_NAME, EVIDENCE_NAME, list_evidence_files, read_aggregate_height};
use crate::disk::{Directory, format_range_name};
use crate::epochs::{ADDRESSES_NAME, EPOCHS_NAME};
use crate::frame::is_value_intact;
use crate::height_log::HeightLog;
use crate::history::{History, count_heights, get_last_height};
use crate::own_log::{MEMBER_NAME, OwnLogCopy};
use crate::quotas::{QUOTAS_NAME, list_quota_files, list_quota_names};
use crate::recovery::{find_usable_end, recover_history};
use crate::retention::{PRUNED_GAPS_NAME, RETENTION_NAME};
use crate::snapshot::{self, SNAPSHOTS_NAME, Snapshots};
use crate::storage::{MARKER_NAME, PROOFS_NAME};
use crate::{Progress, Result, Snapshot, StorageError, decode_certified_batch, segment};

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum BackupDefect {
    #[error("heights {} to {} are missing or damaged", .0.start, .0.end - 1)]
    MissingHeights(Range<u64>),
    #[error("no intact snapshot and history lead to its last height {0}")]
    UnreachableHeight(Height),
    #[error("neither its aggregate nor its batch proofs cover heights {} to {}", .0.start, .0.end - 1)]
    MissingProofs(Range<u64>),
    #[error(
        "the member's own log lacks the pruned heights {} to {}; run `history refill` on the validator",
        .0.start, .0.end - 1
    )]
    MissingOwnHeights(Range<u64>),
    #[error(
        "heights {} to {} were pruned before it copied them; put any member's archives of them into a \
         directory to which the validator exports, or delete {record_path} to accept the gap",
        heights.start, heights.end - 1
    )]
    SkippedHeights { heights: Range<u64>, record_path: PathBuf },
    #[error(
        "the validator has lost {path}; copy it back from another backup, or delete {list_path} to \
         accept the loss"
    )]
    LostEvidence { path: PathBuf, list_path: PathBuf },
    #[error("the seal of epoch {0} is missing")]
    MissingSeal(Epoch),
    #[error("{0} is damaged")]
    DamagedFile(PathBuf),
    #[error("{0} is missing")]
    MissingFile(PathBuf),
    #[error(
        "no peer can sync from it beyond height {0}, which neither its history nor its aggregate has"
    )]
    UnusableHeight(Height),
}

pub(super) struct Inspection {
    history: History,
    snapshots: Snapshots,
    /// Where a validator would start, and from which snapshot.
    height: Height,
    snapshot: Option<Snapshot>,
    /// The heights that the backup holds, has held, or should have received.
    expected: RangeSet<u64>,
    own_log: OwnLogCopy,
    damaged_files: Vec<PathBuf>,
}

impl Inspection {
    /// The log of `history` has recorded all its damage. It must have the heights of `held`, and all
    /// earlier ones that are not pruned.
    pub fn new(history: History, held: RangeSet<u64>, own_log: OwnLogCopy) -> Result<Self> {
        let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
        let recovered =
            recover_history(&history, snapshots.list()?, |at| snapshots.read_if_intact(at))?;
        let height =
            recovered.state.finalized.as_ref().map_or(Height(0), |last| last.statement.height);
        history.set_finalized(recovered.state.finalized.as_ref().map(|last| last.statement));
        let (heights, mut expected) = (1..get_last_height(&held).next().0, held);
        expected.extend(history.list_pruned().gaps(&heights));
        let evidence = history.root.get_child(EVIDENCE_NAME);
        let mut damaged_files = list_damaged_values(&evidence, &list_evidence_files(&evidence)?)?;
        let quotas = history.root.get_child(QUOTAS_NAME);
        damaged_files.extend(list_damaged_values(&quotas, &list_quota_files(&quotas)?)?);
        damaged_files.extend(list_damaged_values(&history.root, &[AGGREGATE_NAME])?);
        let snapshot = recovered.snapshot;
        Ok(Self { history, snapshots, height, snapshot, expected, own_log, damaged_files })
    }

    /// Also reads every file, and checks the contents against the certificates.
    pub fn verify_contents(
        history: History,
        held: RangeSet<u64>,
        epochs: &EpochHistory,
        progress: Progress,
    ) -> Result<Self> {
        let (root, batches) = (&history.root, &history.log);
        let proofs = HeightLog::open_read_only(root.get_child(PROOFS_NAME))?;
        let markers = [
            BACKUP_NAME,
            MARKER_NAME,
            HEIGHTS_NAME,
            RETENTION_NAME,
            PRUNED_GAPS_NAME,
            EPOCHS_NAME,
            ADDRESSES_NAME,
            MEMBER_NAME,
        ];
        let mut damaged_files = list_damaged_values(root, &markers)?;
        for log in [batches, &proofs] {
            for heights in log.find_damaged_segments(&|_| false)? {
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
        let own_log = Manifest::read(root)?.unwrap_or_default().read_own_log(root, root)?;
        let mut inspection = Self::new(history, held, own_log)?;
        let snapshots = &inspection.snapshots;
        for height in snapshots.list()? {
            if snapshots.read_if_intact(height)?.is_none() {
                damaged_files.push(snapshots.0.path.join(snapshot::format_name(height)));
            }
        }
        damaged_files.extend(inspection.find_uncertified_snapshot(epochs.ledger())?);
        inspection.damaged_files.extend(damaged_files);
        Ok(inspection)
    }

    /// Removes the obsolete snapshots, and the damaged segments of the own log that others replace.
    pub fn remove_obsolete_files(&mut self, epochs: &EpochHistory) -> Result<()> {
        self.own_log.repair_segments(&self.history, epochs)?;
        // An aggregate that cannot be read now, or that no start reaches, may need any snapshot later.
        match read_aggregate_height(&self.history.root)? {
            Some(height) if height <= self.height => {
                self.snapshots.remove_obsolete(height, self.height)
            }
            None if !self.history.root.path.join(AGGREGATE_NAME).exists() => {
                self.snapshots.remove_obsolete(Height(0), self.height)
            }
            _ => Ok(()),
        }
    }

    /// The files of quotas that a validator could not derive from this history. A start writes those of
    /// the seals after its snapshot.
    pub fn list_required_quotas(&self, epochs: &EpochHistory) -> Vec<String> {
        let first_unpruned = self.history.find_first_unpruned();
        let snapshot = self.snapshot.as_ref().filter(|_| first_unpruned > Height(1));
        list_quota_names(epochs, first_unpruned.next()..=snapshot.map_or(Height(0), |it| it.height))
    }

    /// Only the heights that an interrupted update has added may rely on being proved again.
    pub fn check_backup(
        &self,
        epochs: &EpochHistory,
        file_defects: Vec<BackupDefect>,
    ) -> Result<()> {
        let root = &self.history.root;
        let proved_height = get_last_height(&read_recorded_heights(root)?);
        match self.list_defects(epochs, proved_height, file_defects)? {
            defects if defects.is_empty() => Ok(()),
            defects => Err(StorageError::Backup { path: root.path.clone(), defects }),
        }
    }

    pub fn check_restored(
        &self,
        epochs: &EpochHistory,
        file_defects: Vec<BackupDefect>,
    ) -> Result<()> {
        let mut defects = self.list_defects(epochs, Height(0), file_defects)?;
        defects.extend(
            self.find_uncertified_snapshot(epochs.ledger())?.map(BackupDefect::DamagedFile),
        );
        match defects.is_empty() {
            true => Ok(()),
            false => Err(StorageError::IncompleteRestore { height: self.height, defects }),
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

    /// A height above `proved_height` needs no proof if a validator can compute it again.
    fn list_defects(
        &self,
        epochs: &EpochHistory,
        proved_height: Height,
        file_defects: Vec<BackupDefect>,
    ) -> Result<Vec<BackupDefect>> {
        let last =
            self.history.read_certificate_below(Height(u64::MAX))?.map(|last| last.statement);
        let unreachable = last.filter(|last| self.height < last.height);
        let unusable = Some(find_usable_end(&self.history)?).filter(|&end| end < self.height);
        let latest_epoch = epochs.get_latest().epoch();
        let defects = itertools::chain!(
            self.list_missing().into_iter().map(BackupDefect::MissingHeights),
            unreachable.map(|last| BackupDefect::UnreachableHeight(last.height)),
            self.list_unproved(proved_height)?.into_iter().map(BackupDefect::MissingProofs),
            unusable.map(BackupDefect::UnusableHeight),
            last.filter(|last| last.epoch > latest_epoch)
                .map(|_| BackupDefect::MissingSeal(latest_epoch)),
            self.own_log.list_defects(&self.history, epochs)?,
            self.damaged_files.iter().cloned().map(BackupDefect::DamagedFile),
            file_defects,
        );
        Ok(defects.unique().collect())
    }

    fn list_unproved(&self, proved_height: Height) -> Result<Vec<Range<u64>>> {
        let root = &self.history.root;
        let aggregate_height = read_aggregate_height(root)?.filter(|&height| height <= self.height);
        let unaggregated = aggregate_height.unwrap_or_default().next().0..self.height.next().0;
        let proofs = HeightLog::open_read_only(root.get_child(PROOFS_NAME))?.get_stored();
        let (batches, snapshots) = (self.history.log.get_stored(), self.snapshots.list()?);
        let is_provable = |heights: &Range<u64>| {
            let base = snapshots.iter().rfind(|base| base.0 < heights.start);
            let replayed = base.map_or(1, |base| base.next().0)..heights.end;
            heights.start > proved_height.0 && batches.gaps(&replayed).next().is_none()
        };
        Ok(proofs.gaps(&unaggregated).filter(|heights| !is_provable(heights)).collect())
    }

    /// The path of the snapshot from which a validator would start, unless it has the certified root.
    fn find_uncertified_snapshot(&self, ledger: LedgerId) -> Result<Option<PathBuf>> {
        let Some(Snapshot { height, accounts, quotas, .. }) = self.snapshot.clone() else {
            return Ok(None);
        };
        let state = State::new(accounts, quotas).ok();
        let is_certified = if height == Height(0) {
            state.is_some_and(|state| state.root() == ledger.genesis_state_root)
        } else if let Some(certificate) = self.history.find_certificate(height)? {
            state.is_some_and(|state| state.root() == certificate.statement.state_root)
        } else {
            // Recovery has read the next batch, whose root depends on the whole snapshot.
            let next = self.history.read_batch(height.next())?;
            state.map(LazyState::new).is_some_and(|mut state| {
                state.apply_batch(&next.batch.collect_input(), &next.outcomes).is_ok()
                    && state.into_state().root() == next.header().state_root
            })
        };
        Ok((!is_certified).then(|| self.snapshots.0.path.join(snapshot::format_name(height))))
    }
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
