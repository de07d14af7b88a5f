//! A signed statement that its bearer may call one validator in the name of a key.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    Digest, Ed25519PublicKey, Ed25519Signature, GenesisRoot, TransferKey, encode,
};

/// It names its own version, so that a token outlasts a change of the ledger's formats.
const SIGNING_DOMAIN: &str = "silverbrook access token 1";

/// An operator cannot revoke a member's token, so only its expiry ends a former employee's access.
pub const MAX_MEMBER_TOKEN_DAYS: u16 = 31;
const DAY_MS: u64 = 86_400_000;
/// How far the clock of a token's signer may be ahead of the validator's.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;

/// A member's transfer key, or a reader's key, which has the same form and owns no account.
pub type AccessKey = TransferKey;

/// The validator for which a token is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Audience {
    pub genesis_root: GenesisRoot,
    pub identity_key: Ed25519PublicKey,
}

/// Its text form is its Borsh encoding in hexadecimal. It cannot sign a request.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AccessToken {
    pub key: Ed25519PublicKey,
    pub expiry_ms: u64,
    signature: Ed25519Signature,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the token is not 208 hexadecimal digits; `silverbrook access token` prints one")]
    Malformed,
    #[error("the token is for another validator or ledger, or its signature is invalid")]
    Signature,
    #[error(
        "the token expired {age_seconds} s ago by the validator's clock; create a new one, or \
         correct the wrong clock"
    )]
    Expired { age_seconds: u64 },
    #[error(
        "a member's token may last at most {MAX_MEMBER_TOKEN_DAYS} days, and this one lasts \
         {day_count}; give a long-running program a reader key, or correct the wrong clock"
    )]
    Lifetime { day_count: u64 },
}

impl AccessToken {
    pub fn sign(key: &AccessKey, audience: Audience, expiry_ms: u64) -> Self {
        let signature = key.sign_digest(compute_signing_digest(audience, expiry_ms));
        Self { key: key.get_public_key(), expiry_ms, signature }
    }

    pub fn verify_signature(&self, audience: Audience) -> Result<(), TokenError> {
        let digest = compute_signing_digest(audience, self.expiry_ms);
        self.key
            .verify_signature(digest, &self.signature)
            .then_some(())
            .ok_or(TokenError::Signature)
    }

    pub fn check_expiry(&self, now_ms: u64) -> Result<(), TokenError> {
        match now_ms.checked_sub(self.expiry_ms) {
            Some(age_ms) => Err(TokenError::Expired { age_seconds: age_ms / 1000 }),
            None => Ok(()),
        }
    }

    /// For a token that a member's key signed.
    pub fn check_member_lifetime(&self, now_ms: u64) -> Result<(), TokenError> {
        let day_count = self.expiry_ms.saturating_sub(now_ms + MAX_CLOCK_ERROR_MS).div_ceil(DAY_MS);
        (day_count <= MAX_MEMBER_TOKEN_DAYS.into())
            .then_some(())
            .ok_or(TokenError::Lifetime { day_count })
    }
}

fn compute_signing_digest(audience: Audience, expiry_ms: u64) -> Digest {
    Digest::compute(SIGNING_DOMAIN, &(audience, expiry_ms))
}

impl fmt::Display for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for AccessToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        let bytes = hex::decode(text).map_err(|_| TokenError::Malformed)?;
        borsh::from_slice(&bytes).map_err(|_| TokenError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUDIENCE: Audience =
        Audience { genesis_root: GenesisRoot([1; 32]), identity_key: Ed25519PublicKey([2; 32]) };

    fn create_token() -> AccessToken {
        AccessToken::sign(&AccessKey::from_seed(&[3; 32]), AUDIENCE, 5_000)
    }

    #[test]
    fn token_is_valid_only_for_its_audience_and_until_its_expiry() {
        let token: AccessToken = create_token().to_string().parse().unwrap();
        assert_eq!((token.verify_signature(AUDIENCE), token.check_expiry(4_999)), (Ok(()), Ok(())));
        assert_eq!(token.check_expiry(7_000), Err(TokenError::Expired { age_seconds: 2 }));
        let lasting = AccessToken { expiry_ms: 31 * DAY_MS + 60_001, ..token };
        assert_eq!(lasting.check_member_lifetime(0), Err(TokenError::Lifetime { day_count: 32 }));
        assert_eq!(lasting.check_member_lifetime(1), Ok(()));
        for audience in [
            Audience { genesis_root: GenesisRoot([9; 32]), ..AUDIENCE },
            Audience { identity_key: Ed25519PublicKey([9; 32]), ..AUDIENCE },
        ] {
            assert_eq!(token.verify_signature(audience), Err(TokenError::Signature));
        }
    }

    #[test]
    fn changed_or_truncated_token_is_refused() {
        let text = create_token().to_string();
        assert_eq!(text.len(), 208);
        for index in 0..text.len() {
            let digit = if &text[index..=index] == "0" { "1" } else { "0" };
            let changed: AccessToken =
                [&text[..index], digit, &text[index + 1..]].concat().parse().unwrap();
            assert_eq!(changed.verify_signature(AUDIENCE), Err(TokenError::Signature));
            assert_eq!(text[..index].parse::<AccessToken>().err(), Some(TokenError::Malformed));
        }
    }
}
