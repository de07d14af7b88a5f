//! Compares the pages that validators return for one query. A page ends at a limit on the validator's work,
//! which depends on what that validator has stored, so correct validators may end it at different positions.

use silverbrook_api::{Cursor, FeedPage, PageCursor, StatementPage};

/// Whether `short` is `long`, cut at a position after `start`.
pub(super) fn is_feed_prefix(start: Cursor, short: &FeedPage, long: &FeedPage) -> bool {
    let end = short.next_cursor;
    let entries = long.entries.iter().take_while(|it| it.record.get_cursor() < end.position);
    is_between(start, end, long.next_cursor)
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
        && *short == StatementPage { entries, next_cursor, ..*long }
}

fn is_between(start: Cursor, cursor: PageCursor, end: PageCursor) -> bool {
    start < cursor.position && cursor.position < end.position && cursor.timeline == end.timeline
}
