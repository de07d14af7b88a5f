//! The finalized batches: typed reads, and the reason why a height cannot be read.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    Account, AccountOwners, FinalityCertificate, FinalityHeader, FinalizedBatch, Height,
};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::height_log::HeightLog;
use crate::segment::SegmentWriter;
use crate::storage::MARKER_NAME;
use crate::{Result, StorageError, codec};

pub(crate) const HISTORY_NAME: &str = "history";
/// Holds the first height that was not pruned.
pub(crate) const RETENTION_NAME: &str = "retention";
/// Holds a height below which an absent batch counts as pruned, because another directory's was.
pub(crate) const PRUNED_GAPS_NAME: &str = "pruned-gaps";

/// Consecutive batches from peers. They are invisible until
/// [`Storage::install_history`](crate::Storage::install_history), and deleted if dropped before.
pub struct StagedHistory(pub(crate) SegmentWriter);

pub(crate) struct History {
    pub root: Directory,
    pub log: HeightLog,
    /// The header up to which the validator's state is complete. `None` at genesis.
    finalized: RwLock<Option<FinalityHeader>>,
    first_height: AtomicU64,
    pub owners: RwLock<AccountOwners>,
    pruned_gaps_end: AtomicU64,
}

impl StagedHistory {
    /// Adds the next batch. The caller has verified it.
    pub fn push(&mut self, batch: &FinalizedBatch) -> Result<()> {
        self.0.append(batch.header().height.0, &encode_batch(batch)?)
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.file.get_length()
    }
}

impl History {
    pub fn new(root: &Directory, log: HeightLog) -> Result<Self> {
        let history = Self {
            root: root.clone(),
            log,
            finalized: RwLock::new(None),
            first_height: 1.into(),
            owners: RwLock::default(),
            pruned_gaps_end: 1.into(),
        };
        history.reload_retention()?;
        Ok(history)
    }

    /// Opens the history of a validator that may be running, up to its highest stored height.
    pub fn open_read_only(root: &Directory) -> Result<Self> {
        if tolerate_loss(read_value::<()>(root, MARKER_NAME))?.is_none() {
            return Err(StorageError::NotDataDirectory { path: root.path.clone() });
        }
        let history = Self::new(root, HeightLog::open_read_only(root.get_child(HISTORY_NAME))?)?;
        let height = history.find_stored_below(Height(u64::MAX));
        if height >= history.get_first_height() {
            history.set_finalized(Some(history.read_certificate(height)?.statement));
        }
        Ok(history)
    }

    pub fn get_finalized(&self) -> Option<FinalityHeader> {
        *self.finalized.read()
    }

    pub fn get_finalized_height(&self) -> Height {
        self.get_finalized().map_or(Height(0), |header| header.height)
    }

    pub fn set_finalized(&self, header: Option<FinalityHeader>) {
        *self.finalized.write() = header;
    }

    pub fn record_owners(&self, accounts: &[Account]) -> AccountOwners {
        let mut owners = self.owners.write();
        owners.record_prefix(accounts.iter().map(|account| account.owner));
        owners.clone()
    }

    pub fn get_first_height(&self) -> Height {
        Height(self.first_height.load(Ordering::Relaxed))
    }

    /// Picks up a prune that another process made.
    pub fn reload_retention(&self) -> Result<()> {
        let files =
            [(RETENTION_NAME, &self.first_height), (PRUNED_GAPS_NAME, &self.pruned_gaps_end)];
        for (name, value) in files {
            if let Some(Height(height)) = tolerate_loss(read_value(&self.root, name))? {
                value.fetch_max(height, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// For a directory that no validator has open. What was pruned and is still absent stays pruned.
    pub fn set_first_height(&self, height: Height) -> Result<()> {
        self.mark_gaps_pruned(self.get_first_height())?;
        write_value(&self.root, RETENTION_NAME, &height)?;
        self.first_height.store(height.0, Ordering::Relaxed);
        Ok(())
    }

    /// Makes the absent heights below `end` count as pruned. It deletes and hides no batch.
    pub fn mark_gaps_pruned(&self, end: Height) -> Result<()> {
        let end = end.0.max(self.pruned_gaps_end.load(Ordering::Relaxed));
        write_value(&self.root, PRUNED_GAPS_NAME, &end)?;
        self.pruned_gaps_end.fetch_max(end, Ordering::Relaxed);
        Ok(())
    }

    /// An absent height is pruned if it is below this one, and otherwise missing.
    pub fn get_pruned_gaps_end(&self) -> Height {
        self.get_first_height().max(Height(self.pruned_gaps_end.load(Ordering::Relaxed)))
    }

    /// The height after the last that is pruned.
    pub fn find_first_unpruned(&self) -> Height {
        let heights = self.get_first_height().0..self.get_pruned_gaps_end().0;
        Height(self.log.get_stored().gaps(&heights).last().map_or(heights.start, |gap| gap.end))
    }

    /// The finalized heights that were not pruned.
    pub fn get_retained(&self) -> Range<u64> {
        self.get_first_height().0..self.get_finalized_height().next().0
    }

    pub fn count_missing_heights(&self) -> u64 {
        count_heights(self.list_gaps())
    }

    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        let unpruned = self.get_pruned_gaps_end().0..self.get_retained().end;
        self.log.get_stored().gaps(&unpruned).collect()
    }

    /// The stored parts of `heights`.
    pub fn list_stored(&self, heights: Range<u64>) -> Vec<Range<u64>> {
        let stored = self.log.get_stored().into_iter();
        let parts = stored.map(|part| part.start.max(heights.start)..part.end.min(heights.end));
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// The highest stored height below `height`, or 0.
    pub fn find_stored_below(&self, height: Height) -> Height {
        let stored = self.log.get_stored();
        let last = stored.iter().rfind(|heights| heights.start < height.0);
        Height(last.map_or(0, |heights| heights.end.min(height.0) - 1))
    }

    pub fn read_batch(&self, height: Height) -> Result<FinalizedBatch> {
        self.read_with(height, codec::decode_batch)
    }

    pub fn read_encoded(&self, height: Height) -> Result<Vec<u8>> {
        self.check_retained(height)?;
        self.log.read(height.0)?.ok_or_else(|| match self.find_first_unpruned() {
            first_height if height < first_height => StorageError::Pruned { height, first_height },
            _ => StorageError::Missing { height },
        })
    }

    pub fn read_certificate(&self, height: Height) -> Result<FinalityCertificate> {
        self.read_with(height, codec::decode_certificate)
    }

    /// The last height whose timestamp is at most `timestamp_ms`, or 0.
    pub fn find_height_by_time(&self, timestamp_ms: u64) -> Result<Height> {
        let is_reached = |height| -> Result<bool> {
            Ok(self.read_certificate(Height(height))?.statement.timestamp_ms <= timestamp_ms)
        };
        // Choose a stored range first, newest first, so that a gap matters only if it may hold the
        // answer. In that case the search reads the gap and fails.
        let retained = self.get_retained();
        let (mut low, mut high) = (0, retained.end - 1);
        for heights in self.log.get_stored().overlapping(&retained).rev() {
            let start = heights.start.max(retained.start);
            if is_reached(start)? {
                let last = high.min(heights.end - 1);
                (low, high) = if is_reached(last)? { (last, high) } else { (start, last) };
                break;
            }
            high = start - 1;
        }
        while low < high {
            let middle = (low + high).div_ceil(2);
            (low, high) = if is_reached(middle)? { (middle, high) } else { (low, middle - 1) };
        }
        Ok(Height(low))
    }

    /// The last batch before the deduplication window of `height`, or height 1.
    pub fn find_window_start(&self, height: Height) -> Result<Height> {
        if height == Height(0) {
            return Ok(Height(1));
        }
        let timestamp_ms = self.read_certificate(height)?.statement.timestamp_ms;
        let before_window_ms = timestamp_ms.saturating_sub(MAX_EXPIRY_MS + 1);
        Ok(self.find_height_by_time(before_window_ms)?.max(Height(1)))
    }

    pub fn check_finalized(&self, height: Height) -> Result<()> {
        let finalized = self.get_finalized_height();
        if height > finalized {
            Err(StorageError::NotFinalized { height, finalized })
        } else {
            Ok(())
        }
    }

    pub fn check_retained(&self, height: Height) -> Result<()> {
        let first_height = self.get_first_height();
        if height == Height(0) {
            Err(StorageError::InvalidQuery("height 0 is genesis, which has no batch".into()))
        } else if height < first_height {
            Err(StorageError::Pruned { height, first_height })
        } else {
            Ok(())
        }
    }

    fn read_with<T>(&self, height: Height, decode: fn(&[u8]) -> Option<T>) -> Result<T> {
        decode(&self.read_encoded(height)?).ok_or(StorageError::Missing { height })
    }
}

pub(crate) fn count_heights(ranges: impl IntoIterator<Item = Range<u64>>) -> u64 {
    ranges.into_iter().map(|heights| heights.end - heights.start).sum()
}

pub(crate) fn encode_batch(batch: &FinalizedBatch) -> Result<Vec<u8>> {
    codec::encode_batch(batch).ok_or_else(|| StorageError::InvalidBatch {
        height: batch.header().height,
        reason: "the outcome count differs from the operation count".into(),
    })
}
