//! A local index of one lane. The ledger is the record, so the cache may be lost or old.
//!
//! Invariant: every key that the lane used through the cursor's height is present, unless the
//! cursor's `gap` says that it may be missing, or an earlier release has deleted it. An old key may
//! be present without its result.

mod cursor;
mod damage;
mod dropping;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use silverbrook_types::{Amount, Height, KeyDigest, Operation, encode};

pub(crate) use self::cursor::{Gap, LaneCursor};
use self::cursor::{Update, encode_cursor_key};
use self::dropping::{DropState, StoredKey};
use super::{Budget, CallRecord, Submission, SubmitterError};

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

type Result<T> = std::result::Result<T, SubmitterError>;

pub struct KeyCache {
    database: Database,
    /// One keyspace, so that no flush makes the cursor durable before its keys.
    entries: Keyspace,
    drop_state: DropState,
    /// Outside the database, whose journal is busy with a height's keys just when its results wait.
    height_file: File,
    /// Exists once a read has found damage.
    marker_path: PathBuf,
    /// Last, so that it is released after the database has closed.
    _lock_file: File,
}

/// The first byte of a stored key.
#[derive(Clone, Copy)]
enum Table {
    /// Key digest to [`StoredKey`].
    Records,
    /// Key digest to [`AcceptedCall`].
    Accepted,
    /// [`Budget`] to [`Total`].
    Totals,
    /// Sequence number to [`LaneCursor`].
    Cursors,
    /// Until format version 4: the end, and in that version the start, of the times of deleted keys.
    Horizon,
    /// One entry that is written as a table. If a manifest is missing, fjall drops all tables and
    /// still replays the journal.
    Sentinel,
    /// Operation to the time of its last execution without a key.
    KeylessUses,
    /// Until format version 3: the time of the last entry of `KeylessUses`, once that was complete.
    KeylessHistory,
    /// The time prefix below which keys were examined for dropping their results.
    DropCursor,
    /// Key digest to the [`CallRecord`] that a restart has discarded, or may discard before it is in `Records`, if that may restrict a repeat.
    Discarded,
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

impl Total {
    fn add_amount(&mut self, amount: Amount, height: Height) {
        (self.sum, self.height) = (self.sum.saturating_add(amount.0), self.height.max(height));
    }

    fn create_update((budget, total): (Budget, Self)) -> Update {
        (Table::Totals.encode_key(&encode(&budget)), Some(encode(&total)))
    }
}

impl KeyCache {
    /// Starts empty if the cache is missing or damaged. `directory` serves one lane of one member
    /// and ledger.
    pub fn open(directory: &Path) -> Result<Self> {
        let (path, marker_path) = (directory.join("database"), directory.join("damaged"));
        // fjall's own lock covers neither the check of the manifests nor the deletion.
        std::fs::create_dir_all(directory).map_err(fjall::Error::from)?;
        let lock_file = open_file(&directory.join("lock"))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => fjall::Error::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // fjall panics on some damage, such as a stray directory.
        let opened =
            std::panic::catch_unwind(|| Self::open_database(&path, &marker_path, &lock_file));
        match opened.unwrap_or_else(|_| Err(fjall::Error::Unrecoverable.into())) {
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
        Self::open_database(&path, &marker_path, &lock_file)
    }

    fn open_database(directory: &Path, marker_path: &Path, lock_file: &File) -> Result<Self> {
        let is_new = !directory.exists();
        if !is_new {
            damage::verify_manifests(directory).map_err(fjall::Error::from)?;
        }
        let builder = Database::builder(directory).cache_size(BLOCK_CACHE_BYTES);
        let builder = builder.max_cached_files(Some(MAX_CACHED_FILES));
        let database = builder.max_journaling_size(MAX_JOURNAL_BYTES).open()?;
        let entries = database.keyspace("entries", KeyspaceCreateOptions::default)?;
        let sentinel = Table::Sentinel.encode_key(&[]);
        if is_new {
            let mut ingestion = entries.start_ingestion()?;
            let cursor = LaneCursor::default();
            ingestion.write(encode_cursor_key(&cursor), encode(&cursor))?;
            ingestion.write(sentinel, [])?;
            ingestion.finish()?;
        } else if !entries.contains_key(sentinel)? {
            return Err(fjall::Error::Unrecoverable.into());
        }
        let height_file = open_file(&directory.with_file_name("verified-height"))?;
        let cache = Self {
            database,
            entries,
            drop_state: DropState::default(),
            height_file,
            marker_path: marker_path.to_owned(),
            _lock_file: lock_file.try_clone().map_err(fjall::Error::from)?,
        };
        cache.recover_cursor()?;
        cache.load_drop_state()?;
        Ok(cache)
    }

    /// `None` also for a used key whose result is [dropped](Self::is_result_dropped).
    pub(super) fn read_record(&self, key: KeyDigest) -> Result<Option<CallRecord>> {
        Ok(self.read_key(key)?.and_then(StoredKey::into_record))
    }

    pub(super) fn read_discarded_record(&self, key: KeyDigest) -> Result<Option<CallRecord>> {
        self.read_value(Table::Discarded, &key.0)
    }

    /// For a result that the follower has yet to store. [`Self::append_records`] removes it.
    pub(super) fn write_discarded_record(&self, key: KeyDigest, record: &CallRecord) -> Result<()> {
        Ok(self.entries.insert(Table::Discarded.encode_key(&key.0), encode(record))?)
    }

    pub(super) fn read_sum(&self, budget: Budget) -> Result<u64> {
        Ok(self.read_total(budget)?.sum)
    }

    /// Adds `records`, which are in ledger order, and stores `cursor`.
    pub(super) fn append_records(
        &self,
        records: &[(KeyDigest, CallRecord)],
        cursor: &mut LaneCursor,
    ) -> Result<()> {
        let latest = select_latest_records(records);
        let restricting = latest.iter().filter(|(_, record)| record.may_restrict_repeat());
        let removals = restricting.map(|(key, _)| (Table::Discarded.encode_key(&key.0), None));
        let updates = (latest.iter().copied())
            .map(|(key, record)| {
                (Table::Records.encode_key(&key.0), Some(self.encode_record(key, record)))
            })
            .chain(removals)
            .chain(self.compute_totals(records)?.map(Total::create_update));
        self.write_with_cursor(updates.collect(), cursor)
    }

    pub(super) fn read_accepted_call(&self, key: KeyDigest) -> Result<Option<AcceptedCall>> {
        self.read_entry(Table::Accepted, &key.0, decode_accepted_call)
    }

    pub(super) fn iterate_accepted_calls(&self) -> impl Iterator<Item = Result<AcceptedCall>> {
        let entries = self.entries.prefix(Table::Accepted.encode_key(&[]));
        let calls = entries.map(|entry| decode_accepted_call(&entry.value()?));
        calls.map(|result| self.mark_damage(result))
    }

    pub(super) fn remove_accepted_calls(&self, keys: &[KeyDigest]) -> Result<()> {
        let mut batch = self.database.batch();
        keys.iter().for_each(|key| batch.remove(&self.entries, Table::Accepted.encode_key(&key.0)));
        Ok(batch.commit()?)
    }

    pub(super) fn read_keyless_use_ms(&self, operation: &Operation) -> Result<Option<u64>> {
        self.read_value(Table::KeylessUses, &encode(operation))
    }

    /// Adds operations with their timestamps, which are in ledger order, and stores `cursor`.
    pub(super) fn append_keyless_uses(
        &self,
        uses: &[(Operation, u64)],
        cursor: &mut LaneCursor,
    ) -> Result<()> {
        let updates = uses.iter().map(|(operation, time_ms)| {
            (Table::KeylessUses.encode_key(&encode(operation)), Some(encode(time_ms)))
        });
        self.write_with_cursor(Vec::from_iter(updates.collect::<HashMap<_, _>>()), cursor)
    }

    /// `Some` if format version 3 completed its index, with the time of the last transfer in it.
    pub(super) fn read_legacy_keyless_history(&self) -> Result<Option<Option<u64>>> {
        self.read_entry(Table::KeylessHistory, &[], decode_extended_value)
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
            batch.insert(&self.entries, key, encode(&(call, &call.submission.extension)));
        }
        Ok(batch.commit()?)
    }

    fn compute_totals(
        &self,
        records: &[(KeyDigest, CallRecord)],
    ) -> Result<impl Iterator<Item = (Budget, Total)>> {
        let mut totals = HashMap::<Budget, (Height, Total)>::new();
        for (key, record) in records {
            let Some((budget, amount)) = record.get_spending() else { continue };
            let (counted_height, total) = match totals.entry(budget) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let stored = self.read_total(budget)?;
                    entry.insert((stored.height, stored))
                }
            };
            // A record at a counted height is new if it comes from a gap that is being filled.
            if record.height > *counted_height || self.read_key(*key)?.is_none() {
                total.add_amount(amount, record.height);
            }
        }
        Ok(totals.into_iter().map(|(budget, (_, total))| (budget, total)))
    }

    fn read_key(&self, key: KeyDigest) -> Result<Option<StoredKey>> {
        self.read_entry(Table::Records, &key.0, StoredKey::decode)
    }

    fn read_total(&self, budget: Budget) -> Result<Total> {
        Ok(self.read_value(Table::Totals, &encode(&budget))?.unwrap_or_default())
    }

    fn read_value<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> Result<Option<T>> {
        self.read_entry(table, key, decode_value)
    }

    fn read_entry<T>(
        &self,
        table: Table,
        key: &[u8],
        decode: impl Fn(&[u8]) -> Result<T>,
    ) -> Result<Option<T>> {
        let read =
            || self.entries.get(table.encode_key(key))?.map(|bytes| decode(&bytes)).transpose();
        self.mark_damage(read())
    }

    fn mark_damage<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(SubmitterError::is_damage) {
            std::fs::write(&self.marker_path, "").map_err(fjall::Error::from)?;
        }
        result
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

/// For a type that has gained trailing fields. Those that `bytes` lacks are zero or `None`.
fn decode_extended_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    let mut reader = bytes.chain(io::repeat(0).take(size_of::<T>() as u64));
    Ok(T::deserialize_reader(&mut reader).map_err(fjall::Error::from)?)
}

fn decode_accepted_call(bytes: &[u8]) -> Result<AcceptedCall> {
    let (mut call, extension): (AcceptedCall, _) = decode_extended_value(bytes)?;
    call.submission.extension = extension;
    Ok(call)
}

fn open_file(path: &Path) -> Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    Ok(file.map_err(fjall::Error::from)?)
}

#[cfg(test)]
mod tests;
