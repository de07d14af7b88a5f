//! Copies the lane's verified history into the cache, and resolves the pending calls that it holds.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use silverbrook_api::{Cursor, Problem};
use silverbrook_client::{ClientError, EpochId, LaneReader, VerifiedPage, get_unix_time_ms};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    Amount, Height, KeyDigest, KeyPage, Lane, LaneStart, LedgerClock, Outcome,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::cache::{Gap, LaneCursor};
use crate::guard::is_cached_call;
use crate::preview::find_namespace_height;
use crate::release1::KeylessIndexer;
use crate::{
    Annotation, CallRecord, LaneView, Resolution, Result, State, SubmitterError, sum_amounts,
};

/// How long a validator holds a poll while the lane gets no link.
const POLL_WAIT: Duration = Duration::from_secs(1);
/// The same, while a task waits for a height.
const SHORT_POLL_WAIT: Duration = Duration::from_millis(20);
/// While catching up, this many records are written together. They take about 150 MB.
const MAX_BUFFERED_RECORDS: usize = 1 << 20;
/// Bounds the time between two reports of progress.
const MAX_BUFFER_AGE: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long a start waits for a validator that has the history of a gap.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_RECEIPTS: usize = 32;

type Records = Vec<(KeyDigest, CallRecord)>;

struct Follower {
    state: Arc<State>,
    reader: LaneReader,
    /// Ahead of the cache's cursor by `records`.
    cursor: LaneCursor,
    records: Records,
    /// The clock with which the cache has assigned calls to days.
    clock: LedgerClock,
    indexer: KeylessIndexer,
    /// Earlier links are pruned, and an earlier release has read them into the cache.
    legacy_end_ms: u64,
    /// The lane is being read again from here. The cursor keeps its gap until that has caught up.
    refill: Option<LaneStart>,
    /// Has a task while the cursor has a gap. It ends once a validator has some of that history.
    gap_probe: JoinSet<LaneStart>,
}

pub(crate) async fn follow_lane(state: Arc<State>) -> Result<()> {
    let reader = LaneReader::new(&state.client, state.signer.member(), Lane::Keys);
    let cursor = state.view.borrow().cursor;
    let indexer = KeylessIndexer::new(&state);
    let epoch = state.client.epochs().get_epoch(cursor.get_epoch_number());
    let mut follower = Follower {
        clock: epoch.map(|epoch| epoch.descriptor.clock.clone()).unwrap_or_default(),
        state,
        reader,
        cursor,
        records: Vec::new(),
        indexer,
        legacy_end_ms: 0,
        refill: None,
        gap_probe: JoinSet::new(),
    };
    while let Err(error) = follower.prepare_cache().await {
        follower.report_error(error).await?;
    }
    let mut written_at = Instant::now();
    loop {
        follower.poll_gap_probe();
        match follower.read_page().await {
            Ok(false)
                if follower.records.len() < MAX_BUFFERED_RECORDS
                    && written_at.elapsed() < MAX_BUFFER_AGE => {}
            Ok(is_caught_up) => {
                if let Err(error) = follower.publish_records(is_caught_up).await {
                    follower.report_error(error).await?;
                }
                written_at = Instant::now();
            }
            Err(error) => follower.report_error(error).await?,
        }
    }
}

impl State {
    /// Whether `gap` is filled by now, or a validator has some of its history.
    pub(crate) async fn is_gap_closing(&self, gap: Gap) -> bool {
        probe_gap(&create_probe_reader(self), gap).await.is_some()
            || self.view.borrow().cursor.gap != Some(gap)
    }

    /// Completes once the cache has caught up, at `height` or above.
    pub(crate) async fn wait_for_height(&self, height: Height) {
        let is_reached = |view: &LaneView| view.is_caught_up && view.cursor.height >= height;
        let mut views = self.view.subscribe();
        if !is_reached(&views.borrow()) {
            let _registration = self.height_waiters.subscribe();
            self.poll_requested.notify_waiters();
            _ = views.wait_for(is_reached).await;
        }
    }
}

impl Follower {
    /// Goes back to the keys that the cache lacks, if a validator now has some of their history.
    async fn prepare_cache(&mut self) -> Result<()> {
        self.state.confirm_epoch(self.cursor).await?;
        self.indexer.prepare_index(&mut self.cursor).await?;
        let reader = create_probe_reader(&self.state);
        // A cache that lacks only deleted keys gains nothing from a part of the lane.
        let deleted =
            self.state.cache.has_deleted_keys().then_some(Gap { after: Height(0), end_ms: 0 });
        for gap in deleted.into_iter().chain(self.cursor.gap) {
            if let Some(start) = probe_gap(&reader, gap).await {
                self.start_refill(start);
                break;
            }
        }
        Ok(())
    }

    /// Starts to fill the gap once that is possible, so that a running process needs no restart.
    fn poll_gap_probe(&mut self) {
        let Some(gap) = self.cursor.gap.filter(|_| self.refill.is_none()) else { return };
        if let Some(Ok(start)) = self.gap_probe.try_join_next() {
            self.start_refill(start);
        } else if self.gap_probe.is_empty() {
            let reader = create_probe_reader(&self.state);
            self.gap_probe.spawn(async move {
                loop {
                    sleep(PROBE_INTERVAL).await;
                    if let Some(start) = probe_gap(&reader, gap).await {
                        return start;
                    }
                }
            });
        }
    }

    fn start_refill(&mut self, start: LaneStart) {
        tracing::info!(after = %start.after, "reading keys again that the cache lacks");
        (self.refill, self.legacy_end_ms) = (Some(start), 0);
        self.cursor.rewind_to(start.after);
        self.cursor.limit_legacy_height(start.after);
    }

    /// Buffers the next page, and returns whether it ends at its validator's newest height.
    async fn read_page(&mut self) -> Result<bool> {
        let gap_end_ms = self.cursor.gap.map_or(0, |gap| gap.end_ms);
        let since_ms =
            self.refill.map_or(gap_end_ms, |start| start.since_ms).max(self.legacy_end_ms);
        match self.poll_lane(LaneStart { after: self.cursor.height, since_ms }).await {
            Ok(VerifiedPage { page, header }) => {
                let client = &self.state.client;
                // On an idle ledger, no later certificate shows that the member's key was replaced.
                if header.is_seal && client.epochs().get_latest().epoch() <= header.epoch {
                    client.refresh_epochs().await;
                }
                self.state.check_cursor(&self.cursor)?;
                let heights = [self.cursor.namespace_height, find_namespace_height(&page)];
                self.cursor.namespace_height = heights.into_iter().flatten().min();
                let is_caught_up = page.is_caught_up;
                let mut records = convert_page(page, &client.epochs().get_clock());
                self.state.refusals.separate_records(&mut records);
                let latest_ms = match is_caught_up {
                    true => header.timestamp_ms,
                    false => self.reader.read_ledger_time_ms().await?,
                };
                deduct_rejected_amounts(&self.state, &mut records, latest_ms).await?;
                self.cursor.epoch = EpochId::from_header(client.epochs(), &header);
                self.cursor.last_header = Some((header.height, header.compute_digest()));
                self.records.append(&mut records);
                (self.cursor.height, self.cursor.timestamp_ms) =
                    (header.height, header.timestamp_ms);
                Ok(is_caught_up)
            }
            Err(ClientError::Pruned(Problem { min_since_ms: Some(end_ms), .. }))
                if since_ms < end_ms && end_ms <= self.cursor.legacy_timestamp_ms =>
            {
                self.legacy_end_ms = end_ms;
                Ok(false)
            }
            Err(ClientError::Pruned(_)) if self.cursor.height < self.cursor.legacy_height => {
                self.cursor.height = self.cursor.legacy_height;
                Ok(false)
            }
            Err(ClientError::Pruned(Problem { min_since_ms: Some(end_ms), .. }))
                if end_ms > since_ms =>
            {
                tracing::warn!(
                    end_ms,
                    "no validator that answers has all of the member's keys, so each key that the cache \
                     lacks is refused. Start the member's validator, or if it was wiped, run \
                     `history refill` there"
                );
                // A false claim must not hide the links that are still to come.
                let end_ms = end_ms.min(self.reader.read_ledger_time_ms().await? + 1);
                let gap = self.cursor.gap.unwrap_or(Gap { after: self.cursor.height, end_ms });
                let after = gap.after.min(self.cursor.height);
                self.cursor.gap = Some(Gap { after, end_ms: end_ms.max(gap.end_ms) });
                // Dropping the set aborts the probe of the previous gap.
                (self.refill, self.gap_probe) = (None, JoinSet::new());
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn poll_lane(&self, start: LaneStart) -> std::result::Result<VerifiedPage, ClientError> {
        if !self.state.view.borrow().is_caught_up {
            return self.reader.read_page(start, Duration::ZERO).await;
        }
        let poll_requested = self.state.poll_requested.notified();
        if self.state.height_waiters.receiver_count() > 0 {
            return self.reader.read_page(start, SHORT_POLL_WAIT).await;
        }
        tokio::select! {
            result = self.reader.read_page(start, POLL_WAIT) => result,
            () = poll_requested => self.reader.read_page(start, Duration::ZERO).await,
        }
    }

    /// A repair of the ledger's time moves the calls that have a future timestamp to the day of the repair.
    async fn apply_time_repair(&mut self) -> Result<()> {
        let clock = self.state.client.epochs().get_clock();
        if clock != self.clock {
            self.records.iter_mut().for_each(|(_, record)| _ = record.assign_day(&clock));
            let write = self
                .state
                .run_blocking(move |state| state.cache.assign_days(&clock).map(|()| clock));
            self.clock = write.await?;
        }
        Ok(())
    }

    async fn publish_records(&mut self, is_caught_up: bool) -> Result<()> {
        self.apply_time_repair().await?;
        let refill = self.refill.take_if(|_| is_caught_up);
        if let Some(LaneStart { after, since_ms }) = refill {
            self.cursor.gap = (since_ms > 0).then_some(Gap { after, end_ms: since_ms });
        }
        let is_lane_reread = refill == Some(LaneStart::default());
        let (records, mut cursor) = (std::mem::take(&mut self.records), self.cursor);
        *self.state.follower_error.lock() = None;
        let previous = *self.state.view.borrow();
        if cursor != previous.cursor || refill.is_some() {
            let write = self.state.run_blocking(move |state| {
                state.cache.append_records(&records, &mut cursor)?;
                if is_lane_reread {
                    state.cache.mark_keys_restored()?;
                }
                resolve_calls(state, records).map(|()| cursor)
            });
            self.cursor = write.await?;
        }
        if is_caught_up {
            self.indexer.import_operations(&mut self.cursor).await?;
        } else {
            tracing::info!(height = %cursor.height, "reading the member's keys from the ledger");
        }
        let view = LaneView { cursor: self.cursor, is_caught_up };
        if view != previous {
            self.state.view.send_replace(view);
        }
        Ok(())
    }

    /// Returns `error` unless a retry may succeed.
    async fn report_error(&self, error: SubmitterError) -> Result<()> {
        let SubmitterError::Client(error) = error else { return Err(error) };
        tracing::warn!(%error, "cannot read the member's keys from the ledger");
        *self.state.follower_error.lock() = Some(error);
        self.state.view.send_if_modified(|view| std::mem::take(&mut view.is_caught_up));
        sleep(RETRY_DELAY).await;
        Ok(())
    }
}

fn create_probe_reader(state: &State) -> LaneReader {
    LaneReader::new(&state.client, state.signer.member(), Lane::Keys).with_timeout(PROBE_TIMEOUT)
}

/// The start from which a validator now serves more of the lane than the cache has read of `gap`.
async fn probe_gap(reader: &LaneReader, gap: Gap) -> Option<LaneStart> {
    let start = LaneStart { after: gap.after, since_ms: 0 };
    match reader.read_page(start, Duration::ZERO).await {
        Ok(_) => Some(start),
        Err(ClientError::Pruned(Problem { min_since_ms: Some(since_ms), .. })) => {
            (since_ms < gap.end_ms).then_some(LaneStart { since_ms, ..start })
        }
        Err(_) => None,
    }
}

/// The lane has no amounts, so a partly rejected call needs its receipt while its budget is in use, or the
/// feed if that is pruned. `latest_ms` is the timestamp of the newest height.
async fn deduct_rejected_amounts(
    state: &State,
    records: &mut Records,
    latest_ms: u64,
) -> Result<()> {
    // Either clock may be ahead.
    let (mut deductions, now_ms) = (Vec::new(), get_unix_time_ms().min(latest_ms));
    for (_, CallRecord { annotation, outcomes, height, first_index, .. }) in records {
        if let Some(Annotation::Spending(budget, amount)) = annotation
            && outcomes.contains(&Outcome::Applied)
            && outcomes.iter().any(|&outcome| outcome != Outcome::Applied)
            && now_ms < budget.get_period_ms().end + MAX_EXPIRY_MS
        {
            let position = Cursor { height: *height, index: *first_index };
            deductions.push(async move {
                let read =
                    state.client.get_call_receipt(state.signer.member(), position, RECEIPT_TIMEOUT);
                let call = match read.await {
                    Err(ClientError::Pruned(_)) => {
                        *amount = read_applied_amount(state, position, outcomes.len()).await?;
                        return Ok(());
                    }
                    result => result?,
                };
                let executed = call.receipt().leaf.call.operations.iter().zip(&*outcomes);
                let applied = executed.filter(|&(_, &outcome)| outcome == Outcome::Applied);
                *amount = sum_amounts(applied.map(|(operation, _)| operation));
                Ok(())
            });
        }
    }
    stream::iter(deductions).buffer_unordered(MAX_CONCURRENT_RECEIPTS).try_collect().await
}

/// The sum of the applied transfers among the `operation_count` operations at `position`. The validator that
/// keeps the lane of a pruned height keeps its feed too.
async fn read_applied_amount(
    state: &State,
    position: Cursor,
    operation_count: usize,
) -> Result<Amount> {
    let reader = LaneReader::new(&state.client, state.signer.member(), Lane::Keys);
    let start = LaneStart { after: position.height.previous(), since_ms: 0 };
    let VerifiedPage { page, .. } = reader.read_feed_page(start, Some(1)).await?;
    let indices = position.index..position.index + operation_count as u32;
    let links = page.links.iter().filter(|link| link.height == position.height);
    let applied = (links.flat_map(|link| &link.entries))
        .filter(|entry| indices.contains(&entry.index) && entry.outcome == Outcome::Applied);
    Ok(Amount(applied.fold(0, |sum: u64, entry| sum.saturating_add(entry.transfer.amount.0))))
}

fn convert_page(page: KeyPage, clock: &LedgerClock) -> Records {
    let mut records = Records::new();
    for link in page.links {
        let ordered_ms = clock.to_unix_ms(link.timestamp_ms);
        for request in link.entries {
            for call in request.calls.into_iter().filter(is_cached_call) {
                let annotation = match (Annotation::decode(&call.annotation), records.last()) {
                    (Some(Annotation::Alias), Some((_, record)))
                        if record.request_id == request.id =>
                    {
                        // Without the amount, so that the budget counts the call once.
                        let annotation = record.get_owner().map(Annotation::Owner);
                        records.push((call.key, CallRecord { annotation, ..record.clone() }));
                        continue;
                    }
                    // A call counts on the day of its execution, whatever its writer's clock showed.
                    (Some(Annotation::Spending(budget, amount)), _) => {
                        Some(Annotation::Spending(budget.with_time(ordered_ms), amount))
                    }
                    (annotation, _) => annotation,
                };
                let record = CallRecord {
                    height: link.height,
                    timestamp_ms: link.timestamp_ms,
                    request_id: request.id,
                    first_index: call.first_index,
                    content_digest: call.content_digest,
                    outcomes: call.outcomes,
                    annotation,
                };
                records.push((call.key, record));
            }
        }
    }
    records
}

fn resolve_calls(state: &State, records: Records) -> Result<()> {
    let mut stored_keys = Vec::new();
    for (key, record) in records {
        let call = state.pending.lock().remove(&key);
        if let Some(call) = call {
            if stored_keys.is_empty() {
                state.checkpoints.request_checkpoint();
            }
            stored_keys.push(key);
            call.set_resolution(Resolution::Saved(Arc::new(record)));
        }
    }
    state.cache.remove_accepted_calls(&stored_keys)
}
