//! The digests under which the index finds a payment: of its id, its payee and reference, and its payee
//! and amount.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::normalize_reference;
use silverbrook_types::{KeyDigest, Reference, Transfer};

/// The lowest two bits are zero.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Fingerprint(pub i64);

impl Fingerprint {
    pub fn from_digest(digest: KeyDigest) -> Self {
        Self(i64::from_le_bytes(get_prefix(digest)) & !3)
    }

    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Self {
        Self::from_digest(KeyDigest::compute(domain, value))
    }

    /// `None` without a reference. It is equal for a reference and what a payments file makes of it.
    pub fn from_reference(transfer: &Transfer, reference: &Reference) -> Option<Self> {
        (*reference != Reference::default()).then(|| {
            Self::from_reference_text(transfer, &normalize_reference(&reference.to_string()))
        })
    }

    pub fn from_reference_text(transfer: &Transfer, text: &str) -> Self {
        Self::compute("payee and reference", &(transfer.to, text))
    }

    pub fn from_amount(transfer: &Transfer) -> Self {
        Self::compute("payee and amount", &(transfer.to, transfer.amount))
    }

    /// Finds only those payments with this fingerprint whose id may be truncated.
    pub fn mark_truncated_id(self) -> Self {
        Self(!self.0 & !3)
    }
}

pub(crate) fn get_prefix(key: KeyDigest) -> [u8; 8] {
    std::array::from_fn(|index| key.0[index])
}
