//! Routes that create, end and read grants.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{
    DEFAULT_PAGE_ENTRIES, ErrorCode, GrantCursor, GrantPage, GrantRecord, GrantRole, Problem,
    WaitQuery, convert_wait,
};
use silverbrook_client::{ClientError, Rfc3339Time};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{
    AccountId, Call, GrantId, GrantKey, GrantTerms, Height, MemberIndex, Operation, Reference,
};
use utoipa::{IntoParams, ToSchema};

use crate::GatewayError;
use crate::bodies::{EmptyBody, SavedSubmission, deserialize_reference};
use crate::call_log::CallEvent;
use crate::height_floor::HeightFloor;
use crate::keys::KeyAccess;
use crate::reads::{MIN_READ_TIMEOUT, READ_TIMEOUT, describe_client_error};
use crate::state::{Gateway, GatewayState};
use crate::tokens::Token;
use crate::writes::{Caller, KeyHeader, Saved, convert_status};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GrantBody {
    /// An account of this member. Its balance is the only limit on the grantee's debits.
    #[schema(value_type = u32, format = Int64, maximum = 4294967295_u32)]
    account: AccountId,
    /// The index of another member.
    #[schema(value_type = u16)]
    grantee: MemberIndex,
    /// An RFC 3339 time, at most 400 days ahead.
    #[schema(value_type = String, format = DateTime)]
    expires_at: Rfc3339Time,
    /// Until the grant expires or the grantee ends it, this member can neither debit the account nor
    /// end the grant.
    is_locked: bool,
    /// Only renew this grant: the status is `no_grant` if it has ended. It needs rules version 3.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    grant_id: Option<GrantId>,
    /// As for a transfer. The feeds of both members repeat it.
    #[serde(default, deserialize_with = "deserialize_reference")]
    #[schema(value_type = Option<String>, max_length = 140, nullable = false)]
    reference: Option<Reference>,
    /// As for a list of transfers: no batch with a later timestamp executes the call.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime, nullable = false)]
    deadline: Option<Rfc3339Time>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct GrantListQuery {
    /// Whether to list the grants that this member has given, or those that it has received.
    #[param(inline)]
    role: GrantRole,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    cursor: Option<GrantCursor>,
    /// Grants in the page. Default 100, at most 1,000.
    limit: Option<usize>,
    /// How long to wait for `min_height`. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

/// Create or renew a grant
///
/// It lets another member debit one account. A second grant on the account to the same grantee keeps
/// the id, and may extend the expiry or add the lock. Retry it as you would a transfer.
#[utoipa::path(post, path = "/v1/grants", params(KeyHeader, WaitQuery), request_body = GrantBody,
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn create_grant(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(query): Query<WaitQuery>,
    body: Result<Json<GrantBody>, JsonRejection>,
) -> Saved {
    let Json(body) =
        body.map_err(|rejection| Problem::new(ErrorCode::Malformed, rejection.body_text()))?;
    let GrantBody { account, grantee, expires_at, is_locked, .. } = body;
    let expiry_ms = gateway.client.convert_grant_expiry(expires_at);
    let terms = GrantTerms { account, grantee, expiry_ms, is_locked };
    let mut call = Call::default();
    let reference = body.reference.clone().unwrap_or_default();
    let operation = match body.grant_id {
        Some(grant_id) => Operation::RenewGrant { grant_id, terms, reference: 0 },
        None => Operation::CreateGrant { terms, reference: 0 },
    };
    call.push_operation(operation, reference);
    gateway.submitter.check_rules(&call).map_err(GatewayError::from)?;
    if caller.token.check_call(&call).is_ok() {
        Box::pin(check_parties(&gateway, &caller, &call, terms)).await?;
    }
    caller.log_call(&gateway, CallEvent::CreateGrant(&body)).await?;
    caller.submit_call(&gateway, call, body.deadline, query).await
}

/// Fails only if the key of `call` is unused. An owner never changes, so no attempt passes a check that fails
/// at a confirmed height, unless the account is opened later.
async fn check_parties(
    gateway: &Gateway,
    caller: &Caller,
    call: &Call,
    terms: GrantTerms,
) -> Result<(), Problem> {
    let check_once = || gateway.client.check_grant_parties(gateway.member, terms, READ_TIMEOUT);
    let Err(error) = check_once().await else { return Ok(()) };
    let access = KeyAccess::new(gateway, &caller.token, &caller.key, Duration::ZERO);
    if access.find_status(call).await?.is_in_use() {
        return Ok(());
    } else if !matches!(error, ClientError::Refused(_)) {
        return Err(describe_client_error(error));
    }
    gateway.submitter.confirm_height(READ_TIMEOUT).await.map_err(GatewayError::from)?;
    // The confirmed height may be a seal that admits the grantee.
    gateway.client.refresh_epochs().await;
    match check_once().await {
        Ok(()) => Ok(()),
        Err(error) => {
            let status = access.confirm_refusal(call, describe_client_error(error)).await?;
            if status.is_in_use() { Ok(()) } else { convert_status(gateway, status).map(drop) }
        }
    }
}

/// End a grant
///
/// Its grantee may end it, and its owner unless it is locked. The body is empty, or `{}`.
#[utoipa::path(post, path = "/v1/grants/{grant_id}/end",
    params(("grant_id" = String, Path), KeyHeader, WaitQuery),
    responses((status = OK, description = "Saved", body = SavedSubmission), ProblemResponse))]
pub async fn end_grant(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(grant_id): Path<GrantId>,
    Query(query): Query<WaitQuery>,
    _: EmptyBody,
) -> Saved {
    caller.log_call(&gateway, CallEvent::EndGrant { grant_id }).await?;
    let call = Call { operations: vec![Operation::EndGrant(grant_id)], ..Call::default() };
    caller.submit_call(&gateway, call, None, query).await
}

/// List the member's live grants, with the verified balances of their accounts
#[utoipa::path(get, path = "/v1/grants", params(GrantListQuery),
    responses((status = OK, description = "The page", body = GrantPage), ProblemResponse))]
pub async fn list_grants(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Extension(floor): Extension<HeightFloor>,
    Query(query): Query<GrantListQuery>,
) -> Result<Json<GrantPage>, Problem> {
    if query.cursor.is_none() {
        floor.confirm_latest_height(&gateway).await?;
    }
    let read_page = async |cursor, limit| {
        let (party, timeout) =
            ((gateway.member, query.role), convert_wait(query.wait_ms).max(MIN_READ_TIMEOUT));
        let read = gateway.client.list_grants(party, cursor, limit, Height(0), timeout);
        read.await.map_err(describe_client_error)
    };
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
    if !token.has_account_limit() {
        return read_page(query.cursor.unwrap_or_default(), limit).await.map(Json);
    }
    // A cursor names a grant, so it must be one that the token may read.
    let is_readable = |record: &GrantRecord| token.has_account(record.grant.account);
    let mut page = read_page(query.cursor.unwrap_or_default(), MAX_PAGE_ENTRIES).await?;
    page.grants.retain(is_readable);
    while let Some(cursor) = page.next_cursor.filter(|_| page.grants.len() <= limit) {
        let next = read_page(cursor, MAX_PAGE_ENTRIES).await?;
        page.grants.extend(next.grants.into_iter().filter(is_readable));
        page.next_cursor = next.next_cursor;
    }
    page.next_cursor = page.grants.get(limit).map(|GrantRecord { grant, .. }| {
        GrantCursor(GrantKey { owner: grant.owner, account: grant.account })
    });
    page.grants.truncate(limit);
    Ok(Json(page))
}

/// Read a live grant of which the member is the owner or the grantee, with its account's verified balance
#[utoipa::path(get, path = "/v1/grants/{grant_id}", params(("grant_id" = String, Path), WaitQuery),
    responses((status = OK, description = "The grant", body = GrantRecord), ProblemResponse))]
pub async fn get_grant(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Extension(floor): Extension<HeightFloor>,
    Path(grant_id): Path<GrantId>,
    Query(query): Query<WaitQuery>,
) -> Result<Json<GrantRecord>, Problem> {
    floor.confirm_latest_height(&gateway).await?;
    let timeout = convert_wait(query.wait_ms).max(MIN_READ_TIMEOUT);
    let read = gateway.client.get_grant(grant_id, Height(0), timeout);
    let record = read.await.map_err(describe_client_error)?.filter(|record| {
        record.is_visible_to(gateway.member) && token.has_account(record.grant.account)
    });
    record.map(Json).ok_or_else(|| {
        let detail = format!(
            "grant {grant_id} is unknown, ended or expired, or is not one of this member and token"
        );
        Problem::new(ErrorCode::UnknownGrant, detail)
    })
}

/// Fails if `call` creates a grant whose expiry no batch would accept now. An earlier attempt may be saved.
pub fn check_expiries(gateway: &GatewayState, call: &Call) -> Result<(), Problem> {
    let get_now_ms = || gateway.client.get_timestamp_ms();
    let is_invalid = |operation: &Operation| {
        operation.get_grant_terms().is_some_and(|terms| !terms.has_valid_expiry(get_now_ms()))
    };
    if call.operations.iter().any(is_invalid) {
        let detail =
            "expires_at has passed, or is more than 400 days ahead; this call changed nothing";
        return Err(Problem::new(ErrorCode::Malformed, detail));
    }
    Ok(())
}
