//! A row or linked group as a call, and its identity within a run.
//!
//! The identity is the row's id, or else its contents and its number among the identical rows.

use std::ops::Range;

use itertools::Itertools;
use silverbrook_types::{AccountId, Amount, Call, KeyDigest, Reference, Transfer, encode};
use uuid::Uuid;

use crate::id_length::IdLength;
use crate::row_id::{IdKind, RowId, count_id_calls, encode_ids, join_digests};
use crate::{PaymentRow, RunName};

/// With a key and a checksum, this spells the id of a rejected row that the user gave none.
const GENERATED_PREFIX: &str = "row-";

/// A row, or a group of linked rows.
pub(crate) struct Payment {
    pub rows: Range<usize>,
    pub contents: KeyDigest,
    /// That of the first row which has one.
    pub id: Option<PaymentId>,
    /// For each row, or empty if the user gave none an id.
    row_ids: Vec<Option<RowId>>,
}

#[derive(Clone, Copy)]
pub(crate) struct PaymentId {
    pub key: KeyDigest,
    /// Whether the id is a generated one, of a payment with these contents.
    pub is_unchanged: bool,
}

type RowContents = ((String, AccountId, AccountId), Amount);

impl Payment {
    pub fn new(start: usize, rows: &[PaymentRow]) -> Self {
        let contents =
            compute_contents(rows.iter().map(|row| (&row.transfer, row.reference.clone())));
        let row_ids = Some(rows.iter().map(parse_row_id).collect_vec());
        let row_ids = row_ids.filter(|ids| ids.iter().any(Option::is_some)).unwrap_or_default();
        let id = rows.iter().find_map(|row| row.id.as_deref()).and_then(|text| {
            if let Some(key) = parse_generated_id(text) {
                let is_unchanged = text == format_generated_id(key, contents);
                return Some(PaymentId { key, is_unchanged });
            }
            Some(PaymentId { key: row_ids.iter().flatten().next()?.key, is_unchanged: false })
        });
        Self { rows: start..start + rows.len(), contents, id, row_ids }
    }

    /// `row_index` counts the rows of the file.
    pub fn get_row_id(&self, row_index: usize) -> Option<&RowId> {
        self.row_ids.get(row_index - self.rows.start)?.as_ref()
    }

    pub fn iterate_row_ids(&self) -> impl Iterator<Item = &RowId> {
        self.row_ids.iter().flatten()
    }

    /// `row_index` counts the rows of the file.
    pub fn get_id_length(&self, row_index: usize) -> IdLength {
        self.get_row_id(row_index).map(|id| id.length).unwrap_or_default()
    }

    pub fn iterate_id_lengths(&self) -> impl Iterator<Item = IdLength> {
        self.rows.clone().map(|row_index| self.get_id_length(row_index))
    }

    pub fn has_row_ids(&self) -> bool {
        !self.row_ids.is_empty()
    }

    /// The keys that its ids give it in any order of its rows. One may occur several times.
    pub fn iterate_id_keys(&self) -> impl Iterator<Item = KeyDigest> {
        self.id.map(|id| id.key).into_iter().chain(self.iterate_row_ids().map(|id| id.key))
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

    /// The call with the transfers, and those that record their ids.
    pub fn create_calls(
        &self,
        rows: &[PaymentRow],
        key: KeyDigest,
    ) -> impl Iterator<Item = Call> + use<> {
        let annotation = match self.row_ids[..] {
            [] => Vec::new(),
            [Some(id)] => encode(&IdKind::Exact(id.recorded)),
            _ => encode(&IdKind::Group),
        };
        let mut call = Call { key: Some(key), annotation, ..Call::default() };
        rows.iter().for_each(|row| call.push_transfer(row.transfer, row.reference.clone()));
        let id_keys = self.needs_id_calls().then(|| encode_ids(key, &self.row_ids));
        std::iter::once(call).chain(id_keys.into_iter().flatten().map(create_empty_call))
    }

    /// The length of [`Self::create_calls`].
    pub fn count_calls(&self) -> usize {
        1 + if self.needs_id_calls() { count_id_calls(self.rows.len()) } else { 0 }
    }

    fn needs_id_calls(&self) -> bool {
        self.row_ids.len() > 1
    }

    /// The id under which `row`, of this payment with `key`, is written to a file of rejected rows. That of a
    /// held row does not show it as unchanged, so it is compared with all payments again.
    pub fn format_id(&self, row: &PaymentRow, key: KeyDigest, is_held: bool) -> String {
        match self.has_row_ids() {
            true => row.id.as_deref().unwrap_or_default().to_owned(),
            false if is_held => format!("{GENERATED_PREFIX}{key}-held"),
            false => format_generated_id(key, self.contents),
        }
    }
}

pub(crate) fn create_empty_call(key: KeyDigest) -> Call {
    Call { key: Some(key), ..Call::default() }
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

/// `None` also for a generated id.
fn parse_row_id(row: &PaymentRow) -> Option<RowId> {
    let text = row.id.as_deref().filter(|text| parse_generated_id(text).is_none())?;
    let mut id = RowId::new(text);
    // The start of a strict id is often another strict id, but a UUID shows that it is complete.
    if id.recorded.is_strict && row.may_have_truncated_id && Uuid::try_parse(text).is_err() {
        id.length = IdLength::new(text, true);
    }
    Some(id)
}

fn format_generated_id(key: KeyDigest, contents: KeyDigest) -> String {
    format!("{GENERATED_PREFIX}{key}-{:.8}", contents.to_string())
}

fn parse_generated_id(text: &str) -> Option<KeyDigest> {
    text.strip_prefix(GENERATED_PREFIX)?.split_once('-')?.0.parse().ok()
}
