//! The marker files that show whether a member's validator has run before.

use std::path::{Path, PathBuf};

use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::files::{read_file, sync_parent, write_file};
use silverbrook_types::Digest;

const MARKER_FILE: &str = "validator.unused";

/// `genesis contribute` or `change join` adds a line to the marker, and `init` deletes the file.
pub struct FirstStartMarker(PathBuf);

impl FirstStartMarker {
    pub fn new(member_directory: &Path) -> Self {
        Self(member_directory.join(MARKER_FILE))
    }

    pub fn add_launch(&self, launch_nonce: Option<Digest>) -> anyhow::Result<()> {
        write_file(&self.0, self.read_text()? + &format_line(launch_nonce))
    }

    /// Fails if a validator may have voted in that launch. A member that joins later uses the genesis root
    /// as its `launch_nonce`.
    pub fn check_unused(&self, launch_nonce: Option<Digest>) -> Result<(), InputError> {
        ensure_input!(
            self.read_text()?.contains(&format_line(launch_nonce)),
            "{} is missing or is from another contribution, so this validator may have voted under \
             this genesis root. Give --recover to rejoin that ledger. To launch a new one, as after \
             a rehearsal, repeat the ceremony from `genesis contribute`, which keeps the keys and \
             changes the root. Give --first-start only if no validator has ever run with this key",
            self.0.display()
        );
        Ok(())
    }

    pub fn remove_file(&self) -> std::io::Result<()> {
        if self.0.exists() {
            std::fs::remove_file(&self.0)?;
            sync_parent(&self.0)?;
        }
        Ok(())
    }

    fn read_text(&self) -> Result<String, InputError> {
        let bytes = if self.0.exists() { read_file(&self.0)? } else { Vec::new() };
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }
}

/// `init --recover` writes it, because the lost host may have approved a restart of the ledger.
pub struct RecoveryMarker(PathBuf);

impl RecoveryMarker {
    pub fn new(validator_key_path: &Path) -> Self {
        Self(validator_key_path.with_file_name("validator.recovered"))
    }

    pub fn create(&self) -> anyhow::Result<()> {
        write_file(
            &self.0,
            "This host has replaced one that may have approved a restart of the ledger.\n",
        )
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }
}

fn format_line(launch_nonce: Option<Digest>) -> String {
    let scope = launch_nonce.map(|nonce| format!(" with the launch nonce {nonce}"));
    format!(
        "validator.key has never voted{}. `init` deletes this file.\n",
        scope.unwrap_or_default()
    )
}
