//! Stores the height and the epochs that a session has verified, beside its profile.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::fs::Access;
use silverbrook_client::{Client, HeightRecord};
use silverbrook_types::{Digest, Epoch, EpochHistory, Height};

use crate::counter_file::CounterFile;
use crate::epoch_cache::EpochCache;
use crate::files::get_parent;
use crate::session::Session;

/// Format version 4 has the number of an epoch in the place of this prefix and the timeline.
const TIMELINE_PREFIX: &str = "timeline";

/// The clients of the open sessions of this process.
static CLIENTS: Mutex<Vec<Weak<Client>>> = Mutex::new(Vec::new());

/// Keeps a client in [`CLIENTS`], and stores its state once more when it is dropped.
pub(crate) struct StateGuard {
    client: Arc<Client>,
    files: Arc<Mutex<StateFiles>>,
    /// Why no height can be stored.
    pub write_error: Option<String>,
}

struct StateFiles {
    height: CounterFile,
    /// Holds a height, the timeline and the digest of its header. It counts only while that height is the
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
        let own_paths = get_paths(client, directory);
        let writable_paths = select_writable_paths(client, directory);
        let write_error = writable_paths.as_ref().err().map(|error| {
            format!(
                "cannot store the verified height in {} or in the user's state directory: {error}; \
                 set XDG_STATE_HOME to a writable directory",
                directory.display()
            )
        });
        let [height_path, height_epoch_path] = writable_paths.unwrap_or(own_paths);
        let height = CounterFile::load(height_path);
        let stored_height = Height(height.get_value().unwrap_or_default());
        client.raise_verified_height(stored_height);
        let written_record = read_header_file(&height_epoch_path, stored_height, client.epochs());
        written_record.into_iter().for_each(|record| client.raise_persistent_height(record));
        let files = Arc::new(Mutex::new(StateFiles {
            height,
            height_epoch_path,
            written_record,
            known_epoch: client.epochs().get_latest().epoch(),
            epoch_cache,
        }));
        let guard = Self { client: Arc::new(client.clone()), files: files.clone(), write_error };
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
        let find_restart = |record: Option<HeightRecord>| {
            Some((record?.height, record?.find_discarding_restart(client.epochs())?))
        };
        // Another process of this profile may have replaced the files since this one has read them.
        if let Some((height, restart_height)) = find_restart(self.written_record) {
            tracing::warn!(
                "the ledger was restarted after height {restart_height}, but this profile had \
                 verified height {height}; the transfers in between are lost, so reconcile them"
            );
            client.discard_verified_height(height, restart_height);
            self.written_record = None;
        }
        let stored = (self.height.get_value().map(Height))
            .and_then(|height| read_header_file(&self.height_epoch_path, height, client.epochs()));
        // A process that has itself read a discarded height would store it again.
        if let Some((_, restart_height)) = find_restart(stored)
            && client.find_discarded_height().is_none()
        {
            self.height.lower_value(restart_height.0);
            _ = std::fs::remove_file(&self.height_epoch_path);
        }
    }

    fn store_state(&mut self, client: &Client) {
        // The validators may have shown the restart only after the session's start.
        let epoch = client.epochs().get_latest().epoch();
        if std::mem::replace(&mut self.known_epoch, epoch) != epoch {
            self.discard_height_above_restart(client);
        }
        if let Some(record) = client.get_persistent_height().filter(|record| record.height.0 > 0) {
            self.store_record(record);
        }
        self.epoch_cache.store(client.get_known_addresses());
    }

    fn store_record(&mut self, record: HeightRecord) {
        let HeightRecord { height, timeline, header_digest } = record;
        self.height.raise_value(height.0);
        if Some(height.0) == self.height.get_value()
            && self.written_record.replace(record) != Some(record)
        {
            let digest = header_digest.map(|digest| format!(" {digest}")).unwrap_or_default();
            // Without the file, a restart only does not lower the height.
            _ = self.height.run_if_stored(height.0, || {
                std::fs::write(
                    &self.height_epoch_path,
                    format!("{height} {TIMELINE_PREFIX}{timeline}{digest}\n"),
                )
            });
        }
    }
}

impl Session {
    /// The digest of the header at the client's verified height, if it is stored.
    pub fn read_verified_digest(&self) -> Option<Digest> {
        let path = self.state_guard.files.lock().height_epoch_path.clone();
        read_header_file(&path, self.client.get_verified_height(), self.client.epochs())?
            .header_digest
    }
}

fn get_paths(client: &Client, directory: &Path) -> [PathBuf; 2] {
    let genesis_root = client.epochs().genesis_root().to_string();
    ["verified-height", "verified-epoch"]
        .map(|name| directory.join(format!("{name}-{genesis_root:.16}")))
}

/// The files of a profile whose `directory` is read-only are in the user's state directory.
fn select_writable_paths(client: &Client, directory: &Path) -> io::Result<[PathBuf; 2]> {
    let own_paths = get_paths(client, directory);
    let check_paths = |[height_path, _]: &[PathBuf; 2]| {
        let path = if height_path.exists() { height_path } else { get_parent(height_path) };
        rustix::fs::access(path, Access::WRITE_OK)
    };
    if check_paths(&own_paths).is_ok() {
        return Ok(own_paths);
    }
    let profile_digest =
        Digest::compute("profile", &directory.canonicalize()?.as_os_str().as_encoded_bytes());
    let state_directory =
        xdg::BaseDirectories::new().get_state_home().ok_or(io::ErrorKind::NotFound)?;
    let state_directory =
        state_directory.join(format!("silverbrook/{:.16}", profile_digest.to_string()));
    std::fs::create_dir_all(&state_directory)?;
    let paths = get_paths(client, &state_directory);
    check_paths(&paths)?;
    if !paths[0].exists() {
        for (source, target) in
            own_paths.iter().zip(&paths).rev().filter(|(source, _)| source.exists())
        {
            std::fs::write(target, std::fs::read(source)?)?;
        }
    }
    Ok(paths)
}

/// `None` unless the file is that of `height`.
fn read_header_file(path: &Path, height: Height, epochs: &EpochHistory) -> Option<HeightRecord> {
    let text = std::fs::read_to_string(path).ok()?;
    let mut fields = text.strip_prefix(&format!("{height} "))?.strip_suffix('\n')?.split(' ');
    let field = fields.next()?;
    let timeline = match field.strip_prefix(TIMELINE_PREFIX) {
        Some(timeline) => timeline.parse().ok()?,
        None => epochs.get_timeline_at(Epoch(field.parse().ok()?)),
    };
    Some(HeightRecord {
        height,
        timeline,
        header_digest: fields.next().and_then(|field| field.parse().ok()),
    })
}

/// Blocks until the state of every open session is durable. Without a change it does no I/O.
pub(crate) fn store_verified_states() {
    let clients = Vec::from_iter(CLIENTS.lock().iter().filter_map(Weak::upgrade));
    clients.iter().for_each(|client| client.store_verified_state());
}
