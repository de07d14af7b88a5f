//! The finalized batches: typed reads, and the reason why a height cannot be read.

use std::ops::Range;
use std::time::Duration;

use parking_lot::RwLock;
use rangemap::RangeSet;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    Account, AccountOwners, CertifiedSeal, FinalityCertificate, FinalityHeader, FinalizedBatch,
    Height,
};

use crate::backup::check_restore_finished;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::read_value;
use crate::height_log::HeightLog;
use crate::restart::find_highest_stored_height;
use crate::retention::Retention;
use crate::segment::SegmentWriter;
use crate::storage::MARKER_NAME;
use crate::watermark::is_watermark_lost;
use crate::{Result, StorageError, codec};

pub(crate) const HISTORY_NAME: &str = "history";
const APPEND_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_APPEND_POLLS: usize = 10;

/// Consecutive batches from peers. They are invisible until
/// [`Storage::install_history`](crate::Storage::install_history), and deleted if dropped before.
pub struct StagedHistory(pub(crate) SegmentWriter);

pub(crate) struct History {
    pub root: Directory,
    pub log: HeightLog,
    /// The header up to which the validator's state is complete. `None` at genesis.
    finalized: RwLock<Option<FinalityHeader>>,
    pub retention: Retention,
    pub owners: RwLock<AccountOwners>,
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
        Ok(Self {
            root: root.clone(),
            retention: Retention::load(root, &log)?,
            log,
            finalized: RwLock::new(None),
            owners: RwLock::default(),
        })
    }

    /// Opens the history of a validator that may be running, up to its highest readable height.
    pub fn open_read_only(root: &Directory) -> Result<Self> {
        Self::open_with_retry(root, || std::thread::sleep(APPEND_POLL_INTERVAL))
    }

    /// Calls `wait_for_append` between attempts, while only other files show the highest height.
    pub fn open_with_retry(root: &Directory, wait_for_append: impl Fn()) -> Result<Self> {
        check_restore_finished(root)?;
        // A damaged marker still marks a data directory, whose intact files must remain accessible.
        let marker = tolerate_loss(read_value::<()>(root, MARKER_NAME))?;
        let names = [MARKER_NAME, HISTORY_NAME];
        if marker.is_none() && !names.iter().all(|name| root.path.join(name).exists()) {
            return Err(StorageError::NotDataDirectory { path: root.path.clone() });
        }
        let mut history = Self::open_without_marker(root)?;
        if history.list_held().is_empty() || is_watermark_lost(root)? {
            let highest_height = find_highest_stored_height(root)?;
            // A running validator writes a batch after its proof.
            for _ in 0..MAX_APPEND_POLLS {
                if get_last_height(&history.list_held()) >= highest_height {
                    break;
                }
                wait_for_append();
                history = Self::open_without_marker(root)?;
            }
            history.log.watermark = highest_height;
        }
        Ok(history)
    }

    /// Like [`Self::open_read_only`], for a directory that the caller has identified.
    pub fn open_without_marker(root: &Directory) -> Result<Self> {
        let history = Self::new(root, HeightLog::open_read_only(root.get_child(HISTORY_NAME))?)?;
        let last = history.read_certificate_below(Height(u64::MAX))?;
        history.set_finalized(last.map(|certificate| certificate.statement));
        Ok(history)
    }

    /// The certificate of the highest readable height below `end`.
    pub fn read_certificate_below(&self, mut end: Height) -> Result<Option<FinalityCertificate>> {
        loop {
            end = self.find_stored_below(end);
            if end < self.get_first_height() {
                return Ok(None);
            } else if let Some(certificate) = self.find_certificate(end)? {
                return Ok(Some(certificate));
            }
        }
    }

    /// Returns `None` if `height` has no intact copy, whether or not it is pruned.
    pub fn find_certificate(&self, height: Height) -> Result<Option<FinalityCertificate>> {
        Ok(self.log.read(height.0)?.and_then(|bytes| codec::decode_certificate(&bytes)))
    }

    /// Whether the stored batch of the same height, or else that of the next, is of another history.
    pub fn contradicts_header(&self, header: &FinalityHeader) -> Result<bool> {
        Ok(match self.find_certificate(header.height)? {
            Some(stored) => stored.statement != *header,
            None => (self.find_certificate(header.height.next())?)
                .is_some_and(|next| next.statement.parent != header.compute_digest()),
        })
    }

    /// The stored heights that a restart among `seals` has discarded.
    pub fn list_discarded(&self, seals: &[CertifiedSeal]) -> Result<RangeSet<u64>> {
        let mut discarded = RangeSet::new();
        for link in seals.iter().filter(|link| link.seal.find_restart().is_some()) {
            let (later, mut parent) = (link.header().height.next().0..u64::MAX, None);
            for height in self.list_stored(later).into_iter().flatten() {
                let Some(certificate) = self.find_certificate(Height(height))? else { continue };
                // A discarded branch may have later epochs of its own.
                let header = certificate.statement;
                if header.epoch > link.seal.epoch && parent != Some(header.parent) {
                    break;
                }
                parent = Some(header.compute_digest());
                discarded.insert(height..height + 1);
            }
        }
        Ok(discarded)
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

    /// The finalized heights that were not pruned.
    pub fn get_retained(&self) -> Range<u64> {
        self.get_first_height().0..self.get_finalized_height().next().0
    }

    pub fn count_missing_heights(&self) -> u64 {
        count_heights(self.list_gaps())
    }

    /// Like [`Self::get_retained`], with the stored heights that damage keeps from being finalized.
    pub fn get_retained_through_stored(&self) -> Range<u64> {
        let retained = self.get_retained();
        retained.start..retained.end.max(self.find_stored_below(Height(u64::MAX)).next().0)
    }

    /// The heights up to the last finalized or stored one that are neither stored nor pruned.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        self.list_gaps_below(self.get_retained_through_stored().end)
    }

    pub fn list_gaps_below(&self, end: u64) -> Vec<Range<u64>> {
        let mut accounted = self.get_pruned_gaps();
        accounted.extend(self.log.get_stored());
        accounted.gaps(&(self.get_first_height().0..end)).collect()
    }

    /// See [`HeightLog::list_held`].
    pub fn list_held(&self) -> RangeSet<u64> {
        self.log.list_held()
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
        self.log.read(height.0)?.ok_or_else(|| match self.get_pruned_gaps().contains(&height.0) {
            true => StorageError::Pruned { height, first_height: self.find_first_unpruned() },
            false => StorageError::Missing { height },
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

/// The highest of `heights`, or 0.
pub(crate) fn get_last_height(heights: &RangeSet<u64>) -> Height {
    Height(heights.last().map_or(0, |range| range.end - 1))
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
