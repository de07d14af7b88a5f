//! A local index of the member's runs and checked payments, in SQLite, which several commands use at once.
//!
//! The ledger is the record, so the index may be lost or old. It alone knows which results this
//! host has reported; without that, an equal command is in doubt.

mod buckets;
mod coverage;
mod integrity;
mod rewrite;
mod runs;
mod sync;

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{
    Connection, ErrorCode, OptionalExtension, Params, Transaction, TransactionBehavior,
};
use silverbrook_client::EpochId;
use silverbrook_types::{GenesisRoot, Height, KeyDigest, LedgerClock, MemberIndex};

pub(crate) use self::coverage::{ProgramHits, ProgramQuery};
use self::integrity::{decode_value, encode_value};
pub use self::runs::RunList;
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::matching::Class;
use crate::name::RunId;
use crate::record::{SavedTransfer, compute_position};
use crate::{LedgerTime, SavedCall};

/// SQLite takes milliseconds as a 32-bit integer.
const MAX_BUSY_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);

/// In the table `fingerprints`, the namespace of a call. That of a transfer is its [`Class`].
const CALL_NAMESPACE: u8 = Class::ALL.len() as u8;

/// Each column named `value` is in Borsh, followed by a checksum. A commit is durable when it returns.
const SCHEMA: &str = "
    PRAGMA synchronous = FULL;
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA cache_size = -262144;
    CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS epoch (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS fingerprint_sums (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS transfers (position INTEGER PRIMARY KEY, run BLOB, value BLOB);
    CREATE INDEX IF NOT EXISTS transfers_by_run ON transfers (run) WHERE run IS NOT NULL;
    CREATE TABLE IF NOT EXISTS fingerprints (
        fingerprint INTEGER, namespace INTEGER, position INTEGER,
        PRIMARY KEY (fingerprint, namespace, position)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS program_segments (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS program_buckets (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS runs (id BLOB PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS last_files (run BLOB PRIMARY KEY, height INTEGER, value BLOB);
    CREATE TABLE IF NOT EXISTS reservations (key BLOB PRIMARY KEY, expiry_ms INTEGER);
    CREATE TABLE IF NOT EXISTS calls (position INTEGER PRIMARY KEY, key BLOB, value BLOB);
    CREATE TABLE IF NOT EXISTS attempts (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS discarded_rejections (
        run BLOB, value BLOB, PRIMARY KEY (run, value)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS reported (id BLOB PRIMARY KEY) WITHOUT ROWID;
";

pub struct Index {
    connection: Connection,
    /// Of the ledger, at the last synchronization.
    clock: RefCell<LedgerClock>,
}

/// While this stays the same, the index only gains heights, all of one timeline.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct IndexVersion {
    pub epoch: EpochId,
    deletion_count: u64,
}

/// With the key that its command generated. Formats 3 and 4 had none. A call is stored once, and has a
/// fingerprint for its contents and for its key.
pub(crate) type StoredCall = (SavedCall, Option<[u8; 16]>);

/// How much of the ledger the index holds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// For the runs.
    lane_height: Height,
    /// For the other checked payments. It is lower only after a migration.
    feed_height: Height,
    /// The last link of the lane that was pruned before it was read.
    pub gap: LedgerTime,
    /// The same for the other payments.
    feed_gap: LedgerTime,
    /// The highest `covered_height` of a checkpoint.
    covered_height: Height,
    /// Through this height, the index has the unchecked payments or their fingerprints, but see
    /// `migrated_height`.
    pub program_height: Height,
    /// Both gaps are above this height.
    gap_start: Height,
    /// Format 3 or 4 stored the payments through this height. It omitted the keyed ones without a reference, and
    /// did not tell a gateway's rows from the payments of programs.
    pub migrated_height: Height,
    /// Formats 3 to 5 stored the checked payments through this height, without the keys of their calls.
    pub reread_height: Height,
    /// The calls that formats 3 to 5 stored through this time could not be read again, so their keys are unknown.
    name_gap: LedgerTime,
    /// Format 5 raised `program_height` past the debits under grants.
    lacks_debits: bool,
    /// Its `program_height`, through which no program has paid with a key, but see `migrated_height`.
    pub keyless_height: Height,
    /// How often heights were deleted, after a restart or to read a gap again.
    deletion_count: u64,
    /// The rows of the table `program_segments`.
    segment_count: u32,
    /// The entries of this many first segments are in the table `program_buckets` instead.
    merged_count: u16,
}

/// Where a host keeps the index of `member`, relative to its other state.
pub fn get_index_directory(root: GenesisRoot, member: MemberIndex) -> String {
    format!("payment-index/{:.16}-{member}", root.to_string())
}

impl Index {
    pub const FILE_NAME: &str = "index.sqlite";

    /// Starts empty if the file is missing or damaged. An empty `path` gives a temporary index. A
    /// command waits up to `timeout` for another's transaction.
    pub fn open(path: &Path, timeout: Duration) -> Result<Self> {
        let open_connection = || {
            let connection = Connection::open(path)?;
            connection.busy_timeout(timeout.min(MAX_BUSY_TIMEOUT))?;
            connection.set_prepared_statement_cache_capacity(32);
            connection.execute_batch(SCHEMA).map(|()| connection)
        };
        let connection = open_connection().or_else(|error| match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
                tracing::warn!("{} is damaged, and is rebuilt from the ledger", path.display());
                std::fs::remove_file(path).map_or(Err(error), |()| open_connection())
            }
            _ => Err(error),
        });
        let index = Self { connection: connection?, clock: RefCell::default() };
        index.migrate_format().map(|()| index)
    }

    /// Records that the user has seen that the run or request with `id` is paid.
    pub(crate) fn mark_reported(&self, id: &[u8]) -> Result<()> {
        self.execute_statement("INSERT OR IGNORE INTO reported VALUES (?)", [id])
    }

    /// Records that the user has seen the results of `calls`, and the end of the attempt with `attempt_key`.
    pub(crate) fn mark_calls_reported(
        &self,
        attempt_key: Option<KeyDigest>,
        calls: &[SavedCall],
    ) -> Result<()> {
        self.run_transaction(TransactionBehavior::Immediate, || {
            calls.iter().try_for_each(|saved| self.mark_reported(&saved.request_id.0))?;
            self.execute_statement(
                "DELETE FROM attempts WHERE key = ?",
                [attempt_key.map(|it| it.0)],
            )
        })
    }

    pub(crate) fn is_reported(&self, id: &[u8]) -> Result<bool> {
        self.has_row("SELECT 1 FROM reported WHERE id = ?", [id])
    }

    /// Records that a call with `key` may execute above `time`.
    pub(crate) fn add_attempt(&self, key: KeyDigest, time: LedgerTime) -> Result<()> {
        self.execute_statement("REPLACE INTO attempts VALUES (?, ?)", (key.0, encode_value(&time)))
    }

    pub(crate) fn find_attempt(&self, key: KeyDigest) -> Result<Option<LedgerTime>> {
        self.read_value("SELECT value FROM attempts WHERE key = ?", [key.0])
    }

    /// The last applied call with `key`.
    pub(crate) fn find_call(&self, key: KeyDigest) -> Result<Option<StoredCall>> {
        let fingerprint = Fingerprint::from_digest(key);
        self.read_snapshot(|| self.check_fingerprints([fingerprint]))?;
        let query = "SELECT value FROM fingerprints LEFT JOIN calls USING (position)
                     WHERE fingerprint = ? AND namespace = ? ORDER BY fingerprints.position DESC";
        self.read_value(query, (fingerprint.0, CALL_NAMESPACE))
    }

    /// The applied calls with `key` from the position `start` on, newest first.
    pub(crate) fn list_calls(&self, key: KeyDigest, start: i64) -> Result<Vec<StoredCall>> {
        let fingerprint = Fingerprint::from_digest(key);
        self.read_snapshot(|| self.check_fingerprints([fingerprint]))?;
        let query = "SELECT value FROM fingerprints LEFT JOIN calls USING (position)
                     WHERE fingerprint = ? AND namespace = ? AND fingerprints.position >= ?
                     ORDER BY fingerprints.position DESC";
        self.list_values(query, (fingerprint.0, CALL_NAMESPACE, start))
    }

    pub(crate) fn find_transfer(&self, position: i64) -> Result<Option<SavedTransfer>> {
        self.read_value("SELECT value FROM transfers WHERE position = ?", [position])
    }

    /// The positions of the stored transfers at `height`.
    pub(crate) fn list_positions(&self, height: Height) -> Result<HashSet<i64>> {
        let query = "SELECT position FROM transfers WHERE position >= ? AND position < ?";
        let bounds = [height, height.next()].map(|height| compute_position(height, 0));
        let mut statement = self.connection.prepare_cached(query)?;
        Ok(statement.query_map(bounds, |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// The key of the oldest reservation that is open at `now_ms`.
    pub(crate) fn find_reservation(&self, now_ms: u64) -> Result<Option<KeyDigest>> {
        let query = "SELECT key FROM reservations WHERE expiry_ms >= ? ORDER BY expiry_ms, key";
        let mut statement = self.connection.prepare_cached(query)?;
        Ok(statement.query_row([now_ms as i64], |row| row.get(0)).optional()?.map(KeyDigest))
    }

    pub(crate) fn read_progress(&self) -> Result<Progress> {
        Ok(self.read_value("SELECT value FROM progress", [])?.unwrap_or_default())
    }

    /// The end of the history that was pruned before it was read. Any row may repeat a payment in it.
    pub(crate) fn find_gap(&self) -> Result<Option<LedgerTime>> {
        let Progress { gap, feed_gap, .. } = self.read_progress()?;
        let last = std::cmp::max_by_key(gap, feed_gap, |gap| gap.height);
        Ok((last.height > Height(0)).then_some(last))
    }

    /// Whether the checked payments at `height` may have been pruned before they were read.
    pub(crate) fn is_in_gap(&self, height: Height) -> Result<bool> {
        Ok(self.find_gap()?.is_some_and(|gap| height <= gap.height))
    }

    /// The Unix time of a header's `timestamp_ms`.
    pub(crate) fn convert_timestamp_ms(&self, timestamp_ms: u64) -> u64 {
        self.clock.borrow().to_unix_ms(timestamp_ms)
    }

    /// The paid and rejected rows of `run` above the height `after`, in ledger order.
    pub(crate) fn list_rows(&self, run: RunId, after: Height) -> Result<Vec<SavedTransfer>> {
        let query = "SELECT value FROM transfers WHERE run = ? AND position >= ? ORDER BY position";
        self.list_values(query, (run.0, compute_position(after.next(), 0)))
    }

    /// The lowest stored fingerprint that is not below `start`.
    pub(crate) fn seek_fingerprint(&self, start: Fingerprint) -> Result<Option<Fingerprint>> {
        let query = "SELECT min(fingerprint) FROM fingerprints WHERE fingerprint >= ?";
        let found: Option<i64> =
            self.connection.prepare_cached(query)?.query_row([start.0], |row| row.get(0))?;
        Ok(found.map(Fingerprint))
    }

    /// Visits the paid transfers of `class` with `fingerprint`, newest first.
    pub(crate) fn visit_transfers(
        &self,
        fingerprint: Fingerprint,
        class: Class,
        mut visit: impl FnMut(SavedTransfer) -> ControlFlow<()>,
    ) -> Result<()> {
        let query = "SELECT value FROM fingerprints LEFT JOIN transfers USING (position)
                     WHERE fingerprint = ? AND namespace = ? ORDER BY fingerprints.position DESC";
        self.visit_values(query, (fingerprint.0, class as u8), |saved| Ok(visit(saved)))
    }

    /// Whether `accepts` holds for a stored transfer above the height `after`.
    pub(crate) fn has_transfer_above(
        &self,
        after: Height,
        accepts: impl Fn(&SavedTransfer) -> bool,
    ) -> Result<bool> {
        let (query, mut is_found) = ("SELECT value FROM transfers WHERE position >= ?", false);
        self.visit_values(query, [compute_position(after.next(), 0)], |saved| {
            is_found = accepts(&saved);
            Ok(if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(is_found)
    }

    /// Gives all reads of `read` one state of the index.
    pub(crate) fn read_snapshot<T>(&self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        match self.connection.is_autocommit() {
            true => self.run_transaction(TransactionBehavior::Deferred, read),
            false => read(),
        }
    }

    /// Like [`Self::read_snapshot`]. `None` unless the index is still at `version`.
    pub(crate) fn read_version<T>(
        &self,
        version: IndexVersion,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<Option<T>> {
        self.read_snapshot(|| self.has_version(version)?.then(read).transpose())
    }

    fn has_version(&self, version: IndexVersion) -> Result<bool> {
        Ok(self.read_value("SELECT value FROM epoch", [])? == Some(version.epoch)
            && self.read_progress()?.deletion_count == version.deletion_count)
    }

    fn run_transaction<T>(
        &self,
        behavior: TransactionBehavior,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let transaction = Transaction::new_unchecked(&self.connection, behavior)?;
        let value = work()?;
        transaction.commit()?;
        Ok(value)
    }

    fn execute_statement(&self, statement: &str, parameters: impl Params) -> Result<()> {
        self.connection.prepare_cached(statement)?.execute(parameters)?;
        Ok(())
    }

    fn has_row(&self, query: &str, parameters: impl Params) -> Result<bool> {
        Ok(self.connection.prepare_cached(query)?.exists(parameters)?)
    }

    fn read_value<T: BorshDeserialize>(
        &self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Option<T>> {
        let mut statement = self.connection.prepare_cached(query)?;
        Ok(statement.query_map(parameters, decode_value)?.next().transpose()?)
    }

    fn list_values<T: BorshDeserialize>(
        &self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Vec<T>> {
        let mut statement = self.connection.prepare_cached(query)?;
        Ok(statement.query_map(parameters, decode_value)?.collect::<Result<_, _>>()?)
    }

    fn visit_values<T: BorshDeserialize>(
        &self,
        query: &str,
        parameters: impl Params,
        mut visit: impl FnMut(T) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut statement = self.connection.prepare_cached(query)?;
        for value in statement.query_map(parameters, decode_value)? {
            if visit(value?)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}
