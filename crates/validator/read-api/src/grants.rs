//! Reads of the finalized grants.

use axum::body::Bytes;
use axum::extract::State;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{
    Certified, ErrorCode, GrantQuery, MAX_QUERY_ITEMS, ProvedGrants, ReadQuery, paths,
};
use silverbrook_state::AccountProof;
use silverbrook_types::GrantCondition;

use crate::ApiState;
use crate::access::Caller;
use crate::accounts::prove_account;
use crate::limits::read_state;
use crate::response::{ApiError, Binary, Borsh, decode_body};

/// Read grants and accounts at one height, with their proofs
///
/// The body is a Borsh `GrantQuery`. The proof also shows that no other grant matches its filter.
#[utoipa::path(post, path = paths::GRANT_PROOF, tag = "accounts", params(ReadQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<ProvedGrants>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn prove_grants(
    State(api): ApiState,
    Query(read_query): Query<ReadQuery>,
    body: Bytes,
) -> Result<Borsh<Certified<ProvedGrants<AccountProof>>>, ApiError> {
    let query: GrantQuery = decode_body(body, "GrantQuery")?;
    let (key_count, owner) = match &query.filter.condition {
        GrantCondition::Keys(keys) => (keys.len(), None),
        GrantCondition::Owner(owner) => (0, Some(*owner)),
        GrantCondition::Id(id) => (0, Some(id.get_owner())),
        GrantCondition::Grantee(_) => (0, None),
    };
    // The proof shows all grants of each owner that the condition selects.
    let caller = Caller::get_current();
    caller.check_owner(owner)?;
    let account_count = query.accounts.as_ref().map_or(0, Vec::len);
    let item_count = query.filter.limit.max(account_count).max(key_count);
    if item_count > MAX_QUERY_ITEMS {
        let detail =
            format!("got {item_count} grants or accounts, expected at most {MAX_QUERY_ITEMS}");
        return Err(ApiError::new(ErrorCode::Malformed, detail));
    }
    api.wait_for_state(read_query).await?;
    let read = api.run_blocking(move |handles| {
        let current = read_state(handles)?;
        let (selected, grants) = current.grants.prove_grants(&query.filter);
        let ids = query.list_accounts(&selected).into_iter();
        let accounts =
            ids.map(|id| prove_account(&current, id, caller)).collect::<Result<_, _>>()?;
        let value = ProvedGrants { grants, accounts };
        Ok(Certified { certificate: current.certificate.clone(), value })
    });
    read.await.map(Borsh)
}
