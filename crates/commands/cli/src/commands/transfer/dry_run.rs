//! The checks of a payment that a dry run makes too, and the prediction of `transfer`.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde_json::{Value, json};
use silverbrook_client::{
    PredictedTransfer, Prediction, RequestSigner, Rfc3339Time, get_unix_time_ms,
};
use silverbrook_submitter::ZeroLegs;
use silverbrook_types::{Call, Height, Outcome};

use crate::error::InputContext;
use crate::files::print_json;
use crate::session::Session;

/// Fails if no payment of `signer` with `deadline` would be ordered now.
pub fn check_payable(
    session: &Session,
    signer: &RequestSigner,
    deadline: Option<Rfc3339Time>,
) -> anyhow::Result<()> {
    session.refresh_epochs();
    signer.check_status()?;
    let is_in_time = deadline.is_none_or(|time| get_unix_time_ms() <= time.to_unix_ms());
    ensure!(is_in_time, "--deadline has passed, so nothing would be paid");
    Ok(())
}

/// Fails unless every transfer of `call` would apply.
pub(super) async fn print_prediction(
    session: &Session,
    signer: &RequestSigner,
    mut call: Call,
    timeout: Duration,
) -> anyhow::Result<()> {
    let zero_legs = ZeroLegs::remove_from(&mut call);
    signer.check_rules(&call).with_input_context("cannot sign")?;
    let operations = signer.check_operations(call.operations).with_input_context("cannot sign")?;
    let predict =
        session.client.predict_transfers(signer.member(), &operations, Height(0), timeout);
    let Prediction { height, mut transfers } = predict.await?;
    zero_legs.insert_predictions(&mut transfers);
    let would_apply = transfers.iter().all(|transfer| transfer.outcome == Outcome::Applied);
    let describe = |it: &PredictedTransfer| json!({ "status": it.outcome.as_str(), "shortfall": it.shortfall });
    let results: Value = transfers.iter().map(describe).collect();
    print_json(&json!({ "height": height, "would_apply": would_apply, "results": results }))?;
    would_apply.then_some(()).ok_or_else(|| anyhow!("the ledger would reject the request"))
}
