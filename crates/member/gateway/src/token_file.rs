//! The file of named tokens.
//!
//! An absent limit means none, so a file that was cut short must not be accepted. Its first line
//! announces its last one.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use silverbrook_submitter::sum_amounts;
use silverbrook_types::{AccountId, Amount, Digest, FormatVersion, Operation};

use crate::GatewayError;

const START_LINE: &str = "# Gateway tokens. This file is incomplete without its closing comment.";
const END_LINE: &str = "# End of the gateway tokens.";

pub(crate) type NamedPermissions = BTreeMap<String, Permissions>;

/// A TOML file of named tokens. It holds their digests, so it is no secret.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenFile {
    #[serde(default)]
    pub format_version: FormatVersion,
    pub tokens: BTreeMap<String, Permissions>,
    /// False for a file that an earlier release wrote.
    #[serde(skip)]
    has_end_line: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permissions {
    /// See [`compute_token_digest`].
    pub digest: Digest,
    /// `None` only for a token that an earlier release added.
    pub expires: Option<Timestamp>,
    pub read_only: bool,
    /// The accounts that the token may debit and read. `None` is all of its member's.
    pub accounts: Option<BTreeSet<AccountId>>,
    /// Without `accounts`, it also reads the accounts of other members.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_members: bool,
    pub max_call_amount: Option<Amount>,
    /// Per UTC day, over all of the member's gateways.
    pub max_daily_amount: Option<Amount>,
    /// Whether it may create and end grants, which no amount limits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub manage_grants: bool,
    /// The token that the last renewal replaced.
    pub replaced: Option<ReplacedToken>,
    /// Those of earlier renewals, if they were still valid at the last one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_earlier: Vec<ReplacedToken>,
}

/// The token that a renewal replaced. It works until its caller has had time to switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacedToken {
    pub digest: Digest,
    pub expires: Timestamp,
}

/// Why [`Permissions`] exclude a call, whatever was paid before.
pub(crate) enum Violation {
    ReadOnly,
    Account,
    Grants,
    CallAmount { amount: Amount, limit: Amount },
}

pub fn compute_token_digest(token: &str) -> Digest {
    Digest::compute("gateway token", &token)
}

impl TokenFile {
    pub fn read(path: &Path) -> Result<Self, GatewayError> {
        let describe_error = |detail| GatewayError::TokenFile(path.to_owned(), detail);
        let read = || std::io::Result::Ok((std::fs::read(path)?, path.metadata()?.mode()));
        let (bytes, mode) = read().map_err(|error| describe_error(error.to_string()))?;
        if mode & 0o002 != 0 {
            return Err(describe_error(
                "any user can add a token to it; run `chmod o-w` on it".to_owned(),
            ));
        }
        Self::parse_bytes(&bytes).map_err(describe_error)
    }

    pub fn format_text(&self) -> Result<String, toml::ser::Error> {
        Ok(format!("{START_LINE}\n{}\n{END_LINE}\n", toml::to_string(self)?))
    }

    /// A file of an earlier release does not show whether it is complete, so it may not remove a limit
    /// that one of its tokens has in `previous`.
    pub(crate) fn check_limits_kept(&self, previous: &NamedPermissions) -> Result<(), String> {
        let lacks_limit = |(name, permissions): &(&String, &Permissions)| {
            previous.get(*name).is_some_and(|previous| {
                previous.digest == permissions.digest
                    && permissions.count_limits() < previous.count_limits()
            })
        };
        match self.tokens.iter().find(lacks_limit) {
            Some((name, _)) if !self.has_end_line => Err(format!(
                "token {name} has lost a limit, so the file may be cut short; copy it again, or add \
                 the line `{END_LINE}` if it is complete"
            )),
            _ => Ok(()),
        }
    }

    fn parse_bytes(bytes: &[u8]) -> Result<Self, String> {
        let text = String::from_utf8_lossy(bytes);
        let has_end_line = text.contains(END_LINE);
        if text.is_empty() || (text.contains(START_LINE) && !has_end_line) {
            return Err(format!("it is cut short before the line `{END_LINE}`; copy it again"));
        }
        Ok(Self { has_end_line, ..silverbrook_key_file::parse_toml(bytes)? })
    }
}

impl Permissions {
    pub fn iterate_replaced_tokens(&self) -> impl Iterator<Item = ReplacedToken> {
        self.replaced_earlier.iter().copied().chain(self.replaced)
    }

    pub(crate) fn has_account(&self, account: AccountId) -> bool {
        self.accounts.as_ref().is_none_or(|accounts| accounts.contains(&account))
    }

    pub(crate) fn check_debits(&self, operations: &[Operation]) -> Result<(), Violation> {
        let is_allowed = operations.iter().all(|operation| match operation {
            Operation::Transfer(transfer) | Operation::DelegatedTransfer { transfer, .. } => {
                self.has_account(transfer.from)
            }
            Operation::CreateGrant { terms, .. } | Operation::RenewGrant { terms, .. } => {
                self.has_account(terms.account)
            }
            Operation::OpenAccount | Operation::EndGrant(_) => self.accounts.is_none(),
        });
        is_allowed.then_some(()).ok_or(Violation::Account)
    }

    pub(crate) fn check_operations(&self, operations: &[Operation]) -> Result<(), Violation> {
        if self.read_only {
            return Err(Violation::ReadOnly);
        }
        let manages_grant = |operation: &Operation| match operation {
            Operation::CreateGrant { .. }
            | Operation::RenewGrant { .. }
            | Operation::EndGrant(_) => true,
            Operation::Transfer(_)
            | Operation::DelegatedTransfer { .. }
            | Operation::OpenAccount => false,
        };
        let has_amount_limit = self.max_call_amount.or(self.max_daily_amount).is_some();
        if (!self.manage_grants || has_amount_limit) && operations.iter().any(manages_grant) {
            return Err(Violation::Grants);
        }
        self.check_debits(operations)?;
        let amount = sum_amounts(operations);
        let exceeded_limit = self.max_call_amount.filter(|&limit| amount > limit);
        exceeded_limit.map_or(Ok(()), |limit| Err(Violation::CallAmount { amount, limit }))
    }

    fn count_limits(&self) -> usize {
        self.accounts.iter().len()
            + self.max_call_amount.iter().chain(&self.max_daily_amount).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file() -> TokenFile {
        let permissions = Permissions {
            accounts: Some([AccountId(0)].into()),
            max_call_amount: Some(Amount(50)),
            max_daily_amount: Some(Amount(500)),
            ..Permissions::default()
        };
        let tokens = ["first", "second"].map(|name| (name.to_owned(), permissions.clone()));
        TokenFile { tokens: tokens.into(), ..TokenFile::default() }
    }

    #[test]
    fn file_that_is_cut_at_any_byte_is_refused() {
        for file in [create_file(), TokenFile::default()] {
            let text = file.format_text().unwrap();
            for saved in [text.clone(), text.replace('\n', "\r\n"), format!("\u{feff}{text}")] {
                assert_eq!(TokenFile::parse_bytes(saved.as_bytes()).unwrap().tokens, file.tokens);
            }
            for length in 0..text.trim_end().len() {
                assert!(TokenFile::parse_bytes(&text.as_bytes()[..length]).is_err(), "{length}");
            }
        }
    }

    #[test]
    fn cut_file_of_an_earlier_release_lifts_no_known_limit() {
        let expected = create_file();
        let text = toml::to_string(&expected).unwrap();
        let parse_prefix = |length| {
            let file = TokenFile::parse_bytes(&text.as_bytes()[..length]).ok()?;
            file.check_limits_kept(&expected.tokens).ok().map(|()| file.tokens)
        };
        assert_eq!(parse_prefix(text.len()).unwrap(), expected.tokens);
        for (name, permissions) in (0..text.len()).filter_map(parse_prefix).flatten() {
            assert_eq!(permissions, expected.tokens[&name]);
        }
    }
}
