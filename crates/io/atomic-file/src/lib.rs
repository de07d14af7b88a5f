//! Replaces a file so that a reader, also after a power loss, finds the old contents or the new.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// A temporary file beside its target. Dropping it leaves the target unchanged.
pub struct AtomicFile {
    file: NamedTempFile,
    target: PathBuf,
}

impl AtomicFile {
    /// The new file gets the mode of the one that it replaces, and its owner where permitted.
    pub fn create(path: &Path) -> io::Result<Self> {
        let previous = path.metadata().ok();
        // The target of a symbolic link is replaced, not the link.
        let target = if previous.is_some() { path.canonicalize()? } else { path.to_owned() };
        let mut builder = tempfile::Builder::new();
        if previous.is_none() {
            builder.permissions(Permissions::from_mode(0o664));
        }
        let file = builder.tempfile_in(get_parent(&target))?;
        if let Some(previous) = previous {
            // Only root may give a file away. Another group must not gain the group's access.
            fchown(&file, Some(previous.uid()), None).ok();
            let has_group = fchown(&file, None, Some(previous.gid())).is_ok();
            let mask = if has_group { 0o777 } else { 0o707 };
            file.as_file().set_permissions(Permissions::from_mode(previous.mode() & mask))?;
        }
        Ok(Self { file, target })
    }

    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    /// Makes the contents durable under the target path.
    pub fn commit(self) -> io::Result<()> {
        self.as_file().sync_all()?;
        self.file.persist(&self.target)?;
        sync_parent(&self.target)
    }
}

pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let file = AtomicFile::create(path)?;
    file.as_file().write_all(contents)?;
    file.commit()
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

/// `.` for a path without a directory.
pub fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
