//! Exactly-once submission: one task assigns idempotency keys to requests, stores both, and only
//! then sends. Being the only writer of keys, it also serializes concurrent calls with one key.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_client::{
    Client, Completion, DEFAULT_EXPIRY, GroupReceiver, MAX_REQUESTS_IN_FLIGHT, RequestSigner,
    SendWindow, get_unix_time_ms,
};
use silverbrook_types::{Digest, Height, Operation, RequestId, SignedRequest};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use crate::key::IdempotencyKey;
use crate::store::{Location, OperationsDigest, Pruner, Resolution, Store};
use crate::{GatewayConfig, GatewayError};

const MAX_QUEUED_CALLS: usize = 8_192;
const RETRY_AFTER_MS: u64 = 500;
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

pub struct Submissions {
    pub client: Client,
    pub signer: RequestSigner,
    pub store: Store,
    expiry: Duration,
    key_retention: Duration,
    queue: mpsc::Sender<Call>,
    /// Each sender is dropped once its request's resolution is stored.
    pending: Mutex<HashMap<RequestId, watch::Sender<Option<Arc<Resolution>>>>>,
    window: SendWindow,
    /// The highest height that a response waits for.
    required_height: watch::Sender<Height>,
    stored_height: watch::Receiver<Height>,
    failures: mpsc::UnboundedSender<GatewayError>,
}

struct Call {
    key: IdempotencyKey,
    operations: Vec<Operation>,
    operations_digest: OperationsDigest,
    reply: oneshot::Sender<Result<Location, Problem>>,
}

impl AsRef<[Operation]> for Call {
    fn as_ref(&self) -> &[Operation] {
        &self.operations
    }
}

impl Submissions {
    /// Resumes the stored requests. An error on the returned channel must stop the gateway.
    pub fn start(
        client: Client,
        signer: RequestSigner,
        store: Store,
        linger: Duration,
        config: &GatewayConfig,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<GatewayError>), GatewayError> {
        let (queue, calls) = mpsc::channel(MAX_QUEUED_CALLS);
        let (failures, failure_receiver) = mpsc::unbounded_channel();
        let height = store.read_verified_height()?;
        client.raise_verified_height(height);
        let (stored_height_sender, stored_height) = watch::channel(height);
        let submissions = Arc::new(Self {
            client,
            signer,
            store,
            expiry: config.expiry,
            key_retention: config.key_retention,
            queue,
            pending: Mutex::default(),
            window: SendWindow::default(),
            required_height: watch::Sender::new(height),
            stored_height,
            failures,
        });
        for request in submissions.store.read_pending_requests()? {
            submissions.send_request(request);
        }
        let writer = submissions.clone();
        tokio::spawn(async move {
            if let Err(error) = writer.assign_calls(GroupReceiver::new(calls, linger)).await {
                writer.report_failure(error);
            }
        });
        let height_writer = submissions.clone();
        tokio::spawn(async move {
            let Err(error) = height_writer.store_heights(stored_height_sender).await;
            height_writer.report_failure(error);
        });
        let pruner = submissions.clone();
        tokio::spawn(async move {
            let Err(error) = pruner.prune_keys().await;
            pruner.report_failure(error);
        });
        Ok((submissions, failure_receiver))
    }

    /// Fails if `key`, which is not stored or never executed, is too old to be known as unused.
    pub fn check_key_age(&self, key: &IdempotencyKey) -> Result<(), Problem> {
        let Some(time_ms) = key.get_time_ms() else { return Ok(()) };
        let minimum_ms = self.store.get_horizon_ms().max(self.get_retention_cutoff_ms());
        if time_ms >= minimum_ms {
            return Ok(());
        }
        let detail = format!(
            "this UUIDv7 key has the time {time_ms} ms, but the gateway's records start at \
             {minimum_ms} ms. This call changed nothing; an earlier call with the key may have \
             executed, so check the feed before you use a new key"
        );
        Err(Problem::new(ErrorCode::HistoryPruned, detail))
    }

    /// Returns where the operations of `key` are, once that is durable.
    pub async fn submit_operations(
        &self,
        key: IdempotencyKey,
        operations: Vec<Operation>,
    ) -> Result<Location, Problem> {
        let operations = (self.signer.check_operations(operations))
            .map_err(|error| Problem::new(ErrorCode::InvalidRequest, error))?;
        let digest = Digest::compute("gateway operations", &operations);
        let operations_digest = std::array::from_fn(|index| digest.0[index]);
        let (reply, location) = oneshot::channel();
        (self.queue.try_send(Call { key, operations, operations_digest, reply }))
            .map_err(|_| describe_overload())?;
        location.await.map_err(|_| describe_stop())?
    }

    /// `None` if the request is still pending after `timeout`.
    pub async fn wait_for_resolution(
        &self,
        id: RequestId,
        timeout: Duration,
    ) -> Result<Option<Arc<Resolution>>, Problem> {
        let receiver = self.pending.lock().get(&id).map(watch::Sender::subscribe);
        let Some(mut receiver) = receiver else {
            let stored = self.store.read_resolution(id).map_err(|error| self.report_failure(error));
            return Ok(stored?.map(Arc::new));
        };
        let resolution = tokio::time::timeout(timeout, receiver.wait_for(Option::is_some)).await;
        Ok(resolution.ok().and_then(|it| it.ok()?.clone()))
    }

    /// Makes reads after a restart start from at least `height`. One fsync per height.
    pub async fn record_height(&self, height: Height) -> Result<(), Problem> {
        self.required_height.send_if_modified(|required| {
            let is_higher = height > *required;
            *required = height.max(*required);
            is_higher
        });
        let mut stored_height = self.stored_height.clone();
        stored_height
            .wait_for(|&stored| stored >= height)
            .await
            .map(drop)
            .map_err(|_| describe_stop())
    }

    pub fn report_failure(&self, error: GatewayError) -> Problem {
        let problem = Problem::new(ErrorCode::Internal, &error);
        // Sending fails only if the gateway is already stopping.
        _ = self.failures.send(error);
        problem
    }

    fn get_retention_cutoff_ms(&self) -> u64 {
        get_unix_time_ms().saturating_sub(self.key_retention.as_millis() as u64)
    }

    async fn store_heights(
        &self,
        stored_height: watch::Sender<Height>,
    ) -> Result<Infallible, GatewayError> {
        let mut required_height = self.required_height.subscribe();
        loop {
            let stored = *stored_height.borrow();
            let required = required_height.wait_for(|&required| required > stored).await;
            let required = required.map(|it| *it).expect("`self` holds the sender");
            let height = self.client.get_verified_height().max(required);
            block_in_place(|| self.store.write_verified_height(height))?;
            stored_height.send_replace(height);
        }
    }

    async fn prune_keys(&self) -> Result<Infallible, GatewayError> {
        let mut pruner = Pruner::new(self.store.clone());
        loop {
            let has_pruned = block_in_place(|| pruner.prune_batch(self.get_retention_cutoff_ms()))?;
            // Even a backlog pauses, since the journal's lock is not fair to the writer of keys.
            sleep(if has_pruned { Duration::from_millis(1) } else { PRUNING_INTERVAL }).await;
        }
    }

    async fn assign_calls(
        self: &Arc<Self>,
        mut groups: GroupReceiver<Call>,
    ) -> Result<(), GatewayError> {
        loop {
            let in_flight_count = self.pending.lock().len();
            let Some(calls) = groups.receive_group(in_flight_count).await else { return Ok(()) };
            block_in_place(|| self.assign_group(calls))?;
        }
    }

    /// A call that repeats a key of the same group is answered once the first is stored.
    fn assign_group(self: &Arc<Self>, mut calls: Vec<Call>) -> Result<(), GatewayError> {
        while !calls.is_empty() {
            let has_capacity =
                self.window.has_capacity() && self.pending.lock().len() < MAX_REQUESTS_IN_FLIGHT;
            let (mut new_calls, mut new_keys) = (Vec::new(), HashSet::new());
            for call in std::mem::take(&mut calls) {
                if new_keys.contains(&call.key) {
                    calls.push(call);
                } else if let Some(call) = self.answer_known_call(call, has_capacity)? {
                    new_keys.insert(call.key.clone());
                    new_calls.push(call);
                }
            }
            if !new_calls.is_empty() {
                self.store_group(new_calls)?;
            }
        }
        Ok(())
    }

    /// Returns the call if its operations need signing.
    fn answer_known_call(
        &self,
        call: Call,
        has_capacity: bool,
    ) -> Result<Option<Call>, GatewayError> {
        let answer = match self.store.read_location(&call.key)? {
            Some(location) if location.operations_digest != call.operations_digest => {
                let detail = "this Idempotency-Key was used with another body; use a new key";
                Err(Problem::new(ErrorCode::RequestConflict, detail))
            }
            Some(location) if !self.is_expired(location.request_id)? => Ok(location),
            _ if !has_capacity => Err(describe_overload()),
            _ => match self.check_key_age(&call.key) {
                Ok(()) => return Ok(Some(call)),
                Err(problem) => Err(problem),
            },
        };
        // The caller may have disconnected.
        _ = call.reply.send(answer);
        Ok(None)
    }

    fn is_expired(&self, id: RequestId) -> Result<bool, GatewayError> {
        Ok(matches!(self.store.read_resolution(id)?, Some(Resolution::Expired)))
    }

    fn store_group(self: &Arc<Self>, calls: Vec<Call>) -> Result<(), GatewayError> {
        let operations = calls.iter().flat_map(|call| call.operations.iter().copied()).collect();
        let request = self.signer.sign_request(operations, self.expiry)?;
        let (request_id, mut end) = (request.request.key.id, 0);
        let locate = |call: &Call| {
            let range = end..end + call.operations.len() as u32;
            end = range.end;
            Location { operations_digest: call.operations_digest, request_id, range }
        };
        let locations: Vec<_> = calls.iter().map(locate).collect();
        let keys = calls.iter().map(|call| &call.key);
        self.store.write_request(&request, &keys.zip(locations.clone()).collect::<Vec<_>>())?;
        self.send_request(request);
        for (call, location) in calls.into_iter().zip(locations) {
            _ = call.reply.send(Ok(location));
        }
        Ok(())
    }

    fn send_request(self: &Arc<Self>, request: SignedRequest) {
        let id = request.request.key.id;
        let operation_count = request.request.operations.len();
        self.window.record_sent(operation_count);
        let waiters = watch::Sender::new(None);
        self.pending.lock().insert(id, waiters.clone());
        let submissions = self.clone();
        tokio::spawn(async move {
            let resolution = Arc::new(submissions.resolve_request(request).await);
            let is_saved = matches!(*resolution, Resolution::Saved { .. });
            submissions.window.record_completed(operation_count, is_saved);
            // A saved result needs only its height stored. A retry after an expiry reads the store.
            if let Resolution::Saved { height, .. } = *resolution {
                if submissions.record_height(height).await.is_err() {
                    return;
                }
                waiters.send_replace(Some(resolution.clone()));
            }
            spawn_blocking(move || match submissions.store.write_resolution(id, &resolution) {
                Ok(()) => {
                    submissions.pending.lock().remove(&id);
                    waiters.send_replace(Some(resolution));
                }
                Err(error) => _ = submissions.report_failure(error),
            });
        });
    }

    async fn resolve_request(&self, request: SignedRequest) -> Resolution {
        loop {
            match self.client.submit_request(request.clone(), 2 * DEFAULT_EXPIRY).await {
                Completion::Saved(saved) => {
                    return Resolution::Saved {
                        height: saved.height(),
                        timestamp_ms: saved.receipt().header().timestamp_ms,
                        first_index: saved.first_index(),
                        outcomes: saved.outcomes().to_vec(),
                    };
                }
                Completion::Expired => return Resolution::Expired,
                Completion::Unknown { cause, .. } => {
                    tracing::warn!(id = %request.request.key.id, cause, "a request is still unresolved");
                }
            }
        }
    }
}

fn describe_stop() -> Problem {
    Problem::new(ErrorCode::NotReady, "the gateway is stopping")
}

fn describe_overload() -> Problem {
    let detail = "too many submissions are pending; this call changed nothing";
    Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
}
