//! All balances at a past height, from those at a later one, and the index or archives.

use silverbrook_types::{AccountId, CertifiedSeal, EpochHistory, FinalizedBatch, Height, Outcome};

use crate::index::{ACCOUNT_COUNT_KEY, get_account_key};
use crate::{Result, Snapshot, Storage};

impl Storage {
    /// Moves `snapshot` towards the lower `height`, by the heights of one index file. Call it until
    /// the snapshot has that height.
    pub fn rewind_snapshot(&self, snapshot: &mut Snapshot, height: Height) -> Result<()> {
        let view = self.collect_view(height.next()..=snapshot.height)?;
        let heights = view.get_last_start().max(height.next().0)..snapshot.height.next().0;
        let end_key = get_account_key(AccountId(snapshot.accounts.len() as u32));
        view.visit_changes(end_key, heights.clone(), |key, change| {
            snapshot.undo_change(AccountId(key as u32), change);
        })?;
        let opened_count = view.sum_changes(ACCOUNT_COUNT_KEY, heights.clone())?;
        snapshot.undo_openings(opened_count as usize);
        snapshot.height = Height(heights.start).previous();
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
    /// Completes a rewind from `start_height`, by undoing what seals did to the quotas.
    /// `count_opened` gives the number of accounts opened between a height and the snapshot's.
    pub fn undo_seals(
        &mut self,
        epochs: &EpochHistory,
        start_height: Height,
        count_opened: impl Fn(Height) -> Result<usize>,
    ) -> Result<()> {
        let seals = epochs.list_all_seals();
        let count_through = |height| seals.partition_point(|seal| seal.header().height <= height);
        let (kept, undone) =
            seals[..count_through(start_height)].split_at(count_through(self.height));
        let new_member_count: usize =
            undone.iter().map(|undone| undone.seal.count_new_members()).sum();
        self.quotas.truncate(self.quotas.len() - new_member_count);
        for change in undone.iter().flat_map(|undone| undone.seal.list_quota_changes()) {
            let (member, genesis) = (change.member, epochs.genesis());
            let Some(quota) = self.quotas.get_mut(member.as_usize()) else { continue };
            let find_change = |earlier: &CertifiedSeal| {
                let mut changes = earlier.seal.list_quota_changes().into_iter();
                Some((
                    changes.rfind(|change| change.member == member)?.quota,
                    earlier.header().height,
                ))
            };
            let (granted, opened_count) = match kept.iter().rev().find_map(find_change) {
                Some((granted, height)) => (granted, count_opened(height)?),
                None => (
                    genesis.members.get(member.as_usize()).map_or(0, |entry| entry.account_quota),
                    self.accounts.len() - genesis.account_count as usize,
                ),
            };
            let opened = self.accounts.iter().rev().take(opened_count);
            *quota = granted - opened.filter(|account| account.owner == member).count() as u32;
        }
        Ok(())
    }

    /// Undoes consecutive certified `batches`, the last of which has the snapshot's height.
    pub fn undo_batches(
        &mut self,
        batches: impl Iterator<Item = Result<FinalizedBatch>>,
    ) -> Result<()> {
        let mut opened_count = 0;
        for finalized in batches {
            let finalized = finalized?;
            for (signed, &outcome) in
                finalized.batch.collect_operations().iter().zip(&finalized.outcomes)
            {
                for (account, change) in signed.operation.list_balance_changes(outcome) {
                    self.undo_change(account, change);
                }
                opened_count += usize::from(matches!(outcome, Outcome::Opened(_)));
            }
            self.height = self.height.previous();
        }
        self.undo_openings(opened_count);
        Ok(())
    }

    fn undo_change(&mut self, account: AccountId, change: i64) {
        let balance = &mut self.accounts[account.0 as usize].balance;
        balance.0 = balance.0.wrapping_sub(change as u64);
    }

    fn undo_openings(&mut self, opened_count: usize) {
        for account in self.accounts.drain(self.accounts.len() - opened_count..) {
            self.quotas[account.owner.as_usize()] += 1;
        }
    }
}
