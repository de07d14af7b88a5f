//! `transfer`: one transfer, or a linked group.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use serde_json::{Value, json};
use silverbrook_client::{Completion, DEFAULT_EXPIRY, ProofFile, RequestSigner};
use silverbrook_types::{AccountId, Amount, MemberIndex, Operation, Outcome, Transfer, encode};

use crate::arguments::parse_seconds;
use crate::error::InputContext;
use crate::files::{OutputFile, print_json};
use crate::session::{LedgerArguments, Session};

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
    /// Your own identifier, which statements show
    #[arg(long, value_name = "N", default_value_t = 0)]
    reference: u64,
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
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Report `unknown` after this long. The request expires after three quarters of it, or 60 s
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { ledger, from, to, amount, reference, link, submission } = self;
        let session = ledger.open_session()?;
        let signer = session.load_debit_signer(submission.member, from, submission.timeout).await?;
        let transfers = [(from, to, amount)].into_iter().chain(link.iter().copied()).enumerate();
        let operations = transfers.map(|(index, (from, to, amount))| {
            Operation::Transfer(Transfer {
                from,
                to,
                amount,
                reference,
                linked: index < link.len(),
            })
        });
        submission.submit_operations(&session, &signer, operations.collect()).await
    }
}

impl SubmissionArguments {
    /// Prints the result, and fails unless every operation applied.
    pub async fn submit_operations(
        &self,
        session: &Session,
        signer: &RequestSigner,
        operations: Vec<Operation>,
    ) -> anyhow::Result<()> {
        let receipt_file = self.receipt.as_deref().map(OutputFile::create).transpose()?;
        let expiry = DEFAULT_EXPIRY.min(self.timeout * 3 / 4);
        let signed = signer.sign_request(operations, expiry).blame_input("cannot sign")?;
        let (member, request_id) = (signer.member(), signed.request.key.id);
        // Logged first, so that the request can be resolved even if this process is killed.
        let signed_request = hex::encode(encode(&signed));
        tracing::info!(%signed_request, "submitting");
        let mut result = json!({
            "status": "unknown", "height": null, "index": null, "member": member, "request_id": request_id,
        });
        let saved = match session
            .get_member_client(member)?
            .submit_request(signed, self.timeout)
            .await
        {
            Completion::Saved(saved) => saved,
            Completion::Expired => {
                result["status"] = "expired".into();
                print_json(&result)?;
                bail!(
                    "the request expired and never executes, so it is safe to repeat the command"
                );
            }
            Completion::Unknown { cause, .. } => {
                result["signed_request"] = signed_request.into();
                print_json(&result)?;
                bail!(
                    "{cause}. The request may have executed, so do not repeat this command: pass \
                     its `signed_request` to `silverbrook request --resubmit`"
                );
            }
        };
        let outcomes = saved.outcomes();
        let decisive = outcomes.iter().find(|&&outcome| outcome != Outcome::LinkedFailed);
        let status = decisive.unwrap_or(&Outcome::LinkedFailed).as_str();
        result["status"] = status.into();
        result["height"] = saved.height().0.into();
        result["index"] = saved.first_index().into();
        match outcomes {
            [Outcome::Opened(account)] => result["account"] = account.0.into(),
            [_] => {}
            _ => result["outcomes"] = outcomes.iter().map(|o| o.as_str()).collect::<Value>(),
        }
        print_json(&result)?;
        if let Some(file) = receipt_file {
            // The exit code reports the transfer: a failure here would invite a second payment.
            let bytes = ProofFile::from_receipt(session.client.genesis(), saved.receipt()).encode();
            if let Err(error) = file.commit_bytes(&bytes) {
                tracing::error!("{error:#}; fetch the receipt with `silverbrook request`");
            }
        }
        ensure!(status == Outcome::Applied.as_str(), "the ledger rejected the request: {status}");
        Ok(())
    }
}

fn parse_link(text: &str) -> anyhow::Result<(AccountId, AccountId, Amount)> {
    match text.split(':').collect::<Vec<_>>()[..] {
        [from, to, amount] => Ok((from.parse()?, to.parse()?, amount.parse()?)),
        _ => bail!("expected FROM:TO:AMOUNT"),
    }
}
