//! `statement`: an account's applied transfers between two heights, times or dates.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use jiff::tz::TimeZone;
use serde::Serialize;
use silverbrook_api::{
    Delimiter, StatementCsv, StatementEntry, StatementFormat, StatementQuery, format_time,
};
use silverbrook_client::{Day, HistoryReader, LedgerPoint, Period, Rfc3339Time, Zone};
use silverbrook_storage::list_statement_entries;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Amount, EpochHistory, Height};

use crate::archive_replay::{ArchiveReplay, is_opened_in_archives};
use crate::arguments::{ArchiveArguments, resolve_time_zone};
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{OutputFile, StandardOutput, print_json};
use crate::history::{HistoryArguments, PageReader, warn_if_pruned};
use crate::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    source: ArchiveArguments,
    /// The account whose transfers are listed
    #[arg(long, value_name = "ID")]
    account: AccountId,
    /// The first height of the statement [default: the first that is kept]
    #[arg(long, value_name = "H")]
    from_height: Option<Height>,
    /// The last height of the statement [default: the latest]
    #[arg(long, value_name = "H")]
    to_height: Option<Height>,
    /// The first day of the statement
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "from_height")]
    from_date: Option<Day>,
    /// The last day of the statement. Until it has ended, CSV is refused, and JSON has "is_final": false
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "to_height")]
    to_date: Option<Day>,
    /// The first instant of the statement, such as 2027-01-31T22:00:00+01:00
    #[arg(long, value_name = "RFC3339", conflicts_with_all = ["from_height", "from_date"])]
    from_time: Option<Rfc3339Time>,
    /// The first instant after the statement. Until then, it is treated like a --to-date that has not ended
    #[arg(long, value_name = "RFC3339", conflicts_with_all = ["to_height", "to_date"])]
    to_time: Option<Rfc3339Time>,
    /// The time zone of dates and of each entry's `time`, such as Europe/Berlin [default: this host's]
    #[arg(long, value_name = "NAME")]
    time_zone: Option<Zone>,
    /// Format of the entries [default: csv if --output ends in .csv, else json]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Separates the cells of a CSV file
    #[arg(long, value_name = "comma|semicolon", default_value = "comma")]
    delimiter: Delimiter,
    /// Write the entries to this file instead of standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// One object per line
    Json,
    /// A date, a time or --time-zone adds the columns time, counterparty and counterparty_name
    Csv,
    /// CSV with a byte-order mark, dates, names, and columns for debits and credits
    Spreadsheet,
}

#[derive(Default, Serialize)]
struct Summary {
    account: AccountId,
    from_height: Height,
    to_height: Height,
    opening_balance: Amount,
    closing_balance: Amount,
    entries: u64,
    /// False if the period has no end or has not ended, so that a later statement may be longer.
    is_final: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pruned_height: Option<Height>,
    /// The first millisecond of the period.
    #[serde(skip_serializing_if = "Option::is_none")]
    from_time: Option<String>,
    /// Its last millisecond.
    #[serde(skip_serializing_if = "Option::is_none")]
    to_time: Option<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    entry: &'a StatementEntry,
    time: String,
}

struct EntryWriter<'a> {
    output: BufWriter<&'a mut dyn Write>,
    layout: StatementCsv,
    epochs: &'a EpochHistory,
    time_zone: TimeZone,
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
            let summary = self.write_entries(&mut StandardOutput).await?;
            if self.get_format() != StatementFormat::Json {
                tracing::info!("{}", serde_json::to_string(&summary)?);
                return Ok(());
            }
            return print_json(&summary);
        };
        let mut file = OutputFile::create(path, is_statement)?;
        let summary = self.write_entries(&mut file).await?;
        file.commit()?;
        print_json(&summary)
    }

    fn get_format(&self) -> StatementFormat {
        let extension = self.output.as_ref().and_then(|path| path.extension());
        let is_csv_file = extension.is_some_and(|text| text.eq_ignore_ascii_case("csv"));
        match self.format.unwrap_or(if is_csv_file { Format::Csv } else { Format::Json }) {
            Format::Json => StatementFormat::Json,
            Format::Csv => StatementFormat::Csv,
            Format::Spreadsheet => StatementFormat::Spreadsheet,
        }
    }

    async fn write_entries(&self, output: &mut dyn Write) -> anyhow::Result<Summary> {
        let (format, has_date) = (self.get_format(), self.from_date.or(self.to_date).is_some());
        let time_zone = match resolve_time_zone(&self.time_zone) {
            // The zone then selects no entry, and each time shows its offset.
            Err(_) if !has_date && format != StatementFormat::Spreadsheet => TimeZone::UTC,
            time_zone => time_zone?,
        };
        let (from, to) = ((self.from_height, self.from_date), (self.to_height, self.to_date));
        let period =
            Period::new(from, to, &time_zone).with_input_context("--from-date and --to-date")?;
        let period = period
            .with_times(self.from_time, self.to_time)
            .with_input_context("--from-time and --to-time")?;
        let has_times = has_date
            || self.from_time.or(self.to_time).is_some()
            || self.time_zone.is_some()
            || format == StatementFormat::Spreadsheet;
        let layout = StatementCsv {
            account: self.account,
            format,
            delimiter: self.delimiter,
            time_zone: has_times.then(|| time_zone.clone()),
            has_status: true,
        };
        let (session, reader) = self.history.open_reader(self.source.archive.as_deref())?;
        let mut writer = EntryWriter {
            output: BufWriter::new(output),
            layout,
            epochs: session.client.epochs(),
            time_zone,
            entry_count: 0,
            change: 0,
        };
        let summary = match &self.source.archive {
            Some(path) => self.copy_from_archives(&session, path, period, &mut writer).await?,
            None => self.copy_from_validators(&session, &reader, period, &mut writer).await?,
        };
        let format_bound = |point, offset_ms| match point {
            LedgerPoint::Time(time_ms) => Some(format_time(time_ms + offset_ms, &writer.time_zone)),
            _ => None,
        };
        let (from_time, to_time) = (format_bound(period.after, 1), format_bound(period.last, 0));
        warn_if_pruned(summary.pruned_height);
        if let Some(end) = to_time.as_ref().filter(|_| !summary.is_final) {
            tracing::warn!("this statement is not final: its period ends only at {end}");
        }
        let (account, entries) = (self.account, writer.entry_count);
        writer.finish_output()?;
        Ok(Summary { account, entries, from_time, to_time, ..summary })
    }

    fn has_start(&self) -> bool {
        self.from_height.is_some() || self.from_date.is_some() || self.from_time.is_some()
    }

    async fn copy_from_validators(
        &self,
        session: &Session,
        reader: &HistoryReader,
        period: Period,
        writer: &mut EntryWriter<'_>,
    ) -> anyhow::Result<Summary> {
        let heights = reader.find_heights(period).await?;
        // A CSV file cannot say that it is not final.
        ensure_input!(
            heights.is_final
                || period.last == LedgerPoint::Latest
                || self.get_format() == StatementFormat::Json,
            "the period has not ended; omit its end for a statement up to now"
        );
        let mut query = StatementQuery {
            from_height: self.from_height.or(self.has_start().then_some(heights.first)),
            to_height: Some(heights.last),
            limit: Some(MAX_PAGE_ENTRIES),
            wait_ms: Some(self.history.timeout.as_millis() as u64),
            ..StatementQuery::default()
        };
        let mut pages = PageReader::new(&session.client, query.to_height);
        let mut page = pages.read_next_page(|| reader.read_statement(self.account, query)).await?;
        let summary = Summary {
            from_height: page.from_height,
            to_height: heights.last,
            opening_balance: page.opening_balance,
            closing_balance: page.closing_balance,
            is_final: heights.is_final,
            pruned_height: page.pruned_height,
            ..Summary::default()
        };
        writer.write_entries(&page.entries)?;
        while page.next_cursor.is_some() {
            (query.from_height, query.cursor) = (Some(summary.from_height), page.next_cursor);
            page = pages.read_next_page(|| reader.read_statement(self.account, query)).await?;
            writer.write_entries(&page.entries)?;
        }
        let balance = i128::from(summary.opening_balance.0) + writer.change;
        ensure!(
            balance == i128::from(summary.closing_balance.0),
            "the entries sum to the balance {balance}, but the validator reports {}",
            summary.closing_balance
        );
        Ok(summary)
    }

    async fn copy_from_archives(
        &self,
        session: &Session,
        path: &Path,
        period: Period,
        writer: &mut EntryWriter<'_>,
    ) -> anyhow::Result<Summary> {
        let replay = ArchiveReplay::open(session, path, self.history.timeout).await?;
        if self.has_start() {
            replay.check_start(period.after)?;
        }
        let (account, members) =
            (self.account, &session.client.epochs().get_latest().descriptor.members);
        let (omitted_height, early_end_error) =
            (replay.get_omitted_height(), replay.create_early_end_error());
        let mut from_height = omitted_height.map_or(Height(0), Height::next);
        let (accounts, header) =
            replay.apply_batches(period.last, |finalized, accounts, owners| {
                if period.after.includes(finalized.header(), &writer.epochs.get_clock()) {
                    from_height = finalized.header().height.next();
                    return Ok(());
                }
                let balance =
                    accounts.get(account.0 as usize).map_or(Amount(0), |content| content.balance);
                let entries = list_statement_entries(finalized, account, balance, owners)?;
                writer.write_entries(&Vec::from_iter(
                    entries.iter().map(|entry| entry.describe_entry(members)),
                ))
            })?;
        ensure_input!(
            self.from_height.is_none_or(|first| first <= header.height.next()),
            "--from-height is above height {}, at which the period ends",
            header.height
        );
        // Only a later batch shows that none is missing before the start. An end time has one.
        if self.has_start()
            && period.after != period.last
            && period.after.includes(&header, &writer.epochs.get_clock())
        {
            match period.last {
                LedgerPoint::Latest => return Err(early_end_error.into()),
                LedgerPoint::Height(height) => {
                    let flag = self.from_time.map_or("--from-date", |_| "--from-time");
                    return Err(InputError(format!("{flag} is after height {height}")).into());
                }
                LedgerPoint::Time(_) => {}
            }
        }
        let balance = accounts.get(account.0 as usize).map(|content| content.balance);
        ensure!(
            balance.is_some() || is_opened_in_archives(session, path, account)?,
            "account {account} does not exist at the last height of --archive"
        );
        let closing_balance = balance.unwrap_or_default();
        Ok(Summary {
            from_height,
            to_height: header.height,
            opening_balance: Amount((i128::from(closing_balance.0) - writer.change).try_into()?),
            closing_balance,
            is_final: period.last != LedgerPoint::Latest,
            pruned_height: omitted_height.filter(|_| !self.has_start()),
            ..Summary::default()
        })
    }
}

fn is_statement(contents: &[u8]) -> bool {
    let mut lines = serde_json::Deserializer::from_slice(contents).into_iter::<StatementEntry>();
    StatementCsv::is_statement(contents) || matches!(lines.next(), Some(Ok(_)))
}

impl EntryWriter<'_> {
    fn write_entries(&mut self, entries: &[StatementEntry]) -> anyhow::Result<()> {
        if !entries.is_empty() {
            self.write_header_once()?;
        }
        self.entry_count += entries.len() as u64;
        let changes =
            entries.iter().map(|entry| entry.record.transfer.compute_change(self.layout.account));
        self.change += changes.sum::<i128>();
        let clock = self.epochs.get_clock();
        if self.layout.format != StatementFormat::Json {
            return Ok(self.output.write_all(&self.layout.format_rows(entries, &clock))?);
        }
        for entry in entries {
            let time = format_time(clock.to_unix_ms(entry.record.timestamp_ms), &self.time_zone);
            writeln!(self.output, "{}", serde_json::to_string(&Line { entry, time })?)?;
        }
        Ok(())
    }

    fn finish_output(mut self) -> io::Result<()> {
        self.write_header_once()?;
        self.output.flush()
    }

    /// Not before the first entry, or a failure would leave what looks like an empty statement.
    fn write_header_once(&mut self) -> io::Result<()> {
        let is_due = self.entry_count == 0 && self.layout.format != StatementFormat::Json;
        if is_due { self.output.write_all(&self.layout.format_header()) } else { Ok(()) }
    }
}
