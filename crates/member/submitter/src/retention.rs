//! Decides whether a key that the cache lacks is unused, or cannot be checked.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::get_unix_time_ms;
use silverbrook_types::Call;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use tokio::time::sleep;

use crate::key::derive_owned_key;
use crate::{Annotation, Budget, CallRecord, Result, State, Submission, release1};

const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
/// A key whose time is further ahead shows no creation time. Some generators follow a draft of
/// UUIDv7 whose times read as centuries ahead.
const MAX_KEY_LEAD_MS: u64 = 3_600_000;

impl State {
    /// The end of the lane's history that the validators pruned before the cache had read it.
    pub(crate) fn get_gap_end_ms(&self) -> Option<u64> {
        self.view.borrow().cursor.gap.map(|gap| gap.end_ms)
    }

    /// The start of the key retention.
    pub(crate) fn get_cutoff_ms(&self) -> u64 {
        get_unix_time_ms().saturating_sub(self.config.key_retention.as_millis() as u64)
    }

    /// Whether a key that the cache lacks may have been used nevertheless, for `call` if that is
    /// given. `accepted_ms` is when this submitter first accepted the key.
    pub(crate) fn is_key_pruned(
        &self,
        key_time_ms: Option<u64>,
        call: Option<&Call>,
        accepted_ms: Option<u64>,
    ) -> Result<bool> {
        let end_ms = self.get_gap_end_ms().max(release1::find_last_use_ms(self, call)?);
        let horizon_ms = self.cache.get_horizon_ms().max(self.get_cutoff_ms());
        Ok(match key_time_ms.filter(|&time_ms| time_ms < get_unix_time_ms() + MAX_KEY_LEAD_MS) {
            Some(time_ms) => {
                time_ms < horizon_ms
                    || end_ms.is_some_and(|end_ms| time_ms < end_ms + MAX_CLOCK_DRIFT_MS)
            }
            None => end_ms.is_some_and(|end_ms| {
                !self.config.ignores_pruned_keys
                    || accepted_ms.is_some_and(|accepted_ms| accepted_ms < end_ms)
            }),
        })
    }

    /// The owner's use of the key in its own namespace, if another owner's first use may be pruned.
    pub(crate) fn find_owned_record(&self, submission: &Submission) -> Result<Option<CallRecord>> {
        let annotation =
            self.get_gap_end_ms().and_then(|_| Annotation::decode(&submission.call.annotation));
        let Some(owner) = annotation.map(Annotation::get_owner) else { return Ok(None) };
        self.cache.read_record(derive_owned_key(submission.key, owner))
    }

    /// Whether calls that count against `budget` may be missing from the cache.
    pub(crate) fn is_budget_pruned(&self, budget: Budget) -> bool {
        self.get_gap_end_ms().is_some_and(|end_ms| end_ms > budget.get_period_ms().start)
    }
}

pub(crate) async fn prune_keys(state: Arc<State>) -> Result<()> {
    let retention_ms = state.config.key_retention.as_millis() as u64;
    loop {
        // A wrong local clock must not raise the horizon above keys that are still to come.
        let ledger_cutoff_ms = state.view.borrow().cursor.timestamp_ms.saturating_sub(retention_ms);
        let cutoff_ms = ledger_cutoff_ms.min(state.get_cutoff_ms());
        let has_pruned = state.run_blocking(move |state| state.cache.prune_keys(cutoff_ms)).await?;
        // Even a backlog pauses, since the journal's lock is not fair to the follower.
        sleep(if has_pruned { Duration::from_millis(1) } else { PRUNING_INTERVAL }).await;
    }
}
