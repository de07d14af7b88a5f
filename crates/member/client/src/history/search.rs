//! Proves a search by reference. The validators only name the heights of its matches, so they can neither forge
//! nor alter one. If too few confirm that the trusted one has named all, the proved feed is scanned.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::{StreamExt, TryStreamExt, stream};
use silverbrook_api::{Cursor, DEFAULT_PAGE_ENTRIES, FeedEntry, FeedPage, FeedQuery, PageCursor};
use silverbrook_types::MemberIndex;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use tokio::time::Instant;

use super::HistoryReader;
use crate::ClientError;

/// Each takes a call, so a page with more ends early.
const MAX_PAGE_HEIGHTS: usize = DEFAULT_PAGE_ENTRIES;
const MAX_CONCURRENT_PROOFS: usize = 4;

impl HistoryReader {
    /// For a `query` with a reference, whose heights are finalized.
    pub(super) async fn search_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
    ) -> Result<FeedPage, ClientError> {
        let to_height = Some(self.resolve_last_height(query.to_height).await?);
        let (query, is_scanned) =
            (&FeedQuery { to_height, ..query.clone() }, AtomicBool::new(false));
        let scan = Box::pin(async {
            is_scanned.store(true, Ordering::Relaxed);
            self.scan_feed(member, query).await.map(Some)
        });
        let page = self.read_agreed_feed(member, query, None, scan).await?;
        if is_scanned.into_inner() {
            Ok(page)
        } else {
            self.prove_matches(member, query, page).await
        }
    }

    /// Answers `search` from the feed itself. The page ends after a quarter of the timeout.
    async fn scan_feed(
        &self,
        member: MemberIndex,
        search: &FeedQuery,
    ) -> Result<FeedPage, ClientError> {
        let (deadline, mut matches) = (Instant::now() + self.timeout / 4, Vec::new());
        let mut query =
            FeedQuery { reference: None, limit: Some(MAX_PAGE_ENTRIES), ..search.clone() };
        loop {
            let page = self.read_listing_page(member, &query).await?;
            matches.extend(page.entries.into_iter().filter(|entry| is_match(entry, search)));
            if page.is_caught_up || matches.len() > get_limit(search) || Instant::now() >= deadline
            {
                return Ok(truncate_page(FeedPage { entries: matches, ..page }, search));
            }
            query.cursor = Some(page.next_cursor);
        }
    }

    /// Replaces the entries of `page`, the unproved answer to the search `query`, by those of the proved feed.
    async fn prove_matches(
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
        page.next_cursor.position = end;
        Ok(truncate_page(page, query))
    }

    /// The proved entries with the reference of `search`, from `cursor` to the end of its height.
    async fn read_matches(
        &self,
        member: MemberIndex,
        search: &FeedQuery,
        mut cursor: PageCursor,
    ) -> Result<Vec<FeedEntry>, ClientError> {
        let (height, mut matches) = (cursor.position.height, Vec::new());
        while cursor.position.height <= height {
            let (to_height, limit) = (Some(height), Some(MAX_PAGE_ENTRIES));
            let query =
                FeedQuery { cursor: Some(cursor), to_height, limit, ..FeedQuery::default() };
            let page = self.read_listing_page(member, &query).await?;
            matches.extend(page.entries.into_iter().filter(|entry| is_match(entry, search)));
            cursor = page.next_cursor;
        }
        Ok(matches)
    }
}

/// A search for 0 finds nothing, since that is no reference.
fn is_match(entry: &FeedEntry, search: &FeedQuery) -> bool {
    let found = entry.record.transfer.get_reference();
    found.zip(search.reference.as_ref()).is_some_and(|(found, it)| found == it.to_string())
}

fn get_limit(query: &FeedQuery) -> usize {
    query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES)
}

fn truncate_page(mut page: FeedPage, query: &FeedQuery) -> FeedPage {
    if let Some(next) = page.entries.get(get_limit(query)) {
        page.next_cursor.position = next.record.get_cursor();
    }
    page.entries.truncate(get_limit(query));
    FeedPage { is_caught_up: page.next_cursor.position.height > page.height, ..page }
}
