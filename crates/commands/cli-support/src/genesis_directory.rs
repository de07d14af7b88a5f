//! The public files of a genesis: the descriptor and the accounts that it commits to.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::path::PathBuf;

use borsh::BorshDeserialize;
pub use silverbrook_selector::Circuit;
use silverbrook_state::State;
use silverbrook_types::{
    Account, AccountId, GenesisDescriptor, Member, decode_accounts_file, encode_accounts_file,
};

use crate::error::{InputContext, InputError};
use crate::files::{read_file, read_json, write_file, write_json};

pub const DESCRIPTOR_FILE: &str = "genesis.json";
pub const ACCOUNTS_FILE: &str = "accounts.bin";
const ENCODED_ACCOUNT_BYTES: i64 = 10;

pub struct GenesisDirectory(pub PathBuf);

/// Commits to `accounts`, whose balances sum to at most `MAX_SUPPLY`.
pub fn create_descriptor(
    circuit: Circuit,
    rules_version: Option<u16>,
    members: Vec<Member>,
    accounts: &[Account],
) -> Result<GenesisDescriptor, InputError> {
    let quotas = members.iter().map(|member| member.account_quota).collect();
    let state = State::new(accounts.to_vec(), quotas).with_input_context("genesis")?;
    let mut descriptor = state.describe_genesis(members, circuit.get_proof_parameters());
    descriptor.rules_version = rules_version.unwrap_or(descriptor.rules_version);
    descriptor.validate().with_input_context("genesis")?;
    Ok(descriptor)
}

impl GenesisDirectory {
    pub fn get_descriptor_path(&self) -> PathBuf {
        self.0.join(DESCRIPTOR_FILE)
    }

    pub fn get_accounts_path(&self) -> PathBuf {
        self.0.join(ACCOUNTS_FILE)
    }

    /// The signed contributions, which hold the validators' addresses. A devnet has none.
    pub fn get_contributions_path(&self) -> PathBuf {
        self.0.join("contributions.json")
    }

    /// Writes the descriptor last, so its presence shows that the directory is complete.
    pub fn write_genesis(
        &self,
        descriptor: &GenesisDescriptor,
        accounts: &[Account],
    ) -> anyhow::Result<()> {
        write_file(&self.get_accounts_path(), encode_accounts_file(accounts))?;
        write_json(&self.get_descriptor_path(), descriptor)
    }

    pub fn read_descriptor(&self) -> Result<GenesisDescriptor, InputError> {
        read_json(&self.get_descriptor_path())
    }

    /// Reads one of the `account_count` accounts, which have a fixed size and end the file.
    pub fn read_account(
        &self,
        id: AccountId,
        account_count: u32,
    ) -> Result<Option<Account>, InputError> {
        if id.0 >= account_count {
            return Ok(None);
        }
        let path = self.get_accounts_path();
        let read_entry = || {
            let mut file = File::open(&path)?;
            file.seek(SeekFrom::End(-ENCODED_ACCOUNT_BYTES * i64::from(account_count - id.0)))?;
            Account::deserialize_reader(&mut file)
        };
        read_entry().map(Some).with_input_context(format_args!("cannot read {}", path.display()))
    }

    pub fn read_accounts(&self) -> Result<Vec<Account>, InputError> {
        let path = self.get_accounts_path();
        decode_accounts_file(&read_file(&path)?).with_input_context(path.display())
    }
}
