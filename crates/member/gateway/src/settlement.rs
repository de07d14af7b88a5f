//! What a linked call of many legs needs beyond a transfer: a dry run, and legs of zero.

use std::sync::Arc;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use serde::Serialize;
use silverbrook_api::server::{ProblemResponse, Query};
use silverbrook_api::{ErrorCode, Problem, WaitQuery, convert_wait};
use silverbrook_client::PredictedTransfer;
use silverbrook_types::{Amount, Call, Height, Outcome};
use utoipa::ToSchema;

use crate::bodies::{OperationResult, TransferBody, TransferList};
use crate::height_floor::HeightFloor;
use crate::reads::{MIN_READ_TIMEOUT, describe_client_error};
use crate::state::Gateway;
use crate::tokens::Token;
use crate::{GatewayError, RETRY_AFTER_MS};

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

/// The legs that are not sent, because an amount of 0 would fail their linked group. Each has its
/// index in the caller's list, and the index among the sent legs of another leg of its group.
pub struct ZeroLegs(Vec<(usize, usize)>);

/// Predict transfers, and name every one that would fail
///
/// It takes the body of `/v1/transfers`, needs no idempotency key, and changes nothing. It checks neither
/// `deadline` nor the token's limits on amounts.
#[utoipa::path(post, path = DRY_RUN_PATH, params(WaitQuery), request_body = TransferList,
    responses((status = OK, description = "The prediction", body = DryRun), ProblemResponse))]
pub async fn predict_transfers(
    State(gateway): State<Gateway>,
    Extension(token): Extension<Arc<Token>>,
    Extension(floor): Extension<HeightFloor>,
    Query(query): Query<WaitQuery>,
    body: Result<Json<TransferList>, JsonRejection>,
) -> Result<Json<DryRun>, Problem> {
    let Json(mut list) =
        body.map_err(|rejection| Problem::new(ErrorCode::Malformed, rejection.body_text()))?;
    let zero_legs = ZeroLegs::remove_from(&mut list.transfers);
    let call = Call::from(list);
    token.check_debits(&call.operations)?;
    gateway.submitter.check_rules(&call).map_err(GatewayError::from)?;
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
    zero_legs.insert_items(&mut transfers, |peer| PredictedTransfer {
        outcome: get_zero_outcome(peer.outcome == Outcome::Applied),
        shortfall: None,
    });
    let would_apply = transfers.iter().all(|transfer| transfer.outcome == Outcome::Applied);
    let results = transfers.into_iter().map(|PredictedTransfer { outcome, shortfall }| {
        PredictedResult { status: outcome.as_str(), shortfall }
    });
    Ok(Json(DryRun { height: prediction.height, would_apply, results: results.collect() }))
}

impl ZeroLegs {
    /// A group whose amounts are all 0 stays, and is `invalid`. So does one that lacks its last leg.
    pub fn remove_from(transfers: &mut Vec<TransferBody>) -> Self {
        let is_zero = |transfer: &TransferBody| transfer.amount == Amount(0);
        let (mut zero_legs, mut start) = (Vec::new(), 0);
        for group in transfers.split_inclusive_mut(|transfer| !transfer.linked) {
            let is_complete = group.last().is_some_and(|last| !last.linked);
            if let Some(last) = group.iter_mut().rfind(|leg| is_complete && !is_zero(leg)) {
                last.linked = false;
                let sent_index = start - zero_legs.len();
                let zeros = group.iter().zip(start..).filter(|(leg, _)| is_zero(leg));
                zero_legs.extend(zeros.map(|(_, index)| (index, sent_index)));
            }
            start += group.len();
        }
        zero_legs.iter().rev().for_each(|&(index, _)| drop(transfers.remove(index)));
        Self(zero_legs)
    }

    /// Gives each leg of zero the result of its group, and no position.
    pub fn insert_results(&self, results: &mut Vec<OperationResult>) {
        self.insert_items(results, |peer| OperationResult {
            status: get_zero_outcome(peer.status == Outcome::Applied.as_str()).as_str(),
            index: None,
            account: None,
            grant_id: None,
        });
    }

    /// `items` has one item per sent leg. `create_item` gets that of another leg of the group.
    fn insert_items<T>(&self, items: &mut Vec<T>, create_item: impl Fn(&T) -> T) {
        let created = self.0.iter().map(|&(index, peer)| (index, create_item(&items[peer])));
        Vec::from_iter(created).into_iter().for_each(|(index, item)| items.insert(index, item));
    }
}

fn get_zero_outcome(is_group_applied: bool) -> Outcome {
    if is_group_applied { Outcome::Applied } else { Outcome::LinkedFailed }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::AccountId;

    use super::*;

    #[test]
    fn zero_legs_leave_their_groups_intact_and_return_to_their_positions() {
        let create_leg = |(amount, linked)| TransferBody {
            from: AccountId(0),
            to: AccountId(1),
            amount: Amount(amount),
            reference: None,
            linked,
            grant_id: None,
        };
        let groups: [&[_]; 5] = [
            &[(0, true), (1, true), (0, true), (2, true), (0, false)],
            &[(0, false)],
            &[(0, true), (0, false)],
            &[(0, true), (3, false)],
            &[(4, true), (0, true)],
        ];
        let mut transfers = groups.concat().into_iter().map(create_leg).collect();
        let zero_legs = ZeroLegs::remove_from(&mut transfers);
        let mut sent = Vec::from_iter(transfers.iter().map(|leg| (leg.amount.0, leg.linked)));
        let expected = [&[(1, true), (2, false)], groups[1], groups[2], &[(3, false)], groups[4]];
        assert_eq!(sent, expected.concat());
        zero_legs.insert_items(&mut sent, |peer| (10 * peer.0, false));
        let amounts = Vec::from_iter(sent.iter().map(|leg| leg.0));
        assert_eq!(amounts, [10, 1, 10, 2, 10, 0, 0, 0, 30, 3, 4, 0]);
    }
}
