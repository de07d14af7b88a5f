//! Decides which rows of a file are paid, or that the user has to.
//!
//! 1. A row is paid if its run has paid a row with its identity and contents.
//! 2. The file holds every row that its run has paid. Otherwise it was edited, or is another run.
//! 3. No unpaid row resembles a payment outside the run, nor a corrected rejected row one within it.
//! 4. No payment that could change these answers is unknown because of pruning.
//!
//! `--skip-paid` counts the resembling rows of rules 2 and 3 as paid. `--repeat` waives rule 3.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;
use silverbrook_types::{AccountId, Amount, Height, KeyDigest, Transfer};

use crate::doubt::DoubtBuilder;
use crate::error::Result;
use crate::identity::Unmatched;
use crate::payment::{Payment, compute_contents};
use crate::record::SavedTransfer;
use crate::run::RowRecord;
use crate::similarity::{Findings, Identity, search_index, search_transfers};
use crate::skipped_rows::{list_skip_markers, move_reused_pairs};
use crate::{Index, PaymentFile, PaymentRow, RunError, RunName};

/// What the flags say about a file.
#[derive(Clone, Debug, Default)]
pub struct Intent {
    /// The value of `--key`. Without one, a file starts a run with a generated name.
    pub name: Option<RunName>,
    /// The rows differ from every payment outside the run.
    pub is_repeat: bool,
    /// A row that resembles a payment with its payee and amount is that payment.
    pub skips_paid: bool,
    /// No row of the file was paid before this time, so pruned history before it is irrelevant.
    pub earliest_payment_ms: u64,
}

#[derive(Default)]
pub(crate) struct Plan {
    /// For each row, its payment, or else its last rejection.
    pub records: Vec<Option<RowRecord>>,
    /// For each payment. That of a paid one is unspecified.
    pub keys: Vec<KeyDigest>,
    /// For the rows that a payment outside the run stands for.
    pub skip_markers: Vec<KeyDigest>,
}

/// What remains after rule 1.
pub(crate) struct Mismatch<'a> {
    /// The run's paid rows that the file does not hold unchanged.
    pub missing: Vec<&'a SavedTransfer>,
    /// The rows that resemble those.
    pub edited: Findings,
    /// The payments that are neither paid nor edited.
    pub unpaid: Vec<&'a Payment>,
    /// What those resemble outside the run.
    pub outside: Findings,
}

/// The rows of one call.
pub(crate) type SavedGroup<'a> = &'a [SavedTransfer];

/// `start_ms` is the ledger's time when the command started.
pub(crate) fn plan_run(
    index: &Index,
    file: &PaymentFile,
    run: &RunName,
    intent: &Intent,
    start_ms: u64,
) -> Result<Plan> {
    let stored = index.read_run(run.id)?;
    let mut summary = stored.summary;
    summary.name = run.clone();
    let doubts = DoubtBuilder { index, file, intent, run: &summary };
    if stored.is_pruned {
        return Err(doubts.describe_pruned_run().into());
    }
    let saved_rows = index.list_rows(run.id, Height(0))?;
    if saved_rows.iter().filter(|saved| saved.outcome.is_payment()).count() as u64
        != summary.row_count
    {
        return Err(RunError::DamagedIndex("the rows of the run differ from its summary"));
    }
    let groups = saved_rows.split_inclusive(|saved| !saved.transfer.linked);
    let (paid, rejected): (Vec<_>, Vec<_>) =
        groups.partition(|group| group[0].outcome.is_payment());
    let mut plan = Plan { records: vec![None; file.rows.len()], ..Plan::default() };

    let Unmatched { missing, mut edited, earlier } =
        plan.match_identities(file, run, &paid, &rejected);
    let unidentified = plan.list_unpaid(file, &edited);
    let similar = search_transfers(file, &unidentified, &list_unclaimed(&missing, &edited));
    edited.pairs.extend(similar.pairs);
    edited.conflicts.extend(similar.conflicts);
    let (unpaid, unclaimed) = (plan.list_unpaid(file, &edited), list_unclaimed(&missing, &edited));
    edited.conflicts.extend(find_equal_amounts(file, &unpaid, &unclaimed));

    let (unpaid, mut outside) = (plan.list_unpaid(file, &edited), Findings::default());
    let search_outside = || search_index(index, file, &unpaid, Identity::Run(run.id));
    // Only its own run can have paid a row of a repeat.
    let gap = if intent.is_repeat {
        index.find_uncovered_gap()?
    } else {
        outside = search_outside()?;
        move_reused_pairs(index, file, &mut outside)?;
        let corrected = list_corrected(plan.list_unpaid(file, &outside), &rejected);
        let similar = match file.origin {
            Some(_) => search_transfers(file, &corrected, &earlier),
            None => search_whole_file(file, corrected, &paid, &rejected),
        };
        outside.conflicts.extend(similar.pairs.into_iter().chain(similar.conflicts));
        // A pruned run that the file resembles is the more specific doubt.
        index.find_gap()?.filter(|_| outside.pruned.is_empty())
    };
    if let Some(gap) = gap.filter(|gap| gap.timestamp_ms >= intent.earliest_payment_ms)
        && !unpaid.is_empty()
    {
        return Err(doubts.describe_gap(gap).into());
    }
    if intent.is_repeat && intent.name.is_none() {
        doubts.check_repeat_is_reported(&search_outside()?, start_ms)?;
    }
    let mismatch = Mismatch { missing, edited, unpaid, outside };
    let Mismatch { missing, edited, outside, .. } = &mismatch;
    if !(missing.is_empty() || intent.skips_paid && edited.is_paired()) {
        return Err(doubts.describe_missing_rows(&mismatch)?.into());
    }
    if !(outside.is_empty() || intent.skips_paid && outside.is_paired()) {
        return Err(doubts.describe_similar_rows(&mismatch)?.into());
    }
    for (row_index, saved) in edited.pairs.iter().chain(&outside.pairs) {
        plan.records[*row_index] = Some(RowRecord::new(saved));
    }
    plan.skip_markers = list_skip_markers(index, file, outside)?;

    plan.assign_keys(file, run, &paid);
    plan.match_rejections(file, rejected);
    Ok(plan)
}

impl Plan {
    pub fn is_paid(&self, payment: &Payment) -> bool {
        self.records[payment.rows.start].is_some_and(|record| record.outcome.is_payment())
    }

    /// Numbers identical rows so that none gets the key of a paid one.
    fn assign_keys(&mut self, file: &PaymentFile, run: &RunName, paid: &[SavedGroup]) {
        let ids = file.payments.iter().filter_map(|payment| Some(payment.id?.key));
        let used_keys: HashSet<_> =
            paid.iter().filter_map(|group| group[0].key).chain(ids).collect();
        let mut occurrences = HashMap::new();
        let select_key = |payment: &Payment| match payment.id {
            Some(id) => id.key,
            None if self.is_paid(payment) => KeyDigest::default(),
            None => (occurrences.entry(payment.contents).or_insert(0..))
                .map(|occurrence| payment.compute_key(file.get_rows(payment), run, occurrence))
                .find(|key| !used_keys.contains(key))
                .expect("the range of occurrences is unbounded"),
        };
        self.keys = file.payments.iter().map(select_key).collect();
    }

    /// Identical rows get their latest rejections, in order. If those are too few, the last rows are unsent.
    fn match_rejections(&mut self, file: &PaymentFile, rejected: Vec<SavedGroup>) {
        let rejections =
            rejected.into_iter().into_group_map_by(|group| compute_group_contents(group));
        let unpaid = self.list_unpaid(file, &Findings::default()).into_iter();
        let unpaid = unpaid.filter(|payment| rejections.contains_key(&payment.contents));
        for (contents, payments) in unpaid.into_group_map_by(|payment| payment.contents) {
            let groups = rejections[&contents].iter().tail(payments.len());
            payments
                .iter()
                .zip(groups)
                .for_each(|(payment, group)| self.set_records(file, payment, group));
        }
    }

    /// The unpaid payments that have no row in `findings`.
    pub fn list_unpaid<'a>(&self, file: &'a PaymentFile, findings: &Findings) -> Vec<&'a Payment> {
        let found = findings.pairs.iter().chain(&findings.conflicts);
        let found_rows: HashSet<_> = found.map(|&(row_index, _)| row_index).collect();
        let is_unpaid = |payment: &&Payment| {
            !self.is_paid(payment) && !payment.rows.clone().any(|index| found_rows.contains(&index))
        };
        file.payments.iter().filter(is_unpaid).collect()
    }

    /// `group` has the contents of `payment`.
    pub fn set_records(&mut self, file: &PaymentFile, payment: &Payment, group: SavedGroup) {
        for (row_index, saved) in pair_by_amount(file, payment, group).into_iter().flatten() {
            self.records[row_index] = Some(RowRecord::new(saved));
        }
    }
}

/// The payments that differ from what their run has rejected under their ids.
fn list_corrected<'a>(mut payments: Vec<&'a Payment>, rejected: &[SavedGroup]) -> Vec<&'a Payment> {
    let rejections: HashSet<_> =
        rejected.iter().map(|group| (group[0].key, compute_group_contents(group))).collect();
    payments.retain(|payment| {
        !payment.id.is_some_and(|id| {
            id.is_unchanged || rejections.contains(&(Some(id.key), payment.contents))
        })
    });
    payments
}

/// Compares the possible corrections among `payments` with all that their run has paid. If `file` lacks a
/// rejected row, any row that the run has not sent may be its correction, whatever their fields are.
fn search_whole_file(
    file: &PaymentFile,
    mut payments: Vec<&Payment>,
    paid: &[SavedGroup],
    rejected: &[SavedGroup],
) -> Findings {
    if rejected.is_empty() {
        return Findings::default();
    }
    let get_fields =
        |row: &PaymentRow| (row.transfer.from, get_credit(&row.transfer), row.reference.clone());
    let file_counts = file.rows.iter().counts_by(get_fields);
    let get_saved_fields = |saved: &SavedTransfer| {
        (saved.transfer.from, get_credit(&saved.transfer), saved.get_reference())
    };
    // The attempts of one row have the same key and contents.
    let sent = (paid.iter().chain(rejected.iter().rev()).copied())
        .unique_by(|group| (group[0].key, compute_group_contents(group)))
        .flatten()
        .into_group_map_by(|saved| get_saved_fields(saved));
    if sent.iter().all(|(fields, rows)| file_counts.get(fields) >= Some(&rows.len())) {
        return Findings::default();
    }
    // A rejection that precedes an equal payment may be that payment's earlier attempt.
    let count_distinct_rows = |rows: &[&SavedTransfer]| {
        let paid_rows = rows.iter().filter(|it| it.outcome.is_payment());
        let last_height = paid_rows.map(|it| it.time.height).max();
        rows.iter()
            .filter(|it| it.outcome.is_payment() || Some(it.time.height) >= last_height)
            .count()
    };
    let sent_counts: HashMap<_, _> =
        sent.into_iter().map(|(fields, rows)| (fields, count_distinct_rows(&rows))).collect();
    payments.retain(|payment| {
        let mut fields = file.get_rows(payment).iter().map(get_fields);
        fields.any(|fields| file_counts.get(&fields) > sent_counts.get(&fields))
    });
    search_transfers(file, &payments, &paid.iter().copied().flatten().collect_vec())
}

/// The transfers of `missing` that no row in `findings` resembles.
fn list_unclaimed<'a>(
    missing: &[&'a SavedTransfer],
    findings: &Findings,
) -> Vec<&'a SavedTransfer> {
    let found = findings.pairs.iter().chain(&findings.conflicts);
    let positions: HashSet<_> = found.map(|(_, saved)| saved.get_position()).collect();
    missing.iter().copied().filter(|saved| !positions.contains(&saved.get_position())).collect()
}

/// The rows with the payee and amount of one of `transfers`, whose reference they may have replaced.
fn find_equal_amounts(
    file: &PaymentFile,
    payments: &[&Payment],
    transfers: &[&SavedTransfer],
) -> Vec<(usize, Rc<SavedTransfer>)> {
    let by_credit: HashMap<_, _> =
        transfers.iter().map(|&saved| (get_credit(&saved.transfer), saved)).collect();
    let row_indices = payments.iter().flat_map(|payment| payment.rows.clone());
    let matches = row_indices.filter_map(|row_index| {
        let &saved = by_credit.get(&get_credit(&file.rows[row_index].transfer))?;
        Some((row_index, saved.clone().into()))
    });
    matches.collect()
}

fn get_credit(transfer: &Transfer) -> (AccountId, Amount) {
    (transfer.to, transfer.amount)
}

/// Pairs the rows of `payment` with those of `group`, if they have the same payees and amounts.
pub(crate) fn pair_by_amount<'a>(
    file: &PaymentFile,
    payment: &Payment,
    group: SavedGroup<'a>,
) -> Option<Vec<(usize, &'a SavedTransfer)>> {
    let get_order = |transfer: &Transfer| (get_credit(transfer), transfer.from);
    let rows = payment.rows.clone().sorted_by_key(|&index| get_order(&file.rows[index].transfer));
    let pairs =
        rows.zip(group.iter().sorted_by_key(|saved| get_order(&saved.transfer))).collect_vec();
    let is_equal = |&(index, saved): &(usize, &SavedTransfer)| {
        get_credit(&file.rows[index].transfer) == get_credit(&saved.transfer)
    };
    (payment.rows.len() == group.len() && pairs.iter().all(is_equal)).then_some(pairs)
}

pub(crate) fn compute_group_contents(group: SavedGroup) -> KeyDigest {
    compute_contents(group.iter().map(|saved| (&saved.transfer, saved.get_reference())))
}
