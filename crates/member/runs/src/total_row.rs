//! Detects a row that a spreadsheet has summed from other rows. Its accounts may exist, so it would be paid.
//!
//! The same cells can be a payment, so the caller refuses such a row only without control totals.

use std::collections::HashSet;
use std::sync::LazyLock;

use silverbrook_table::Row;
use silverbrook_types::{Amount, Reference};

use crate::PaymentRow;

/// The words with which spreadsheets and reports label a sum, in lower case and separated by spaces.
const TOTAL_LABELS: &str = "total totals subtotal subtotals sum summe zwischensumme gesamtsumme gesamt ergebnis \
    teilergebnis gesamtergebnis somme totale subtotale totaal subtotaal eindtotaal suma soma summa totalt razem \
    celkem összesen yhteensä toplam итог итого всего 合計 小計 合计 小计 总计";

/// The sums of `from`, `to` and `amount`.
type Sums = [u128; 3];

/// Whether any cell of `row`, also in an ignored column, has a word that labels a sum.
pub(crate) fn has_total_label(row: &Row) -> bool {
    static LABELS: LazyLock<HashSet<&str>> = LazyLock::new(|| TOTAL_LABELS.split(' ').collect());
    let mut words = row.iterate_cells().flat_map(|cell| cell.split(|it: char| !it.is_alphabetic()));
    words.any(|word| !word.is_empty() && LABELS.contains(&*word.to_lowercase()))
}

/// `total_labels` has the result of [`has_total_label`] for each of `rows`.
pub(crate) fn find_total_row<'a>(
    rows: &'a [PaymentRow],
    total_labels: &[bool],
) -> Option<&'a PaymentRow> {
    let lacks_reference = |index: usize| rows[index].reference == Reference::default();
    find_adjacent_sum(rows, |index| total_labels[index], true)
        .or_else(|| find_adjacent_sum(rows, lacks_reference, false))
        .or_else(|| find_adjacent_sum(rows, |index| rows[index].id.is_none(), false))
        .or_else(|| find_file_sum(rows))
}

/// The first row that `is_marked` selects, if each such row sums the unmarked rows directly above it. A label is
/// stronger evidence than an empty cell, so with `is_label` those rows may also be below, and the sum of at least
/// two amounts needs no sums of the accounts.
fn find_adjacent_sum(
    rows: &[PaymentRow],
    is_marked: impl Fn(usize) -> bool,
    is_label: bool,
) -> Option<&PaymentRow> {
    let first = (0..rows.len()).find(|&index| is_marked(index))?;
    // The sums of the first unmarked rows ascend, so a binary search finds the other end of a range.
    let (mut prefixes, mut marked) = (vec![Sums::default()], Vec::new());
    for (index, row) in rows.iter().enumerate() {
        let payment_count = prefixes.len() - 1;
        match is_marked(index) {
            true => marked.push((row, payment_count)),
            false => prefixes.push(add_numbers(prefixes[payment_count], row)),
        }
    }
    let count_summed_rows = |&(row, payment_count): &(&PaymentRow, usize)| {
        let (prefix, numbers) = (prefixes[payment_count], add_numbers(Sums::default(), row));
        let count_rows = |combine: fn(u128, u128) -> u128| {
            let other: Sums = std::array::from_fn(|it| combine(prefix[it], numbers[it]));
            let get_count = |index: usize| index.abs_diff(payment_count);
            let by_amount = prefixes.binary_search_by_key(&other[2], |sums| sums[2]);
            let by_amount = by_amount.ok().map(get_count).filter(|&count| is_label && count > 1);
            prefixes.binary_search(&other).ok().map(get_count).or(by_amount)
        };
        let below = || count_rows(u128::wrapping_add).filter(|_| is_label);
        count_rows(u128::wrapping_sub).or_else(below).filter(|_| row.transfer.amount > Amount(0))
    };
    let counts: Vec<_> = marked.iter().map(count_summed_rows).collect::<Option<_>>()?;
    // Among other payments, one with an empty cell often equals its neighbour.
    let is_total =
        is_label || counts.iter().any(|&count| count > 1) || 2 * marked.len() >= rows.len();
    is_total.then(|| &rows[first])
}

/// A row whose accounts and amount are the sums of at least two others, as when a spreadsheet has summed every column
/// of numbers. A reference or id that differs from a payment's only in its digits is no label of a total.
fn find_file_sum(rows: &[PaymentRow]) -> Option<&PaymentRow> {
    let list_labels = |row: &PaymentRow| {
        let texts = [&row.reference.to_string(), row.id.as_deref().unwrap_or_default()];
        texts.map(|text| text.replace(|it: char| !it.is_alphabetic(), ""))
    };
    let select_unlabelled = |totals: Vec<usize>| {
        let total = &rows[*totals.last()?];
        let labels = list_labels(total);
        let is_similar = |(index, other): (usize, &PaymentRow)| {
            totals.binary_search(&index).is_err()
                && std::iter::zip(&labels, list_labels(other))
                    .any(|(a, b)| *a == b && !b.is_empty())
        };
        (total.transfer.amount > Amount(0) && !rows.iter().enumerate().any(is_similar))
            .then_some(total)
    };
    let sums = rows.iter().fold([0; 3], add_numbers);
    let half = rows.iter().position(|row| add_numbers(add_numbers([0; 3], row), row) == sums);
    select_unlabelled(Vec::from_iter(half.filter(|_| rows.len() > 2)))
        .or_else(|| select_unlabelled(list_subtotals(rows)))
        .or_else(|| select_unlabelled(list_subtotals_from_end(rows)))
}

/// The indices of the rows that sum the rows since the last such row, or all earlier payments. Empty unless the file
/// ends with one, since its first rows often have small numbers that add up by chance.
fn list_subtotals(rows: &[PaymentRow]) -> Vec<usize> {
    let (mut totals, mut has_sum) = (Vec::new(), false);
    // The sums and the number of the payments since the last total, and of all.
    let mut groups = [([0; 3], 0); 2];
    for (index, row) in rows.iter().enumerate() {
        match groups.iter().find(|(sums, _)| *sums == add_numbers([0; 3], row)) {
            Some(&(_, row_count)) => {
                totals.push(index);
                (has_sum, groups[0]) = (has_sum || row_count > 1, ([0; 3], 0));
            }
            None => groups = groups.map(|(sums, count)| (add_numbers(sums, row), count + 1)),
        }
    }
    if has_sum && groups[0].1 == 0 { totals } else { Vec::new() }
}

/// Like [`list_subtotals`], for groups that all end with their subtotal, and a total of these. Read from the end,
/// a payment that equals the sum of its group so far is not taken for that subtotal.
fn list_subtotals_from_end(rows: &[PaymentRow]) -> Vec<usize> {
    let mut prefixes = vec![Sums::default()];
    rows.iter().for_each(|row| prefixes.push(add_numbers(prefixes[prefixes.len() - 1], row)));
    let list_before = |mut end: usize| {
        let (mut totals, mut has_sum) = (Vec::from_iter((end..rows.len()).rev()), false);
        while let Some(index) = end.checked_sub(1) {
            let find_start = |&sums: &Sums| add_numbers(sums, &rows[index]).cmp(&prefixes[index]);
            end = prefixes[..index].binary_search_by(find_start).ok()?;
            has_sum |= index - end > 1;
            totals.push(index);
        }
        totals.reverse();
        has_sum.then_some(totals)
    };
    let total_index = rows.len().checked_sub(1).filter(|&index| {
        add_numbers(Sums::default(), &rows[index]).map(|number| 2 * number) == prefixes[index]
    });
    list_before(rows.len()).or_else(|| list_before(total_index?)).unwrap_or_default()
}

fn add_numbers([from, to, amount]: Sums, PaymentRow { transfer, .. }: &PaymentRow) -> Sums {
    [
        from + u128::from(transfer.from.0),
        to + u128::from(transfer.to.0),
        amount + u128::from(transfer.amount.0),
    ]
}
