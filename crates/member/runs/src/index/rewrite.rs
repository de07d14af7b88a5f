//! Rewrites the index after an upgrade, or after a restart of the ledger has discarded heights. Reading
//! it from the ledger again instead would lose the pruned payments.

use std::collections::HashSet;
use std::time::Duration;

use itertools::Itertools;
use rusqlite::TransactionBehavior;
use silverbrook_api::normalize_reference;
use silverbrook_client::EpochId;
use silverbrook_types::{Height, KeyDigest, Lane};

use super::integrity::{decode_value, encode_value};
use super::runs::StoredRun;
use super::sync::Update;
use super::{Index, Progress};
use crate::error::Result;
use crate::name::RunId;
use crate::plan::{SavedGroup, compute_group_contents};
use crate::record::{SavedTransfer, compute_position};
use crate::{Ledger, LedgerTime, RunError, RunSummary, SavedCall};

/// SQLite's `user_version`, which format version 3 left at 0.
const FORMAT_VERSION: u32 = 6;
/// Transfers are rewritten this many at a time.
const BATCH_SIZE: u32 = 1 << 18;

/// The first five fields of [`Progress`].
type Version4Progress = (Height, Height, LedgerTime, LedgerTime, Height);

impl Index {
    /// Builds the fingerprints of this format from the stored payments. Earlier releases cannot read the result.
    pub(super) fn migrate_format(&self) -> Result<()> {
        let read_format =
            || match self.connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
                version if version > FORMAT_VERSION => Err(RunError::LaterIndex(version)),
                version => Ok(version),
            };
        if read_format()? == FORMAT_VERSION {
            return Ok(());
        }
        self.run_transaction(TransactionBehavior::Immediate, || {
            match read_format()? {
                FORMAT_VERSION => return Ok(()),
                5 => self.migrate_format_5()?,
                _ => self.migrate_format_4()?,
            }
            Ok(self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
        })
    }

    /// Keeps the fingerprints, so a lost payment is still noticed.
    fn migrate_format_5(&self) -> Result<()> {
        let (start, program_height, gap_start, migrated_height): (Version4Progress, _, _, _) =
            self.read_value("SELECT value FROM progress", [])?.unwrap_or_default();
        let progress = Progress {
            program_height,
            gap_start,
            migrated_height,
            reread_height: start.1,
            lacks_debits: true,
            keyless_height: program_height,
            ..convert_progress(start)
        };
        let mut update = Update::new(self, progress);
        update.rewrite_transfers(|saved, ends_request| {
            let text = saved.get_reference().to_string();
            ends_request && saved.mark_last_row() || normalize_reference(&text) != text
        })?;
        update.write_changes()
    }

    /// Also for format 3, and for an empty file.
    fn migrate_format_4(&self) -> Result<()> {
        let lost_payments = "SELECT 1 FROM fingerprints
                WHERE position NOT IN (SELECT position FROM transfers)
                AND position NOT IN (SELECT position FROM calls)";
        if self.has_row(lost_payments, [])? {
            return Err(RunError::DamagedIndex("it has lost a payment"));
        }
        self.connection.execute_batch(
            "DELETE FROM fingerprints; DELETE FROM fingerprint_sums;
                 DROP INDEX IF EXISTS runs_by_recorded_height",
        )?;
        let stored: Version4Progress =
            self.read_value("SELECT value FROM progress", [])?.unwrap_or_default();
        let progress = Progress {
            program_height: stored.1,
            migrated_height: stored.1,
            ..convert_progress(stored)
        };
        let mut update = Update::new(self, progress);
        update.rewrite_entries()?;
        update.write_changes()?;
        let runs: Vec<(RunSummary, bool, Option<LedgerTime>)> =
            self.list_values("SELECT value FROM runs", [])?;
        for (summary, is_pruned, _) in runs {
            self.write_run(&StoredRun { summary, is_pruned, file_digest: None })?;
        }
        Ok(())
    }

    /// Deletes the heights that are not on the history of the latest epoch, and returns that epoch.
    pub(super) async fn follow_epoch(&self, ledger: &impl Ledger) -> Result<EpochId> {
        let read_epoch = || self.read_value::<EpochId>("SELECT value FROM epoch", []);
        loop {
            let (stored, latest) = (read_epoch()?, ledger.get_epoch());
            if stored == Some(latest) {
                return Ok(latest);
            }
            let mut fork_height = ledger.find_fork_height(stored).await?;
            if let (None, Some(height)) = (stored, &mut fork_height) {
                // Format version 3 stored no epoch, so its payments may well follow the restart.
                *height = find_pruned_height(ledger, *height).await?;
            }
            self.run_transaction(TransactionBehavior::Immediate, || {
                if (read_epoch()?, ledger.get_epoch()) != (stored, latest) {
                    return Ok(());
                }
                if let Some(height) = fork_height {
                    self.keep_rejections_above(height)?;
                    self.delete_heights_above(height)?;
                    self.lower_attempts(height)?;
                }
                self.execute_statement("REPLACE INTO epoch VALUES (0, ?)", [encode_value(&latest)])
            })?;
        }
    }

    /// Deletes the heights from the first gap on, if the validators have all of them again. A gap may date from
    /// an outage of the member's own validator, which alone keeps them for good.
    pub(super) async fn retry_gap(&self, ledger: &impl Ledger) -> Result<()> {
        let (gap, start) = (self.find_gap()?, self.read_progress()?.gap_start);
        if gap.is_none()
            || ledger.read_feed(start, Some(1)).await?.gap.is_some()
            || ledger.read_lane(Lane::Rows, start, Duration::ZERO).await?.gap.is_some()
            || ledger.read_lane(Lane::Keys, start, Duration::ZERO).await?.gap.is_some()
        {
            return Ok(());
        }
        self.run_transaction(TransactionBehavior::Immediate, || {
            if self.find_gap()? != gap {
                return Ok(());
            }
            for run in self.list_values::<StoredRun>("SELECT value FROM runs", [])? {
                self.write_run(&StoredRun { is_pruned: false, ..run })?;
            }
            self.delete_heights_above(start)?;
            let (gap, feed_gap) = Default::default();
            Update::new(self, Progress { gap, feed_gap, ..self.read_progress()? }).write_changes()
        })
    }

    /// Keeps the key and the contents of each payment that stayed rejected in a run with a row above `height`.
    /// The member may have paid it in another way, whose repeat this index has yet to see. Its rejection may be
    /// lower, because a rerun does not send what would be rejected again.
    fn keep_rejections_above(&self, height: Height) -> Result<()> {
        for run in self.list_values::<StoredRun>("SELECT value FROM runs", [])? {
            let id = run.summary.name.id;
            let rows = self.list_rows(id, Height(0))?;
            if rows.last().is_none_or(|row| row.time.height <= height) {
                continue;
            }
            let groups = rows.split_inclusive(|saved| !saved.transfer.linked);
            let (paid, rejected): (Vec<_>, Vec<_>) =
                groups.partition(|group| group[0].outcome.is_payment());
            let identify_group = |group: SavedGroup| (group[0].key, compute_group_contents(group));
            let paid: HashSet<_> = paid.into_iter().map(identify_group).collect();
            for payment in rejected.into_iter().map(identify_group).filter(|it| !paid.contains(it))
            {
                let statement = "INSERT OR IGNORE INTO discarded_rejections VALUES (?, ?)";
                self.execute_statement(statement, (id.0, encode_value(&payment)))?;
            }
        }
        Ok(())
    }

    /// See [`Self::keep_rejections_above`]. Without `run`, those of all runs.
    pub(crate) fn list_discarded_rejections(
        &self,
        run: Option<RunId>,
    ) -> Result<HashSet<(Option<KeyDigest>, KeyDigest)>> {
        let query = "SELECT value FROM discarded_rejections WHERE ?1 IS NULL OR run = ?1";
        Ok(self.list_values(query, [run.map(|id| id.0)])?.into_iter().collect())
    }

    /// Under rules version 1, an attempt from a discarded height can still execute above `height`.
    fn lower_attempts(&self, height: Height) -> Result<()> {
        for time in self.list_values::<LedgerTime>("SELECT value FROM attempts", [])? {
            let lowered = LedgerTime { height: time.height.min(height), ..time };
            let values = (encode_value(&lowered), encode_value(&time));
            self.execute_statement("UPDATE attempts SET value = ? WHERE value = ?", values)?;
        }
        Ok(())
    }

    /// Makes the keyed calls be read again, if the validators have those whose keys are unknown.
    pub(super) async fn retry_name_gap(&self, ledger: &impl Ledger) -> Result<()> {
        if self.read_progress()?.name_gap.height == Height(0)
            || ledger.read_lane(Lane::Keys, Height(0), Duration::ZERO).await?.gap.is_some()
        {
            return Ok(());
        }
        self.apply_update(|Update { progress, .. }| {
            let feed_height = std::mem::take(&mut progress.feed_height);
            progress.reread_height = progress.reread_height.max(feed_height);
            progress.name_gap = LedgerTime::default();
            progress.deletion_count += 1;
            Ok(())
        })
    }

    /// Makes the payments of programs be read again, if format 3 or 4 has omitted some and the validators have all.
    pub(crate) async fn retry_migrated_heights(&self, ledger: &impl Ledger) -> Result<()> {
        if self.read_progress()?.migrated_height == Height(0)
            || ledger.read_feed(Height(0), Some(1)).await?.gap.is_some()
            || ledger.read_lane(Lane::Keys, Height(0), Duration::ZERO).await?.gap.is_some()
        {
            return Ok(());
        }
        self.apply_update(|Update { progress, .. }| {
            // Otherwise another command has done this.
            if progress.migrated_height > Height(0) {
                self.delete_segments_above(progress, Height(0))?;
                let migrated_height = std::mem::take(&mut progress.migrated_height);
                progress.reread_height = progress.reread_height.max(migrated_height);
                (progress.program_height, progress.keyless_height) = Default::default();
                progress.deletion_count += 1;
            }
            Ok(())
        })
    }

    fn delete_heights_above(&self, height: Height) -> Result<()> {
        for run in self.list_values("SELECT value FROM runs", [])? {
            self.rewind_run(run, height)?;
        }
        let start = [compute_position(height.next(), 0)];
        self.execute_statement("DELETE FROM transfers WHERE position >= ?", start)?;
        self.execute_statement("DELETE FROM calls WHERE position >= ?", start)?;
        self.execute_statement("DELETE FROM last_files WHERE height > ?", [height.0 as i64])?;
        self.delete_fingerprints(start[0])?;
        let mut progress = self.read_progress()?;
        self.delete_segments_above(&mut progress, height)?;
        progress.deletion_count += 1;
        for value in [
            &mut progress.lane_height,
            &mut progress.feed_height,
            &mut progress.gap.height,
            &mut progress.feed_gap.height,
            &mut progress.covered_height,
            &mut progress.program_height,
            &mut progress.migrated_height,
            &mut progress.keyless_height,
            &mut progress.reread_height,
            &mut progress.name_gap.height,
        ] {
            *value = height.min(*value);
        }
        Update::new(self, progress).write_changes()
    }

    /// Removes the rows above `height` from the summary of `run`.
    fn rewind_run(&self, mut run: StoredRun, height: Height) -> Result<()> {
        let rows = self.list_rows(run.summary.name.id, Height(0))?;
        let (kept, discarded) =
            rows.split_at(rows.partition_point(|row| row.time.height <= height));
        let summary = &mut run.summary;
        if run.is_pruned {
            for saved in discarded.iter().filter(|saved| saved.outcome.is_payment()) {
                summary.row_count = summary.row_count.saturating_sub(1);
                summary.amount = summary.amount.saturating_sub(saved.transfer.amount.0.into());
            }
        } else {
            let is_repeat = summary.is_repeat;
            *summary = RunSummary::new(summary.name.clone());
            summary.is_repeat = is_repeat;
            kept.iter().for_each(|saved| summary.add_transfer(saved));
        }
        self.write_run(&run)
    }
}

impl Update<'_> {
    /// Stores each transfer for which `convert` returns true again, with its fingerprints. `convert` also gets
    /// whether the transfer may be the last of its request.
    fn rewrite_transfers(
        &mut self,
        convert: impl Fn(&mut SavedTransfer, bool) -> bool,
    ) -> Result<()> {
        let (index, mut last_position) = (self.index, Some(-1));
        while let Some(after) = last_position {
            let query = "SELECT value FROM transfers WHERE position > ? ORDER BY position LIMIT ?";
            let mut transfers: Vec<SavedTransfer> =
                index.list_values(query, (after, BATCH_SIZE))?;
            for request in transfers.chunk_by_mut(|left, right| left.request_id == right.request_id)
            {
                let last_offset = request.len() - 1;
                for (offset, saved) in request.iter_mut().enumerate() {
                    if convert(saved, offset == last_offset) {
                        self.insert_transfer(saved)?;
                    }
                }
            }
            index.insert_fingerprints(std::mem::take(&mut self.fingerprints))?;
            last_position = transfers.last().map(|saved| saved.get_position().max(after + 1));
        }
        Ok(())
    }

    /// Stores each transfer and call again, with its fingerprints.
    fn rewrite_entries(&mut self) -> Result<()> {
        self.rewrite_transfers(|_, _| true)?;
        let mut statement = self.index.connection.prepare("SELECT value, key FROM calls")?;
        let calls =
            statement.query_map([], |row| Ok((KeyDigest(row.get(1)?), decode_value(row)?)))?;
        let calls: Vec<(_, SavedCall)> = calls.try_collect()?;
        calls.into_iter().try_for_each(|(key, saved)| self.insert_call(key, &(saved, None)))
    }
}

/// With a `feed_height` of 0, the checked calls that validators keep are read again.
fn convert_progress((lane_height, _, gap, feed_gap, covered_height): Version4Progress) -> Progress {
    Progress { lane_height, gap, feed_gap, covered_height, ..Progress::default() }
}

/// The last height, from `after` on, through which the member's payments cannot be read again.
async fn find_pruned_height(ledger: &impl Ledger, after: Height) -> Result<Height> {
    if ledger.read_lane(Lane::Rows, after, Duration::ZERO).await?.end.height <= after {
        return Ok(after);
    }
    Ok(ledger.read_feed(after, Some(1)).await?.gap.map_or(after, |gap| gap.height))
}
