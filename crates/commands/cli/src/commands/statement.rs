//! `statement`: an account's applied transfers between two heights or dates.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;
use silverbrook_api::{FeedEntry, StatementEntry, StatementQuery, TransferFields};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_client::{Day, HistoryReader, Period};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Amount, FinalityHeader, Height, format_cell};

use crate::archive_replay::replay_archives;
use crate::arguments::ArchiveArguments;
use crate::error::{InputContext, ensure_input};
use crate::files::{OutputFile, print_json};
use crate::history::HistoryArguments;
use crate::session::Session;

const CSV_HEADER: &str =
    "height,index,timestamp_ms,request_id,status,from,to,amount,reference,balance";
/// The further columns of a statement with a date or a time zone.
const DATED_CSV_HEADER: &str = ",time,counterparty,counterparty_name";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    source: ArchiveArguments,
    /// The account whose transfers are listed
    #[arg(long, value_name = "ID")]
    account: AccountId,
    /// The first height of the statement [default: 0]
    #[arg(long, value_name = "H")]
    from_height: Option<Height>,
    /// The last height of the statement [default: the latest]
    #[arg(long, value_name = "H")]
    to_height: Option<Height>,
    /// The first day of the statement
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "from_height")]
    from_date: Option<Day>,
    /// The last day of the statement
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "to_height")]
    to_date: Option<Day>,
    /// The time zone of dates and of each entry's `time`, such as Europe/Berlin [default: this host's]
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,
    /// Format of the entries [default: csv if --output ends in .csv, else json]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Write the entries to this file instead of standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// One object per line
    Json,
    /// A date or --time-zone adds the columns time, counterparty and counterparty_name
    Csv,
}

#[derive(Serialize)]
struct Summary {
    account: AccountId,
    from_height: Height,
    to_height: Height,
    opening_balance: Amount,
    closing_balance: Amount,
    entries: u64,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    entry: &'a StatementEntry,
    time: String,
}

struct EntryWriter<'a> {
    output: BufWriter<&'a mut dyn Write>,
    format: Format,
    time_zone: TimeZone,
    is_dated: bool,
    account: AccountId,
    entry_count: u64,
    /// The entries' net change of the balance.
    change: i128,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        ensure_input!(
            self.from_height.zip(self.to_height).is_none_or(|(first, last)| first <= last),
            "--from-height is above --to-height"
        );
        let Some(path) = &self.output else {
            let summary = self.write_entries(&mut io::stdout()).await?;
            if self.get_format() == Format::Csv {
                tracing::info!("{}", serde_json::to_string(&summary)?);
                return Ok(());
            }
            return print_json(&summary);
        };
        let mut file =
            OutputFile::create(path, has_header("height,index,timestamp_ms,request_id,"))?;
        let summary = self.write_entries(&mut file).await?;
        file.commit()?;
        print_json(&summary)
    }

    fn get_format(&self) -> Format {
        let extension = self.output.as_ref().and_then(|path| path.extension());
        let is_csv_file = extension.is_some_and(|text| text.eq_ignore_ascii_case("csv"));
        self.format.unwrap_or(if is_csv_file { Format::Csv } else { Format::Json })
    }

    async fn write_entries(&self, output: &mut dyn Write) -> anyhow::Result<Summary> {
        let time_zone = self.time_zone.clone().unwrap_or_else(TimeZone::system);
        let (from, to) = ((self.from_height, self.from_date), (self.to_height, self.to_date));
        let period = Period::new(from, to, &time_zone).blame_input("--from-date and --to-date")?;
        let (session, reader) = self.history.open_reader()?;
        let mut writer = EntryWriter {
            output: BufWriter::new(output),
            format: self.get_format(),
            time_zone,
            is_dated: self.from_date.or(self.to_date).is_some() || self.time_zone.is_some(),
            account: self.account,
            entry_count: 0,
            change: 0,
        };
        writer.write_header()?;
        let summary = match &self.source.archive {
            Some(path) => copy_from_archives(&session, path, period, &mut writer)?,
            None => self.copy_from_validators(&reader, period, &mut writer).await?,
        };
        writer.output.flush()?;
        Ok(summary)
    }

    async fn copy_from_validators(
        &self,
        reader: &HistoryReader,
        period: Period,
        writer: &mut EntryWriter<'_>,
    ) -> anyhow::Result<Summary> {
        let (first_height, to_height) = reader.find_heights(period).await?.into_inner();
        let (account, from_height) = (self.account, self.from_height.unwrap_or(first_height));
        let mut query = StatementQuery {
            from_height,
            to_height: Some(to_height),
            limit: Some(MAX_PAGE_ENTRIES),
            wait_ms: Some(self.history.timeout.as_millis() as u64),
            ..StatementQuery::default()
        };
        let (opening_balance, closing_balance) = loop {
            let page = reader.read_statement(account, query).await?;
            writer.write_entries(&page.entries)?;
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                break (page.opening_balance, page.closing_balance);
            }
        };
        let balance = i128::from(opening_balance.0) + writer.change;
        ensure!(
            balance == i128::from(closing_balance.0),
            "the entries sum to the balance {balance}, but the validator reports {closing_balance}"
        );
        let entries = writer.entry_count;
        Ok(Summary { account, from_height, to_height, opening_balance, closing_balance, entries })
    }
}

fn copy_from_archives(
    session: &Session,
    path: &Path,
    period: Period,
    writer: &mut EntryWriter,
) -> anyhow::Result<Summary> {
    let (account, members) = (writer.account, &session.client.genesis().members);
    let mut from_height = Height(0);
    let ledger = replay_archives(session, path, period.last, |finalized, ledger| {
        let FinalityHeader { height, timestamp_ms, .. } = ledger.header;
        if period.after.includes(&ledger.header) {
            from_height = height.next();
            return Ok(());
        }
        let Some(content) = ledger.accounts.get(account.0 as usize) else { return Ok(()) };
        let (mut balance, mut entries) = (content.balance, Vec::new());
        for transfer in finalized.collect_feed(content.owner, &ledger.owners)?.iter().rev() {
            let counterparty = match transfer.payee {
                Some(payee) if transfer.transfer.from == account => payee,
                Some(_) if transfer.transfer.to == account => transfer.request.member,
                _ => continue,
            };
            let record = FeedEntry::new(content.owner, height, timestamp_ms, transfer).record;
            let previous_balance =
                i128::from(balance.0) - compute_change(account, &record.transfer);
            let counterparty_name = members[counterparty.as_usize()].name.clone();
            entries.push(StatementEntry { record, balance, counterparty, counterparty_name });
            balance = Amount(previous_balance.try_into()?);
        }
        entries.reverse();
        writer.write_entries(&entries)
    })?;
    let to_height = ledger.header.height;
    let content = (ledger.accounts.get(account.0 as usize))
        .with_context(|| format!("account {account} does not exist at height {to_height}"))?;
    let (closing_balance, entries) = (content.balance, writer.entry_count);
    let opening_balance = Amount((i128::from(closing_balance.0) - writer.change).try_into()?);
    Ok(Summary { account, from_height, to_height, opening_balance, closing_balance, entries })
}

fn compute_change(account: AccountId, transfer: &TransferFields) -> i128 {
    let sign = i128::from(transfer.to == account) - i128::from(transfer.from == account);
    sign * i128::from(transfer.amount.0)
}

impl EntryWriter<'_> {
    fn write_header(&mut self) -> io::Result<()> {
        match (self.format, self.is_dated) {
            (Format::Json, _) => Ok(()),
            (Format::Csv, false) => writeln!(self.output, "{CSV_HEADER}"),
            (Format::Csv, true) => writeln!(self.output, "{CSV_HEADER}{DATED_CSV_HEADER}"),
        }
    }

    fn write_entries(&mut self, entries: &[StatementEntry]) -> anyhow::Result<()> {
        let mut rows = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
        for entry @ StatementEntry { record, balance, counterparty, counterparty_name } in entries {
            self.entry_count += 1;
            self.change += compute_change(self.account, &record.transfer);
            let time = Timestamp::from_millisecond(record.timestamp_ms.try_into()?)?;
            let time = format!("{:.3}", time.display_with_offset(self.time_zone.to_offset(time)));
            let TransferFields { from, to, amount, reference, .. } = &record.transfer;
            let position = (record.height, record.index, record.timestamp_ms, record.request_id);
            let row = (position, &record.status, from, to, amount, format_cell(reference), balance);
            match (self.format, self.is_dated) {
                (Format::Json, _) => {
                    writeln!(self.output, "{}", serde_json::to_string(&Line { entry, time })?)?
                }
                (Format::Csv, false) => rows.serialize(row)?,
                (Format::Csv, true) => {
                    rows.serialize((row, time, counterparty, format_cell(counterparty_name)))?
                }
            }
        }
        Ok(self.output.write_all(&rows.into_inner()?)?)
    }
}
