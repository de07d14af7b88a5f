//! A call's deadline. It caps the expiry of each request that has the call, so validators enforce it.
//!
//! The deadline has passed for good once a finalized timestamp exceeds it, because timestamps never decrease.

use std::time::Duration;

use silverbrook_client::get_unix_time_ms;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use tokio::time::sleep;

use crate::cache::{AcceptedCall, LaneCursor};
use crate::{Resolution, State, Submission};

/// A request takes the least expiry of its calls, and validators do not blame a leader for one that is about to
/// expire. So a call whose deadline is this near shares no request with the others.
const URGENT_DEADLINE_MS: u64 = 5_000;
/// Bounds the rate of placeholders while this host's clock is ahead of the ledger's.
const TIME_PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Submission {
    pub(crate) fn is_urgent(&self) -> bool {
        let deadline_ms = self.extension.deadline_ms;
        deadline_ms.is_some_and(|time_ms| time_ms < get_unix_time_ms() + URGENT_DEADLINE_MS)
    }
}

impl State {
    /// The deadline on the scale of header timestamps.
    pub(crate) fn find_deadline_timestamp_ms(&self, submission: &Submission) -> Option<u64> {
        let deadline_ms = submission.extension.deadline_ms?;
        Some(self.client.epochs().get_clock().to_timestamp_ms(deadline_ms))
    }

    /// `None` if a batch after the one with `timestamp_ms` may still execute an attempt of `accepted`.
    pub(crate) fn find_expiry(
        &self,
        accepted: &AcceptedCall,
        timestamp_ms: u64,
    ) -> Option<Resolution> {
        (timestamp_ms > accepted.get_latest_expiry_ms()).then(|| {
            match self.find_deadline_timestamp_ms(&accepted.submission) {
                Some(deadline_ms) if timestamp_ms > deadline_ms => {
                    Resolution::DeadlinePassed(accepted.submission.get_owner())
                }
                _ => Resolution::Expired,
            }
        })
    }

    /// Whether `accepted` must not be signed until the ledger's time is later than at `checked`.
    pub(crate) fn needs_later_time(&self, accepted: &AcceptedCall, checked: LaneCursor) -> bool {
        let Some(deadline_ms) = self.find_deadline_timestamp_ms(&accepted.submission) else {
            return false;
        };
        // A leader with a slow clock could still order an overdue call.
        let is_overdue = self.client.get_timestamp_ms() > deadline_ms;
        // With so early an expiry, only the ledger's time keeps the call out of the previous day.
        let may_precede_budget = accepted.submission.limit.is_some_and(|(budget, _)| {
            let clock = self.client.epochs().get_clock();
            let start_ms = clock.to_timestamp_ms(budget.get_period_ms().start);
            checked.timestamp_ms < start_ms && accepted.expiry_ms < start_ms + MAX_EXPIRY_MS
        });
        is_overdue || may_precede_budget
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
    use silverbrook_types::{Amount, Call};

    use super::*;
    use crate::{Budget, KeyCache, Owner, SubmitterConfig};

    #[tokio::test]
    async fn limited_call_with_an_early_deadline_waits_for_the_ledger_to_enter_its_day() {
        let (_ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        let state = State::open(client, signer, cache, SubmitterConfig::default()).unwrap();
        let today = Budget::for_today(Owner::from_name("desk"));
        let start_ms = today.get_period_ms().end;
        for (deadline_offset_ms, timestamp_ms, expected) in [
            (1000, start_ms - 1, true),
            (1000, start_ms, false),
            (MAX_EXPIRY_MS, start_ms - 1, false),
        ] {
            let expiry_ms = start_ms + deadline_offset_ms;
            let mut submission = Submission::new(&"key".parse().unwrap(), Call::default())
                .with_deadline(Some(expiry_ms));
            submission.limit = Some((today.with_time(start_ms), Amount(1)));
            let accepted = AcceptedCall { submission, accepted_ms: 0, expiry_ms };
            let mut checked = state.view.borrow().cursor;
            checked.timestamp_ms = timestamp_ms;
            assert_eq!(state.needs_later_time(&accepted, checked), expected);
        }
    }
}
