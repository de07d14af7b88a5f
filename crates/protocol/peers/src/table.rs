//! Each validator's link state, ban, pause, probation and published values.

use silverbrook_types::{AvailablePeers, ValidatorIndex};

/// The duration of a peer's first ban. Each further one is twice as long, up to [`MAX_BAN_MS`].
pub const FIRST_BAN_MS: u64 = 600_000;
pub const MAX_BAN_MS: u64 = FIRST_BAN_MS << 7;
/// A peer is not prompt for this long after a pause of its link.
const PROBATION_MS: u64 = 60_000;

/// The replica owns the table, and other services read a copy. Queries take no time, so a copy needs
/// no clock: the owner calls [`Self::remove_expired_penalties`].
///
/// This validator itself is always connected and never banned. An index outside the validator set
/// is never connected, and updates of it are ignored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerTable {
    own_index: ValidatorIndex,
    records: Vec<PeerRecord>,
    usable: AvailablePeers,
    next_expiry_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct PeerRecord {
    is_connected: bool,
    banned_until_ms: Option<u64>,
    last_ban_duration_ms: u64,
    paused_until_ms: Option<u64>,
    probation_until_ms: Option<u64>,
    is_trailing: bool,
    capacity_hint: u16,
    site: u32,
}

impl PeerTable {
    /// All peers start disconnected.
    pub fn new(own_index: ValidatorIndex, validator_count: usize) -> Self {
        Self {
            own_index,
            records: vec![PeerRecord::default(); validator_count],
            usable: AvailablePeers::new(own_index),
            next_expiry_ms: None,
        }
    }

    pub fn own_index(&self) -> ValidatorIndex {
        self.own_index
    }

    pub fn validator_count(&self) -> usize {
        self.records.len()
    }

    /// Whether `validator` is connected, and neither banned nor paused.
    pub fn is_usable(&self, validator: ValidatorIndex) -> bool {
        self.is_connected(validator)
            && !self.is_banned(validator)
            && self.get_record(validator).paused_until_ms.is_none()
    }

    /// Whether `validator` is fit for work on which others wait: it is usable, does not say that it
    /// trails, and has not overdrawn its budget recently.
    pub fn is_prompt(&self, validator: ValidatorIndex) -> bool {
        let record = self.get_record(validator);
        self.is_usable(validator) && !record.is_trailing && record.probation_until_ms.is_none()
    }

    /// What `validator` last said of itself. It may be false.
    pub fn is_trailing(&self, validator: ValidatorIndex) -> bool {
        self.get_record(validator).is_trailing
    }

    /// The usable validators, for listing and sampling.
    pub fn usable(&self) -> &AvailablePeers {
        &self.usable
    }

    pub fn is_connected(&self, validator: ValidatorIndex) -> bool {
        validator == self.own_index || self.get_record(validator).is_connected
    }

    pub fn is_banned(&self, validator: ValidatorIndex) -> bool {
        self.get_record(validator).banned_until_ms.is_some()
    }

    /// The number of prover threads that `validator` claims, or 0 if unknown. It may be false.
    pub fn get_capacity_hint(&self, validator: ValidatorIndex) -> u16 {
        self.get_record(validator).capacity_hint
    }

    /// The last site label that `validator` has published. It may be false.
    pub fn get_site(&self, validator: ValidatorIndex) -> u32 {
        self.get_record(validator).site
    }

    pub fn set_site(&mut self, validator: ValidatorIndex, site: u32) {
        self.update_record(validator, |record| record.site = site);
    }

    pub fn set_trailing(&mut self, validator: ValidatorIndex, is_trailing: bool) {
        self.update_record(validator, |record| record.is_trailing = is_trailing);
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.update_record(peer, |record| record.is_connected = is_connected);
    }

    pub fn set_capacity_hint(&mut self, validator: ValidatorIndex, prover_thread_count: u16) {
        self.update_record(validator, |record| record.capacity_hint = prover_thread_count);
    }

    /// Bans `peer`, which sent an objectively invalid message. Returns the duration in milliseconds
    /// if the ban is new: reports during a ban neither extend nor count.
    pub fn ban(&mut self, now_ms: u64, peer: ValidatorIndex) -> Option<u64> {
        if peer == self.own_index || self.is_banned(peer) {
            return None;
        }
        let last_duration_ms = self.records.get(peer.as_usize())?.last_ban_duration_ms;
        let duration_ms = (2 * last_duration_ms).clamp(FIRST_BAN_MS, MAX_BAN_MS);
        self.update_record(peer, |record| {
            record.last_ban_duration_ms = duration_ms;
            record.banned_until_ms = Some(now_ms.saturating_add(duration_ms));
        });
        self.update_next_expiry();
        Some(duration_ms)
    }

    /// The link of `peer` is not read before `until_ms`, so no answer of it can arrive.
    pub fn set_paused(&mut self, peer: ValidatorIndex, until_ms: u64) {
        if peer != self.own_index {
            self.update_record(peer, |record| record.paused_until_ms = Some(until_ms));
            self.next_expiry_ms = Some(self.next_expiry_ms.unwrap_or(until_ms).min(until_ms));
        }
    }

    /// `peer` has overdrawn its budget until `pause_end_ms`. Its pauses at other validators end at other times.
    pub fn start_probation(&mut self, peer: ValidatorIndex, pause_end_ms: u64) {
        let until_ms = pause_end_ms.saturating_add(PROBATION_MS);
        self.update_record(peer, |record| record.probation_until_ms = Some(until_ms));
        self.next_expiry_ms = Some(self.next_expiry_ms.unwrap_or(until_ms).min(until_ms));
    }

    /// Takes over from the previous epoch's table the bans of the validators that continue.
    pub fn copy_bans(&mut self, previous: &Self, is_continuing: impl Fn(&ValidatorIndex) -> bool) {
        for validator in (0..self.records.len() as u16).map(ValidatorIndex).filter(is_continuing) {
            self.update_record(validator, |record| {
                *record = PeerRecord {
                    is_connected: record.is_connected,
                    ..previous.get_record(validator)
                };
            });
        }
        self.update_next_expiry();
    }

    /// Takes constant time unless a ban, a pause or a probation has expired.
    pub fn remove_expired_penalties(&mut self, now_ms: u64) {
        if self.next_expiry_ms.is_none_or(|expiry_ms| now_ms < expiry_ms) {
            return;
        }
        for index in 0..self.records.len() {
            self.update_record(ValidatorIndex(index as u16), |record| {
                record.banned_until_ms.take_if(|expiry_ms| *expiry_ms <= now_ms);
                record.paused_until_ms.take_if(|expiry_ms| *expiry_ms <= now_ms);
                record.probation_until_ms.take_if(|expiry_ms| *expiry_ms <= now_ms);
            });
        }
        self.update_next_expiry();
    }

    fn get_record(&self, validator: ValidatorIndex) -> PeerRecord {
        self.records.get(validator.as_usize()).copied().unwrap_or_default()
    }

    fn update_record(&mut self, validator: ValidatorIndex, update: impl FnOnce(&mut PeerRecord)) {
        if let Some(record) = self.records.get_mut(validator.as_usize()) {
            update(record);
            self.usable.set_available(validator, self.is_usable(validator));
        }
    }

    fn update_next_expiry(&mut self) {
        self.next_expiry_ms = self
            .records
            .iter()
            .flat_map(|record| {
                [record.banned_until_ms, record.paused_until_ms, record.probation_until_ms]
            })
            .flatten()
            .min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: ValidatorIndex = ValidatorIndex(0);
    const PEER: ValidatorIndex = ValidatorIndex(1);
    const OTHER_PEER: ValidatorIndex = ValidatorIndex(2);

    #[test]
    fn peer_is_usable_only_while_connected_and_not_banned() {
        let mut table = PeerTable::new(OWN, 4);
        assert!(!table.is_usable(PEER));
        table.set_connected(PEER, true);
        assert_eq!(table.usable().as_slice(), [PEER]);
        table.ban(0, PEER);
        table.set_connected(PEER, false);
        table.set_connected(PEER, true);
        assert!(!table.is_usable(PEER) && !table.usable().contains(PEER));
        table.remove_expired_penalties(FIRST_BAN_MS);
        assert!(table.is_usable(PEER) && table.usable().contains(PEER));
    }

    #[test]
    fn paused_peer_is_unusable_but_not_banned_until_the_pause_ends() {
        let mut table = PeerTable::new(OWN, 4);
        table.set_connected(PEER, true);
        table.set_paused(PEER, 3000);
        for (now_ms, expected) in [(2999, false), (3000, true)] {
            table.remove_expired_penalties(now_ms);
            assert_eq!((table.usable().contains(PEER), table.is_banned(PEER)), (expected, false));
        }
    }

    #[test]
    fn usable_peer_is_not_prompt_while_it_trails_or_is_on_probation() {
        let mut table = PeerTable::new(OWN, 4);
        [PEER, OTHER_PEER].into_iter().for_each(|peer| table.set_connected(peer, true));
        table.start_probation(PEER, 500);
        table.set_trailing(OTHER_PEER, true);
        for (now_ms, expected) in [(60_499, [false, false]), (60_500, [true, false])] {
            table.remove_expired_penalties(now_ms);
            assert_eq!([PEER, OTHER_PEER].map(|peer| table.is_prompt(peer)), expected);
            assert_eq!(table.usable().as_slice(), [PEER, OTHER_PEER]);
        }
    }

    #[test]
    fn each_ban_expires_at_its_own_time_and_is_not_extended() {
        let mut table = PeerTable::new(OWN, 4);
        table.ban(0, PEER);
        table.ban(5, OTHER_PEER);
        assert_eq!(table.ban(7, PEER), None);
        for (offset_ms, expected) in [(-1, [true, true]), (0, [false, true]), (5, [false, false])] {
            table.remove_expired_penalties(FIRST_BAN_MS.saturating_add_signed(offset_ms));
            assert_eq!([PEER, OTHER_PEER].map(|peer| table.is_banned(peer)), expected);
        }
    }

    #[test]
    fn ban_duration_doubles_up_to_the_ceiling() {
        let (mut table, mut now_ms) = (PeerTable::new(OWN, 4), 0);
        for expected_minutes in [10, 20, 40, 80, 160, 320, 640, 1280, 1280] {
            assert_eq!(table.ban(now_ms, PEER), Some(expected_minutes * 60_000));
            now_ms += expected_minutes * 60_000;
            table.remove_expired_penalties(now_ms);
        }
    }

    #[test]
    fn own_index_is_always_usable_and_an_unknown_index_never() {
        let (mut table, unknown) = (PeerTable::new(OWN, 4), ValidatorIndex(4));
        table.set_connected(OWN, false);
        table.set_connected(unknown, true);
        assert_eq!((table.ban(0, OWN), table.ban(0, unknown)), (None, None));
        assert!(table.is_usable(OWN) && !table.is_usable(unknown));
        assert!(table.usable().as_slice().is_empty());
    }

    #[test]
    fn capacity_hint_is_the_last_claim_of_that_validator() {
        let mut table = PeerTable::new(OWN, 4);
        table.set_capacity_hint(PEER, 8);
        table.set_capacity_hint(PEER, 2);
        assert_eq!([PEER, OTHER_PEER].map(|peer| table.get_capacity_hint(peer)), [2, 0]);
    }
}
