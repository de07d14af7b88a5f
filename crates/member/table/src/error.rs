//! Why a table is refused.

use std::fmt;

/// Further invalid lines are only counted.
const MAX_LISTED_LINES: usize = 50;
const MAX_QUOTED_CHARACTERS: usize = 40;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    #[error("no header above the data; expected CSV that starts with `{expected}`")]
    MissingHeader { expected: String },
    #[error("this is a spreadsheet workbook; save it as \"CSV UTF-8\"")]
    Workbook,
    #[error("line {line_number}: {cause}")]
    InvalidHeader { line_number: usize, cause: String },
    #[error(transparent)]
    InvalidLines(#[from] LineErrors),
}

/// The invalid lines of a file, each with its cause.
#[derive(Debug, Default, PartialEq, Eq, thiserror::Error)]
pub struct LineErrors {
    listed: Vec<(usize, String)>,
    line_count: usize,
}

impl LineErrors {
    pub fn push(&mut self, line_number: usize, cause: impl fmt::Display) {
        self.line_count += 1;
        if self.listed.len() < MAX_LISTED_LINES {
            self.listed.push((line_number, cause.to_string()));
        }
    }

    /// Fails if any line was pushed.
    pub fn into_result(self) -> Result<(), Self> {
        if self.line_count == 0 { Ok(()) } else { Err(self) }
    }
}

impl fmt::Display for LineErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if let [(line_number, cause)] = &self.listed[..] {
            return write!(formatter, "line {line_number}: {cause}");
        }
        write!(formatter, "{} lines are invalid", self.line_count)?;
        for (line_number, cause) in &self.listed {
            write!(formatter, "\n  line {line_number}: {cause}")?;
        }
        match self.line_count - self.listed.len() {
            0 => Ok(()),
            unlisted_count => write!(formatter, "\n  and {unlisted_count} more"),
        }
    }
}

/// The start of `text`, quoted and with control characters escaped.
pub(crate) fn quote_text(text: &str) -> String {
    format!("{:?}", text.chars().take(MAX_QUOTED_CHARACTERS).collect::<String>())
}
