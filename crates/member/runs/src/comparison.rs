//! Whether a row resembles a paid transfer. `submit`, `transfer` and the gateway all decide that here.
//!
//! A row's queries select the candidates, and [`compare_row`] judges each.

use itertools::Itertools;
use silverbrook_types::{Height, KeyDigest, Reference};

use crate::fingerprint::{Fingerprint, FingerprintKind, ReferenceClass, classify_reference};
use crate::id_variants::{IdSeries, differs_by_design, has_letter_suffix};
use crate::payment::Payment;
use crate::record::SavedTransfer;
use crate::reference::{
    Match, compare_references, is_rewritten_reference, list_reference_searches,
};
use crate::row_id::{IdKind, RowId, is_integer};
use crate::spelling::{
    Charset, Spelling, has_ascii_characters, list_misreadings, list_other_forms,
    may_have_lost_letters, remove_accents,
};
use crate::spreadsheet::{
    compute_notation, is_stable_text, is_whole_value, list_cell_values, list_reorderings,
    round_long_integer, spell_without_seconds,
};
use crate::{PaymentFile, PaymentRow};

/// A search, which all rows with the same parameters share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Query {
    pub fingerprint: Fingerprint,
    pub omission: Omission,
    /// A transfer with a stable id is a different payment.
    pub excludes_stable_ids: bool,
    /// So is one with an id of this series.
    pub excluded_id_series: Option<IdSeries>,
    /// So is one with a reference in this notation.
    pub excluded_notation: Option<KeyDigest>,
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
    /// All but the ASCII characters, of a reference that has others.
    MisreadReference,
    /// The same for an id.
    MisreadId,
    /// The century, and all but the first letters, of a reference that may be a month.
    MonthSuffix,
    /// The last digits of a reference that rounds to this value.
    RoundedDigits(u128),
}

impl Query {
    /// Whether `saved`, which has the fingerprint, is a result apart from its id and height.
    pub fn accepts_reference(&self, saved: &SavedTransfer) -> bool {
        if self.excluded_notation.is_some()
            && self.excluded_notation == compute_notation(&saved.get_reference().to_string())
        {
            return false;
        }
        match self.omission {
            Omission::NonAsciiLetters => {
                !Charset::classify_text(&saved.get_reference().to_string()).has_intact_letters()
            }
            Omission::NonAsciiIdLetters => {
                saved.get_recorded_id().is_none_or(|id| id.fingerprint == self.fingerprint)
            }
            Omission::MisreadReference => {
                let text = saved.get_reference().to_string();
                let is_by_amount = self.fingerprint.kind() == FingerprintKind::Amount;
                !text.is_ascii() && has_ascii_characters(&text) != is_by_amount
            }
            Omission::RoundedDigits(value) => {
                round_long_integer(&saved.get_reference().to_string()) == Some(value)
            }
            Omission::MisreadId => saved.id_kind.is_some(),
            Omission::None | Omission::WholeReference | Omission::MonthSuffix => true,
        }
    }

    /// Whether the id of `saved` declares it a different payment.
    pub fn excludes_id(&self, saved: &SavedTransfer) -> bool {
        self.excludes_stable_ids && saved.has_stable_id()
            || self.excluded_id_series.zip(saved.key).is_some_and(|(it, key)| it.contains_key(key))
    }

    /// The samples of a pruned run that stand for a result, as [`Self::accepts_reference`] selects those.
    pub fn iterate_samples(&self) -> impl Iterator<Item = Fingerprint> {
        let has_all_letters = matches!(
            self.omission,
            Omission::None | Omission::WholeReference | Omission::MonthSuffix
        );
        std::iter::once(self.fingerprint)
            .chain(has_all_letters.then(|| self.fingerprint.mark_partial()))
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
        let by_id = id.copied().into_iter().flat_map(iterate_id_searches);
        let by_reference = list_reference_searches(&row.transfer, &row.reference).into_iter();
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
        let id_series = row.id.as_deref().and_then(IdSeries::new);
        let reference = row.reference.to_string();
        let rounded = round_long_integer(&reference).filter(|value| value.to_string() == reference);
        let by_rounding = rounded.into_iter().flat_map(move |value| {
            let general = ReferenceClass { leading_digits: None, is_stable: true };
            [general, ReferenceClass::ROUNDABLE].map(|class| {
                (Fingerprint::from_amount(&row.transfer, class), Omission::RoundedDigits(value))
            })
        });
        let by_amount = by_amount.chain(by_rounding);
        let compute_fingerprint = |it: &Spelling| Fingerprint::from_reference(&row.transfer, it);
        let notation = compute_notation(&reference);
        let by_order = notation.iter().flat_map(|_| {
            list_reorderings(&spell_without_seconds(&reference, row.transfer.amount))
        });
        let by_order = by_order.map(|spelling| compute_fingerprint(&spelling)).collect_vec();
        // Any number of references in its notation may share the row's amount, or a part of its value.
        let partial_values = (notation.iter().filter(|_| !is_whole_value(&reference)))
            .flat_map(|_| list_cell_values(&reference))
            .map(|value| compute_fingerprint(&Spelling::new(&value)))
            .collect_vec();
        let by_order = by_order.into_iter().map(|fingerprint| (fingerprint, Omission::None));
        let by_reference = by_reference.chain(by_order).chain(list_encoding_searches(row));
        by_id.chain(by_reference).chain(by_amount).map(move |(fingerprint, omission)| {
            let is_by_contents = fingerprint.kind() != FingerprintKind::Id;
            let query = Query {
                fingerprint,
                omission,
                excludes_stable_ids: is_by_contents
                    && own_id.is_some_and(|id| id.recorded.is_stable),
                excluded_id_series: id_series.filter(|_| is_by_contents),
                excluded_notation: notation.filter(|_| {
                    omission == Omission::WholeReference || partial_values.contains(&fingerprint)
                }),
                after,
            };
            (row_index, query)
        })
    })
}

fn iterate_id_searches(id: RowId) -> impl Iterator<Item = (Fingerprint, Omission)> {
    let by_spelling = id.iterate_search_fingerprints().map(|it| (it, Omission::None));
    by_spelling.chain(id.get_ascii_fingerprint().map(|it| (it, Omission::NonAsciiIdLetters)))
}

/// The searches for the id and the reference of `row` in another Unicode form or code page.
fn list_encoding_searches(row: &PaymentRow) -> Vec<(Fingerprint, Omission)> {
    let mut searches = Vec::new();
    if let Some(id) = row.id.as_deref().filter(|id| !id.is_ascii()) {
        searches.extend(
            list_other_forms(id).iter().flat_map(|form| iterate_id_searches(RowId::new(form))),
        );
        let digests = list_misreadings(id).into_iter().map(|spelling| spelling.compute_digest(()));
        searches.extend(digests.map(|digest| (Fingerprint::from_id(digest), Omission::None)));
    }
    if let Some(reference) = Some(row.reference.to_string()).filter(|text| !text.is_ascii()) {
        let forms = (list_other_forms(&reference).into_iter())
            .map(|form| (Spelling::from_ascii_characters(&form), Omission::NonAsciiLetters));
        let misreadings = list_misreadings(&reference).into_iter().map(|it| (it, Omission::None));
        searches.extend(forms.chain(misreadings).map(|(spelling, omission)| {
            (Fingerprint::from_reference(&row.transfer, &spelling), omission)
        }));
    }
    searches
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
            let is_damaged = row.id.as_deref().is_some_and(may_have_lost_letters);
            (is_damaged && may_be_one_invoice(row, saved)).then_some(Match::Loose)?
        }
        // It was that of the decomposed id, which has the ASCII characters of the id without accents.
        FingerprintKind::Id if has_other_id && is_unaccented_id(row, saved) => return None,
        FingerprintKind::Id => compare_equal_spellings(row, payment.get_row_id(row_index), saved)?,
        FingerprintKind::Amount if !has_two_references(row, saved) => Match::Close,
        FingerprintKind::Reference | FingerprintKind::Amount => {
            let (other, is_amount_equal) =
                (saved.get_reference(), row.transfer.amount == saved.transfer.amount);
            match compare_references(&row.reference, &other, is_amount_equal) {
                Some(Match::Close) => Match::Close,
                None if kind == FingerprintKind::Reference => return None,
                _ if is_rewritten_reference(&row.reference, &other) => Match::Rewritten,
                _ => Match::Loose,
            }
        }
    };
    Some(if has_other_id { Match::Loose } else { contents })
}

/// For a row that has found `saved` by an id. Ids that differ in letter case or punctuation may be one or
/// two. So they only refuse the row, unless both the ids and the references clearly differ.
fn compare_equal_spellings(
    row: &PaymentRow,
    id: Option<&RowId>,
    saved: &SavedTransfer,
) -> Option<Match> {
    let Some(id) = id.filter(|_| !row.id.as_deref().is_some_and(is_integer)) else {
        return Some(Match::Close);
    };
    let has_other_reference = has_other_reference(row, saved);
    let are_references_stable = || {
        [&row.reference, &saved.get_reference()].iter().all(|it| is_stable_text(&it.to_string()))
    };
    let is_distinct =
        row.id.as_deref().zip(saved.key).is_some_and(|(text, key)| differs_by_design(text, key));
    match saved.key.and_then(|key| id.compare_text(key)) {
        Some(true) => Some(Match::Close),
        Some(false) if has_other_reference && are_references_stable() && is_distinct => None,
        None if !has_other_reference => Some(Match::Close),
        Some(false) | None => Some(Match::Loose),
    }
}

/// With another reference, that takes an equal amount, and a paid id that is not the row's with a suffix.
fn may_be_one_invoice(row: &PaymentRow, saved: &SavedTransfer) -> bool {
    row.transfer.to == saved.transfer.to
        && (!has_other_reference(row, saved)
            || row.transfer.amount == saved.transfer.amount
                && !row.id.as_deref().is_some_and(|text| has_letter_suffix(text, saved)))
}

/// Whether the id of `saved` is that of `row` without its accents, as `A-17` and `a-17` are of `Å-17`.
/// Other punctuation does not count, because it may replace a combining accent.
fn is_unaccented_id(row: &PaymentRow, saved: &SavedTransfer) -> bool {
    row.id.as_deref().map(remove_accents).zip(saved.key).is_some_and(|(text, key)| {
        let variants = [text.to_lowercase(), text.to_uppercase(), text];
        variants.iter().any(|text| RowId::new(text).compare_text(key) == Some(true))
    })
}

fn has_other_reference(row: &PaymentRow, saved: &SavedTransfer) -> bool {
    has_two_references(row, saved) && !has_related_reference(&row.reference, saved)
}

fn has_two_references(row: &PaymentRow, saved: &SavedTransfer) -> bool {
    ![&row.reference, &saved.get_reference()].contains(&&Reference::default())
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
