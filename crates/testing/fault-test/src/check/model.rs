//! The reference ledger, in the types of the HTTP API.

use silverbrook_api::AccountTable;
use silverbrook_reference_ledger::{LedgerWithGrants, ReferenceLedger};
use silverbrook_types::{Account, AccountId};

pub struct Model(pub LedgerWithGrants);

impl Model {
    /// The ledger has no live grant.
    pub fn new(table: &AccountTable) -> Self {
        let AccountTable { accounts, quotas } = table.clone();
        Self(LedgerWithGrants::new(ReferenceLedger { accounts, quotas }))
    }

    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.0.ledger.accounts.get(id.0 as usize).copied()
    }

    pub fn build_table(&self) -> AccountTable {
        let ReferenceLedger { accounts, quotas } = self.0.ledger.clone();
        AccountTable { accounts, quotas }
    }
}
