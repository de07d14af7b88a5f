//! The layout of a devnet directory, and `cluster.json`.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use silverbrook_types::{GenesisRoot, ValidatorIndex};

use crate::error::{InputContext, InputError};
use crate::genesis_directory::GenesisDirectory;

pub const CONFIG_FILE: &str = "node.toml";
pub const DATA_DIRECTORY: &str = "data";

#[derive(Clone, Debug)]
pub struct ClusterDirectory(pub PathBuf);

/// The contents of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterManifest {
    pub genesis_root: GenesisRoot,
    pub validators: Vec<ValidatorEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidatorEntry {
    pub index: ValidatorIndex,
    pub api_url: String,
    /// `None` for a validator that this devnet did not start.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

impl ValidatorEntry {
    /// Whether `command` makes the validator misbehave.
    pub fn is_byzantine(&self) -> bool {
        self.command.iter().any(|flag| flag.starts_with("--byzantine="))
    }
}

impl ClusterDirectory {
    /// Creates the directory if needed. Its path is absolute, so commands work from any directory.
    pub fn create(path: &Path) -> Result<Self, InputError> {
        let absolute = std::fs::create_dir_all(path).and_then(|()| path.canonicalize());
        absolute.map(Self).with_input_context(format_args!("cannot create {}", path.display()))
    }

    pub fn get_genesis_directory(&self) -> GenesisDirectory {
        GenesisDirectory(self.0.clone())
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    /// The path of `name` in the directory of the member or validator `index`.
    pub fn get_member_path(&self, index: u16, name: &str) -> PathBuf {
        self.0.join(format!("validator-{index}")).join(name)
    }

    pub fn get_log_path(&self, index: u16) -> PathBuf {
        self.get_member_path(index, "node.log")
    }

    /// This file exists until the validator's first start. Without it, an empty data directory
    /// means lost data, and the validator recovers from its peers.
    pub fn get_first_start_marker(&self, index: u16) -> PathBuf {
        self.get_member_path(index, "first-start-pending")
    }
}
