//! The ledger rules on plain arrays, against which the circuit tests, the simulator, `bench --verify`
//! and `fault-test` check their results.
//!
//! Invariant: it shares no logic with the executor or the circuits, and no validator runs it.

use silverbrook_types::{
    Account, AccountId, Amount, MemberIndex, MemberOperation, Operation, Outcome, Transfer,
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
    pub fn execute_operations(&mut self, operations: &[MemberOperation]) -> Vec<Outcome> {
        let ends_group = |signed: &MemberOperation| match signed.operation {
            Operation::Transfer(transfer) => !transfer.linked,
            Operation::OpenAccount => true,
        };
        operations.split_inclusive(ends_group).flat_map(|group| self.execute_group(group)).collect()
    }

    /// Executes `transfer` as if it were not linked.
    pub fn execute_transfer(&mut self, member: MemberIndex, transfer: Transfer) -> Outcome {
        let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
        if transfer.amount.0 == 0 || from == to {
            Outcome::Invalid
        } else if from.max(to) >= self.accounts.len() {
            Outcome::UnknownAccount
        } else if self.accounts[from].owner != member {
            Outcome::NotOwner
        } else if self.accounts[from].balance < transfer.amount {
            Outcome::InsufficientFunds
        } else {
            self.move_credits(transfer.from, transfer.to, transfer.amount);
            Outcome::Applied
        }
    }

    /// Applies all of `group`, or none of it.
    fn execute_group(&mut self, group: &[MemberOperation]) -> Vec<Outcome> {
        let (mut outcomes, mut applied) = (Vec::new(), Vec::new());
        for &MemberOperation { member, operation } in group {
            let outcome = match operation {
                Operation::Transfer(transfer) => self.execute_transfer(member, transfer),
                // It ends its group, so no later rejection undoes it.
                Operation::OpenAccount => self.open_account(member),
            };
            if !matches!(outcome, Outcome::Applied | Outcome::Opened(_)) {
                for &Transfer { from, to, amount, .. } in applied.iter().rev() {
                    self.move_credits(to, from, amount);
                }
                let mut rejections = vec![Outcome::LinkedFailed; group.len()];
                rejections[outcomes.len()] = outcome;
                return rejections;
            }
            applied.extend(operation.as_transfer().copied());
            outcomes.push(outcome);
        }
        outcomes
    }

    fn open_account(&mut self, member: MemberIndex) -> Outcome {
        let Some(quota @ 1..) = self.quotas.get_mut(member.as_usize()) else {
            return Outcome::QuotaExceeded;
        };
        *quota -= 1;
        self.accounts.push(Account { owner: member, balance: Amount(0) });
        Outcome::Opened(AccountId(self.accounts.len() as u32 - 1))
    }

    fn move_credits(&mut self, from: AccountId, to: AccountId, amount: Amount) {
        self.accounts[from.0 as usize].balance.0 -= amount.0;
        self.accounts[to.0 as usize].balance.0 += amount.0;
    }
}
