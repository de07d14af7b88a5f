//! Idempotency keys, and the digests under which the ledger records them.
//!
//! Forgetting a key would let a late retry pay twice, unless the key itself shows that it is old. A
//! UUIDv7 starts with its creation time, and its digest keeps that prefix, so a cache can delete
//! such keys by range and refuse them from then on.

use std::ops::Range;
use std::str::FromStr;

use silverbrook_types::KeyDigest;
use uuid::{Uuid, Variant, Version};

use crate::Owner;

const MAX_KEY_LENGTH: usize = 255;
const TIME_BYTES: usize = 6;
/// Set in the first byte of a digest that does not start with a time.
const OPAQUE_BIT: u8 = 0x80;
/// From 2024-01-01, before UUIDv7 was standardized. Any other time is a hash in a UUID's layout.
const KEY_TIMES_MS: Range<u64> = 1_704_067_200_000..1 << 47;

/// A caller's name for one payment. Spellings that HTTP libraries treat as one have one digest:
/// with or without surrounding double quotes, and a UUID in either case and any standard format.
#[derive(Clone, Debug)]
pub struct IdempotencyKey {
    text: String,
    namespace: Option<Owner>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "expected an idempotency key of 1 to {MAX_KEY_LENGTH} visible ASCII characters, or a quoted string, which may hold spaces, with nothing after it"
)]
pub struct KeyError;

impl FromStr for IdempotencyKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let text = match parse_quoted_string(text) {
            Some((value, "")) => value,
            None if !text.contains(' ') => text.to_owned(),
            // A parameter or a further list item may differ between the retries of one payment.
            _ => return Err(KeyError),
        };
        let is_valid = (1..=MAX_KEY_LENGTH).contains(&text.len())
            && text.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        is_valid.then_some(Self { text, namespace: None }).ok_or(KeyError)
    }
}

impl IdempotencyKey {
    /// Without surrounding quotes.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Two callers never choose the same UUID by chance.
    pub fn is_uuid(&self) -> bool {
        Uuid::try_parse(&self.text).is_ok()
    }

    /// The key under which `owner` pays if another owner has used this one first.
    #[must_use]
    pub fn with_namespace(&self, owner: Owner) -> Self {
        Self { text: self.text.clone(), namespace: Some(owner) }
    }

    pub fn compute_digest(&self) -> KeyDigest {
        let uuid = Uuid::try_parse(&self.text).ok();
        let KeyDigest(mut bytes) = match uuid {
            Some(uuid) => KeyDigest::compute("idempotency uuid", uuid.as_bytes()),
            None => KeyDigest::compute("idempotency key", &self.text),
        };
        match uuid.filter(is_timestamped) {
            Some(uuid) => bytes[..TIME_BYTES].copy_from_slice(&uuid.as_bytes()[..TIME_BYTES]),
            None => bytes[0] |= OPAQUE_BIT,
        }
        self.namespace.map_or(KeyDigest(bytes), |owner| derive_owned_key(KeyDigest(bytes), owner))
    }

    /// The time in a UUIDv7 of any format. It is also the prefix of the digest.
    pub fn get_time_ms(&self) -> Option<u64> {
        let uuid = Uuid::try_parse(&self.text).ok().filter(is_timestamped)?;
        Some(decode_time_prefix(uuid.as_bytes()))
    }
}

/// The digest of `key` in the namespace of `owner`. It keeps the prefix, which may be a time.
pub(crate) fn derive_owned_key(key: KeyDigest, owner: Owner) -> KeyDigest {
    let KeyDigest(mut bytes) = KeyDigest::compute("owned idempotency key", &(owner, key));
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
