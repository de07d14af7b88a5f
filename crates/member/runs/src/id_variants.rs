//! Shows that a paid id differs from a row's by design. The ledger holds only digests of the paid id, so
//! each test hashes variants of the row's.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::{Mutex, PoisonError};

use itertools::Itertools;
use silverbrook_types::KeyDigest;

use crate::record::SavedTransfer;
use crate::row_id::{RowId, SHORT_KEY_BYTES};
use crate::spreadsheet::is_stable_text;

/// Bounds the positions at which a long id is varied.
const MAX_POSITIONS: usize = 8;
/// Consecutive tokens differ within this many last characters.
const TOKEN_COUNTER_LENGTH: usize = 4;
/// The Latin, Greek and Cyrillic letters outside ASCII.
const SUFFIX_LETTERS: [RangeInclusive<char>; 2] = ['À'..='ž', 'Α'..='џ'];

/// The ids with one prefix that a spreadsheet reads as a month, such as `OUT-17` and `OUT-18`. It writes no
/// month in capitals, so none of them is a rewritten id. About 100 series exist.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct IdSeries {
    month: [u8; 3],
    separator: Option<u8>,
}

impl IdSeries {
    pub fn new(text: &str) -> Option<Self> {
        let prefix = text.trim_end_matches(|it: char| it.is_ascii_digit());
        let (&month, separator) = prefix.as_bytes().split_first_chunk()?;
        (matches!(separator, [] | [b'-' | b' ' | b'/' | b'.'])
            && month.iter().all(u8::is_ascii_uppercase)
            && !is_stable_text(text))
        .then(|| Self { month, separator: separator.first().copied() })
    }

    /// Whether `key` is that of an id of this series.
    pub fn contains_key(self, key: KeyDigest) -> bool {
        static KEYS: Mutex<BTreeMap<IdSeries, HashSet<[u8; SHORT_KEY_BYTES]>>> =
            Mutex::new(BTreeMap::new());
        let truncate_key = |key: KeyDigest| std::array::from_fn(|index| key.0[index]);
        let collect_keys = || {
            let prefix: String =
                self.month.into_iter().chain(self.separator).map(char::from).collect();
            let numbers =
                (1..=4).flat_map(|width| (0..10u32.pow(width)).map(move |it| (it, width as usize)));
            numbers
                .map(|(number, width)| {
                    truncate_key(RowId::new(&format!("{prefix}{number:0width$}")).key)
                })
                .collect()
        };
        let mut keys = KEYS.lock().unwrap_or_else(PoisonError::into_inner);
        keys.entry(self).or_insert_with(collect_keys).contains(&truncate_key(key))
    }
}

/// Whether no retyping makes `text` of the other id with `key`, which has its spelling. That holds for a
/// sign, as in `FCR+15` and `FCR-15`, and for the case of a token's last letters, as in `5gXyZaA` and `5gXyZaa`.
pub(crate) fn differs_by_design(text: &str, key: KeyDigest) -> bool {
    let has_key = |text: &String| RowId::new(text).compare_text(key) == Some(true);
    let is_token = text.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && text
            .chars()
            .tuple_windows()
            .any(|(left, right)| !left.is_uppercase() && right.is_uppercase())
        && text.contains(char::is_lowercase)
        // Words with a final number, such as `RentMar27`, are no token.
        && text.trim_end_matches(char::is_numeric).contains(char::is_numeric);
    let other_signs = text.match_indices(['+', '-']).take(MAX_POSITIONS).map(|(index, sign)| {
        [&text[..index], if sign == "+" { "-" } else { "+" }, &text[index + 1..]].concat()
    });
    let other_cases = is_token.then(|| {
        let (head, tail) = text.split_at(text.len().saturating_sub(TOKEN_COUNTER_LENGTH));
        let cases = tail.chars().map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()]);
        let variants =
            cases.multi_cartesian_product().map(|tail| head.chars().chain(tail).collect());
        variants.filter(|it: &String| {
            it.contains(char::is_lowercase)
                && it[1..].contains(char::is_uppercase)
                && !(has_word(text) && has_word(it))
        })
    });
    other_signs.chain(other_cases.into_iter().flatten()).any(|text| has_key(&text))
}

/// Whether the id of `saved` is `text` with a letter after a number, as `flat-20Б` is of `flat-20`.
pub(crate) fn has_letter_suffix(text: &str, saved: &SavedTransfer) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let parts = text.rmatch_indices(is_digit).map(|(index, _)| text.split_at(index + 1));
    (parts.filter(|(_, tail)| !tail.starts_with(is_digit)).take(MAX_POSITIONS))
        .cartesian_product(SUFFIX_LETTERS.into_iter().flatten())
        .any(|((head, tail), letter)| saved.has_exact_id(&format!("{head}{letter}{tail}")))
}

/// Whether `text` has three consecutive letters with a vowel, in lower case, in capitals or capitalized.
fn has_word(text: &str) -> bool {
    text.as_bytes().windows(3).any(|letters| {
        letters.iter().any(|letter| b"aeiou".contains(&letter.to_ascii_lowercase()))
            && (letters.iter().all(u8::is_ascii_uppercase)
                || letters[0].is_ascii_alphabetic()
                    && letters[1..].iter().all(u8::is_ascii_lowercase))
    })
}
