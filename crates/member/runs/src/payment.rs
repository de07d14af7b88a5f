//! A row or linked group as a call, and its identity within a run.
//!
//! The identity is the row's id, or else its contents and its number among the identical rows.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_types::{AccountId, Amount, Call, KeyDigest, Reference, Transfer, encode};

use crate::fingerprint::{Fingerprint, compute_spelling_digest, get_prefix, is_stable_text};
use crate::{PaymentRow, RunName};

/// With a key and a checksum, this spells the id of a rejected row that the user gave none.
const GENERATED_PREFIX: &str = "row-";
/// This many calls fit in a request beside the largest header.
const MAX_REFERENCE_KEYS: usize = 128;

/// A row, or a group of linked rows.
pub(crate) struct Payment {
    pub rows: Range<usize>,
    pub contents: KeyDigest,
    /// That of the first row which has one.
    pub id: Option<PaymentId>,
}

#[derive(Clone, Copy)]
pub(crate) struct PaymentId {
    pub key: KeyDigest,
    /// `None` for a generated id.
    pub kind: Option<IdKind>,
    /// Whether the id is a generated one, of a payment with these contents.
    pub is_unchanged: bool,
}

/// The annotation of a call whose key is a user's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum IdKind {
    /// Two rows with different ids of this kind are different payments.
    Stable,
    /// A spreadsheet may rewrite it, or it is one of several in a linked group.
    Unstable,
}

type RowContents = ((String, AccountId, AccountId), Amount);

impl Payment {
    pub fn new(start: usize, rows: &[PaymentRow]) -> Self {
        let contents =
            compute_contents(rows.iter().map(|row| (&row.transfer, row.reference.clone())));
        let text = rows.iter().find_map(|row| row.id.as_deref());
        let id = text.map(|text| {
            let generated =
                text.strip_prefix(GENERATED_PREFIX).and_then(|rest| rest.split_once('-'));
            if let Some(key) = generated.and_then(|(key, _)| key.parse().ok()) {
                let is_unchanged = text == format_generated_id(key, contents);
                return PaymentId { key, kind: None, is_unchanged };
            }
            let key = join_digests(
                compute_spelling_digest(text, ()),
                KeyDigest::compute("row id", &text),
            );
            let is_stable = rows.len() == 1 && is_stable_text(text);
            let kind = Some(if is_stable { IdKind::Stable } else { IdKind::Unstable });
            PaymentId { key, kind, is_unchanged: false }
        });
        Self { rows: start..start + rows.len(), contents, id }
    }

    pub fn get_id_kind(&self) -> Option<IdKind> {
        self.id?.kind
    }

    pub fn has_stable_id(&self) -> bool {
        self.get_id_kind() == Some(IdKind::Stable)
    }

    /// The key of a payment without an id. Format version 2 has the same, so the ledger orders only
    /// one of this call and a request that was in flight during an upgrade.
    pub fn compute_key(&self, rows: &[PaymentRow], run: &RunName, occurrence: u32) -> KeyDigest {
        let contents = list_contents(rows.iter().map(|row| (&row.transfer, row.reference.clone())));
        let prefix = match contents.iter().find(|((reference, ..), _)| !reference.is_empty()) {
            Some(((reference, from, to), _)) => {
                KeyDigest::compute("row reference", &(reference.to_lowercase(), from, to))
            }
            None => KeyDigest::compute("row prefix", &(self.contents, occurrence)),
        };
        let scope = run.text.as_ref().map(|_| run.id);
        join_digests(prefix, KeyDigest::compute("row", &(self.contents, occurrence, scope)))
    }

    pub fn create_call(&self, rows: &[PaymentRow], key: KeyDigest) -> Call {
        let annotation = self.get_id_kind().map(|kind| encode(&kind)).unwrap_or_default();
        let mut call = Call { key: Some(key), annotation, ..Call::default() };
        rows.iter().for_each(|row| call.push_transfer(row.transfer, row.reference.clone()));
        call
    }

    /// The id under which `row`, of this payment with `key`, is written to a file of rejected rows.
    pub fn format_id(&self, row: &PaymentRow, key: KeyDigest) -> String {
        match self.get_id_kind() {
            Some(_) => row.id.as_deref().unwrap_or_default().to_owned(),
            None => format_generated_id(key, self.contents),
        }
    }
}

/// A key for each payee and reference of a linked group. A file's row and a command's call both
/// carry it, so the ledger orders the second only if its command has seen the first.
pub(crate) fn iterate_reference_keys(rows: &[PaymentRow]) -> impl Iterator<Item = KeyDigest> {
    let fingerprints =
        rows.iter().filter_map(|row| Fingerprint::from_reference(&row.transfer, &row.reference));
    let distinct = fingerprints.sorted_unstable().dedup().take(MAX_REFERENCE_KEYS);
    distinct.map(|fingerprint| KeyDigest::compute("reference guard", &fingerprint))
}

/// A digest of the accounts, amounts and references of a linked group, in any order.
pub(crate) fn compute_contents<'a>(
    rows: impl Iterator<Item = (&'a Transfer, Reference)>,
) -> KeyDigest {
    KeyDigest::compute("row contents", &list_contents(rows))
}

/// A numeric reference has no leading zeros here, because release 1 stored it as a number.
fn list_contents<'a>(rows: impl Iterator<Item = (&'a Transfer, Reference)>) -> Vec<RowContents> {
    let contents = rows.map(|(transfer, reference)| {
        let mut text = reference.to_string();
        if text.bytes().all(|byte| byte.is_ascii_digit()) {
            text = text.trim_start_matches('0').to_owned();
        }
        ((text, transfer.from, transfer.to), transfer.amount)
    });
    contents.sorted().collect()
}

fn format_generated_id(key: KeyDigest, contents: KeyDigest) -> String {
    format!("{GENERATED_PREFIX}{key}-{:.8}", contents.to_string())
}

fn join_digests(prefix: KeyDigest, mut suffix: KeyDigest) -> KeyDigest {
    let prefix = get_prefix(prefix);
    suffix.0[..prefix.len()].copy_from_slice(&prefix);
    suffix
}
