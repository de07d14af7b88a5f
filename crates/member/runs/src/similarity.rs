//! Finds the earlier payments that unpaid rows resemble, and pairs them one to one.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::rc::Rc;

use itertools::Itertools;
use silverbrook_types::{AccountId, Amount, Height};

use crate::error::Result;
use crate::fingerprint::{Fingerprint, FingerprintKind, ReferenceClass, classify_reference};
use crate::name::RunId;
use crate::payment::Payment;
use crate::record::{Namespace, SavedTransfer};
use crate::{Index, PaymentFile, PaymentRow, RunSummary};

/// A search reads this many more transfers than it has rows, since some have other amounts.
const EXTRA_CANDIDATES: usize = 3;

#[derive(Default)]
pub(crate) struct Findings {
    /// Each row of these payments has an earlier transfer of its own, with its payee and amount.
    pub pairs: Vec<(usize, Rc<SavedTransfer>)>,
    /// The rows of the other payments that resemble a transfer which is in no pair.
    pub conflicts: Vec<(usize, Rc<SavedTransfer>)>,
    /// The rows that resemble the sample of a pruned run.
    pub pruned: Vec<(usize, Rc<RunSummary>)>,
    /// The run of the newest result of each search, whether or not that is in a pair.
    pub latest_runs: Vec<RunId>,
}

/// What identifies the payments of a command.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Identity {
    None,
    Key,
    Run(RunId),
}

/// A search, which all rows with the same parameters share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Query {
    fingerprint: Fingerprint,
    /// A transfer with a stable id is a different payment.
    excludes_stable_ids: bool,
    /// The user has already decided about the transfers through this height.
    after: Height,
}

/// The results of each query. The last of a list is preferred.
#[derive(Default)]
struct Candidates {
    by_query: HashMap<Query, Vec<Rc<SavedTransfer>>>,
    by_amount: HashMap<(Query, AccountId, Amount), Vec<Rc<SavedTransfer>>>,
    paired_positions: HashSet<i64>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty() && self.is_paired()
    }

    /// Whether leaving out the paired rows resolves every resemblance.
    pub fn is_paired(&self) -> bool {
        self.conflicts.is_empty() && self.pruned.is_empty()
    }
}

/// Compares `payments` with `transfers` alone.
pub(crate) fn search_transfers(
    file: &PaymentFile,
    payments: &[&Payment],
    transfers: &[&SavedTransfer],
) -> Findings {
    let mut candidates = Candidates::default();
    let heights = [Height(0), file.origin.as_ref().map_or(Height(0), |origin| origin.height)];
    for saved in transfers.iter().rev().map(|&saved| Rc::new(saved.clone())) {
        for (fingerprint, excludes_stable_ids, &after) in
            itertools::iproduct!(saved.list_fingerprints(), [false, true], heights.iter().dedup())
        {
            if !(excludes_stable_ids && saved.has_stable_id()) {
                candidates
                    .insert_transfer(Query { fingerprint, excludes_stable_ids, after }, &saved);
            }
        }
    }
    candidates.pair_payments(file, payments)
}

/// Compares `payments` with the member's payments outside their run.
pub(crate) fn search_index(
    index: &Index,
    file: &PaymentFile,
    payments: &[&Payment],
    identity: Identity,
) -> Result<Findings> {
    let (samples, gap) = (collect_samples(index)?, index.read_progress()?.gap);
    let (mut candidates, mut pruned_runs) = (Candidates::default(), HashMap::new());
    let (mut next_stored, mut latest_runs) = (Some(Fingerprint(i64::MIN)), Vec::new());
    let queries = iterate_queries(file, payments).map(|(_, query)| query);
    for (row_count, query) in queries.sorted_unstable().dedup_with_count() {
        if next_stored.is_some_and(|stored| stored < query.fingerprint) {
            next_stored = index.seek_fingerprint(query.fingerprint)?;
        }
        if next_stored == Some(query.fingerprint)
            && let found = list_candidates(index, query, identity, row_count + EXTRA_CANDIDATES)?
            && let Some(newest) = found.last()
        {
            latest_runs.extend(newest.get_run());
            found.iter().for_each(|saved| candidates.insert_transfer(query, saved));
        } else if let Some(run) = samples.get(&query.fingerprint)
            && !query.excludes_stable_ids
            && query.after < gap.height
        {
            latest_runs.push(run.name.id);
            pruned_runs.insert(query, run.clone());
        }
    }
    let mut findings = Findings { latest_runs, ..candidates.pair_payments(file, payments) };
    if !pruned_runs.is_empty() {
        let paired_rows: HashSet<_> =
            findings.pairs.iter().map(|(row_index, _)| row_index).collect();
        findings.pruned = iterate_queries(file, payments)
            .filter(|(row_index, _)| !paired_rows.contains(row_index))
            .filter_map(|(row_index, query)| Some((row_index, pruned_runs.get(&query)?.clone())))
            .dedup_by(|left, right| left.0 == right.0)
            .collect();
    }
    Ok(findings)
}

/// The newest results of `query`, up to `limit` of each namespace, in ledger order. The query's own
/// namespace is not read, so the cost does not grow with the history of a recurring row.
fn list_candidates(
    index: &Index,
    query: Query,
    identity: Identity,
    limit: usize,
) -> Result<Vec<Rc<SavedTransfer>>> {
    // No spreadsheet comes between two commands, so an equal amount alone suggests no retry.
    let ignores_reported_calls = !matches!(identity, Identity::Run(_))
        && query.fingerprint.kind() == FingerprintKind::Amount;
    let namespaces = [
        Some(Namespace::Anonymous),
        (!query.excludes_stable_ids).then_some(Namespace::StableId),
        (identity != Identity::Key).then_some(Namespace::IdempotencyKey),
    ];
    let mut found = Vec::new();
    for namespace in namespaces.into_iter().flatten() {
        let max_count = found.len() + limit;
        index.visit_transfers(query.fingerprint, namespace, |saved| {
            if saved.time.height <= query.after || found.len() == max_count {
                return Ok(ControlFlow::Break(()));
            }
            let is_own_row = saved.get_run().map(Identity::Run) == Some(identity);
            if !(is_own_row || ignores_reported_calls && index.is_reported(&saved.request_id.0)?) {
                found.push(Rc::new(saved));
            }
            Ok(ControlFlow::Continue(()))
        })?;
    }
    found.sort_by_key(|saved| saved.get_position());
    Ok(found)
}

impl Candidates {
    fn insert_transfer(&mut self, query: Query, saved: &Rc<SavedTransfer>) {
        self.by_query.entry(query).or_default().push(saved.clone());
        let key = (query, saved.transfer.to, saved.transfer.amount);
        self.by_amount.entry(key).or_default().push(saved.clone());
    }

    /// Stronger evidence is used first, so that no row takes the transfer with another's reference.
    fn pair_payments(mut self, file: &PaymentFile, payments: &[&Payment]) -> Findings {
        let mut findings = Findings::default();
        if self.by_query.is_empty() {
            return findings;
        }
        let list_hits = |payment| {
            let queries = iterate_queries(file, std::slice::from_ref(payment));
            let hits = queries.filter(|(_, query)| self.by_query.contains_key(query)).collect_vec();
            (!hits.is_empty()).then_some((*payment, hits))
        };
        let mut unpaired = payments.iter().filter_map(list_hits).collect_vec();
        for kind in FingerprintKind::ALL {
            unpaired.retain(|(payment, hits)| {
                let hits = hits.iter().filter(|(_, query)| query.fingerprint.kind() <= kind);
                let pairs = self.pair_rows(file, payment, hits);
                pairs.map(|pairs| findings.pairs.extend(pairs)).is_none()
            });
        }
        for transfers in self.by_query.values_mut() {
            transfers.retain(|saved| !self.paired_positions.contains(&saved.get_position()));
        }
        findings.conflicts = (unpaired.iter().flat_map(|(_, hits)| hits))
            .filter_map(|(row_index, query)| {
                Some((*row_index, self.by_query[query].last()?.clone()))
            })
            .dedup_by(|left, right| left.0 == right.0)
            .collect();
        findings.pairs.sort_by_key(|&(row_index, _)| row_index);
        findings
    }

    /// Pairs all rows of `payment`, or none.
    fn pair_rows<'a>(
        &mut self,
        file: &PaymentFile,
        payment: &Payment,
        hits: impl Iterator<Item = &'a (usize, Query)>,
    ) -> Option<Vec<(usize, Rc<SavedTransfer>)>> {
        let mut taken = Vec::new();
        for &(row_index, query) in hits {
            let transfer = &file.rows[row_index].transfer;
            let key = (query, transfer.to, transfer.amount);
            while taken.len() == row_index - payment.rows.start
                && let Some(saved) = self.by_amount.get_mut(&key).and_then(Vec::pop)
            {
                if self.paired_positions.insert(saved.get_position()) {
                    taken.push((key, saved));
                }
            }
        }
        if taken.len() == payment.rows.len() {
            return Some(
                payment.rows.clone().zip(taken.into_iter().map(|(_, saved)| saved)).collect(),
            );
        }
        for (key, saved) in taken.into_iter().rev() {
            self.paired_positions.remove(&saved.get_position());
            self.by_amount.entry(key).or_default().push(saved);
        }
        None
    }
}

/// The newest pruned run that has each fingerprint among its samples.
fn collect_samples(index: &Index) -> Result<HashMap<Fingerprint, Rc<RunSummary>>> {
    let mut samples = HashMap::new();
    let runs = index.list_pruned_runs()?.into_iter().sorted_by_key(|run| run.last_timestamp_ms);
    for run in runs.map(Rc::new) {
        samples.extend(run.samples.iter().flatten().map(|&sample| (sample, run.clone())));
    }
    Ok(samples)
}

/// Each query of each row, with the row's index.
fn iterate_queries(
    file: &PaymentFile,
    payments: &[&Payment],
) -> impl Iterator<Item = (usize, Query)> {
    payments.iter().flat_map(move |&payment| {
        let origin = file.origin.as_ref().filter(|_| payment.id.is_some_and(|id| id.is_unchanged));
        let after = origin.map_or(Height(0), |origin| origin.height);
        payment.rows.clone().flat_map(move |row_index| {
            iterate_fingerprints(payment, &file.rows[row_index]).map(move |fingerprint| {
                let excludes_stable_ids =
                    payment.has_stable_id() && fingerprint.kind() != FingerprintKind::Id;
                (row_index, Query { fingerprint, excludes_stable_ids, after })
            })
        })
    })
}

/// The fingerprints of the transfers that `row` may repeat.
fn iterate_fingerprints(
    payment: &Payment,
    PaymentRow { transfer, reference, .. }: &PaymentRow,
) -> impl Iterator<Item = Fingerprint> + use<> {
    let by_id = payment.id.filter(|id| id.kind.is_some()).map(|id| Fingerprint::from_id(id.key));
    let classes = classify_reference(reference).flat_map(|class| {
        let stabilities =
            [false, true].into_iter().filter(move |&other| !(class.is_stable && other));
        stabilities.map(move |is_stable| ReferenceClass { is_stable, ..class })
    });
    let transfer = *transfer;
    let by_amount = classes.map(move |class| Fingerprint::from_amount(&transfer, class));
    [by_id, Fingerprint::from_reference(&transfer, reference)]
        .into_iter()
        .flatten()
        .chain(by_amount)
}
