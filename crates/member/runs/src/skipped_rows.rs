//! Records the references and ids for which `--skip-paid` has counted a payment that has none of its own.
//! That payment would otherwise stand for the next invoice of every later run.

use std::collections::HashMap;

use silverbrook_types::{KeyDigest, Reference};

use crate::error::Result;
use crate::payment::get_user_id;
use crate::record::SavedTransfer;
use crate::reference::list_decimals;
use crate::row_id::is_integer;
use crate::similarity::Findings;
use crate::spelling::{Spelling, list_signs};
use crate::{Index, PaymentFile, PaymentRow};

/// The ids under which the index records the pairs of `findings` as reported. A row is counted only once.
pub(crate) fn list_skip_markers(
    index: &Index,
    file: &PaymentFile,
    findings: &Findings,
) -> Result<Vec<KeyDigest>> {
    let mut ids = Vec::new();
    for (row_index, saved) in &findings.pairs {
        let row = &file.rows[*row_index];
        let is_counted = is_row_counted(index, row, saved)?;
        for [of_payment, of_row] in list_markers(row, saved) {
            // A row that was counted earlier leaves an uncounted payment to another.
            ids.extend((!is_counted || is_payment_counted(index, saved)?).then_some(of_payment));
            ids.push(of_row);
        }
    }
    Ok(ids)
}

/// Turns a pair into a conflict if its payment was counted for another row, and none for its own. It first
/// takes an equal, uncounted payment from a row that was counted earlier.
pub(crate) fn move_reused_pairs(
    index: &Index,
    file: &PaymentFile,
    findings: &mut Findings,
) -> Result<()> {
    let get_contents = |saved: &SavedTransfer| {
        (saved.transfer.to, saved.transfer.amount, saved.get_reference().to_string())
    };
    let (mut reused, mut spare) = (Vec::new(), HashMap::<_, Vec<usize>>::new());
    for (row_index, saved) in std::mem::take(&mut findings.pairs) {
        let row = &file.rows[row_index];
        if is_reused(index, row, &saved)? {
            reused.push((row_index, saved));
            continue;
        } else if is_row_counted(index, row, &saved)? && !is_payment_counted(index, &saved)? {
            spare.entry(get_contents(&saved)).or_default().push(findings.pairs.len());
        }
        findings.pairs.push((row_index, saved));
    }
    for (row_index, saved) in reused {
        match spare.get_mut(&get_contents(&saved)).and_then(Vec::pop) {
            Some(pair_index) => {
                let uncounted = std::mem::replace(&mut findings.pairs[pair_index].1, saved);
                findings.pairs.push((row_index, uncounted));
            }
            None => findings.conflicts.push((row_index, saved)),
        }
    }
    findings.pairs.sort_by_key(|&(row_index, _)| row_index);
    findings.conflicts.sort_by_key(|&(row_index, _)| row_index);
    Ok(())
}

/// Whether `saved` was counted for a reference or an id that it lacks.
pub(crate) fn is_payment_counted(index: &Index, saved: &SavedTransfer) -> Result<bool> {
    let is_marked = |column| index.is_reported(&compute_payment_marker(column, saved).0);
    Ok(is_marked("id")? || is_marked("reference")?)
}

fn is_row_counted(index: &Index, row: &PaymentRow, saved: &SavedTransfer) -> Result<bool> {
    let Some([_, of_row]) = list_markers(row, saved).into_iter().next() else { return Ok(false) };
    index.is_reported(&of_row.0)
}

/// Whether `saved` was counted for another value of a column of `row`, or for none of its values.
fn is_reused(index: &Index, row: &PaymentRow, saved: &SavedTransfer) -> Result<bool> {
    let (markers, mut has_counted_value) = (list_markers(row, saved), false);
    for [of_payment, of_row] in &markers {
        if index.is_reported(&of_row.0)? {
            has_counted_value = true;
        } else if index.is_reported(&of_payment.0)? {
            return Ok(true);
        }
    }
    Ok(!markers.is_empty() && !has_counted_value && is_payment_counted(index, saved)?)
}

fn compute_payment_marker(column: &str, saved: &SavedTransfer) -> KeyDigest {
    KeyDigest::compute("skipped payment", &(column, saved.request_id, saved.index))
}

/// For each column that only `row` has, the marker of `saved` and that of the row's value. The second omits
/// the payment, since equal payments pair in any order.
fn list_markers(row: &PaymentRow, saved: &SavedTransfer) -> Vec<[KeyDigest; 2]> {
    let id = get_user_id(row);
    if id.is_some() && saved.id_kind.is_some() {
        return Vec::new();
    }
    let has_own_reference =
        row.reference != Reference::default() && saved.get_reference() == Reference::default();
    let scope = (row.transfer.to, row.transfer.amount);
    let of_id = id.map(|text| {
        let text = if is_integer(text) { text.trim_start_matches('0') } else { text };
        KeyDigest::compute("skipped id", &(text, scope))
    });
    let of_reference = has_own_reference.then(|| {
        let text = row.reference.to_string();
        let signs = list_signs(&text).into_iter().map(|(index, sign)| (index, u32::from(sign)));
        let details = (signs.collect::<Vec<_>>(), list_decimals(&text));
        Spelling::new(&text).compute_digest(("skipped reference", details, scope))
    });
    [("id", of_id), ("reference", of_reference)]
        .into_iter()
        .filter_map(|(column, of_row)| Some([compute_payment_marker(column, saved), of_row?]))
        .collect()
}
