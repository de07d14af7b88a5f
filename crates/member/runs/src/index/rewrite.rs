//! Rewrites the index after an upgrade, or after a restart of the ledger has discarded heights. Reading
//! it from the ledger again instead would lose the pruned payments.

use std::time::Duration;

use itertools::Itertools;
use rusqlite::TransactionBehavior;
use silverbrook_client::EpochId;
use silverbrook_types::{Height, KeyDigest};

use super::integrity::{decode_value, encode_value};
use super::runs::StoredRun;
use super::sync::Update;
use super::{Index, Progress};
use crate::error::Result;
use crate::record::{SavedTransfer, compute_position};
use crate::{Ledger, LedgerTime, RunSummary, SavedCall};

/// SQLite's `user_version`, which format version 3 left at 0.
const FORMAT_VERSION: u32 = 4;
/// In the table `reported` once the index has the fingerprints of this build.
const FINGERPRINTS_MARKER: &[u8] = b"fingerprints 3";
/// Transfers are rewritten this many at a time.
const BATCH_SIZE: u32 = 1 << 18;

impl Index {
    /// Adds the fingerprints and checksums that an earlier build omitted.
    pub(super) fn migrate_format(&self) -> Result<()> {
        let read_version =
            || self.connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0));
        let is_current = || -> Result<bool> {
            Ok(read_version()? != 0 && self.is_reported(FINGERPRINTS_MARKER)?)
        };
        if is_current()? {
            return Ok(());
        }
        self.apply_update(|update| {
            if !is_current()? {
                // Format version 3 has no checksums. Later entries stay, because they show a lost row.
                if read_version()? == 0 {
                    let deletion = "DELETE FROM fingerprints; DELETE FROM fingerprint_sums";
                    self.connection.execute_batch(deletion)?;
                }
                update.rewrite_entries()?;
                self.list_stored_runs()?.iter().try_for_each(|run| self.write_run(run))?;
                self.mark_reported(FINGERPRINTS_MARKER)?;
            }
            Ok(self.connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
        })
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
                fork_height.into_iter().try_for_each(|height| self.delete_heights_above(height))?;
                self.execute_statement("REPLACE INTO epoch VALUES (0, ?)", [encode_value(&latest)])
            })?;
        }
    }

    fn delete_heights_above(&self, height: Height) -> Result<()> {
        for run in self.list_stored_runs()? {
            self.rewind_run(run, height)?;
        }
        let start = [compute_position(height.next(), 0)];
        self.execute_statement("DELETE FROM transfers WHERE position >= ?", start)?;
        self.execute_statement("DELETE FROM calls WHERE position >= ?", start)?;
        self.delete_fingerprints(start[0])?;
        let mut update = Update::new(self)?;
        let Progress { lane_height, feed_height, gap, feed_gap, covered_height } =
            &mut update.progress;
        for value in
            [lane_height, feed_height, &mut gap.height, &mut feed_gap.height, covered_height]
        {
            *value = height.min(*value);
        }
        update.write_changes()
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
            *summary = RunSummary {
                is_repeat: summary.is_repeat,
                ..RunSummary::new(summary.name.clone())
            };
            kept.iter().for_each(|saved| summary.add_transfer(saved, &saved.list_fingerprints()));
        }
        // Its last record may be discarded too, so the next checkpoint includes it.
        run.recorded =
            run.recorded.filter(|_| summary.row_count > 0).map(|_| LedgerTime::default());
        self.write_run(&run)
    }

    fn list_stored_runs(&self) -> Result<Vec<StoredRun>> {
        self.list_values("SELECT value FROM runs", [])
    }
}

impl Update<'_> {
    /// Stores each transfer and call again, and adds the fingerprints that it lacks.
    fn rewrite_entries(&mut self) -> Result<()> {
        let (index, mut last_position) = (self.index, Some(-1));
        while let Some(after) = last_position {
            let query = "SELECT value FROM transfers WHERE position > ? ORDER BY position LIMIT ?";
            let transfers: Vec<SavedTransfer> = index.list_values(query, (after, BATCH_SIZE))?;
            transfers.iter().try_for_each(|saved| self.insert_transfer(saved).map(drop))?;
            index.insert_fingerprints(std::mem::take(&mut self.fingerprints))?;
            last_position = transfers.last().map(|saved| saved.get_position().max(after + 1));
        }
        let mut statement = index.connection.prepare("SELECT value, key FROM calls")?;
        let calls =
            statement.query_map([], |row| Ok((KeyDigest(row.get(1)?), decode_value(row)?)))?;
        let calls: Vec<(_, SavedCall)> = calls.try_collect()?;
        calls.iter().try_for_each(|(key, saved)| self.insert_call(*key, saved))
    }
}

/// The last height, from `after` on, through which the member's payments cannot be read again.
async fn find_pruned_height(ledger: &impl Ledger, after: Height) -> Result<Height> {
    if ledger.read_lane(after, Duration::ZERO).await?.end.height <= after {
        return Ok(after);
    }
    Ok(ledger.read_feed(after, Some(1)).await?.gap.map_or(after, |gap| gap.height))
}
