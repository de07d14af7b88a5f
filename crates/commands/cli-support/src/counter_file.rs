//! A file with one decimal number, which several processes may raise.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::files::{get_parent, sync_parent};
use crate::state_directory::{assign_owner, is_writable};

/// A failed write, as on a full disk, does not withhold the result of a command.
pub(crate) struct CounterFile {
    path: PathBuf,
    /// The last value that this process has read or stored. `None` for a missing or damaged file.
    value: Option<u64>,
    has_warned: bool,
}

impl CounterFile {
    pub fn load(path: PathBuf) -> Self {
        let result = File::open(&path).and_then(|file| {
            file.lock_shared()?;
            read_value(&file)
        });
        let mut counter = Self { path, value: None, has_warned: false };
        match result {
            Ok(value) => counter.value = value,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => counter.warn_once(&error),
        }
        counter
    }

    /// Like [`Self::load`], but first replaces a file that this user cannot write, as root may have left.
    pub fn open(path: PathBuf) -> Self {
        let mut counter = Self::load(path);
        if counter.path.exists() && !is_writable(&counter.path) {
            let text = counter.value.map(|value| format!("{value}\n")).unwrap_or_default();
            let replacement = tempfile::NamedTempFile::new_in(get_parent(&counter.path));
            let result = replacement.and_then(|mut file| {
                file.write_all(text.as_bytes())?;
                file.as_file().sync_all()?;
                Ok(file.persist(&counter.path)?)
            });
            if let Err(error) = result.map(drop) {
                counter.warn_once(&error);
            }
        }
        counter
    }

    pub fn get_value(&self) -> Option<u64> {
        self.value
    }

    pub fn raise_value(&mut self, value: u64) {
        if Some(value) > self.value {
            self.store_value(value, |current| Some(value) > current);
        }
    }

    /// Leaves a file that another process has changed meanwhile.
    pub fn lower_value(&mut self, value: u64) {
        let expected = self.value.replace(value);
        self.store_value(value, |current| current == expected);
    }

    /// Runs `action` if the file holds `value`, which no process changes meanwhile.
    pub fn run_if_stored(
        &self,
        value: u64,
        action: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let file = File::open(&self.path)?;
        file.lock_shared()?;
        if read_value(&file)? == Some(value) { action() } else { Ok(()) }
    }

    fn store_value(&mut self, value: u64, is_replaced: impl Fn(Option<u64>) -> bool) {
        let write_file = || {
            let mut options = File::options();
            let file =
                options.read(true).write(true).create(true).truncate(false).open(&self.path)?;
            file.lock()?;
            let current = read_value(&file)?;
            let is_written = is_replaced(current);
            if is_written {
                let text = format!("{value}\n");
                file.write_all_at(text.as_bytes(), 0)?;
                if current.is_none_or(|current| current > value) {
                    // The file is new, or its text may be longer.
                    file.set_len(text.len() as u64)?;
                    assign_owner(&self.path);
                    sync_parent(&self.path)?;
                }
            }
            // Other processes need not wait for the disk.
            file.unlock()?;
            file.sync_data().map(|()| if is_written { Some(value) } else { current })
        };
        match write_file() {
            Ok(stored) => self.value = stored,
            Err(error) => self.warn_once(&error),
        }
    }

    fn warn_once(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "cannot use {}: {error}; pass --min-height to keep reads monotonic",
                self.path.display()
            );
        }
    }
}

fn read_value(mut file: &File) -> io::Result<Option<u64>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_process_lowers_nothing_and_damaged_text_is_replaced() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, b"damaged \xff text").unwrap();
        let [mut first, mut second, mut third] =
            [(); 3].map(|()| CounterFile::load(file.path().into()));
        first.raise_value(12);
        second.lower_value(3);
        third.raise_value(9);
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "12\n");
        second.run_if_stored(3, || panic!("the file holds 12")).unwrap();
        first.lower_value(3);
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "3\n");
    }
}
