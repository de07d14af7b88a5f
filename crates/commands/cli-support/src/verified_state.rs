//! Stores the height and the epochs that a session has verified, in its profile's state directory.
//!
//! Every output of [`crate::files`] first calls [`store_verified_states`]. So however the process
//! ends, no later command reads a state older than one that this process has shown.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silverbrook_client::{Client, HeightRecord};
use silverbrook_types::{Digest, Epoch, EpochHistory, Height, Timeline};

use crate::counter_file::CounterFile;
use crate::epoch_cache::EpochCache;
use crate::session::Session;
use crate::state_directory::{StateDirectory, assign_owner, is_writable};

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
    /// Whether a stored height was found.
    has_record: bool,
}

struct StateFiles {
    height: CounterFile,
    /// Holds a height, the timeline and the digest of its header. It counts only while that height is the
    /// stored one, which may have been copied from another host, so it needs no fsync.
    height_epoch_path: PathBuf,
    written_record: Option<HeightRecord>,
    /// A greater height from another directory.
    imported_record: Option<HeightRecord>,
    /// See [`Client::get_known_account_count`]. It also covers retired numbers, and outlasts the deletion
    /// of the other files after a discarded seal.
    account_count: CounterFile,
    /// The latest epoch at the last store.
    known_epoch: Epoch,
    epoch_cache: EpochCache,
}

impl StateGuard {
    /// Raises the verified height of `client` to the greatest one that is stored in `directory` or
    /// `other_paths`.
    pub(crate) fn new(
        client: &Client,
        directory: &StateDirectory,
        other_paths: &[PathBuf],
        epoch_cache: EpochCache,
    ) -> Self {
        let write_error = directory.prepare_writes().err().map(|error| {
            format!(
                "cannot store the verified height in {} or in the user's state directory: {error}; \
                 set XDG_STATE_HOME to a writable directory",
                directory.profile_directory.display()
            )
        });
        let [height_path, height_epoch_path, accounts_path] =
            get_paths(client, directory.get_path());
        let (height, account_count) =
            (CounterFile::open(height_path), CounterFile::open(accounts_path));
        let stored_height = Height(height.get_value().unwrap_or_default());
        client.raise_verified_height(stored_height);
        raise_account_count(client, &account_count);
        let written_record = read_header_file(&height_epoch_path, stored_height, client.epochs());
        written_record.into_iter().for_each(|record| client.raise_persistent_height(record));
        let files = Arc::new(Mutex::new(StateFiles {
            height,
            height_epoch_path,
            account_count,
            written_record,
            imported_record: None,
            known_epoch: client.epochs().get_latest().epoch(),
            epoch_cache,
        }));
        let has_record = files.lock().height.get_value().is_some();
        let mut guard = Self {
            client: Arc::new(client.clone()),
            files: files.clone(),
            write_error,
            has_record,
        };
        client.set_state_store(move |client| files.lock().store_state(client));
        guard.discard_height_above_restart();
        for path in other_paths {
            guard.has_record |= guard.files.lock().import_state(client, path);
        }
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
    /// Returns whether `directory` has a height. This process cannot lower that one after a restart.
    fn import_state(&mut self, client: &Client, directory: &Path) -> bool {
        let [height_path, header_path, accounts_path] = get_paths(client, directory);
        raise_account_count(client, &CounterFile::load(accounts_path));
        let Some(height) = CounterFile::load(height_path).get_value().map(Height) else {
            return false;
        };
        let mut record = read_header_file(&header_path, height, client.epochs())
            .unwrap_or(HeightRecord { height, timeline: Timeline::default(), header_digest: None });
        if let Some(height) = record.find_discarding_restart(client.epochs()) {
            record = HeightRecord {
                height,
                timeline: client.epochs().get_timeline(),
                header_digest: None,
            };
        }
        if record.height > client.get_verified_height() {
            client.raise_verified_height(record.height);
            client.raise_persistent_height(record);
            self.imported_record = Some(record);
        }
        true
    }

    fn discard_height_above_restart(&mut self, client: &Client) {
        let find_restart = |record: Option<HeightRecord>| {
            Some((record?.height, record?.find_discarding_restart(client.epochs())?))
        };
        // Another process of this profile may have replaced the files since this one has read them.
        if let Some((height, restart_height)) =
            find_restart(self.imported_record).or(find_restart(self.written_record))
        {
            tracing::warn!(
                "the ledger was restarted after height {restart_height}, but this profile had \
                 verified height {height}; the transfers in between are lost, so reconcile them"
            );
            client.discard_verified_height(height, restart_height);
            (self.written_record, self.imported_record) = (None, None);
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
        let retired_count = client.epochs().get_latest().descriptor.count_used_numbers();
        if let count @ 1.. = client.get_known_account_count().max(retired_count) {
            self.account_count.raise_value(count.into());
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
                let path = &self.height_epoch_path;
                let is_new = !is_writable(path);
                if is_new {
                    _ = std::fs::remove_file(path);
                }
                std::fs::write(path, format!("{height} {TIMELINE_PREFIX}{timeline}{digest}\n"))?;
                if is_new {
                    assign_owner(path);
                }
                Ok(())
            });
        }
    }
}

impl Session {
    /// The digest of the header at the client's verified height, if it is stored.
    pub fn read_verified_digest(&self) -> Option<Digest> {
        let (files, height) = (self.state_guard.files.lock(), self.client.get_verified_height());
        let stored = read_header_file(&files.height_epoch_path, height, self.client.epochs());
        stored.or(files.imported_record.filter(|record| record.height == height))?.header_digest
    }

    /// False if no command has verified a height with this profile, or its state is elsewhere.
    pub fn has_stored_height(&self) -> bool {
        self.state_guard.has_record
    }
}

fn get_paths(client: &Client, directory: &Path) -> [PathBuf; 3] {
    let genesis_root = client.epochs().genesis_root().to_string();
    ["verified-height", "verified-epoch", "used-accounts"]
        .map(|name| directory.join(format!("{name}-{genesis_root:.16}")))
}

fn raise_account_count(client: &Client, file: &CounterFile) {
    let count = file.get_value().and_then(|count| count.try_into().ok());
    client.raise_known_account_count(count.unwrap_or_default());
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
