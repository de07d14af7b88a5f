//! Bearer tokens, and what each may do.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::State;
use axum::http::Method;
use axum::{Extension, Json};
use itertools::Itertools;
use jiff::Timestamp;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{EmptyQuery, ErrorCode, Problem};
use silverbrook_client::FeedFilter;
use silverbrook_http_server::{CallerId, TokenLoader, check_not_deleted};
use silverbrook_submitter::{CallOrigin, CallPolicy, IdempotencyKey, Owner, Submission};
use silverbrook_types::{AccountId, Amount, Call, Digest, Operation};
use utoipa::ToSchema;

use crate::GatewayError;
use crate::compatibility::KnownTokens;
use crate::height_floor::HeightFloor;
use crate::reads::READ_TIMEOUT;
use crate::settlement::DRY_RUN_PATH;
use crate::state::Gateway;
use crate::token_file::{
    NamedPermissions, Permissions, ReplacedToken, TokenFile, Violation, compute_token_digest,
};

/// The name of the token that may do everything. No named token can have it.
const UNRESTRICTED_NAME: &str = "(token file)";

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Token {
    pub name: String,
    pub owner: Owner,
    /// All tokens of a name share its calls and connections.
    pub caller_id: CallerId,
    permissions: Permissions,
}

pub(crate) struct TokenTable {
    unrestricted: Option<TokenLoader<Arc<Token>>>,
    path: Option<PathBuf>,
    /// `None` while the file is invalid. A look-up's duration depends on a digest, and so says
    /// nothing about a token.
    named: RwLock<Option<HashMap<Digest, Arc<Token>>>>,
    known: Mutex<KnownTokens>,
}

/// A limit that the token lacks is null.
#[derive(Serialize, ToSchema)]
pub(crate) struct TokenDescription {
    name: String,
    #[schema(value_type = Option<String>, format = DateTime)]
    expires: Option<Timestamp>,
    read_only: bool,
    manage_grants: bool,
    #[schema(value_type = Option<Vec<u64>>)]
    accounts: Option<BTreeSet<AccountId>>,
    /// Whether it reads the accounts of other members too.
    all_members: bool,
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
    Extension(floor): Extension<HeightFloor>,
    _: Query<EmptyQuery>,
) -> Result<Json<TokenDescription>, Problem> {
    let Permissions {
        expires,
        read_only,
        manage_grants,
        accounts,
        max_call_amount,
        max_daily_amount,
        ..
    } = token.permissions.clone();
    let mut remaining_daily_amount = max_daily_amount;
    if let Some(Amount(remaining)) = &mut remaining_daily_amount {
        let spent = match floor.is_met_by(gateway.submitter.get_status().height) {
            true => gateway.submitter.read_cached_spending(token.owner),
            false => gateway.submitter.read_spending(token.owner, READ_TIMEOUT).await,
        };
        *remaining = remaining.saturating_sub(spent.map_err(GatewayError::from)?.0);
    }
    let name = token.name.clone();
    Ok(Json(TokenDescription {
        name,
        expires,
        read_only,
        manage_grants,
        accounts,
        all_members: token.reads_all_members(),
        max_call_amount,
        max_daily_amount,
        remaining_daily_amount,
    }))
}

impl TokenTable {
    pub fn new(
        unrestricted_path: Option<PathBuf>,
        path: Option<PathBuf>,
        known: KnownTokens,
    ) -> Result<Self, GatewayError> {
        let create_token = |text: &str| {
            let (digest, all_members, manage_grants) = (compute_token_digest(text), true, true);
            let permissions =
                Permissions { digest, all_members, manage_grants, ..Permissions::default() };
            Token::new(UNRESTRICTED_NAME, permissions)
        };
        let unrestricted = unrestricted_path.map(|path| TokenLoader::new(path, create_token));
        let unrestricted = unrestricted.transpose().map_err(GatewayError::UnrestrictedToken)?;
        let named = create_named_tokens(read_token_file(path.as_deref(), &known)?.tokens);
        for token in named.values().filter(|token| token.permissions.expires.is_none()) {
            tracing::warn!("token {} never expires; run `silverbrook token renew`", token.name);
        }
        Ok(Self { unrestricted, path, named: RwLock::new(Some(named)), known: Mutex::new(known) })
    }

    pub fn authenticate_token(&self, token: Option<&str>) -> Result<Arc<Token>, Problem> {
        self.find_token(compute_token_digest(token.ok_or_else(refuse_token)?))
    }

    /// Fails if `token` was revoked, has expired, or no longer reads the same accounts.
    pub fn check_unchanged(&self, token: &Token) -> Result<(), Problem> {
        let current = self.find_token(token.permissions.digest)?;
        if current.permissions.accounts == token.permissions.accounts
            && (current.reads_all_members() || !token.reads_all_members())
        {
            return Ok(());
        }
        let detail = format!("the accounts of token {} have changed; repeat the call", token.name);
        Err(Problem::new(ErrorCode::NotReady, detail).with_retry_after(0))
    }

    fn get_unrestricted(&self) -> Option<Arc<Token>> {
        self.unrestricted.as_ref()?.get_token()
    }

    fn find_token(&self, digest: Digest) -> Result<Arc<Token>, Problem> {
        if let Some(token) = self.get_unrestricted().filter(|it| it.permissions.digest == digest) {
            return Ok(token);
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
        if self.unrestricted.is_some() && self.get_unrestricted().is_none() {
            return Err(GatewayError::InvalidUnrestrictedToken);
        }
        match &*self.named.read() {
            None => Err(GatewayError::InvalidTokens),
            Some(named) if named.is_empty() && self.unrestricted.is_none() => {
                Err(GatewayError::NoTokens)
            }
            Some(_) => Ok(()),
        }
    }

    /// The names that have an unexpired token that may pay.
    pub fn list_paying_names(&self) -> BTreeSet<String> {
        let (named, unrestricted) = (self.named.read(), self.get_unrestricted());
        let tokens = named.iter().flat_map(HashMap::values).chain(&unrestricted);
        let now = Timestamp::now();
        tokens
            .filter(|token| !token.is_read_only())
            .filter(|token| token.permissions.expires.is_none_or(|expiry| expiry > now))
            .map(|token| token.name.clone())
            .collect()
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
        self.unrestricted.iter().for_each(TokenLoader::reload_file);
        let mut known = self.known.lock();
        let tokens = read_token_file(self.path.as_deref(), &known).map(|file| file.tokens);
        let valid = tokens.as_ref().ok().cloned();
        self.replace_tokens(tokens.map(create_named_tokens));
        valid.iter().for_each(|tokens| known.replace_tokens(tokens));
    }

    fn replace_tokens(&self, tokens: Result<HashMap<Digest, Arc<Token>>, GatewayError>) {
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

impl CallPolicy for TokenTable {
    fn is_permitted(&self, submission: &Submission) -> bool {
        let (named, unrestricted) = (self.named.read(), self.get_unrestricted());
        let is_permitted = |token: &Arc<Token>| {
            token.permissions.check_operations(submission.operations()).is_ok()
                && token.permissions.max_daily_amount == submission.get_daily_limit()
        };
        match (submission.origin(), &unrestricted) {
            (Some(origin), Some(token)) if origin.credential == token.permissions.digest => true,
            (Some(origin), _) => {
                named.iter().filter_map(|named| named.get(&origin.credential)).any(is_permitted)
            }
            // An earlier release stored the call, with its owner at most.
            (None, _) => submission.get_owner().is_none_or(|owner| {
                let tokens = named.iter().flat_map(HashMap::values).chain(&unrestricted);
                tokens.filter(|token| token.owner == owner).any(is_permitted)
            }),
        }
    }
}

fn refuse_token() -> Problem {
    let detail = "expected `Authorization: Bearer TOKEN` with a token of this gateway";
    Problem::new(ErrorCode::Unauthorized, detail)
}

fn read_token_file(path: Option<&Path>, known: &KnownTokens) -> Result<TokenFile, GatewayError> {
    let Some(path) = path else { return Ok(TokenFile::default()) };
    check_not_deleted(path)
        .map_err(|error| GatewayError::TokenFile(path.to_owned(), error.to_string()))?;
    let file = TokenFile::read(path)?;
    file.check_limits_kept(&known.tokens)
        .map_err(|detail| GatewayError::TokenFile(path.to_owned(), detail))?;
    Ok(file)
}

fn create_named_tokens(named_permissions: NamedPermissions) -> HashMap<Digest, Arc<Token>> {
    let mut tokens = HashMap::new();
    for (name, permissions) in named_permissions {
        for ReplacedToken { digest, expires } in permissions.iterate_replaced_tokens() {
            let permissions = Permissions { digest, expires: Some(expires), ..permissions.clone() };
            tokens.insert(digest, Token::new(&name, permissions));
        }
        tokens.insert(permissions.digest, Token::new(&name, permissions));
    }
    tokens
}

impl Token {
    fn new(name: &str, permissions: Permissions) -> Arc<Self> {
        let (owner, caller_id) =
            (Owner::from_name(name), CallerId::Key(Digest::compute("token name", &name).0));
        Arc::new(Self { name: name.to_owned(), owner, caller_id, permissions })
    }

    /// A token that no caller has, for looking up the keys of `name`.
    pub fn for_own_keys(name: &str) -> Arc<Self> {
        Self::new(name, Permissions::default())
    }

    /// This token as if it could pay, for a prediction that a read-only token may ask for too.
    pub fn create_paying_copy(&self) -> Arc<Self> {
        Self::new(&self.name, Permissions { read_only: false, ..self.permissions.clone() })
    }

    pub fn is_read_only(&self) -> bool {
        self.permissions.read_only
    }

    pub fn has_account(&self, account: AccountId) -> bool {
        self.permissions.has_account(account)
    }

    pub fn has_account_limit(&self) -> bool {
        self.permissions.accounts.is_some()
    }

    pub fn reads_all_members(&self) -> bool {
        self.permissions.all_members && !self.has_account_limit()
    }

    /// For an account that [`Self::check_route`] has admitted, and so one of the token's if it has a list.
    pub fn check_owner(&self, is_own_member: bool) -> Result<(), Problem> {
        if is_own_member || self.has_account_limit() || self.reads_all_members() {
            return Ok(());
        }
        Err(self.refuse_call(
            "reads only its own member's accounts; `silverbrook token allow --all-members` lifts that",
        ))
    }

    /// Accepts the entries of the member's feed that the token may read.
    pub fn create_feed_filter(&self) -> FeedFilter {
        FeedFilter { readable_accounts: self.permissions.accounts.clone(), ..FeedFilter::default() }
    }

    /// A token that is limited to accounts gets only the routes listed here. Every token may repeat a
    /// key that its name has paid, so [`Self::check_call`] decides on a submission.
    pub fn check_route(&self, method: &Method, path: &str) -> Result<(), Problem> {
        let is_submission =
            matches!(path, "/v1/transfers" | DRY_RUN_PATH | "/v1/runs" | "/v1/accounts");
        // Each route of grants checks the token's accounts.
        if method == Method::POST && is_submission || path.starts_with("/v1/grants") {
            return Ok(());
        }
        if self.permissions.read_only && !method.is_safe() {
            return Err(self.describe_violation(Violation::ReadOnly));
        }
        if self.permissions.accounts.is_none() {
            return Ok(());
        }
        match path.split('/').collect::<Vec<_>>()[..] {
            ["", "v1", "submissions" | "transfers", ..]
            | ["", "v1", "token" | "feed" | "accounts" | "members"] => Ok(()),
            ["", "v1", "accounts", id, ..]
                if id.parse().is_ok_and(|id| self.permissions.has_account(id)) =>
            {
                Ok(())
            }
            _ => Err(self.refuse_call("may only debit and read its own accounts")),
        }
    }

    /// Fails unless the token may see `operations` in a receipt.
    pub fn check_debits(&self, operations: &[Operation]) -> Result<(), Problem> {
        self.permissions.check_debits(operations).map_err(|cause| self.describe_violation(cause))
    }

    /// Fails unless the token may make `call` now. An earlier attempt may have passed, so only
    /// [`KeyAccess::submit_call`](crate::keys::KeyAccess::submit_call) may return this refusal.
    pub fn check_call(&self, call: &Call) -> Result<(), Problem> {
        (self.permissions.check_operations(&call.operations))
            .map_err(|cause| self.describe_violation(cause))?;
        (call.references.values().try_for_each(|text| text.check_xml_characters()))
            .map_err(|error| Problem::new(ErrorCode::Malformed, error))
    }

    pub fn create_submission(&self, key: &IdempotencyKey, call: Call) -> Submission {
        let submission = Submission::new(key, call).with_origin(CallOrigin {
            credential: self.permissions.digest,
            name: self.name.clone(),
            key_text: key.as_str().to_owned(),
        });
        match self.name.as_str() {
            UNRESTRICTED_NAME => submission.with_unlimited_owner(self.owner),
            _ => submission.with_owner(self.owner, self.permissions.max_daily_amount),
        }
    }

    fn describe_violation(&self, violation: Violation) -> Problem {
        match violation {
            Violation::ReadOnly => self.refuse_call("is read-only"),
            Violation::Account => self.refuse_call("lacks an account that the call debits"),
            Violation::Grants => self.refuse_call("lacks the permission --manage-grants"),
            Violation::CallAmount { amount, limit } => {
                let detail = format!(
                    "the call's amounts sum to {amount}, but token {} has a limit of {limit} per call",
                    self.name
                );
                Problem::new(ErrorCode::LimitExceeded, detail)
            }
        }
    }

    pub fn refuse_call(&self, reason: &str) -> Problem {
        Problem::new(ErrorCode::Forbidden, format!("token {} {reason}", self.name))
    }
}
