//! Reads of the stored history: look-ups, statements, feeds and the audit bundle.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{
    Cursor, ErrorCode, FeedEntry, FeedPage, FeedQuery, HeadersQuery, MAX_HEADER_COUNT,
    OperationRecord, ReadQuery, RequestRecord, StatementEntry, StatementFormat, StatementPage,
    StatementQuery, TransferRecord, paths,
};
use silverbrook_audit::Bundle;
use silverbrook_storage::{self as storage, BalanceAnchor, Position};
use silverbrook_types::{
    AccountId, FinalityCertificate, FinalityHeader, Height, MemberIndex, Operation, Outcome,
    RequestId, RequestKey,
};

use super::ApiState;
use super::accounts::read_account;
use super::limits::{compute_deadline, read_state};
use super::requests::create_unknown_request_error;
use super::response::{ApiError, Binary, Borsh};
use crate::services::Services;

const DEFAULT_PAGE_ENTRIES: usize = 100;
const CSV_COLUMNS: [&str; 9] = [
    "height",
    "index",
    "timestamp_ms",
    "request_id",
    "from",
    "to",
    "amount",
    "reference",
    "balance",
];

/// Look up a request and its outcomes, without a proof
#[utoipa::path(get, path = paths::REQUEST, tag = "history",
    params(("member" = u16, Path), ("id" = String, Path, description = "32 hexadecimal digits")),
    responses(ProblemResponse, (status = 200, description = "The request", body = RequestRecord)))]
pub(super) async fn get_request(
    State(api): ApiState,
    Path((member, id)): Path<(MemberIndex, RequestId)>,
) -> Result<Json<RequestRecord>, ApiError> {
    let key = RequestKey { member, id };
    let (finalized, request_index) =
        api.find_first_request(key).await?.ok_or_else(|| create_unknown_request_error(key))?;
    let (earlier, rest) = finalized.batch.requests.split_at(request_index);
    let first_index: usize = earlier.iter().map(|signed| signed.request.operations.len()).sum();
    let results = rest[0].request.operations.iter().zip(&finalized.outcomes[first_index..]);
    let operations =
        results.zip(first_index as u32..).map(|((operation, &outcome), index)| OperationRecord {
            index,
            status: outcome.as_str().into(),
            transfer: match *operation {
                Operation::Transfer(transfer) => Some(transfer.into()),
                Operation::OpenAccount => None,
            },
            opened_account: if let Outcome::Opened(id) = outcome { Some(id) } else { None },
        });
    let (height, timestamp_ms) = (finalized.header().height, finalized.header().timestamp_ms);
    let (expiry_ms, operations) = (rest[0].request.expiry_ms, operations.collect());
    Ok(Json(RequestRecord { member, id, height, timestamp_ms, expiry_ms, operations }))
}

/// Read a page of an account's statement
///
/// Lists the applied transfers in a range of heights, oldest first. For the next page, repeat the
/// call with the `to_height` and `next_cursor` of the response.
#[utoipa::path(get, path = paths::STATEMENT, tag = "history",
    params(("account" = u32, Path), StatementQuery),
    responses(ProblemResponse, (status = 200, description = "The page",
        content((StatementPage = "application/json"), (String = "text/csv")))))]
pub(super) async fn get_statement(
    State(api): ApiState,
    Path(account): Path<AccountId>,
    Query(query): Query<StatementQuery>,
) -> Result<Response, ApiError> {
    if query.cursor.is_some() && query.to_height.is_none() {
        let detail = "cursor needs the to_height of the first page, so that all pages agree";
        return Err(ApiError::new(ErrorCode::Malformed, detail));
    }
    let min_height = query.to_height.unwrap_or(query.from_height.previous());
    api.wait_for_state(ReadQuery { min_height, wait_ms: query.wait_ms }).await?;
    let record = read_account(&api.services, account)?;
    let (from_height, to_height) = (query.from_height, query.to_height.unwrap_or(record.height));
    let read = api.run_blocking(move |services| {
        let (cursor, limit) = (query.cursor.map(to_position), query.limit);
        let limit = limit.unwrap_or(DEFAULT_PAGE_ENTRIES);
        let range = storage::StatementQuery { account, from_height, to_height, cursor, limit };
        let anchor = BalanceAnchor { height: record.height, balance: record.balance };
        let page = services.storage.read_statement(&range, anchor)?;
        let entries = page.entries.iter().map(|entry| StatementEntry {
            record: convert_record(&entry.record),
            balance: entry.balance,
        });
        let page = StatementPage {
            account,
            from_height,
            to_height,
            opening_balance: page.opening_balance,
            closing_balance: page.closing_balance,
            entries: entries.collect(),
            next_cursor: page.next.map(to_cursor),
        };
        match query.format {
            StatementFormat::Json => Ok(Json(page).into_response()),
            StatementFormat::Csv => format_csv(&page).map_err(ApiError::new_internal),
        }
    });
    read.await
}

/// Read a member's outgoing and incoming transfers from a cursor
///
/// Passing each `next_cursor` to the next call yields every transfer once, across validators and
/// restarts. A call that has caught up waits for the next height. A page may be empty.
#[utoipa::path(get, path = paths::FEED, tag = "history", params(("member" = u16, Path), FeedQuery),
    responses(ProblemResponse, (status = 200, description = "The page", body = FeedPage)))]
pub(super) async fn get_feed(
    State(api): ApiState,
    Path(member): Path<MemberIndex>,
    Query(query): Query<FeedQuery>,
) -> Result<Json<FeedPage>, ApiError> {
    api.check_member(member)?;
    api.get_ready_height()?;
    let cursor = query.cursor.unwrap_or_default();
    let applied = api.services.read_store.request_updates();
    let min_height = cursor.height.max(Height(1));
    let has_news =
        api.wait_for_height(applied, min_height, compute_deadline(query.wait_ms)).await?;
    let height = *applied.borrow();
    if !has_news {
        let is_caught_up = cursor.height > height || height == Height(0);
        return Ok(Json(FeedPage { entries: vec![], next_cursor: cursor, height, is_caught_up }));
    }
    let read = api.run_blocking(move |services| {
        // An account's owner never changes, so any later state gives the same answer.
        let get_owner = |account| read_account(services, account).ok().map(|record| record.owner);
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES);
        let page =
            services.storage.read_feed(member, to_position(cursor), height, limit, get_owner)?;
        // Owners read as absent once the read store has failed, which would leave a gap.
        drop(read_state(services)?);
        let entries = page.entries.iter().map(|entry| FeedEntry {
            record: convert_record(&entry.record),
            is_outgoing: entry.is_outgoing,
            is_incoming: entry.is_incoming,
        });
        let (next_cursor, is_caught_up) = (to_cursor(page.next), page.next.height > height);
        Ok(Json(FeedPage { entries: entries.collect(), next_cursor, height, is_caught_up }))
    });
    read.await
}

/// Read consecutive finality headers
///
/// Each holds the digest of the one before, so a certificate for the last vouches for all.
#[utoipa::path(get, path = paths::HEADERS, tag = "ledger", params(HeadersQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Vec<FinalityHeader>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_headers(
    State(api): ApiState,
    Query(query): Query<HeadersQuery>,
) -> Result<Borsh<Vec<FinalityHeader>>, ApiError> {
    api.get_ready_height()?;
    let read = api.run_blocking(move |services| {
        let last_height = services.finalized_head.borrow().height.max(query.from);
        let count = query.limit.unwrap_or(MAX_HEADER_COUNT).min(MAX_HEADER_COUNT);
        let read_header = |height| match height {
            0 => Ok(FinalityCertificate::genesis(&services.identity.committee).statement),
            _ => Ok(services.storage.read_certificate(Height(height))?.statement),
        };
        (query.from.0..=last_height.0).take(count).map(read_header).collect()
    });
    read.await.map(Borsh)
}

/// Read the audit bundle
///
/// It proves the history from genesis to a height of at least `min_height`.
#[utoipa::path(get, path = paths::AUDIT_BUNDLE, tag = "ledger", params(ReadQuery),
    responses(ProblemResponse, (status = 200, description = "The bundle", body = Binary,
        content_type = "application/octet-stream")))]
pub(super) async fn get_audit_bundle(
    State(api): ApiState,
    Query(query): Query<ReadQuery>,
) -> Result<Response, ApiError> {
    let Services { read_store, aggregation, aggregated_height, .. } = &*api.services;
    let (min_height, deadline) = (query.min_height, compute_deadline(query.wait_ms));
    if api.wait_for_height(read_store.request_updates(), min_height, deadline).await? {
        aggregation.request_height(min_height);
    }
    if !api.wait_for_height(&aggregation.has_aggregate, true, deadline).await? {
        let detail = "the genesis proof is not complete yet; retry later";
        return Err(ApiError::new_retryable(ErrorCode::BundleNotReady, detail));
    }
    if !api.wait_for_height(aggregated_height, min_height, deadline).await? {
        let (aggregated, finalized) =
            (*aggregated_height.borrow(), read_store.get_applied_height());
        let detail = format!(
            "the aggregate proof covers height {aggregated}, below {min_height}, and the finalized \
             height is {finalized}; retry later"
        );
        return Err(ApiError::new_retryable(ErrorCode::BundleNotReady, detail));
    }
    let bundle = api.run_blocking(read_audit_bundle).await?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], bundle).into_response())
}

fn read_audit_bundle(services: &Services) -> Result<Vec<u8>, ApiError> {
    let stored = services.storage.read_aggregate()?;
    let (height, bytes) = stored.ok_or_else(|| ApiError::new_internal("the aggregate is gone"))?;
    let certificate = (height > Height(0)).then(|| services.storage.read_certificate(height));
    let bundle = Bundle {
        descriptor: services.identity.genesis.clone(),
        aggregate: borsh::from_slice(&bytes).map_err(ApiError::new_internal)?,
        certificate: certificate.transpose()?,
    };
    Ok(bundle.encode())
}

/// The fields of the page that are not rows travel in headers.
fn format_csv(page: &StatementPage) -> Result<Response, csv::Error> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(CSV_COLUMNS)?;
    for StatementEntry { record, balance } in &page.entries {
        let TransferRecord { height, index, timestamp_ms, request_id, transfer, .. } = record;
        let (from, to, amount) = (transfer.from, transfer.to, transfer.amount);
        let reference = &transfer.reference;
        writer.serialize((
            height,
            index,
            timestamp_ms,
            request_id,
            from,
            to,
            amount,
            reference,
            balance,
        ))?;
    }
    let body = writer.into_inner().map_err(|error| error.into_error())?;
    let headers = [
        (header::CONTENT_TYPE.as_str(), "text/csv".to_string()),
        ("to-height", page.to_height.to_string()),
        ("opening-balance", page.opening_balance.to_string()),
        ("closing-balance", page.closing_balance.to_string()),
    ];
    let next_cursor = page.next_cursor.map(|cursor| [("next-cursor", cursor.to_string())]);
    Ok((headers, next_cursor, body).into_response())
}

fn convert_record(record: &storage::TransferRecord) -> TransferRecord {
    TransferRecord {
        height: record.position.height,
        index: record.position.index,
        timestamp_ms: record.timestamp_ms,
        member: record.request.member,
        request_id: record.request.id,
        status: record.outcome.as_str().into(),
        transfer: record.transfer.into(),
    }
}

fn to_position(Cursor { height, index }: Cursor) -> Position {
    Position { height, index }
}

fn to_cursor(Position { height, index }: Position) -> Cursor {
    Cursor { height, index }
}
