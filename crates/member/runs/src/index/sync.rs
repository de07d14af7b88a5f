//! Brings the index up to date, at a cost that follows what is new.
//!
//! The lane `rows` says which transfers belong to which run, and the feed has their contents.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use itertools::Itertools;
use rusqlite::TransactionBehavior;
use silverbrook_types::{
    FeedTransfer, Height, KeyDigest, KeyedRequest, LaneLink, RequestId, Transfer,
};

use super::integrity::{Entry, encode_value};
use super::{Index, Progress};
use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::guard::{KeyedCheck, KeyedId};
use crate::name::RunId;
use crate::record::{Checkpoint, Header, Namespace, SavedTransfer, Source, compute_position};
use crate::row_id::{IdKind, decode_ids};
use crate::{Ledger, LedgerTime, RunError, SavedCall};

/// One transaction adds about this many transfers, which take 100 MB until then.
const MAX_BUFFERED_TRANSFERS: usize = 1 << 19;

/// A request of the lane, with its rows if it belongs to a run.
struct LaneRequest {
    time: LedgerTime,
    header: Header,
    request: KeyedRequest,
    rows: Vec<SavedTransfer>,
}

/// The page of the lane `keys` that was read last.
#[derive(Default)]
struct KeyedRequests {
    requests: BTreeSet<(Height, RequestId)>,
    /// By the position of the row.
    ids: HashMap<i64, KeyedId>,
    /// By the position of the call.
    checkpoints: HashMap<i64, Checkpoint>,
    end: Height,
}

/// The changes of one transaction.
pub(super) struct Update<'a> {
    pub index: &'a Index,
    pub progress: Progress,
    pub fingerprints: Vec<Entry>,
}

impl Index {
    /// Reads all of the member's payments, and returns the height through which the index has them.
    pub async fn synchronize_payments(&self, ledger: &impl Ledger) -> Result<LedgerTime> {
        let end = self.synchronize_runs(ledger).await?;
        self.synchronize_feed(ledger, end.height).await.map(|()| end)
    }

    /// Reads the runs and keyless calls, and returns the height through which the index has them.
    pub(crate) async fn synchronize_runs(&self, ledger: &impl Ledger) -> Result<LedgerTime> {
        'epochs: loop {
            let epoch = self.follow_epoch(ledger).await?;
            let start = self.read_progress()?.lane_height;
            let (mut requests, mut gap, mut after) = (Vec::new(), None, start);
            let (end, is_caught_up) = loop {
                let page = tokio::select! {
                    biased;
                    page = ledger.read_lane(after, Duration::ZERO) => page?,
                    // No validator serves the page if a restart has discarded `after`.
                    () = wait_for_later_epoch(ledger, epoch) => continue 'epochs,
                };
                (gap, after) = (page.gap.or(gap), page.end.height);
                requests.extend(join_feed(ledger, page.links).await?);
                let sizes =
                    requests.iter().map(|entry| entry.request.calls.len().max(entry.rows.len()));
                if page.is_caught_up || sizes.sum::<usize>() >= MAX_BUFFERED_TRANSFERS {
                    break (page.end, page.is_caught_up);
                }
            };
            if ledger.get_epoch() != epoch {
                continue;
            }
            if !requests.is_empty() || gap.is_some() {
                self.apply_update(|update| update.append_lane(requests, gap, end.height))?;
            }
            if is_caught_up {
                return Ok(end);
            }
            tracing::info!(height = %end.height, "reading the member's runs from the ledger");
        }
    }

    /// Reads the member's other payments through `end`, which [`Self::synchronize_runs`] returned.
    pub(crate) async fn synchronize_feed(&self, ledger: &impl Ledger, end: Height) -> Result<()> {
        let (mut after, mut transfers) = (self.read_progress()?.feed_height, Vec::new());
        let (mut gap, mut keyed, mut checkpoints) = (None, KeyedRequests::default(), Vec::new());
        while after < end {
            let page = ledger.read_feed(after, None).await?;
            (gap, after) = (page.gap.or(gap), page.end.height.min(end));
            for link in page.links.into_iter().filter(|link| link.height <= end) {
                let (time, entries) = (get_link_time(&link), link.entries.into_iter());
                for entry in entries.filter(|entry| entry.request.member == ledger.member()) {
                    let source = if time.height < page.first_lane_height {
                        Source::Release1
                    } else if keyed.has_request(ledger, time.height, entry.request.id).await? {
                        Source::Program
                    } else {
                        Source::KeylessProgram
                    };
                    let saved = convert_entry(time, entry, source);
                    checkpoints.extend(keyed.checkpoints.remove(&saved.get_position()));
                    let id = keyed.ids.get(&saved.get_position());
                    let (key, id_kind) =
                        id.map(|id| (id.get_key(), IdKind::Recorded(id.recorded))).unzip();
                    transfers.push(SavedTransfer { key, id_kind, ..saved });
                }
            }
            if after == end || transfers.len() >= MAX_BUFFERED_TRANSFERS {
                self.apply_update(|update| {
                    checkpoints.drain(..).try_for_each(|it| update.apply_checkpoint(it, None))?;
                    update.append_feed(&mut transfers, gap, after)
                })?;
                transfers.clear();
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
                    stored.summary.add_transfer(&saved, &update.insert_transfer(&saved)?);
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
            let mut update = Update::new(self)?;
            change(&mut update)?;
            update.write_changes()
        })
    }
}

impl<'a> Update<'a> {
    pub fn new(index: &'a Index) -> Result<Self> {
        Ok(Self { index, progress: index.read_progress()?, fingerprints: Vec::new() })
    }

    pub fn write_changes(self) -> Result<()> {
        self.index.insert_fingerprints(self.fingerprints)?;
        self.index.execute_statement(
            "REPLACE INTO progress VALUES (0, ?)",
            [encode_value(&self.progress)],
        )
    }

    /// Skips the heights that another command has added meanwhile.
    fn append_lane(
        &mut self,
        requests: Vec<LaneRequest>,
        gap: Option<LedgerTime>,
        end: Height,
    ) -> Result<()> {
        let start = self.progress.lane_height;
        self.progress.lane_height = start.max(end);
        self.progress.gap = gap.filter(|gap| gap.height > start).unwrap_or(self.progress.gap);
        let mut new_requests = requests.into_iter().filter(|request| request.time.height > start);
        new_requests.try_for_each(|request| self.append_request(request))
    }

    fn append_request(&mut self, request: LaneRequest) -> Result<()> {
        let LaneRequest { time, header, request, rows } = request;
        if let Some(id) = header.get_run() {
            let mut run = self.index.read_run(id)?;
            if let Header::Opening { name, is_repeat, .. } = &header {
                run.summary.name.text = name.text.clone().or(run.summary.name.text);
                run.summary.is_repeat |= is_repeat;
            }
            for saved in &rows {
                run.summary.add_transfer(saved, &self.insert_transfer(saved)?);
            }
            if run.summary.row_count > 0 {
                run.recorded.get_or_insert(LedgerTime { height: time.height.previous(), ..time });
            }
            self.index.write_run(&run)?;
        } else if let Some(call) = request.calls.into_iter().next() {
            let (key, saved) = (call.key, SavedCall::new(time, request.id, call));
            if saved.is_applied() {
                self.insert_call(key, &saved)?;
            }
        }
        if let Header::Opening { checkpoint, .. } | Header::Call(checkpoint) = header {
            self.apply_checkpoint(checkpoint, Some(time.timestamp_ms))?;
        }
        Ok(())
    }

    fn apply_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        timestamp_ms: Option<u64>,
    ) -> Result<()> {
        self.progress.covered_height = self.progress.covered_height.max(checkpoint.covered_height);
        self.index.apply_checkpoint(checkpoint, timestamp_ms)
    }

    /// Skips the requests that the index has, which include those of runs.
    fn append_feed(
        &mut self,
        transfers: &mut [SavedTransfer],
        gap: Option<LedgerTime>,
        end: Height,
    ) -> Result<()> {
        let Progress { feed_height, feed_gap, .. } = &mut self.progress;
        *feed_gap = gap.filter(|gap| gap.height > *feed_height).unwrap_or(*feed_gap);
        *feed_height = end.max(*feed_height);
        for request in transfers.chunk_by_mut(|left, right| left.request_id == right.request_id) {
            let position = [request[0].get_position()];
            if self.index.has_row("SELECT 1 FROM transfers WHERE position = ?", position)? {
                continue;
            }
            if self.index.has_row("SELECT 1 FROM calls WHERE position = ?", position)? {
                request.iter_mut().for_each(|saved| saved.source = Source::Command);
            }
            request.iter().try_for_each(|saved| self.insert_transfer(saved).map(drop))?;
        }
        Ok(())
    }

    pub fn insert_call(&mut self, key: KeyDigest, saved: &SavedCall) -> Result<()> {
        let position = compute_position(saved.time.height, saved.first_index);
        self.fingerprints.push((Fingerprint::from_id(key).0, Namespace::CallKey as u8, position));
        let columns = (position, key.0, encode_value(saved));
        self.index.execute_statement("REPLACE INTO calls VALUES (?, ?, ?)", columns)
    }

    /// Stores `saved` if a run or a fingerprint leads to it, and returns its fingerprints.
    pub fn insert_transfer(&mut self, saved: &SavedTransfer) -> Result<Vec<Fingerprint>> {
        let (position, fingerprints) = (saved.get_position(), saved.list_fingerprints());
        let run = saved.get_run().map(|id| id.0);
        if run.is_some() || !fingerprints.is_empty() {
            let columns = (position, run, encode_value(saved));
            self.index.execute_statement("REPLACE INTO transfers VALUES (?, ?, ?)", columns)?;
        }
        let namespace = saved.get_namespace() as u8;
        self.fingerprints
            .extend(fingerprints.iter().map(|fingerprint| (fingerprint.0, namespace, position)));
        Ok(fingerprints)
    }
}

impl KeyedRequests {
    /// `height` is finalized, and never decreases between two calls.
    async fn has_request(
        &mut self,
        ledger: &impl Ledger,
        height: Height,
        id: RequestId,
    ) -> Result<bool> {
        while self.end < height {
            let page = ledger.read_keys(height.previous()).await?;
            *self = Self { end: page.end.height, ..Self::default() };
            for link in &page.links {
                link.entries.iter().for_each(|request| self.add_request(link.height, request));
            }
        }
        Ok(self.requests.contains(&(height, id)))
    }

    fn add_request(&mut self, height: Height, request: &KeyedRequest) {
        self.requests.insert((height, request.id));
        for (call, check) in KeyedCheck::decode_all(request) {
            let start = compute_position(height, call.first_index);
            self.checkpoints.extend(check.checkpoint.map(|checkpoint| (start, checkpoint)));
            let positions = (start..).take(call.outcomes.len());
            self.ids.extend(
                positions.zip(check.ids).filter_map(|(position, id)| Some((position, id?))),
            );
        }
    }
}

/// Reads only the parts of the feed that hold the rows of `links`.
async fn join_feed(
    ledger: &impl Ledger,
    links: Vec<LaneLink<KeyedRequest>>,
) -> Result<Vec<LaneRequest>> {
    let mut requests = Vec::new();
    for link in links {
        let (time, mut entries) = (get_link_time(&link), HashMap::new());
        for request in link.entries {
            let Some(header) = Header::decode(&request) else { continue };
            let mut rows = Vec::new();
            if let Some(run) = header.get_run() {
                if entries.is_empty() {
                    let page = ledger.read_feed(time.height.previous(), Some(1)).await?;
                    let feed = page.links.into_iter().filter(|link| link.height == time.height);
                    entries.extend(
                        feed.flat_map(|link| link.entries).map(|entry| (entry.index, entry)),
                    );
                }
                for (call_index, call) in request.calls.iter().enumerate() {
                    if call.outcomes.is_empty() {
                        continue;
                    }
                    let mut ids = decode_ids(call, &request.calls[call_index + 1..]).into_iter();
                    let id_kind = call
                        .annotation
                        .first()
                        .and_then(|_| borsh::from_slice(&call.annotation).ok());
                    for index in (call.first_index..).take(call.outcomes.len()) {
                        let entry = entries.remove(&index);
                        let entry = entry.ok_or(RunError::PrunedDuringRead(time.height))?;
                        let saved = convert_entry(time, entry, Source::Run(run));
                        let id_kind = ids.next().flatten().map(IdKind::Recorded).or(id_kind);
                        rows.push(SavedTransfer { key: Some(call.key), id_kind, ..saved });
                    }
                }
            }
            requests.push(LaneRequest { time, header, request, rows });
        }
    }
    Ok(requests)
}

fn get_link_time<T>(link: &LaneLink<T>) -> LedgerTime {
    LedgerTime { height: link.height, timestamp_ms: link.timestamp_ms }
}

fn convert_entry(time: LedgerTime, entry: FeedTransfer, source: Source) -> SavedTransfer {
    let FeedTransfer { index, request, transfer, text_reference, outcome, .. } = entry;
    let (request_id, key, id_kind) = (request.id, None, None);
    SavedTransfer {
        time,
        index,
        request_id,
        transfer,
        text_reference,
        outcome,
        source,
        key,
        id_kind,
    }
}

async fn wait_for_later_epoch(ledger: &impl Ledger, epoch: silverbrook_client::EpochId) {
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    while ledger.get_epoch() == epoch {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
