//! `token`: adds and revokes a gateway's named tokens.

use std::collections::btree_map::Entry;
use std::path::PathBuf;

use serde_json::json;
use silverbrook_gateway::{Permissions, TokenFile, compute_token_digest};
use silverbrook_types::{AccountId, Amount};

use crate::error::{InputError, ensure_input};
use crate::files::{lock_file, print_json, write_file};

const MAX_NAME_LENGTH: usize = 64;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Add a token, and print it. The file keeps only its digest
    Add {
        #[command(flatten)]
        target: Target,
        /// Refuse every call that changes the ledger
        #[arg(long, conflicts_with_all = ["max_call_amount", "max_daily_amount"])]
        read_only: bool,
        /// The only accounts that it may debit and read [default: all]
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        accounts: Option<Vec<AccountId>>,
        /// Limit on the sum of one call's amounts
        #[arg(long, value_name = "N")]
        max_call_amount: Option<Amount>,
        /// Limit on the amounts paid in one UTC day, through all of the member's gateways
        #[arg(long, value_name = "N")]
        max_daily_amount: Option<Amount>,
    },
    /// Remove a token. Running gateways refuse it within a second
    Revoke(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The file that `gateway --tokens` reads
    #[arg(long, value_name = "FILE")]
    tokens: PathBuf,
    /// Identifies the token in the call log
    #[arg(long, value_parser = parse_name)]
    name: String,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Add { target, read_only, accounts, max_call_amount, max_daily_amount } => {
                let token = hex::encode(rand::random::<[u8; 32]>());
                let (digest, accounts) =
                    (compute_token_digest(&token), accounts.map(FromIterator::from_iter));
                target.edit_file(|entry| {
                    ensure_input!(
                        matches!(entry, Entry::Vacant(_)),
                        "token {} exists; revoke it first",
                        entry.key()
                    );
                    entry.or_insert(Permissions {
                        digest,
                        read_only,
                        accounts,
                        max_call_amount,
                        max_daily_amount,
                    });
                    Ok(())
                })?;
                print_json(&json!({ "name": target.name, "token": token }))
            }
            Self::Revoke(target) => {
                target.edit_file(|entry| match entry {
                    Entry::Occupied(entry) => {
                        entry.remove();
                        Ok(())
                    }
                    Entry::Vacant(entry) => {
                        Err(InputError(format!("no token is named {}", entry.key())))
                    }
                })?;
                print_json(&json!({ "name": target.name, "revoked": true }))
            }
        }
    }
}

impl Target {
    fn edit_file(
        &self,
        edit: impl FnOnce(Entry<String, Permissions>) -> Result<(), InputError>,
    ) -> anyhow::Result<()> {
        // Without the lock, a concurrent `add` could undo a revocation.
        let _lock = lock_file(&self.tokens.with_added_extension("lock"), "`token`")?;
        let stored = self.tokens.exists().then(|| TokenFile::read(&self.tokens)).transpose();
        let mut file = stored.map_err(|error| InputError(error.to_string()))?.unwrap_or_default();
        edit(file.tokens.entry(self.name.clone()))?;
        write_file(&self.tokens, toml::to_string(&file)?)
    }
}

fn parse_name(text: &str) -> Result<String, String> {
    let is_valid = (1..=MAX_NAME_LENGTH).contains(&text.len())
        && text.chars().all(|character| character.is_alphanumeric() || "-_.@".contains(character));
    let message = || format!("expected 1 to {MAX_NAME_LENGTH} letters, digits or -_.@");
    is_valid.then(|| text.to_owned()).ok_or_else(message)
}
