//! Finds the earlier payments that unpaid rows resemble.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::rc::Rc;

use itertools::Itertools;
use silverbrook_types::{Height, KeyDigest, Transfer};

use crate::comparison::{Omission, Query, iterate_queries};
use crate::error::Result;
use crate::fingerprint::{Fingerprint, FingerprintKind};
use crate::misreading::{add_misreadings, list_misreading_queries};
use crate::name::RunId;
use crate::pairing::{Candidates, pair_payments};
use crate::payment::Payment;
use crate::record::{Namespace, SavedTransfer, compute_position, compute_transfer_id};
use crate::skipped_rows::is_payment_counted;
use crate::{Index, LedgerTime, PaymentFile, RunSummary};

/// A search first reads this many more transfers than it has rows, since some have other amounts.
const EXTRA_CANDIDATES: usize = 3;
const LIMIT_GROWTH_FACTOR: usize = 16;

#[derive(Default)]
pub(crate) struct Findings {
    /// Each row of these payments has an earlier transfer of its own, with its payee and amount.
    pub pairs: Vec<(usize, Rc<SavedTransfer>)>,
    /// The rows of the other payments that resemble a transfer which no pair clearly accounts for.
    pub conflicts: Vec<(usize, Rc<SavedTransfer>)>,
    /// The rows that resemble the sample of a pruned run.
    pub pruned: Vec<(usize, Rc<RunSummary>)>,
    /// The newest run among the results of each search, whether or not that is in a pair.
    pub latest_runs: Vec<RunId>,
}

/// What identifies the payments of a command.
#[derive(Clone, Copy)]
pub(crate) enum Identity<'a> {
    /// A single call, with or without an idempotency key. `digest` is equal for each repeat of its command.
    Call {
        has_key: bool,
        digest: KeyDigest,
    },
    Run(RunId),
    /// A file that is paid as one keyed call, with the transfers that its caller may know of.
    KeyedFile {
        is_visible: &'a dyn Fn(&Transfer) -> bool,
        is_cancelled: &'a dyn Fn() -> bool,
    },
}

/// What stands against paying a file as one keyed call.
pub struct SimilarRows {
    /// The line number of each row that resembles a payment, in file order, with that one's height.
    pub lines: Vec<(usize, Height)>,
    /// The end of the pruned history with which the rows could not be compared.
    pub gap: Option<LedgerTime>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty() && self.is_paired()
    }

    /// Whether leaving out the paired rows resolves every resemblance.
    pub fn is_paired(&self) -> bool {
        self.conflicts.is_empty() && self.pruned.is_empty()
    }

    /// The indices of the rows that are in a pair or a conflict.
    pub fn collect_row_indices(&self) -> HashSet<usize> {
        self.pairs.iter().chain(&self.conflicts).map(|&(row_index, _)| row_index).collect()
    }
}

/// Compares `file`, whose idempotency key is unused, with the payments that `is_visible` accepts.
/// Stops early, and returns `None`, once `is_cancelled` is true. It must then stay true.
pub fn find_similar_rows(
    index: &Index,
    file: &PaymentFile,
    is_visible: impl Fn(&Transfer) -> bool,
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<SimilarRows>> {
    index.read_snapshot(|| {
        let payments = file.payments.iter().collect_vec();
        let identity = Identity::KeyedFile { is_visible: &is_visible, is_cancelled: &is_cancelled };
        let findings = search_index(index, file, &payments, identity)?;
        let lines = (findings.pairs.iter().chain(&findings.conflicts))
            .map(|(row_index, saved)| (file.rows[*row_index].line_number, saved.time.height));
        let rows = SimilarRows { lines: lines.sorted().collect(), gap: index.find_gap()? };
        Ok((!is_cancelled()).then_some(rows))
    })
}

/// Compares `payments` with `transfers` alone.
pub(crate) fn search_transfers(
    file: &PaymentFile,
    payments: &[&Payment],
    transfers: &[&SavedTransfer],
) -> Findings {
    if payments.is_empty() || transfers.is_empty() {
        return Findings::default();
    }
    let entries = transfers.iter().rev().flat_map(|&saved| {
        saved.list_fingerprints().into_iter().zip(std::iter::repeat(Rc::new(saved.clone())))
    });
    let by_fingerprint = entries.into_group_map();
    let list_results = |query: Query| {
        let found = by_fingerprint.get(&query.fingerprint).into_iter().flatten();
        found
            .filter(|saved| !query.excludes_id(saved) && query.accepts_reference(saved))
            .cloned()
            .collect_vec()
    };
    let candidates = count_queries(file, payments).map(|(_, query)| (query, list_results(query)));
    let candidates = candidates.filter(|(_, found)| !found.is_empty()).collect();
    let mut findings = pair_payments(file, payments, &candidates);
    let Ok(()) =
        add_misreadings::<Infallible>(file, payments, &mut findings, |it| Ok(list_results(it)));
    findings
}

/// Compares `payments` with the member's payments outside their run.
pub(crate) fn search_index(
    index: &Index,
    file: &PaymentFile,
    payments: &[&Payment],
    identity: Identity,
) -> Result<Findings> {
    let (samples, gap) = (collect_samples(index)?, index.read_progress()?.gap);
    let (mut candidates, mut pruned_runs) = (Candidates::new(), HashMap::new());
    let (mut next_stored, mut latest_runs) = (Some(Fingerprint(i64::MIN)), Vec::new());
    // The limits of the queries that may have further results.
    let mut limits = HashMap::new();
    let queries = count_queries(file, payments).collect_vec();
    let by_misreading = payments.iter().flat_map(|payment| list_misreading_queries(file, payment));
    index.check_fingerprints(
        queries.iter().copied().chain(by_misreading).map(|(_, it)| it.fingerprint),
    )?;
    for (row_count, query) in queries {
        if next_stored.is_some_and(|stored| stored < query.fingerprint) {
            next_stored = index.seek_fingerprint(query.fingerprint)?;
        }
        let limit = row_count + EXTRA_CANDIDATES;
        if next_stored == Some(query.fingerprint)
            && let found = list_candidates(index, query, identity, limit)?
            && !found.is_empty()
        {
            latest_runs.extend(found.iter().rev().find_map(|saved| saved.get_run()));
            limits.extend((found.len() >= limit).then_some((query, limit)));
            candidates.insert(query, found);
        } else if let Some(run) = query.iterate_samples().find_map(|sample| samples.get(&sample))
            && !query.excludes_stable_ids
            && query.after < gap.height
        {
            latest_runs.push(run.name.id);
            pruned_runs.insert(query, run.clone());
        }
    }
    // A row resembles nothing only if each of its queries was read to the end.
    let mut findings = loop {
        let findings = pair_payments(file, payments, &candidates);
        let found_rows = findings.collect_row_indices();
        let is_unmatched = |payment: &&Payment| {
            !limits.is_empty() && !payment.rows.clone().all(|index| found_rows.contains(&index))
        };
        let unmatched = payments.iter().copied().filter(is_unmatched).collect_vec();
        let queries = count_queries(file, &unmatched);
        let truncated = queries.filter_map(|(_, query)| limits.remove_entry(&query)).collect_vec();
        if truncated.is_empty() {
            break Findings { latest_runs, ..findings };
        }
        for (query, limit) in truncated {
            let limit = limit * LIMIT_GROWTH_FACTOR;
            let found = list_candidates(index, query, identity, limit)?;
            limits.extend((found.len() >= limit).then_some((query, limit)));
            candidates.insert(query, found);
        }
    };
    add_misreadings(file, payments, &mut findings, |it| {
        list_candidates(index, it, identity, usize::MAX)
    })?;
    if !pruned_runs.is_empty() {
        let paired_rows: HashSet<_> =
            findings.pairs.iter().map(|(row_index, _)| row_index).collect();
        findings.pruned = (payments.iter().flat_map(|payment| iterate_queries(file, payment)))
            .filter(|(row_index, _)| !paired_rows.contains(row_index))
            .filter_map(|(row_index, query)| Some((row_index, pruned_runs.get(&query)?.clone())))
            .dedup_by(|left, right| left.0 == right.0)
            .collect();
    }
    Ok(findings)
}

/// The distinct queries of `payments` in order, each after the number of rows that make it.
fn count_queries(
    file: &PaymentFile,
    payments: &[&Payment],
) -> impl Iterator<Item = (usize, Query)> + use<> {
    let queries = payments.iter().flat_map(|payment| iterate_queries(file, payment));
    queries.map(|(_, query)| query).sorted_unstable().dedup_with_count()
}

/// The newest results of `query`, up to `limit` of each namespace, in ledger order. The query's own
/// namespace is not read, so the cost does not grow with the history of a recurring row. Those that
/// `--skip-paid` has counted for another command come first and are exempt from `limit`, so that a pair prefers any other.
fn list_candidates(
    index: &Index,
    query: Query,
    identity: Identity,
    limit: usize,
) -> Result<Vec<Rc<SavedTransfer>>> {
    let kind = query.fingerprint.kind();
    let is_by_amount_alone = query.omission == Omission::WholeReference;
    let (compares_ids, reads_keys) = match identity {
        Identity::Run(_) => (true, true),
        Identity::Call { has_key, .. } => (true, !has_key),
        // Earlier releases recorded no id of such a file, so an id does not declare its reference new.
        Identity::KeyedFile { .. } => (kind != FingerprintKind::Reference, !is_by_amount_alone),
    };
    let is_candidate =
        |saved: &SavedTransfer| -> Result<bool> {
            match identity {
                Identity::Run(id) => Ok(saved.get_run() != Some(id)),
                // Only another file can have lost a row's reference.
                Identity::KeyedFile { is_visible, .. } => Ok(is_visible(&saved.transfer)
                    && (!is_by_amount_alone || saved.get_run().is_some())),
                // No spreadsheet comes between two commands, so an equal amount alone suggests no retry.
                Identity::Call { digest, .. }
                    if kind == FingerprintKind::Amount
                        && query.omission != Omission::MisreadReference =>
                {
                    let id = compute_transfer_id(saved.request_id, saved.index);
                    Ok(index.may_be_retried(&saved.request_id.0, digest)?
                        && index.may_be_retried(&id.0, digest)?)
                }
                Identity::Call { .. } => Ok(true),
            }
        };
    let namespaces = [
        Some(Namespace::Anonymous),
        (!(compares_ids && query.excludes_stable_ids)).then_some(Namespace::StableId),
        reads_keys.then_some(Namespace::IdempotencyKey),
    ];
    let (mut found, mut counted) = (Vec::new(), Vec::new());
    for namespace in namespaces.into_iter().flatten() {
        let (max_count, start) =
            (found.len().saturating_add(limit), compute_position(query.after.next(), 0));
        index.visit_transfers(query.fingerprint, namespace, start..i64::MAX, |saved| {
            if found.len() == max_count
                || matches!(identity, Identity::KeyedFile { is_cancelled, .. } if is_cancelled())
            {
                return Ok(ControlFlow::Break(()));
            }
            if query.accepts_reference(&saved)
                && !(compares_ids && query.excludes_id(&saved))
                && is_candidate(&saved)?
            {
                let is_own = match identity {
                    Identity::Call { digest, .. } => {
                        index.is_skipped(&saved.request_id.0, digest)?
                    }
                    _ => false,
                };
                let list = if !is_own && is_payment_counted(index, &saved)? {
                    &mut counted
                } else {
                    &mut found
                };
                list.push(Rc::new(saved));
            }
            Ok(ControlFlow::Continue(()))
        })?;
    }
    let sort_transfers =
        |list: Vec<Rc<SavedTransfer>>| list.into_iter().sorted_by_key(|saved| saved.get_position());
    Ok(sort_transfers(counted).chain(sort_transfers(found)).collect())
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

#[cfg(test)]
mod tests {
    use silverbrook_types::{Outcome, Reference, RequestId};

    use super::*;
    use crate::record::Source;
    use crate::row_id::{IdKind, RowId};
    use crate::spelling::Spelling;

    fn parse_row(cells: &str) -> PaymentFile {
        let text = format!("from,to,amount,reference,id\n0,1,5,{cells}\n");
        PaymentFile::parse_rows(text.as_bytes(), false, 1).unwrap()
    }

    fn create_payment(file: &PaymentFile, id: Option<(RowId, IdKind)>) -> SavedTransfer {
        let row = &file.rows[0];
        SavedTransfer {
            time: LedgerTime { height: Height(1), timestamp_ms: 1 },
            index: 0,
            request_id: RequestId([0; 16]),
            transfer: row.transfer,
            text_reference: match &row.reference {
                Reference::Text(text) => Some(text.clone()),
                Reference::Number(_) => None,
            },
            outcome: Outcome::Applied,
            source: Source::Program,
            key: id.map(|(id, _)| id.key),
            id_kind: id.map(|(_, kind)| kind),
        }
    }

    /// The pairs and conflicts of a row with the id `MÜLLER-1`, after a payment with `id`.
    fn count_findings(id: RowId, id_kind: IdKind) -> (usize, usize) {
        let file = parse_row(",MÜLLER-1");
        let saved = create_payment(&file, Some((id, id_kind)));
        let findings = search_transfers(&file, &[&file.payments[0]], &[&saved]);
        (findings.pairs.len(), findings.conflicts.len())
    }

    /// Whether a row with the reference and id in `cells` resembles the pruned `run`.
    fn resembles_pruned_run(cells: &str, run: &RunSummary) -> bool {
        let (file, index) = (parse_row(cells), Index::from_pruned_run(run.clone()));
        !search_index(&index, &file, &[&file.payments[0]], Identity::Run(RunId([0; 8])))
            .unwrap()
            .is_empty()
    }

    #[test]
    fn queries_of_a_dated_reference_omit_its_series() {
        let (file, saved) =
            (parse_row("2027-01-09-002,"), create_payment(&parse_row("2027-01-09-001,"), None));
        let shared = iterate_queries(&file, &file.payments[0])
            .filter(|(_, query)| saved.list_fingerprints().contains(&query.fingerprint));
        assert_eq!(
            shared.map(|(_, query)| query.accepts_reference(&saved)).collect_vec(),
            [false; 2]
        );
    }

    #[test]
    fn pruned_run_of_version_3_is_found_by_ascii_characters() {
        let spelling = Spelling::from_ascii_characters("Müller-1");
        let by_id = Fingerprint::from_id(spelling.compute_digest(()));
        let by_reference = Fingerprint::from_reference(&parse_row(",").rows[0].transfer, &spelling);
        let samples = [vec![by_id], vec![by_reference], Vec::new()];
        let run = RunSummary { samples, ..RunSummary::new("a".parse().unwrap()) };
        for cells in [",Müller-1", "Müller-1,", ",MU\u{308}LLER 1", "Mu\u{308}ller-1,"] {
            assert!(resembles_pruned_run(cells, &run), "{cells}");
        }
    }

    #[test]
    fn pruned_run_of_this_version_is_not_found_by_other_letters() {
        let id = RowId::new("Müller-1");
        for (cells, id) in
            [(",Müller-1", Some((id, IdKind::Recorded(id.recorded)))), ("Müller-1,", None)]
        {
            let saved = create_payment(&parse_row(cells), id);
            let mut run = RunSummary::new("a".parse().unwrap());
            run.add_transfer(&saved, &saved.list_fingerprints());
            let actual =
                ["Ü", "?", "ö"].map(|it| resembles_pruned_run(&cells.replace('ü', it), &run));
            assert_eq!(actual, [true, true, false], "{cells}");
        }
    }

    #[test]
    fn id_that_was_paid_as_read_in_another_code_page_refuses_a_row() {
        let id = RowId::new("MЬLLER-1");
        assert_eq!(count_findings(id, IdKind::Recorded(id.recorded)), (0, 1));
    }

    #[test]
    fn id_of_version_3_is_found_in_another_unicode_form() {
        let counts = count_findings(RowId::new("Mu\u{308}ller-1"), IdKind::Stable);
        assert_ne!(counts, (0, 0), "the id is new");
    }

    #[test]
    fn ascii_characters_of_an_id_refuse_a_row_only_if_the_ledger_has_no_other_spelling() {
        let [same, other] = ["Müller-1", "Möller-1"].map(RowId::new);
        // Format version 3 wrote only the key.
        assert_eq!(count_findings(same, IdKind::Stable), (0, 1));
        assert_eq!(count_findings(same, IdKind::Recorded(same.recorded)), (0, 1));
        let exact = RowId::new("MÜLLER-1");
        assert_eq!(count_findings(exact, IdKind::Recorded(exact.recorded)), (1, 0));
        assert_eq!(count_findings(other, IdKind::Recorded(other.recorded)), (0, 0));
    }
}
