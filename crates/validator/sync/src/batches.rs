//! Fetches a range of batches from many peers at once, and delivers them verified and in order.
//!
//! Any peer can supply any batch, because each comes with its certificate. The request that
//! everything else waits for is repeated to another peer after a short delay, so a slow or silent
//! peer costs that delay and never a whole timeout.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use silverbrook_storage::{StorageError, decode_certified_batches};
use silverbrook_types::{FinalizedBatch, Height, ValidatorIndex};

use super::client::{Client, check_link};
use super::protocol::{
    MAX_RESPONSE_BATCHES, RESPONSE_BYTES, Request, Response, SyncError, Transport,
};

/// Bound on the spans that are requested or buffered. Each holds about 1 MiB.
const MAX_ACTIVE_SPANS: usize = 12;
/// Grows with each repeat, so that a slow link is not flooded with copies.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A peer that has not answered gets no other request for this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A download fails after this many timeouts without progress.
const STALL_TIMEOUT_COUNT: u32 = 3;
const INITIAL_SPAN_LENGTH: u64 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Consecutive heights that one response supplies. Its key is its first height.
struct Span {
    end: Height,
    /// The peers that have yet to answer.
    asked: Vec<ValidatorIndex>,
    hedge_at: Option<Instant>,
    /// Not yet verified.
    received: Option<(ValidatorIndex, Vec<Vec<u8>>)>,
}

struct Download<'a> {
    transport: &'a dyn Transport,
    has_height: &'a dyn Fn(ValidatorIndex, Height) -> bool,
    spans: BTreeMap<Height, Span>,
    /// The heights that are in no span yet.
    unassigned: Range<Height>,
    /// The number of recent batches that fill a response.
    span_length: u64,
    busy_until: HashMap<ValidatorIndex, Instant>,
    /// For each peer that sent batches, whether all were valid.
    verdicts: HashMap<ValidatorIndex, bool>,
}

impl Client<'_> {
    /// Passes each batch of `heights` to `deliver`. It asks a peer only for the heights for which
    /// `has_height` holds.
    pub fn fetch_batches(
        &self,
        heights: Range<Height>,
        has_height: &dyn Fn(ValidatorIndex, Height) -> bool,
        mut deliver: impl FnMut(&FinalizedBatch) -> Result<(), SyncError>,
    ) -> Result<(), SyncError> {
        let (mut next_height, end, mut previous) = (heights.start, heights.end, None);
        let mut download = Download {
            transport: self.transport,
            has_height,
            spans: BTreeMap::new(),
            unassigned: heights,
            span_length: INITIAL_SPAN_LENGTH,
            busy_until: HashMap::new(),
            verdicts: HashMap::new(),
        };
        let stall_timeout = self.timeout * STALL_TIMEOUT_COUNT;
        let mut deadline = Instant::now() + stall_timeout;
        while next_height < end {
            download.send_requests();
            let Some((peer, batches, span_end)) = download.take_first_span() else {
                if Instant::now() >= deadline {
                    return Err(SyncError::MissingBatch(next_height));
                }
                download.receive_responses(POLL_INTERVAL)?;
                continue;
            };
            match self.verify_batches(next_height, &batches) {
                Ok(verified) => {
                    for finalized in &verified {
                        if let Some(previous) = previous.replace(*finalized.header()) {
                            check_link(&previous, finalized.header())?;
                        }
                        deliver(finalized)?;
                    }
                    download.accept_span(peer, &batches);
                    (next_height, deadline) = (span_end, Instant::now() + stall_timeout);
                }
                Err(error) => {
                    tracing::warn!(%peer, %error, "a peer sent invalid history");
                    download.reject_span(peer, next_height..span_end);
                }
            }
            download.receive_responses(Duration::ZERO)?;
        }
        Ok(())
    }

    fn verify_batches(
        &self,
        first_height: Height,
        batches: &[Vec<u8>],
    ) -> Result<Vec<FinalizedBatch>, StorageError> {
        let (epochs, pool) = (self.epochs, self.verification_pool);
        let length = batches.len().div_ceil(pool.current_num_threads());
        let verified = batches.par_chunks(length).enumerate().map(|(index, encodings)| {
            decode_certified_batches(epochs, first_height + (index * length) as u64, encodings)
        });
        let chunks: Vec<_> = pool.install(|| verified.collect::<Result<_, _>>())?;
        Ok(chunks.into_iter().flatten().collect())
    }
}

impl Span {
    fn new(end: Height) -> Self {
        Self { end, asked: Vec::new(), hedge_at: None, received: None }
    }
}

impl Download<'_> {
    fn send_requests(&mut self) {
        while self.spans.len() < MAX_ACTIVE_SPANS && !self.unassigned.is_empty() {
            let end = self.unassigned.end.min(self.unassigned.start + self.span_length);
            self.spans.insert(std::mem::replace(&mut self.unassigned.start, end), Span::new(end));
        }
        let (now, peers) = (Instant::now(), self.transport.list_peers());
        let active = self.spans.iter_mut().take(MAX_ACTIVE_SPANS).enumerate();
        for (index, (&first_height, span)) in active {
            let is_overdue = index == 0 && span.hedge_at.is_some_and(|time| time <= now);
            if span.received.is_some() || !(span.asked.is_empty() || is_overdue) {
                continue;
            }
            let candidates = peers.iter().copied().filter(|peer| {
                self.busy_until.get(peer).is_none_or(|&until| until <= now)
                    && self.verdicts.get(peer) != Some(&false)
                    && (self.has_height)(*peer, first_height)
            });
            // A repeated request goes to a peer that has supplied batches, if one is idle.
            let rank_peer =
                |peer: &_| (is_overdue && self.verdicts.contains_key(peer), rand::random::<u32>());
            let Some(peer) = candidates.max_by_key(rank_peer) else { return };
            let count = span.end.0 - first_height.0;
            self.transport.send_request(peer, Request::Batches { first_height, count });
            self.busy_until.insert(peer, now + REQUEST_TIMEOUT);
            span.asked.push(peer);
            span.hedge_at = Some(now + HEDGE_DELAY * span.asked.len() as u32);
        }
    }

    /// Waits up to `timeout` for a response, then takes the others that have arrived.
    fn receive_responses(&mut self, mut timeout: Duration) -> Result<(), SyncError> {
        while let Some((peer, response)) = self.transport.receive_response(timeout)? {
            timeout = Duration::ZERO;
            match response {
                Response::Batches { first_height, batches } => {
                    self.handle_batches(peer, first_height, batches);
                }
                Response::Refusal(Request::Batches { first_height, .. }) => {
                    self.handle_batches(peer, first_height, Vec::new());
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn handle_batches(&mut self, peer: ValidatorIndex, first: Height, mut batches: Vec<Vec<u8>>) {
        let delay = if batches.is_empty() { REFUSAL_DELAY } else { Duration::ZERO };
        self.busy_until.insert(peer, Instant::now() + delay);
        let span = self.spans.get_mut(&first).filter(|span| span.asked.contains(&peer));
        let Some(span) = span.filter(|span| span.received.is_none()) else { return };
        span.asked.retain(|&asked| asked != peer);
        batches.truncate((span.end.0 - first.0) as usize);
        if batches.is_empty() {
            return;
        }
        let received_end = first + batches.len() as u64;
        let end = std::mem::replace(&mut span.end, received_end);
        span.received = Some((peer, batches));
        if received_end < end {
            self.spans.insert(received_end, Span::new(end));
        }
    }

    /// Removes the first span if it was received. Returns its sender, batches and end.
    fn take_first_span(&mut self) -> Option<(ValidatorIndex, Vec<Vec<u8>>, Height)> {
        let mut entry = self.spans.first_entry()?;
        let (peer, batches) = entry.get_mut().received.take()?;
        Some((peer, batches, entry.remove().end))
    }

    fn accept_span(&mut self, peer: ValidatorIndex, batches: &[Vec<u8>]) {
        self.verdicts.entry(peer).or_insert(true);
        let byte_count: usize = batches.iter().map(Vec::len).sum();
        let length = (RESPONSE_BYTES * batches.len() / byte_count) as u64;
        self.span_length = length.clamp(1, MAX_RESPONSE_BATCHES);
    }

    fn reject_span(&mut self, peer: ValidatorIndex, heights: Range<Height>) {
        self.transport.report_invalid(peer);
        self.verdicts.insert(peer, false);
        self.spans.insert(heights.start, Span::new(heights.end));
    }
}
