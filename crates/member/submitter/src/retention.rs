//! Decides whether a key that the cache lacks is unused, or cannot be checked.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::get_unix_time_ms;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Call, Height, KeyDigest};
use tokio::time::sleep;

use crate::key::{RelatedDigest, derive_owned_key};
use crate::record::DAY_MS;
use crate::{Budget, CallRecord, Result, State, Submission, release1};

const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
/// A key whose time is further ahead shows no creation time.
const MAX_KEY_LEAD_MS: u64 = 3_600_000;
/// A new key is refused if its time is ahead by a duration in this range, which starts at the shortest key
/// retention. Validators keep more history than that, so when a key's time comes, they still have any
/// earlier use of it. Some generators follow a draft of UUIDv7 whose times read as centuries ahead, and
/// so never come.
const REFUSED_KEY_LEADS_MS: Range<u64> = DAY_MS..10 * 365 * DAY_MS;
/// Earlier releases paid keys with any lead. A cache with a gap allows for leads up to this one.
const MAX_LEGACY_KEY_LEAD_MS: u64 = 60 * DAY_MS;
/// A younger key has no use in pruned history, if that ended a day before the key retention began.
const MAX_TRUSTED_KEY_AGE_MS: u64 = DAY_MS;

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
        may_be_hash: bool,
        call: Option<&Call>,
        accepted_ms: Option<u64>,
    ) -> Result<bool> {
        let end_ms = self.get_gap_end_ms().max(release1::find_last_use_ms(self, call)?);
        let now_ms = get_unix_time_ms();
        let lead_ms = key_time_ms.unwrap_or(0).saturating_sub(now_ms);
        Ok(match key_time_ms.filter(|_| lead_ms < MAX_KEY_LEAD_MS) {
            None if REFUSED_KEY_LEADS_MS.contains(&lead_ms) => true,
            Some(time_ms) => {
                self.is_past_retention(time_ms, may_be_hash)
                    || time_ms < self.compute_postdating_horizon_ms(now_ms)
                    || end_ms.is_some_and(|end_ms| time_ms < end_ms + MAX_CLOCK_DRIFT_MS)
            }
            None => end_ms.is_some_and(|end_ms| {
                !self.config.ignores_pruned_keys
                    || accepted_ms.is_some_and(|accepted_ms| accepted_ms < end_ms)
            }),
        })
    }

    /// A key that may be a hash is refused for its age only if the cache may lack its record.
    fn is_past_retention(&self, time_ms: u64, may_be_hash: bool) -> bool {
        let cursor = self.view.borrow().cursor;
        if may_be_hash
            && cursor.legacy_height == Height(0)
            && !cursor.keyless_index.is_some_and(|index| index.may_omit_pruned_transfers())
        {
            return self.cache.get_deleted_times_ms().contains(&time_ms);
        }
        time_ms < self.cache.get_horizon_ms().max(self.get_cutoff_ms())
    }

    /// A key with an earlier time may have been paid within the gap, before that time.
    fn compute_postdating_horizon_ms(&self, now_ms: u64) -> u64 {
        let end_ms = self.get_gap_end_ms().filter(|_| !self.config.ignores_pruned_keys);
        let horizon_ms =
            end_ms.map_or(0, |end_ms| end_ms + MAX_LEGACY_KEY_LEAD_MS + MAX_KEY_LEAD_MS);
        horizon_ms.min(now_ms.saturating_sub(MAX_TRUSTED_KEY_AGE_MS))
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
        // A wrong local clock must not raise the horizon above keys that are still to come.
        let ledger_cutoff_ms = state.view.borrow().cursor.timestamp_ms.saturating_sub(retention_ms);
        let cutoff_ms = ledger_cutoff_ms.min(state.get_cutoff_ms());
        let has_pruned = state.run_blocking(move |state| state.cache.prune_keys(cutoff_ms)).await?;
        // Even a backlog pauses, since the journal's lock is not fair to the follower.
        sleep(if has_pruned { Duration::from_millis(1) } else { PRUNING_INTERVAL }).await;
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, start_ledger};

    use super::*;
    use crate::cache::Gap;
    use crate::{KeyCache, Submitter, SubmitterConfig};

    /// For a cache whose gap ended `history_days` ago, or that has none.
    async fn is_key_refused(
        retention_days: u64,
        history_days: Option<u64>,
        lead_days: i64,
    ) -> bool {
        is_key_with_lead_refused(retention_days, history_days, 24 * lead_days).await
    }

    async fn is_key_with_lead_refused(
        retention_days: u64,
        history_days: Option<u64>,
        lead_hours: i64,
    ) -> bool {
        let (_ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let (directory, now_ms) = (tempfile::tempdir().unwrap(), get_unix_time_ms());
        let cache = KeyCache::open(directory.path()).unwrap();
        let key_retention = Duration::from_millis(retention_days * DAY_MS);
        let config = SubmitterConfig { key_retention, ..SubmitterConfig::default() };
        let submitter = Submitter::start(client, signer, cache, config).unwrap();
        let gap = history_days.map(|days| Gap { after: Height(0), end_ms: now_ms - days * DAY_MS });
        submitter.state.view.send_modify(|view| view.cursor.gap = gap);
        let key_time_ms = now_ms.checked_add_signed(lead_hours * 3_600_000);
        submitter.state.is_key_pruned(key_time_ms, false, None, None).unwrap()
    }

    #[tokio::test]
    async fn key_that_was_paid_before_its_date_is_refused_after_the_default_pruning() {
        for lead_days in [0, 36, 50, 59] {
            assert_eq!(is_key_refused(64, None, lead_days).await, lead_days > 0);
            assert!(is_key_refused(30, Some(65), lead_days - 65).await, "{lead_days}");
        }
        assert!(is_key_refused(64, None, 61).await);
        assert!(!is_key_refused(30, Some(65), -4).await);
        assert!(!is_key_refused(30, Some(1), 0).await);
    }

    #[tokio::test]
    async fn new_key_is_paid_23_hours_before_its_date_and_refused_25_hours_before() {
        for retention_days in [1, 30] {
            assert!(!is_key_with_lead_refused(retention_days, None, 23).await);
            assert!(is_key_with_lead_refused(retention_days, None, 25).await);
        }
    }

    /// The payment is at the end of the gap. Each history is longer than its key retention.
    #[tokio::test]
    async fn key_that_was_paid_23_hours_before_its_date_is_refused_after_pruning() {
        for (retention_days, history_days) in [(1, 2), (7, 8), (30, 31), (30, 65)] {
            let lead_hours = 23 - 24 * history_days as i64;
            assert!(
                is_key_with_lead_refused(retention_days, Some(history_days), lead_hours).await,
                "paid twice with {history_days} days"
            );
        }
        // Only the allowance for postdating refuses a key of this age.
        assert!(is_key_with_lead_refused(30, Some(2), -25).await);
        assert!(!is_key_with_lead_refused(30, Some(2), -23).await);
    }

    /// Known failure: release 2 has paid the key 10 days before its date, and that history is pruned.
    #[tokio::test]
    #[should_panic(expected = "paid twice")]
    async fn postdated_key_of_an_earlier_release_is_refused_after_pruning() {
        assert!(is_key_refused(7, Some(8), 0).await, "paid twice");
    }

    #[tokio::test]
    async fn postdated_key_of_a_payer_with_a_longer_retention_is_refused_after_pruning() {
        let is_retry_refused = is_key_refused(7, Some(8), 0).await;
        assert!(is_key_refused(30, None, 10).await || is_retry_refused, "paid twice");
    }

    /// A rebuilt cache cannot tell a key that is repeated on its date from a new one.
    #[tokio::test]
    async fn key_that_was_paid_before_its_date_is_refused_after_a_shorter_history() {
        for (retention_days, history_days, lead_days) in [(30, 35, 40), (30, 31, 31), (7, 8, 9)] {
            let is_retry_refused = is_key_refused(retention_days, Some(history_days), 0).await;
            let is_first_refused = is_key_refused(retention_days, None, lead_days).await;
            assert!(is_first_refused || is_retry_refused, "paid twice with {history_days} days");
            assert!(!is_key_refused(retention_days, None, 0).await);
        }
    }
}
