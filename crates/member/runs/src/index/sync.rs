//! Brings the index up to date. It stores only the checked payments whole.
//! The lanes say which transfers those are, and the feed has their contents.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use rusqlite::TransactionBehavior;
use silverbrook_types::{
    FeedTransfer, Height, KeyDigest, KeyedCall, KeyedRequest, LaneLink, Transfer,
};

use super::integrity::{Entry, encode_value};
use super::{CALL_NAMESPACE, Index, IndexVersion, Progress, StoredCall};
use crate::call::compute_keyed_call_key;
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::guard::CheckedCall;
use crate::id_length::decode_lengths;
use crate::ledger::read_checked_requests;
use crate::name::{RunId, compute_name_key};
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
    /// The applied calls of commands and gateways' files, under each digest by which they are found.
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
        Ok(self.synchronize_view(ledger, true).await?.0)
    }

    /// Synchronizes, and gives `read` a snapshot that has the checked payments through the returned time.
    pub(crate) async fn read_latest<T>(
        &self,
        ledger: &impl Ledger,
        read: impl Fn() -> Result<T>,
    ) -> Result<(LedgerTime, T)> {
        let mut retries_gap = true;
        loop {
            let (time, version) =
                self.synchronize_view(ledger, std::mem::take(&mut retries_gap)).await?;
            if let Some(value) = self.read_version(version, &read)? {
                return Ok((time, value));
            }
        }
    }

    /// The index has the checked payments through the returned time while it is at the returned version. With
    /// `retries_gap`, reads a gap again if it can. That changes the version, also if the gap remains.
    pub(crate) async fn synchronize_view(
        &self,
        ledger: &impl Ledger,
        mut retries_gap: bool,
    ) -> Result<(LedgerTime, IndexVersion)> {
        'epochs: loop {
            let epoch = self.follow_epoch(ledger).await?;
            if std::mem::take(&mut retries_gap) {
                tokio::select! {
                    biased;
                    result = async { self.retry_gap(ledger).await.and(self.retry_name_gap(ledger).await) } => result?,
                    () = wait_for_later_epoch(ledger, epoch) => continue,
                }
            }
            let Progress { lane_height, feed_height, deletion_count, lacks_debits, .. } =
                self.read_progress()?;
            let version = IndexVersion { epoch, deletion_count };
            let (mut after, mut requests, mut gaps) =
                (lane_height.min(feed_height), Vec::new(), [None; 2]);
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
            self.import_release_1(ledger, version, page.first_lane_height.previous()).await?;
            if has_links || gaps != [None; 2] {
                self.extend_version(version, |update| {
                    update.append_requests(requests, gaps, after)
                })?;
            }
            if page.is_caught_up && lacks_debits {
                // Rules version 1 has no grants.
                let end = ledger.find_rules_1_end().unwrap_or(page.end.height);
                self.extend_version(version, |Update { progress, .. }| {
                    (progress.program_height, progress.lacks_debits) =
                        (progress.program_height.min(end), false);
                    Ok(())
                })?;
            }
            if page.is_caught_up && self.read_version(version, || Ok(()))?.is_some() {
                self.clock.replace(ledger.get_clock());
                return Ok((page.end, version));
            }
            tracing::info!(height = %after, "reading the member's payments from the ledger");
        }
    }

    /// Stores the payments through `end`, the last height of release 1. No lane or look-up has those.
    async fn import_release_1(
        &self,
        ledger: &impl Ledger,
        version: IndexVersion,
        end: Height,
    ) -> Result<()> {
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
                self.extend_version(version, |update| {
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
        let run = RunId::from_release_1_request(first.request_id);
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

    /// Does nothing if another command has deleted heights, since `change` would then leave some unread.
    pub(super) fn extend_version(
        &self,
        version: IndexVersion,
        change: impl FnOnce(&mut Update) -> Result<()>,
    ) -> Result<()> {
        self.apply_update(|update| if self.has_version(version)? { change(update) } else { Ok(()) })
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
        end: Height,
    ) -> Result<()> {
        let Progress { lane_height, feed_height, migrated_height, reread_height, .. } =
            self.progress;
        let read_height = feed_height.max(migrated_height).max(reread_height);
        if self.index.find_gap()?.is_none() {
            self.progress.gap_start = lane_height.min(read_height);
        }
        raise_gap(&mut self.progress.gap, gaps[0], lane_height);
        for gap in gaps.into_iter().flatten() {
            let stored_part = LedgerTime { height: gap.height.min(read_height), ..gap };
            raise_gap(&mut self.progress.name_gap, Some(stored_part), feed_height);
        }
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
                self.index.record_file(id, *file_digest, request.time.height)?;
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
        let mut add_call = |key, call: &KeyedCall, generated_key| {
            let saved = SavedCall::new(time, request.id, call.clone());
            if saved.is_applied() || saved.outcomes.iter().any(|outcome| outcome.is_payment()) {
                indexed.calls.push((key, (saved, generated_key)));
            }
        };
        if let Some(run) = indexed.header.as_ref().and_then(Header::get_run) {
            let lengths = decode_lengths(request.calls[0].key, &request.calls);
            for group in request.calls.chunk_by(|_, next| next.outcomes.is_empty()) {
                let (call, mut ids) = (&group[0], decode_ids(&group[0], &group[1..]).into_iter());
                let id_kind =
                    call.annotation.first().and_then(|_| borsh::from_slice(&call.annotation).ok());
                for saved in feed.take_transfers(call, Source::Run(run)).await? {
                    let length = lengths.get(indexed.transfers.len());
                    let id_kind = ids.next().flatten().or(id_kind).map(|it| it.with_length(length));
                    indexed.transfers.push(SavedTransfer { key: Some(call.key), id_kind, ..saved });
                }
            }
        } else if indexed.header.is_some() {
            add_call(compute_call_key(request.calls[0].content_digest), &request.calls[0], None);
            indexed.transfers = feed.take_transfers(&request.calls[0], Source::Command).await?;
        }
        for CheckedCall { call, alias, source, attachment, id_lengths } in
            CheckedCall::decode_all(&request)
        {
            let generated_key = attachment.get_generated_key();
            let by_contents = match source {
                Source::Command => Some(compute_call_key(call.content_digest)),
                Source::KeyedCommand => Some(compute_keyed_call_key(call.content_digest)),
                _ => None,
            };
            let by_name = [call.key].into_iter().chain(alias).map(compute_name_key);
            by_name.chain(by_contents).for_each(|key| add_call(key, &call, generated_key));
            for (offset, saved) in feed.take_transfers(&call, source).await?.into_iter().enumerate()
            {
                let (key, id_kind) = attachment.find_id(offset).unzip();
                let id_kind = id_kind.map(|kind| kind.with_length(id_lengths.get(offset)));
                indexed.transfers.push(SavedTransfer { key: key.flatten(), id_kind, ..saved });
            }
            indexed.checkpoints.extend(attachment.into_checkpoint());
        }
        indexed.transfers.last_mut().map(SavedTransfer::mark_last_row);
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
