//! The handle to a data directory: opening it, appending records and reading by height.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::Serialize;
use silverbrook_types::{
    Account, Ed25519PublicKey, FinalityCertificate, FinalizedBatch, GenesisRoot, GrantTable,
    Height, Record, RowOutcome, SignedProof, encode,
};

use crate::backup::check_not_backup;
use crate::balance_tables::TABLES_NAME;
use crate::batch_cache::BatchCache;
use crate::blobs::{AggregateCache, EVIDENCE_NAME};
use crate::clock_steps::ClockMonitor;
use crate::disk::{Directory, DirectoryLock};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{read_value, write_value};
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History, encode_batch};
use crate::index::{INDEX_NAME, Index};
use crate::lanes::TableCache;
use crate::own_log::LiveLog;
use crate::recovery::recover_history;
use crate::restart::{find_highest_stored_height, move_data_above_unbound_restarts};
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::voting_log::{self, VotingLog, VotingState};
use crate::watermark::{HistoryWatermark, is_watermark_lost};
use crate::workers::Workers;
use crate::{ArchiveClaim, Recovered, Result, Snapshot, SnapshotChunk, StorageError};

/// A file whose header names the format version and the ledger.
pub(crate) const MARKER_NAME: &str = "ledger";
pub(crate) const PROOFS_NAME: &str = "proofs";

#[derive(Clone, Debug)]
pub struct Options {
    /// The number of heights below the aggregate whose proofs are kept for lagging peers.
    pub proof_margin: u64,
    pub history_segment_bytes: u64,
    pub proof_segment_bytes: u64,
    /// The growth of the voting log after which a checkpoint replaces it.
    pub voting_log_bytes: u64,
    /// The number of index entries, of 24 bytes each, that are buffered before they are written.
    pub index_buffer_entries: usize,
    /// The least history between two tables of past balances.
    pub min_table_interval_bytes: u64,
    /// Runs first on each thread that maintains the index, for example to lower its priority.
    pub prepare_worker: fn(),
    /// Returns the available and the total bytes of the file system of a path.
    pub read_disk_space: fn(&Path) -> io::Result<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    pub history_bytes: u64,
    pub proof_bytes: u64,
    pub index_bytes: u64,
    pub snapshot_bytes: u64,
    pub total_bytes: u64,
    /// Free space on the directory's file system.
    pub available_bytes: u64,
    /// The first height that was not pruned.
    pub first_height: Height,
    /// The number of finalized heights that have yet to be fetched from peers.
    pub missing_heights: u64,
}

/// An open data directory. Clones share it, and it stays locked until the last is dropped.
#[derive(Clone)]
pub struct Storage {
    _workers: Arc<Workers>,
    pub(crate) store: Arc<Store>,
}

pub(crate) struct Store {
    pub root: Directory,
    pub options: Options,
    pub history: History,
    pub proofs: HeightLog,
    pub snapshots: Snapshots,
    pub index: Index,
    /// Set once the validator knows its member.
    pub own_log: OnceLock<LiveLog>,
    pub lookup_cache: BatchCache,
    pub lane_tables: TableCache,
    pub aggregate: AggregateCache,
    pub archive_claim: Mutex<Option<ArchiveClaim>>,
    pub failing_tasks: Mutex<BTreeSet<&'static str>>,
    pub prunable_gap_height: Mutex<Height>,
    pub clock_monitor: Mutex<ClockMonitor>,
    /// Held while the list of evidence is written.
    pub writing_evidence: Mutex<()>,
    pub voting_log: Mutex<VotingLog>,
    /// Held while the epoch chain is written.
    pub writing_epochs: Mutex<()>,
    /// Held while the finalized height changes.
    finalizing: Mutex<HistoryWatermark>,
    /// Whether history was installed since the last search for a resumable height.
    pub has_new_history: AtomicBool,
    is_poisoned: AtomicBool,
    _lock: DirectoryLock,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            proof_margin: 256,
            history_segment_bytes: 64 << 20,
            proof_segment_bytes: 16 << 20,
            voting_log_bytes: 16 << 20,
            index_buffer_entries: 1 << 18,
            min_table_interval_bytes: 256 << 20,
            prepare_worker: || {},
            read_disk_space: |path| {
                fs4::statvfs(path).map(|it| (it.available_space(), it.total_space()))
            },
        }
    }
}

impl Storage {
    /// Prepares `directory` for a validator that has never voted on this ledger. A validator that
    /// lost its directory must only [`open`](Self::open) a new one. It may be repeated until then.
    pub fn init(
        directory: &Path,
        genesis_root: GenesisRoot,
        identity_key: Ed25519PublicKey,
    ) -> Result<()> {
        let root = Directory::new(directory, genesis_root);
        root.create()?;
        let _lock = root.lock()?;
        if !is_unopened(&root, identity_key) {
            check_unused(&root)?;
            VotingLog::init(&root, identity_key)?;
        }
        write_value(&root, MARKER_NAME, &()).map(drop)
    }

    /// Opens and repairs `directory`. An empty or missing one opens without a safety record.
    pub fn open(
        directory: &Path,
        genesis_root: GenesisRoot,
        options: Options,
    ) -> Result<(Self, Recovered)> {
        let root = Directory::new(directory, genesis_root);
        check_not_backup(&root)?;
        root.create()?;
        let lock = root.lock()?;
        let marker = tolerate_loss(read_value::<()>(&root, MARKER_NAME))?;
        let has_lost_watermark = is_watermark_lost(&root)?;
        // These come first because they free space.
        for name in [".", HISTORY_NAME, SNAPSHOTS_NAME, INDEX_NAME, EVIDENCE_NAME] {
            root.get_child(name).prepare()?;
        }
        if directory.join(TABLES_NAME).exists() {
            root.get_child(TABLES_NAME).prepare()?;
        }
        if marker.is_some() {
            // Raises its version, so that an older release refuses what follows instead of repairing it.
            write_value(&root, MARKER_NAME, &())?;
        }
        let voting_log = VotingLog::open(&root, options.voting_log_bytes)?;
        // Every start of a later release than release 2 names the owner.
        if voting_log.state.extension.owner.is_none() {
            move_data_above_unbound_restarts(&root)?;
        }
        let mut batches =
            HeightLog::open(root.get_child(HISTORY_NAME), options.history_segment_bytes)?;
        let proofs = HeightLog::open(root.get_child(PROOFS_NAME), options.proof_segment_bytes)?;
        if has_lost_watermark {
            batches.watermark = find_highest_stored_height(&root)?;
        }
        let watermark = HistoryWatermark::create(&batches.directory, batches.watermark)?;
        let store = Arc::new(Store {
            history: History::new(&root, batches)?,
            proofs,
            snapshots: Snapshots(root.get_child(SNAPSHOTS_NAME)),
            index: Index::open(root.get_child(INDEX_NAME), options.index_buffer_entries)?,
            own_log: OnceLock::new(),
            lookup_cache: BatchCache::new(),
            lane_tables: TableCache::default(),
            aggregate: AggregateCache::load(&root)?,
            archive_claim: Mutex::default(),
            failing_tasks: Mutex::default(),
            prunable_gap_height: Mutex::default(),
            clock_monitor: ClockMonitor::load(&root)?.into(),
            writing_evidence: Mutex::new(()),
            voting_log: Mutex::new(voting_log),
            writing_epochs: Mutex::new(()),
            finalizing: Mutex::new(watermark),
            has_new_history: AtomicBool::new(false),
            is_poisoned: AtomicBool::new(false),
            root,
            options,
            _lock: lock,
        });
        if marker.is_none() {
            write_value(&store.root, MARKER_NAME, &())?;
        }
        store.history.rewrite_pruned_gaps()?;
        let storage = Self { _workers: Arc::new(Workers::spawn(&store)?), store };
        let recovered = storage.recover()?;
        Ok((storage, recovered))
    }

    /// Returns the state from which to start, as [`Self::open`] does. After a state sync, it moves
    /// the finalized height to the end of the installed history.
    pub fn recover(&self) -> Result<Recovered> {
        let store = &*self.store;
        let mut watermark = store.finalizing.lock();
        self.check_poison()?;
        let read_snapshot = |height| store.snapshots.read(height);
        let recover = || recover_history(&store.history, store.snapshots.list()?, read_snapshot);
        let mut recovered = recover()?;
        if recovered.state.finalized.is_none() && store.history.get_first_height() > Height(1) {
            // The validator starts from genesis, so it may have to store and read every height.
            store.history.set_first_height(Height(1))?;
            recovered = recover()?;
        }
        let finalized = recovered.state.finalized.as_ref().map(|last| last.statement);
        store.history.set_finalized(finalized);
        watermark.raise_height(self.get_finalized_height())?;
        let mut log = store.voting_log.lock();
        if log.state.evict_finalized(finalized) {
            self.run_or_poison(|| log.write_checkpoint())?;
        }
        let voting = &log.state;
        recovered.state.safety = voting.safety.clone();
        recovered.state.batches = voting.batches.values().cloned().collect();
        recovered.state.proved = voting.proved.values().map(|(header, _)| *header).collect();
        Ok(recovered)
    }

    /// A height above the finalized one that [`Self::recover`] would now reach.
    pub fn find_resumable_height(&self) -> Result<Option<Height>> {
        let history = &self.store.history;
        let find_stored = || {
            Some(self.get_finalized_height().next())
                .filter(|next| history.log.get_stored().contains(&next.0))
        };
        // An append stores a height before it finalizes it, so only a check under its lock counts.
        let stored = find_stored().and_then(|_| {
            let _finalizing = self.store.finalizing.lock();
            find_stored()
        });
        let has_new_history = self.store.has_new_history.swap(false, Ordering::Relaxed);
        if stored.is_none() && has_new_history && self.read_top_certificate()?.is_some() {
            // The next height may be pruned, while a repair has made a later snapshot usable.
            let snapshots = &self.store.snapshots;
            let recovered = recover_history(history, snapshots.list()?, |height| {
                snapshots.read_if_intact(height)
            })?;
            let height = recovered.state.finalized.map(|last| last.statement.height);
            return Ok(height.filter(|&height| height > self.get_finalized_height()));
        }
        match stored.map(|height| history.read_batch(height)) {
            None | Some(Err(StorageError::Missing { .. } | StorageError::Pruned { .. })) => {
                Ok(None)
            }
            Some(result) => result.map(|_| stored),
        }
    }

    /// Makes `records` durable as one group: one fsync for all that are not [`Record::Finalized`],
    /// and two for those that are. The two kinds share no lock, so a caller with a thread for each
    /// never makes a vote wait for a proof. A height that is already finalized is skipped.
    ///
    /// An error is fatal: every later call fails too.
    pub fn append(&self, records: &[Record]) -> Result<()> {
        let (mut voting, mut finalized) = (Vec::new(), Vec::new());
        for record in records {
            match record {
                Record::Finalized { batch, proof } => finalized.push((&**batch, Some(&**proof))),
                record => voting.push(record),
            }
        }
        if !voting.is_empty() {
            let mut log = self.store.voting_log.lock();
            self.run_or_poison(|| log.append(&voting, self.store.history.get_finalized()))?;
        }
        if !finalized.is_empty() {
            let mut watermark = self.store.finalizing.lock();
            self.run_or_poison(|| self.append_finalized(finalized, &mut watermark))?;
        }
        Ok(())
    }

    /// Like [`Self::append`], for finalized heights that the caller has replayed, and so needs no proof of.
    pub fn append_replayed(&self, batches: &[Arc<FinalizedBatch>]) -> Result<()> {
        let records = batches.iter().map(|batch| (&**batch, None)).collect();
        let mut watermark = self.store.finalizing.lock();
        self.run_or_poison(|| self.append_finalized(records, &mut watermark))
    }

    /// Atomically stores the state after the batch at `height`, and removes obsolete snapshots.
    /// The snapshot of height 0 is never removed.
    pub fn write_snapshot(
        &self,
        height: Height,
        quotas: &[u32],
        accounts: impl ExactSizeIterator<Item = Account>,
        grants: &GrantTable,
    ) -> Result<()> {
        self.store.snapshots.0.recreate()?;
        self.store.snapshots.write(height, quotas, accounts, grants)?;
        let _aggregate = self.store.aggregate.value.lock();
        let finalized = self.get_finalized_height();
        self.store.snapshots.remove_obsolete(self.store.aggregate.get_height(), finalized)
    }

    pub fn get_finalized_height(&self) -> Height {
        self.store.history.get_finalized_height()
    }

    pub fn read_batch(&self, height: Height) -> Result<Arc<FinalizedBatch>> {
        self.store.history.check_finalized(height)?;
        self.store.history.read_batch(height).map(Arc::new)
    }

    /// The batch in its compact encoding, for [`decode_certified_batch`](crate::decode_certified_batch).
    /// It may be above the finalized height, because a peer may need it to repair its own damage.
    pub fn read_encoded_batch(&self, height: Height) -> Result<Vec<u8>> {
        self.store.history.read_encoded(height)
    }

    pub fn read_certificate(&self, height: Height) -> Result<FinalityCertificate> {
        self.store.history.check_finalized(height)?;
        self.store.history.read_certificate(height)
    }

    /// Returns `None` if the proof was deleted, damaged or never stored.
    pub fn read_proof(&self, height: Height) -> Result<Option<Arc<SignedProof>>> {
        Ok(self.store.proofs.read(height.0)?.and_then(|bytes| borsh::from_slice(&bytes).ok()))
    }

    /// The last height whose timestamp is at most `timestamp_ms`, or 0.
    pub fn find_height_by_time(&self, timestamp_ms: u64) -> Result<Height> {
        self.store.history.find_height_by_time(timestamp_ms)
    }

    /// The first height that a validator needs in order to start from the snapshot at
    /// `snapshot_height`: the last batch before that height's deduplication window.
    pub fn find_window_start(&self, snapshot_height: Height) -> Result<Height> {
        self.store.history.find_window_start(snapshot_height)
    }

    /// Heights in increasing order.
    pub fn list_snapshots(&self) -> Result<Vec<Height>> {
        self.store.snapshots.list()
    }

    /// Returns `None` if the snapshot is absent or damaged.
    pub fn read_snapshot(&self, height: Height) -> Result<Option<Snapshot>> {
        self.store.snapshots.read(height)
    }

    pub fn read_snapshot_chunk(
        &self,
        height: Height,
        chunk_index: u32,
    ) -> Result<Option<SnapshotChunk>> {
        self.store.snapshots.read_chunk(height, chunk_index)
    }

    /// Inspects every file, so call it on a timer and not per request.
    pub fn get_usage(&self) -> Result<Usage> {
        let (path, history) = (&self.store.root.path, &self.store.history);
        let mut usage = Usage {
            available_bytes: fs4::available_space(path).context("inspect", path)?,
            first_height: history.find_first_unpruned(),
            missing_heights: history.count_missing_heights(),
            ..Usage::default()
        };
        // A file that vanishes during the walk uses no space.
        for entry in walkdir::WalkDir::new(path).into_iter().flatten() {
            let metadata = entry.metadata().ok().filter(|metadata| metadata.is_file());
            let bytes = metadata.map_or(0, |metadata| metadata.len());
            usage.total_bytes += bytes;
            let parent = entry.path().parent().filter(|_| entry.depth() == 2);
            match parent.and_then(|parent| parent.file_name()?.to_str()) {
                Some(HISTORY_NAME) => usage.history_bytes += bytes,
                Some(PROOFS_NAME) => usage.proof_bytes += bytes,
                Some(INDEX_NAME) => usage.index_bytes += bytes,
                Some(SNAPSHOTS_NAME | TABLES_NAME) => usage.snapshot_bytes += bytes,
                _ => {}
            }
        }
        Ok(usage)
    }

    fn append_finalized(
        &self,
        mut records: Vec<(&FinalizedBatch, Option<&SignedProof>)>,
        watermark: &mut HistoryWatermark,
    ) -> Result<()> {
        let finalized = self.get_finalized_height();
        records.retain(|(batch, _)| batch.header().height > finalized);
        let Some((last, _)) = records.last() else { return Ok(()) };
        let mut batches = Vec::new();
        for ((batch, _), height) in records.iter().zip(finalized.next().0..) {
            let (actual, expected) = (batch.header().height, Height(height));
            if actual != expected {
                return Err(StorageError::NonConsecutive { actual, expected });
            }
            batches.push((height, encode_batch(batch)?));
            // The indexer holds the read lock for a whole batch, and receipts must not wait for that.
            if batch.outcomes.iter().any(|outcome| matches!(outcome, RowOutcome::Opened(_))) {
                self.store.history.owners.write().record_opened(&batch.batch, &batch.outcomes);
            }
        }
        // Proofs go first, so that a height that survives a crash has its proof.
        let proofs = records
            .iter()
            .filter_map(|(batch, proof)| Some((batch.header().height.0, encode((*proof)?))));
        self.append_or_repair(&self.store.proofs, &Vec::from_iter(proofs))?;
        self.append_or_repair(&self.store.history.log, &batches)?;
        watermark.raise_height(last.header().height)?;
        self.store.history.set_finalized(Some(*last.header()));
        Ok(())
    }

    pub(crate) fn run_or_poison(&self, write: impl FnOnce() -> Result<()>) -> Result<()> {
        self.check_poison()?;
        write().inspect_err(|_| self.store.is_poisoned.store(true, Ordering::SeqCst))
    }

    fn check_poison(&self) -> Result<()> {
        if self.store.is_poisoned.load(Ordering::SeqCst) {
            Err(StorageError::Poisoned)
        } else {
            Ok(())
        }
    }
}

/// Whether `root` has the voting log that [`Storage::init`] wrote for `owner`. Every open raises its generation.
fn is_unopened(root: &Directory, owner: Ed25519PublicKey) -> bool {
    !root.path.join(HISTORY_NAME).exists()
        && VotingState::read(root).is_ok_and(|(state, generation)| {
            generation == 0 && state.extension.owner == Some(owner)
        })
}

/// Fails if `root` holds a validator's state.
pub(crate) fn check_unused(root: &Directory) -> Result<()> {
    let state_names = [MARKER_NAME, HISTORY_NAME, voting_log::LOG_NAME, voting_log::WATERMARK_NAME];
    if root.list()?.iter().any(|name| state_names.contains(&name.as_str())) {
        return Err(StorageError::AlreadyInitialized { path: root.path.clone() });
    }
    Ok(())
}
