//! Answers peers' state-sync requests from storage, within a budget per peer and in total.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use silverbrook_storage::{Storage, StorageError};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{Committee, FinalityCertificate, Height, ValidatorIndex};

use super::protocol::{MAX_RESPONSE_BATCHES, Offer, RESPONSE_BYTES, Request, Response};

/// With `USAGE_DECAY`, one peer gets 256 MiB at once and about 4 MiB a second after that.
const MAX_PEER_USAGE_BYTES: f64 = (256 << 20) as f64;
const USAGE_DECAY: Duration = Duration::from_secs(60);
/// Bound on the rate to all peers together: an eighth of a 1 Gbit/s link.
const TOTAL_BYTES_PER_SECOND: f64 = 16e6;
/// What a request costs however small its response, for the disk reads behind it.
const MIN_REQUEST_COST_BYTES: usize = 64 << 10;

/// Holds at most one request per peer, and serves the peer that has used least.
#[derive(Default)]
pub(super) struct RequestQueue {
    pending: HashMap<ValidatorIndex, Request>,
    /// Bytes served to each peer, decayed up to the given time.
    usage: HashMap<ValidatorIndex, (f64, Instant)>,
}

impl RequestQueue {
    /// Returns false if `peer` is over its budget.
    pub fn push(&mut self, now: Instant, peer: ValidatorIndex, request: Request) -> bool {
        let is_allowed = self.get_usage(now, peer) < MAX_PEER_USAGE_BYTES;
        if is_allowed {
            self.pending.insert(peer, request);
        }
        is_allowed
    }

    pub fn pop(&mut self, now: Instant) -> Option<(ValidatorIndex, Request)> {
        let peer = *self.pending.keys().min_by_key(|&&peer| self.get_usage(now, peer) as u64)?;
        self.pending.remove_entry(&peer)
    }

    /// Charges `peer` for a response. Returns the time that it takes of the total rate.
    pub fn charge(&mut self, now: Instant, peer: ValidatorIndex, byte_count: usize) -> Duration {
        let cost = byte_count.max(MIN_REQUEST_COST_BYTES) as f64;
        self.usage.insert(peer, (self.get_usage(now, peer) + cost, now));
        Duration::from_secs_f64(cost / TOTAL_BYTES_PER_SECOND)
    }

    fn get_usage(&self, now: Instant, peer: ValidatorIndex) -> f64 {
        self.usage.get(&peer).map_or(0.0, |&(bytes, updated_at)| {
            bytes * (-(now - updated_at).div_duration_f64(USAGE_DECAY)).exp()
        })
    }
}

/// A failed read becomes a refusal, so that no peer can stop the node.
pub(super) fn answer_request(
    storage: &Storage,
    committee: &Committee,
    request: Request,
) -> Response {
    let response = match request {
        Request::Offer => build_offer(storage, committee),
        Request::Chunk { height, index } => storage
            .read_snapshot_chunk(height, index)
            .map(|chunk| chunk.map(|chunk| Response::Chunk { height, index, chunk })),
        Request::Batches { first_height, count } => Ok(read_batches(storage, first_height, count)),
    };
    let response = response.inspect_err(|error| tracing::debug!(%error, ?request, "refusing"));
    response.ok().flatten().unwrap_or(Response::Refusal(request))
}

fn build_offer(storage: &Storage, committee: &Committee) -> Result<Option<Response>, StorageError> {
    let Some((height, aggregate)) = storage.read_aggregate()? else { return Ok(None) };
    let read_certificate = |height| match height {
        Height(0) => Ok(FinalityCertificate::genesis(committee).into_inner()),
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
