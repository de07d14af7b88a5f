//! Look-ups of saved requests and their receipts.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use silverbrook_api::server::{Path, ProblemResponse, Query};
use silverbrook_api::{Certified, ErrorCode, ReceiptQuery, paths};
use silverbrook_runtime::clock::get_unix_ms;
use silverbrook_storage::RequestLookup;
use silverbrook_types::{FinalizedBatch, MemberIndex, Receipt, RequestId, RequestKey};
use tokio::time::{sleep, timeout, timeout_at};

use crate::limits::compute_deadline;
use crate::response::{ApiError, Binary, Borsh};
use crate::{ApiState, ReadApi};

/// How often a call that waits for a timestamp asks for an empty batch.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Look up or wait for the receipt of a request
///
/// Returns the first request that the member saved under the id, at any age unless `since_ms` is given.
#[utoipa::path(get, path = paths::RECEIPT, tag = "requests",
    params(("member" = u16, Path), ("id" = String, Path, description = "32 hexadecimal digits"),
        ReceiptQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `Certified<Receipt>`",
        body = Binary, content_type = "application/octet-stream")))]
pub(crate) async fn get_receipt(
    State(api): ApiState,
    Path((member, id)): Path<(MemberIndex, RequestId)>,
    Query(query): Query<ReceiptQuery>,
) -> Result<Borsh<Certified<Receipt>>, ApiError> {
    let (key, deadline) = (RequestKey { member, id }, compute_deadline(query.wait_ms));
    let _permit = api.limits.waiting_reads.try_acquire()?;
    let mut waiter = api.handles.receipts.register_waiter(key);
    let receipt = match api.find_first_request(key, query.since_ms).await? {
        Some((batch, request_index)) => api.build_receipt(batch, request_index).await?,
        None => timeout_at(deadline, waiter.wait_for_receipt())
            .await
            .map_err(|_| create_unknown_request_error(key))?
            .ok_or_else(ApiError::new_not_ready)?,
    };
    Ok(Borsh(receipt))
}

pub(crate) fn create_unknown_request_error(key: RequestKey) -> ApiError {
    let detail = format!("no finalized batch holds request {} of member {}", key.id, key.member);
    ApiError::new(ErrorCode::UnknownRequest, detail)
}

impl ReadApi {
    pub(crate) fn check_member(&self, member: MemberIndex) -> Result<(), ApiError> {
        let member_count = self.handles.epochs.get_latest().members.member_count();
        if member.as_usize() >= member_count {
            let detail = format!("member {member} does not exist: the ledger has {member_count}");
            return Err(ApiError::new(ErrorCode::UnknownMember, detail));
        }
        Ok(())
    }

    /// The batch of the first request with `key` since `since_ms`, and the request's index in it.
    pub(crate) async fn find_first_request(
        &self,
        key: RequestKey,
        since_ms: u64,
    ) -> Result<Option<(Arc<FinalizedBatch>, usize)>, ApiError> {
        self.check_member(key.member)?;
        self.get_ready_height()?;
        if self.handles.source.is_request_absent(key, since_ms) {
            return Ok(None);
        }
        let search =
            self.run_blocking(move |all| Ok(all.storage.find_request(key, since_ms, |_| true)?));
        match search.await? {
            RequestLookup::Found { batch, request_index } => Ok(Some((batch, request_index))),
            RequestLookup::Absent { .. } => Ok(None),
        }
    }

    pub async fn build_receipt(
        &self,
        batch: Arc<FinalizedBatch>,
        request_index: usize,
    ) -> Result<Certified<Receipt>, ApiError> {
        let height = batch.header().height;
        if let Some(receipt) = self.handles.receipts.get_cached_receipt(height, request_index) {
            return Ok(receipt);
        }
        let build = self.run_blocking(move |all| {
            let receipt = all.receipts.build_receipt(&batch, request_index);
            receipt.ok_or_else(|| ApiError::new_internal("a stored batch lacks its outcomes"))
        });
        build.await
    }

    /// Returns once a finalized timestamp is past `time_ms`. An idle ledger finalizes an empty batch.
    pub async fn wait_for_timestamp(&self, time_ms: u64) {
        let unix_ms = self.handles.epochs.get_clock().to_unix_ms(time_ms);
        sleep(Duration::from_millis(unix_ms.saturating_sub(get_unix_ms()))).await;
        let mut head = self.handles.finalized_head.subscribe();
        while head.borrow_and_update().timestamp_ms <= time_ms {
            self.handles.source.request_heartbeat();
            timeout(HEARTBEAT_INTERVAL, head.changed()).await.ok();
        }
    }
}
