//! A member's feed, verified against the lane table of a finality certificate.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::{
    Certified, Cursor, DEFAULT_PAGE_ENTRIES, ErrorCode, FeedEntry, FeedPage, FeedQuery, LaneQuery,
    MAX_LANE_PAGE_BYTES, PageCursor, paths,
};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{
    CommonHeight, FinalityHeader, Height, LaneStart, MemberIndex, Timeline, TransferPage,
    ValidatorIndex,
};

use super::feed_cache::ProvedFeed;
use super::{HistoryReader, append_query, find_later_start};
use crate::failover::{LastError, Schedule};
use crate::{CallError, Client, ClientError, ProofError};

const OWN_LOG_TIMEOUT: Duration = Duration::from_secs(1);

impl HistoryReader {
    /// Reads one page. Passing each `next_cursor` to the next call yields every transfer once.
    pub async fn read_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
    ) -> Result<FeedPage, ClientError> {
        let epochs = self.client.epochs();
        let compare =
            |cursor: PageCursor| cursor.timeline.find_common_height(&epochs.get_timeline());
        if query.cursor.map(compare) == Some(CommonHeight::UnknownRestart) {
            self.client.refresh_epochs().await;
        }
        loop {
            let timeline = epochs.get_timeline();
            query.check_timeline(timeline).map_err(ClientError::Refused)?;
            let cursor = query.cursor.map(|cursor| cursor.position.on_timeline(timeline));
            let result =
                self.read_kept_feed(member, &FeedQuery { cursor, ..query.clone() }, timeline).await;
            // A certificate of the page may have shown a restart.
            if epochs.get_timeline() == timeline {
                return result;
            }
        }
    }

    async fn read_kept_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        timeline: Timeline,
    ) -> Result<FeedPage, ClientError> {
        let reader = Self { reports_omission: query.cursor.is_none(), ..self.clone() };
        let (mut result, mut first_height) = (reader.read_feed_page(member, query).await, None);
        while let Some(height) = find_later_start(&result, first_height)
            && let Some(kept) = query.skip_pruned(height, timeline)
        {
            (result, first_height) = (reader.read_feed_page(member, &kept).await, Some(height));
        }
        let mut page = result?;
        let Some(first_height) = first_height else { return Ok(page) };
        while let Some(next_query) = page.continue_search(query) {
            page = self.read_feed_page(member, &next_query).await?;
        }
        page.mark_pruned(query, first_height).map_err(ClientError::Refused)
    }

    /// Without a cursor, the page starts at genesis.
    async fn read_feed_page(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
    ) -> Result<FeedPage, ClientError> {
        self.require_height(query.get_required_height(), query.wait_ms).await?;
        let cursor = query.get_start().max(Cursor { height: Height(1), index: 0 });
        let wait_ms = query.to_height.map_or(query.wait_ms, |_| Some(0));
        self.wait_for_height(cursor.height, wait_ms).await?;
        if query.reference.is_some() || cursor.height.previous() > self.client.get_verified_height()
        {
            return self.read_unproved_feed(member, query, None).await;
        }
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        let verified_height = self.client.get_verified_height();
        let Some(proved) = self.read_proved_feed(member, cursor, limit).await? else {
            return self.read_unproved_feed(member, query, None).await;
        };
        let ProvedFeed { page, header, .. } = &*proved;
        let first_height = header.lanes.map_or(header.height.next(), |lanes| lanes.first_height);
        if cursor.height < first_height {
            return self.read_unproved_feed(member, query, Some(first_height.previous())).await;
        }

        // A cached proof may be older than a height that this client has verified since.
        let is_current = page.is_caught_up
            && header.height >= verified_height
            && !self.client.find_newer_height(header).await;
        let height = query.to_height.or(is_current.then_some(header.height));
        let height = self.resolve_last_height(height).await?;
        let end = Cursor { height: header.height.min(height).next(), index: 0 }.max(cursor);
        let mut remaining = page.links.iter().flat_map(|link| {
            let get_cursor = |index| Cursor { height: link.height, index };
            let transfers = link.entries.iter().filter(|transfer| !transfer.is_placeholder());
            let selected = transfers
                .filter(move |transfer| (cursor..end).contains(&get_cursor(transfer.index)));
            selected
                .map(|transfer| FeedEntry::new(member, link.height, link.timestamp_ms, transfer))
        });
        let entries = remaining.by_ref().take(limit).collect();
        let next_cursor = remaining.next().map_or(end, |entry| entry.record.get_cursor());
        Ok(FeedPage {
            entries,
            next_cursor: next_cursor.on_timeline(self.client.epochs().get_timeline()),
            height,
            is_caught_up: next_cursor.height > height,
            pruned_height: None,
        })
    }

    /// Returns `None` if the history that the proof needs is pruned.
    async fn read_proved_feed(
        &self,
        member: MemberIndex,
        cursor: Cursor,
        limit: usize,
    ) -> Result<Option<Arc<ProvedFeed>>, ClientError> {
        let (timeline, after) = (self.client.epochs().get_timeline(), cursor.height.previous());
        let is_usable = |proved: &ProvedFeed| {
            (proved.member, proved.timeline) == (member, timeline)
                && proved.exceeds_page(cursor, limit)
        };
        // Only a cursor within a batch continues an earlier page.
        if let Some(proved) = self.feed_cache.find_proof(|it| cursor.index > 0 && is_usable(it)) {
            return Ok(Some(proved));
        }
        let min_height = self.client.get_verified_height();
        let query =
            LaneQuery { after, since_ms: 0, min_height, limit: Some(limit), wait_ms: Some(0) };
        let read = match self.read_transfer_page(member, query).await? {
            None => self.read_page_from_own_log(member, query).await,
            read => read,
        };
        let proved = read
            .map(|(page, header)| Arc::new(ProvedFeed { member, timeline, after, page, header }));
        if let Some(proved) = proved.as_ref().filter(|proved| is_usable(proved)) {
            self.feed_cache.insert_proof(proved.clone());
        }
        Ok(proved)
    }

    /// For a search, and for heights that precede the chains or the first checkpoint that is kept.
    /// The page ends at `last_height` at the latest.
    async fn read_unproved_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        last_height: Option<Height>,
    ) -> Result<FeedPage, ClientError> {
        let height = self.resolve_last_height(query.to_height).await?;
        let to_height = Some(last_height.unwrap_or(height).min(height));
        let query = FeedQuery {
            cursor: Some(query.cursor.unwrap_or_default()),
            to_height,
            wait_ms: None,
            ..query.clone()
        };
        let page: FeedPage =
            self.read_agreed(&append_query(&paths::format_feed(member), &query)).await?;
        Ok(FeedPage { height, is_caught_up: page.next_cursor.position.height > height, ..page })
    }

    /// The validator of `member` keeps its pruned feed too.
    async fn read_page_from_own_log(
        &self,
        member: MemberIndex,
        query: LaneQuery,
    ) -> Option<(TransferPage, FinalityHeader)> {
        let validator = ValidatorIndex(member.0);
        if !self.client.route.list_validators().contains(&validator)
            || self.client.shared.suspensions.get_fault(validator).is_some()
        {
            return None;
        }
        let (client, timeout) =
            (self.client.pin_validator(validator).ok()?, self.timeout.min(OWN_LOG_TIMEOUT));
        Self { client, timeout, ..self.clone() }.read_transfer_page(member, query).await.ok()?
    }

    /// Returns `None` if a validator claims to have pruned history that the proof needs.
    async fn read_transfer_page(
        &self,
        member: MemberIndex,
        query: LaneQuery,
    ) -> Result<Option<(TransferPage, FinalityHeader)>, ClientError> {
        let call = move |client: Client, validator| async move {
            let query = LaneQuery {
                min_height: client.limit_to_verified_height(query.min_height),
                ..query
            };
            let path = append_query(&paths::format_feed_proof(member), &query);
            let read = client.get_endpoint(validator).get_borsh(&path, MAX_LANE_PAGE_BYTES);
            let Certified::<TransferPage> { certificate, value: page } = match read.await {
                Err(CallError::Refused(problem)) if problem.code == ErrorCode::HistoryPruned => {
                    return Ok(Some(None));
                }
                result => result?,
            };
            let header = client.verify_certificate(certificate).await?.statement;
            let start = LaneStart { after: query.after, since_ms: query.since_ms };
            page.verify(member, start, &header).map_err(ProofError::from)?;
            // Only a page that is full may end before the validator's own height.
            let (actual, minimum) = (header.height, query.min_height);
            if actual < minimum && (page.is_caught_up || page.links.is_empty()) {
                return Err(ProofError::Stale { actual, minimum }.into());
            }
            Ok(Some(Some((page, header))))
        };
        let schedule = Schedule::new(self.timeout, MIN_HEDGE_DELAY);
        self.client.call_with_failover(schedule, &LastError::default(), call).await
    }
}
