//! The ledger rules in their plainest form. It shares no code with the executor.

use silverbrook_types::{Account, AccountId, Amount, MemberOperation, Operation, Outcome};

#[derive(Clone, Debug)]
pub struct ReferenceModel {
    pub accounts: Vec<Account>,
    pub quotas: Vec<u32>,
}

impl ReferenceModel {
    pub fn execute_batch(&mut self, operations: &[MemberOperation]) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        let mut group = Vec::new();
        for operation in operations {
            group.push(operation);
            if !matches!(operation.operation, Operation::Transfer(transfer) if transfer.linked) {
                outcomes.extend(self.execute_group(&std::mem::take(&mut group)));
            }
        }
        outcomes
    }

    fn execute_group(&mut self, group: &[&MemberOperation]) -> Vec<Outcome> {
        let mut copy = self.clone();
        let mut outcomes: Vec<_> = group.iter().map(|op| copy.execute_operation(op)).collect();
        match outcomes.iter().position(|o| !matches!(o, Outcome::Applied | Outcome::Opened(_))) {
            None => *self = copy,
            Some(index) => {
                let rejection = outcomes[index];
                outcomes.fill(Outcome::LinkedFailed);
                outcomes[index] = rejection;
            }
        }
        outcomes
    }

    fn execute_operation(&mut self, operation: &MemberOperation) -> Outcome {
        let member = operation.member;
        let Operation::Transfer(transfer) = operation.operation else {
            if self.quotas[member.as_usize()] == 0 {
                return Outcome::QuotaExceeded;
            }
            self.quotas[member.as_usize()] -= 1;
            self.accounts.push(Account { owner: member, balance: Amount(0) });
            return Outcome::Opened(AccountId(self.accounts.len() as u32 - 1));
        };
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
            self.accounts[from].balance.0 -= transfer.amount.0;
            self.accounts[to].balance.0 += transfer.amount.0;
            Outcome::Applied
        }
    }
}
