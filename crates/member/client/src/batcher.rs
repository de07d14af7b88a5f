//! Packs one member's operations into requests.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Call, Height, Lane, MemberIndex, Operation, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::grouping::{GroupReceiver, MAX_REQUESTS_IN_FLIGHT};
use crate::signer::may_be_outdated;
use crate::window::{QUEUE_SCAN_INTERVAL, QueuedCost, SendWindow};
use crate::{
    Client, ClientError, Completion, DEFAULT_EXPIRY, RequestSigner, UnpaidProof, get_unix_time_ms,
};

/// A restart of the ledger takes longer than this.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Silent validators delay the first request after an idle period by at most this.
const EPOCH_REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct BatcherConfig {
    /// Least time between two requests that are not full. By default it follows the ledger's load and latency:
    /// 5 ms up to 32 members, and 16 to 62 ms at 400.
    pub linger: Option<Duration>,
    /// Time from signing to the request's expiry. At most 120 s, less the clock error.
    pub expiry: Duration,
    /// Time from signing to [`Completion::Unknown`]. [`Completion::Expired`] needs more than `expiry`.
    pub timeout: Duration,
    /// Bound on operations that are queued or in flight. Each takes about 200 bytes.
    pub max_pending_operations: u32,
    /// Operations of [`Batcher::enqueue_operations`] that are still unsent after this time are refused.
    /// An outage of the ledger counts for at most 2 s of it. Under a lasting overload, 80% of it applies.
    pub max_queue_delay: Duration,
    /// Whether [`Batcher::enqueue_operations`] fails as soon as a whole [`SendWindow`] is unsent. That halves
    /// the wait of an accepted operation under overload. It is off because it also refuses during a large
    /// burst or an outage, which a long queue outlasts (journal/leader-load.md).
    pub sheds_load: bool,
}

/// Submits one member's operations, to that member's validator first. Cheap to clone.
///
/// Operations of separate calls may execute in any order. The queue is in memory: a caller that
/// must survive its own crash uses `silverbrook_submitter` instead.
///
/// Once a restart of the ledger has discarded a height that its client had verified, every call fails with
/// [`ClientError::DiscardedHeight`]. Check the earlier results against the feed, with a new [`Client`].
/// A request that was signed before the client could learn of the restart may still be saved. So at first and after
/// a pause of 5 s, the batcher asks the validators for their epochs, for at most 0.5 s.
#[derive(Clone)]
pub struct Batcher {
    signer: Arc<RequestSigner>,
    queue: mpsc::UnboundedSender<Entry>,
    /// One permit per pending operation, which bounds `queue`.
    capacity: Arc<Semaphore>,
    config: BatcherConfig,
    window: SendWindow,
    runtime: Handle,
}

/// The pending result of queued operations. Dropping it does not cancel them.
pub struct Ticket(oneshot::Receiver<Result<Completion, ClientError>>);

struct Entry {
    operations: Vec<Operation>,
    deadline_ms: Option<u64>,
    /// Present until the entry is in a request.
    queued: Option<QueuedCost>,
    /// False if its caller waits without a limit.
    has_delay_limit: bool,
    result: oneshot::Sender<Result<Completion, ClientError>>,
    _capacity: OwnedSemaphorePermit,
}

impl Default for BatcherConfig {
    fn default() -> Self {
        Self {
            linger: None,
            expiry: DEFAULT_EXPIRY,
            timeout: DEFAULT_EXPIRY * 2,
            max_pending_operations: 1 << 19,
            max_queue_delay: Duration::from_secs(5),
            sheds_load: false,
        }
    }
}

impl AsRef<[Operation]> for Entry {
    fn as_ref(&self) -> &[Operation] {
        &self.operations
    }
}

impl Batcher {
    /// Spawns a task on the current Tokio runtime, which ends when the last clone is dropped.
    pub fn new(
        client: &Client,
        signer: RequestSigner,
        mut config: BatcherConfig,
    ) -> Result<Self, ClientError> {
        // Reports an invalid `config.expiry` here, and not with each operation.
        signer.sign_request(vec![Operation::OpenAccount], config.expiry)?;
        let client = client.prefer_validator(ValidatorIndex(signer.member().0))?;
        let signer = Arc::new(signer);
        config.max_pending_operations =
            config.max_pending_operations.max(MAX_REQUEST_OPERATIONS as u32);
        let (queue, entries) = mpsc::unbounded_channel();
        let window = SendWindow::with_slow_start(&client);
        tokio::spawn(send_requests(client, signer.clone(), config, window.clone(), entries));
        let capacity = Arc::new(Semaphore::new(config.max_pending_operations as usize));
        Ok(Self { signer, queue, capacity, config, window, runtime: Handle::current() })
    }

    pub fn member(&self) -> MemberIndex {
        self.signer.member()
    }

    /// Submits 1 to 1,024 operations, which stay consecutive in one request, and waits for the
    /// result. Waits for capacity first. After an error, nothing was sent.
    pub async fn submit_operations(
        &self,
        operations: Vec<Operation>,
    ) -> Result<Completion, ClientError> {
        self.submit_with_deadline(operations, None).await
    }

    /// Like [`Self::submit_operations`]. No batch whose timestamp is after the Unix time `deadline_ms` executes
    /// the operations, and their result is then [`Completion::Expired`].
    pub async fn submit_with_deadline(
        &self,
        operations: Vec<Operation>,
        deadline_ms: Option<u64>,
    ) -> Result<Completion, ClientError> {
        let operations = self.signer.confirm_operations(operations).await?;
        let capacity = self.capacity.clone().acquire_many_owned(operations.len() as u32).await;
        let capacity = capacity.expect("the semaphore is never closed");
        self.push_entry(operations, deadline_ms, false, capacity).wait_for_completion().await
    }

    /// Like [`Self::submit_operations`], but returns at once, and fails if the queue is full. While the
    /// ledger is overloaded, the queue holds only what it saves of this member in a few seconds. What it
    /// has accepted but cannot send within [`BatcherConfig::max_queue_delay`] fails through its [`Ticket`].
    /// So do operations that the ledger's latest rules or members exclude.
    pub fn enqueue_operations(&self, operations: Vec<Operation>) -> Result<Ticket, ClientError> {
        let is_checked = match self.signer.check_operations(operations.clone()) {
            Err(ClientError::Request(error)) if may_be_outdated(&error) => false,
            result => result.map(|_| true)?,
        };
        self.window.check_queue(self.config.sheds_load.then(|| self.window.get_size()))?;
        let capacity = self.capacity.clone().try_acquire_many_owned(operations.len() as u32);
        let limit = self.config.max_pending_operations as usize;
        let capacity = capacity.map_err(|_| ClientError::QueueFull(limit))?;
        if is_checked {
            return Ok(self.push_entry(operations, None, true, capacity));
        }
        let (batcher, (result, ticket)) = (self.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            _ = result.send(match batcher.signer.confirm_operations(operations).await {
                Ok(operations) => {
                    let ticket = batcher.push_entry(operations, None, true, capacity);
                    ticket.wait_for_completion().await
                }
                Err(error) => Err(error),
            });
        });
        Ok(Ticket(ticket))
    }

    fn push_entry(
        &self,
        operations: Vec<Operation>,
        deadline_ms: Option<u64>,
        has_delay_limit: bool,
        capacity: OwnedSemaphorePermit,
    ) -> Ticket {
        let (result, ticket) = oneshot::channel();
        let queued = Some(self.window.enqueue_cost(operations.len()));
        // Sending fails only while the runtime shuts down.
        _ = self.queue.send(Entry {
            operations,
            deadline_ms,
            queued,
            has_delay_limit,
            result,
            _capacity: capacity,
        });
        Ticket(ticket)
    }
}

impl Ticket {
    /// After an error, nothing was sent. Never completes if the batcher's runtime shuts down first.
    pub async fn wait_for_completion(self) -> Result<Completion, ClientError> {
        match self.0.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}

async fn send_requests(
    client: Client,
    signer: Arc<RequestSigner>,
    config: BatcherConfig,
    window: SendWindow,
    queue: mpsc::UnboundedReceiver<Entry>,
) {
    let mut groups = GroupReceiver::new(queue, &client, config.linger);
    let request_permits = Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT));
    let is_late = |entry: &Entry, now_ms| entry.deadline_ms.is_some_and(|time_ms| time_ms < now_ms);
    let create_overdue_check = |now_ms| {
        let get_remaining = window.create_delay_check(config.max_queue_delay);
        move |entry: &Entry| {
            let queued = entry.queued.as_ref().filter(|_| entry.has_delay_limit);
            queued.is_some_and(|it| get_remaining(it).is_none()) || is_late(entry, now_ms)
        }
    };
    let refuse_entry = |entry: Entry, now_ms| {
        let result = match is_late(&entry, now_ms) {
            true => Ok(UnpaidProof::from_unsent_call().into()),
            false => Err(ClientError::QueueTimeout(config.max_queue_delay)),
        };
        _ = entry.result.send(result);
    };
    let mut scans = interval(QUEUE_SCAN_INTERVAL);
    scans.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut last_sent_at = None::<Instant>;
    loop {
        let wait_for_turn = async {
            window.wait_for_capacity().await;
            let permit = request_permits.clone().acquire_owned().await;
            client.wait_for_uplink().await;
            Arc::new(permit)
        };
        let permit = tokio::select! {
            biased;
            _ = scans.tick() => {
                let now_ms = get_unix_time_ms();
                let overdue = groups.extract_entries(create_overdue_check(now_ms));
                overdue.into_iter().for_each(|entry| refuse_entry(entry, now_ms));
                // A scan that takes long must leave time for sending.
                scans.reset();
                continue;
            }
            permit = wait_for_turn => permit,
        };
        let in_flight_count = MAX_REQUESTS_IN_FLIGHT - request_permits.available_permits();
        let Some(mut entries) = groups.receive_group(in_flight_count).await else { return };
        // An idle client has had no response that would show it a restart.
        let is_idle = last_sent_at.is_none_or(|time| time.elapsed() >= IDLE_TIMEOUT);
        if is_idle && client.get_highest_header().is_some() {
            _ = timeout(EPOCH_REFRESH_TIMEOUT, client.refresh_epochs()).await;
        }
        last_sent_at = Some(Instant::now());
        let now_ms = get_unix_time_ms();
        let is_overdue = create_overdue_check(now_ms);
        let overdue = entries.extract_if(.., |entry| is_overdue(entry));
        overdue.for_each(|entry| refuse_entry(entry, now_ms));
        // A request expires as a whole, so it has only entries with one deadline.
        let lifetime_ms = config.expiry.as_millis() as u64;
        let get_deadline =
            |entry: &Entry| entry.deadline_ms.filter(|&it| it < now_ms + lifetime_ms);
        for (deadline_ms, mut entries) in entries.into_iter().into_group_map_by(get_deadline) {
            entries.iter_mut().for_each(|entry| entry.queued = None);
            let calls = (entries.iter())
                .map(|entry| Call { operations: entry.operations.clone(), ..Call::default() });
            let expiry_ms = deadline_ms.map(|it| client.epochs().get_clock().to_timestamp_ms(it));
            let request = match (client.find_discarded_height(), expiry_ms) {
                // Results that the callers hold may be void, so they must not pay on top of them.
                (Some(height), _) => Err(ClientError::DiscardedHeight(height)),
                (None, Some(expiry_ms)) => {
                    signer.sign_calls(calls, Lane::Keys, Height(0), expiry_ms)
                }
                (None, None) => signer.sign_keyless_calls(calls.collect(), config.expiry),
            };
            // A seal may also have changed the rules since the entries were checked.
            let request = match request {
                Ok(request) => request,
                Err(error) => {
                    entries.into_iter().for_each(|entry| _ = entry.result.send(Err(error.clone())));
                    continue;
                }
            };
            let window_permit = window.create_permit(request.request.compute_cost());
            let (client, permit) = (client.clone(), permit.clone());
            tokio::spawn(async move {
                let completion = client.submit_request(request, config.timeout).await;
                window_permit.record_result(matches!(completion, Completion::Saved(_)));
                report_completion(entries, &completion);
                drop(permit);
            });
        }
    }
}

/// `entries` are the calls of the request, in order.
fn report_completion(entries: Vec<Entry>, completion: &Completion) {
    let mut start = 0;
    for (call_index, entry) in entries.into_iter().enumerate() {
        let range = start..start + entry.operations.len();
        start = range.end;
        _ = entry.result.send(Ok(completion.select_call(call_index, range)));
    }
}
