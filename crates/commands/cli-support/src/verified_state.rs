//! Stores the height and the epochs that a session has verified, beside its profile.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silverbrook_client::Client;
use silverbrook_types::Height;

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
    /// At least the epoch of the certificate of `height`. Earlier releases did not store it.
    height_epoch: CounterFile,
    epoch_cache: EpochCache,
}

impl StateGuard {
    /// Raises the verified height of `client` to the one that is stored in `directory`.
    pub(crate) fn new(client: &Client, directory: &Path, epoch_cache: EpochCache) -> Self {
        let genesis_root = client.epochs().genesis_root().to_string();
        let [height, height_epoch] = ["verified-height", "verified-epoch"]
            .map(|name| CounterFile::load(directory.join(format!("{name}-{genesis_root:.16}"))));
        client.raise_verified_height(Height(height.get_value().unwrap_or_default()));
        let files = Arc::new(Mutex::new(StateFiles { height, height_epoch, epoch_cache }));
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
        let mut files = self.files.lock();
        let stored = files.height.get_value().map(Height).zip(files.height_epoch.get_value());
        let Some((height, epoch)) = stored else { return };
        let later_seals = self.client.epochs().list_all_seals().into_iter().skip(epoch as usize);
        let restart_height = later_seals.filter_map(|link| Some(link.seal.find_restart()?.0)).min();
        if let Some(restart_height) = restart_height.filter(|&restart| restart < height) {
            tracing::warn!(
                "the ledger was restarted after height {restart_height}, but this profile had \
                 verified height {height}; the transfers in between are lost, so reconcile them"
            );
            self.client.discard_verified_height(height, restart_height);
            files.height.lower_value(restart_height.0);
        }
    }
}

impl Drop for StateGuard {
    fn drop(&mut self) {
        self.client.store_verified_state();
    }
}

impl StateFiles {
    fn store_state(&mut self, client: &Client) {
        let Height(height) = client.get_verified_height();
        if height > 0 {
            // The epoch comes first, so that a crash cannot make a later height look discarded.
            if let Some(header) = client.get_highest_header()
                && Some(header.height.0) >= self.height.get_value()
            {
                self.height_epoch.raise_value(header.epoch.0.into());
            }
            self.height.raise_value(height);
        }
        self.epoch_cache.store(client.get_addresses());
    }
}

/// Blocks until the state of every open session is durable. Without a change it does no I/O.
pub(crate) fn store_verified_states() {
    let clients = Vec::from_iter(CLIENTS.lock().iter().filter_map(Weak::upgrade));
    clients.iter().for_each(|client| client.store_verified_state());
}
