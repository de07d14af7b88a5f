//! Key files: a 32-byte seed as hexadecimal, readable only by its owner.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::Context;
use hex::FromHex;

use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{read_file, sync_parent};

pub const VALIDATOR_KEY_FILE: &str = "validator.key";
pub const TRANSFER_KEY_FILE: &str = "transfer.key";

pub type Seed = [u8; 32];

/// Fails if `path` exists: a key cannot be recomputed.
pub fn write_key_file(path: &Path, seed: &Seed) -> anyhow::Result<()> {
    let write_seed = || -> std::io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("{}\n", hex::encode(seed)).as_bytes())?;
        file.sync_all()?;
        sync_parent(path)
    };
    write_seed().with_context(|| format!("cannot create the key file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> Result<Seed, InputError> {
    let bytes = read_file(path)?;
    let mode = path.metadata().blame_input(path.display())?.permissions().mode() & 0o777;
    let path = path.display();
    ensure_input!(
        mode & 0o077 == 0,
        "{path} has mode {mode:o}, so other users can access the key; run `chmod 600 {path}`"
    );
    // The decoder's error would quote a character of the secret.
    let seed = Seed::from_hex(bytes.trim_ascii());
    seed.map_err(|_| InputError(format!("{path} is not a key file of 64 hexadecimal digits")))
}
