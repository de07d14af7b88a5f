//! Stores the height and the epochs that a session has verified, beside its profile.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silverbrook_client::Client;
use silverbrook_types::Height;

use crate::epoch_cache::EpochCache;
use crate::files::sync_parent;

/// The clients of the open sessions of this process.
static CLIENTS: Mutex<Vec<Weak<Client>>> = Mutex::new(Vec::new());

/// Keeps a client in [`CLIENTS`], and stores its state once more when it is dropped.
pub(crate) struct StateGuard(Arc<Client>);

/// Holds one decimal number, which only rises. Several processes may share it.
struct HeightFile {
    path: PathBuf,
    /// The file is known to hold at least this height.
    stored_height: Height,
    has_warned: bool,
}

impl StateGuard {
    /// Raises the verified height of `client` to the one that is stored in `directory`.
    pub(crate) fn new(client: &Client, directory: &Path, epoch_cache: EpochCache) -> Self {
        let genesis_root = client.epochs().genesis_root().to_string();
        let height_file =
            HeightFile::load(directory.join(format!("verified-height-{genesis_root:.16}")));
        client.raise_verified_height(height_file.stored_height);
        let files = Mutex::new((height_file, epoch_cache));
        client.set_state_store(move |client| {
            let (height_file, epoch_cache) = &mut *files.lock();
            height_file.store_height(client.get_verified_height());
            epoch_cache.store(client.get_addresses());
        });
        let client = Arc::new(client.clone());
        let mut clients = CLIENTS.lock();
        clients.retain(|client| client.strong_count() > 0);
        clients.push(Arc::downgrade(&client));
        Self(client)
    }
}

impl Drop for StateGuard {
    fn drop(&mut self) {
        self.0.store_verified_state();
    }
}

/// Blocks until the state of every open session is durable. Without a change it does no I/O.
pub(crate) fn store_verified_states() {
    let clients = Vec::from_iter(CLIENTS.lock().iter().filter_map(Weak::upgrade));
    clients.iter().for_each(|client| client.store_verified_state());
}

impl HeightFile {
    fn load(path: PathBuf) -> Self {
        let result = File::open(&path).and_then(|file| {
            file.lock_shared()?;
            read_height(&file)
        });
        let mut height_file = Self { path, stored_height: Height(0), has_warned: false };
        match result {
            Ok(height) => height_file.stored_height = height,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => height_file.warn_once(&error),
        }
        height_file
    }

    /// A command still works without the file, as in a read-only directory.
    fn store_height(&mut self, height: Height) {
        if height > self.stored_height {
            match self.write_height(height) {
                Ok(()) => self.stored_height = height,
                Err(error) => self.warn_once(&error),
            }
        }
    }

    fn write_height(&self, height: Height) -> io::Result<()> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        file.lock()?;
        let previous_height = read_height(&file)?;
        if height > previous_height {
            let text = format!("{height}\n");
            file.write_all_at(text.as_bytes(), 0)?;
            if previous_height == Height(0) {
                // The file is new, or holds damaged text that may be longer.
                file.set_len(text.len() as u64)?;
                sync_parent(&self.path)?;
            }
        }
        // Other processes need not wait for the disk.
        file.unlock()?;
        file.sync_data()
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

fn read_height(mut file: &File) -> io::Result<Height> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim().parse().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_height_only_rises_and_replaces_damaged_text() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, b"damaged \xff text").unwrap();
        let [mut first, mut second] = [(); 2].map(|()| HeightFile::load(file.path().into()));
        first.store_height(Height(12));
        second.store_height(Height(9));
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "12\n");
    }
}
