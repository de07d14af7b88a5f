//! The changes that extend the epoch chain.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, WaitQuery, paths};
use silverbrook_read_api::{ApiError, Binary, compute_deadline, decode_body};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Action, ApprovedChange, Authority};
use tokio::time::timeout_at;

use super::ApiState;
use super::rate_limit::{Caller, VERIFICATION_COST};
use crate::clock::get_timestamp_ms;
use crate::driver_handle::Input;

/// Submit an approved change
///
/// The body is a Borsh `ApprovedChange`. Its approvals are the credential. The call returns when an
/// epoch ends or the wait does; the epoch chain then shows whether a seal holds the change.
#[utoipa::path(post, path = paths::CHANGES, tag = "epochs", params(WaitQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(ProblemResponse, (status = 200, description = "The change is valid")))]
pub(super) async fn submit_change(
    State(api): ApiState,
    Query(query): Query<WaitQuery>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<(), ApiError> {
    let change: ApprovedChange = decode_body(body, "ApprovedChange")?;
    let latest = api.handles.identity.epochs.get_latest();
    // The leader answers for the change, so it must be valid by every tolerable clock.
    let (now_ms, descriptor) = (get_timestamp_ms(&api.handles.identity.epochs), &latest.descriptor);
    let refuse = |error| ApiError::new(ErrorCode::InvalidRequest, error);
    descriptor.apply_proposal(&change.proposal, now_ms + 2 * MAX_CLOCK_DRIFT_MS).map_err(refuse)?;
    // Callers can share an address, so a forgery is refused before it counts against `change_rate`.
    let ApprovedChange { proposal, approvals } = &change;
    let digest = proposal.get_signing_digest(latest.committee.genesis_root());
    if let Some(approval) = approvals.first() {
        let _guard = api.limits.approval_lock.lock().await;
        descriptor.verify_approval(approval, proposal, digest).map_err(refuse)?;
        let is_own_revocation = proposal.authority != Authority::Quorum
            && matches!(proposal.actions[..], [Action::RevokeTransferKey { .. }]);
        if !is_own_revocation {
            // Each approval has a signature, and each action may have a new key's proof of possession.
            let cost = VERIFICATION_COST * (approvals.len() + proposal.actions.len()) as u64;
            api.limits.change_rate.acquire(caller, cost).map_err(ApiError)?;
        }
    }
    latest
        .members
        .check_change(&change, now_ms.saturating_sub(MAX_CLOCK_DRIFT_MS))
        .map_err(refuse)?;
    api.handles.driver.send(Input::Change(latest.epoch(), Arc::new(change)));
    let mut epochs = api.handles.membership.subscribe_epoch();
    timeout_at(compute_deadline(query.wait_ms), epochs.wait_for(|&epoch| epoch > latest.epoch()))
        .await
        .ok();
    Ok(())
}
