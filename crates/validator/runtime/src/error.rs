//! The errors that keep a node from starting, or that stop it.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use silverbrook_key_file::KeyFileError;
use silverbrook_storage::StorageError;
use silverbrook_types::{Epoch, GenesisError, GrantRootError, Height, StateRoot};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot use {}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error(transparent)]
    Grants(#[from] GrantRootError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    ProofParameters(#[from] silverbrook_selector::UnknownParametersError),
    #[error(transparent)]
    StaleKeys(#[from] silverbrook_selector::StaleKeysError),
    #[error(
        "cannot use {}: no validator in epoch {epoch} has these keys; {}", key_file.display(),
        if *is_final {
            "they were rotated, the member was removed or has not been added yet, or they belong to another ledger"
        } else {
            "a later epoch may have them, but too few peers have answered; put the present addresses of running validators into `peers`"
        }
    )]
    NotValidator { key_file: PathBuf, epoch: Epoch, is_final: bool },
    #[error(
        "epoch {epoch} has rules version {actual}, but this release ends at version {max}; install a later release"
    )]
    RulesVersion { epoch: Epoch, actual: u16, max: u16 },
    #[error(
        "a quorum has restarted the ledger after height {restart_height}, and so has discarded the seal \
         of epoch {epoch} in data_dir, which may alone hold the later transfers. If the ledger has not \
         resumed yet, propose a restart from this validator. If it has, or if that proposal is not after a \
         greater height, give up the seal and its changes: move data_dir aside, and start again"
    )]
    DiscardedSeal { epoch: Epoch, restart_height: Height },
    #[error("the unfinalized heights of the restart are invalid: {0}")]
    UnfinalizedHeights(String),
    #[error("cannot listen on {address}: {reason}")]
    Listen { address: SocketAddr, reason: io::Error },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot start from the stored state: {0}")]
    Recovery(String),
    #[error(
        "the accounts at height {height} hash to {actual}, but the certified state root is \
         {expected}; move data_dir aside and restart to recover from peers"
    )]
    RootMismatch { height: Height, expected: StateRoot, actual: StateRoot },
    #[error("cannot update the accounts to height {height}: {reason}")]
    State { height: Height, reason: String },
    #[error("cannot execute the batch at height {height}: {reason}")]
    Proving { height: Height, reason: String },
    #[error("a safety assumption is broken: {0}")]
    Halted(String),
    #[error("{0} panicked")]
    Panic(&'static str),
    #[error("cannot {action}: {reason}")]
    System { action: &'static str, reason: String },
}

impl From<KeyFileError> for NodeError {
    fn from(KeyFileError { path, reason }: KeyFileError) -> Self {
        Self::File { path, reason }
    }
}

impl NodeError {
    /// Whether another process holds `data_dir` or a listening address.
    pub fn is_resource_in_use(&self) -> bool {
        matches!(self, Self::Storage(StorageError::Locked { .. }))
            || matches!(self, Self::Listen { reason, .. } if reason.kind() == io::ErrorKind::AddrInUse)
    }

    pub fn from_file(path: impl Into<PathBuf>, reason: impl ToString) -> Self {
        Self::File { path: path.into(), reason: reason.to_string() }
    }

    pub fn from_system(action: &'static str, reason: impl ToString) -> Self {
        Self::System { action, reason: reason.to_string() }
    }
}
