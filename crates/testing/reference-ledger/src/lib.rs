//! The ledger rules on plain arrays, against which the circuit tests, the simulator, `bench --verify`
//! and `fault-test` check their results.
//!
//! Invariant: it shares no logic with the executor or the circuits, and no validator runs it.

mod generator;
mod grants;

pub use generator::GrantGenerator;
pub use grants::LedgerWithGrants;
use silverbrook_types::{
    Account, AccountId, Amount, MemberIndex, MemberOperation, RowOperation, RowOutcome, Transfer,
};

/// The balances sum to at most `u64::MAX`, as those of a genesis do.
#[derive(Clone, Debug)]
pub struct ReferenceLedger {
    pub accounts: Vec<Account>,
    /// The number of accounts that each member may still open.
    pub quotas: Vec<u32>,
}

impl ReferenceLedger {
    /// Returns one outcome per operation. The last operation must not be a linked transfer.
    pub fn execute_operations(&mut self, operations: &[MemberOperation]) -> Vec<RowOutcome> {
        let ends_group = |signed: &MemberOperation| match signed.operation {
            RowOperation::Transfer(transfer) => !transfer.linked,
            RowOperation::OpenAccount => true,
        };
        operations.split_inclusive(ends_group).flat_map(|group| self.execute_group(group)).collect()
    }

    /// Executes `transfer` as if it were not linked.
    pub fn execute_transfer(&mut self, member: MemberIndex, transfer: Transfer) -> RowOutcome {
        let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
        if transfer.amount.0 == 0 || from == to {
            RowOutcome::Invalid
        } else if from.max(to) >= self.accounts.len() {
            RowOutcome::UnknownAccount
        } else if self.accounts[from].owner != member {
            RowOutcome::NotOwner
        } else if self.accounts[from].balance < transfer.amount {
            RowOutcome::InsufficientFunds
        } else {
            self.move_credits(transfer.from, transfer.to, transfer.amount);
            RowOutcome::Applied
        }
    }

    /// Applies all of `group`, or none of it.
    fn execute_group(&mut self, group: &[MemberOperation]) -> Vec<RowOutcome> {
        let (mut outcomes, mut applied) = (Vec::new(), Vec::new());
        for &MemberOperation { member, operation } in group {
            let outcome = match operation {
                RowOperation::Transfer(transfer) => self.execute_transfer(member, transfer),
                // It ends its group, so no later rejection undoes it.
                RowOperation::OpenAccount => self.open_account(member),
            };
            if !matches!(outcome, RowOutcome::Applied | RowOutcome::Opened(_)) {
                for &Transfer { from, to, amount, .. } in applied.iter().rev() {
                    self.move_credits(to, from, amount);
                }
                let mut rejections = vec![RowOutcome::LinkedFailed; group.len()];
                rejections[outcomes.len()] = outcome;
                return rejections;
            }
            match operation {
                RowOperation::Transfer(transfer) => applied.push(transfer),
                RowOperation::OpenAccount => {}
            }
            outcomes.push(outcome);
        }
        outcomes
    }

    fn open_account(&mut self, member: MemberIndex) -> RowOutcome {
        let Some(quota @ 1..) = self.quotas.get_mut(member.as_usize()) else {
            return RowOutcome::QuotaExceeded;
        };
        *quota -= 1;
        self.accounts.push(Account { owner: member, balance: Amount(0) });
        RowOutcome::Opened(AccountId(self.accounts.len() as u32 - 1))
    }

    fn move_credits(&mut self, from: AccountId, to: AccountId, amount: Amount) {
        self.accounts[from.0 as usize].balance.0 -= amount.0;
        self.accounts[to.0 as usize].balance.0 += amount.0;
    }
}
