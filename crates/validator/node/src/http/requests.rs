//! Submitting a request.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, Problem, RETRY_HEADER, RequestStatus, WaitQuery, paths};
use silverbrook_read_api::{ApiError, Binary, Borsh, compute_deadline, decode_body};
use silverbrook_replica::{KeyError, SubmitError};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    MemberIndex, MemberRegistry, RequestError, RequestKey, RulesError, Signed, SignedRequest,
};
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until};

use super::{Api, ApiState};
use crate::admission::{
    CONFLICT_WINDOW_MS, look_up_new_request, look_up_request, look_up_retired_request,
};
use crate::submission::{Admission, Reply, RequestSummary};

/// How often a waiting call searches a history that was incomplete.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// Submit a signed request and wait for its result
///
/// The body is a Borsh `SignedRequest`. Sending the same bytes again, to any validator, is always
/// safe: it returns the first receipt or, after the expiry, a signed statement of absence.
#[utoipa::path(post, path = paths::REQUESTS, tag = "requests", params(WaitQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "A Borsh `RequestStatus`",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn submit_request(
    State(api): ApiState,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Borsh<RequestStatus>, ApiError> {
    let (arrived_at, deadline) = (std::time::Instant::now(), compute_deadline(query.wait_ms));
    let permit = api.limits.unverified_requests.try_acquire()?;
    let request: SignedRequest = decode_body(body, "SignedRequest")?;
    let members = &api.handles.identity.epochs.get_latest().members.clone();
    match request.request.check_form(members) {
        // A restart can discard the seal of the request's rules. Its absence must stay provable.
        Ok(()) | Err(RequestError::Rules(RulesError::NotActive { .. })) => {}
        Err(error) => return Err(convert_request_error(error)),
    }
    let summary = RequestSummary {
        key: request.request.key,
        digest: request.request.get_signing_digest(members.genesis_root()),
        expiry_ms: request.request.expiry_ms,
    };

    let _waiter_permit = api.limits.waiters.try_acquire()?;
    let mut waiter = api.handles.receipts.register_waiter(summary.key);
    let mut conflict = api.handles.key_conflicts.register_waiter(&request.request, summary.digest);
    let (sender, admission) = oneshot::channel();
    let reply = Reply { summary, sender, _permit: permit };
    api.admission_queue.send((request, reply)).ok();
    let mut admission = admission.await.map_err(|_| ApiError::new_not_ready())?;
    if matches!(admission, Admission::Undecided | Admission::Unsearched)
        && !headers.contains_key(RETRY_HEADER)
    {
        api.handles.health.request_timer.start_timing(summary.key, arrived_at);
    }

    let search =
        || api.run_blocking(move |handles| Ok(look_up_request(&handles.admission, summary)));
    while matches!(admission, Admission::Undecided | Admission::Unsearched | Admission::Withheld) {
        let receipt = tokio::select! {
            biased;
            receipt = waiter.wait_for_receipt() => receipt,
            error = conflict.wait_for_conflict() => return Err(convert_key_error(error)),
            () = api.reads.wait_for_timestamp(summary.expiry_ms) => None,
            () = api.wait_for_key_change(members, summary.key.member) => {
                let search = api.run_blocking(move |handles| {
                    let error = RequestError::Signature(summary.key.member);
                    Ok(look_up_retired_request(&handles.admission, summary, error))
                });
                admission = search.await?;
                break;
            }
            () = sleep_until(deadline) => break,
            // No event announces a batch that fills a gap in the history.
            () = sleep(SEARCH_INTERVAL), if matches!(admission, Admission::Unsearched) => {
                admission = search().await?;
                continue;
            }
            () = sleep(SEARCH_INTERVAL), if matches!(admission, Admission::Withheld) => {
                let search = api.run_blocking(move |handles| {
                    Ok(look_up_new_request(&handles.admission, summary))
                });
                admission = match search.await? {
                    // Only a new call has the request forwarded.
                    Admission::Undecided | Admission::Unsearched => return Err(ApiError::new_not_ready()),
                    admission => admission,
                };
                continue;
            }
        };
        admission = match receipt {
            Some(receipt) if receipt.value.leaf.request_digest == summary.digest => {
                return Ok(Borsh(RequestStatus::Saved(Box::new(receipt))));
            }
            _ => match search().await? {
                Admission::Undecided if receipt.is_some() => Admission::Conflict,
                admission => admission,
            },
        };
        break;
    }
    Ok(Borsh(api.convert_admission(admission, summary.key).await?))
}

impl Api {
    /// Returns once a request of `member` that is valid in `members` no longer is.
    async fn wait_for_key_change(&self, members: &MemberRegistry, member: MemberIndex) {
        let mut epochs = self.handles.membership.subscribe_epoch();
        let get_latest = || self.handles.identity.epochs.get_latest();
        epochs.wait_for(|_| !get_latest().members.has_same_key(members, member)).await.ok();
    }

    async fn convert_admission(
        &self,
        admission: Admission,
        key: RequestKey,
    ) -> Result<RequestStatus, ApiError> {
        let identity = &self.handles.identity;
        match admission {
            Admission::Undecided | Admission::Unsearched | Admission::Withheld => {
                Ok(RequestStatus::Pending)
            }
            Admission::Saved { batch, request_index } => Ok(RequestStatus::Saved(Box::new(
                self.reads.build_receipt(batch, request_index).await?,
            ))),
            Admission::Absent(statement) => {
                let domain = identity.epochs.get_latest().committee.domain();
                Ok(RequestStatus::Absent(Signed::new(
                    statement,
                    domain,
                    identity.index,
                    &*identity.keys,
                )))
            }
            Admission::Conflict => Err(ApiError::new(
                ErrorCode::RequestConflict,
                format!("member {} has saved other contents under id {}", key.member, key.id),
            )),
            Admission::Refused(SubmitError::Invalid(error)) => Err(convert_request_error(error)),
            Admission::Refused(SubmitError::Key(error)) => Err(convert_key_error(error)),
            Admission::Refused(SubmitError::NotReady) => Err(ApiError::new_not_ready()),
            Admission::Refused(SubmitError::Overloaded { retry_after_ms }) => {
                let problem =
                    Problem::new(ErrorCode::Overloaded, "too many operations are pending");
                Err(ApiError(problem.with_retry_after(retry_after_ms)))
            }
            Admission::Unknown(error) => Err(error.into()),
        }
    }
}

fn convert_key_error(error: KeyError) -> ApiError {
    let code = match error {
        KeyError::Conflict { .. } => ErrorCode::KeyConflict,
        KeyError::StaleCheckedHeight { .. } => ErrorCode::StaleCheckedHeight,
    };
    ApiError::new(code, error)
}

fn convert_request_error(error: RequestError) -> ApiError {
    let code = match error {
        RequestError::Signature(_) | RequestError::UnconfirmedKey(_) => ErrorCode::InvalidSignature,
        RequestError::ExpiryTooLate { .. } => ErrorCode::ExpiryTooLate,
        // The id's first request may have been saved within the conflict window.
        RequestError::IdExpiry { expiry_ms, id_expiry_ms }
            if expiry_ms.abs_diff(id_expiry_ms) <= CONFLICT_WINDOW_MS + 2 * MAX_EXPIRY_MS =>
        {
            ErrorCode::RequestConflict
        }
        RequestError::WrongTimeline => ErrorCode::WrongTimeline,
        RequestError::Rules(RulesError::NotActive { .. }) => ErrorCode::RulesNotActive,
        _ => ErrorCode::InvalidRequest,
    };
    ApiError::new(code, error)
}
