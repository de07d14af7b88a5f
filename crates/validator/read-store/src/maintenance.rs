//! Maintenance of the data directory: scans for damage, lost snapshots, archives and pruning.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, never, select_biased};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::clock::get_unix_ms;
use silverbrook_runtime::metrics::Metrics;
use silverbrook_runtime::supervisor::{Priority, Supervisor};
use silverbrook_storage::{
    Copies, PrunePolicy, Storage, StorageError, adopt_archive_directory, check_archives,
    extend_archive_claim, extend_archives, find_archived_opening, prune_history,
};
use silverbrook_types::{EpochHistory, Height, ValidatorIndex};

use crate::archive_worker::ArchiveWorker;
use crate::{ReadStore, StorageConfig};

const SNAPSHOT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const TABLE_INTERVAL: Duration = Duration::from_secs(60);
const METADATA_INTERVAL: Duration = Duration::from_secs(20);
/// An archive counts for at most this long after it was read.
const MAX_ARCHIVE_CHECK_AGE: Duration = Duration::from_hours(28 * 24);
/// From the end of one scan to the start of the next.
const SCAN_INTERVAL: Duration = Duration::from_secs(60);
/// A terabyte takes 35 hours.
const SCAN_BYTES_PER_SECOND: f64 = 8e6;
const ARCHIVE_STALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_IDLE_MS: u64 = 24 * 3_600_000;
/// The scan pauses after reading this much.
const SCAN_STEP_BYTES: usize = 1 << 20;

pub struct Handles {
    pub config: StorageConfig,
    pub data_dir: PathBuf,
    pub epochs: EpochHistory,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    /// Asks for a batch, even an empty one, that advances the finalized timestamp.
    pub request_heartbeat: Box<dyn Fn() + Send + Sync>,
    /// Each has the archives extended early. It must stay open until the node stops.
    pub archive_requests: Receiver<()>,
    /// `None` for a mirror.
    pub validator: Option<ValidatorIndex>,
    /// The heights through which the archivists hold this history.
    pub attested_heights: Receiver<Height>,
    pub read_store: Arc<ReadStore>,
}

pub fn start_maintenance(handles: &Arc<Handles>) -> Result<(), NodeError> {
    let shared = handles.clone();
    spawn_periodic_task(
        handles,
        "snapshot_check",
        (SNAPSHOT_CHECK_INTERVAL, never()),
        move |_| {
            if shared.storage.needs_snapshot(shared.read_store.get_applied_height())? {
                shared.read_store.request_snapshot();
            }
            Ok(())
        },
    )?;
    let shared = handles.clone();
    spawn_periodic_task(handles, "clock_check", (CLOCK_CHECK_INTERVAL, never()), move |_| {
        observe_clocks(&shared.storage)
    })?;
    let shared = handles.clone();
    spawn_periodic_task(handles, "storage_scan", (SCAN_INTERVAL, never()), move |supervisor| {
        scan_storage(&shared.storage, supervisor)
    })?;
    let shared = handles.clone();
    spawn_periodic_task(handles, "metadata_check", (METADATA_INTERVAL, never()), move |_| {
        shared.storage.write_epochs(&shared.epochs).and(shared.storage.repair_metadata())
    })?;
    let shared = handles.clone();
    spawn_periodic_task(handles, "own_log_check", (METADATA_INTERVAL, never()), move |_| {
        shared.storage.check_own_log(&shared.epochs)
    })?;
    let shared = handles.clone();
    spawn_periodic_task(handles, "balance_tables", (TABLE_INTERVAL, never()), move |supervisor| {
        let read_store = &shared.read_store;
        let size = read_store.read().map(|it| (it.height(), it.state.account_count()));
        let get_current = || read_store.read().map(|current| current.create_snapshot());
        let progress = |_| check_stop(supervisor);
        shared.storage.maintain_balance_tables(size.unwrap_or_default(), get_current, &progress)
    })?;
    let (config, shared) = (&handles.config, handles.clone());
    let interval = config.get_archive_interval();
    let Some(directory) = config.archive_dir.clone() else {
        let prune = move |supervisor: &_| prune_attested(&shared, supervisor);
        return spawn_periodic_task(handles, "pruner", (interval, never()), prune);
    };
    let (failures, storage) =
        (handles.metrics.maintenance_failures.clone(), handles.storage.clone());
    let report_stall = move || {
        // The archives of a volume that hangs may be lost.
        storage.set_archive_claim(None);
        storage.record_task_result::<()>("archiver", &Err(StorageError::StalledArchives));
        failures.inc();
    };
    let worker = ArchiveWorker::start(&handles.supervisor, ARCHIVE_STALL_TIMEOUT, report_stall)?;
    spawn_periodic_task(
        handles,
        "archiver",
        (interval.min(MAX_ARCHIVE_CHECK_AGE), handles.archive_requests.clone()),
        move |_| {
            let archived = archive_history(&shared, &worker, &directory);
            // Others must not prune on the word of an archivist whose own checks fail.
            let claimed = match archived {
                Err(error) if !is_history_gap(&error) => {
                    shared.storage.set_archive_claim(None);
                    Err(error)
                }
                archived => archived.and(renew_archive_claim(&shared, &worker, &directory)),
            };
            claimed.and(derive_archived_quotas(&shared, &worker, &directory))
        },
    )
}

/// A random value from three quarters of `max_limit` up to it. All validators see the same batches, so
/// with equal limits they would start the same background work at once, and slow every vote of a quorum.
pub(crate) fn draw_limit(max_limit: usize) -> usize {
    rand::random_range(max_limit * 3 / 4..=max_limit)
}

/// Runs `task` at once, and again `interval` after each run, or on a request. A failure does not stop the node.
fn spawn_periodic_task(
    handles: &Handles,
    name: &'static str,
    (interval, requests): (Duration, Receiver<()>),
    task: impl Fn(&Supervisor) -> Result<(), StorageError> + Send + 'static,
) -> Result<(), NodeError> {
    let (shared, metrics) = (handles.supervisor.clone(), handles.metrics.clone());
    let storage = handles.storage.clone();
    handles.supervisor.spawn_thread(name, Priority::Background, move || {
        while !shared.is_stopping() {
            let result = task(&shared);
            storage.record_task_result(name, &result);
            match result {
                Ok(()) | Err(StorageError::Interrupted) => {}
                Err(error) => {
                    tracing::error!(%error, task = name, "storage maintenance failed");
                    metrics.maintenance_failures.inc();
                }
            }
            select_biased! {
                recv(shared.get_stop_receiver()) -> _ => {}
                recv(requests) -> _ => {}
                default(interval) => {}
            }
        }
        Ok(())
    })
}

fn scan_storage(storage: &Storage, supervisor: &Supervisor) -> Result<(), StorageError> {
    let mut step_bytes = 0;
    let mut throttle = |byte_count| {
        step_bytes += byte_count;
        if step_bytes >= SCAN_STEP_BYTES {
            let seconds = std::mem::take(&mut step_bytes) as f64 / SCAN_BYTES_PER_SECOND;
            supervisor.get_stop_receiver().recv_timeout(Duration::from_secs_f64(seconds)).ok();
        }
        check_stop(supervisor)
    };
    storage.scan_files(&mut throttle).and(storage.scan_own_log(&mut throttle))
}

fn archive_history(
    handles: &Handles,
    worker: &ArchiveWorker,
    archive_directory: &Path,
) -> Result<(), StorageError> {
    let (config, epochs) = (&handles.config, &handles.epochs);
    // A reader of archives appends their seals to its chain, and a restart may have discarded those.
    let copy_inputs = || {
        (
            handles.data_dir.clone(),
            epochs.copy_through(epochs.get_latest().epoch()),
            archive_directory.to_owned(),
        )
    };
    let (genesis_root, path) = (epochs.genesis_root(), archive_directory.to_owned());
    worker.run_task(move |_| adopt_archive_directory(&path, genesis_root))?;
    // What earlier runs archived may be pruned even if this export fails.
    let (data_dir, chain, archives) = copy_inputs();
    let exported =
        worker.run_task(move |progress| extend_archives(&data_dir, &chain, &archives, progress));
    // The next run is one interval later, and no check may expire before it.
    let max_age = MAX_ARCHIVE_CHECK_AGE.saturating_sub(config.get_archive_interval());
    let (data_dir, chain, archives) = copy_inputs();
    let checked = worker.run_task(move |progress| {
        check_archives(&data_dir, &chain, (&archives, max_age), progress)
    });
    if checked.is_err() {
        handles.storage.set_archive_claim(None);
    }
    let policy = adjust_policy(handles, config.create_prune_policy())?;
    let (data_dir, chain, archives) = copy_inputs();
    let is_mirror = handles.validator.is_none();
    let pruned = worker.run_task(move |progress| {
        let copies = if is_mirror { Copies::Mirrored(&archives) } else { Copies::Local(&archives) };
        prune_history(&data_dir, &chain, copies, policy, progress)
    });
    // A mirror has had every height, so its directory cannot have started after a prune.
    let exported = exported.and_then(|exported| match exported.first_absent_height {
        Some(height) if is_mirror => {
            Err(StorageError::Unarchived { height, path: archive_directory.to_owned() })
        }
        _ => Ok(exported),
    });
    let (new_archives, pruned) = match (checked, exported, pruned) {
        (Ok(()), Ok(exported), Ok(pruned)) => (exported.archives.len(), pruned),
        (checked, exported, pruned) => {
            let errors = [checked.err(), exported.err(), pruned.err()].into_iter().flatten();
            return errors.min_by_key(is_history_gap).map_or(Ok(()), Err);
        }
    };
    if new_archives > 0 || pruned.pruned_heights > 0 {
        tracing::info!(new_archives, first_height = %pruned.first_height, limited_by = ?pruned.limited_by, "archived the history");
    }
    Ok(())
}

/// Whether `error` concerns only `data_dir`, and says nothing about the archives.
fn is_history_gap(error: &StorageError) -> bool {
    matches!(error, StorageError::Missing { .. } | StorageError::DamagedTail { .. })
}

fn observe_clocks(storage: &Storage) -> Result<(), StorageError> {
    storage.observe_clocks(|| (Instant::now(), get_unix_ms()))
}

fn adjust_policy(handles: &Handles, mut policy: PrunePolicy) -> Result<PrunePolicy, StorageError> {
    // `policy.now_ms` may follow a step that the periodic task has yet to store.
    observe_clocks(&handles.storage)?;
    // Ages count back from the newest batch, so an idle ledger needs an empty one for the next run.
    let newest = handles.storage.read_certificate(handles.storage.get_finalized_height());
    if policy.max_age_days.is_some()
        && newest.is_ok_and(|newest| newest.statement.timestamp_ms + MAX_IDLE_MS < policy.now_ms)
    {
        (handles.request_heartbeat)();
    }
    if handles.storage.is_pruning_deferred(policy.now_ms)? {
        (policy.max_age_days, policy.max_bytes) = (None, None);
    }
    Ok(policy)
}

/// An archivist withdraws its claim unless its archives can be listed and verified now.
fn renew_archive_claim(
    handles: &Handles,
    worker: &ArchiveWorker,
    archive_directory: &Path,
) -> Result<(), StorageError> {
    let (storage, latest) = (&handles.storage, handles.epochs.get_latest());
    storage.set_archive_claim(None);
    if !handles.validator.is_some_and(|own| latest.descriptor.list_archivists().contains(&own)) {
        return Ok(());
    }
    let (archives, chain) =
        (archive_directory.to_owned(), handles.epochs.copy_through(latest.epoch()));
    let claim =
        worker.run_task(move |progress| extend_archive_claim(&archives, &chain, progress))?;
    if claim.height.next() < storage.find_first_unpruned() {
        let height = claim.height.next();
        return Err(StorageError::Unarchived { height, path: archive_directory.to_owned() });
    }
    storage.set_archive_claim(Some(claim));
    Ok(())
}

/// Prunes a validator without `archive_dir` to its minimum age, as far as the archivists have attested.
fn prune_attested(handles: &Handles, supervisor: &Supervisor) -> Result<(), StorageError> {
    while let Some(attested_height) = supervisor.receive(&handles.attested_heights) {
        let policy = handles.config.create_prune_policy();
        let policy = adjust_policy(
            handles,
            PrunePolicy { max_age_days: Some(policy.min_age_days), ..policy },
        )?;
        let chain = handles.epochs.copy_through(handles.epochs.get_latest().epoch());
        let progress = |_| check_stop(supervisor);
        let copies = Copies::Attested(attested_height);
        let pruned = prune_history(&handles.data_dir, &chain, copies, policy, &progress)?;
        handles.storage.record_task_result("pruner", &Ok(()));
        if pruned.pruned_heights > 0 {
            tracing::info!(first_height = %pruned.first_height, %attested_height, "pruned the history that the archivists hold");
        }
    }
    Ok(())
}

/// Archives show the replaced quotas also if no validator has kept them.
fn derive_archived_quotas(
    handles: &Handles,
    worker: &ArchiveWorker,
    archive_directory: &Path,
) -> Result<(), StorageError> {
    let (Handles { storage, read_store, .. }, epochs) = (handles, &handles.epochs);
    let find_opening = |heights| {
        let (archives, chain) =
            (archive_directory.to_owned(), epochs.copy_through(epochs.get_latest().epoch()));
        worker.run_task(move |progress| find_archived_opening(&archives, &chain, heights, progress))
    };
    for seal in storage.list_seals_without_quotas(epochs, read_store.get_applied_height())? {
        let Some(current) = read_store.read().map(|current| current.create_snapshot()) else {
            break;
        };
        match storage.derive_replaced_quotas(epochs, &current, &seal, find_opening) {
            // State sync asks the peers, and logs a failure.
            Err(
                StorageError::Pruned { .. }
                | StorageError::Missing { .. }
                | StorageError::Indexing { .. },
            ) => {}
            result => result?,
        }
    }
    Ok(())
}

pub fn check_stop(supervisor: &Supervisor) -> ControlFlow<()> {
    if supervisor.is_stopping() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
