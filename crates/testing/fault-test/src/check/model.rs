//! The reference ledger, in the types of the HTTP API.

use silverbrook_api::AccountTable;
use silverbrook_reference_ledger::ReferenceLedger;
use silverbrook_types::{Account, AccountId, Outcome, Request};

pub struct Model(pub ReferenceLedger);

impl Model {
    pub fn new(table: &AccountTable) -> Self {
        Self(ReferenceLedger { accounts: table.accounts.clone(), quotas: table.quotas.clone() })
    }

    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.0.accounts.get(id.0 as usize).copied()
    }

    pub fn build_table(&self) -> AccountTable {
        let ReferenceLedger { accounts, quotas } = self.0.clone();
        AccountTable { accounts, quotas }
    }

    pub fn execute_request(&mut self, request: &Request) -> Vec<Outcome> {
        let outcomes = self.0.execute_operations(&request.iterate_operations().collect::<Vec<_>>());
        outcomes.into_iter().map(Outcome::from).collect()
    }
}
