//! The length of each strict id, which shows whether one id can be another that was truncated with its file.
//!
//! The ledger has only a fingerprint of an id. A request holds the lengths in the keys of further calls without
//! operations, which earlier releases ignore.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{KeyDigest, KeyedCall};

use crate::fingerprint::Fingerprint;
use crate::row_id::compute_id_fingerprint;

const KEY_BYTES: usize = size_of::<KeyDigest>();
/// The encoding starts with this many zeros, by which a reader finds it among the other calls.
const MARKER_BYTES: usize = 8;
/// Also stands for every greater length.
const MAX_LENGTH: u8 = 0x7f;
const MAY_BE_TRUNCATED_BIT: u8 = 0x80;

/// The default is that of a row without a strict id, or from a release that recorded no length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdLength(u8);

impl IdLength {
    /// For an id without a recorded length that may have ended its file.
    pub const UNKNOWN_LAST: Self = Self(MAY_BE_TRUNCATED_BIT);

    pub fn new(id: &str, may_be_truncated: bool) -> Self {
        let length = id.len().min(MAX_LENGTH.into()) as u8;
        Self(length | if may_be_truncated { MAY_BE_TRUNCATED_BIT } else { 0 })
    }

    pub fn is_known(self) -> bool {
        self.0 & MAX_LENGTH != 0
    }

    pub fn may_be_truncated(self) -> bool {
        self.0 & MAY_BE_TRUNCATED_BIT != 0
    }

    /// Whether the id with this length and `fingerprint` may be truncated, and is a proper prefix of `id`.
    pub fn is_truncation_of(self, fingerprint: Fingerprint, id: &str) -> bool {
        let mut prefixes = (1..id.len()).filter_map(|length| id.get(..length));
        let has_length = |prefix| [Self::UNKNOWN_LAST, Self::new(prefix, true)].contains(&self);
        prefixes.any(|it| has_length(it) && compute_id_fingerprint(it) == fingerprint)
    }

    /// Whether the id with this length may be a truncation of the one with the length `other`.
    pub fn may_be_truncation_of(self, other: Self) -> bool {
        let [length, other_length] = [self, other].map(|it| it.0 & MAX_LENGTH);
        self.may_be_truncated()
            && (!other.is_known() || length < other_length || other_length == MAX_LENGTH)
    }
}

/// The keys that record `lengths`, which has an item for each row. Empty if none is known. Requests that must
/// not exclude each other need different values of `seed`.
pub(crate) fn encode_lengths(
    seed: KeyDigest,
    lengths: impl Iterator<Item = IdLength>,
) -> Vec<KeyDigest> {
    let mut bytes = Vec::from_iter([0; MARKER_BYTES].into_iter().chain(lengths.map(|it| it.0)));
    if bytes.iter().all(|&byte| byte == 0) {
        return Vec::new();
    }
    bytes.resize(bytes.len().next_multiple_of(KEY_BYTES), 0);
    let chunks = bytes.as_chunks().0.iter().enumerate();
    chunks.map(|(index, &chunk)| KeyDigest(apply_mask(seed, index, chunk))).collect()
}

/// The most keys that [`encode_lengths`] returns for `row_count` rows.
pub(crate) fn count_length_calls(row_count: usize) -> usize {
    (MARKER_BYTES + row_count).div_ceil(KEY_BYTES)
}

/// The lengths that `calls` record under `seed`, in row order. Items beyond the last row have no meaning.
pub(crate) fn decode_lengths(seed: KeyDigest, calls: &[KeyedCall]) -> Vec<IdLength> {
    let marker = &apply_mask(seed, 0, [0; KEY_BYTES])[..MARKER_BYTES];
    let calls = calls.iter().skip_while(|call| !call.key.0.starts_with(marker));
    let bytes = calls.enumerate().flat_map(|(index, call)| apply_mask(seed, index, call.key.0));
    bytes.skip(MARKER_BYTES).map(IdLength).collect()
}

fn apply_mask(seed: KeyDigest, index: usize, bytes: [u8; KEY_BYTES]) -> [u8; KEY_BYTES] {
    let mask = KeyDigest::compute("row id lengths", &(seed, index as u32));
    std::array::from_fn(|offset| bytes[offset] ^ mask.0[offset])
}
