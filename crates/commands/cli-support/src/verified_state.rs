//! Stores the height and the epochs that a session has verified, beside its profile.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silverbrook_client::Client;
use silverbrook_types::{Epoch, FinalityHeader, Height};

use crate::counter_file::CounterFile;
use crate::epoch_cache::EpochCache;

/// The clients of the open sessions of this process.
static CLIENTS: Mutex<Vec<Weak<Client>>> = Mutex::new(Vec::new());

/// Keeps a client in [`CLIENTS`], and stores its state once more when it is dropped.
pub(crate) struct StateGuard {
    client: Arc<Client>,
    files: Arc<Mutex<StateFiles>>,
}

struct StateFiles {
    height: CounterFile,
    /// Holds a height and the epoch of its certificate. It counts only while that height is the stored
    /// one, which may have been copied from another host, so it needs no fsync.
    height_epoch_path: PathBuf,
    written_height_epoch: Option<(Height, Epoch)>,
    /// The latest epoch at the last store.
    known_epoch: Epoch,
    epoch_cache: EpochCache,
}

impl StateGuard {
    /// Raises the verified height of `client` to the one that is stored in `directory`.
    pub(crate) fn new(client: &Client, directory: &Path, epoch_cache: EpochCache) -> Self {
        let genesis_root = client.epochs().genesis_root().to_string();
        let [height_path, height_epoch_path] = ["verified-height", "verified-epoch"]
            .map(|name| directory.join(format!("{name}-{genesis_root:.16}")));
        let height = CounterFile::load(height_path);
        client.raise_verified_height(Height(height.get_value().unwrap_or_default()));
        let files = Arc::new(Mutex::new(StateFiles {
            height,
            height_epoch_path,
            written_height_epoch: None,
            known_epoch: client.epochs().get_latest().epoch(),
            epoch_cache,
        }));
        let guard = Self { client: Arc::new(client.clone()), files: files.clone() };
        client.set_state_store(move |client| files.lock().store_state(client));
        guard.discard_height_above_restart();
        let mut clients = CLIENTS.lock();
        clients.retain(|client| client.strong_count() > 0);
        clients.push(Arc::downgrade(&guard.client));
        guard
    }

    /// Reads would wait for a stored height that a quorum's restart has discarded.
    pub(crate) fn discard_height_above_restart(&self) {
        self.files.lock().discard_height_above_restart(&self.client);
    }
}

impl Drop for StateGuard {
    fn drop(&mut self) {
        self.client.store_verified_state();
    }
}

impl StateFiles {
    fn read_height_epoch(&self) -> Option<(Height, Epoch)> {
        let height = Height(self.height.get_value()?);
        let text = std::fs::read_to_string(&self.height_epoch_path).ok()?;
        let epoch = text.strip_prefix(&format!("{height} "))?.strip_suffix('\n')?.parse().ok()?;
        Some((height, Epoch(epoch)))
    }

    fn discard_height_above_restart(&mut self, client: &Client) {
        let Some((height, epoch)) = self.read_height_epoch() else { return };
        let later_seals = client.epochs().list_all_seals().into_iter().skip(epoch.as_usize());
        let restart_height = later_seals.filter_map(|link| Some(link.seal.find_restart()?.0)).min();
        if let Some(restart_height) = restart_height.filter(|&restart| restart < height) {
            tracing::warn!(
                "the ledger was restarted after height {restart_height}, but this profile had \
                 verified height {height}; the transfers in between are lost, so reconcile them"
            );
            client.discard_verified_height(height, restart_height);
            self.height.lower_value(restart_height.0);
            _ = std::fs::remove_file(&self.height_epoch_path);
        }
    }

    fn store_state(&mut self, client: &Client) {
        // The validators may have shown the restart only after the session's start.
        let epoch = client.epochs().get_latest().epoch();
        if std::mem::replace(&mut self.known_epoch, epoch) != epoch
            && client.get_highest_header().is_none()
        {
            self.discard_height_above_restart(client);
        }
        let Height(height) = client.get_verified_height();
        if height > 0 {
            self.height.raise_value(height);
        }
        if let Some(FinalityHeader { height, epoch, .. }) = client.get_highest_header()
            && Some(height.0) == self.height.get_value()
            && self.written_height_epoch.replace((height, epoch)) != Some((height, epoch))
        {
            // Without the file, a restart only does not lower the height.
            _ = self.height.run_if_stored(height.0, || {
                std::fs::write(&self.height_epoch_path, format!("{height} {epoch}\n"))
            });
        }
        self.epoch_cache.store(client.get_addresses());
    }
}

/// Blocks until the state of every open session is durable. Without a change it does no I/O.
pub(crate) fn store_verified_states() {
    let clients = Vec::from_iter(CLIENTS.lock().iter().filter_map(Weak::upgrade));
    clients.iter().for_each(|client| client.store_verified_state());
}
