//! Whether a row resembles a paid transfer. `submit`, `transfer` and the gateway all decide that here.
//!
//! A row's queries select the candidates, and [`compare_row`] judges each.

use silverbrook_types::{Height, Reference};

use crate::PaymentFile;
use crate::fingerprint::{Fingerprint, FingerprintKind, ReferenceClass, classify_reference};
use crate::payment::Payment;
use crate::record::SavedTransfer;
use crate::reference::{Match, compare_references, list_reference_fingerprints};
use crate::row_id::IdKind;
use crate::spelling::{Charset, list_misreadings};

/// A search, which all rows with the same parameters share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Query {
    pub fingerprint: Fingerprint,
    pub omission: Omission,
    /// A transfer with a stable id is a different payment.
    pub excludes_stable_ids: bool,
    /// The user has already decided about the transfers through this height.
    pub after: Height,
}

/// What a fingerprint leaves out of a reference or an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Omission {
    None,
    NonAsciiLetters,
    WholeReference,
    NonAsciiIdLetters,
}

impl Query {
    /// Whether `saved`, which has the fingerprint, is a result apart from its id and height.
    pub fn accepts_reference(&self, saved: &SavedTransfer) -> bool {
        match self.omission {
            Omission::NonAsciiLetters => {
                !Charset::classify_text(&saved.get_reference().to_string()).has_intact_letters()
            }
            Omission::NonAsciiIdLetters => saved.get_recorded_id().is_none(),
            Omission::None | Omission::WholeReference => true,
        }
    }
}

/// Each query of each row of `payment`, with the row's index.
pub(crate) fn iterate_queries(
    file: &PaymentFile,
    payment: &Payment,
) -> impl Iterator<Item = (usize, Query)> {
    let after = file.get_checked_height(payment);
    payment.rows.clone().flat_map(move |row_index| {
        let row = &file.rows[row_index];
        let own_id = payment.get_row_id(row_index);
        let id = own_id.or_else(|| payment.iterate_row_ids().next());
        let by_ascii_id = id.and_then(|id| id.get_ascii_fingerprint());
        let by_id = id
            .into_iter()
            .flat_map(|id| id.iterate_search_fingerprints())
            .map(|fingerprint| (fingerprint, Omission::None))
            .chain(by_ascii_id.map(|fingerprint| (fingerprint, Omission::NonAsciiIdLetters)));
        let by_reference = list_reference_fingerprints(&row.transfer, &row.reference);
        let by_reference = by_reference.into_iter().map(|(fingerprint, omits_letters)| {
            (fingerprint, if omits_letters { Omission::NonAsciiLetters } else { Omission::None })
        });
        let by_amount = classify_reference(&row.reference).flat_map(move |class| {
            let omission =
                class.leading_digits.map_or(Omission::WholeReference, |_| Omission::None);
            let stabilities =
                [false, true].into_iter().filter(move |&other| !(class.is_stable && other));
            stabilities.map(move |is_stable| {
                let class = ReferenceClass { is_stable, ..class };
                (Fingerprint::from_amount(&row.transfer, class), omission)
            })
        });
        let misread_ids = row.id.iter().flat_map(|text| list_misreadings(text));
        let misread_references = list_misreadings(&row.reference.to_string()).into_iter();
        let by_misreading = (misread_ids
            .map(|spelling| Fingerprint::from_id(spelling.compute_digest(()))))
        .chain(
            misread_references
                .map(|spelling| Fingerprint::from_reference(&row.transfer, &spelling)),
        )
        .map(|fingerprint| (fingerprint, Omission::None));
        by_id.chain(by_reference).chain(by_misreading).chain(by_amount).map(
            move |(fingerprint, omission)| {
                let excludes_stable_ids = own_id.is_some_and(|id| id.recorded.is_stable)
                    && fingerprint.kind() != FingerprintKind::Id;
                (row_index, Query { fingerprint, omission, excludes_stable_ids, after })
            },
        )
    })
}

/// Compares a row of `payment` with `saved`, which its query of `kind` has found.
pub(crate) fn compare_row(
    file: &PaymentFile,
    payment: &Payment,
    row_index: usize,
    kind: FingerprintKind,
    saved: &SavedTransfer,
) -> Option<Match> {
    let row = &file.rows[row_index];
    let has_other_id = has_other_id(payment, row_index, saved);
    let contents = match kind {
        // The fingerprint was that of the ASCII characters of the other id.
        FingerprintKind::Id
            if has_other_id && payment.iterate_row_ids().all(|id| id.is_spelled_by_key()) =>
        {
            return None;
        }
        FingerprintKind::Reference => {
            let is_amount_equal = row.transfer.amount == saved.transfer.amount;
            compare_references(&row.reference, &saved.get_reference(), is_amount_equal)?
        }
        FingerprintKind::Id | FingerprintKind::Amount => Match::Close,
    };
    Some(if has_other_id { Match::Loose } else { contents })
}

/// Whether both have ids, and those differ. A linked row without one has those of its group.
pub(crate) fn has_other_id(payment: &Payment, row_index: usize, saved: &SavedTransfer) -> bool {
    match (payment.get_row_id(row_index), saved.id_kind) {
        (_, None) => false,
        (Some(id), Some(IdKind::Recorded(_))) => !saved.has_id(id),
        _ => payment.has_row_ids() && !payment.iterate_row_ids().any(|id| saved.has_id(id)),
    }
}

/// Whether more than an equal amount relates `reference` to `saved`: both lack a reference, or one
/// may be the other, rewritten.
pub(crate) fn has_related_reference(reference: &Reference, saved: &SavedTransfer) -> bool {
    let other = saved.get_reference();
    *reference == other || compare_references(reference, &other, true).is_some()
}
