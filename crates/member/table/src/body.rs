//! The rows below the header, and the conventions that only all of them together show.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use csv::StringRecord;

use crate::Row;
use crate::header::Header;
use crate::number::{Number, parse_number};

/// Each convention takes another pass over the text, which only an irregular row triggers.
pub(crate) struct Body<'a> {
    pub header: Header,
    text: &'a str,
    field_count: OnceCell<usize>,
    /// Pairs of a column index and a thousands separator.
    separators: OnceCell<BTreeSet<(usize, char)>>,
}

impl<'a> Body<'a> {
    pub fn new(header: Header, text: &'a str) -> Self {
        // The `csv` crate would skip a byte-order mark, which `Row::source` must then omit too.
        let text = text.trim_start_matches('\u{feff}');
        Self { header, text, field_count: OnceCell::new(), separators: OnceCell::new() }
    }

    /// Calls `visit` for each row that has a value.
    pub fn visit_rows(&self, mut visit: impl FnMut(&Row)) {
        let mut reader = create_reader(self.text, self.header.delimiter);
        let mut record = StringRecord::new();
        let mut start = reader.position().clone();
        while reader.read_record(&mut record).expect("a flexible reader accepts any string") {
            let end = reader.position().clone();
            let consumed = &self.text[start.byte() as usize..end.byte() as usize];
            let source = consumed.trim_start_matches('\n');
            let empty_line_count = consumed.len() - source.len();
            let line_number =
                self.header.last_line_number + start.line() as usize + empty_line_count;
            // A file that is truncated after an opening quote ends with an empty field.
            let is_empty = record.iter().all(|field| field.trim().is_empty())
                && source.matches('"').count().is_multiple_of(2);
            if !is_empty {
                visit(&Row { body: self, record: &record, source, line_number });
            }
            start = end;
        }
    }

    /// The number of fields that each row must have. It exceeds the number of columns if the program
    /// that wrote the file ends its rows with delimiters.
    pub fn get_field_count(&self) -> usize {
        *self.field_count.get_or_init(|| {
            let (column_count, required_end) =
                (self.header.names.len(), self.header.get_required_end());
            let mut observed = BTreeSet::new();
            let mut candidates = BTreeSet::from([column_count, self.header.field_count]);
            self.visit_rows(|Row { record, .. }| {
                observed.insert(record.len());
                // A delimiter inside an earlier value would have shifted a value into these fields.
                let mut optional_fields = record.iter().skip(required_end);
                if record.len() > column_count
                    && optional_fields.all(|field| field.trim().is_empty())
                {
                    candidates.insert(record.len());
                }
            });
            // A delimiter inside a value only adds fields, so the lowest count is the undamaged one.
            candidates.intersection(&observed).next().copied().unwrap_or(column_count)
        })
    }

    /// Whether `separator` groups thousands in a value of the column that has only one reading, such
    /// as `1,234,567`, and no value of the column contradicts that.
    pub fn is_thousands_separator(&self, column_index: usize, separator: char) -> bool {
        let separators = self.separators.get_or_init(|| {
            let (mut shown, mut contradicted) = (BTreeSet::new(), BTreeSet::new());
            self.visit_rows(|row| {
                for (index, field) in row.record.iter().enumerate() {
                    let Some(Number::Whole { separator, .. }) = parse_number(field.trim()) else {
                        continue;
                    };
                    for mark in ['.', ','] {
                        if separator == Some(mark) {
                            shown.insert((index, mark));
                        } else if separator.is_some() || field.contains(mark) {
                            contradicted.insert((index, mark));
                        }
                    }
                }
            });
            &shown - &contradicted
        });
        separators.contains(&(column_index, separator))
    }
}

pub(crate) fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}
