//! Drops the results of old keys. Each such key stays in the cache, so it is never paid again.
//!
//! The digest of a UUIDv7 starts with its time, so one ordered scan finds the old ones. That time only
//! selects the keys to examine: a result is dropped by the ledger's time of its use.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use silverbrook_types::{Height, KeyDigest, encode};

use super::{KeyCache, Table, decode_extended_value, decode_value};
use crate::key::{decode_time_prefix, encode_time_prefix};
use crate::{CallRecord, Result};

/// Bounds the time for which one batch holds the journal lock, which delays results.
const MAX_DROPS_PER_BATCH: usize = 256;
/// A key is examined once, this long after its own time has left the retention. Its result stays for
/// good if its use was later still.
pub(super) const DROP_DELAY_MS: u64 = 3_600_000;

/// The value of a used key.
pub(super) enum StoredKey {
    Record(CallRecord),
    /// Only the height of its use, which a restart of the ledger may discard.
    Dropped(Height),
}

#[derive(Default)]
pub(super) struct DropState {
    /// Keys with an earlier time prefix were examined.
    examined_ms: AtomicU64,
    /// The time prefixes of the keys that an earlier release may have deleted without a trace.
    deleted_ms: RwLock<Range<u64>>,
}

impl StoredKey {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes.len() == size_of::<Height>() {
            true => decode_value(bytes).map(Self::Dropped),
            false => decode_value(bytes).map(Self::Record),
        }
    }

    pub fn get_height(&self) -> Height {
        match *self {
            Self::Record(CallRecord { height, .. }) | Self::Dropped(height) => height,
        }
    }

    pub fn into_record(self) -> Option<CallRecord> {
        match self {
            Self::Record(record) => Some(record),
            Self::Dropped(_) => None,
        }
    }
}

impl KeyCache {
    /// Whether `key` is or may be used, although the cache has no record of it.
    pub(crate) fn is_result_dropped(&self, key: KeyDigest) -> Result<bool> {
        Ok(self.drop_state.deleted_ms.read().contains(&decode_time_prefix(&key.0))
            || matches!(self.read_key(key)?, Some(StoredKey::Dropped(_))))
    }

    /// Whether an earlier release has deleted keys, which a read of the whole lane restores.
    pub(crate) fn has_deleted_keys(&self) -> bool {
        !self.drop_state.deleted_ms.read().is_empty()
    }

    /// Call this once the whole lane was read again.
    pub(crate) fn mark_keys_restored(&self) -> Result<()> {
        self.entries.remove(Table::Horizon.encode_key(&[]))?;
        *self.drop_state.deleted_ms.write() = 0..0;
        Ok(())
    }

    /// Drops one batch of results from before `cutoff_ms`. Returns false if it made no progress.
    pub(crate) fn drop_results(&self, cutoff_ms: u64) -> Result<bool> {
        let examined_ms = &self.drop_state.examined_ms;
        let (start_ms, end_ms) =
            (examined_ms.load(Ordering::SeqCst), cutoff_ms.saturating_sub(DROP_DELAY_MS));
        // The previous batch may have ended within a millisecond.
        let [start, end] = [start_ms.saturating_sub(1).min(end_ms), end_ms]
            .map(|time_ms| Table::Records.encode_key(&encode_time_prefix(time_ms)));
        let mut batch = self.database.batch();
        for entry in self.entries.range(start..end) {
            let (key, value) = self.mark_damage(entry.into_inner().map_err(Into::into))?;
            examined_ms.fetch_max(decode_time_prefix(&key[1..]) + 1, Ordering::SeqCst);
            if let StoredKey::Record(record) = self.mark_damage(StoredKey::decode(&value))?
                && record.timestamp_ms < cutoff_ms
            {
                batch.insert(&self.entries, key, encode(&record.height));
            }
            if batch.len() == MAX_DROPS_PER_BATCH {
                break;
            }
        }
        let examined_ms = examined_ms.load(Ordering::SeqCst);
        if batch.is_empty() && examined_ms == start_ms {
            return Ok(false);
        }
        batch.insert(&self.entries, Table::DropCursor.encode_key(&[]), encode(&examined_ms));
        batch.commit()?;
        Ok(true)
    }

    /// The scan never returns to a key, so an old record behind it is stored without its result.
    pub(super) fn encode_record(&self, key: KeyDigest, record: &CallRecord) -> Vec<u8> {
        let examined_ms = self.drop_state.examined_ms.load(Ordering::SeqCst);
        match decode_time_prefix(&key.0).max(record.timestamp_ms) < examined_ms {
            true => encode(&record.height),
            false => encode(record),
        }
    }

    pub(super) fn load_drop_state(&self) -> Result<()> {
        let examined_ms = self.read_value(Table::DropCursor, &[])?.unwrap_or(0);
        self.drop_state.examined_ms.store(examined_ms, Ordering::SeqCst);
        let (end_ms, start_ms) =
            self.read_entry(Table::Horizon, &[], decode_extended_value)?.unwrap_or((0, 0));
        *self.drop_state.deleted_ms.write() = start_ms..end_ms;
        Ok(())
    }
}
