//! The keys under which a search finds the transfers that a row may resemble.
//!
//! A paid transfer is indexed under its fingerprints, and a row searches for those of every transfer
//! that it may repeat: one with the same id; one with the same payee and reference; and one with the
//! same payee and amount, unless two references that are stable or in one notation tell them apart.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{KeyDigest, Reference, Transfer};

use crate::spelling::Spelling;
use crate::spreadsheet::{SPREADSHEET_DIGITS, is_stable_text};

/// Rounding changes these only if the next nine digits are all 9.
const LEADING_DIGITS: usize = 6;

/// A digest whose lowest two bits are its [`FingerprintKind`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Fingerprint(pub i64);

/// In decreasing order of the evidence that a match gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FingerprintKind {
    Id,
    Reference,
    Amount,
}

/// Two references with equal `leading_digits` may be one, unless both are stable.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct ReferenceClass {
    pub leading_digits: Option<u32>,
    pub is_stable: bool,
}

impl ReferenceClass {
    /// Of a program's reference that exponent notation rounds. Only a rounded reference searches for it.
    pub const ROUNDABLE: Self = Self { leading_digits: Some(0), is_stable: true };
}

impl FingerprintKind {
    pub const ALL: [Self; 3] = [Self::Id, Self::Reference, Self::Amount];
}

impl Fingerprint {
    /// `key` starts with the digest of an id's [`Spelling`].
    pub fn from_id(key: KeyDigest) -> Self {
        Self::new(FingerprintKind::Id, key)
    }

    /// Only ids with the same text have the same `key`.
    pub fn from_exact_id(mut key: KeyDigest) -> Self {
        key.0.reverse();
        Self::from_id(key)
    }

    pub fn from_reference(transfer: &Transfer, spelling: &Spelling) -> Self {
        Self::new(FingerprintKind::Reference, spelling.compute_digest(transfer.to))
    }

    pub fn from_amount(transfer: &Transfer, class: ReferenceClass) -> Self {
        let contents = (transfer.to, transfer.amount, class);
        Self::new(FingerprintKind::Amount, KeyDigest::compute("row amount", &contents))
    }

    /// As a run's sample, of a text that is known to have further letters than the digested ASCII ones.
    /// Format version 3 digested no others, and marked no sample.
    pub fn mark_partial(self) -> Self {
        Self(self.0 ^ 4)
    }

    pub fn kind(self) -> FingerprintKind {
        FingerprintKind::ALL[(self.0 & 3).min(2) as usize]
    }

    fn new(kind: FingerprintKind, digest: KeyDigest) -> Self {
        Self(i64::from_le_bytes(get_prefix(digest)) & !3 | kind as i64)
    }
}

/// A long integer is compared with other references by its leading digits, which rounding keeps.
pub(crate) fn classify_reference(
    reference: &Reference,
) -> impl Iterator<Item = ReferenceClass> + use<> {
    let text = reference.to_string();
    let is_stable = is_stable_text(&text);
    let is_long_integer = text.len() > SPREADSHEET_DIGITS
        && !text.starts_with('0')
        && text.bytes().all(|byte| byte.is_ascii_digit());
    let by_digits = is_long_integer
        .then(|| ReferenceClass { leading_digits: text[..LEADING_DIGITS].parse().ok(), is_stable });
    let general = ReferenceClass { leading_digits: None, is_stable: is_stable || is_long_integer };
    std::iter::once(general).chain(by_digits)
}

pub(crate) fn get_prefix(key: KeyDigest) -> [u8; 8] {
    std::array::from_fn(|index| key.0[index])
}
