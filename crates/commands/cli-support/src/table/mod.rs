//! The CSV files that the commands read and write.

pub mod accounts;
mod reader;
pub mod receipts;
pub mod transfers;

use std::io::Write;

use serde::Serialize;

/// Writes `header` and `rows` to `output`.
pub fn write_rows(
    output: impl Write,
    header: &[&str],
    rows: impl IntoIterator<Item = impl Serialize>,
) -> csv::Result<()> {
    let mut writer = silverbrook_api::create_csv_writer().from_writer(output);
    writer.write_record(header)?;
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}
