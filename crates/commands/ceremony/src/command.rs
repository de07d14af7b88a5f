//! `genesis`: the launch ceremony. No member sees another's secret, and each computes the root itself.

use std::path::PathBuf;

use indicatif::HumanBytes;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde_json::json;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{list_json_files, print_json, read_json, write_json};
use silverbrook_cli_support::genesis_directory::GenesisDirectory;
use silverbrook_cli_support::keys::{
    ADMIN_KEY_FILE, KeyKind, TRANSFER_KEY_FILE, VALIDATOR_KEY_FILE, check_published_keys,
    load_or_generate_key,
};
use silverbrook_cli_support::table::accounts::read_accounts;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::limits::RULES_VERSION;
use silverbrook_types::{
    AdminKey, Digest, GenesisRoot, Member, MemberIndex, TransferKey, ValidatorKeys,
};

use crate::assembly::{
    DEFAULT_ACCOUNT_QUOTA, assemble_descriptor, check_rules_version, check_total_quota,
    describe_largest_quotas,
};
use crate::commitment::{Commitment, check_commitments, compute_accounts_digest};
use crate::contribution::{Contribution, Declaration, check_contributions};
use crate::first_start::FirstStartMarker;

/// The read store and the prover each hold a `State`, which takes 32 bytes per account.
const MEMORY_BYTES_PER_ACCOUNT: u64 = 64;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Generate a member's keys, unless they exist, and sign its public contribution.json for one launch
    Contribute(ContributeArguments),
    /// Print a commitment to a member's contribution and the accounts, to exchange before the contributions
    Commit(CommitArguments),
    /// Check all contributions and the accounts, and compute the genesis root
    Assemble(AssembleArguments),
}

#[derive(clap::Args)]
pub struct ContributeArguments {
    /// The member's private directory, which receives validator.key, transfer.key, admin.key and contribution.json
    #[arg(long)]
    dir: PathBuf,
    /// The member's agreed number, from 0, as in the accounts CSV
    #[arg(long)]
    index: MemberIndex,
    /// The member's public name
    #[arg(long)]
    name: String,
    /// Where clients reach the member's validator
    #[arg(long, value_name = "http://HOST:PORT")]
    api_url: String,
    /// Where other validators reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Accounts that the member may open after genesis
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_ACCOUNT_QUOTA)]
    account_quota: u32,
    /// The version of the ledger rules. The ledger gets the least one that a member gives, if `genesis assemble` accepts it
    #[arg(long, value_name = "VERSION", default_value_t = RULES_VERSION,
        value_parser = clap::value_parser!(u16).range(1..=i64::from(RULES_VERSION)))]
    rules_version: u16,
}

#[derive(clap::Args)]
pub struct CommitArguments {
    /// The member's contribution.json
    #[arg(long, value_name = "FILE")]
    contribution: PathBuf,
    /// Genesis accounts, with the columns account,member,balance
    #[arg(long, value_name = "CSV")]
    accounts_file: PathBuf,
}

#[derive(clap::Args)]
pub struct AssembleArguments {
    /// Every member's contribution file, or directories whose *.json files are contributions
    #[arg(long, value_name = "PATH", required = true, num_args = 1..)]
    contributions: Vec<PathBuf>,
    /// Every member's output of `genesis commit`, or directories of such *.json files. Needed from 10 members on
    #[arg(long, value_name = "PATH", num_args = 1..)]
    commitments: Vec<PathBuf>,
    /// Rebuild the genesis of a launched ledger, which has this root, without commitments
    #[arg(long, value_name = "HEX", conflicts_with = "commitments")]
    genesis_root: Option<GenesisRoot>,
    /// Genesis accounts, with the columns account,member,balance
    #[arg(long, value_name = "CSV")]
    accounts_file: PathBuf,
    /// The directory that receives genesis.json, accounts.bin and contributions.json
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Refuse account quotas that sum to more [default: 100,000 per member, and at least 10,000,000]
    #[arg(long, value_name = "COUNT")]
    max_total_quota: Option<u64>,
    /// Refuse unless the ledger gets this version of the rules [default: the latest one of any contribution]
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u16>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Contribute(arguments) => arguments.run(),
            Self::Commit(arguments) => arguments.run(),
            Self::Assemble(arguments) => arguments.run(),
        }
    }
}

impl ContributeArguments {
    fn run(self) -> anyhow::Result<()> {
        let Self { dir, index, name, api_url, peer_address, account_quota, rules_version } = self;
        std::fs::create_dir_all(&dir).with_input_context(dir.display())?;
        let path = dir.join("contribution.json");
        if path.exists() {
            check_published_keys(&dir, &path, &[VALIDATOR_KEY_FILE, TRANSFER_KEY_FILE])?;
            if read_json::<Contribution>(&path)?.declaration.admin_key.is_some() {
                check_published_keys(&dir, &path, &[ADMIN_KEY_FILE])?;
            }
        }
        let [validator_path, transfer_path] =
            [VALIDATOR_KEY_FILE, TRANSFER_KEY_FILE].map(|name| dir.join(name));
        let keys =
            ValidatorKeys::from_seed(&load_or_generate_key(&validator_path, KeyKind::Validator)?);
        let transfer_key =
            TransferKey::from_seed(&load_or_generate_key(&transfer_path, KeyKind::Transfer)?);
        let member = Member::new(name, account_quota, &keys, &transfer_key);
        let admin_key =
            AdminKey::from_seed(&load_or_generate_key(&dir.join(ADMIN_KEY_FILE), KeyKind::Admin)?);
        let launch_nonce = Some(Digest(rand::random()));
        let contribution = Contribution::new(
            Declaration {
                index,
                member,
                api_url,
                peer_address,
                launch_nonce,
                admin_key: Some(admin_key.get_public_key()),
                rules_version: Some(rules_version),
            },
            &keys,
            &transfer_key,
        )
        .with_admin_signature(&admin_key);
        contribution.verify()?;
        FirstStartMarker::new(&dir).add_launch(launch_nonce)?;
        write_json(&path, &contribution)?;
        tracing::info!(
            "publish {} once you hold every member's `genesis commit` output; back up the three key files, keep them secret, and move {ADMIN_KEY_FILE} offline",
            path.display()
        );
        print_json(
            &json!({ "contribution": path.to_string_lossy(), "index": index, "identity_key": keys.get_identity_key() }),
        )
    }
}

impl CommitArguments {
    fn run(self) -> anyhow::Result<()> {
        let contribution: Contribution = read_json(&self.contribution)?;
        contribution.verify()?;
        let digest = compute_accounts_digest(&read_accounts(&self.accounts_file, MAX_MEMBERS)?);
        print_json(&Commitment::new(&contribution.declaration, digest))
    }
}

impl AssembleArguments {
    fn run(self) -> anyhow::Result<()> {
        let contributions = check_contributions(read_json_files(&self.contributions)?)?;
        let declarations =
            contributions.iter().map(|signed| signed.declaration.clone()).collect_vec();
        let total_quota = check_total_quota(&declarations, self.max_total_quota)?;
        let accounts = read_accounts(&self.accounts_file, MAX_MEMBERS)?;
        let owners = accounts.iter().map(|account| account.owner);
        let absent = owners
            .filter(|owner| owner.as_usize() >= contributions.len())
            .sorted()
            .dedup()
            .join(", ");
        ensure_input!(
            absent.is_empty(),
            "{} has accounts of members without a contribution: {absent}; add their contributions, \
             or correct the `member` column",
            self.accounts_file.display()
        );
        let genesis = assemble_descriptor(&declarations, &accounts)?;
        let actual = genesis.compute_root();
        if let Some(expected) = self.genesis_root {
            ensure_input!(actual == expected, "the genesis root is {actual}, expected {expected}");
        } else {
            check_rules_version(&declarations, self.rules_version)?;
            let commitments = read_json_files(&self.commitments)?;
            ensure_input!(
                commitments.is_empty() == self.commitments.is_empty(),
                "--commitments names no *.json file"
            );
            check_commitments(&declarations, &accounts, &commitments)?;
        }
        tracing::info!(
            "the members may open {total_quota} accounts, which would take {} of each validator's \
             memory; the largest quotas are {}",
            HumanBytes(total_quota * MEMORY_BYTES_PER_ACCOUNT),
            describe_largest_quotas(&declarations)
        );

        std::fs::create_dir_all(&self.output).with_input_context(self.output.display())?;
        let output = GenesisDirectory(self.output);
        ensure_input!(
            !output.get_descriptor_path().exists() || output.read_descriptor()? == genesis,
            "{} holds another genesis; give a new --output",
            output.0.display()
        );
        write_json(&output.get_contributions_path(), &contributions)?;
        output.write_genesis(&genesis, &accounts)?;
        print_json(&json!({
            "genesis_root": actual,
            "rules_version": genesis.rules_version,
            "members": genesis.members.len(),
            "accounts": genesis.account_count,
            "total_supply": genesis.total_supply,
            "total_account_quota": total_quota,
            "account_quotas": genesis.get_quotas(),
        }))
    }
}

/// Reads each of `paths` that is a file, and the *.json files of each that is a directory.
fn read_json_files<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>, InputError> {
    let files = paths.iter().map(|path| list_json_files(path)).flatten_ok();
    files.map(|file| read_json(&file?)).collect()
}
