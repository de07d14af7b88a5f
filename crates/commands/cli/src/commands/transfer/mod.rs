//! `transfer`: one transfer, or a linked group.

mod dry_run;
mod pending;

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use serde_json::{Value, json};
use silverbrook_api::Cursor;
use silverbrook_client::{
    DEFAULT_EXPIRY, ProofFile, RequestSigner, Rfc3339Time, UnpaidProof, VerifiedClaim,
};
use silverbrook_runs::{
    CallChecker, CallEnd, CallOptions, ClientLedger, ConcurrentPayments, Doubt, Ledger, RunError,
    SavedCall, Turn, compute_call_key, explain_rejection, format_key_flag, generate_key,
};
use silverbrook_submitter::{
    CallRecord, IdempotencyKey, KeyLookup, Resolution, Submission, Submitter, ZeroLegs,
};
use silverbrook_types::{
    AccountId, Amount, Call, GrantId, Height, MemberIndex, Operation, Outcome, Reference,
    SignedRequest, Transfer, encode,
};
use tokio::time::Instant;

pub use self::dry_run::check_payable;
use self::dry_run::print_prediction;
use self::pending::{PendingFile, find_paid_command};
use super::grant::{explain_denial, find_parties};
use crate::arguments::parse_seconds;
use crate::error::{InputContext, InputError};
use crate::files::OutputFile;
use crate::paying::{PaymentContext, convert_error, warn_of_skipped_check};
use crate::session::{LedgerArguments, Session};
use crate::submitter::{
    CommandSubmitter, RetentionArguments, advise_on_expiry, print_payment_result,
};

/// From, to, the amount, and the grant on `from`.
type Leg = (AccountId, AccountId, Amount, Option<GrantId>);

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// The account to debit
    #[arg(long, value_name = "ID")]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ID")]
    to: AccountId,
    /// Whole credits
    #[arg(long, value_name = "N")]
    amount: Amount,
    /// Your own identifier of up to 140 bytes, which statements show. Rules version 1 allows 35 characters
    #[arg(long, value_name = "TEXT", default_value = "0")]
    reference: Reference,
    /// Debit another member's account --from under this grant
    #[arg(long, value_name = "HEX")]
    grant_id: Option<GrantId>,
    /// A further transfer that applies together with the others or not at all. May be repeated
    #[arg(long, value_name = "FROM:TO:AMOUNT[:GRANT_ID]", value_parser = parse_link)]
    link: Vec<Leg>,
    /// Send nothing, and name every transfer that would fail at the current balances
    #[arg(long, conflicts_with = "receipt")]
    dry_run: bool,
    #[command(flatten)]
    submission: SubmissionArguments,
}

/// The options of a command that sends one request.
#[derive(clap::Args)]
pub struct SubmissionArguments {
    /// With --cluster, the member that signs [default for a transfer: the owner of --from, or the grantee of --grant-id]
    #[arg(long, value_name = "INDEX")]
    pub member: Option<MemberIndex>,
    /// An idempotency key, as for the gateway. A rerun with it returns the first result, from any host
    /// [default: a new one, which is printed before the request is sent]
    #[arg(long)]
    key: Option<IdempotencyKey>,
    /// With a new --key: this is a new payment, although it matches an earlier one
    #[arg(long, requires = "key")]
    repeat: bool,
    /// Removed. It is parsed only so that the error names the way out
    #[arg(long, hide = true)]
    skip_paid: bool,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// No batch with a later timestamp executes the request, such as 2027-01-31T11:59:59.999+01:00
    #[arg(long, value_name = "RFC3339")]
    deadline: Option<Rfc3339Time>,
    /// Report `unknown` after this long. The request expires after three quarters of it, or 60 s
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub timeout: Duration,
    #[command(flatten)]
    retention: RetentionArguments,
    #[arg(skip)]
    refuses_once: bool,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { ledger, from, to, amount, reference, grant_id, link, dry_run, mut submission } =
            self;
        submission.refuses_once = ledger.cluster.is_some();
        let session = ledger.open_session()?;
        let (mut member, timeout) = (submission.member, submission.timeout);
        if let Some(id) = grant_id.filter(|_| member.is_none() && ledger.cluster.is_some()) {
            member = Some(find_parties(&session, id, Height(1), timeout).await?.1);
        }
        let signer = session.load_debit_signer(member, from, timeout).await?;
        let mut call = Call::default();
        let first = [(from, to, amount, grant_id)];
        for (index, &(from, to, amount, grant_id)) in first.iter().chain(&link).enumerate() {
            let transfer = Transfer { from, to, amount, reference: 0, linked: index < link.len() };
            call.push_operation(Operation::from_debit(transfer, grant_id), reference.clone());
        }
        if dry_run {
            check_payable(&session, &signer, submission.deadline)?;
            return print_prediction(&session, &signer, call, &submission).await;
        }
        submission.submit_call(&session, &signer, call).await
    }
}

impl SubmissionArguments {
    /// Prints the result, and fails unless every operation applied.
    pub async fn submit_call(
        &self,
        session: &Session,
        signer: &RequestSigner,
        given_call: Call,
    ) -> anyhow::Result<()> {
        if self.skip_paid {
            let advice = "nothing was paid now: --skip-paid is removed from this command. To retry, \
                          give the first attempt's --key. Without one, repeat the command as it was: it \
                          is refused if it may be paid";
            bail!(InputError(advice.to_owned()));
        }
        let is_own_receipt = |bytes: &[u8]| {
            self.key.iter().any(|key| ProofFile::holds_call(bytes, key.compute_digest()))
                && is_receipt_of_member(bytes, session, signer.member())
        };
        let create_file = |path| OutputFile::create(path, is_own_receipt);
        let receipt_file = self.receipt.as_deref().map(create_file).transpose()?;
        let mut call = given_call.clone();
        let mut zero_legs = ZeroLegs::remove_from(&mut call);
        // Files and earlier releases send the legs of zero.
        if !zero_legs.is_empty()
            && let Ok(Some(record)) = self.find_saved_record(session, signer).await
            && record.content_digest == given_call.compute_content_digest()
        {
            (call, zero_legs) = (given_call.clone(), ZeroLegs::default());
        }
        signer.check_operations(call.operations.clone()).with_input_context("cannot sign")?;
        signer.check_rules(&call).with_input_context("cannot sign")?;
        let context = PaymentContext::open(session, signer, self.timeout)?;
        let PaymentContext { ledger, index, .. } = &context;
        let _lock = match self.key {
            None => {
                context
                    .lock_call(compute_call_key(call.compute_content_digest()), self.timeout)
                    .await?
            }
            Some(_) => None,
        };
        let (pending_file, interrupted) =
            find_paid_command(session, ledger, &call, self.timeout).await?.unzip();
        let start_height = ledger.client().get_verified_height();
        let mut result = json!({
            "status": "unknown", "height": null, "index": null, "member": signer.member(), "request_id": null,
        });
        if let Some(saved) = interrupted.filter(|_| !self.repeat) {
            return Err(convert_error(
                Doubt::from_unreported_call(index, &saved, &call, None).into(),
            ));
        }
        let options = self.create_options();
        result["key"] = options.key.as_str().into();
        let mut checker =
            CallChecker { ledger, index, call: &call, options: &options, turn: Turn::default() };
        let end = match self.key {
            Some(_) => self.send_with_key(session, signer, &mut checker, &mut result).await?,
            None => self.send_with_new_key(&mut checker, &mut result).await?,
        };
        if let CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) = &end {
            session.client.record_opened_accounts(&saved.outcomes);
            session.client.record_credited_accounts(&call.operations, &saved.outcomes);
        }
        let failure = match &end {
            CallEnd::Unknown(cause) => Some(cause.clone()),
            CallEnd::Expired(_) => {
                result["status"] = "expired".into();
                let advice = advise_on_expiry(ledger.client()).await;
                Some(format!("the request expired and never executes; {advice}"))
            }
            CallEnd::DeadlinePassed(_) => {
                result["status"] = "deadline_passed".into();
                Some("--deadline has passed, so no command with this key ever executes".to_owned())
            }
            CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) => {
                let (mut saved, is_earlier) =
                    (saved.clone(), matches!(end, CallEnd::SavedEarlier(_)));
                zero_legs.insert_items(&mut saved.outcomes, |&peer| {
                    ZeroLegs::get_outcome(peer == Outcome::Applied)
                });
                describe_result(&saved, is_earlier, &given_call, &mut result)
            }
        };
        print_payment_result(
            &result,
            failure.as_deref().unwrap_or("the request is paid (applied)"),
        );

        // The exit code reports the transfer: a failure below would invite a second payment.
        let concurrent = ConcurrentPayments::find_for_call(&checker, &end, start_height).await;
        let concurrent = concurrent.inspect_err(warn_of_skipped_check).ok().flatten();
        let failure = failure.or(concurrent.map(|found| found.to_string()));
        if let CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) = &end {
            if let Some(file) = receipt_file
                && let Err(error) = self.write_receipt(file, &context, saved).await
            {
                tracing::error!("{error:#}; fetch the receipt with `silverbrook request`");
            }
            pending_file.into_iter().for_each(PendingFile::remove);
        }
        if let Err(error) = checker.finish_call(&end) {
            tracing::warn!("after the result: {error}");
        }
        failure.map_or(Ok(()), |message| Err(anyhow!(message)))
    }

    /// The ledger's record of `--key`, for a command whose call depends on it. Fails if that is unknown.
    pub async fn find_saved_record(
        &self,
        session: &Session,
        signer: &RequestSigner,
    ) -> anyhow::Result<Option<Arc<CallRecord>>> {
        let Some(key) = &self.key else { return Ok(None) };
        let config = self.retention.create_config(self.get_expiry());
        let advice = "the result of --key is unknown, so repeat this command";
        let started = CommandSubmitter::start_synchronized(session, signer, config, self.timeout);
        let CommandSubmitter { submitter, .. } = &started.await?.context(advice)?;
        let Some(handle) = submitter.find_call(key, self.timeout).await.context(advice)? else {
            return Ok(None);
        };
        match submitter.wait_for_resolution(&handle, self.timeout).await.context(advice)? {
            Resolution::Saved(record) | Resolution::DeadlinePassed(record) => Ok(Some(record)),
            _ => Ok(None),
        }
    }

    async fn send_with_key(
        &self,
        session: &Session,
        signer: &RequestSigner,
        checker: &mut CallChecker<'_, ClientLedger>,
        result: &mut Value,
    ) -> anyhow::Result<CallEnd> {
        let CallChecker { ledger, call, options: CallOptions { key, .. }, .. } = *checker;
        let config = self.retention.create_config(self.get_expiry());
        let started = CommandSubmitter::start_synchronized(session, signer, config, self.timeout);
        let CommandSubmitter { submitter, .. } = &match started.await? {
            Ok(started) => started,
            Err(error) => return Ok(advise_retry(error, key)),
        };
        let deadline = Instant::now() + self.get_expiry();
        loop {
            ledger.client().raise_verified_height(submitter.get_status().height);
            let guard = match checker.check_call().await {
                Ok(guard) => guard,
                Err(error) => {
                    return self.find_keyed_call(submitter, key, call, error, result).await;
                }
            };
            let submission = (Submission::new(key, call.clone()).with_guard(guard.clone()))
                .with_deadline(checker.options.deadline_ms);
            let end = self.send_submission(submitter, key, submission, result).await?;
            if !matches!(end, CallEnd::Expired(_))
                || Instant::now() >= deadline
                || !submitter.has_guard_conflict(&guard).await.unwrap_or(false)
            {
                return Ok(end);
            }
            checker.turn.record_loss();
            tracing::info!("another payment was made; checking the transfer again");
        }
    }

    /// For a call whose check has failed with `error`. Only the ledger's record of the key decides before that.
    async fn find_keyed_call(
        &self,
        submitter: &Submitter,
        key: &IdempotencyKey,
        call: &Call,
        error: RunError,
        result: &mut Value,
    ) -> anyhow::Result<CallEnd> {
        let resolution = match submitter.find_attempt(key, Some(call), self.timeout).await {
            Ok(KeyLookup::Known(handle)) => {
                submitter.wait_for_resolution(&handle, self.timeout).await
            }
            Ok(KeyLookup::Unused(_)) => return convert_end(Err(error), key),
            Err(error) => return Ok(advise_retry(error, key)),
        };
        match resolution {
            // `submit` may have paid under this name since, and a failed check cannot exclude that.
            Some(Resolution::DeadlinePassed(_)) if !matches!(&error, RunError::Doubt(doubt) if !doubt.is_used_name) => {
                convert_end(Err(error), key)
            }
            // `submit_request` reports these, and sends nothing.
            Some(Resolution::Saved(_) | Resolution::DeadlinePassed(_) | Resolution::Pruned) => {
                let submission = Submission::new(key, call.clone());
                self.send_submission(submitter, key, submission, result).await
            }
            Some(_) => convert_end(Err(error), key),
            None => Ok(advise_retry("an earlier attempt has no result yet", key)),
        }
    }

    async fn send_submission(
        &self,
        submitter: &Submitter,
        key: &IdempotencyKey,
        submission: Submission,
        result: &mut Value,
    ) -> anyhow::Result<CallEnd> {
        let (resolution, request_ids) = submitter.submit_request(submission, self.timeout).await?;
        result["request_id"] = json!(request_ids.first());
        Ok(match resolution {
            Some(Resolution::Saved(record)) if request_ids.contains(&record.request_id) => {
                CallEnd::Saved(SavedCall::from(&*record))
            }
            Some(Resolution::Saved(record)) => CallEnd::SavedEarlier(SavedCall::from(&*record)),
            Some(Resolution::Expired(proof) | Resolution::Refused(_, proof)) => CallEnd::Expired(proof),
            Some(Resolution::DeadlinePassed(record)) => CallEnd::DeadlinePassed(UnpaidProof::from_missed_deadline(record.height)),
            Some(Resolution::Unsent(reason)) => bail!(InputError(reason.to_string())),
            Some(Resolution::Conflict(_)) => {
                bail!(InputError(
                    "--key was used for other operations, so nothing was paid now".to_owned()
                ))
            }
            Some(Resolution::Pruned) => CallEnd::Unknown(
                "nothing was sent, because --key may have been paid: before the key retention, by release \
                 1, or in history that no reachable validator has. Start the member's validator, or run \
                 `history refill` on a wiped one, and repeat the command. If this persists, check the \
                 feed before you give a new UUIDv7 as --key"
                    .to_owned(),
            ),
            None => advise_retry(format!("no result within {:?}", self.timeout), key),
        })
    }

    async fn send_with_new_key(
        &self,
        checker: &mut CallChecker<'_, ClientLedger>,
        result: &mut Value,
    ) -> anyhow::Result<CallEnd> {
        let (key, deadline) = (&checker.options.key, Instant::now() + self.timeout);
        let mut last_request = None;
        let log_request = |signed: SignedRequest| {
            result["request_id"] = json!(signed.request.key.id);
            let signed_request = last_request.insert(hex::encode(encode(&signed)));
            // No log filter may hide the key.
            _ = writeln!(std::io::stderr(), "to retry this command, add --key={}", key.as_str());
            tracing::info!(%signed_request, "submitting");
        };
        let end =
            convert_end(checker.pay_new_key(self.get_expiry(), deadline, log_request).await, key)?;
        if let CallEnd::Unknown(_) = end {
            result["signed_request"] = last_request.into();
        }
        Ok(end)
    }

    async fn write_receipt(
        &self,
        file: OutputFile,
        PaymentContext { ledger, .. }: &PaymentContext,
        saved: &SavedCall,
    ) -> anyhow::Result<()> {
        let client = ledger.client();
        let position = Cursor { height: saved.time.height, index: saved.first_index };
        let call = client.get_call_receipt(ledger.member(), position, self.timeout).await?;
        file.commit_bytes(&ProofFile::from_call(client.epochs(), &call).encode())
    }

    fn create_options(&self) -> CallOptions {
        CallOptions {
            key: self.key.clone().unwrap_or_else(generate_key),
            is_repeat: self.repeat,
            refuses_once: self.refuses_once,
            deadline_ms: self.deadline.map(Rfc3339Time::to_unix_ms),
            earliest_payment_ms: if self.retention.ignore_pruned_keys { u64::MAX } else { 0 },
        }
    }

    fn get_expiry(&self) -> Duration {
        DEFAULT_EXPIRY.min(self.timeout * 3 / 4)
    }
}

/// A key names a payment only for one member of one ledger.
fn is_receipt_of_member(bytes: &[u8], session: &Session, member: MemberIndex) -> bool {
    let root = session.client.committee().genesis_root();
    let claim = ProofFile::decode(bytes).and_then(|file| file.verify(root));
    matches!(claim, Ok(VerifiedClaim::Call(call)) if call.receipt().leaf.request.member == member)
}

/// If the ledger cannot be read, an earlier attempt may have been applied.
fn convert_end(end: Result<CallEnd, RunError>, key: &IdempotencyKey) -> anyhow::Result<CallEnd> {
    match end {
        Ok(CallEnd::Unknown(cause)) => Ok(advise_retry(cause, key)),
        Err(RunError::Client(error)) => Ok(advise_retry(error, key)),
        end => end.map_err(convert_error),
    }
}

fn advise_retry(cause: impl Display, key: &IdempotencyKey) -> CallEnd {
    let flag = format_key_flag(key.as_str());
    CallEnd::Unknown(format!(
        "{cause}. Repeat this command with {flag}: on every host, it executes at most once"
    ))
}

/// Fills `result`, and returns the message for a rejection.
fn describe_result(
    saved: &SavedCall,
    is_saved_earlier: bool,
    call: &Call,
    result: &mut Value,
) -> Option<String> {
    let index =
        saved.outcomes.iter().position(|&outcome| outcome != Outcome::LinkedFailed).unwrap_or(0);
    let (outcome, status) = (saved.outcomes[index], saved.outcomes[index].as_str());
    result["status"] = status.into();
    result["height"] = saved.time.height.0.into();
    result["index"] = saved.first_index.into();
    result["request_id"] = json!(saved.request_id);
    result["saved_earlier"] = is_saved_earlier.into();
    match saved.outcomes[..] {
        [Outcome::Opened(account)] => result["account"] = account.0.into(),
        [Outcome::Granted(id) | Outcome::Ended(id)] => result["grant_id"] = json!(id),
        [_] => {}
        _ => {
            result["outcomes"] =
                saved.outcomes.iter().map(|outcome| outcome.as_str()).collect::<Value>()
        }
    }
    if is_saved_earlier {
        tracing::warn!("this is the result of an earlier command; no second payment was made");
    }
    let reason = match &call.operations[index] {
        Operation::Transfer(transfer) | Operation::DelegatedTransfer { transfer, .. } => {
            explain_rejection(transfer, outcome)?
        }
        Operation::CreateGrant { .. } | Operation::RenewGrant { .. } | Operation::EndGrant(_) => {
            explain_denial(outcome)?
        }
        Operation::OpenAccount if outcome == Outcome::QuotaExceeded => {
            "the member has opened all accounts of its quota".to_owned()
        }
        Operation::OpenAccount => return None,
    };
    result["reason"] = reason.as_str().into();
    Some(format!("the ledger rejected the request: {status}: {reason}"))
}

fn parse_link(text: &str) -> anyhow::Result<Leg> {
    match text.split(':').collect::<Vec<_>>()[..] {
        [from, to, amount, ref grant_id @ ..] if grant_id.len() <= 1 => {
            let grant_id = grant_id.first().map(|id| id.parse()).transpose()?;
            Ok((from.parse()?, to.parse()?, amount.parse()?, grant_id))
        }
        _ => bail!("expected FROM:TO:AMOUNT, or FROM:TO:AMOUNT:GRANT_ID"),
    }
}
