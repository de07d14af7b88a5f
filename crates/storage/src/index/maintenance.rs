//! Background work on the index: indexing batches, flushing them to runs, and merging runs.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use itertools::{Either, Itertools};
use silverbrook_types::Height;

use super::run::{PAGE_BYTES, Run};
use super::{Index, Part, Source};
use crate::Result;
use crate::error::IoContext;
use crate::history::History;

const MIN_MERGE_INPUTS: usize = 4;
const MAX_MERGE_INPUTS: usize = 32;
/// A merge at least triples the run that holds an entry, which bounds how often it is rewritten.
const MIN_MERGE_GROWTH: u64 = 3;
/// Bounds the time and the temporary space of one merge.
const MAX_RUN_BYTES: u64 = 4 << 30;

impl Index {
    /// Indexes the newest stored height that has no part. Returns whether there was one.
    pub fn index_next_height(&self, history: &History) -> Result<bool> {
        let (stored, retained) = (history.log.get_stored(), history.get_retained());
        let indexed = self.table.read().indexed.clone();
        let unindexed = indexed.gaps(&retained).flat_map(|gap| {
            let end = gap.end;
            stored.overlapping(gap).map(move |heights| heights.end.min(end) - 1)
        });
        let Some(height) = unindexed.max() else { return Ok(false) };
        self.index_height(history, Height(height)).map(|()| true)
    }

    /// If the buffer is full, writes a run for each range of consecutive heights in it.
    pub fn flush_buffer(&self, is_stopping: &AtomicBool) -> Result<()> {
        if !self.is_buffer_full(&self.table.read(), 1) {
            return Ok(());
        }
        let buffered = self.select_parts(|part| matches!(part.source, Source::Buffer(_)));
        buffered.chunk_by(are_adjacent).try_for_each(|parts| self.merge_parts(parts, is_stopping))
    }

    /// Does the cheapest merge of adjacent runs that is worthwhile. Returns whether there was one.
    pub fn merge_runs(&self, is_stopping: &AtomicBool) -> Result<bool> {
        let runs = self.select_parts(|part| matches!(part.source, Source::Run(_)));
        let path = &self.directory.path;
        // A merge must not be what fills the disk.
        let max_bytes = MAX_RUN_BYTES.min(fs4::available_space(path).context("inspect", path)? / 4);
        let windows = runs.chunk_by(are_adjacent).flat_map(|adjacent| {
            (MIN_MERGE_INPUTS..=MAX_MERGE_INPUTS).flat_map(|length| adjacent.windows(length))
        });
        let candidates = windows.filter_map(|parts| {
            let sizes = || parts.iter().map(|part| count_bytes(part));
            let (total, largest) = (sizes().sum::<u64>(), sizes().max()?);
            (largest * MIN_MERGE_GROWTH <= total && total <= max_bytes).then_some((total, parts))
        });
        let Some((_, parts)) = candidates.min_by_key(|&(total, _)| total) else { return Ok(false) };
        self.merge_parts(parts, is_stopping).map(|()| true)
    }

    /// Drops the entries of pruned heights.
    pub fn remove_pruned(&self, history: &History, is_stopping: &AtomicBool) -> Result<()> {
        let first_height = history.get_first_height();
        for part in self.select_parts(|part| part.heights.start < first_height.0) {
            if part.heights.end <= first_height.0 {
                self.table.write().remove(&part);
            } else {
                let timestamp_ms = history.read_certificate(first_height)?.statement.timestamp_ms;
                self.replace_parts(&[part], first_height.0, timestamp_ms, is_stopping)?;
            }
        }
        Ok(())
    }

    fn select_parts(&self, predicate: impl Fn(&Part) -> bool) -> Vec<Arc<Part>> {
        self.table.read().parts.values().filter(|part| predicate(part)).cloned().collect()
    }

    fn merge_parts(&self, parts: &[Arc<Part>], is_stopping: &AtomicBool) -> Result<()> {
        self.replace_parts(parts, parts[0].heights.start, parts[0].first_timestamp_ms, is_stopping)
    }

    /// Replaces the adjacent `parts` with one run of their entries from `first_height` on.
    fn replace_parts(
        &self,
        parts: &[Arc<Part>],
        first_height: u64,
        first_timestamp_ms: u64,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        // An input that fails ends early and leaves its error here, so the heap holds plain entries.
        let failure = Cell::new(None);
        let mut inputs = Vec::new();
        for part in parts {
            inputs.push(match &part.source {
                Source::Buffer(entries) => Either::Left(entries.iter().copied()),
                Source::Run(run) => {
                    let cursor = run.scan().map_err(|error| self.handle_read_error(part, error))?;
                    let fail = |error| failure.set(Some(self.handle_read_error(part, error)));
                    Either::Right(cursor.map_while(move |entry| entry.map_err(fail).ok()))
                }
            });
        }
        let entries = inputs.into_iter().kmerge().filter(|entry| entry.height >= first_height);
        let entries = entries.map(Ok).chain(std::iter::from_fn(|| failure.take().map(Err)));
        let heights = first_height..parts[parts.len() - 1].heights.end;
        let run = Run::write(&self.directory, heights, first_timestamp_ms, entries, is_stopping)?;
        let Some(run) = run else { return Ok(()) };
        let mut table = self.table.write();
        if parts.iter().all(|part| table.contains(part)) {
            parts.iter().for_each(|part| table.remove(part));
            table.insert(run.into());
        } else {
            drop(table);
            run.mark_obsolete();
        }
        Ok(())
    }
}

fn are_adjacent(left: &Arc<Part>, right: &Arc<Part>) -> bool {
    left.heights.end == right.heights.start
}

fn count_bytes(part: &Part) -> u64 {
    match &part.source {
        Source::Run(run) => run.trailer.page_count.max(1) * PAGE_BYTES,
        Source::Buffer(_) => 0,
    }
}
