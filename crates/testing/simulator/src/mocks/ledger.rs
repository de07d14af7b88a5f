//! The reference ledger with a few accounts, no quotas and a cheap state root.

use silverbrook_reference_ledger::{LedgerWithGrants, ReferenceLedger};
use silverbrook_types::{
    Account, AccountId, AccountOwners, Amount, Batch, Digest, MemberIndex, RowOutcome, StateRoot,
};

/// Member `i` owns the accounts from `i * ACCOUNTS_PER_MEMBER` on.
pub const ACCOUNTS_PER_MEMBER: u32 = 2;
const OPENING_BALANCE: u64 = 1000;

#[derive(Clone)]
pub struct Ledger(ReferenceLedger);

impl Ledger {
    pub fn new(member_count: u16) -> Self {
        let create_accounts = |member| {
            let account = Account { owner: MemberIndex(member), balance: Amount(OPENING_BALANCE) };
            [account; ACCOUNTS_PER_MEMBER as usize]
        };
        let accounts = (0..member_count).flat_map(create_accounts).collect();
        Self(ReferenceLedger { accounts, quotas: Vec::new() })
    }

    pub fn list_owners(member_count: u16) -> AccountOwners {
        Self::new(member_count).0.accounts.iter().map(|account| account.owner).collect()
    }

    pub fn list_accounts(member: u16) -> Vec<AccountId> {
        let first_id = u32::from(member) * ACCOUNTS_PER_MEMBER;
        (first_id..first_id + ACCOUNTS_PER_MEMBER).map(AccountId).collect()
    }

    pub fn to_model(&self) -> LedgerWithGrants {
        LedgerWithGrants::new(self.0.clone())
    }

    pub fn compute_root(&self) -> StateRoot {
        let balances: Vec<_> = self.iterate_balances().collect();
        StateRoot(Digest::compute("simulated state", &balances).0)
    }

    pub fn is_supply_conserved(&self) -> bool {
        self.iterate_balances().sum::<u64>() == OPENING_BALANCE * self.0.accounts.len() as u64
    }

    pub fn execute_batch(&mut self, batch: &Batch) -> Vec<RowOutcome> {
        self.0.execute_operations(&batch.collect_operations())
    }

    fn iterate_balances(&self) -> impl Iterator<Item = u64> {
        self.0.accounts.iter().map(|account| account.balance.0)
    }
}
