//! Finds damage before a reader needs the data, while peers still have a copy.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use silverbrook_types::Height;

use crate::frame::{is_value_intact, write_value};
use crate::height_log::HeightLog;
use crate::pruning::DAY_MS;
use crate::storage::MARKER_NAME;
use crate::voting_log::VotingState;
use crate::{Result, Storage};

impl Storage {
    /// Checks the checksums of every snapshot, batch and unaggregated proof. Damage then shows in
    /// [`Self::needs_snapshot`], [`Self::list_gaps`] and [`Self::list_missing_proofs`]. A damaged
    /// aggregate or voting log is written again. An error is returned once all other files are checked.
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
        let mut result =
            self.repair_voting_log().and(self.repair_metadata()).and(self.recheck_damage());
        for size in itertools::chain!(snapshot_sizes, proof_sizes, batch_sizes) {
            let byte_count = *size.as_ref().unwrap_or(&0);
            result = result.and(size.map(drop));
            if throttle(byte_count).is_break() {
                break;
            }
        }
        result
    }

    /// Writes each small file that is damaged or deleted again from memory. It reads no sealed batch, so
    /// it may run far more often than a scan ends.
    pub fn repair_metadata(&self) -> Result<()> {
        let (root, history) = (&self.store.root, &self.store.history);
        let repair_marker = || match is_value_intact(root, MARKER_NAME)? {
            true => Ok(()),
            false => write_value(root, MARKER_NAME, &()).map(drop),
        };
        repair_marker()
            .and(history.repair_retention())
            .and(self.read_aggregate().map(drop))
            .and(self.check_quota_files())
            .and(self.update_evidence_list())
            .and(self.repair_log(&history.log))
            .and(self.repair_log(&self.store.proofs))
            .and(self.repair_own_log())
    }

    /// A read error may have ended, and the peers may have pruned those heights.
    fn recheck_damage(&self) -> Result<()> {
        let history = &self.store.history;
        for heights in history.log.recheck_damaged_segments()? {
            history.mark_unpruned(heights)?;
            self.store.has_new_history.store(true, Ordering::Relaxed);
        }
        self.store.proofs.recheck_damaged_segments()?;
        self.store.snapshots.restore_quarantined()
    }

    fn repair_log(&self, log: &HeightLog) -> Result<()> {
        log.directory.recreate()?;
        log.repair_active()
    }

    /// Makes `entries` durable, also if the log's active segment or its directory was deleted.
    pub(crate) fn append_or_repair(
        &self,
        log: &HeightLog,
        entries: &[(u64, Vec<u8>)],
    ) -> Result<()> {
        let append = || log.append(entries.iter().map(|(height, payload)| (*height, payload)));
        match append() {
            Err(error) if error.is_data_loss() => {
                tracing::warn!(%error, "writing a deleted segment again");
                self.repair_log(log).and_then(|()| append())
            }
            result => result,
        }
    }

    /// Reads without the lock, so that no vote waits. A concurrent append may then look like damage,
    /// which costs one checkpoint.
    fn repair_voting_log(&self) -> Result<()> {
        if VotingState::read(&self.store.root)?.0.safety.is_none() {
            let mut log = self.store.voting_log.lock();
            if log.state.safety.is_some() {
                self.run_or_poison(|| log.write_checkpoint())?;
            }
        }
        Ok(())
    }

    /// Whether a snapshot of `height` should be written now: the newest one was damaged, or a batch
    /// after it is pruned, missing or a day old. Pruning ends at a snapshot, also on a quiet ledger.
    /// An older snapshot also needs its own batch, whose certificate is part of an offer of state sync.
    pub fn needs_snapshot(&self, height: Height) -> Result<bool> {
        let history = &self.store.history;
        let newest = self.list_snapshots()?.into_iter().rfind(|&found| found <= height);
        let replayed = newest.unwrap_or_default().next().0..height.next().0;
        let own_height = newest.filter(|&found| Height(0) < found && found < height);
        let required = own_height.map_or(replayed.start, |found| found.0)..replayed.end;
        let first_height = history.get_first_height();
        let damaged = self.store.snapshots.list_damaged()?;
        let read_timestamp = |height| {
            history.read_certificate(height).map(|certificate| certificate.statement.timestamp_ms)
        };
        Ok(height >= first_height
            && (required.start < first_height.0
                || damaged.iter().any(|height| replayed.contains(&height.0))
                || history.log.get_stored().gaps(&required).next().is_some()
                || !replayed.is_empty()
                    && read_timestamp(Height(replayed.start))? + DAY_MS <= read_timestamp(height)?))
    }
}
