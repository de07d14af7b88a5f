//! Fetches finalized heights that this validator missed, each with its certificate and proof.
//!
//! Only verified certificates move the target, so a peer's claim cannot stall it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::Rng;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, RETRY_INTERVAL_MS};
use silverbrook_types::{AvailablePeers, Height, Throttle, Time, ValidatorIndex};

use crate::{HistoryResponse, VerifiedHistory};

/// The heights that await an answer or a verdict. They keep two cores busy at a round trip of 60 ms.
const MAX_PENDING_COUNT: usize = 16;
/// Later heights are fetched this far ahead while the next one awaits the answer to a repeated request.
const REQUEST_WINDOW: u64 = 64;
/// Bound on the operations of those later heights.
const MAX_WAITING_OPERATIONS: usize = 8 * MAX_BATCH_OPERATIONS;
/// Up to this lag, a validator that holds the next batch fetches only after a stall. It also fetches
/// only this far ahead, because gossip and pulls repair later heights with less work.
const MAX_TOLERATED_LAG: u64 = 12;
/// The random peers that get a repeated request.
const REPEATED_TARGET_COUNT: usize = 2;
/// The random peers among which those that may be asked are chosen.
const SAMPLE_SIZE: usize = 12;
/// Beyond this lag a state sync is faster, because it verifies one proof for all heights.
const STATE_SYNC_LAG: u64 = 512;
/// The same beyond this lag, if the validator or its link is too slow to reduce it.
const STARVED_STATE_SYNC_LAG: u64 = 128;
/// The request repeats, because an attempt fails while the peers are unreachable. After this long
/// without a new height, one refusal is enough to start it.
const STATE_SYNC_INTERVAL_MS: u64 = 2000;
/// It repeats this soon once a quarter more peers are usable. When a partition ends, the first attempt
/// reaches mostly the peers that were cut off too, and they offer nothing new.
const RECONNECTED_STATE_SYNC_INTERVAL_MS: u64 = 500;

#[derive(Default)]
pub struct CatchUp {
    /// The finalized height, and the time since which it has been both unchanged and below the target.
    progress: Option<(Height, u64)>,
    is_active: bool,
    /// Whether a valid answer had arrived within a retry interval of the last poll.
    is_answered: bool,
    is_syncing: bool,
    requests: BTreeMap<Height, Request>,
    /// Each valid answer earns its sender one more request, so silent peers soon get none.
    sources: VecDeque<ValidatorIndex>,
    /// The sender of the last valid answer.
    last_source: Option<ValidatorIndex>,
    /// The time of the first poll after that answer. `None` until then.
    answered_ms: Option<u64>,
    /// The highest height of any valid answer.
    answered_height: Height,
    /// Peers that no longer hold the next height.
    refusals: BTreeSet<ValidatorIndex>,
    /// The time of the last request for a state sync, and the number of usable peers then.
    last_state_sync: Option<(u64, usize)>,
    /// The lag at the last comparison, unless it has been small since, and the time of the next.
    compared_lag: Option<(u64, Throttle)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpAction {
    RequestHistory { from: ValidatorIndex, height: Height },
    StartStateSync,
}

/// The peers to which a request for a height may go.
pub trait HistoryPeers {
    fn usable(&self) -> &AvailablePeers;

    /// Whether `peer` is likely to hold the height, and to have time for it.
    fn is_preferred(&self, peer: ValidatorIndex) -> bool;

    /// Counts a request to `peer`, unless that would exceed its budget for this validator (rule B4).
    fn try_acquire_request(&mut self, peer: ValidatorIndex) -> bool;
}

#[derive(Default)]
struct Request {
    asked: BTreeSet<ValidatorIndex>,
    retry: Throttle,
    attempt_count: u32,
    is_verifying: bool,
    verified: Option<(ValidatorIndex, VerifiedHistory)>,
}

impl CatchUp {
    /// Returns whether the entry of `response` is to be verified, and answered with `handle_verdict`.
    pub fn handle_response(&mut self, from: ValidatorIndex, response: &HistoryResponse) -> bool {
        let Some(request) = self.requests.get_mut(&response.height) else { return false };
        if request.is_verifying || request.verified.is_some() || !request.asked.remove(&from) {
            return false;
        }
        if response.entry.is_none() && self.refusals.insert(from) {
            request.retry = Throttle::default();
        }
        request.is_verifying = response.entry.is_some();
        request.is_verifying
    }

    /// `verified` is `None` if the response failed; the caller deals with the `sender`.
    pub fn handle_verdict(
        &mut self,
        sender: ValidatorIndex,
        height: Height,
        verified: Option<VerifiedHistory>,
    ) {
        if let Some(request) = self.requests.get_mut(&height) {
            if verified.is_some() {
                self.sources.push_back(sender);
                (self.last_source, self.answered_ms) = (Some(sender), None);
                self.answered_height = self.answered_height.max(height);
            }
            let verified = verified.map(|history| (sender, history));
            *request = Request { verified, ..Request::default() };
        }
    }

    /// The verified entry of `height`, with its sender.
    pub fn take_verified(&mut self, height: Height) -> Option<(ValidatorIndex, VerifiedHistory)> {
        self.requests.get_mut(&height)?.verified.take()
    }

    /// No height is requested while a state sync downloads later ones.
    pub fn set_syncing(&mut self, is_syncing: bool) {
        self.is_syncing = is_syncing;
    }

    /// Whether the certified heights are arriving from the peers' histories, or by a state sync.
    pub fn is_fetching(&self) -> bool {
        self.is_syncing || self.is_active && self.is_answered
    }

    /// `is_next_in_chain` says whether this validator holds the batch after `finalized_height`, and
    /// `is_held` whether it has all of a height, and only lacks the time to verify it.
    pub fn poll_actions(
        &mut self,
        now: Time,
        (finalized_height, target_height): (Height, Height),
        is_next_in_chain: bool,
        is_held: impl Fn(Height) -> bool,
        peers: &mut impl HistoryPeers,
        rng: &mut impl Rng,
    ) -> Vec<CatchUpAction> {
        self.requests.retain(|height, _| *height > finalized_height);
        let lag = target_height.0.saturating_sub(finalized_height.0);
        if self.progress.take_if(|(height, _)| lag == 0 || *height != finalized_height).is_some() {
            self.refusals.clear();
        }
        let is_starved = self.compare_lag(now, lag);
        if lag == 0 || self.is_syncing {
            self.is_active = false;
            return Vec::new();
        }
        let stall_ms =
            now.since(self.progress.get_or_insert((finalized_height, now.monotonic_ms)).1);
        let tolerated_lag = if is_next_in_chain { MAX_TOLERATED_LAG } else { 1 };
        self.is_active |= stall_ms >= RETRY_INTERVAL_MS || lag > tolerated_lag;
        self.is_answered = self.last_source.is_some()
            && now.since(*self.answered_ms.get_or_insert(now.monotonic_ms)) < RETRY_INTERVAL_MS;
        let mut actions = Vec::new();
        if self.is_active {
            let window = if is_next_in_chain { MAX_TOLERATED_LAG } else { REQUEST_WINDOW };
            let heights = (1..=lag.min(window)).map(|offset| finalized_height + offset);
            actions = self.request_heights(now, (heights, lag), is_held, peers, rng);
        }
        // A peer that lacks the height does not refuse it, and its only holder may have pruned it.
        let tolerated_refusals = match stall_ms {
            STATE_SYNC_INTERVAL_MS.. => 0,
            _ => (peers.usable().as_slice().len() / 3).min(8),
        };
        if (self.refusals.len() > tolerated_refusals || lag > STATE_SYNC_LAG || is_starved)
            && self.try_request_state_sync(now, peers.usable().as_slice().len())
        {
            actions.push(CatchUpAction::StartStateSync);
        }
        actions
    }

    fn try_request_state_sync(&mut self, now: Time, peer_count: usize) -> bool {
        let is_due = self.last_state_sync.is_none_or(|(request_ms, last_count)| {
            let interval_ms = match 4 * peer_count > 5 * last_count {
                true => RECONNECTED_STATE_SYNC_INTERVAL_MS,
                false => STATE_SYNC_INTERVAL_MS,
            };
            now.since(request_ms) >= interval_ms
        });
        if is_due {
            self.last_state_sync = Some((now.monotonic_ms, peer_count));
        }
        is_due
    }

    /// Returns true once for each interval in which a large `lag` has not fallen.
    fn compare_lag(&mut self, now: Time, lag: u64) -> bool {
        if lag <= STARVED_STATE_SYNC_LAG {
            self.compared_lag = None;
            return false;
        }
        let (last_lag, timer) =
            self.compared_lag.get_or_insert((lag, Throttle::after(now, STATE_SYNC_INTERVAL_MS)));
        timer.try_acquire(now, STATE_SYNC_INTERVAL_MS) && std::mem::replace(last_lag, lag) <= lag
    }

    /// `heights` starts at the next height to finalize.
    fn request_heights(
        &mut self,
        now: Time,
        (heights, lag): (impl Iterator<Item = Height>, u64),
        is_held: impl Fn(Height) -> bool,
        peers: &mut impl HistoryPeers,
        rng: &mut impl Rng,
    ) -> Vec<CatchUpAction> {
        let mut pending_count = self.requests.values().filter(|it| it.attempt_count > 0).count();
        let verified = self.requests.values().filter_map(|request| request.verified.as_ref());
        let waiting_count: usize = verified.map(|(_, it)| it.batch.count_operations()).sum();
        let mut actions = Vec::new();
        // A quorum may be waiting for this validator, so a short lag must not take a round trip per height.
        let is_lag_short = lag <= MAX_PENDING_COUNT as u64;
        for (index, height) in heights.enumerate() {
            let request = self.requests.entry(height).or_default();
            // While answers arrive, a request is probably queued behind them, and copies would delay it.
            let is_overtaken = height + MAX_PENDING_COUNT as u64 <= self.answered_height;
            let may_request = match request.attempt_count {
                _ if index == 0 || is_lag_short => true,
                0 => pending_count < MAX_PENDING_COUNT && waiting_count < MAX_WAITING_OPERATIONS,
                1 => is_overtaken || !self.is_answered,
                _ => is_overtaken && self.is_answered,
            };
            let mut retry = request.retry;
            if !may_request
                || request.is_verifying
                || request.verified.is_some()
                || !retry.try_acquire(now, RETRY_INTERVAL_MS)
                || is_held(height)
            {
                continue;
            }
            let targets = match request.attempt_count {
                0 => Vec::from_iter(choose_first_target(&mut self.sources, peers, rng)),
                _ => {
                    let is_source_enough = self.is_answered && request.attempt_count == 1;
                    choose_repeated_targets(self.last_source, is_source_enough, request, peers, rng)
                }
            };
            if targets.is_empty() {
                break;
            }
            pending_count += usize::from(request.attempt_count == 0);
            (request.retry, request.attempt_count) =
                (retry, request.attempt_count.saturating_add(1));
            request.asked.extend(&targets);
            let create_action = |from| CatchUpAction::RequestHistory { from, height };
            actions.extend(targets.into_iter().map(create_action));
        }
        actions
    }
}

/// The next of `sources`, or else a random peer. Preferred peers come first.
fn choose_first_target(
    sources: &mut VecDeque<ValidatorIndex>,
    peers: &mut impl HistoryPeers,
    rng: &mut impl Rng,
) -> Option<ValidatorIndex> {
    let mut candidates = peers.usable().sample(rng, SAMPLE_SIZE);
    if let Some(source) = sources.pop_front().filter(|&source| peers.usable().contains(source)) {
        candidates.insert(0, source);
    }
    candidates.sort_by_key(|&peer| !peers.is_preferred(peer));
    candidates.into_iter().find(|&peer| peers.try_acquire_request(peer))
}

/// The last `source`, and several random peers unless that is enough and new to `request`. It may
/// be faulty, a third of the others may be silent, and only one that is not preferred may hold the height.
fn choose_repeated_targets(
    source: Option<ValidatorIndex>,
    is_source_enough: bool,
    request: &Request,
    peers: &mut impl HistoryPeers,
    rng: &mut impl Rng,
) -> Vec<ValidatorIndex> {
    let source = source.filter(|&it| peers.usable().contains(it) && peers.try_acquire_request(it));
    let mut targets = Vec::from_iter(source);
    if !is_source_enough || source.is_none_or(|source| request.asked.contains(&source)) {
        let others = peers.usable().sample(rng, SAMPLE_SIZE).into_iter();
        let others = others.filter(|&peer| Some(peer) != source && peers.try_acquire_request(peer));
        targets.extend(others.take(REPEATED_TARGET_COUNT));
    }
    targets
}
