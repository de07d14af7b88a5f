//! The summaries of runs.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::KeyDigest;

use super::Index;
use super::integrity::encode_value;
use crate::error::Result;
use crate::name::RunId;
use crate::record::Checkpoint;
use crate::{LedgerTime, RunName, RunSummary};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredRun {
    pub summary: RunSummary,
    /// Whether the index lacks some of the paid rows.
    pub is_pruned: bool,
    /// Of the file from which the run paid its first row. `None` if that was not recorded.
    pub file_digest: Option<KeyDigest>,
}

impl Index {
    /// Every run that has paid a row, oldest first.
    pub fn list_runs(&self) -> Result<Vec<RunSummary>> {
        let runs = self.list_values::<StoredRun>("SELECT value FROM runs", [])?.into_iter();
        let mut runs = Vec::from_iter(runs.map(|run| run.summary).filter(|run| run.row_count > 0));
        runs.sort_by_key(|run| (run.first_timestamp_ms, run.name.id.0));
        Ok(runs)
    }

    /// The end of the pruned history whose runs are unknown, if there is any.
    pub fn find_uncovered_gap(&self) -> Result<Option<LedgerTime>> {
        let progress = self.read_progress()?;
        Ok(Some(progress.gap).filter(|gap| gap.height > progress.covered_height))
    }

    /// An unknown run has paid nothing.
    pub(crate) fn read_run(&self, id: RunId) -> Result<StoredRun> {
        let stored = self.read_value("SELECT value FROM runs WHERE id = ?", [id.0])?;
        let summary = RunSummary::new(id.into());
        Ok(stored.unwrap_or(StoredRun { summary, is_pruned: false, file_digest: None }))
    }

    /// Gives `name` the id under which the ledger has its run, or else one that no other run has.
    pub(crate) fn resolve_name(&self, name: &RunName) -> Result<RunName> {
        let Some(second_id) = name.compute_second_id() else { return Ok(name.clone()) };
        let uses_second_id = self.has_row("SELECT 1 FROM runs WHERE id = ?", [second_id.0])?
            || self.read_run(name.id)?.summary.name != *name;
        Ok(RunName { id: if uses_second_id { second_id } else { name.id }, ..name.clone() })
    }

    pub(super) fn apply_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        for mut summary in checkpoint.runs {
            let run = self.read_run(summary.name.id)?;
            for saved in self.list_rows(summary.name.id, checkpoint.height)? {
                summary.add_transfer(&saved);
            }
            // A writer with a gap of its own may know fewer rows.
            if summary.row_count >= run.summary.row_count {
                let is_pruned = run.is_pruned || summary.row_count > run.summary.row_count;
                self.write_run(&StoredRun { summary, is_pruned, ..run })?;
            }
        }
        Ok(())
    }

    pub(super) fn write_run(&self, run: &StoredRun) -> Result<()> {
        let columns = (run.summary.name.id.0, encode_value(run));
        self.execute_statement("REPLACE INTO runs (id, value) VALUES (?, ?)", columns)
    }
}
