//! Creates and reads a member's key files.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Context;
pub use silverbrook_key_file::{KeyKind, Seed, get_pending_key_path, list_pending_key_paths};

use crate::error::{InputError, ensure_input};
use crate::files::sync_parent;

pub const VALIDATOR_KEY_FILE: &str = "validator.key";
pub const ADMIN_KEY_FILE: &str = "admin.key";
pub const TRANSFER_KEY_FILE: &str = "transfer.key";

/// Fails if `path` exists: a key cannot be recomputed.
pub fn write_key_file(path: &Path, kind: KeyKind, seed: &Seed) -> anyhow::Result<()> {
    let write_seed = || -> std::io::Result<()> {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(kind.format_file(seed).as_bytes())?;
        file.sync_all()?;
        sync_parent(path)
    };
    write_seed().with_context(|| format!("cannot create the key file {}", path.display()))
}

pub fn read_key_file(path: &Path, kind: KeyKind) -> Result<Seed, InputError> {
    kind.read_file(path).map_err(|error| InputError(error.to_string()))
}

pub fn load_or_generate_key(path: &Path, kind: KeyKind) -> anyhow::Result<Seed> {
    if !path.exists() {
        write_key_file(path, kind, &rand::random())?;
    }
    Ok(read_key_file(path, kind)?)
}

/// Fails unless `directory` has all `file_names`, whose public keys are in `published_path`. A second
/// key under such a name would pass for the one that the member has published and stored offline.
pub fn check_published_keys(
    directory: &Path,
    published_path: &Path,
    file_names: &[&str],
) -> Result<(), InputError> {
    for path in file_names.iter().map(|name| directory.join(name)) {
        ensure_input!(
            path.exists(),
            "{} exists, but {} does not; put the key back, or use a new --dir for new keys",
            published_path.display(),
            path.display()
        );
    }
    Ok(())
}
