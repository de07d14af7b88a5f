//! Tells a damaged cache from a failing system, and finds the damage that fjall does not.

use std::error::Error;
use std::io;
use std::path::Path;

use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_128;

use crate::SubmitterError;

/// A rebuild does not help with these, and would lose the keys of pruned history.
const SYSTEM_ERRORS: [Errno; 16] = [
    Errno::ACCESS,
    Errno::AGAIN,
    Errno::BUSY,
    Errno::DQUOT,
    Errno::FBIG,
    Errno::INTR,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOLCK,
    Errno::NOMEM,
    Errno::NOSPC,
    Errno::NOTCONN,
    Errno::PERM,
    Errno::ROFS,
    Errno::STALE,
    Errno::TIMEDOUT,
];

impl SubmitterError {
    /// Any failure of the cache, except one of the system, such as a full disk.
    pub(super) fn is_damage(&self) -> bool {
        let Self::Cache(error) = self else { return false };
        let causes = std::iter::successors(Some(&**error as &dyn Error), |&error| error.source());
        let mut codes = causes.filter_map(|cause| Errno::from_io_error(cause.downcast_ref()?));
        !codes.any(|code| SYSTEM_ERRORS.contains(&code))
    }
}

/// Compares the manifest of each keyspace with the checksum in its file `current`. lsm-tree 3 writes
/// that checksum but never reads it, and deletes each table that a damaged manifest omits.
pub(super) fn verify_manifests(database_directory: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(database_directory.join("keyspaces"))? {
        let directory = entry?.path();
        if !directory.is_dir() {
            continue;
        }
        let (version, checksum, _checksum_type): (u64, u128, u8) =
            borsh::from_slice(&std::fs::read(directory.join("current"))?)?;
        let path = directory.join(format!("v{version}"));
        if xxh3_128(&std::fs::read(&path)?) != checksum {
            let message = format!("{} does not match its checksum", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    }
    Ok(())
}
