//! The version that opens every stored format, and the encodings of the simplest files.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::FORMAT_VERSION;
use crate::{Account, encode};

const ACCOUNTS_FORMAT: BinaryFormat =
    BinaryFormat { name: "a genesis accounts file", magic: b"SBKACCTS" };

/// Encodes as `FORMAT_VERSION`, and decodes from no other number. As the first field of a format,
/// it names a later version before any field of that version is refused as unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub struct FormatVersion;

/// A file that holds a magic string, the format version and one Borsh value.
pub struct BinaryFormat {
    /// With its article, for error messages.
    pub name: &'static str,
    pub magic: &'static [u8],
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("this is not {0}")]
    Magic(&'static str),
    #[error(
        "format version {0} is unknown: this release reads version {FORMAT_VERSION}; use the \
         release that wrote it, or a later one"
    )]
    Version(u16),
    #[error("the file is truncated or damaged: its contents do not end within its {0} bytes")]
    Truncated(usize),
    #[error("the file is damaged: {0} bytes follow the end of its contents")]
    TrailingBytes(usize),
    #[error("the file is damaged: one of its fields has an invalid value")]
    InvalidField,
}

pub fn encode_accounts_file(accounts: &[Account]) -> Vec<u8> {
    ACCOUNTS_FORMAT.encode_file(&accounts)
}

pub fn decode_accounts_file(bytes: &[u8]) -> Result<Vec<Account>, FormatError> {
    ACCOUNTS_FORMAT.decode_file(bytes)
}

impl BinaryFormat {
    pub fn encode_file(&self, value: &impl BorshSerialize) -> Vec<u8> {
        [self.magic, &encode(&(FormatVersion, value))].concat()
    }

    pub fn decode_file<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, FormatError> {
        let mut body = bytes.strip_prefix(self.magic).ok_or(FormatError::Magic(self.name))?;
        let truncated = FormatError::Truncated(bytes.len());
        FormatVersion::try_from(
            u16::deserialize_reader(&mut body).map_err(|_| truncated.clone())?,
        )?;
        // A read past the end of a slice consumes all of it.
        match (T::deserialize(&mut body), body.len()) {
            (Ok(value), 0) => Ok(value),
            (Ok(_), byte_count) => Err(FormatError::TrailingBytes(byte_count)),
            (Err(_), 0) => Err(truncated),
            (Err(_), _) => Err(FormatError::InvalidField),
        }
    }
}

impl FormatVersion {
    /// Refuses `text` if its first line is `label` and an unknown version number.
    pub fn check_first_line(text: &str, label: &str) -> Result<(), FormatError> {
        let version = text.lines().next().and_then(|line| line.strip_prefix(label)?.parse().ok());
        version.map_or(Ok(()), |version: u16| Self::try_from(version).map(drop))
    }
}

impl From<FormatVersion> for u16 {
    fn from(_: FormatVersion) -> Self {
        FORMAT_VERSION
    }
}

impl TryFrom<u16> for FormatVersion {
    type Error = FormatError;

    fn try_from(version: u16) -> Result<Self, FormatError> {
        (version == FORMAT_VERSION).then_some(Self).ok_or(FormatError::Version(version))
    }
}

impl BorshSerialize for FormatVersion {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&FORMAT_VERSION, writer)
    }
}

impl BorshDeserialize for FormatVersion {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u16::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_names_the_kind_of_damage() {
        let decode = |bytes: &[u8]| ACCOUNTS_FORMAT.decode_file::<(bool, u64)>(bytes).unwrap_err();
        let bytes = ACCOUNTS_FORMAT.encode_file(&(true, 7u64));
        for length in ACCOUNTS_FORMAT.magic.len()..bytes.len() {
            assert_eq!(decode(&bytes[..length]), FormatError::Truncated(length));
        }
        assert_eq!(decode(&[&bytes[..], b"\r\n"].concat()), FormatError::TrailingBytes(2));
        assert_eq!(decode(&ACCOUNTS_FORMAT.encode_file(&(2u8, 7u64))), FormatError::InvalidField);
    }
}
