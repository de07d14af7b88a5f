//! The summaries of runs.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Height, KeyDigest};

use super::Index;
use super::integrity::encode_value;
use crate::error::Result;
use crate::matching::Class;
use crate::name::{RunId, compute_name_key, list_spellings};
use crate::record::{Checkpoint, SavedTransfer, Source, compute_position};
use crate::{Ledger, LedgerTime, RunName, RunSummary, SavedCall};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredRun {
    pub summary: RunSummary,
    /// Whether the index lacks some of the paid rows.
    pub is_pruned: bool,
    /// Of the file from which the run paid its first row. `None` if that was not recorded.
    pub file_digest: Option<KeyDigest>,
}

/// Every run that has paid a row through `height`, oldest first.
pub struct RunList {
    pub height: Height,
    pub runs: Vec<RunSummary>,
    /// The end of the pruned history whose runs are unknown.
    pub gap: Option<LedgerTime>,
}

impl Index {
    pub async fn list_runs(&self, ledger: &impl Ledger) -> Result<RunList> {
        let read_runs = || {
            let runs = self.list_values::<StoredRun>("SELECT value FROM runs", [])?;
            Ok((runs, self.find_uncovered_gap()?))
        };
        let (time, (runs, gap)) = self.read_latest(ledger, read_runs).await?;
        let runs = runs.into_iter().map(|run| run.summary);
        let mut runs = Vec::from_iter(runs.filter(|run| run.row_count > 0));
        runs.sort_by_key(|run| (run.first_timestamp_ms, run.name.id.0));
        Ok(RunList { height: time.height, runs, gap })
    }

    /// The last applied command or gateway's file that has `name` as its key.
    pub(crate) fn find_named_call(&self, name: &RunName) -> Result<Option<SavedCall>> {
        let keys = name.to_key().into_iter().flat_map(|key| list_spellings(&key));
        let calls = keys.map(|key| self.find_call(compute_name_key(key.compute_digest())));
        Ok(calls.filter_map(Result::transpose).next().transpose()?.map(|(saved, _)| saved))
    }

    /// The end of the calls with unknown keys, if `accepts` holds for a transfer of one of them.
    pub(crate) fn find_name_gap(
        &self,
        mut accepts: impl FnMut(&SavedTransfer) -> bool,
    ) -> Result<Option<LedgerTime>> {
        let (gap, mut is_found) = (self.read_progress()?.name_gap, false);
        let query = "SELECT value FROM transfers WHERE position < ? AND run IS NULL";
        self.visit_values(
            query,
            [compute_position(gap.height.next(), 0)],
            |saved: SavedTransfer| {
                is_found = saved.get_class() != Class::Keyless && accepts(&saved);
                Ok(if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            },
        )?;
        Ok(is_found.then_some(gap))
    }

    /// Whether release 1 may have begun the run `id`, and this host has not read its journal. The id is that of the
    /// run's first request, but the feed omits a request that paid nothing. So any payment for which `may_be_row`
    /// holds is a sign too.
    pub(crate) fn lacks_release_1_journal(
        &self,
        id: RunId,
        may_be_row: impl Fn(&SavedTransfer) -> bool,
    ) -> Result<bool> {
        let (mut last_request_id, mut is_lacking, mut has_journal) = (None, false, false);
        let query = "SELECT value FROM transfers ORDER BY position";
        self.visit_values(query, [], |saved: SavedTransfer| {
            let is_first_request = last_request_id.replace(saved.request_id)
                != Some(saved.request_id)
                && RunId::from_release_1_request(saved.request_id) == id;
            is_lacking |=
                saved.source == Source::Release1 && (is_first_request || may_be_row(&saved));
            has_journal = saved.is_from_release_1() && saved.get_run() == Some(id);
            let is_done = has_journal || is_first_request || !saved.is_from_release_1();
            Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(is_lacking && !has_journal)
    }

    /// The height from which on `run` has sent only the file with `digest`. `None` if its last file was another.
    pub(crate) fn find_file_start(&self, run: RunId, digest: KeyDigest) -> Result<Option<Height>> {
        let last: Option<(Option<KeyDigest>, Height)> =
            self.read_value("SELECT value FROM last_files WHERE run = ?", [run.0])?;
        Ok(last.filter(|last| last.0 == Some(digest)).map(|(_, height)| height))
    }

    /// `run` has sent the file with `digest` at `height`.
    pub(super) fn record_file(
        &self,
        run: RunId,
        digest: Option<KeyDigest>,
        height: Height,
    ) -> Result<()> {
        if digest.map(|digest| self.find_file_start(run, digest)).transpose()?.flatten().is_some() {
            return Ok(());
        }
        let columns = (run.0, height.0 as i64, encode_value(&(digest, height)));
        self.execute_statement("REPLACE INTO last_files VALUES (?, ?, ?)", columns)
    }

    /// The end of the pruned history whose runs are unknown, if there is any.
    pub(crate) fn find_uncovered_gap(&self) -> Result<Option<LedgerTime>> {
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
