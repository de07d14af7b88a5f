//! The payments that programs have made without a check, as through `/v1/transfers` or a debit under a grant. There may be any
//! number of them, so no host stores them. A check asks the member's validator for those that may match
//! its file, or else reads the verified feed.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_api::{
    MAX_MATCHES_PER_QUERY, MAX_PAYMENT_QUERIES, PaymentQuery, PaymentSearch, normalize_reference,
};
use silverbrook_types::{Height, Lane, Reference, RequestId, Transfer};

use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::index::Progress;
use crate::matching::{Class, Rule, TransferSet, compute_amount_start_ms, iterate_queries};
use crate::record::{SavedTransfer, Source};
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

/// The page of the lane `keys` that was read last.
#[derive(Default)]
struct KeyedRequests {
    requests: BTreeSet<(Height, RequestId)>,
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
        let fingerprints = self.fingerprints.get_or_init(|| {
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
        });
        fingerprints.get(&fingerprint).is_some_and(|flags| flags[class as usize])
    }

    /// Reads the heights through `end`, which `index` has. Returns whether it found a new match or a gap.
    pub async fn read_new_payments(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        end: Height,
    ) -> Result<bool> {
        // Otherwise an earlier call has stopped below an unchecked payment or a gap.
        if index.read_progress()?.program_height >= self.height {
            index.advance_program_height(ledger, end).await?;
        }
        let Progress { program_height, migrated_height, .. } = index.read_progress()?;
        let mut has_changed = false;
        // Only an amount finds the payments that a migrated index lacks.
        if self.height < migrated_height && self.is_compared_by_amount() {
            has_changed = self.search_heights(ledger, index, self.height, migrated_height).await?;
            let start_ms = compute_amount_start_ms(&ledger.get_clock(), ledger.get_time_ms());
            self.gap.take_if(|gap| gap.timestamp_ms < start_ms);
            self.height = migrated_height;
        }
        let after = self.height.max(program_height);
        if after < end {
            has_changed |= self.search_heights(ledger, index, after, end).await?;
            self.height = end;
        }
        Ok(has_changed)
    }

    /// Whether a row can match a keyed payment by its amount.
    fn is_compared_by_amount(&self) -> bool {
        let mut classes = (self.file.payments.iter())
            .flat_map(|it| it.rows.clone().map(|row_index| self.file.get_class(it, row_index)));
        classes.any(|class| class.is_compared(Class::Keyed, Rule::Amount))
    }

    /// Returns whether it found a payment or a gap.
    async fn search_heights(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        after: Height,
        end: Height,
    ) -> Result<bool> {
        // For a large file, a few new heights take fewer calls than its queries.
        let is_feed_shorter = end.0 - after.0 < (self.file.rows.len() / MAX_PAYMENT_QUERIES) as u64;
        let found = match is_feed_shorter {
            true => None,
            false => self.search_validator(ledger, index, after, end).await?,
        };
        match found {
            Some(found) => {
                Ok(found.into_iter().filter(|it| self.insert_payment(it.clone())).count() > 0)
            }
            None => self.search_feed(ledger, index, after, end).await,
        }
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

    /// `None` if the member's validator gives no complete answer.
    async fn search_validator(
        &self,
        ledger: &impl Ledger,
        index: &Index,
        after: Height,
        end: Height,
    ) -> Result<Option<Vec<SavedTransfer>>> {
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
        Ok((!is_truncated).then_some(found))
    }

    /// Returns whether it found a payment or a gap.
    async fn search_feed(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        mut after: Height,
        end: Height,
    ) -> Result<bool> {
        let (mut keyed, mut has_changed) = (KeyedRequests::default(), false);
        while after < end {
            let page = ledger.read_feed(after, None).await?;
            has_changed |= page.gap.is_some();
            (self.gap, after) = (page.gap.or(self.gap), page.end.height.min(end));
            for link in page.links.into_iter().filter(|link| link.height <= end) {
                let (time, mut run_request) = (LedgerTime::from(&link), None);
                for entry in link.entries {
                    let (id, is_own) = (entry.request.id, entry.request.member == ledger.member());
                    let is_debit = !is_own && entry.get_payer() == Some(ledger.member());
                    // Whatever matches it with a key does so without one.
                    let saved = SavedTransfer::new(time, entry, Source::KeylessProgram);
                    if is_debit {
                        has_changed |=
                            self.insert_payment(SavedTransfer { source: Source::Debit, ..saved });
                        continue;
                    } else if !is_own || run_request == Some(id) || !self.may_match(&saved) {
                        continue;
                    } else if let Some(indexed) = index.find_transfer(saved.get_position())? {
                        run_request = indexed.get_run().and(Some(id));
                        continue;
                    }
                    let source = match keyed.has_request(ledger, time.height, id).await? {
                        true => Source::Program,
                        false => Source::KeylessProgram,
                    };
                    has_changed |= self.insert_payment(SavedTransfer { source, ..saved });
                }
            }
        }
        Ok(has_changed)
    }

    /// Returns whether `saved` may match a row that no earlier payment does. Otherwise a program that repeats one
    /// amount would make a run plan again for as long as it pays.
    fn insert_payment(&mut self, saved: SavedTransfer) -> bool {
        if !self.is_comparable(&saved) {
            return false;
        }
        let checked_height = self.file.get_origin_heights().map(|heights| heights.1);
        let (class, saved, mut is_new_match) = (saved.get_class(), Rc::new(saved), false);
        for fingerprint in saved.list_fingerprints() {
            if self.is_searched(fingerprint, class) {
                let list = self.found.0.entry((fingerprint, class)).or_default();
                // A plan disregards the older ones.
                is_new_match |= list.last().is_none_or(|last| {
                    Some(last.time.height) <= checked_height
                        || last.time.timestamp_ms < self.amount_start_ms
                });
                list.drain(..list.len().saturating_sub(MAX_KEPT_PAYMENTS - 1));
                list.push(saved.clone());
            }
        }
        is_new_match
    }
}

impl KeyedRequests {
    /// `height` is finalized, and never decreases between two calls.
    async fn has_request(
        &mut self,
        ledger: &impl Ledger,
        height: Height,
        id: RequestId,
    ) -> Result<bool> {
        while self.end < height {
            let page = ledger.read_lane(Lane::Keys, height.previous(), Duration::ZERO).await?;
            let links = page.links.iter();
            let requests =
                links.flat_map(|link| link.entries.iter().map(|it| (link.height, it.id)));
            *self = Self { requests: requests.collect(), end: page.end.height };
        }
        Ok(self.requests.contains(&(height, id)))
    }
}
