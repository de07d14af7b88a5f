//! Background work on the index: indexing batches, flushing them to runs, and merging runs.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use silverbrook_types::Height;

use super::entry::Entry;
use super::run::{PAGE_BYTES, RunWriter};
use super::{Index, Part, Source};
use crate::Result;
use crate::error::IoContext;
use crate::frame::FrameReader;
use crate::history::History;

const MIN_MERGE_INPUTS: usize = 8;
const MAX_MERGE_INPUTS: usize = 32;
/// A merge grows an entry's run by at least this factor, which bounds how often it is rewritten.
const MIN_MERGE_GROWTH: u64 = 6;
/// Bounds the time and the temporary space of one merge.
const MAX_RUN_BYTES: u64 = 4 << 30;
/// What one step takes from one input, so that a flush does not copy the whole buffer twice.
const MAX_STEP_ENTRIES: usize = 512;

struct MergeInput<'a> {
    part: &'a Arc<Part>,
    reader: Option<FrameReader>,
    /// The pages that are not loaded yet.
    pages: Range<u64>,
    entries: Cow<'a, [Entry]>,
    taken_count: usize,
}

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

    /// If the buffer is at `fill_factor` times its limit, writes a run for each range of consecutive
    /// heights in it.
    pub fn flush_buffer(&self, fill_factor: usize, is_stopping: &AtomicBool) -> Result<()> {
        if !self.is_buffer_full(&self.table.read(), fill_factor) {
            return Ok(());
        }
        let buffered = self.select_parts(|part| matches!(part.source, Source::Buffer(_)));
        buffered.chunk_by(are_adjacent).try_for_each(|parts| self.merge_parts(parts, is_stopping))
    }

    /// Does the cheapest merge of adjacent runs that is worthwhile. Returns whether there was one.
    pub fn merge_runs(&self, is_stopping: &AtomicBool) -> Result<bool> {
        let runs = self.select_parts(|part| matches!(part.source, Source::Run(_)));
        self.directory.recreate()?;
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

    /// Drops each part that has a height above `height`.
    pub fn remove_above(&self, height: Height) {
        for part in self.select_parts(|part| part.heights.end > height.next().0) {
            self.table.write().remove(&part);
        }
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
        let heights = first_height..parts[parts.len() - 1].heights.end;
        let mut writer = RunWriter::create(&self.directory, heights, first_timestamp_ms)?;
        let mut inputs = parts.iter().map(MergeInput::new).collect_vec();
        let mut block = Vec::new();
        // Each step sorts all entries up to the lowest end of an input's step. A stable sort merges
        // presorted slices without branches, which is faster than a heap of single entries.
        loop {
            if is_stopping.load(Ordering::Relaxed) {
                return Ok(());
            }
            for input in &mut inputs {
                input.load_page().map_err(|error| self.handle_read_error(input.part, error))?;
            }
            let ends = inputs.iter().filter_map(MergeInput::get_step_end);
            let end = ends.min();
            block.clear();
            inputs.iter_mut().for_each(|input| block.extend_from_slice(input.take_entries(end)));
            block.retain(|entry| entry.height >= first_height);
            // The inputs are in the order of their heights.
            block.sort_by_key(|entry| entry.key);
            writer.append(&block)?;
            if end.is_none() {
                break;
            }
        }
        let run = writer.finish(self.extension)?;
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

impl<'a> MergeInput<'a> {
    fn new(part: &'a Arc<Part>) -> Self {
        let (entries, pages) = match &part.source {
            Source::Buffer(entries) => (&entries[..], 0..0),
            Source::Run(run) => (&[][..], 0..run.trailer.page_count),
        };
        Self { part, reader: None, pages, entries: entries.into(), taken_count: 0 }
    }

    /// Loads the next page once all loaded entries are taken.
    fn load_page(&mut self) -> Result<()> {
        if let Source::Run(run) = &self.part.source
            && self.taken_count == self.entries.len()
            && let Some(index) = self.pages.next()
        {
            let reader = self.reader.take().map_or_else(|| run.open_reader(), Ok)?;
            let page = run.read_page(&reader, index, (u64::MAX, u64::MAX))?;
            (self.reader, self.entries, self.taken_count) = (Some(reader), page.entries.into(), 0);
        }
        Ok(())
    }

    /// The position up to which the next step may take entries, or `None` if it may take all.
    fn get_step_end(&self) -> Option<(u64, u64)> {
        let last_loaded = self.entries.last().filter(|_| !self.pages.is_empty());
        let last = self.entries.get(self.taken_count + MAX_STEP_ENTRIES).or(last_loaded);
        last.map(Entry::get_position)
    }

    /// Takes the loaded entries up to and including `end`, or all of them.
    fn take_entries(&mut self, end: Option<(u64, u64)>) -> &[Entry] {
        let entries = &self.entries[self.taken_count..];
        let count =
            entries.partition_point(|entry| end.is_none_or(|end| entry.get_position() <= end));
        self.taken_count += count;
        &entries[..count]
    }
}

fn are_adjacent(left: &Arc<Part>, right: &Arc<Part>) -> bool {
    left.heights.end == right.heights.start
}

pub(super) fn count_bytes(part: &Part) -> u64 {
    match &part.source {
        Source::Run(run) => run.trailer.page_count.max(1) * PAGE_BYTES,
        Source::Buffer(_) => 0,
    }
}
