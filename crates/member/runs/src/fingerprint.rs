//! When two transfers resemble each other.
//!
//! A paid transfer is indexed under its fingerprints, and a row searches for those of every transfer
//! that it may repeat: one with the same id; one with the same payee and reference; and one with the
//! same payee and amount, unless two stable references tell them apart.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{KeyDigest, Reference, Transfer};

/// A spreadsheet keeps this many digits of a number.
const SPREADSHEET_DIGITS: usize = 15;
/// Rounding changes these only if the next nine digits are all 9.
const LEADING_DIGITS: usize = 6;
/// In English, German, French, Spanish, Italian, Portuguese, Dutch and the Nordic languages.
const MONTHS: [&str; 12] = [
    "january jänner janvier enero gennaio janeiro januari",
    "february février febrero febbraio fevereiro februari",
    "march märz mrz mars marzo março maart mrt marts",
    "april avril abril aprile",
    "may mayo maggio maio mei maj",
    "june juin junio giugno junho",
    "july juillet julio luglio julho",
    "august août agosto augustus augusti",
    "september septembre septiembre settembre setembro",
    "october oktober octobre octubre ottobre outubro",
    "november novembre noviembre novembro",
    "december dezember décembre diciembre dicembre dezembro desember",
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
enum Token<'a> {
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
    let lowercase = text.to_lowercase();
    let is_plain_word = |word: &str| {
        let is_suffix = SUFFIX_WORDS.contains(&word) && !lowercase.starts_with(word);
        !(word.is_empty() || is_suffix || word.parse::<bool>().is_ok() || is_month(word))
    };
    !text.starts_with(['=', '+', '-', '#'])
        && lowercase.split(|character: char| !character.is_alphabetic()).any(is_plain_word)
}

/// Whether `word` names or abbreviates a month.
fn is_month(word: &str) -> bool {
    static NAMES: LazyLock<BTreeSet<&str>> =
        LazyLock::new(|| MONTHS.iter().flat_map(|names| names.split(' ')).collect());
    word.chars().count() >= 3
        && NAMES.range(word..).next().is_some_and(|name| name.starts_with(word))
}

/// The sequences of ASCII letters and of digits in `text`.
fn split_into_tokens(text: &str) -> impl Iterator<Item = Token<'_>> {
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
            "März 2027",
            "Okt 27",
            "févr.-27",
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
