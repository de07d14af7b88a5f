//! Finds damage before a reader needs the data, while peers still have a copy.

use std::ops::ControlFlow;

use silverbrook_types::Height;

use crate::height_log::HeightLog;
use crate::pruning::DAY_MS;
use crate::{Result, Storage};

impl Storage {
    /// Checks the checksums of every snapshot, batch and unaggregated proof. Damage then shows in
    /// [`Self::needs_snapshot`], [`Self::list_gaps`] and [`Self::list_missing_proofs`].
    ///
    /// `throttle` gets the byte count of each read, and may end the scan.
    pub fn scan_files(&self, mut throttle: impl FnMut(usize) -> ControlFlow<()>) -> Result<()> {
        let history = &self.store.history;
        let retained = history.get_retained();
        // With a random start, restarts that interrupt every scan leave no height unchecked.
        let start = rand::random_range(retained.start..=retained.end.max(retained.start));
        let snapshot_sizes = self.list_snapshots()?.into_iter().rev().map(|height| {
            Ok(self.read_snapshot(height)?.map_or(0, |found| size_of_val(&found.accounts[..])))
        });
        let read_entry =
            |log: &HeightLog, height| Ok(log.read(height)?.map_or(0, |bytes| bytes.len()));
        let proof_sizes = self.get_unaggregated().map(|at| read_entry(&self.store.proofs, at));
        let heights = (start..retained.end).chain(retained.start..start);
        let batch_sizes = heights.map(|height| -> Result<_> { read_entry(&history.log, height) });
        for byte_count in snapshot_sizes.chain(proof_sizes).chain(batch_sizes) {
            if throttle(byte_count?).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Whether a snapshot of `height` should be written now: the newest one was damaged, or a batch
    /// after it is pruned, missing or a day old. Pruning ends at a snapshot, also on a quiet ledger.
    pub fn needs_snapshot(&self, height: Height) -> Result<bool> {
        let history = &self.store.history;
        let newest = self.list_snapshots()?.into_iter().rfind(|&found| found <= height);
        let replayed = newest.unwrap_or_default().next().0..height.next().0;
        let first_height = history.get_first_height();
        let damaged = self.store.snapshots.list_damaged()?;
        let read_timestamp = |height| {
            history.read_certificate(height).map(|certificate| certificate.statement.timestamp_ms)
        };
        Ok(height >= first_height
            && (replayed.start < first_height.0
                || damaged.iter().any(|height| replayed.contains(&height.0))
                || history.log.get_stored().gaps(&replayed).next().is_some()
                || !replayed.is_empty()
                    && read_timestamp(Height(replayed.start))? + DAY_MS <= read_timestamp(height)?))
    }
}
