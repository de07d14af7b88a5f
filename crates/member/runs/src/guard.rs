//! What a payment with an idempotency key carries, so that it excludes the rows and keyless calls that
//! resemble it, and so that later checks find its ids.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_submitter::CallGuard;
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{AccountId, Call, Height, KeyDigest, KeyedCall, KeyedRequest, encode};

use crate::call::{convert_to_file, has_reference};
use crate::error::Result;
use crate::payment::{iterate_id_guard_keys, iterate_reference_keys};
use crate::record::Checkpoint;
use crate::reference::list_reference_fingerprints;
use crate::row_id::{RecordedId, SHORT_KEY_BYTES};
use crate::spreadsheet::is_stable_text;
use crate::{Index, PaymentFile, PaymentRow};

/// Also the most requests of a run in flight. Every writer of a lane must use the same value.
const RUN_GUARD_COUNT: usize = 64;
/// As many as the guard keys of all runs and keyless calls. They fit in a request beside 1,024 ids.
const MAX_ROW_KEYS: usize = RUN_GUARD_COUNT + (1 << u8::BITS);
/// Bounds the share of a guard's row keys that its payees take.
const MAX_PAYEE_KEYS: usize = 16;

/// The attachment of a keyed call.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyedCheck {
    /// The call resembled no payment through this height. `None` for a repeat.
    pub height: Option<Height>,
    /// For each row, or empty if none has an id.
    pub ids: Vec<Option<KeyedId>>,
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyedId {
    key_prefix: [u8; SHORT_KEY_BYTES],
    pub recorded: RecordedId,
}

impl KeyedCheck {
    /// Each call of `request` that has one.
    pub fn decode_all(request: &KeyedRequest) -> impl Iterator<Item = (&KeyedCall, Self)> {
        let groups = request.calls.chunk_by(|_, next| next.outcomes.is_empty());
        groups.filter(|group| group.len() > 1).filter_map(|group| {
            Some((&group[0], borsh::from_slice(&CallGuard::read_attachment(&group[1..])).ok()?))
        })
    }
}

impl KeyedId {
    /// Starts like the key that a row of a run would have.
    pub fn get_key(&self) -> KeyDigest {
        KeyDigest(std::array::from_fn(|index| self.key_prefix[index % self.key_prefix.len()]))
    }
}

/// For a file that is paid as one keyed call. It resembles no payment through `checked_height`, which is
/// `None` for a repeat.
pub fn create_file_guard(file: &PaymentFile, checked_height: Option<Height>) -> CallGuard {
    let by_reference =
        file.rows.iter().flat_map(|row| list_reference_fingerprints(&row.transfer, &row.reference));
    let ids = file.payments.iter().flat_map(|payment| payment.iterate_row_ids());
    let classes = (by_reference.map(|(fingerprint, _)| fingerprint))
        .chain(ids.flat_map(|id| id.list_guard_fingerprints()))
        .map(|fingerprint| (fingerprint.0 >> 48) as u16 % CallGuard::CLASS_COUNT);
    CallGuard {
        classes: classes.sorted_unstable().dedup().collect(),
        ..create_guard(file, checked_height, None)
    }
}

/// Like [`create_file_guard`], for a command's call at `now_ms`. It has no classes, because two keys are
/// two payments.
pub fn create_call_guard(
    index: &Index,
    call: &Call,
    checked_height: Option<Height>,
    now_ms: u64,
) -> Result<CallGuard> {
    let checkpoint = index.read_snapshot(|| index.create_keyed_checkpoint(now_ms))?;
    let file = convert_to_file(call)
        .filter(|file| checkpoint.is_some() || has_reference(file) && checked_height.is_some());
    Ok(file.map(|file| create_guard(&file, checked_height, checkpoint)).unwrap_or_default())
}

/// The first request after a run's plan carries all of them, and each further one carries one.
pub(crate) fn list_run_guards() -> [KeyDigest; RUN_GUARD_COUNT] {
    std::array::from_fn(|index| KeyDigest::compute("run guard", &(index as u32)))
}

/// The keys that a run carries for a linked group. Only a row without a stable reference has one for its
/// amount, so payments with two stable references do not delay each other.
pub(crate) fn list_group_keys(rows: &[PaymentRow]) -> Vec<KeyDigest> {
    let unstable = rows.iter().filter(|row| !is_stable_text(&row.reference.to_string()));
    iterate_reference_keys(rows).chain(unstable.map(compute_amount_key).unique()).collect()
}

/// These replace the `own_keys` of the linked group `rows` if those exceed `max_count`. They exclude every keyless
/// call with a reference, and every guard with one of the group's ids. As far as they fit, they exclude no
/// guard for a few other payees: with any other ids, or else without ids.
pub(crate) fn list_oversized_group_keys(
    rows: &[PaymentRow],
    own_keys: &[KeyDigest],
    max_count: usize,
) -> Vec<KeyDigest> {
    let payees = rows.iter().map(|row| Some(row.transfer.to)).unique().chain([None]);
    let keys = (0..=u8::MAX).map(compute_call_guard).chain(payees.map(compute_payee_key));
    let id_keys = iterate_id_guard_keys(rows).unique().filter(|key| own_keys.contains(key));
    let choices = [id_keys.collect(), Vec::from_iter(find_any_id_key(rows))];
    (choices.into_iter().map(|id_keys| keys.clone().chain(id_keys).collect_vec()))
        .find(|keys| keys.len() <= max_count)
        .unwrap_or_else(|| iterate_overflow_keys().collect())
}

/// The key that all `rows` with an id share.
fn find_any_id_key(rows: &[PaymentRow]) -> Option<KeyDigest> {
    iterate_id_guard_keys(rows).next().map(|_| KeyDigest::compute("any id guard", &()))
}

/// Every keyless call with a reference has one of these, and so has every guard with row keys.
fn iterate_overflow_keys() -> impl Iterator<Item = KeyDigest> {
    (0..=u8::MAX).map(compute_call_guard).chain([compute_keyed_call_guard()])
}

/// The keys of the keyless call with `key`, whose `rows` have a reference.
pub(crate) fn list_call_keys(rows: &[PaymentRow], key: KeyDigest) -> Vec<KeyDigest> {
    let keys = iterate_reference_keys(rows).chain([compute_call_guard(key.0[0])]).collect_vec();
    if keys.len() <= MAX_ROW_KEYS {
        return keys;
    }
    list_run_guards().into_iter().chain(iterate_overflow_keys()).collect()
}

fn compute_call_guard(index: u8) -> KeyDigest {
    KeyDigest::compute("keyless call guard", &index)
}

fn compute_keyed_call_guard() -> KeyDigest {
    KeyDigest::compute("keyed call guard", &())
}

/// `None` stands for more than [`MAX_PAYEE_KEYS`] payees.
fn compute_payee_key(payee: Option<AccountId>) -> KeyDigest {
    KeyDigest::compute("payee guard", &payee)
}

fn compute_amount_key(row: &PaymentRow) -> KeyDigest {
    KeyDigest::compute("amount guard", &(row.transfer.to, row.transfer.amount))
}

fn create_guard(
    file: &PaymentFile,
    height: Option<Height>,
    checkpoint: Option<Checkpoint>,
) -> CallGuard {
    let ids = file.payments.iter().flat_map(|payment| {
        payment.rows.clone().map(|row_index| {
            let id = payment.get_row_id(row_index)?;
            Some(KeyedId {
                key_prefix: std::array::from_fn(|index| id.key.0[index]),
                recorded: id.recorded,
            })
        })
    });
    let ids = Some(ids.collect_vec()).filter(|ids| ids.iter().any(Option::is_some));
    CallGuard {
        classes: Vec::new(),
        checked_height: height.unwrap_or(Height(MAX_HEIGHT - 1)),
        row_keys: height.map(|_| list_row_keys(file)).unwrap_or_default(),
        attachment: encode(&KeyedCheck { height, ids: ids.unwrap_or_default(), checkpoint }),
    }
}

/// The keys of the references, ids, amounts and payees of `file`. If those are too many, the file takes turns with
/// every run and every keyless call that has a reference.
fn list_row_keys(file: &PaymentFile) -> Vec<KeyDigest> {
    let payees = file.rows.iter().map(|row| Some(row.transfer.to)).unique().collect_vec();
    let payees = if payees.len() <= MAX_PAYEE_KEYS { payees } else { vec![None] };
    let keys = iterate_reference_keys(&file.rows)
        .chain(payees.into_iter().map(compute_payee_key))
        .chain(file.rows.iter().map(compute_amount_key))
        .chain(find_any_id_key(&file.rows))
        .chain([compute_keyed_call_guard()]);
    let keys = keys.unique().take(MAX_ROW_KEYS + 1).collect_vec();
    if keys.len() <= MAX_ROW_KEYS {
        return keys;
    }
    list_run_guards().into_iter().chain((0..=u8::MAX).map(compute_call_guard)).collect()
}

#[cfg(test)]
mod tests {
    use silverbrook_types::limits::{MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};

    use super::*;

    #[test]
    fn guard_of_the_largest_file_fits_beside_its_call_an_alias_and_a_budget() {
        let mut rows =
            (0..MAX_REQUEST_OPERATIONS).map(|index| format!("0,1,1,A b {index},{index}"));
        let text = format!("from,to,amount,reference,id\n{}\n", rows.join("\n"));
        let file = PaymentFile::parse(text.as_bytes(), None).unwrap();
        let calls = create_file_guard(&file, Some(Height(1))).create_calls(KeyDigest::default());
        assert!(calls.len() + 3 <= MAX_REQUEST_CALLS, "{}", calls.len());
        assert!(calls.iter().map(|call| call.key).all_unique());
    }
}
