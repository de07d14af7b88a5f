//! A local index of one lane. The ledger is the record, so the cache may be lost or old.
//!
//! Invariant: every key that the lane used through the cursor's height is present, unless the
//! cursor's `gap` or the horizon says that it may be missing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::error::Error;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use silverbrook_types::{Height, KeyDigest, Operation, encode};

use super::key::{decode_time_prefix, encode_time_prefix};
use super::release1::KeylessHistory;
use super::{Annotation, Budget, CallRecord, Submission, SubmitterError};

/// The cache has up to four shards per core, and a shard under 1 MB cannot hold the filter blocks
/// that answer most look-ups of a new key. Memory is taken only as blocks are read.
const BLOCK_CACHE_BYTES: u64 = 512 << 20;
/// A start replays the journals, which takes seconds at fjall's default of 512 MiB.
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
/// The table files that a database keeps open. fjall's default of 900 would take the descriptors
/// that a server has reserved for its connections.
pub const MAX_CACHED_FILES: usize = 128;
/// From this many records, one sorted table is cheaper than the journal and the memtable.
const MIN_INGESTED_RECORDS: usize = 50_000;
/// Bounds the time for which one batch holds the journal lock, which delays results.
const MAX_DELETIONS_PER_BATCH: usize = 256;
/// A timestamped key is examined once, this long after its own time has left the retention. It stays
/// for good if its use was later still.
const PRUNING_DELAY_MS: u64 = 3_600_000;

type Result<T> = std::result::Result<T, SubmitterError>;

pub struct KeyCache {
    database: Database,
    /// One keyspace, so that no flush makes the cursor durable before its keys.
    entries: Keyspace,
    horizon_ms: AtomicU64,
    /// Outside the database, whose journal is busy with a height's keys just when its results wait.
    height_file: File,
    /// Exists once a read has found damage.
    marker_path: PathBuf,
}

/// The first byte of a stored key.
#[derive(Clone, Copy)]
enum Table {
    /// Key digest to [`CallRecord`].
    Records,
    /// Key digest to [`AcceptedCall`].
    Accepted,
    /// [`Budget`] to [`Total`].
    Totals,
    /// Sequence number to [`LaneCursor`]. Each write removes its predecessor's entry. fjall drops a
    /// damaged part of a journal silently, which then leaves the last cursor before the damage.
    Cursors,
    Horizon,
    /// One entry that is written as a table. If a manifest is missing, fjall drops all tables and
    /// still replays the journal.
    Sentinel,
    /// Operation to the time of its last execution without a key.
    KeylessUses,
    /// One [`KeylessHistory`], once `KeylessUses` is complete.
    KeylessHistory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LaneCursor {
    sequence: u64,
    pub height: Height,
    /// The timestamp of `height`.
    pub timestamp_ms: u64,
    pub gap: Option<Gap>,
}

/// Links above the height `after` and before the time `end_ms` were not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Gap {
    pub after: Height,
    pub end_ms: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AcceptedCall {
    pub submission: Submission,
    pub accepted_ms: u64,
    pub expiry_ms: u64,
}

impl AcceptedCall {
    /// No request of this or an earlier attempt is ordered at a later timestamp.
    pub fn get_latest_expiry_ms(&self) -> u64 {
        self.expiry_ms.max(self.submission.earlier_expiry_ms)
    }

    /// The entry that keeps the latest expiry, but under which no request can execute.
    pub fn to_abandoned(&self, now_ms: u64) -> Self {
        let submission = Submission {
            earlier_expiry_ms: self.get_latest_expiry_ms(),
            ..self.submission.clone()
        };
        Self { submission, accepted_ms: self.accepted_ms.min(now_ms), expiry_ms: 0 }
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Total {
    sum: u64,
    /// Calls through this height are counted, so reading them again changes nothing.
    height: Height,
}

impl KeyCache {
    /// Starts empty if the cache is missing or damaged. `directory` serves one lane of one member
    /// and ledger.
    pub fn open(directory: &Path) -> Result<Self> {
        let (path, marker_path) = (directory.join("database"), directory.join("damaged"));
        match Self::open_database(&path, &marker_path) {
            Err(error) if error.is_damage() => {}
            Ok(_) if marker_path.exists() => {}
            result => return result,
        }
        tracing::warn!("{} is damaged, and is rebuilt from the ledger", directory.display());
        // The marker outlasts the deletion, so that a crash cannot leave half a cache in use.
        (std::fs::write(&marker_path, ""))
            .and_then(|()| std::fs::remove_dir_all(&path))
            .and_then(|()| std::fs::remove_file(&marker_path))
            .map_err(fjall::Error::from)?;
        Self::open_database(&path, &marker_path)
    }

    fn open_database(directory: &Path, marker_path: &Path) -> Result<Self> {
        let is_new = !directory.exists();
        let builder = Database::builder(directory).cache_size(BLOCK_CACHE_BYTES);
        let builder = builder.max_cached_files(Some(MAX_CACHED_FILES));
        let database = builder.max_journaling_size(MAX_JOURNAL_BYTES).open()?;
        let entries = database.keyspace("entries", KeyspaceCreateOptions::default)?;
        let sentinel = Table::Sentinel.encode_key(&[]);
        if is_new {
            let mut ingestion = entries.start_ingestion()?;
            ingestion.write(sentinel, [])?;
            ingestion.finish()?;
        } else if !entries.contains_key(sentinel)? {
            return Err(fjall::Error::Unrecoverable.into());
        }
        let height_file = (File::options().read(true).write(true).create(true).truncate(false))
            .open(directory.with_file_name("verified-height"))
            .map_err(fjall::Error::from)?;
        let cache = Self {
            database,
            entries,
            horizon_ms: AtomicU64::new(0),
            height_file,
            marker_path: marker_path.to_owned(),
        };
        cache.recover_cursor()?;
        let horizon_ms = cache.read_value(Table::Horizon, &[])?.unwrap_or_default();
        cache.horizon_ms.store(horizon_ms, Ordering::SeqCst);
        Ok(cache)
    }

    pub(super) fn read_record(&self, key: KeyDigest) -> Result<Option<CallRecord>> {
        self.read_value(Table::Records, &key.0)
    }

    pub(super) fn read_sum(&self, budget: Budget) -> Result<u64> {
        Ok(self.read_total(budget)?.sum)
    }

    /// A timestamped key below this time may have been deleted. Call this after the look-up.
    pub(super) fn get_horizon_ms(&self) -> u64 {
        self.horizon_ms.load(Ordering::SeqCst)
    }

    pub(super) fn recover_cursor(&self) -> Result<LaneCursor> {
        let mut cursors = self.entries.prefix(Table::Cursors.encode_key(&[]));
        let Some(first) = cursors.next() else { return Ok(LaneCursor::default()) };
        for later in cursors {
            self.entries.remove(later.key()?)?;
        }
        decode_value(&first.value()?)
    }

    /// Adds `records`, which are in ledger order, and then stores `cursor`.
    pub(super) fn append_records(
        &self,
        records: &[(KeyDigest, CallRecord)],
        cursor: &mut LaneCursor,
    ) -> Result<()> {
        let (mut batch, totals) = (self.database.batch(), self.compute_totals(records)?);
        let entries = (select_latest_records(records).into_iter())
            .map(|(key, record)| (Table::Records.encode_key(&key.0), encode(record)));
        if records.len() >= MIN_INGESTED_RECORDS {
            let mut ingestion = self.entries.start_ingestion()?;
            for (key, value) in entries {
                ingestion.write(key, value)?;
            }
            ingestion.finish()?;
        } else {
            entries.for_each(|(key, value)| batch.insert(&self.entries, key, value));
        }
        for (budget, total) in totals {
            batch.insert(&self.entries, Table::Totals.encode_key(&encode(&budget)), encode(&total));
        }
        batch.remove(&self.entries, Table::Cursors.encode_key(&cursor.sequence.to_be_bytes()));
        cursor.sequence += 1;
        let key = Table::Cursors.encode_key(&cursor.sequence.to_be_bytes());
        batch.insert(&self.entries, key, encode(cursor));
        Ok(batch.commit()?)
    }

    pub(super) fn read_accepted_call(&self, key: KeyDigest) -> Result<Option<AcceptedCall>> {
        self.read_value(Table::Accepted, &key.0)
    }

    pub(super) fn iterate_accepted_calls(&self) -> impl Iterator<Item = Result<AcceptedCall>> {
        let entries = self.entries.prefix(Table::Accepted.encode_key(&[]));
        entries.map(|entry| decode_value(&entry.value()?)).map(|result| self.mark_damage(result))
    }

    pub(super) fn remove_accepted_calls(&self, keys: &[KeyDigest]) -> Result<()> {
        let mut batch = self.database.batch();
        keys.iter().for_each(|key| batch.remove(&self.entries, Table::Accepted.encode_key(&key.0)));
        Ok(batch.commit()?)
    }

    pub(super) fn read_keyless_use_ms(&self, operation: &Operation) -> Result<Option<u64>> {
        self.read_value(Table::KeylessUses, &encode(operation))
    }

    pub(super) fn write_keyless_use(&self, operation: &Operation, time_ms: u64) -> Result<()> {
        Ok(self
            .entries
            .insert(Table::KeylessUses.encode_key(&encode(operation)), encode(&time_ms))?)
    }

    pub(super) fn read_keyless_history(&self) -> Result<Option<KeylessHistory>> {
        self.read_value(Table::KeylessHistory, &[])
    }

    pub(super) fn write_keyless_history(&self, history: KeylessHistory) -> Result<()> {
        Ok(self.entries.insert(Table::KeylessHistory.encode_key(&[]), encode(&history))?)
    }

    /// 0 if the file is new or damaged.
    pub(super) fn read_verified_height(&self) -> Result<Height> {
        let mut bytes = [0; 16];
        self.height_file.read_at(&mut bytes, 0).map_err(fjall::Error::from)?;
        let (height, complement): (u64, u64) = decode_value(&bytes)?;
        Ok(Height(if complement == !height { height } else { 0 }))
    }

    /// Durable on return.
    pub(super) fn write_verified_height(&self, Height(height): Height) -> Result<()> {
        let written = self.height_file.write_all_at(&encode(&(height, !height)), 0);
        Ok(written.and_then(|()| self.height_file.sync_data()).map_err(fjall::Error::from)?)
    }

    pub(super) fn sync_database(&self) -> Result<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    pub(super) fn write_accepted_calls<'a>(
        &self,
        calls: impl Iterator<Item = &'a AcceptedCall>,
    ) -> Result<()> {
        let mut batch = self.database.batch();
        for call in calls {
            let key = Table::Accepted.encode_key(&call.submission.key.0);
            batch.insert(&self.entries, key, encode(call));
        }
        Ok(batch.commit()?)
    }

    /// Deletes one batch of timestamped keys that were created and used before `cutoff_ms`. Returns
    /// false if it made no progress.
    pub(super) fn prune_keys(&self, cutoff_ms: u64) -> Result<bool> {
        let (horizon_ms, end_ms) =
            (self.get_horizon_ms(), cutoff_ms.saturating_sub(PRUNING_DELAY_MS));
        // Starting at the horizon skips the tombstones of earlier batches.
        let [start, end] = [horizon_ms.saturating_sub(1).min(end_ms), end_ms]
            .map(|time_ms| Table::Records.encode_key(&encode_time_prefix(time_ms)));
        let mut batch = self.database.batch();
        for entry in self.entries.range(start..end) {
            let (key, value) = self.mark_damage(entry.into_inner().map_err(Into::into))?;
            self.horizon_ms.fetch_max(decode_time_prefix(&key[1..]) + 1, Ordering::SeqCst);
            if decode_value::<CallRecord>(&value)?.timestamp_ms < cutoff_ms {
                batch.remove(&self.entries, key);
            }
            if batch.len() == MAX_DELETIONS_PER_BATCH {
                break;
            }
        }
        if batch.is_empty() && self.get_horizon_ms() == horizon_ms {
            return Ok(false);
        }
        batch.insert(&self.entries, Table::Horizon.encode_key(&[]), encode(&self.get_horizon_ms()));
        batch.commit()?;
        Ok(true)
    }

    fn compute_totals(
        &self,
        records: &[(KeyDigest, CallRecord)],
    ) -> Result<impl Iterator<Item = (Budget, Total)>> {
        let mut totals = HashMap::<Budget, (Height, Total)>::new();
        for (key, record) in records.iter().filter(|(_, record)| record.is_paid()) {
            let Some(Annotation::Spending(budget, amount)) = record.annotation else { continue };
            let (counted_height, total) = match totals.entry(budget) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let stored = self.read_total(budget)?;
                    entry.insert((stored.height, stored))
                }
            };
            // A record at a counted height is new if it comes from a gap that is being filled.
            if record.height > *counted_height || self.read_record(*key)?.is_none() {
                total.sum = total.sum.saturating_add(amount.0);
                total.height = total.height.max(record.height);
            }
        }
        Ok(totals.into_iter().map(|(budget, (_, total))| (budget, total)))
    }

    fn read_total(&self, budget: Budget) -> Result<Total> {
        Ok(self.read_value(Table::Totals, &encode(&budget))?.unwrap_or_default())
    }

    fn read_value<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> Result<Option<T>> {
        let read = || {
            self.entries.get(table.encode_key(key))?.map(|bytes| decode_value(&bytes)).transpose()
        };
        self.mark_damage(read())
    }

    fn mark_damage<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(SubmitterError::is_damage) {
            std::fs::write(&self.marker_path, "").map_err(fjall::Error::from)?;
        }
        result
    }
}

impl SubmitterError {
    /// Any failure of the cache, except one of the system, such as a full disk.
    fn is_damage(&self) -> bool {
        let Self::Cache(error) = self else { return false };
        let causes = std::iter::successors(Some(&**error as &dyn Error), |&error| error.source());
        !(causes.filter_map(|cause| cause.downcast_ref::<io::Error>())).any(|error| {
            error.raw_os_error().is_some()
                && !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::AlreadyExists)
        })
    }
}

impl Table {
    fn encode_key(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }
}

/// The last record of each key, sorted by key.
fn select_latest_records(records: &[(KeyDigest, CallRecord)]) -> Vec<(KeyDigest, &CallRecord)> {
    let mut latest: Vec<_> = records.iter().rev().map(|(key, record)| (*key, record)).collect();
    latest.sort_by_key(|(key, _)| u128::from_be_bytes(key.0));
    latest.dedup_by_key(|(key, _)| *key);
    latest
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    Ok(borsh::from_slice(bytes).map_err(fjall::Error::from)?)
}

#[cfg(test)]
mod tests;
