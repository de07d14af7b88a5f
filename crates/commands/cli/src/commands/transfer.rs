//! `transfer`: one transfer, or a linked group.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{anyhow, bail};
use serde_json::{Value, json};
use silverbrook_api::Cursor;
use silverbrook_client::{Client, Completion, DEFAULT_EXPIRY, ProofFile, RequestSigner};
use silverbrook_submitter::{CallRecord, IdempotencyKey, Resolution, Submission};
use silverbrook_types::{
    AccountId, Amount, Call, Lane, MemberIndex, Operation, Outcome, Reference, Request, RequestId,
    SignedRequest, Transfer, encode,
};

use crate::arguments::parse_seconds;
use crate::error::{InputContext, InputError};
use crate::files::OutputFile;
use crate::pending::{PendingCommands, PendingFile, remove_pending_file};
use crate::session::{LedgerArguments, Session};
use crate::submitter::{
    CommandSubmitter, RetentionArguments, advise_on_expiry, print_payment_result,
};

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
    /// Your own identifier of up to 35 characters, which statements show
    #[arg(long, value_name = "TEXT", default_value = "0")]
    reference: Reference,
    /// A further transfer that applies together with the others or not at all. May be repeated
    #[arg(long, value_name = "FROM:TO:AMOUNT", value_parser = parse_link)]
    link: Vec<(AccountId, AccountId, Amount)>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

/// The options of a command that sends one request.
#[derive(clap::Args)]
pub struct SubmissionArguments {
    /// With --cluster, the member that signs [default for a transfer: the owner of --from]
    #[arg(long, value_name = "INDEX")]
    pub member: Option<MemberIndex>,
    /// An idempotency key, as for the gateway. A rerun with it returns the first result, from any host
    #[arg(long)]
    key: Option<IdempotencyKey>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Report `unknown` after this long. The request expires after three quarters of it, or 60 s
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    retention: RetentionArguments,
}

/// What became of the call.
enum CallResult {
    Saved(SavedCall),
    Expired,
    /// With the advice for the user.
    Unknown(String),
}

struct SavedCall {
    position: Cursor,
    outcomes: Vec<Outcome>,
    is_saved_earlier: bool,
    /// `None` if it has to be fetched.
    receipt: Option<Box<ProofFile>>,
}

/// The request that carried the call.
#[derive(Default)]
struct Attempt {
    request_id: Option<RequestId>,
    signed_request: Option<String>,
    pending_file: Option<PendingFile>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { ledger, from, to, amount, reference, link, submission } = self;
        let session = ledger.open_session()?;
        let signer = session.load_debit_signer(submission.member, from, submission.timeout).await?;
        let mut call = Call::default();
        for (index, &(from, to, amount)) in [(from, to, amount)].iter().chain(&link).enumerate() {
            let transfer = Transfer { from, to, amount, reference: 0, linked: index < link.len() };
            call.push_transfer(transfer, reference.clone());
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
        call: Call,
    ) -> anyhow::Result<()> {
        let is_own_receipt = |bytes: &[u8]| {
            self.key.iter().any(|key| ProofFile::holds_call(bytes, key.compute_digest()))
        };
        let receipt_file = self
            .receipt
            .as_deref()
            .map(|path| OutputFile::create(path, is_own_receipt))
            .transpose()?;
        let operations =
            signer.check_operations(call.operations.clone()).blame_input("cannot sign")?;
        let (member, client) = (signer.member(), session.get_member_client(signer.member())?);
        let (call_result, attempt) = match &self.key {
            Some(key) => self.send_with_key(session, signer, Submission::new(key, call)).await?,
            None => self.send_without_key(session, &client, signer, call).await?,
        };
        let mut result = json!({
            "status": "unknown", "height": null, "index": null, "member": member, "request_id": attempt.request_id,
        });
        let (summary, failure) = match &call_result {
            CallResult::Unknown(advice) => {
                result["signed_request"] = attempt.signed_request.into();
                print_payment_result(&result, "the result is unknown");
                bail!("{advice}");
            }
            CallResult::Expired => {
                result["status"] = "expired".into();
                let advice = advise_on_expiry(&client).await;
                (
                    "nothing was paid",
                    Some(format!("the request expired and never executes; {advice}")),
                )
            }
            CallResult::Saved(saved) => match saved.describe_result(&operations, &mut result) {
                None => ("the request is paid (applied)", None),
                Some(reason) => {
                    ("nothing was paid", Some(format!("the ledger rejected the request: {reason}")))
                }
            },
        };
        print_payment_result(&result, summary);
        remove_pending_file(attempt.pending_file);
        if let (Some(file), CallResult::Saved(saved)) = (receipt_file, call_result) {
            // The exit code reports the transfer: a failure here would invite a second payment.
            if let Err(error) = self.write_receipt(file, &client, member, saved).await {
                tracing::error!("{error:#}; fetch the receipt with `silverbrook request`");
            }
        }
        failure.map_or(Ok(()), |message| Err(anyhow!(message)))
    }

    async fn send_with_key(
        &self,
        session: &Session,
        signer: &RequestSigner,
        submission: Submission,
    ) -> anyhow::Result<(CallResult, Attempt)> {
        let config = self.retention.create_config(Lane::Keys, self.get_expiry());
        let CommandSubmitter { submitter, .. } = &CommandSubmitter::start(session, signer, config)?;
        let advice = "Repeat this command: its key executes at most once";
        if let Err(error) = submitter.synchronize_cache(self.timeout).await {
            return Ok((CallResult::Unknown(format!("{error}. {advice}")), Attempt::default()));
        }
        let (mut resolutions, request_ids) =
            submitter.submit_request(vec![submission], self.timeout).await?;
        let mut attempt = Attempt { request_id: request_ids.last().copied(), ..Attempt::default() };
        let result = match resolutions.remove(0) {
            Some(Resolution::Saved(record)) => {
                let CallRecord { height, first_index: index, request_id, .. } = *record;
                attempt.request_id = Some(request_id);
                CallResult::Saved(SavedCall {
                    position: Cursor { height, index },
                    outcomes: record.outcomes.clone(),
                    is_saved_earlier: !request_ids.contains(&request_id),
                    receipt: None,
                })
            }
            Some(Resolution::Expired) => CallResult::Expired,
            Some(Resolution::Conflict(_)) => {
                bail!(InputError(
                    "--key was used for other operations, so nothing was paid now".to_owned()
                ))
            }
            Some(Resolution::Pruned) => CallResult::Unknown(
                "nothing was sent, because --key may have been paid before the key retention, in \
                 history that the validators have pruned, or by release 1. Check a statement or an \
                 archive, and if it is unpaid, give a new UUIDv7 as --key"
                    .to_owned(),
            ),
            Some(Resolution::LimitExceeded { .. }) => unreachable!("the submission has no limit"),
            None => CallResult::Unknown(format!("no result within {:?}. {advice}", self.timeout)),
        };
        Ok((result, attempt))
    }

    /// Resolves the request of an interrupted identical command, and signs one only if there is
    /// none or it has expired. This needs no history, unlike a key.
    async fn send_without_key(
        &self,
        session: &Session,
        client: &Client,
        signer: &RequestSigner,
        call: Call,
    ) -> anyhow::Result<(CallResult, Attempt)> {
        loop {
            let new_request = signer.sign_keyless_calls(vec![call.clone()], self.get_expiry())?;
            let commands = find_pending_commands(session, &new_request.request);
            let (pending_file, signed, is_resumed) =
                match commands.claim_file(|_: &SignedRequest| true)? {
                    Some((file, signed)) => {
                        tracing::warn!("resolving an identical command that was interrupted");
                        // A damaged request would be proved absent, and then paid again.
                        let verified = client
                            .epochs()
                            .verify_past_request(signed)
                            .blame_input(file.path().display())?;
                        (Some(file), verified, true)
                    }
                    None => (commands.create_file(&new_request), new_request, false),
                };
            // Logged first, so that another host can resolve the request if this one is lost.
            let (request_id, signed_request) =
                (signed.request.key.id, hex::encode(encode(&signed)));
            tracing::info!(%signed_request, "submitting");
            let result = match client.submit_request(signed, self.timeout).await {
                Completion::Saved(saved) => CallResult::Saved(SavedCall {
                    position: Cursor { height: saved.height(), index: saved.first_index() },
                    outcomes: saved.outcomes().to_vec(),
                    is_saved_earlier: is_resumed,
                    receipt: Some(ProofFile::from_receipt(client.epochs(), saved.receipt()).into()),
                }),
                Completion::Expired if is_resumed => {
                    pending_file.into_iter().try_for_each(PendingFile::remove)?;
                    continue;
                }
                Completion::Expired => CallResult::Expired,
                Completion::Unknown { cause, .. } => CallResult::Unknown(match &pending_file {
                    Some(file) => format!(
                        "{cause}. The request may have executed. Repeat this command on this host: \
                         while {} exists, that resolves the request and pays nothing twice. If \
                         its history is pruned, check an archive and delete that file",
                        file.path().display()
                    ),
                    None => format!(
                        "{cause}. The request may have executed, so do not repeat this command: pass \
                         its `signed_request` to `silverbrook request --resubmit`"
                    ),
                }),
            };
            return Ok((
                result,
                Attempt {
                    request_id: Some(request_id),
                    signed_request: Some(signed_request),
                    pending_file,
                },
            ));
        }
    }

    async fn write_receipt(
        &self,
        file: OutputFile,
        client: &Client,
        member: MemberIndex,
        saved: SavedCall,
    ) -> anyhow::Result<()> {
        let receipt = match saved.receipt {
            Some(receipt) => *receipt,
            None => {
                let call = client.get_call_receipt(member, saved.position, self.timeout).await?;
                ProofFile::from_call(client.epochs(), &call)
            }
        };
        file.commit_bytes(&receipt.encode())
    }

    fn get_expiry(&self) -> Duration {
        DEFAULT_EXPIRY.min(self.timeout * 3 / 4)
    }
}

impl SavedCall {
    /// Fills `result`, and returns the reason for a rejection.
    fn describe_result(&self, operations: &[Operation], result: &mut Value) -> Option<String> {
        let index = self.outcomes.iter().position(|&it| it != Outcome::LinkedFailed).unwrap_or(0);
        let (outcome, status) = (self.outcomes[index], self.outcomes[index].as_str());
        result["status"] = status.into();
        result["height"] = self.position.height.0.into();
        result["index"] = self.position.index.into();
        result["saved_earlier"] = self.is_saved_earlier.into();
        match self.outcomes[..] {
            [Outcome::Opened(account)] => result["account"] = account.0.into(),
            [_] => {}
            _ => result["outcomes"] = self.outcomes.iter().map(|it| it.as_str()).collect::<Value>(),
        }
        if self.is_saved_earlier {
            tracing::warn!("this is the result of an earlier run; no second payment was made");
        }
        let reason = match &operations[index] {
            Operation::Transfer(transfer) => explain_rejection(transfer, outcome)?,
            Operation::OpenAccount if outcome == Outcome::QuotaExceeded => {
                "the member has opened all accounts of its quota".to_owned()
            }
            Operation::OpenAccount => return None,
        };
        result["reason"] = reason.as_str().into();
        Some(format!("{status}: {reason}"))
    }
}

/// The commands that sent the same operations and references as `request`.
pub fn find_pending_commands(session: &Session, request: &Request) -> PendingCommands {
    let calls: Vec<_> = request.iterate_calls().map(|(_, call)| call).collect();
    PendingCommands::new(session, &(request.key.member, &request.operations, calls))
}

/// `None` if `outcome` is no rejection of a transfer.
pub fn explain_rejection(
    &Transfer { from, to, amount, .. }: &Transfer,
    outcome: Outcome,
) -> Option<String> {
    Some(match outcome {
        Outcome::Invalid if amount == Amount(0) => "the amount is zero".to_owned(),
        Outcome::Invalid => format!("account {from} is both `from` and `to`"),
        Outcome::UnknownAccount => format!("account {from} or account {to} does not exist"),
        Outcome::NotOwner => format!("account {from} belongs to another member"),
        Outcome::InsufficientFunds => format!("account {from} holds less than {amount}"),
        Outcome::LinkedFailed => "another transfer of its linked group is rejected".to_owned(),
        Outcome::Applied | Outcome::Opened(_) | Outcome::QuotaExceeded => return None,
    })
}

fn parse_link(text: &str) -> anyhow::Result<(AccountId, AccountId, Amount)> {
    match text.split(':').collect::<Vec<_>>()[..] {
        [from, to, amount] => Ok((from.parse()?, to.parse()?, amount.parse()?)),
        _ => bail!("expected FROM:TO:AMOUNT"),
    }
}
