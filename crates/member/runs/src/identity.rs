//! Matches the rows of a file with those that its own run has paid. Ids decide before contents.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use silverbrook_types::KeyDigest;

use crate::fingerprint::Fingerprint;
use crate::payment::Payment;
use crate::plan::{Plan, SavedGroup, compute_group_contents, pair_by_amount};
use crate::record::SavedTransfer;
use crate::row_id::is_integer;
use crate::similarity::Findings;
use crate::{PaymentFile, RunName};

/// The run's paid rows that the file does not hold unchanged.
#[derive(Default)]
pub(crate) struct Unmatched<'a> {
    /// The file must hold these.
    pub missing: Vec<&'a SavedTransfer>,
    /// The rows that have the identity of one of `missing`.
    pub edited: Findings,
    /// These were paid before the file of rejected rows was written.
    pub earlier: Vec<&'a SavedTransfer>,
}

impl Plan {
    /// Records each row that has the identity and the contents of one of `paid`.
    pub fn match_identities<'a>(
        &mut self,
        file: &PaymentFile,
        run: &RunName,
        paid: &[SavedGroup<'a>],
        rejected: &[SavedGroup],
    ) -> Unmatched<'a> {
        let mut result = Unmatched::default();
        if paid.is_empty() {
            return result;
        }
        let by_id: HashMap<_, _> = (file.payments.iter())
            .flat_map(|payment| payment.iterate_id_keys().map(move |key| (key, payment)))
            .collect();
        let mut unmatched = Vec::new();
        for &group in paid {
            match (group[0].key.and_then(|key| by_id.get(&key)), &file.origin) {
                (Some(payment), _)
                    if payment.contents == compute_group_contents(group)
                        && !self.is_paid(payment)
                        && !has_replaced_id(payment, group) =>
                {
                    self.set_records(file, payment, group);
                }
                (Some(payment), _) => result.add_edit(file, payment, group),
                // The rows that were paid before the file was written are not in it, even if equal.
                (None, Some(origin)) if group[0].time.height <= origin.height => {
                    result.earlier.extend(group);
                }
                (None, _) => unmatched.push(group),
            }
        }
        if !unmatched.is_empty() && file.get_source_run().is_none() {
            let unpaid = self.list_unpaid(file, &result.edited);
            self.match_contents(file, unpaid, &mut unmatched, paid, rejected);
        }
        if !unmatched.is_empty() {
            // A file of rejected rows pays a corrected row under the key of the original.
            let originals =
                map_generated_keys(file, run, self.list_unpaid(file, &result.edited), paid);
            let mut unpaid = (self.list_unpaid(file, &result.edited).into_iter())
                .filter(|payment| payment.id.is_none())
                .into_group_map_by(|payment| payment.contents);
            unmatched.retain(|group| {
                let contents = group[0].key.and_then(|key| originals.get(&key));
                let payment = contents.and_then(|contents| unpaid.get_mut(contents)?.pop());
                match payment {
                    Some(payment) if payment.contents == compute_group_contents(group) => {
                        self.set_records(file, payment, group);
                    }
                    Some(payment) => result.add_edit(file, payment, group),
                    None => {}
                }
                payment.is_none()
            });
        }
        result.missing.extend(unmatched.into_iter().flatten());
        result
    }

    /// Removes each of `unmatched` that has the contents of one of `unpaid`, and no other id.
    fn match_contents(
        &mut self,
        file: &PaymentFile,
        mut unpaid: Vec<&Payment>,
        unmatched: &mut Vec<SavedGroup>,
        paid: &[SavedGroup],
        rejected: &[SavedGroup],
    ) {
        let mut rejections: HashMap<_, _> =
            rejected.iter().map(|&group| (group[0].key, group)).collect();
        for group in paid {
            rejections.remove(&group[0].key);
        }
        if file.origin.is_some() {
            // Its row may stand for the rejected one of two equal rows.
            let contents: HashSet<_> =
                rejections.values().map(|group| compute_group_contents(group)).collect();
            unpaid.retain(|payment| !contents.contains(&payment.contents));
        }
        // A command that sent the payment beside or after the group has counted them as two.
        let is_distinct = |payment: &Payment, group: SavedGroup| {
            let rejection = payment.id.and_then(|id| rejections.get(&Some(id.key)));
            has_replaced_id(payment, group)
                || rejection.is_some_and(|other| other[0].time.height >= group[0].time.height)
        };
        for relation in IdRelation::ALL {
            let payments = unpaid.iter().rev().filter(|payment| !self.is_paid(payment));
            let mut by_contents = payments
                .filter_map(|&payment| {
                    Some(((payment.contents, relation.select_payment(file, payment)?), payment))
                })
                .into_group_map();
            unmatched.retain(|&group| {
                let payment = relation.select_group(group).and_then(|id| {
                    let payments = by_contents.get_mut(&(compute_group_contents(group), id))?;
                    payments.pop_if(|payment| !is_distinct(payment, group))
                });
                payment.map(|payment| self.set_records(file, payment, group)).is_none()
            });
        }
    }
}

impl<'a> Unmatched<'a> {
    /// `payment` has the identity of `group`, but differs from it.
    fn add_edit(&mut self, file: &PaymentFile, payment: &Payment, group: SavedGroup<'a>) {
        self.missing.extend(group);
        match pair_by_amount(file, payment, group).filter(|_| !has_replaced_id(payment, group)) {
            Some(pairs) => (self.edited.pairs)
                .extend(pairs.into_iter().map(|(index, saved)| (index, saved.clone().into()))),
            None => self.edited.conflicts.push((payment.rows.start, group[0].clone().into())),
        }
    }
}

/// How the ids of a payment and a paid group may differ if they are one, in order of preference.
#[derive(Clone, Copy)]
enum IdRelation {
    /// One integer, whose leading zeros a spreadsheet has removed.
    SameInteger,
    BothMissing,
    Removed,
    Added,
}

impl IdRelation {
    const ALL: [Self; 4] = [Self::SameInteger, Self::Removed, Self::BothMissing, Self::Added];

    /// `None` if the relation excludes `payment`. Otherwise what the group must share with it.
    fn select_payment(self, file: &PaymentFile, payment: &Payment) -> Option<Option<Fingerprint>> {
        match self {
            Self::SameInteger => {
                let mut texts = file.get_rows(payment).iter().filter_map(|row| row.id.as_deref());
                let id = payment.id.filter(|_| texts.next().is_some_and(is_integer))?;
                Some(Some(Fingerprint::from_id(id.key)))
            }
            Self::BothMissing | Self::Removed => (!payment.has_row_ids()).then_some(None),
            Self::Added => payment.has_row_ids().then_some(None),
        }
    }

    /// The counterpart of [`Self::select_payment`].
    fn select_group(self, group: SavedGroup) -> Option<Option<Fingerprint>> {
        let id_key = group[0].id_kind.and(group[0].key);
        match self {
            Self::SameInteger => Some(Some(Fingerprint::from_id(id_key?))),
            Self::Removed => id_key.is_some().then_some(None),
            Self::BothMissing | Self::Added => id_key.is_none().then_some(None),
        }
    }
}

/// Whether `payment` has an id that `group` lacks, and lacks one that `group` has recorded.
fn has_replaced_id(payment: &Payment, group: SavedGroup) -> bool {
    let recorded = group.iter().filter_map(SavedTransfer::get_recorded_id);
    let recorded: HashSet<_> = recorded.map(|id| id.fingerprint).collect();
    !recorded.is_empty() && {
        let ids: HashSet<_> = payment.iterate_row_ids().map(|id| id.recorded.fingerprint).collect();
        !ids.is_subset(&recorded) && !recorded.is_subset(&ids)
    }
}

/// The contents of `unpaid` by each key that the run may have generated for them.
fn map_generated_keys(
    file: &PaymentFile,
    run: &RunName,
    unpaid: Vec<&Payment>,
    paid: &[SavedGroup],
) -> HashMap<KeyDigest, KeyDigest> {
    let paid_keys: HashSet<_> = paid.iter().filter_map(|group| group[0].key).collect();
    let (counts, mut contents) = (file.payments.iter().counts_by(|it| it.contents), HashMap::new());
    for payment in unpaid.into_iter().unique_by(|payment| payment.contents) {
        for occurrence in 0.. {
            let key = payment.compute_key(file.get_rows(payment), run, occurrence);
            if paid_keys.contains(&key) {
                contents.insert(key, payment.contents);
            } else if occurrence as usize >= counts[&payment.contents] {
                break;
            }
        }
    }
    contents
}
