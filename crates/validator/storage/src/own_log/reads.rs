//! Reads of the own member's chains, at a cost that follows the entries that they return.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::Certified;
use silverbrook_types::{
    FeedTransfer, Height, Lane, LaneHead, LaneLink, LanePage, LaneStart, MemberIndex, TransferPage,
};

use super::OwnLog;
use super::page::{Frame, find_link};
use super::segment::{Segment, StoredPage};
use crate::lanes::MAX_PAGE_BYTES;
use crate::{LaneQuery, Result, Storage};

/// A read ends after this many stored pages, even if none has a link.
const MAX_READ_PAGES: usize = 1 << 16;

/// What the own log has of the start of a query.
pub(crate) enum OwnPage<T> {
    Found {
        page: Box<Certified<LanePage<T>>>,
        /// Whether the page has reached a limit, as opposed to the end of the log or a gap.
        is_full: bool,
    },
    /// The log lacks a requested link, of which this is the last.
    Gap(LaneHead),
    Absent,
}

impl Storage {
    /// Reads the start of a key lane, or else of the feed.
    pub(crate) fn read_own_page<T: BorshSerialize + BorshDeserialize>(
        &self,
        query: LaneQuery,
        lane: Option<Lane>,
    ) -> Result<OwnPage<T>> {
        let Some(live) = self.get_own_log(query.member)? else { return Ok(OwnPage::Absent) };
        let Some(first_height) = live.log.find_first_height(query.start)? else {
            return Ok(OwnPage::Absent);
        };
        let frame = lane.map_or(Frame::Feed, Frame::from_lane);
        let (mut start, mut links, mut end) = (None, Vec::new(), None::<(Segment, StoredPage)>);
        let (mut entry_count, mut byte_count, mut page_count, mut is_full) = (0, 0, 0, false);
        live.log.visit_pages(first_height, query.last_height, |segment, stored| {
            if start.is_none() || stored.summary.has_links[frame as usize] {
                let (mut page, page_bytes) = segment.read_frame::<LanePage<T>>(stored, frame)?;
                page.links.retain(|_| stored.summary.is_chained);
                let after = end.as_ref().map(|(_, last)| Height(last.summary.heights.end - 1));
                let after = after.unwrap_or(query.start.after);
                page.skip_links_before(LaneStart { after, ..query.start });
                let head = *start.get_or_insert(page.start);
                if query.start.includes(head.height, head.timestamp_ms) {
                    return Ok(ControlFlow::Break(()));
                }
                entry_count += page.links.iter().map(|link| link.entries.len()).sum::<usize>();
                byte_count += page_bytes;
                links.append(&mut page.links);
            }
            end = Some((segment.clone_without_pages(), stored.clone()));
            page_count += 1;
            is_full = entry_count >= query.entry_limit.max(1)
                || byte_count >= MAX_PAGE_BYTES
                || page_count >= MAX_READ_PAGES;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let (Some(start), Some((segment, last))) = (start, end) else {
            return Ok(start.map_or(OwnPage::Absent, OwnPage::Gap));
        };
        let last_height = last.summary.heights.end - 1;
        let read_end = |_: &Segment| {
            let (page, _) = segment.read_frame::<LanePage<T>>(&last, frame)?;
            Ok((page.proof, segment.read_frame(&last, Frame::Certificate)?.0))
        };
        let Some((proof, certificate)) = live.log.read_segment(last_height, read_end)? else {
            return Ok(OwnPage::Absent);
        };
        let is_caught_up = last_height == query.last_height.0;
        let value = LanePage { start, links, proof, is_caught_up };
        Ok(OwnPage::Found { page: Box::new(Certified { certificate, value }), is_full })
    }

    /// Calls `visit` with each link of the feed of `member` in the pages that hold a prefix of `heights`.
    /// Continues with the height after those pages, unless `visit` breaks.
    pub(crate) fn visit_own_feed(
        &self,
        member: MemberIndex,
        heights: Range<Height>,
        mut visit: impl FnMut(LaneLink<FeedTransfer>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<(), Height>> {
        let (mut end, mut flow) = (heights.start, ControlFlow::Continue(()));
        if let Some(live) = self.get_own_log(member)? {
            live.log.visit_pages(end.0, self.get_finalized_height(), |segment, stored| {
                if end >= heights.end {
                    return Ok(ControlFlow::Break(()));
                }
                let start = std::mem::replace(&mut end, Height(stored.summary.heights.end));
                if stored.summary.has_links[Frame::Feed as usize] {
                    let links = segment.read_frame::<TransferPage>(stored, Frame::Feed)?.0.links;
                    flow = links
                        .into_iter()
                        .filter(|link| link.height >= start)
                        .try_for_each(&mut visit);
                }
                Ok(flow)
            })?;
        }
        Ok(flow.map_continue(|()| end))
    }

    /// The links at `heights` in the feed of `member`, with the entries that `is_selected` accepts. It omits
    /// the heights that the log lacks, and those after `max_count` entries have followed the first height.
    pub(crate) fn read_own_links(
        &self,
        member: MemberIndex,
        mut heights: &[u64],
        is_selected: impl Fn(&FeedTransfer) -> bool,
        max_count: usize,
    ) -> Result<BTreeMap<u64, LaneLink<FeedTransfer>>> {
        let (mut links, mut count) = (BTreeMap::new(), 0);
        let Some(live) = self.get_own_log(member)? else { return Ok(links) };
        let open_links = self.get_open_links(member);
        while let Some(&first_height) = heights.first().filter(|_| count <= max_count) {
            let read_pages = |segment: &Segment| {
                while let Some(&height) = heights.first().filter(|_| count <= max_count)
                    && let Some(page) = segment.get_pages_from(height).first()
                {
                    let selected;
                    (selected, heights) = heights
                        .split_at(heights.partition_point(|&it| it < page.summary.heights.end));
                    for mut link in segment.read_frame::<TransferPage>(page, Frame::Feed)?.0.links {
                        if selected.binary_search(&link.height.0).is_ok() {
                            link.entries.retain(&is_selected);
                            count += if links.is_empty() { 0 } else { link.entries.len() };
                            links.insert(link.height.0, link);
                        }
                    }
                }
                Ok(())
            };
            if live.log.read_segment(first_height, read_pages)?.is_none() {
                if let Some(mut link) = find_link(&open_links.feed, Height(first_height)) {
                    link.entries.retain(&is_selected);
                    links.insert(first_height, link);
                }
                heights = &heights[1..];
            }
        }
        Ok(links)
    }

    /// The first height from which the feed of `member` is complete, if an earlier one is pruned.
    pub fn find_feed_start(&self, member: MemberIndex) -> Option<Height> {
        let mut pruned = self.store.history.list_pruned();
        if let Ok(Some(live)) = self.get_own_log(member) {
            live.log.list_covered().into_iter().for_each(|heights| pruned.remove(heights));
        }
        pruned.last().map(|heights| Height(heights.end))
    }
}

impl OwnLog {
    /// Calls `visit` with the page of `first_height` and the consecutive ones through `last_height`.
    /// A page may start below the end of the previous one.
    pub(super) fn visit_pages(
        &self,
        mut first_height: u64,
        last_height: Height,
        mut visit: impl FnMut(&Segment, &StoredPage) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        loop {
            let visit_segment = |segment: &Segment| {
                for page in segment.get_pages_from(first_height) {
                    if page.summary.heights.end > last_height.next().0
                        || visit(segment, page)?.is_break()
                    {
                        return Ok(None);
                    }
                }
                Ok(Some(segment.get_heights().end))
            };
            match self.read_segment(first_height, visit_segment)?.flatten() {
                Some(end) => first_height = end,
                None => return Ok(()),
            }
        }
    }

    /// The first height with a page that may hold a link from `start` on.
    fn find_first_height(&self, start: LaneStart) -> Result<Option<u64>> {
        let later = start.after.next().0..u64::MAX;
        for heights in self.list_covered().overlapping(&later) {
            let (mut low, mut high) = (heights.start.max(later.start), heights.end);
            // Timestamps never decrease.
            while low < high && start.since_ms > 0 {
                let middle = low.midpoint(high);
                let read_summary =
                    |segment: &Segment| Ok(segment.get_pages_from(middle)[0].summary.clone());
                let Some(page) = self.read_segment(middle, read_summary)? else { return Ok(None) };
                match page.timestamp_ms < start.since_ms {
                    true => low = page.heights.end.min(high),
                    false => high = page.heights.start.max(low),
                }
            }
            if low < heights.end {
                return Ok(Some(low));
            }
        }
        Ok(None)
    }
}
