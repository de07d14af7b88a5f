//! The epoch chain.

use axum::extract::State;
use silverbrook_api::paths;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_types::{Epoch, EpochPage};

use super::ApiState;
use super::response::{Binary, Borsh};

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
) -> Borsh<EpochPage> {
    Borsh(api.handles.membership.get_page(Epoch(query.from_epoch)))
}
