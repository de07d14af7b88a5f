//! The epoch chain, and the changes that extend it.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::{Extension, Json};
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{EmptyQuery, ErrorCode, WaitQuery, paths};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Action, ApprovedChange, Authority, Epoch, EpochPage};
use tokio::time::timeout_at;

use super::ApiState;
use super::limits::compute_deadline;
use super::rate_limit::{Caller, VERIFICATION_COST};
use super::response::{ApiError, Binary, Borsh, decode_body};
use crate::clock::get_timestamp_ms;
use crate::driver_handle::Input;

#[derive(serde::Serialize, utoipa::ToSchema)]
pub(super) struct MemberSummary {
    name: String,
    /// False once the member was removed.
    is_validator: bool,
    is_frozen: bool,
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct EpochsQuery {
    /// The latest epoch that the caller knows. Default: 0.
    #[serde(default)]
    from_epoch: u32,
}

/// Read the epoch chain
///
/// Returns the seals from that of `from_epoch` on, up to about 1 MiB, and the addresses that validators
/// have published. Each seal verifies under the keys that the earlier ones lead to.
#[utoipa::path(get, path = paths::EPOCHS, tag = "epochs", params(EpochsQuery),
    responses(ProblemResponse, (status = 200, description = "A Borsh `EpochPage`",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_epochs(
    State(api): ApiState,
    Query(query): Query<EpochsQuery>,
) -> Result<Borsh<EpochPage>, ApiError> {
    // Rule D5: until a restart is confirmed, another may replace it. A client takes it as final.
    let committee = &api.handles.identity.epochs.get_latest().committee;
    if committee.follows_binding_restart()
        && api.handles.storage.get_finalized_height() <= committee.start_header().height
    {
        api.get_ready_height()?;
    }
    Ok(Borsh(api.handles.membership.get_page(Epoch(query.from_epoch))))
}

/// List the members of the latest epoch
#[utoipa::path(get, path = paths::MEMBERS, tag = "epochs",
    responses(ProblemResponse, (status = 200, description = "By index", body = Vec<MemberSummary>)))]
pub(super) async fn get_members(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> Json<Vec<MemberSummary>> {
    let latest = api.handles.identity.epochs.get_latest();
    let members = latest.descriptor.members.iter().map(|record| MemberSummary {
        name: record.name.clone(),
        is_validator: record.validator_key.is_some(),
        is_frozen: record.is_frozen,
    });
    Json(members.collect())
}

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
