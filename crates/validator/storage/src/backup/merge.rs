//! Adds the state of one directory to another. It copies only what is intact, and replaces no
//! intact file but an older aggregate.
//!
//! The target is usable after every step. Snapshots, proofs and seals come first, and have no effect
//! above its history. The aggregate follows once a start reaches its height, and deletions come last.

use std::fs::File;
use std::io;
use std::path::Path;

use itertools::Itertools;
use rangemap::RangeSet;
use silverbrook_types::{CertifiedSeal, EpochHistory, Height};

use super::list_held_heights;
use crate::Result;
use crate::blobs::{
    AGGREGATE_NAME, EVIDENCE_NAME, list_evidence_files, read_aggregate, read_aggregate_height,
};
use crate::disk::{Directory, mutate};
use crate::epochs::{ADDRESSES_NAME, EPOCHS_NAME, read_seals};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{is_value_intact, write_value};
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History, get_last_height};
use crate::outputs::{OUTPUTS_NAME, list_output_files};
use crate::own_log::{LOST_HEIGHTS_NAME, merge_own_log};
use crate::quotas::{QUOTAS_NAME, list_quota_files};
use crate::recovery::recover_history;
use crate::retention::write_pruned_heights;
use crate::snapshot::{self, SNAPSHOTS_NAME, Snapshots};
use crate::storage::{MARKER_NAME, PROOFS_NAME};

pub(super) struct MergeResult {
    pub source: History,
    pub target: History,
    pub copied_bytes: u64,
}

/// Copies up to the finalized height of the history that `open_history` returns for `source`.
/// `epochs` has the seals of `target`, and gets those of `source`. A segment of `target` for which
/// `is_checked` holds counts as intact.
pub(super) fn merge_state(
    source: &Directory,
    target: &Directory,
    epochs: &EpochHistory,
    open_history: fn(&Directory) -> Result<History>,
    is_checked: &dyn Fn(&Path) -> bool,
) -> Result<MergeResult> {
    for name in [".", SNAPSHOTS_NAME, EVIDENCE_NAME, QUOTAS_NAME, OUTPUTS_NAME] {
        target.get_child(name).prepare()?;
    }
    if !is_value_intact(target, MARKER_NAME)? {
        write_value(target, MARKER_NAME, &())?;
    }
    // A validator writes the quotas of a seal before a later snapshot.
    let mut copied_bytes = merge_snapshots(source, target)?
        + merge_files(source, target, EVIDENCE_NAME, list_evidence_files)?
        + merge_files(source, target, OUTPUTS_NAME, list_output_files)?
        + merge_files(source, target, QUOTAS_NAME, list_quota_files)?;
    if is_value_intact(source, ADDRESSES_NAME)? {
        copied_bytes += copy_file(source, target, ADDRESSES_NAME)?;
    } else if !is_value_intact(target, ADDRESSES_NAME)? {
        target.remove(ADDRESSES_NAME)?;
    }
    if is_value_intact(source, LOST_HEIGHTS_NAME)? {
        copied_bytes += copy_file(source, target, LOST_HEIGHTS_NAME)?;
    }
    let proofs = HeightLog::open(target.get_child(PROOFS_NAME), 0)?;
    let merged = History::new(target, HeightLog::open(target.get_child(HISTORY_NAME), 0)?)?;

    // A running validator writes a height's proof, then its batch, and then a snapshot or an
    // aggregate. Reading in the opposite order therefore gives a consistent state.
    let aggregate = read_aggregate(source)?;
    let history = open_history(source)?;
    let source_proofs = HeightLog::open_read_only(source.get_child(PROOFS_NAME))?;
    let end = history.get_finalized_height().next();
    let last_height = end.previous().max(get_last_height(&list_held_heights(&merged)?));

    copied_bytes += proofs.merge_from(&source_proofs, end.0, is_checked)?;
    history.load_epochs(epochs)?;
    copied_bytes += write_seals(target, epochs.list_all_seals(), last_height)?;
    copied_bytes += merged.log.merge_from(&history.log, end.0, is_checked)?;
    let pruned = merge_pruned_heights(&history, &merged, last_height)?;
    // After the pruned heights were read, because a prune writes their pages first.
    copied_bytes += merge_own_log(source, target, last_height, is_checked)?;
    write_pruned_heights(target, &pruned)?;
    let merged = History::new(target, merged.log)?;
    let start_height = find_start_height(&merged, epochs)?;
    let previous_height = read_aggregate_height(target)?;
    // An aggregate that no start reaches becomes usable with the missing batches, but replaces none.
    let max_height = match target.list()?.iter().any(|name| name == AGGREGATE_NAME) {
        true => start_height,
        false => last_height,
    };
    let is_useful = |&(height, _): &_| previous_height < Some(height) && height <= max_height;
    if let Some(aggregate) = aggregate.filter(is_useful) {
        copied_bytes += write_value(target, AGGREGATE_NAME, &aggregate)?.get_length();
    }
    remove_obsolete_proofs(target, start_height, &proofs, &source_proofs)?;
    remove_state_above(target, last_height)?;
    Ok(MergeResult { source: history, target: merged, copied_bytes })
}

/// The height from which a validator would start on `history`, or 0 if `epochs` lacks one of its seals.
fn find_start_height(history: &History, epochs: &EpochHistory) -> Result<Height> {
    let snapshots = Snapshots(history.root.get_child(SNAPSHOTS_NAME));
    let recovered = recover_history(history, snapshots.list()?, |at| snapshots.read_if_intact(at))?;
    let header = recovered.state.finalized.map(|last| last.statement);
    let header = header.filter(|header| header.epoch <= epochs.get_latest().epoch());
    Ok(header.map_or(Height(0), |header| header.height))
}

/// Removes what an interrupted update has copied ahead of its batches. After a restart of the ledger,
/// it would belong to another history.
pub(super) fn remove_state_above(root: &Directory, last_height: Height) -> Result<()> {
    let snapshots = Snapshots(root.get_child(SNAPSHOTS_NAME));
    for height in snapshots.list()?.into_iter().filter(|&height| height > last_height) {
        snapshots.0.remove(&snapshot::format_name(height))?;
    }
    let (proofs, end) = (HeightLog::open(root.get_child(PROOFS_NAME), 0)?, last_height.next().0);
    for heights in proofs.list_segments().iter().filter(|heights| heights.end > end) {
        proofs.shrink_segment(heights, end)?;
    }
    if read_aggregate_height(root)? > Some(last_height) {
        root.remove(AGGREGATE_NAME)?;
    }
    // A chain that cannot be read now must stay as it is.
    let seals = read_seals(root)?;
    if seals.last().is_some_and(|link| link.header().height > last_height) {
        write_seals(root, seals, last_height)?;
    }
    Ok(())
}

/// Stores those of `seals` that are at most at `last_height`. Returns the number of bytes written.
fn write_seals(
    root: &Directory,
    mut seals: Vec<CertifiedSeal>,
    last_height: Height,
) -> Result<u64> {
    seals.retain(|link| link.header().height <= last_height);
    if seals.len() == read_seals(root)?.len() {
        return Ok(0);
    }
    Ok(write_value(root, EPOCHS_NAME, &seals)?.get_length())
}

fn merge_snapshots(source: &Directory, target: &Directory) -> Result<u64> {
    let [source, target] = [source, target].map(|root| Snapshots(root.get_child(SNAPSHOTS_NAME)));
    let mut copied_bytes = 0;
    target.restore_quarantined()?;
    // Reading a damaged snapshot of `target` quarantines it, even if `source` has no replacement.
    for height in source.list()?.into_iter().chain(target.list()?).unique() {
        if target.read(height)?.is_none() && source.read_if_intact(height)?.is_some() {
            copied_bytes += copy_file(&source.0, &target.0, &snapshot::format_name(height))?;
        }
    }
    Ok(copied_bytes)
}

/// Merges a subdirectory whose files never change.
fn merge_files(
    source: &Directory,
    target: &Directory,
    directory_name: &str,
    list_files: fn(&Directory) -> Result<Vec<String>>,
) -> Result<u64> {
    let [source, target] = [source, target].map(|root| root.get_child(directory_name));
    let mut copied_bytes = 0;
    for name in list_files(&source)? {
        if !is_value_intact(&target, &name)? && is_value_intact(&source, &name)? {
            copied_bytes += copy_file(&source, &target, &name)?;
        }
    }
    Ok(copied_bytes)
}

/// The aggregate replaces the proofs that it covers, so those are kept only while `source` has them.
fn remove_obsolete_proofs(
    root: &Directory,
    start_height: Height,
    proofs: &HeightLog,
    source: &HeightLog,
) -> Result<()> {
    let aggregate_height = read_aggregate_height(root)?.filter(|&height| height <= start_height);
    let first_uncovered = aggregate_height.unwrap_or_default().next().0;
    let first_stored = source.get_stored().first().map_or(u64::MAX, |heights| heights.start);
    proofs.remove_below(first_uncovered.min(first_stored))?;
    // The merge has repaired each segment whose entries all have an intact copy.
    let stored = proofs.get_stored();
    let mut damaged = proofs.list_segments();
    damaged.retain(|heights| stored.gaps(heights).next().is_some());
    damaged.iter().try_for_each(|heights| proofs.shrink_segment(heights, u64::MAX))
}

/// A height that a backup has ever held does not count as pruned.
fn merge_pruned_heights(
    source: &History,
    target: &History,
    last_height: Height,
) -> Result<RangeSet<u64>> {
    source.reload_retention()?;
    let mut pruned = &source.list_pruned() | &target.list_pruned();
    let held = &super::read_recorded_heights(&source.root)? | &list_held_heights(target)?;
    held.into_iter().for_each(|heights| pruned.remove(heights));
    pruned.remove(last_height.next().0..u64::MAX);
    Ok(pruned)
}

/// Copies the file atomically, if it exists. Returns its length.
pub(super) fn copy_file(source: &Directory, target: &Directory, name: &str) -> Result<u64> {
    let (source_path, target_path) = (source.path.join(name), target.path.join(name));
    let input = tolerate_loss(File::open(&source_path).context("open", &source_path))?;
    let Some(mut input) = input else { return Ok(0) };
    let mut output = target.create_temporary()?;
    let length = mutate("write", &target_path, || {
        let length = io::copy(&mut input, output.as_file_mut())?;
        output.as_file().sync_data()?;
        output.persist(&target_path)?;
        Ok(length)
    })?;
    target.sync().map(|()| length)
}
