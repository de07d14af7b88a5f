//! Records the references and ids for which `--skip-paid` has counted a payment that has none of its own.
//! That payment would otherwise stand for the next invoice of every later run.

use silverbrook_types::{KeyDigest, Reference};

use crate::error::Result;
use crate::payment::get_user_id;
use crate::record::SavedTransfer;
use crate::similarity::Findings;
use crate::spelling::Spelling;
use crate::{Index, PaymentFile, PaymentRow};

/// The ids under which the index records the pairs of `findings` as reported.
pub(crate) fn list_skip_markers(file: &PaymentFile, findings: &Findings) -> Vec<KeyDigest> {
    let markers =
        findings.pairs.iter().map(|(index, saved)| list_markers(&file.rows[*index], saved));
    markers.flatten().flatten().collect()
}

/// Turns a pair into a conflict if its payment was counted for another row, and none for its own.
pub(crate) fn move_reused_pairs(
    index: &Index,
    file: &PaymentFile,
    findings: &mut Findings,
) -> Result<()> {
    for (row_index, saved) in std::mem::take(&mut findings.pairs) {
        let mut is_reused = false;
        for [of_payment, of_row] in list_markers(&file.rows[row_index], &saved) {
            is_reused |= index.is_reported(&of_payment.0)? && !index.is_reported(&of_row.0)?;
        }
        let list = if is_reused { &mut findings.conflicts } else { &mut findings.pairs };
        list.push((row_index, saved));
    }
    findings.conflicts.sort_by_key(|&(row_index, _)| row_index);
    Ok(())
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
    let reference = has_own_reference.then(|| row.reference.to_string());
    let create_markers = |(column, text): (&str, Option<&str>)| {
        let scope = ("skipped row", column, row.transfer.to, row.transfer.amount);
        let of_payment =
            KeyDigest::compute("skipped payment", &(column, saved.request_id, saved.index));
        Some([of_payment, Spelling::new(text?).compute_digest(scope)])
    };
    [("id", id), ("reference", reference.as_deref())]
        .into_iter()
        .filter_map(create_markers)
        .collect()
}
