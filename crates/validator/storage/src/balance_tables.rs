//! Tables of all balances at intervals through the kept history. A read of past balances starts at the
//! next table above its height, so its cost does not depend on its age.
//!
//! Tables derive from the current balances and the batches. A lost one, and those of backfilled heights,
//! are written again. They have the format of a snapshot, without quotas and grants.

use std::ops::Range;

use silverbrook_types::{GrantTable, Height};

use crate::archive::report_progress;
use crate::error::IoContext;
use crate::snapshot::{Snapshots, format_name};
use crate::{Progress, Result, Snapshot, Storage};

pub(crate) const TABLES_NAME: &str = "balances";
/// The history between two tables has this many bytes for each account, so tables add 4% to it.
const HISTORY_BYTES_PER_ACCOUNT: u64 = 240;

impl Storage {
    /// Writes the tables that are due, and removes those of pruned heights. `get_current` returns the
    /// accounts at `height` or a later one, of which there are about `account_count`.
    pub fn maintain_balance_tables(
        &self,
        (height, account_count): (Height, u32),
        get_current: impl FnOnce() -> Option<Snapshot>,
        progress: Progress,
    ) -> Result<()> {
        let (tables, history) = (self.get_tables(), &self.store.history);
        let interval_bytes = (HISTORY_BYTES_PER_ACCOUNT * u64::from(account_count))
            .max(self.store.options.min_table_interval_bytes);
        let first_height = history.get_first_height();
        for pruned in tables.list()?.into_iter().filter(|&found| found < first_height) {
            tables.0.remove(&format_name(pruned))?;
        }
        tables.remove_damaged()?;
        // The consecutive stored heights above `after` that end at `last`.
        let select_span = |after: Height, last: Height| {
            let stored = history.list_stored(after.next().0..last.next().0).pop();
            stored.filter(|heights| heights.end == last.next().0).unwrap_or_default()
        };
        let mut heights = tables.list()?;
        heights.retain(|&found| found <= height);
        heights.insert(0, first_height.previous());
        let newest = heights[heights.len() - 1];
        if history.log.estimate_bytes(newest.next().0..height.next().0) >= interval_bytes
            && let Some(current) = get_current()
            && self.write_table(&current, interval_bytes)?
        {
            heights.push(current.height);
        }
        let is_too_long = |span| history.log.estimate_bytes(span) > interval_bytes * 3 / 2;
        for pair in heights.windows(2).rev() {
            let span = select_span(pair[0], pair[1]);
            if !is_too_long(span.clone()) {
                continue;
            }
            let Some(mut table) = tables.read(pair[1])? else { continue };
            let mut is_due = true;
            while is_due {
                let target =
                    self.find_span_start(span.start..table.height.next().0, interval_bytes);
                while table.height > target {
                    report_progress(progress, table.height)?;
                    self.undo_last_batches(&mut table, target)?;
                }
                is_due = self.write_table(&table, interval_bytes)?
                    && is_too_long(span.start..table.height.next().0);
            }
        }
        Ok(())
    }

    /// An unnamed file in the data directory, unless less than `min_free_bytes` are free there.
    pub fn create_spool_file(&self, min_free_bytes: u64) -> std::io::Result<std::fs::File> {
        match fs4::available_space(&self.store.root.path)? < min_free_bytes {
            true => Err(std::io::ErrorKind::StorageFull.into()),
            false => tempfile::tempfile_in(&self.store.root.path),
        }
    }

    /// The intact table with the lowest of `heights`.
    pub(crate) fn read_first_table(&self, heights: Range<Height>) -> Result<Option<Snapshot>> {
        let tables = self.get_tables();
        let mut candidates = tables.list()?.into_iter().filter(|found| heights.contains(found));
        candidates.find_map(|height| tables.read(height).transpose()).transpose()
    }

    /// The height before the shortest suffix of `heights` that has `min_bytes`.
    fn find_span_start(&self, heights: Range<u64>, min_bytes: u64) -> Height {
        let (mut low, mut high) = (heights.start, heights.end);
        while high - low > 1 {
            let middle = low.midpoint(high);
            let is_enough = self.store.history.log.estimate_bytes(middle..heights.end) >= min_bytes;
            (low, high) = if is_enough { (middle, high) } else { (low, middle) };
        }
        Height(low).previous()
    }

    /// Returns `false` if less than `min_free_bytes` are free: a table must not be what fills the disk.
    fn write_table(&self, table: &Snapshot, min_free_bytes: u64) -> Result<bool> {
        let (tables, path) = (self.get_tables(), &self.store.root.path);
        if fs4::available_space(path).context("inspect", path)? < min_free_bytes {
            return Ok(false);
        }
        tables.0.recreate()?;
        let accounts = table.accounts.iter().copied();
        tables.write(table.height, &[], accounts, &GrantTable::default()).map(|()| true)
    }

    fn get_tables(&self) -> Snapshots {
        Snapshots(self.store.root.get_child(TABLES_NAME))
    }
}
