//! `verify`: checks a saved receipt or balance proof offline, and that it lies on an audited history.

use std::path::PathBuf;

use anyhow::Context;
use itertools::Itertools;
use serde_json::{Value, json};
use silverbrook_audit::HeightEvidence;
use silverbrook_client::{ProofFile, VerifiedCall, VerifiedClaim, VerifiedReceipt};
use silverbrook_runs::explain_rejection;

use silverbrook_types::{
    Call, FinalityHeader, GenesisRoot, Height, Outcome, Reference, RequestKey, StateRoot,
};

use super::inclusion::{CertifiedHeight, InclusionArguments};
use crate::error::InputError;
use crate::files::{print_json, read_limited_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// The only trusted input
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// A file from `--receipt` or `balance --proof`
    #[arg(required_unless_present = "height")]
    file: Option<PathBuf>,
    /// Instead of FILE, check the header of this height against the audited history
    #[arg(long, value_name = "H", conflicts_with = "file", requires_all = ["state_root", "history"])]
    height: Option<Height>,
    /// The state root in that header
    #[arg(long, value_name = "HEX", requires = "height", conflicts_with = "file")]
    state_root: Option<StateRoot>,
    #[command(flatten)]
    inclusion: InclusionArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let result = self.verify_claim();
        match &result {
            Ok(description) => print_json(description)?,
            Err(error) if error.is::<InputError>() => {}
            Err(error) => print_json(&json!({ "valid": false, "error": format!("{error:#}") }))?,
        }
        result.map(drop)
    }

    fn verify_claim(&self) -> anyhow::Result<Value> {
        let Self { genesis_root, ref inclusion, .. } = *self;
        let (mut description, included) = match &self.file {
            Some(path) => {
                let file = ProofFile::decode(&read_limited_file(path, ProofFile::MAX_BYTES)?)?;
                let claim = file.verify(genesis_root)?;
                let (description, header) = describe_claim(&claim);
                let certified = CertifiedHeight { header, evidence: extract_evidence(&claim)? };
                let included = inclusion.verify_height(
                    genesis_root,
                    header.height,
                    Some(&certified),
                    |report, path| report.verify_header(&header, path),
                )?;
                (description, included)
            }
            None => {
                let (height, root) =
                    self.height.zip(self.state_root).context("give FILE or --height")?;
                let included =
                    inclusion.verify_height(genesis_root, height, None, |report, path| {
                        report.verify_inclusion(height, root, path)
                    })?;
                (
                    json!({ "valid": true, "kind": "header", "height": height, "state_root": root }),
                    included,
                )
            }
        };
        description["audited_height"] = json!(included.audited_height);
        if description["kind"] == "receipt" {
            description["operations_proved"] = included.are_operations_proved.into();
            if included.audited_height.is_some() && !included.are_operations_proved {
                tracing::warn!(
                    "the audit covers the state root of this height, but the receipt's transfers rest \
                     on the quorum's signatures; --archive checks them against the proof"
                );
            }
        }
        Ok(description)
    }
}

fn extract_evidence(claim: &VerifiedClaim) -> anyhow::Result<Vec<HeightEvidence>> {
    Ok(match claim {
        VerifiedClaim::Receipt(receipt) => vec![HeightEvidence::Request(receipt.receipt().clone())],
        VerifiedClaim::Call(call) => vec![HeightEvidence::Call {
            leaf_digest: call.receipt().leaf.compute_digest(),
            path: call.receipt().path.clone(),
        }],
        VerifiedClaim::Account(account) => {
            let (proof, id) = (account.get_proof(), account.id());
            vec![
                HeightEvidence::State(proof.compute_root_preimage(id)?),
                HeightEvidence::GenesisAccounts(proof.compute_account_root_preimage(id)?),
            ]
        }
    })
}

fn describe_claim(claim: &VerifiedClaim) -> (Value, FinalityHeader) {
    match claim {
        VerifiedClaim::Receipt(receipt) => (describe_receipt(receipt), *receipt.header()),
        VerifiedClaim::Call(call) => (describe_calls(std::slice::from_ref(call)), *call.header()),
        VerifiedClaim::Account(verified) => {
            let description = json!({
                "valid": true,
                "kind": "balance",
                "height": verified.header().height,
                "timestamp_ms": verified.header().timestamp_ms,
                "account": verified.id(),
                "owner": verified.account().map(|account| account.owner),
                "balance": verified.account().map(|account| account.balance),
            });
            (description, *verified.header())
        }
    }
}

pub fn describe_receipt(receipt: &VerifiedReceipt) -> Value {
    let request = receipt.request();
    let mut calls = request.iterate_calls().collect_vec();
    if calls.is_empty() {
        let call = Call { operations: request.operations.clone(), ..Call::default() };
        calls.push((0..request.operations.len(), call));
    }
    let operations = calls.iter().flat_map(|(range, call)| {
        let first_index = receipt.first_index() + range.start as u32;
        describe_operations(call, first_index, &receipt.outcomes()[range.clone()])
    });
    describe_request(receipt.header(), request.key, operations.collect())
}

/// `calls` belong to one request, and are not empty.
pub fn describe_calls(calls: &[VerifiedCall]) -> Value {
    let leaves = calls.iter().map(|call| &call.receipt().leaf);
    let operations =
        leaves.flat_map(|leaf| describe_operations(&leaf.call, leaf.first_index, &leaf.outcomes));
    describe_request(calls[0].header(), calls[0].receipt().leaf.request, operations.collect())
}

fn describe_request(header: &FinalityHeader, key: RequestKey, operations: Vec<Value>) -> Value {
    let rejected_count = operations
        .iter()
        .filter(|operation| operation["status"] != Outcome::Applied.as_str())
        .count();
    if rejected_count > 0 {
        tracing::warn!(
            "the receipt proves that {rejected_count} of {} operations were rejected, and paid nothing",
            operations.len()
        );
    }
    json!({
        "valid": true,
        "kind": "receipt",
        "all_applied": rejected_count == 0,
        "height": header.height,
        "timestamp_ms": header.timestamp_ms,
        "member": key.member,
        "request_id": key.id,
        "operations": operations,
    })
}

fn describe_operations(
    call: &Call,
    first_index: u32,
    outcomes: &[Outcome],
) -> impl Iterator<Item = Value> {
    call.operations.iter().zip(outcomes).enumerate().map(move |(offset, (operation, &outcome))| {
        let mut entry = json!({ "index": first_index + offset as u32, "status": outcome.as_str() });
        if let Some(transfer) = operation.get_debit() {
            entry["from"] = json!(transfer.from);
            entry["to"] = json!(transfer.to);
            entry["amount"] = json!(transfer.amount);
            entry["reference"] =
                json!(call.get_reference(offset).filter(|it| *it != Reference::default()));
            entry["linked"] = transfer.linked.into();
            if let Some(reason) = explain_rejection(transfer, outcome) {
                entry["reason"] = reason.into();
            }
        } else if let Outcome::Opened(account) = outcome {
            entry["opened_account"] = json!(account);
        } else if let Some(terms) = operation.get_grant_terms() {
            entry["account"] = json!(terms.account);
            entry["grantee"] = json!(terms.grantee);
            entry["expiry_ms"] = terms.expiry_ms.into();
            entry["is_locked"] = terms.is_locked.into();
            entry["reference"] =
                json!(call.get_reference(offset).filter(|it| *it != Reference::default()));
        } else if let Outcome::Ended(_) = outcome {
            entry["is_ended"] = true.into();
        }
        if let Some(grant_id) = outcome.get_grant_id().or(operation.get_grant_id()) {
            entry["grant_id"] = json!(grant_id);
        }
        entry
    })
}
