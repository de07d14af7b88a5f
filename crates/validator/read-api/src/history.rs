//! Reads of the stored history: look-ups, statements, feeds and the audit bundle.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use silverbrook_api::server::{Path, ProblemResponse, Query, respond_with_statement};
use silverbrook_api::{
    AccountRecord, Cursor, DEFAULT_PAGE_ENTRIES, EmptyQuery, ErrorCode, FeedEntry, FeedPage,
    FeedQuery, HeadersQuery, MAX_HEADER_COUNT, OperationRecord, Problem, ReadQuery, RequestRecord,
    StatementFormat, StatementPage, StatementQuery, TermFields, TransferFields, paths,
};
use silverbrook_audit::Bundle;
use silverbrook_storage::{self as storage, BalanceAnchor};
use silverbrook_types::{
    AccountId, FinalityCertificate, FinalityHeader, Height, MemberIndex, Outcome, Reference,
    RequestId, RequestKey,
};

use crate::access::Caller;
use crate::accounts::read_account;
use crate::limits::compute_deadline;
use crate::requests::create_unknown_request_error;
use crate::response::{ApiError, Binary, Borsh};
use crate::{ApiState, Handles, ReadApi};

/// Look up a request and its outcomes, without a proof
#[utoipa::path(get, path = paths::REQUEST, tag = "history",
    params(("member" = u16, Path), ("id" = String, Path, description = "32 hexadecimal digits")),
    responses(ProblemResponse, (status = 200, description = "The request", body = RequestRecord)))]
pub(crate) async fn get_request(
    State(api): ApiState,
    Path((member, id)): Path<(MemberIndex, RequestId)>,
    _: Query<EmptyQuery>,
) -> Result<Json<RequestRecord>, ApiError> {
    let key = RequestKey { member, id };
    let (finalized, request_index) =
        api.find_first_request(key, 0).await?.ok_or_else(|| create_unknown_request_error(key))?;
    let (earlier, rest) = finalized.batch.requests.split_at(request_index);
    let first_index: usize = earlier.iter().map(|signed| signed.request.operations.len()).sum();
    let outcomes = finalized.derive_outcomes();
    let results = rest[0].request.operations.iter().zip(&outcomes[first_index..]);
    let operations = results.enumerate().map(|(offset, (operation, &outcome))| {
        let number = operation.get_numeric_reference().unwrap_or_default();
        let reference = Reference::new(number, rest[0].request.get_text_reference(offset));
        OperationRecord {
            index: (first_index + offset) as u32,
            status: outcome.as_str().into(),
            transfer: operation.get_debit().map(|&it| TransferFields::new(it, &reference)),
            opened_account: if let Outcome::Opened(id) = outcome { Some(id) } else { None },
            grant_id: outcome.get_grant_id().or(operation.get_grant_id()),
            requested_grant_id: (operation.get_grant_id())
                .filter(|&id| outcome.get_grant_id().is_some_and(|ended_id| ended_id != id)),
            terms: TermFields::new(operation, &reference),
        }
    });
    let (height, timestamp_ms) = (finalized.header().height, finalized.header().timestamp_ms);
    let (expiry_ms, operations) = (rest[0].request.expiry_ms, operations.collect());
    Ok(Json(RequestRecord { member, id, height, timestamp_ms, expiry_ms, operations }))
}

/// Read an account's statement
///
/// Lists the applied transfers in a range of heights, oldest first. For the next page of JSON, repeat the
/// call with the `to_height` and `next_cursor` of the response.
#[utoipa::path(get, path = paths::STATEMENT, tag = "history",
    params(("account" = u64, Path, maximum = 4294967295u32), StatementQuery),
    responses(ProblemResponse, (status = 200, description = "The page",
        content((StatementPage = "application/json"), (String = "text/csv")))))]
pub(crate) async fn get_statement(
    State(api): ApiState,
    Path(account): Path<AccountId>,
    Query(query): Query<StatementQuery>,
    version: Version,
) -> Result<Response, Problem> {
    let (epochs, encoder) = (api.handles.epochs.clone(), api.clone());
    // A slow download must not keep the store open after a mirror has stopped its services.
    let api = Arc::downgrade(&api);
    let caller = Caller::get_current();
    let read_page = move |query| {
        let api = api.upgrade();
        caller.run_future(async move {
            let api = api.ok_or_else(|| ApiError::new_not_ready().0)?;
            let read = |pruned_end| read_statement_page(api.clone(), account, query, pruned_end);
            read_kept_history(|| api.handles.storage.find_pruned_end(), read)
                .await
                .map_err(|ApiError(problem)| problem)
        })
    };
    if query.format == StatementFormat::Json {
        query.check_cursor()?;
        let page = read_page(query).await?;
        return encode_page(&encoder, page.entries.len(), page).await.map_err(|error| error.0);
    }
    respond_with_statement(version, query, None, epochs, read_page).await
}

/// Calls `read` with the first kept height, if any is pruned, and again if a prune has overtaken it.
async fn read_kept_history<T, F: Future<Output = Result<T, ApiError>>>(
    find_pruned_end: impl Fn() -> Option<Height>,
    read: impl Fn(Option<Height>) -> F,
) -> Result<T, ApiError> {
    loop {
        let pruned_end = find_pruned_end();
        match read(pruned_end).await {
            Err(ApiError(Problem { code: ErrorCode::HistoryPruned, .. }))
                if find_pruned_end() > pruned_end => {}
            result => return result,
        }
    }
}

async fn read_statement_page(
    api: Arc<ReadApi>,
    account: AccountId,
    query: StatementQuery,
    pruned_end: Option<Height>,
) -> Result<StatementPage, ApiError> {
    api.get_ready_height()?;
    let timeline = api.handles.epochs.get_timeline();
    query
        .cursor
        .map_or(Ok(()), |it| it.check_timeline(timeline, query.to_height))
        .map_err(ApiError)?;
    let kept = pruned_end.and_then(|end| query.skip_pruned(end));
    let from_height = kept.unwrap_or(query).from_height.unwrap_or_default();
    let min_height = query.to_height.unwrap_or(from_height.previous());
    let record = match find_applied_account(&api, account, query.to_height).await? {
        Some(record) => record,
        None => {
            api.wait_for_state(ReadQuery { min_height, wait_ms: query.wait_ms }).await?;
            read_account(&api.handles, account)?
        }
    };
    let to_height = query.to_height.unwrap_or(record.height);
    let read = api.run_bulk(move |handles, _| {
        let cursor = query.cursor.map(|cursor| cursor.position);
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES);
        let range = storage::StatementQuery { account, from_height, to_height, cursor, limit };
        let anchor = BalanceAnchor { height: record.height, balance: record.balance };
        let page = handles.storage.read_statement(&range, anchor)?;
        let members = &handles.epochs.get_latest().descriptor.members;
        Ok(StatementPage {
            account,
            owner: record.owner,
            from_height,
            to_height,
            opening_balance: page.opening_balance,
            closing_balance: page.closing_balance,
            entries: page.entries.iter().map(|entry| entry.describe_entry(members)).collect(),
            next_cursor: page.next.map(|next| next.on_timeline(timeline)),
            pruned_height: kept.map(|_| from_height.previous()),
            is_final: None,
        })
    });
    read.await
}

/// Any state from `to_height` on anchors a statement, so a past one need not wait for the batches
/// that the read store has deferred.
async fn find_applied_account(
    api: &ReadApi,
    account: AccountId,
    to_height: Option<Height>,
) -> Result<Option<AccountRecord>, ApiError> {
    let Some(to_height) = to_height else { return Ok(None) };
    api.get_ready_height()?;
    api.handles.read_store.wait_until_unlocked().await;
    Ok(read_account(&api.handles, account).ok().filter(|record| record.height >= to_height))
}

/// Read a member's outgoing and incoming transfers from a cursor
///
/// Passing each `next_cursor` to the next call yields every transfer once, across validators and
/// restarts. A call that has caught up waits for the next height. A page may be empty.
#[utoipa::path(get, path = paths::FEED, tag = "history", params(("member" = u16, Path), FeedQuery),
    responses(ProblemResponse, (status = 200, description = "The page", body = FeedPage)))]
pub(crate) async fn get_feed(
    State(api): ApiState,
    Path(member): Path<MemberIndex>,
    Query(query): Query<FeedQuery>,
) -> Result<Response, ApiError> {
    api.check_member(member)?;
    let read = |pruned_end| read_kept_feed(&api, member, query.clone(), pruned_end);
    let first_height = storage::find_first_member_height(&api.handles.epochs, member);
    let find_start = || api.handles.storage.find_feed_start(member).filter(|&it| it > first_height);
    let page = read_kept_history(find_start, read).await?;
    encode_page(&api, page.entries.len(), page).await
}

/// A long page takes a millisecond to encode, for which no submission on the runtime may wait.
async fn encode_page(
    api: &ReadApi,
    entry_count: usize,
    page: impl serde::Serialize + Send + 'static,
) -> Result<Response, ApiError> {
    match entry_count {
        ..=DEFAULT_PAGE_ENTRIES => Ok(Json(page).into_response()),
        _ => api.run_bulk(|_, _| Ok(Json(page).into_response())).await,
    }
}

async fn read_kept_feed(
    api: &ReadApi,
    member: MemberIndex,
    query: FeedQuery,
    pruned_end: Option<Height>,
) -> Result<FeedPage, ApiError> {
    let Some((first_height, query)) = pruned_end
        .and_then(|end| Some((end, query.skip_pruned(end, api.handles.epochs.get_timeline())?)))
    else {
        return read_feed_page(api, member, query).await;
    };
    let mut page = read_feed_page(api, member, query.clone()).await?;
    while let Some(next_query) = page.continue_search(&query) {
        page = read_feed_page(api, member, next_query).await?;
    }
    page.mark_pruned(&query, first_height).map_err(ApiError)
}

async fn read_feed_page(
    api: &ReadApi,
    member: MemberIndex,
    query: FeedQuery,
) -> Result<FeedPage, ApiError> {
    let (cursor, deadline) = (query.get_start(), compute_deadline(query.wait_ms));
    api.get_ready_height()?;
    let timeline = api.handles.epochs.get_timeline();
    query.check_timeline(timeline).map_err(ApiError)?;
    api.require_finalized(query.get_required_height(), deadline).await?;
    let min_height = cursor.height.max(Height(1));
    let is_cursor_reached =
        query.to_height.is_some() || api.wait_for_finalized(min_height, deadline).await?;
    let height = query.to_height.unwrap_or_else(|| api.handles.storage.get_finalized_height());
    if !is_cursor_reached {
        let is_caught_up = cursor.height > height || height == Height(0);
        return Ok(FeedPage {
            entries: vec![],
            next_cursor: cursor.on_timeline(timeline),
            height,
            is_caught_up,
            pruned_height: None,
        });
    }
    let read = api.run_bulk(move |handles, _| {
        // The heights before the member's admission have no entry, and may be pruned.
        let first_height = storage::find_first_member_height(&handles.epochs, member);
        let page = handles.storage.read_feed(&storage::FeedQuery {
            member,
            cursor: cursor.max(Cursor { height: first_height.min(height.next()), index: 0 }),
            to_height: height,
            reference: query.reference,
            limit: query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES),
        })?;
        let entries = (page.entries.iter()).map(|entry| {
            FeedEntry::new(
                member,
                entry.height,
                entry.timestamp_ms,
                &entry.transfer,
                &handles.epochs,
            )
        });
        let (next_cursor, is_caught_up) =
            (page.next.on_timeline(timeline), page.next.height > height);
        Ok(FeedPage {
            entries: entries.collect(),
            next_cursor,
            height,
            is_caught_up,
            pruned_height: None,
        })
    });
    read.await
}

/// Read consecutive finality headers
///
/// Each holds the digest of the one before, so a certificate for the last vouches for all.
#[utoipa::path(get, path = paths::HEADERS, tag = "ledger", params(HeadersQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Vec<FinalityHeader>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_headers(
    State(api): ApiState,
    Query(query): Query<HeadersQuery>,
) -> Result<Borsh<Vec<FinalityHeader>>, ApiError> {
    api.get_ready_height()?;
    let read = api.run_bulk(move |handles, _| {
        let last_height = handles.finalized_head.borrow().height.max(query.from);
        let count = query.limit.unwrap_or(MAX_HEADER_COUNT).min(MAX_HEADER_COUNT);
        let read_header = |height| Ok(read_certificate(handles, Height(height))?.statement);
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
pub(crate) async fn get_audit_bundle(
    State(api): ApiState,
    Query(query): Query<ReadQuery>,
) -> Result<Response, ApiError> {
    let Handles { read_store, source, has_aggregate, aggregated_height, .. } = &*api.handles;
    let (min_height, deadline) = (query.min_height, compute_deadline(query.wait_ms));
    if api.wait_for_height(read_store.request_updates(), min_height, deadline).await? {
        source.request_aggregate(min_height);
    }
    if !api.wait_for_height(has_aggregate, true, deadline).await? {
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
    let bundle = api.run_bulk(|handles, _| read_audit_bundle(handles)).await?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], bundle).into_response())
}

fn read_audit_bundle(handles: &Handles) -> Result<Vec<u8>, ApiError> {
    let stored = handles.storage.read_aggregate()?;
    let (height, bytes) = stored.ok_or_else(|| ApiError::new_internal("the aggregate is gone"))?;
    let certificate = (height > Height(0)).then(|| handles.storage.read_certificate(height));
    let aggregate = borsh::from_slice(&bytes).map_err(ApiError::new_internal)?;
    let bundle = Bundle::new(&handles.epochs, aggregate, certificate.transpose()?);
    Ok(bundle.encode())
}

/// The certificate of a finalized height, or that of genesis.
pub(crate) fn read_certificate(
    handles: &Handles,
    height: Height,
) -> Result<FinalityCertificate, ApiError> {
    match height {
        Height(0) => Ok(handles.epochs.get_genesis_certificate().into_inner()),
        _ => Ok(handles.storage.read_certificate(height)?),
    }
}
