//! Links, bans, and each peer's budget for the data that it asks for.

use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{AvailablePeers, Time, ValidatorIndex};

/// A first ban lasts this long, and each further one twice as long.
const FIRST_BAN_MS: u64 = 600_000;
const MAX_BAN_DOUBLINGS: u32 = 7;
/// Bytes per millisecond that all peers together may request: a faulty third gets 256 Mbit/s.
const TOTAL_SERVE_BYTES_PER_MS: u64 = 96_000;

pub struct Peers {
    own_index: ValidatorIndex,
    available: AvailablePeers,
    records: Vec<PeerRecord>,
}

#[derive(Clone, Copy, Default)]
struct PeerRecord {
    is_connected: bool,
    banned_until_ms: Option<u64>,
    ban_count: u32,
    /// The time at which the peer's budget is full again, in bytes of its own rate.
    budget_cursor: u64,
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

    pub fn is_disconnected(&self, peer: ValidatorIndex) -> bool {
        let record = self.records.get(peer.as_usize());
        peer != self.own_index && record.is_none_or(|record| !record.is_connected)
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.update(peer, |record| record.is_connected = is_connected);
    }

    /// Returns whether the ban is new.
    pub fn ban(&mut self, now: Time, peer: ValidatorIndex) -> bool {
        let is_new = peer != self.own_index && !self.is_banned(peer);
        if is_new {
            self.update(peer, |record| {
                let duration_ms = FIRST_BAN_MS << record.ban_count.min(MAX_BAN_DOUBLINGS);
                record.banned_until_ms = Some(now.monotonic_ms + duration_ms);
                record.ban_count += 1;
            });
        }
        is_new
    }

    pub fn lift_expired_bans(&mut self, now: Time) {
        for index in 0..self.records.len() {
            if self.records[index].banned_until_ms.is_some_and(|end_ms| end_ms <= now.monotonic_ms)
            {
                self.update(ValidatorIndex(index as u16), |record| record.banned_until_ms = None);
            }
        }
    }

    /// Charges `byte_count` to the token bucket of `peer`, unless that is empty.
    pub fn try_charge(&mut self, now: Time, peer: ValidatorIndex, byte_count: usize) -> bool {
        let earned = now.monotonic_ms * (TOTAL_SERVE_BYTES_PER_MS / self.records.len() as u64);
        let Some(record) = self.records.get_mut(peer.as_usize()) else { return false };
        let has_budget = record.budget_cursor < earned + MAX_MESSAGE_BYTES as u64;
        if has_budget {
            record.budget_cursor = record.budget_cursor.max(earned) + byte_count as u64;
        }
        has_budget
    }

    fn update(&mut self, peer: ValidatorIndex, change: impl FnOnce(&mut PeerRecord)) {
        let Some(record) = self.records.get_mut(peer.as_usize()) else { return };
        change(record);
        self.available.set_available(peer, record.is_connected && record.banned_until_ms.is_none());
    }
}
