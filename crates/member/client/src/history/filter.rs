//! Selects entries of a feed. A filter runs after the page is verified, so no validator can omit a match.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;

use serde::Deserialize;
use silverbrook_api::{
    Cursor, CursorError, DEFAULT_PAGE_ENTRIES, FeedEntry, FeedPage, FeedQuery, PageCursor,
};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Height, MemberIndex};
use tokio::time::Instant;

use super::{HistoryReader, LedgerPoint, Period};
use crate::ClientError;

/// After this time, a call returns an empty page instead of reading further ones.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(1);

/// An entry must meet every condition that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedFilter {
    /// The account that is debited or credited, whichever `direction` allows.
    pub account: Option<AccountId>,
    pub direction: Option<Direction>,
    /// Compared byte for byte. A transfer without a reference has no prefix but the empty one.
    pub reference_prefix: Option<String>,
    /// The reader may see only what names one of these as the payer, or has credited one.
    pub readable_accounts: Option<BTreeSet<AccountId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Incoming,
    Outgoing,
}

/// Where a feed starts, as a user writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum FeedStart {
    /// `latest`: after every transfer that is saved now.
    Latest,
    Cursor(PageCursor),
}

impl FeedFilter {
    pub fn accepts_entry(&self, entry: &FeedEntry) -> bool {
        let transfer = &entry.record.transfer;
        let (has_direction, accounts) = match self.direction {
            None => (true, [transfer.from, transfer.to]),
            Some(Direction::Incoming) => (entry.is_incoming, [transfer.to; 2]),
            Some(Direction::Outgoing) => (entry.is_outgoing, [transfer.from; 2]),
        };
        let reference = transfer.get_reference().unwrap_or_default();
        has_direction
            && self.account.is_none_or(|account| accounts.contains(&account))
            && self.reference_prefix.as_ref().is_none_or(|prefix| reference.starts_with(prefix))
            && self.readable_accounts.as_ref().is_none_or(|readable| {
                readable.contains(&transfer.from)
                    || entry.is_incoming && readable.contains(&transfer.to)
            })
    }
}

impl HistoryReader {
    /// Like [`Self::read_feed`], with only the entries that `filter` accepts.
    pub async fn read_filtered_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        filter: &FeedFilter,
    ) -> Result<FeedPage, ClientError> {
        if *filter == FeedFilter::default() {
            return self.read_feed(member, query).await;
        }
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        let mut query = FeedQuery { limit: Some(MAX_PAGE_ENTRIES), ..query.clone() };
        let (mut page, start) = (self.read_feed(member, &query).await?, Instant::now());
        loop {
            page.entries.retain(|entry| filter.accepts_entry(entry));
            // A later call has a cursor, and so cannot report that pruned heights may hold a match.
            let needs_match = query.reference.is_some() && page.pruned_height.is_some();
            let is_overdue = !needs_match && start.elapsed() > MAX_SCAN_DURATION;
            if !page.entries.is_empty() || page.is_caught_up || is_overdue {
                break;
            }
            (query.cursor, query.to_height) = (Some(page.next_cursor), Some(page.height));
            let pruned_height = page.pruned_height;
            page = FeedPage { pruned_height, ..self.read_feed(member, &query).await? };
        }
        if let Some(height) = page.pruned_height {
            page = page.mark_pruned(&query, height.next()).map_err(ClientError::Refused)?;
        }
        if let Some(next) = page.entries.get(limit) {
            (page.next_cursor.position, page.is_caught_up) = (next.record.get_cursor(), false);
            page.entries.truncate(limit);
        }
        Ok(page)
    }

    /// The entry at `position`, if the feed of `member` has one. Fails unless its height is finalized within
    /// `wait_ms`.
    pub async fn read_feed_entry(
        &self,
        member: MemberIndex,
        position: Cursor,
        wait_ms: Option<u64>,
    ) -> Result<Option<FeedEntry>, ClientError> {
        let entries = self.read_feed_range(member, position, 1, wait_ms).await?;
        Ok(entries.into_iter().next())
    }

    /// The entries among the `count` operations from `start` on, which are in one batch.
    pub async fn read_feed_range(
        &self,
        member: MemberIndex,
        start: Cursor,
        count: usize,
        wait_ms: Option<u64>,
    ) -> Result<Vec<FeedEntry>, ClientError> {
        let end = Cursor { index: start.index.saturating_add(count as u32), ..start };
        let (mut cursor, mut entries) =
            (start.on_timeline(self.client.epochs().get_timeline()), Vec::new());
        while cursor.position < end {
            let (to_height, limit) = (Some(start.height), Some(count));
            let query =
                FeedQuery { cursor: Some(cursor), to_height, reference: None, limit, wait_ms };
            let page = self.read_feed(member, &query).await?;
            entries.extend(page.entries.into_iter().filter(|it| it.record.get_cursor() < end));
            cursor = page.next_cursor;
        }
        Ok(entries)
    }

    /// Sets the cursor and the last height of `query`. `start` takes precedence over the start of `period`.
    /// Returns whether the end of `period` has passed, if it has one.
    pub async fn resolve_feed_bounds(
        &self,
        member: MemberIndex,
        query: &mut FeedQuery,
        start: Option<FeedStart>,
        period: Period,
    ) -> Result<Option<bool>, ClientError> {
        // Read first, so that a restart which follows can only invalidate the cursor.
        let timeline = self.client.epochs().get_timeline();
        query.cursor = match (start, period.after) {
            (Some(FeedStart::Cursor(cursor)), _) => Some(cursor),
            (Some(FeedStart::Latest), _) => {
                Some(PageCursor::from_height(self.read_height().await?.next(), timeline))
            }
            (None, LedgerPoint::Height(Height(0))) => None,
            (None, after) => {
                let height = self.find_height(after).await;
                let height = self.replace_pruned_bound(member, after, height).await?;
                Some(PageCursor::from_height(height.next(), timeline))
            }
        };
        if period.last == LedgerPoint::Latest {
            return Ok(None);
        }
        let heights = self.find_heights(Period { last: period.last, ..Period::ALL }).await;
        let is_final = heights.iter().all(|heights| heights.is_final);
        let last = heights.map(|heights| heights.last);
        let last = self.replace_pruned_bound(member, period.last, last).await?;
        let to_height = query.to_height.map_or(last, |height| height.min(last));
        query.to_height = Some(to_height);
        Ok(Some(is_final && to_height == last))
    }

    /// If `result`, the height at `point`, is pruned, finds one that divides the feed of `member` equally.
    async fn replace_pruned_bound(
        &self,
        member: MemberIndex,
        point: LedgerPoint,
        result: Result<Height, ClientError>,
    ) -> Result<Height, ClientError> {
        match (result, point) {
            (Err(error @ ClientError::Pruned(_)), LedgerPoint::Time(time_ms)) => {
                self.find_feed_height(member, time_ms).await?.ok_or(error)
            }
            (result, _) => result,
        }
    }
}

impl FromStr for Direction {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

impl FromStr for FeedStart {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        if text == "latest" { Ok(Self::Latest) } else { text.parse().map(Self::Cursor) }
    }
}

impl TryFrom<String> for FeedStart {
    type Error = CursorError;

    fn try_from(text: String) -> Result<Self, CursorError> {
        text.parse()
    }
}
