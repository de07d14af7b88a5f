//! Files that tell the rerun of an interrupted command from a deliberate repeat, which the ledger
//! cannot do for a command without a key.
//!
//! A command writes one before it sends, holds its lock while it runs, and removes it after it has
//! reported a final result. So an unlocked file belongs to a command whose result nobody has seen.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{BinaryFormat, Digest};
use tempfile::NamedTempFile;

use crate::files::sync_parent;
use crate::session::Session;

const FORMAT: BinaryFormat =
    BinaryFormat { name: "a pending command's file", magic: b"silverbrook pending\n" };

/// The pending files of all commands with the same contents.
pub struct PendingCommands {
    directory: PathBuf,
    prefix: String,
}

pub struct PendingFile {
    path: PathBuf,
    _lock: File,
}

impl PendingCommands {
    pub fn new(session: &Session, contents: &impl BorshSerialize) -> Self {
        let root = session.client.committee().genesis_root();
        let prefix = Digest::compute("pending command", &(root, contents)).to_string();
        Self { directory: session.state_directory.join("pending"), prefix }
    }

    /// Takes over the file of an interrupted command whose value `is_match` accepts.
    pub fn claim_file<T: BorshDeserialize>(
        &self,
        is_match: impl Fn(&T) -> bool,
    ) -> anyhow::Result<Option<(PendingFile, T)>> {
        let entries = match self.directory.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => {
                result.with_context(|| format!("cannot read {}", self.directory.display()))?
            }
        };
        for entry in entries {
            let entry = entry?;
            let path = entry.path();
            let describe_error = || format!("cannot read {}", path.display());
            if entry.file_name().to_string_lossy().starts_with(&self.prefix)
                && let Some(file) = PendingFile::lock(&path).with_context(describe_error)?
            {
                let value =
                    FORMAT.decode_file(&std::fs::read(&path)?).with_context(describe_error)?;
                if is_match(&value) {
                    return Ok(Some((file, value)));
                }
            }
        }
        Ok(None)
    }

    /// A command still works in a read-only profile directory, and then gets no file.
    pub fn create_file(&self, value: &impl BorshSerialize) -> Option<PendingFile> {
        let write = || -> io::Result<PendingFile> {
            std::fs::create_dir_all(&self.directory).and_then(|()| sync_parent(&self.directory))?;
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.as_file().lock()?;
            file.write_all(&FORMAT.encode_file(value))?;
            file.as_file().sync_all()?;
            let path =
                self.directory.join(format!("{}-{:016x}", self.prefix, rand::random::<u64>()));
            let lock = file.persist(&path)?;
            sync_parent(&path).map(|()| PendingFile { path, _lock: lock })
        };
        let warn = |error: &io::Error| {
            tracing::warn!(
                "cannot write to {}: {error}; without --key, a rerun after an interruption pays again",
                self.directory.display()
            );
        };
        write().inspect_err(warn).ok()
    }
}

impl PendingFile {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn remove(self) -> anyhow::Result<()> {
        let removed = std::fs::remove_file(&self.path).and_then(|()| sync_parent(&self.path));
        removed.with_context(|| format!("cannot remove {}", self.path.display()))
    }

    /// `None` if its command is still running, or has just finished.
    fn lock(path: &Path) -> io::Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match file.try_lock() {
            Ok(()) if file.metadata()?.nlink() > 0 => {
                Ok(Some(Self { path: path.to_owned(), _lock: file }))
            }
            Ok(()) | Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

/// A failure is only logged, because the exit code must report the payment.
pub fn remove_pending_file(file: Option<PendingFile>) {
    if let Some(Err(error)) = file.map(PendingFile::remove) {
        tracing::error!("{error:#}");
    }
}
