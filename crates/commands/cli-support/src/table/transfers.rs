//! The CSV of a load schedule: `offset_ms,from,to,amount`.

use std::io::Write;
use std::path::Path;

use silverbrook_api::write_rows;
use silverbrook_types::{AccountId, Amount};

use super::reader::{Schema, read_table};
use crate::error::InputError;

const SCHEDULE: Schema =
    Schema { required: &["offset_ms", "from", "to", "amount"], optional: &[], generated: &[] };

/// A transfer and its send time, relative to the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledTransfer {
    pub offset_ms: u32,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

pub fn read_schedule(path: &Path) -> Result<Vec<ScheduledTransfer>, InputError> {
    let mut previous_offset_ms = 0;
    read_table(path, SCHEDULE, |row| {
        let offset_ms = row.parse_number("offset_ms")?;
        if offset_ms < previous_offset_ms {
            return Err(format!(
                "`offset_ms` is {offset_ms}, but the previous row has {previous_offset_ms}; sort \
                 the rows by `offset_ms`"
            ));
        }
        previous_offset_ms = offset_ms;
        let (from, to) = (AccountId(row.parse_number("from")?), AccountId(row.parse_number("to")?));
        Ok(ScheduledTransfer { offset_ms, from, to, amount: Amount(row.parse_number("amount")?) })
    })
}

pub fn write_schedule(output: impl Write, schedule: &[ScheduledTransfer]) -> csv::Result<()> {
    let rows = schedule.iter().map(|row| (row.offset_ms, row.from.0, row.to.0, row.amount.0));
    write_rows(output, SCHEDULE.required, rows)
}
