//! Decides whether a key that the cache lacks is unused, or cannot be checked.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::get_unix_time_ms;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Call, KeyDigest};
use tokio::time::sleep;

use crate::cache::LaneCursor;
use crate::key::{RelatedDigest, derive_owned_key};
use crate::{Budget, CallRecord, Result, State, Submission, release1};

const DROP_INTERVAL: Duration = Duration::from_secs(1);
/// A key whose time is further ahead shows no creation time.
const MAX_KEY_LEAD_MS: u64 = 3_600_000;

/// What is known of a key of which the cache has no record.
#[derive(Clone, Copy)]
pub(crate) struct UnknownKey<'a> {
    /// The time in a UUIDv7.
    pub time_ms: Option<u64>,
    pub call: Option<&'a Call>,
    /// When this submitter first accepted the key.
    pub accepted_ms: Option<u64>,
}

impl State {
    /// The end of the lane's history that the validators pruned before the cache had read it.
    pub(crate) fn get_gap_end_ms(&self) -> Option<u64> {
        self.view.borrow().cursor.gap.map(|gap| gap.end_ms)
    }

    /// The start of the key retention.
    pub(crate) fn get_cutoff_ms(&self) -> u64 {
        get_unix_time_ms().saturating_sub(self.config.key_retention.as_millis() as u64)
    }

    /// Whether a key without a record may have been used nevertheless. `checked` is the cursor from before
    /// the look-up of that record, because a gap may have been filled since.
    pub(crate) fn is_key_pruned(
        &self,
        keys: impl Iterator<Item = KeyDigest>,
        key: UnknownKey<'_>,
        checked: LaneCursor,
    ) -> Result<bool> {
        for digest in keys {
            if self.cache.is_result_dropped(digest)? {
                return Ok(true);
            }
        }
        let gap_end_ms = self.get_gap_end_ms().max(checked.gap.map(|gap| gap.end_ms));
        let keyless_ms = release1::find_last_use_ms(self, key.call)?;
        if self.may_be_pruned_key_of_release1(key, checked) {
            return Ok(true);
        }
        let is_created_after = |end_ms| {
            let latest_ms = get_unix_time_ms() + MAX_KEY_LEAD_MS;
            key.time_ms
                .filter(|&time_ms| time_ms < latest_ms)
                .map(|time_ms| time_ms >= end_ms + MAX_CLOCK_DRIFT_MS)
        };
        // The caller's assertion does not cover a key that is known to be older than `end_ms`.
        let is_asserted_new = |end_ms| {
            self.config.ignores_pruned_keys
                && is_created_after(end_ms) != Some(false)
                && key.accepted_ms.is_none_or(|accepted_ms| accepted_ms >= end_ms)
        };
        // Release 1 recorded no key, so only a later one tells a new payment from its equal transfers.
        Ok(gap_end_ms.is_some_and(|end_ms| !is_asserted_new(end_ms))
            || keyless_ms.is_some_and(|end_ms| {
                is_created_after(end_ms) != Some(true) && !is_asserted_new(end_ms)
            }))
    }

    /// Another gateway of release 1 may have paid an old key in history that this one's database covers.
    fn may_be_pruned_key_of_release1(&self, key: UnknownKey<'_>, checked: LaneCursor) -> bool {
        checked.keyless_index.is_some_and(|index| index.may_omit_pruned_transfers())
            && key.time_ms.is_some_and(|time_ms| time_ms < self.get_cutoff_ms())
            && key.call.is_none_or(|call| release1::convert_to_release1(call).is_some())
    }

    /// A use of the key under its alias, or in its owner's namespace if another owner's first use may
    /// be pruned.
    pub(crate) fn find_equivalent_record(
        &self,
        submission: &Submission,
    ) -> Result<Option<CallRecord>> {
        let owner = self.get_gap_end_ms().and_then(|_| submission.get_owner());
        let owned_keys =
            submission.iterate_keys().filter_map(|key| Some(derive_owned_key(key, owner?)));
        match self.find_record(submission.extension.alias.into_iter().chain(owned_keys))? {
            None => self.find_related_record(submission.extension.related),
            record => Ok(record),
        }
    }

    pub(crate) fn find_related_record(
        &self,
        related: Option<RelatedDigest>,
    ) -> Result<Option<CallRecord>> {
        let Some(RelatedDigest { digest, excluded_alias }) = related else { return Ok(None) };
        let record = self.cache.read_record(digest)?;
        let get_position = |record: &CallRecord| (record.height, record.first_index);
        let excluded = self.find_record(excluded_alias.into_iter())?.as_ref().map(get_position);
        Ok(record.filter(|record| Some(get_position(record)) != excluded))
    }

    /// The record of the first of `keys` that has one.
    pub(crate) fn find_record(
        &self,
        mut keys: impl Iterator<Item = KeyDigest>,
    ) -> Result<Option<CallRecord>> {
        keys.find_map(|key| self.cache.read_record(key).transpose()).transpose()
    }

    /// Whether calls that count against `budget` may be missing from the cache.
    pub(crate) fn is_budget_pruned(&self, budget: Budget) -> bool {
        self.get_gap_end_ms().is_some_and(|end_ms| end_ms > budget.get_period_ms().start)
    }
}

pub(crate) async fn prune_keys(state: Arc<State>) -> Result<()> {
    let retention_ms = state.config.key_retention.as_millis() as u64;
    loop {
        // A wrong local clock must not drop the results of recent keys.
        let ledger_cutoff_ms = state.view.borrow().cursor.timestamp_ms.saturating_sub(retention_ms);
        let cutoff_ms = ledger_cutoff_ms.min(state.get_cutoff_ms());
        let has_dropped =
            state.run_blocking(move |state| state.cache.drop_results(cutoff_ms)).await?;
        // Even a backlog pauses, since the journal's lock is not fair to the follower.
        sleep(if has_dropped { Duration::from_millis(1) } else { DROP_INTERVAL }).await;
    }
}
