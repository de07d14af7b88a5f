//! Routes for reconciliation: the member's feed, one of its transfers, and the members' names.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{Cursor, ErrorCode, FeedEntry, FeedPage, FeedQuery, Problem, WaitQuery};
use silverbrook_client::{Direction, FeedFilter, FeedStart, Period, Rfc3339Time};
use silverbrook_types::{AccountId, Height, MemberIndex, Reference, RequestKey};
use utoipa::{IntoParams, ToSchema};

use crate::height_floor::HeightFloor;
use crate::reads::{READ_TIMEOUT, describe_client_error};
use crate::state::Gateway;
use crate::tokens::Token;
use crate::writes::BinaryFile;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct FeedSelection {
    /// The `next_cursor` of the previous page. `latest` returns at once, with the cursor that follows every saved
    /// transfer. Default: the first height that is kept.
    #[param(value_type = Option<String>)]
    cursor: Option<FeedStart>,
    /// Without `cursor`: the first instant of the feed.
    #[param(value_type = Option<String>, format = DateTime)]
    from_time: Option<Rfc3339Time>,
    /// The first instant after the feed. A call with an end does not wait for new transfers.
    #[param(value_type = Option<String>, format = DateTime)]
    to_time: Option<Rfc3339Time>,
    /// The feed ends at this height. Default: the latest.
    #[param(value_type = Option<u64>)]
    to_height: Option<Height>,
    /// Lists only the transfers from or to this account. With `direction`, only that side counts.
    #[param(value_type = Option<u32>, format = Int64)]
    account: Option<AccountId>,
    /// Lists only the transfers with `is_incoming`, or with `is_outgoing`.
    #[param(value_type = Option<String>, pattern = "^(incoming|outgoing)$")]
    direction: Option<Direction>,
    /// Lists only the transfers with exactly this reference.
    #[param(value_type = Option<String>)]
    reference: Option<Reference>,
    /// Lists only the transfers whose reference starts with this text.
    reference_prefix: Option<String>,
    /// Entries in the page. Default 100, at most 1,000.
    limit: Option<usize>,
    /// How long to wait for the cursor's height. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct SelectedFeedPage {
    #[serde(flatten)]
    page: FeedPage,
    /// Present with `to_time`: whether that time has passed, so that the feed cannot grow.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_final: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub struct MemberList {
    /// By index. It includes the removed members, which may still own accounts.
    members: Vec<MemberDescription>,
}

#[derive(Serialize, ToSchema)]
struct MemberDescription {
    #[schema(value_type = u16)]
    member: MemberIndex,
    name: String,
    /// Whether this gateway signs for it.
    is_own: bool,
    is_frozen: bool,
    /// Whether it no longer runs a validator.
    is_removed: bool,
}

/// Read the member's incoming and outgoing transfers
///
/// For the next page, repeat the call with `next_cursor` as `cursor`. A page may be empty although more follow.
/// A token that is limited to accounts gets only their transfers.
#[utoipa::path(get, path = "/v1/feed", params(FeedSelection),
    responses((status = OK, description = "The page", body = SelectedFeedPage), ProblemResponse))]
pub async fn get_feed(
    State(gateway): State<Gateway>,
    Extension(floor): Extension<HeightFloor>,
    Extension(token): Extension<Arc<Token>>,
    Query(selection): Query<FeedSelection>,
) -> Result<Json<SelectedFeedPage>, Problem> {
    let FeedSelection { cursor: start, account, direction, to_height, limit, wait_ms, .. } =
        selection;
    let period = Period::ALL.with_times(selection.from_time, selection.to_time);
    let period = period.map_err(|error| Problem::new(ErrorCode::Malformed, error))?;
    let query =
        FeedQuery { cursor: None, to_height, reference: selection.reference, limit, wait_ms };
    let (history, is_latest) = (&gateway.history, start == Some(FeedStart::Latest));
    let resolve_bounds = async |mut query| {
        let is_final = history.resolve_feed_bounds(gateway.member, &mut query, start, period).await;
        is_final.map(|is_final| (query, is_final)).map_err(describe_client_error)
    };
    let needs_latest = start.is_none() && to_height.is_none();
    let bounds = match needs_latest && selection.to_time.is_some() {
        true => Some(resolve_bounds(query.clone()).await?).filter(|bounds| bounds.1 == Some(true)),
        false => None,
    };
    let (query, is_final) = match bounds {
        // A period that has ended needs no quorum.
        Some(bounds) => bounds,
        None => {
            if is_latest || needs_latest {
                floor.confirm_latest_height(&gateway).await?;
            }
            resolve_bounds(query).await?
        }
    };
    if let Some(next_cursor) = query.cursor.filter(|_| is_latest) {
        let (entries, height) = (Vec::new(), next_cursor.position.height.previous());
        let page =
            FeedPage { entries, next_cursor, height, is_caught_up: true, pruned_height: None };
        return Ok(Json(SelectedFeedPage { page, is_final }));
    }
    let reference_prefix = selection.reference_prefix;
    let filter = FeedFilter { account, direction, reference_prefix, ..token.create_feed_filter() };
    let page = history.read_filtered_feed(gateway.member, &query, &filter).await;
    Ok(Json(SelectedFeedPage { page: page.map_err(describe_client_error)?, is_final }))
}

/// Read a transfer of the member's feed by its position
#[utoipa::path(get, path = "/v1/transfers/{position}",
    params(("position" = String, Path, description = "Its `height` and `index`, such as 120-3"), WaitQuery),
    responses((status = OK, description = "The transfer", body = FeedEntry), ProblemResponse))]
pub async fn get_transfer(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Path(position): Path<Cursor>,
    Query(query): Query<WaitQuery>,
) -> Result<Json<FeedEntry>, Problem> {
    find_entry(&gateway, &token, position, query).await.map(Json)
}

/// Download the receipt of a transfer of the member's feed, which `silverbrook verify` checks offline
///
/// It shows all transfers of the payer's call. So the token must be able to read each, or all members' accounts.
#[utoipa::path(get, path = "/v1/transfers/{position}/receipt",
    params(("position" = String, Path, description = "Its `height` and `index`, such as 120-3"), WaitQuery),
    responses((status = OK, description = "The receipt file", body = inline(BinaryFile), content_type = "application/octet-stream"), ProblemResponse))]
pub async fn get_transfer_receipt(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Path(position): Path<Cursor>,
    Query(query): Query<WaitQuery>,
) -> Result<Vec<u8>, Problem> {
    let record = find_entry(&gateway, &token, position, query).await?.record;
    let key = RequestKey { member: record.member, id: record.request_id };
    let receipt = gateway.client.get_operation_receipt(key, position, READ_TIMEOUT).await;
    let (file, indices) = receipt.map_err(describe_client_error)?;
    if indices.len() > 1 && !token.reads_all_members() {
        let (start, filter) =
            (Cursor { index: indices.start, ..position }, token.create_feed_filter());
        let entries = gateway.history.read_feed_range(gateway.member, start, indices.len(), None);
        let entries = entries.await.map_err(describe_client_error)?;
        if entries.iter().filter(|entry| filter.accepts_entry(entry)).count() < indices.len() {
            return Err(token.refuse_call(
                "may not read the other operations that this receipt shows; use one with --all-members",
            ));
        }
    }
    Ok(file.encode())
}

/// List the members' names, by the index that feeds and accounts have
#[utoipa::path(get, path = "/v1/members", params(WaitQuery),
    responses((status = OK, description = "The members", body = MemberList), ProblemResponse))]
pub async fn list_members(
    State(gateway): State<Gateway>,
    Extension(floor): Extension<HeightFloor>,
    _: Query<WaitQuery>,
) -> Result<Json<MemberList>, Problem> {
    floor.confirm_latest_height(&gateway).await?;
    // On an idle ledger, no certificate follows the last seal.
    gateway.client.refresh_epochs().await;
    let epoch = gateway.client.epochs().get_latest();
    let members =
        epoch.descriptor.members.iter().zip(0..).map(|(record, index)| MemberDescription {
            member: MemberIndex(index),
            name: record.name.clone(),
            is_own: index == gateway.member.0,
            is_frozen: record.is_frozen,
            is_removed: record.validator_key.is_none(),
        });
    Ok(Json(MemberList { members: members.collect() }))
}

/// A transfer that `token` may not read gets the same answer as none.
async fn find_entry(
    gateway: &Gateway,
    token: &Token,
    position: Cursor,
    query: WaitQuery,
) -> Result<FeedEntry, Problem> {
    let entry = gateway.history.read_feed_entry(gateway.member, position, query.wait_ms).await;
    let entry = entry.map_err(describe_client_error)?;
    entry.filter(|entry| token.create_feed_filter().accepts_entry(entry)).ok_or_else(|| {
        let detail = format!("the feed of this token has no transfer at position {position}");
        Problem::new(ErrorCode::UnknownRequest, detail)
    })
}
