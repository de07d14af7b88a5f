//! Reads a CSV file, and reports its invalid lines as bad input.

use std::path::Path;

use silverbrook_table::parse_table;
pub use silverbrook_table::{Row, Schema};

use crate::error::{InputContext, InputError};
use crate::files::read_file;

/// Converts each data row of the file at `path`. An error names the file and its invalid lines.
pub fn read_table<T>(
    path: &Path,
    schema: Schema,
    convert_row: impl FnMut(&Row) -> Result<T, String>,
) -> Result<Vec<T>, InputError> {
    parse_table(&read_file(path)?, schema, convert_row).with_input_context(path.display())
}
