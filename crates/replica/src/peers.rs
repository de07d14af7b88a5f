//! Links, bans, and each peer's budgets for the data that it asks for and that it sends unasked.

use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{AvailablePeers, Time, ValidatorIndex};

/// A first ban lasts this long, and each further one twice as long.
const FIRST_BAN_MS: u64 = 600_000;
const MAX_BAN_DOUBLINGS: u32 = 7;
/// Bytes per millisecond that all peers together may request: a faulty third gets 64 Mbit/s. That
/// is enough for one that catches up, which asks every peer and may also use up each one's burst.
const TOTAL_SERVE_BYTES_PER_MS: u64 = 24_000;
/// With few peers the bursts add up to little, so up to this many share a multiple of the total.
const SMALL_COMMITTEE_SIZE: u64 = 8;
const SMALL_COMMITTEE_SERVE_FACTOR: u64 = 4;
/// Bytes per millisecond that all peers together may send unasked. One share carries this
/// validator's part of 15 proofs a second from that peer, in a committee of any size.
const TOTAL_UNSOLICITED_BYTES_PER_MS: u64 = 64_000;
/// In a larger committee a validator relays only some proofs, so the total falls in proportion...
const MAX_FULL_BUDGET_SIZE: u64 = 100;
/// ...down to this, which is what the shards of 15 proofs a second amount to.
const MIN_TOTAL_UNSOLICITED_BYTES_PER_MS: u64 = 16_000;
/// A peer may save up its share of the full total for this long.
const UNSOLICITED_BURST_MS: u64 = 2000;
/// A first mute lasts this long, and each further one four times as long, up to `FIRST_BAN_MS`.
const FIRST_MUTE_MS: u64 = 10_000;
/// Bounds the responses that a peer can save up by ignoring requests.
const MAX_OUTSTANDING_REQUESTS: u32 = 64;
/// If messages arrive at random, a live peer is silent for this many medians in 1.6% of cases.
const UNRESPONSIVE_FACTOR: u64 = 6;

pub struct Peers {
    own_index: ValidatorIndex,
    available: AvailablePeers,
    records: Vec<PeerRecord>,
}

#[derive(Clone, Copy, Default)]
struct PeerRecord {
    is_connected: bool,
    last_message_ms: Option<u64>,
    /// A ban also mutes the peer.
    banned_until_ms: Option<u64>,
    muted_until_ms: Option<u64>,
    /// After a mute, the peer gets no role until it has had the time to exceed its budget again.
    unavailable_until_ms: Option<u64>,
    /// The start and the duration of the last mute.
    last_mute_ms: Option<(u64, u64)>,
    votes_banned_until_ms: Option<u64>,
    ban_count: u32,
    serve_budget: TokenBucket,
    unsolicited_budget: TokenBucket,
    outstanding_request_count: u32,
}

/// May be overdrawn by one charge.
#[derive(Clone, Copy, Default)]
struct TokenBucket {
    /// The time at which the bucket is full again, in bytes of its own rate.
    cursor: u64,
}

impl Peers {
    pub fn new(own_index: ValidatorIndex, size: usize) -> Self {
        let records = vec![PeerRecord::default(); size];
        Self { own_index, available: AvailablePeers::new(own_index), records }
    }

    pub fn available(&self) -> &AvailablePeers {
        &self.available
    }

    /// True also for an index outside the committee.
    pub fn is_banned(&self, peer: ValidatorIndex) -> bool {
        self.records.get(peer.as_usize()).is_none_or(|record| record.banned_until_ms.is_some())
    }

    /// Whether all messages of `peer` are ignored, because of a ban or an empty budget.
    pub fn is_muted(&self, peer: ValidatorIndex) -> bool {
        self.records.get(peer.as_usize()).is_none_or(PeerRecord::is_muted)
    }

    pub fn are_votes_banned(&self, peer: ValidatorIndex) -> bool {
        self.records.get(peer.as_usize()).is_none_or(|it| it.votes_banned_until_ms.is_some())
    }

    pub fn is_disconnected(&self, peer: ValidatorIndex) -> bool {
        let record = self.records.get(peer.as_usize());
        peer != self.own_index && record.is_none_or(|record| !record.is_connected)
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.update(peer, |record| record.is_connected = is_connected);
    }

    pub fn record_message(&mut self, now: Time, peer: ValidatorIndex) {
        if let Some(record) = self.records.get_mut(peer.as_usize()) {
            record.last_message_ms = Some(now.monotonic_ms);
        }
    }

    pub fn get_last_message_ms(&self, peer: ValidatorIndex) -> Option<u64> {
        self.records.get(peer.as_usize())?.last_message_ms
    }

    /// Whether `peer` has sent nothing for `min_ms`, and for much longer than most peers.
    pub fn is_unresponsive(&self, now: Time, peer: ValidatorIndex, min_ms: u64) -> bool {
        let measure_silence = |it: &PeerRecord| now.since(it.last_message_ms.unwrap_or(0));
        let mut silences_ms: Vec<_> = self.records.iter().map(measure_silence).collect();
        let silence_ms = silences_ms.get(peer.as_usize()).copied();
        let median_ms = *silences_ms.select_nth_unstable(self.records.len() / 2).1;
        peer != self.own_index && silence_ms > Some(min_ms.max(UNRESPONSIVE_FACTOR * median_ms))
    }

    /// Returns the duration in milliseconds, if the ban is new.
    pub fn ban(&mut self, now: Time, peer: ValidatorIndex) -> Option<u64> {
        if peer == self.own_index || self.is_banned(peer) {
            return None;
        }
        self.update(peer, |record| {
            let duration_ms = record.count_ban();
            record.banned_until_ms = Some(now.monotonic_ms + duration_ms);
            duration_ms
        })
    }

    /// Ignores only the votes of `peer`. Nobody but the collector sees an invalid vote, so the others
    /// go on using `peer` as a relay, and blame the leader for omitting the requests that it forwards.
    /// Returns whether the ban is new.
    pub fn ban_votes(&mut self, now: Time, peer: ValidatorIndex) -> bool {
        let is_new = peer != self.own_index && !self.are_votes_banned(peer);
        if is_new {
            self.update(peer, |record| {
                record.votes_banned_until_ms = Some(now.monotonic_ms + record.count_ban());
            });
        }
        is_new
    }

    pub fn remove_expired_bans(&mut self, now: Time) {
        let is_expired = |end_ms: &mut u64| *end_ms <= now.monotonic_ms;
        for index in 0..self.records.len() {
            self.update(ValidatorIndex(index as u16), |record| {
                record.banned_until_ms.take_if(is_expired);
                record.muted_until_ms.take_if(is_expired);
                record.unavailable_until_ms.take_if(is_expired);
                record.votes_banned_until_ms.take_if(is_expired);
            });
        }
    }

    /// Charges a reply of `byte_count` to the budget of `peer`, unless that is empty.
    pub fn try_charge(&mut self, now: Time, peer: ValidatorIndex, byte_count: usize) -> bool {
        let size = self.records.len() as u64;
        let factor = SMALL_COMMITTEE_SERVE_FACTOR * SMALL_COMMITTEE_SIZE / size;
        let bytes_per_ms =
            factor.clamp(1, SMALL_COMMITTEE_SERVE_FACTOR) * TOTAL_SERVE_BYTES_PER_MS / size;
        let record = self.records.get_mut(peer.as_usize());
        let capacity = MAX_MESSAGE_BYTES as u64;
        record.is_some_and(|it| it.serve_budget.try_charge(now, bytes_per_ms, capacity, byte_count))
    }

    /// Charges `byte_count` that `peer` sent unasked. If its budget is empty, mutes it and returns
    /// the duration in milliseconds.
    pub fn charge_unsolicited(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        byte_count: usize,
    ) -> Option<u64> {
        let size = self.records.len() as u64;
        let total_bytes_per_ms = (TOTAL_UNSOLICITED_BYTES_PER_MS * MAX_FULL_BUDGET_SIZE / size)
            .clamp(MIN_TOTAL_UNSOLICITED_BYTES_PER_MS, TOTAL_UNSOLICITED_BYTES_PER_MS);
        let bytes_per_ms = total_bytes_per_ms / size;
        let capacity = UNSOLICITED_BURST_MS * (TOTAL_UNSOLICITED_BYTES_PER_MS / size);
        self.update(peer, |record| {
            if record.unsolicited_budget.try_charge(now, bytes_per_ms, capacity, byte_count) {
                return None;
            }
            let recent = record.last_mute_ms.filter(|it| now.since(it.0 + it.1) < FIRST_BAN_MS);
            let duration_ms = recent.map_or(FIRST_MUTE_MS, |it| (4 * it.1).min(FIRST_BAN_MS));
            record.last_mute_ms = Some((now.monotonic_ms, duration_ms));
            record.muted_until_ms = Some(now.monotonic_ms + duration_ms);
            record.unavailable_until_ms = Some(now.monotonic_ms + duration_ms + FIRST_MUTE_MS);
            Some(duration_ms)
        })?
    }

    /// Notes a request to `peer` that has a large response.
    pub fn record_request(&mut self, peer: ValidatorIndex) {
        self.update(peer, |record| {
            let count = &mut record.outstanding_request_count;
            *count = (*count + 1).min(MAX_OUTSTANDING_REQUESTS);
        });
    }

    /// Notes a large response from `peer`, and returns whether a request accounts for it.
    pub fn record_response(&mut self, peer: ValidatorIndex) -> bool {
        let Some(record) = self.records.get_mut(peer.as_usize()) else { return false };
        let count = record.outstanding_request_count;
        record.outstanding_request_count = count.saturating_sub(1);
        count > 0
    }

    fn update<T>(
        &mut self,
        peer: ValidatorIndex,
        change: impl FnOnce(&mut PeerRecord) -> T,
    ) -> Option<T> {
        let record = self.records.get_mut(peer.as_usize())?;
        let result = change(record);
        let is_excluded = record.is_muted() || record.unavailable_until_ms.is_some();
        self.available.set_available(peer, record.is_connected && !is_excluded);
        Some(result)
    }
}

impl PeerRecord {
    fn is_muted(&self) -> bool {
        self.banned_until_ms.is_some() || self.muted_until_ms.is_some()
    }

    /// Returns the duration of the new ban in milliseconds.
    fn count_ban(&mut self) -> u64 {
        self.ban_count += 1;
        FIRST_BAN_MS << (self.ban_count - 1).min(MAX_BAN_DOUBLINGS)
    }
}

impl TokenBucket {
    fn try_charge(
        &mut self,
        now: Time,
        bytes_per_ms: u64,
        capacity: u64,
        byte_count: usize,
    ) -> bool {
        let earned = now.monotonic_ms * bytes_per_ms;
        let has_budget = self.cursor < earned + capacity;
        if has_budget {
            self.cursor = self.cursor.max(earned) + byte_count as u64;
        }
        has_budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);

    fn create_peers(size: usize) -> Peers {
        let mut peers = Peers::new(ValidatorIndex(0), size);
        peers.set_connected(PEER, true);
        peers
    }

    #[test]
    fn flooding_peer_is_muted_ever_longer_and_is_never_banned() {
        let (mut peers, mut byte_count) = (create_peers(400), 0);
        for monotonic_ms in 0..1_000_000 {
            let now = Time { monotonic_ms, unix_ms: 0 };
            if monotonic_ms % 500 == 0 {
                peers.remove_expired_bans(now);
            }
            if !peers.is_muted(PEER) {
                byte_count += 330_000;
                peers.charge_unsolicited(now, PEER, 330_000);
                assert_eq!(peers.available().contains(PEER), monotonic_ms == 0);
            }
        }
        // Five periods, each with one accepted proof and one that exceeds the budget.
        assert_eq!(byte_count, 10 * 330_000);
        assert!(!peers.is_banned(PEER));
    }

    #[test]
    fn prover_of_fifteen_proofs_a_second_is_never_muted() {
        // A whole proof of 500 kB up to 7 validators, and one shard of it beyond.
        for (size, byte_count) in [(4, 500_000), (7, 500_000), (16, 50_000), (100, 18_000)] {
            let mut peers = create_peers(size);
            for monotonic_ms in (0..600_000).step_by(66) {
                let now = Time { monotonic_ms, unix_ms: 0 };
                assert_eq!(peers.charge_unsolicited(now, PEER, byte_count), None, "size {size}");
            }
        }
    }

    #[test]
    fn flood_that_is_spread_over_four_hundred_links_is_muted_but_shards_are_not() {
        // One shard of every fourth of 11 proofs a second, against a junk proof every 5 s.
        for (interval_ms, byte_count, is_muted) in [(360, 14_000, false), (5000, 400_000, true)] {
            let mut peers = create_peers(400);
            for monotonic_ms in (0..if is_muted { 15_000 } else { 600_000 }).step_by(interval_ms) {
                peers.charge_unsolicited(Time { monotonic_ms, unix_ms: 0 }, PEER, byte_count);
            }
            assert_eq!(peers.is_muted(PEER), is_muted);
        }
    }

    #[test]
    fn ban_on_votes_leaves_the_peer_available_and_expires() {
        let mut peers = create_peers(4);
        assert!(peers.ban_votes(Time::default(), PEER));
        assert!(peers.are_votes_banned(PEER) && peers.available().contains(PEER));
        peers.remove_expired_bans(Time { monotonic_ms: FIRST_BAN_MS, unix_ms: 0 });
        assert!(!peers.are_votes_banned(PEER));
    }
}
