//! Packs one member's operations into requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Call, Height, Lane, MemberIndex, Operation, ValidatorIndex};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::grouping::{GroupReceiver, MAX_REQUESTS_IN_FLIGHT};
use crate::window::SendWindow;
use crate::{Client, ClientError, Completion, DEFAULT_EXPIRY, RequestSigner, get_unix_time_ms};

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
        Ok(Self { signer, queue, capacity, config, window, unsent_count })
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
        let operations = self.signer.check_operations(operations)?;
        let capacity = self.capacity.clone().acquire_many_owned(operations.len() as u32).await;
        let capacity = capacity.expect("the semaphore is never closed");
        self.push_entry(operations, deadline_ms, None, capacity).wait_for_completion().await
    }

    /// Like [`Self::submit_operations`], but returns at once, and fails if the queue is full. While the
    /// ledger is overloaded, the queue holds only what it saves of this member in a few seconds. What it
    /// has accepted but cannot send within [`BatcherConfig::max_queue_delay`] fails through its [`Ticket`].
    pub fn enqueue_operations(&self, operations: Vec<Operation>) -> Result<Ticket, ClientError> {
        let operations = self.signer.check_operations(operations)?;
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
        Ok(self.push_entry(operations, None, Some(self.window.get_service_time()), capacity))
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
    let is_overdue = |entry: &Entry, service_time: Duration| {
        entry
            .queued_at
            .is_some_and(|time| service_time.saturating_sub(time) > config.max_queue_delay)
    };
    let refuse_entry = |entry: Entry| {
        unsent_count.fetch_sub(entry.operations.len(), Ordering::Relaxed);
        _ = entry.result.send(Err(ClientError::QueueTimeout(config.max_queue_delay)));
    };
    loop {
        let refuse_oldest = |service_time| {
            while let Some(entry) = groups.pop_front_if(|entry| is_overdue(entry, service_time)) {
                refuse_entry(entry);
            }
        };
        window.wait_with_observer(refuse_oldest).await;
        let permit = Arc::new(request_permits.clone().acquire_owned().await);
        let in_flight_count = MAX_REQUESTS_IN_FLIGHT - request_permits.available_permits();
        let Some(mut entries) = groups.receive_group(in_flight_count).await else { return };
        // These have waited for the link, or behind an entry without a limit.
        let service_time = window.get_service_time();
        entries.extract_if(.., |entry| is_overdue(entry, service_time)).for_each(refuse_entry);
        // A request expires as a whole, so it has only entries with one deadline.
        let (now_ms, lifetime_ms) = (get_unix_time_ms(), config.expiry.as_millis() as u64);
        let get_deadline =
            |entry: &Entry| entry.deadline_ms.filter(|&it| it < now_ms + lifetime_ms);
        for (deadline_ms, entries) in entries.into_iter().into_group_map_by(get_deadline) {
            let operation_count = entries.iter().map(|entry| entry.operations.len()).sum();
            unsent_count.fetch_sub(operation_count, Ordering::Relaxed);
            if deadline_ms.is_some_and(|deadline_ms| deadline_ms < now_ms) {
                entries
                    .into_iter()
                    .for_each(|entry| _ = entry.result.send(Ok(Completion::Expired)));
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
