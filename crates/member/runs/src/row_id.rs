//! The id that a user gives a row, and how the ledger records it.
//!
//! A call's key is a digest of the first id of its rows. The annotation of a single row holds its
//! [`RecordedId`]. A linked group is followed by calls without operations, whose keys hold one for each row.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{KeyDigest, KeyedCall};
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::fingerprint::{Fingerprint, get_prefix};
use crate::id_length::IdLength;
use crate::spelling::{compute_ascii_spelling, compute_unicode_spelling};

/// A spreadsheet shows a longer number in exponent notation.
const MAX_STRICT_DIGITS: usize = 11;
/// Flags in the two bits that a fingerprint leaves zero.
const PRESENT_BIT: i64 = 1;
const STRICT_BIT: i64 = 2;
/// The first value of the calls that record a group's ids, in format 4 and in this one.
const SPELLING_TAG: i64 = 0;
const EXACT_TAG: i64 = 1;
/// A gateway of format 4 recorded this many bytes of an id's key.
pub(crate) const SHORT_KEY_BYTES: usize = 10;

#[derive(Clone, Copy)]
pub(crate) struct RowId {
    pub key: KeyDigest,
    pub recorded: RecordedId,
    pub length: IdLength,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordedId {
    pub fingerprint: Fingerprint,
    pub is_strict: bool,
}

/// What the ledger has of the user's id of a saved row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum IdKind {
    /// In formats 3 and 4, the call's key is that of an id. Nothing tells these two apart any more.
    StableKey,
    UnstableKey,
    /// In format 4, with the fingerprint of the id's spelling. Its flag does not count.
    Spelling(RecordedId),
    /// With the fingerprint of the id in lower case.
    Exact(RecordedId),
    /// The row has no id, but another row of its group has.
    Group,
    /// Like `Exact`, with the length from the other calls of the request. Only the index stores this.
    Measured(RecordedId, IdLength),
}

impl IdKind {
    pub fn with_length(self, length: Option<&IdLength>) -> Self {
        match (self, length) {
            (Self::Exact(id), Some(&length)) if length.is_known() => Self::Measured(id, length),
            _ => self,
        }
    }
}

impl RowId {
    pub fn new(text: &str) -> Self {
        let key = join_digests(compute_ascii_spelling(text), KeyDigest::compute("row id", &text));
        let (fingerprint, is_strict) = (compute_id_fingerprint(text), is_strict_id(text));
        let length = if is_strict { IdLength::new(text, false) } else { IdLength::default() };
        Self { key, recorded: RecordedId { fingerprint, is_strict }, length }
    }

    /// The fingerprints under which formats 3 and 4 may have recorded this id, whose text is `text`.
    pub fn list_spellings(&self, text: &str) -> Vec<Fingerprint> {
        let damaged = || Fingerprint::compute("damaged row id", &get_prefix(self.key));
        match (text.is_ascii(), text.contains('?')) {
            (true, false) => vec![Fingerprint::from_digest(self.key)],
            (true, true) => vec![damaged()],
            (false, _) => vec![Fingerprint::from_digest(compute_unicode_spelling(text)), damaged()],
        }
    }
}

pub(crate) fn compute_id_fingerprint(text: &str) -> Fingerprint {
    Fingerprint::compute("exact row id", &text.to_ascii_lowercase())
}

/// Whether no spreadsheet or code page changes `text`: a short whole number, a UUID with hyphens, or a
/// word with an underscore.
fn is_strict_id(text: &str) -> bool {
    let is_number = (1..=MAX_STRICT_DIGITS).contains(&text.len())
        && !text.starts_with('0')
        && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_word = text.contains('_')
        && text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    is_number || is_word || text.len() == Hyphenated::LENGTH && Uuid::try_parse(text).is_ok()
}

/// Equal only for the keys of one text.
pub(crate) fn compute_key_fingerprint(key: KeyDigest) -> Fingerprint {
    Fingerprint::compute("row id key", &&key.0[..SHORT_KEY_BYTES])
}

/// The keys of the calls that record `ids`, after the call with `key`. Each holds two values of 8 bytes.
pub(crate) fn encode_ids(key: KeyDigest, ids: &[Option<RowId>]) -> Vec<KeyDigest> {
    let encode_id = |RowId { recorded, .. }| {
        recorded.fingerprint.0 | PRESENT_BIT | if recorded.is_strict { STRICT_BIT } else { 0 }
    };
    let values = ids.iter().map(|id| id.map_or(0, encode_id));
    let pairs = [EXACT_TAG].into_iter().chain(values).chain([0]).tuples();
    let keys = pairs.enumerate().map(|(index, (first, second))| {
        let bits = u128::from(first as u64) | u128::from(second as u64) << 64;
        KeyDigest((bits ^ compute_mask(key, index)).to_le_bytes())
    });
    keys.collect()
}

pub(crate) fn count_id_calls(row_count: usize) -> usize {
    row_count / 2 + 1
}

/// The id of each row of `call`, or nothing if the calls that follow it record none.
pub(crate) fn decode_ids(call: &KeyedCall, following: &[KeyedCall]) -> Vec<Option<IdKind>> {
    let id_calls = following.iter().take_while(|call| call.outcomes.is_empty());
    let mut values = id_calls.enumerate().flat_map(|(index, id_call)| {
        let bits = u128::from_le_bytes(id_call.key.0) ^ compute_mask(call.key, index);
        [bits as i64, (bits >> 64) as i64]
    });
    let create_kind = match values.next() {
        Some(SPELLING_TAG) => IdKind::Spelling,
        Some(EXACT_TAG) => IdKind::Exact,
        _ => return Vec::new(),
    };
    let decode_id = |value: i64| {
        (value & PRESENT_BIT != 0).then_some(create_kind(RecordedId {
            fingerprint: Fingerprint(value & !(PRESENT_BIT | STRICT_BIT)),
            is_strict: value & STRICT_BIT != 0,
        }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_short_numbers_uuids_and_words_with_an_underscore_are_strict() {
        let uuid = "0194F0A2-7c1e-7b3a-9d55-3f2a1c0b9e77";
        for text in ["7", "12345678901", "rent_2027-02", "1_2.3", uuid] {
            assert!(is_strict_id(text), "{text}");
        }
        let others = ["", "0", "007", "123456789012", "fee-2027-02", "_1", "-a_1", "ä_1", "a_ 1"];
        for text in others.into_iter().chain([&*uuid.replace('-', "")]) {
            assert!(!is_strict_id(text), "{text}");
        }
    }
}
