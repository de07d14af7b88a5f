//! Checks and pays the single call of a command such as `transfer`.
//!
//! Every call has an idempotency key. A command without one generates it, and is then a new payment, unless
//! the last equal call was applied without this host reporting so.

use std::time::Duration;

use silverbrook_submitter::{CallGuard, IdempotencyKey, Submission};
use silverbrook_types::{Call, ContentDigest, KeyDigest, Lane, Reference, SignedRequest};
use tokio::time::Instant;
use uuid::Uuid;

use crate::error::Result;
use crate::guard::{Attachment, create_call_guard};
use crate::ledger::{
    advance_ledger_time, prove_missed_deadline, select_expiry_ms, send_placeholder,
};
use crate::matching::Class;
use crate::programs::ProgramPayments;
use crate::sender::{KeyUse, RequestEnd, Sender, find_key_use};
use crate::{Doubt, Index, Ledger, LedgerTime, PaymentFile, PaymentRow, SavedCall, Turn};

/// The last bytes of a generated key are a checksum of the others.
const KEY_CHECKSUM_START: usize = 12;

#[derive(Clone, Debug)]
pub struct CallOptions {
    pub key: IdempotencyKey,
    /// The call differs from every earlier payment.
    pub is_repeat: bool,
    /// The call was not paid before this time, so pruned history before it is irrelevant.
    pub earliest_payment_ms: u64,
    /// A call without a reference is refused only once for each equal one. Scripts probe a devnet with
    /// equal calls, and have no flag for the one after a timeout.
    pub refuses_once: bool,
    /// No batch whose timestamp is after this Unix time executes the call.
    pub deadline_ms: Option<u64>,
}

#[derive(Debug)]
pub enum CallEnd {
    Saved(SavedCall),
    /// By an earlier command.
    SavedEarlier(SavedCall),
    Expired,
    /// The ledger has the missed deadline as the key's result.
    DeadlinePassed,
    /// With the cause.
    Unknown(String),
}

/// Compares one call with the member's payments, once for each attempt.
pub struct CallChecker<'a, L> {
    pub ledger: &'a L,
    pub index: &'a Index,
    pub call: &'a Call,
    pub options: &'a CallOptions,
    pub turn: Turn,
}

/// A UUIDv7 that is recognized as generated when a retry gives it as `--key`.
pub fn generate_key() -> IdempotencyKey {
    let key = Uuid::from_bytes(add_key_checksum(Uuid::now_v7().into_bytes()));
    key.to_string().parse().expect("a UUID is a valid key")
}

/// The digest that all equal calls have.
pub fn compute_call_key(content_digest: ContentDigest) -> KeyDigest {
    KeyDigest::compute("keyless call", &content_digest)
}

impl<L: Ledger> CallChecker<'_, L> {
    /// For a call whose key is unused. Returns the guard that it must carry.
    pub async fn check_call(&mut self) -> Result<CallGuard> {
        let checked = self.turn.wait_for_lock(self.ledger, self.index).await?;
        self.check_at(checked).await
    }

    /// Pays under a key that was generated just now, so no history of keys is read. Passes the first signature
    /// of each request to `report_request` before it is sent. A later one may execute instead, which
    /// [`find_replacement`](crate::find_replacement) shows.
    pub async fn pay_new_key(
        &mut self,
        expiry: Duration,
        deadline: Instant,
        mut report_request: impl FnMut(SignedRequest),
    ) -> Result<CallEnd> {
        let Self { ledger, index, call, options, .. } = *self;
        let (key, mut previous_id, mut first_expiry_ms) =
            (options.key.compute_digest(), None, None);
        // The height of the last signature, through which the key is unused.
        let mut unused_height = None;
        loop {
            let checked = self.turn.wait_for_lock(ledger, index).await?;
            // A retry under the printed key may have overtaken this command.
            if let Some((saved, last_key)) = index.find_call(self.compute_call_key())?
                && last_key.is_some()
                && last_key == parse_generated_key(&options.key)
            {
                return Ok(CallEnd::SavedEarlier(saved));
            }
            // So may a call of a gateway, which is in no index.
            if let Some(after) = unused_height.replace(checked.height)
                && let Some(key_use) = find_key_use(ledger, key, after, checked.height).await?
            {
                return Ok(match key_use {
                    KeyUse::MissedDeadline => CallEnd::DeadlinePassed,
                    KeyUse::Other => {
                        CallEnd::Unknown("another call has used this command's key".to_owned())
                    }
                });
            }
            let mut calls = vec![Call { key: Some(key), ..call.clone() }];
            calls.extend(self.check_at(checked).await?.create_calls(key));
            let mut sender = Sender::new(ledger, Lane::Keys, checked);
            sender.previous_id = previous_id;
            let is_missed = prove_missed_deadline(ledger, checked, options.deadline_ms).is_some();
            let expiry_ms = select_expiry_ms(ledger, expiry, options.deadline_ms);
            let Some(expiry_ms) = expiry_ms.filter(|_| !is_missed) else {
                // The check has seen an equal command's request only if the ledger has passed the deadline.
                let sent = if is_missed {
                    let submission = Submission::new(&options.key, call.clone());
                    let calls = submission.create_missed_deadline_calls().collect();
                    send_placeholder(ledger, calls, checked.height, deadline).await
                } else {
                    advance_ledger_time(ledger, deadline).await
                };
                match sent {
                    Ok(()) => continue,
                    Err(cause) => return Ok(CallEnd::Unknown(cause)),
                }
            };
            let expiry_ms = *first_expiry_ms.get_or_insert(expiry_ms);
            report_request(sender.start_request((), calls, expiry_ms, deadline)?);
            match sender.wait_for_ends().await.remove(0).1 {
                RequestEnd::Saved(mut calls, _) => return Ok(CallEnd::Saved(calls.swap_remove(0))),
                RequestEnd::Preempted(last_id) => previous_id = last_id,
                RequestEnd::Expired
                    if prove_missed_deadline(
                        ledger,
                        sender.get_checked_time(),
                        options.deadline_ms,
                    )
                    .is_some() =>
                {
                    continue;
                }
                RequestEnd::Expired => return Ok(CallEnd::Expired),
                RequestEnd::Unknown(cause) => return Ok(CallEnd::Unknown(cause)),
            }
            self.turn.record_loss();
        }
    }

    /// Must be a command's last step, since an equal command on this host is a new payment from then on.
    pub fn finish_call(&self, end: &CallEnd) -> Result<()> {
        let key = self.compute_call_key();
        let saved = match end {
            CallEnd::Unknown(_) => return Ok(()),
            // The user has declared the call distinct from the last equal one.
            _ if self.options.is_repeat => self.index.find_call(key)?.map(|(last, _)| last),
            // Its result says nothing about an attempt without a key.
            _ if parse_generated_key(&self.options.key).is_none() => return Ok(()),
            CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) => Some(saved.clone()),
            CallEnd::Expired | CallEnd::DeadlinePassed => None,
        };
        self.index.mark_call_reported(key, saved.as_ref())
    }

    async fn check_at(&self, checked: LedgerTime) -> Result<CallGuard> {
        let Self { index, call, options, .. } = *self;
        let generated_key = parse_generated_key(&options.key);
        if !options.is_repeat {
            let file = convert_to_file(call, &options.key);
            self.check_equal_call(file.as_ref())?;
            if let Some(file) = file {
                self.check_transfers(&file, checked).await?;
            }
        }
        if generated_key.is_some() {
            index.add_attempt(self.compute_call_key(), checked)?;
        }
        let checked_height = (!options.is_repeat).then_some(checked.height);
        let attachment = Attachment::Command { checked_height, generated_key };
        Ok(create_call_guard(call, &attachment, checked.height, self.turn.get_reservation()))
    }

    /// `file` is `None` for a call that opens an account. All of those are equal, so only this host's count.
    fn check_equal_call(&self, file: Option<&PaymentFile>) -> Result<()> {
        let (index, key) = (self.index, self.compute_call_key());
        let (attempt, is_keyless) =
            (index.find_attempt(key)?, parse_generated_key(&self.options.key).is_some());
        if let Some((last, last_key)) = index.find_call(key)?
            && !index.is_reported(&last.request_id.0)?
            && (is_keyless && file.is_some()
                || attempt.is_some_and(|time| time.height < last.time.height))
        {
            let mut doubt = Doubt::from_unreported_call(&last, self.call, last_key);
            if self.options.refuses_once && is_keyless && !file.is_some_and(has_reference) {
                index.mark_call_reported(key, Some(&last))?;
                doubt.details.push("with --cluster, the next equal command pays".to_owned());
            }
            return Err(doubt.into());
        }
        let gap = index.find_gap()?.unwrap_or_default();
        match attempt.filter(|time| time.height < gap.height) {
            Some(attempt) => Err(Doubt::from_pruned_attempt(attempt).into()),
            None => Ok(()),
        }
    }

    async fn check_transfers(&self, file: &PaymentFile, checked: LedgerTime) -> Result<()> {
        let (index, mut programs) = (self.index, ProgramPayments::new(file, &|_| true));
        // A call without a reference matches only a row.
        if has_reference(file) {
            programs.read_new_payments(self.ledger, index, checked.height).await?;
        }
        let matches = programs.find_matches(index, false, checked)?;
        if !matches.is_empty() {
            return Err(Doubt::from_matching_call(index, &matches)?.into());
        }
        match programs.find_gap(index)?.filter(|_| has_reference(file)) {
            Some(gap) if gap.timestamp_ms >= self.options.earliest_payment_ms => {
                Err(Doubt::from_unchecked_call(gap).into())
            }
            _ => Ok(()),
        }
    }

    fn compute_call_key(&self) -> KeyDigest {
        compute_call_key(self.call.compute_content_digest())
    }
}

pub(crate) fn has_reference(call: &PaymentFile) -> bool {
    call.rows.iter().any(|row| row.reference != Reference::default())
}

/// `None` unless the call consists of transfers.
pub(crate) fn convert_to_file(call: &Call, key: &IdempotencyKey) -> Option<PaymentFile> {
    let rows = call.operations.iter().enumerate().map(|(index, operation)| {
        let (transfer, reference) = (*operation.get_debit()?, call.get_reference(index)?);
        Some(PaymentRow { line_number: index + 1, transfer, reference, id: None })
    });
    let mut file = PaymentFile::new(rows.collect::<Option<_>>()?, None).ok()?;
    file.call_class = Some(parse_generated_key(key).map_or(Class::Keyed, |_| Class::Keyless));
    Some(file)
}

/// `None` for a key that the caller chose.
fn parse_generated_key(key: &IdempotencyKey) -> Option<[u8; 16]> {
    let bytes = Uuid::try_parse(key.get_canonical_text()).ok()?.into_bytes();
    (add_key_checksum(bytes) == bytes).then_some(bytes)
}

fn add_key_checksum(mut bytes: [u8; 16]) -> [u8; 16] {
    let checksum = KeyDigest::compute("generated key", &&bytes[..KEY_CHECKSUM_START]);
    bytes[KEY_CHECKSUM_START..].copy_from_slice(&checksum.0[KEY_CHECKSUM_START..]);
    bytes
}
