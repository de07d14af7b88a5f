//! Routes that read balances and history.

use std::time::Duration;

use axum::Json;
use axum::extract::{RawQuery, State};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{
    AccountRecord, DEFAULT_WAIT_MS, ErrorCode, FeedPage, FeedQuery, MAX_WAIT_MS, Problem,
    ReadQuery, StatementFormat, StatementPage, StatementQuery, paths,
};
use silverbrook_client::{CallError, ClientError};
use silverbrook_types::AccountId;

use crate::server::Gateway;

pub const READ_TIMEOUT: Duration = Duration::from_millis(DEFAULT_WAIT_MS);
/// The least time that a read gets, even if its caller does not want to wait for a height.
const MIN_READ_TIMEOUT_MS: u64 = 2_000;

/// Read a verified balance
///
/// The height is at least that of every result that this gateway has returned.
#[utoipa::path(get, path = paths::ACCOUNT, params(("account" = u32, Path), ReadQuery),
    responses((status = OK, description = "The account", body = AccountRecord), ProblemResponse))]
pub async fn get_account(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<AccountRecord>, Problem> {
    let timeout_ms =
        query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).clamp(MIN_READ_TIMEOUT_MS, MAX_WAIT_MS);
    let read =
        gateway.client.get_account(account, query.min_height, Duration::from_millis(timeout_ms));
    let verified = read.await.map_err(describe_client_error)?;
    let height = verified.header().height;
    gateway.record_height(height).await?;
    let detail = || format!("account {account} does not exist at height {height}");
    let content =
        verified.account().ok_or_else(|| Problem::new(ErrorCode::UnknownAccount, detail()))?;
    Ok(Json(AccountRecord { account, owner: content.owner, balance: content.balance, height }))
}

/// Read a page of an account's statement from the member's own validator
#[utoipa::path(get, path = paths::STATEMENT, params(("account" = u32, Path), StatementQuery),
    responses((status = OK, description = "The page", body = StatementPage), ProblemResponse))]
pub async fn get_statement(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Query(query): Query<StatementQuery>,
    RawQuery(text): RawQuery,
) -> Result<Json<StatementPage>, Problem> {
    if query.format != StatementFormat::Json {
        let detail =
            "the gateway serves JSON; for CSV, ask the validator or run `silverbrook statement`";
        return Err(Problem::new(ErrorCode::Malformed, detail));
    }
    read_history(&gateway, paths::format_statement(account), text).await
}

/// Read the member's incoming and outgoing transfers from its own validator
#[utoipa::path(get, path = "/v1/feed", params(FeedQuery),
    responses((status = OK, description = "The page", body = FeedPage), ProblemResponse))]
pub async fn get_feed(
    State(gateway): State<Gateway>,
    Query(_): Query<FeedQuery>,
    RawQuery(text): RawQuery,
) -> Result<Json<FeedPage>, Problem> {
    read_history(&gateway, paths::format_feed(gateway.signer.member()), text).await
}

pub fn describe_client_error(error: ClientError) -> Problem {
    Problem::new(ErrorCode::NotReady, error)
}

/// History carries no proof, so there is no failover to validators that the member cannot trust.
async fn read_history<T: serde::de::DeserializeOwned>(
    gateway: &Gateway,
    path: String,
    query: Option<String>,
) -> Result<Json<T>, Problem> {
    let endpoint = &gateway.client.endpoints()[gateway.signer.member().as_usize()];
    let path = format!("{path}?{}", query.unwrap_or_default());
    let timeout = Duration::from_millis(MAX_WAIT_MS) + READ_TIMEOUT;
    match tokio::time::timeout(timeout, endpoint.get_json(&path)).await {
        Ok(Ok(page)) => Ok(Json(page)),
        Ok(Err(CallError::Refused(problem))) => Err(problem),
        Ok(Err(error)) => Err(Problem::new(ErrorCode::NotReady, error)),
        Err(_) => Err(Problem::new(ErrorCode::NotReady, "the member's validator does not respond")),
    }
}
