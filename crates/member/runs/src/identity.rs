//! Matches the rows of a file with those that its own run has paid. Ids decide before contents.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use silverbrook_types::Height;

use crate::PaymentFile;
use crate::payment::Payment;
use crate::plan::{Plan, SavedGroup, compute_group_contents};
use crate::record::SavedTransfer;

impl Plan {
    /// Records each row that has the identity and the contents of one of `paid`. Returns the groups that the
    /// file must hold unchanged, but does not.
    pub fn match_identities<'a>(
        &mut self,
        file: &PaymentFile,
        paid: &[SavedGroup<'a>],
        rejected: &[SavedGroup],
    ) -> Vec<SavedGroup<'a>> {
        let mut missing = Vec::new();
        if paid.is_empty() {
            return missing;
        }
        let by_id: HashMap<_, _> = (file.payments.iter())
            .flat_map(|payment| payment.iterate_id_keys().map(move |key| (key, payment)))
            .collect();
        let (mut unmatched, unpaid_height) = (Vec::new(), find_unpaid_height(file, rejected));
        for &group in paid {
            match (group[0].key.and_then(|key| by_id.get(&key)), unpaid_height) {
                (Some(payment), _)
                    if payment.contents == compute_group_contents(group)
                        && !self.is_paid(payment)
                        && !has_replaced_id(payment, group) =>
                {
                    self.set_records(file, payment, group);
                }
                (Some(_), _) => missing.push(group),
                // The rows that were paid before the file was written are not in it, even if equal.
                (None, Some(height)) if group[0].time.height <= height => {}
                (None, _) => unmatched.push(group),
            }
        }
        if !unmatched.is_empty() {
            self.match_contents(file, &mut unmatched, paid, rejected);
        }
        missing.extend(unmatched);
        missing
    }

    /// Removes each of `unmatched` that has no id, and the contents of an unpaid payment. That may have an id,
    /// a column which releases 1 and 2 ignored.
    fn match_contents(
        &mut self,
        file: &PaymentFile,
        unmatched: &mut Vec<SavedGroup>,
        paid: &[SavedGroup],
        rejected: &[SavedGroup],
    ) {
        let mut rejections: HashMap<_, _> =
            rejected.iter().map(|&group| (group[0].key, group)).collect();
        for group in paid {
            rejections.remove(&group[0].key);
        }
        let mut unpaid = self.list_unpaid(file);
        if file.get_source_run().is_some() {
            // Only a row that was added to the file has no identity of its own.
            unpaid.retain(|payment| payment.id.is_none());
        } else if file.origin.is_some() {
            // Its row may stand for the rejected one of two equal rows.
            let contents: HashSet<_> =
                rejections.values().map(|group| compute_group_contents(group)).collect();
            unpaid.retain(|payment| !contents.contains(&payment.contents));
        }
        // A command that sent the payment beside or after the group has counted them as two.
        let is_distinct = |payment: &Payment, group: SavedGroup| {
            let rejection = payment.id.and_then(|id| rejections.get(&Some(id.key)));
            rejection.is_some_and(|other| other[0].time.height >= group[0].time.height)
        };
        unpaid.sort_by_key(|payment| payment.has_row_ids());
        let mut by_contents = unpaid.into_iter().rev().into_group_map_by(|it| it.contents);
        unmatched.retain(|&group| {
            let payments = by_contents.get_mut(&compute_group_contents(group));
            let payment = payments
                .filter(|_| group[0].id_kind.is_none())
                .and_then(|payments| payments.pop_if(|payment| !is_distinct(payment, group)));
            payment.map(|payment| self.set_records(file, payment, group)).is_none()
        });
    }
}

/// For a file of rejected rows, the height through which its run has paid none of them. If the file's own height may
/// be from before a restart, the run's saved rejections of all its rows still show a part of that.
fn find_unpaid_height(file: &PaymentFile, rejected: &[SavedGroup]) -> Option<Height> {
    let (kept_height, _) = file.get_origin_heights()?;
    let heights: HashMap<_, _> = rejected.iter().map(|it| (it[0].key, it[0].time.height)).collect();
    let find_height = |payment: &Payment| heights.get(&Some(payment.id?.key)).copied();
    let rejected_height = file.payments.iter().map(find_height).min().flatten();
    Some(kept_height.max(rejected_height.unwrap_or_default().min(file.origin.as_ref()?.height)))
}

/// Whether `payment` has an id that `group` lacks, and lacks one that `group` has recorded.
fn has_replaced_id(payment: &Payment, group: SavedGroup) -> bool {
    let recorded = group.iter().filter_map(SavedTransfer::get_exact_id);
    let recorded: HashSet<_> = recorded.map(|id| id.fingerprint).collect();
    let ids: HashSet<_> = payment.iterate_row_ids().map(|id| id.recorded.fingerprint).collect();
    !ids.is_subset(&recorded) && !recorded.is_subset(&ids)
}
