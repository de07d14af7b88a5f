//! Answers peers' state-sync requests from storage, at a bounded rate that peers share equally.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use silverbrook_peers::TokenBucket;
use silverbrook_storage::{Storage, StorageError};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{EpochHistory, Height, ValidatorIndex};

use super::protocol::{
    Inventory, MAX_INVENTORY_RANGES, MAX_RESPONSE_BATCHES, Offer, RESPONSE_BYTES, Request, Response,
};

const USAGE_DECAY: Duration = Duration::from_secs(60);
/// Bytes to all peers together: an eighth of a 1 Gbit/s link.
const SERVING_BUDGET: TokenBucket = TokenBucket::new(16_000_000, 32_000_000);
/// What a request costs however small its response, for the disk reads behind it.
const MIN_REQUEST_COST_BYTES: usize = 64 << 10;

/// Holds at most one request per peer, and serves the peer that has used least.
pub struct RequestQueue {
    pending: HashMap<ValidatorIndex, Request>,
    /// Bytes served to each peer, decayed up to the given time.
    usage: HashMap<ValidatorIndex, (f64, Instant)>,
    budget: TokenBucket,
    started_at: Instant,
}

impl RequestQueue {
    pub fn new(started_at: Instant) -> Self {
        Self { pending: HashMap::new(), usage: HashMap::new(), budget: SERVING_BUDGET, started_at }
    }

    pub fn push(&mut self, peer: ValidatorIndex, request: Request) {
        self.pending.insert(peer, request);
    }

    pub fn pop(&mut self, now: Instant) -> Option<(ValidatorIndex, Request)> {
        let peer = *self.pending.keys().min_by_key(|&&peer| self.get_usage(now, peer) as u64)?;
        self.pending.remove_entry(&peer)
    }

    /// Charges `peer` for a response. Returns the time to wait before the next response to any peer.
    pub fn charge(&mut self, now: Instant, peer: ValidatorIndex, byte_count: usize) -> Duration {
        let cost = byte_count.max(MIN_REQUEST_COST_BYTES) as u64;
        self.usage.insert(peer, (self.get_usage(now, peer) + cost as f64, now));
        let now_ms = (now - self.started_at).as_millis() as u64;
        self.budget.charge(now_ms, cost);
        Duration::from_millis(self.budget.get_overdraft_ms(now_ms))
    }

    fn get_usage(&self, now: Instant, peer: ValidatorIndex) -> f64 {
        self.usage.get(&peer).map_or(0.0, |&(bytes, updated_at)| {
            bytes * (-(now - updated_at).div_duration_f64(USAGE_DECAY)).exp()
        })
    }
}

/// A failed read becomes a refusal, so that no peer can stop the node.
pub fn answer_request(storage: &Storage, epochs: &EpochHistory, request: Request) -> Response {
    let response = match request {
        Request::Offer => build_offer(storage, epochs),
        Request::Chunk { height, index } => storage
            .read_snapshot_chunk(height, index)
            .map(|chunk| chunk.map(|chunk| Response::Chunk { height, index, chunk })),
        Request::Batches { first_height, count } => Ok(read_batches(storage, first_height, count)),
        Request::Proof { height } => {
            storage.read_proof(height).map(|proof| proof.map(Response::Proof))
        }
        Request::Quotas { height } => storage
            .read_replaced_quotas(epochs, height)
            .map(|replaced| Some(Response::Quotas(replaced.quotas))),
        Request::ArchiveClaim => Ok(storage.get_archive_claim().map(Response::ArchiveClaim)),
        Request::Inventory => Ok(Some(build_inventory(storage))),
    };
    let response = response.inspect_err(|error| tracing::debug!(%error, ?request, "refusing"));
    response.ok().flatten().unwrap_or(Response::Refusal(request))
}

fn build_offer(storage: &Storage, epochs: &EpochHistory) -> Result<Option<Response>, StorageError> {
    let Some((height, aggregate)) = storage.read_aggregate()? else { return Ok(None) };
    let read_certificate = |height| match height {
        Height(0) => Ok(epochs.get_genesis_certificate().into_inner()),
        height => storage.read_certificate(height),
    };
    let certificate = read_certificate(height)?;
    let snapshot_height = storage.list_snapshots()?.into_iter().rfind(|&found| found <= height);
    let before_window_ms = certificate.statement.timestamp_ms.saturating_sub(MAX_EXPIRY_MS + 1);
    let boundary = storage.find_height_by_time(before_window_ms)?;
    let window_boundary = [read_certificate(boundary)?, read_certificate(boundary.next())?];
    let snapshot = read_certificate(snapshot_height.unwrap_or_default())?;
    Ok(Some(Response::Offer(Box::new(Offer { aggregate, certificate, snapshot, window_boundary }))))
}

fn build_inventory(storage: &Storage) -> Response {
    let mut stored = storage.list_stored();
    stored.drain(..stored.len().saturating_sub(MAX_INVENTORY_RANGES));
    Response::Inventory(Inventory { first_unpruned: storage.find_first_unpruned(), stored })
}

fn read_batches(storage: &Storage, first_height: Height, count: u64) -> Option<Response> {
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while (batches.len() as u64) < count.min(MAX_RESPONSE_BATCHES)
        && byte_count < RESPONSE_BYTES
        && let Ok(bytes) = storage.read_encoded_batch(first_height + batches.len() as u64)
    {
        byte_count += bytes.len();
        batches.push(bytes);
    }
    (!batches.is_empty()).then_some(Response::Batches { first_height, batches })
}
