//! Which heights a validator has and lacks, and how batches and proofs from peers are added.

use std::ops::Range;
use std::sync::atomic::Ordering;

use silverbrook_types::{FinalityCertificate, Height, SignedProof, encode};

use crate::error::IoContext;
use crate::segment::SegmentWriter;
use crate::{Result, StagedHistory, Storage};

impl Storage {
    /// The heights up to the last finalized or stored one, in increasing order, that are neither
    /// stored nor pruned.
    pub fn list_gaps(&self) -> Vec<Range<Height>> {
        convert_ranges(self.store.history.list_gaps())
    }

    /// Like [`Self::list_gaps`], with the heights that only the peers have pruned.
    pub fn list_absent(&self) -> Vec<Range<Height>> {
        let history = &self.store.history;
        convert_ranges(history.log.get_stored().gaps(&history.get_retained_through_stored()))
    }

    /// The heights, in increasing order, that [`Self::read_encoded_batch`] can read.
    pub fn list_stored(&self) -> Vec<Range<Height>> {
        let history = &self.store.history;
        convert_ranges(history.list_stored(history.get_retained_through_stored()))
    }

    /// The certificate of the highest readable height, if that is above the finalized one. This
    /// validator finalized it before a start that found an earlier batch or a snapshot damaged.
    pub fn read_top_certificate(&self) -> Result<Option<FinalityCertificate>> {
        let history = &self.store.history;
        if history.get_retained_through_stored() == history.get_retained() {
            return Ok(None);
        }
        let top = history.read_certificate_below(Height(u64::MAX))?;
        Ok(top.filter(|top| top.statement.height > self.get_finalized_height()))
    }

    /// The highest height that this directory had finalized before it was opened. It exceeds the
    /// finalized height while the end of the history is lost or damaged.
    pub fn get_watermark(&self) -> Height {
        self.store.history.log.watermark
    }

    /// The heights through [`Self::get_watermark`] that follow all stored ones. They are no gap for a
    /// backfill, because the replica fetches them with their proofs.
    pub fn find_lost_tail(&self) -> Option<Range<Height>> {
        let start = Height(self.store.history.get_retained_through_stored().end);
        Some(start..self.get_watermark().next()).filter(|heights| !heights.is_empty())
    }

    /// The height after the last that this validator, or its peers before it had a copy, pruned.
    pub fn find_first_unpruned(&self) -> Height {
        self.store.history.find_first_unpruned()
    }

    /// Records that peers have pruned the heights below `end`. Those that are absent here then read
    /// as pruned, and are no longer gaps. Those that are stored, now or later, stay readable.
    pub fn mark_gaps_pruned(&self, end: Height) -> Result<()> {
        self.store.history.mark_gaps_pruned(end)
    }

    /// Whether the free space is below both a tenth of the disk and the size of the history. A backfill then
    /// fetches no height that it may omit.
    pub fn is_disk_low(&self) -> Result<bool> {
        let (path, history) = (&self.store.root.path, &self.store.history);
        let (available_bytes, total_bytes) =
            (self.store.options.read_disk_space)(path).context("inspect", path)?;
        Ok(available_bytes < total_bytes / 10
            && available_bytes < history.log.estimate_bytes(history.get_retained_through_stored()))
    }

    /// The finalized heights above the aggregate, in increasing order, whose proofs are lost.
    pub fn list_missing_proofs(&self) -> Vec<Range<Height>> {
        let unaggregated = self.get_unaggregated();
        convert_ranges(self.store.proofs.get_stored().gaps(&unaggregated))
    }

    /// Adds the proof of a finalized height. The caller has verified it.
    pub fn install_proof(&self, height: Height, proof: &SignedProof) -> Result<()> {
        self.store.proofs.directory.recreate()?;
        let mut copier = self.store.proofs.start_copy();
        copier.append(height.0, &encode(proof))?;
        copier.finish()
    }

    pub(crate) fn get_unaggregated(&self) -> Range<u64> {
        let aggregate_height = self.store.aggregate.get_height();
        aggregate_height.next().0..self.get_finalized_height().next().0
    }

    pub fn stage_history(&self) -> Result<StagedHistory> {
        self.store.history.log.directory.recreate()?;
        SegmentWriter::create(&self.store.history.log.directory).map(StagedHistory)
    }

    /// Atomically adds `staged` to the history. It may overlap stored heights or leave a gap. The
    /// finalized height moves only at the next [`Self::recover`] or [`Self::open`].
    pub fn install_history(&self, staged: StagedHistory) -> Result<()> {
        let heights = staged.0.layout.get_heights();
        self.store.history.log.install(staged.0)?;
        self.store.has_new_history.store(true, Ordering::Relaxed);
        self.store.history.log.repair_active()?;
        self.store.history.mark_unpruned(heights)
    }
}

fn convert_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<Height>> {
    ranges.into_iter().map(|heights| Height(heights.start)..Height(heights.end)).collect()
}
