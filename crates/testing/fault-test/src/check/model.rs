//! The ledger rules on plain arrays. It shares no code with the validators' executor.

use silverbrook_api::AccountTable;
use silverbrook_loadgen::replay::{collect_balances, execute_transfer};
use silverbrook_types::{
    Account, AccountId, Amount, MemberIndex, Operation, Outcome, Request, Transfer,
};

pub struct Model {
    balances: Vec<u64>,
    owners: Vec<MemberIndex>,
    quotas: Vec<u32>,
}

impl Model {
    pub fn new(table: &AccountTable) -> Self {
        Self {
            balances: collect_balances(&table.accounts),
            owners: table.accounts.iter().map(|account| account.owner).collect(),
            quotas: table.quotas.clone(),
        }
    }

    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        let owner = *self.owners.get(id.0 as usize)?;
        Some(Account { owner, balance: Amount(self.balances[id.0 as usize]) })
    }

    pub fn build_table(&self) -> AccountTable {
        let accounts = (0..).map_while(|id| self.get_account(AccountId(id))).collect();
        AccountTable { accounts, quotas: self.quotas.clone() }
    }

    pub fn execute_request(&mut self, request: &Request) -> Vec<Outcome> {
        let (mut outcomes, mut group) = (Vec::new(), Vec::new());
        for &operation in &request.operations {
            match operation {
                Operation::OpenAccount => outcomes.push(self.open_account(request.key.member)),
                Operation::Transfer(transfer) => {
                    group.push(transfer);
                    if !transfer.linked {
                        outcomes.extend(self.execute_group(request.key.member, &group));
                        group.clear();
                    }
                }
            }
        }
        outcomes
    }

    fn open_account(&mut self, member: MemberIndex) -> Outcome {
        let Some(quota @ 1..) = self.quotas.get_mut(member.as_usize()) else {
            return Outcome::QuotaExceeded;
        };
        *quota -= 1;
        self.owners.push(member);
        self.balances.push(0);
        Outcome::Opened(AccountId(self.owners.len() as u32 - 1))
    }

    fn execute_group(&mut self, member: MemberIndex, group: &[Transfer]) -> Vec<Outcome> {
        for (index, &Transfer { from, to, amount, .. }) in group.iter().enumerate() {
            let is_owner = self.owners.get(from.0 as usize) == Some(&member);
            let outcome = execute_transfer(&mut self.balances, from, to, amount, is_owner);
            if outcome != Outcome::Applied {
                for applied in group[..index].iter().rev() {
                    self.balances[applied.to.0 as usize] -= applied.amount.0;
                    self.balances[applied.from.0 as usize] += applied.amount.0;
                }
                let mut outcomes = vec![Outcome::LinkedFailed; group.len()];
                outcomes[index] = outcome;
                return outcomes;
            }
        }
        vec![Outcome::Applied; group.len()]
    }
}
