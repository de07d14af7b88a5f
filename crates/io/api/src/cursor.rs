//! Positions in the ledger's order, and the cursors by which a reader resumes at one.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use silverbrook_types::{AccountId, CommonHeight, Height, Timeline};

use crate::{ErrorCode, Problem};

const UNKNOWN_RESTART_RETRY_MS: u64 = 1000;

/// The caller's timeline, once it knows a restart. A node that lacks that restart refuses the read.
pub const TIMELINE_HEADER: &str = "silverbrook-timeline";

/// The position of an operation in the ledger's total order, written `height-index`. It means the
/// same on every validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Cursor {
    pub height: Height,
    pub index: u32,
}

/// Where the next page of a feed or statement starts. After a restart of the ledger, its text has a
/// suffix that names the timeline of the earlier pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PageCursor {
    pub position: Cursor,
    pub timeline: Timeline,
}

/// Where the next page of a list of accounts starts. Its text has the same suffix as a [`PageCursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AccountCursor {
    pub account: AccountId,
    pub timeline: Timeline,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a next_cursor, or in a feed or statement a position of the form height-index, such as 120-0"
)]
pub struct CursorError;

impl Cursor {
    pub fn on_timeline(self, timeline: Timeline) -> PageCursor {
        PageCursor { position: self, timeline }
    }
}

impl PageCursor {
    /// The start of `height` on `timeline`.
    pub fn from_height(height: Height, timeline: Timeline) -> Self {
        Cursor { height, index: 0 }.on_timeline(timeline)
    }

    /// Fails unless the earlier pages are the same on the timeline `known`. They rest on the heights
    /// before this cursor, and on those through `to_height`.
    pub fn check_timeline(self, known: Timeline, to_height: Option<Height>) -> Result<(), Problem> {
        let Cursor { height, index } = self.position;
        let read_height = if index == 0 { height.previous() } else { height };
        let last_height = read_height.max(to_height.unwrap_or_default());
        let Some(common) = find_restart_below(self, self.timeline, known, last_height)? else {
            return Ok(());
        };
        let resume_cursor = Self::from_height(common.next(), known);
        let advice = match to_height {
            Some(_) => "read the statement again from its first page".to_owned(),
            None => format!("drop every entry above it, and resume at {resume_cursor}"),
        };
        let problem = describe_restart(self, common, &advice);
        Err(Problem { resume_cursor: Some(resume_cursor.into()), ..problem })
    }
}

impl AccountCursor {
    /// Fails unless the balances at `height` are the same on the timeline `known`.
    pub fn check_timeline(self, known: Timeline, height: Height) -> Result<(), Problem> {
        find_restart_below(self, self.timeline, known, height)?.map_or(Ok(()), |common| {
            Err(describe_restart(self, common, "read the list again from its first page"))
        })
    }
}

/// The last height that `timeline` shares with `known`, if that is below `last_height`.
fn find_restart_below(
    cursor: impl fmt::Display,
    timeline: Timeline,
    known: Timeline,
    last_height: Height,
) -> Result<Option<Height>, Problem> {
    match timeline.find_common_height(&known) {
        CommonHeight::All => Ok(None),
        CommonHeight::Through(common) => Ok(Some(common).filter(|&common| common < last_height)),
        CommonHeight::UnknownRestart => {
            let detail = format!("the cursor {cursor} names a restart that is not known here");
            let problem = Problem::new(ErrorCode::HeightNotReached, detail);
            Err(problem.with_retry_after(UNKNOWN_RESTART_RETRY_MS))
        }
    }
}

fn describe_restart(cursor: impl fmt::Display, restart_height: Height, advice: &str) -> Problem {
    let detail = format!(
        "the ledger was restarted after height {restart_height}, and the cursor {cursor} is from \
         before that; {advice}"
    );
    Problem::new(ErrorCode::HistoryDiscarded, detail)
}

impl fmt::Display for AccountCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.account, self.timeline)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)
    }
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.position, self.timeline)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let (height, index) = text.split_once('-').ok_or(CursorError)?;
        let height = height.parse().map_err(|_| CursorError)?;
        Ok(Self { height, index: index.parse().map_err(|_| CursorError)? })
    }
}

impl FromStr for PageCursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        parse_with_timeline(text).map(|(position, timeline)| Self { position, timeline })
    }
}

impl FromStr for AccountCursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        parse_with_timeline(text).map(|(account, timeline)| Self { account, timeline })
    }
}

fn parse_with_timeline<T: FromStr>(text: &str) -> Result<(T, Timeline), CursorError> {
    let (position, timeline) = text.split_at(text.find('.').unwrap_or(text.len()));
    position.parse().ok().zip(timeline.parse().ok()).ok_or(CursorError)
}

macro_rules! convert_as_text {
    ($($name:ty),*) => {$(
        impl From<$name> for String {
            fn from(cursor: $name) -> Self {
                cursor.to_string()
            }
        }

        impl TryFrom<String> for $name {
            type Error = CursorError;

            fn try_from(text: String) -> Result<Self, CursorError> {
                text.parse()
            }
        }
    )*};
}

convert_as_text!(Cursor, PageCursor, AccountCursor);

#[cfg(test)]
mod tests {
    use silverbrook_types::Digest;

    use super::*;

    #[test]
    fn cursor_is_refused_exactly_if_its_pages_rest_on_a_discarded_height() {
        let known = Timeline::default().append_restart(Digest::default(), Height(7));
        let find_code = |text: &str, to_height: Option<u64>| {
            let cursor: PageCursor = text.parse().unwrap();
            cursor.check_timeline(known, to_height.map(Height)).err().map(|problem| problem.code)
        };
        for (text, to_height) in
            [("8-0", None), ("7-9", Some(7)), (&format!("9-1{known}"), Some(9))]
        {
            assert_eq!(find_code(text, to_height), None, "{text}");
        }
        for (text, to_height) in [("8-1", None), ("9-0", None), ("2-0", Some(8))] {
            assert_eq!(find_code(text, to_height), Some(ErrorCode::HistoryDiscarded), "{text}");
        }
        let later = known.append_restart(Digest::default(), Height(9));
        assert_eq!(find_code(&format!("1-0{later}"), None), Some(ErrorCode::HeightNotReached));
    }
}
