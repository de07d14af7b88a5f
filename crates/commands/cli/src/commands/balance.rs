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
        let ReadArguments { min_height, timeout } = self.read;
        let reader = session.open_history(self.validator, timeout)?;
        let verified = match self.point.find_point()? {
            LedgerPoint::Latest => client.get_account(self.account, min_height, timeout).await?,
            // Only the table of all accounts proves a past balance.
            point if self.proof.is_some() || self.validator.is_some() => {
                reader.read_accounts(point).await?.prove_account(self.account)?
            }
            point => {
                reader.require_height(min_height, Some(timeout.as_millis() as u64)).await?;
                return print_record(reader.read_past_account(self.account, point).await?);
            }
        };
        if let Some(path) = &self.proof {
            let proof = ProofFile::from_account(client.epochs(), &verified);
            let root = client.epochs().genesis_root();
            OutputFile::create(path, |bytes| ProofFile::holds_balance(bytes, root, self.account))?
                .commit_bytes(&proof.encode())?;
        }
        print_record(verified.to_record()?)
    }
}

fn print_record(
    AccountRecord { account, owner, balance, height }: AccountRecord,
) -> anyhow::Result<()> {
    print_json(&json!({ "account": account, "balance": balance, "height": height, "owner": owner }))
}
