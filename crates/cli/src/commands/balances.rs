//! `balances`: every account at one height, checked against its certified state root.

use std::path::PathBuf;

use serde_json::json;
use silverbrook_types::ValidatorIndex;

use crate::arguments::ReadArguments;
use crate::files::{OutputFile, print_json};
use crate::session::LedgerArguments;
use crate::table::accounts::write_balances;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// Ask only this validator
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    #[command(flatten)]
    read: ReadArguments,
    /// The file to write, with the columns account,balance
    #[arg(long, value_name = "CSV")]
    output: PathBuf,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let client = session.select_client(self.validator)?;
        let mut output = OutputFile::create(&self.output)?;
        let table = client.get_all_accounts(self.read.min_height, self.read.timeout).await?;
        write_balances(&mut output, table.accounts())?;
        output.commit()?;
        let header = table.header();
        print_json(
            &json!({ "height": header.height, "state_root": header.state_root, "accounts": table.accounts().len() }),
        )
    }
}
