//! Copies and damages the data directory of a stopped validator, and makes the writes of a running one fail.

use std::fs;
use std::io::Result;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use rand::RngExt;
use rustix::process::Pid;
use walkdir::{DirEntry, WalkDir};

/// Keeps empty directories and permissions.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let path = entry?.into_path();
        let copy = target.join(path.strip_prefix(source).expect("the path is inside source"));
        if path.is_dir() {
            fs::create_dir_all(&copy)?;
            fs::set_permissions(copy, path.metadata()?.permissions())?;
        } else {
            fs::copy(path, copy)?;
        }
    }
    Ok(())
}

/// Deletes, truncates or flips a bit in about half of the files. Returns a description of each.
pub fn damage_directory(directory: &Path, rng: &mut impl RngExt) -> Result<Vec<String>> {
    let mut descriptions = Vec::new();
    for path in list_files(directory)? {
        let mut bytes = fs::read(&path)?;
        if bytes.is_empty() || rng.random() {
            continue;
        }
        let offset = rng.random_range(0..bytes.len());
        let damage = match rng.random_range(0..4) {
            0 => fs::remove_file(&path).map(|()| "deleted".to_owned()),
            1 => fs::write(&path, &bytes[..offset]).map(|()| format!("truncated at {offset}")),
            _ => {
                bytes[offset] ^= 1 << rng.random_range(0..8);
                fs::write(&path, bytes).map(|()| format!("bit flipped at {offset}"))
            }
        };
        let name = path.strip_prefix(directory).expect("the path is inside directory");
        descriptions.push(format!("{} {}", name.display(), damage?));
    }
    Ok(descriptions)
}

/// Sets the file size limit of the process `pid` just past the end of one log in `directory`. The write
/// that crosses the limit is cut short, and writes beyond it fail, as on a full disk.
#[cfg(target_os = "linux")]
pub fn limit_file_size(pid: Pid, directory: &Path, rng: &mut impl RngExt) -> Result<()> {
    use rustix::process::{Resource, Rlimit, prlimit};
    /// Every log grows past this size before it is replaced.
    const MAX_LENGTH: u64 = 8 << 20;
    let name = ["voting.log", "history/active.log", "proofs/active.log"][rng.random_range(0..3)];
    let length = fs::metadata(directory.join(name)).map_or(0, |metadata| metadata.len());
    let limit = Some(length.min(MAX_LENGTH) + rng.random_range(0..4096));
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit })?;
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn limit_file_size(_: Pid, _: &Path, _: &mut impl RngExt) -> Result<()> {
    Err(std::io::Error::other("disk-full faults need Linux; select others with --faults"))
}

/// Recursive and sorted.
pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter();
    let files = entries.filter_ok(|entry| entry.file_type().is_file());
    Ok(files.map_ok(DirEntry::into_path).try_collect()?)
}
