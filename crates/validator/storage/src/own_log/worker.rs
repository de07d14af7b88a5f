//! The own log of a running validator, and the background step that keeps it and its index complete.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use silverbrook_types::{Height, LaneTable, MemberIndex};

use super::filling::find_replay_start;
use super::payments::PAYMENT_RUN_EXTENSION;
use super::segment::MAX_SEGMENT_HEIGHTS;
use super::writer::LogWriter;
use super::{Links, OWN_INDEX_NAME, OwnLog, write_member};
use crate::history::History;
use crate::index::Index;
use crate::storage::Store;
use crate::{Result, Storage, StorageError};

/// The index is extended after this many batches, even if more are waiting.
const MAX_STEP_BATCHES: u64 = 256;

pub(crate) struct LiveLog {
    pub(super) log: OwnLog,
    /// From the look-up keys of the member's payments to their heights.
    pub(super) index: Index,
    /// Those of the page that is still open, so that a read need not decode their batches.
    open_links: Mutex<Arc<Links>>,
    /// The lane tables at both ends of that page, so that a read need not replay them from a checkpoint.
    open_tables: Mutex<Vec<(Height, Arc<LaneTable>)>>,
    state: Mutex<WorkerState>,
}

#[derive(Default)]
struct WorkerState {
    writer: Option<LogWriter>,
    /// Stored heights without a page, which follow no stored checkpoint.
    unfillable: HashSet<Range<u64>>,
}

impl Storage {
    /// Keeps the history of `member` from now on, and serves its reads from that log. Call it after
    /// [`Self::record_owners`]. A second call has no effect.
    pub fn start_own_log(&self, member: MemberIndex) -> Result<()> {
        let store = &*self.store;
        if store.own_log.get().is_some() {
            return Ok(());
        }
        write_member(&store.root, member)?;
        let (log, index) = (OwnLog::new(&store.root, member), store.root.get_child(OWN_INDEX_NAME));
        log.directory.prepare()?;
        index.prepare()?;
        log.reload_segments(&store.history)?;
        let index = Index::open_with_extension(
            index,
            store.options.index_buffer_entries,
            PAYMENT_RUN_EXTENSION,
        )?;
        _ = store.own_log.set(LiveLog {
            log,
            index,
            open_links: Mutex::default(),
            open_tables: Mutex::default(),
            state: Mutex::default(),
        });
        Ok(())
    }

    /// Checks the checksums of the own log, and makes each damaged page a gap. `throttle` gets the
    /// byte count of each page, and may end the scan.
    pub fn scan_own_log(&self, mut throttle: impl FnMut(usize) -> ControlFlow<()>) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return Ok(()) };
        write_member(&self.store.root, live.log.member)?;
        // With a random start, restarts that interrupt every scan leave no page unchecked.
        let start = rand::random_range(0..=self.get_finalized_height().0);
        [start..u64::MAX, 0..start].into_iter().try_for_each(|heights| {
            live.log.verify_segments(heights, |byte_count| match throttle(byte_count) {
                ControlFlow::Continue(()) => Ok(()),
                ControlFlow::Break(()) => Err(StorageError::Interrupted),
            })
        })
    }

    /// Calls `move_files`, which removes the segments and index runs above `height`, while no step writes any.
    pub(crate) fn truncate_own_log(
        &self,
        height: Height,
        move_files: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return move_files() };
        let mut state = live.state.lock();
        if let Some(mut writer) = std::mem::take(&mut *state).writer {
            writer.seal_segment(&live.log)?;
        }
        let result = move_files();
        live.index.remove_above(height);
        live.log.list_segments(None).and(result)
    }

    /// Some of the newest links of `member`, if that is the own one.
    pub(crate) fn get_open_links(&self, member: MemberIndex) -> Arc<Links> {
        let live = self.store.own_log.get().filter(|live| live.log.member == member);
        live.map(|live| live.open_links.lock().clone()).unwrap_or_default()
    }

    pub(crate) fn list_open_tables(&self) -> Vec<(Height, Arc<LaneTable>)> {
        self.store.own_log.get().map(|live| live.open_tables.lock().clone()).unwrap_or_default()
    }

    /// The own log, if it is that of `member`.
    pub(super) fn get_own_log(&self, member: MemberIndex) -> Result<Option<&LiveLog>> {
        let live = self.store.own_log.get().filter(|live| live.log.member == member);
        live.map(|live| live.log.reload_segments(&self.store.history).map(|()| live)).transpose()
    }
}

/// Does one step of work, and returns whether there was any.
pub(crate) fn extend_own_log(store: &Store, is_stopping: &AtomicBool) -> Result<bool> {
    let Some(live) = store.own_log.get() else { return Ok(false) };
    let (history, mut state) = (&store.history, live.state.lock());
    live.log.reload_segments(history)?;
    let has_appended = live.append_newest(history, &mut state.writer).inspect_err(|_| {
        state.writer = None;
        live.log.table.write().active = None;
    });
    // A page that is already written needs its index, whether or not the next can be.
    let has_indexed = live.index_pages(is_stopping)?;
    Ok(has_appended? || has_indexed || live.fill_older_gap(history, &mut state, is_stopping)?)
}

impl LiveLog {
    /// Makes the pages of all appended heights durable.
    pub(crate) fn seal_active_segment(&self) -> Result<()> {
        self.state.lock().writer.take().map_or(Ok(()), |mut writer| writer.seal_segment(&self.log))
    }

    fn append_newest(&self, history: &History, writer: &mut Option<LogWriter>) -> Result<bool> {
        let Some(stored) = history.list_stored(history.get_retained()).pop() else {
            return Ok(false);
        };
        writer.take_if(|writer| writer.is_discarded(&self.log));
        let is_detached =
            |writer: &mut LogWriter| !(stored.start..=stored.end).contains(&writer.next_height);
        if let Some(mut detached) = writer.take_if(is_detached) {
            detached.seal_segment(&self.log)?;
        }
        let writer = match writer {
            Some(writer) => writer,
            None => {
                let first_height = self.log.list_covered().last().map_or(1, |heights| heights.end);
                let next_height = find_replay_start(history, &stored, first_height)?;
                let owners = history.owners.read().clone();
                writer.insert(LogWriter::new_active(first_height, next_height, owners))
            }
        };
        let heights = writer.next_height..stored.end.min(writer.next_height + MAX_STEP_BATCHES);
        for height in heights.clone() {
            writer.append_batch(&self.log, &history.read_batch(Height(height))?)?;
        }
        if !heights.is_empty() {
            *self.open_links.lock() = Arc::new(writer.copy_open_links());
            *self.open_tables.lock() = writer.list_open_tables();
        }
        Ok(!heights.is_empty())
    }

    /// Writes one segment for heights that a backfill, an import or damage has left without a page.
    fn fill_older_gap(
        &self,
        history: &History,
        state: &mut WorkerState,
        is_stopping: &AtomicBool,
    ) -> Result<bool> {
        // A backfill in progress would leave a small segment for each of its steps.
        if !history.list_gaps().is_empty() {
            return Ok(false);
        }
        let (covered, retained) = (self.log.list_covered(), history.get_retained());
        let end = covered.last().map_or(0, |heights| heights.start).min(retained.end);
        let stored = history.list_stored(retained.start..end);
        let gap = (stored.iter().flat_map(|heights| covered.gaps(heights)))
            .map(|gap| gap.start..gap.end.min(gap.start + MAX_SEGMENT_HEIGHTS))
            .find(|gap| !state.unfillable.contains(gap));
        let Some(gap) = gap else { return Ok(false) };
        let check_stop = |_| match is_stopping.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        let owners = history.owners.read().clone();
        match self.log.fill_from_history(history, gap.clone(), &owners, &check_stop) {
            Err(StorageError::Interrupted) => return Ok(false),
            result => result?,
        }
        if !self.log.list_covered().overlaps(&gap) {
            state.unfillable.insert(gap);
        }
        Ok(true)
    }
}

/// Spares the next start the rebuild of the active segment.
impl Drop for LiveLog {
    fn drop(&mut self) {
        if let Err(error) = self.seal_active_segment() {
            tracing::warn!(%error, "the newest pages of the own log are written at the next start");
        }
    }
}
