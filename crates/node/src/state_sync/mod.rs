//! State sync and backfill: serves peers, and fetches from them what this validator lacks.
//!
//! A validator that is too far behind for the batch proofs that peers still hold jumps to the height
//! of an aggregate proof. It then fills the gap in its history in the background, newest first.
//! Peers are believed only as far as certificates and the aggregate show, so a lying, slow or silent
//! one costs time and nothing else.

mod batches;
mod client;
#[cfg(feature = "adversary")]
mod forgery;
mod protocol;
mod server;
mod snapshots;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use parking_lot::Mutex;
use silverbrook_audit::Bundle;
use silverbrook_network::{Event, Inbox, Lane};
use silverbrook_types::{FinalityCertificate, Height, ValidatorIndex, encode};
use tokio::runtime::Handle;

use self::client::Client;
use self::protocol::{MAX_REQUEST_BYTES, Message, Request, Response, SyncError, Transport};
use self::server::{RequestQueue, answer_request};
use crate::NodeError;
#[cfg(feature = "adversary")]
use crate::adversary::{Kind, is_active};
use crate::driver::Input;
use crate::services::Services;
use crate::supervisor::Priority;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// Each failed sync doubles the bound on a snapshot, up to this factor. Timeouts grow by its root.
const MAX_RETRY_FACTOR: u32 = 256;
const REBUILD_TIMEOUT: Duration = Duration::from_secs(60);
const RESPONSE_QUEUE_CAPACITY: usize = 32;
/// A peer may send this many responses without a new request.
const MAX_EXPECTED_RESPONSES: u8 = 2;
/// The serving rate may run this far ahead of its limit.
const SERVING_BURST: Duration = Duration::from_secs(2);
const BACKFILL_STEP_HEIGHTS: u64 = 1024;
const BACKFILL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BACKFILL_INTERVAL: Duration = Duration::from_secs(120);

pub(crate) struct StateSyncHandle(Sender<()>);

/// What the task that reads the lane shares with the serving and the fetching thread.
struct Shared {
    services: Arc<Services>,
    requests: Mutex<RequestQueue>,
    /// How many responses each peer owes. Any other is dropped before it is decoded.
    expected_responses: Mutex<HashMap<ValidatorIndex, u8>>,
    responses: Receiver<(ValidatorIndex, Response)>,
}

impl StateSyncHandle {
    pub fn start(
        services: &Arc<Services>,
        inbox: Inbox,
        runtime: &Handle,
    ) -> Result<Self, NodeError> {
        let (response_sender, responses) = crossbeam_channel::bounded(RESPONSE_QUEUE_CAPACITY);
        let (request_sender, request_signals) = crossbeam_channel::bounded(1);
        let (sync_sender, sync_signals) = crossbeam_channel::bounded(1);
        let shared = Arc::new(Shared {
            services: services.clone(),
            requests: Mutex::default(),
            expected_responses: Mutex::default(),
            responses,
        });
        let supervisor = &services.supervisor;
        let route = shared.clone().route_frames(inbox, request_sender, response_sender);
        supervisor.spawn_task("sync router", runtime, route);
        let (server, runtime) = (shared.clone(), runtime.clone());
        supervisor.spawn_thread("sync_server", Priority::Serving, move || {
            server.run_server(&request_signals);
            Ok(())
        })?;
        let fetch = move || shared.run_client(&sync_signals, &runtime);
        supervisor.spawn_thread("sync_client", Priority::Serving, fetch)?;
        Ok(Self(sync_sender))
    }

    /// Starts one attempt, unless one is running. The replica asks again while it is behind.
    pub fn request_sync(&self) {
        self.0.try_send(()).ok();
    }
}

impl Shared {
    async fn route_frames(
        self: Arc<Self>,
        mut inbox: Inbox,
        request_signal: Sender<()>,
        responses: Sender<(ValidatorIndex, Response)>,
    ) -> Result<(), NodeError> {
        loop {
            let Event::Frame { from, frame } = inbox.receive().await else { continue };
            if frame.len() <= MAX_REQUEST_BYTES
                && let Ok(Message::Request(request)) = borsh::from_slice(&frame)
            {
                if self.requests.lock().push(Instant::now(), from, request) {
                    request_signal.try_send(()).ok();
                } else {
                    self.send_message(from, &Message::Response(Response::Refusal(request)));
                }
            } else if self.take_expected_response(from)
                && let Ok(Message::Response(response)) = borsh::from_slice(&frame)
            {
                // The requester repeats a request whose response is lost.
                responses.try_send((from, response)).ok();
            }
        }
    }

    fn take_expected_response(&self, peer: ValidatorIndex) -> bool {
        let mut expected = self.expected_responses.lock();
        expected.get_mut(&peer).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    fn run_server(&self, signals: &Receiver<()>) {
        let Services { supervisor, storage, identity, .. } = &*self.services;
        let pop_request = || self.requests.lock().pop(Instant::now());
        let mut busy_until = Instant::now();
        while supervisor.receive(signals).is_some() {
            while !supervisor.is_stopping()
                && let Some((peer, request)) = pop_request()
            {
                #[cfg(feature = "adversary")]
                let answer_request = match is_active(Kind::FalseHeights, &self.services) {
                    true => forgery::forge_answer,
                    false => answer_request,
                };
                let response = answer_request(storage, &identity.committee, request);
                let byte_count = self.send_message(peer, &Message::Response(response));
                let now = Instant::now();
                busy_until =
                    busy_until.max(now) + self.requests.lock().charge(now, peer, byte_count);
                let delay = (busy_until - now).saturating_sub(SERVING_BURST);
                supervisor.get_stop_receiver().recv_timeout(delay).ok();
            }
        }
    }

    fn run_client(&self, sync_signals: &Receiver<()>, runtime: &Handle) -> Result<(), NodeError> {
        let (mut retry_factor, mut backfill_step, mut delay) =
            (1, BACKFILL_STEP_HEIGHTS, BACKFILL_INTERVAL);
        loop {
            let is_sync_requested = select_biased! {
                recv(self.services.supervisor.get_stop_receiver()) -> _ => return Ok(()),
                recv(sync_signals) -> signal => match signal {
                    Ok(()) => true,
                    Err(_) => return Ok(()),
                },
                default(delay) => false,
            };
            let result = if is_sync_requested {
                let result = self.sync_state(retry_factor, runtime);
                // A request that came meanwhile was about the state before this sync.
                sync_signals.try_recv().ok();
                retry_factor =
                    if result.is_ok() { 1 } else { MAX_RETRY_FACTOR.min(2 * retry_factor) };
                delay = BACKFILL_INTERVAL;
                result
            } else {
                let result = self.backfill_history(backfill_step);
                // Peers may have pruned the lower part of a step, so a failed one is halved.
                (backfill_step, delay) = match result {
                    Ok(true) => (BACKFILL_STEP_HEIGHTS.min(2 * backfill_step), Duration::ZERO),
                    Ok(false) => (BACKFILL_STEP_HEIGHTS, BACKFILL_INTERVAL),
                    Err(_) => {
                        let delay = (2 * delay).clamp(BACKFILL_INTERVAL, MAX_BACKFILL_INTERVAL);
                        (backfill_step.div_ceil(2), delay)
                    }
                };
                result.map(drop)
            };
            match result {
                Ok(()) | Err(SyncError::Stopped) => {}
                Err(SyncError::Storage(error)) => return Err(error.into()),
                Err(error @ SyncError::Contradiction(_)) => {
                    return Err(NodeError::Halted(error.to_string()));
                }
                Err(error) => tracing::warn!(%error, "cannot fetch from peers yet; retrying"),
            }
        }
    }

    fn sync_state(&self, retry_factor: u32, runtime: &Handle) -> Result<(), SyncError> {
        let Services { read_store, storage, supervisor, .. } = &*self.services;
        let started_at = Instant::now();
        let get_own_state =
            || read_store.read().map(|own| (own.state.clone(), own.certificate.statement));
        let offer =
            self.run_with_client(retry_factor, |client| client.sync_state(get_own_state))?;
        let Some(offer) = offer else { return Ok(()) };
        let height = offer.certificate.statement.height;
        if storage.get_finalized_height() < height {
            self.services.driver.send(Input::Rebuild);
        }
        // Whoever reads the aggregate also reads its certificate, so it is stored only after that.
        let mut heads = self.services.finalized_head.subscribe();
        let wait_for_rebuild = async {
            let reached = heads.wait_for(|head| head.height >= height);
            tokio::time::timeout(REBUILD_TIMEOUT, reached).await.is_ok()
        };
        if !runtime
            .block_on(supervisor.run_until_stop(wait_for_rebuild))
            .ok_or(SyncError::Stopped)?
        {
            return Err(SyncError::Unavailable(format!("a usable state at height {height}")));
        }
        storage.write_aggregate(height, &offer.aggregate)?;
        self.services.aggregated_height.send_modify(|known| *known = height.max(*known));
        tracing::info!(%height, elapsed_ms = started_at.elapsed().as_millis(), "state sync finished");
        Ok(())
    }

    /// Fills the top of the newest gap. Returns whether there was one.
    fn backfill_history(&self, height_count: u64) -> Result<bool, SyncError> {
        let storage = &self.services.storage;
        let Some(gap) = storage.list_gaps().pop() else { return Ok(false) };
        let heights = gap.start.max(Height(gap.end.0.saturating_sub(height_count)))..gap.end;
        self.run_with_client(1, |client| client.backfill_history(heights))?;
        if storage.list_gaps().is_empty() {
            tracing::info!("backfill finished: the history is whole");
        }
        Ok(true)
    }

    fn run_with_client<T>(
        &self,
        retry_factor: u32,
        action: impl FnOnce(&Client) -> Result<T, SyncError>,
    ) -> Result<T, SyncError> {
        let Services { identity, storage, read_store, .. } = &*self.services;
        let verify_aggregate = |aggregate: &[u8], certificate: &FinalityCertificate| {
            let bundle = Bundle {
                descriptor: identity.genesis.clone(),
                aggregate: borsh::from_slice(aggregate).map_err(|error| error.to_string())?,
                certificate: Some(certificate.clone()),
            };
            let report = bundle.verify(identity.committee.genesis_root());
            report.map(drop).map_err(|error| error.to_string())
        };
        let own_count = read_store.read().ok_or(SyncError::Stopped)?.state.account_count();
        action(&Client {
            transport: self,
            storage,
            committee: &identity.committee,
            verify_aggregate: &verify_aggregate,
            timeout: RESPONSE_TIMEOUT * retry_factor.isqrt(),
            max_account_count: (2 * own_count + (1 << 20)).saturating_mul(retry_factor),
        })
    }

    /// Returns the size of the frame.
    fn send_message(&self, peer: ValidatorIndex, message: &Message) -> usize {
        let frame = encode(message);
        let byte_count = frame.len();
        self.services.metrics.record_messages("sent", "state_sync", 1, byte_count);
        self.services.network.send(&[peer], Lane::StateSync, frame.into());
        byte_count
    }
}

impl Transport for Shared {
    fn list_peers(&self) -> Vec<ValidatorIndex> {
        self.services.network.list_connected_peers()
    }

    fn send_request(&self, peer: ValidatorIndex, request: Request) {
        let mut expected = self.expected_responses.lock();
        let count = expected.entry(peer).or_default();
        *count = MAX_EXPECTED_RESPONSES.min(*count + 1);
        self.send_message(peer, &Message::Request(request));
    }

    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        select_biased! {
            recv(self.services.supervisor.get_stop_receiver()) -> _ => Err(SyncError::Stopped),
            recv(self.responses) -> response => response.map(Some).map_err(|_| SyncError::Stopped),
            default(timeout) => Ok(None),
        }
    }
}
