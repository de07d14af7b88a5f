//! Bearer tokens, and what each may do.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::http::Method;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_submitter::Submission;
use silverbrook_types::{AccountId, Amount, Digest, FormatVersion, Operation};

use crate::GatewayError;

/// The name of the token that may do everything. No named token can have it.
const UNRESTRICTED_NAME: &str = "(token file)";

/// A TOML file of named tokens. It holds their digests, so it is no secret.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenFile {
    #[serde(default)]
    pub format_version: FormatVersion,
    #[serde(default)]
    pub tokens: BTreeMap<String, Permissions>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permissions {
    /// See [`compute_token_digest`].
    pub digest: Digest,
    #[serde(default)]
    pub read_only: bool,
    /// The accounts that the token may debit and read. `None` is all.
    pub accounts: Option<BTreeSet<AccountId>>,
    pub max_call_amount: Option<Amount>,
    /// Per UTC day, over all of the member's gateways.
    pub max_daily_amount: Option<Amount>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Token {
    pub name: String,
    permissions: Permissions,
}

pub(crate) struct TokenTable {
    unrestricted: Option<Arc<Token>>,
    path: Option<PathBuf>,
    /// A look-up's duration depends on a digest, and so says nothing about a token.
    tokens: RwLock<HashMap<Digest, Arc<Token>>>,
}

pub fn compute_token_digest(token: &str) -> Digest {
    Digest::compute("gateway token", &token)
}

impl TokenFile {
    pub fn read(path: &Path) -> Result<Self, GatewayError> {
        let describe_error = |detail| GatewayError::TokenFile(path.to_owned(), detail);
        let text = std::fs::read_to_string(path).map_err(|it| describe_error(it.to_string()))?;
        toml::from_str(&text).map_err(|it| describe_error(it.to_string()))
    }
}

impl TokenTable {
    pub fn new(unrestricted: Option<&str>, path: Option<PathBuf>) -> Result<Self, GatewayError> {
        let unrestricted = unrestricted.map(compute_token_digest).map(|digest| {
            let permissions = Permissions { digest, ..Permissions::default() };
            Arc::new(Token { name: UNRESTRICTED_NAME.to_owned(), permissions })
        });
        let table = Self { unrestricted, path, tokens: RwLock::default() };
        table.replace_tokens(table.read_file()?);
        Ok(table)
    }

    pub fn find_token(&self, token: &str) -> Option<Arc<Token>> {
        self.tokens.read().get(&compute_token_digest(token)).cloned()
    }

    /// A file that cannot be read admits no named token, since the edit may have been a revocation.
    pub fn reload_file(&self) {
        match self.read_file() {
            Ok(file) => {
                if self.replace_tokens(file) {
                    tracing::info!("reloaded the named tokens");
                }
            }
            Err(error) => {
                if self.replace_tokens(TokenFile::default()) {
                    tracing::error!("{error}; named tokens are refused until it is corrected");
                }
            }
        }
    }

    fn read_file(&self) -> Result<TokenFile, GatewayError> {
        self.path.as_deref().map_or(Ok(TokenFile::default()), TokenFile::read)
    }

    /// Returns whether anything changed.
    fn replace_tokens(&self, file: TokenFile) -> bool {
        let named = file.tokens.into_iter().map(|(name, permissions)| Token { name, permissions });
        let tokens = self.unrestricted.clone().into_iter().chain(named.map(Arc::new));
        let tokens: HashMap<_, _> = tokens.map(|it| (it.permissions.digest, it)).collect();
        let is_changed = tokens != *self.tokens.read();
        *self.tokens.write() = tokens;
        is_changed
    }
}

impl Token {
    /// A token that is limited to accounts gets only the routes listed here.
    pub fn check_route(&self, method: &Method, path: &str) -> Result<(), Problem> {
        if self.permissions.read_only && !method.is_safe() {
            return Err(self.refuse_call("is read-only"));
        }
        if self.permissions.accounts.is_none() {
            return Ok(());
        }
        match path.split('/').collect::<Vec<_>>()[..] {
            ["", "v1", "transfers"] if method == Method::POST => Ok(()),
            ["", "v1", "submissions", ..] => Ok(()),
            ["", "v1", "accounts", id, ..] if id.parse().is_ok_and(|id| self.has_account(id)) => {
                Ok(())
            }
            _ => Err(self.refuse_call("may only debit and read its own accounts")),
        }
    }

    /// Fails unless the token may submit `operations`, or see them in a receipt.
    pub fn check_debits(&self, operations: &[Operation]) -> Result<(), Problem> {
        let is_allowed = operations.iter().all(|operation| match operation {
            Operation::Transfer(transfer) => self.has_account(transfer.from),
            Operation::OpenAccount => self.permissions.accounts.is_none(),
        });
        is_allowed
            .then_some(())
            .ok_or_else(|| self.refuse_call("lacks an account that the call debits"))
    }

    pub fn authorize_submission(&self, submission: Submission) -> Result<Submission, Problem> {
        self.check_debits(&submission.call().operations)?;
        let amount = submission.sum_amounts();
        if let Some(limit) = self.permissions.max_call_amount.filter(|&limit| amount > limit) {
            let detail = format!(
                "the call's amounts sum to {amount}, but token {} has a limit of {limit} per call",
                self.name
            );
            return Err(Problem::new(ErrorCode::LimitExceeded, detail));
        }
        Ok(match self.permissions.max_daily_amount {
            Some(limit) => submission.with_daily_limit(&self.name, limit),
            None => submission,
        })
    }

    fn has_account(&self, account: AccountId) -> bool {
        self.permissions.accounts.as_ref().is_none_or(|accounts| accounts.contains(&account))
    }

    fn refuse_call(&self, reason: &str) -> Problem {
        Problem::new(ErrorCode::Forbidden, format!("token {} {reason}", self.name))
    }
}
