//! A small ledger of unlinked transfers, which is all that simulated clients submit.

use silverbrook_types::{
    AccountOwners, Batch, Digest, MemberIndex, Operation, Outcome, StateRoot, Transfer,
};

/// Member `i` owns the accounts from `i * ACCOUNTS_PER_MEMBER` on.
pub const ACCOUNTS_PER_MEMBER: u32 = 2;
const OPENING_BALANCE: u64 = 1000;

#[derive(Clone)]
pub struct Ledger {
    balances: Vec<u64>,
}

impl Ledger {
    pub fn new(member_count: u16) -> Self {
        let account_count = u32::from(member_count) * ACCOUNTS_PER_MEMBER;
        Self { balances: vec![OPENING_BALANCE; account_count as usize] }
    }

    pub fn list_owners(member_count: u16) -> AccountOwners {
        let repeat_owner = |member| [MemberIndex(member); ACCOUNTS_PER_MEMBER as usize];
        (0..member_count).flat_map(repeat_owner).collect()
    }

    pub fn compute_root(&self) -> StateRoot {
        StateRoot(Digest::compute("simulated state", &self.balances).0)
    }

    pub fn is_supply_conserved(&self) -> bool {
        self.balances.iter().sum::<u64>() == OPENING_BALANCE * self.balances.len() as u64
    }

    pub fn execute_batch(&mut self, batch: &Batch) -> Vec<Outcome> {
        let outcomes = batch.collect_operations().into_iter().map(|it| match it.operation {
            Operation::Transfer(transfer) => self.execute_transfer(it.member, transfer),
            Operation::OpenAccount => Outcome::QuotaExceeded,
        });
        outcomes.collect()
    }

    fn execute_transfer(&mut self, member: MemberIndex, transfer: Transfer) -> Outcome {
        let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
        let amount = transfer.amount.0;
        if amount == 0 || from == to {
            Outcome::Invalid
        } else if from.max(to) >= self.balances.len() {
            Outcome::UnknownAccount
        } else if transfer.from.0 / ACCOUNTS_PER_MEMBER != u32::from(member.0) {
            Outcome::NotOwner
        } else if self.balances[from] < amount {
            Outcome::InsufficientFunds
        } else {
            self.balances[from] -= amount;
            self.balances[to] += amount;
            Outcome::Applied
        }
    }
}
