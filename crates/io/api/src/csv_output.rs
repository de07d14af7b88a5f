//! The CSV dialect of every file that is written.

use std::io::Write;

use serde::Serialize;

/// A CSV writer without a header row. It also quotes a cell that holds a semicolon, at which many
/// spreadsheets split.
pub fn create_csv_writer() -> csv::WriterBuilder {
    let mut builder = csv::WriterBuilder::new();
    // A writer's comment character has no effect but to quote the cells that hold it.
    builder.has_headers(false).comment(Some(b';'));
    builder
}

/// Writes `header` and `rows` to `output`.
pub fn write_rows(
    output: impl Write,
    header: &[&str],
    rows: impl IntoIterator<Item = impl Serialize>,
) -> csv::Result<()> {
    let mut writer = create_csv_writer().from_writer(output);
    writer.write_record(header)?;
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}
