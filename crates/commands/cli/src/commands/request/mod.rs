//! `request`: the verified receipt of an earlier request.

mod lookup;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use silverbrook_api::Cursor;
use silverbrook_client::{
    Client, Completion, ProofFile, ProofVerifier, VerifiedCall, VerifiedClaim, VerifiedReceipt,
};
use silverbrook_runs::{find_replacement, list_signature_keys};
use silverbrook_storage::search_archives;
use silverbrook_types::{MemberIndex, Request, RequestId, RequestKey, SignedRequest};

use self::lookup::Lookup;
use super::verify::{describe_calls, describe_receipt};
use crate::error::{InputContext, ensure_input};
use crate::files::{OutputFile, print_json};
use crate::history::{HistoryArguments, HistorySource};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    /// The request id to look up
    #[arg(long, value_name = "HEX", required_unless_present_any = ["resubmit", "position"])]
    id: Option<RequestId>,
    /// Look up one gateway call or `submit` row instead. Its receipt shows no other
    #[arg(long, value_name = "HEIGHT-INDEX", conflicts_with_all = ["id", "resubmit"])]
    position: Option<Cursor>,
    /// The member that signed it [default: the profile's own]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// Send a `signed_request` again, until it is proved saved or expired. It executes at most once
    #[arg(long, value_name = "HEX", conflicts_with_all = ["id", "member", "validator"], value_parser = parse_signed_request)]
    resubmit: Option<SignedRequest>,
    /// Read this archive, or directory of archives, instead of asking a validator
    #[arg(long, value_name = "FILE|DIR", conflicts_with_all = ["resubmit", "validator"])]
    archive: Option<PathBuf>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

enum Proof {
    Request(VerifiedReceipt),
    Calls(Vec<VerifiedCall>),
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let source = self.history.open_source(self.archive.as_deref())?;
        let proof = match (&self.resubmit, self.position) {
            (Some(signed), _) => self.resubmit_request(&source, signed.clone()).await?,
            _ if let Some(archives) = &self.archive => self.read_archived(&source, archives)?,
            (None, Some(position)) => Proof::Calls(vec![self.fetch_call(&source, position).await?]),
            (None, None) => {
                let member = source.session.resolve_member(self.member)?;
                let key = RequestKey { member, id: self.id.unwrap_or_default() };
                let lookup =
                    Lookup { client: &source.session.client, key, timeout: self.history.timeout };
                lookup.find_request(&self.history.list_validators(&source)).await?
            }
        };
        let epochs = source.session.client.epochs();
        let (mut output, file) = match &proof {
            Proof::Request(receipt) => {
                (describe_receipt(receipt), ProofFile::from_receipt(epochs, receipt))
            }
            Proof::Calls(calls) => {
                ensure_input!(
                    calls.len() == 1 || self.receipt.is_none(),
                    "the request has {} calls, each with a receipt of its own; give --position",
                    calls.len()
                );
                (describe_calls(calls), ProofFile::from_call(epochs, &calls[0]))
            }
        };
        if let Some(path) = &self.receipt {
            OutputFile::create(path, |bytes| file.has_same_claim(bytes))?
                .commit_bytes(&file.encode())?;
        }
        output["status"] = "saved".into();
        print_json(&output)
    }

    fn read_archived(&self, source: &HistorySource, archives: &Path) -> anyhow::Result<Proof> {
        let (client, member) =
            (&source.session.client, source.session.resolve_member(self.member)?);
        let keys = list_signature_keys(RequestKey { member, id: self.id.unwrap_or_default() });
        let height = self.position.map(|position| position.height);
        // Selects a request's index and a range of its calls.
        let found = search_archives(archives, client.epochs(), height, |finalized| {
            let Some(position) = self.position else {
                let mut requests = finalized.batch.requests.iter();
                return Some((
                    requests.position(|signed| keys.contains(&signed.request.key))?,
                    0..usize::MAX,
                ));
            };
            let (request_index, call_index) = finalized.find_call(member, position.index)?;
            Some((request_index, call_index..call_index + 1))
        });
        let Some((finalized, (request_index, selected))) = found? else {
            print_json(&json!({ "status": "unknown" }))?;
            bail!("{} holds no such request of member {member}", archives.display());
        };
        let files = ProofFile::from_batch(client.epochs(), &finalized, request_index);
        let mut verifier = ProofVerifier::new(client.committee().genesis_root());
        let mut calls = Vec::new();
        for file in
            files.context("the batch has no receipts")?.take(selected.end).skip(selected.start)
        {
            match verifier.verify_file(file)? {
                VerifiedClaim::Receipt(receipt) => return Ok(Proof::Request(*receipt)),
                VerifiedClaim::Call(call) => calls.push(*call),
                VerifiedClaim::Account(_) => unreachable!("a batch yields only receipts"),
            }
        }
        Ok(Proof::Calls(calls))
    }

    async fn fetch_call(
        &self,
        source: &HistorySource,
        position: Cursor,
    ) -> anyhow::Result<VerifiedCall> {
        let member = source.session.resolve_member(self.member)?;
        Ok(source.session.client.get_call_receipt(member, position, self.history.timeout).await?)
    }

    async fn resubmit_request(
        &self,
        source: &HistorySource,
        signed: SignedRequest,
    ) -> anyhow::Result<Proof> {
        let signed = source
            .session
            .client
            .epochs()
            .verify_past_request(signed)
            .with_input_context("--resubmit")?;
        let (request, timeout) = (signed.request.clone(), self.history.timeout);
        let client = source.session.get_member_client(request.key.member)?;
        let (status, message) = match client.submit_request(signed, timeout).await {
            Completion::Saved(saved) => return Ok(Proof::Request(saved.receipt().clone())),
            Completion::Expired => match fetch_replacement(&client, &request, timeout).await {
                Ok(calls) if !calls.is_empty() => return Ok(Proof::Calls(calls)),
                Ok(_) => ("expired", "the request expired and never executes".to_owned()),
                Err(error) => (
                    "unknown",
                    format!("another signature of the request may have executed: {error:#}"),
                ),
            },
            Completion::Unknown { cause, .. } => ("unknown", cause),
        };
        print_json(&json!({ "status": status }))?;
        bail!(message)
    }
}

/// The receipts of all calls of the expired `request`, or of none, if it was signed again.
async fn fetch_replacement(
    client: &Client,
    request: &Request,
    timeout: Duration,
) -> anyhow::Result<Vec<VerifiedCall>> {
    let mut calls = Vec::new();
    for position in tokio::time::timeout(timeout, find_replacement(client, request)).await?? {
        calls.push(client.get_call_receipt(request.key.member, position, timeout).await?);
    }
    let count: usize = calls.iter().map(|call| call.receipt().leaf.outcomes.len()).sum();
    ensure!(
        [0, request.operations.len()].contains(&count),
        "{count} of its {} operations are saved under their keys; look up each key",
        request.operations.len()
    );
    Ok(calls)
}

fn parse_signed_request(text: &str) -> anyhow::Result<SignedRequest> {
    Ok(borsh::from_slice(&hex::decode(text)?)?)
}
