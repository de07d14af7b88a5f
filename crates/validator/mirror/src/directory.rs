//! The data directory of a mirror: its layout, its genesis, and what a restart of the ledger does to it.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use silverbrook_atomic_file::replace_file;
use silverbrook_client::{Client, HistoryReader, LedgerPoint};
use silverbrook_read_store::{CertifiedState, GenesisFiles, StorageConfig};
use silverbrook_runtime::NodeError;
use silverbrook_storage::{
    LockedDirectory, Recovered, Storage, StorageError, check_archive_directory,
    initialize_archive_directory, is_pruned,
};
use silverbrook_types::{
    CertifiedSeal, Epoch, EpochHistory, GenesisDescriptor, Height, SealError, encode_accounts_file,
};
use tokio::task::block_in_place;

use crate::progress::Progress;

const STORE_NAME: &str = "store";
const ARCHIVES_NAME: &str = "archives";
const GENESIS_NAME: &str = "genesis";
const KEYS_NAME: &str = "keys";
const TOKEN_NAME: &str = "token";
const GENESIS_TIMEOUT: Duration = Duration::from_secs(60);
const GENESIS_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct MirrorDirectory(pub PathBuf);

impl MirrorDirectory {
    /// It has the files of a validator's `data_dir`.
    pub fn get_store_path(&self) -> PathBuf {
        self.0.join(STORE_NAME)
    }

    /// The default of `archive_dir`.
    pub fn get_archive_path(&self) -> PathBuf {
        self.0.join(ARCHIVES_NAME)
    }

    pub(crate) fn get_key_log_path(&self) -> PathBuf {
        self.0.join(KEYS_NAME)
    }

    pub fn get_genesis_files(&self) -> GenesisFiles {
        let directory = self.0.join(GENESIS_NAME);
        GenesisFiles {
            genesis_file: directory.join("genesis.json"),
            accounts_file: directory.join("accounts.bin"),
        }
    }

    /// Returns the path of the default token file, which it creates if it is missing.
    pub(crate) fn prepare_token_file(&self) -> Result<PathBuf, NodeError> {
        let path = self.0.join(TOKEN_NAME);
        let write_token = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
            writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
            file.as_file().sync_all()?;
            file.persist_noclobber(&path).map_err(std::io::Error::from)
        };
        if !path.exists() {
            write_token().map_err(|error| NodeError::from_file(&path, error))?;
        }
        tracing::info!(?path, "reads need the bearer token in this file");
        Ok(path)
    }

    /// Creates the directories and the genesis descriptor, and sets `config.archive_dir`. Fails if the
    /// directory has another use or ledger.
    pub(crate) fn prepare(
        &self,
        epochs: &EpochHistory,
        config: &mut StorageConfig,
    ) -> Result<(), NodeError> {
        let (path, genesis_root) = (self.get_genesis_files().genesis_file, epochs.genesis_root());
        let is_own_archive = config.archive_dir.is_none();
        let archives = config.archive_dir.get_or_insert_with(|| self.get_archive_path()).clone();
        config.validate()?;
        let bytes = std::fs::read(&path).unwrap_or_default();
        let stored =
            serde_json::from_slice::<GenesisDescriptor>(&bytes).map(|it| it.compute_root());
        match stored {
            Ok(root) if root != genesis_root => {
                let reason = format!("it mirrors the ledger {root}, expected {genesis_root}");
                return Err(NodeError::from_file(&self.0, reason));
            }
            Ok(_) => {}
            Err(_) => self.check_unused()?,
        }
        // An empty directory may be the mount point of an absent volume.
        match check_archive_directory(&archives, genesis_root) {
            Err(StorageError::UninitializedArchiveDirectory { .. }) => {
                // The store can fill a new directory of its own again, unless it is pruned.
                let store = self.get_store_path();
                if store.exists() && (!is_own_archive || is_pruned(&store, genesis_root)?) {
                    let reason = "it has no archives; mount its volume, or move the earlier \
                                  archive directory there";
                    return Err(NodeError::from_file(archives, reason));
                }
                initialize_archive_directory(&archives, genesis_root)?;
            }
            result => drop(result?),
        }
        let write_descriptor = || {
            std::fs::create_dir_all(self.0.join(GENESIS_NAME))?;
            replace_file(&path, &serde_json::to_vec_pretty(epochs.genesis())?)
        };
        match stored {
            Ok(_) => Ok(()),
            Err(_) => write_descriptor().map_err(|error| NodeError::from_file(&path, error)),
        }
    }

    fn check_unused(&self) -> Result<(), NodeError> {
        let own_names =
            [STORE_NAME, ARCHIVES_NAME, GENESIS_NAME, KEYS_NAME, TOKEN_NAME, "lost+found"];
        let mut entries = std::fs::read_dir(&self.0).into_iter().flatten().flatten();
        match entries.find(|entry| own_names.iter().all(|name| entry.file_name() != *name)) {
            Some(entry) if !self.get_store_path().exists() => {
                let name = entry.file_name();
                let reason =
                    format!("it holds {name:?}; expected an empty directory or a mirror's");
                Err(NodeError::from_file(&self.0, reason))
            }
            _ => Ok(()),
        }
    }

    /// Opens the store, and returns it with a separate copy of the longer of its chain and `known`. It
    /// first moves aside what a restart in `known` has discarded.
    pub(crate) fn open_store(
        &self,
        known: &EpochHistory,
        config: &StorageConfig,
    ) -> Result<(Storage, Recovered, EpochHistory), NodeError> {
        let (path, mut moved_epoch) = (self.get_store_path(), None);
        loop {
            let (storage, recovered) =
                Storage::open(&path, known.genesis_root(), config.create_options())?;
            let stored = known.copy_through(Epoch(0));
            storage.load_epochs(&stored)?;
            let merged = known.append_trusted_seals(&stored.list_all_seals());
            let epochs = known.copy_through(known.get_latest().epoch());
            let restarts = epochs.list_restarts();
            let error = match merged
                .clone()
                .map_err(StorageError::from)
                .and_then(|()| storage.write_epochs(&epochs))
            {
                Ok(()) => return Ok((storage, recovered, epochs)),
                Err(error) => error,
            };
            let is_cause = |link: &&CertifiedSeal| match merged {
                Err(SealError::Conflict(epoch)) => link.seal.epoch == epoch,
                _ => matches!(error, StorageError::DiscardedHeight { restart_height, .. }
                    if restart_height == link.header().height && Some(link.seal.epoch) > moved_epoch),
            };
            let restart = restarts.iter().find(is_cause);
            let Some(link) = restart.filter(|link| Some(link.seal.epoch) != moved_epoch) else {
                return Err(error.into());
            };
            drop(storage);
            let height = link.seal.find_unchanged_height().unwrap_or(link.header().height);
            let directory = LockedDirectory::open(&path, known.genesis_root())?;
            let digest = link.header().compute_digest();
            let target = directory.move_discarded_data(link.seal.epoch, height, digest)?;
            tracing::warn!(
                ?target,
                "a restart of the ledger has discarded the heights above {height}; moved them aside"
            );
            moved_epoch = Some(link.seal.epoch);
        }
    }
}

/// Downloads the genesis accounts, unless the directory has them intact.
pub(crate) async fn fetch_genesis(
    directory: &MirrorDirectory,
    client: &Client,
    progress: &Progress,
) -> Result<(), NodeError> {
    let files = directory.get_genesis_files();
    if block_in_place(|| CertifiedState::load_genesis(&files, client.epochs()).is_ok()) {
        return Ok(());
    }
    let reader = HistoryReader::new(client, None, GENESIS_TIMEOUT);
    let table = loop {
        match reader.read_accounts(LedgerPoint::Height(Height(0))).await {
            Ok(table) => break table,
            Err(error) => {
                progress.report_failure(format!("cannot read the genesis accounts: {error}"))
            }
        }
        tokio::time::sleep(GENESIS_RETRY_DELAY).await;
    };
    let path = &files.accounts_file;
    block_in_place(|| replace_file(path, &encode_accounts_file(table.accounts())))
        .map_err(|error| NodeError::from_file(path, error))
}
