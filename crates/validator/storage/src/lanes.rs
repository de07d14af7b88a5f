//! Pages of a member's key lanes and feed, with their proofs.
//!
//! The index names the heights that have a link. The lane tables at both ends of a page are
//! replayed from the nearest checkpoint or cached table.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use silverbrook_api::Certified;
use silverbrook_types::{
    ChainIndex, FeedTransfer, FinalityCertificate, FinalizedBatch, Height, KeyedRequest, Lane,
    LaneError, LaneHead, LaneLink, LanePage, LaneStart, LaneTable, MemberIndex,
};

use crate::index::get_chain_key;
use crate::own_log::{Links, OwnPage, find_link};
use crate::query::compute_cost;
use crate::{Result, Storage, StorageError};

/// A page ends after the link that reaches any of these limits. One link has under 4 MiB.
pub(crate) const MAX_PAGE_BYTES: usize = 2 << 20;
const MAX_PAGE_LINKS: usize = 8192;
const MAX_PAGE_COST: usize = 4_000_000;
/// A small member has one entry in a batch of thousands, so decoding batches is most of its cost.
const MAX_READ_THREADS: usize = 16;
const MAX_BATCHES_PER_THREAD: usize = 16;
/// A page with fewer links is not shortened to a checkpoint.
const MIN_SHORTENED_LINKS: usize = 64;
const CACHED_TABLE_COUNT: usize = 64;

static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

#[derive(Clone, Copy, Debug)]
pub struct LaneQuery {
    pub member: MemberIndex,
    pub start: LaneStart,
    /// The page ends here, unless it is full earlier. At least `start.after`.
    pub last_height: Height,
    /// The page ends after the link that reaches this number of entries.
    pub entry_limit: usize,
}

/// A page with the certificate of the height at which it ends.
pub type CertifiedPage<T> = (LanePage<T>, Option<FinalityCertificate>);

/// The tables that were computed last.
#[derive(Default)]
pub(crate) struct TableCache(Mutex<VecDeque<(Height, Arc<LaneTable>)>>);

impl Storage {
    /// The certificate is `None` if the page ends at genesis.
    pub fn read_key_page(
        &self,
        query: LaneQuery,
        lane: Lane,
    ) -> Result<CertifiedPage<KeyedRequest>> {
        let Links { keys, rows, .. } = &*self.get_open_links(query.member);
        let open_links = match lane {
            Lane::Keys => keys,
            Lane::Rows => rows,
        };
        self.read_chain(query, Some(lane), open_links, |finalized| {
            Ok(collect_lane(finalized, query.member, lane))
        })
    }

    /// The certificate is `None` if the page ends at genesis.
    pub fn read_transfer_page(&self, query: LaneQuery) -> Result<CertifiedPage<FeedTransfer>> {
        self.read_chain(query, None, &self.get_open_links(query.member).feed, |finalized| {
            Ok(finalized.collect_feed(query.member, &self.store.history.owners.read())?)
        })
    }

    /// Reads a key lane, or else the feed: from the own log as far as that goes, and then from the batches.
    fn read_chain<T: BorshSerialize + BorshDeserialize + Clone + Send + Sync>(
        &self,
        query: LaneQuery,
        lane: Option<Lane>,
        open_links: &[LaneLink<T>],
        collect_entries: impl Fn(&FinalizedBatch) -> Result<Vec<T>> + Sync,
    ) -> Result<CertifiedPage<T>> {
        let chain = match lane {
            Some(lane) => ChainIndex::from_lane(query.member, lane),
            None => ChainIndex::from_feed(query.member),
        };
        let read_batches = |query| -> Result<CertifiedPage<T>> {
            let (page, end) = self.read_lane_page(chain, query, open_links, &collect_entries)?;
            Ok((page, (end > Height(0)).then(|| self.read_certificate(end)).transpose()?))
        };
        let head = self.get_lane_table(query.last_height)?.get_head(chain);
        if !query.start.includes(head.height, head.timestamp_ms) {
            return read_batches(query);
        }
        let (Certified { certificate, value: mut page }, is_full) =
            match self.read_own_page(query, lane)? {
                OwnPage::Found { page, is_full } => (*page, is_full),
                OwnPage::Absent => return read_batches(query),
                OwnPage::Gap(LaneHead { height, timestamp_ms, .. }) => {
                    return read_batches(query).map_err(|error| match error {
                        StorageError::LanePruned { height: later, .. } if height < later => {
                            StorageError::LanePruned { height, timestamp_ms }
                        }
                        error => error,
                    });
                }
            };
        if !is_full && !page.is_caught_up {
            let start = LaneStart { after: certificate.statement.height, ..query.start };
            let entry_count: usize = page.links.iter().map(|link| link.entries.len()).sum();
            let entry_limit = query.entry_limit.saturating_sub(entry_count);
            // The next page reports why the later heights are unavailable.
            if let Ok((mut rest, certificate)) =
                read_batches(LaneQuery { start, entry_limit, ..query })
            {
                page.links.append(&mut rest.links);
                return Ok((
                    LanePage { start: page.start, links: page.links, ..rest },
                    certificate,
                ));
            }
        }
        Ok((page, Some(certificate)))
    }

    fn read_lane_page<T: BorshSerialize + Clone + Send + Sync>(
        &self,
        chain: ChainIndex,
        query: LaneQuery,
        open_links: &[LaneLink<T>],
        collect_entries: impl Fn(&FinalizedBatch) -> Result<Vec<T>> + Sync,
    ) -> Result<(LanePage<T>, Height)> {
        let mut table = self.get_lane_table(query.last_height)?;
        let (mut start, mut end, mut links) =
            (table.get_head(chain), query.last_height, Vec::new());
        if query.start.includes(start.height, start.timestamp_ms) {
            let after;
            (start, after) = self.find_lane_start(chain, query.start, end)?;
            // The index also has the feed's heights from before the chains began.
            let lanes = self.read_certificate(end)?.statement.lanes;
            let first = after.next().max(lanes.map_or(end, |lanes| lanes.first_height));
            let (mut entry_count, mut byte_count, mut cost) = (0, 0, 0);
            let heights =
                self.find_heights(get_chain_key(chain), first..=end, MAX_PAGE_LINKS + 1)?;
            let mut prefetched = Vec::new().into_iter();
            for (index, &height) in heights.iter().enumerate() {
                if entry_count >= query.entry_limit.max(1)
                    || byte_count >= MAX_PAGE_BYTES
                    || links.len() >= MAX_PAGE_LINKS
                    || cost >= MAX_PAGE_COST
                {
                    end = self.shorten_page(&mut links, height.previous())?;
                    table = self.get_lane_table(end)?;
                    break;
                }
                if prefetched.len() == 0 {
                    // Reading ahead by half of what was read bounds the waste when the page fills.
                    // A link has at least one entry.
                    let count = (index / 2).min(query.entry_limit.saturating_sub(entry_count));
                    let count = count.clamp(1, MAX_READ_THREADS * MAX_BATCHES_PER_THREAD);
                    let read_link = |height| {
                        if let Some(link) = find_link(open_links, height) {
                            return Ok((link, 0));
                        }
                        let finalized = self.read_batch(height)?;
                        let (timestamp_ms, entries) =
                            (finalized.header().timestamp_ms, collect_entries(&finalized)?);
                        Ok((LaneLink { height, timestamp_ms, entries }, compute_cost(&finalized)))
                    };
                    let group = &heights[index..heights.len().min(index + count)];
                    prefetched = map_in_parallel(group, read_link)?.into_iter();
                }
                let (link, link_cost) = prefetched.next().expect("a group is not empty");
                entry_count += link.entries.len();
                byte_count += borsh::object_length(&link.entries).unwrap_or(MAX_PAGE_BYTES);
                cost += link_cost;
                links.push(link);
            }
        }
        let (proof, is_caught_up) = (table.get_proof(chain), end == query.last_height);
        Ok((LanePage { start, links, proof, is_caught_up }, end))
    }

    /// Moves the `end` of a full page back to a checkpoint, if it keeps half its links. The page's
    /// proof then needs the replay of one batch instead of dozens.
    fn shorten_page<T>(&self, links: &mut Vec<LaneLink<T>>, end: Height) -> Result<Height> {
        if links.len() >= MIN_SHORTENED_LINKS {
            for height in (links[links.len() / 2].height.0..=end.0).rev().map(Height) {
                if self.read_certificate(height)?.statement.is_checkpoint() {
                    links.retain(|link| link.height <= height);
                    return Ok(height);
                }
            }
        }
        Ok(end)
    }

    /// The head of `chain` before `start`, and a height at which it is the head. No height from
    /// there to `end` is pruned.
    fn find_lane_start(
        &self,
        chain: ChainIndex,
        start: LaneStart,
        end: Height,
    ) -> Result<(LaneHead, Height)> {
        let find_exactly = || {
            let next = self.read_certificate(start.after.next());
            let after = match next.map(|certificate| certificate.statement.timestamp_ms) {
                Ok(timestamp_ms) if timestamp_ms >= start.since_ms => start.after,
                Err(error) if start.since_ms == 0 => return Err(error),
                _ => self.find_height_by_time(start.since_ms - 1)?.max(start.after),
            };
            // An import or a restore can leave pruned heights between stored ones.
            let pruned = self.store.history.get_pruned_gaps();
            if let Some(gap) = pruned.overlapping(&(after.next().0..end.next().0)).next() {
                let (height, first_height) = (Height(gap.end - 1), self.find_first_unpruned());
                return Err(StorageError::Pruned { height, first_height });
            }
            Ok((self.get_lane_table(after)?.get_head(chain), after))
        };
        let error = match find_exactly() {
            Err(error @ (StorageError::Pruned { .. } | StorageError::Missing { .. })) => error,
            result => return result,
        };
        // The unavailable heights do not matter if the chain has no requested link in them.
        let (head, after) = self.find_earliest_head(chain)?;
        match error {
            _ if !start.includes(head.height, head.timestamp_ms) => Ok((head, after)),
            StorageError::Pruned { .. } => Err(StorageError::LanePruned {
                height: head.height,
                timestamp_ms: head.timestamp_ms,
            }),
            error => Err(error),
        }
    }

    /// The head of `chain` in the first checkpoint from which the history is complete, and the
    /// height of that table.
    fn find_earliest_head(&self, chain: ChainIndex) -> Result<(LaneHead, Height)> {
        let history = &self.store.history;
        let stored = history.list_stored(history.get_retained());
        let mut height =
            stored.last().map_or(history.get_first_height(), |last| Height(last.start));
        loop {
            if let Some(checkpoint) = &self.read_batch(height)?.checkpoint {
                return Ok((checkpoint.table.get_head(chain), height.previous()));
            }
            height = height.next();
        }
    }

    fn get_lane_table(&self, height: Height) -> Result<Arc<LaneTable>> {
        let (cache, open_tables) = (&self.store.lane_tables, self.list_open_tables());
        let mut batches = Vec::new();
        let mut table = loop {
            let base_height = Height(height.0 - batches.len() as u64);
            let open = open_tables.iter().find(|open| open.0 == base_height);
            if let Some(table) =
                open.map(|open| open.1.clone()).or_else(|| cache.get_table(base_height))
            {
                break table;
            } else if base_height == Height(0) {
                break Arc::default();
            }
            let finalized = self.read_batch(base_height)?;
            if finalized.header().lanes.is_none() {
                break Arc::default();
            }
            batches.push(finalized.clone());
            if let Some(checkpoint) = &finalized.checkpoint {
                break Arc::new(checkpoint.table.clone());
            }
        };
        let Some(last) = batches.first() else { return Ok(table) };
        for FinalizedBatch { certificate, batch, outcomes, .. } in
            batches.iter().rev().map(|finalized| &**finalized)
        {
            let owners = self.store.history.owners.read();
            Arc::make_mut(&mut table).apply_batch(
                &certificate.statement,
                batch,
                outcomes,
                &owners,
            )?;
        }
        if table.compute_root() != last.header().get_lane_root() {
            return Err(LaneError::Root(height).into());
        }
        cache.insert_table(height, table.clone());
        Ok(table)
    }
}

/// The entries that `finalized` adds to a lane of `member`.
pub(crate) fn collect_lane(
    finalized: &FinalizedBatch,
    member: MemberIndex,
    lane: Lane,
) -> Vec<KeyedRequest> {
    let outcomes = finalized.derive_outcomes();
    let requests = finalized.batch.iterate_executed(&outcomes);
    let own = requests.filter(|executed| {
        finalized.batch.iterate_lanes(executed.request).any(|it| it == (member, lane))
    });
    own.filter_map(|executed| Some(executed.collect_keyed_calls()?.1)).collect()
}

/// Uses at most half of the cores. The threads inherit the caller's priority, which a shared pool's
/// would not.
pub(crate) fn map_in_parallel<T: Send>(
    heights: &[Height],
    read: impl Fn(Height) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let read_all =
        |heights: &[Height]| heights.iter().copied().map(&read).collect::<Result<Vec<_>>>();
    let thread_count = CORE_COUNT.div_ceil(2).min(MAX_READ_THREADS);
    let mut chunks = heights.chunks(heights.len().div_ceil(thread_count));
    let first_chunk = chunks.next().unwrap_or_default();
    std::thread::scope(|scope| {
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| read_all(chunk))).collect();
        let mut values = read_all(first_chunk)?;
        for thread in threads {
            values.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(values)
    })
}

impl TableCache {
    fn get_table(&self, height: Height) -> Option<Arc<LaneTable>> {
        self.0.lock().iter().find(|cached| cached.0 == height).map(|cached| cached.1.clone())
    }

    fn insert_table(&self, height: Height, table: Arc<LaneTable>) {
        let mut tables = self.0.lock();
        tables.push_front((height, table));
        tables.truncate(CACHED_TABLE_COUNT);
    }
}
