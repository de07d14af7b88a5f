//! Finds the header line, which determines the delimiter and the column order.

use std::collections::BTreeMap;

use crate::body::create_reader;
use crate::error::quote_text;
use crate::number::resembles_number;
use crate::{Schema, TableError};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Bound on the lines above the header.
const MAX_TITLE_LINES: usize = 20;
/// `ref` and `link` resemble `reference` and `linked`; `region` and `line` do not.
const MIN_NAME_SIMILARITY: f64 = 0.84;
/// Too many other names, such as `paid`, contain `id`.
const MIN_COMPARED_NAME_LENGTH: usize = 3;

pub(crate) struct Header {
    pub schema: Schema,
    pub delimiter: u8,
    /// Normalized column names, without the empty ones at the end.
    pub names: Vec<String>,
    /// The first index of each name.
    indexes: BTreeMap<String, usize>,
    /// Includes the empty fields at the end.
    pub field_count: usize,
    pub last_line_number: usize,
}

/// Returns the header and the text below it.
pub(crate) fn find_header(
    text: &str,
    schema: Schema,
    skips_any_title: bool,
) -> Result<(Header, &str), TableError> {
    let (mut line_offset, expected) = (0, schema.required.join(","));
    let mut closest: Option<(usize, Vec<&str>)> = None;
    let is_data = |line| DELIMITERS.iter().any(|&it| may_be_row(line, it, schema));
    for (line_number, line) in (1..).zip(text.split_inclusive('\n').take(MAX_TITLE_LINES + 1)) {
        let rest = &text[line_offset..];
        line_offset += line.len();
        for delimiter in DELIMITERS.into_iter().filter(|_| line != "\n") {
            // A quoted name may hold line breaks.
            let mut reader = create_reader(rest, delimiter);
            let record = reader.records().next().and_then(Result::ok);
            let (source, body) = rest.split_at(reader.position().byte() as usize);
            let mut names: Vec<_> = record.iter().flatten().map(normalize_name).collect();
            let mut missing = schema.required.to_vec();
            missing.retain(|required| !names.iter().any(|name| name == required));
            if missing.is_empty() {
                let field_count = names.len();
                while names.pop_if(|name| name.is_empty()).is_some() {}
                let indexes = names.iter().cloned().zip(0..names.len()).rev().collect();
                let last_line_number = line_number + source.lines().count() - 1;
                let header =
                    Header { schema, delimiter, names, indexes, field_count, last_line_number };
                (header.check_absorbed_rows(source))
                    .and_then(|()| header.check_names())
                    .map_err(|cause| TableError::InvalidHeader { line_number, cause })?;
                let mut titles = text.lines().take(line_number - 1);
                if let Some(index) = titles.position(|it| !skips_any_title && is_data(it)) {
                    let cause = format!(
                        "no header above the data; move line {line_number} to the top, or delete this \
                         line if it is a title. A payments file may keep it with a control total: \
                         --expect-rows or --expect-total, or a gateway's expect_rows or expect_total"
                    );
                    return Err(TableError::InvalidHeader { line_number: index + 1, cause });
                }
                return Ok((header, body));
            }
            let fewest_missing =
                closest.as_ref().map_or(schema.required.len(), |(_, missing)| missing.len());
            if missing.len() < fewest_missing {
                closest = Some((line_number, missing));
            }
        }
    }
    let Some((line_number, missing)) = closest else {
        return Err(TableError::MissingHeader { expected });
    };
    let cause =
        format!("the header has no column `{}`; expected `{expected}`", missing.join("`, `"));
    Err(TableError::InvalidHeader { line_number, cause })
}

/// Whether `line` has as many filled cells as `schema` has required columns. A quote that is not closed, or one
/// around a whole row, does not hide them.
fn may_be_row(line: &str, delimiter: u8, schema: Schema) -> bool {
    let is_balanced = line.matches('"').count().is_multiple_of(2);
    let unquoted = line.replace('"', "");
    let text = if is_balanced { line } else { &unquoted };
    let record = create_reader(text, delimiter).records().next().and_then(Result::ok);
    let cells = record.iter().flatten().filter(|cell| !cell.trim().is_empty());
    cells.count() >= schema.required.len() || resembles_row(line, delimiter, schema)
}

/// Whether `line`, with its quotes ignored, has as many numbers as `schema` has required columns.
fn resembles_row(line: &str, delimiter: u8, schema: Schema) -> bool {
    let fields = line.split(char::from(delimiter));
    fields.filter(|field| resembles_number(field)).count() >= schema.required.len()
}

impl Header {
    pub fn find_column(&self, column: &str) -> Option<usize> {
        self.indexes.get(column).copied()
    }

    /// Whether `line`, with its quotes ignored, may be a row. One of its required values may have a
    /// unit or a typing error.
    pub fn matches_row(&self, line: &str) -> bool {
        let values = self.list_required_values(line);
        resembles_row(line, self.delimiter, self.schema)
            || values.iter().all(|value| value.bytes().any(|byte| byte.is_ascii_digit()))
                && values.iter().filter(|value| !resembles_number(value)).count() <= 1
    }

    /// In the order of the schema, with the quotes of `line` ignored.
    fn list_required_values<'a>(&self, line: &'a str) -> Vec<&'a str> {
        let fields: Vec<_> = line.split(char::from(self.delimiter)).collect();
        let indexes = self.schema.required.iter().filter_map(|column| self.find_column(column));
        indexes.map(|index| fields.get(index).copied().unwrap_or_default()).collect()
    }

    /// The index that follows the last required column.
    pub fn get_required_end(&self) -> usize {
        let indexes = self.schema.required.iter().filter_map(|column| self.find_column(column));
        indexes.max().map_or(0, |index| index + 1)
    }

    /// A quote that is not closed in the header turns the rows below it into a part of a name.
    fn check_absorbed_rows(&self, source: &str) -> Result<(), String> {
        let is_damaged = source.lines().count() > 1
            && (!source.matches('"').count().is_multiple_of(2)
                || source.lines().skip(1).any(|line| self.matches_row(line)));
        match is_damaged {
            true => {
                Err("a quoted name in the header contains rows; close or remove its quote"
                    .to_owned())
            }
            false => Ok(()),
        }
    }

    fn check_names(&self) -> Result<(), String> {
        let mut absent_columns = self.schema.optional.to_vec();
        absent_columns.retain(|column| self.find_column(column).is_none());
        for (index, name) in self.names.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            if !self.schema.has_column(name) {
                // Ignoring a misspelled `linked` would pay one half of an atomic trade.
                if let Some(known) = absent_columns.iter().find(|known| resembles_name(name, known))
                {
                    return Err(format!(
                        "the column {} resembles `{known}`; rename it to that, or to a different \
                         word if it is to be ignored",
                        quote_text(name)
                    ));
                }
                tracing::warn!("ignoring the column {}", quote_text(name));
            } else if self.find_column(name) != Some(index) {
                return Err(format!("the header has two columns named `{name}`"));
            }
        }
        Ok(())
    }
}

fn resembles_name(name: &str, known: &str) -> bool {
    known.len() >= MIN_COMPARED_NAME_LENGTH
        && (name.contains(known) || strsim::jaro_winkler(name, known) > MIN_NAME_SIMILARITY)
}

fn normalize_name(name: &str) -> String {
    name.trim().trim_matches('"').to_lowercase().replace([' ', '\n', '\u{a0}', '-'], "_")
}
