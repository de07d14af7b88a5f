//! The id that a user gives a row, and how the ledger records it.
//!
//! A call's key holds only the first id of its rows, and spells only the ASCII characters of that. If
//! that omits anything, calls without operations follow, whose keys hold a [`RecordedId`] for each row.
//! Format version 3 takes those for guard keys, and so still reads the run.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{KeyDigest, KeyedCall};

use crate::fingerprint::{Fingerprint, get_prefix};
use crate::spelling::{Charset, Spelling};
use crate::spreadsheet::is_stable_text;

/// Flags in the two bits that the fingerprint of an id leaves zero.
const PRESENT_BIT: i64 = 1;
const STABLE_BIT: i64 = 2;
/// A keyed call records this many bytes of an id's key: 8 of its spelling, and the others of its exact text.
pub(crate) const SHORT_KEY_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) struct RowId {
    pub key: KeyDigest,
    pub recorded: RecordedId,
    charset: Charset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordedId {
    pub fingerprint: Fingerprint,
    /// Two rows with different stable ids are different payments.
    pub is_stable: bool,
}

/// The user's id of a saved row. The first two variants are the annotation of its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum IdKind {
    /// The call's key is a stable id.
    Stable,
    /// The call's key is an id that a spreadsheet may rewrite, or the first of a linked group.
    Unstable,
    Recorded(RecordedId),
}

impl RowId {
    pub fn new(text: &str) -> Self {
        let prefix = Spelling::from_ascii_characters(text).compute_digest(());
        let (key, charset) =
            (join_digests(prefix, compute_text_digest(text)), Charset::classify_text(text));
        let fingerprint = match charset {
            Charset::Damaged => compute_damaged_fingerprint(key),
            _ if text.is_ascii() => Fingerprint::from_id(key),
            _ => Fingerprint::from_id(Spelling::new(text).compute_digest(())),
        };
        // The fingerprint omits the leading zeros that a spreadsheet removes.
        let kept_text = if is_integer(text) { text.trim_start_matches('0') } else { text };
        let recorded = RecordedId { fingerprint, is_stable: is_stable_text(kept_text) };
        Self { key, recorded, charset }
    }

    /// Whether `key` starts with the id's fingerprint.
    pub fn is_spelled_by_key(&self) -> bool {
        self.recorded.fingerprint == Fingerprint::from_id(self.key)
    }

    /// Whether `key` is that of the same text. `None` if it spells another id, as that of a linked group may.
    pub fn compare_text(&self, key: KeyDigest) -> Option<bool> {
        (get_prefix(key) == get_prefix(self.key))
            .then(|| key.0.starts_with(&self.key.0[..SHORT_KEY_BYTES]))
    }

    /// That of the ASCII characters, unless the other searches have it. Format version 3 recorded no
    /// other spelling of an id.
    pub fn get_ascii_fingerprint(&self) -> Option<Fingerprint> {
        (!self.is_spelled_by_key() && self.charset != Charset::Damaged)
            .then(|| Fingerprint::from_id(self.key))
    }

    /// Each form of the id has one of these, unless it is damaged and has no ASCII characters.
    pub fn list_guard_fingerprints(&self) -> [Fingerprint; 2] {
        [self.recorded.fingerprint, Fingerprint::from_id(self.key)]
    }

    /// The fingerprints of the rows that may have this id: as it is spelled, as format version 3
    /// recorded it, and in another encoding.
    pub fn iterate_search_fingerprints(&self) -> impl Iterator<Item = Fingerprint> + use<> {
        let others = (!self.is_spelled_by_key()).then(|| {
            let by_encoding = match self.charset {
                Charset::Damaged => Fingerprint::from_id(self.key),
                _ => compute_damaged_fingerprint(self.key),
            };
            [Fingerprint::from_exact_id(self.key), by_encoding]
        });
        std::iter::once(self.recorded.fingerprint).chain(others.into_iter().flatten())
    }
}

/// The bytes of an id's key that depend on its exact text, as far as every payment records them.
pub(crate) fn get_text_checksum(key: KeyDigest) -> [u8; 2] {
    [key.0[SHORT_KEY_BYTES - 2], key.0[SHORT_KEY_BYTES - 1]]
}

pub(crate) fn compute_text_checksum(text: &str) -> [u8; 2] {
    get_text_checksum(compute_text_digest(text))
}

fn compute_text_digest(text: &str) -> KeyDigest {
    KeyDigest::compute("row id", &text)
}

pub(crate) fn is_integer(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The keys of the calls that record `ids`, after the call with `key`. Each holds two values of 8
/// bytes, and the first value is 0.
pub(crate) fn encode_ids(key: KeyDigest, ids: &[Option<RowId>]) -> Vec<KeyDigest> {
    let encode_id = |RowId { recorded, .. }| {
        recorded.fingerprint.0 | PRESENT_BIT | if recorded.is_stable { STABLE_BIT } else { 0 }
    };
    let values = [0].into_iter().chain(ids.iter().map(|id| id.map_or(0, encode_id))).chain([0]);
    let keys = values.tuples().enumerate().map(|(index, (first, second))| {
        let bits = u128::from(first as u64) | u128::from(second as u64) << 64;
        KeyDigest((bits ^ compute_mask(key, index)).to_le_bytes())
    });
    keys.collect()
}

pub(crate) fn count_id_calls(row_count: usize) -> usize {
    row_count / 2 + 1
}

/// The id of each row of `call`, or nothing if the calls that follow it record none.
pub(crate) fn decode_ids(call: &KeyedCall, following: &[KeyedCall]) -> Vec<Option<RecordedId>> {
    let id_calls = following.iter().take_while(|call| call.outcomes.is_empty());
    let mut values = id_calls.enumerate().flat_map(|(index, id_call)| {
        let bits = u128::from_le_bytes(id_call.key.0) ^ compute_mask(call.key, index);
        [bits as i64, (bits >> 64) as i64]
    });
    if values.next() != Some(0) {
        return Vec::new();
    }
    let decode_id = |value: i64| {
        (value & PRESENT_BIT != 0).then_some(RecordedId {
            fingerprint: Fingerprint(value & !(PRESENT_BIT | STABLE_BIT)),
            is_stable: value & STABLE_BIT != 0,
        })
    };
    values.take(call.outcomes.len()).map(decode_id).collect()
}

pub(crate) fn join_digests(prefix: KeyDigest, mut suffix: KeyDigest) -> KeyDigest {
    let prefix = get_prefix(prefix);
    suffix.0[..prefix.len()].copy_from_slice(&prefix);
    suffix
}

/// Makes the keys of a request unique, whatever ids they hold.
fn compute_mask(key: KeyDigest, index: usize) -> u128 {
    u128::from_le_bytes(KeyDigest::compute("row ids", &(key, index as u32)).0)
}

/// Only the ASCII characters of a damaged id are reliable.
fn compute_damaged_fingerprint(key: KeyDigest) -> Fingerprint {
    Fingerprint::from_id(KeyDigest::compute("damaged row id", &get_prefix(key)))
}
