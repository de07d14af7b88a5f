//! Bearer tokens, and what each may do.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::State;
use axum::http::Method;
use axum::{Extension, Json};
use itertools::Itertools;
use jiff::Timestamp;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use silverbrook_api::server::ProblemResponse;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_submitter::{IdempotencyKey, Owner, Submission, sum_amounts};
use silverbrook_types::{AccountId, Amount, Call, Digest, FormatVersion, Operation};
use utoipa::ToSchema;

use crate::GatewayError;
use crate::reads::READ_TIMEOUT;
use crate::state::Gateway;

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
    /// `None` only for a token that an earlier release added.
    pub expires: Option<Timestamp>,
    #[serde(default)]
    pub read_only: bool,
    /// The accounts that the token may debit and read. `None` is all.
    pub accounts: Option<BTreeSet<AccountId>>,
    pub max_call_amount: Option<Amount>,
    /// Per UTC day, over all of the member's gateways.
    pub max_daily_amount: Option<Amount>,
    pub replaced: Option<ReplacedToken>,
}

/// The token that a renewal replaced. It works until its caller has had time to switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacedToken {
    pub digest: Digest,
    pub expires: Timestamp,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Token {
    pub name: String,
    pub owner: Owner,
    permissions: Permissions,
}

pub(crate) struct TokenTable {
    unrestricted: Option<Arc<Token>>,
    path: Option<PathBuf>,
    /// `None` while the file is invalid. A look-up's duration depends on a digest, and so says
    /// nothing about a token.
    named: RwLock<Option<HashMap<Digest, Arc<Token>>>>,
}

/// A limit that the token lacks is null.
#[derive(Serialize, ToSchema)]
pub(crate) struct TokenDescription {
    name: String,
    #[schema(value_type = Option<String>, format = DateTime)]
    expires: Option<Timestamp>,
    read_only: bool,
    #[schema(value_type = Option<Vec<u64>>)]
    accounts: Option<BTreeSet<AccountId>>,
    #[schema(value_type = Option<String>)]
    max_call_amount: Option<Amount>,
    #[schema(value_type = Option<String>)]
    max_daily_amount: Option<Amount>,
    /// What the saved transfers of this UTC day leave of `max_daily_amount`.
    #[schema(value_type = Option<String>)]
    remaining_daily_amount: Option<Amount>,
}

/// Read the limits and the expiry of the caller's token
#[utoipa::path(get, path = "/v1/token",
    responses((status = OK, description = "The token", body = TokenDescription), ProblemResponse))]
pub(crate) async fn get_token(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
) -> Result<Json<TokenDescription>, Problem> {
    let Permissions { expires, read_only, accounts, max_call_amount, max_daily_amount, .. } =
        token.permissions.clone();
    let mut remaining_daily_amount = max_daily_amount;
    if let Some(Amount(remaining)) = &mut remaining_daily_amount {
        let spent = gateway.submitter.read_spending(token.owner, READ_TIMEOUT).await;
        *remaining = remaining.saturating_sub(spent.map_err(GatewayError::from)?.0);
    }
    let name = token.name.clone();
    Ok(Json(TokenDescription {
        name,
        expires,
        read_only,
        accounts,
        max_call_amount,
        max_daily_amount,
        remaining_daily_amount,
    }))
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
        silverbrook_key_file::parse_toml(&bytes).map_err(describe_error)
    }
}

impl TokenTable {
    pub fn new(unrestricted: Option<&str>, path: Option<PathBuf>) -> Result<Self, GatewayError> {
        let unrestricted = unrestricted.map(compute_token_digest).map(|digest| {
            Token::new(UNRESTRICTED_NAME, Permissions { digest, ..Permissions::default() })
        });
        let named = read_named_tokens(path.as_deref())?;
        for token in named.values().filter(|token| token.permissions.expires.is_none()) {
            tracing::warn!("token {} never expires; run `silverbrook token renew`", token.name);
        }
        Ok(Self { unrestricted, path, named: RwLock::new(Some(named)) })
    }

    pub fn authenticate_token(&self, token: Option<&str>) -> Result<Arc<Token>, Problem> {
        let refuse_token = || {
            let detail = "expected `Authorization: Bearer TOKEN` with a token of this gateway";
            Problem::new(ErrorCode::Unauthorized, detail)
        };
        let digest = compute_token_digest(token.ok_or_else(refuse_token)?);
        if let Some(token) =
            self.unrestricted.as_ref().filter(|token| token.permissions.digest == digest)
        {
            return Ok(token.clone());
        }
        let named = self.named.read();
        let token = named
            .as_ref()
            .ok_or(GatewayError::InvalidTokens)?
            .get(&digest)
            .ok_or_else(refuse_token)?;
        match token.permissions.expires.filter(|&expiry| expiry <= Timestamp::now()) {
            None => Ok(token.clone()),
            Some(expiry) => {
                let detail = format!(
                    "token {} expired at {expiry}; run `silverbrook token renew`",
                    token.name
                );
                Err(Problem::new(ErrorCode::Unauthorized, detail))
            }
        }
    }

    pub fn check_file(&self) -> Result<(), GatewayError> {
        self.named.read().as_ref().map(drop).ok_or(GatewayError::InvalidTokens)
    }

    /// Of each name, only the token that expires last counts.
    pub fn find_next_expiry(&self) -> Option<Timestamp> {
        let named = self.named.read();
        let tokens = named.iter().flat_map(HashMap::values);
        let expiries = tokens.filter_map(|token| Some((&token.name, token.permissions.expires?)));
        expiries.into_grouping_map().max().into_values().min()
    }

    /// A file that cannot be read admits no named token, since the edit may have been a revocation.
    pub fn reload_file(&self) {
        let tokens = read_named_tokens(self.path.as_deref());
        if tokens.as_ref().ok() == self.named.read().as_ref() {
            return;
        }
        match &tokens {
            Ok(_) => tracing::info!("reloaded the named tokens"),
            Err(error) => {
                tracing::error!("{error}; named tokens are refused until it is corrected")
            }
        }
        *self.named.write() = tokens.ok();
    }
}

fn read_named_tokens(path: Option<&Path>) -> Result<HashMap<Digest, Arc<Token>>, GatewayError> {
    let mut tokens = HashMap::new();
    for (name, permissions) in path.map_or(Ok(TokenFile::default()), TokenFile::read)?.tokens {
        if let Some(ReplacedToken { digest, expires }) = permissions.replaced {
            let permissions = Permissions { digest, expires: Some(expires), ..permissions.clone() };
            tokens.insert(digest, Token::new(&name, permissions));
        }
        tokens.insert(permissions.digest, Token::new(&name, permissions));
    }
    Ok(tokens)
}

impl Token {
    fn new(name: &str, permissions: Permissions) -> Arc<Self> {
        Arc::new(Self { name: name.to_owned(), owner: Owner::from_name(name), permissions })
    }

    pub fn is_read_only(&self) -> bool {
        self.permissions.read_only
    }

    pub fn has_account_limit(&self) -> bool {
        self.permissions.accounts.is_some()
    }

    /// A token that is limited to accounts gets only the routes listed here.
    pub fn check_route(&self, method: &Method, path: &str) -> Result<(), Problem> {
        if self.permissions.read_only && !method.is_safe() {
            return Err(self.refuse_call("is read-only"));
        }
        if self.permissions.accounts.is_none() {
            return Ok(());
        }
        match path.split('/').collect::<Vec<_>>()[..] {
            ["", "v1", "transfers" | "runs"] if method == Method::POST => Ok(()),
            ["", "v1", "submissions", ..] | ["", "v1", "token"] => Ok(()),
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

    /// Fails unless the token may make `call` now. An earlier attempt may have passed.
    pub fn check_call(&self, call: &Call) -> Result<(), Problem> {
        self.check_debits(&call.operations)?;
        (call.references.values().try_for_each(|text| text.check_xml_characters()))
            .map_err(|error| Problem::new(ErrorCode::Malformed, error))?;
        let amount = sum_amounts(&call.operations);
        if let Some(limit) = self.permissions.max_call_amount.filter(|&limit| amount > limit) {
            let detail = format!(
                "the call's amounts sum to {amount}, but token {} has a limit of {limit} per call",
                self.name
            );
            return Err(Problem::new(ErrorCode::LimitExceeded, detail));
        }
        Ok(())
    }

    pub fn create_submission(&self, key: &IdempotencyKey, call: Call) -> Submission {
        Submission::new(key, call).with_owner(self.owner, self.permissions.max_daily_amount)
    }

    fn has_account(&self, account: AccountId) -> bool {
        self.permissions.accounts.as_ref().is_none_or(|accounts| accounts.contains(&account))
    }

    fn refuse_call(&self, reason: &str) -> Problem {
        Problem::new(ErrorCode::Forbidden, format!("token {} {reason}", self.name))
    }
}
