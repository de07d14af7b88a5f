//! Brings the index up to date. It stores the checked payments, so its size does not follow the member's other
//! traffic. The lanes say which transfers those are, and the feed has their contents.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rusqlite::TransactionBehavior;
use silverbrook_types::{
    FeedTransfer, Height, KeyDigest, KeyedCall, KeyedRequest, LaneLink, Transfer,
};

use super::integrity::{Entry, encode_value};
use super::{CALL_NAMESPACE, Index, Progress, StoredCall};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::guard::{Attachment, CheckedCall};
use crate::ledger::read_checked_requests;
use crate::name::RunId;
use crate::record::{Checkpoint, Header, SavedTransfer, Source, compute_position};
use crate::row_id::decode_ids;
use crate::turn::{RESERVATION_LIFETIME, decode_reservation};
use crate::{Ledger, LedgerTime, RunError, SavedCall, compute_call_key};

/// One transaction adds about this many transfers, which take 100 MB until then.
const MAX_BUFFERED_TRANSFERS: usize = 1 << 19;

/// What one request adds to the index.
#[derive(Default)]
struct IndexedRequest {
    time: LedgerTime,
    header: Option<Header>,
    transfers: Vec<SavedTransfer>,
    /// The calls of commands without a key of the caller's.
    calls: Vec<(KeyDigest, StoredCall)>,
    checkpoints: Vec<Checkpoint>,
    reservation: Option<KeyDigest>,
    /// The keys of its calls without operations, one of which may end a reservation.
    guard_keys: Vec<KeyDigest>,
}

/// The feed's entries at one height, which are read when the first is needed.
struct FeedEntries<'a, L> {
    ledger: &'a L,
    time: LedgerTime,
    entries: HashMap<u32, FeedTransfer>,
}

/// The changes of one transaction.
pub(super) struct Update<'a> {
    pub index: &'a Index,
    pub progress: Progress,
    pub fingerprints: Vec<Entry>,
}

impl Index {
    /// Reads the member's checked payments, and returns the time through which the index has them.
    pub async fn synchronize_payments(&self, ledger: &impl Ledger) -> Result<LedgerTime> {
        let mut is_gap_retried = false;
        'epochs: loop {
            let epoch = self.follow_epoch(ledger).await?;
            if !std::mem::replace(&mut is_gap_retried, true) {
                tokio::select! {
                    biased;
                    result = self.retry_gap(ledger) => result?,
                    () = wait_for_later_epoch(ledger, epoch) => continue,
                }
            }
            let Progress { lane_height, feed_height, .. } = self.read_progress()?;
            let start = lane_height.min(feed_height);
            let (mut after, mut requests, mut gaps) = (start, Vec::new(), [None; 2]);
            let mut has_links = false;
            let page = loop {
                let mut page = tokio::select! {
                    biased;
                    page = read_checked_requests(ledger, after, Duration::ZERO) => page?,
                    // No validator serves the page if a restart has discarded `after`.
                    () = wait_for_later_epoch(ledger, epoch) => continue 'epochs,
                };
                gaps = [page.rows.gap.or(gaps[0]), page.keys_gap.or(gaps[1])];
                (after, has_links) = (page.rows.end.height, has_links || page.has_links);
                for link in std::mem::take(&mut page.rows.links) {
                    requests.extend(join_feed(ledger, link).await?);
                }
                let sizes = requests.iter().map(|it| it.guard_keys.len().max(it.transfers.len()));
                if page.rows.is_caught_up || sizes.sum::<usize>() >= MAX_BUFFERED_TRANSFERS {
                    break page.rows;
                }
            };
            if ledger.get_epoch() != epoch {
                continue;
            }
            self.import_release_1(ledger, page.first_lane_height.previous()).await?;
            if has_links || gaps != [None; 2] {
                self.apply_update(|update| update.append_requests(requests, gaps, start..after))?;
            }
            let Progress { lane_height, feed_height, .. } = self.read_progress()?;
            if page.is_caught_up && lane_height.min(feed_height) >= start {
                return Ok(page.end);
            }
            tracing::info!(height = %after, "reading the member's payments from the ledger");
        }
    }

    /// Stores the payments through `end`, the last height of release 1. No lane or look-up has those.
    async fn import_release_1(&self, ledger: &impl Ledger, end: Height) -> Result<()> {
        let (mut after, mut gap) = (self.read_progress()?.program_height, None);
        let mut transfers = Vec::new();
        while after < end {
            let page = ledger.read_feed(after, None).await?;
            (gap, after) = (page.gap.or(gap), page.end.height.min(end));
            for link in page.links.into_iter().filter(|link| link.height <= end) {
                let (time, entries) = (LedgerTime::from(&link), link.entries.into_iter());
                let own = entries.filter(|entry| entry.request.member == ledger.member());
                transfers.extend(own.map(|it| SavedTransfer::new(time, it, Source::Release1)));
            }
            if after == end || transfers.len() >= MAX_BUFFERED_TRANSFERS {
                self.apply_update(|update| {
                    let Progress { program_height, feed_gap, .. } = &mut update.progress;
                    raise_gap(feed_gap, gap, *program_height);
                    *program_height = after.max(*program_height);
                    // A journal may have made a row of it.
                    transfers.drain(..).try_for_each(|saved| update.insert_new_transfer(&saved))
                })?;
            }
        }
        Ok(())
    }

    /// Makes a run of the requests that a journal of release 1 holds, each with its transfers.
    pub fn import_journal(&self, requests: &[(SavedCall, Vec<Transfer>)]) -> Result<()> {
        let Some((first, _)) = requests.first() else { return Ok(()) };
        let run = RunId::compute("version 1 run", &first.request_id);
        self.apply_update(|update| {
            let known =
                self.list_rows(run, Height(0))?.iter().map(|saved| saved.request_id).counts();
            let new_requests =
                requests.iter().filter(|(call, _)| !known.contains_key(&call.request_id));
            let mut stored = self.read_run(run)?;
            for (call, transfers) in new_requests {
                for ((&transfer, &outcome), index) in
                    transfers.iter().zip(&call.outcomes).zip(call.first_index..)
                {
                    let saved = SavedTransfer {
                        time: call.time,
                        index,
                        request_id: call.request_id,
                        transfer,
                        text_reference: None,
                        outcome,
                        source: Source::Run(run),
                        key: None,
                        id_kind: None,
                    };
                    stored.summary.add_transfer(&saved);
                    update.insert_transfer(&saved)?;
                }
            }
            self.write_run(&stored)
        })
    }

    pub(super) fn apply_update(
        &self,
        change: impl FnOnce(&mut Update) -> Result<()>,
    ) -> Result<()> {
        self.run_transaction(TransactionBehavior::Immediate, || {
            let mut update = Update::new(self, self.read_progress()?);
            change(&mut update)?;
            update.write_changes()
        })
    }
}

impl<'a> Update<'a> {
    pub fn new(index: &'a Index, progress: Progress) -> Self {
        Self { index, progress, fingerprints: Vec::new() }
    }

    pub fn write_changes(self) -> Result<()> {
        self.index.insert_fingerprints(self.fingerprints)?;
        self.index.execute_statement(
            "REPLACE INTO progress VALUES (0, ?)",
            [encode_value(&self.progress)],
        )
    }

    /// Skips the heights that another command has added meanwhile. `gaps` are those of `rows` and `keys`.
    fn append_requests(
        &mut self,
        requests: Vec<IndexedRequest>,
        gaps: [Option<LedgerTime>; 2],
        Range { start, end }: Range<Height>,
    ) -> Result<()> {
        let Progress { lane_height, feed_height, migrated_height, .. } = self.progress;
        let read_height = feed_height.max(migrated_height);
        // Another command has deleted heights, which this one has not read.
        if lane_height.min(feed_height) < start {
            return Ok(());
        } else if self.index.find_gap()?.is_none() {
            self.progress.gap_start = lane_height.min(read_height);
        }
        raise_gap(&mut self.progress.gap, gaps[0], lane_height);
        gaps.into_iter().for_each(|gap| raise_gap(&mut self.progress.feed_gap, gap, read_height));
        (self.progress.lane_height, self.progress.feed_height) =
            (lane_height.max(end), feed_height.max(end));
        for request in requests {
            let run = request.header.as_ref().and_then(Header::get_run);
            if request.time.height > if run.is_some() { lane_height } else { feed_height } {
                self.append_request(request, run)?;
            }
        }
        Ok(())
    }

    fn append_request(&mut self, mut request: IndexedRequest, run: Option<RunId>) -> Result<()> {
        request.transfers.iter().try_for_each(|saved| self.insert_transfer(saved))?;
        request.calls.iter().try_for_each(|(key, call)| self.insert_call(*key, call))?;
        if let Some(id) = run {
            let mut run = self.index.read_run(id)?;
            if let Some(Header::Opening { name, is_repeat, file_digest, .. }) = &request.header {
                if run.summary.row_count == 0 {
                    run.file_digest = *file_digest;
                }
                run.summary.name.text = name.text.clone().or(run.summary.name.text);
                run.summary.is_repeat |= is_repeat;
            }
            request.transfers.iter().for_each(|saved| run.summary.add_transfer(saved));
            self.index.write_run(&run)?;
        }
        self.update_reservations(&request)?;
        if let Some(Header::Opening { checkpoint, .. } | Header::Call(checkpoint)) = request.header
        {
            request.checkpoints.push(checkpoint);
        }
        request.checkpoints.into_iter().try_for_each(|checkpoint| {
            let covered_height = &mut self.progress.covered_height;
            *covered_height = checkpoint.covered_height.max(*covered_height);
            self.index.apply_checkpoint(checkpoint)
        })
    }

    fn update_reservations(&self, request: &IndexedRequest) -> Result<()> {
        let (index, time_ms) = (self.index, request.time.timestamp_ms as i64);
        index.execute_statement("DELETE FROM reservations WHERE expiry_ms < ?", [time_ms])?;
        if let Some(key) = request.reservation {
            let expiry_ms = time_ms + RESERVATION_LIFETIME.as_millis() as i64;
            index.execute_statement("REPLACE INTO reservations VALUES (?, ?)", (key.0, expiry_ms))
        } else if index.has_row("SELECT 1 FROM reservations", [])? {
            let mut keys = request.guard_keys.iter();
            keys.try_for_each(|key| {
                index.execute_statement("DELETE FROM reservations WHERE key = ?", [key.0])
            })
        } else {
            Ok(())
        }
    }

    pub fn insert_call(&mut self, key: KeyDigest, call: &StoredCall) -> Result<()> {
        let position = compute_position(call.0.time.height, call.0.first_index);
        self.fingerprints.push((Fingerprint::from_digest(key).0, CALL_NAMESPACE, position));
        let columns = (position, key.0, encode_value(call));
        self.index.execute_statement("REPLACE INTO calls VALUES (?, ?, ?)", columns)
    }

    fn insert_new_transfer(&mut self, saved: &SavedTransfer) -> Result<()> {
        match self.index.find_transfer(saved.get_position())? {
            Some(_) => Ok(()),
            None => self.insert_transfer(saved),
        }
    }

    /// Stores `saved` if it is paid, or the row of a run.
    pub fn insert_transfer(&mut self, saved: &SavedTransfer) -> Result<()> {
        let (position, run) = (saved.get_position(), saved.get_run().map(|id| id.0));
        if run.is_some() || saved.outcome.is_payment() {
            let columns = (position, run, encode_value(saved));
            self.index.execute_statement("REPLACE INTO transfers VALUES (?, ?, ?)", columns)?;
        }
        let (namespace, fingerprints) = (saved.get_class() as u8, saved.list_fingerprints());
        self.fingerprints.extend(fingerprints.iter().map(|it| (it.0, namespace, position)));
        Ok(())
    }
}

impl<L: Ledger> FeedEntries<'_, L> {
    /// The transfers of `call`. An operation that opens an account has none.
    async fn take_transfers(
        &mut self,
        call: &KeyedCall,
        source: Source,
    ) -> Result<Vec<SavedTransfer>> {
        let (height, is_row) = (self.time.height, matches!(source, Source::Run(_)));
        if !is_row && !call.outcomes.iter().any(|outcome| outcome.is_payment()) {
            return Ok(Vec::new());
        } else if self.entries.is_empty() {
            let page = self.ledger.read_feed(height.previous(), Some(1)).await?;
            let links = page.links.into_iter().filter(|link| link.height == height);
            self.entries.extend(links.flat_map(|link| link.entries).map(|it| (it.index, it)));
        }
        let take_transfer = |index| {
            let entry = self.entries.remove(&index).ok_or(RunError::PrunedDuringRead(height))?;
            Ok(SavedTransfer::new(self.time, entry, source))
        };
        (call.first_index..).take(call.outcomes.len()).map(take_transfer).collect()
    }
}

/// Reads the feed only at the height of `link`, and only if that has a checked payment.
async fn join_feed(
    ledger: &impl Ledger,
    link: LaneLink<KeyedRequest>,
) -> Result<Vec<IndexedRequest>> {
    let (time, mut requests) = (LedgerTime::from(&link), Vec::new());
    let mut feed = FeedEntries { ledger, time, entries: HashMap::new() };
    for request in link.entries {
        let guards = request.calls.iter().filter(|call| call.outcomes.is_empty());
        let mut indexed = IndexedRequest {
            time,
            header: Header::decode(&request),
            reservation: decode_reservation(&request),
            guard_keys: guards.map(|call| call.key).collect(),
            ..IndexedRequest::default()
        };
        let mut add_call = |call: &KeyedCall, generated_key| {
            let saved = SavedCall::new(time, request.id, call.clone());
            let key = compute_call_key(call.content_digest);
            indexed.calls.extend(saved.is_applied().then_some((key, (saved, generated_key))));
        };
        if let Some(run) = indexed.header.as_ref().and_then(Header::get_run) {
            for group in request.calls.chunk_by(|_, next| next.outcomes.is_empty()) {
                let (call, mut ids) = (&group[0], decode_ids(&group[0], &group[1..]).into_iter());
                let id_kind =
                    call.annotation.first().and_then(|_| borsh::from_slice(&call.annotation).ok());
                for saved in feed.take_transfers(call, Source::Run(run)).await? {
                    let id_kind = ids.next().flatten().or(id_kind);
                    indexed.transfers.push(SavedTransfer { key: Some(call.key), id_kind, ..saved });
                }
            }
        } else if indexed.header.is_some() {
            add_call(&request.calls[0], None);
            indexed.transfers = feed.take_transfers(&request.calls[0], Source::Command).await?;
        }
        for CheckedCall { call, source, attachment } in CheckedCall::decode_all(&request) {
            if let Attachment::Command { generated_key: key @ Some(_), .. } = attachment {
                add_call(&call, key);
            }
            for (offset, saved) in feed.take_transfers(&call, source).await?.into_iter().enumerate()
            {
                let (key, id_kind) = attachment.find_id(offset).unzip();
                indexed.transfers.push(SavedTransfer { key: key.flatten(), id_kind, ..saved });
            }
            indexed.checkpoints.extend(attachment.into_checkpoint());
        }
        requests.push(indexed);
    }
    Ok(requests)
}

/// Replaces `stored` if `gap` is later than it and than `read_height`.
fn raise_gap(stored: &mut LedgerTime, gap: Option<LedgerTime>, read_height: Height) {
    *stored = gap.filter(|gap| gap.height > read_height.max(stored.height)).unwrap_or(*stored);
}

async fn wait_for_later_epoch(ledger: &impl Ledger, epoch: silverbrook_client::EpochId) {
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    while ledger.get_epoch() == epoch {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
