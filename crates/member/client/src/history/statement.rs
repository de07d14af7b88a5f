//! Derives a page of a statement from proofs alone: the account's certified balance, and its owner's feed since
//! the statement's start. That reads the transfers of all the owner's accounts, so witnesses are asked first.

use std::collections::VecDeque;
use std::ops::{ControlFlow, RangeInclusive};

use parking_lot::Mutex;
use silverbrook_api::{
    AccountRecord, Cursor, DEFAULT_PAGE_ENTRIES, FeedEntry, LaneQuery, StatementEntry,
    StatementPage, StatementQuery,
};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Amount, FeedTransfer, Height, LaneLink, Timeline};
use tokio::time::Instant;

use super::HistoryReader;
use crate::ClientError;

/// A statement that is being read needs three: at its start, its cursor and its end.
const MAX_CACHED_BALANCES: usize = 256;

/// Proved balances, least recently used first. With them, only a statement's first page reads beyond its own end.
pub(super) type BalanceCache = Mutex<VecDeque<(Timeline, AccountRecord)>>;

struct AccountScan<'a> {
    reader: &'a HistoryReader,
    /// The account at a height that is not below the statement's last.
    current: AccountRecord,
    timeline: Timeline,
    deadline: Instant,
}

impl HistoryReader {
    /// `query` has both heights. Returns `None` if the feed has no proof there, or is too long for the timeout.
    pub(super) async fn prove_statement_page(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<Option<StatementPage>, ClientError> {
        let (from_height, to_height) =
            (query.from_height.unwrap_or_default(), query.to_height.unwrap_or_default());
        let first_height = from_height.max(Height(1));
        let start =
            query.cursor.map_or(Cursor { height: first_height, index: 0 }, |it| it.position);
        let timeline = self.client.epochs().get_timeline();
        // The validators refuse these.
        if !(first_height..=to_height.next()).contains(&start.height)
            || query.cursor.is_some_and(|it| it.check_timeline(timeline, query.to_height).is_err())
        {
            return Ok(None);
        }
        let current =
            self.client.get_account(account, to_height, self.timeout).await?.to_record()?;
        let deadline = Instant::now() + self.timeout;
        let scan = AccountScan { reader: self, current, timeline, deadline };
        let mut balances = [Amount(0); 3];
        let heights = [to_height, start.height.previous(), first_height.previous()];
        for (balance, height) in balances.iter_mut().zip(heights) {
            let Some(proved) = scan.prove_balance(height).await? else { return Ok(None) };
            *balance = proved;
        }
        let [closing_balance, start_balance, opening_balance] = balances;
        let mut page = StatementPage {
            account,
            owner: current.owner,
            from_height,
            to_height,
            opening_balance,
            closing_balance,
            entries: Vec::new(),
            next_cursor: None,
            pruned_height: None,
            is_final: None,
        };
        let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        let is_proved = scan.fill_page(&mut page, (start, start_balance), limit).await?;
        // A certificate may have shown a restart.
        Ok((is_proved && self.client.epochs().get_timeline() == timeline).then_some(page))
    }
}

impl AccountScan<'_> {
    /// The balance after `height`, from the nearest one that is known.
    async fn prove_balance(&self, height: Height) -> Result<Option<Amount>, ClientError> {
        let cached = self.reader.balance_cache.lock().clone().into_iter();
        let known = cached.filter(|(timeline, it)| {
            (*timeline, it.account) == (self.timeline, self.current.account)
        });
        let anchor =
            known.map(|(_, record)| record).min_by_key(|it| it.height.0.abs_diff(height.0));
        let anchor = anchor
            .filter(|it| it.height.0.abs_diff(height.0) < self.current.height.0.abs_diff(height.0))
            .unwrap_or(self.current);
        let heights = anchor.height.min(height).next()..=anchor.height.max(height);
        let mut change = 0u64;
        let add_link = |link: &LaneLink<FeedTransfer>| {
            change = self.iterate_changes(link).fold(change, |sum, it| sum.wrapping_add(it.1));
            ControlFlow::Continue(())
        };
        if self.visit_links(heights, add_link).await?.is_some() {
            return Ok(None);
        }
        let change = if anchor.height < height { change } else { change.wrapping_neg() };
        let balance = Amount(anchor.balance.0.wrapping_add(change));
        self.insert_balance(height, balance);
        Ok(Some(balance))
    }

    /// Adds the entries from `start` on. `balance` precedes its height. Returns false if the page cannot advance.
    async fn fill_page(
        &self,
        page: &mut StatementPage,
        (start, mut balance): (Cursor, Amount),
        limit: usize,
    ) -> Result<bool, ClientError> {
        let (epochs, mut end) = (self.reader.client.epochs(), None);
        let add_link = |link: &LaneLink<FeedTransfer>| {
            let (&LaneLink { height, timestamp_ms, .. }, earlier_balance) = (link, balance);
            for (transfer, change) in self.iterate_changes(link) {
                balance = Amount(balance.0.wrapping_add(change));
                let position = Cursor { height, index: transfer.index };
                if page.entries.len() == limit {
                    end = Some((position, earlier_balance));
                    return ControlFlow::Break(());
                } else if position < start {
                    continue;
                }
                let is_credit = transfer.transfer.to == page.account;
                let counterparty = if is_credit { transfer.get_payer() } else { transfer.payee };
                let counterparty = counterparty.unwrap_or(page.owner);
                let latest = epochs.get_latest();
                let member = latest.descriptor.members.get(counterparty.as_usize());
                page.entries.push(StatementEntry {
                    record: FeedEntry::new(page.owner, height, timestamp_ms, transfer, epochs)
                        .record,
                    balance,
                    counterparty,
                    counterparty_name: member.map(|it| it.name.clone()).unwrap_or_default(),
                });
            }
            ControlFlow::Continue(())
        };
        let unread = self.visit_links(start.height..=page.to_height, add_link).await?;
        let end = end.or(unread.map(|height| (Cursor { height, index: 0 }, balance)));
        let Some((position, balance)) = end else { return Ok(true) };
        self.insert_balance(position.height.previous(), balance);
        page.next_cursor = Some(position.on_timeline(self.timeline));
        Ok(position > start)
    }

    /// Visits the owner's feed in `heights`. Returns the first height that `visit`, the deadline or a missing
    /// proof has left unread.
    async fn visit_links(
        &self,
        heights: RangeInclusive<Height>,
        mut visit: impl FnMut(&LaneLink<FeedTransfer>) -> ControlFlow<()>,
    ) -> Result<Option<Height>, ClientError> {
        let (mut next, last) = heights.into_inner();
        while next <= last {
            let (after, limit, wait_ms) = (next.previous(), Some(MAX_PAGE_ENTRIES), Some(0));
            let query = LaneQuery { after, since_ms: 0, min_height: last, limit, wait_ms };
            let read = self.reader.read_transfer_page(self.current.owner, query).await?;
            let Some((page, header)) = read.filter(|(_, header)| {
                header.height >= next && header.lanes.is_some_and(|it| it.first_height <= next)
            }) else {
                return Ok(Some(next));
            };
            let mut links = page.links.iter().take_while(|link| link.height <= last);
            if let Some(link) = links.find(|link| visit(link).is_break()) {
                return Ok(Some(link.height));
            }
            next = header.height.next();
            if next <= last && Instant::now() >= self.deadline {
                return Ok(Some(next));
            }
        }
        Ok(None)
    }

    /// The account's payments, each with its effect on the balance in two's complement.
    fn iterate_changes<'a>(
        &self,
        link: &'a LaneLink<FeedTransfer>,
    ) -> impl Iterator<Item = (&'a FeedTransfer, u64)> + use<'a> {
        let account = self.current.account;
        link.entries.iter().filter(|it| it.outcome.is_payment()).filter_map(move |entry| {
            match &entry.transfer {
                transfer if transfer.to == account => Some((entry, transfer.amount.0)),
                transfer if transfer.from == account => {
                    Some((entry, transfer.amount.0.wrapping_neg()))
                }
                _ => None,
            }
        })
    }

    fn insert_balance(&self, height: Height, balance: Amount) {
        let entry = (self.timeline, AccountRecord { height, balance, ..self.current });
        let mut cache = self.reader.balance_cache.lock();
        cache.retain(|other| *other != entry);
        if cache.len() == MAX_CACHED_BALANCES {
            cache.pop_front();
        }
        cache.push_back(entry);
    }
}
