//! `verify`: checks a saved receipt or balance proof, offline.

use std::path::PathBuf;

use serde_json::{Value, json};
use silverbrook_client::{ProofFile, VerifiedClaim, VerifiedReceipt};
use silverbrook_types::{GenesisRoot, Operation, Outcome};

use crate::files::{print_json, read_limited_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// The only trusted input
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// A file from `--receipt` or `balance --proof`
    file: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let bytes = read_limited_file(&self.file, ProofFile::MAX_BYTES)?;
        let claim = ProofFile::decode(&bytes).and_then(|file| file.verify(self.genesis_root));
        print_json(&match &claim {
            Ok(VerifiedClaim::Receipt(receipt)) => describe_receipt(receipt),
            Ok(VerifiedClaim::Account(verified)) => json!({
                "valid": true,
                "kind": "balance",
                "height": verified.header().height,
                "timestamp_ms": verified.header().timestamp_ms,
                "account": verified.id(),
                "owner": verified.account().map(|account| account.owner),
                "balance": verified.account().map(|account| account.balance),
            }),
            Err(error) => json!({ "valid": false, "error": error.to_string() }),
        })?;
        Ok(claim.map(drop)?)
    }
}

pub fn describe_receipt(receipt: &VerifiedReceipt) -> Value {
    let request = receipt.request();
    let results = (receipt.first_index()..).zip(&request.operations).zip(receipt.outcomes());
    let operations = results.map(|((index, operation), outcome)| match (operation, outcome) {
        (Operation::Transfer(transfer), _) => json!({
            "index": index,
            "status": outcome.as_str(),
            "from": transfer.from,
            "to": transfer.to,
            "amount": transfer.amount,
            "reference": transfer.reference.to_string(),
            "linked": transfer.linked,
        }),
        (Operation::OpenAccount, Outcome::Opened(account)) => {
            json!({ "index": index, "status": outcome.as_str(), "opened_account": account })
        }
        (Operation::OpenAccount, _) => json!({ "index": index, "status": outcome.as_str() }),
    });
    json!({
        "valid": true,
        "kind": "receipt",
        "height": receipt.header().height,
        "timestamp_ms": receipt.header().timestamp_ms,
        "member": request.key.member,
        "request_id": request.key.id,
        "operations": operations.collect::<Value>(),
    })
}
