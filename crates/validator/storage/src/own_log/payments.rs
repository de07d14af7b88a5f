//! Finds the own member's earlier payments by payee and reference, or by payee and amount.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::BorshSerialize;
use itertools::{Itertools, iproduct};
use rangemap::RangeSet;
use silverbrook_api::{
    MAX_MATCHES_PER_QUERY, PaymentMatch, PaymentMatches, PaymentQuery, PaymentSearch,
    normalize_reference,
};
use silverbrook_types::{
    AccountId, Amount, ChainIndex, Height, KeyedRequest, LaneLink, MemberIndex, Reference,
    RequestId, encode,
};

use super::page::{Frame, Links};
use super::segment::Segment;
use super::worker::LiveLog;
use crate::index::{compute_payment_key, get_chain_key};
use crate::query::compute_cost;
use crate::{Result, Storage, StorageError};

/// Of the files of the own index. It changes with the terms that are indexed, so that older files are rebuilt.
pub(super) const PAYMENT_RUN_EXTENSION: &str = "payments3";
/// Bounds the batches without an indexed page that one search decodes, in operations.
const MAX_SCAN_COST: usize = 8_000_000;
const MAX_SCANNED_BATCHES: usize = 8192;
/// The index is merged after this many pages, even if more are waiting.
const MAX_STEP_PAGES: usize = 256;

/// What a query and a payment must have in common. The last field is whether the payment has a key.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize)]
enum Term {
    Reference(AccountId, String, bool),
    Amount(AccountId, Amount, bool),
    /// Only for a reference that differs from its normalized form.
    NormalizedReference(AccountId, String, bool),
}

type MatchesByPosition = BTreeMap<(Height, u32), PaymentMatch>;

/// The newest matches of each term of a search.
struct Matches {
    member: MemberIndex,
    /// With the earliest timestamp that a query of the term accepts.
    terms: HashMap<Term, (u64, MatchesByPosition)>,
}

impl Storage {
    /// Searches the finalized heights. Fails unless `member` is the validator's own.
    pub fn find_payments(
        &self,
        member: MemberIndex,
        search: &PaymentSearch,
    ) -> Result<PaymentMatches> {
        let live = self.get_own_log(member)?.ok_or_else(|| {
            let message = format!("only the validator of member {member} searches its payments");
            StorageError::InvalidQuery(message)
        })?;
        let height = self.get_finalized_height();
        let heights = search.after.next().0.min(height.next().0)..height.next().0;
        // The index may be ahead of the log after a crash.
        let covered = live.log.list_covered();
        let (view, indexed) = live.index.collect_all_parts();
        let searchable = &covered & &indexed;
        let mut matches = Matches::new(member, &search.queries);
        let mut candidates = BTreeSet::new();
        // Most members' programs make payments of few kinds, so most terms need no look-up.
        for (kind, terms) in matches.terms.keys().into_group_map_by(|it| it.get_kind()) {
            let view = view.select_parts(compute_payment_key(&kind))?;
            for (term, range) in iproduct!(terms, searchable.overlapping(&heights).collect_vec()) {
                let range = range.start.max(heights.start)..range.end.min(heights.end);
                let key = term.compute_key();
                candidates.extend(view.find_last_heights(key, range, MAX_MATCHES_PER_QUERY)?);
            }
        }
        while let Some(&candidate) = candidates.first() {
            let (links, end) = live.log.read_links(candidate)?;
            matches.add_links(&links, candidate..end.min(heights.end));
            candidates = candidates.split_off(&end);
        }
        let mut unsearched: RangeSet<u64> = searchable.gaps(&heights).collect();
        let mut gap = None;
        for pruned in self.store.history.list_pruned() {
            if let Some(unindexed) = (&unsearched & &covered).overlapping(&pruned).next() {
                return Err(StorageError::Indexing { height: Height(unindexed.start) });
            }
            let last = unsearched.overlapping(&pruned).next_back();
            gap = last.map(|last| Height(last.end.min(pruned.end) - 1)).or(gap);
            unsearched.remove(pruned);
        }
        self.scan_batches(unsearched, &mut matches)?;
        let gap = gap.map(|height| self.find_timestamp_bound(live, height).map(|ms| (height, ms)));
        Ok(PaymentMatches { height, gap: gap.transpose()?, matches: matches.into_sorted() })
    }

    fn scan_batches(&self, heights: RangeSet<u64>, matches: &mut Matches) -> Result<()> {
        let (key, mut cost) = (get_chain_key(ChainIndex::from_feed(matches.member)), 0);
        for range in heights {
            let range = Height(range.start)..=Height(range.end - 1);
            let found = self.find_heights(key, range, MAX_SCANNED_BATCHES)?;
            for &height in &found {
                if found.len() == MAX_SCANNED_BATCHES || cost > MAX_SCAN_COST {
                    return Err(StorageError::Indexing { height });
                }
                let (finalized, mut links) = (self.read_batch(height)?, Links::default());
                links.append_batch(
                    matches.member,
                    &finalized,
                    &self.store.history.owners.read(),
                )?;
                matches.add_links(&links, height.0..height.next().0);
                cost += compute_cost(&finalized);
            }
        }
        Ok(())
    }

    /// A time at or after that of the pruned `height`, whose successor is stored or has a page.
    fn find_timestamp_bound(&self, live: &LiveLog, height: Height) -> Result<u64> {
        let next = height.next();
        let read_timestamp =
            |segment: &Segment| Ok(segment.get_pages_from(next.0)[0].summary.timestamp_ms);
        match self.read_certificate(next) {
            Err(error @ StorageError::Pruned { .. }) => {
                live.log.read_segment(next.0, read_timestamp)?.ok_or(error)
            }
            certificate => Ok(certificate?.statement.timestamp_ms),
        }
    }
}

impl super::OwnLog {
    /// The links of the page that holds `height`, and the height after that page.
    fn read_links(&self, height: u64) -> Result<(Links, u64)> {
        let read = |segment: &Segment| {
            let page = &segment.get_pages_from(height)[0];
            Ok((segment.read_links(page)?, page.summary.heights.end))
        };
        self.read_segment(height, read)?.ok_or(StorageError::Indexing { height: Height(height) })
    }
}

impl LiveLog {
    /// Indexes some of the pages that are not indexed yet. Returns whether there was any work.
    pub(super) fn index_pages(&self, is_stopping: &AtomicBool) -> Result<bool> {
        let (covered, (_, indexed)) = (self.log.list_covered(), self.index.collect_all_parts());
        let Some(gap) = covered.iter().rev().find_map(|heights| indexed.gaps(heights).next())
        else {
            return self.index.merge_runs(is_stopping);
        };
        let (mut start, mut page_count, mut flushed) = (gap.start, 0, Ok(()));
        self.log.visit_pages(gap.start, Height(u64::MAX - 1), |segment, page| {
            let heights = start..page.summary.heights.end.min(gap.end);
            let (mut keys, mut kinds) = (Vec::new(), BTreeSet::new());
            if page.summary.has_links[Frame::Feed as usize] {
                let links = segment.read_links(page)?;
                visit_payments(self.log.member, &links, heights.clone(), |term, payment| {
                    keys.push((term.compute_key(), payment.height.0));
                    kinds.insert(term.get_kind());
                });
            }
            keys.extend(kinds.iter().map(|kind| (compute_payment_key(kind), heights.start)));
            (start, page_count) = (heights.end, page_count + 1);
            self.index.insert_keys(heights, keys);
            // An error of the index must not count as damage of the segment.
            flushed = self.index.flush_buffer(1, is_stopping);
            let is_done = flushed.is_err()
                || start == gap.end
                || page_count == MAX_STEP_PAGES
                || is_stopping.load(Ordering::Relaxed);
            Ok(if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        flushed?;
        self.index.merge_runs(is_stopping).map(|_| true)
    }
}

impl Term {
    fn compute_key(&self) -> u64 {
        compute_payment_key(&encode(self))
    }

    /// The variant and `has_key`. The index has a key for each kind of term in a page.
    fn get_kind(&self) -> [u8; 2] {
        match *self {
            Self::Reference(.., has_key) => [0, has_key.into()],
            Self::Amount(.., has_key) => [1, has_key.into()],
            Self::NormalizedReference(.., has_key) => [2, has_key.into()],
        }
    }
}

impl Matches {
    fn new(member: MemberIndex, queries: &[PaymentQuery]) -> Self {
        let mut terms = HashMap::new();
        for (query, has_key) in iproduct!(queries, [false, true]) {
            let mut add_term = |term, since_ms: u64| {
                let (earliest_ms, _) = terms.entry(term).or_insert((since_ms, BTreeMap::new()));
                *earliest_ms = since_ms.min(*earliest_ms);
            };
            match *query {
                PaymentQuery::Reference { to, ref reference } => {
                    add_term(Term::Reference(to, reference.clone(), has_key), 0);
                }
                PaymentQuery::NormalizedReference { to, ref reference } => {
                    add_term(Term::Reference(to, reference.clone(), has_key), 0);
                    add_term(Term::NormalizedReference(to, reference.clone(), has_key), 0);
                }
                PaymentQuery::Amount { to, amount, since_ms } => {
                    add_term(Term::Amount(to, amount, has_key), since_ms);
                }
                PaymentQuery::KeylessAmount { to, amount, since_ms } => {
                    add_term(Term::Amount(to, amount, false), since_ms);
                }
            }
        }
        Self { member, terms }
    }

    fn add_links(&mut self, links: &Links, heights: Range<u64>) {
        visit_payments(self.member, links, heights, |term, payment| {
            if let Some((since_ms, found)) = self.terms.get_mut(&term)
                && payment.timestamp_ms >= *since_ms
            {
                found.insert((payment.height, payment.transfer.index), payment.clone());
                if found.len() > MAX_MATCHES_PER_QUERY {
                    found.pop_first();
                }
            }
        });
    }

    fn into_sorted(self) -> Vec<PaymentMatch> {
        let matches = self.terms.into_values().flat_map(|(_, found)| found);
        BTreeMap::from_iter(matches).into_values().collect()
    }
}

/// Calls `visit` with each term of each payment in `heights` from an account of `member` or signed by it, outside a run.
fn visit_payments(
    member: MemberIndex,
    links: &Links,
    heights: Range<u64>,
    mut visit: impl FnMut(Term, &PaymentMatch),
) {
    let [keyed, rows] = [&links.keys, &links.rows].map(|lane| collect_requests(lane));
    for link in links.feed.iter().filter(|link| heights.contains(&link.height.0)) {
        for transfer in &link.entries {
            let request = (link.height, transfer.request.id);
            // A request with a row guard is in both lanes, and may hold the calls of programs.
            let is_signer = transfer.request.member == member;
            let has_key = is_signer && keyed.contains(&request);
            if !is_signer && transfer.get_payer() != Some(member)
                || !transfer.outcome.is_payment()
                || is_signer && !has_key && rows.contains(&request)
            {
                continue;
            }
            let reference = transfer.get_reference();
            let (to, amount) = (transfer.transfer.to, transfer.transfer.amount);
            let (height, timestamp_ms, transfer) =
                (link.height, link.timestamp_ms, transfer.clone());
            let payment = PaymentMatch { height, timestamp_ms, has_key, transfer };
            if reference != Reference::Number(0) {
                let text = reference.to_string();
                let normalized = normalize_reference(&text);
                if normalized != text {
                    visit(Term::NormalizedReference(to, normalized, has_key), &payment);
                }
                visit(Term::Reference(to, text, has_key), &payment);
            }
            visit(Term::Amount(to, amount, has_key), &payment);
        }
    }
}

fn collect_requests(lane: &[LaneLink<KeyedRequest>]) -> HashSet<(Height, RequestId)> {
    lane.iter()
        .flat_map(|link| link.entries.iter().map(|request| (link.height, request.id)))
        .collect()
}
