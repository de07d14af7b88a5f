//! The validator's TOML configuration.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use axum::http::uri::{Authority, Uri};
use serde::{Deserialize, Serialize};
use silverbrook_read_api::ReadLimits;
use silverbrook_read_store::GenesisFiles;
use silverbrook_types::{AddressRecord, Ed25519PublicKey, FormatVersion};

use crate::{NodeError, ReplicaConfig, StorageConfig};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    #[serde(default)]
    pub format_version: FormatVersion,
    /// Holds all mutable state, and no key or configuration.
    pub data_dir: PathBuf,
    /// The seed of the validator's keys, readable only by its owner.
    pub key_file: PathBuf,
    /// The genesis descriptor, as JSON.
    pub genesis_file: PathBuf,
    /// The genesis accounts.
    pub accounts_file: PathBuf,
    pub api_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    /// `host:port` of every validator in genesis order, this one included. An address that a
    /// validator has published takes precedence.
    pub peers: Vec<String>,
    #[serde(default)]
    pub advertise: AdvertiseConfig,
    #[serde(default)]
    pub access: AccessConfig,
    #[serde(default)]
    pub threads: ThreadConfig,
    #[serde(default)]
    pub replica: ReplicaConfig,
    #[serde(default)]
    pub limits: ApiLimits,
    #[serde(default)]
    pub storage: StorageConfig,
}

/// The addresses that this validator publishes, in place of those that others have configured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdvertiseConfig {
    pub peer_address: Option<String>,
    pub api_url: Option<String>,
}

/// Who may read balances and history, beyond the members.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessConfig {
    /// Host names and IP addresses for the API's certificate, beyond those of loopback, `api_listen`
    /// and this validator's entry in `peers`.
    pub tls_names: Vec<String>,
    /// Whether a caller on loopback needs no token. For a devnet only, because the callers of a
    /// proxy or tunnel on this host are on loopback too.
    pub trust_loopback: bool,
    /// The public keys of admitted readers, by names that the operator chooses.
    pub readers: BTreeMap<String, Ed25519PublicKey>,
}

/// Thread counts. An absent count follows from the number of cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadConfig {
    /// Proving threads, which exist only while the validator proves. Default: all cores. With 0, it only votes.
    pub prover: Option<usize>,
    /// Threads of an aggregation job. Default: as many as `prover`. With 0, it takes no job.
    pub aggregator: Option<usize>,
    /// Heights proved at once, each on its own `prover` threads. Default: 2.
    pub concurrent_proofs: Option<usize>,
    /// Threads that check signatures, shards and proofs. Default: all cores, at most 4.
    pub job: Option<usize>,
    /// Threads for peer links, and as many for the HTTP API. Default: all cores, at most 2.
    pub io: Option<usize>,
    /// Permits a build without SIMD, which proves 12 times slower. Enable it only for tests on a
    /// processor without AVX2 or NEON.
    pub allow_scalar_prover: bool,
}

/// Limits of the HTTP API. A call past one of them is refused at once, with a retry delay.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiLimits {
    pub max_connections: NonZeroU32,
    pub max_connections_per_address: NonZeroU32,
    /// Calls a second from one IP address. One second's worth may arrive at once.
    pub max_calls_per_second: NonZeroU32,
    /// Submitted requests that await their signature check.
    pub max_unverified_requests: NonZeroU32,
    /// Correctly signed requests that wait for their receipts.
    pub max_waiters: NonZeroU32,
    /// Reads that wait for a height or a receipt.
    pub max_waiting_reads: NonZeroU32,
    /// Reads from disk that run or are queued.
    pub max_history_reads: NonZeroU32,
    /// Responses with all accounts that are held in memory.
    pub max_account_exports: NonZeroU32,
}

impl NodeConfig {
    /// Reads a TOML file. Relative paths in it resolve against its directory.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let bytes = std::fs::read(path).map_err(|e| NodeError::from_file(path, e))?;
        let mut config: Self =
            silverbrook_key_file::parse_toml(&bytes).map_err(|e| NodeError::from_file(path, e))?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let Self { data_dir, key_file, genesis_file, accounts_file, storage, .. } = &mut config;
        for entry in [data_dir, key_file, genesis_file, accounts_file]
            .into_iter()
            .chain(&mut storage.archive_dir)
        {
            *entry = directory.join(&*entry);
        }
        config.storage.validate()?;
        config.advertise.validate()?;
        Ok(config)
    }

    pub(crate) fn get_genesis_files(&self) -> GenesisFiles {
        GenesisFiles {
            genesis_file: self.genesis_file.clone(),
            accounts_file: self.accounts_file.clone(),
        }
    }

    /// Fails if a path is not valid UTF-8.
    pub fn to_toml(&self) -> Result<String, NodeError> {
        toml::to_string(self).map_err(|error| NodeError::Config(error.to_string()))
    }
}

impl AdvertiseConfig {
    pub(crate) fn create_record(&self, sequence: u64) -> AddressRecord {
        let Self { peer_address, api_url } = self.clone();
        AddressRecord { sequence, peer_address, api_url }
    }

    pub fn validate(&self) -> Result<(), NodeError> {
        let has_host = |authority: &Authority| !authority.host().is_empty();
        let is_authority = |address: &String| address.parse().as_ref().is_ok_and(has_host);
        let is_url = |url: &String| {
            url.parse::<Uri>().is_ok_and(|uri| {
                matches!(uri.scheme_str(), Some("http" | "https"))
                    && uri.authority().is_some_and(has_host)
            })
        };
        if self.peer_address.iter().all(is_authority)
            && self.api_url.iter().all(is_url)
            && self.create_record(0).is_well_formed()
        {
            return Ok(());
        }
        Err(NodeError::Config("in [advertise], expected peer_address = \"HOST:PORT\" and api_url = \"https://HOST:PORT\"".into()))
    }
}

impl ThreadConfig {
    pub(crate) fn get_prover_count(self) -> usize {
        self.prover.unwrap_or_else(count_cores)
    }

    pub(crate) fn get_aggregator_count(self) -> usize {
        self.aggregator.unwrap_or_else(|| self.get_prover_count())
    }

    pub(crate) fn get_concurrent_proofs(self) -> usize {
        self.concurrent_proofs.unwrap_or(2).max(1)
    }

    pub(crate) fn get_job_count(self) -> usize {
        resolve_thread_count(self.job, 4)
    }

    pub(crate) fn get_io_count(self) -> usize {
        resolve_thread_count(self.io, 2)
    }
}

fn resolve_thread_count(configured: Option<usize>, default_limit: usize) -> usize {
    configured.unwrap_or(count_cores().min(default_limit)).max(1)
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

impl ApiLimits {
    pub(crate) fn get_read_limits(self) -> ReadLimits {
        let Self { max_waiting_reads, max_history_reads, max_account_exports, .. } = self;
        ReadLimits { max_waiting_reads, max_history_reads, max_account_exports }
    }
}

impl Default for ApiLimits {
    fn default() -> Self {
        let ReadLimits { max_waiting_reads, max_history_reads, max_account_exports } =
            ReadLimits::default();
        Self {
            max_connections: const { NonZeroU32::new(4096).unwrap() },
            max_connections_per_address: const { NonZeroU32::new(1024).unwrap() },
            max_calls_per_second: const { NonZeroU32::new(50_000).unwrap() },
            max_unverified_requests: const { NonZeroU32::new(4096).unwrap() },
            max_waiters: const { NonZeroU32::new(32_768).unwrap() },
            max_waiting_reads,
            max_history_reads,
            max_account_exports,
        }
    }
}
