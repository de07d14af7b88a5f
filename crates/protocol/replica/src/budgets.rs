//! What each peer may make this validator send, and receive unasked (rules B4 and B5).

use silverbrook_peers::{FIRST_BAN_MS, TokenBucket};
use silverbrook_types::limits::{MAX_MESSAGE_BYTES, MAX_PROOF_BYTES};
use silverbrook_types::{Time, ValidatorIndex};

/// What all peers together may request: a faulty third gets 64 Mbit/s. That is enough for one that
/// catches up, which asks every peer and may also use up each one's burst.
const TOTAL_SERVE_BYTES_PER_SECOND: u64 = 24_000_000;
/// With few peers the bursts add up to little, so this many or fewer share a multiple of the total.
const SMALL_COMMITTEE_SIZE: u64 = 8;
const SMALL_COMMITTEE_SERVE_FACTOR: u64 = 4;
/// What all peers together may send unasked: a faulty third gets 32 Mbit/s.
const TOTAL_UNSOLICITED_BYTES_PER_SECOND: u64 = 12_000_000;
const TOTAL_UNSOLICITED_BURST_BYTES: u64 = 16 << 20;
/// In a smaller committee, a peer gets no more than its share of this one.
const MIN_SHARING_SIZE: u64 = 100;
/// A link whose budget is overdrawn is not read for at least this long. Each time that it is read again,
/// a flooding peer also fills its socket buffers.
const MIN_PAUSE_MS: u64 = 60_000;
/// Bounds the responses that a peer can save up by ignoring requests.
const MAX_OUTSTANDING_REQUESTS: u32 = 64;

pub struct PeerBudgets {
    budgets: Vec<Budget>,
}

#[derive(Clone)]
struct Budget {
    serve: TokenBucket,
    unsolicited: TokenBucket,
    outstanding_request_count: u32,
    votes_ignored_until_ms: u64,
}

/// The budget within which a validator keeps what it sends unasked to each peer. It leaves half of
/// the receiver's budget for messages that a leader change or a restart makes unexpected.
pub fn create_sender_budget(validator_count: usize) -> TokenBucket {
    let (rate, capacity) = get_unsolicited_limits(validator_count as u64);
    TokenBucket::new(rate / 2, capacity / 4)
}

fn get_unsolicited_limits(size: u64) -> (u64, u64) {
    let capacity = (TOTAL_UNSOLICITED_BURST_BYTES / size).max(MAX_PROOF_BYTES as u64);
    (TOTAL_UNSOLICITED_BYTES_PER_SECOND / size.max(MIN_SHARING_SIZE), capacity)
}

impl PeerBudgets {
    pub fn new(validator_count: usize) -> Self {
        let size = validator_count as u64;
        let factor = (SMALL_COMMITTEE_SERVE_FACTOR * SMALL_COMMITTEE_SIZE / size)
            .clamp(1, SMALL_COMMITTEE_SERVE_FACTOR);
        let serve_rate = factor * TOTAL_SERVE_BYTES_PER_SECOND / size;
        let (rate, capacity) = get_unsolicited_limits(size);
        let budget = Budget {
            serve: TokenBucket::new(serve_rate, MAX_MESSAGE_BYTES as u64),
            unsolicited: TokenBucket::new(rate, capacity),
            outstanding_request_count: 0,
            votes_ignored_until_ms: 0,
        };
        Self { budgets: vec![budget; validator_count] }
    }

    /// Charges a reply of `byte_count` to `peer`, unless its budget is empty.
    pub fn try_serve(&mut self, now: Time, peer: ValidatorIndex, byte_count: usize) -> bool {
        let bucket = self.budgets.get_mut(peer.as_usize()).map(|budget| &mut budget.serve);
        let bucket = bucket.filter(|bucket| bucket.has_tokens(now.monotonic_ms));
        bucket.map(|bucket| bucket.charge(now.monotonic_ms, byte_count as u64)).is_some()
    }

    /// Charges `byte_count` that `peer` sent unasked. After an overdraft, returns how long its link
    /// must pause, in milliseconds.
    pub fn charge_unsolicited(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        byte_count: usize,
    ) -> Option<u64> {
        let budget = self.budgets.get_mut(peer.as_usize())?;
        budget.unsolicited.charge(now.monotonic_ms, byte_count as u64);
        let overdraft_ms = budget.unsolicited.get_overdraft_ms(now.monotonic_ms);
        (overdraft_ms > 0).then(|| overdraft_ms.max(MIN_PAUSE_MS))
    }

    /// Notes a request to `peer` that has a large response.
    pub fn record_request(&mut self, peer: ValidatorIndex) {
        if let Some(budget) = self.budgets.get_mut(peer.as_usize()) {
            let count = &mut budget.outstanding_request_count;
            *count = (*count + 1).min(MAX_OUTSTANDING_REQUESTS);
        }
    }

    /// Notes a large response from `peer`, and returns whether a request accounts for it.
    pub fn record_response(&mut self, peer: ValidatorIndex) -> bool {
        let Some(budget) = self.budgets.get_mut(peer.as_usize()) else { return false };
        let count = budget.outstanding_request_count;
        budget.outstanding_request_count = count.saturating_sub(1);
        count > 0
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
