//! The summaries of runs, and the checkpoints that carry them past pruning.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::limits::{MAX_ANNOTATION_BYTES, MAX_REQUEST_CALLS};
use silverbrook_types::{Height, KeyDigest, encode};

use super::Index;
use super::integrity::encode_value;
use crate::error::Result;
use crate::name::RunId;
use crate::record::Checkpoint;
use crate::{LedgerTime, RunName, RunSummary};

/// A run is recorded again once its last record is this old.
const CHECKPOINT_INTERVAL_MS: u64 = 3_600_000;
/// Holds about 150 runs, in three quarters of a request's calls.
const MAX_CHECKPOINT_BYTES: usize = 24 << 10;
/// Fits in a request beside a keyed call and its row guards.
const MAX_KEYED_CHECKPOINT_BYTES: usize = 20 << 10;
/// These hold the rest of a header, with the longest name of a run.
const MAX_HEADER_OVERHEAD_CALLS: usize = 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredRun {
    pub summary: RunSummary,
    /// Whether the index lacks some of the paid rows.
    pub is_pruned: bool,
    /// The links above this height suffice for `summary`. `None` if the lane has no paid row.
    pub(super) recorded: Option<LedgerTime>,
}

impl Index {
    /// Every run that has paid a row, oldest first.
    pub fn list_runs(&self) -> Result<Vec<RunSummary>> {
        let mut runs = self.list_summaries("SELECT value FROM runs")?;
        runs.retain(|run| run.row_count > 0);
        runs.sort_by_key(|run| (run.first_timestamp_ms, run.name.id.0));
        Ok(runs)
    }

    /// The end of the pruned history whose runs are unknown, if there is any.
    pub fn find_uncovered_gap(&self) -> Result<Option<LedgerTime>> {
        let progress = self.read_progress()?;
        Ok(Some(progress.gap).filter(|gap| gap.height > progress.covered_height))
    }

    pub(crate) fn list_pruned_runs(&self) -> Result<Vec<RunSummary>> {
        self.list_summaries("SELECT value FROM runs WHERE is_pruned")
    }

    /// An unknown run has paid nothing.
    pub(crate) fn read_run(&self, id: RunId) -> Result<StoredRun> {
        let stored = self.read_value("SELECT value FROM runs WHERE id = ?", [id.0])?;
        let summary = RunSummary::new(id.into());
        Ok(stored.unwrap_or(StoredRun { summary, is_pruned: false, recorded: None }))
    }

    /// Gives `name` the id under which the ledger has its run, or else one that no other run has.
    pub(crate) fn resolve_name(&self, name: &RunName) -> Result<RunName> {
        let Some(second_id) = name.compute_second_id() else { return Ok(name.clone()) };
        let uses_second_id = self.has_row("SELECT 1 FROM runs WHERE id = ?", [second_id.0])?
            || self.read_run(name.id)?.summary.name != *name;
        Ok(RunName { id: if uses_second_id { second_id } else { name.id }, ..name.clone() })
    }

    /// Takes the runs whose records are the oldest, as far as they fit in a request beside
    /// `other_call_count` calls. The index holds the lane through `checked`.
    pub(crate) fn create_checkpoint(
        &self,
        checked: Height,
        now_ms: u64,
        other_call_count: usize,
    ) -> Result<Checkpoint> {
        let height = self.read_progress()?.lane_height.max(checked);
        let mut checkpoint = Checkpoint { height, covered_height: height, runs: Vec::new() };
        let call_count = MAX_REQUEST_CALLS - MAX_HEADER_OVERHEAD_CALLS - other_call_count;
        let max_byte_count = MAX_CHECKPOINT_BYTES.min(call_count * MAX_ANNOTATION_BYTES);
        let mut byte_count = 0;
        let query =
            "SELECT value FROM runs WHERE recorded_height NOT NULL ORDER BY recorded_height";
        self.visit_values(query, [], |run: StoredRun| {
            let recorded = run.recorded.unwrap_or_default();
            byte_count += encode(&run.summary).len();
            if recorded.timestamp_ms + CHECKPOINT_INTERVAL_MS > now_ms
                || byte_count > max_byte_count
            {
                checkpoint.covered_height = recorded.height;
                return Ok(ControlFlow::Break(()));
            }
            checkpoint.runs.push(run.summary);
            Ok(ControlFlow::Continue(()))
        })?;
        if self.find_uncovered_gap()?.is_some() {
            checkpoint.covered_height = Height(0);
        }
        Ok(checkpoint)
    }

    /// Takes all runs, or as many as fit, from one that changes with the hour. `None` without runs, or if a
    /// command of this host has paid in this hour.
    pub(crate) fn create_keyed_checkpoint(&self, now_ms: u64) -> Result<Option<Checkpoint>> {
        let interval_id = compute_interval_id(now_ms);
        if self.is_reported(&interval_id.0)? {
            return Ok(None);
        }
        let mut runs =
            self.list_summaries("SELECT value FROM runs WHERE recorded_height NOT NULL")?;
        let Some(start) = u128::from_le_bytes(interval_id.0).checked_rem(runs.len() as u128) else {
            return Ok(None);
        };
        runs.rotate_left(start as usize);
        let mut byte_count = 0;
        runs.retain(|run| {
            byte_count += encode(run).len();
            byte_count <= MAX_KEYED_CHECKPOINT_BYTES
        });
        let is_complete =
            byte_count <= MAX_KEYED_CHECKPOINT_BYTES && self.find_uncovered_gap()?.is_none();
        let height = self.read_progress()?.lane_height;
        Ok(Some(Checkpoint {
            height,
            covered_height: if is_complete { height } else { Height(0) },
            runs,
        }))
    }

    /// Records that a call of this host was saved at `timestamp_ms`, with a checkpoint if one was due.
    pub(crate) fn mark_checkpoint_saved(&self, timestamp_ms: u64) -> Result<()> {
        self.mark_reported(&compute_interval_id(timestamp_ms).0)
    }

    /// `timestamp_ms` is `None` for the checkpoint of a keyed call. Those of the lane `rows` must not rely on
    /// it, because not every writer of that lane reads it.
    pub(super) fn apply_checkpoint(
        &self,
        checkpoint: Checkpoint,
        timestamp_ms: Option<u64>,
    ) -> Result<()> {
        for mut summary in checkpoint.runs {
            let mut run = self.read_run(summary.name.id)?;
            for saved in self.list_rows(summary.name.id, checkpoint.height)? {
                summary.add_transfer(&saved, &saved.list_fingerprints());
            }
            // A writer with a gap of its own may know fewer rows.
            if summary.row_count >= run.summary.row_count {
                run.is_pruned |= summary.row_count > run.summary.row_count;
                let time = timestamp_ms
                    .map(|timestamp_ms| LedgerTime { height: checkpoint.height, timestamp_ms });
                run.recorded = Some(time.or(run.recorded).unwrap_or_default());
                self.write_run(&StoredRun { summary, ..run })?;
            }
        }
        Ok(())
    }

    pub(super) fn write_run(&self, run: &StoredRun) -> Result<()> {
        let recorded_height = run.recorded.map(|time| time.height.0 as i64);
        let columns = (run.summary.name.id.0, recorded_height, run.is_pruned, encode_value(run));
        self.execute_statement("REPLACE INTO runs VALUES (?, ?, ?, ?)", columns)
    }

    /// An index that knows of `run` only from a checkpoint.
    #[cfg(test)]
    pub(crate) fn from_pruned_run(run: RunSummary) -> Self {
        let index = Self::open(":memory:".as_ref(), Default::default()).unwrap();
        let result = index.apply_update(|update| {
            update.progress.gap.height = Height(1);
            index.write_run(&StoredRun { summary: run, is_pruned: true, recorded: None })
        });
        result.map(|()| index).unwrap()
    }

    fn list_summaries(&self, query: &str) -> Result<Vec<RunSummary>> {
        let runs = self.list_values::<StoredRun>(query, [])?;
        Ok(runs.into_iter().map(|run| run.summary).collect())
    }
}

/// The index has this id as reported once a call of this host has carried a checkpoint in that interval.
fn compute_interval_id(timestamp_ms: u64) -> KeyDigest {
    KeyDigest::compute("checkpoint interval", &(timestamp_ms / CHECKPOINT_INTERVAL_MS))
}
