//! What each peer may make this validator receive and send (rule B4).

use silverbrook_mempool::TOTAL_FORWARDS_PER_MS;
use silverbrook_peers::{FIRST_BAN_MS, TokenBucket};
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{Committee, Time, ValidatorIndex};

/// What both sides reserve for a finalized height until its size is known: about that at the peak load.
const HISTORY_REPLY_BYTES: u64 = 192 << 10;
/// The least that a reply counts for, because its request is not charged as a frame.
const MIN_REPLY_BYTES: u64 = 16 << 10;
/// The requests to one peer that may stay unanswered, at most half of its budget of frames. They
/// also bound its late responses, which are free only up to a count.
const MAX_UNANSWERED_PER_SECOND: u64 = 12;
const MAX_UNANSWERED_BURST: u64 = 16;
/// What all peers together may request: a faulty third gets 64 Mbit/s. That is enough for one that
/// catches up, which asks every peer and may also use up each one's burst.
const TOTAL_SERVE_BYTES_PER_SECOND: u64 = 24_000_000;
/// Bounds the sum of those bursts. A peer that has not repaid its last reply gets only half of this one.
const SHARED_SERVE_BYTES_PER_SECOND: u64 = 12_000_000;
const SHARED_SERVE_BURST_BYTES: u64 = 2 * MAX_MESSAGE_BYTES as u64;
/// A leader's reply counts up to this many times, because its followers hold the same data.
const MAX_LEADER_WEIGHT: u64 = 8;
/// With few peers the bursts add up to little, so this many or fewer share a multiple of the total.
const SMALL_COMMITTEE_SIZE: u64 = 7;
const SMALL_COMMITTEE_SERVE_FACTOR: u64 = 4;
/// What all peers together may send unasked: a faulty third gets 32 Mbit/s.
const TOTAL_UNSOLICITED_BYTES_PER_SECOND: u64 = 12_000_000;
/// Covers what an honest relay sends while it and the receiver are in different terms.
const TOTAL_UNSOLICITED_BURST_BYTES: u64 = 200_000_000;
/// The frames that all peers together may send unasked. Each may get a reply of the highest certificates.
const TOTAL_FRAMES_PER_SECOND: u64 = 8000;
/// The forwards, reports and notices that are free. The last two are fewer than the first.
const TOTAL_REQUEST_FRAMES_PER_SECOND: u64 = 2 * 1000 * TOTAL_FORWARDS_PER_MS as u64;
const FRAME_BURST_SECONDS: u64 = 2;
/// All faulty validators may turn their bursts on a new leader at once, so there they add up to only this.
const TOTAL_LEADER_BURST_FRAMES: u64 = 6400;
/// This many votes or finality certificates count as one frame.
const VOTES_PER_FRAME: u64 = 16;
/// A peer's share of bytes is that of a committee within these sizes. Its votes alone need the smallest share.
const MIN_SHARING_SIZE: u64 = 100;
const MAX_SHARING_SIZE: u64 = 400;

/// An overdraft this soon after a pause, or within as long as that pause lasted, multiplies it, up to the limit.
const REPEAT_WINDOW_MS: u64 = 1000;
const REPEAT_FACTOR: u64 = 8;
const MAX_REPEATED_PAUSE_MS: u64 = 60_000;

pub struct PeerBudgets {
    budgets: Vec<Budget>,
    shared_serve: TokenBucket,
    leader_weight: u64,
    leader_frame_burst: u64,
    burst_bytes: u64,
    /// The unanswered requests to each peer that only an urgent one may use.
    urgent_request_count: u64,
}

#[derive(Clone)]
struct Budget {
    serve: TokenBucket,
    /// An estimate of the peer's `serve` bucket for this validator.
    remote_serve: TokenBucket,
    /// This validator's requests to the peer. An answer returns its token.
    unanswered: TokenBucket,
    unsolicited: TokenBucket,
    frames: TokenBucket,
    request_frames: TokenBucket,
    pause_ms: std::ops::Range<u64>,
    votes_ignored_until_ms: u64,
    exempt_until_ms: u64,
}

impl PeerBudgets {
    pub fn new(committee: &Committee) -> Self {
        let size = (committee.size() as u64).min(MAX_SHARING_SIZE);
        let factor = (SMALL_COMMITTEE_SERVE_FACTOR * SMALL_COMMITTEE_SIZE / size)
            .clamp(1, SMALL_COMMITTEE_SERVE_FACTOR);
        let serve_rate = factor * TOTAL_SERVE_BYTES_PER_SECOND / size;
        let sharing_size = size.max(MIN_SHARING_SIZE);
        let frame_rate = VOTES_PER_FRAME * TOTAL_FRAMES_PER_SECOND / size;
        let request_rate = TOTAL_REQUEST_FRAMES_PER_SECOND / size;
        let serve = TokenBucket::new(serve_rate, MAX_MESSAGE_BYTES as u64);
        let leader_burst = TOTAL_LEADER_BURST_FRAMES / size;
        let unanswered_rate = MAX_UNANSWERED_PER_SECOND.min(TOTAL_FRAMES_PER_SECOND / size / 2);
        let unanswered_burst = MAX_UNANSWERED_BURST.min(leader_burst / 2);
        let budget = Budget {
            unanswered: TokenBucket::new(unanswered_rate, unanswered_burst),
            remote_serve: serve.clone(),
            serve,
            unsolicited: TokenBucket::new(
                TOTAL_UNSOLICITED_BYTES_PER_SECOND / sharing_size,
                TOTAL_UNSOLICITED_BURST_BYTES / sharing_size,
            ),
            frames: TokenBucket::new(frame_rate, FRAME_BURST_SECONDS * frame_rate),
            request_frames: TokenBucket::new(request_rate, FRAME_BURST_SECONDS * request_rate),
            pause_ms: 0..0,
            votes_ignored_until_ms: 0,
            exempt_until_ms: 0,
        };
        Self {
            budgets: vec![budget; committee.index_count()],
            shared_serve: TokenBucket::new(
                factor * SHARED_SERVE_BYTES_PER_SECOND,
                SHARED_SERVE_BURST_BYTES,
            ),
            leader_weight: MAX_LEADER_WEIGHT.min(1 + committee.max_faulty() as u64),
            leader_frame_burst: VOTES_PER_FRAME * TOTAL_LEADER_BURST_FRAMES / size,
            burst_bytes: TOTAL_UNSOLICITED_BURST_BYTES / sharing_size,
            urgent_request_count: unanswered_burst / 2,
        }
    }

    /// The further bytes that a response counts for if its sender was not asked for anything. The burst
    /// is for honest surprises, so the link pauses at once, for as long as the burst takes to refill.
    pub fn get_response_penalty_bytes(&self) -> usize {
        2 * self.burst_bytes as usize
    }

    /// Whether `peer` may get a batch, a proof or a finalized height. Charge it with [`Self::charge_reply`].
    pub fn may_serve(&self, now: Time, peer: ValidatorIndex) -> bool {
        let Some(budget) = self.budgets.get(peer.as_usize()) else { return false };
        let token_count = budget.serve.count_tokens(now.monotonic_ms);
        let has_repaid = token_count == MAX_MESSAGE_BYTES as u64;
        let reserved_count = if has_repaid { 0 } else { SHARED_SERVE_BURST_BYTES / 2 };
        token_count > 0 && self.shared_serve.count_tokens(now.monotonic_ms) > reserved_count
    }

    pub fn charge_reply(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        byte_count: usize,
        is_leader: bool,
    ) {
        let byte_count = MIN_REPLY_BYTES.max(byte_count as u64);
        if let Some(budget) = self.budgets.get_mut(peer.as_usize()) {
            budget.serve.charge(now.monotonic_ms, byte_count);
        }
        self.shared_serve.charge(now.monotonic_ms, self.get_weight(is_leader) * byte_count);
    }

    /// Charges `peer` for a finalized height that is yet to be read from storage.
    pub fn reserve_history_reply(&mut self, now: Time, peer: ValidatorIndex, is_leader: bool) {
        self.charge_reply(now, peer, HISTORY_REPLY_BYTES as usize, is_leader);
    }

    /// Replaces that reservation with the `byte_count` that was sent.
    pub fn settle_history_reply(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        byte_count: usize,
        is_leader: bool,
    ) {
        self.charge_reply(now, peer, byte_count, is_leader);
        if let Some(budget) = self.budgets.get_mut(peer.as_usize()) {
            budget.serve.refund(now.monotonic_ms, HISTORY_REPLY_BYTES);
        }
        let byte_count = self.get_weight(is_leader) * HISTORY_REPLY_BYTES;
        self.shared_serve.refund(now.monotonic_ms, byte_count);
    }

    fn get_weight(&self, is_leader: bool) -> u64 {
        if is_leader { self.leader_weight } else { 1 }
    }

    /// Counts a request for a finalized height, unless it would exceed the budget that `peer` gives this validator.
    pub fn try_acquire_history_request(&mut self, now: Time, peer: ValidatorIndex) -> bool {
        self.budgets.get_mut(peer.as_usize()).is_some_and(|budget| {
            budget.unanswered.has_tokens(now.monotonic_ms)
                && budget.remote_serve.try_acquire(now.monotonic_ms, HISTORY_REPLY_BYTES)
                && budget.unanswered.try_acquire(now.monotonic_ms, 1)
        })
    }

    /// The same for a pull. It `is_urgent` if all other progress waits for it.
    pub fn try_acquire_pull(&mut self, now: Time, peer: ValidatorIndex, is_urgent: bool) -> bool {
        let reserved_count = if is_urgent { 0 } else { self.urgent_request_count };
        self.budgets.get_mut(peer.as_usize()).is_some_and(|budget| {
            budget.unanswered.count_tokens(now.monotonic_ms) > reserved_count
                && budget.unanswered.try_acquire(now.monotonic_ms, 1)
        })
    }

    /// `peer` has answered a request of this validator with `byte_count`, and has charged it those.
    pub fn record_answer(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        byte_count: usize,
        is_history: bool,
    ) {
        if let Some(Budget { remote_serve, unanswered, .. }) = self.budgets.get_mut(peer.as_usize())
        {
            unanswered.refund(now.monotonic_ms, 1);
            remote_serve.charge(now.monotonic_ms, MIN_REPLY_BYTES.max(byte_count as u64));
            remote_serve.refund(now.monotonic_ms, if is_history { HISTORY_REPLY_BYTES } else { 0 });
        }
    }

    /// The term of `leader` has ended. Its messages and their relayed copies may arrive until `until_ms`.
    pub fn exempt_leader(&mut self, leader: ValidatorIndex, until_ms: u64) {
        if let Some(budget) = self.budgets.get_mut(leader.as_usize()) {
            budget.exempt_until_ms = until_ms;
        }
    }

    pub fn is_exempt(&self, now: Time, origin: ValidatorIndex) -> bool {
        let budget = self.budgets.get(origin.as_usize());
        budget.is_some_and(|budget| now.monotonic_ms < budget.exempt_until_ms)
    }

    /// Counts a forward, report or notice of `peer`, and returns whether it is within an honest rate.
    pub fn try_acquire_request_frame(&mut self, now: Time, peer: ValidatorIndex) -> bool {
        let budget = self.budgets.get_mut(peer.as_usize());
        budget.is_some_and(|budget| budget.request_frames.try_acquire(now.monotonic_ms, 1))
    }

    /// A leader calls this before [`Self::charge_unsolicited`].
    pub fn limit_frame_burst(&mut self, now: Time, peer: ValidatorIndex) {
        if let Some(Budget { frames, .. }) = self.budgets.get_mut(peer.as_usize()) {
            let token_count = frames.count_tokens(now.monotonic_ms);
            frames.charge(now.monotonic_ms, token_count.saturating_sub(self.leader_frame_burst));
        }
    }

    /// Charges `byte_count` that `peer` sent unasked. After an overdraft, returns how long its link
    /// must pause in order to repay it, in milliseconds.
    pub fn charge_unsolicited(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        (byte_count, is_frequent): (usize, bool),
    ) -> Option<u64> {
        let Budget { unsolicited, frames, pause_ms, .. } = self.budgets.get_mut(peer.as_usize())?;
        unsolicited.charge(now.monotonic_ms, byte_count as u64);
        frames.charge(now.monotonic_ms, if is_frequent { 1 } else { VOTES_PER_FRAME });
        let overdrafts_ms =
            [unsolicited, frames].map(|bucket| bucket.get_overdraft_ms(now.monotonic_ms));
        let mut duration_ms =
            overdrafts_ms.into_iter().max().filter(|&overdraft_ms| overdraft_ms > 0)?;
        // Frames that were already read still arrive during a pause.
        if now.monotonic_ms >= pause_ms.end {
            let last_duration_ms = pause_ms.end - pause_ms.start;
            if !is_frequent && now.since(pause_ms.end) < REPEAT_WINDOW_MS.max(last_duration_ms) {
                let repeated_ms = REPEAT_FACTOR * last_duration_ms;
                duration_ms = duration_ms.max(repeated_ms.min(MAX_REPEATED_PAUSE_MS));
            }
            pause_ms.start = now.monotonic_ms;
        }
        pause_ms.end = pause_ms.end.max(now.monotonic_ms + duration_ms);
        Some(pause_ms.end - now.monotonic_ms)
    }

    /// Ignores the votes of `peer`, which sent an invalid one. Nobody but the collector sees that, so
    /// the others go on blaming the leader for omitting the requests that `peer` forwards.
    pub fn ignore_votes(&mut self, now: Time, peer: ValidatorIndex) {
        if let Some(budget) = self.budgets.get_mut(peer.as_usize()) {
            budget.votes_ignored_until_ms = now.monotonic_ms + FIRST_BAN_MS;
        }
    }

    pub fn are_votes_ignored(&self, now_ms: u64, peer: ValidatorIndex) -> bool {
        let budget = self.budgets.get(peer.as_usize());
        budget.is_none_or(|budget| now_ms < budget.votes_ignored_until_ms)
    }
}
