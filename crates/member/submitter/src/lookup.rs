//! Answers questions about a key or a call without sending anything.

use std::time::Duration;

use silverbrook_client::UnpaidProof;
use silverbrook_types::Call;

use crate::discarded_calls::RepeatCheck;
use crate::pending::CallState;
use crate::retention::UnknownKey;
use crate::{
    CallHandle, IdempotencyKey, Resolution, Result, Submission, Submitter, SubmitterError,
    UnsentReason, release1, sum_amounts,
};

pub enum KeyLookup {
    Known(CallHandle),
    /// The key was not saved when the look-up began, and is unknown to this submitter.
    Unused(UnpaidProof),
}

impl Submitter {
    /// `None` if the key was not saved when this call began, and is unknown to this submitter.
    pub async fn find_call(
        &self,
        key: &IdempotencyKey,
        timeout: Duration,
    ) -> Result<Option<CallHandle>> {
        Ok(match self.find_attempt(key, None, timeout).await? {
            KeyLookup::Known(handle) => Some(handle),
            KeyLookup::Unused(_) => None,
        })
    }

    /// Like [`Self::find_call`]. With `call`, only a payment of release 1 that equals it can make the
    /// key [`Resolution::Pruned`].
    pub async fn find_attempt(
        &self,
        key: &IdempotencyKey,
        call: Option<&Call>,
        timeout: Duration,
    ) -> Result<KeyLookup> {
        let (state, digest) = (&self.state, key.compute_digest());
        let keys = std::iter::once(digest).chain(key.compute_alias_digest());
        let create_lookup = |found| Ok(KeyLookup::Known(CallHandle::new(found, None)));
        if let Some(found) = state.find_known_call(keys.clone())? {
            return create_lookup(found);
        }
        let confirmation = tokio::time::timeout(timeout, state.wait_for_confirmation());
        let confirmed = confirmation.await.map_err(|_| self.describe_delay())?;
        let checked = state.view.borrow().cursor;
        let related = state.find_related_record(key.compute_related_digest())?;
        if let Some(found) = state.find_known_call(keys.clone())?.or(related.map(CallState::from)) {
            return create_lookup(found);
        }
        // The follower may have gone back since, to fill a gap.
        let proof = UnpaidProof::from_confirmation(checked.height, confirmed)
            .ok_or(SubmitterError::CatchingUp(checked.height))?;
        state.quorum.check_clock(state.config.expiry)?;
        let accepted = state.cache.read_accepted_call(digest)?;
        let accepted_ms = accepted.as_ref().map(|call| call.accepted_ms);
        let unknown = UnknownKey { time_ms: key.get_time_ms(), call, accepted_ms };
        create_lookup(CallState::Resolved(if state.is_key_pruned(keys, unknown, checked)? {
            Resolution::Pruned
        } else if release1::may_still_pay(state, call) {
            Resolution::Unsent(UnsentReason::Release1MayPay)
        } else if let Some(proof) = accepted.and_then(|call| call.prove_expiry(checked)) {
            Resolution::Expired(proof)
        } else {
            return Ok(KeyLookup::Unused(proof));
        }))
    }

    /// What the checks of a real call would answer now instead of sending `submission`, apart from a use of its
    /// key. It writes nothing, so [`Resolution::Expired`] stands for a passed deadline, and
    /// [`UnsentReason::DailyLimit`] for its refusal.
    pub async fn predict_resolution(
        &self,
        submission: &Submission,
        timeout: Duration,
    ) -> Result<Option<Resolution>> {
        let state = &self.state;
        state.check_signer()?;
        state.signer.check_status()?;
        self.check_rules(&submission.call)?;
        let checked = state.view.borrow().cursor;
        if let Some(refusal @ Resolution::Refused(..)) = state.find_refusal(submission, checked)? {
            return Ok(Some(refusal));
        }
        let now_ms = state.client.get_timestamp_ms().max(checked.timestamp_ms);
        if state.find_deadline_timestamp_ms(submission).is_some_and(|time_ms| now_ms > time_ms) {
            return Ok(Some(Resolution::Expired(UnpaidProof::from_unsent_call())));
        }
        if let RepeatCheck::Refused(reason) = state.check_repeat(submission, checked.height).await?
        {
            return Ok(Some(Resolution::Unsent(reason)));
        }
        let Some((budget, limit)) = submission.limit else { return Ok(None) };
        let spent = self.read_spending(budget.owner, timeout).await?;
        let total = spent.0.saturating_add(sum_amounts(submission.operations()).0);
        let reason = UnsentReason::DailyLimit { spent, limit };
        Ok((total > limit.0).then_some(Resolution::Unsent(reason)))
    }
}
