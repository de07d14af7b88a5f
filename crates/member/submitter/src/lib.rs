//! Exactly-once submission, with the ledger as the record of keys.
//!
//! A submitter follows its member's lane into a [`KeyCache`], and signs a call only under a
//! `checked_height` through which its key is unused. Validators order a request only if none of its
//! keys was used above that height. So any number of submitters may serve one lane, and signing a
//! call again is always safe.
//!
//! Invariant: before the follower publishes a height, it has written that height's keys to the
//! cache and then resolved the pending calls that have them. A key is looked up and made pending
//! under one lock, so the look-up or the follower finds its use.

mod cache;
mod checkpoint;
mod follower;
mod key;
mod pending;
mod record;
mod sender;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_client::{
    Client, ClientError, DEFAULT_EXPIRY, RequestSigner, SendWindow, get_unix_time_ms,
};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Height, KeyDigest, Lane, Operation, RequestId};
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::task::JoinSet;

pub use self::cache::KeyCache;
use self::cache::{AcceptedCall, LaneCursor};
use self::checkpoint::Checkpoints;
pub use self::key::{IdempotencyKey, KeyError};
pub use self::pending::CallHandle;
use self::pending::PendingCall;
pub use self::record::{Annotation, Budget, CallRecord, Resolution, Run, Submission};

pub const DEFAULT_KEY_RETENTION_DAYS: u16 = 30;

type Result<T> = std::result::Result<T, SubmitterError>;

#[derive(Clone, Copy, Debug)]
pub struct SubmitterConfig {
    pub lane: Lane,
    /// Time from accepting a call to its expiry. At most 120 s, less the clock error.
    pub expiry: Duration,
    /// The period of the lane's history that must be known before a key is paid.
    pub key_retention: Duration,
    /// Pays an unknown key although history within the retention is pruned, which may pay twice.
    pub ignores_pruned_keys: bool,
}

/// Submits one member's keyed calls. Dropping it stops its tasks; a request that was already sent
/// may still execute.
pub struct Submitter {
    state: Arc<State>,
    queue: mpsc::UnboundedSender<PendingCall>,
    _tasks: JoinSet<()>,
}

#[derive(Clone, Debug)]
pub struct SubmitterStatus {
    /// Whether the last read of the lane succeeded and reached a validator's newest height.
    pub is_ready: bool,
    /// The cache holds the lane through this height.
    pub height: Height,
    /// The timestamp of `height`.
    pub timestamp_ms: u64,
    pub pending_call_count: usize,
    /// The end of pruned history that lies within the key retention.
    pub gap_end_ms: Option<u64>,
    /// Why the last read of the lane failed.
    pub error: Option<ClientError>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitterError {
    #[error("too many submissions are pending; this call changed nothing")]
    Overloaded,
    #[error("cannot read the member's keys from the ledger: {0}")]
    NotReady(ClientError),
    #[error("the member's keys are still being read from the ledger, now at height {0}")]
    CatchingUp(Height),
    #[error("another process is using the key cache")]
    Locked,
    #[error("the key cache failed: {0}. If it is damaged, the next start rebuilds it")]
    Cache(Arc<fjall::Error>),
    #[error(transparent)]
    Client(#[from] ClientError),
}

struct State {
    client: Client,
    signer: RequestSigner,
    config: SubmitterConfig,
    cache: KeyCache,
    view: watch::Sender<LaneView>,
    /// A saved call stays until the cache has its key.
    pending: Mutex<HashMap<KeyDigest, PendingCall>>,
    window: SendWindow,
    checkpoints: Checkpoints,
    /// Why the last read of the lane failed.
    follower_error: Mutex<Option<ClientError>>,
    failure: SetOnce<SubmitterError>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct LaneView {
    cursor: LaneCursor,
    is_caught_up: bool,
}

impl Default for SubmitterConfig {
    fn default() -> Self {
        Self {
            lane: Lane::Keys,
            expiry: DEFAULT_EXPIRY,
            key_retention: Duration::from_hours(24) * DEFAULT_KEY_RETENTION_DAYS.into(),
            ignores_pruned_keys: false,
        }
    }
}

impl From<fjall::Error> for SubmitterError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Locked => Self::Locked,
            error => Self::Cache(Arc::new(error)),
        }
    }
}

impl Submitter {
    /// Spawns tasks on the current Tokio runtime, and resumes the calls that an earlier process
    /// reported as pending.
    pub fn start(
        client: Client,
        signer: RequestSigner,
        cache: KeyCache,
        config: SubmitterConfig,
    ) -> Result<Self> {
        // Reports an invalid `config.expiry` before the first call does.
        signer.sign_request(vec![Operation::OpenAccount], config.expiry)?;
        let (cursor, stored_height) = (cache.recover_cursor()?, cache.read_verified_height()?);
        client.raise_verified_height(stored_height.max(cursor.height));
        let state = Arc::new(State {
            client,
            signer,
            config,
            cache,
            view: watch::Sender::new(LaneView { cursor, is_caught_up: false }),
            pending: Mutex::default(),
            window: SendWindow::default(),
            checkpoints: Checkpoints::new(stored_height),
            follower_error: Mutex::default(),
            failure: SetOnce::new(),
        });
        let (queue, calls) = mpsc::unbounded_channel();
        state.recover_calls()?.into_iter().for_each(|call| _ = queue.send(call));
        let mut tasks = JoinSet::new();
        tasks.spawn(state.clone().run_task(follower::follow_lane(state.clone())));
        tasks.spawn(state.clone().run_task(sender::send_calls(state.clone(), calls)));
        tasks.spawn(state.clone().run_task(checkpoint::write_checkpoints(state.clone())));
        if config.lane == Lane::Keys {
            tasks.spawn(state.clone().run_task(follower::prune_keys(state.clone())));
        }
        Ok(Self { state, queue, _tasks: tasks })
    }

    /// Queues the call unless its key is known. Calls share requests, and execute in any order.
    pub fn submit_call(&self, submission: Submission) -> Result<CallHandle> {
        let has_capacity = self.state.window.has_capacity();
        // Sending fails only after a failure, which `wait_for_failure` reports.
        let result =
            self.state.admit_call(submission, has_capacity, |call| _ = self.queue.send(call));
        if let Err(error @ SubmitterError::Cache(_)) = &result {
            _ = self.state.failure.set(error.clone());
        }
        result
    }

    /// Sends those of `submissions` whose keys are unused in one request, in order. They hold at
    /// most 1,024 operations. Returns each resolution, or `None` for one that is unknown after
    /// `timeout`, and the ids of the requests that this call signed.
    pub async fn submit_request(
        &self,
        submissions: Vec<Submission>,
        timeout: Duration,
    ) -> Result<(Vec<Option<Resolution>>, Vec<RequestId>)> {
        let (mut calls, mut request_ids) = (Vec::new(), Vec::new());
        let handles = (submissions.into_iter())
            .map(|submission| self.state.admit_call(submission, true, |call| calls.push(call)))
            .collect::<Result<Vec<_>>>()?;
        let send = async {
            sender::send_group(&self.state, calls, &mut request_ids).await?;
            for handle in &handles {
                handle.wait_for_resolution().await;
            }
            Result::Ok(())
        };
        tokio::select! {
            result = send => result?,
            error = self.wait_for_failure() => return Err(error),
            () = tokio::time::sleep(timeout) => {}
        }
        Ok((handles.iter().map(CallHandle::get_resolution).collect(), request_ids))
    }

    /// `None` if neither this submitter nor a validator's newest height has the key.
    pub async fn find_call(
        &self,
        key: &IdempotencyKey,
        timeout: Duration,
    ) -> Result<Option<CallHandle>> {
        let (state, digest) = (&self.state, key.compute_digest());
        if let Some(handle) = state.find_known_call(digest)? {
            return Ok(Some(handle));
        }
        // The inner timeout, which names the cause, elapses first unless the cache is progressing.
        let synchronized = tokio::time::timeout(2 * timeout, self.synchronize_cache(timeout)).await;
        synchronized.map_err(|_| SubmitterError::CatchingUp(self.get_status().height))??;
        if let Some(handle) = state.find_known_call(digest)? {
            return Ok(Some(handle));
        }
        let accepted_ms = state.cache.read_accepted_call(digest)?.map(|call| call.accepted_ms);
        let resolution = match state.is_key_pruned(key.get_time_ms(), accepted_ms) {
            true => Some(Resolution::Pruned),
            false => accepted_ms.map(|_| Resolution::Expired),
        };
        Ok(resolution.map(CallHandle::from))
    }

    /// `None` if the call is still pending after `timeout`. It is then stored, and a later process
    /// on the same cache resumes it.
    pub async fn wait_for_resolution(
        &self,
        handle: &CallHandle,
        timeout: Duration,
    ) -> Option<Resolution> {
        if tokio::time::timeout(timeout, handle.wait_for_resolution()).await.is_err()
            && let Some(call) = handle.get_pending_call()
        {
            self.state.checkpoints.store_call(call).await;
        }
        handle.get_resolution()
    }

    /// Waits until the cache has reached a validator's newest height, and returns the cache's
    /// height. Fails if `timeout` elapses without progress.
    pub async fn synchronize_cache(&self, timeout: Duration) -> Result<Height> {
        let state = &self.state;
        let certificate = state.client.get_certificate(Height(0), timeout).await;
        let target = certificate.map_err(SubmitterError::NotReady)?.statement.height;
        let mut views = state.view.subscribe();
        loop {
            let LaneView { cursor, is_caught_up } = *views.borrow_and_update();
            if is_caught_up && cursor.height >= target {
                return Ok(cursor.height);
            }
            tokio::select! {
                _ = views.changed() => {}
                error = self.wait_for_failure() => return Err(error),
                () = tokio::time::sleep(timeout) => {
                    let error = state.follower_error.lock().clone();
                    let error = error.unwrap_or(ClientError::Timeout { timeout, last_error: None });
                    return Err(SubmitterError::NotReady(error));
                }
            }
        }
    }

    /// Makes reads after a restart start from at least `height`, which must be finalized.
    pub async fn record_height(&self, height: Height) {
        self.state.client.raise_verified_height(height);
        self.state.checkpoints.store_height(height).await;
    }

    pub fn cache(&self) -> &KeyCache {
        &self.state.cache
    }

    pub fn get_status(&self) -> SubmitterStatus {
        let view = *self.state.view.borrow();
        SubmitterStatus {
            is_ready: view.is_caught_up,
            height: view.cursor.height,
            timestamp_ms: view.cursor.timestamp_ms,
            pending_call_count: self.state.pending.lock().len(),
            error: self.state.follower_error.lock().clone(),
            gap_end_ms: self.state.get_gap_end_ms(),
        }
    }

    /// Completes if the cache or a task has failed. The submitter must then be started again.
    pub async fn wait_for_failure(&self) -> SubmitterError {
        self.state.failure.wait().await.clone()
    }
}

impl State {
    /// Passes a call that needs a request to `send_call`.
    fn admit_call(
        &self,
        submission: Submission,
        has_capacity: bool,
        send_call: impl FnOnce(PendingCall),
    ) -> Result<CallHandle> {
        self.signer.check_operations(submission.call.operations.clone())?;
        // Held across the look-ups, so that the follower cannot pass the key in between.
        let mut pending = self.pending.lock();
        let entry = match pending.entry(submission.key) {
            // Even other contents wait, because the ledger may have those from another writer.
            Entry::Occupied(entry) => {
                return Ok(entry.get().create_handle(Some(submission.content_digest)));
            }
            Entry::Vacant(entry) => entry,
        };
        let record = self.cache.read_record(submission.key)?;
        if let Some(record) = record.filter(|record| record.height >= submission.first_height) {
            return Ok(Resolution::Saved(record.into())
                .check_contents(submission.content_digest)
                .into());
        }
        let expired = self.cache.read_accepted_call(submission.key)?;
        if expired.iter().any(|it| it.submission.content_digest != submission.content_digest) {
            return Ok(Resolution::Conflict.into());
        }
        let accepted_ms = expired.map(|it| it.accepted_ms);
        let is_caught_up = self.view.borrow().is_caught_up;
        if is_caught_up && self.is_key_pruned(submission.key_time_ms, accepted_ms) {
            return Ok(Resolution::Pruned.into());
        }
        if !has_capacity {
            return Err(SubmitterError::Overloaded);
        }
        let now_ms = get_unix_time_ms();
        let call = self.create_pending_call(AcceptedCall {
            submission,
            accepted_ms: accepted_ms.unwrap_or(now_ms),
            expiry_ms: now_ms + self.config.expiry.as_millis() as u64,
        });
        if accepted_ms.is_some() {
            // After a restart, the old entry would report this attempt as expired.
            self.cache.remove_accepted_calls(&[call.submission().key])?;
        }
        send_call(entry.insert(call.clone()).clone());
        Ok(call.create_handle(Some(call.submission().content_digest)))
    }

    fn find_known_call(&self, key: KeyDigest) -> Result<Option<CallHandle>> {
        if let Some(call) = self.pending.lock().get(&key) {
            return Ok(Some(call.create_handle(None)));
        }
        let record = self.cache.read_record(key)?;
        Ok(record.map(|record| Resolution::Saved(record.into()).into()))
    }

    /// Returns the stored calls that are unresolved, and deletes those that answer no look-up.
    fn recover_calls(&self) -> Result<Vec<PendingCall>> {
        let (mut calls, mut obsolete_keys) = (Vec::new(), Vec::new());
        for accepted in self.cache.iterate_accepted_calls() {
            let accepted = accepted?;
            let key = accepted.submission.key;
            if accepted.expiry_ms < self.get_cutoff_ms() || self.cache.read_record(key)?.is_some() {
                obsolete_keys.push(key);
            } else if accepted.expiry_ms >= self.view.borrow().cursor.timestamp_ms {
                let call = self.create_pending_call(accepted);
                self.pending.lock().insert(key, call.clone());
                calls.push(call);
            }
        }
        self.cache.remove_accepted_calls(&obsolete_keys)?;
        Ok(calls)
    }

    fn create_pending_call(&self, accepted: AcceptedCall) -> PendingCall {
        self.window.record_sent(accepted.submission.call.operations.len());
        PendingCall::new(accepted)
    }

    /// The start of the key retention.
    fn get_cutoff_ms(&self) -> u64 {
        get_unix_time_ms().saturating_sub(self.config.key_retention.as_millis() as u64)
    }

    /// The end of the unread history, if that is within the key retention.
    fn get_gap_end_ms(&self) -> Option<u64> {
        let gap = self.view.borrow().cursor.gap?;
        (gap.end_ms > self.get_cutoff_ms()).then_some(gap.end_ms)
    }

    /// Whether a key that the cache lacks may have been used nevertheless. `accepted_ms` is when
    /// this submitter first accepted it.
    fn is_key_pruned(&self, key_time_ms: Option<u64>, accepted_ms: Option<u64>) -> bool {
        let horizon_ms = self.cache.get_horizon_ms().max(self.get_cutoff_ms());
        key_time_ms.is_some_and(|time_ms| time_ms < horizon_ms)
            || self.get_gap_end_ms().is_some_and(|end_ms| match key_time_ms {
                Some(time_ms) => time_ms < end_ms + MAX_CLOCK_DRIFT_MS,
                None => {
                    !self.config.ignores_pruned_keys || accepted_ms.is_some_and(|it| it < end_ms)
                }
            })
    }

    async fn run_task(self: Arc<Self>, task: impl Future<Output = Result<()>>) {
        if let Err(error) = task.await {
            _ = self.failure.set(error);
        }
    }

    /// Runs `work`, which may wait for the disk, outside the runtime's worker threads.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let state = self.clone();
        match tokio::task::spawn_blocking(move || work(&state)).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }
}
