//! `balances`: accounts at one height, checked against its certified state root.

use std::path::PathBuf;

use serde_json::json;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_client::LedgerPoint;
use silverbrook_types::{Account, Amount, FinalityHeader, MemberIndex, ValidatorIndex};

use crate::archive_replay::ArchiveReplay;
use crate::arguments::{ArchiveArguments, PointArguments, ReadArguments};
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
    #[command(flatten)]
    point: PointArguments,
    #[command(flatten)]
    source: ArchiveArguments,
    /// List only the accounts of this member, or without INDEX those of the profile's own
    #[arg(long, value_name = "INDEX")]
    member: Option<Option<MemberIndex>>,
    /// The file to write, with the columns account,balance
    #[arg(long, value_name = "CSV")]
    output: PathBuf,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_read_session(self.source.archive.as_deref())?;
        let resolve_member =
            || self.member.map(|member| session.resolve_member(member)).transpose();
        let (point, output) = (
            self.point.find_point()?,
            OutputFile::create(&self.output, has_header("account,balance\n"))?,
        );
        if let Some(path) = &self.source.archive {
            let replay = ArchiveReplay::open(&session, path, self.read.timeout).await?;
            // The seals in the archives may name the member or its key.
            let member = resolve_member()?;
            let (accounts, header) = replay.apply_batches(point, |_, _, _| Ok(()))?;
            let height = header.height;
            anyhow::ensure!(height >= self.read.min_height, "--archive ends at height {height}");
            return write_result(output, member, &accounts, &header);
        }
        let ReadArguments { min_height, timeout } = self.read;
        let member = resolve_member()?;
        let table = match point {
            LedgerPoint::Latest => {
                session.select_client(self.validator)?.get_all_accounts(min_height, timeout).await?
            }
            _ => session.open_history(self.validator, timeout)?.read_accounts(point).await?,
        };
        write_result(output, member, table.accounts(), table.header())
    }
}

fn write_result(
    mut output: OutputFile,
    member: Option<MemberIndex>,
    accounts: &[Account],
    header: &FinalityHeader,
) -> anyhow::Result<()> {
    let rows = (accounts.iter().enumerate())
        .filter(|(_, account)| member.is_none_or(|member| account.owner == member))
        .map(|(id, account)| (id, account.balance.0));
    write_balances(&mut output, rows.clone())?;
    output.commit()?;
    print_json(&json!({
        "height": header.height,
        "state_root": header.state_root,
        "accounts": rows.clone().count(),
        "total": Amount(rows.map(|(_, balance)| balance).sum()),
        "timestamp_ms": header.timestamp_ms,
        "header_digest": header.compute_digest(),
    }))
}
