//! Pays the single call of a command such as `transfer`.
//!
//! Each command is a new payment. It is in doubt if the last equal call was applied without this host
//! reporting so, or if it has a reference and resembles an earlier payment. Equal calls share a key, as
//! do all calls and rows with one payee and reference, so the ledger orders one only if its command
//! has seen the others.

use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::{Call, KeyDigest, KeyedRequest, Reference, SignedRequest};
use tokio::time::Instant;

use crate::error::Result;
use crate::guard::list_call_keys;
use crate::record::{Header, compute_transfer_id};
use crate::sender::{RequestEnd, Sender};
use crate::similarity::{Identity, search_index};
use crate::skipped_rows::{list_skip_markers, move_reused_pairs};
use crate::{
    Doubt, Index, Intent, Ledger, LedgerTime, PaymentFile, PaymentRow, RunError, RunName, SavedCall,
};

#[derive(Clone, Debug)]
pub struct CallOptions {
    pub intent: Intent,
    /// A call without a reference is refused only once for each earlier one. Scripts probe a devnet
    /// with equal calls, and have no flag for the one after a timeout.
    pub refuses_once: bool,
    pub expiry: Duration,
    pub deadline: Instant,
}

#[derive(Debug)]
pub enum CallEnd {
    Saved(SavedCall),
    /// By an earlier command.
    SavedEarlier(SavedCall),
    Expired,
    /// With the cause.
    Unknown(String),
}

/// The key that all equal calls without an idempotency key have.
pub fn compute_call_key(call: &Call) -> KeyDigest {
    KeyDigest::compute("keyless call", &call.compute_content_digest())
}

/// Marks that this host has started an equal call after `saved`, which is therefore no retry's result.
fn compute_superseded_id(saved: &SavedCall) -> KeyDigest {
    KeyDigest::compute("superseded call", &saved.request_id)
}

/// Passes the first signature of each request to `report_request` before it is sent. A later one may
/// execute instead, which [`find_replacement`](crate::find_replacement) shows.
pub async fn pay_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    options: CallOptions,
    mut report_request: impl FnMut(SignedRequest),
) -> Result<CallEnd> {
    let key = compute_call_key(call);
    let mut guard_keys = vec![KeyDigest::compute("call header", &key)];
    let referenced = convert_to_file(call).filter(has_reference);
    if let Some(file) = &referenced {
        guard_keys.extend(list_call_keys(&file.rows, key));
    } else if !options.intent.skips_paid {
        // Precedes the first read, which an outage fails.
        index.mark_call_started(key)?;
    }
    let (mut previous_id, mut first_expiry_ms) = (None, None);
    let has_key =
        |request: &KeyedRequest| request.calls.iter().any(|call| guard_keys.contains(&call.key));
    loop {
        let checked = index.synchronize_runs(ledger).await?;
        let earlier = find_payment(ledger, index, call, false, checked, &options.intent);
        match earlier.await {
            Ok(Some(saved)) => return Ok(CallEnd::SavedEarlier(saved)),
            Ok(None) => {}
            Err(RunError::Doubt(mut doubt))
                if options.refuses_once
                    && convert_to_file(call).filter(has_reference).is_none()
                    && let Some(last) = index.find_call(key)? =>
            {
                let refusal_id = KeyDigest::compute("refused call", &last.request_id);
                if !index.is_reported(&refusal_id.0)? {
                    index.mark_reported(&refusal_id.0)?;
                    doubt.details.push("with --cluster, the next equal command pays".to_owned());
                    return Err(doubt.into());
                }
            }
            Err(error) => return Err(error),
        }
        let checkpoint = index
            .read_snapshot(|| index.create_checkpoint(checked.height, ledger.get_time_ms(), 1))?;
        let mut calls = vec![Call { key: Some(key), ..call.clone() }];
        calls.extend(Header::Call(checkpoint).encode_calls(&guard_keys));
        if let Some(last) = index.find_call(key)?.filter(|it| it.time.height <= checked.height) {
            index.mark_reported(&compute_superseded_id(&last).0)?;
        }
        index.add_attempt(key, checked)?;
        let mut sender = Sender::new(ledger, checked, referenced.is_some());
        sender.previous_id = previous_id;
        let expiry_ms = *first_expiry_ms.get_or_insert(ledger.compute_expiry_ms(options.expiry));
        report_request(sender.start_request((), calls, expiry_ms, options.deadline)?);
        match sender.wait_for_ends(has_key).await.remove(0).1 {
            RequestEnd::Saved(mut calls, _) => return Ok(CallEnd::Saved(calls.swap_remove(0))),
            RequestEnd::Preempted(last_id) => previous_id = last_id,
            RequestEnd::Expired => return Ok(CallEnd::Expired),
            RequestEnd::Unknown(cause) => return Ok(CallEnd::Unknown(cause)),
        }
    }
}

/// Reads the result of `call` into the index, unless `end` is unknown.
pub async fn index_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    end: &CallEnd,
) -> Result<()> {
    match (end, convert_to_file(call).filter(has_reference)) {
        (CallEnd::Unknown(_), _) => Ok(()),
        (_, Some(_)) => index.synchronize_payments(ledger).await.map(drop),
        (_, None) => index.synchronize_runs(ledger).await.map(drop),
    }
}

/// Must be a command's last step, since an equal command on this host is a new payment from then on.
pub fn finish_call(index: &Index, call: &Call, end: &CallEnd) -> Result<()> {
    let saved = match end {
        // The other transfers of its request remain unreported.
        CallEnd::SavedEarlier(saved)
            if index
                .is_reported(&compute_transfer_id(saved.request_id, saved.first_index).0)? =>
        {
            None
        }
        CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) => Some(saved),
        CallEnd::Expired => None,
        CallEnd::Unknown(_) => return Ok(()),
    };
    if let CallEnd::Saved(saved) = end {
        index.mark_checkpoint_saved(saved.time.timestamp_ms)?;
    }
    index.mark_call_reported(compute_call_key(call), saved)
}

/// For a call whose idempotency key is unused. Returns the earlier payment that `skips_paid` selects.
pub async fn check_keyed_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    intent: &Intent,
) -> Result<Option<SavedCall>> {
    let checked = index.synchronize_runs(ledger).await?;
    if intent.is_repeat {
        let key = compute_call_key(call);
        return index.mark_call_reported(key, index.find_call(key)?.as_ref()).map(|()| None);
    }
    find_payment(ledger, index, call, true, checked, intent).await
}

async fn find_payment(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    has_key: bool,
    checked: LedgerTime,
    &Intent { ref name, skips_paid, earliest_payment_ms, .. }: &Intent,
) -> Result<Option<SavedCall>> {
    let (key, file) = (compute_call_key(call), convert_to_file(call));
    let attempt = index.find_attempt(key)?;
    // Another host's equal command matters only to a payment that has no key of its own.
    let includes_other_hosts = file.is_some() && !has_key;
    let digest =
        KeyDigest::compute("command", &(key, name.as_ref().map(RunName::compute_second_id)));
    if has_key && let Some(skipped) = index.find_skipped_call(key, digest)? {
        return match skips_paid {
            true => Ok(Some(skipped)),
            false => Err(Doubt::from_unreported_call(&skipped, call).into()),
        };
    }
    if let Some(last) = index.find_call(key)? {
        let is_unreported = !index.is_reported(&last.request_id.0)?;
        let is_in_doubt = is_unreported
            && (includes_other_hosts || attempt.is_some_and(|time| time.height < last.time.height));
        let is_superseded = attempt.is_some_and(|time| time.height >= last.time.height)
            || !is_unreported && index.is_call_started(key)?
            || index.is_reported(&compute_superseded_id(&last).0)?;
        let was_skipped = !is_unreported && index.may_be_retried(&last.request_id.0, digest)?;
        if skips_paid && !is_superseded && (is_in_doubt || includes_other_hosts || was_skipped) {
            index.mark_skipped(&last.request_id.0, digest)?;
            return Ok(Some(last));
        }
        // Another host may have returned `last` under this key, which the ledger does not record.
        let may_be_skipped =
            skips_paid && is_unreported && file.as_ref().is_some_and(|it| !has_reference(it));
        if is_in_doubt || may_be_skipped {
            return Err(match skips_paid {
                true => Doubt::from_refused_skip(&last, call).into(),
                false => Doubt::from_unreported_call(&last, call).into(),
            });
        }
    }
    let gap = index.read_progress()?.gap;
    if let Some(attempt) = attempt.filter(|time| time.height < gap.height) {
        return Err(Doubt::from_pruned_attempt(attempt).into());
    }

    let Some(file) = file.filter(has_reference) else { return Ok(None) };
    index.synchronize_feed(ledger, checked.height).await?;
    let findings = index.read_snapshot(|| {
        let identity = Identity::Call { has_key, digest };
        let mut findings =
            search_index(index, &file, &file.payments.iter().collect_vec(), identity)?;
        move_reused_pairs(index, &file, &mut findings)?;
        if !(findings.is_empty() || skips_paid && findings.is_paired()) {
            return Err(Doubt::from_similar_call(index, &findings)?.into());
        }
        if let Some(gap) = index.find_gap()?.filter(|gap| gap.timestamp_ms >= earliest_payment_ms)
            && findings.is_empty()
        {
            return Err(Doubt::from_unchecked_call(gap).into());
        }
        Ok(findings)
    })?;
    index.mark_all_reported(&list_skip_markers(index, &file, &findings)?)?;
    let pairs = findings.pairs;
    for (_, saved) in &pairs {
        index.mark_transfer_skipped(saved, digest)?;
    }
    Ok(pairs.first().map(|(_, first)| SavedCall {
        time: first.time,
        first_index: first.index,
        request_id: first.request_id,
        outcomes: pairs.iter().map(|(_, saved)| saved.outcome).collect(),
    }))
}

pub(crate) fn has_reference(call: &PaymentFile) -> bool {
    call.rows[0].reference != Reference::default()
}

/// `None` unless the call consists of transfers.
pub(crate) fn convert_to_file(call: &Call) -> Option<PaymentFile> {
    let rows = call.operations.iter().enumerate().map(|(index, operation)| {
        let (transfer, reference) = (*operation.as_transfer()?, call.get_reference(index)?);
        Some(PaymentRow { line_number: index + 1, transfer, reference, id: None })
    });
    PaymentFile::new(rows.collect::<Option<_>>()?, None).ok()
}
