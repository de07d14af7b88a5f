//! Decides from the ledger's records which rows are paid, and refuses to guess.
//!
//! Each record names the run that paid it and that run's size. That shows whether a file continues
//! an unfinished run, or only has some rows in common with another file.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use silverbrook_submitter::{Annotation, CallRecord, KeyCache, Run, SubmitterError};
use silverbrook_types::{Height, KeyDigest};

use super::payment::{Payment, describe_first_run, get_prefix};

/// What earlier runs did with a file's rows.
#[derive(Default)]
pub struct EarlierRuns {
    /// The latest use of each key of the file, and of each key with the same prefix.
    pub records: HashMap<KeyDigest, CallRecord>,
    /// For each run in `records`, how many calls it has paid in all.
    pub paid_counts: HashMap<Run, usize>,
}

/// A reason not to pay, with the index of the first row that it concerns.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ambiguity {
    #[error(
        "{1} rows without a reference equal rows that another file has paid. To leave them out, give \
         --skip-paid; if they are new payments, give --repeat, or --key with a new name"
    )]
    Overlap(usize, usize),
    #[error(
        "this row was paid at height {1} under a --key, or its reference was, between the same \
         accounts and with other details. If this is a further payment, give --skip-paid"
    )]
    ChangedRow(usize, Height),
    #[error(
        "the last --repeat of these rows paid only some of them. To pay the rest, leave out \
         --repeat; to pay all of them again, give --key with a new name instead"
    )]
    UnfinishedRepeat(usize),
}

impl Ambiguity {
    pub fn get_row_index(&self) -> usize {
        let (Self::Overlap(index, _) | Self::ChangedRow(index, _) | Self::UnfinishedRepeat(index)) =
            self;
        *index
    }
}

impl EarlierRuns {
    /// Adds the records in `cache`, which are newer than any from release 1.
    pub fn read_cache(
        &mut self,
        cache: &KeyCache,
        payments: &[Payment],
    ) -> Result<(), SubmitterError> {
        for prefix in payments.iter().flat_map(|it| &it.prefixes).sorted_unstable().dedup() {
            self.records.extend(cache.list_records(prefix)?);
        }
        for run in self.records.values().filter_map(get_run).unique() {
            *self.paid_counts.entry(run).or_default() += cache.count_paid_calls(run)? as usize;
        }
        Ok(())
    }

    /// The record of `payment` that counts for `run`.
    pub fn get_record(&self, payment: &Payment, run: Run) -> Option<&CallRecord> {
        self.records.get(&payment.key).filter(|record| Some(record.height) >= run.repeat_height)
    }

    pub fn is_paid(&self, payment: &Payment, run: Run) -> bool {
        self.get_record(payment, run).is_some_and(CallRecord::is_paid)
    }

    /// The run that pays the unpaid rows.
    pub fn select_run(&self, payments: &[Payment], first_run: Run) -> Run {
        self.find_unfinished_run(payments, first_run).unwrap_or(first_run)
    }

    /// The run for --repeat: an interrupted repeat, or else a new one above `height`.
    pub fn select_repeat(&self, payments: &[Payment], height: Height) -> Result<Run, Ambiguity> {
        let first_run = describe_first_run(payments, None);
        let unfinished = self.find_unfinished_run(payments, first_run);
        let Some(run) =
            unfinished.filter(|it| it.repeat_height.is_some() && self.paid_counts[it] > 0)
        else {
            return Ok(Run { repeat_height: Some(height.next()), ..first_run });
        };
        if run.list_digest == first_run.list_digest
            && payments.iter().any(|payment| self.get_record(payment, run).is_none())
        {
            return Ok(run);
        }
        let unpaid = payments.iter().find(|payment| !self.is_paid(payment, run));
        Err(Ambiguity::UnfinishedRepeat(unpaid.map_or(0, |payment| payment.rows.start)))
    }

    /// Equal rows without a reference may be one payment or two. They are one if the file continues
    /// their run, or consists of whole runs and has nothing to pay.
    pub fn check_overlap(&self, payments: &[Payment], run: Run) -> Result<(), Ambiguity> {
        let is_all_paid = payments.iter().all(|payment| self.is_paid(payment, run));
        let counts = self.count_paid_by_run(payments);
        let overlapping = payments.iter().filter(|payment| {
            !payment.has_reference
                && self.is_paid(payment, run)
                && get_run(&self.records[&payment.key]).is_none_or(|other| {
                    other != run && !(is_all_paid && counts[&other] == self.paid_counts[&other])
                })
        });
        match overlapping.flat_map(|payment| payment.rows.clone()).collect_vec()[..] {
            [] => Ok(()),
            ref rows => Err(Ambiguity::Overlap(rows[0], rows.len())),
        }
    }

    /// An unpaid row may be a paid one that was edited, or whose --key was left out.
    pub fn check_similar_rows(&self, payments: &[Payment], run: Run) -> Result<(), Ambiguity> {
        let keys: HashSet<_> = payments.iter().map(|payment| payment.key).collect();
        let others = self.records.iter().filter(|(key, it)| {
            it.is_paid()
                && !keys.contains(key)
                && (run.scope.is_none()
                    || get_run(it).is_some_and(|other| other.scope == run.scope))
        });
        let heights: HashMap<_, _> =
            others.map(|(&key, it)| (get_prefix(key), it.height)).collect();
        let mut unused = payments.iter().filter(|payment| !self.records.contains_key(&payment.key));
        unused.try_for_each(|payment| {
            match payment.prefixes.iter().find_map(|it| heights.get(it)) {
                Some(&height) => Err(Ambiguity::ChangedRow(payment.rows.start, height)),
                None => Ok(()),
            }
        })
    }

    /// The latest run of these rows, if the file is that run's own, or corrects its unpaid rows.
    fn find_unfinished_run(&self, payments: &[Payment], first_run: Run) -> Option<Run> {
        let records = payments.iter().filter_map(|payment| self.records.get(&payment.key));
        let run = get_run(records.max_by_key(|record| record.height)?)?;
        let paid_count = self.paid_counts[&run];
        let missing_count = (run.call_count as usize).saturating_sub(paid_count);
        let unpaid_count = payments.iter().filter(|payment| !self.is_paid(payment, run)).count();
        let is_correction = unpaid_count <= missing_count
            && self.count_paid_by_run(payments).get(&run).copied().unwrap_or(0) == paid_count;
        let is_continued = run.list_digest == first_run.list_digest || is_correction;
        (unpaid_count > 0 && is_continued).then_some(run)
    }

    fn count_paid_by_run(&self, payments: &[Payment]) -> HashMap<Run, usize> {
        let records = payments.iter().filter_map(|payment| self.records.get(&payment.key));
        records.filter(|record| record.is_paid()).filter_map(get_run).counts()
    }
}

fn get_run(record: &CallRecord) -> Option<Run> {
    if let Some(Annotation::Run(run)) = record.annotation { Some(run) } else { None }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{AccountId, Amount, Outcome, Transfer};

    use super::super::payment::collect_payments;
    use super::*;
    use crate::table::transfers::PaymentRow;

    /// The ledger rejects a row with this amount.
    const REJECTED: u64 = 0;

    #[derive(Default)]
    struct Ledger {
        runs: EarlierRuns,
        height: Height,
    }

    impl Ledger {
        /// Sends at most `limit` of the unpaid (amount, reference) rows. Returns the paid amounts.
        fn send_rows(
            &mut self,
            rows: &[(u64, &str)],
            is_repeat: bool,
            limit: usize,
        ) -> Result<Vec<u64>, Ambiguity> {
            let create_row = |&(amount, reference): &(u64, &str)| PaymentRow {
                line_number: 0,
                transfer: Transfer {
                    to: AccountId(1),
                    amount: Amount(amount),
                    ..Transfer::default()
                },
                reference: reference.parse().unwrap(),
            };
            let payments = collect_payments(&rows.iter().map(create_row).collect_vec(), None);
            let run = if is_repeat {
                self.runs.select_repeat(&payments, self.height)?
            } else {
                let run = self.runs.select_run(&payments, describe_first_run(&payments, None));
                self.runs.check_overlap(&payments, run)?;
                self.runs.check_similar_rows(&payments, run).map(|()| run)?
            };
            let unpaid =
                payments.iter().filter(|it| !self.runs.is_paid(it, run)).take(limit).collect_vec();
            self.height = self.height.next();
            let amounts = unpaid.into_iter().map(|payment| {
                let amount = rows[payment.rows.start].0;
                let record = CallRecord {
                    height: self.height,
                    timestamp_ms: 0,
                    request_id: Default::default(),
                    first_index: 0,
                    content_digest: Default::default(),
                    outcomes: vec![if amount == REJECTED {
                        Outcome::Invalid
                    } else {
                        Outcome::Applied
                    }],
                    annotation: Some(Annotation::Run(run)),
                };
                *self.runs.paid_counts.entry(run).or_default() += usize::from(record.is_paid());
                self.runs.records.insert(payment.key, record);
                amount
            });
            Ok(amounts.filter(|&amount| amount != REJECTED).collect())
        }

        fn submit_rows(&mut self, rows: &[(u64, &str)]) -> Result<Vec<u64>, Ambiguity> {
            self.send_rows(rows, false, usize::MAX)
        }

        fn repeat_rows(&mut self, rows: &[(u64, &str)]) -> Result<Vec<u64>, Ambiguity> {
            self.send_rows(rows, true, usize::MAX)
        }
    }

    #[test]
    fn corrected_and_sorted_file_pays_only_the_unpaid_rows_with_or_without_references() {
        for [a, b, c] in [["A", "B", "C"], ["0"; 3]] {
            let mut ledger = Ledger::default();
            assert_eq!(
                ledger.submit_rows(&[(1, a), (1, a), (REJECTED, b), (3, c)]),
                Ok(vec![1, 1, 3])
            );
            assert_eq!(ledger.submit_rows(&[(3, c), (1, a), (2, b), (1, a)]), Ok(vec![2]));
            assert_eq!(ledger.submit_rows(&[(2, b), (3, c), (1, a), (1, a)]), Ok(vec![]));
        }
    }

    #[test]
    fn paid_reference_is_skipped_in_any_file_and_refused_with_another_amount() {
        let mut ledger = Ledger::default();
        assert_eq!(ledger.submit_rows(&[(1, "0047"), (2, "B")]), Ok(vec![1, 2]));
        assert_eq!(ledger.submit_rows(&[(3, "C"), (1, "47")]), Ok(vec![3]));
        assert_eq!(
            ledger.submit_rows(&[(4, "D"), (5, "B")]),
            Err(Ambiguity::ChangedRow(1, Height(1)))
        );
        assert_eq!(ledger.submit_rows(&[(2, "b")]), Err(Ambiguity::ChangedRow(0, Height(1))));
        assert_eq!(ledger.submit_rows(&[(5, "B"), (2, "B")]), Ok(vec![5]));
    }

    #[test]
    fn partial_overlap_without_references_is_refused() {
        let mut ledger = Ledger::default();
        assert_eq!(ledger.submit_rows(&[(1, "0"), (2, "0")]), Ok(vec![1, 2]));
        assert_eq!(ledger.submit_rows(&[(3, "0"), (2, "0")]), Err(Ambiguity::Overlap(1, 1)));
        assert_eq!(ledger.submit_rows(&[(2, "0")]), Err(Ambiguity::Overlap(0, 1)));
        assert_eq!(ledger.repeat_rows(&[(3, "0"), (2, "0")]), Ok(vec![3, 2]));
    }

    #[test]
    fn interrupted_repeat_resumes_with_or_without_the_flag() {
        let (mut ledger, rows) = (Ledger::default(), [(1, "A"), (2, "0"), (3, "C")]);
        assert_eq!(ledger.submit_rows(&rows), Ok(vec![1, 2, 3]));
        for is_repeat in [true, false] {
            assert_eq!(ledger.send_rows(&rows, true, 1), Ok(vec![1]));
            assert_eq!(ledger.send_rows(&rows, is_repeat, usize::MAX), Ok(vec![2, 3]));
            assert_eq!(ledger.submit_rows(&rows), Ok(vec![]));
        }
    }

    #[test]
    fn repeat_with_a_rejected_row_is_corrected_but_not_repeated() {
        let (mut ledger, rows) = (Ledger::default(), [(1, "A"), (REJECTED, "B")]);
        assert_eq!(ledger.submit_rows(&[(1, "A"), (2, "B")]), Ok(vec![1, 2]));
        assert_eq!(ledger.repeat_rows(&rows), Ok(vec![1]));
        assert_eq!(ledger.repeat_rows(&rows), Err(Ambiguity::UnfinishedRepeat(1)));
        assert_eq!(ledger.repeat_rows(&[(1, "A"), (2, "B")]), Err(Ambiguity::UnfinishedRepeat(1)));
        assert_eq!(ledger.submit_rows(&[(1, "A"), (2, "B")]), Ok(vec![2]));
        assert_eq!(ledger.repeat_rows(&[(1, "A"), (2, "B")]), Ok(vec![1, 2]));
    }
}
