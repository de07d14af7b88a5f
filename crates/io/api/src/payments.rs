//! The search for a member's earlier payments, which only its own validator answers.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{AccountId, Amount, FeedTransfer, Height, Reference, parse_cell};

pub const MAX_PAYMENT_QUERIES: usize = 1_000;
/// A query returns this many of its newest matches with a key, and as many without one.
pub const MAX_MATCHES_PER_QUERY: usize = 16;

/// Searches the applied transfers that the member signed outside the lane `rows`, and the debits of its
/// accounts under its grants.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentSearch {
    /// Only later heights are searched.
    pub after: Height,
    /// The validator answers only once it has finalized this height.
    pub min_height: Height,
    /// At most [`MAX_PAYMENT_QUERIES`] in one call.
    pub queries: Vec<PaymentQuery>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PaymentQuery {
    /// `reference` is compared byte for byte with a text, or with the decimal digits of a number above 0.
    Reference { to: AccountId, reference: String },
    /// Matches no transfer that is older than `since_ms`.
    Amount { to: AccountId, amount: Amount, since_ms: u64 },
    /// Matches each reference that [`normalize_reference`] turns into `reference`. That text, and all others
    /// together, each have the limit of one query.
    NormalizedReference { to: AccountId, reference: String },
    /// Like `Amount`, but only for transfers without a key.
    KeylessAmount { to: AccountId, amount: Amount, since_ms: u64 },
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
    /// Whether the transfer's request is in the member's lane `keys`.
    pub has_key: bool,
    pub transfer: FeedTransfer,
}

/// The text that `reference` has in common with what a payments file makes of it, however often it is
/// written to one and read again. A reference that a file would read as none stays as it is.
pub fn normalize_reference(reference: &str) -> String {
    let mut text = reference.to_owned();
    loop {
        let parsed = parse_reference_cell(text.trim());
        if parsed == text || matches!(&*parsed, "" | "0") {
            return text;
        }
        text = parsed;
    }
}

/// The text of a file's `reference`, without the `.00` that a spreadsheet adds to a number.
pub fn parse_reference_cell(cell: &str) -> String {
    let integer = [".0", ".00", ",0", ",00"].iter().find_map(|suffix| cell.strip_suffix(suffix));
    let integer = integer.filter(|text| matches!(text.parse(), Ok(Reference::Number(_))));
    parse_text_cell(integer.unwrap_or(cell))
}

/// Also reads `="0004711"`, with which an export makes a spreadsheet keep a value as text.
pub fn parse_text_cell(cell: &str) -> String {
    match cell.strip_prefix("=\"").and_then(|text| text.strip_suffix('"')) {
        Some(text) => text.replace("\"\"", "\""),
        None => parse_cell(cell),
    }
}
