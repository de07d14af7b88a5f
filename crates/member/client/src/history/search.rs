//! Proves the matches of a search by reference. The trusted validator only names their heights, so even
//! without a witness it can neither forge nor alter one.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use silverbrook_api::{Cursor, DEFAULT_PAGE_ENTRIES, FeedEntry, FeedPage, FeedQuery, PageCursor};
use silverbrook_types::MemberIndex;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;

use super::HistoryReader;
use crate::ClientError;

/// Each takes a call, so a page with more ends early.
const MAX_PAGE_HEIGHTS: usize = DEFAULT_PAGE_ENTRIES;
const MAX_CONCURRENT_PROOFS: usize = 4;

impl HistoryReader {
    /// Replaces the entries of `page`, the unproved answer to the search `query`, by those of the proved feed.
    pub(super) async fn prove_matches(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        mut page: FeedPage,
    ) -> Result<FeedPage, ClientError> {
        if self.trusted_validator.is_none() {
            return Ok(page);
        }
        let get_start = |height| Cursor { height, index: 0 };
        // A false cursor must neither repeat matches nor skip later heights.
        let start = query.get_start();
        let mut end = page.next_cursor.position.min(get_start(page.height.next())).max(start);
        let heights = page.entries.iter().map(|entry| entry.record.height);
        let heights =
            BTreeSet::from_iter(heights.filter(|&it| (start.height..=page.height).contains(&it)));
        if let Some(&height) = heights.iter().nth(MAX_PAGE_HEIGHTS) {
            end = end.min(get_start(height));
        }
        let reads = stream::iter(heights).take(MAX_PAGE_HEIGHTS).map(|height| {
            let cursor = start.max(get_start(height)).on_timeline(page.next_cursor.timeline);
            self.read_matches(member, query, cursor)
        });
        page.entries = reads.buffered(MAX_CONCURRENT_PROOFS).try_concat().await?;
        page.entries.retain(|entry| entry.record.get_cursor() < end);
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        end = page.entries.get(limit).map_or(end, |entry| entry.record.get_cursor());
        page.entries.truncate(limit);
        (page.next_cursor.position, page.is_caught_up) = (end, end.height > page.height);
        Ok(page)
    }

    /// The proved entries with the reference of `search`, from `cursor` to the end of its height.
    async fn read_matches(
        &self,
        member: MemberIndex,
        search: &FeedQuery,
        mut cursor: PageCursor,
    ) -> Result<Vec<FeedEntry>, ClientError> {
        let (height, mut matches) = (cursor.position.height, Vec::new());
        let reference = search.reference.clone().unwrap_or_default().to_string();
        while cursor.position.height <= height {
            let (to_height, limit) = (Some(height), Some(MAX_PAGE_ENTRIES));
            let query =
                FeedQuery { cursor: Some(cursor), to_height, limit, ..FeedQuery::default() };
            let page = self.read_listing_page(member, &query).await?;
            matches.extend(
                page.entries.into_iter().filter(|it| it.record.transfer.reference == reference),
            );
            cursor = page.next_cursor;
        }
        Ok(matches)
    }
}
