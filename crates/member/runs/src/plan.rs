//! Decides which rows of a file are paid, or that the user has to.
//!
//! 1. A row is paid if its run has paid a row with its identity and contents.
//! 2. The file holds every row that its run has paid. Otherwise it was edited, or is another run.
//! 3. The unpaid rows pass the [`PaymentCheck`], and match no row that the run has paid from another file.
//!
//! `--skip-paid` counts or holds the rows that break rule 3. `--repeat` leaves of that rule only equal ids.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use itertools::Itertools;
use silverbrook_types::{AccountId, Amount, Height, KeyDigest, Transfer};

use crate::check::{Identity, PaymentCheck, Verdict};
use crate::doubt::DoubtBuilder;
use crate::error::Result;
use crate::matching::{Class, Match, Matcher, Rule, TransferSet};
use crate::payment::{Payment, compute_contents};
use crate::record::SavedTransfer;
use crate::row_id::compute_key_fingerprint;
use crate::run::RowRecord;
use crate::{Doubt, Index, LedgerTime, PaymentFile, RunError, RunName};

/// What the flags say about a file.
#[derive(Clone, Debug, Default)]
pub struct Intent {
    /// The value of `--key`. Without one, a file starts a run with a generated name.
    pub name: Option<RunName>,
    /// A row differs from every payment outside the run that has another id, or none.
    pub is_repeat: bool,
    /// A row that matches a payment is left out.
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
    /// The first row of each payment that is not sent because it may be paid.
    pub held_rows: HashSet<usize>,
}

/// The rows of one call.
pub(crate) type SavedGroup<'a> = &'a [SavedTransfer];

/// Reads `index` within a snapshot of `check`, whose first view ended at `start`. `None` if the view must be
/// updated first.
pub(crate) fn plan_run(
    index: &Index,
    check: &PaymentCheck,
    file: &PaymentFile,
    run: &RunName,
    intent: &Intent,
    start: LedgerTime,
) -> Result<Option<Plan>> {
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
    let missing = plan.match_identities(file, &paid, &rejected);
    let unpaid = plan.list_unpaid(file);
    if !missing.is_empty() {
        return Err(doubts.describe_missing_rows(&missing, &unpaid)?.into());
    }

    let identity = Identity::Run { name: run, is_new: intent.name.is_none() };
    let verdict = match unpaid.is_empty() {
        true => Some(Verdict::Compared(Vec::new())),
        false => check.check_payments(index, identity, &unpaid)?,
    };
    let mut matches = match verdict {
        None => return Ok(None),
        Some(Verdict::Compared(matches)) => matches,
        Some(Verdict::UsedName(name_use)) => {
            return Err(Doubt::from_name_use(index, &name_use).into());
        }
        Some(Verdict::Uncovered(gap, _)) => return Err(doubts.describe_gap(gap).into()),
    };
    let (matcher, digest) = (check.create_matcher(index, &|_| true), file.compute_digest());
    // Equal rows of one file are separate payments. Formats 2 to 4 recorded no digest, so nothing shows that
    // the file of their run is unchanged.
    let file_start = match stored.file_digest == Some(digest) {
        true => Height(0),
        false => index.find_file_start(run.id, digest)?.unwrap_or(Height(u64::MAX)),
    };
    let earlier = &paid[..paid.partition_point(|group| group[0].time.height < file_start)];
    if !earlier.is_empty() && !unpaid.is_empty() {
        let others = &TransferSet::new(earlier.iter().copied().flatten());
        let own_run = Matcher { index: None, others, ..matcher };
        matches.extend(own_run.find_matches(&list_corrected(unpaid.clone(), &rejected))?);
        matches.sort_by_key(|found| (found.row_index, found.rule));
        matches.dedup_by_key(|found| found.row_index);
    }
    if intent.is_repeat && intent.name.is_none() {
        let is_included = &|saved: &SavedTransfer| saved.get_run().is_some_and(|id| id != run.id);
        let runs = Matcher { is_repeat: false, is_included, ..matcher }.find_matches(&unpaid)?;
        doubts.check_repeat_is_reported(&runs, start.timestamp_ms)?;
    }
    if !(matches.is_empty() || intent.skips_paid) {
        return Err(doubts.describe_matches(&matches)?.into());
    }
    plan.skip_matches(index, file, &unpaid, &matches)?;
    plan.assign_keys(file, run, &paid);
    // The repeat of a file without a name starts another run.
    let discarded = index.list_discarded_rejections(intent.name.as_ref().map(|_| run.id))?;
    let repeated = file.payments.iter().zip(&plan.keys).filter(|&(payment, &key)| {
        discarded.contains(&(Some(key), payment.contents))
            && !plan.is_paid(payment)
            && !plan.is_held(payment)
    });
    let row_indexes = repeated.flat_map(|(payment, _)| payment.rows.clone()).collect_vec();
    if !row_indexes.is_empty() {
        return Err(doubts.describe_discarded_rejections(&row_indexes)?.into());
    }
    plan.match_rejections(file, rejected);
    Ok(Some(plan))
}

impl Plan {
    pub fn is_paid(&self, payment: &Payment) -> bool {
        self.records[payment.rows.start].is_some_and(|record| record.outcome.is_payment())
    }

    pub fn is_held(&self, payment: &Payment) -> bool {
        self.held_rows.contains(&payment.rows.start)
    }

    /// Counts a payment with a match as paid if each of its rows is, and holds it otherwise.
    fn skip_matches(
        &mut self,
        index: &Index,
        file: &PaymentFile,
        unpaid: &[&Payment],
        matches: &[Match],
    ) -> Result<()> {
        let rules: HashMap<_, _> = matches.iter().map(|it| (it.row_index, it.rule)).collect();
        let mut counted = HashSet::new();
        for payment in unpaid.iter().filter(|it| it.rows.clone().any(|it| rules.contains_key(&it)))
        {
            let mut records = Vec::new();
            for row_index in payment.rows.clone().filter(|it| rules.get(it) == Some(&Rule::Id)) {
                let saved = find_identical_payment(index, file, payment, row_index, &mut counted)?;
                records.extend(saved.map(|saved| Some(RowRecord::new(&saved))));
            }
            if records.len() == payment.rows.len() {
                self.records[payment.rows.clone()].copy_from_slice(&records);
            } else {
                self.held_rows.insert(payment.rows.start);
            }
        }
        Ok(())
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
        let unpaid = self.list_unpaid(file).into_iter();
        let unpaid = unpaid.filter(|payment| rejections.contains_key(&payment.contents));
        for (contents, payments) in unpaid.into_group_map_by(|payment| payment.contents) {
            let groups = rejections[&contents].iter().tail(payments.len());
            payments
                .iter()
                .zip(groups)
                .for_each(|(payment, group)| self.set_records(file, payment, group));
        }
    }

    pub fn list_unpaid<'a>(&self, file: &'a PaymentFile) -> Vec<&'a Payment> {
        file.payments.iter().filter(|it| !self.is_paid(it) && !self.is_held(it)).collect()
    }

    /// `group` has the contents of `payment`.
    pub fn set_records(&mut self, file: &PaymentFile, payment: &Payment, group: SavedGroup) {
        let get_order = |transfer: &Transfer| (get_credit(transfer), transfer.from);
        let rows = payment.rows.clone().sorted_by_key(|&it| get_order(&file.rows[it].transfer));
        for (row_index, saved) in rows.zip(group.iter().sorted_by_key(|it| get_order(&it.transfer)))
        {
            self.records[row_index] = Some(RowRecord::new(saved));
        }
    }
}

/// A payment that has the strict id of a row, and equals it in every field. Adds its position to `counted`, since
/// the rows of a linked group may share an id.
fn find_identical_payment(
    index: &Index,
    file: &PaymentFile,
    payment: &Payment,
    row_index: usize,
    counted: &mut HashSet<i64>,
) -> Result<Option<SavedTransfer>> {
    let (row, mut found) = (&file.rows[row_index], None);
    // A bare number may only number the rows of each file, among which a fixed rent recurs.
    let is_number = row.has_numeric_id();
    let Some(id) = payment.get_row_id(row_index).filter(|id| id.recorded.is_strict && !is_number)
    else {
        return Ok(None);
    };
    // A row of an earlier format has this id's key only if it has the same text.
    for (fingerprint, class) in
        [(id.recorded.fingerprint, Class::StrictRow), (compute_key_fingerprint(id.key), Class::Row)]
    {
        index.visit_transfers(fingerprint, class, |saved| {
            // The start of the row's id may be that of a complete earlier one.
            let is_same_id = !id.length.may_be_truncated() || saved.get_id_length() == id.length;
            if found.is_none()
                && is_same_id
                && saved.is_identical(row)
                && counted.insert(saved.get_position())
            {
                found = Some(saved);
            }
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
    }
    Ok(found)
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

fn get_credit(transfer: &Transfer) -> (AccountId, Amount) {
    (transfer.to, transfer.amount)
}

pub(crate) fn compute_group_contents(group: SavedGroup) -> KeyDigest {
    compute_contents(group.iter().map(|saved| (&saved.transfer, saved.get_reference())))
}
