//! The words and numbers of a reference or an id, which remain when it is typed or saved again.

use std::borrow::Cow;

use borsh::BorshSerialize;
use encoding_rs::{
    Encoding, MACINTOSH, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252, WINDOWS_1253, WINDOWS_1254,
    WINDOWS_1257,
};
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use itertools::Itertools;
use oem_cp::code_table::{
    DECODING_TABLE_CP_MAP, DECODING_TABLE_CP850, ENCODING_TABLE_CP_MAP, ENCODING_TABLE_CP850,
};
use oem_cp::{decode_string_complete_table, encode_string_checked};
use silverbrook_types::KeyDigest;

/// The Latin letters with diacritics that European languages use are below this code point.
const LATIN_END: char = '\u{250}';
/// The punctuation that is no sign in any position.
const SEPARATORS: &str = "/\\_:;#'’\"";
static CODE_PAGES: [&Encoding; 7] =
    [WINDOWS_1252, WINDOWS_1250, WINDOWS_1251, WINDOWS_1253, WINDOWS_1254, WINDOWS_1257, MACINTOSH];

/// Equal for texts that differ in letter case, Unicode normalization, leading zeros or the kind of
/// punctuation. The ledger holds digests of this encoding.
#[derive(PartialEq, Eq, BorshSerialize)]
pub(crate) struct Spelling(Vec<Token>);

#[derive(PartialEq, Eq, BorshSerialize)]
enum Token {
    /// In lower case.
    Word(String),
    /// Without leading zeros.
    Number(String),
}

/// Which letters a text has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Charset {
    Ascii,
    Latin,
    Other,
    /// A wrong encoding may have replaced some.
    Damaged,
}

impl Spelling {
    pub fn new(text: &str) -> Self {
        Self::split_text(&fold_text(text), text)
    }

    /// That of `text` without its spaces and punctuation.
    pub fn from_joined_text(text: &str) -> Self {
        Self::split_text(&join_text(text), text)
    }

    /// Treats other letters than ASCII ones as punctuation, so no wrong encoding changes it. Format
    /// version 3 has no other spelling.
    pub fn from_ascii_characters(text: &str) -> Self {
        Self::split_text(&fold_ascii_text(text), text)
    }

    pub fn compute_digest(&self, scope: impl BorshSerialize) -> KeyDigest {
        KeyDigest::compute("row spelling", &(self, scope))
    }

    pub fn iterate_numbers(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|token| match token {
            Token::Number(digits) => Some(digits.as_str()),
            Token::Word(_) => None,
        })
    }

    pub fn iterate_words(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|token| match token {
            Token::Word(word) => Some(word.as_str()),
            Token::Number(_) => None,
        })
    }

    /// Puts `numbers` in place of the first ones.
    pub fn replace_numbers(&self, numbers: &[&str]) -> Self {
        let mut numbers = numbers.iter().copied();
        let convert_token = |token: &Token| match token {
            Token::Number(digits) => Token::Number(numbers.next().unwrap_or(digits).to_owned()),
            Token::Word(word) => Token::Word(word.clone()),
        };
        Self(self.0.iter().map(convert_token).collect())
    }

    /// If `folded` has only spaces, `original` is the one token.
    fn split_text(folded: &str, original: &str) -> Self {
        let is_same_class = |left: &u8, right: &u8| left.is_ascii_digit() == right.is_ascii_digit();
        let parts = folded.split(' ').flat_map(|word| word.as_bytes().chunk_by(is_same_class));
        let create_token = |part: &str| match part.as_bytes()[0].is_ascii_digit() {
            true => {
                let start = part.find(|digit| digit != '0').unwrap_or(part.len() - 1);
                Token::Number(part[start..].to_owned())
            }
            false => Token::Word(part.to_owned()),
        };
        let mut tokens = parts.flat_map(str::from_utf8).map(create_token).collect_vec();
        if tokens.is_empty() {
            tokens.push(Token::Word(original.to_lowercase()));
        }
        Self(tokens)
    }
}

impl Charset {
    pub fn classify_text(text: &str) -> Self {
        if text.contains(['?', char::REPLACEMENT_CHARACTER]) || is_misdecoded_utf8(text) {
            return Self::Damaged;
        }
        match fold_text(text).chars().max().unwrap_or_default() {
            letter if letter.is_ascii() => Self::Ascii,
            ..LATIN_END => Self::Latin,
            _ => Self::Other,
        }
    }

    /// Whether the text has other letters than ASCII ones, and none was replaced.
    pub fn has_intact_letters(self) -> bool {
        matches!(self, Self::Latin | Self::Other)
    }
}

/// The letters and digits of `text`, in NFKC and lower case.
pub(crate) fn join_text(text: &str) -> String {
    fold_text(text).replace(' ', "")
}

/// The characters that a [`Spelling`] omits although they may carry a meaning, as in `FCR+`, `-5`, `.5` and
/// `<5`. Each follows the count of the letters and nonzero digits before it.
pub(crate) fn list_signs(text: &str) -> Vec<(usize, char)> {
    let text = ComposingNormalizerBorrowed::new_nfkc().normalize(text);
    let is_in_token = |character: char| character.is_alphanumeric() || is_mark(character);
    let (mut signs, mut prefix) = (Vec::new(), String::new());
    for (left, character, right) in " ".chars().chain(text.chars()).chain([' ']).tuple_windows() {
        let is_separator = match character {
            '.' | ',' => is_in_token(left) || !right.is_numeric(),
            '-' | '\u{2010}'..='\u{2015}' => {
                (is_in_token(left) || left == '.') && is_in_token(right)
            }
            _ => character.is_whitespace() || SEPARATORS.contains(character),
        };
        if !(is_separator || is_in_token(character)) {
            signs.push((join_text(&prefix).chars().filter(|&it| it != '0').count(), character));
        }
        prefix.push(character);
    }
    signs
}

/// The composed and the decomposed form of `text`, if they differ from it.
pub(crate) fn list_other_forms(text: &str) -> Vec<String> {
    let forms = [
        ComposingNormalizerBorrowed::new_nfc().normalize(text),
        DecomposingNormalizerBorrowed::new_nfd().normalize(text),
    ];
    forms.into_iter().filter(|form| form != text).map(String::from).collect()
}

pub(crate) fn remove_accents(text: &str) -> String {
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(text);
    decomposed.replace(|character| ('\u{300}'..='\u{36f}').contains(&character), "")
}

/// Whether punctuation may stand for every letter outside ASCII that `text` had, as in `Z_hler 7`. A
/// common separator before a digit does not.
pub(crate) fn may_have_lost_letters(text: &str) -> bool {
    let is_substitute = |(character, next): (char, char)| {
        !(character.is_alphanumeric() || " -./".contains(character) && next.is_ascii_digit())
    };
    text.chars().chain([' ']).tuple_windows().any(is_substitute)
}

/// The other spellings of `text` if it is written in one encoding and read in another, as `Dvoøák` is of
/// `Dvořák`, before or after a change of case. Omits those that have only its ASCII characters left.
pub(crate) fn list_misreadings(text: &str) -> Vec<Spelling> {
    if text.is_ascii() {
        return Vec::new();
    }
    let text = &*ComposingNormalizerBorrowed::new_nfc().normalize(text);
    let variants = list_case_variants(text);
    let readings = variants.iter().flat_map(|it| list_readings(it)).map(|it| it.to_lowercase());
    let own = [Spelling::new(text), Spelling::from_ascii_characters(text)];
    readings
        .unique()
        .flat_map(|reading| {
            // A damaged id without ASCII characters is recorded by its whole text.
            let whole = (!has_ascii_characters(&reading))
                .then(|| Spelling::from_ascii_characters(&reading));
            whole.into_iter().chain([Spelling::new(&reading)])
        })
        .filter(|spelling| !own.contains(spelling))
        .collect()
}

pub(crate) fn is_mark(character: char) -> bool {
    GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(character))
}

pub(crate) fn has_ascii_characters(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_alphanumeric())
}

/// `text` as it is written in one encoding and read in another, for any two of WHATWG or DOS.
pub(crate) fn list_all_readings(text: &str) -> Vec<String> {
    use encoding_rs::*;
    let rare_pages = [
        BIG5,
        EUC_JP,
        EUC_KR,
        GBK,
        ISO_8859_2,
        ISO_8859_3,
        ISO_8859_4,
        ISO_8859_5,
        ISO_8859_6,
        ISO_8859_7,
        ISO_8859_8,
        ISO_8859_10,
        ISO_8859_13,
        ISO_8859_14,
        ISO_8859_15,
        ISO_8859_16,
        KOI8_R,
        KOI8_U,
        SHIFT_JIS,
        UTF_8,
        WINDOWS_1255,
        WINDOWS_1256,
        WINDOWS_1258,
        X_MAC_CYRILLIC,
    ];
    let pages = CODE_PAGES.into_iter().chain(rare_pages);
    let in_dos =
        ENCODING_TABLE_CP_MAP.values().filter_map(|table| encode_string_checked(text, table));
    let encoded =
        pages.clone().filter_map(|page| encode_text(page, text)).chain(in_dos.map(Cow::from));
    let mut readings = Vec::new();
    for bytes in encoded.unique() {
        readings.extend(pages.clone().map(|page| decode_bytes(page, &bytes)));
        readings.extend(DECODING_TABLE_CP_MAP.values().map(|it| it.decode_string_lossy(&bytes)));
    }
    readings
}

fn encode_text<'a>(page: &'static Encoding, text: &'a str) -> Option<Cow<'a, [u8]>> {
    Some(page.encode(text)).filter(|(.., has_errors)| !has_errors).map(|(bytes, ..)| bytes)
}

fn decode_bytes(page: &'static Encoding, bytes: &[u8]) -> String {
    page.decode_without_bom_handling(bytes).0.into_owned()
}

fn list_readings(text: &str) -> Vec<String> {
    let encode_text = |page| encode_text(page, text);
    // ASCII characters relate any other text to its misread UTF-8.
    let utf8 = (!has_ascii_characters(text)).then_some(text.as_bytes().into());
    let mut readings = Vec::new();
    for bytes in CODE_PAGES.into_iter().filter_map(encode_text).chain(utf8).unique() {
        readings.extend(CODE_PAGES.map(|page| decode_bytes(page, &bytes)));
        readings.extend(str::from_utf8(&bytes).map(String::from));
    }
    // Between the code page of DOS and that of Macintosh, `Ü` would become `ö`.
    let dos_bytes = encode_string_checked(text, &ENCODING_TABLE_CP850);
    readings.extend(dos_bytes.map(|bytes| decode_bytes(WINDOWS_1252, &bytes)));
    readings.extend(
        encode_text(WINDOWS_1252)
            .map(|bytes| decode_string_complete_table(&bytes, &DECODING_TABLE_CP850)),
    );
    readings
}

/// `text`, and `text` with either case for its first letter outside ASCII and for the further ones. A
/// misreading may turn the two cases of one letter into unrelated characters.
fn list_case_variants(text: &str) -> Vec<String> {
    let first = text.split_inclusive(|character: char| !character.is_ascii()).next();
    let parts: [_; 2] = text.split_at(first.map_or(0, str::len)).into();
    let [heads, tails] = parts.map(|part| [part.to_lowercase(), part.to_uppercase()]);
    let variants = heads.into_iter().cartesian_product(tails).map(|(head, tail)| head + &tail);
    variants.chain([text.to_owned()]).map(|variant| variant.to_ascii_lowercase()).unique().collect()
}

/// Like [`join_text`], with a space in place of each other character.
fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return fold_ascii_text(text);
    }
    let blank_punctuation = |character: char| {
        let is_kept = character.is_alphanumeric() || is_mark(character);
        // Unicode counts the ordinal indicators and the modifier apostrophes as letters.
        if is_kept && !matches!(character, 'º' | 'ª' | 'ʼ' | 'ʻ') { character } else { ' ' }
    };
    // NFKC would turn a symbol such as `№` into letters, and a change of case can decompose a letter.
    let normalizer = ComposingNormalizerBorrowed::new_nfkc();
    let normalized = normalizer.normalize_iter(text.chars().map(blank_punctuation));
    let lowercase = normalized.flat_map(char::to_uppercase).flat_map(char::to_lowercase);
    let folded: String =
        normalizer.normalize_iter(lowercase).map(blank_punctuation).map(fold_letter).collect();
    // The lower case of the Turkish `İ` has a combining dot.
    folded.replace("i\u{307}", "i")
}

/// Greek capitals omit the accent, Russian may omit the dots of `ё`, and Romanian has two forms of `ș` and `ț`.
fn fold_letter(letter: char) -> char {
    let mut pairs = "άέήίόύώΐΰёşţ".chars().zip("αεηιουωϊϋеșț".chars());
    pairs.find(|&(variant, _)| variant == letter).map_or(letter, |(_, folded)| folded)
}

fn fold_ascii_text(text: &str) -> String {
    text.to_ascii_lowercase().replace(|character: char| !character.is_ascii_alphanumeric(), " ")
}

/// Whether `text` is UTF-8 that was read in a code page, as `MÃ¤rz` is.
fn is_misdecoded_utf8(text: &str) -> bool {
    // In the code pages of DOS, the first byte of a UTF-8 letter is a box-drawing character.
    text.contains(|character| ('\u{2500}'..='\u{257f}').contains(&character))
        || !text.is_ascii()
            && CODE_PAGES.iter().any(|encoding| {
                let (bytes, _, has_errors) = encoding.encode(text);
                !has_errors && str::from_utf8(&bytes).is_ok()
            })
}
