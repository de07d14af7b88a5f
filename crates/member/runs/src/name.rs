//! The name of a run, and the digest under which the ledger records it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_submitter::{IdempotencyKey, KeyError};
use silverbrook_types::KeyDigest;

use crate::fingerprint::get_prefix;

/// With 16 hexadecimal digits, this spells the id of a run that the user did not name.
const GENERATED_PREFIX: &str = "run-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunId(pub [u8; 8]);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunName {
    pub(crate) id: RunId,
    /// `None` for a generated name.
    pub(crate) text: Option<String>,
}

impl RunId {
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
    /// The id of this run if a run with another name has its first one. The first id of a UUIDv7 has
    /// only 16 bits besides its time. `None` for a generated name.
    pub(crate) fn compute_second_id(&self) -> Option<RunId> {
        let key: IdempotencyKey = self.text.as_ref()?.parse().ok()?;
        Some(RunId::compute("second run id", &key.compute_digest()))
    }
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
