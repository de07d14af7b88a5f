//! Queries over the history: request look-up, account statements and member feeds.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use silverbrook_api::{self as api, Cursor};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{
    AccountId, AccountOwners, Amount, ChainIndex, ExecutedRequest, FeedTransfer, FinalizedBatch,
    GrantEvent, GrantId, Height, LaneLink, MemberIndex, MemberRecord, Operation, Outcome,
    Reference, Request, RequestKey, Transfer,
};

use crate::index::{
    View, compute_reference_key, compute_request_key, get_account_key, get_chain_key,
};
use crate::own_log::find_link;
use crate::{Backlog, Result, Storage, StorageError};

/// A page ends early once it has read this much, in units of one decoded operation.
const MAX_PAGE_COST: usize = 400_000;
const REQUEST_COST: usize = 10;
const BATCH_COST: usize = 500;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestLookup {
    Found {
        batch: Arc<FinalizedBatch>,
        request_index: usize,
    },
    /// Every batch in the queried time span, up to this height and timestamp, was considered.
    Absent {
        height: Height,
        timestamp_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferRecord {
    pub position: Cursor,
    pub timestamp_ms: u64,
    pub request: RequestKey,
    pub transfer: Transfer,
    /// The text reference, or else that of `transfer`.
    pub reference: Reference,
    pub outcome: Outcome,
    /// The grant that the signer named, which may not exist.
    pub grant_id: Option<GrantId>,
    /// The owner of that grant, if it permitted the transfer.
    pub payer: Option<MemberIndex>,
}

/// An account's balance after the batch at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BalanceAnchor {
    pub height: Height,
    pub balance: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementQuery {
    pub account: AccountId,
    /// Inclusive. Heights 0 and 1 both mean from genesis.
    pub from_height: Height,
    /// Inclusive.
    pub to_height: Height,
    /// `next` of the previous page.
    pub cursor: Option<Cursor>,
    /// Clamped to `1..=MAX_PAGE_ENTRIES`.
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementPage {
    /// The balance before `from_height`. The same on every page.
    pub opening_balance: Amount,
    /// The balance after `to_height`. The same on every page.
    pub closing_balance: Amount,
    /// Applied transfers in ledger order. There may be fewer than `limit` on any page.
    pub entries: Vec<StatementEntry>,
    /// `None` on the last page.
    pub next: Option<Cursor>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    pub record: TransferRecord,
    /// The owner of the transfer's other account.
    pub counterparty: MemberIndex,
    /// The balance after this transfer.
    pub balance: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedQuery {
    pub member: MemberIndex,
    pub cursor: Cursor,
    /// Inclusive.
    pub to_height: Height,
    /// Selects the transfers with this reference.
    pub reference: Option<Reference>,
    /// Clamped to `1..=MAX_PAGE_ENTRIES`.
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPage {
    /// In ledger order. There may be fewer than `limit`, or none, before the end.
    pub entries: Vec<FeedEntry>,
    /// The cursor of the next page. It is valid on every validator.
    pub next: Cursor,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEntry {
    pub height: Height,
    pub timestamp_ms: u64,
    pub transfer: FeedTransfer,
}

impl Storage {
    /// Finds the earliest request with `key` that `matches`, in the batches with a timestamp of at
    /// least `since_ms`. While any of those is missing or not yet indexed, it returns that error. If
    /// some were pruned, it returns the earliest match that is kept, or else that error.
    pub fn find_request(
        &self,
        key: RequestKey,
        since_ms: u64,
        matches: impl Fn(&Request) -> bool,
    ) -> Result<RequestLookup> {
        self.find_request_with(key, since_ms, matches, Backlog::Index)
    }

    /// Like [`Self::find_request`]. A caller for which others wait gives [`Backlog::Refuse`].
    pub fn find_request_with(
        &self,
        key: RequestKey,
        since_ms: u64,
        matches: impl Fn(&Request) -> bool,
        backlog: Backlog,
    ) -> Result<RequestLookup> {
        let history = &self.store.history;
        let last = history.get_finalized().map(|header| (header.height, header.timestamp_ms));
        let (height, timestamp_ms) = last.unwrap_or_default();
        let is_enough = |_, first_timestamp_ms| first_timestamp_ms <= since_ms;
        let mut view = self.store.index.collect_view_with(history, height, is_enough, backlog);
        let is_pruned = |error: &StorageError| matches!(error, StorageError::Pruned { .. });
        if let Some(error) = view.shortfall.take_if(|error| !is_pruned(error)) {
            return Err(error);
        }
        let heights = 1..height.next().0;
        for candidate in view.find_heights(compute_request_key(key), heights, usize::MAX)? {
            let batch = self.read_cached_batch(Height(candidate))?;
            let mut requests = batch.batch.requests.iter().map(|signed| &signed.request);
            if batch.header().timestamp_ms >= since_ms
                && let Some(request_index) =
                    requests.position(|request| request.key == key && matches(request))
            {
                return Ok(RequestLookup::Found { batch, request_index });
            }
        }
        view.shortfall.map_or(Ok(RequestLookup::Absent { height, timestamp_ms }), Err)
    }

    /// The first height that is kept, if any is pruned.
    pub fn find_pruned_end(&self) -> Option<Height> {
        Some(self.store.history.find_first_unpruned()).filter(|&height| height > Height(1))
    }

    /// Like [`Self::read_batch`], for a batch that many calls ask for.
    pub fn read_cached_batch(&self, height: Height) -> Result<Arc<FinalizedBatch>> {
        self.store.history.check_retained(height)?;
        self.store.lookup_cache.get_batch(height, |height| self.read_batch(height))
    }

    /// Returns one page of a statement, from the own log if that is the owner's. Balances are computed backwards from `anchor`, whose height
    /// must be at least `query.to_height`, or from genesis if heights between the two are pruned.
    pub fn read_statement(
        &self,
        query: &StatementQuery,
        anchor: BalanceAnchor,
    ) -> Result<StatementPage> {
        let StatementQuery { account, to_height, .. } = *query;
        let from_height = query.from_height.max(Height(1));
        let start = query.cursor.unwrap_or(Cursor { height: from_height, index: 0 });
        self.store.history.check_finalized(anchor.height)?;
        if to_height > anchor.height {
            return Err(StorageError::NotFinalized { height: to_height, finalized: anchor.height });
        } else if from_height > to_height.next() {
            let message = format!("from_height {from_height} is above to_height {to_height}");
            return Err(StorageError::InvalidQuery(message));
        } else if !(from_height..=to_height.next()).contains(&start.height) {
            let message = format!("cursor {start} is outside heights {from_height} to {to_height}");
            return Err(StorageError::InvalidQuery(message));
        }
        self.store.history.check_retained(from_height)?;
        let key = get_account_key(account);
        let anchor = match self.read_genesis_below_gap(to_height, anchor.height)? {
            Some(genesis) => {
                let view = self.collect_view(Height(1)..=to_height)?;
                let change = view.sum_changes(key, 1..to_height.next().0)?;
                let initial =
                    genesis.accounts.get(account.0 as usize).map_or(0, |found| found.balance.0);
                BalanceAnchor {
                    height: to_height,
                    balance: Amount(initial.wrapping_add_signed(change)),
                }
            }
            None => anchor,
        };
        let is_enough = |first_height, _| first_height <= from_height.0;
        let mut view = self.store.index.collect_view(&self.store.history, anchor.height, is_enough);
        if let Some(error) = view.shortfall.take().filter(|_| from_height <= anchor.height) {
            return Err(error);
        }

        let compute_balance_before = |height: Height| -> Result<Amount> {
            let change = view.sum_changes(key, height.0..anchor.height.next().0)?;
            Ok(Amount(anchor.balance.0.wrapping_sub(change as u64)))
        };
        let mut page = StatementPage {
            opening_balance: compute_balance_before(from_height)?,
            closing_balance: compute_balance_before(to_height.next())?,
            entries: Vec::new(),
            next: None,
        };
        let mut balance = compute_balance_before(start.height)?;
        let (limit, mut cost) = (query.limit.clamp(1, MAX_PAGE_ENTRIES), 0);
        // The first height may hold nothing after the cursor, and one more shows that a page follows.
        let heights = view.find_heights(key, start.height.0..to_height.next().0, limit + 2)?;
        let owner = self.store.history.owners.read().get_owner(account).ok();
        let is_selected =
            |entry: &FeedTransfer| entry.outcome.is_payment() && is_party(&entry.transfer, account);
        let links = owner.map(|owner| self.read_own_links(owner, &heights, is_selected, limit));
        let mut links = links.transpose()?.unwrap_or_default();
        for height in heights {
            if cost >= MAX_PAGE_COST {
                page.next = Some(Cursor { height: Height(height), index: 0 });
                return Ok(page);
            }
            let records = match links.remove(&height) {
                Some(link) => convert_link(link),
                None => {
                    let batch = self.read_batch(Height(height))?;
                    cost += compute_cost(&batch);
                    select_transfers(&batch, |transfer| is_party(transfer, account))
                }
            };
            let owners = self.store.history.owners.read();
            for entry in create_statement_entries(records, account, balance, &owners)? {
                balance = entry.balance;
                if page.entries.len() == limit {
                    page.next = Some(entry.record.position);
                    return Ok(page);
                } else if entry.record.position >= start {
                    page.entries.push(entry);
                }
            }
        }
        Ok(page)
    }

    /// Returns one page of a member's feed. It reads the own log, or else only batches that hold an entry.
    pub fn read_feed(&self, query: &FeedQuery) -> Result<FeedPage> {
        let FeedQuery { member, to_height, ref reference, .. } = *query;
        let start = query.cursor.max(Cursor { height: Height(1), index: 0 });
        let next = start.max(Cursor { height: to_height.next(), index: 0 });
        let mut page = FeedPage { entries: Vec::new(), next };
        let (limit, mut cost) = (query.limit.clamp(1, MAX_PAGE_ENTRIES), 0);
        // `link_cost` is what reading `link` took.
        let mut add_link = |link: LaneLink<FeedTransfer>, link_cost| {
            let LaneLink { height, timestamp_ms, entries } = link;
            if height > to_height {
                return ControlFlow::Break(());
            } else if cost >= MAX_PAGE_COST {
                page.next = Cursor { height, index: 0 };
                return ControlFlow::Break(());
            }
            cost += link_cost;
            for transfer in entries {
                let position = Cursor { height, index: transfer.index };
                if position < start
                    || transfer.is_placeholder()
                    || reference.iter().any(|expected| !transfer.has_reference(expected))
                {
                    continue;
                } else if page.entries.len() == limit {
                    page.next = position;
                    return ControlFlow::Break(());
                }
                page.entries.push(FeedEntry { height, timestamp_ms, transfer });
            }
            ControlFlow::Continue(())
        };
        // The index of references is faster than the own log, but covers no pruned height.
        let own_end = reference.as_ref().map_or(to_height.next(), |_| self.find_first_unpruned());
        let own_heights = start.height..own_end.min(to_height.next());
        let visited = self.visit_own_feed(member, own_heights, |link| {
            let entry_count = link.entries.len();
            add_link(link, entry_count)
        })?;
        let ControlFlow::Continue(first_height) = visited else { return Ok(page) };
        // The cost ends the page before this many heights are read.
        let height_limit = MAX_PAGE_COST / BATCH_COST + 2;
        let mut heights = BTreeSet::new();
        for key in list_feed_keys(member, reference.as_ref()) {
            heights.extend(self.find_heights(key, first_height..=to_height, height_limit)?);
        }
        let open_links = self.get_open_links(member);
        for height in heights {
            let (link, link_cost) = match find_link(&open_links.feed, height) {
                // With the cost of a batch, so that the page ends before `height_limit`.
                Some(link) => (link, BATCH_COST),
                None => {
                    let batch = self.read_batch(height)?;
                    let entries = batch.collect_feed(member, &self.store.history.owners.read())?;
                    let timestamp_ms = batch.header().timestamp_ms;
                    (LaneLink { height, timestamp_ms, entries }, compute_cost(&batch))
                }
            };
            if add_link(link, link_cost).is_break() {
                break;
            }
        }
        Ok(page)
    }

    /// Returns up to `limit` transfers of all members from `start` through `to_height`, and the position
    /// after them. There may be fewer, or none, before the end.
    pub fn read_transfers(
        &self,
        start: Cursor,
        to_height: Height,
        limit: usize,
    ) -> Result<(Vec<TransferRecord>, Cursor)> {
        let (mut records, mut next, mut cost) = (Vec::new(), start, 0);
        while next.height <= to_height && records.len() < limit && cost < MAX_PAGE_COST {
            let batch = self.read_cached_batch(next.height)?;
            for record in list_user_transfers(&batch).skip_while(|it| it.position < next) {
                if records.len() == limit {
                    return Ok((records, record.position));
                }
                records.push(record);
            }
            cost += compute_cost(&batch);
            next = Cursor { height: next.height.next(), index: 0 };
        }
        Ok((records, next))
    }

    /// The first `limit` of `heights` that the index has for `key`.
    pub(crate) fn find_heights(
        &self,
        key: u64,
        heights: RangeInclusive<Height>,
        limit: usize,
    ) -> Result<Vec<Height>> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        let range = heights.start().0..heights.end().next().0;
        let found = self.collect_view(heights)?.find_heights(key, range, limit)?;
        Ok(found.into_iter().map(Height).collect())
    }

    /// The index of `heights`, of which there is at least one.
    pub(crate) fn collect_view(&self, heights: RangeInclusive<Height>) -> Result<View<'_>> {
        let (history, (first, last)) = (&self.store.history, heights.into_inner());
        history.check_finalized(last)?;
        history.check_retained(first)?;
        let mut view = self.store.index.collect_view(history, last, |start, _| start <= first.0);
        view.shortfall.take().map_or(Ok(view), Err)
    }
}

impl TransferRecord {
    /// The transfer as the API shows it.
    pub fn describe_transfer(&self) -> api::TransferRecord {
        api::TransferRecord {
            height: self.position.height,
            index: self.position.index,
            timestamp_ms: self.timestamp_ms,
            member: self.request.member,
            request_id: self.request.id,
            status: self.outcome.as_str().into(),
            transfer: api::TransferFields::new(self.transfer, &self.reference),
            grant_id: self.grant_id,
            payer: self.payer,
        }
    }
}

impl StatementEntry {
    /// The entry as the API shows it, with its counterparty's name from `members`.
    pub fn describe_entry(&self, members: &[Arc<MemberRecord>]) -> api::StatementEntry {
        let Self { ref record, counterparty, balance } = *self;
        let counterparty_name = members[counterparty.as_usize()].name.clone();
        api::StatementEntry {
            record: record.describe_transfer(),
            balance,
            counterparty,
            counterparty_name,
        }
    }
}

/// The entries of one batch in the statement of `account`, whose balance before it is `balance`.
pub fn list_statement_entries(
    finalized: &FinalizedBatch,
    account: AccountId,
    balance: Amount,
    owners: &AccountOwners,
) -> Result<Vec<StatementEntry>> {
    let records = select_transfers(finalized, |transfer| is_party(transfer, account));
    create_statement_entries(records, account, balance, owners)
}

fn is_party(transfer: &Transfer, account: AccountId) -> bool {
    transfer.from == account || transfer.to == account
}

fn convert_link(
    LaneLink { height, timestamp_ms, entries }: LaneLink<FeedTransfer>,
) -> Vec<TransferRecord> {
    let records = entries.into_iter().map(|entry| TransferRecord {
        position: Cursor { height, index: entry.index },
        timestamp_ms,
        request: entry.request,
        transfer: entry.transfer,
        reference: entry.get_reference(),
        outcome: entry.outcome,
        grant_id: entry.grant.map(GrantEvent::get_grant_id),
        payer: entry.get_payer().filter(|&payer| payer != entry.request.member),
    });
    records.collect()
}

fn create_statement_entries(
    records: Vec<TransferRecord>,
    account: AccountId,
    mut balance: Amount,
    owners: &AccountOwners,
) -> Result<Vec<StatementEntry>> {
    let entries = records.into_iter().filter(|record| record.outcome.is_payment()).map(|record| {
        let Transfer { from, to, amount, .. } = record.transfer;
        let (change, other) =
            if to == account { (amount.0, from) } else { (amount.0.wrapping_neg(), to) };
        balance = Amount(balance.0.wrapping_add(change));
        Ok(StatementEntry { record, counterparty: owners.get_owner(other)?, balance })
    });
    entries.collect()
}

/// The transfers of a batch in ledger order, rejected ones included.
pub fn list_transfers(finalized: &FinalizedBatch) -> impl Iterator<Item = TransferRecord> {
    select_transfers(finalized, |_| true).into_iter()
}

/// Like [`list_transfers`], without placeholders, which no user has sent.
pub fn list_user_transfers(finalized: &FinalizedBatch) -> impl Iterator<Item = TransferRecord> {
    select_transfers(finalized, |&it| !Operation::Transfer(it).is_placeholder()).into_iter()
}

fn select_transfers(
    finalized: &FinalizedBatch,
    is_selected: impl Fn(&Transfer) -> bool + Copy,
) -> Vec<TransferRecord> {
    let (height, timestamp_ms) = (finalized.header().height, finalized.header().timestamp_ms);
    let outcomes = finalized.derive_outcomes();
    let records = finalized.batch.iterate_executed(&outcomes).flat_map(move |executed| {
        let ExecutedRequest { request, first_index, outcomes } = executed;
        let operations = request.operations.iter().zip(outcomes).enumerate();
        operations.filter_map(move |(offset, (operation, &outcome))| {
            let transfer = operation.get_debit().copied().filter(is_selected)?;
            let (index, grant_id) = (first_index + offset as u32, operation.get_grant_id());
            let get_denial = || finalized.batch.get_grant_decisions()?.get_verdict(index);
            let owner = grant_id.filter(|_| get_denial().is_none()).map(GrantId::get_owner);
            Some(TransferRecord {
                position: Cursor { height, index },
                timestamp_ms,
                request: request.key,
                transfer,
                reference: Reference::new(transfer.reference, request.get_text_reference(offset)),
                outcome,
                grant_id,
                payer: owner.filter(|&owner| owner != request.key.member),
            })
        })
    });
    records.collect()
}

/// The index keys of the batches that may hold an entry. Index files of earlier releases have a text
/// with the form of a number under the key of that text.
fn list_feed_keys(member: MemberIndex, reference: Option<&Reference>) -> Vec<u64> {
    let Some(key) = reference.and_then(compute_reference_key) else {
        return vec![get_chain_key(ChainIndex::from_feed(member))];
    };
    let text = match reference {
        Some(Reference::Number(number)) => number.to_string().parse().map(Reference::Text).ok(),
        _ => None,
    };
    std::iter::once(key).chain(text.as_ref().and_then(compute_reference_key)).collect()
}

/// In units of one decoded operation.
pub(crate) fn compute_cost(finalized: &FinalizedBatch) -> usize {
    BATCH_COST + REQUEST_COST * finalized.batch.requests.len() + finalized.outcomes.len()
}
