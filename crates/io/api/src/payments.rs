//! The search for a member's earlier payments, which only its own validator answers.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{AccountId, Amount, FeedTransfer, Height};

pub const MAX_PAYMENT_QUERIES: usize = 1_000;
/// A query returns this many of its newest matches with a key, and as many without one.
pub const MAX_MATCHES_PER_QUERY: usize = 16;

/// Searches the applied transfers that the member signed outside the lane `rows`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentSearch {
    /// Only later heights are searched.
    pub after: Height,
    /// The validator answers only once it has finalized this height.
    pub min_height: Height,
    /// At most [`MAX_PAYMENT_QUERIES`] in one call.
    pub queries: Vec<PaymentQuery>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentQuery {
    /// `reference` is compared byte for byte with a text, or with the decimal digits of a number above 0.
    Reference { to: AccountId, reference: String },
    /// Matches no transfer that is older than `since_ms`.
    Amount { to: AccountId, amount: Amount, since_ms: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentMatches {
    /// The last height that was searched.
    pub height: Height,
    /// The last height that the validator lacks, with a timestamp that is at least that height's.
    pub gap: Option<(Height, u64)>,
    /// Of any query, in ledger order.
    pub matches: Vec<PaymentMatch>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentMatch {
    pub height: Height,
    pub timestamp_ms: u64,
    /// Whether the transfer's request is in the lane `keys`.
    pub has_key: bool,
    pub transfer: FeedTransfer,
}
