//! Copies the lane's verified history into the cache, and resolves the pending calls that it holds.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::Problem;
use silverbrook_client::{ClientError, LaneReader, VerifiedKeyPage, get_unix_time_ms};
use silverbrook_types::{Height, KeyDigest, KeyPage, Lane, LaneStart};
use tokio::time::{Instant, sleep};

use crate::cache::{Gap, LaneCursor};
use crate::{Annotation, CallRecord, LaneView, Resolution, Result, State};

/// How long a validator holds a poll on an idle ledger.
const POLL_WAIT: Duration = Duration::from_secs(1);
/// While catching up, this many records are written together. They take about 150 MB.
const MAX_BUFFERED_RECORDS: usize = 1 << 20;
/// Bounds the time between two reports of progress.
const MAX_BUFFER_AGE: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);
/// Reading starts this long before the retention, so that a correction of the clock opens no gap.
const CLOCK_MARGIN_MS: u64 = 3_600_000;

type Records = Vec<(KeyDigest, CallRecord)>;

struct Follower {
    state: Arc<State>,
    reader: LaneReader,
    /// Ahead of the cache's cursor by `records`.
    cursor: LaneCursor,
    records: Records,
}

pub(crate) async fn follow_lane(state: Arc<State>) -> Result<()> {
    let (member, lane) = (state.signer.member(), state.config.lane);
    let reader = LaneReader::new(&state.client, member, lane);
    let cursor = state.view.borrow().cursor;
    let mut follower = Follower { state: state.clone(), reader, cursor, records: Vec::new() };
    while let Err(error) = follower.select_start().await {
        follower.report_error(&error).await;
    }
    let mut written_at = Instant::now();
    loop {
        match follower.read_page().await {
            Ok(false)
                if follower.records.len() < MAX_BUFFERED_RECORDS
                    && written_at.elapsed() < MAX_BUFFER_AGE => {}
            Ok(is_caught_up) => {
                follower.publish_records(is_caught_up).await?;
                written_at = Instant::now();
            }
            Err(error) => follower.report_error(&error).await,
        }
    }
}

pub(crate) async fn prune_keys(state: Arc<State>) -> Result<()> {
    loop {
        // A wrong local clock must not raise the horizon above keys that are still to come.
        let cutoff_ms = compute_cutoff_ms(&state, state.view.borrow().cursor.timestamp_ms);
        let has_pruned = state.run_blocking(move |state| state.cache.prune_keys(cutoff_ms)).await?;
        // Even a backlog pauses, since the journal's lock is not fair to the follower.
        sleep(if has_pruned { Duration::from_millis(1) } else { PRUNING_INTERVAL }).await;
    }
}

impl Follower {
    /// An empty cache of explicit keys starts at the retention boundary. A file may be submitted
    /// again months later, so rows are read from the first link that a validator still has. A gap
    /// is read again if a validator now has its history.
    async fn select_start(&mut self) -> std::result::Result<(), ClientError> {
        if self.cursor.height == Height(0) && self.state.config.lane == Lane::Keys {
            self.skip_history(self.read_cutoff_ms().await?);
        } else if let (Some(gap), Some(_)) = (self.cursor.gap, self.state.get_gap_end_ms()) {
            let start = LaneStart { after: gap.after, since_ms: self.read_cutoff_ms().await? };
            match self.reader.read_page(start, Duration::ZERO).await {
                Ok(_) => {
                    (self.cursor.height, self.cursor.timestamp_ms) = (gap.after, 0);
                    self.cursor.gap = Some(Gap { end_ms: start.since_ms, ..gap });
                }
                Err(ClientError::Pruned(..)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Buffers the next page, and returns whether it ends at its validator's newest height.
    async fn read_page(&mut self) -> std::result::Result<bool, ClientError> {
        let wait = if self.state.view.borrow().is_caught_up { POLL_WAIT } else { Duration::ZERO };
        match self.reader.read_page(self.get_start(), wait).await {
            Ok(VerifiedKeyPage { page, header }) => {
                let is_caught_up = page.is_caught_up;
                append_page(&mut self.records, page);
                (self.cursor.height, self.cursor.timestamp_ms) =
                    (header.height, header.timestamp_ms);
                Ok(is_caught_up)
            }
            Err(ClientError::Pruned(_)) => {
                self.skip_pruned_history().await?;
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    async fn skip_pruned_history(&mut self) -> std::result::Result<(), ClientError> {
        let (start, cutoff_ms) = (self.get_start(), self.read_cutoff_ms().await?);
        let retained = LaneStart { since_ms: start.since_ms.max(cutoff_ms), ..start };
        match self.reader.read_page(retained, Duration::ZERO).await {
            Ok(_) => self.skip_history(retained.since_ms),
            Err(ClientError::Pruned(Problem { min_since_ms: Some(end_ms), .. }))
                if end_ms > retained.since_ms =>
            {
                tracing::warn!(
                    end_ms,
                    "the validators have pruned keys within the key retention, so a key that is \
                     neither cached nor a later UUIDv7 may have been paid"
                );
                // A false claim must not hide the links that are still to come.
                self.skip_history(end_ms.min(self.reader.read_ledger_time_ms().await? + 1));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn skip_history(&mut self, end_ms: u64) {
        let after = self.cursor.gap.map_or(self.cursor.height, |gap| gap.after);
        self.cursor.gap = Some(Gap { after, end_ms });
    }

    fn get_start(&self) -> LaneStart {
        LaneStart { after: self.cursor.height, since_ms: self.cursor.gap.map_or(0, |it| it.end_ms) }
    }

    async fn read_cutoff_ms(&self) -> std::result::Result<u64, ClientError> {
        let cutoff_ms = compute_cutoff_ms(&self.state, self.reader.read_ledger_time_ms().await?);
        Ok(cutoff_ms.saturating_sub(CLOCK_MARGIN_MS))
    }

    async fn publish_records(&mut self, is_caught_up: bool) -> Result<()> {
        let (records, mut cursor) = (std::mem::take(&mut self.records), self.cursor);
        *self.state.follower_error.lock() = None;
        let previous = *self.state.view.borrow();
        if cursor != previous.cursor {
            let write = self.state.run_blocking(move |state| {
                state.cache.append_records(&records, &mut cursor)?;
                resolve_calls(state, records).map(|()| cursor)
            });
            self.cursor = write.await?;
        }
        if !is_caught_up {
            tracing::info!(height = %cursor.height, "reading the member's keys from the ledger");
        }
        let view = LaneView { cursor: self.cursor, is_caught_up };
        if view != previous {
            self.state.view.send_replace(view);
        }
        Ok(())
    }

    async fn report_error(&self, error: &ClientError) {
        tracing::warn!(%error, "cannot read the member's keys from the ledger");
        *self.state.follower_error.lock() = Some(error.clone());
        self.state.view.send_if_modified(|view| std::mem::take(&mut view.is_caught_up));
        sleep(RETRY_DELAY).await;
    }
}

/// The start of the key retention, by the earlier of the ledger's time and the local clock.
fn compute_cutoff_ms(state: &State, ledger_time_ms: u64) -> u64 {
    let retention_ms = state.config.key_retention.as_millis() as u64;
    ledger_time_ms.min(get_unix_time_ms()).saturating_sub(retention_ms)
}

fn append_page(records: &mut Records, page: KeyPage) {
    for link in page.links {
        for request in link.entries {
            records.extend(request.calls.into_iter().map(|call| {
                let record = CallRecord {
                    height: link.height,
                    timestamp_ms: link.timestamp_ms,
                    request_id: request.id,
                    first_index: call.first_index,
                    content_digest: call.content_digest,
                    outcomes: call.outcomes,
                    annotation: Annotation::decode(&call.annotation),
                };
                (call.key, record)
            }));
        }
    }
}

fn resolve_calls(state: &State, records: Records) -> Result<()> {
    let mut stored_keys = Vec::new();
    for (key, record) in records {
        let mut pending = state.pending.lock();
        if let Some(call) = pending.get(&key).cloned()
            && record.height >= call.submission().first_height
        {
            pending.remove(&key);
            drop(pending);
            stored_keys.push(key);
            call.set_resolution(Resolution::Saved(Arc::new(record)));
        }
    }
    state.cache.remove_accepted_calls(&stored_keys)
}
