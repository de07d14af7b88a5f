//! Files that hold a 32-byte secret as 64 hexadecimal digits, which other users cannot read.
//!
//! A key's digits follow a line that names its kind and format version, so that one secret is never
//! used as another. No error quotes the file's digits, even if it is given as a configuration file.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hex::FromHex;
use serde::de::DeserializeOwned;
use silverbrook_types::FormatVersion;
use silverbrook_types::limits::FORMAT_VERSION;

pub type Seed = [u8; 32];

/// An error omits any run of this many hexadecimal digits, which may be part of a secret.
const MIN_REDACTED_DIGITS: usize = 24;

#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {reason}", path.display())]
pub struct KeyFileError {
    pub path: PathBuf,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    Validator,
    Transfer,
    /// Approves changes, and stays offline.
    Admin,
    /// Signs access tokens, and nothing else.
    Reader,
    /// Has no header line, because callers send the file's contents as their bearer token.
    GatewayToken,
}

/// Where a rotation keeps the new key until the ledger has accepted it.
pub fn get_pending_key_path(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

/// The pending key of `path`, and those that later rotations have set aside as `FILE.new.ID`. The change
/// of any of them may still take effect.
pub fn list_pending_key_paths(path: &Path) -> Vec<PathBuf> {
    let pending_path = get_pending_key_path(path);
    let entries = pending_path.with_file_name(".").read_dir().into_iter().flatten().flatten();
    let paths = entries.map(|entry| pending_path.with_file_name(entry.file_name()));
    let earlier_paths = paths.filter(|other| other.file_stem() == pending_path.file_name());
    std::iter::once(pending_path.clone()).chain(earlier_paths).collect()
}

/// Parses a configuration file. The parser's error quotes the invalid line, which holds a secret if
/// a key file was given by mistake, so long hexadecimal numbers are masked in it.
pub fn parse_toml<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    toml::from_slice(bytes).map_err(|error| {
        let mut message = error.to_string().into_bytes();
        for digits in message.split_mut(|byte| !byte.is_ascii_hexdigit()) {
            if digits.len() >= MIN_REDACTED_DIGITS {
                digits.fill(b'*');
            }
        }
        String::from_utf8_lossy(&message).into_owned()
    })
}

impl KeyKind {
    pub fn format_file(self, seed: &Seed) -> String {
        let header = self.get_label().map(|label| format!("{label} version {FORMAT_VERSION}\n"));
        format!("{}{}\n", header.unwrap_or_default(), hex::encode(seed))
    }

    pub fn read_file(self, path: &Path) -> Result<Seed, KeyFileError> {
        let read_seed = || -> Result<Seed, Box<dyn std::error::Error>> {
            let metadata = path.metadata()?;
            check_permissions(metadata.uid(), metadata.mode() & 0o777)?;
            Ok(self.parse_text(&std::fs::read_to_string(path)?)?)
        };
        read_seed().map_err(|error| KeyFileError { path: path.into(), reason: error.to_string() })
    }

    /// The key in `path`, and the pending ones beside it. Fails only if it can read none.
    pub fn read_with_pending(self, path: &Path) -> Result<Vec<Seed>, KeyFileError> {
        // In this order, a concurrent rename of the pending key to `path` cannot hide it.
        let pending_paths = list_pending_key_paths(path);
        let pending: Vec<_> = pending_paths.iter().flat_map(|path| self.read_file(path)).collect();
        match self.read_file(path) {
            Err(error) if pending.is_empty() => Err(error),
            current => Ok(current.into_iter().chain(pending).collect()),
        }
    }

    fn parse_text(self, text: &str) -> Result<Seed, String> {
        let mut digits = text;
        if let Some(label) = self.get_label() {
            let parse_header = || {
                let (header, body) = text.split_once('\n')?;
                let version = header.trim().strip_prefix(label)?.strip_prefix(" version ")?;
                Some((version.parse::<u16>().ok()?, body))
            };
            let (version, body) = parse_header().ok_or_else(|| {
                format!("expected the first line `{label} version {FORMAT_VERSION}`")
            })?;
            FormatVersion::try_from(version).map_err(|error| error.to_string())?;
            digits = body;
        }
        // The decoder's own error would quote a character of the secret.
        Seed::from_hex(digits.trim()).map_err(|_| "expected 64 hexadecimal digits".to_owned())
    }

    fn get_label(self) -> Option<&'static str> {
        match self {
            Self::Validator => Some("silverbrook validator key"),
            Self::Transfer => Some("silverbrook transfer key"),
            Self::Admin => Some("silverbrook admin key"),
            Self::Reader => Some("silverbrook reader key"),
            Self::GatewayToken => None,
        }
    }
}

/// Root may grant read access to a service's group, as Kubernetes and systemd do with a secret.
fn check_permissions(owner_id: u32, mode: u32) -> Result<(), String> {
    let (forbidden_bits, advice) = match owner_id {
        0 => (
            0o037,
            "run `chmod 600` on it, or `chmod 440` if the service reads it through its group (in \
             Kubernetes, `defaultMode: 0440` with an `fsGroup`)",
        ),
        _ => (0o077, "run `chmod 600` on it"),
    };
    match mode & forbidden_bits {
        0 => Ok(()),
        _ => Err(format!("mode {mode:o} gives other users access; {advice}")),
    }
}

#[cfg(test)]
mod tests {
    use super::KeyKind::*;

    #[test]
    fn only_root_may_share_a_key_and_only_with_a_group_for_reading() {
        let list_accepted_modes = |owner_id| {
            let modes = [0o400, 0o600, 0o440, 0o640, 0o660, 0o444, 0o604].into_iter();
            modes
                .filter(|&mode| super::check_permissions(owner_id, mode).is_ok())
                .collect::<Vec<_>>()
        };
        assert_eq!(list_accepted_modes(0), [0o400, 0o600, 0o440, 0o640]);
        assert_eq!(list_accepted_modes(1000), [0o400, 0o600]);
    }

    #[test]
    fn secret_is_read_only_as_its_own_kind() {
        for written in [Validator, Transfer, Reader, GatewayToken] {
            let text = written.format_file(&[0xab; 32]).replace('\n', "\r\n");
            for read in [Validator, Transfer, Reader, GatewayToken] {
                match read.parse_text(&text) {
                    Ok(seed) => assert_eq!((read, seed), (written, [0xab; 32])),
                    Err(message) => assert!(read != written && !message.contains("abab")),
                }
            }
        }
    }

    #[test]
    fn unknown_version_is_refused_by_name() {
        let text = Transfer.format_file(&[1; 32]).replace("version 1", "version 2");
        assert!(Transfer.parse_text(&text).unwrap_err().starts_with("format version 2 "));
    }
}
