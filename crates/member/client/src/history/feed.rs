//! A member's feed, verified against the lane table of a finality certificate.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use silverbrook_api::{
    Certified, Cursor, DEFAULT_PAGE_ENTRIES, ErrorCode, FeedEntry, FeedPage, FeedQuery, LaneQuery,
    MAX_LANE_PAGE_BYTES, PageCursor, Problem, paths,
};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{
    CommonHeight, FinalityHeader, Height, LaneStart, MemberIndex, Timeline, TransferPage,
    ValidatorIndex,
};
use tokio::time::timeout;

use super::feed_cache::ProvedFeed;
use super::prefix::is_feed_prefix;
use super::{HistoryReader, append_query, find_later_start};
use crate::downloads::run_with_timeout;
use crate::failover::{LastError, Schedule};
use crate::{CallError, Client, ClientError, ProofError};

const OWN_LOG_TIMEOUT: Duration = Duration::from_secs(1);

type ProvedPage = (TransferPage, FinalityHeader);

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
        if query.reference.is_some() {
            return self.search_feed(member, query).await;
        }
        self.read_listing_page(member, query).await
    }

    /// For a query without a reference, whose heights are finalized.
    pub(super) async fn read_listing_page(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
    ) -> Result<FeedPage, ClientError> {
        let cursor = query.get_start().max(Cursor { height: Height(1), index: 0 });
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        let verified_height = self.client.get_verified_height();
        let proved = match cursor.height.previous() <= verified_height {
            true => self.read_proved_feed(member, (cursor, query.to_height), limit).await?,
            false => None,
        };
        let Some(proved) = proved else {
            // The trusted validator has withheld a proof, so its answer alone does not replace one.
            let trusted_validator =
                self.trusted_validator.filter(|_| self.client.route.is_pinned());
            let reader = Self { trusted_validator, ..self.clone() };
            return reader.read_unproved_feed(member, query, None).await;
        };
        let ProvedFeed { page, header, .. } = &*proved;
        let first_height = header.lanes.map_or(header.height.next(), |lanes| lanes.first_height);
        if cursor.height < first_height {
            return match self.read_unproved_feed(member, query, Some(first_height.previous())).await
            {
                // The own log may still prove the later heights that the others have pruned.
                Err(ClientError::Pruned(problem)) => {
                    let first_height = problem.first_height.min(Some(first_height));
                    Err(ClientError::Pruned(Problem { first_height, ..problem }))
                }
                result => result,
            };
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
            selected.map(|transfer| {
                FeedEntry::new(
                    member,
                    link.height,
                    link.timestamp_ms,
                    transfer,
                    self.client.epochs(),
                )
            })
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
        (cursor, to_height): (Cursor, Option<Height>),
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
        // A proof holds whole heights, so its first entry brings all of one.
        let entry_limit = if to_height == Some(cursor.height) { 1 } else { limit };
        let query = LaneQuery {
            after,
            since_ms: 0,
            min_height,
            limit: Some(entry_limit),
            wait_ms: Some(0),
        };
        let read = self.read_transfer_page(member, query).await?;
        let proved = read
            .map(|(page, header)| Arc::new(ProvedFeed { member, timeline, after, page, header }));
        if let Some(proved) = proved.as_ref().filter(|proved| is_usable(proved)) {
            self.feed_cache.insert_proof(proved.clone());
        }
        Ok(proved)
    }

    /// For heights that precede the chains or the first checkpoint that is kept.
    /// The page ends at `last_height` at the latest.
    async fn read_unproved_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        last_height: Option<Height>,
    ) -> Result<FeedPage, ClientError> {
        self.read_agreed_feed(member, query, last_height, ready(Ok(None))).await
    }

    /// The page of [`Self::read_agreed`] for `query`.
    pub(super) async fn read_agreed_feed(
        &self,
        member: MemberIndex,
        query: &FeedQuery,
        last_height: Option<Height>,
        prove_page: impl Future<Output = Result<Option<FeedPage>, ClientError>>,
    ) -> Result<FeedPage, ClientError> {
        let height = self.resolve_last_height(query.to_height).await?;
        let to_height = Some(last_height.unwrap_or(height).min(height));
        let query = FeedQuery {
            cursor: Some(query.cursor.unwrap_or_default()),
            to_height,
            wait_ms: Some(super::agreement::HEIGHT_WAIT_MS),
            ..query.clone()
        };
        let path = append_query(&paths::format_feed(member), &query);
        let is_prefix = |short: &_, long: &_| is_feed_prefix(query.get_start(), short, long);
        let page = self.read_agreed(&path, &is_prefix, prove_page).await?;
        Ok(FeedPage { height, is_caught_up: page.next_cursor.position.height > height, ..page })
    }

    /// A height that divides the feed into the entries that were ordered by `time_ms` and the others. `None` if no
    /// validator proves it.
    pub(super) async fn find_feed_height(
        &self,
        member: MemberIndex,
        time_ms: u64,
    ) -> Result<Option<Height>, ClientError> {
        let since_ms = self.client.epochs().get_clock().to_timestamp_ms(time_ms).saturating_add(1);
        let (after, min_height) = (Height(0), self.client.get_verified_height());
        let query = LaneQuery { after, since_ms, min_height, limit: Some(1), wait_ms: Some(0) };
        let read = self.read_transfer_page(member, query).await?;
        let Some((page, header)) = read.filter(|(_, header)| header.timestamp_ms >= since_ms)
        else {
            return Ok(None);
        };
        if page.start.height > Height(0) {
            return Ok(Some(page.start.height));
        }
        let last = header.lanes.map_or(header.height, |lanes| lanes.first_height.previous());
        self.search_unchained_heights(member, since_ms, last).await.map(Some)
    }

    /// The height of the last entry before the timestamp `since_ms`, or 0, by binary search. The heights through
    /// `last` precede the chains, so their entries have no proof.
    async fn search_unchained_heights(
        &self,
        member: MemberIndex,
        since_ms: u64,
        mut last: Height,
    ) -> Result<Height, ClientError> {
        let (mut found, timeline) = (Height(0), self.client.epochs().get_timeline());
        while found < last {
            let middle = Height(found.0.midpoint(last.0)).next();
            let (mut cursor, mut next_entry) = (PageCursor::from_height(middle, timeline), None);
            while next_entry.is_none() && cursor.position.height <= last {
                let (to_height, limit) = (Some(last), Some(1));
                let query =
                    FeedQuery { cursor: Some(cursor), to_height, limit, ..FeedQuery::default() };
                let mut page = self.read_unproved_feed(member, &query, None).await?;
                if page.next_cursor.position <= cursor.position {
                    let cause = format!("the feed does not advance from height {middle}");
                    return Err(ClientError::Refused(Problem::new(ErrorCode::Internal, cause)));
                }
                (cursor, next_entry) = (page.next_cursor, page.entries.pop());
            }
            match next_entry.filter(|entry| entry.record.timestamp_ms < since_ms) {
                Some(entry) => found = entry.record.height.clamp(middle, last),
                None => last = middle.previous(),
            }
        }
        Ok(found)
    }

    /// Returns `None` if no validator supplies the page, because history that its proof needs is pruned.
    pub(super) async fn read_transfer_page(
        &self,
        member: MemberIndex,
        query: LaneQuery,
    ) -> Result<Option<ProvedPage>, ClientError> {
        let call = move |client: Client, validator| async move {
            client.fetch_transfer_page(validator, member, query).await.map(Some)
        };
        let (schedule, last_error) = (
            Schedule::new(self.timeout, MIN_HEDGE_DELAY).with_response_limit(MAX_LANE_PAGE_BYTES),
            LastError::default(),
        );
        if let Some(page) = self.client.call_with_failover(schedule, &last_error, call).await? {
            return Ok(Some(page));
        }
        let ask =
            |validator| self.client.clone().call_validator(validator, last_error.clone(), call);
        let (committee, mut validators) =
            (self.client.committee(), self.client.route.list_validators().to_vec());
        validators.retain(|&validator| committee.contains(validator));

        // The validator of `member` keeps its pruned feed too.
        let own = ValidatorIndex(member.0);
        let own_result = if !validators.contains(&own) {
            None
        } else if self.trusted_validator == Some(own) {
            self.run_while_healthy(own, ask(own)).await
        } else if self.client.shared.suspensions.get_fault(own).is_none() {
            run_with_timeout(self.timeout.min(OWN_LOG_TIMEOUT), ask(own)).await
        } else {
            None
        };
        if let Some(Ok(Some(page))) = own_result {
            return Ok(Some(page));
        }

        // The refusal may be false until more validators than may be faulty have repeated it.
        let threshold = committee.max_faulty() + 1;
        let results = stream::iter(validators).map(ask).buffer_unordered(2 * threshold - 1);
        let answers = results.filter_map(|result| ready(result.ok())).take(threshold);
        let mut pages = answers.filter_map(ready);
        Ok(timeout(self.timeout, pages.next()).await.unwrap_or_default())
    }
}

impl Client {
    /// Returns `None` if `validator` claims to have pruned history that the proof needs.
    async fn fetch_transfer_page(
        &self,
        validator: ValidatorIndex,
        member: MemberIndex,
        query: LaneQuery,
    ) -> Result<Option<ProvedPage>, CallError> {
        let min_height = self.limit_to_verified_height(query.min_height);
        let query = LaneQuery { min_height, ..query };
        let path = append_query(&paths::format_feed_proof(member), &query);
        let read = self.get_endpoint(validator).get_borsh(&path, MAX_LANE_PAGE_BYTES);
        let Certified::<TransferPage> { certificate, value: page } = match read.await {
            Err(CallError::Refused(problem)) if problem.code == ErrorCode::HistoryPruned => {
                return Ok(None);
            }
            result => result?,
        };
        let header = self.verify_certificate(certificate).await?.statement;
        let start = LaneStart { after: query.after, since_ms: query.since_ms };
        page.verify(member, start, &header).map_err(ProofError::from)?;
        // Only a page that is full may end before the validator's own height.
        let (actual, minimum) = (header.height, query.min_height);
        if actual < minimum && (page.is_caught_up || page.links.is_empty()) {
            return Err(ProofError::Stale { actual, minimum }.into());
        }
        Ok(Some((page, header)))
    }
}
