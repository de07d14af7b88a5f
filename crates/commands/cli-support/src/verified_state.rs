//! Stores the height and the epochs that a session has verified, beside its profile.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silverbrook_client::{Client, HeightRecord};
use silverbrook_types::{Digest, Epoch, Height};

use crate::counter_file::CounterFile;
use crate::epoch_cache::EpochCache;
use crate::session::Session;

/// The clients of the open sessions of this process.
static CLIENTS: Mutex<Vec<Weak<Client>>> = Mutex::new(Vec::new());

/// Keeps a client in [`CLIENTS`], and stores its state once more when it is dropped.
pub(crate) struct StateGuard {
    client: Arc<Client>,
    files: Arc<Mutex<StateFiles>>,
}

struct StateFiles {
    height: CounterFile,
    /// Holds a height, and the epoch and digest of its header. It counts only while that height is the
    /// stored one, which may have been copied from another host, so it needs no fsync.
    height_epoch_path: PathBuf,
    written_record: Option<HeightRecord>,
    /// The latest epoch at the last store.
    known_epoch: Epoch,
    epoch_cache: EpochCache,
}

impl StateGuard {
    /// Raises the verified height of `client` to the one that is stored in `directory`.
    pub(crate) fn new(client: &Client, directory: &Path, epoch_cache: EpochCache) -> Self {
        let [height_path, height_epoch_path] = get_paths(client, directory);
        let height = CounterFile::load(height_path);
        let stored_height = Height(height.get_value().unwrap_or_default());
        client.raise_verified_height(stored_height);
        let written_record = read_header_file(&height_epoch_path, stored_height);
        written_record.into_iter().for_each(|record| client.raise_persistent_height(record));
        let files = Arc::new(Mutex::new(StateFiles {
            height,
            height_epoch_path,
            written_record,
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
    fn discard_height_above_restart(&mut self, client: &Client) {
        let Some(height) = self.height.get_value().map(Height) else { return };
        if let Some(record) = read_header_file(&self.height_epoch_path, height)
            && let Some(restart_height) = record.find_discarding_restart(client.epochs())
        {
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
        if let Some(record) = client.get_persistent_height().filter(|record| record.height.0 > 0) {
            self.store_record(record);
        }
        self.epoch_cache.store(client.get_known_addresses());
    }

    fn store_record(&mut self, record: HeightRecord) {
        let HeightRecord { height, epoch, header_digest } = record;
        self.height.raise_value(height.0);
        if Some(height.0) == self.height.get_value()
            && self.written_record.replace(record) != Some(record)
        {
            let digest = header_digest.map(|digest| format!(" {digest}")).unwrap_or_default();
            // Without the file, a restart only does not lower the height.
            _ = self.height.run_if_stored(height.0, || {
                std::fs::write(&self.height_epoch_path, format!("{height} {epoch}{digest}\n"))
            });
        }
    }
}

impl Session {
    /// The digest of the header at the client's verified height, if it is stored.
    pub fn read_verified_digest(&self) -> Option<Digest> {
        let [_, path] = get_paths(&self.client, &self.state_directory);
        read_header_file(&path, self.client.get_verified_height())?.header_digest
    }
}

fn get_paths(client: &Client, directory: &Path) -> [PathBuf; 2] {
    let genesis_root = client.epochs().genesis_root().to_string();
    ["verified-height", "verified-epoch"]
        .map(|name| directory.join(format!("{name}-{genesis_root:.16}")))
}

/// `None` unless the file is that of `height`.
fn read_header_file(path: &Path, height: Height) -> Option<HeightRecord> {
    let text = std::fs::read_to_string(path).ok()?;
    let mut fields = text.strip_prefix(&format!("{height} "))?.strip_suffix('\n')?.split(' ');
    let epoch = Epoch(fields.next()?.parse().ok()?);
    Some(HeightRecord {
        height,
        epoch,
        header_digest: fields.next().and_then(|field| field.parse().ok()),
    })
}

/// Blocks until the state of every open session is durable. Without a change it does no I/O.
pub(crate) fn store_verified_states() {
    let clients = Vec::from_iter(CLIENTS.lock().iter().filter_map(Weak::upgrade));
    clients.iter().for_each(|client| client.store_verified_state());
}
