//! What a spreadsheet makes of a reference or an id.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use itertools::Itertools;
use jiff::civil::{Date, date};
use silverbrook_types::{Amount, KeyDigest};

use crate::row_id::is_integer;
use crate::spelling::Spelling;

/// A spreadsheet keeps this many digits of a number.
pub(crate) const SPREADSHEET_DIGITS: usize = 15;
/// From this value on, it shows only `MANTISSA_DIGITS` of them, with an exponent.
const MIN_EXPONENT_NOTATION: u128 = 100_000_000_000;
const MANTISSA_DIGITS: u32 = 6;
/// The date whose serial number is 0.
const SERIAL_EPOCH: Date = date(1899, 12, 30);
/// In English, German, French, Spanish, Italian, Portuguese, Dutch and the Scandinavian languages.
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
/// The letters of the shortest abbreviation of a month.
const MIN_MONTH_LENGTH: usize = 3;
/// The words that follow digits in a number or time that a spreadsheet parses.
const SUFFIX_WORDS: [&str; 5] = ["e", "t", "z", "am", "pm"];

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
        !(word.is_empty()
            || is_suffix
            || word.parse::<bool>().is_ok()
            || find_month(word).is_some() && has_date_numbers(&lowercase))
    };
    !text.starts_with(['=', '+', '-', '#'])
        && lowercase.split(|character: char| !character.is_alphabetic()).any(is_plain_word)
}

/// Whether the numbers beside a month's name may belong to a date, unlike in `SET-100001` or `GEN-2027-01`.
fn has_date_numbers(text: &str) -> bool {
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    let lengths = numbers.map(str::len).filter(|&length| length > 0).collect_vec();
    text.contains(':')
        || lengths.iter().all(|length| matches!(length, 1 | 2 | 4))
            && !(text.starts_with(char::is_alphabetic) && matches!(lengths[..], [4, _, ..]))
}

/// The numbers as which a spreadsheet may store `text`, if that is not stable. That of a date is its
/// serial number.
pub(crate) fn list_cell_values(text: &str) -> Vec<String> {
    if is_stable_text(text) {
        return Vec::new();
    }
    let number =
        parse_decimal(text).filter(|number| number.abs() < 10f64.powi(SPREADSHEET_DIGITS as i32));
    let serials = list_dates(text).into_iter().map(|date| (date - SERIAL_EPOCH).get_days().into());
    number.into_iter().chain(serials).map(|value| value.to_string()).collect()
}

/// The value that remains of a long integer once it is saved in exponent notation, as `1.23457E+11`.
pub(crate) fn round_long_integer(text: &str) -> Option<u128> {
    let number: u128 = text.parse().ok().filter(|&number| number >= MIN_EXPONENT_NOTATION)?;
    let unit = 10u128.pow(number.ilog10() + 1 - MANTISSA_DIGITS);
    Some(number.checked_add(unit / 2)? / unit * unit)
}

pub(crate) fn parse_decimal(text: &str) -> Option<f64> {
    text.trim().replace(',', ".").parse().ok().filter(|number: &f64| number.is_finite())
}

/// Whether the values of [`list_cell_values`] omit nothing of `text`, such as a time of day or a suffix.
pub(crate) fn is_whole_value(text: &str) -> bool {
    let spelling = Spelling::new(text);
    parse_decimal(text).is_some()
        || spelling.iterate_words().all(|word| find_month(word).is_some())
            && spelling.iterate_numbers().skip(count_date_numbers(&spelling)).all(|it| it == "0")
}

/// The characters of `text` between its numbers. A spreadsheet's rewriting of a date changes them.
pub(crate) fn list_separators(text: &str) -> Vec<&str> {
    text.split(|it: char| it.is_ascii_digit()).filter(|part| !part.is_empty()).collect()
}

/// Equal for references that differ only in their numbers or month, as `2027/001` and `2027/002` do. A
/// spreadsheet makes one of the other only if they have one value, or as [`list_reorderings`] and
/// [`has_rewritten_seconds`] describe. `None` if it may round `text`, or does not parse it.
pub(crate) fn compute_notation(text: &str) -> Option<KeyDigest> {
    if is_stable_text(text) && !is_integer(text) {
        return None;
    }
    let numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
    let numbers = numbers.collect_vec();
    let is_number = !text.trim_start_matches('-').contains(['-', '/', ':'])
        && numbers.iter().skip(1).rev().skip(1).all(|group| group.len() == 3);
    let digit_count = numbers.concat().trim_start_matches('0').len();
    if digit_count == 0 || is_number && digit_count > MIN_EXPONENT_NOTATION.ilog10() as usize {
        return None;
    }
    // Rounding shortens a fraction, and a date format adds or drops the century.
    let fraction_length = numbers[1..].last().filter(|_| is_number).map(|digits| digits.len());
    let has_century = numbers.len() > 1 && numbers.iter().any(|digits| is_year(digits));
    // The name of a month counts only by its case.
    let is_whole = is_whole_value(text);
    let pattern = text.chars().map(|character| match character {
        letter if is_whole && letter.is_uppercase() => 'M',
        letter if is_whole && letter.is_lowercase() => 'm',
        other => other,
    });
    let pattern: String = pattern.dedup().collect();
    Some(KeyDigest::compute("notation", &(list_separators(&pattern), fraction_length, has_century)))
}

/// `spelling` with day, month and year in each other order. No date format swaps day and month after the year.
pub(crate) fn list_reorderings(spelling: &Spelling) -> Vec<Spelling> {
    let numbers = spelling.iterate_numbers().take(count_date_numbers(spelling)).collect_vec();
    let orders = numbers.iter().copied().permutations(numbers.len());
    (orders.filter(|order| *order != numbers && !(order[0] == numbers[0] && is_year(order[0]))))
        .map(|order| spelling.replace_numbers(&order))
        .collect()
}

/// Puts `amount` in place of any seconds, since only equal amounts relate two timestamps of a minute.
pub(crate) fn spell_without_seconds(text: &str, amount: Amount) -> Spelling {
    let minute = split_seconds(text).map(|(minute, ..)| format!("{minute} {amount}"));
    Spelling::new(minute.as_deref().unwrap_or(text))
}

fn is_year(digits: &str) -> bool {
    matches!(digits.parse(), Ok(1900..=2099))
}

/// The word and the year of a text that may be a month in any language, as `luty 2027` and `lut.27` are.
pub(crate) fn split_month(spelling: &Spelling) -> Option<(&str, u16)> {
    let word = spelling.iterate_words().exactly_one().ok()?;
    let year = spelling.iterate_numbers().exactly_one().ok()?.parse().ok()?;
    (word.chars().count() >= MIN_MONTH_LENGTH && matches!(year, 10..=99 | 2010..=2099))
        .then_some((word, year))
}

/// The shortest form in which a spreadsheet saves such a month.
pub(crate) fn abbreviate_month(spelling: &Spelling) -> Option<Spelling> {
    let (word, year) = split_month(spelling)?;
    Some(Spelling::new(&format!("{word:.MIN_MONTH_LENGTH$} {}", year % 100)))
}

/// The text of a timestamp through its minute, its seconds in nanoseconds, and the text after them.
fn split_seconds(text: &str) -> Option<(&str, u64, &str)> {
    let (index, _) = text.match_indices(':').nth(1).filter(|_| !is_stable_text(text))?;
    let (minute, remainder) = (&text[..index], &text[index + 1..]);
    // In `15:30+01:00`, the second colon belongs to the offset.
    minute.rsplit(':').next()?.parse::<u8>().ok()?;
    let seconds = remainder.split(|it| !matches!(it, '0'..='9' | '.' | ',')).next()?;
    Some((minute, (parse_decimal(seconds)? * 1e9).round() as u64, &remainder[seconds.len()..]))
}

/// Whether two timestamps differ only in their seconds, and those of one are the other's, padded, rounded or zeroed.
pub(crate) fn has_rewritten_seconds(left: &str, right: &str) -> bool {
    let [Some((left_minute, left, left_suffix)), Some((right_minute, right, right_suffix))] =
        [left, right].map(split_seconds)
    else {
        return false;
    };
    let mut units = (0..=9).map(|exponent| 10u64.pow(exponent)).chain([60_000_000_000]);
    Spelling::new(left_minute) == Spelling::new(right_minute)
        && left_suffix == right_suffix
        && units.any(|unit| {
            left.abs_diff(right) < unit && (left.is_multiple_of(unit) || right.is_multiple_of(unit))
        })
}

/// How many numbers a date has if it is written as in `spelling`.
fn count_date_numbers(spelling: &Spelling) -> usize {
    if spelling.iterate_words().any(|word| find_month(word).is_some()) { 2 } else { 3 }
}

/// Each reading of `text` as a date. A month stands for its first day.
fn list_dates(text: &str) -> Vec<Date> {
    let spelling = Spelling::new(text);
    // Further numbers are a time of day.
    let numbers = spelling.iterate_numbers().take(3).map(|digits| digits.parse().unwrap_or(-1));
    let readings = match (spelling.iterate_words().find_map(find_month), &numbers.collect_vec()[..])
    {
        (Some(month), &[year])
        | (None, &[year @ 1900..=9999, month] | &[month, year @ 1900..=9999]) => {
            vec![(year, month, 1)]
        }
        (Some(month), &[year @ 1900..=9999, day, ..] | &[day, year, ..])
        | (None, &[year @ 1900..=9999, month, day]) => vec![(year, month, day)],
        (None, &[first, second, year]) if text.contains('/') => {
            vec![(year, first, second), (year, second, first)]
        }
        (None, &[day, month, year]) => vec![(year, month, day)],
        _ => Vec::new(),
    };
    let create_date = |(year, month, day): (i16, i16, i16)| {
        let year = if (0..100).contains(&year) { 2000 + year } else { year };
        let date = Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()?;
        (date > SERIAL_EPOCH).then_some(date)
    };
    readings.into_iter().filter_map(create_date).collect()
}

/// The month, from 1, that `word` names or abbreviates.
fn find_month(word: &str) -> Option<i16> {
    static NAMES: LazyLock<BTreeMap<&str, i16>> = LazyLock::new(|| {
        let months = MONTHS.iter().zip(1..);
        months.flat_map(|(names, month)| names.split(' ').map(move |name| (name, month))).collect()
    });
    let (name, &month) = NAMES.range(word..).next()?;
    (word.chars().count() >= MIN_MONTH_LENGTH && name.starts_with(word)).then_some(month)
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
            "Feb 1, 2027",
            "2027-Feb-01",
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
        for text in [
            "4711",
            "1000",
            "INV-9",
            "Grid fee",
            "rent March",
            "SET-100001",
            "GEN-2027-01",
            "1234567890123456789",
        ] {
            assert!(is_stable_text(text), "{text}");
        }
    }
}
