//! Idempotency keys, and the digests under which the ledger records them.
//!
//! A UUIDv7 starts with its creation time, and its digest keeps that prefix, so a cache finds its old
//! keys by range.
//!
//! A spelling keeps the digest that earlier releases gave it. If that is not the digest of its
//! canonical form, its request carries that one too, as an alias, and so conflicts with both.
//!
//! No new key may have a backslash, but the digests that earlier releases gave one are still looked up.
//! `"a\\b"` is `a\b` by RFC 8941, and `a\\b` from a library that does not escape. It shares its digest
//! with the first and an alias with the second. That alias is no key's own digest, so it does not
//! conflict with `"a\\\\b"`, which RFC 8941 defines as another key.

use std::borrow::Cow;
use std::ops::Range;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::KeyDigest;
use uuid::{Uuid, Variant, Version};

use crate::Owner;

const MAX_KEY_LENGTH: usize = 255;
const KEY_DOMAIN: &str = "idempotency key";
const ESCAPED_KEY_DOMAIN: &str = "escaped idempotency key";
const BRACKETS: [char; 8] = ['(', ')', '{', '}', '[', ']', '<', '>'];
const TIME_BYTES: usize = 6;
/// Set in the first byte of a digest that does not start with a time.
const OPAQUE_BIT: u8 = 0x80;
/// From 2024-01-01, before UUIDv7 was standardized. Any other time is a hash in a UUID's layout.
const KEY_TIMES_MS: Range<u64> = 1_704_067_200_000..1 << 47;

/// A caller's name for one payment. Spellings that HTTP libraries treat as one are one payment:
/// with or without surrounding double quotes, and a UUID in either case and any standard format.
#[derive(Clone, Debug)]
pub struct IdempotencyKey {
    text: String,
    alias: Option<Alias>,
    namespace: Option<Owner>,
}

#[derive(Clone, Debug)]
enum Alias {
    /// The canonical form, which differs from the key's text.
    Canonical(String),
    /// The spelling without any quotes, if it has escape sequences and all of them are valid.
    Escaped(String),
}

/// A digest under which another spelling of a key may be recorded, but that its request cannot carry.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RelatedDigest {
    pub digest: KeyDigest,
    /// A call that has this alias too is another key.
    pub excluded_alias: Option<KeyDigest>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "expected an idempotency key of 1 to {MAX_KEY_LENGTH} visible ASCII characters, or a quoted string, which may hold spaces, with nothing after it"
)]
pub struct KeyError;

impl FromStr for IdempotencyKey {
    type Err = KeyError;

    fn from_str(spelling: &str) -> Result<Self, KeyError> {
        let text = match parse_quoted_string(spelling) {
            Some((value, "")) => value,
            None if !spelling.contains(' ') => spelling.to_owned(),
            // A parameter or a further list item may differ between the retries of one payment.
            _ => return Err(KeyError),
        };
        let is_valid = (1..=MAX_KEY_LENGTH).contains(&text.len())
            && text.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        if !is_valid {
            return Err(KeyError);
        }
        let canonical = canonicalize_spelling(spelling);
        let alias = if is_escaped_spelling(spelling, &canonical) {
            Some(Alias::Escaped(canonical.into_owned()))
        } else {
            (canonical != text).then(|| Alias::Canonical(canonical.into_owned()))
        };
        Ok(Self { text, alias, namespace: None })
    }
}

impl IdempotencyKey {
    /// Without surrounding quotes.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The text that all spellings of the key share, apart from the case and format of a UUID.
    pub fn get_canonical_text(&self) -> &str {
        match &self.alias {
            Some(Alias::Canonical(text) | Alias::Escaped(text)) => text,
            None => &self.text,
        }
    }

    /// Two callers never choose the same UUID by chance.
    pub fn is_uuid(&self) -> bool {
        Uuid::try_parse(self.get_canonical_text()).is_ok()
    }

    /// Some libraries escape a backslash in quotes and others do not, so such a key has two readings.
    pub(crate) fn has_backslash(&self) -> bool {
        self.text.contains('\\') || self.get_canonical_text().contains('\\')
    }

    /// The key under which `owner` pays if another owner has used this one first.
    #[must_use]
    pub fn with_namespace(&self, owner: Owner) -> Self {
        Self { namespace: Some(owner), ..self.clone() }
    }

    pub fn compute_digest(&self) -> KeyDigest {
        self.compute_text_digest(KEY_DOMAIN, &self.text)
    }

    pub(crate) fn compute_alias_digest(&self) -> Option<KeyDigest> {
        self.alias.as_ref().map(|alias| match alias {
            Alias::Canonical(text) => self.compute_text_digest(KEY_DOMAIN, text),
            Alias::Escaped(text) => self.compute_text_digest(ESCAPED_KEY_DOMAIN, text),
        })
    }

    /// The digest of the canonical form outside any namespace. `None` for a key that is in none.
    pub(crate) fn compute_plain_digest(&self) -> Option<KeyDigest> {
        let plain = self.namespace.map(|_| Self { namespace: None, ..self.clone() })?;
        Some(plain.compute_alias_digest().unwrap_or_else(|| plain.compute_digest()))
    }

    pub(crate) fn compute_related_digest(&self) -> Option<RelatedDigest> {
        let compute_escaped = |text: &str| self.compute_text_digest(ESCAPED_KEY_DOMAIN, text);
        match self.alias.as_ref()? {
            // Earlier builds, and a repeated header, record the bare key without the escaped alias.
            Alias::Escaped(text) => (*text != self.text).then(|| RelatedDigest {
                digest: self.compute_text_digest(KEY_DOMAIN, text),
                excluded_alias: Some(compute_escaped(
                    &text.replace('\\', r"\\").replace('"', "\\\""),
                )),
            }),
            Alias::Canonical(text) => is_escaped_spelling(text, text)
                .then(|| RelatedDigest { digest: compute_escaped(text), excluded_alias: None }),
        }
    }

    fn compute_text_digest(&self, domain: &str, text: &str) -> KeyDigest {
        let uuid = Uuid::try_parse(text).ok();
        let KeyDigest(mut bytes) = match uuid {
            Some(uuid) => KeyDigest::compute("idempotency uuid", uuid.as_bytes()),
            None => KeyDigest::compute(domain, &text),
        };
        match uuid.filter(is_timestamped) {
            Some(uuid) => bytes[..TIME_BYTES].copy_from_slice(&uuid.as_bytes()[..TIME_BYTES]),
            None => bytes[0] |= OPAQUE_BIT,
        }
        self.namespace.map_or(KeyDigest(bytes), |owner| derive_owned_key(KeyDigest(bytes), owner))
    }

    /// The time in a UUIDv7 of any format. It is also the prefix of its canonical digest.
    pub fn get_time_ms(&self) -> Option<u64> {
        let uuid = Uuid::try_parse(self.get_canonical_text()).ok().filter(is_timestamped)?;
        Some(decode_time_prefix(uuid.as_bytes()))
    }
}

/// The digest of `key` in the namespace of `owner`.
pub(crate) fn derive_owned_key(key: KeyDigest, owner: Owner) -> KeyDigest {
    derive_key("owned idempotency key", owner, key)
}

/// It keeps the prefix of `key`, which may be a time.
pub(crate) fn derive_key(domain: &str, context: impl BorshSerialize, key: KeyDigest) -> KeyDigest {
    let KeyDigest(mut bytes) = KeyDigest::compute(domain, &(context, key));
    bytes[..TIME_BYTES].copy_from_slice(&key.0[..TIME_BYTES]);
    KeyDigest(bytes)
}

/// The Unix time in the first 48 bits of `bytes`.
pub(crate) fn decode_time_prefix(bytes: &[u8]) -> u64 {
    bytes.iter().take(TIME_BYTES).fold(0, |time_ms, &byte| time_ms << 8 | u64::from(byte))
}

/// The inverse of [`decode_time_prefix`].
pub(crate) fn encode_time_prefix(time_ms: u64) -> Vec<u8> {
    time_ms.to_be_bytes()[size_of::<u64>() - TIME_BYTES..].to_vec()
}

fn is_timestamped(uuid: &Uuid) -> bool {
    (uuid.get_version(), uuid.get_variant()) == (Some(Version::SortRand), Variant::RFC4122)
        && KEY_TIMES_MS.contains(&decode_time_prefix(uuid.as_bytes()))
}

/// Removes what a library or proxy may add to a key: repetitions of the header that are joined by
/// commas, quotes without escaping, and a format of a UUID that [`Uuid::try_parse`] does not read.
fn canonicalize_spelling(spelling: &str) -> Cow<'_, str> {
    let item = remove_repetitions(spelling);
    let unquoted = item.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    let text = unquoted.map_or(item, remove_repetitions);
    parse_uncommon_uuid(text).map_or(text.into(), |uuid| uuid.to_string().into())
}

/// Whether `spelling` is `canonical`, with or without quotes, and quotes change the value of that text.
fn is_escaped_spelling(spelling: &str, canonical: &str) -> bool {
    if !canonical.contains('\\') {
        return false;
    }
    let quoted = format!("\"{canonical}\"");
    [canonical, &quoted].contains(&spelling)
        && matches!(parse_quoted_string(&quoted), Some((_, "")))
}

fn remove_repetitions(text: &str) -> &str {
    // `text` repeats its start if it equals itself shifted by that start and a comma.
    let is_repeated = |&length: &usize| {
        (text.len() + 1).is_multiple_of(length + 1) && text.starts_with(&text[length + 1..])
    };
    let mut lengths = text.match_indices(',').map(|(index, _)| index).filter(|&index| index > 0);
    lengths.find(is_repeated).map_or(text, |length| &text[..length])
}

/// Reads a UUID in any brackets, after `urn:uuid:` or `uuid:`, or in .NET's format `X`.
fn parse_uncommon_uuid(text: &str) -> Option<Uuid> {
    if text.len() <= uuid::fmt::Simple::LENGTH || Uuid::try_parse(text).is_ok() {
        return None;
    }
    let text = text.to_ascii_lowercase();
    let digits = match text.starts_with("{0x") {
        true => &text.replace("0x", "").replace(['{', '}', ','], ""),
        false => text.trim_matches(BRACKETS),
    };
    let unprefixed = ["urn:uuid:", "uuid:"].iter().find_map(|prefix| digits.strip_prefix(prefix));
    Uuid::try_parse(unprefixed.unwrap_or(digits).trim_matches(BRACKETS)).ok()
}

/// Parses an RFC 8941 string, the form of the header in the IETF's Idempotency-Key draft.
/// Also returns the text after it.
fn parse_quoted_string(text: &str) -> Option<(String, &str)> {
    let (mut characters, mut value) = (text.strip_prefix('"')?.chars(), String::new());
    loop {
        value.push(match characters.next()? {
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            '"' => return Some((value, characters.as_str())),
            character => character,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_key(text: &str) -> IdempotencyKey {
        text.parse().unwrap()
    }

    #[test]
    fn only_a_recent_uuid_of_version_7_has_a_time_in_every_format() {
        let uuid = "01A2F3B4-C5D6-7000-8000-000000000000";
        for text in
            [uuid, &uuid.replace('-', ""), &format!("{{{uuid}}}"), &format!("urn:uuid:{uuid}")]
        {
            let key = parse_key(text).with_namespace(Owner::from_name("desk"));
            assert_eq!(key.get_time_ms(), Some(0x01a2_f3b4_c5d6), "{text}");
            assert_eq!(decode_time_prefix(&key.compute_digest().0), 0x01a2_f3b4_c5d6);
        }
        for text in [
            "01a2f3b4-c5d6-4000-8000-000000000000",
            "01a2f3b4-c5d6-7000-0000-000000000000",
            "00a2f3b4-c5d6-7000-8000-000000000000",
            "trade-7001",
        ] {
            assert_eq!(parse_key(text).get_time_ms(), None, "{text}");
        }
    }

    #[test]
    fn only_an_uncommon_spelling_has_the_digest_of_its_canonical_form_as_an_alias() {
        let uuid = "8e03978e-40d5-43e8-bc93-6894a57f9324";
        for (spelling, canonical) in [
            (r#""CORP\desk-1""#, r"CORP\desk-1"),
            (r#""\\files\orders\""#, r"\\files\orders\"),
            ("k2,k2", "k2"),
            ("a,b,a,b,a,b", "a,b"),
            (&format!("({uuid})"), uuid),
            (&format!("{uuid},{uuid}"), uuid),
            (&format!("urn:uuid:{uuid}").replace('-', ""), uuid),
            (&format!("{{{}}}", uuid.replace('-', "")), uuid),
            (&format!("uuid:{uuid}").to_uppercase(), uuid),
            ("{0x8e03978e,0x40d5,0x43e8,{0xbc,0x93,0x68,0x94,0xa5,0x7f,0x93,0x24}}", uuid),
        ] {
            let (key, expected) = (parse_key(spelling), parse_key(canonical).compute_digest());
            assert_eq!(key.compute_alias_digest(), Some(expected), "{spelling}");
            assert_ne!(key.compute_digest(), expected, "{spelling}");
        }
        let related = parse_key(r#""a\\b""#).compute_related_digest().unwrap();
        assert_eq!(related.digest, parse_key(r"a\\b").compute_digest());
        for text in [uuid, &format!("\"{{{uuid}}}\""), "\"k\"", "k,k2", "12,1", "a,b,a", ",", "(k)"]
        {
            assert_eq!(parse_key(text).compute_alias_digest(), None, "{text}");
        }
    }

    #[test]
    fn quoted_keys_that_differ_by_a_doubled_backslash_are_distinct() {
        let list_digests = |text| {
            let key = parse_key(text);
            Vec::from_iter(key.compute_alias_digest().into_iter().chain([key.compute_digest()]))
        };
        for (left, right, is_one_key) in [
            (r#""a\\b""#, r#""a\\\\b""#, false),
            (r"a\b", r"a\\b", false),
            (r"a\\b", r"a\\\\b", false),
            (r#""a\\b""#, r"a\b", true),
            (r#""a\\b""#, r"a\\b", true),
            (r#""a\\b""#, r#""a\b""#, true),
            (r#""a\\\\b""#, r"a\\b", true),
            (r#""a\"b""#, r#"a\"b"#, true),
            (r"a\\b,a\\b", r"a\\b", true),
        ] {
            let is_shared = list_digests(left).iter().any(|key| list_digests(right).contains(key));
            assert_eq!(is_shared, is_one_key, "{left} and {right}");
        }
    }

    #[test]
    fn spellings_of_one_key_have_one_digest() {
        let uuid = "8e03978e-40d5-43e8-bc93-6894a57f9324";
        for (left, right, is_equal) in [
            (uuid, &*uuid.to_uppercase(), true),
            (uuid, &format!("\"{uuid}\""), true),
            (uuid, &format!("{{{uuid}}}"), true),
            (uuid, &format!("urn:uuid:{uuid}"), true),
            (uuid, &uuid.replace('-', ""), true),
            ("trade-1", r#""trade-1""#, true),
            (r"a\b", r#""a\\b""#, true),
            ("trade-a", "trade-A", false),
            ("trade-1", r#""trade-1"#, false),
        ] {
            let [left_digest, right_digest] =
                [left, right].map(|text| parse_key(text).compute_digest());
            assert_eq!(left_digest == right_digest, is_equal, "{left} and {right}");
        }
        assert_eq!(parse_key(r#""order 17""#).as_str(), "order 17");
        for text in [r#""""#, r#""k1";try=2"#, r#""a","b""#, "a, b"] {
            assert!(text.parse::<IdempotencyKey>().is_err(), "{text}");
        }
    }
}
