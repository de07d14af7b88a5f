//! The payments that programs have made without a check, as through `/v1/transfers` or a debit under a grant. There
//! may be any number of them, so the index has only their fingerprints. For those that a file shares, a check asks the
//! member's validator, and reads the verified feed unless that answer has a match for each.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_api::{
    MAX_MATCHES_PER_QUERY, MAX_PAYMENT_QUERIES, PaymentQuery, PaymentSearch, normalize_reference,
};
use silverbrook_types::{FeedTransfer, Height, Lane, LaneLink, Reference, Transfer};

use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::index::{ProgramHits, ProgramQuery, Progress};
use crate::matching::{Class, Rule, TransferSet, compute_amount_start_ms, iterate_queries};
use crate::record::{SavedTransfer, Source, compute_position};
use crate::{Index, Ledger, LedgerTime, PaymentFile, PaymentRow};

/// Of the payments with one fingerprint and class, the newest are kept.
const MAX_KEPT_PAYMENTS: usize = MAX_MATCHES_PER_QUERY;

pub(crate) struct ProgramPayments<'a> {
    file: &'a PaymentFile,
    /// Accepts the transfers that the caller may know of.
    is_visible: &'a dyn Fn(&Transfer) -> bool,
    /// For the fingerprint of each query of `file`, whether the payments of each [`Class`] are compared.
    fingerprints: OnceCell<HashMap<Fingerprint, [bool; Class::ALL.len()]>>,
    pub found: TransferSet,
    /// The ledger is read through this height.
    pub height: Height,
    /// The end of the history that could not be read.
    pub gap: Option<LedgerTime>,
    /// An older payment matches no row by its amount.
    pub amount_start_ms: u64,
}

/// Selects the unchecked payments of feed links, which it gets in ledger order.
#[derive(Default)]
pub(crate) struct UncheckedReader {
    /// The ascending positions of the operations of each call, in the page of the lane `keys` that was read last.
    calls: Vec<Range<i64>>,
    end: Height,
}

impl<'a> ProgramPayments<'a> {
    pub fn new(file: &'a PaymentFile, is_visible: &'a dyn Fn(&Transfer) -> bool) -> Self {
        let (fingerprints, found) = Default::default();
        Self {
            file,
            is_visible,
            fingerprints,
            found,
            height: Height(0),
            gap: None,
            amount_start_ms: 0,
        }
    }

    /// The next read starts at genesis.
    pub fn clear_payments(&mut self) {
        (self.found, self.height, self.gap) = Default::default();
    }

    /// Whether `saved` is visible, and can match by its fingerprints. No file has read the references of two
    /// commands, so those must be identical, unless release 1 has stored one as a number.
    pub fn is_comparable(&self, saved: &SavedTransfer) -> bool {
        let is_identical = |row: &PaymentRow| row.reference == saved.get_reference();
        (self.is_visible)(&saved.transfer)
            && (self.file.call_class.is_none()
                || saved.get_class().is_row()
                || saved.is_from_release_1()
                || self.file.rows.iter().any(is_identical))
    }

    /// Whether a query of the file finds `saved`, whatever its age.
    pub fn may_match(&self, saved: &SavedTransfer) -> bool {
        saved.list_fingerprints().into_iter().any(|it| self.is_searched(it, saved.get_class()))
    }

    fn is_searched(&self, fingerprint: Fingerprint, class: Class) -> bool {
        self.get_fingerprints().get(&fingerprint).is_some_and(|flags| flags[class as usize])
    }

    fn get_fingerprints(&self) -> &HashMap<Fingerprint, [bool; Class::ALL.len()]> {
        self.fingerprints.get_or_init(|| {
            let mut fingerprints = HashMap::<_, [bool; Class::ALL.len()]>::new();
            for (query, _) in
                self.file.payments.iter().flat_map(|it| iterate_queries(self.file, it))
            {
                let flags = fingerprints.entry(query.fingerprint).or_default();
                for other in Class::ALL {
                    flags[other as usize] |= query.class.is_compared(other, query.rule);
                }
            }
            fingerprints
        })
    }

    /// Reads the heights through `end`, which `index` has. Returns whether it found a new match or a gap.
    pub async fn read_new_payments(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        end: Height,
    ) -> Result<bool> {
        let Progress { program_height, migrated_height, .. } = index.read_progress()?;
        // Otherwise an earlier call has stopped at a gap.
        if program_height >= self.height {
            index.advance_program_height(ledger, end).await?;
        }
        let mut has_changed = false;
        // Only an amount finds the payments that a migrated index lacks.
        if self.height < migrated_height && self.is_compared_by_amount() {
            let heights = (self.height, migrated_height);
            has_changed = self.search_feed(ledger, index, heights, &|_| true).await?;
            let start_ms = compute_amount_start_ms(&ledger.get_clock(), ledger.get_time_ms());
            self.gap.take_if(|gap| gap.timestamp_ms < start_ms);
            self.height = migrated_height;
        }
        let (hits, program_height) = index.find_program_hits(self.height, || {
            let queries = self.file.payments.iter().flat_map(|it| iterate_queries(self.file, it));
            // The payment of a program has no id.
            let queries = queries.map(|it| it.0).filter(|query| !query.rule.compares_ids());
            (queries.cartesian_product([Class::Keyed, Class::Keyless]))
                .filter(|&(query, class)| query.class.is_compared(class, query.rule))
                .map(|(query, class)| (query.fingerprint, class))
                .collect()
        })?;
        has_changed |= self.search_hits(ledger, index, hits, end).await?;
        let after = self.height.max(program_height);
        has_changed |= self.search_feed(ledger, index, (after, end), &|_| true).await?;
        self.height = self.height.max(end);
        Ok(has_changed)
    }

    /// Finds the newest payment through `end` for each query of `hits`. Returns whether it found a match or a gap.
    async fn search_hits(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        mut hits: Vec<ProgramHits>,
        end: Height,
    ) -> Result<bool> {
        if hits.is_empty() {
            return Ok(false);
        }
        let rows = self.file.rows.iter();
        let amounts: HashSet<_> = rows.map(|row| Fingerprint::from_amount(&row.transfer)).collect();
        let amount_start_ms = self.amount_start_ms;
        let is_recent = |(fingerprint, _): &ProgramQuery, time: LedgerTime| {
            time.timestamp_ms >= amount_start_ms || !amounts.contains(fingerprint)
        };
        hits.retain_mut(|ProgramHits { after, last, queries }| {
            queries.retain(|query| is_recent(query, *last));
            !queries.is_empty() && *after < end
        });
        let Some(first) = hits.first() else { return Ok(false) };
        let earlier = self.found.0.clone();
        let answer = self.search_validator(ledger, index, (first.after, end)).await?;
        let mut has_changed = answer == Some(true);

        // A payment that the validator names has the effect of any that it omits, unless a plan may disregard it.
        let checked_height = self.file.get_origin_heights().map_or(Height(0), |heights| heights.1);
        let mut unanswered = HashSet::new();
        for ProgramHits { after, queries, .. } in &hits {
            unanswered.extend(queries.iter().copied().filter(|query| {
                let newest = self.found.0.get(query).and_then(|payments| payments.last());
                newest.is_none_or(|saved| {
                    saved.time.height <= checked_height.max(*after) || !is_recent(query, saved.time)
                })
            }));
        }
        for query in &unanswered {
            self.found.0.remove(query);
            self.found.0.extend(earlier.get(query).map(|payments| (*query, payments.clone())));
        }
        let is_unanswered = |query: &ProgramQuery| unanswered.contains(query);
        for hit in hits.iter().filter(|hit| hit.queries.iter().any(is_unanswered)) {
            let heights = (hit.after, hit.last.height.min(end));
            has_changed |= self.search_feed(ledger, index, heights, &is_unanswered).await?;
        }
        Ok(has_changed)
    }

    /// Whether a row can match a keyed payment by its amount.
    pub fn is_compared_by_amount(&self) -> bool {
        let mut classes = (self.file.payments.iter())
            .flat_map(|it| it.rows.clone().map(|row_index| self.file.get_class(it, row_index)));
        classes.any(|class| class.is_compared(Class::Keyed, Rule::Amount))
    }

    /// Asks only for the classes of payments that a row is compared with, since the validator reads every hit.
    fn list_queries(&self) -> Vec<PaymentQuery> {
        let (file, since_ms) = (self.file, self.amount_start_ms);
        let rows = file.payments.iter().flat_map(|payment| {
            payment.rows.clone().map(|index| (&file.rows[index], file.get_class(payment, index)))
        });
        let queries = rows.flat_map(|(row, class)| {
            let Transfer { to, amount, .. } = row.transfer;
            let by_amount = if class.is_compared(Class::Keyed, Rule::Amount) {
                Some(PaymentQuery::Amount { to, amount, since_ms })
            } else {
                class.is_row().then_some(PaymentQuery::KeylessAmount { to, amount, since_ms })
            };
            let text = (row.reference != Reference::default()).then(|| row.reference.to_string());
            let by_reference = text.map(|reference| match class.is_row() {
                true => PaymentQuery::NormalizedReference {
                    to,
                    reference: normalize_reference(&reference),
                },
                false => PaymentQuery::Reference { to, reference },
            });
            by_amount.into_iter().chain(by_reference)
        });
        queries.unique().collect()
    }

    /// Returns whether it found a payment above `after`. `None` if the member's validator gives no complete answer.
    async fn search_validator(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        (after, end): (Height, Height),
    ) -> Result<Option<bool>> {
        // For a large file, a few new heights take fewer calls than its queries.
        if end.0 - after.0 < (self.file.rows.len() / MAX_PAYMENT_QUERIES) as u64 {
            return Ok(None);
        }
        let queries = self.list_queries();
        let answer = ledger.find_payments(&PaymentSearch { after, min_height: end, queries }).await;
        let Some(answer) = answer.ok().filter(|it| it.gap.is_none_or(|gap| gap.0 <= after)) else {
            return Ok(None);
        };
        // The count of each fingerprint and class, and whether one of those payments is kept.
        let (mut found, mut counts) = (Vec::new(), HashMap::<_, (usize, bool)>::new());
        for payment in answer.matches {
            let time = LedgerTime { height: payment.height, timestamp_ms: payment.timestamp_ms };
            let source = match payment.has_key {
                _ if payment.transfer.request.member != ledger.member() => Source::Debit,
                true => Source::Program,
                false => Source::KeylessProgram,
            };
            let saved = SavedTransfer::new(time, payment.transfer, source);
            let is_kept = time.height <= end
                && self.is_comparable(&saved)
                && index.find_transfer(saved.get_position())?.is_none();
            for fingerprint in saved.list_fingerprints() {
                let (count, has_kept) = counts.entry((fingerprint, saved.get_class())).or_default();
                (*count, *has_kept) = (*count + 1, *has_kept || is_kept);
            }
            found.extend(is_kept.then_some(saved));
        }
        // A full answer without a kept payment may hide an older one.
        let is_truncated = counts.into_iter().any(|((fingerprint, class), (count, has_kept))| {
            count >= MAX_MATCHES_PER_QUERY && !has_kept && self.is_searched(fingerprint, class)
        });
        let insert_all =
            || found.into_iter().filter(|it| self.insert_payment(it, &|_| true)).count() > 0;
        Ok((!is_truncated).then(insert_all))
    }

    /// Returns whether it found a gap, or a payment with a query that `is_selected` accepts.
    async fn search_feed(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        (mut after, end): (Height, Height),
        is_selected: &dyn Fn(&ProgramQuery) -> bool,
    ) -> Result<bool> {
        let (mut reader, mut has_changed) = (UncheckedReader::default(), false);
        while after < end {
            let page = ledger.read_feed(after, None).await?;
            has_changed |= page.gap.is_some();
            (self.gap, after) = (page.gap.or(self.gap), page.end.height.min(end));
            for link in page.links.into_iter().filter(|link| link.height <= end) {
                for saved in reader.list_payments(ledger, index, link).await? {
                    has_changed |= self.insert_payment(&saved, is_selected);
                }
            }
        }
        Ok(has_changed)
    }

    /// Returns whether `saved` may match a row that no earlier payment does. Otherwise a program that repeats one
    /// amount would make a run plan again for as long as it pays.
    fn insert_payment(
        &mut self,
        saved: &SavedTransfer,
        is_selected: &dyn Fn(&ProgramQuery) -> bool,
    ) -> bool {
        if !self.is_comparable(saved) {
            return false;
        }
        let checked_height = self.file.get_origin_heights().map(|heights| heights.1);
        let (class, mut is_new_match) = (saved.get_class(), false);
        for fingerprint in saved.list_fingerprints() {
            if self.is_searched(fingerprint, class) && is_selected(&(fingerprint, class)) {
                let list = self.found.0.entry((fingerprint, class)).or_default();
                // A plan disregards the older ones.
                is_new_match |= list.last().is_none_or(|last| {
                    Some(last.time.height) <= checked_height
                        || last.time.timestamp_ms < self.amount_start_ms
                });
                list.drain(..list.len().saturating_sub(MAX_KEPT_PAYMENTS - 1));
                list.push(Rc::new(saved.clone()));
            }
        }
        is_new_match
    }
}

impl UncheckedReader {
    /// The payments by or from the member in `link` that `index` lacks.
    pub async fn list_payments(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        link: LaneLink<FeedTransfer>,
    ) -> Result<Vec<SavedTransfer>> {
        let (time, member) = (LedgerTime::from(&link), ledger.member());
        let (stored, mut payments) = (index.list_positions(time.height)?, Vec::new());
        for entry in link.entries.into_iter().filter(|entry| entry.outcome.is_payment()) {
            let source = if stored.contains(&compute_position(time.height, entry.index)) {
                continue;
            } else if entry.request.member == member {
                match self.has_key(ledger, time.height, entry.index).await? {
                    true => Source::Program,
                    false => Source::KeylessProgram,
                }
            } else if entry.get_payer() == Some(member) {
                Source::Debit
            } else {
                continue;
            };
            payments.push(SavedTransfer::new(time, entry, source));
        }
        Ok(payments)
    }

    /// Whether the operation at `index` of `height` is in a call with a key. `height` is finalized, and never
    /// decreases between two calls.
    async fn has_key(&mut self, ledger: &impl Ledger, height: Height, index: u32) -> Result<bool> {
        while self.end < height {
            let page = ledger.read_lane(Lane::Keys, height.previous(), Duration::ZERO).await?;
            let calls = page.links.iter().flat_map(|link| {
                link.entries.iter().flat_map(|request| &request.calls).map(|call| {
                    let start = compute_position(link.height, call.first_index);
                    start..start + call.outcomes.len() as i64
                })
            });
            *self = Self { calls: calls.collect(), end: page.end.height };
        }
        let position = compute_position(height, index);
        let call = self.calls.get(self.calls.partition_point(|call| call.end <= position));
        Ok(call.is_some_and(|call| call.contains(&position)))
    }
}
