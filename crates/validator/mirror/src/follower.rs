//! The two threads that follow the ledger. One fetches certified batches. The other replays, stores
//! and publishes them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use rayon::ThreadPool;
use silverbrook_audit::HistoryVerifier;
use silverbrook_read_store::maintenance::check_stop;
use silverbrook_runtime::NodeError;
use silverbrook_runtime::finalized::{FinalizedEvent, FinalizedHead};
use silverbrook_storage::{ArchiveSet, StorageError};
use silverbrook_sync::{Client, SyncError};
use silverbrook_types::{Epoch, FinalityHeader, FinalizedBatch, Height};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::services::Handles;
use crate::transport::HttpTransport;

/// Bound on the batches that wait for their replay, and on those that share one fsync.
pub(crate) const QUEUE_CAPACITY: usize = 32;
/// One download ends after this many heights, so that repairs and new validators get their turn.
const MAX_DOWNLOAD_HEIGHTS: u64 = 4096;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// A round of repair may take this long, and the next starts as long after it.
const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// Between attempts to read damaged or missing heights from the archives, each of which lists all files.
const ARCHIVE_REPAIR_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Fetcher {
    pub handles: Arc<Handles>,
    pub runtime: Handle,
    pub pool: Arc<ThreadPool>,
    pub queue: Sender<Arc<FinalizedBatch>>,
    /// The last height that is queued or stored.
    pub height: Height,
}

impl Fetcher {
    /// Runs until the services stop. It stops them when they have to start again from the store.
    pub fn fetch_heights(mut self) -> Result<(), NodeError> {
        let (handles, pool) = (self.handles.clone(), self.pool.clone());
        let transport = HttpTransport::new(handles.clone(), self.runtime.clone());
        let client = Client {
            transport: &transport,
            storage: &handles.storage,
            epochs: &handles.epochs,
            verify_aggregate: &|_, _| Err("a mirror skips no height".into()),
            verification_pool: &pool,
            timeout: RESPONSE_TIMEOUT,
            max_account_count: 0,
        };
        if let Err(error) = self.read_archives() {
            tracing::warn!(%error, "cannot read the archives, so validators must supply their heights");
        }
        let [mut repair_at, mut archive_repair_at, mut archive_read_at] = [Instant::now(); 3];
        while !handles.supervisor.is_stopping() {
            let mut result = self.fetch_next_heights(&client);
            // The archives may have grown, or reach into epochs that were unknown at the start.
            if result.is_err() && archive_read_at <= Instant::now() {
                if let Err(error) = self.read_archives() {
                    tracing::debug!(%error, "cannot read the archives");
                }
                archive_read_at = Instant::now() + ARCHIVE_REPAIR_INTERVAL;
            }
            if archive_repair_at <= Instant::now() && !handles.storage.list_gaps().is_empty() {
                if let Err(error) = self.repair_from_archives() {
                    tracing::warn!(%error, "cannot repair the store from the archives");
                }
                archive_repair_at = Instant::now() + ARCHIVE_REPAIR_INTERVAL;
            }
            if repair_at <= Instant::now() && !handles.storage.list_gaps().is_empty() {
                result = result.and(repair_history(&client));
                repair_at = Instant::now() + REPAIR_INTERVAL;
            }
            handles.progress.set_storage_state(&handles.storage);
            match result {
                Ok(()) | Err(SyncError::Stopped | SyncError::Interrupted) => {}
                Err(SyncError::Storage(error)) => return Err(error.into()),
                Err(error @ SyncError::Contradiction(_)) => {
                    return Err(NodeError::Halted(error.to_string()));
                }
                Err(error) => handles.progress.report_failure(format!(
                    "{error}; if the validators have pruned it, put archives of it into {}",
                    handles.archive_directory.display()
                )),
            }
            if handles.has_new_timeline() {
                tracing::info!("a quorum has restarted the ledger; starting again");
                handles.supervisor.request_stop();
            }
        }
        Ok(())
    }

    /// Queues the heights that the archives have beyond the store.
    fn read_archives(&mut self) -> Result<(), SyncError> {
        let last_epoch = self.handles.epochs.get_latest().epoch();
        // A reader of archives appends their seals to its chain, and a restart may have discarded those.
        let epochs = self.handles.epochs.copy_through(last_epoch);
        let archives = ArchiveSet::list(&self.handles.archive_directory, &epochs)?;
        let heights = self.height.next().0..u64::MAX;
        let visited = archives.visit_heights(heights, |_, finalized| {
            let header = finalized.header();
            match header.height == self.height.next() && header.epoch <= last_epoch {
                true => self.queue_batch(finalized),
                false => Err(SyncError::Interrupted),
            }
        });
        match visited {
            Err(SyncError::Interrupted) => Ok(()),
            visited => Ok(visited?.and(archives.into_first_defect().map_or(Ok(()), Err))?),
        }
    }

    /// Stores the damaged heights that the archives have.
    fn repair_from_archives(&self) -> Result<(), StorageError> {
        let Handles { epochs, storage, supervisor, archive_directory, .. } = &*self.handles;
        let epochs = epochs.copy_through(epochs.get_latest().epoch());
        let archives = ArchiveSet::list(archive_directory, &epochs)?;
        storage.repair_history(&archives, &|_| check_stop(supervisor))
    }

    fn fetch_next_heights(&mut self, client: &Client) -> Result<(), SyncError> {
        let mut heights = self.handles.certified_height.subscribe();
        let wait = async {
            timeout(IDLE_INTERVAL, heights.wait_for(|it| *it > self.height)).await.is_ok()
        };
        self.runtime.block_on(wait);
        // The chain has the epoch of each height that was certified before it is read.
        let last_height = (*heights.borrow()).min(self.height + MAX_DOWNLOAD_HEIGHTS);
        self.adopt_seals()?;
        let heights = self.height.next()..last_height.next();
        client.fetch_batches(heights, &|_, _| true, |finalized| self.queue_batch(finalized.clone()))
    }

    /// The services keep one timeline, so they adopt no restart.
    fn adopt_seals(&self) -> Result<(), SyncError> {
        let Handles { epochs, storage, validators, .. } = &*self.handles;
        let seals =
            validators.client.epochs().list_seals(epochs.get_latest().epoch(), Epoch(u32::MAX));
        if self.handles.has_new_timeline() {
            return Err(SyncError::Interrupted);
        } else if !seals.is_empty() {
            epochs.append_trusted_seals(&seals).map_err(StorageError::from)?;
            storage.write_epochs(epochs)?;
        }
        Ok(())
    }

    fn queue_batch(&mut self, finalized: FinalizedBatch) -> Result<(), SyncError> {
        self.height = finalized.header().height;
        select_biased! {
            recv(self.handles.supervisor.get_stop_receiver()) -> _ => Err(SyncError::Stopped),
            send(self.queue, Arc::new(finalized)) -> result => result.map_err(|_| SyncError::Stopped),
        }
    }
}

/// Fetches damaged heights again. It never gives one up as pruned.
fn repair_history(client: &Client) -> Result<(), SyncError> {
    let started_at = Instant::now();
    client.backfill_history(0, usize::MAX, &|| started_at.elapsed() > REPAIR_INTERVAL)
}

/// Runs until the services stop. Fails at a certified batch that breaks a rule.
pub(crate) fn replay_heights(
    handles: &Handles,
    mut verifier: HistoryVerifier,
    queue: &Receiver<Arc<FinalizedBatch>>,
    pool: &ThreadPool,
) -> Result<(), NodeError> {
    while let Some(first) = handles.supervisor.receive(queue) {
        let unchecked_count = verifier.count_unchecked_keys();
        let mut group =
            Vec::from_iter([first].into_iter().chain(queue.try_iter()).take(QUEUE_CAPACITY));
        match pool
            .install(|| verifier.verify_batches(&Vec::from_iter(group.iter().map(|it| &**it))))
        {
            Ok(next) => verifier = next,
            Err(error) => {
                group.retain(|finalized| finalized.header().height < error.height);
                store_batches(handles, group)?;
                return Err(NodeError::Halted(error.to_string()));
            }
        }
        store_batches(handles, group)?;
        if verifier.count_unchecked_keys() > unchecked_count {
            let height = handles.storage.get_finalized_height();
            tracing::warn!(%height, "a request has a key that only earlier releases accept, so it may have paid twice; `history verify` names it");
        }
    }
    Ok(())
}

fn store_batches(handles: &Handles, batches: Vec<Arc<FinalizedBatch>>) -> Result<(), NodeError> {
    handles.storage.append_replayed(&batches)?;
    for batch in batches {
        let FinalityHeader { height, timestamp_ms, .. } = *batch.header();
        let (head, metrics) = (FinalizedHead { height, timestamp_ms }, &handles.progress.metrics);
        metrics.finalized_batches.inc();
        metrics.finalized_operations.inc_by(batch.batch.count_operations() as u64);
        handles.finalized_head.send_replace(head);
        handles.progress.set_finalized(head);
        handles.receipts.wake_waiters(&batch);
        handles.finalized_events.send(FinalizedEvent::Batch { batch, ordered_at: None }).ok();
    }
    Ok(())
}
