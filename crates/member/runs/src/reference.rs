//! When two references of one payee may name one invoice.

use itertools::Itertools;
use silverbrook_types::{Amount, Reference, Transfer};

use crate::comparison::Omission;
use crate::fingerprint::Fingerprint;
use crate::misreading::NonAsciiText;
use crate::spelling::{Charset, Spelling, list_misreadings, list_signs};
use crate::spreadsheet::{
    abbreviate_month, compute_notation, has_rewritten_seconds, is_stable_text, is_whole_value,
    list_cell_values, list_reorderings, list_separators, parse_decimal, spell_without_seconds,
    split_month,
};

/// How closely a row resembles a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Match {
    /// It only refuses the row.
    Loose,
    /// Like the next, unless another row matches more closely. A spreadsheet has rewritten the reference.
    Rewritten,
    /// `--skip-paid` may count the row as that payment.
    Close,
}

/// The forms in which a reference is compared.
struct ReferenceForms {
    text: String,
    spelling: Spelling,
    joined: Spelling,
}

impl ReferenceForms {
    /// `None` without a reference.
    fn new(reference: &Reference) -> Option<Self> {
        let text = Some(reference).filter(|&it| *it != Reference::default())?.to_string();
        // A file cannot hold a reference with this suffix, so it is compared as a file would have it.
        let cell = strip_zero_fraction(text.trim()).unwrap_or(&text);
        Some(Self { spelling: Spelling::new(cell), joined: Spelling::from_joined_text(cell), text })
    }

    fn list_values(&self) -> Vec<Spelling> {
        list_cell_values(&self.text).iter().map(|value| Spelling::new(value)).collect()
    }

    /// For references that are equal without their separators.
    fn compare_separators(&self, other: &Self, is_amount_equal: bool) -> Option<Match> {
        let [numbers, other_numbers] =
            [self, other].map(|forms| forms.spelling.iterate_numbers().collect_vec());
        if numbers == other_numbers {
            return Some(Match::Close);
        }
        // `INV-1-12` and `INV-11-2` are two invoices. So are `1-12` and `11-2`, unless the amount agrees too.
        (numbers.len() != other_numbers.len()
            || is_amount_equal && ![self, other].iter().all(|it| is_stable_text(&it.text)))
        .then_some(Match::Loose)
    }

    /// Whether a wrong encoding, or a filter for ASCII, may have made one text of the other.
    fn may_differ_by_encoding(&self, other: &Self) -> bool {
        let texts = [&self.text, &other.text];
        texts.iter().map(|text| Spelling::from_ascii_characters(text)).all_equal()
            && matches!(
                texts.map(|text| Charset::classify_text(text)),
                [Charset::Damaged, _]
                    | [_, Charset::Damaged]
                    | [Charset::Ascii, Charset::Ascii | Charset::Latin]
                    | [Charset::Latin, Charset::Ascii]
            )
    }

    /// A spelling omits signs and the leading zeros of a fraction, which tell `FCR+` from `FCR-`, and `1.05`
    /// from `1.5`. A spreadsheet only drops the plus before a number.
    fn is_other_number(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|it| (list_signs(&it.text), list_decimals(&it.text)));
        match parse_decimal(&self.text).zip(parse_decimal(&other.text)) {
            Some((left, right)) => left != right,
            None => left.0 != right.0 || left.1.len() == right.1.len() && left.1 != right.1,
        }
    }

    /// Ignores their positions, which a reordered date shifts. A number's sign is part of its value.
    fn has_same_signs(&self, other: &Self) -> bool {
        let [left, right] =
            [self, other].map(|it| list_signs(&it.text).into_iter().map(|(_, sign)| sign));
        left.eq(right) || [self, other].iter().all(|it| parse_decimal(&it.text).is_some())
    }

    /// Whether both have the same words, and the same numbers in any order, apart from a time of midnight.
    fn has_same_tokens(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|Self { text, .. }| {
            let date = [" 00:00:00", " 00:00", " 0:00"].iter().find_map(|it| text.strip_suffix(it));
            Spelling::new(date.unwrap_or(text))
        });
        left.iterate_words().eq(right.iterate_words())
            && left.iterate_numbers().sorted().eq(right.iterate_numbers().sorted())
    }

    /// Whether `other` may be this month without its century. Unlike `INV-27` after `INV-2027`, it then has
    /// a shorter word or another separator too.
    fn has_abbreviation(&self, other: &Self) -> bool {
        let months = split_month(&self.spelling).zip(split_month(&other.spelling));
        months.is_some_and(|((word, year), (other_word, other_year))| {
            year == 2000 + other_year
                && word.starts_with(other_word)
                && list_separators(&self.text) != list_separators(&other.text)
        })
    }

    /// Whether a spreadsheet may store both as one number or date.
    fn has_common_value(&self, other: &Self) -> bool {
        if self.has_abbreviation(other) || other.has_abbreviation(self) {
            return true;
        }
        let notation = compute_notation(&self.text);
        if notation.is_some() && notation == compute_notation(&other.text) {
            let [left, right] = [self, other].map(|it| spell_without_seconds(&it.text, Amount(0)));
            if list_reorderings(&left).contains(&right)
                || has_rewritten_seconds(&self.text, &other.text)
            {
                return true;
            } else if !(is_whole_value(&self.text) && is_whole_value(&other.text)) {
                return false;
            }
        }
        let (values, other_values) = (self.list_values(), other.list_values());
        other_values.contains(&self.spelling)
            || values.iter().any(|value| *value == other.spelling || other_values.contains(value))
    }
}

/// The numbers in `text`, with each point or comma read as a decimal mark.
pub(crate) fn list_decimals(text: &str) -> Vec<f64> {
    let parts = text.split(|it| !matches!(it, '0'..='9' | '.' | ','));
    parts.map(|part| part.trim_matches(['.', ','])).filter_map(parse_decimal).collect()
}

/// `None` if the references differ, or either is missing.
pub(crate) fn compare_references(
    left: &Reference,
    right: &Reference,
    is_amount_equal: bool,
) -> Option<Match> {
    let (left, right) = (ReferenceForms::new(left)?, ReferenceForms::new(right)?);
    let found = if left.spelling == right.spelling {
        Some(Match::Close)
    } else if left.joined == right.joined
        && let Some(found) = left.compare_separators(&right, is_amount_equal)
    {
        Some(found)
    } else {
        let is_misread = || {
            let texts = [&left.text, &right.text];
            texts.iter().map(|text| Spelling::from_ascii_characters(text)).all_equal()
                && NonAsciiText::new(texts[0]).may_be_misreading(&NonAsciiText::new(texts[1]))
                || list_misreadings(&left.text).contains(&right.spelling)
                || list_misreadings(&right.text).contains(&left.spelling)
        };
        (left.may_differ_by_encoding(&right)
            || is_amount_equal && (left.has_common_value(&right) || is_misread()))
        .then_some(Match::Loose)
    };
    found.map(|found| if left.is_other_number(&right) { Match::Loose } else { found })
}

/// Whether a spreadsheet has clearly made one reference of the other: both have the same words and numbers,
/// in two notations, and only one value. An equal value alone never suffices.
pub(crate) fn is_rewritten_reference(left: &Reference, right: &Reference) -> bool {
    ReferenceForms::new(left).zip(ReferenceForms::new(right)).is_some_and(|(left, right)| {
        left.has_same_tokens(&right)
            && left.has_common_value(&right)
            && !(left.spelling == right.spelling && left.is_other_number(&right))
            && left.has_same_signs(&right)
            && list_separators(&left.text) != list_separators(&right.text)
            && [&left, &right].iter().all(|it| is_whole_value(&it.text))
            && [&left, &right].iter().all(|it| it.list_values().iter().all_equal())
    })
}

/// Two references that [`compare_references`] relates share one of these, unless one is reordered or misread in
/// a code page. Each comes with whether it omits letters, and so can only lead to a reference that has lost them.
pub(crate) fn list_reference_fingerprints(
    transfer: &Transfer,
    reference: &Reference,
) -> Vec<(Fingerprint, bool)> {
    let mut fingerprints = Vec::new();
    for (fingerprint, omission) in list_reference_searches(transfer, reference) {
        if fingerprints.iter().all(|&(other, _)| other != fingerprint) {
            fingerprints.push((fingerprint, omission == Omission::NonAsciiLetters));
        }
    }
    fingerprints
}

/// Each of [`list_reference_fingerprints`], with what it omits. That of a month may occur twice.
pub(crate) fn list_reference_searches(
    transfer: &Transfer,
    reference: &Reference,
) -> Vec<(Fingerprint, Omission)> {
    let Some(forms) = ReferenceForms::new(reference) else { return Vec::new() };
    let (ascii, values) = (Spelling::from_ascii_characters(&forms.text), forms.list_values());
    let minute =
        forms.text.contains(':').then(|| spell_without_seconds(&forms.text, transfer.amount));
    let month = abbreviate_month(&forms.spelling);
    let ascii_omission = match Charset::classify_text(&forms.text).has_intact_letters() {
        true => Omission::NonAsciiLetters,
        false => Omission::None,
    };
    let whole = [&forms.spelling, &forms.joined].into_iter().chain(&values).chain(&minute);
    let partial = month.iter().map(|it| (it, Omission::MonthSuffix));
    let mut spellings = Vec::new();
    for (spelling, omission) in
        whole.map(|it| (it, Omission::None)).chain(partial).chain([(&ascii, ascii_omission)])
    {
        if !spellings.contains(&(spelling, Omission::None)) {
            spellings.push((spelling, omission));
        }
    }
    let convert =
        |(spelling, omission)| (Fingerprint::from_reference(transfer, spelling), omission);
    spellings.into_iter().map(convert).collect()
}

/// Each word that the abbreviated form of a month may have, with whether `reference` has its century. A month
/// and its abbreviation share one word, and differ in the century.
pub(crate) fn list_month_abbreviations(reference: &Reference) -> Vec<(String, bool)> {
    let Some(forms) = ReferenceForms::new(reference) else { return Vec::new() };
    match split_month(&forms.spelling) {
        None => Vec::new(),
        Some((word, ..100)) => vec![(word.to_owned(), false)],
        Some((word, _)) => {
            let ends = word.char_indices().map(|(index, letter)| index + letter.len_utf8());
            ends.map(|end| (word[..end].to_owned(), true)).collect()
        }
    }
}

/// The integer in `text`, if a spreadsheet has added a fraction of zeros to one.
pub(crate) fn strip_zero_fraction(text: &str) -> Option<&str> {
    let integer = [".0", ".00", ",0", ",00"].iter().find_map(|suffix| text.strip_suffix(suffix))?;
    matches!(integer.parse(), Ok(Reference::Number(_))).then_some(integer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_match_symmetrically_and_then_share_a_fingerprint() {
        let (close, loose) = (Some(Match::Close), Some(Match::Loose));
        for (left, right, expected, expected_with_other_amount) in [
            ("INV-2027-0153", "inv 2027/153", close, close),
            ("INV-2027-0153", "INV20270153", loose, loose),
            ("RF18 5390 0754 7034", "RF18539007547034", loose, loose),
            ("O'Neill 12", "ONeill 12", close, close),
            ("Müller 7", "MU\u{308}LLER 7", close, close),
            ("Straße 7", "STRASSE 7", close, close),
            ("İZMİR 7", "izmir 7", close, close),
            ("Счет №017", "счет 17", close, close),
            ("ＩＮＶ－１７", "INV-17\u{a0}", close, close),
            ("4711.00 ", "4711", close, close),
            ("INV-1-12", "INV-112", loose, loose),
            ("INV-1-12", "INV-11-2", None, None),
            ("1-12", "11-2", loose, None),
            ("Zähler 7", "Z?hler 7", loose, loose),
            ("Zähler 7", "ZÃ¤hler 7", loose, loose),
            ("Zähler 7", "Z_hler 7", loose, loose),
            ("Β-17", "?-17", loose, loose),
            ("2027-02-01", "46419", loose, None),
            ("2027-02-01", "2/1/27", loose, None),
            ("Oktober 2027", "2027-10", loose, None),
            ("12E3", "12000", loose, None),
            ("2027.10", "2027.1", loose, None),
            ("Α-17", "Β-17", None, None),
            ("INV-17", "INV-17Б", None, None),
            ("Müller 7", "Möller 7", None, None),
            ("ไม่ 7", "ไม้ 7", None, None),
            ("INV-١٧", "INV-١٨", None, None),
            ("0004711", "0004712", None, None),
            ("March 2027", "April 2027", None, None),
            ("0", "0", None, None),
        ] {
            let [left, right] = [left, right].map(|text| text.parse::<Reference>().unwrap());
            for (left, right) in [(&left, &right), (&right, &left)] {
                let actual =
                    [true, false].map(|is_equal| compare_references(left, right, is_equal));
                assert_eq!(actual, [expected, expected_with_other_amount], "{left} and {right}");
            }
            let lists = [&left, &right]
                .map(|reference| list_reference_fingerprints(&Transfer::default(), reference));
            let is_shared =
                !lists.iter().flatten().map(|(fingerprint, _)| fingerprint).all_unique();
            assert!(is_shared || expected.is_none(), "{left} and {right}");
        }
    }

    #[test]
    fn timestamps_of_one_minute_share_it_only_with_an_equal_amount() {
        let count_distinct = |amounts: [u64; 2]| {
            let lists = ["2027-01-09 15:30:10", "2027-01-09 15:30:20"].iter().zip(amounts).map(
                |(text, amount)| {
                    let transfer = Transfer { amount: Amount(amount), ..Transfer::default() };
                    list_reference_fingerprints(&transfer, &text.parse().unwrap())
                },
            );
            lists.flatten().unique().count()
        };
        assert_eq!(count_distinct([1, 2]), count_distinct([1, 1]) + 1);
    }

    #[test]
    fn variants_of_one_letter_match() {
        for texts in [
            ["Τιμολόγιο 17", "ΤΙΜΟΛΟΓΙΟ 17"],
            ["Счёт", "Счет"],
            ["Ştefan", "Ștefan"],
            ["Oʻzbek", "O'zbek"],
        ] {
            let [left, right] = texts.map(|text| Reference::Text(text.parse().unwrap()));
            assert!(compare_references(&left, &right, false).is_some(), "{texts:?}");
        }
    }

    #[test]
    fn reference_that_was_read_in_another_code_page_matches() {
        for texts in [
            ["Dvořák 17", "Dvoøák 17"],
            ["Zähler 7", "Zõhler 7"],
            ["Straße 7", "Straáe 7"],
            ["Şubat 7", "Þubat 7"],
            ["Sąskaita 7", "Sàskaita 7"],
            ["Аренда март", "РђСЂРµРЅРґР° РјР°СЂС‚"],
        ] {
            let [left, right] = texts.map(|text| Reference::Text(text.parse().unwrap()));
            assert!(compare_references(&left, &right, true).is_some(), "{texts:?}");
        }
    }
}
