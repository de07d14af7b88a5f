//! The API's limits, and the bounded ways in which a handler waits or reads from disk.

use std::num::NonZeroU32;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::{ErrorCode, ReadQuery, convert_wait};
use silverbrook_fair_semaphore::{FairPermit, FairSemaphore};
use silverbrook_http_server::{CallPermit, CallPermits, CallerId};
use silverbrook_read_store::CertifiedState;
use silverbrook_types::Height;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::access::Caller;
use crate::export::ExportPermit;
use crate::response::ApiError;
use crate::spool::Spool;
use crate::{Handles, ReadApi};

/// A read of a height that is already saved waits at least this long for the read store.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than an unread export of 2 million accounts holds its permit.
const EXPORT_QUEUE_TIMEOUT: Duration = Duration::from_secs(60);
/// Key pages that are built at once. Each takes up to about 20 MB.
const MAX_LANE_READS: usize = 8;

/// A call past one of these is refused at once, with a retry delay.
#[derive(Clone, Copy)]
pub struct ReadLimits {
    pub max_waiting_reads: NonZeroU32,
    pub max_history_reads: NonZeroU32,
    pub max_account_exports: NonZeroU32,
}

pub(crate) struct Limits {
    pub waiting_reads: Capacity,
    pub history_reads: Capacity,
    /// Apart from `history_reads`, so that bulk reads cannot have a look-up refused.
    pub bulk_reads: Capacity,
    pub account_exports: FairSemaphore<CallerId>,
    export_spool: Arc<Spool>,
    lane_turns: FairSemaphore<CallerId>,
    /// One permit for each blocking thread of a validator, whose own queue would be first come, first served.
    blocking_turns: FairSemaphore<CallerId>,
}

/// A limit on how many of something exist at once, of which each caller gets a share.
pub struct Capacity(CallPermits);

fn get_caller_id() -> Option<CallerId> {
    Caller::get_current().id
}

/// A caller without a share has no limit of its own.
pub(crate) async fn wait_for_turn(
    turns: &FairSemaphore<CallerId>,
    caller: Option<CallerId>,
) -> FairPermit {
    match caller {
        Some(caller) => turns.acquire(caller).await,
        None => turns.acquire_without_share().await,
    }
}

impl Default for ReadLimits {
    fn default() -> Self {
        Self {
            max_waiting_reads: const { NonZeroU32::new(8192).unwrap() },
            max_history_reads: const { NonZeroU32::new(1024).unwrap() },
            max_account_exports: const { NonZeroU32::new(2).unwrap() },
        }
    }
}

impl Limits {
    pub fn new(config: ReadLimits, handles: &Handles) -> Self {
        let storage = handles.storage.clone();
        let thread_count = 2 * handles.blocking_pool.get_runtime().metrics().num_workers() + 2;
        Self {
            waiting_reads: Capacity::new("max_waiting_reads", config.max_waiting_reads.get()),
            history_reads: Capacity::new("max_history_reads", config.max_history_reads.get()),
            bulk_reads: Capacity::new("max_history_reads", config.max_history_reads.get()),
            account_exports: FairSemaphore::new(config.max_account_exports.get() as usize),
            export_spool: Spool::new(move |free_bytes| storage.create_spool_file(free_bytes)),
            lane_turns: FairSemaphore::new(MAX_LANE_READS.min(thread_count / 2)),
            blocking_turns: FairSemaphore::new(thread_count),
        }
    }
}

impl Capacity {
    pub fn new(setting: &'static str, limit: u32) -> Self {
        Self(CallPermits::new(setting, limit as usize))
    }

    pub fn try_acquire(&self) -> Result<CallPermit, ApiError> {
        self.0.try_acquire(get_caller_id(), 1).map_err(ApiError)
    }

    pub fn count_in_use(&self) -> usize {
        self.0.count_in_use()
    }
}

pub fn compute_deadline(wait_ms: Option<u64>) -> Instant {
    Instant::now() + convert_wait(wait_ms)
}

impl ReadApi {
    /// Fails unless the node is ready. Returns the lowest height that a read may have.
    pub fn get_ready_height(&self) -> Result<Height, ApiError> {
        self.handles.source.get_ready_height()
    }

    /// Waits until `height` is at least `min_height`, and returns whether it is by `deadline`.
    pub async fn wait_for_height<T: Ord>(
        &self,
        height: &watch::Sender<T>,
        min_height: T,
        deadline: Instant,
    ) -> Result<bool, ApiError> {
        if *height.borrow() < min_height && Instant::now() < deadline {
            let _permit = self.limits.waiting_reads.try_acquire()?;
            let mut receiver = height.subscribe();
            let reached = async { receiver.wait_for(|height| *height >= min_height).await.is_ok() };
            let wait = tokio::time::timeout_at(deadline, reached);
            let outcome = self.handles.supervisor.run_until_stop(wait).await;
            drop(outcome.ok_or_else(ApiError::new_not_ready)?);
        }
        Ok(*height.borrow() >= min_height)
    }

    /// Waits until the validator may answer `query` from its read store. The store must first reach
    /// every height for which a receipt may have left.
    pub async fn wait_for_state(&self, query: ReadQuery) -> Result<(), ApiError> {
        let saved_height =
            self.get_ready_height()?.max(self.handles.storage.get_finalized_height());
        let (min_height, mut deadline) =
            (query.min_height.max(saved_height), compute_deadline(query.wait_ms));
        if min_height == saved_height {
            deadline = deadline.max(Instant::now() + APPLY_TIMEOUT);
        }
        let height = self.handles.read_store.request_updates();
        if self.wait_for_height(height, min_height, deadline).await? {
            self.handles.read_store.wait_until_unlocked().await;
            return Ok(());
        }
        let detail = format!("the validator is at height {}, below {min_height}", *height.borrow());
        Err(ApiError::new_retryable(ErrorCode::HeightNotReached, detail))
    }

    /// Waits for the caller's turn. `max_account_exports` is too small for a [`Capacity`]'s reserve.
    pub async fn acquire_export_permit(&self) -> Result<ExportPermit, ApiError> {
        let (exports, caller) = (&self.limits.account_exports, get_caller_id());
        let spool = &self.limits.export_spool;
        if caller.is_some_and(|it| exports.is_share_in_use(&it) || spool.has_caller(it)) {
            let detail = "this caller's share of max_account_exports is in use";
            return Err(ApiError::new_retryable(ErrorCode::Overloaded, detail));
        }
        let _waiting_permit = self.limits.waiting_reads.try_acquire()?;
        let wait = tokio::time::timeout(EXPORT_QUEUE_TIMEOUT, wait_for_turn(exports, caller));
        let outcome = self.handles.supervisor.run_until_stop(wait).await;
        let memory = outcome.ok_or_else(ApiError::new_not_ready)?.map_err(|_| {
            let detail =
                format!("all of max_account_exports were in use for {EXPORT_QUEUE_TIMEOUT:?}");
            ApiError::new_retryable(ErrorCode::Overloaded, detail)
        })?;
        Ok(ExportPermit { memory, caller, spool: Arc::downgrade(spool) })
    }

    /// Runs `read`, whose cost grows with the history, below proving. It gets a function that tells
    /// whether the caller has left. Encode the response in it, so that the runtime does not.
    pub async fn run_bulk<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Handles, &dyn Fn() -> bool) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (_permit, handles) = (self.limits.bulk_reads.try_acquire()?, self.handles.clone());
        let read = self.bulk_pool.run_read(get_caller_id(), move |left| read(&handles, left));
        let outcome = self.handles.supervisor.run_until_stop(read).await;
        outcome.unwrap_or_else(|| Err(ApiError::new_not_ready()))
    }

    /// Runs the look-up `read`, which may block on the disk or compute for milliseconds, off the
    /// runtime. It does not start if the caller has left.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Handles) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_in_turn(false, read).await
    }

    /// Like [`Self::run_blocking`], for a page of a key lane.
    pub(crate) async fn run_lane_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Handles) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_in_turn(true, read).await
    }

    /// Callers take turns, and each call counts against `max_history_reads` while it waits.
    async fn run_in_turn<T: Send + 'static>(
        &self,
        is_lane_read: bool,
        read: impl FnOnce(&Handles) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (limits, handles, caller_id) = (&self.limits, self.handles.clone(), get_caller_id());
        let permits = (
            limits.history_reads.try_acquire()?,
            if is_lane_read {
                Some(wait_for_turn(&limits.lane_turns, caller_id).await)
            } else {
                None
            },
            wait_for_turn(&limits.blocking_turns, caller_id).await,
        );
        let (caller, _is_waiting) = oneshot::channel::<()>();
        let task = self.handles.blocking_pool.spawn_task(move || {
            let _permits = permits;
            if caller.is_closed() { Err(ApiError::new_not_ready()) } else { read(&handles) }
        });
        task.await.map_err(ApiError::new_internal)?
    }
}

pub(crate) fn read_state(
    handles: &Handles,
) -> Result<impl Deref<Target = CertifiedState>, ApiError> {
    handles.read_store.read().ok_or_else(ApiError::new_not_ready)
}
