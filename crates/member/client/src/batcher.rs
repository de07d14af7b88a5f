//! Packs one member's operations into requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Call, Height, Lane, MemberIndex, Operation, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};

use crate::grouping::{GroupReceiver, MAX_REQUESTS_IN_FLIGHT};
use crate::signer::may_be_outdated;
use crate::window::SendWindow;
use crate::{Client, ClientError, Completion, DEFAULT_EXPIRY, RequestSigner, get_unix_time_ms};

/// How often the queue is searched for entries that have waited too long, or passed their deadline.
const QUEUE_SCAN_INTERVAL: Duration = Duration::from_millis(100);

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
    /// An outage of the ledger counts for at most 2 s of it.
    pub max_queue_delay: Duration,
    /// Whether [`Batcher::enqueue_operations`] fails as soon as half a [`SendWindow`] is unsent. That halves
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
#[derive(Clone)]
pub struct Batcher {
    signer: Arc<RequestSigner>,
    queue: mpsc::UnboundedSender<Entry>,
    /// One permit per pending operation, which bounds `queue`.
    capacity: Arc<Semaphore>,
    config: BatcherConfig,
    window: SendWindow,
    /// The operations that are in no request yet.
    unsent_count: Arc<AtomicUsize>,
    runtime: Handle,
}

/// The pending result of queued operations. Dropping it does not cancel them.
pub struct Ticket(oneshot::Receiver<Result<Completion, ClientError>>);

struct Entry {
    operations: Vec<Operation>,
    deadline_ms: Option<u64>,
    /// The window's service time at which it was queued. `None` if its caller waits without a limit.
    queued_at: Option<Duration>,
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
        // Reports an invalid `config.expiry` here, so that signing in the task cannot fail.
        signer.sign_request(vec![Operation::OpenAccount], config.expiry)?;
        let client = client.prefer_validator(ValidatorIndex(signer.member().0))?;
        let signer = Arc::new(signer);
        config.max_pending_operations =
            config.max_pending_operations.max(MAX_REQUEST_OPERATIONS as u32);
        let (queue, entries) = mpsc::unbounded_channel();
        let (window, unsent_count) =
            (SendWindow::with_slow_start(&client), Arc::<AtomicUsize>::default());
        let flow = (window.clone(), unsent_count.clone());
        tokio::spawn(send_requests(client, signer.clone(), config, flow, entries));
        let capacity = Arc::new(Semaphore::new(config.max_pending_operations as usize));
        Ok(Self {
            signer,
            queue,
            capacity,
            config,
            window,
            unsent_count,
            runtime: Handle::current(),
        })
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
        self.push_entry(operations, deadline_ms, None, capacity).wait_for_completion().await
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
        let limit = match self.config.sheds_load {
            true => Some(self.window.get_size() / 2),
            false => self.window.get_queue_limit(),
        };
        if let Some(limit) = limit.filter(|&it| self.unsent_count.load(Ordering::Relaxed) >= it) {
            return Err(ClientError::QueueFull(limit));
        }
        let capacity = self.capacity.clone().try_acquire_many_owned(operations.len() as u32);
        let limit = self.config.max_pending_operations as usize;
        let capacity = capacity.map_err(|_| ClientError::QueueFull(limit))?;
        let queued_at = Some(self.window.get_service_time());
        if is_checked {
            return Ok(self.push_entry(operations, None, queued_at, capacity));
        }
        let (batcher, (result, ticket)) = (self.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            _ = result.send(match batcher.signer.confirm_operations(operations).await {
                Ok(operations) => {
                    let ticket = batcher.push_entry(operations, None, queued_at, capacity);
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
        queued_at: Option<Duration>,
        capacity: OwnedSemaphorePermit,
    ) -> Ticket {
        let (result, ticket) = oneshot::channel();
        self.unsent_count.fetch_add(operations.len(), Ordering::Relaxed);
        // Sending fails only while the runtime shuts down.
        _ = self.queue.send(Entry {
            operations,
            deadline_ms,
            queued_at,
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
    (window, unsent_count): (SendWindow, Arc<AtomicUsize>),
    queue: mpsc::UnboundedReceiver<Entry>,
) {
    let mut groups = GroupReceiver::new(queue, &client, config.linger);
    let request_permits = Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT));
    let is_late = |entry: &Entry, now_ms| entry.deadline_ms.is_some_and(|time_ms| time_ms < now_ms);
    let is_overdue = |entry: &Entry, now_ms, service_time: Duration| {
        let delay = entry.queued_at.map(|time| service_time.saturating_sub(time));
        delay > Some(config.max_queue_delay) || is_late(entry, now_ms)
    };
    // No request has these operations, so their result needs no evidence.
    let refuse_entry = |entry: Entry, now_ms| {
        unsent_count.fetch_sub(entry.operations.len(), Ordering::Relaxed);
        let result = match is_late(&entry, now_ms) {
            true => Ok(Completion::Expired),
            false => Err(ClientError::QueueTimeout(config.max_queue_delay)),
        };
        _ = entry.result.send(result);
    };
    let mut scans = interval(QUEUE_SCAN_INTERVAL);
    scans.set_missed_tick_behavior(MissedTickBehavior::Delay);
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
                let (now_ms, service_time) = (get_unix_time_ms(), window.get_service_time());
                let overdue = groups.extract_entries(|it| is_overdue(it, now_ms, service_time));
                overdue.into_iter().for_each(|entry| refuse_entry(entry, now_ms));
                // A scan that takes long must leave time for sending.
                scans.reset();
                continue;
            }
            permit = wait_for_turn => permit,
        };
        let in_flight_count = MAX_REQUESTS_IN_FLIGHT - request_permits.available_permits();
        let Some(mut entries) = groups.receive_group(in_flight_count).await else { return };
        let (now_ms, service_time) = (get_unix_time_ms(), window.get_service_time());
        let overdue = entries.extract_if(.., |entry| is_overdue(entry, now_ms, service_time));
        overdue.for_each(|entry| refuse_entry(entry, now_ms));
        // A request expires as a whole, so it has only entries with one deadline.
        let lifetime_ms = config.expiry.as_millis() as u64;
        let get_deadline =
            |entry: &Entry| entry.deadline_ms.filter(|&it| it < now_ms + lifetime_ms);
        for (deadline_ms, entries) in entries.into_iter().into_group_map_by(get_deadline) {
            let operation_count = entries.iter().map(|entry| entry.operations.len()).sum();
            unsent_count.fetch_sub(operation_count, Ordering::Relaxed);
            // Results that the callers hold may be void, so they must not pay on top of them.
            if let Some(height) = client.find_discarded_height() {
                let error = ClientError::DiscardedHeight(height);
                entries.into_iter().for_each(|entry| _ = entry.result.send(Err(error.clone())));
                continue;
            }
            let calls = (entries.iter())
                .map(|entry| Call { operations: entry.operations.clone(), ..Call::default() });
            let request =
                match deadline_ms.map(|it| client.epochs().get_clock().to_timestamp_ms(it)) {
                    Some(expiry_ms) => signer.sign_calls(calls, Lane::Keys, Height(0), expiry_ms),
                    None => signer.sign_keyless_calls(calls.collect(), config.expiry),
                };
            let request = request.expect("each entry and the expiry were checked before");
            window.record_sent(operation_count);
            let (client, window, permit) = (client.clone(), window.clone(), permit.clone());
            tokio::spawn(async move {
                let completion = client.submit_request(request, config.timeout).await;
                window
                    .record_completed(operation_count, matches!(completion, Completion::Saved(_)));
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
