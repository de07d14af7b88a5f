//! Idempotency keys.
//!
//! Deleting a key would let a late retry pay twice, unless the gateway can tell from the key alone
//! that it is old. A UUIDv7 starts with its creation time, so only those are ever deleted.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use silverbrook_api::{ErrorCode, Problem};
use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

const MAX_KEY_LENGTH: usize = 255;
/// 2024-01-01, before UUIDv7 was standardized. An earlier time is a hash in the layout of a UUID.
const MIN_KEY_TIME_MS: u64 = 1_704_067_200_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum IdempotencyKey {
    /// A hyphenated UUIDv7. Its bytes sort by time.
    Timestamped(Uuid),
    Opaque(String),
}

impl IdempotencyKey {
    pub fn parse(text: &str) -> Result<Self, Problem> {
        if !(1..=MAX_KEY_LENGTH).contains(&text.len())
            || !text.bytes().all(|byte| byte.is_ascii_graphic())
        {
            let detail = format!(
                "expected an Idempotency-Key of 1 to {MAX_KEY_LENGTH} visible ASCII characters"
            );
            return Err(Problem::new(ErrorCode::Malformed, detail));
        }
        let uuid = text.parse().ok().map(Hyphenated::into_uuid).filter(|uuid| {
            (uuid.get_version(), uuid.get_variant()) == (Some(Version::SortRand), Variant::RFC4122)
                && get_uuid_time_ms(uuid.as_bytes()) >= MIN_KEY_TIME_MS
        });
        Ok(uuid.map_or_else(|| Self::Opaque(text.to_owned()), Self::Timestamped))
    }

    pub fn get_time_ms(&self) -> Option<u64> {
        match self {
            Self::Timestamped(uuid) => Some(get_uuid_time_ms(uuid.as_bytes())),
            Self::Opaque(_) => None,
        }
    }
}

/// The Unix time in the first 48 bits of `bytes`.
pub fn get_uuid_time_ms(bytes: &[u8]) -> u64 {
    bytes.iter().take(6).fold(0, |time_ms, &byte| time_ms << 8 | u64::from(byte))
}

/// The inverse of [`get_uuid_time_ms`].
pub fn encode_time_prefix(time_ms: u64) -> Vec<u8> {
    time_ms.to_be_bytes()[2..].to_vec()
}

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let header = parts.headers.get("idempotency-key").and_then(|value| value.to_str().ok());
        Self::parse(header.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_hyphenated_uuid_of_version_7_has_a_time() {
        let get_time_ms = |text| IdempotencyKey::parse(text).unwrap().get_time_ms();
        assert_eq!(get_time_ms("01A2F3B4-C5D6-7000-8000-000000000000"), Some(0x01a2_f3b4_c5d6));
        for text in [
            "01a2f3b4c5d670008000000000000000",
            "01a2f3b4-c5d6-4000-8000-000000000000",
            "01a2f3b4-c5d6-7000-0000-000000000000",
            "00a2f3b4-c5d6-7000-8000-000000000000",
            "trade-7001",
        ] {
            assert_eq!(get_time_ms(text), None, "{text}");
        }
    }
}
