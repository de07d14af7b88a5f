//! Directory operations, and the one point through which every change to the disk passes.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use silverbrook_types::GenesisRoot;
use tempfile::NamedTempFile;

use crate::error::{IoContext, tolerate_loss};
use crate::{Result, StorageError};

/// Suffix of a file that is not yet published.
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
const LOCK_NAME: &str = "lock";
const ROOT_UID: u32 = 0;

/// Fails with [`StorageError::Locked`] if a process has `data_dir` open. Creates nothing.
pub fn check_unlocked(data_dir: &Path) -> Result<()> {
    let path = data_dir.join(LOCK_NAME);
    // On NFS, only a descriptor that is open for writing can take an exclusive lock.
    match File::options().write(true).open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => acquire_lock(file.context("open", &path)?, data_dir, File::try_lock).map(drop),
    }
}

pub(crate) struct DirectoryLock(File);

/// Closing the file would leave the lock with a child process that another thread is starting.
impl Drop for DirectoryLock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

fn acquire_lock(
    file: File,
    directory: &Path,
    try_lock: fn(&File) -> std::result::Result<(), TryLockError>,
) -> Result<DirectoryLock> {
    match try_lock(&file) {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: directory.to_owned() }),
        Err(TryLockError::Error(cause)) => Err(cause).context("lock", &directory.join(LOCK_NAME)),
    }
}

/// A directory of one ledger's files.
#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub path: PathBuf,
    pub genesis_root: GenesisRoot,
}

impl Directory {
    pub fn new(path: &Path, genesis_root: GenesisRoot) -> Self {
        Self { path: path.to_owned(), genesis_root }
    }

    pub fn get_child(&self, name: &str) -> Self {
        Self::new(&self.path.join(name), self.genesis_root)
    }

    /// Creates the directory and its ancestors durably.
    pub fn create(&self) -> Result<()> {
        let path = std::path::absolute(&self.path).context("resolve", &self.path)?;
        let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
        let parent = Self::new(parent, self.genesis_root);
        parent.create()?;
        mutate("create", &path, || {
            fs::create_dir_all(&path).and_then(|()| parent.assign_owner(&path))
        })?;
        parent.sync()
    }

    /// Creates a deleted subdirectory again, unless its parent is deleted too.
    pub fn recreate(&self) -> Result<()> {
        if self.path.parent().is_some_and(Path::is_dir) { self.create() } else { Ok(()) }
    }

    /// Creates the directory if needed, and removes what an interrupted write left in it.
    pub fn prepare(&self) -> Result<()> {
        self.create()?;
        let names = self.list()?;
        let mut temporaries = names.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX));
        temporaries.try_for_each(|name| self.remove(name))?;
        // A crashed process may have left a rename that is visible but not durable.
        self.sync()
    }

    /// Excludes other writers until the lock is dropped.
    pub fn lock(&self) -> Result<DirectoryLock> {
        let path = self.path.join(LOCK_NAME);
        let file = mutate("create", &path, || match File::create_new(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                File::options().write(true).open(&path)
            }
            file => file.and_then(|file| self.assign_owner(&path).map(|()| file)),
        })?;
        acquire_lock(file, &self.path, File::try_lock)
    }

    /// Excludes writers until the lock is dropped. It needs no write permission, and returns
    /// `None` if the directory has no lock file.
    pub fn lock_shared(&self) -> Result<Option<DirectoryLock>> {
        let path = self.path.join(LOCK_NAME);
        let file = tolerate_loss(File::open(&path).context("open", &path))?;
        file.map(|file| acquire_lock(file, &self.path, File::try_lock_shared)).transpose()
    }

    /// Creates a file that only its owner can read, and that is removed unless it is renamed.
    pub fn create_temporary(&self) -> Result<NamedTempFile> {
        mutate("create a file in", &self.path, || {
            let file = tempfile::Builder::new().suffix(TEMPORARY_SUFFIX).tempfile_in(&self.path)?;
            self.assign_owner(file.path()).map(|()| file)
        })
    }

    /// Fails if `copy`, which need not exist, is inside this directory and so would be lost with it.
    pub fn check_outside(&self, copy: &Path) -> Result<()> {
        let own_path = self.path.canonicalize().context("resolve", &self.path)?;
        let absolute = std::path::absolute(copy).context("resolve", copy)?;
        let resolved = absolute.ancestors().find_map(|path| path.canonicalize().ok());
        match resolved.is_some_and(|path| path.starts_with(&own_path)) {
            true => Err(StorageError::InsideDataDirectory { path: copy.to_owned() }),
            false => Ok(()),
        }
    }

    /// A directory that does not exist is empty.
    pub fn list(&self) -> Result<Vec<String>> {
        let entries = tolerate_loss(fs::read_dir(&self.path).context("list", &self.path))?;
        let entries = entries.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.collect::<io::Result<_>>().context("list", &self.path)
    }

    /// Succeeds if the file does not exist.
    pub fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        mutate("remove", &path, || ignore_absence(fs::remove_file(&path)))
    }

    /// Succeeds if the file does not exist.
    pub fn rename(&self, name: &str, new_name: &str) -> Result<()> {
        let path = self.path.join(name);
        mutate("rename", &path, || ignore_absence(fs::rename(&path, self.path.join(new_name))))
    }

    /// If root created `entry` in this directory, gives it to the directory's owner. A command that
    /// runs as root thus leaves nothing that the validator's user cannot open.
    fn assign_owner(&self, entry: &Path) -> io::Result<()> {
        let directory = self.path.metadata()?;
        if directory.uid() != ROOT_UID && entry.symlink_metadata()?.uid() == ROOT_UID {
            lchown(entry, Some(directory.uid()), Some(directory.gid()))?;
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        mutate("sync", &self.path, || File::open(&self.path)?.sync_all())
    }
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Runs an `operation` that changes the disk. Tests make each one fail in turn.
pub(crate) fn mutate<T>(
    action: &'static str,
    path: &Path,
    operation: impl FnOnce() -> io::Result<T>,
) -> Result<T> {
    #[cfg(test)]
    crate::tests::faults::intercept(action, path).context(action, path)?;
    operation().context(action, path)
}

/// The name of a file that covers `heights`, with the last height inclusive.
pub(crate) fn format_range_name(heights: &std::ops::Range<u64>, extension: &str) -> String {
    format!("{:013}-{:013}.{extension}", heights.start, heights.end - 1)
}

pub(crate) fn parse_range_name(name: &str, extension: &str) -> Option<std::ops::Range<u64>> {
    let (first, last) = name.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
    let heights = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
    (!heights.is_empty()).then_some(heights)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_is_released_while_another_thread_starts_processes() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = Directory::new(temporary.path(), GenesisRoot::default());
        let spawner = std::thread::spawn(|| {
            (0..200).all(|_| std::process::Command::new("true").status().unwrap().success())
        });
        while !spawner.is_finished() {
            drop(directory.lock().unwrap());
        }
        assert!(spawner.join().unwrap());
    }
}
