//! Statements as CSV, for the validator, the gateway and the command.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use silverbrook_types::{AccountId, LedgerClock, format_cell};
use strum::{EnumString, IntoStaticStr};
use utoipa::ToSchema;

use crate::{StatementEntry, StatementFormat, create_csv_writer};

/// Without it, Excel reads a file in the system's legacy encoding.
const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Delimiter {
    #[default]
    Comma = b',',
    Semicolon = b';',
}

/// The layout of one statement.
#[derive(Clone)]
pub struct StatementCsv {
    pub account: AccountId,
    pub format: StatementFormat,
    pub delimiter: Delimiter,
    /// Adds the time and the counterparty to [`StatementFormat::Csv`]. Default: UTC.
    pub time_zone: Option<TimeZone>,
    /// The command has this column, and the HTTP routes do not.
    pub has_status: bool,
}

#[derive(Clone, Copy, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum Column {
    Height,
    Index,
    TimestampMs,
    RequestId,
    Status,
    From,
    To,
    Amount,
    Reference,
    Balance,
    Date,
    Time,
    Counterparty,
    CounterpartyName,
    Debit,
    Credit,
}

impl StatementCsv {
    /// Whether `contents` start with the header of any layout.
    pub fn is_statement(contents: &[u8]) -> bool {
        let line = contents.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let header = String::from_utf8_lossy(line).replace(';', ",");
        header.contains("height,index,timestamp_ms,request_id") && header.contains(",balance")
    }

    pub fn format_header(&self) -> Vec<u8> {
        let names: Vec<&str> = self.list_columns().into_iter().map(Into::into).collect();
        let prefix = if self.format == StatementFormat::Spreadsheet { BYTE_ORDER_MARK } else { "" };
        format!("{prefix}{}\n", names.join(&char::from(self.delimiter as u8).to_string())).into()
    }

    pub fn format_rows(&self, entries: &[StatementEntry], clock: &LedgerClock) -> Vec<u8> {
        let (columns, mut builder) = (self.list_columns(), create_csv_writer());
        if self.delimiter == Delimiter::Semicolon {
            builder.delimiter(b';').comment(Some(b','));
        }
        let mut writer = builder.from_writer(Vec::new());
        for entry in entries {
            let cells = columns.iter().map(|&column| self.format_value(column, entry, clock));
            writer.write_record(cells).expect("all rows have the same length");
        }
        writer.into_inner().expect("a write to memory succeeds")
    }

    fn list_columns(&self) -> Vec<Column> {
        use Column::*;
        let position = [Height, Index, TimestampMs, RequestId];
        if self.format == StatementFormat::Spreadsheet {
            let leading =
                [Date, Time, CounterpartyName, From, To, Reference, Debit, Credit, Balance];
            return [&leading[..], &position].concat();
        }
        let mut columns = position.to_vec();
        columns.extend(self.has_status.then_some(Status));
        columns.extend([From, To, Amount, Reference, Balance]);
        if self.time_zone.is_some() {
            columns.extend([Time, Counterparty, CounterpartyName]);
        }
        columns
    }

    fn format_value(&self, column: Column, entry: &StatementEntry, clock: &LedgerClock) -> String {
        let (record, transfer) = (&entry.record, &entry.record.transfer);
        let time_zone = self.time_zone.as_ref().unwrap_or(const { &TimeZone::UTC });
        let format_local_time = || format_time(clock.to_unix_ms(record.timestamp_ms), time_zone);
        match column {
            Column::Height => record.height.to_string(),
            Column::Index => record.index.to_string(),
            Column::TimestampMs => record.timestamp_ms.to_string(),
            Column::RequestId => record.request_id.to_string(),
            Column::Status => format_cell(&record.status),
            Column::From => transfer.from.to_string(),
            Column::To => transfer.to.to_string(),
            Column::Debit if transfer.from != self.account => String::new(),
            Column::Credit if transfer.to != self.account => String::new(),
            Column::Amount | Column::Debit | Column::Credit => transfer.amount.to_string(),
            Column::Reference => format_cell(&transfer.reference),
            Column::Balance => entry.balance.to_string(),
            Column::Date => format_local_time().split('T').take(1).collect(),
            Column::Time => format_local_time(),
            Column::Counterparty => entry.counterparty.to_string(),
            Column::CounterpartyName => format_cell(&entry.counterparty_name),
        }
    }
}

/// A Unix time in RFC 3339, with the offset that `time_zone` has then.
pub fn format_time(unix_ms: u64, time_zone: &TimeZone) -> String {
    let time = Timestamp::from_millisecond(unix_ms.try_into().unwrap_or(i64::MAX));
    let time = time.unwrap_or(Timestamp::MAX);
    format!("{:.3}", time.display_with_offset(time_zone.to_offset(time)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_with_either_delimiter_stays_one_cell_and_no_formula() {
        let entry = serde_json::json!({
            "height": 5, "index": 1, "timestamp_ms": 86_400_001, "member": 0,
            "request_id": "00".repeat(16), "status": "applied", "from": 2, "to": 3, "amount": "40",
            "reference": "x;=1+1;", "linked": false, "balance": "60", "counterparty": 1,
            "counterparty_name": "Nord, Süd",
        });
        let entries = [serde_json::from_value(entry).unwrap()];
        for (delimiter, expected) in [
            (Delimiter::Comma, r#"+00:00,"Nord, Süd",2,3,"x;'=1+1;",40,,60,5,1,"#),
            (Delimiter::Semicolon, r#"+00:00;"Nord, Süd";2;3;"x;'=1+1;";40;;60;5;1;"#),
        ] {
            let (account, format) = (AccountId(2), StatementFormat::Spreadsheet);
            let csv =
                StatementCsv { account, format, delimiter, time_zone: None, has_status: false };
            let row =
                String::from_utf8(csv.format_rows(&entries, &LedgerClock::default())).unwrap();
            assert!(row.starts_with("1970-01-02") && row.contains(expected), "{row}");
            assert!(StatementCsv::is_statement(&csv.format_header()));
        }
    }
}
