//! Reads a table from CSV as spreadsheets save it.
//!
//! The header line determines the delimiter and the column order. Empty rows and padding are skipped, and
//! so is a line above the header that has fewer filled cells than a row needs.
//!
//! Invariants: a file yields all of its rows or none; the error names each invalid line, up to a
//! limit; a value or row that has two readings is an error, never a guess; no input causes a panic.

mod body;
mod error;
mod flag;
mod header;
mod number;
mod row;
mod shape;

use self::body::Body;
pub use self::error::{LineErrors, TableError};
use self::header::find_header;
pub use self::row::Row;

/// The first bytes of an `.xlsx` or `.ods` file, and of an `.xls` file.
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

/// The column names of a table. [`Row`] addresses a column by name.
#[derive(Clone, Copy)]
pub struct Schema {
    pub required: &'static [&'static str],
    /// If one is absent, a column that resembles it is refused.
    pub optional: &'static [&'static str],
    /// Optional columns that only programs write, so that none is misspelled.
    pub generated: &'static [&'static str],
}

/// Converts each data row of `bytes`, which are UTF-8, or UTF-16 with a byte-order mark.
/// `convert_row` is called for each well-formed row, also after it has returned an error.
pub fn parse_table<T>(
    bytes: &[u8],
    schema: Schema,
    convert_row: impl FnMut(&Row) -> Result<T, String>,
) -> Result<Vec<T>, TableError> {
    parse_table_with_titles(bytes, schema, false, convert_row)
}

/// Like [`parse_table`]. With `skips_any_title`, also a line with as many cells as a row may be above the
/// header, so the caller must check the rows against a control total.
pub fn parse_table_with_titles<T>(
    bytes: &[u8],
    schema: Schema,
    skips_any_title: bool,
    mut convert_row: impl FnMut(&Row) -> Result<T, String>,
) -> Result<Vec<T>, TableError> {
    if WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)) {
        return Err(TableError::Workbook);
    }
    let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (header, body_text) = find_header(&text, schema, skips_any_title)?;
    let body = Body::new(header, body_text);
    let (mut rows, mut errors) = (Vec::new(), LineErrors::default());
    body.visit_rows(|row| match shape::check_shape(row).and_then(|()| convert_row(row)) {
        Ok(value) => rows.push(value),
        Err(cause) => errors.push(row.line_number, cause),
    });
    errors.into_result()?;
    Ok(rows)
}

impl Schema {
    fn has_column(self, name: &str) -> bool {
        self.iterate_columns().any(|column| column == name)
    }

    fn iterate_columns(self) -> impl Iterator<Item = &'static str> {
        [self.required, self.optional, self.generated].into_iter().flatten().copied()
    }
}
