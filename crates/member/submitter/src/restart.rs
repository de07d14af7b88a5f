//! Keeps the heights that the restart of a halted ledger has discarded out of every answer.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use silverbrook_client::{
    Client, ClientError, EpochId, HeightRecord, find_fork_height, get_unix_time_ms,
};
use silverbrook_types::{Digest, Epoch, EpochHistory, Height, LedgerClock, TimelineId};
use tokio::time::{Instant, sleep};

use crate::cache::LaneCursor;
use crate::preview::find_cached_namespace_height;
use crate::{Annotation, CallRecord, KeyCache, Result, State, Submitter, SubmitterError};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the calls that a validator causes by reporting an epoch that does not exist.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
/// A process that was paused for longer may have missed a restart.
const MAX_PAUSE_MS: u64 = 1000;
const MAX_REFRESH_ATTEMPTS: usize = 3;

impl LaneCursor {
    pub(crate) fn get_epoch_number(&self) -> Epoch {
        self.epoch.map_or(Epoch(0), |epoch| epoch.number)
    }

    pub(crate) fn find_header_digest(&self, height: Height) -> Option<Digest> {
        self.last_header.filter(|last| last.0 == height).map(|last| last.1)
    }

    pub(crate) fn create_height_record(
        &self,
        height: Height,
        epochs: &EpochHistory,
    ) -> HeightRecord {
        let stored = self.epoch.and_then(|epoch| epoch.find_timeline(epochs));
        let timeline = stored.unwrap_or_else(|| epochs.get_timeline());
        HeightRecord { height, timeline, header_digest: self.find_header_digest(height) }
    }
}

impl CallRecord {
    /// Makes a call with a daily limit count on the day that `clock` gives its timestamp. Returns whether
    /// that is another day.
    pub(crate) fn assign_day(&mut self, clock: &LedgerClock) -> bool {
        let Some(Annotation::Spending(budget, _)) = &mut self.annotation else { return false };
        let assigned = budget.with_time(clock.to_unix_ms(self.timestamp_ms));
        std::mem::replace(budget, assigned) != assigned
    }
}

/// Returns the cursor and the verified height of `cache`, without any height that `epochs` discards.
pub(crate) fn recover_cache(
    cache: &KeyCache,
    epochs: &EpochHistory,
) -> Result<(LaneCursor, Height)> {
    let mut cursor = cache.recover_cursor()?;
    if cursor.epoch.is_none() {
        cursor.legacy_height = cursor.legacy_height.max(cursor.height);
        cursor.legacy_timestamp_ms = cursor.legacy_timestamp_ms.max(cursor.timestamp_ms);
        cursor.namespace_height = find_cached_namespace_height(cache, epochs)?;
        cursor.rewind_to(Height(0));
    }
    if let Some(height) = find_fork_height(epochs, cursor.epoch) {
        truncate_cache(cache, &mut cursor, height, epochs)?;
    }
    Ok((cursor, cache.read_verified_height()?))
}

impl Submitter {
    /// See [`Client::skip_retired_accounts`].
    pub async fn skip_retired_accounts(
        &self,
        timeout: Duration,
    ) -> std::result::Result<(), ClientError> {
        self.state.client.skip_retired_accounts(&self.state.signer, timeout).await
    }
}

impl KeyCache {
    /// Deletes the heights that a restart has discarded, also if the client did not know that restart yet.
    /// A submitter that finds this out itself fails, since it has adopted the cache's height.
    pub async fn clear_if_discarded(&self, client: &Client) -> Result<()> {
        let mut cursor = self.recover_cursor()?;
        // The submitter repeats a confirmation that fails, and reports its error.
        if cursor.epoch.is_some()
            && let Ok(Some(height)) = client.confirm_fork_height(cursor.epoch).await
        {
            truncate_cache(self, &mut cursor, height, client.epochs())?;
        }
        Ok(())
    }
}

fn truncate_cache(
    cache: &KeyCache,
    cursor: &mut LaneCursor,
    height: Height,
    epochs: &EpochHistory,
) -> Result<()> {
    // A discarded height may have decided a call's guard or namespace, so only its retry may send it.
    let calls = cache.iterate_accepted_calls().collect::<Result<Vec<_>>>()?;
    let resumable = calls.iter().filter(|call| call.expiry_ms > 0);
    let abandoned = Vec::from_iter(resumable.map(|call| call.to_abandoned(get_unix_time_ms())));
    cache.write_accepted_calls(abandoned.iter())?;
    if cache.read_verified_height()? > height {
        cache.write_verified_height(height)?;
    }
    let previous = *cursor;
    cursor.rewind_to(height);
    cursor.epoch = EpochId::find(epochs, epochs.get_epoch_at(cursor.height).epoch());
    cursor.gap = cursor.gap.filter(|gap| gap.after < height);
    cursor.limit_legacy_height(height);
    cursor.namespace_height = cursor.namespace_height.filter(|&first| first <= height);
    cursor.keyless_index.iter_mut().for_each(|index| index.rewind_to(height));
    // Even a cursor below `height` may have records above it, after a rewind or a lost write.
    let key_count = cache.delete_records_above(height, cursor)?;
    if key_count > 0 && previous.epoch.is_some() {
        tracing::warn!(
            "the ledger was restarted, so {key_count} keys above height {height} left the key \
             cache; a repeated key whose height was discarded is paid as new"
        );
    }
    Ok(())
}

impl State {
    /// Fails the submitter if a restart has discarded a height that its client had verified. The
    /// client then holds certificates of the discarded heights, and the cache their keys.
    pub(crate) fn check_history(&self) -> Result<()> {
        let (epochs, mut checked) = (self.client.epochs(), self.checked_history.lock());
        let (epoch, height, mut digest) = *checked;
        // In this order, neither the height nor the header is of a later epoch.
        let (latest_height, header) =
            (self.client.get_verified_height(), self.client.get_highest_header());
        let latest_epoch = epochs.get_latest().epoch();
        if latest_epoch > epoch && !is_header_kept(epochs, epoch, height, digest) {
            return Err(self.report_discarded_height(height));
        }
        if latest_height != height || digest.is_none() {
            let header = header.filter(|header| header.height == latest_height);
            digest = header.map(|header| header.compute_digest());
        }
        *checked = (latest_epoch.max(epoch), latest_height, digest);
        Ok(())
    }

    /// Returns once no request that names `timeline_id` can execute.
    pub(crate) async fn wait_for_other_timeline(&self, timeline_id: Option<TimelineId>) {
        while self.client.epochs().get_latest().members.get_timeline_id() == timeline_id {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Under rules version 1 a request names no timeline, so one with a discarded `checked_height` could
    /// pay a key again.
    pub(crate) async fn wait_for_recent_check(&self) {
        while !self.is_check_recent() {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Uses the wall clock, because a monotonic one omits a suspension of the host.
    fn is_check_recent(&self) -> bool {
        get_unix_time_ms().abs_diff(self.checked_at_ms.load(Ordering::Acquire)) <= MAX_PAUSE_MS
    }

    /// Fails the submitter unless `cursor` is on the history that the client knows.
    pub(crate) fn check_cursor(&self, cursor: &LaneCursor) -> Result<()> {
        self.check_history()?;
        let (epochs, height) = (self.client.epochs(), cursor.height);
        let is_kept = find_fork_height(epochs, cursor.epoch).is_none_or(|fork| height <= fork)
            || cursor.epoch.is_some_and(|epoch| epoch.find_timeline(epochs).is_some())
                && cursor
                    .create_height_record(height, epochs)
                    .find_discarding_restart(epochs)
                    .is_none();
        if is_kept { Ok(()) } else { Err(self.report_discarded_height(height)) }
    }

    /// Truncates the cache, and fails the submitter, if a restart has discarded the epoch of `cursor`.
    pub(crate) async fn confirm_epoch(self: &Arc<Self>, mut cursor: LaneCursor) -> Result<()> {
        let fork_height = self.client.confirm_fork_height(cursor.epoch).await?;
        let is_discarded = cursor.epoch.is_some_and(|epoch| !epoch.is_in(self.client.epochs()));
        let Some(height) = fork_height.filter(|_| is_discarded) else {
            return self.check_cursor(&cursor);
        };
        let truncation = self.run_blocking(move |state| {
            truncate_cache(&state.cache, &mut cursor, height, state.client.epochs())
        });
        truncation.await.and(Err(SubmitterError::DiscardedHeight(cursor.height)))
    }

    /// Passes the height of a cached result, and any opened account, to the client's state store before
    /// `record` is returned.
    pub(crate) async fn persist_record(self: &Arc<Self>, record: &CallRecord) {
        if self.client.record_opened_accounts(&record.outcomes) {
            self.run_blocking(|state| state.client.store_verified_state()).await;
        }
        let height = record.height;
        if height <= self.start_height && height.0 > self.persisted_height.load(Ordering::Acquire) {
            let record =
                self.view.borrow().cursor.create_height_record(height, self.client.epochs());
            self.client.raise_persistent_height(record);
            self.run_blocking(|state| state.client.store_verified_state()).await;
            self.persisted_height.fetch_max(height.0, Ordering::Release);
        }
    }

    fn report_discarded_height(&self, height: Height) -> SubmitterError {
        let error = SubmitterError::DiscardedHeight(height);
        _ = self.failure.set(error.clone());
        error
    }
}

/// Whether every restart that ends `epoch` or a later one keeps the header at `height`.
fn is_header_kept(
    epochs: &EpochHistory,
    epoch: Epoch,
    height: Height,
    digest: Option<Digest>,
) -> bool {
    HeightRecord { height, timeline: epochs.get_timeline_at(epoch), header_digest: digest }
        .find_discarding_restart(epochs)
        .is_none()
}

/// A restart ends an epoch without a batch, so on an idle ledger only a status shows it.
pub(crate) async fn follow_epochs(state: Arc<State>) -> Result<()> {
    let refresh_epochs = async {
        loop {
            state.quorum.wait_for_later_epoch().await;
            state.client.refresh_epochs().await;
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    };
    let check_history = async {
        loop {
            let mut now_ms = get_unix_time_ms();
            if !state.is_check_recent() {
                refresh_after_pause(&state).await?;
                now_ms = get_unix_time_ms();
            }
            state.check_history()?;
            state.checked_at_ms.store(now_ms, Ordering::Release);
            sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        result = refresh_epochs => result,
        result = check_history => result,
        result = compare_chains(&state) => result,
    }
}

/// The first attempts may fail on the connections from before the pause.
async fn refresh_after_pause(state: &State) -> Result<()> {
    for _ in 0..MAX_REFRESH_ATTEMPTS {
        if state.client.refresh_epochs().await {
            break;
        }
    }
    check_seals(state).await
}

async fn check_seals(state: &State) -> Result<()> {
    if state.client.has_discarded_seal().await {
        tracing::error!(
            "a restart has discarded an epoch that this host had verified; delete the files \
             epochs-* and verified-* beside the profile"
        );
        return Err(SubmitterError::DiscardedHeight(state.client.get_verified_height()));
    }
    Ok(())
}

/// Fails if a restart has discarded a seal that the client knows. That follows an outage, and keeps
/// the lane from being read.
async fn compare_chains(state: &State) -> Result<()> {
    loop {
        state.quorum.wait_for_quorum().await;
        state.client.refresh_epochs().await;
        check_seals(state).await?;
        let due_at = Instant::now() + MIN_COMPARISON_INTERVAL;
        while state.quorum.check_quorum().is_ok()
            && (state.follower_error.lock().is_none() || Instant::now() < due_at)
        {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};
    use silverbrook_types::Call;

    use super::*;
    use crate::cache::AcceptedCall;
    use crate::{Owner, Resolution, Submission, SubmitterConfig};

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn call_that_was_accepted_before_a_restart_is_paid_only_by_its_retry() {
        for is_restarted in [false, true] {
            let (ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
            let (directory, key) = (tempfile::tempdir().unwrap(), "key".parse().unwrap());
            let call = Call { operations: vec![create_transfer(1, false)], ..Call::default() };
            let (submission, accepted_ms) = (Submission::new(&key, call), get_unix_time_ms());
            let accepted = AcceptedCall {
                submission: submission.clone(),
                accepted_ms,
                expiry_ms: accepted_ms + 60_000,
            };
            let cache = KeyCache::open(directory.path()).unwrap();
            cache.write_accepted_calls(std::iter::once(&accepted)).unwrap();
            if is_restarted {
                let mut cursor = cache.recover_cursor().unwrap();
                truncate_cache(&cache, &mut cursor, Height(0), client.epochs()).unwrap();
            }
            let submitter =
                Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap();
            if let Some(handle) = submitter.find_call(&key, TIMEOUT).await.unwrap() {
                submitter.wait_for_resolution(&handle, TIMEOUT).await;
            }
            assert_eq!(ledger.records.lock().executed.is_empty(), is_restarted);
            let resolution = submitter.submit_request(submission, TIMEOUT).await.unwrap().0;
            assert!(matches!(resolution, Some(Resolution::Saved(_))), "{resolution:?}");
            assert_eq!(ledger.records.lock().executed.len(), 1);
        }
    }

    #[tokio::test]
    async fn legacy_cache_reads_the_kept_part_of_a_pruned_lane_again() {
        let (ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [cache, legacy_cache] =
            directories.each_ref().map(|directory| KeyCache::open(directory.path()).unwrap());
        let start_submitter = |cache| {
            Submitter::start(client.clone(), signer.clone(), cache, SubmitterConfig::default())
                .unwrap()
        };
        let pay_key = async |submitter: &Submitter, key: &str| {
            let call = Call { operations: vec![create_transfer(1, false)], ..Call::default() };
            let submission = Submission::new(&key.parse().unwrap(), call)
                .with_unlimited_owner(Owner::from_name("desk"));
            let key = submission.key;
            match submitter.submit_request(submission, TIMEOUT).await.unwrap().0 {
                Some(Resolution::Saved(record)) => (key, Arc::unwrap_or_clone(record)),
                resolution => panic!("{resolution:?}"),
            }
        };
        let first = start_submitter(cache);
        let pruned = pay_key(&first, "pruned").await;
        while client.get_timestamp_ms() <= pruned.1.timestamp_ms {
            sleep(Duration::from_millis(1)).await;
        }
        let lost = pay_key(&first, "lost").await;
        ledger.records.lock().pruned_before_ms = lost.1.timestamp_ms;
        let mut cursor = LaneCursor::default();
        (cursor.height, cursor.timestamp_ms) = (lost.1.height, lost.1.timestamp_ms);
        legacy_cache.append_records(std::slice::from_ref(&pruned), &mut cursor).unwrap();

        let upgraded = start_submitter(legacy_cache);
        assert_eq!(pay_key(&upgraded, "lost").await, lost);
        assert_eq!(pay_key(&upgraded, "pruned").await, pruned);
        pay_key(&upgraded, "new").await;
        assert!(!upgraded.may_predate_namespaces(&pruned.1));
    }
}
