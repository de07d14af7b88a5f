//! A validator's `archive_dir`. An empty directory may be the mount point of an absent volume, so only a
//! marker shows that there are no archives.

use std::path::Path;

use silverbrook_types::{Epoch, EpochHistory, GenesisRoot};

use crate::archive::ArchiveFile;
use crate::archive_series::list_archive_paths;
use crate::disk::Directory;
use crate::frame::{is_value_intact, write_value};
use crate::{Result, StorageError};

const MARKER_NAME: &str = ".initialized";

/// Creates the directory `path` and its marker. Only an operator's explicit command may call it.
pub fn initialize_archive_directory(path: &Path, genesis_root: GenesisRoot) -> Result<()> {
    let directory = Directory::new(path, genesis_root);
    directory.create()?;
    write_value(&directory, MARKER_NAME, &()).map(drop)
}

/// Fails unless `path` has the marker, or has archives. Returns whether it has the marker.
pub fn check_archive_directory(path: &Path, genesis_root: GenesisRoot) -> Result<bool> {
    let directory = Directory::new(path, genesis_root);
    let has_marker = path.join(MARKER_NAME).exists() && is_value_intact(&directory, MARKER_NAME)?;
    if !has_marker && (!path.is_dir() || list_archive_paths(&directory)?.is_empty()) {
        return Err(StorageError::UninitializedArchiveDirectory { path: path.to_owned() });
    }
    Ok(has_marker)
}

/// Like [`check_archive_directory`], and gives a directory with archives its marker.
pub fn adopt_archive_directory(path: &Path, genesis_root: GenesisRoot) -> Result<()> {
    match check_archive_directory(path, genesis_root)? {
        true => Ok(()),
        false => initialize_archive_directory(path, genesis_root),
    }
}

/// The verified epoch chains of the archives in `path`, of which none continues another. Skips an
/// unreadable archive with a warning. `ledger` is any chain of the ledger.
pub fn read_archive_chains(path: &Path, ledger: &EpochHistory) -> Result<Vec<EpochHistory>> {
    let mut chains: Vec<EpochHistory> = Vec::new();
    for path in list_archive_paths(&Directory::new(path, ledger.genesis_root()))? {
        let mut add_chain = || {
            let seals = ArchiveFile::open(&path, ledger)?.seals;
            if chains.iter().all(|chain| chain.append_seals(&seals).is_err()) {
                let chain = ledger.copy_through(Epoch(0));
                chain.append_seals(&seals)?;
                chains.push(chain);
            }
            Ok::<_, StorageError>(())
        };
        if let Err(error) = add_chain() {
            tracing::warn!("cannot read the seals of {}: {error}", path.display());
        }
    }
    Ok(chains)
}
