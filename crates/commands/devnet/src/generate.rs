//! Creates a devnet's genesis, keys and configuration, or checks them against a resumed directory.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rayon::prelude::*;
use silverbrook_cli_support::cluster_directory::{CONFIG_FILE, ClusterDirectory, DATA_DIRECTORY};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{read_toml, write_file};
use silverbrook_cli_support::genesis_directory::{
    ACCOUNTS_FILE, Circuit, DESCRIPTOR_FILE, create_descriptor,
};
use silverbrook_cli_support::keys::{
    ADMIN_KEY_FILE, KeyKind, Seed, TRANSFER_KEY_FILE, VALIDATOR_KEY_FILE, write_key_file,
};
use silverbrook_cli_support::table::accounts::read_accounts;
use silverbrook_node::NodeConfig;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS};
use silverbrook_types::{
    Account, AdminKey, Amount, Committee, Digest, FormatVersion, GenesisDescriptor, Member,
    MemberIndex, TransferKey, ValidatorKeys,
};

use crate::sizing::{Hardware, SizingOverrides};

const DEFAULT_BASE_PORT: u16 = 7400;
/// Large enough that generated load rarely empties even the busiest account.
const GENERATED_BALANCE: Amount = Amount(1_000_000_000);
/// Enough for a run of 6 leaders from a third of the validators.
const MAX_NONCE_COUNT: u16 = 10_000;
const LOOPBACK_HOST: &str = "127.0.0.1";

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterSettings {
    /// Number of validators, and of members. Optional when resuming
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_MEMBERS as i64))]
    pub validators: Option<u16>,
    /// Generate this many accounts of 1,000,000,000 credits; member i owns each id that is i modulo N
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_ACCOUNTS)))]
    pub accounts: Option<u32>,
    /// Genesis accounts, with the columns account,member,balance
    #[arg(long, value_name = "CSV", conflicts_with = "accounts")]
    pub accounts_file: Option<PathBuf>,
    /// Accounts that each member may open
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    pub account_quota: u32,
    /// The circuit of a new ledger. 1 is that of earlier releases, for tests of an upgrade [default: 2]
    #[arg(long, value_name = "1|2")]
    pub circuit: Option<Circuit>,
    /// The rules version of a new ledger [default: the latest for its circuit]
    #[arg(long, value_name = "VERSION")]
    pub rules_version: Option<u16>,
    /// Validator i serves its API on PORT + 2i, and its peers on the next port [default: 7400]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// Spread the validators over these hosts, in equal consecutive blocks, and listen on all interfaces
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', help_heading = "Several machines")]
    pub hosts: Vec<String>,
    /// Derive all keys from this text, so that each host generates the same ledger. Whoever knows it has every key
    #[arg(long, value_name = "TEXT", help_heading = "Several machines")]
    pub seed: Option<String>,
    #[command(flatten)]
    pub sizing: SizingOverrides,
}

/// Exactly the first `count` leaders are to be among the `candidate_count` highest-numbered
/// validators.
#[derive(Clone, Copy)]
pub struct FirstLeaders {
    pub count: usize,
    pub candidate_count: usize,
}

impl FirstLeaders {
    /// Gives `genesis` the first of `nonces` that yields such leaders.
    fn select_nonce(
        self,
        genesis: &mut GenesisDescriptor,
        nonces: impl Iterator<Item = Digest>,
    ) -> anyhow::Result<()> {
        for nonce in nonces {
            genesis.launch_nonce = Some(nonce);
            let leaders = Committee::new(genesis)?.compute_leader_order();
            let first_index = leaders.len().saturating_sub(self.candidate_count);
            let candidates = leaders.iter().take_while(|leader| leader.as_usize() >= first_index);
            if candidates.count() == self.count {
                return Ok(());
            }
        }
        let message = format!(
            "no genesis starts with {} colluding leaders; lower --colluding-leaders",
            self.count
        );
        Err(InputError(message).into())
    }
}

impl ClusterSettings {
    /// Generates the directory unless it holds a ledger. Returns genesis and each validator's
    /// configuration, in which paths are relative to that validator's directory.
    pub fn prepare_directory(
        &self,
        directory: &ClusterDirectory,
        first_leaders: Option<FirstLeaders>,
    ) -> anyhow::Result<(GenesisDescriptor, Vec<NodeConfig>)> {
        let is_resumed = directory.get_genesis_directory().get_descriptor_path().exists();
        if !is_resumed {
            self.generate_directory(directory, first_leaders)?;
        }
        let genesis = directory.get_genesis_directory().read_descriptor()?;
        if is_resumed {
            self.check_resumed(directory, &genesis)?;
            tracing::info!("resuming the ledger in {}", directory.0.display());
        }
        let (count, genesis_root) = (genesis.members.len() as u16, genesis.compute_root());
        let is_scalar_build = silverbrook_stark::get_packing_width() == 1;
        if is_scalar_build {
            tracing::warn!(
                "this binary was built without SIMD and proves 12 times slower; for the fast build, \
                 install it again with RUSTFLAGS=\"-C target-cpu=native\""
            );
        }
        let joined =
            (count..).take_while(|&index| directory.get_member_path(index, CONFIG_FILE).exists());
        let configs = (0..count + joined.count() as u16).into_par_iter().map(|index| {
            let path = directory.get_member_path(index, CONFIG_FILE);
            let mut config: NodeConfig = read_toml(&path)?;
            let stored_text = config.to_toml()?;
            let stored_archive_dir = config.storage.archive_dir.clone().filter(|_| is_resumed);
            config.threads.allow_scalar_prover |= is_scalar_build;
            if self.base_port.is_some() || !self.hosts.is_empty() {
                self.assign_addresses(&mut config, index, count)?;
            }
            self.sizing.override_config(&mut config).with_input_context("sizing flags")?;
            if let Some(archive_dir) = &config.storage.archive_dir
                && config.storage.archive_dir != stored_archive_dir
            {
                let archive_dir = directory.get_member_path(index, "").join(archive_dir);
                silverbrook_storage::initialize_archive_directory(&archive_dir, genesis_root)?;
            }
            if config.to_toml()? != stored_text {
                write_file(&path, config.to_toml()?)?;
            }
            Ok(config)
        });
        Ok((genesis, configs.collect::<anyhow::Result<_>>()?))
    }

    fn generate_directory(
        &self,
        directory: &ClusterDirectory,
        first_leaders: Option<FirstLeaders>,
    ) -> anyhow::Result<()> {
        let path = directory.0.display();
        let missing = |flags| InputError(format!("{path} holds no ledger yet, so give {flags}"));
        let count = self.validators.ok_or_else(|| missing("--validators"))?;
        let accounts =
            self.load_accounts(count)?.ok_or_else(|| missing("--accounts or --accounts-file"))?;
        let root_seed = match &self.seed {
            Some(text) => blake3::derive_key("silverbrook devnet seed", text.as_bytes()),
            None => rand::random(),
        };
        let derive_seed = |file: &str, index: u16| -> Seed {
            blake3::keyed_hash(&root_seed, format!("{file} {index}").as_bytes()).into()
        };
        let members = (0..count).into_par_iter().map(|index| {
            let keys = ValidatorKeys::from_seed(&derive_seed(VALIDATOR_KEY_FILE, index));
            let transfer_key = TransferKey::from_seed(&derive_seed(TRANSFER_KEY_FILE, index));
            Member::new(format!("member-{index}"), self.account_quota, &keys, &transfer_key)
        });
        let mut genesis = create_descriptor(
            self.circuit.unwrap_or_default(),
            self.rules_version,
            members.collect(),
            &accounts,
        )?;
        let derive_admin_key =
            |index| AdminKey::from_seed(&derive_seed(ADMIN_KEY_FILE, index)).get_public_key();
        genesis.admin_keys = (0..count).map(derive_admin_key).map(Some).collect();
        let derive_nonce = |index| Digest(derive_seed("launch nonce", index));
        genesis.launch_nonce = Some(derive_nonce(0));
        if let Some(first_leaders) = first_leaders {
            first_leaders.select_nonce(&mut genesis, (0..MAX_NONCE_COUNT).map(derive_nonce))?;
        }

        let configs = (0..count).map(|index| self.create_config(index, count));
        let configs = configs.collect::<anyhow::Result<Vec<_>>>()?;
        for index in 0..count {
            ensure_input!(
                !directory.get_member_path(index, VALIDATOR_KEY_FILE).exists()
                    || directory.get_first_start_marker(index).exists(),
                "{path} has the keys of validator {index}, but no {DESCRIPTOR_FILE}; restore that \
                 file or use another directory"
            );
        }
        configs.par_iter().zip(0..count).try_for_each(|(config, index)| {
            std::fs::create_dir_all(directory.get_member_path(index, ""))?;
            write_file(&directory.get_first_start_marker(index), "")?;
            write_file(&directory.get_member_path(index, CONFIG_FILE), config.to_toml()?)?;
            for (file, kind) in [
                (VALIDATOR_KEY_FILE, KeyKind::Validator),
                (TRANSFER_KEY_FILE, KeyKind::Transfer),
                (ADMIN_KEY_FILE, KeyKind::Admin),
            ] {
                let path = directory.get_member_path(index, file);
                // An interrupted generation may have left a key, which never signed anything.
                if path.exists() {
                    std::fs::remove_file(&path)?;
                }
                write_key_file(&path, kind, &derive_seed(file, index))?;
            }
            anyhow::Ok(())
        })?;
        directory.get_genesis_directory().write_genesis(&genesis, &accounts)
    }

    fn check_resumed(
        &self,
        directory: &ClusterDirectory,
        genesis: &GenesisDescriptor,
    ) -> Result<(), InputError> {
        let (path, count) = (directory.0.display(), genesis.members.len() as u16);
        let advice = "omit the flag to resume that ledger, or use another directory";
        ensure_input!(
            self.validators.is_none_or(|validators| validators == count),
            "--validators differs from the {count} validators of the ledger in {path}; {advice}"
        );
        ensure_input!(
            self.accounts.is_none_or(|accounts| accounts == genesis.account_count),
            "--accounts differs from the {} genesis accounts of the ledger in {path}; {advice}",
            genesis.account_count
        );
        ensure_input!(
            self.circuit
                .is_none_or(|circuit| circuit.get_proof_parameters() == genesis.proof_parameters),
            "--circuit differs from the genesis circuit of the ledger in {path}; {advice}"
        );
        ensure_input!(
            self.rules_version.is_none_or(|version| version == genesis.rules_version),
            "--rules-version differs from that of the genesis of the ledger in {path}; {advice}"
        );
        if let Some(file) = &self.accounts_file {
            ensure_input!(
                read_accounts(file, count.into())?
                    == directory.get_genesis_directory().read_accounts()?,
                "--accounts-file differs from the genesis accounts of the ledger in {path}; {advice}"
            );
        }
        Ok(())
    }

    fn load_accounts(&self, member_count: u16) -> Result<Option<Vec<Account>>, InputError> {
        let quota_sum = u64::from(self.account_quota) * u64::from(member_count);
        ensure_input!(
            u64::from(self.accounts.unwrap_or_default()) + quota_sum <= MAX_ACCOUNTS.into(),
            "--accounts and the members' --account-quota together exceed the limit of {MAX_ACCOUNTS}"
        );
        let create_account = |id| Account {
            owner: MemberIndex((id % u32::from(member_count)) as u16),
            balance: GENERATED_BALANCE,
        };
        match &self.accounts_file {
            Some(path) => read_accounts(path, member_count.into()).map(Some),
            None => Ok(self.accounts.map(|count| (0..count).map(create_account).collect())),
        }
    }

    fn create_config(&self, index: u16, count: u16) -> anyhow::Result<NodeConfig> {
        let loopback = SocketAddr::from((Ipv4Addr::LOCALHOST, DEFAULT_BASE_PORT));
        let mut config = NodeConfig {
            format_version: FormatVersion,
            data_dir: DATA_DIRECTORY.into(),
            key_file: VALIDATOR_KEY_FILE.into(),
            genesis_file: Path::new("..").join(DESCRIPTOR_FILE),
            accounts_file: Path::new("..").join(ACCOUNTS_FILE),
            api_listen: loopback,
            peer_listen: loopback,
            peers: Vec::new(),
            advertise: Default::default(),
            threads: Default::default(),
            replica: Default::default(),
            access: Default::default(),
            limits: Default::default(),
            storage: Default::default(),
        };
        config.access.trust_loopback = true;
        self.assign_addresses(&mut config, index, count)?;
        let hardware = Hardware {
            cores_per_host: std::thread::available_parallelism()
                .context("cannot count cores")?
                .get(),
            host_count: self.hosts.len().clamp(1, count.into()),
            validator_count: count.into(),
        };
        hardware.size_config(&mut config);
        self.sizing.override_config(&mut config).with_input_context("sizing flags")?;
        Ok(config)
    }

    fn assign_addresses(
        &self,
        config: &mut NodeConfig,
        index: u16,
        count: u16,
    ) -> Result<(), InputError> {
        let base_port = self.base_port.unwrap_or(DEFAULT_BASE_PORT);
        ensure_input!(
            base_port.checked_add(2 * count - 1).is_some(),
            "{count} validators need {} ports, which do not fit between {base_port} and 65535",
            2 * count
        );
        let get_host = |index: u16| {
            let host = self.hosts.get(usize::from(index) * self.hosts.len() / usize::from(count));
            host.map_or(LOOPBACK_HOST, String::as_str)
        };
        let interface =
            if self.hosts.is_empty() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        config.access.trust_loopback &= interface.is_loopback();
        // A member that joined after genesis keeps the addresses that it publishes.
        if index < count {
            config.api_listen = (interface, base_port + 2 * index).into();
            config.peer_listen = (interface, base_port + 2 * index + 1).into();
        }
        config.peers =
            (0..count).map(|i| format!("{}:{}", get_host(i), base_port + 2 * i + 1)).collect();
        Ok(())
    }
}
