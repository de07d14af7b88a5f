//! Decides whether a call is sent, and confirms each answer that is not the ledger's record.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::{ClientError, UnpaidProof, get_unix_time_ms};
use silverbrook_types::{Amount, KeyDigest};

use crate::cache::{AcceptedCall, LaneCursor};
use crate::pending::{CallState, PendingCall};
use crate::retention::UnknownKey;
use crate::{
    Budget, CallGuard, CallHandle, Resolution, Result, State, Submission, SubmitterError,
    UnsentReason, release1, sum_amounts,
};

pub(crate) const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

impl State {
    /// Passes a call that needs a request to `send_call`.
    pub(crate) fn admit_call(
        &self,
        mut submission: Submission,
        has_capacity: bool,
        send_call: impl FnOnce(PendingCall),
    ) -> Result<CallHandle> {
        self.check_history()?;
        self.signer.check_operations(submission.call.operations.clone())?;
        // Held across the look-ups, so that the follower cannot pass the key in between.
        let mut pending = self.pending.lock();
        let entry = match pending.entry(submission.key) {
            // Even other contents wait, because the ledger may have those from another writer.
            Entry::Occupied(entry) => return Ok(CallHandle::join_call(entry.get(), submission)),
            Entry::Vacant(entry) => entry,
        };
        if let Some(record) = self.find_record(submission.iterate_keys())? {
            return Ok(CallHandle::new(record.into(), Some(&submission)));
        }
        self.signer.check_rules(&submission.call).map_err(ClientError::from)?;
        self.quorum.check_clock(self.config.expiry)?;
        if submission.limit.is_some_and(|(budget, _)| self.is_budget_pruned(budget)) {
            return Err(SubmitterError::PrunedBudget);
        }
        let earlier = self.cache.read_accepted_call(submission.key)?;
        if earlier.is_some() {
            // The write below would block this thread, with the lock held.
            self.disk.check_progress()?;
        }
        submission.earlier_expiry_ms =
            earlier.as_ref().map_or(0, AcceptedCall::get_latest_expiry_ms);
        let accepted_ms = earlier.map(|call| call.accepted_ms);
        let view = *self.view.borrow();
        submission.extension.accepted_height = Some(view.cursor.height);
        let accepted = AcceptedCall {
            expiry_ms: (self.compute_call_expiry_ms(&submission))
                .min(self.find_deadline_timestamp_ms(&submission).unwrap_or(u64::MAX)),
            submission,
            accepted_ms: accepted_ms.unwrap_or_else(get_unix_time_ms),
        };
        let spent = self.read_spent_amount(accepted.submission.limit.map(|(budget, _)| budget))?;
        if view.is_caught_up
            && let Some(
                refusal
                @ (Resolution::Pruned | Resolution::Unsent(UnsentReason::DailyLimit { .. })),
            ) = self.find_unsent_resolution(&accepted, view.cursor, spent)?
        {
            let call = PendingCall::new(accepted);
            call.set_resolution(refusal);
            return Ok(CallHandle::new(CallState::Pending(call.clone()), Some(call.submission())));
        } else if !has_capacity {
            return Err(SubmitterError::Overloaded);
        } else if accepted.submission.is_refusal()
            && !self.refusals.try_acquire(accepted.submission.get_owner())
        {
            let resolution = Resolution::Unsent(UnsentReason::TooManyRefusals);
            return Ok(CallHandle::new(CallState::Resolved(resolution), None));
        }
        let call = self.create_pending_call(accepted);
        if accepted_ms.is_some() {
            // After a restart, the old entry would report this attempt as expired, and without an
            // entry the expiry of earlier attempts would be lost.
            let entry = call.accepted().to_abandoned(get_unix_time_ms());
            self.cache.write_accepted_calls(std::iter::once(&entry))?;
        }
        send_call(entry.insert(call.clone()).clone());
        Ok(CallHandle::new(CallState::Pending(call.clone()), Some(call.submission())))
    }

    /// A call that spends from a budget expires with that budget's day. [`Self::needs_later_time`] keeps it out
    /// of the previous one, whatever the local clock shows.
    pub(crate) fn compute_call_expiry_ms(&self, submission: &Submission) -> u64 {
        let expiry_ms = self.client.compute_expiry_ms(self.config.expiry);
        let Some((budget, _)) = submission.limit else { return expiry_ms };
        let end_ms = self.client.epochs().get_clock().to_timestamp_ms(budget.get_period_ms().end);
        expiry_ms.min(end_ms - 1)
    }

    /// The answer for a call that must not be signed, if its key is unused at `checked`.
    pub(crate) fn find_unsent_resolution(
        &self,
        accepted: &AcceptedCall,
        checked: LaneCursor,
        spent: Amount,
    ) -> Result<Option<Resolution>> {
        let AcceptedCall { ref submission, accepted_ms, .. } = *accepted;
        Ok(if let Some(record) = self.find_equivalent_record(submission)? {
            Some(Resolution::Saved(record.into()))
        } else if self.is_key_pruned(
            submission.iterate_keys(),
            UnknownKey {
                time_ms: submission.key_time_ms,
                call: Some(&submission.call),
                accepted_ms: Some(accepted_ms),
            },
            checked,
        )? {
            Some(Resolution::Pruned)
        } else if release1::may_still_pay(self, Some(&submission.call)) {
            Some(Resolution::Unsent(UnsentReason::Release1MayPay))
        } else if submission.extension.has_backslash {
            Some(Resolution::Unsent(UnsentReason::Backslash))
        } else if let Some(refusal) = self.find_refusal(submission, checked)? {
            Some(refusal)
        } else if self.has_missed_deadline(submission, checked) {
            // The sender saves the miss instead of the call.
            None
        } else if let Some(proof) = accepted.prove_expiry(checked) {
            Some(Resolution::Expired(proof))
        } else if submission.limit.is_some_and(|(budget, _)| self.is_budget_pruned(budget))
            || self.is_guard_outdated(&submission.extension.guard, checked)?
        {
            Some(Resolution::Expired(UnpaidProof::from_conflict(checked.height)))
        } else {
            let total = spent.0.saturating_add(sum_amounts(submission.operations()).0);
            let exceeded = submission.limit.filter(|(_, limit)| total > limit.0);
            exceeded.map(|(_, limit)| Resolution::Unsent(UnsentReason::DailyLimit { spent, limit }))
        })
    }

    /// If so, no signature of the call can execute. Nor can one under `checked` after a later use.
    pub(crate) fn is_guard_outdated(&self, guard: &CallGuard, checked: LaneCursor) -> Result<bool> {
        for key in guard.iterate_keys() {
            let height = self.cache.read_record(key)?.map(|record| record.height);
            if Some(guard.checked_height) < height && height <= Some(checked.height) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn read_spent_amount(&self, budget: Option<Budget>) -> Result<Amount> {
        budget.map_or(Ok(0), |budget| self.cache.read_sum(budget)).map(Amount)
    }

    /// The state of the first of `keys` that is saved, or pending other than as a refusal.
    pub(crate) fn find_known_call(
        &self,
        keys: impl Iterator<Item = KeyDigest>,
    ) -> Result<Option<CallState>> {
        self.check_history()?;
        for key in keys {
            if let Some(call) = self.pending.lock().get(&key)
                && !call.submission().is_refusal()
            {
                return Ok(Some(CallState::Pending(call.clone())));
            }
            if let Some(record) = self.cache.read_record(key)? {
                return Ok(Some(record.into()));
            }
        }
        Ok(None)
    }

    pub(crate) async fn resolve_handle(
        self: &Arc<Self>,
        handle: &CallHandle,
        timeout: Duration,
    ) -> Option<Resolution> {
        // Without a minimum, a caller that never waits would never learn of a refusal.
        let is_resolved = matches!(&handle.state, CallState::Pending(call) if call.is_resolved());
        let timeout = if is_resolved { timeout.max(MIN_CONFIRMATION_TIMEOUT) } else { timeout };
        match tokio::time::timeout(timeout, self.wait_until_final(handle)).await.ok()? {
            Ok(state) => {
                if let CallState::Resolved(Resolution::Saved(record)) = &state {
                    if let CallState::Pending(call) = &handle.state
                        && call.submission().content_digest == record.content_digest
                    {
                        self.client.record_credited_accounts(call.as_ref(), &record.outcomes);
                    }
                    let store = self.persist_record(record);
                    tokio::time::timeout(timeout.max(MIN_CONFIRMATION_TIMEOUT), store)
                        .await
                        .ok()?;
                } else if let CallState::Pending(call) = &state
                    && let Some(Resolution::Saved(record)) = call.get_resolution()
                {
                    // A stalled disk only delays the answer.
                    let store = self.keep_early_result(call.submission(), record);
                    _ = tokio::time::timeout(MIN_CONFIRMATION_TIMEOUT, store).await;
                }
                handle.convert_resolution(&state, &self.client)
            }
            Err(error) => {
                _ = self.failure.set(error);
                None
            }
        }
    }

    /// The sender refuses a call on what the cache holds, so this looks its key up again once a
    /// quorum has confirmed the cache.
    async fn wait_until_final(&self, handle: &CallHandle) -> Result<CallState> {
        let mut state = handle.state.clone();
        while let CallState::Pending(call) = &state {
            match call.wait_for_resolution().await {
                Some(Resolution::Saved(_)) => break,
                // Its holder records a refusal next, which is confirmed instead.
                Some(Resolution::Unsent(UnsentReason::DailyLimit { .. }))
                    if handle.is_own(call) =>
                {
                    break;
                }
                _ => _ = self.wait_for_confirmation().await,
            }
            let submission = call.submission();
            let related = self.find_related_record(submission.extension.related)?;
            match self.find_known_call(submission.iterate_keys())?.or(related.map(CallState::from))
            {
                Some(newer) => state = newer,
                None => break,
            }
        }
        Ok(state)
    }

    /// Returns the stored calls that are unresolved, and deletes those that answer no look-up.
    pub(crate) fn recover_calls(&self) -> Result<Vec<PendingCall>> {
        let (mut calls, mut obsolete_keys) = (Vec::new(), Vec::new());
        for accepted in self.cache.iterate_accepted_calls() {
            let mut accepted = accepted?;
            // A restart of the ledger may have discarded that height.
            let (height, extension) =
                (self.view.borrow().cursor.height, &mut accepted.submission.extension);
            extension.accepted_height = extension.accepted_height.min(Some(height));
            let key = accepted.submission.key;
            if accepted.get_latest_expiry_ms() < self.get_cutoff_ms()
                || self.find_record(accepted.submission.iterate_keys())?.is_some()
            {
                obsolete_keys.push(key);
            } else if accepted.expiry_ms >= self.view.borrow().cursor.timestamp_ms {
                let call = self.create_pending_call(accepted);
                self.pending.lock().insert(key, call.clone());
                calls.push(call);
            }
        }
        self.cache.remove_accepted_calls(&obsolete_keys)?;
        Ok(calls)
    }

    fn create_pending_call(&self, accepted: AcceptedCall) -> PendingCall {
        self.window.record_sent(&accepted.submission);
        PendingCall::new(accepted)
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};
    use silverbrook_types::Call;

    use super::*;
    use crate::{KeyCache, Submitter, SubmitterConfig};

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn call_is_not_reported_as_expired_before_the_ledger_passes_its_latest_expiry() {
        let (ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let (directory, key) = (tempfile::tempdir().unwrap(), "key".parse().unwrap());
        let call = Call { operations: vec![create_transfer(1, false)], ..Call::default() };
        let submission = Submission::new(&key, call);
        // An earlier process stored the call, and may have sent it, under a clock a day ahead.
        let accepted_ms = get_unix_time_ms() + 86_400_000;
        let accepted = AcceptedCall {
            submission: submission.clone(),
            accepted_ms,
            expiry_ms: accepted_ms + 60_000,
        };
        let cache = KeyCache::open(directory.path()).unwrap();
        cache.write_accepted_calls(std::iter::once(&accepted)).unwrap();
        let submitter =
            Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap();

        let handle = submitter.find_call(&key, TIMEOUT).await.unwrap().unwrap();
        assert_eq!(submitter.wait_for_resolution(&handle, TIMEOUT).await, None);
        assert!(submitter.find_call(&key, TIMEOUT).await.unwrap().is_none());
        assert!(ledger.records.lock().submissions.is_empty());

        let handle = submitter.submit_call(submission).unwrap();
        let CallState::Pending(retry) = &handle.state else { panic!("the retry is resolved") };
        let resolve_at = |timestamp_ms| {
            let mut checked = submitter.state.view.borrow().cursor;
            checked.timestamp_ms = timestamp_ms;
            submitter.state.find_unsent_resolution(retry.accepted(), checked, Amount(0)).unwrap()
        };
        assert_eq!(resolve_at(accepted.expiry_ms), None);
        assert!(matches!(resolve_at(accepted.expiry_ms + 1), Some(Resolution::Expired(_))));
        let resolution = submitter.wait_for_resolution(&handle, TIMEOUT).await;
        assert!(matches!(resolution, Some(Resolution::Saved(_))), "{resolution:?}");
        assert_eq!(ledger.records.lock().executed.len(), 1);
    }
}
