//! The transfers CSV: `offset_ms,from,to,amount` for a load schedule, and `from,to,amount` with
//! optional `reference` and `linked` for a member's payments.

use std::io::Write;
use std::path::Path;

use silverbrook_types::{AccountId, Amount, Reference, Transfer, format_cell, parse_cell};

use super::reader::{Row, Schema, read_table};
use super::write_rows;
use crate::error::InputError;

const SCHEDULE: Schema = Schema { required: &["offset_ms", "from", "to", "amount"], optional: &[] };
/// A file of rejected rows has the last two columns.
const PAYMENTS: Schema = Schema {
    required: &["from", "to", "amount"],
    optional: &["reference", "linked", "offset_ms", "source_line", "reason"],
};

/// A transfer and its send time, relative to the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledTransfer {
    pub offset_ms: u32,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

/// A row of a member's payments. `reference` replaces that of `transfer`.
#[derive(Clone, Debug)]
pub struct PaymentRow {
    pub line_number: usize,
    pub transfer: Transfer,
    pub reference: Reference,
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
        let Transfer { from, to, amount, .. } = parse_transfer(row)?;
        Ok(ScheduledTransfer { offset_ms, from, to, amount })
    })
}

pub fn write_schedule(output: impl Write, schedule: &[ScheduledTransfer]) -> csv::Result<()> {
    let rows = schedule.iter().map(|row| (row.offset_ms, row.from.0, row.to.0, row.amount.0));
    write_rows(output, SCHEDULE.required, rows)
}

pub fn read_payments(path: &Path) -> Result<Vec<PaymentRow>, InputError> {
    read_table(path, PAYMENTS, |row| {
        let transfer = Transfer { linked: row.parse_flag("linked")?, ..parse_transfer(row)? };
        let reference = parse_reference(row.get_text("reference"))?;
        Ok(PaymentRow { line_number: row.line_number, transfer, reference })
    })
}

impl PaymentRow {
    /// The cells of `from,to,amount,reference,linked`, which [`read_payments`] reads back exactly.
    pub fn format_cells(&self) -> (u32, u32, String, String, bool) {
        let Transfer { from, to, amount, linked, .. } = self.transfer;
        let reference = match &self.reference {
            Reference::Number(0) => String::new(),
            reference => format_cell(&reference.to_string()),
        };
        (from.0, to.0, amount.to_string(), reference, linked)
    }
}

/// Keeps the text, unless it is what a spreadsheet makes of a number.
fn parse_reference(cell: &str) -> Result<Reference, String> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    if let Some((mantissa, exponent)) = cell.to_ascii_uppercase().split_once("E+")
        && is_digits(&mantissa.replacen(['.', ','], "", 1))
        && is_digits(exponent)
    {
        return Err(
            "`reference` is in exponent notation, which has lost digits; format the column as text"
                .to_owned(),
        );
    }
    let integer = [".0", ".00", ",0", ",00"].iter().find_map(|suffix| cell.strip_suffix(suffix));
    match integer.map(str::parse) {
        Some(Ok(number @ Reference::Number(_))) => Ok(number),
        _ if cell.is_empty() => Ok(Reference::default()),
        _ => parse_cell(cell).parse::<Reference>().map_err(|error| error.to_string()),
    }
}

fn parse_transfer(row: &Row) -> Result<Transfer, String> {
    Ok(Transfer {
        from: AccountId(row.parse_number("from")?),
        to: AccountId(row.parse_number("to")?),
        amount: Amount(row.parse_number("amount")?),
        ..Transfer::default()
    })
}
