//! The name of a run, and the digest under which the ledger records it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_submitter::{IdempotencyKey, KeyError};
use silverbrook_types::{KeyDigest, RequestId};

use crate::fingerprint::get_prefix;

/// With 16 hexadecimal digits, this spells the id of a run that the user did not name.
const GENERATED_PREFIX: &str = "run-";
/// The last bytes of a generated id are a checksum of the others.
const ID_CHECKSUM_START: usize = 6;
/// Set in the first byte of a key's digest unless that starts with a time.
const OPAQUE_KEY_BIT: u8 = 0x80;
/// A key has the same first bytes in every namespace.
const NAMESPACE_PREFIX_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunId(pub [u8; 8]);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    pub(crate) id: RunId,
    /// `None` for a generated name.
    pub(crate) text: Option<String>,
}

impl RunId {
    /// Of the run whose journal of release 1 starts with the request `first_id`.
    pub fn from_release_1_request(first_id: RequestId) -> Self {
        Self::compute("version 1 run", &first_id)
    }

    /// Ends with a checksum, which tells it from the id of a run of release 1.
    pub fn generate(mut nonce: [u8; 8]) -> Self {
        let checksum = Self::compute("generated run id", &&nonce[..ID_CHECKSUM_START]);
        nonce[ID_CHECKSUM_START..].copy_from_slice(&checksum.0[ID_CHECKSUM_START..]);
        Self(nonce)
    }

    /// False for an id that a release before 0.6.0 has generated.
    pub fn is_generated(self) -> bool {
        Self::generate(self.0) == self
    }

    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(get_prefix(KeyDigest::compute(domain, value)))
    }
}

impl PartialEq for RunName {
    fn eq(&self, other: &Self) -> bool {
        match (self.compute_second_id(), other.compute_second_id()) {
            (Some(id), Some(other_id)) => id == other_id,
            _ => self.id == other.id,
        }
    }
}

impl RunName {
    /// The name as the `--key` of another command.
    pub(crate) fn to_key(&self) -> Option<IdempotencyKey> {
        self.to_string().parse().ok()
    }

    /// The id of this run if a run with another name has its first one. The first id of a UUIDv7 has
    /// only 16 bits besides its time. `None` for a generated name.
    pub(crate) fn compute_second_id(&self) -> Option<RunId> {
        let key: IdempotencyKey = self.text.as_ref()?.parse().ok()?;
        Some(RunId::compute("second run id", &key.compute_digest()))
    }
}

/// The digest under which the index finds a call by its key. It omits the bytes that a token's namespace
/// changes. Those of a UUIDv7 stay, since the others are only its time, and no namespace has one.
pub(crate) fn compute_name_key(key: KeyDigest) -> KeyDigest {
    let is_timestamped = key.0[0] < OPAQUE_KEY_BIT;
    let length = if is_timestamped { key.0.len() } else { NAMESPACE_PREFIX_BYTES };
    KeyDigest::compute("call name", &&key.0[..length])
}

/// `key` as it is spelled, and in its canonical form if that differs.
pub(crate) fn list_spellings(key: &IdempotencyKey) -> Vec<IdempotencyKey> {
    let canonical = Some(key.get_canonical_text()).filter(|text| *text != key.as_str());
    [key.clone()]
        .into_iter()
        .chain(canonical.and_then(|text| quote_key(text).parse().ok()))
        .collect()
}

/// The runs that `key` names if it is given to `submit`.
pub(crate) fn list_run_names(key: &IdempotencyKey) -> Vec<RunName> {
    // In quotes, a generated name is a chosen one.
    let list_texts = |key: IdempotencyKey| [quote_key(key.as_str()), format!("{:?}", key.as_str())];
    list_spellings(key).into_iter().flat_map(list_texts).filter_map(|it| it.parse().ok()).collect()
}

/// Only a quoted key may hold a space.
fn quote_key(text: &str) -> String {
    if text.contains(' ') { format!("{text:?}") } else { text.to_owned() }
}

impl From<RunId> for RunName {
    fn from(id: RunId) -> Self {
        Self { id, text: None }
    }
}

impl FromStr for RunName {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let digits = text.strip_prefix(GENERATED_PREFIX).filter(|digits| digits.len() == 16);
        if let Some(number) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
            return Ok(RunId(number.to_be_bytes()).into());
        }
        let key: IdempotencyKey = text.parse()?;
        Ok(Self { id: RunId(get_prefix(key.compute_digest())), text: Some(text.to_owned()) })
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.text {
            Some(text) => formatter.write_str(text),
            None => write!(formatter, "{GENERATED_PREFIX}{:016x}", u64::from_be_bytes(self.id.0)),
        }
    }
}
