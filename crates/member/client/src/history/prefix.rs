//! Compares the pages that validators return for one query. A page ends at a limit on the validator's work,
//! which depends on what that validator has stored, so correct validators may end it at different positions.

use serde::de::DeserializeOwned;
use silverbrook_api::{Cursor, FeedPage, PageCursor, StatementPage};

pub(super) trait Page: DeserializeOwned + Eq {
    fn has_entries(&self) -> bool;
}

impl Page for FeedPage {
    fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }
}

impl Page for StatementPage {
    fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }
}

/// Whether `short` is `long`, cut at a position after `start`.
pub(super) fn is_feed_prefix(start: Cursor, short: &FeedPage, long: &FeedPage) -> bool {
    let end = short.next_cursor;
    let entries = long.entries.iter().take_while(|it| it.record.get_cursor() < end.position);
    is_between(start, end, long.next_cursor)
        && has_progress(start, end, short)
        && entries.eq(&short.entries)
        && (short.height, short.pruned_height) == (long.height, long.pruned_height)
}

/// Whether `short` is `long`, cut at a position after `start`. The last page ends at `last_end`.
pub(super) fn is_statement_prefix(
    (start, last_end): (Cursor, PageCursor),
    short: &StatementPage,
    long: &StatementPage,
) -> bool {
    let Some(end) = short.next_cursor else { return false };
    let entries = long.entries.iter().take_while(|it| it.record.get_cursor() < end.position);
    let (entries, next_cursor) = (entries.cloned().collect(), Some(end));
    is_between(start, end, long.next_cursor.unwrap_or(last_end))
        && has_progress(start, end, short)
        && *short == StatementPage { entries, next_cursor, ..*long }
}

/// A correct validator ends a page at an entry or a height. A faulty one could otherwise visit every index.
fn has_progress(start: Cursor, end: PageCursor, page: &impl Page) -> bool {
    page.has_entries() || end.position.height > start.height
}

fn is_between(start: Cursor, cursor: PageCursor, end: PageCursor) -> bool {
    start < cursor.position && cursor.position < end.position && cursor.timeline == end.timeline
}
