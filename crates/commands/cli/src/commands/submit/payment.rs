//! A file's rows as keyed calls.
//!
//! A key follows from the contents of a row, or of a linked group, and from the number of identical
//! ones before it. So it is the same in a corrected, re-sorted or renamed file.

use std::collections::HashMap;
use std::ops::Range;

use itertools::Itertools;
use silverbrook_submitter::Run;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Call, KeyDigest, Reference};

use crate::table::transfers::PaymentRow;

const PREFIX_BYTES: usize = 8;

/// The start of a digest. Keys that may name one payment share it: those with the same accounts and
/// reference, and those that differ only in their scope.
pub type Prefix = [u8; PREFIX_BYTES];

/// A row, or a group of linked rows.
pub struct Payment {
    pub rows: Range<usize>,
    pub call: Call,
    pub key: KeyDigest,
    /// One for each row that has a reference, or else one in all. `key` starts with the first.
    pub prefixes: Vec<Prefix>,
    pub has_reference: bool,
}

/// Fails with the line of a linked group that cannot form a request.
pub fn check_links(rows: &[PaymentRow]) -> Result<(), String> {
    let last = rows.last().ok_or("no transfers below the header")?;
    if last.transfer.linked {
        return Err(format!(
            "line {}: the last row is linked, but no row follows",
            last.line_number
        ));
    }
    split_into_groups(rows).find(|group| group.len() > MAX_REQUEST_OPERATIONS).map_or(
        Ok(()),
        |group| {
            Err(format!(
                "line {}: a linked group has {} rows, but the limit is {MAX_REQUEST_OPERATIONS}",
                group[0].line_number,
                group.len()
            ))
        },
    )
}

/// The same rows have other keys under another `scope`.
pub fn collect_payments(rows: &[PaymentRow], scope: Option<Prefix>) -> Vec<Payment> {
    let (mut occurrences, mut end) = (HashMap::<KeyDigest, u32>::new(), 0);
    let create_payment = |group: &[PaymentRow]| {
        let mut call = Call::default();
        group.iter().for_each(|row| call.push_transfer(row.transfer, row.reference.clone()));
        let contents = group.iter().map(|PaymentRow { transfer, reference, .. }| {
            ((normalize_reference(reference), transfer.from, transfer.to), transfer.amount)
        });
        let contents = contents.sorted().collect_vec();
        let digest = KeyDigest::compute("row contents", &contents);
        let occurrence = *occurrences.entry(digest).and_modify(|count| *count += 1).or_default();
        let referenced = contents.iter().filter(|((reference, ..), _)| !reference.is_empty());
        let prefixes = referenced.map(|((reference, from, to), _)| {
            get_prefix(KeyDigest::compute("row reference", &(reference.to_lowercase(), from, to)))
        });
        let mut prefixes = prefixes.collect_vec();
        let has_reference = !prefixes.is_empty();
        if !has_reference {
            prefixes.push(get_prefix(KeyDigest::compute("row prefix", &(digest, occurrence))));
        }
        let mut key = KeyDigest::compute("row", &(digest, occurrence, scope));
        key.0[..PREFIX_BYTES].copy_from_slice(&prefixes[0]);
        let rows = end..end + group.len();
        end = rows.end;
        Payment { rows, call, key, prefixes, has_reference }
    };
    split_into_groups(rows).map(create_payment).collect()
}

pub fn get_prefix(key: KeyDigest) -> Prefix {
    std::array::from_fn(|index| key.0[index])
}

/// The first run of `payments`, in whatever order they are.
pub fn describe_first_run(payments: &[Payment], scope: Option<Prefix>) -> Run {
    let keys = payments.iter().map(|payment| payment.key).sorted_unstable().collect_vec();
    let list_digest = get_prefix(KeyDigest::compute("row list", &keys));
    Run { list_digest, call_count: payments.len() as u32, scope, repeat_height: None }
}

/// Fills requests in order.
pub fn split_into_requests<'a>(
    payments: impl IntoIterator<Item = &'a Payment>,
) -> Vec<Vec<&'a Payment>> {
    let (mut requests, mut free_count) = (Vec::<Vec<_>>::new(), 0);
    for payment in payments {
        match requests.last_mut() {
            Some(request) if payment.rows.len() <= free_count => request.push(payment),
            _ => {
                requests.push(vec![payment]);
                free_count = MAX_REQUEST_OPERATIONS;
            }
        }
        free_count -= payment.rows.len();
    }
    requests
}

fn split_into_groups(rows: &[PaymentRow]) -> impl Iterator<Item = &[PaymentRow]> {
    rows.split_inclusive(|row| !row.transfer.linked)
}

/// Empty for no reference. Saving a file in a spreadsheet drops a number's leading zeros, which
/// must not make a paid row look new.
fn normalize_reference(reference: &Reference) -> String {
    let text = reference.to_string();
    let is_number = text.bytes().all(|byte| byte.is_ascii_digit());
    if is_number { text.trim_start_matches('0').to_owned() } else { text }
}
