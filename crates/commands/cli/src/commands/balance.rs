//! `balance`: one account, checked against a finality certificate.

use std::path::PathBuf;

use serde_json::json;
use silverbrook_api::AccountRecord;
use silverbrook_client::{LedgerPoint, ProofFile};
use silverbrook_types::{AccountId, ValidatorIndex};

use crate::arguments::{PointArguments, ReadArguments};
use crate::files::{OutputFile, print_json};
use crate::session::LedgerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// The account to read
    #[arg(long, value_name = "ID")]
    account: AccountId,
    /// Ask only this validator
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    #[command(flatten)]
    read: ReadArguments,
    #[command(flatten)]
    point: PointArguments,
    /// Save the proof, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let client = session.select_client(self.validator)?;
        let (ReadArguments { min_height, timeout }, mut point) =
            (self.read, self.point.find_point()?);
        let reader = session.open_history(self.validator, timeout)?;
        // Only the table of all accounts proves a past balance. Otherwise it rests on what a statement does.
        let verified =
            if point != LedgerPoint::Latest && (self.proof.is_some() || self.validator.is_some()) {
                let past = std::mem::replace(&mut point, LedgerPoint::Latest);
                reader.read_accounts(past).await?.prove_account(self.account)?
            } else {
                client.get_account(self.account, min_height, timeout).await?
            };
        if let Some(path) = &self.proof {
            let proof = ProofFile::from_account(client.epochs(), &verified);
            OutputFile::create(path, |bytes| ProofFile::holds_balance(bytes, self.account))?
                .commit_bytes(&proof.encode())?;
        }
        let AccountRecord { account, owner, balance, height } =
            reader.rewind_account(&verified, point).await?;
        print_json(
            &json!({ "account": account, "balance": balance, "height": height, "owner": owner }),
        )
    }
}
