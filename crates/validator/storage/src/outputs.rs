//! Records the directories that backups and exports of a data directory have used. An absent or empty one
//! is then a volume that is not mounted, or a lost copy, and not a first use.

use std::path::{Path, PathBuf};

use silverbrook_types::{Digest, GenesisRoot};

use crate::disk::Directory;
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{read_value, write_value};
use crate::{Result, StorageError};

/// Has one file for each path, so that concurrent commands need no lock. The name alone is the record.
pub(crate) const OUTPUTS_NAME: &str = "outputs";

/// Makes the next backup or export to `output` a first use.
pub fn forget_output(
    data_directory: &Path,
    genesis_root: GenesisRoot,
    output: &Path,
) -> Result<()> {
    let records = Directory::new(data_directory, genesis_root).get_child(OUTPUTS_NAME);
    list_spellings(output)?.iter().try_for_each(|path| records.remove(&format_name(path)))
}

/// Omits the temporary files of a running command.
pub(crate) fn list_output_files(directory: &Directory) -> Result<Vec<String>> {
    let mut names = directory.list()?;
    names.retain(|name| name.parse::<Digest>().is_ok());
    Ok(names)
}

/// The paths that the data directory `root` has used, except those whose file is corrupt.
pub(crate) fn list_recorded_outputs(root: &Directory) -> Result<Vec<PathBuf>> {
    let records = root.get_child(OUTPUTS_NAME);
    let read_path = |name: String| tolerate_loss(read_value::<String>(&records, &name)).transpose();
    list_output_files(&records)?
        .into_iter()
        .filter_map(read_path)
        .map(|it| Ok(it?.into()))
        .collect()
}

/// Adds the records in `source` to those in `target`. One is a data directory, and the other keeps
/// a copy that outlives it.
pub fn copy_output_records(source: &Path, target: &Path, genesis_root: GenesisRoot) -> Result<()> {
    let [source, target] = [source, target].map(|path| Directory::new(path, genesis_root));
    let records = target.get_child(OUTPUTS_NAME);
    let names = records.list()?;
    for path in list_recorded_outputs(&source)? {
        if !names.contains(&format_name(&path)) {
            records.create()?;
            write_value(&records, &format_name(&path), &path.to_string_lossy().as_ref())?;
        }
    }
    Ok(())
}

/// Whether the data directory `root` has used `output`.
pub(crate) fn is_recorded(root: &Directory, output: &Path) -> Result<bool> {
    let names = root.get_child(OUTPUTS_NAME).list()?;
    Ok(list_spellings(output)?.iter().any(|path| names.contains(&format_name(path))))
}

/// Call it unless `output` is a directory with contents. Fails if the data directory `root` has used it.
pub(crate) fn check_first_use(root: &Directory, output: &Path) -> Result<()> {
    match is_recorded(root, output)? {
        true => Err(StorageError::AbsentOutput { path: output.to_owned() }),
        false => Ok(()),
    }
}

/// Call it once `output` is not empty. A full or read-only data directory must not prevent its own copy.
pub(crate) fn record_output(root: &Directory, output: &Path) {
    let records = root.get_child(OUTPUTS_NAME);
    let write_records = || {
        for path in list_spellings(output)? {
            if !records.list()?.contains(&format_name(&path)) {
                records.create()?;
                write_value(&records, &format_name(&path), &path.to_string_lossy().as_ref())?;
            }
        }
        Ok::<_, StorageError>(())
    };
    if let Err(error) = write_records() {
        tracing::warn!(%error, "a later run cannot tell if the volume of {} is absent", output.display());
    }
}

/// The absolute path, which stays the same if a symbolic link in it loses its target, and the one in
/// which the existing ancestors are resolved.
fn list_spellings(output: &Path) -> Result<[PathBuf; 2]> {
    let absolute = std::path::absolute(output).context("resolve", output)?;
    let resolved = absolute.ancestors().find_map(|ancestor| {
        Some(ancestor.canonicalize().ok()?.join(absolute.strip_prefix(ancestor).ok()?))
    });
    Ok([resolved.as_ref().unwrap_or(&absolute), &absolute].map(|path| path.components().collect()))
}

fn format_name(path: &Path) -> String {
    Digest::compute("output", &path.as_os_str().as_encoded_bytes()).to_string()
}
