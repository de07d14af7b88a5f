//! Pairs rows one to one with the transfers that they resemble.
//!
//! Invariant: a row is in neither a pair nor a conflict only if every candidate that it resembles
//! clearly belongs to another row, so the order of the rows does not decide what is paid.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;
use silverbrook_types::{AccountId, Amount};

use crate::PaymentFile;
use crate::comparison::{
    Omission, Query, compare_row, has_other_id, has_related_reference, iterate_queries,
};
use crate::fingerprint::FingerprintKind;
use crate::payment::Payment;
use crate::record::SavedTransfer;
use crate::reference::{Match, list_month_abbreviations};
use crate::similarity::Findings;

/// A row is compared with this many results of a query for a pair. The others can only refuse it.
const MAX_PAIRING_ATTEMPTS: usize = 16;

/// The results of each query. The last of a list is preferred.
pub(crate) type Candidates = HashMap<Query, Vec<Rc<SavedTransfer>>>;

/// What relates the row and the transfer of a pair, from the strongest to the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Id,
    Reference,
    AmountAndRelatedReference,
    Amount,
}

/// A payment, with the index of a row for each query that has results.
struct Hits<'a> {
    payment: &'a Payment,
    queries: Vec<(usize, Query)>,
}

type CreditKey = (Query, AccountId, Amount);
/// Ends with an item of [`list_month_abbreviations`].
type MonthKey = (Query, Amount, String, bool);

struct Pairing<'a> {
    file: &'a PaymentFile,
    by_credit: HashMap<CreditKey, Vec<Rc<SavedTransfer>>>,
    /// The row and the evidence of each paired transfer, by its position.
    paired: HashMap<i64, (usize, Evidence)>,
}

/// Stronger evidence is used first, so that no row takes the transfer with another's reference.
pub(crate) fn pair_payments(
    file: &PaymentFile,
    payments: &[&Payment],
    candidates: &Candidates,
) -> Findings {
    let mut findings = Findings::default();
    if candidates.is_empty() {
        return findings;
    }
    let results = candidates.iter().flat_map(|(&query, transfers)| {
        let get_key =
            move |saved: &SavedTransfer| (query, saved.transfer.to, saved.transfer.amount);
        transfers.iter().map(move |saved| (get_key(saved), saved.clone()))
    });
    let mut pairing = Pairing { file, by_credit: results.into_group_map(), paired: HashMap::new() };
    let hits = payments.iter().map(|&payment| {
        let queries = iterate_queries(file, payment);
        Hits { payment, queries: queries.filter(|(_, it)| candidates.contains_key(it)).collect() }
    });
    let mut unpaired = hits.filter(|hits| !hits.queries.is_empty()).collect_vec();
    let mut paired = Vec::new();
    for evidence in
        [Evidence::Id, Evidence::Reference, Evidence::AmountAndRelatedReference, Evidence::Amount]
    {
        let newly_paired = unpaired.extract_if(.., |hits| {
            pairing.pair_rows(hits, evidence).map(|pairs| findings.pairs.extend(pairs)).is_some()
        });
        paired.extend(newly_paired.map(|hits| (hits, evidence)));
    }
    if !unpaired.is_empty() {
        findings.conflicts = pairing.list_conflicts(candidates, &paired, &unpaired);
    }
    findings.pairs.sort_by_key(|&(row_index, _)| row_index);
    findings
}

/// Any number of unrelated words may share the fingerprint of a month, so a row looks up its own among them.
fn group_months(candidates: &Candidates) -> HashMap<MonthKey, Vec<&Rc<SavedTransfer>>> {
    let results = (candidates.iter().filter(|(query, _)| query.omission == Omission::MonthSuffix))
        .flat_map(|(&query, transfers)| transfers.iter().map(move |saved| (query, saved)));
    let entries = results.flat_map(|(query, saved)| {
        list_month_abbreviations(&saved.get_reference()).into_iter().map(
            move |(word, has_century)| ((query, saved.transfer.amount, word, has_century), saved),
        )
    });
    entries.into_group_map()
}

impl Pairing<'_> {
    /// Pairs all rows of a payment, or none.
    fn pair_rows(
        &mut self,
        hits: &Hits,
        evidence: Evidence,
    ) -> Option<Vec<(usize, Rc<SavedTransfer>)>> {
        let (rows, mut taken) = (hits.payment.rows.clone(), Vec::new());
        for &(row_index, query) in &hits.queries {
            if taken.len() == row_index - rows.start
                && let Some((key, index)) = self.find_pair(hits.payment, row_index, query, evidence)
            {
                let saved = self.by_credit.entry(key).or_default().remove(index);
                self.paired.insert(saved.get_position(), (row_index, evidence));
                taken.push((key, saved));
            }
        }
        if taken.len() == rows.len() {
            return Some(rows.zip(taken.into_iter().map(|(_, saved)| saved)).collect());
        }
        for (key, saved) in taken.into_iter().rev() {
            self.paired.remove(&saved.get_position());
            self.by_credit.entry(key).or_default().push(saved);
        }
        None
    }

    /// Locates an unpaired result of `query` that may stand for the row, on `evidence` or better.
    fn find_pair(
        &mut self,
        payment: &Payment,
        row_index: usize,
        query: Query,
        evidence: Evidence,
    ) -> Option<(CreditKey, usize)> {
        // An abbreviated month only refuses a row.
        if query.omission == Omission::MonthSuffix {
            return None;
        }
        let (row, kind) = (&self.file.rows[row_index], query.fingerprint.kind());
        let best_evidence = match kind {
            FingerprintKind::Id => Evidence::Id,
            FingerprintKind::Reference => Evidence::Reference,
            FingerprintKind::Amount => Evidence::AmountAndRelatedReference,
        };
        let key = (query, row.transfer.to, row.transfer.amount);
        let transfers = self.by_credit.get_mut(&key).filter(|_| best_evidence <= evidence)?;
        let is_paired = |saved: &SavedTransfer| self.paired.contains_key(&saved.get_position());
        while transfers.pop_if(|saved| is_paired(saved)).is_some() {}
        // The id of a linked group's first row also finds the group's other rows.
        let unpaired = transfers.iter().enumerate().rev().filter(|(_, saved)| {
            !(is_paired(saved)
                || kind == FingerprintKind::Id && has_other_id(payment, row_index, saved))
        });
        let (index, _) =
            unpaired.take(MAX_PAIRING_ATTEMPTS).find(|(_, saved)| {
                match compare_row(self.file, payment, row_index, kind, saved) {
                    Some(Match::Close) => {
                        kind != FingerprintKind::Amount
                            || evidence == Evidence::Amount
                            || has_related_reference(&row.reference, saved)
                    }
                    Some(Match::Rewritten) => evidence >= Evidence::AmountAndRelatedReference,
                    Some(Match::Loose) | None => false,
                }
            })?;
        Some((key, index))
    }

    /// The rows of `unpaired` that resemble a transfer which is in no pair, or in an ambiguous one: its
    /// row could have taken another transfer, or has no better claim to this one.
    fn list_conflicts(
        &mut self,
        candidates: &Candidates,
        paired: &[(Hits, Evidence)],
        unpaired: &[Hits],
    ) -> Vec<(usize, Rc<SavedTransfer>)> {
        let mut rows_with_alternative = HashSet::new();
        for (Hits { payment, queries }, evidence) in paired {
            for &(row_index, query) in queries {
                if self.find_pair(payment, row_index, query, *evidence).is_some() {
                    rows_with_alternative.insert(row_index);
                }
            }
        }
        let (rows, mut conflicts, mut results) = (&self.file.rows, Vec::new(), HashMap::new());
        let months = group_months(candidates);
        for Hits { payment, queries } in unpaired {
            for &(row_index, query) in queries {
                let (row, kind) = (&rows[row_index], query.fingerprint.kind());
                let is_conflict = |saved: &&Rc<SavedTransfer>| {
                    self.paired.get(&saved.get_position()).is_none_or(|&(other_index, evidence)| {
                        rows_with_alternative.contains(&other_index)
                            || evidence == Evidence::Amount
                                && rows[other_index].reference != row.reference
                    }) && compare_row(self.file, payment, row_index, kind, saved).is_some()
                };
                // Equal rows share the result, which takes a pass over the query's candidates.
                let id = row.id.as_ref().filter(|_| kind == FingerprintKind::Id);
                let result = results
                    .entry((query, id, &row.reference, row.transfer.to, row.transfer.amount))
                    .or_insert_with(|| {
                        if query.omission != Omission::MonthSuffix {
                            return candidates[&query].iter().rfind(is_conflict);
                        }
                        let keys = (list_month_abbreviations(&row.reference).into_iter()).map(
                            |(word, has_century)| (query, row.transfer.amount, word, !has_century),
                        );
                        keys.filter_map(|key| months.get(&key))
                            .flatten()
                            .copied()
                            .rfind(is_conflict)
                    });
                conflicts.extend(result.map(|saved| (row_index, saved.clone())));
            }
        }
        conflicts.dedup_by_key(|&mut (row_index, _)| row_index);
        conflicts
    }
}
