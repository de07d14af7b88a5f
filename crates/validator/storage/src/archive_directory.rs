//! A validator's `archive_dir`. An empty directory may be the mount point of an absent volume, so only a
//! marker shows that there are no archives. Likewise only a manifest shows that one was deleted.

use std::ops::Range;
use std::path::Path;

use rangemap::RangeSet;
use silverbrook_types::{Epoch, EpochHistory, GenesisRoot, Height};

use crate::archive::ArchiveFile;
use crate::archive_series::list_archive_paths;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{is_value_intact, read_value, write_value};
use crate::outputs::check_first_use;
use crate::{Result, StorageError};

const MARKER_NAME: &str = ".initialized";
/// Holds the heights that the directory has had at any export, or should have received.
const MANIFEST_NAME: &str = ".heights";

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

/// Fails if `directory` has no trace of an export, although the data directory `root` has used it.
pub(crate) fn check_not_absent(root: &Directory, directory: &Directory) -> Result<()> {
    let names = directory.list()?;
    if names.iter().any(|name| name == MARKER_NAME || name == MANIFEST_NAME)
        || !list_archive_paths(directory)?.is_empty()
    {
        return Ok(());
    }
    check_first_use(root, &directory.path)
}

/// Adds to the manifest of `directory` its present heights, `archived`, and all that follow the listed
/// ones below `end`. A height that is pruned before its export thus counts as lost. Returns the manifest.
///
/// An operator accepts a gap by deleting the manifest. At the first use, one that is absent may also precede
/// format 5, so the absent heights from `first_use_start` on count as lost.
pub(crate) fn update_manifest(
    directory: &Directory,
    archived: &RangeSet<u64>,
    end: u64,
    first_use_start: Option<u64>,
) -> Result<RangeSet<u64>> {
    let stored: Option<Vec<Range<u64>>> = tolerate_loss(read_value(directory, MANIFEST_NAME))?;
    let ranges = stored.iter().flatten().filter(|range| !range.is_empty());
    let mut listed = RangeSet::from_iter(ranges.cloned());
    let get_end = |heights: &RangeSet<u64>| heights.last().map(|last| last.end);
    let last_end = get_end(&listed).or(first_use_start).or(get_end(archived));
    listed.extend(last_end.map(|start| start..end).filter(|heights| !heights.is_empty()));
    listed.extend(archived.iter().cloned());
    let ranges = Vec::from_iter(listed.iter().cloned());
    if stored.as_ref() != Some(&ranges) {
        write_value(directory, MANIFEST_NAME, &ranges)?;
    }
    Ok(listed)
}

/// Fails if `archived` lacks one of the `expected` heights of `directory` below `end`.
pub(crate) fn check_heights(
    directory: &Directory,
    expected: &RangeSet<u64>,
    archived: &RangeSet<u64>,
    end: u64,
) -> Result<()> {
    let lost = expected.iter().find_map(|range| archived.gaps(range).next());
    lost.filter(|lost| lost.start < end).map_or(Ok(()), |lost| {
        Err(StorageError::LostArchive {
            manifest_path: directory.path.join(MANIFEST_NAME),
            first_height: Height(lost.start),
            last_height: Height(lost.end.min(end) - 1),
        })
    })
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
