//! Adds the state of one directory to another. It copies only what is intact, and replaces no
//! intact file but an older aggregate.

use std::fs::File;
use std::io;

use itertools::Itertools;
use silverbrook_types::Height;

use crate::blobs::{AGGREGATE_NAME, EVIDENCE_NAME, list_evidence_files, read_aggregate_height};
use crate::disk::{Directory, format_range_name, mutate};
use crate::epochs::{EPOCHS_NAME, read_seals};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{is_value_intact, write_value};
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History};
use crate::snapshot::{self, SNAPSHOTS_NAME, Snapshots};
use crate::storage::{MARKER_NAME, PROOFS_NAME};
use crate::{Result, segment};

/// Returns the history of `target` and the number of bytes copied. The history comes last, so that
/// it reaches at least as far as the snapshots and the aggregate.
pub(super) fn merge_state(source: &Directory, target: &Directory) -> Result<(History, u64)> {
    for name in [".", SNAPSHOTS_NAME, EVIDENCE_NAME] {
        target.get_child(name).prepare()?;
    }
    if !is_value_intact(target, MARKER_NAME)? {
        write_value(target, MARKER_NAME, &())?;
    }
    let mut copied_bytes = 0;
    if read_aggregate_height(source)? > read_aggregate_height(target)? {
        copied_bytes += copy_file(source, target, AGGREGATE_NAME)?;
    }
    copied_bytes += merge_snapshots(source, target)?;
    copied_bytes += merge_evidence(source, target)?;
    copied_bytes += merge_proofs(source, target)?;
    let (history, history_bytes) = merge_history(source, target)?;
    if read_seals(source)?.len() > read_seals(target)?.len() {
        copied_bytes += copy_file(source, target, EPOCHS_NAME)?;
    }
    Ok((history, copied_bytes + history_bytes))
}

fn merge_snapshots(source: &Directory, target: &Directory) -> Result<u64> {
    let [source, target] = [source, target].map(|root| Snapshots(root.get_child(SNAPSHOTS_NAME)));
    let mut copied_bytes = 0;
    // Reading a damaged snapshot of `target` quarantines it, even if `source` has no replacement.
    for height in source.list()?.into_iter().chain(target.list()?).unique() {
        if target.read(height)?.is_none() && source.read_if_intact(height)?.is_some() {
            copied_bytes += copy_file(&source.0, &target.0, &snapshot::format_name(height))?;
        }
    }
    Ok(copied_bytes)
}

fn merge_evidence(source: &Directory, target: &Directory) -> Result<u64> {
    let [source, target] = [source, target].map(|root| root.get_child(EVIDENCE_NAME));
    let mut copied_bytes = 0;
    for name in list_evidence_files(&source)? {
        if !is_value_intact(&target, &name)? && is_value_intact(&source, &name)? {
            copied_bytes += copy_file(&source, &target, &name)?;
        }
    }
    Ok(copied_bytes)
}

/// The aggregate replaces the proofs that it covers, so those are kept only while `source` has them.
fn merge_proofs(source: &Directory, target: &Directory) -> Result<u64> {
    let source_log = HeightLog::open_read_only(source.get_child(PROOFS_NAME))?;
    // Unlike a batch, a proof can be computed again.
    let directory = target.get_child(PROOFS_NAME);
    for heights in HeightLog::open(directory.clone(), 0)?.find_damaged_segments()? {
        directory.remove(&format_range_name(&heights, segment::EXTENSION))?;
    }
    let target_log = HeightLog::open(directory, 0)?;
    let first_uncovered = read_aggregate_height(target)?.unwrap_or_default().next().0;
    let first_stored = source_log.get_stored().first().map_or(u64::MAX, |heights| heights.start);
    target_log.remove_below(first_uncovered.min(first_stored))?;
    target_log.merge_from(&source_log)
}

fn merge_history(source: &Directory, target: &Directory) -> Result<(History, u64)> {
    let source = History::new(source, HeightLog::open_read_only(source.get_child(HISTORY_NAME))?)?;
    let log = HeightLog::open(target.get_child(HISTORY_NAME), 0)?;
    let copied_bytes = log.merge_from(&source.log)?;
    source.reload_retention()?;
    // Pruning at the source hides no height that the target holds.
    let first_unpruned = source.find_first_unpruned();
    let first_stored = log.list_segments().first().map(|heights| Height(heights.start));
    let first_height = first_stored.map_or(first_unpruned, |height| height.min(first_unpruned));
    let merged = History::new(target, log)?;
    merged.mark_gaps_pruned(first_unpruned)?;
    merged.set_first_height(first_height)?;
    Ok((merged, copied_bytes))
}

/// Copies the file atomically, if it exists. Returns its length.
fn copy_file(source: &Directory, target: &Directory, name: &str) -> Result<u64> {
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
