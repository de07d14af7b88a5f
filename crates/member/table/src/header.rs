//! Finds the header line, which determines the delimiter and the column order.

use std::collections::BTreeMap;

use crate::body::create_reader;
use crate::error::quote_text;
use crate::number::{is_date, is_label, may_be_mistyped_number, resembles_number};
use crate::{Schema, TableError};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Bound on the lines above the header.
const MAX_TITLE_LINES: usize = 20;
/// A line above the header with this many numbers in required columns may be a row.
const MIN_NUMERIC_VALUES: usize = 2;
/// A label with one value, such as `Total,1700`, is a title.
const MIN_ROW_VALUES: usize = 3;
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
    pub line_number: usize,
}

/// Returns the header and the text below it.
pub(crate) fn find_header(text: &str, schema: Schema) -> Result<(Header, &str), TableError> {
    let (mut body_offset, expected) = (0, schema.required.join(","));
    let mut closest: Option<(usize, Vec<&str>)> = None;
    let is_data = |line| DELIMITERS.iter().any(|&it| resembles_row(line, it, schema));
    for (line_number, line) in (1..).zip(text.split_inclusive('\n').take(MAX_TITLE_LINES + 1)) {
        body_offset += line.len();
        for delimiter in DELIMITERS {
            let record = create_reader(line, delimiter).records().next().and_then(Result::ok);
            let mut names: Vec<_> = record.iter().flatten().map(normalize_name).collect();
            let mut missing = schema.required.to_vec();
            missing.retain(|required| !names.iter().any(|name| name == required));
            if missing.is_empty() {
                let field_count = names.len();
                while names.pop_if(|name| name.is_empty()).is_some() {}
                let indexes = names.iter().cloned().zip(0..names.len()).rev().collect();
                let header = Header { schema, delimiter, names, indexes, field_count, line_number };
                header
                    .check_names()
                    .map_err(|cause| TableError::InvalidHeader { line_number, cause })?;
                let mut titles = text.lines().take(line_number - 1);
                if let Some(index) = titles.position(|it| is_data(it) || !header.may_be_title(it)) {
                    let cause = format!(
                        "no header above the data; move line {line_number} to the top, or delete this \
                         line if it is a title"
                    );
                    return Err(TableError::InvalidHeader { line_number: index + 1, cause });
                }
                return Ok((header, &text[body_offset..]));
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

    /// A title such as `Run 12;09.01.2027;1700` has a text in an account column, and is no mistyped row,
    /// whether its quotes are parsed or ignored.
    fn may_be_title(&self, line: &str) -> bool {
        let record = create_reader(line, self.delimiter).records().next().and_then(Result::ok);
        // The last required column is the amount, which has notations with text.
        let mut accounts = self.list_required_values(line).into_iter().rev().skip(1);
        let fields = line.split(char::from(self.delimiter));
        // A quoted title may contain delimiters, so it takes a further value to overrule quotes.
        !(self.matches_row(line) && accounts.all(resembles_number)
            || self.matches_mistyped_row(record.iter().flatten(), MIN_ROW_VALUES)
            || self.matches_mistyped_row(fields, self.schema.required.len() + 1))
    }

    /// Whether [`MIN_NUMERIC_VALUES`] required values of `fields` may be numbers. The first or the last
    /// suffices if the line has every required value, and `min_value_count` in all. A line that starts
    /// with a label must have that many fields, or those of the header.
    fn matches_mistyped_row<'a>(
        &self,
        fields: impl Iterator<Item = &'a str>,
        min_value_count: usize,
    ) -> bool {
        let fields: Vec<_> = fields.map(|field| field.trim().trim_matches('"').trim()).collect();
        if fields.len() < min_value_count.min(self.names.len())
            && fields.first().is_none_or(|first| is_label(first))
        {
            return false;
        }
        let indexes = self.schema.required.iter().filter_map(|column| self.find_column(column));
        let values: Vec<_> =
            indexes.map(|it| fields.get(it).copied().unwrap_or_default()).collect();
        let is_filled = values.iter().all(|value| !(value.is_empty() || is_date(value)))
            && fields.iter().take(self.names.len()).filter(|it| !it.is_empty()).count()
                >= min_value_count;
        values.iter().filter(|value| may_be_mistyped_number(value)).count() >= MIN_NUMERIC_VALUES
            || is_filled
                && values.first().into_iter().chain(values.last()).any(|it| resembles_number(it))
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
    name.trim().trim_matches('"').to_lowercase().replace([' ', '\u{a0}', '-'], "_")
}
