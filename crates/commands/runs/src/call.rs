//! Pays the single call of a command such as `transfer`.
//!
//! Each command is a new payment. It is in doubt if the last equal call was applied without this host
//! reporting so, or if it has a reference and resembles an earlier payment. Equal calls share a key, so
//! the ledger orders one only if its command has seen the others.

use std::time::Duration;

use itertools::Itertools;
use silverbrook_types::{Call, KeyDigest, KeyedRequest, Reference, SignedRequest};
use tokio::time::Instant;

use crate::error::Result;
use crate::record::Header;
use crate::sender::{RequestEnd, Sender};
use crate::similarity::{Identity, search_index};
use crate::{Doubt, Index, Ledger, LedgerTime, PaymentFile, PaymentRow, SavedCall};

#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The call is the earlier payment that it resembles, if there is one.
    pub skips_paid: bool,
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

/// Passes each request to `report_request` before it is sent.
pub async fn pay_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    options: CallOptions,
    mut report_request: impl FnMut(SignedRequest),
) -> Result<CallEnd> {
    let key = compute_call_key(call);
    let has_key = |request: &KeyedRequest| request.calls.iter().any(|call| call.key == key);
    loop {
        let checked = index.synchronize_runs(ledger).await?;
        let earlier =
            find_payment(ledger, index, call, Identity::None, checked, options.skips_paid);
        if let Some(saved) = earlier.await? {
            return Ok(CallEnd::SavedEarlier(saved));
        }
        let checkpoint = index
            .read_snapshot(|| index.create_checkpoint(checked.height, ledger.get_time_ms()))?;
        let mut calls = vec![Call { key: Some(key), ..call.clone() }];
        calls.extend(
            Header::Call(checkpoint).encode_calls(&[KeyDigest::compute("call header", &key)]),
        );
        index.add_attempt(key, checked)?;
        let mut sender = Sender::new(ledger, checked);
        report_request(sender.start_request((), calls, options.expiry, options.deadline)?);
        match sender.wait_for_ends(has_key).await.remove(0).1 {
            RequestEnd::Saved(mut calls, _) => return Ok(CallEnd::Saved(calls.swap_remove(0))),
            RequestEnd::Preempted => {}
            RequestEnd::Expired => return Ok(CallEnd::Expired),
            RequestEnd::Unknown(cause) => return Ok(CallEnd::Unknown(cause)),
        }
    }
}

/// Follows the report of `end`, after which an equal command on this host is a new payment.
pub async fn finish_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    end: &CallEnd,
) -> Result<()> {
    let saved = match end {
        CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) => Some(saved),
        CallEnd::Expired => None,
        CallEnd::Unknown(_) => return Ok(()),
    };
    index.mark_call_reported(compute_call_key(call), saved)?;
    index.synchronize_runs(ledger).await.map(drop)
}

/// For a call whose idempotency key is unused. Returns the earlier payment that `skips_paid` selects.
pub async fn check_keyed_call(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    is_repeat: bool,
    skips_paid: bool,
) -> Result<Option<SavedCall>> {
    let checked = index.synchronize_runs(ledger).await?;
    if is_repeat {
        let key = compute_call_key(call);
        return index.mark_call_reported(key, index.find_call(key)?.as_ref()).map(|()| None);
    }
    find_payment(ledger, index, call, Identity::Key, checked, skips_paid).await
}

async fn find_payment(
    ledger: &impl Ledger,
    index: &Index,
    call: &Call,
    identity: Identity<'_>,
    checked: LedgerTime,
    skips_paid: bool,
) -> Result<Option<SavedCall>> {
    let (key, file) = (compute_call_key(call), convert_to_file(call));
    let attempt = index.find_attempt(key)?;
    // Another host's equal command matters only to a payment that has no key of its own.
    let includes_other_hosts = file.is_some() && matches!(identity, Identity::None);
    if let Some(last) = index.find_call(key)?
        && !index.is_reported(&last.request_id.0)?
        && (includes_other_hosts || attempt.is_some_and(|time| time.height < last.time.height))
    {
        return if skips_paid {
            Ok(Some(last))
        } else {
            Err(Doubt::from_unreported_call(&last, call).into())
        };
    }
    let gap = index.read_progress()?.gap;
    if let Some(attempt) = attempt.filter(|time| time.height < gap.height) {
        return Err(Doubt::from_pruned_attempt(attempt).into());
    }

    let has_reference = |file: &PaymentFile| file.rows[0].reference != Reference::default();
    let Some(file) = file.filter(has_reference) else { return Ok(None) };
    index.synchronize_feed(ledger, checked.height).await?;
    index.read_snapshot(|| {
        let findings = search_index(index, &file, &file.payments.iter().collect_vec(), identity)?;
        if !(findings.is_empty() || skips_paid && findings.is_paired()) {
            return Err(Doubt::from_similar_call(index, &findings)?.into());
        }
        Ok(findings.pairs.first().map(|(_, first)| SavedCall {
            time: first.time,
            first_index: first.index,
            request_id: first.request_id,
            outcomes: findings.pairs.iter().map(|(_, saved)| saved.outcome).collect(),
        }))
    })
}

/// `None` unless the call consists of transfers.
fn convert_to_file(call: &Call) -> Option<PaymentFile> {
    let rows = call.operations.iter().enumerate().map(|(index, operation)| {
        let (transfer, reference) = (*operation.as_transfer()?, call.get_reference(index)?);
        Some(PaymentRow { line_number: index + 1, transfer, reference, id: None })
    });
    PaymentFile::new(rows.collect::<Option<_>>()?, None).ok()
}
