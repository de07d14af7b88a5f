//! The owner of each account, which decides the feed that an incoming transfer belongs to.

use crate::{AccountId, Batch, LaneError, MemberIndex, RowOutcome};

/// No member has this index.
const UNKNOWN: MemberIndex = MemberIndex(u16::MAX);

/// An owner never changes, so a value that is complete at one height serves all earlier heights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountOwners(Vec<MemberIndex>);

impl AccountOwners {
    pub fn get_owner(&self, account: AccountId) -> Result<MemberIndex, LaneError> {
        let owner = self.0.get(account.0 as usize).copied().filter(|&owner| owner != UNKNOWN);
        owner.ok_or(LaneError::UnknownOwner(account))
    }

    /// Records the owners of the accounts from id 0 on.
    pub fn record_prefix(&mut self, owners: impl IntoIterator<Item = MemberIndex>) {
        owners.into_iter().zip(0..).for_each(|(owner, id)| self.set_owner(AccountId(id), owner));
    }

    /// Records the accounts that `batch` opened. `outcomes` must be proved or certified.
    pub fn record_opened(&mut self, batch: &Batch, outcomes: &[RowOutcome]) {
        let rows = batch.requests.iter().flat_map(|signed| signed.request.iterate_operations());
        for (row, outcome) in rows.zip(outcomes) {
            if let RowOutcome::Opened(account) = *outcome {
                self.set_owner(account, row.member);
            }
        }
    }

    fn set_owner(&mut self, account: AccountId, owner: MemberIndex) {
        let index = account.0 as usize;
        self.0.resize(self.0.len().max(index + 1), UNKNOWN);
        self.0[index] = owner;
    }
}

impl FromIterator<MemberIndex> for AccountOwners {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(owners: I) -> Self {
        Self(owners.into_iter().collect())
    }
}
