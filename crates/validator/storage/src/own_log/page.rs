//! One page of the own log: the member's links of consecutive heights in each of its three chains.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    AccountOwners, ChainIndex, FeedTransfer, FinalityCertificate, FinalizedBatch, Height,
    KeyedRequest, Lane, LaneError, LaneHead, LaneLink, LanePage, LaneStart, LaneTable, MemberIndex,
    encode,
};

use crate::Result;
use crate::lanes::collect_lane;

/// A read takes whole pages, so they are small. Their proofs and certificate take about 2 kB.
const MAX_PAGE_BYTES: usize = 64 << 10;
/// Bounds the newest heights, which have no page yet and are in memory.
const MAX_PAGE_HEIGHTS: u64 = 512;

/// The frames of a page, in their stored order. A chain's frame is a [`LanePage`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Frame {
    Feed,
    Keys,
    Rows,
    Certificate,
}

pub(super) type Frames = [Vec<u8>; 4];

/// What a segment's table of contents says about a page.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct PageSummary {
    pub heights: Range<u64>,
    /// Of the last height.
    pub timestamp_ms: u64,
    /// False for heights with a version 1 header, whose transfers are in no chain.
    pub is_chained: bool,
    /// For each chain.
    pub has_links: [bool; 3],
}

/// What some batches add to the chains of one member.
#[derive(Clone, Default)]
pub(crate) struct Links {
    pub feed: Vec<LaneLink<FeedTransfer>>,
    pub keys: Vec<LaneLink<KeyedRequest>>,
    pub rows: Vec<LaneLink<KeyedRequest>>,
}

/// A page that may still grow.
pub(super) struct OpenPage {
    member: MemberIndex,
    first_height: u64,
    /// The head of each chain before `first_height`.
    heads: [LaneHead; 3],
    pub links: Links,
    byte_count: usize,
    /// Of the last height.
    pub certificate: FinalityCertificate,
}

impl Frame {
    pub fn from_lane(lane: Lane) -> Self {
        match lane {
            Lane::Keys => Self::Keys,
            Lane::Rows => Self::Rows,
        }
    }
}

impl Links {
    /// Returns the encoded size of the new links.
    pub fn append_batch(
        &mut self,
        member: MemberIndex,
        finalized: &FinalizedBatch,
        owners: &AccountOwners,
    ) -> Result<usize> {
        let [keys, rows] =
            [Lane::Keys, Lane::Rows].map(|lane| collect_lane(finalized, member, lane));
        Ok(push_link(&mut self.feed, finalized, finalized.collect_feed(member, owners)?)
            + push_link(&mut self.keys, finalized, keys)
            + push_link(&mut self.rows, finalized, rows))
    }
}

impl OpenPage {
    /// A page that starts with `first`. `table` is that of the height before.
    pub fn new(member: MemberIndex, first: &FinalizedBatch, table: &LaneTable) -> Self {
        Self {
            member,
            first_height: first.header().height.0,
            heads: list_chains(member).map(|chain| table.get_head(chain)),
            links: Links::default(),
            byte_count: 0,
            certificate: first.certificate.clone(),
        }
    }

    pub fn append_batch(
        &mut self,
        finalized: &FinalizedBatch,
        owners: &AccountOwners,
    ) -> Result<()> {
        self.certificate.clone_from(&finalized.certificate);
        self.byte_count += self.links.append_batch(self.member, finalized, owners)?;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_PAGE_BYTES
            || self.certificate.statement.height.next().0 - self.first_height >= MAX_PAGE_HEIGHTS
    }

    /// Verifies the page as a client does, and encodes it. `table` is that of the last height.
    pub fn close(self, table: &LaneTable) -> std::result::Result<(PageSummary, Frames), LaneError> {
        let (Self { member, heads, links, .. }, header) = (&self, self.certificate.statement);
        let summary = PageSummary {
            heights: self.first_height..header.height.next().0,
            timestamp_ms: header.timestamp_ms,
            is_chained: header.lanes.is_some(),
            has_links: [!links.feed.is_empty(), !links.keys.is_empty(), !links.rows.is_empty()],
        };
        let (member, heads, chains) = (*member, *heads, list_chains(*member));
        let feed = create_page(heads[0], self.links.feed, table, chains[0]);
        let keys = create_page(heads[1], self.links.keys, table, chains[1]);
        let rows = create_page(heads[2], self.links.rows, table, chains[2]);
        if summary.is_chained {
            let start = LaneStart { after: Height(self.first_height - 1), since_ms: 0 };
            feed.verify(member, start, &header)?;
            keys.verify(member, Lane::Keys, start, &header)?;
            rows.verify(member, Lane::Rows, start, &header)?;
        }
        Ok((summary, [encode(&feed), encode(&keys), encode(&rows), encode(&self.certificate)]))
    }
}

pub(crate) fn find_link<T: Clone>(links: &[LaneLink<T>], height: Height) -> Option<LaneLink<T>> {
    links.binary_search_by_key(&height, |link| link.height).ok().map(|index| links[index].clone())
}

/// In the order of [`Frame`].
fn list_chains(member: MemberIndex) -> [ChainIndex; 3] {
    let [keys, rows] = [Lane::Keys, Lane::Rows].map(|lane| ChainIndex::from_lane(member, lane));
    [ChainIndex::from_feed(member), keys, rows]
}

fn create_page<T>(
    start: LaneHead,
    links: Vec<LaneLink<T>>,
    table: &LaneTable,
    chain: ChainIndex,
) -> LanePage<T> {
    LanePage { start, links, proof: table.get_proof(chain), is_caught_up: false }
}

/// Returns the encoded size of the link, which exists only if it has an entry.
fn push_link<T: BorshSerialize>(
    links: &mut Vec<LaneLink<T>>,
    finalized: &FinalizedBatch,
    entries: Vec<T>,
) -> usize {
    if entries.is_empty() {
        return 0;
    }
    let header = finalized.header();
    let link = LaneLink { height: header.height, timestamp_ms: header.timestamp_ms, entries };
    let byte_count = borsh::object_length(&link).unwrap_or(MAX_PAGE_BYTES);
    links.push(link);
    byte_count
}
