//! The name of a run, and the digest under which the ledger records it.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use silverbrook_submitter::{IdempotencyKey, KeyError};
use silverbrook_types::KeyDigest;

use crate::fingerprint::{Token, find_month, get_prefix, split_into_tokens};

/// With 16 hexadecimal digits, this spells the id of a run that the user did not name.
const GENERATED_PREFIX: &str = "run-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunId(pub [u8; 8]);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    pub(crate) id: RunId,
    /// `None` for a generated name.
    pub(crate) text: Option<String>,
}

impl RunId {
    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(get_prefix(KeyDigest::compute(domain, value)))
    }
}

impl RunName {
    /// The order of two names of one series, which differ only in their numbers or months. `None`
    /// for other names, and for two spellings of the same numbers.
    pub(crate) fn compare_in_series(&self, other: &Self) -> Option<Ordering> {
        let ((words, numbers), (other_words, other_numbers)) =
            (self.split_text()?, other.split_text()?);
        let is_series = words == other_words && numbers.len() == other_numbers.len();
        Some(numbers.cmp(&other_numbers))
            .filter(|_| is_series && !numbers.iter().sorted().eq(other_numbers.iter().sorted()))
    }

    fn split_text(&self) -> Option<(Vec<String>, Vec<u64>)> {
        Some(split_into_tokens(self.text.as_ref()?).partition_map(|token| match token {
            Token::Word(word) => find_month(&word).map_or(Either::Left(word), Either::Right),
            Token::Number(digits) => {
                digits.parse().map_or_else(|_| Either::Left(digits.to_owned()), Either::Right)
            }
        }))
    }
}

impl PartialEq for RunName {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl From<RunId> for RunName {
    fn from(id: RunId) -> Self {
        Self { id, text: None }
    }
}

impl FromStr for RunName {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let digits = text.strip_prefix(GENERATED_PREFIX).filter(|digits| digits.len() == 16);
        if let Some(number) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
            return Ok(RunId(number.to_be_bytes()).into());
        }
        let key: IdempotencyKey = text.parse()?;
        Ok(Self { id: RunId(get_prefix(key.compute_digest())), text: Some(text.to_owned()) })
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.text {
            Some(text) => formatter.write_str(text),
            None => write!(formatter, "{GENERATED_PREFIX}{:016x}", u64::from_be_bytes(self.id.0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_form_a_series_only_if_their_numbers_differ() {
        for (left, right, expected) in [
            ("rent-2027-02", "rent-2027-03", Some(Ordering::Less)),
            ("rent-2028-01", "Rent_2027_12", Some(Ordering::Greater)),
            ("feb", "march", Some(Ordering::Less)),
            ("feb", "Feb", None),
            ("feb", "february", None),
            ("feb", "feb-2", None),
            ("rent-2027-02", "rent-2027-2", None),
            ("rent-2027-02", "rent-02-2027", None),
            ("rent-2027-02", "fees-2027-03", None),
            ("run-0000000000000001", "run-0000000000000002", None),
        ] {
            let [left, right] = [left, right].map(|text| text.parse::<RunName>().unwrap());
            assert_eq!(left.compare_in_series(&right), expected, "{left} and {right}");
        }
    }
}
