//! Atomic file output, and JSON on standard output. Both first store the verified height.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;
use silverbrook_atomic_file::AtomicFile;
pub use silverbrook_atomic_file::{get_parent, sync_parent};

use crate::error::{InputContext, InputError};
use crate::output_guard::check_replaceable;
use crate::state_directory::assign_owner;
use crate::verified_state::store_verified_states;

/// Standard output, for all that a command has read from the ledger.
pub struct StandardOutput;

/// A file that replaces its target only when it is complete. Creating it before the work starts
/// reports an unusable path while nothing is lost yet.
pub struct OutputFile {
    target: OutputTarget,
    path: PathBuf,
}

enum OutputTarget {
    File(AtomicFile),
    /// A device, pipe or inherited descriptor, which is written directly.
    Stream(File),
}

impl OutputFile {
    /// For every path that the user names as an output. It replaces a file only if that is empty, or
    /// `is_earlier_output` accepts its first MiB, and never another argument of the command.
    pub fn create(
        path: &Path,
        is_earlier_output: impl Fn(&[u8]) -> bool,
    ) -> Result<Self, InputError> {
        match open_stream(path)
            .with_input_context(format_args!("cannot write {}", path.display()))?
        {
            Some(file) => Ok(Self { target: OutputTarget::Stream(file), path: path.to_owned() }),
            None => check_replaceable(path, is_earlier_output)
                .and_then(|()| Self::create_replacement(path)),
        }
    }

    fn create_replacement(path: &Path) -> Result<Self, InputError> {
        let file = AtomicFile::create(path)
            .with_input_context(format_args!("cannot write {}", path.display()))?;
        Ok(Self { target: OutputTarget::File(file), path: path.to_owned() })
    }

    /// Makes the contents durable under the target path.
    pub fn commit(self) -> anyhow::Result<()> {
        let OutputTarget::File(file) = self.target else { return Ok(()) };
        store_verified_states();
        file.commit().with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn as_file(&self) -> &File {
        match &self.target {
            OutputTarget::File(file) => file.as_file(),
            OutputTarget::Stream(file) => file,
        }
    }

    pub fn commit_bytes(mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))?;
        self.commit()
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let OutputTarget::Stream(_) = self.target {
            store_verified_states();
        }
        self.as_file().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.as_file().flush()
    }
}

impl Write for StandardOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        store_verified_states();
        io::stdout().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

/// Opens `path` unless it is a file to create or replace.
fn open_stream(path: &Path) -> io::Result<Option<File>> {
    let Ok(target) = path.metadata() else { return Ok(None) };
    // A duplicate shares its offset with the stream, so later output does not overwrite this one.
    for descriptor in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let stream = File::from(descriptor.try_clone_to_owned()?);
        let metadata = stream.metadata()?;
        if (metadata.dev(), metadata.ino()) == (target.dev(), target.ino()) {
            return Ok(Some(stream));
        }
    }
    if target.file_type().is_block_device() {
        return Err(io::Error::other("it is a block device"));
    }
    let directory = get_parent(path).canonicalize()?;
    let is_descriptor = Path::new("/dev/fd").canonicalize().is_ok_and(|found| found == directory);
    (is_descriptor || !target.is_file())
        .then(|| File::options().append(true).open(path))
        .transpose()
}

/// Atomically replaces a file whose name the command chose. See [`OutputFile::create`] for others.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    OutputFile::create_replacement(path)?.commit_bytes(contents.as_ref())
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, serde_json::to_string_pretty(value)? + "\n")
}

pub fn read_file(path: &Path) -> Result<Vec<u8>, InputError> {
    std::fs::read(path).with_input_context(format_args!("cannot read {}", path.display()))
}

/// Reads at most one byte more than `max_bytes`, which is enough for a decoder to refuse the file.
pub fn read_limited_file(path: &Path, max_bytes: usize) -> Result<Vec<u8>, InputError> {
    let mut bytes = Vec::new();
    let read =
        File::open(path).and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut bytes));
    read.with_input_context(format_args!("cannot read {}", path.display()))?;
    Ok(bytes)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, InputError> {
    serde_json::from_slice(&read_file(path)?).with_input_context(path.display())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, InputError> {
    silverbrook_key_file::parse_toml(&read_file(path)?).with_input_context(path.display())
}

/// `path`, or the `*.json` files in it if it is a directory.
pub fn list_json_files(path: &Path) -> Result<Vec<PathBuf>, InputError> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let entries = path.read_dir().with_input_context(path.display())?.map_ok(|entry| entry.path());
    let files =
        entries.filter_ok(|file| file.extension().is_some_and(|extension| extension == "json"));
    files.collect::<Result<_, _>>().with_input_context(path.display())
}

/// Prints a command's result as one line of standard output.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    Ok(StandardOutput.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}

/// Precedes the output of a secret: if standard output is a file, only its owner may read it.
pub fn restrict_stdout() -> anyhow::Result<()> {
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if stdout.metadata()?.is_file() {
        (stdout.set_permissions(PermissionsExt::from_mode(0o600)))
            .with_input_context("cannot set the file of standard output to mode 600")?;
    }
    Ok(())
}

/// Excludes other runs of `command` until the returned file is closed.
pub fn lock_file(path: &Path, command: &str) -> anyhow::Result<File> {
    let file = File::options().create(true).append(true).open(path);
    // Another user, such as root, may have created the file. A lock needs no write access.
    let file = file.or_else(|error| File::open(path).map_err(|_| error));
    let file = file.with_input_context(format_args!("cannot create {}", path.display()))?;
    assign_owner(path);
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("{command} is already running in {}", get_parent(path).display())
        }
        Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn write_output(path: impl AsRef<Path>, text: &str) {
        OutputFile::create(path.as_ref(), |_| true).unwrap().commit_bytes(text.as_bytes()).unwrap();
    }

    #[test]
    fn unwritable_lock_file_is_usable_and_exclusive() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::set_permissions(&file, Permissions::from_mode(0o444)).unwrap();
        // Root ignores the mode, but cannot open a running executable for writing.
        for path in [file.path(), &std::env::current_exe().unwrap()] {
            let _lock = lock_file(path, "a test").unwrap();
            assert!(lock_file(path, "a test").unwrap_err().to_string().contains("already running"));
        }
    }

    #[test]
    fn replaced_output_keeps_its_mode() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for mode in [0o600, 0o664] {
            std::fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
            write_output(&file, "rows");
            assert_eq!(file.path().metadata().unwrap().mode() & 0o777, mode);
        }
    }

    #[test]
    fn output_to_a_descriptor_of_a_file_is_appended() {
        let mut log = tempfile::NamedTempFile::new().unwrap();
        log.write_all(b"log ").unwrap();
        write_output(format!("/dev/fd/{}", log.as_raw_fd()), "rows");
        assert_eq!(read_file(log.path()).unwrap(), b"log rows");
    }

    #[test]
    fn output_goes_through_a_symbolic_link() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        write_file(&target, "old").unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        write_output(&link, "new");
        assert!(link.is_symlink());
        assert_eq!(read_file(&target).unwrap(), b"new");
    }

    #[test]
    fn output_may_be_a_pipe_but_not_a_directory() {
        let (reader, writer) = io::pipe().unwrap();
        write_output(format!("/dev/fd/{}", writer.as_raw_fd()), "rows");
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "rows");
        assert!(OutputFile::create(tempfile::tempdir().unwrap().path(), |_| true).is_err());
    }
}
