//! `token`: adds, renews and revokes a gateway's named tokens.

use std::collections::btree_map::{Entry, OccupiedEntry};
use std::io::Write;
use std::path::PathBuf;

use jiff::{SignedDuration, Timestamp};
use serde_json::json;
use silverbrook_gateway::{Permissions, ReplacedToken, TokenFile, compute_token_digest};
use silverbrook_types::{AccountId, Amount};
use tempfile::NamedTempFile;

use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{get_parent, lock_file, print_json, restrict_stdout, write_file};

const MAX_NAME_LENGTH: usize = 64;
const DAY: SignedDuration = SignedDuration::from_hours(24);

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Add a token, and print it. The file keeps only its digest
    Add {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        issue: IssueArguments,
        /// Refuse every call that changes the ledger
        #[arg(long, conflicts_with_all = ["max_call_amount", "max_daily_amount"])]
        read_only: bool,
        /// The only accounts that it may debit and read [default: all of the member's]
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        accounts: Option<Vec<AccountId>>,
        /// It may also read the balances and statements of other members
        #[arg(long, conflicts_with = "accounts")]
        all_members: bool,
        /// Limit on the sum of one call's amounts
        #[arg(long, value_name = "N")]
        max_call_amount: Option<Amount>,
        /// Limit on the amounts paid in one UTC day, through all of the member's gateways
        #[arg(long, value_name = "N")]
        max_daily_amount: Option<Amount>,
        /// Let it create grants on its accounts, and without --accounts also end grants. No amount limits a grant
        #[arg(long, conflicts_with_all = ["read_only", "max_call_amount", "max_daily_amount"])]
        manage_grants: bool,
    },
    /// Replace a token by a new one with the same name, limits and keys. The old one works for another day at most
    Renew {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        issue: IssueArguments,
        /// After a leak: the name's earlier tokens stop working within a second
        #[arg(long)]
        revoke_old: bool,
    },
    /// Give an existing token a further permission
    Allow {
        #[command(flatten)]
        target: Target,
        /// It may also read the balances and statements of other members
        #[arg(long, required = true)]
        all_members: bool,
    },
    /// Remove a token and its limits. Running gateways refuse it within a second
    Revoke(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The file that `gateway --tokens` reads
    #[arg(long, value_name = "FILE")]
    tokens: PathBuf,
    /// Identifies the token in the call log. Idempotency keys and the daily limit belong to the name
    #[arg(long, value_parser = parse_name)]
    name: String,
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// The token expires after this many days
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..=730))]
    days: u16,
    /// Write the token to this new file, which only its owner can read, instead of printing it
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Add {
                target,
                issue,
                read_only,
                accounts,
                all_members,
                max_call_amount,
                max_daily_amount,
                manage_grants,
            } => issue.issue_token(&target, |entry| {
                ensure_input!(
                    matches!(entry, Entry::Vacant(_)),
                    "token {} exists; `token renew` replaces it and keeps its limits",
                    entry.key()
                );
                Ok(entry.or_insert(Permissions {
                    read_only,
                    accounts: accounts.map(FromIterator::from_iter),
                    all_members,
                    max_call_amount,
                    max_daily_amount,
                    manage_grants,
                    ..Permissions::default()
                }))
            }),
            Self::Renew { target, issue, revoke_old } => issue.issue_token(&target, |entry| {
                let permissions = require_token(entry)?.into_mut();
                let expires = permissions.expires.unwrap_or(Timestamp::MAX).min(compute_expiry(1));
                let is_kept =
                    |token: &ReplacedToken| !revoke_old && token.expires > Timestamp::now();
                permissions.replaced_earlier =
                    permissions.iterate_replaced_tokens().filter(is_kept).collect();
                permissions.replaced =
                    (!revoke_old).then_some(ReplacedToken { digest: permissions.digest, expires });
                Ok(permissions)
            }),
            Self::Allow { target, all_members } => {
                target.edit_file(|entry| {
                    let permissions = require_token(entry)?.into_mut();
                    ensure_input!(
                        permissions.accounts.is_none(),
                        "token {} reads only the accounts of its --accounts",
                        target.name
                    );
                    permissions.all_members = all_members;
                    Ok(())
                })?;
                print_json(&json!({ "name": target.name, "all_members": all_members }))
            }
            Self::Revoke(target) => {
                target.edit_file(|entry| require_token(entry).map(|entry| drop(entry.remove())))?;
                print_json(&json!({ "name": target.name, "revoked": true }))
            }
        }
    }
}

impl IssueArguments {
    /// Gives a new token to the permissions that `select_permissions` returns.
    fn issue_token(
        &self,
        target: &Target,
        select_permissions: impl FnOnce(
            Entry<'_, String, Permissions>,
        ) -> Result<&mut Permissions, InputError>,
    ) -> anyhow::Result<()> {
        let (token, expires) = (hex::encode(rand::random::<[u8; 32]>()), compute_expiry(self.days));
        let mut result = json!({ "name": target.name, "expires": expires });
        // The token has a safe destination before it becomes valid.
        let output = match &self.output {
            Some(path) => {
                ensure_input!(
                    !path.exists() && *path != target.tokens,
                    "--output {} exists; give a new file",
                    path.display()
                );
                let mut file =
                    NamedTempFile::new_in(get_parent(path)).with_input_context("--output")?;
                writeln!(file, "{token}")?;
                file.as_file().sync_all()?;
                Some((file, path))
            }
            None => {
                restrict_stdout()?;
                result["token"] = token.as_str().into();
                None
            }
        };
        target.edit_file(|entry| {
            let permissions = select_permissions(entry)?;
            (permissions.digest, permissions.expires) =
                (compute_token_digest(&token), Some(expires));
            warn_about_access(&target.name, permissions);
            Ok(())
        })?;
        output.map(|(file, path)| file.persist_noclobber(path)).transpose()?;
        print_json(&result)
    }
}

impl Target {
    fn edit_file(
        &self,
        edit: impl FnOnce(Entry<String, Permissions>) -> Result<(), InputError>,
    ) -> anyhow::Result<()> {
        // Without the lock, a concurrent `add` could undo a revocation.
        let _lock = lock_file(&self.tokens.with_added_extension("lock"), "`token`")?;
        let has_contents = self.tokens.metadata().is_ok_and(|metadata| metadata.len() > 0);
        let stored = has_contents.then(|| TokenFile::read(&self.tokens)).transpose();
        let mut file = stored.map_err(|error| InputError(error.to_string()))?.unwrap_or_default();
        edit(file.tokens.entry(self.name.clone()))?;
        write_file(&self.tokens, file.format_text()?)
    }
}

fn warn_about_access(name: &str, permissions: &Permissions) {
    let Permissions { read_only, accounts, max_call_amount, max_daily_amount, .. } = permissions;
    if !read_only && accounts.is_none() && max_call_amount.or(*max_daily_amount).is_none() {
        tracing::warn!("token {name} has no limits, so it can spend all of the member's credits");
    }
    for ReplacedToken { expires, .. } in permissions.iterate_replaced_tokens() {
        tracing::warn!("an old token works until {expires}; after a leak, give --revoke-old");
    }
}

fn require_token(
    entry: Entry<'_, String, Permissions>,
) -> Result<OccupiedEntry<'_, String, Permissions>, InputError> {
    match entry {
        Entry::Occupied(entry) => Ok(entry),
        Entry::Vacant(entry) => Err(InputError(format!("no token is named {}", entry.key()))),
    }
}

fn compute_expiry(days: u16) -> Timestamp {
    let now = Timestamp::now();
    now - SignedDuration::new(0, now.subsec_nanosecond()) + DAY * days.into()
}

fn parse_name(text: &str) -> Result<String, String> {
    let is_valid = (1..=MAX_NAME_LENGTH).contains(&text.len())
        && text.chars().all(|character| character.is_alphanumeric() || "-_.@".contains(character));
    let message = || format!("expected 1 to {MAX_NAME_LENGTH} letters, digits or -_.@");
    is_valid.then(|| text.to_owned()).ok_or_else(message)
}
