//! Fetches finalized heights that this validator missed, each with its certificate and proof.
//!
//! Only verified certificates move the target, so a peer's claim cannot stall it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::Rng;
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{AvailablePeers, Height, Throttle, Time, ValidatorIndex};

use crate::{HistoryResponse, VerifiedHistory};

/// Heights that are requested at once.
const REQUEST_WINDOW: u64 = 12;
/// The random peers that get a repeated request.
const REPEATED_TARGET_COUNT: usize = 2;
/// The random peers that are tried in place of one whose budget for this validator is used up.
const FALLBACK_TARGET_COUNT: usize = 8;
/// Beyond this lag a snapshot is faster than verifying every proof.
const STATE_SYNC_LAG: u64 = 2000;
/// The request repeats, because an attempt fails while the peers are unreachable. After this long
/// without a new height, one refusal is enough to start it.
const STATE_SYNC_INTERVAL_MS: u64 = 2000;

#[derive(Default)]
pub struct CatchUp {
    /// The finalized height, and the time since which it has been both unchanged and below the target.
    progress: Option<(Height, u64)>,
    is_active: bool,
    requests: BTreeMap<Height, Request>,
    /// Each valid answer earns its sender one more request, so silent peers soon get none.
    sources: VecDeque<ValidatorIndex>,
    /// The sender of the last valid answer.
    last_source: Option<ValidatorIndex>,
    /// The time of the first poll after that answer. `None` until then.
    answered_ms: Option<u64>,
    /// Peers that no longer hold the next height.
    refusals: BTreeSet<ValidatorIndex>,
    state_sync: Throttle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpAction {
    RequestHistory { from: ValidatorIndex, height: Height },
    StartStateSync,
}

#[derive(Default)]
struct Request {
    asked: BTreeSet<ValidatorIndex>,
    retry: Throttle,
    /// A repeated request goes to the last source and to several random peers, since that source may
    /// have used up its budget, a third of the others may be silent, and later heights wait.
    is_repeated: bool,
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
            }
            let verified = verified.map(|history| (sender, history));
            *request = Request { verified, ..Request::default() };
        }
    }

    /// The verified entry of `height`, with its sender.
    pub fn take_verified(&mut self, height: Height) -> Option<(ValidatorIndex, VerifiedHistory)> {
        self.requests.get_mut(&height)?.verified.take()
    }

    /// `is_next_in_chain` says whether this validator holds the batch after `finalized_height`, and
    /// `is_held` whether it has all of a height, and only lacks the time to verify it. `try_charge`
    /// counts a request to a peer, and returns false if that peer's budget would drop it (rule B4).
    pub fn poll_actions(
        &mut self,
        now: Time,
        (finalized_height, target_height): (Height, Height),
        is_next_in_chain: bool,
        is_held: impl Fn(Height) -> bool,
        (peers, mut try_charge): (&AvailablePeers, impl FnMut(ValidatorIndex) -> bool),
        rng: &mut impl Rng,
    ) -> Vec<CatchUpAction> {
        self.requests.retain(|height, _| *height > finalized_height);
        let lag = target_height.0.saturating_sub(finalized_height.0);
        if self.progress.take_if(|(height, _)| lag == 0 || *height != finalized_height).is_some() {
            self.refusals.clear();
        }
        if lag == 0 {
            self.is_active = false;
            return Vec::new();
        }
        let stall_ms =
            now.since(self.progress.get_or_insert((finalized_height, now.monotonic_ms)).1);
        let tolerated_lag = if is_next_in_chain { REQUEST_WINDOW } else { 1 };
        self.is_active |= stall_ms >= RETRY_INTERVAL_MS || lag > tolerated_lag;
        // While answers arrive, the others are probably queued behind them, and copies would delay them.
        let is_answered = self.last_source.is_some()
            && now.since(*self.answered_ms.get_or_insert(now.monotonic_ms)) < RETRY_INTERVAL_MS;
        let mut actions = Vec::new();
        for height in (1..=lag.min(REQUEST_WINDOW)).map(|offset| finalized_height + offset) {
            let request = self.requests.entry(height).or_default();
            if self.is_active
                && !request.is_verifying
                && request.verified.is_none()
                && (!is_answered || !request.is_repeated || height == finalized_height.next())
                && !is_held(height)
                && request.retry.try_acquire(now, RETRY_INTERVAL_MS)
            {
                let (source, random_count) = match request.is_repeated {
                    true => (self.last_source, REPEATED_TARGET_COUNT),
                    false => (self.sources.pop_front(), 0),
                };
                let mut targets = peers.sample(rng, random_count.max(source.is_none().into()));
                targets.extend(source.filter(|source| !targets.contains(source)));
                for mut from in targets.clone() {
                    // A dropped request would block the window until its retry.
                    if !try_charge(from) {
                        let mut others = peers.sample(rng, FALLBACK_TARGET_COUNT).into_iter();
                        let other = others.find(|&it| !targets.contains(&it) && try_charge(it));
                        targets.extend(other);
                        from = other.unwrap_or(from);
                    }
                    request.asked.insert(from);
                    actions.push(CatchUpAction::RequestHistory { from, height });
                }
                request.is_repeated = true;
            }
        }
        // A peer that lacks the height does not refuse it, and its only holder may have pruned it.
        let tolerated_refusals = match stall_ms {
            STATE_SYNC_INTERVAL_MS.. => 0,
            _ => (peers.as_slice().len() / 3).min(8),
        };
        if (self.refusals.len() > tolerated_refusals || lag > STATE_SYNC_LAG)
            && self.state_sync.try_acquire(now, STATE_SYNC_INTERVAL_MS)
        {
            actions.push(CatchUpAction::StartStateSync);
        }
        actions
    }
}
