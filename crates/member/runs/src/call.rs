//! Checks and pays the single call of a command such as `transfer`.
//!
//! Every call has an idempotency key. A command without one generates it, and is then a new payment, unless
//! the last equal call was applied without this host reporting so.

use std::time::Duration;

use silverbrook_client::UnpaidProof;
use silverbrook_submitter::{CallGuard, IdempotencyKey, Submission};
use silverbrook_types::{Call, ContentDigest, KeyDigest, Lane, Reference, SignedRequest};
use tokio::time::Instant;
use uuid::Uuid;

use crate::check::{Identity, PaymentCheck, Verdict};
use crate::error::Result;
use crate::guard::{Attachment, create_call_guard};
use crate::ledger::{
    advance_ledger_time, prove_missed_deadline, select_expiry_ms, send_placeholder,
};
use crate::matching::Class;
use crate::sender::{KeyUse, RequestEnd, Sender, find_key_use};
use crate::{
    Choice, Doubt, Index, Ledger, Meaning, PaymentFile, PaymentRow, SavedCall, Turn, Waivers,
};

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
    Expired(UnpaidProof),
    /// The ledger has the missed deadline as the key's result.
    DeadlinePassed(UnpaidProof),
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

/// The applied call of a command with the same operations and references.
struct EqualCall {
    saved: SavedCall,
    generated_key: Option<[u8; 16]>,
    has_chosen_key: bool,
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

/// The same, for the calls of commands whose keys the user chose.
pub(crate) fn compute_keyed_call_key(content_digest: ContentDigest) -> KeyDigest {
    KeyDigest::compute("keyed call", &content_digest)
}

impl<L: Ledger> CallChecker<'_, L> {
    /// For a call whose key is unused. Returns the guard that it must carry.
    pub async fn check_call(&mut self) -> Result<CallGuard> {
        self.check_latest_view(false).await
    }

    /// Fails as [`Self::check_call`] would, and changes the answer of no later command.
    pub async fn check_dry_run(&mut self) -> Result<()> {
        self.check_latest_view(true).await.map(drop)
    }

    async fn check_latest_view(&mut self, is_dry_run: bool) -> Result<CallGuard> {
        let file = self.convert_call();
        let mut check = self.create_check(&file);
        loop {
            check.update_view(self.ledger, self.index, &mut self.turn).await?;
            if let Some(guard) = self.check_view(&check, &file, is_dry_run)? {
                return Ok(guard);
            }
        }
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
        let file = self.convert_call();
        let mut check = self.create_check(&file);
        loop {
            check.update_view(ledger, index, &mut self.turn).await?;
            let checked = check.time;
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
                    KeyUse::MissedDeadline(proof) => CallEnd::DeadlinePassed(proof),
                    KeyUse::Other => {
                        CallEnd::Unknown("another call has used this command's key".to_owned())
                    }
                });
            }
            let Some(guard) = self.check_view(&check, &file, false)? else { continue };
            let mut calls = vec![Call { key: Some(key), ..call.clone() }];
            calls.extend(guard.create_calls(key));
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
                RequestEnd::Expired(_)
                    if prove_missed_deadline(
                        ledger,
                        sender.get_checked_time(),
                        options.deadline_ms,
                    )
                    .is_some() =>
                {
                    continue;
                }
                RequestEnd::Expired(proof) => return Ok(CallEnd::Expired(proof)),
                RequestEnd::Unknown(cause) => return Ok(CallEnd::Unknown(cause)),
            }
            self.turn.record_loss();
        }
    }

    /// Must be a command's last step, since an equal command on this host is a new payment from then on.
    pub fn finish_call(&self, end: &CallEnd) -> Result<()> {
        let mut seen = match end {
            CallEnd::Unknown(_) => return Ok(()),
            CallEnd::Saved(saved) | CallEnd::SavedEarlier(saved) => vec![saved.clone()],
            _ => Vec::new(),
        };
        // The user has declared the call distinct from the last equal ones.
        if self.options.is_repeat {
            seen.extend(self.list_equal_calls()?.into_iter().map(|call| call.saved));
        }
        // The result under a chosen key says nothing about an attempt without one.
        let ends_attempt = self.options.is_repeat || self.is_keyless();
        self.index.mark_calls_reported(ends_attempt.then(|| self.compute_call_key()), &seen)
    }

    /// Has no rows unless the call consists of transfers.
    fn convert_call(&self) -> PaymentFile {
        convert_to_file(self.call, &self.options.key)
            .unwrap_or(PaymentFile { call_class: Some(Class::Keyless), ..PaymentFile::default() })
    }

    fn create_check<'a>(&self, file: &'a PaymentFile) -> PaymentCheck<'a> {
        let CallOptions { is_repeat, earliest_payment_ms, .. } = *self.options;
        PaymentCheck::new(file, &|_| true, Waivers { is_repeat, earliest_payment_ms })
    }

    /// `None` if the view must be updated first.
    fn check_view(
        &self,
        check: &PaymentCheck,
        file: &PaymentFile,
        is_dry_run: bool,
    ) -> Result<Option<CallGuard>> {
        let (&Self { index, call, options, .. }, checked) = (self, check.time);
        let (identity, payments) = (Identity::Key(&options.key), Vec::from_iter(&file.payments));
        let view = check.read_view(index, || {
            let verdict = check.check_payments(index, identity, &payments)?;
            Ok(verdict.zip(Some((self.list_unreported_calls()?, index.find_gap()?))))
        })?;
        let Some((verdict, (unreported, gap))) = view.flatten() else { return Ok(None) };
        if !options.is_repeat {
            self.check_equal_calls(unreported, file, is_dry_run)?;
            let attempt = index.find_attempt(self.compute_call_key())?;
            if let Some(attempt) = attempt.filter(|it| it.height < gap.unwrap_or_default().height) {
                return Err(Doubt::from_pruned_attempt(index, attempt).into());
            }
        }
        match verdict {
            Verdict::UsedName(name_use) => Err(Doubt::from_name_use(index, &name_use)),
            Verdict::Compared(matches) | Verdict::Uncovered(_, matches) if !matches.is_empty() => {
                Err(Doubt::from_matching_call(index, &matches)?)
            }
            Verdict::Uncovered(gap, _) => Err(Doubt::from_unchecked_call(index, gap)),
            Verdict::Compared(_) => Ok(()),
        }?;
        let generated_key = parse_generated_key(&options.key);
        if generated_key.is_some() && !is_dry_run {
            index.add_attempt(self.compute_call_key(), checked)?;
        }
        let checked_height = (!options.is_repeat).then_some(checked.height);
        let attachment = Attachment::Command { checked_height, generated_key };
        Ok(Some(create_call_guard(call, &attachment, checked.height, self.turn.get_reservation())))
    }

    /// Fails if there are any `unreported` calls.
    fn check_equal_calls(
        &self,
        unreported: Vec<EqualCall>,
        file: &PaymentFile,
        is_dry_run: bool,
    ) -> Result<()> {
        let Some(EqualCall { saved, generated_key, has_chosen_key }) = unreported.first() else {
            return Ok(());
        };
        let mut doubt = Doubt::from_unreported_call(self.index, saved, self.call, *generated_key);
        if *has_chosen_key {
            let flags = "--key=ITS-KEY".to_owned();
            doubt.choices.insert(0, Choice { meaning: Meaning::PaidKeyedCall, flags });
        }
        if self.options.refuses_once && self.is_keyless() && !has_reference(file) && !is_dry_run {
            let seen = Vec::from_iter(unreported.into_iter().map(|call| call.saved));
            self.index.mark_calls_reported(Some(self.compute_call_key()), &seen)?;
            doubt.details.push("with --cluster, the next equal command pays".to_owned());
        }
        Err(doubt.into())
    }

    /// The equal calls of which this one may be a retry, newest first. Two chosen keys are two payments, so a
    /// call with one can only retry an attempt without a key that this host has made.
    fn list_unreported_calls(&self) -> Result<Vec<EqualCall>> {
        let (attempt, mut calls) = (self.index.find_attempt(self.compute_call_key())?, Vec::new());
        for call in self.list_equal_calls()? {
            let follows_attempt = attempt.is_some_and(|time| time.height < call.saved.time.height);
            if (self.is_keyless() || follows_attempt && !call.has_chosen_key)
                && !self.index.is_reported(&call.saved.request_id.0)?
            {
                calls.push(call);
            }
        }
        Ok(calls)
    }

    /// The last applied equal call without a chosen key, preceded by the later ones that have a chosen key.
    fn list_equal_calls(&self) -> Result<Vec<EqualCall>> {
        let keyless = self.index.find_call(self.compute_call_key())?;
        let start = keyless.as_ref().map_or(0, |(saved, _)| saved.get_position());
        let keyed_call_key = compute_keyed_call_key(self.call.compute_content_digest());
        let keyed = self.index.list_calls(keyed_call_key, start)?.into_iter().map(|it| (it, true));
        let calls = keyed.chain(keyless.map(|it| (it, false)));
        let create_call = |((saved, generated_key), has_chosen_key)| EqualCall {
            saved,
            generated_key,
            has_chosen_key,
        };
        Ok(calls.map(create_call).collect())
    }

    fn is_keyless(&self) -> bool {
        parse_generated_key(&self.options.key).is_some()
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
        Some(PaymentRow {
            line_number: index + 1,
            transfer,
            reference,
            id: None,
            may_have_truncated_id: false,
        })
    });
    let mut file = PaymentFile::new(rows.collect::<Option<_>>()?, None).ok()?;
    file.call_class = Some(parse_generated_key(key).map_or(Class::Keyed, |_| Class::Keyless));
    Some(file)
}

/// `None` for a key that the caller chose.
pub(crate) fn parse_generated_key(key: &IdempotencyKey) -> Option<[u8; 16]> {
    let bytes = Uuid::try_parse(key.get_canonical_text()).ok()?.into_bytes();
    (add_key_checksum(bytes) == bytes).then_some(bytes)
}

fn add_key_checksum(mut bytes: [u8; 16]) -> [u8; 16] {
    let checksum = KeyDigest::compute("generated key", &&bytes[..KEY_CHECKSUM_START]);
    bytes[KEY_CHECKSUM_START..].copy_from_slice(&checksum.0[KEY_CHECKSUM_START..]);
    bytes
}
