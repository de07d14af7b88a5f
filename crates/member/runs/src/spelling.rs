//! The digest of an id's words and numbers. It starts the key of every row with an id, and formats 3 and 4
//! recorded ids by it. Frozen: see `golden.rs`.

use borsh::BorshSerialize;
use silverbrook_types::KeyDigest;

#[derive(BorshSerialize)]
enum Token<'a> {
    Word(&'a str),
    /// Without leading zeros.
    Number(&'a str),
}

/// Of the ASCII letters and digits of `text`.
pub(crate) fn compute_ascii_spelling(text: &str) -> KeyDigest {
    let folded = text.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), " ");
    compute_spelling(&folded, text)
}

/// Of all letters and digits of `text`. Equals that of format 4 if `text` is in NFKC and has no combining marks.
pub(crate) fn compute_unicode_spelling(text: &str) -> KeyDigest {
    let fold_letter = |letter: char| {
        let mut pairs = "άέήίόύώΐΰёşţºªʼʻ".chars().zip("αεηιουωϊϋеșț    ".chars());
        let folded = pairs.find(|pair| pair.0 == letter).map_or(letter, |pair| pair.1);
        if folded.is_alphanumeric() { folded } else { ' ' }
    };
    let lowercase = text.chars().flat_map(char::to_uppercase).flat_map(char::to_lowercase);
    let folded = lowercase.collect::<String>().replace("i\u{307}", "i");
    compute_spelling(&folded.chars().map(fold_letter).collect::<String>(), text)
}

/// If `folded` has only spaces, `original` is the one token.
fn compute_spelling(folded: &str, original: &str) -> KeyDigest {
    let is_same_class = |left: &u8, right: &u8| left.is_ascii_digit() == right.is_ascii_digit();
    let parts = folded.split(' ').flat_map(|word| word.as_bytes().chunk_by(is_same_class));
    let tokens = parts.flat_map(str::from_utf8).map(|part| match part.as_bytes()[0] {
        b'0'..=b'9' => Token::Number(&part[part.find(|it| it != '0').unwrap_or(part.len() - 1)..]),
        _ => Token::Word(part),
    });
    let (mut tokens, lowercase): (Vec<_>, _) = (tokens.collect(), original.to_lowercase());
    if tokens.is_empty() {
        tokens.push(Token::Word(&lowercase));
    }
    KeyDigest::compute("row spelling", &tokens)
}
