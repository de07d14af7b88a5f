//! The caller's identifier of a transfer: a number, or a short text.

use std::io;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_REFERENCE_BYTES, RULES_1_REFERENCE_CHARACTERS};

/// 1 to 140 bytes, without a control character. The ledger keeps it exactly.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, derive_more::Display)]
pub struct TextReference(Arc<str>);

/// Parsing yields `Number` only if it prints as the same text, so `0004711` is `Text`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Display)]
#[serde(into = "String", try_from = "String")]
pub enum Reference {
    Number(u64),
    Text(TextReference),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceError {
    #[error("the reference has {0} bytes in UTF-8, expected 1 to {MAX_REFERENCE_BYTES}")]
    Length(usize),
    #[error("the reference contains the control character {0:?}")]
    ControlCharacter(char),
    #[error("the reference contains {0:?}, which XML and so ISO 20022 cannot hold")]
    Noncharacter(char),
}

impl TextReference {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The first rules version that accepts the reference.
    pub fn get_rules_version(&self) -> u16 {
        if self.0.chars().count() > RULES_1_REFERENCE_CHARACTERS { 2 } else { 1 }
    }

    /// The further rule for a new reference. The ledger may hold one that breaks it.
    pub fn check_xml_characters(&self) -> Result<(), ReferenceError> {
        let found = self.0.chars().find(|character| matches!(character, '\u{fffe}' | '\u{ffff}'));
        found.map_or(Ok(()), |character| Err(ReferenceError::Noncharacter(character)))
    }
}

impl FromStr for TextReference {
    type Err = ReferenceError;

    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        if !(1..=MAX_REFERENCE_BYTES).contains(&text.len()) {
            Err(ReferenceError::Length(text.len()))
        } else if let Some(character) = text.chars().find(|character| character.is_control()) {
            Err(ReferenceError::ControlCharacter(character))
        } else {
            Ok(Self(text.into()))
        }
    }
}

impl BorshDeserialize for TextReference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        text.parse().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl Reference {
    /// The reference of a transfer that has the numeric reference `number`, and maybe a `text`.
    /// References that print the same are equal, so a `text` with the form of a number is `Number`.
    pub fn new(number: u64, text: Option<&TextReference>) -> Self {
        let Some(text) = text else { return Self::Number(number) };
        parse_number(text.as_str()).map_or_else(|| Self::Text(text.clone()), Self::Number)
    }
}

impl Default for Reference {
    fn default() -> Self {
        Self::Number(0)
    }
}

/// Parses a user's input.
impl FromStr for Reference {
    type Err = ReferenceError;

    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        let reference = Self::try_from(text.to_owned())?;
        if let Self::Text(text) = &reference {
            text.check_xml_characters()?;
        }
        Ok(reference)
    }
}

impl From<Reference> for String {
    fn from(reference: Reference) -> Self {
        reference.to_string()
    }
}

/// Parses any reference that the ledger may hold.
impl TryFrom<String> for Reference {
    type Error = ReferenceError;

    fn try_from(text: String) -> Result<Self, ReferenceError> {
        parse_number(&text).map(Self::Number).map_or_else(|| text.parse().map(Self::Text), Ok)
    }
}

/// The number that prints as `text`.
fn parse_number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text == "0" || !text.starts_with(['0', '+']))
}
