//! The index from accounts, request keys, chains and references to heights.
//!
//! The index is a set of parts with disjoint heights. A part is the sorted entries of one batch in
//! memory, or a run on disk. Every part derives from the history alone, so a missing or damaged one
//! is rebuilt. A query indexes the newest batches itself, so it never misses a finalized height.

mod entry;
mod maintenance;
mod run;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use rangemap::RangeSet;
use silverbrook_types::Height;

pub(crate) use self::entry::{
    ACCOUNT_COUNT_KEY, compute_payment_key, compute_reference_key, compute_request_key,
    get_account_key, get_chain_key,
};
use self::entry::{Entry, compute_entries};
use self::run::{RUN_EXTENSION, Run};
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::history::History;
use crate::{Result, StorageError};

pub(crate) const INDEX_NAME: &str = "index";
/// The buffer is also flushed at this number of batches, which bounds the cost of a query.
const MAX_BUFFERED_BATCHES: usize = 256;
/// Queries may fill the buffer to this multiple of its limits. Beyond that they are refused.
const QUERY_BUFFER_FACTOR: usize = 4;

/// Indexing this much history takes tens of milliseconds.
const MAX_SMALL_BACKLOG_BYTES: u64 = 1 << 20;
/// A backlog of at most this many heights is small at any size. The worker's interval leaves that many.
const MAX_SMALL_BACKLOG_HEIGHTS: u64 = 16;

/// What a query does with a large range of stored heights that are not indexed, as after a state sync.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Backlog {
    /// It indexes them, which can take most of a second.
    Index,
    /// It fails with [`StorageError::Indexing`], and leaves them to the background worker.
    Refuse,
}

pub(crate) struct Index {
    directory: Directory,
    /// Of the runs' file names.
    extension: &'static str,
    buffer_entries: usize,
    /// Never held during I/O.
    table: RwLock<Table>,
}

/// The parts that cover consecutive heights, in increasing order, each with its share of them.
pub(crate) struct View<'a> {
    index: &'a Index,
    parts: Vec<(Range<u64>, Arc<Part>)>,
    /// Why the view does not reach back as far as was asked.
    pub shortfall: Option<StorageError>,
}

#[derive(Default)]
struct Table {
    /// By first height.
    parts: BTreeMap<u64, Arc<Part>>,
    indexed: RangeSet<u64>,
    buffered_batches: usize,
    buffered_entries: usize,
}

struct Part {
    heights: Range<u64>,
    first_timestamp_ms: u64,
    source: Source,
}

enum Source {
    Buffer(Box<[Entry]>),
    Run(Run),
}

impl Index {
    pub fn open(directory: Directory, buffer_entries: usize) -> Result<Self> {
        Self::open_with_extension(directory, buffer_entries, RUN_EXTENSION)
    }

    /// Deletes the runs whose names lack `extension`.
    pub fn open_with_extension(
        directory: Directory,
        buffer_entries: usize,
        extension: &'static str,
    ) -> Result<Self> {
        let mut runs = Vec::new();
        for name in directory.list()? {
            match tolerate_loss(Run::open(&directory, &name))? {
                Some(run) if name.contains(extension) => runs.push(run),
                _ => directory.remove(&name)?,
            }
        }
        runs.sort_by_key(|run| (run.trailer.heights.start, Reverse(run.trailer.heights.end)));
        let mut table = Table::default();
        for run in runs {
            if table.indexed.overlaps(&run.trailer.heights) {
                // An input of a merge that was interrupted before its clean-up.
                run.mark_obsolete();
            } else {
                table.insert(run.into());
            }
        }
        Ok(Self { directory, extension, buffer_entries, table: table.into() })
    }

    /// Collects parts backwards from `last_height` until `is_enough(first height, its timestamp)`
    /// holds for one, or up to height 1.
    pub fn collect_view(
        &self,
        history: &History,
        last_height: Height,
        is_enough: impl Fn(u64, u64) -> bool,
    ) -> View<'_> {
        self.collect_view_with(history, last_height, is_enough, Backlog::Index)
    }

    /// Like [`Self::collect_view`], with a choice of who indexes a large `backlog`.
    pub fn collect_view_with(
        &self,
        history: &History,
        last_height: Height,
        is_enough: impl Fn(u64, u64) -> bool,
        backlog: Backlog,
    ) -> View<'_> {
        let mut view = View { index: self, parts: Vec::new(), shortfall: None };
        let mut end = last_height.next().0;
        while end > 1 && view.shortfall.is_none() {
            let table = self.table.read();
            for (_, part) in table.parts.range(..end).rev() {
                if part.heights.end < end {
                    break;
                }
                view.parts.push((part.heights.start..end, part.clone()));
                let start = part.heights.start;
                end = if is_enough(start, part.first_timestamp_ms) { 1 } else { start };
                if end == 1 {
                    break;
                }
            }
            let is_overfull = self.is_buffer_full(&table, QUERY_BUFFER_FACTOR);
            let indexed_end = table.parts.range(..end).next_back().map_or(1, |it| it.1.heights.end);
            drop(table);
            let height = Height(end - 1);
            if end > 1 {
                let is_refused =
                    backlog == Backlog::Refuse && is_large_backlog(history, indexed_end..end);
                view.shortfall = match is_overfull || is_refused {
                    true => Some(StorageError::Indexing { height }),
                    false => self.index_height(history, height).err(),
                };
            }
        }
        view.parts.reverse();
        view
    }

    /// All parts, which need not be consecutive, and their heights.
    pub fn collect_all_parts(&self) -> (View<'_>, RangeSet<u64>) {
        let table = self.table.read();
        let parts = table.parts.values().map(|part| (part.heights.clone(), part.clone())).collect();
        (View { index: self, parts, shortfall: None }, table.indexed.clone())
    }

    /// Adds a part with a key and a height for each entry, to an index that is not that of the batches.
    pub fn insert_keys(&self, heights: Range<u64>, mut keys: Vec<(u64, u64)>) {
        keys.sort_unstable();
        keys.dedup();
        let entries = keys.into_iter().map(|(key, height)| Entry { key, height, change: 0 });
        let part =
            Part { heights, first_timestamp_ms: 0, source: Source::Buffer(entries.collect()) };
        self.table.write().insert(part);
    }

    fn index_height(&self, history: &History, height: Height) -> Result<()> {
        let finalized = history.read_batch(height)?;
        let part = Part {
            heights: height.0..height.next().0,
            first_timestamp_ms: finalized.header().timestamp_ms,
            source: Source::Buffer(compute_entries(&finalized, &history.owners.read())?),
        };
        let mut table = self.table.write();
        if !table.indexed.contains(&height.0) {
            table.insert(part);
        }
        Ok(())
    }

    fn is_buffer_full(&self, table: &Table, factor: usize) -> bool {
        table.buffered_entries >= factor * self.buffer_entries
            || table.buffered_batches >= factor * MAX_BUFFERED_BATCHES
    }

    /// Drops `part` if `error` shows that it is damaged, so that it is rebuilt.
    fn handle_read_error(&self, part: &Arc<Part>, error: StorageError) -> StorageError {
        if !error.is_data_loss() {
            return error;
        }
        tracing::warn!(%error, "rebuilding a damaged index file");
        self.table.write().remove(part);
        StorageError::Indexing { height: Height(part.heights.start) }
    }
}

impl View<'_> {
    /// Only the parts that have an entry for `key`.
    pub fn select_parts(&self, key: u64) -> Result<Self> {
        let mut parts = Vec::new();
        for (share, part) in &self.parts {
            if !self.search_part(part, key, share.clone(), 1)?.is_empty() {
                parts.push((share.clone(), part.clone()));
            }
        }
        Ok(Self { index: self.index, parts, shortfall: None })
    }

    /// The first `limit` of `heights` that have an entry for `key`.
    pub fn find_heights(&self, key: u64, heights: Range<u64>, limit: usize) -> Result<Vec<u64>> {
        let mut found = Vec::new();
        for (share, part) in self.intersect(heights) {
            if found.len() >= limit {
                break;
            }
            found.extend(self.search_part(part, key, share, limit - found.len())?);
        }
        Ok(found)
    }

    /// The last `limit` of `heights` that have an entry for `key`, in decreasing order.
    pub fn find_last_heights(
        &self,
        key: u64,
        heights: Range<u64>,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let mut found = Vec::new();
        for (share, part) in self.intersect(heights).rev() {
            if found.len() >= limit {
                break;
            }
            let all = self.search_part(part, key, share, usize::MAX)?;
            found.extend(all.into_iter().rev().take(limit - found.len()));
        }
        Ok(found)
    }

    fn search_part(
        &self,
        part: &Arc<Part>,
        key: u64,
        heights: Range<u64>,
        limit: usize,
    ) -> Result<Vec<u64>> {
        match &part.source {
            Source::Buffer(entries) => {
                let first =
                    entries.partition_point(|entry| entry.get_position() < (key, heights.start));
                let matching = entries[first..]
                    .iter()
                    .take_while(|entry| entry.get_position() < (key, heights.end));
                Ok(matching.map(|entry| entry.height).take(limit).collect())
            }
            Source::Run(run) => (run.find_heights(key, &heights, limit))
                .map_err(|error| self.index.handle_read_error(part, error)),
        }
    }

    /// The net change of the account `key` in `heights`.
    pub fn sum_changes(&self, key: u64, heights: Range<u64>) -> Result<i64> {
        self.intersect(heights).try_fold(0i64, |sum, (share, part)| {
            Ok(sum.wrapping_add(match &part.source {
                Source::Buffer(entries) => find_entry(entries, key).map_or(0, |entry| entry.change),
                Source::Run(run) => run
                    .sum_changes(key, &share)
                    .map_err(|error| self.index.handle_read_error(part, error))?,
            }))
        })
    }

    /// Calls `visit` with the key and change of each entry in `heights` with a key below `end_key`.
    pub fn visit_changes(
        &self,
        end_key: u64,
        heights: Range<u64>,
        mut visit: impl FnMut(u64, i64),
    ) -> Result<()> {
        for (share, part) in self.intersect(heights) {
            let mut visit_entries = |entries: &[Entry]| {
                let selected = entries
                    .iter()
                    .filter(|entry| entry.key < end_key && share.contains(&entry.height));
                selected.for_each(|entry| visit(entry.key, entry.change));
            };
            match &part.source {
                Source::Buffer(entries) => visit_entries(entries),
                Source::Run(run) => (run.visit_pages(end_key, visit_entries))
                    .map_err(|error| self.index.handle_read_error(part, error))?,
            }
        }
        Ok(())
    }

    /// The first height of the last part.
    pub fn get_last_start(&self) -> u64 {
        self.parts.last().map_or(0, |(share, _)| share.start)
    }

    /// The size of the last part's file, of which [`Self::visit_changes`] reads most for any height.
    pub fn count_last_bytes(&self) -> u64 {
        self.parts.last().map_or(0, |(_, part)| maintenance::count_bytes(part))
    }

    fn intersect(
        &self,
        heights: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = (Range<u64>, &Arc<Part>)> {
        self.parts.iter().filter_map(move |(share, part)| {
            let common = share.start.max(heights.start)..share.end.min(heights.end);
            (!common.is_empty()).then_some((common, part))
        })
    }
}

impl Table {
    fn insert(&mut self, part: Part) {
        if let Source::Buffer(entries) = &part.source {
            self.buffered_batches += 1;
            self.buffered_entries += entries.len();
        }
        self.indexed.insert(part.heights.clone());
        self.parts.insert(part.heights.start, Arc::new(part));
    }

    fn contains(&self, part: &Arc<Part>) -> bool {
        self.parts.get(&part.heights.start).is_some_and(|stored| Arc::ptr_eq(stored, part))
    }

    /// The caller holds a reference to `part`, so its file is not deleted under the lock.
    fn remove(&mut self, part: &Arc<Part>) {
        if !self.contains(part) {
            return;
        }
        self.parts.remove(&part.heights.start);
        self.indexed.remove(part.heights.clone());
        match &part.source {
            Source::Run(run) => run.mark_obsolete(),
            Source::Buffer(entries) => {
                self.buffered_batches -= 1;
                self.buffered_entries -= entries.len();
            }
        }
    }
}

impl From<Run> for Part {
    fn from(run: Run) -> Self {
        let (heights, first_timestamp_ms) =
            (run.trailer.heights.clone(), run.trailer.first_timestamp_ms);
        Self { heights, first_timestamp_ms, source: Source::Run(run) }
    }
}

/// Only the stored heights at the end of `unindexed` count, as far as a query could index them.
fn is_large_backlog(history: &History, unindexed: Range<u64>) -> bool {
    let max_count = (QUERY_BUFFER_FACTOR * MAX_BUFFERED_BATCHES) as u64;
    let start = unindexed.start.max(unindexed.end.saturating_sub(max_count));
    let stored = history.list_stored(start.max(history.get_first_height().0)..unindexed.end).pop();
    stored.is_some_and(|heights| {
        heights.end == unindexed.end
            && heights.end - heights.start > MAX_SMALL_BACKLOG_HEIGHTS
            && history.log.estimate_bytes(heights) > MAX_SMALL_BACKLOG_BYTES
    })
}

fn find_entry(entries: &[Entry], key: u64) -> Option<&Entry> {
    entries.binary_search_by_key(&key, |entry| entry.key).ok().map(|index| &entries[index])
}
