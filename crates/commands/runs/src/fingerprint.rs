//! When two transfers resemble each other.
//!
//! A paid transfer is indexed under its fingerprints, and a row searches for those of every transfer
//! that it may repeat: one with the same id; one with the same payee and reference; and one with the
//! same payee and amount, unless two stable references tell them apart.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{KeyDigest, Reference, Transfer};

/// A spreadsheet keeps this many digits of a number.
const SPREADSHEET_DIGITS: usize = 15;
/// Rounding changes these only if the next nine digits are all 9.
const LEADING_DIGITS: usize = 6;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
/// The words that follow digits in a number or time that a spreadsheet parses.
const SUFFIX_WORDS: [&str; 5] = ["e", "t", "z", "am", "pm"];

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

#[derive(BorshSerialize)]
pub(crate) enum Token<'a> {
    /// In lower case.
    Word(String),
    /// Without leading zeros.
    Number(&'a str),
}

impl FingerprintKind {
    pub const ALL: [Self; 3] = [Self::Id, Self::Reference, Self::Amount];
}

impl Fingerprint {
    /// `key` starts with [`compute_spelling_digest`] of an id.
    pub fn from_id(key: KeyDigest) -> Self {
        Self::new(FingerprintKind::Id, key)
    }

    /// `None` without a reference.
    pub fn from_reference(transfer: &Transfer, reference: &Reference) -> Option<Self> {
        (*reference != Reference::default()).then(|| {
            let digest = compute_spelling_digest(&reference.to_string(), transfer.to);
            Self::new(FingerprintKind::Reference, digest)
        })
    }

    pub fn from_amount(transfer: &Transfer, class: ReferenceClass) -> Self {
        let contents = (transfer.to, transfer.amount, class);
        Self::new(FingerprintKind::Amount, KeyDigest::compute("row amount", &contents))
    }

    pub fn kind(self) -> FingerprintKind {
        FingerprintKind::ALL[(self.0 & 3).min(2) as usize]
    }

    fn new(kind: FingerprintKind, digest: KeyDigest) -> Self {
        Self(i64::from_le_bytes(get_prefix(digest)) & !3 | kind as i64)
    }
}

/// The same for texts that differ in letter case, punctuation, leading zeros or encoding.
pub(crate) fn compute_spelling_digest(text: &str, scope: impl BorshSerialize) -> KeyDigest {
    let mut tokens = split_into_tokens(text).collect_vec();
    if tokens.is_empty() {
        tokens.push(Token::Word(text.to_lowercase()));
    }
    KeyDigest::compute("row spelling", &(tokens, scope))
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

/// Whether a spreadsheet saves `text` unchanged, and cannot have lost a part of it. That holds for
/// a plain integer that was not rounded, and for a text that is no number, date or formula.
pub(crate) fn is_stable_text(text: &str) -> bool {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        let is_rounded = text.len() > SPREADSHEET_DIGITS
            && text.bytes().skip(SPREADSHEET_DIGITS).all(|digit| digit == b'0');
        return !text.starts_with('0') && !is_rounded;
    }
    let is_plain_word = |(index, token)| match token {
        Token::Word(word) => {
            (index == 0 || !SUFFIX_WORDS.contains(&&*word))
                && word.parse::<bool>().is_err()
                && find_month(&word).is_none()
        }
        Token::Number(_) => false,
    };
    !text.starts_with(['=', '+', '-', '#'])
        && split_into_tokens(text).enumerate().any(is_plain_word)
}

/// The number of the month that `word` names or abbreviates.
pub(crate) fn find_month(word: &str) -> Option<u64> {
    let index = MONTHS.iter().position(|month| word.len() >= 3 && month.starts_with(word))?;
    Some(index as u64 + 1)
}

/// The sequences of ASCII letters and of digits in `text`.
pub(crate) fn split_into_tokens(text: &str) -> impl Iterator<Item = Token<'_>> {
    let get_class = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    let parts = text.as_bytes().chunk_by(move |left, right| get_class(left) == get_class(right));
    parts.filter(|part| part[0].is_ascii_alphanumeric()).flat_map(str::from_utf8).map(|part| {
        if part.as_bytes()[0].is_ascii_digit() {
            Token::Number(&part[part.find(|digit| digit != '0').unwrap_or(part.len() - 1)..])
        } else {
            Token::Word(part.to_ascii_lowercase())
        }
    })
}

pub(crate) fn get_prefix(key: KeyDigest) -> [u8; 8] {
    std::array::from_fn(|index| key.0[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_a_spreadsheet_rewrites_is_not_stable() {
        for text in [
            "0",
            "0004711",
            "2027.10",
            "12E3",
            "+4912345",
            "2027-01",
            "Jan-27",
            "1/2",
            "10:30 PM",
            "true",
            "=A1",
            "#NAME?",
            "5%",
            "(12)",
            "1234567890123450000",
        ] {
            assert!(!is_stable_text(text), "{text}");
        }
        for text in ["4711", "1000", "INV-9", "Grid fee", "rent March", "1234567890123456789"] {
            assert!(is_stable_text(text), "{text}");
        }
    }
}
