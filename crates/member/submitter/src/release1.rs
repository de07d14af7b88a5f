//! Release 1 put no key on the ledger, but its transfers are there. A call whose transfers it may have
//! paid is treated like a key in pruned history, unless that release's own database has their request.
//!
//! Its requests execute on upgraded validators too. So the index covers the whole first epoch, before
//! whose end every client is upgraded.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{Cursor, FeedPage, FeedQuery, Problem, TransferFields, TransferRecord};
use silverbrook_client::{ClientError, HistoryReader, LaneReader};
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_PAGE_ENTRIES};
use silverbrook_types::{
    Call, Epoch, Height, Lane, LaneStart, Operation, Reference, RequestId, Transfer, ValidatorIndex,
};

use crate::cache::{Gap, LaneCursor};
use crate::{PendingCall, Result, State};

const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// The database in which a gateway of release 1 kept its keys. The caller looks each key up there
/// first. It may be an old copy, or damaged, or that of one gateway of several.
pub trait Release1Database: Send + Sync {
    /// False if the request cannot be read.
    fn has_request(&self, id: RequestId) -> bool;
    /// Differs between copies that have different requests.
    fn get_request_count(&self) -> u64;
    /// The database has every request that its gateway had sent when the ledger was at this height.
    fn get_verified_height(&self) -> Height;
}

/// Describes the member's transfers without a recorded key, which the cache holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeylessIndex {
    /// The index is complete through this height, apart from `gap`.
    height: Height,
    gap: Option<Gap>,
    last_transfer_ms: Option<u64>,
    /// A database or an earlier index covers the heights through this one, if they are pruned.
    covered_height: Height,
    /// Of the database whose requests the index omits.
    database_request_count: u64,
}

/// Extends a [`KeylessIndex`].
pub(crate) struct KeylessIndexer {
    state: Arc<State>,
    feed: HistoryReader,
    lanes: [KeyedRequests; 2],
}

/// The ids of the requests in the last page that was read of a lane.
struct KeyedRequests {
    reader: LaneReader,
    heights: RangeInclusive<Height>,
    since_ms: u64,
    ids: HashSet<RequestId>,
}

/// The operations that release 1 signed for `call`, or `None` if it would have refused it. It read
/// every reference as a number, so `007` was 7.
pub fn convert_to_release1(call: &Call) -> Option<Vec<Operation>> {
    let convert =
        |(index, operation): (usize, &Operation)| match (operation, call.get_reference(index)) {
            (&Operation::Transfer(transfer), Some(Reference::Text(text))) => {
                Some(Operation::Transfer(Transfer {
                    reference: text.as_str().parse().ok()?,
                    ..transfer
                }))
            }
            _ => Some(*operation),
        };
    call.operations.iter().enumerate().map(convert).collect()
}

/// The latest time at which release 1 may have paid `call`, or any call if it is `None`.
pub(crate) fn find_last_use_ms(state: &State, call: Option<&Call>) -> Result<Option<u64>> {
    let Some(index) = state.view.borrow().cursor.keyless_index else { return Ok(None) };
    let gap_end_ms = index.gap.map(|gap| gap.end_ms);
    let Some(call) = call else { return Ok(gap_end_ms.max(index.last_transfer_ms)) };
    let Some(operations) = convert_to_release1(call) else { return Ok(None) };
    let mut last_use_ms = index.last_transfer_ms;
    for operation in &operations {
        last_use_ms = last_use_ms.min(state.cache.read_keyless_use_ms(operation)?);
    }
    Ok(last_use_ms.max(gap_end_ms))
}

/// Waits until the index has every payment that release 1 has made of `calls`. Its requests end no poll
/// of the lane, and the validators see no conflict with them.
pub(crate) async fn wait_for_current_index(state: &State, calls: &[PendingCall]) {
    let cursor = state.view.borrow().cursor;
    let may_be_keyless = state.client.genesis().launch_nonce.is_none()
        && cursor.get_epoch_number() == Epoch(0)
        && calls.iter().any(|call| convert_to_release1(&call.submission().call).is_some());
    if may_be_keyless {
        state.wait_for_confirmation().await;
    }
}

impl KeylessIndex {
    /// Whether the index may lack pruned transfers although it has no gap. The database that covers
    /// them has only the keys of one gateway.
    pub fn may_omit_pruned_transfers(&self) -> bool {
        self.covered_height > Height(0)
    }

    /// Makes the indexer read the heights above `height` again.
    pub fn rewind_to(&mut self, height: Height) {
        self.height = self.height.min(height);
        self.gap = self.gap.filter(|gap| gap.after < height);
    }
}

impl KeylessIndexer {
    pub fn new(state: &Arc<State>) -> Self {
        let (client, member) = (&state.client, state.signer.member());
        let lanes = [Lane::Keys, Lane::Rows].map(|lane| KeyedRequests {
            reader: LaneReader::new(client, member, lane),
            heights: Height(0)..=Height(0),
            since_ms: 0,
            ids: HashSet::new(),
        });
        let feed = HistoryReader::new(client, Some(ValidatorIndex(member.0)), READ_TIMEOUT);
        Self { state: state.clone(), feed, lanes }
    }

    /// Starts the index anew unless it was built beside the present database, and goes back to the
    /// start of its gap if the validators now have that history.
    pub async fn prepare_index(&self, cursor: &mut LaneCursor) -> Result<()> {
        let (state, database) = (&self.state, self.state.hooks.release1_database.as_deref());
        if state.client.genesis().launch_nonce.is_some() {
            return Ok(());
        }
        let mut index = KeylessIndex {
            height: Height(0),
            gap: None,
            last_transfer_ms: None,
            covered_height: database.map_or(Height(0), Release1Database::get_verified_height),
            database_request_count: database.map_or(0, Release1Database::get_request_count),
        };
        match cursor.keyless_index {
            Some(stored) if stored.database_request_count == index.database_request_count => {
                index = stored;
            }
            Some(stored) => index.last_transfer_ms = stored.last_transfer_ms,
            None => {
                let legacy_history = state.cache.read_legacy_keyless_history()?;
                index.last_transfer_ms = legacy_history.flatten();
                if legacy_history.is_some() || database.is_some() {
                    index.covered_height = index.covered_height.max(cursor.legacy_height);
                }
            }
        }
        if let Some(Gap { after, .. }) = index.gap {
            match self.read_feed(Cursor { height: after.next(), index: 0 }, after.next()).await {
                Err(ClientError::Pruned(_)) => {}
                result => result.map(|_| index.rewind_to(after))?,
            }
        }
        cursor.keyless_index = Some(index);
        Ok(())
    }

    /// Brings the index to the height of `cursor`, which must be the stored one.
    pub async fn extend_index(&mut self, cursor: &mut LaneCursor) -> Result<()> {
        let Some(mut index) = cursor.keyless_index else { return Ok(()) };
        let next_epoch = self.state.client.epochs().get_epoch(Epoch(1));
        let seal_height = next_epoch.map(|epoch| epoch.committee.start_header().height);
        let last_height = seal_height.unwrap_or(cursor.height).min(cursor.height);
        let mut position = Cursor { height: index.height.next(), index: 0 };
        while position.height <= last_height {
            let mut uses = Vec::new();
            position = match self.read_feed(position, last_height).await {
                Ok(page) => {
                    for entry in page.entries.iter().filter(|entry| entry.is_outgoing) {
                        let operation = self.convert_keyless_transfer(&entry.record).await?;
                        uses.extend(operation.map(|found| (found, entry.record.timestamp_ms)));
                    }
                    page.next_cursor
                }
                Err(ClientError::Pruned(Problem { first_height, .. })) => {
                    let kept_height = first_height.filter(|&height| height > position.height);
                    let height = kept_height.unwrap_or(last_height.next()).min(last_height.next());
                    if height.previous() > index.covered_height {
                        // A validator prunes no batch that may hold an unexpired request.
                        let now_ms = self.lanes[0].reader.read_ledger_time_ms().await?;
                        let after = index.gap.map_or(index.height, |gap| gap.after);
                        let end_ms = now_ms.saturating_sub(MAX_EXPIRY_MS);
                        index.gap = Some(Gap { after: after.max(index.covered_height), end_ms });
                    }
                    Cursor { height, index: 0 }
                }
                Err(error) => return Err(error.into()),
            };
            index.height = position.height.previous();
            index.last_transfer_ms = index.last_transfer_ms.max(uses.last().map(|&(_, ms)| ms));
            let mut next = *cursor;
            next.keyless_index = Some(index);
            let write = self.state.run_blocking(move |state| {
                state.cache.append_keyless_uses(&uses, &mut next).map(|()| next)
            });
            *cursor = write.await?;
        }
        Ok(())
    }

    /// `None` unless release 1 may have paid `record` under a key of which this host has no record.
    async fn convert_keyless_transfer(
        &mut self,
        record: &TransferRecord,
    ) -> Result<Option<Operation>> {
        let TransferFields { from, to, amount, ref reference, linked } = record.transfer;
        let Ok(reference) = reference.parse() else { return Ok(None) };
        for lane in &mut self.lanes {
            if lane.has_request(record.height, record.request_id).await? {
                return Ok(None);
            }
        }
        let database = self.state.hooks.release1_database.as_deref();
        let is_recorded = database.is_some_and(|database| database.has_request(record.request_id));
        let transfer = Transfer { from, to, amount, reference, linked };
        Ok((!is_recorded).then_some(Operation::Transfer(transfer)))
    }

    async fn read_feed(
        &self,
        start: Cursor,
        last_height: Height,
    ) -> std::result::Result<FeedPage, ClientError> {
        let query = FeedQuery {
            cursor: Some(start),
            to_height: Some(last_height),
            limit: Some(MAX_PAGE_ENTRIES),
            ..FeedQuery::default()
        };
        self.feed.read_feed(self.state.signer.member(), &query).await
    }
}

impl KeyedRequests {
    /// False also if the lane's link of `height`, which the client has verified, is pruned.
    async fn has_request(&mut self, height: Height, id: RequestId) -> Result<bool> {
        while !self.heights.contains(&height) {
            let start = LaneStart { after: height.previous(), since_ms: self.since_ms };
            match self.reader.read_page(start, Duration::ZERO).await {
                Ok(verified) => {
                    let requests = verified.page.links.iter().flat_map(|link| &link.entries);
                    self.ids = requests.map(|request| request.id).collect();
                    self.heights = height..=verified.header.height;
                }
                Err(ClientError::Pruned(Problem { min_since_ms: Some(since_ms), .. }))
                    if since_ms > self.since_ms =>
                {
                    // A false claim must not hide the links that are still to come.
                    self.since_ms = since_ms.min(self.reader.read_ledger_time_ms().await? + 1);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self.ids.contains(&id))
    }
}
