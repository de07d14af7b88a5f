//! A call's deadline. It caps the expiry of each request that has the call, so validators enforce it.
//!
//! The deadline has passed for good once a finalized timestamp exceeds it, because timestamps never decrease.
//! The sender then saves a placeholder under the call's key, so that no attempt with a later deadline pays it.

use std::time::Duration;

use silverbrook_client::{UnpaidProof, get_unix_time_ms};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use tokio::time::sleep;

use crate::cache::{AcceptedCall, LaneCursor};
use crate::{State, Submission};

/// A request takes the least expiry of its calls, and validators do not blame a leader for one that is about to
/// expire. So a call whose deadline is this near shares a request only with calls that have at least half
/// as much time left.
const URGENT_DEADLINE_MS: u64 = 5_000;
/// Bounds the rate of placeholders while this host's clock is ahead of the ledger's.
const TIME_PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Submission {
    /// The binary logarithm of the time to the deadline. `None` unless that is near.
    pub(crate) fn find_urgency_class(&self) -> Option<u32> {
        let remaining_ms = self.extension.deadline_ms?.saturating_sub(get_unix_time_ms());
        (remaining_ms < URGENT_DEADLINE_MS).then(|| remaining_ms.checked_ilog2().unwrap_or(0))
    }
}

impl AcceptedCall {
    /// For a call whose key is unused at `checked`. `None` if a later batch may still execute an attempt.
    pub(crate) fn prove_expiry(&self, checked: LaneCursor) -> Option<UnpaidProof> {
        UnpaidProof::from_expiry(checked.height, checked.timestamp_ms, self.get_latest_expiry_ms())
    }
}

impl State {
    /// The deadline on the scale of header timestamps.
    pub(crate) fn find_deadline_timestamp_ms(&self, submission: &Submission) -> Option<u64> {
        let deadline_ms = submission.extension.deadline_ms?;
        Some(self.client.epochs().get_clock().to_timestamp_ms(deadline_ms))
    }

    pub(crate) fn has_missed_deadline(&self, submission: &Submission, checked: LaneCursor) -> bool {
        self.find_deadline_timestamp_ms(submission).is_some_and(|it| checked.timestamp_ms > it)
    }

    /// The expiry of a request under `checked` that has `accepted`, or the record of its missed deadline.
    pub(crate) fn select_expiry_ms(&self, accepted: &AcceptedCall, checked: LaneCursor) -> u64 {
        match self.has_missed_deadline(&accepted.submission, checked) {
            true => self.client.compute_expiry_ms(self.config.expiry),
            false => accepted.expiry_ms,
        }
    }

    /// Whether `accepted` must not be signed until the ledger's time is later than at `checked`.
    pub(crate) fn needs_later_time(&self, accepted: &AcceptedCall, checked: LaneCursor) -> bool {
        let submission = &accepted.submission;
        // A leader with a slow clock could still order an overdue call.
        let is_overdue = (self.find_deadline_timestamp_ms(submission))
            .is_some_and(|deadline_ms| self.client.get_timestamp_ms() > deadline_ms);
        // Only the ledger's time ends the period of a refusal.
        let may_be_refused = !submission.is_refusal()
            && !matches!(self.find_binding_refusal(submission, checked), Ok(None));
        // With so early an expiry, only the ledger's time keeps the call out of the previous day.
        let may_precede_budget = submission.limit.is_some_and(|(budget, _)| {
            let clock = self.client.epochs().get_clock();
            let start_ms = clock.to_timestamp_ms(budget.get_period_ms().start);
            checked.timestamp_ms < start_ms && accepted.expiry_ms < start_ms + MAX_EXPIRY_MS
        });
        is_overdue || may_be_refused || may_precede_budget
    }

    /// Makes an idle ledger finalize a height above `checked`, and waits until the cache has it. May fail.
    pub(crate) async fn advance_ledger_time(&self, checked: LaneCursor) {
        let _lock = self.time_probe.lock().await;
        if self.view.borrow().cursor.height > checked.height {
            return;
        }
        if self.signer.save_placeholder().await {
            self.wait_for_height(self.client.get_verified_height()).await;
        }
        sleep(TIME_PROBE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, start_ledger};
    use silverbrook_types::{Amount, Call, Height};

    use super::*;
    use crate::{
        Annotation, Budget, CallRecord, KeyCache, Owner, REFUSAL_PERIOD_MS, RefusalCause,
        SubmitterConfig,
    };

    async fn open_state() -> (State, tempfile::TempDir) {
        let (_ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        (State::open(client, signer, cache, SubmitterConfig::default()).unwrap(), directory)
    }

    #[tokio::test]
    async fn limited_call_keeps_its_expiry_at_the_start_of_its_day() {
        let (state, _directory) = open_state().await;
        let today = Budget::for_today(Owner::from_name("desk"));
        let mut submission = Submission::new(&"key".parse().unwrap(), Call::default());
        submission.limit = Some((today.with_time(today.get_period_ms().end), Amount(1)));
        let expiry_ms = state.compute_call_expiry_ms(&submission);
        assert!(expiry_ms <= state.client.compute_expiry_ms(state.config.expiry));
    }

    #[tokio::test]
    async fn refusal_binds_until_the_ledgers_time_has_passed_its_period() {
        let (state, _directory) = open_state().await;
        let submission = Submission::new(&"key".parse().unwrap(), Call::default());
        let saved_ms = get_unix_time_ms() - REFUSAL_PERIOD_MS - 1;
        let create_record = |annotation| CallRecord {
            height: Height(1),
            timestamp_ms: saved_ms,
            request_id: Default::default(),
            first_index: 0,
            content_digest: submission.content_digest,
            outcomes: Vec::new(),
            annotation: Some(annotation),
        };
        let refused_call = create_record(Annotation::RefusedCall(RefusalCause::Permission));
        let mut records = [
            (submission.key, create_record(Annotation::Refusal)),
            (submission.compute_refusal_digest(), refused_call),
        ];
        let mut checked = state.view.borrow().cursor;
        state.refusals.separate_records(&mut records);
        state.cache.append_records(&records, &mut checked).unwrap();
        let accepted = AcceptedCall { submission, accepted_ms: 0, expiry_ms: u64::MAX };
        for (age_ms, expected) in [(REFUSAL_PERIOD_MS, true), (REFUSAL_PERIOD_MS + 1, false)] {
            checked.timestamp_ms = saved_ms + age_ms;
            assert_eq!(state.find_refusal(&accepted.submission, checked).unwrap(), None);
            assert_eq!(state.needs_later_time(&accepted, checked), expected);
        }
    }

    #[tokio::test]
    async fn limited_call_with_an_early_expiry_waits_for_the_ledger_to_enter_its_day() {
        let (state, _directory) = open_state().await;
        let today = Budget::for_today(Owner::from_name("desk"));
        let start_ms = today.get_period_ms().end;
        for (expiry_offset_ms, timestamp_ms, expected) in [
            (1000, start_ms - 1, true),
            (1000, start_ms, false),
            (MAX_EXPIRY_MS, start_ms - 1, false),
        ] {
            let expiry_ms = start_ms + expiry_offset_ms;
            let mut submission = Submission::new(&"key".parse().unwrap(), Call::default());
            submission.limit = Some((today.with_time(start_ms), Amount(1)));
            let accepted = AcceptedCall { submission, accepted_ms: 0, expiry_ms };
            let mut checked = state.view.borrow().cursor;
            checked.timestamp_ms = timestamp_ms;
            assert_eq!(state.needs_later_time(&accepted, checked), expected);
        }
    }
}
