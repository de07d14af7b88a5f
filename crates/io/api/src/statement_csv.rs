//! Statements as CSV.

/// A CSV writer without a header row. It also quotes a cell that holds a semicolon, at which many
/// spreadsheets split.
pub fn create_csv_writer() -> csv::WriterBuilder {
    let mut builder = csv::WriterBuilder::new();
    // A writer's comment character has no effect but to quote the cells that hold it.
    builder.has_headers(false).comment(Some(b';'));
    builder
}
