//! Whether a new payment matches an earlier one.
//!
//! Two payments match if they have:
//! 1. the same id, ignoring ASCII case;
//! 2. the same payee and reference, unless both have strict ids or both have keys; or
//! 3. the same payee and amount within 65 days, if one is a row, and one has neither a strict id nor a key.
//!
//! If one is a row, both references are compared as a payments file reads them. Two strict ids do not exempt
//! their rows from rules 2 and 3 if one may be the other, truncated with its file.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::rc::Rc;

use itertools::Itertools;
use silverbrook_types::{Height, LedgerClock, Reference, Transfer};

use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::payment::Payment;
use crate::record::SavedTransfer;
use crate::row_id::compute_key_fingerprint;
use crate::{Index, PaymentFile, PaymentRow};

const AMOUNT_WINDOW_MS: u64 = 65 * 86_400_000;

/// What identifies a payment. The index stores these values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Class {
    /// A file's row without a strict id.
    Row = 0,
    StrictRow = 1,
    /// A transfer under a key that its caller chose.
    Keyed = 2,
    Keyless = 3,
}

/// In decreasing order of evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rule {
    Id,
    /// Formats 3 and 4 recorded only the letters and numbers of some ids.
    IdSpelling,
    Reference,
    /// Release 1 stored a reference as a number, without its leading zeros.
    Release1Reference,
    Amount,
    /// Rule 2, or without a reference rule 3, for two strict ids of which one may be a truncation of the other.
    TruncatedId,
}

#[derive(Clone)]
pub(crate) struct Match {
    pub row_index: usize,
    pub rule: Rule,
    pub saved: Rc<SavedTransfer>,
}

/// A search, which all rows with the same parameters share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Query {
    pub fingerprint: Fingerprint,
    pub rule: Rule,
    pub class: Class,
    /// The user has already decided about the payments through this height.
    after: Height,
}

/// Payments that are not searched in the index, in ledger order.
#[derive(Default)]
pub(crate) struct TransferSet(pub HashMap<(Fingerprint, Class), Vec<Rc<SavedTransfer>>>);

/// Compares the payments of `file` with those of `index` and `others` that `is_included` accepts.
pub(crate) struct Matcher<'a> {
    pub file: &'a PaymentFile,
    pub index: Option<&'a Index>,
    pub others: &'a TransferSet,
    pub is_included: &'a dyn Fn(&SavedTransfer) -> bool,
    /// Leaves only rule 1.
    pub is_repeat: bool,
    /// Rule 3 disregards the payments with an earlier timestamp.
    pub amount_start_ms: u64,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Row, Self::StrictRow, Self::Keyed, Self::Keyless];

    pub fn is_row(self) -> bool {
        matches!(self, Self::Row | Self::StrictRow)
    }

    pub fn is_compared(self, other: Self, rule: Rule) -> bool {
        let has_row = self.is_row() || other.is_row();
        let is_identified = |class| matches!(class, Self::StrictRow | Self::Keyed);
        match rule {
            Rule::Id | Rule::IdSpelling => true,
            Rule::Reference | Rule::Release1Reference => self != other || !is_identified(self),
            Rule::Amount => has_row && !(is_identified(self) && is_identified(other)),
            Rule::TruncatedId => self == Self::StrictRow && other == Self::StrictRow,
        }
    }
}

impl Rule {
    /// Whether this is rule 1, which no flag waives.
    pub fn compares_ids(self) -> bool {
        matches!(self, Self::Id | Self::IdSpelling)
    }
}

impl TransferSet {
    pub fn new<'a>(transfers: impl IntoIterator<Item = &'a SavedTransfer>) -> Self {
        let entries = transfers.into_iter().flat_map(|saved| {
            let (class, shared) = (saved.get_class(), Rc::new(saved.clone()));
            saved.list_fingerprints().into_iter().map(move |it| ((it, class), shared.clone()))
        });
        Self(entries.into_group_map())
    }
}

impl Matcher<'_> {
    /// For each row of `payments` that has a match, in file order, the newest one under its first rule.
    pub fn find_matches(&self, payments: &[&Payment]) -> Result<Vec<Match>> {
        let queries = || payments.iter().flat_map(|payment| iterate_queries(self.file, payment));
        let (rows, matches) = (&self.file.rows, self.run_queries(queries())?);
        // Such a number counts the rows of each file, so a paid row may be in this one under another.
        let is_reused_number = |Match { row_index, rule, saved }: &Match| {
            let row = &rows[*row_index];
            *rule == Rule::Id && row.has_numeric_id() && !saved.is_identical(row)
        };
        if !matches.iter().any(is_reused_number) {
            return Ok(matches);
        }
        self.run_queries(queries().map(|(query, row_index)| {
            let class = if rows[row_index].has_numeric_id() { Class::Row } else { query.class };
            (Query { class, ..query }, row_index)
        }))
    }

    fn run_queries(&self, queries: impl Iterator<Item = (Query, usize)>) -> Result<Vec<Match>> {
        let mut queries =
            queries.filter(|(query, _)| !self.is_repeat || query.rule.compares_ids()).collect_vec();
        queries.sort_unstable();
        if let Some(index) = self.index {
            index.check_fingerprints(queries.iter().map(|(query, _)| query.fingerprint))?;
        }
        let (mut matches, mut next_stored) = (Vec::new(), Some(Fingerprint(i64::MIN)));
        let is_shared =
            |left: &Query, right: &Query| left == right && left.rule != Rule::TruncatedId;
        for rows in queries.chunk_by(|left, right| is_shared(&left.0, &right.0)) {
            let query = rows[0].0;
            if let Some(index) = self.index
                && next_stored.is_some_and(|stored| stored < query.fingerprint)
            {
                next_stored = index.seek_fingerprint(query.fingerprint)?;
            }
            let index = self.index.filter(|_| next_stored == Some(query.fingerprint));
            if let Some(saved) = self.find_newest(rows[0], index)? {
                let create_match =
                    |&(_, row_index)| Match { row_index, rule: query.rule, saved: saved.clone() };
                matches.extend(rows.iter().map(create_match));
            }
        }
        matches.sort_by_key(|found| (found.row_index, found.rule));
        matches.dedup_by_key(|found| found.row_index);
        Ok(matches)
    }

    fn find_newest(
        &self,
        (query, row_index): (Query, usize),
        index: Option<&Index>,
    ) -> Result<Option<Rc<SavedTransfer>>> {
        let has_window = query.rule == Rule::Amount
            || query.rule == Rule::TruncatedId
                && self.file.rows[row_index].reference == Reference::default();
        let is_in_range = |saved: &SavedTransfer| {
            (query.rule == Rule::Id || saved.time.height > query.after)
                && (!has_window || saved.time.timestamp_ms >= self.amount_start_ms)
        };
        let is_match = |saved: &SavedTransfer| {
            (query.rule != Rule::Release1Reference || saved.is_from_release_1())
                && (query.rule != Rule::TruncatedId || self.may_have_same_id(row_index, saved))
                && (self.is_included)(saved)
        };
        let mut found = Vec::new();
        for class in Class::ALL.into_iter().filter(|&it| query.class.is_compared(it, query.rule)) {
            let others = self.others.0.get(&(query.fingerprint, class)).into_iter().flatten();
            found.extend(others.rev().find(|it| is_in_range(it) && is_match(it)).cloned());
            let Some(index) = index else { continue };
            index.visit_transfers(query.fingerprint, class, |saved| {
                if !is_in_range(&saved) {
                    return ControlFlow::Break(());
                } else if !is_match(&saved) {
                    return ControlFlow::Continue(());
                }
                found.push(Rc::new(saved));
                ControlFlow::Break(())
            })?;
        }
        Ok(found.into_iter().max_by_key(|saved| saved.get_position()))
    }

    /// Whether the strict id of the row or of `saved` may be a truncation of the other. A file that ends in its last
    /// id has that row's whole reference.
    fn may_have_same_id(&self, row_index: usize, saved: &SavedTransfer) -> bool {
        let PaymentFile { rows, payments, .. } = self.file;
        let payment = &payments[payments.partition_point(|it| it.rows.end <= row_index)];
        let (row, saved_length) = (&rows[row_index], saved.get_id_length());
        let is_saved_truncated = (row.id.as_deref().zip(saved.get_exact_id()))
            .is_some_and(|(text, id)| saved_length.is_truncation_of(id.fingerprint, text));
        // Otherwise one payment of an earlier release would match a standing order for good.
        let is_comparable =
            saved_length.is_known() || saved.time.timestamp_ms >= self.amount_start_ms;
        let is_row_truncated = payment.get_id_length(row_index).may_be_truncation_of(saved_length);
        saved.get_reference() == row.reference
            && is_comparable
            && (is_saved_truncated || is_row_truncated)
    }
}

/// The first timestamp within the 65 days of rule 3, at the timestamp `now_ms`. A time repair leaves timestamps
/// ahead of Unix time.
pub(crate) fn compute_amount_start_ms(clock: &LedgerClock, now_ms: u64) -> u64 {
    clock.to_timestamp_ms(clock.to_unix_ms(now_ms).saturating_sub(AMOUNT_WINDOW_MS))
}

/// Each query of each row of `payment`, with the row's index.
pub(crate) fn iterate_queries(
    file: &PaymentFile,
    payment: &Payment,
) -> impl Iterator<Item = (Query, usize)> {
    let after = file.get_checked_height(payment);
    payment.rows.clone().flat_map(move |row_index| {
        let PaymentRow { transfer, reference, id, .. } = &file.rows[row_index];
        let by_amount = Fingerprint::from_amount(transfer);
        let mut searches = vec![(by_amount, Rule::Amount)];
        let by_reference = Fingerprint::from_reference(transfer, reference);
        searches.extend(by_reference.map(|it| (it, Rule::Reference)));
        let by_number = find_release_1_fingerprint(transfer, reference);
        searches.extend(by_number.map(|it| (it, Rule::Release1Reference)));
        if let Some((id, text)) = payment.get_row_id(row_index).zip(id.as_deref()) {
            let by_id = [id.recorded.fingerprint, compute_key_fingerprint(id.key)];
            searches.extend(by_id.map(|it| (it, Rule::Id)));
            searches.extend(id.list_spellings(text).into_iter().map(|it| (it, Rule::IdSpelling)));
            let by_contents = by_reference.unwrap_or(by_amount);
            if id.length.may_be_truncated() {
                searches.push((by_contents, Rule::TruncatedId));
            } else if id.recorded.is_strict {
                searches.push((by_contents.mark_truncated_id(), Rule::TruncatedId));
            }
        }
        let class = file.get_class(payment, row_index);
        (searches.into_iter())
            .map(move |(fingerprint, rule)| (Query { fingerprint, rule, class, after }, row_index))
    })
}

fn find_release_1_fingerprint(transfer: &Transfer, reference: &Reference) -> Option<Fingerprint> {
    let Reference::Text(text) = reference else { return None };
    Fingerprint::from_reference(transfer, &Reference::Number(text.as_str().parse().ok()?))
}
