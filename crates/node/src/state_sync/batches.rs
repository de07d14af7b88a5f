//! Fetches a range of batches from many peers at once, and delivers them verified and in order.
//!
//! Any peer can supply any batch, because each comes with its certificate. The request that
//! everything else waits for is repeated to another peer after a short delay, so a slow or silent
//! peer costs that delay and never a whole timeout.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use silverbrook_storage::decode_certified_batch;
use silverbrook_types::{Committee, FinalizedBatch, Height, ValidatorIndex};

use super::protocol::{MAX_RESPONSE_BATCHES, Request, Response, SyncError, Transport};

/// Bound on the spans that are requested or buffered. Each holds about 1 MiB.
const MAX_ACTIVE_SPANS: usize = 12;
/// Grows with each repeat, so that a slow link is not flooded with copies.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A peer that has not answered gets no other request for this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A peer that sent an invalid batch is not asked again for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(3600);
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
    spans: BTreeMap<Height, Span>,
    /// The heights that are in no span yet.
    unassigned: Range<Height>,
    busy_until: HashMap<ValidatorIndex, Instant>,
}

/// Passes each batch of `heights` to `deliver`. Fails if none arrives for `stall_timeout`.
pub(super) fn fetch_batches(
    transport: &dyn Transport,
    committee: &Committee,
    heights: Range<Height>,
    stall_timeout: Duration,
    mut deliver: impl FnMut(FinalizedBatch) -> Result<(), SyncError>,
) -> Result<(), SyncError> {
    let (mut next_height, end) = (heights.start, heights.end);
    let (spans, busy_until) = (BTreeMap::new(), HashMap::new());
    let mut download = Download { transport, spans, unassigned: heights, busy_until };
    let mut deadline = Instant::now() + stall_timeout;
    while next_height < end {
        download.send_requests();
        if let Some((peer, batches, span_end)) = download.take_first_span() {
            for bytes in batches {
                match decode_certified_batch(committee, next_height, &bytes) {
                    Ok(finalized) => deliver(finalized)?,
                    Err(error) => {
                        tracing::warn!(%peer, %error, "a peer sent invalid history");
                        download.reject_span(peer, next_height..span_end);
                        break;
                    }
                }
                (next_height, deadline) = (next_height.next(), Instant::now() + stall_timeout);
            }
            download.receive_responses(Duration::ZERO)?;
        } else if Instant::now() < deadline {
            download.receive_responses(POLL_INTERVAL)?;
        } else {
            return Err(SyncError::Unavailable(format!("the batch at height {next_height}")));
        }
    }
    Ok(())
}

impl Span {
    fn new(end: Height) -> Self {
        Self { end, asked: Vec::new(), hedge_at: None, received: None }
    }
}

impl Download<'_> {
    fn send_requests(&mut self) {
        while self.spans.len() < MAX_ACTIVE_SPANS && !self.unassigned.is_empty() {
            let end = self.unassigned.end.min(self.unassigned.start + MAX_RESPONSE_BATCHES);
            self.spans.insert(std::mem::replace(&mut self.unassigned.start, end), Span::new(end));
        }
        let (now, peers) = (Instant::now(), self.transport.list_peers());
        let active = self.spans.iter_mut().take(MAX_ACTIVE_SPANS).enumerate();
        for (index, (&first_height, span)) in active {
            let is_overdue = index == 0 && span.hedge_at.is_some_and(|time| time <= now);
            if span.received.is_some() || !(span.asked.is_empty() || is_overdue) {
                continue;
            }
            let is_idle = |peer: &&_| self.busy_until.get(*peer).is_none_or(|&until| until <= now);
            let Some(&peer) = peers.iter().filter(is_idle).choose(&mut rand::rng()) else { return };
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
        let now = Instant::now();
        let is_excluded =
            self.busy_until.get(&peer).is_some_and(|&time| time > now + REQUEST_TIMEOUT);
        if !is_excluded {
            let delay = if batches.is_empty() { REFUSAL_DELAY } else { Duration::ZERO };
            self.busy_until.insert(peer, now + delay);
        }
        let span = self.spans.get_mut(&first).filter(|span| span.asked.contains(&peer));
        let Some(span) = span.filter(|span| span.received.is_none()) else { return };
        span.asked.retain(|&asked| asked != peer);
        batches.truncate((span.end.0 - first.0) as usize);
        if batches.is_empty() || is_excluded {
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

    fn reject_span(&mut self, peer: ValidatorIndex, heights: Range<Height>) {
        self.busy_until.insert(peer, Instant::now() + EXCLUSION_DURATION);
        self.spans.insert(heights.start, Span::new(heights.end));
    }
}
