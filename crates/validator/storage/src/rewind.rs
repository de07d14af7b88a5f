//! All balances at a past height, from those at a later one and the index.

use silverbrook_types::{AccountId, Height};

use crate::index::{ACCOUNT_COUNT_KEY, get_account_key};
use crate::{Result, Snapshot, Storage};

impl Storage {
    /// Moves `snapshot` towards the lower `height`, by the heights of one index file. Call it until
    /// the snapshot has that height.
    pub fn rewind_snapshot(&self, snapshot: &mut Snapshot, height: Height) -> Result<()> {
        let view = self.collect_view(height.next()..=snapshot.height)?;
        let heights = view.get_last_start().max(height.next().0)..snapshot.height.next().0;
        let Snapshot { accounts, quotas, .. } = snapshot;
        let end_key = get_account_key(AccountId(accounts.len() as u32));
        view.visit_changes(end_key, heights.clone(), |key, change| {
            let balance = &mut accounts[key as usize].balance;
            balance.0 = balance.0.wrapping_sub(change as u64);
        })?;
        let opened_count = view.sum_changes(ACCOUNT_COUNT_KEY, heights.clone())? as usize;
        for account in accounts.drain(accounts.len() - opened_count..) {
            quotas[account.owner.as_usize()] += 1;
        }
        snapshot.height = Height(heights.start).previous();
        Ok(())
    }
}
