//! Reads of the finalized accounts.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{
    AccountRecord, AccountTable, BORSH_CONTENT_TYPE, Certified, ErrorCode, ReadQuery, TimeQuery,
    WaitQuery, paths,
};
use silverbrook_read_store::CertifiedState;
use silverbrook_state::AccountProof;
use silverbrook_storage::Snapshot;
use silverbrook_types::{Account, AccountId, FinalityCertificate, Height, encode};
use tokio::time::timeout_at;

use crate::access::Caller;
use crate::export::ExportBody;
use crate::history::read_certificate;
use crate::limits::{compute_deadline, read_state};
use crate::response::{ApiError, Binary, Borsh};
use crate::{ApiState, Handles, ReadApi};
use silverbrook_runtime::clock::get_timestamp_ms;

/// Read a balance, without a proof
#[utoipa::path(get, path = paths::ACCOUNT, tag = "accounts",
    params(("account" = u64, Path, maximum = 4294967295u32), ReadQuery),
    responses(ProblemResponse, (status = 200, description = "The account", body = AccountRecord)))]
pub(crate) async fn get_account(
    State(api): ApiState,
    Path(account): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<AccountRecord>, ApiError> {
    api.wait_for_state(query).await?;
    read_account(&api.handles, account).map(Json)
}

/// Read a balance with its Merkle path and certificate
///
/// For an id that no account has, the proof shows its absence.
#[utoipa::path(get, path = paths::ACCOUNT_PROOF, tag = "accounts",
    params(("account" = u64, Path, maximum = 4294967295u32), ReadQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<AccountProof>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_account_proof(
    State(api): ApiState,
    Path(account): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> Result<Borsh<Certified<AccountProof>>, ApiError> {
    api.wait_for_state(query).await?;
    let current = read_state(&api.handles)?;
    let value = prove_account(&current, account, Caller::get_current())?;
    Ok(Borsh(Certified { certificate: current.certificate.clone(), value }))
}

/// Read all accounts at one height
///
/// The state root in the certificate follows from them. The body has 10 bytes for each account.
#[utoipa::path(get, path = paths::ACCOUNTS, tag = "accounts", params(ReadQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<AccountTable>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_accounts(
    State(api): ApiState,
    Query(query): Query<ReadQuery>,
) -> Result<impl IntoResponse, ApiError> {
    api.wait_for_state(query).await?;
    api.export_accounts(None).await
}

/// Read all accounts at a past height
///
/// The time to the first byte is a few seconds for millions of accounts, at any height that is kept.
#[utoipa::path(get, path = paths::PAST_ACCOUNTS, tag = "accounts",
    params(("height" = u64, Path), WaitQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<AccountTable>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_past_accounts(
    State(api): ApiState,
    Path(height): Path<Height>,
    Query(WaitQuery { wait_ms }): Query<WaitQuery>,
) -> Result<impl IntoResponse, ApiError> {
    api.wait_for_state(ReadQuery { min_height: height, wait_ms }).await?;
    api.export_accounts(Some(height)).await
}

/// Find the last height at or before a time
///
/// The second certificate is that of the next height, whose timestamp is later. An idle ledger first
/// finalizes an empty batch. A time in the future is refused.
#[utoipa::path(get, path = paths::HEIGHTS, tag = "ledger", params(TimeQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `[FinalityCertificate; 2]`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn find_height(
    State(api): ApiState,
    Query(query): Query<TimeQuery>,
) -> Result<Borsh<[FinalityCertificate; 2]>, ApiError> {
    api.get_ready_height()?;
    api.require_timestamp(query.time_ms).await?;
    let read = api.run_blocking(move |handles| {
        let height = handles.storage.find_height_by_time(query.time_ms)?;
        Ok([read_certificate(handles, height)?, read_certificate(handles, height.next())?])
    });
    read.await.map(Borsh)
}

/// Read the finality certificate of the height that reads return
#[utoipa::path(get, path = paths::CERTIFICATE, tag = "accounts", params(ReadQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `FinalityCertificate`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_certificate(
    State(api): ApiState,
    Query(query): Query<ReadQuery>,
) -> Result<Borsh<FinalityCertificate>, ApiError> {
    api.wait_for_state(query).await?;
    Ok(Borsh(read_state(&api.handles)?.certificate.clone()))
}

impl ReadApi {
    /// Fails unless a finalized timestamp is past `time_ms`, now or within the default wait.
    async fn require_timestamp(&self, time_ms: u64) -> Result<(), ApiError> {
        if self.handles.finalized_head.borrow().timestamp_ms > time_ms {
            return Ok(());
        }
        let now_ms = get_timestamp_ms(&self.handles.epochs);
        TimeQuery { time_ms }.check_elapsed(now_ms).map_err(ApiError)?;
        let _permit = self.limits.waiting_reads.try_acquire()?;
        let wait = timeout_at(compute_deadline(None), self.wait_for_timestamp(time_ms));
        let outcome = self.handles.supervisor.run_until_stop(wait).await;
        outcome.ok_or_else(ApiError::new_not_ready)?.map_err(|_| {
            let detail = "the ledger has finalized nothing after that time, so transfers before it \
                          may still be saved; `silverbrook status` shows what delays it";
            ApiError::new_retryable(ErrorCode::HeightNotReached, detail)
        })
    }

    /// The accounts at `height`, which the read store has reached, or else at its own height.
    async fn export_accounts(&self, height: Option<Height>) -> Result<Response, ApiError> {
        let permit = self.acquire_export_permit().await?;
        let export = self.run_bulk(move |handles, has_caller_left| {
            let past = height.map(|height| read_certificate(handles, height)).transpose()?;
            let current = read_state(handles)?;
            let certificate = past.unwrap_or_else(|| current.certificate.clone());
            let mut snapshot = current.create_snapshot();
            drop(current);
            // The snapshot of genesis outlasts pruning.
            if height == Some(Height(0)) {
                snapshot = handles.storage.read_snapshot(Height(0))?.unwrap_or(snapshot);
            }
            let (start_height, height) = (snapshot.height, certificate.statement.height);
            let waived = snapshot.list_waived_accounts(&handles.epochs);
            while snapshot.height > height {
                if has_caller_left() {
                    return Err(ApiError::new_not_ready());
                }
                handles.storage.rewind_snapshot(&mut snapshot, height)?;
            }
            snapshot.undo_waivers(&waived);
            let count_opened = |after| handles.storage.count_opened_accounts(after, height);
            let epochs = &handles.epochs;
            if let Err(error) = snapshot.undo_seals(epochs, start_height, count_opened) {
                let replaced = handles.storage.read_replaced_quotas(epochs, height)?;
                if !snapshot.restore_quotas(epochs, replaced, read_state(handles)?.state.accounts())
                {
                    return Err(error.into());
                }
            }
            let Snapshot { accounts, quotas, .. } = snapshot;
            let bytes =
                encode(&Certified { certificate, value: AccountTable { accounts, quotas } });
            Ok((bytes, permit))
        });
        let (bytes, permit) = export.await?;
        let body = Body::new(ExportBody::new(bytes, permit));
        Ok(([(header::CONTENT_TYPE, BORSH_CONTENT_TYPE)], body).into_response())
    }
}

pub(crate) fn read_account(
    handles: &Handles,
    account: AccountId,
) -> Result<AccountRecord, ApiError> {
    let current = read_state(handles)?;
    let (height, count) = (current.height(), current.state.account_count());
    let Some(&Account { owner, balance }) = current.state.accounts().get(account.0 as usize) else {
        let detail = format!("account {account} does not exist: height {height} has {count}");
        return Err(ApiError::new(ErrorCode::UnknownAccount, detail));
    };
    Caller::get_current().check_owner(Some(owner))?;
    Ok(AccountRecord { account, owner, balance, height })
}

pub(crate) fn prove_account(
    current: &CertifiedState,
    account: AccountId,
    caller: Caller,
) -> Result<AccountProof, ApiError> {
    let existing = current.state.accounts().get(account.0 as usize);
    existing.map_or(Ok(()), |account| caller.check_owner(Some(account.owner)))?;
    Ok(current.state.prove_account(account))
}
