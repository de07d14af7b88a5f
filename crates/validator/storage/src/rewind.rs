//! All balances at a past height, from those at a later one, and the index or archives.

use std::collections::BTreeMap;

use itertools::Itertools;
use silverbrook_types::{
    AccountId, Amount, CertifiedSeal, EpochHistory, FinalizedBatch, GrantTable, Height,
    MemberIndex, RowOutcome,
};

use crate::index::{ACCOUNT_COUNT_KEY, get_account_key};
use crate::lanes::map_in_parallel;
use crate::{Result, Snapshot, Storage};

/// A byte of history takes about this many times as long to undo as a byte of the index.
const BATCH_COST_FACTOR: u64 = 2;
const GROUP_HEIGHTS: usize = 128;
/// Each step lists the tables.
const GROUPS_PER_STEP: usize = 8;

/// The balance changes of one batch, and the number of accounts that it has opened.
type BatchChanges = (Vec<(AccountId, i64)>, usize);

/// A quota as genesis or a seal set it.
pub(crate) struct QuotaGrant {
    member: MemberIndex,
    pub quota: u32,
    /// The accounts that `member` has opened with its quota since genesis, in increasing order.
    pub opened_ids: Vec<usize>,
}

impl QuotaGrant {
    pub fn count_opened(&self, first_id: usize) -> u32 {
        (self.opened_ids.len() - self.opened_ids.partition_point(|&id| id < first_id)) as u32
    }

    /// The accounts from `first_id` on were opened after the grant.
    pub fn restore_quota(&self, quotas: &mut [u32], first_id: usize) {
        quotas[self.member.as_usize()] = self.quota - self.count_opened(first_id);
    }
}

impl Storage {
    /// Moves `snapshot` towards the lower `height`, by one step of bounded cost. Call it until the
    /// snapshot has that height.
    pub fn rewind_snapshot(&self, snapshot: &mut Snapshot, height: Height) -> Result<()> {
        snapshot.grants = GrantTable::default();
        if let Some(table) = self.read_first_table(height..snapshot.height)?
            && let Some(opened_count) = snapshot.accounts.len().checked_sub(table.accounts.len())
        {
            snapshot.undo_openings(opened_count);
            (snapshot.accounts, snapshot.height) = (table.accounts, table.height);
            return Ok(());
        } else if let Some(genesis) = self.read_genesis_below_gap(height, snapshot.height)? {
            return self.replay_from_genesis(snapshot, &genesis, height);
        }
        let view = self.collect_view(height.next()..=snapshot.height)?;
        let heights = view.get_last_start().max(height.next().0)..snapshot.height.next().0;
        let log = &self.store.history.log;
        if BATCH_COST_FACTOR * log.estimate_bytes(heights.clone()) < view.count_last_bytes()
            && log.get_stored().gaps(&heights).next().is_none()
        {
            let height = Height(heights.start).previous();
            for _ in 0..GROUPS_PER_STEP {
                if snapshot.height > height {
                    self.undo_last_batches(snapshot, height)?;
                }
            }
            return Ok(());
        }
        let end_key = get_account_key(AccountId(snapshot.accounts.len() as u32));
        view.visit_changes(end_key, heights.clone(), |key, change| {
            snapshot.undo_change(AccountId(key as u32), change);
        })?;
        let opened_count = view.sum_changes(ACCOUNT_COUNT_KEY, heights.clone())?;
        snapshot.undo_openings(opened_count as usize);
        snapshot.height = Height(heights.start).previous();
        Ok(())
    }

    /// Moves `snapshot` towards the lower `height`, by one group of batches.
    pub(crate) fn undo_last_batches(&self, snapshot: &mut Snapshot, height: Height) -> Result<()> {
        let heights = (height.next().0..=snapshot.height.0).rev().take(GROUP_HEIGHTS).map(Height);
        let read_changes = |height| Ok(list_changes(&self.store.history.read_batch(height)?));
        for changes in map_in_parallel(&Vec::from_iter(heights), read_changes)? {
            let opened_count = snapshot.undo_changes(changes);
            snapshot.undo_openings(opened_count);
        }
        Ok(())
    }

    /// The snapshot of genesis, if the balances at `height` follow from it but not from those at
    /// `later_height`: the first pruned height lies between the two.
    pub(crate) fn read_genesis_below_gap(
        &self,
        height: Height,
        later_height: Height,
    ) -> Result<Option<Snapshot>> {
        match self.store.history.list_pruned().first() {
            Some(gap) if (height.next()..=later_height).contains(&Height(gap.start)) => {
                self.read_snapshot(Height(0))
            }
            _ => Ok(None),
        }
    }

    /// Moves `snapshot` to `height` without the heights between them. Only its owners and quotas are used.
    fn replay_from_genesis(
        &self,
        snapshot: &mut Snapshot,
        genesis: &Snapshot,
        height: Height,
    ) -> Result<()> {
        let account_count =
            genesis.accounts.len() + self.count_opened_accounts(Height(0), height)?;
        snapshot.undo_openings(snapshot.accounts.len() - account_count);
        let (initial, opened) = snapshot.accounts.split_at_mut(genesis.accounts.len());
        initial.copy_from_slice(&genesis.accounts);
        opened.iter_mut().for_each(|account| account.balance = Amount(0));
        let end_key = get_account_key(AccountId(account_count as u32));
        let view = self.collect_view(Height(1)..=height)?;
        view.visit_changes(end_key, 1..height.next().0, |key, change| {
            snapshot.undo_change(AccountId(key as u32), change.wrapping_neg());
        })?;
        snapshot.height = height;
        Ok(())
    }

    /// The number of accounts that were opened above `after`, through `last`.
    pub fn count_opened_accounts(&self, after: Height, last: Height) -> Result<usize> {
        if after == last {
            return Ok(0);
        }
        let view = self.collect_view(after.next()..=last)?;
        Ok(view.sum_changes(ACCOUNT_COUNT_KEY, after.next().0..last.next().0)? as usize)
    }
}

impl Snapshot {
    /// The accounts that were opened without a quota after a restart, with their owners. Call it before a rewind.
    pub fn list_waived_accounts(&self, epochs: &EpochHistory) -> Vec<(AccountId, MemberIndex)> {
        let waivers = &epochs.get_latest().descriptor.quota_waivers;
        let first_id = waivers.ranges.iter().map(|range| range.start.0).min().unwrap_or(u32::MAX);
        let ids = (first_id..self.accounts.len() as u32).map(AccountId);
        let ids = ids.filter(|&id| waivers.contains_account(id));
        ids.map(|id| (id, self.accounts[id.0 as usize].owner)).collect()
    }

    /// A rewind returns each undone opening to its owner's quota. This takes back those among `waived`.
    pub fn undo_waivers(&mut self, waived: &[(AccountId, MemberIndex)]) {
        for (_, owner) in waived.iter().filter(|(id, _)| id.0 as usize >= self.accounts.len()) {
            self.quotas[owner.as_usize()] -= 1;
        }
    }

    /// Follows [`Self::undo_waivers`], and completes a rewind from `start_height` by undoing what seals did to the quotas.
    /// `count_opened` gives the number of accounts opened between a height and the snapshot's.
    pub fn undo_seals(
        &mut self,
        epochs: &EpochHistory,
        start_height: Height,
        count_opened: impl Fn(Height) -> Result<usize>,
    ) -> Result<()> {
        for (grant_height, grants) in self.undo_grants(epochs, start_height) {
            let first_id = match grant_height {
                Some(height) => self.accounts.len() - count_opened(height)?,
                None => 0,
            };
            grants.iter().for_each(|grant| grant.restore_quota(&mut self.quotas, first_id));
        }
        Ok(())
    }

    /// Removes the members that joined above the snapshot's height. Returns the grants that seals
    /// have replaced since, by the height of their own seal, or `None` for genesis.
    pub(crate) fn undo_grants(
        &mut self,
        epochs: &EpochHistory,
        start_height: Height,
    ) -> BTreeMap<Option<Height>, Vec<QuotaGrant>> {
        let (seals, genesis) = (epochs.list_all_seals(), epochs.genesis());
        let waivers = &epochs.get_latest().descriptor.quota_waivers;
        let count_through = |height| seals.partition_point(|seal| seal.header().height <= height);
        let (kept, undone) =
            seals[..count_through(start_height)].split_at(count_through(self.height));
        let new_member_count: usize = kept.iter().map(|kept| kept.seal.count_new_members()).sum();
        self.quotas.truncate(genesis.members.len() + new_member_count);
        let changes = undone.iter().flat_map(|undone| undone.seal.list_quota_changes());
        let members = changes.map(|change| change.member).unique();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for member in members.filter(|member| member.as_usize() < self.quotas.len()) {
            let find_change = |earlier: &CertifiedSeal| {
                let mut changes = earlier.seal.list_quota_changes().into_iter();
                let change = changes.rfind(|change| change.member == member)?;
                Some((change.quota, Some(earlier.header().height)))
            };
            let genesis_quota =
                genesis.members.get(member.as_usize()).map_or(0, |entry| entry.account_quota);
            let (quota, height) =
                kept.iter().rev().find_map(find_change).unwrap_or((genesis_quota, None));
            let ids = genesis.account_count as usize..self.accounts.len();
            let ids = ids.filter(|&id| self.accounts[id].owner == member);
            let opened_ids =
                ids.filter(|&id| !waivers.contains_account(AccountId(id as u32))).collect();
            groups.entry(height).or_default().push(QuotaGrant { member, quota, opened_ids });
        }
        groups
    }

    /// Undoes consecutive certified `batches`, the last of which has the snapshot's height.
    pub fn undo_batches(
        &mut self,
        batches: impl Iterator<Item = Result<FinalizedBatch>>,
    ) -> Result<()> {
        self.grants = GrantTable::default();
        let mut opened_count = 0;
        for finalized in batches {
            opened_count += self.undo_changes(list_changes(&finalized?));
        }
        self.undo_openings(opened_count);
        Ok(())
    }

    /// Returns the number of opened accounts, which the caller removes.
    fn undo_changes(&mut self, (changes, opened_count): BatchChanges) -> usize {
        changes.into_iter().for_each(|(account, change)| self.undo_change(account, change));
        self.height = self.height.previous();
        opened_count
    }

    fn undo_change(&mut self, account: AccountId, change: i64) {
        let balance = &mut self.accounts[account.0 as usize].balance;
        balance.0 = balance.0.wrapping_sub(change as u64);
    }

    pub(crate) fn undo_openings(&mut self, opened_count: usize) {
        for account in self.accounts.drain(self.accounts.len() - opened_count..) {
            // A table of past balances has no quotas.
            if let Some(quota) = self.quotas.get_mut(account.owner.as_usize()) {
                *quota += 1;
            }
        }
    }
}

fn list_changes(finalized: &FinalizedBatch) -> BatchChanges {
    let rows = finalized.batch.collect_operations().into_iter().zip(&finalized.outcomes);
    let changes = rows.flat_map(|(row, &outcome)| row.operation.list_balance_changes(outcome));
    let opened =
        finalized.outcomes.iter().filter(|outcome| matches!(outcome, RowOutcome::Opened(_)));
    (changes.collect(), opened.count())
}
