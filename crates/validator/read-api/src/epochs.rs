//! Genesis, the epoch chain and the members.

use axum::Json;
use axum::extract::State;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{EmptyQuery, paths};
use silverbrook_types::{Epoch, EpochPage, GenesisDescriptor};

use crate::ApiState;
use crate::response::{ApiError, Binary, Borsh};

#[derive(serde::Serialize, utoipa::ToSchema)]
pub(crate) struct MemberSummary {
    name: String,
    /// False once the member was removed.
    is_validator: bool,
    is_frozen: bool,
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct EpochsQuery {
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
pub(crate) async fn get_epochs(
    State(api): ApiState,
    Query(query): Query<EpochsQuery>,
) -> Result<Borsh<EpochPage>, ApiError> {
    // Rule D5: until a restart is confirmed, another may replace it. A client takes it as final.
    let committee = &api.handles.epochs.get_latest().committee;
    if committee.follows_binding_restart()
        && api.handles.storage.get_finalized_height() <= committee.start_header().height
    {
        api.get_ready_height()?;
    }
    Ok(Borsh(api.handles.source.get_epoch_page(Epoch(query.from_epoch))))
}

/// List the members of the latest epoch
#[utoipa::path(get, path = paths::MEMBERS, tag = "epochs",
    responses(ProblemResponse, (status = 200, description = "By index", body = Vec<MemberSummary>)))]
pub(crate) async fn get_members(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> Json<Vec<MemberSummary>> {
    let latest = api.handles.epochs.get_latest();
    let members = latest.descriptor.members.iter().map(|record| MemberSummary {
        name: record.name.clone(),
        is_validator: record.validator_key.is_some(),
        is_frozen: record.is_frozen,
    });
    Json(members.collect())
}

/// Read the genesis descriptor
///
/// Its digest is the genesis root, so a client that knows the root can check it.
#[utoipa::path(get, path = paths::GENESIS, tag = "ledger",
    responses(ProblemResponse, (status = 200, description = "The descriptor", body = Object)))]
pub(crate) async fn get_genesis(
    State(api): ApiState,
    _: Query<EmptyQuery>,
) -> Json<GenesisDescriptor> {
    Json(api.handles.epochs.genesis().clone())
}
