//! Release 1 put no key on the ledger, but its transfers are there. A call whose transfers it may have
//! paid is treated like a key in pruned history, unless that release's own database has their request.
//!
//! Its requests execute on upgraded validators too, and conflict with no key. But it finds its member by
//! the transfer key of genesis, so replacing that key locks it out for good. Until then, no call that it
//! could make is sent. Afterwards its operations are a fixed set, which each cache imports once.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{Cursor, FeedPage, FeedQuery, Problem, TransferFields, TransferRecord};
use silverbrook_client::{ClientError, HistoryReader, LaneReader, VerifiedPage};
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_PAGE_ENTRIES};
use silverbrook_types::{
    AccountId, Call, Ed25519PublicKey, Epoch, FinalityHeader, Height, Lane, LaneStart, Operation,
    Outcome, Reference, RequestId, Transfer, ValidatorIndex,
};

use crate::cache::{Gap, LaneCursor};
use crate::{Result, State};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const TABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The database in which a gateway of release 1 kept its keys. The caller looks each key up there
/// first. It may be an old copy, or damaged, or that of one gateway of several.
pub trait Release1Database: Send + Sync {
    /// Whether it has the request, and the key of each of its operations.
    fn has_request(&self, id: RequestId) -> bool;
    /// The accounts that those requests have opened.
    fn get_opened_accounts(&self) -> &[AccountId];
    /// Differs between copies that have different requests or keys.
    fn get_request_count(&self) -> u64;
    /// The database has every request that its gateway had sent when the ledger was at this height.
    fn get_verified_height(&self) -> Height;
}

/// Describes the member's operations without a recorded key, which the cache holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeylessIndex {
    /// The index is complete through this height, apart from `gap`.
    height: Height,
    gap: Option<Gap>,
    last_use_ms: Option<u64>,
    /// A database or an earlier index covers the heights through this one, if they are pruned.
    covered_height: Height,
    /// Of the database whose requests the index omits.
    database_request_count: u64,
}

/// Builds a [`KeylessIndex`].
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
    let Some(call) = call else { return Ok(gap_end_ms.max(index.last_use_ms)) };
    let Some(operations) = convert_to_release1(call) else { return Ok(None) };
    let mut last_use_ms = index.last_use_ms;
    for operation in &operations {
        last_use_ms =
            last_use_ms.min(state.cache.read_keyless_use_ms(operation)?.filter(|&ms| ms > 0));
    }
    Ok(last_use_ms.max(gap_end_ms))
}

/// Whether release 1 may still pay `call`, or any call if it is `None`, without the index showing it.
pub(crate) fn may_still_pay(state: &State, call: Option<&Call>) -> bool {
    let Some(index) = state.view.borrow().cursor.keyless_index else { return false };
    !state.config.ignores_pruned_keys
        && find_genesis_key(state).is_some()
        && call.is_none_or(|call| convert_to_release1(call).is_some())
        && find_lockout_header(state).is_none_or(|lockout| index.height < lockout.height)
}

/// The key with which release 1 signs for the member. `None` if it has never served the member.
fn find_genesis_key(state: &State) -> Option<Ed25519PublicKey> {
    let genesis = state.client.genesis();
    let member = genesis.members.get(state.signer.member().as_usize())?;
    genesis.launch_nonce.is_none().then_some(member.transfer_key)
}

/// The last header of the last epoch in which that key is valid. `None` while it still is.
fn find_lockout_header(state: &State) -> Option<FinalityHeader> {
    let (key, mut header) = (find_genesis_key(state)?, None);
    for epoch in state.client.epochs().iterate_epochs() {
        let member = epoch.descriptor.get_member(state.signer.member());
        let is_valid = member.is_ok_and(|member| member.transfer_key == Some(key));
        header = if is_valid { None } else { header.or(Some(*epoch.committee.start_header())) };
    }
    header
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
        Self { state: state.clone(), feed: feed.accept_own_log(), lanes }
    }

    /// Starts the index anew unless it was built beside the present database, and goes back to the
    /// start of its gap if the validators now have that history.
    pub async fn prepare_index(&self, cursor: &mut LaneCursor) -> Result<()> {
        let (state, database) = (&self.state, self.state.config.release1_database.as_deref());
        if find_genesis_key(state).is_none() {
            return Ok(());
        }
        let mut index = KeylessIndex {
            height: Height(0),
            gap: None,
            last_use_ms: None,
            covered_height: database.map_or(Height(0), Release1Database::get_verified_height),
            database_request_count: database.map_or(0, Release1Database::get_request_count),
        };
        match cursor.keyless_index {
            Some(stored) if stored.database_request_count == index.database_request_count => {
                index = stored;
            }
            Some(stored) => index.last_use_ms = stored.last_use_ms,
            None => {
                let legacy_history = state.cache.read_legacy_keyless_history()?;
                index.last_use_ms = legacy_history.flatten();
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

    /// Completes the index if release 1 is locked out. `cursor` must be the stored one.
    pub async fn import_operations(&mut self, cursor: &mut LaneCursor) -> Result<()> {
        let Some(mut index) = cursor.keyless_index else { return Ok(()) };
        let Some(lockout) = find_lockout_header(&self.state) else { return Ok(()) };
        let last_height = lockout.height;
        if index.height < last_height
            || self.state.cache.read_keyless_use_ms(&Operation::OpenAccount)?.is_none()
        {
            // Zero records that every opening has a key.
            let use_ms =
                self.has_keyless_opening(last_height).await?.then_some(lockout.timestamp_ms);
            index.last_use_ms = index.last_use_ms.max(use_ms);
            self.store_uses(vec![(Operation::OpenAccount, use_ms.unwrap_or(0))], index, cursor)
                .await?;
        }
        // Release 1 reads no result from a later epoch, so pruned heights of those count as unused by it.
        let next_epoch = self.state.client.epochs().get_epoch(Epoch(1));
        let first_seal_height =
            next_epoch.map_or(last_height, |epoch| epoch.committee.start_header().height);
        let mut position = Cursor { height: index.height.next(), index: 0 };
        while position.height <= last_height {
            let mut uses = Vec::new();
            position = match self.read_feed(position, last_height).await {
                Ok(page) => {
                    for entry in page.entries.iter().filter(|entry| entry.is_outgoing) {
                        let operation = self.convert_keyless_transfer(&entry.record).await?;
                        uses.extend(operation.map(|found| (found, entry.record.timestamp_ms)));
                    }
                    page.next_cursor.position
                }
                Err(ClientError::Pruned(Problem { first_height, .. })) => {
                    let kept_height = first_height.filter(|&height| height > position.height);
                    let height = kept_height.unwrap_or(last_height.next()).min(last_height.next());
                    if height.previous().min(first_seal_height)
                        > index.covered_height.max(index.height)
                    {
                        // A validator prunes no batch that may hold an unexpired request.
                        let now_ms = self.lanes[0].reader.read_ledger_time_ms().await?;
                        let after = index.gap.map_or(index.height, |gap| gap.after);
                        let end_ms = now_ms.saturating_sub(MAX_EXPIRY_MS).min(lockout.timestamp_ms);
                        index.gap = Some(Gap { after: after.max(index.covered_height), end_ms });
                    }
                    Cursor { height, index: 0 }
                }
                Err(error) => return Err(error.into()),
            };
            index.height = position.height.previous();
            index.last_use_ms = index.last_use_ms.max(uses.last().map(|&(_, ms)| ms));
            self.store_uses(uses, index, cursor).await?;
        }
        Ok(())
    }

    async fn store_uses(
        &self,
        uses: Vec<(Operation, u64)>,
        index: KeylessIndex,
        cursor: &mut LaneCursor,
    ) -> Result<()> {
        let mut next = *cursor;
        next.keyless_index = Some(index);
        let write = self.state.run_blocking(move |state| {
            state.cache.append_keyless_uses(&uses, &mut next).map(|()| next)
        });
        write.await.map(|stored| *cursor = stored)
    }

    /// The feed has only transfers, so this looks for an account of the member that neither genesis, a lane
    /// nor the database explains.
    async fn has_keyless_opening(&mut self, min_height: Height) -> Result<bool> {
        let (client, member) = (&self.state.client, self.state.signer.member());
        let table = client.get_all_accounts(min_height, TABLE_TIMEOUT).await?;
        let opened = (0..).zip(table.accounts()).skip(client.genesis().account_count as usize);
        let own = opened.filter(|(_, account)| account.owner == member);
        let mut unexplained: HashSet<_> = own.map(|(id, _)| AccountId(id)).collect();
        for account in
            self.state.config.release1_database.iter().flat_map(|it| it.get_opened_accounts())
        {
            unexplained.remove(account);
        }
        for lane in &mut self.lanes {
            let mut after = Height(0);
            while !unexplained.is_empty() && after < table.certificate().statement.height {
                let VerifiedPage { page, header } = lane.read_kept_page(after).await?;
                let calls =
                    page.links.iter().flat_map(|link| &link.entries).flat_map(|it| &it.calls);
                for outcome in calls.flat_map(|call| &call.outcomes) {
                    if let Outcome::Opened(account) = outcome {
                        unexplained.remove(account);
                    }
                }
                after = header.height;
            }
        }
        Ok(!unexplained.is_empty())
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
        let database = self.state.config.release1_database.as_deref();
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
            cursor: Some(start.on_timeline(self.state.client.epochs().get_timeline())),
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
            let verified = self.read_kept_page(height.previous()).await?;
            let requests = verified.page.links.iter().flat_map(|link| &link.entries);
            self.ids = requests.map(|request| request.id).collect();
            self.heights = height..=verified.header.height;
        }
        Ok(self.ids.contains(&id))
    }

    /// Skips the links that are pruned.
    async fn read_kept_page(&mut self, after: Height) -> Result<VerifiedPage> {
        loop {
            let start = LaneStart { after, since_ms: self.since_ms };
            match self.reader.read_page(start, Duration::ZERO).await {
                Err(ClientError::Pruned(Problem { min_since_ms: Some(since_ms), .. }))
                    if since_ms > self.since_ms =>
                {
                    // A false claim must not hide the links that are still to come.
                    self.since_ms = since_ms.min(self.reader.read_ledger_time_ms().await? + 1);
                }
                result => return Ok(result?),
            }
        }
    }
}
