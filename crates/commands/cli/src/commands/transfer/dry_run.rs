//! The checks of a payment that a dry run makes too, and the prediction of `transfer`.

use anyhow::{anyhow, bail, ensure};
use serde_json::{Value, json};
use silverbrook_client::{
    PredictedTransfer, Prediction, RequestSigner, Rfc3339Time, get_unix_time_ms,
};
use silverbrook_runs::{CallChecker, Turn};
use silverbrook_submitter::ZeroLegs;
use silverbrook_types::{Call, Height, Outcome};

use super::SubmissionArguments;
use crate::error::{InputContext, InputError};
use crate::files::print_json;
use crate::paying::{PaymentContext, convert_error};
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

/// Fails unless `call` passes the payment check, and each of its transfers would apply.
pub(super) async fn print_prediction(
    session: &Session,
    signer: &RequestSigner,
    mut call: Call,
    submission: &SubmissionArguments,
) -> anyhow::Result<()> {
    let (zero_legs, timeout) = (ZeroLegs::remove_from(&mut call), submission.timeout);
    signer.check_rules(&call).with_input_context("cannot sign")?;
    let operations =
        signer.check_operations(call.operations.clone()).with_input_context("cannot sign")?;
    if submission.find_saved_record(session, signer).await?.is_some() {
        bail!(InputError(
            "--key has a saved result, which this command prints without --dry-run".into()
        ));
    }
    let PaymentContext { ledger, index, .. } = &PaymentContext::open(session, signer, timeout)?;
    let options = &submission.create_options();
    let mut checker = CallChecker { ledger, index, call: &call, options, turn: Turn::default() };
    checker.check_dry_run().await.map_err(convert_error)?;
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
