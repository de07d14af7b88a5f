//! What a linked call of many legs needs beyond a transfer: a dry run, and legs of zero.

use std::sync::Arc;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use serde::Serialize;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, Problem, WaitQuery, convert_wait};
use silverbrook_client::PredictedTransfer;
use silverbrook_runs::generate_key;
use silverbrook_submitter::ZeroLegs;
use silverbrook_types::{Amount, Call, Height, Outcome};
use utoipa::ToSchema;

use crate::RETRY_AFTER_MS;
use crate::bodies::{OperationResult, TransferList};
use crate::height_floor::HeightFloor;
use crate::keys::KeyAccess;
use crate::reads::{MIN_READ_TIMEOUT, describe_client_error};
use crate::state::Gateway;
use crate::tokens::Token;

pub const DRY_RUN_PATH: &str = "/v1/transfers/dry-run";

/// Nothing was submitted, and a later batch may give other results.
#[derive(Serialize, ToSchema)]
pub struct DryRun {
    /// The height of the balances and grants.
    #[schema(value_type = u64)]
    height: Height,
    /// Whether every transfer would apply.
    would_apply: bool,
    /// One per transfer.
    results: Vec<PredictedResult>,
}

#[derive(Serialize, ToSchema)]
pub struct PredictedResult {
    /// As for a saved transfer. Each rejection in a linked group is named, as if the earlier ones had
    /// been covered.
    status: &'static str,
    /// With `insufficient_funds`: what the debited account lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    shortfall: Option<Amount>,
}

/// Predict transfers, and name every one that would fail
///
/// It takes the body of `/v1/transfers`, needs no idempotency key, and changes nothing. It gets the error
/// that the call would get for its `deadline`, the token's limits, or a frozen member. A read-only token may use it.
#[utoipa::path(post, path = DRY_RUN_PATH, params(WaitQuery), request_body = TransferList,
    responses((status = OK, description = "The prediction", body = DryRun), ProblemResponse))]
pub async fn predict_transfers(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Extension(floor): Extension<HeightFloor>,
    Query(query): Query<WaitQuery>,
    body: Result<Json<TransferList>, JsonRejection>,
) -> Result<Json<DryRun>, Problem> {
    let Json(list) =
        body.map_err(|rejection| Problem::new(ErrorCode::Malformed, rejection.body_text()))?;
    list.check_references()?;
    let (deadline, mut call) = (list.deadline, Call::from(list));
    let (zero_legs, key) = (ZeroLegs::remove_from(&mut call), generate_key());
    let token = token.create_paying_copy();
    let mut access = KeyAccess::new(&gateway, &token, &key, convert_wait(query.wait_ms));
    access.deadline = deadline;
    access.check_dry_run(&call).await?;
    floor.confirm_latest_height(&gateway).await?;
    let timeout = convert_wait(query.wait_ms).max(MIN_READ_TIMEOUT);
    let permit = tokio::time::timeout(timeout, gateway.dry_run_permits.acquire(token.owner)).await;
    let _permit = permit.map_err(|_| {
        let detail = format!("other dry runs were in progress for {timeout:?}");
        Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
    })?;
    let predict =
        gateway.client.predict_transfers(gateway.member, &call.operations, Height(0), timeout);
    let prediction = predict.await.map_err(describe_client_error)?;
    let mut transfers = prediction.transfers;
    zero_legs.insert_predictions(&mut transfers);
    let would_apply = transfers.iter().all(|transfer| transfer.outcome == Outcome::Applied);
    let results = transfers.into_iter().map(|PredictedTransfer { outcome, shortfall }| {
        PredictedResult { status: outcome.as_str(), shortfall }
    });
    Ok(Json(DryRun { height: prediction.height, would_apply, results: results.collect() }))
}

/// Gives each leg of zero the result of its group, and no position.
pub fn insert_zero_results(zero_legs: &ZeroLegs, results: &mut Vec<OperationResult>) {
    zero_legs.insert_items(results, |peer| OperationResult {
        status: ZeroLegs::get_outcome(peer.status == Outcome::Applied.as_str()).as_str(),
        index: None,
        account: None,
        grant_id: None,
    });
}
