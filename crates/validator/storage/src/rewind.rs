//! All balances at a past height, from those at a later one, and the index or archives.

use silverbrook_types::{AccountId, FinalizedBatch, Height, Outcome};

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
}

impl Snapshot {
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
