//! The access tokens that a client's endpoints send.

use std::collections::HashMap;

use hyper::header::HeaderValue;
use parking_lot::Mutex;
use silverbrook_access::{AccessKey, AccessToken, Audience, KeyDirectory};
use silverbrook_types::{Ed25519PublicKey, EpochHistory};

const HOUR_MS: u64 = 3_600_000;
/// Long enough that a clock that is days wrong does not stop reads. Only the validator for which a
/// token is valid ever sees it.
const TOKEN_LIFETIME_MS: u64 = 7 * 24 * HOUR_MS;

pub(super) struct Credentials {
    pub directory: KeyDirectory,
    pub epochs: EpochHistory,
    signer: Mutex<Option<TokenSigner>>,
}

struct TokenSigner {
    key: AccessKey,
    /// The expiry of all tokens in `headers`.
    expiry_ms: u64,
    headers: HashMap<Ed25519PublicKey, HeaderValue>,
}

impl Credentials {
    pub fn new(epochs: &EpochHistory) -> Self {
        Self {
            directory: KeyDirectory::new(epochs),
            epochs: epochs.clone(),
            signer: Mutex::default(),
        }
    }

    pub fn set_key(&self, key: AccessKey) {
        *self.signer.lock() = Some(TokenSigner { key, expiry_ms: 0, headers: HashMap::new() });
    }

    pub fn get_public_key(&self) -> Option<Ed25519PublicKey> {
        self.signer.lock().as_ref().map(|signer| signer.key.get_public_key())
    }

    /// The `Authorization` header for `audience`. It changes once an hour, so that the validator
    /// rarely verifies a signature.
    pub fn get_header(&self, audience: Audience, now_ms: u64) -> Option<HeaderValue> {
        let mut signer = self.signer.lock();
        let TokenSigner { key, expiry_ms, headers } = signer.as_mut()?;
        let new_expiry_ms = now_ms.next_multiple_of(HOUR_MS) + TOKEN_LIFETIME_MS;
        if std::mem::replace(expiry_ms, new_expiry_ms) != new_expiry_ms {
            headers.clear();
        }
        let header = headers.entry(audience.identity_key).or_insert_with(|| {
            let token = AccessToken::sign(key, audience, *expiry_ms);
            let mut header =
                HeaderValue::try_from(format!("Bearer {token}")).expect("a token is hexadecimal");
            header.set_sensitive(true);
            header
        });
        Some(header.clone())
    }
}
