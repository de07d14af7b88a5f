//! The files from which a node builds the state of height 0.

use std::path::{Path, PathBuf};

use silverbrook_runtime::NodeError;
use silverbrook_types::{Account, decode_accounts_file};

#[derive(Clone)]
pub struct GenesisFiles {
    pub genesis_file: PathBuf,
    pub accounts_file: PathBuf,
}

pub fn read_genesis_accounts(path: &Path) -> Result<Vec<Account>, NodeError> {
    let bytes = std::fs::read(path).map_err(|error| NodeError::from_file(path, error))?;
    decode_accounts_file(&bytes).map_err(|error| NodeError::from_file(path, error))
}
