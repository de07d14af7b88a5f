//! The values of one row, by column name.

use csv::StringRecord;

use crate::body::Body;
use crate::error::quote_text;
use crate::flag::parse_flag;
use crate::number::{Number, parse_number};

/// A data row. The error of each method names the column and the value.
pub struct Row<'a> {
    pub(crate) body: &'a Body<'a>,
    pub(crate) record: &'a StringRecord,
    /// The text of the row, with its quotes and line terminator.
    pub(crate) source: &'a str,
    /// The line of the file on which the row starts, counted from 1.
    pub line_number: usize,
}

impl Row<'_> {
    /// The trimmed value, which is empty if the table has no such column.
    pub fn get_text(&self, column: &str) -> &str {
        let index = self.body.header.find_column(column);
        let field = index.and_then(|index| self.record.get(index)).unwrap_or_default();
        // The `csv` crate keeps quotes that follow a space, as in `1, "2"`.
        let remove_quotes = || field.strip_prefix(' ')?.trim().strip_prefix('"')?.strip_suffix('"');
        remove_quotes().unwrap_or(field).trim()
    }

    /// The text of each cell, also in the columns that the schema lacks.
    pub fn iterate_cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter()
    }

    /// Parses a whole number into the unsigned integer type `T`.
    pub fn parse_number<T: TryFrom<u64>>(&self, column: &str) -> Result<T, String> {
        self.convert_number(column, |separator| {
            let index = self.body.header.find_column(column);
            index.is_some_and(|index| self.body.is_thousands_separator(index, separator))
        })
    }

    /// Like [`Self::parse_number`], but `1,500` is always 1500. The caller must confirm that reading.
    pub fn parse_grouped_number<T: TryFrom<u64>>(&self, column: &str) -> Result<T, String> {
        self.convert_number(column, |_| true)
    }

    pub fn has_column(&self, column: &str) -> bool {
        self.body.header.find_column(column).is_some()
    }

    /// Whether the file ends in the value of `column`, without a line ending or a closing quote. A truncated
    /// file does.
    pub fn is_unterminated(&self, column: &str) -> bool {
        !self.source.ends_with(['\n', '"'])
            && self.body.header.find_column(column) == self.record.len().checked_sub(1)
    }

    fn convert_number<T: TryFrom<u64>>(
        &self,
        column: &str,
        is_thousands_separator: impl Fn(char) -> bool,
    ) -> Result<T, String> {
        let text = self.get_text(column);
        if text.is_empty() {
            return Err(format!("`{column}` is empty"));
        }
        let value = match parse_number(text) {
            Some(Number::Ambiguous { value, separator }) if !is_thousands_separator(separator) => {
                return Err(format!(
                    "`{column}` is {text:?}, which is ambiguous: `{separator}` may be a thousands \
                     separator or a decimal mark; write a whole number without it, such as {value}"
                ));
            }
            Some(Number::Whole { value, .. } | Number::Ambiguous { value, .. }) => {
                T::try_from(value).ok()
            }
            Some(Number::Rounded) => {
                return Err(format!(
                    "`{column}` is {}, which may have been rounded; save it with all of its digits \
                     and no exponent",
                    quote_text(text)
                ));
            }
            None => None,
        };
        value.ok_or_else(|| {
            format!(
                "`{column}` is {}, expected a whole number from 0 to {}, without a fraction or a \
                 unit",
                quote_text(text),
                u64::MAX >> 64usize.saturating_sub(8 * size_of::<T>())
            )
        })
    }

    /// An empty value is false.
    pub fn parse_flag(&self, column: &str) -> Result<bool, String> {
        let text = self.get_text(column);
        parse_flag(text)
            .ok_or_else(|| format!("`{column}` is {}, expected true or false", quote_text(text)))
    }
}
