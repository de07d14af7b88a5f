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
//!
//! Invariant: an answer that is not the ledger's record of a key is given only after a quorum has
//! confirmed that the cache holds every call that was saved before the question was asked.

mod admission;
mod barrier;
mod budget;
mod cache;
mod checkpoint;
mod compatibility;
mod deadline;
mod discarded_calls;
mod disk;
mod follower;
mod guard;
mod key;
mod key_confirmation;
mod lookup;
mod pending;
mod quorum;
mod record;
mod refusal;
mod restart;
mod retention;
mod sender;
mod shared_window;
mod zero_legs;

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use silverbrook_client::{Client, ClientError, DEFAULT_EXPIRY, RequestSigner, UnpaidProof};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{
    Amount, Call, Digest, Epoch, Height, KeyDigest, Operation, RequestError, RequestId, Timeline,
};
use tokio::sync::{Notify, SetOnce, mpsc, watch};
use tokio::task::JoinSet;

use self::barrier::HeightBarrier;
pub use self::budget::BUDGET_GUARD_COUNT;
use self::cache::LaneCursor;
pub use self::cache::{KeyCache, MAX_CACHED_FILES};
use self::checkpoint::Checkpoints;
use self::compatibility::{preview, release1};
use self::disk::DiskMonitor;
pub use self::guard::CallGuard;
pub use self::key::{IdempotencyKey, KeyError};
pub use self::lookup::KeyLookup;
pub use self::pending::CallHandle;
use self::pending::{CallState, PendingCall};
use self::quorum::QuorumMonitor;
pub use self::record::{
    Annotation, Budget, CallOrigin, CallRecord, Owner, Resolution, Submission, UnsentReason,
    is_missed_deadline, sum_amounts,
};
use self::refusal::Refusals;
pub use self::refusal::{REFUSAL_PERIOD_MS, RefusalCause};
pub use self::release1::{Release1Database, convert_to_release1};
pub use self::zero_legs::ZeroLegs;

pub const DEFAULT_KEY_RETENTION_DAYS: u16 = 30;
/// The report that a call is pending or saved waits this long for the disk. It is true without the write too.
const CALL_STORE_TIMEOUT: Duration = Duration::from_secs(5);

type Result<T> = std::result::Result<T, SubmitterError>;

#[derive(Clone)]
pub struct SubmitterConfig {
    /// Time from accepting a call to its expiry. At most 120 s, less the clock error.
    pub expiry: Duration,
    /// A UUIDv7 key that was used earlier loses its result, and is refused. Other keys keep theirs.
    pub key_retention: Duration,
    /// The caller's assertion that no key from pruned history, or from release 1, is used again.
    pub ignores_pruned_keys: bool,
    /// `None` permits every call.
    pub policy: Option<Arc<dyn CallPolicy>>,
    pub release1_database: Option<Arc<dyn Release1Database>>,
}

pub trait CallPolicy: Send + Sync {
    /// Called before each signature of `submission`, and while its request is being sent. After
    /// false, the call is abandoned with an unknown result.
    fn is_permitted(&self, submission: &Submission) -> bool;
}

/// Submits one member's keyed calls. Dropping it stops its tasks; a request that was already sent
/// may still execute.
pub struct Submitter {
    state: Arc<State>,
    queue: mpsc::UnboundedSender<PendingCall>,
    resumed_origins: Vec<CallOrigin>,
    _tasks: JoinSet<()>,
}

#[derive(Clone, Debug)]
pub struct SubmitterStatus {
    /// The cache holds the lane through this height.
    pub height: Height,
    pub pending_call_count: usize,
    /// The end of the pruned history that the cache lacks.
    pub gap_end_ms: Option<u64>,
    /// Whether that history makes the submitter refuse each unknown key.
    pub refuses_unknown_keys: bool,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitterError {
    #[error("too many submissions are pending; this call changed nothing")]
    Overloaded,
    #[error("cannot read the member's keys from the ledger: {0}")]
    NotReady(ClientError),
    #[error("the member's keys are still being read from the ledger, now at height {0}")]
    CatchingUp(Height),
    #[error("no contact with a quorum of validators: {0}")]
    NoQuorum(String),
    #[error(
        "this host's clock is {seconds} s {direction} the validators' clocks, so no request is signed; correct it"
    )]
    Clock { seconds: u64, direction: &'static str },
    #[error(
        "the daily limit cannot be checked here, because the validators have pruned some of today's history"
    )]
    PrunedBudget,
    #[error(
        "the ledger's time is {seconds} s ahead of this host's clock, so every request would expire"
    )]
    LedgerTimeAhead { seconds: u64 },
    #[error("the member is frozen, so validators refuse its requests")]
    Frozen,
    #[error(transparent)]
    UnconfirmedKey(RequestError),
    #[error("a write to the disk has not completed for {seconds} s")]
    StalledDisk { seconds: u64 },
    #[error(
        "a restart of the ledger has discarded height {0}, which this process had verified. Start \
         it again: it then drops the discarded results, and pays their keys if they are repeated"
    )]
    DiscardedHeight(Height),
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
    disk: DiskMonitor,
    view: watch::Sender<LaneView>,
    /// A saved call stays until the cache has its key.
    pending: Mutex<HashMap<KeyDigest, PendingCall>>,
    /// Excludes storing calls while others are refused and deleted.
    store_lock: RwLock<()>,
    /// Has a receiver for each task that waits for a height.
    height_waiters: watch::Sender<()>,
    /// Ends the follower's long poll.
    poll_requested: Notify,
    quorum: QuorumMonitor,
    barrier: HeightBarrier,
    /// Held while a placeholder advances the ledger's time.
    time_probe: tokio::sync::Mutex<()>,
    /// The timeline on which a request was saved, although the client knows no approval of its restart.
    accepting_timeline: Mutex<Option<Timeline>>,
    refusals: Refusals,
    /// The client had verified this height, and knew no later epoch, at the last `check_history`. The
    /// digest is that of the height's header.
    checked_history: Mutex<(Epoch, Height, Option<Digest>)>,
    /// The Unix time of the last periodic check for a restart.
    checked_at_ms: AtomicU64,
    /// The client's state store has at least this height.
    persisted_height: AtomicU64,
    /// The verified height at the start. Any record above it has a certificate in this process.
    start_height: Height,
    window: shared_window::SharedWindow,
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
            expiry: DEFAULT_EXPIRY,
            key_retention: Duration::from_hours(24) * DEFAULT_KEY_RETENTION_DAYS.into(),
            ignores_pruned_keys: false,
            policy: None,
            release1_database: None,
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
        let state = Arc::new(State::open(client, signer, cache, config)?);
        let (queue, calls) = mpsc::unbounded_channel();
        let mut resumed_origins = Vec::new();
        for call in state.recover_calls()? {
            resumed_origins.extend(call.submission().origin().cloned());
            _ = queue.send(call);
        }
        let mut tasks = JoinSet::new();
        tasks.spawn(state.clone().run_task(follower::follow_lane(state.clone())));
        tasks.spawn(state.clone().run_task(sender::send_calls(state.clone(), calls)));
        tasks.spawn(state.clone().run_task(checkpoint::write_checkpoints(state.clone())));
        tasks.spawn(state.clone().run_task(quorum::probe_validators(state.clone())));
        tasks.spawn(state.clone().run_task(barrier::run_barriers(state.clone())));
        tasks.spawn(state.clone().run_task(retention::prune_keys(state.clone())));
        tasks.spawn(state.clone().run_task(key_confirmation::probe_key(state.clone())));
        tasks.spawn(state.clone().run_task(restart::follow_epochs(state.clone())));
        Ok(Self { state, queue, resumed_origins, _tasks: tasks })
    }

    /// Queues the call unless its key is known. Calls share requests, and execute in any order.
    pub fn submit_call(&self, submission: Submission) -> Result<CallHandle> {
        let has_capacity = self.state.window.has_capacity(submission.get_owner());
        // Sending fails only after a failure, which `wait_for_failure` reports.
        let result =
            self.state.admit_call(submission, has_capacity, |call| _ = self.queue.send(call));
        if let Err(error @ SubmitterError::Cache(_)) = &result {
            _ = self.state.failure.set(error.clone());
        }
        result
    }

    /// Sends the call in a request of its own unless its key is used. Returns its resolution, or `None`
    /// if that is unknown after `timeout`, and the ids of the requests that were signed for it.
    pub async fn submit_request(
        &self,
        submission: Submission,
        timeout: Duration,
    ) -> Result<(Option<Resolution>, Vec<RequestId>)> {
        let (mut calls, mut request_ids) = (Vec::new(), Vec::new());
        let handle = self.state.admit_call(submission, true, |call| calls.push(call))?;
        let sending = tokio::time::timeout(
            timeout,
            sender::send_group(&self.state, calls, None, &mut request_ids),
        );
        let resolving = self.state.resolve_handle(&handle, timeout);
        let (sent, resolution) = tokio::select! {
            results = async { tokio::join!(sending, resolving) } => results,
            error = self.wait_for_failure() => return Err(error),
        };
        if let Some(Resolution::Saved(record)) = &resolution {
            // A command exits next, and its cache may stay closed until the key is pruned.
            let store_key = async {
                self.state.wait_for_height(record.height).await;
                self.state.run_blocking(|state| state.cache.sync_database()).await
            };
            if !matches!(tokio::time::timeout(CALL_STORE_TIMEOUT, store_key).await, Ok(Ok(()))) {
                tracing::warn!(
                    "the call is saved, but the key cache lacks it; repeat its key to store it"
                );
            }
        }
        sent.unwrap_or(Ok(())).map(|()| (resolution, request_ids))
    }

    /// `None` if the answer is unknown after `timeout`. A pending call is then stored, and a later
    /// process on the same cache resumes it. Also `None` for a call with an expiry from a wrong clock,
    /// which is not sent again, and for a key whose pruned history a validator has just begun to serve.
    pub async fn wait_for_resolution(
        &self,
        handle: &CallHandle,
        timeout: Duration,
    ) -> Option<Resolution> {
        let start = tokio::time::Instant::now();
        let (get_timeout, mut handle) =
            (|| timeout.saturating_sub(start.elapsed()), Cow::Borrowed(handle));
        let gap = self.state.view.borrow().cursor.gap;
        let mut resolution = self.state.resolve_handle(&handle, timeout).await;
        while matches!(resolution, Some(Resolution::Expired(_)))
            && !get_timeout().is_zero()
            && let Some(submission) = handle.deferred.as_deref()
            && let Ok(admitted) = self.submit_call(submission.clone())
        {
            handle = Cow::Owned(admitted);
            resolution = self.state.resolve_handle(&handle, get_timeout()).await;
        }
        if let (Some(Resolution::Pruned), Some(gap)) = (&resolution, gap)
            && self.state.is_gap_closing(gap).await
        {
            return None;
        }
        match (&resolution, &handle.state) {
            (None, CallState::Pending(call)) => {
                _ = tokio::time::timeout(
                    CALL_STORE_TIMEOUT,
                    self.state.checkpoints.store_call(call),
                )
                .await;
                None
            }
            (
                &Some(Resolution::Unsent(UnsentReason::DailyLimit { spent, limit })),
                CallState::Pending(call),
            ) if handle.is_own(call) => {
                let (cause, timeout) = (RefusalCause::DailyLimit { spent, limit }, get_timeout());
                let refusal = self.refuse_call(call.submission().clone(), cause, timeout).await;
                refusal.unwrap_or(Some(Resolution::Expired(UnpaidProof::from_unsent_call())))
            }
            (Some(Resolution::Unsent(UnsentReason::DailyLimit { .. })), _) => {
                Some(Resolution::Expired(UnpaidProof::from_unsent_call()))
            }
            _ => resolution,
        }
    }

    /// Waits until a validator reports a quorum, and the cache has reached a validator's newest
    /// height. Returns the cache's height. Fails if `timeout` elapses without progress.
    pub async fn synchronize_cache(&self, timeout: Duration) -> Result<Height> {
        let state = &self.state;
        let certificate = state.client.get_certificate(Height(0), timeout).await;
        let target = certificate.map_err(SubmitterError::NotReady)?.statement.height;
        loop {
            let height = self.get_status().height;
            tokio::select! {
                _ = async { tokio::join!(state.wait_for_height(target), state.quorum.wait_for_quorum()) } => {
                    return Ok(self.get_status().height);
                }
                error = self.wait_for_failure() => return Err(error),
                () = tokio::time::sleep(timeout) => if height >= target.min(self.get_status().height) {
                    return Err(self.describe_delay());
                }
            }
        }
    }

    /// Fails if `call` needs a later rules version than the ledger has.
    pub fn check_rules(&self, call: &Call) -> Result<()> {
        Ok(self.state.signer.check_rules(call).map_err(ClientError::from)?)
    }

    /// Fails with the reason why a new call would not be saved now.
    pub fn check_readiness(&self) -> Result<()> {
        let (state, view) = (&self.state, *self.state.view.borrow());
        state.check_signer()?;
        state.disk.check_progress()?;
        if !view.is_caught_up {
            let error = state.follower_error.lock().clone();
            return Err(error
                .map_or(SubmitterError::CatchingUp(view.cursor.height), SubmitterError::NotReady));
        }
        state.quorum.check_quorum()
    }

    /// Raises the client's verified height to at least that of every result that anyone was given before
    /// this call began, and returns it. This needs a quorum.
    pub async fn confirm_height(&self, timeout: Duration) -> Result<Height> {
        let confirmation = tokio::time::timeout(timeout, self.state.barrier.confirm_height());
        Ok(confirmation.await.map_err(|_| self.describe_delay())?.get_height())
    }

    /// Whether a request that this submitter has signed for `key` may still be ordered, even if it has
    /// abandoned the call.
    pub fn has_unexpired_attempt(&self, key: &IdempotencyKey) -> bool {
        let timestamp_ms = self.state.view.borrow().cursor.timestamp_ms;
        let accepted = self.state.cache.read_accepted_call(key.compute_digest());
        accepted.ok().flatten().is_some_and(|call| timestamp_ms <= call.get_latest_expiry_ms())
    }

    /// The origins of the calls that an earlier process left unresolved. A second call returns none.
    pub fn take_resumed_origins(&mut self) -> Vec<CallOrigin> {
        std::mem::take(&mut self.resumed_origins)
    }

    /// The sum that counts against the daily limit of `owner` today.
    pub async fn read_spending(&self, owner: Owner, timeout: Duration) -> Result<Amount> {
        let confirmation = tokio::time::timeout(timeout, self.state.wait_for_confirmation());
        confirmation.await.map_err(|_| self.describe_delay())?;
        self.read_cached_spending(owner)
    }

    /// Like [`Self::read_spending`], at the height of [`Self::get_status`] or a later one. It needs no quorum.
    pub fn read_cached_spending(&self, owner: Owner) -> Result<Amount> {
        let budget = Budget::for_today(owner);
        if self.state.is_budget_pruned(budget) {
            return Err(SubmitterError::PrunedBudget);
        }
        self.state.read_spent_amount(Some(budget))
    }

    /// Makes reads after a restart start from at least `height`, which must be finalized.
    pub async fn record_height(&self, height: Height) {
        self.state.client.raise_verified_height(height);
        self.state.checkpoints.store_height(height).await;
    }

    pub fn get_status(&self) -> SubmitterStatus {
        let view = *self.state.view.borrow();
        SubmitterStatus {
            height: view.cursor.height,
            pending_call_count: self.state.pending.lock().len(),
            gap_end_ms: self.state.get_gap_end_ms(),
            refuses_unknown_keys: view.cursor.gap.is_some()
                && !self.state.config.ignores_pruned_keys,
        }
    }

    /// Completes if the cache or a task has failed. The submitter must then be started again.
    pub async fn wait_for_failure(&self) -> SubmitterError {
        self.state.failure.wait().await.clone()
    }

    fn describe_delay(&self) -> SubmitterError {
        self.check_readiness().err().unwrap_or_else(|| self.state.quorum.create_quorum_error())
    }
}

impl State {
    fn open(
        client: Client,
        signer: RequestSigner,
        cache: KeyCache,
        config: SubmitterConfig,
    ) -> Result<Self> {
        // Reports an invalid `config.expiry` before the first call does.
        signer.sign_request(vec![Operation::OpenAccount], config.expiry)?;
        let (cursor, stored_height) = restart::recover_cache(&cache, client.epochs())?;
        let cached_height = stored_height.max(cursor.height).max(cursor.legacy_height);
        client.raise_verified_height(cached_height);
        let epoch = client.epochs().get_latest().epoch().max(cursor.get_epoch_number());
        let height = client.get_verified_height();
        client.raise_persistent_height(cursor.create_height_record(cached_height, client.epochs()));
        let record = client.get_persistent_height().filter(|record| record.height == height);
        let digest = cursor.find_header_digest(height).or(record.and_then(|it| it.header_digest));
        Ok(Self {
            window: shared_window::SharedWindow::new(&client),
            persisted_height: AtomicU64::new(0),
            start_height: height,
            checked_history: Mutex::new((epoch, height, digest)),
            checked_at_ms: silverbrook_client::get_unix_time_ms().into(),
            client,
            signer,
            config,
            cache,
            disk: DiskMonitor::default(),
            view: watch::Sender::new(LaneView { cursor, is_caught_up: false }),
            pending: Mutex::default(),
            store_lock: RwLock::default(),
            height_waiters: watch::Sender::default(),
            poll_requested: Notify::new(),
            quorum: QuorumMonitor::default(),
            barrier: HeightBarrier::default(),
            time_probe: Default::default(),
            accepting_timeline: Mutex::default(),
            refusals: Refusals::new(cached_height, cursor.timestamp_ms),
            checkpoints: Checkpoints::new(stored_height),
            follower_error: Mutex::default(),
            failure: SetOnce::new(),
        })
    }

    /// Fails if validators would not order a request that is signed now.
    fn check_signer(&self) -> Result<()> {
        self.signer.check_key()?;
        let epoch = self.client.epochs().get_latest();
        if epoch.descriptor.get_member(self.signer.member()).is_ok_and(|member| member.is_frozen) {
            return Err(SubmitterError::Frozen);
        }
        self.check_key_is_confirmed()?;
        self.quorum.check_clock(self.config.expiry)?;
        let timestamp_ms = self.view.borrow().cursor.timestamp_ms;
        if timestamp_ms > self.client.compute_expiry_ms(self.config.expiry) + MAX_CLOCK_DRIFT_MS {
            let lead_ms = timestamp_ms.saturating_sub(self.client.get_timestamp_ms());
            return Err(SubmitterError::LedgerTimeAhead { seconds: lead_ms / 1000 });
        }
        Ok(())
    }

    fn is_permitted(&self, submission: &Submission) -> bool {
        submission.is_refusal()
            || self.config.policy.as_ref().is_none_or(|policy| policy.is_permitted(submission))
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
        match tokio::task::spawn_blocking(move || state.disk.run_operation(|| work(&state))).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }
}
