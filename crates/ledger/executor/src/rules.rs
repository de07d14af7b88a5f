//! The ledger rules: which outcome each operation gets.

use std::hint::black_box;

use foldhash::{HashMap, HashMapExt};
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_BATCH_OPERATIONS};
use silverbrook_types::{
    Account, AccountId, Amount, MemberIndex, MemberOperation, RowOperation, RowOutcome, Transfer,
};

use crate::ExecutionError;

/// Checks the properties that ordering guarantees.
fn check_batch(operations: &[MemberOperation], member_count: usize) -> Result<(), ExecutionError> {
    if operations.len() > MAX_BATCH_OPERATIONS {
        return Err(ExecutionError::TooManyOperations { count: operations.len() });
    }
    for (index, operation) in operations.iter().enumerate() {
        let member = operation.member;
        if member.as_usize() >= member_count {
            return Err(ExecutionError::UnknownMember { index, member, member_count });
        }
        let continues_group =
            |next: &MemberOperation| matches!(next.operation, RowOperation::Transfer(_));
        if is_linked(operation) && !operations.get(index + 1).is_some_and(continues_group) {
            return Err(ExecutionError::MalformedLink { index });
        }
    }
    Ok(())
}

/// Returns the outcomes of a batch on the state with `accounts` and `quotas`.
pub(crate) fn evaluate_batch(
    accounts: &[Account],
    quotas: &[u32],
    operations: &[MemberOperation],
) -> Result<Vec<RowOutcome>, ExecutionError> {
    check_batch(operations, quotas.len())?;
    preload_accounts(accounts, operations);
    let mut overlay = Overlay {
        previous_accounts: accounts,
        accounts: HashMap::with_capacity(2 * operations.len()),
        quotas: quotas.to_vec(),
        account_count: accounts.len() as u32,
        group_undo: Vec::new(),
    };
    let mut outcomes = Vec::with_capacity(operations.len());
    for group in operations.split_inclusive(|operation| !is_linked(operation)) {
        overlay.evaluate_group(group, &mut outcomes);
    }
    Ok(outcomes)
}

/// Loads the accounts into the cache in a short loop, whose cache misses overlap.
fn preload_accounts(accounts: &[Account], operations: &[MemberOperation]) {
    for operation in operations {
        if let RowOperation::Transfer(Transfer { from, to, .. }) = operation.operation {
            black_box(
                [from, to].map(|id| accounts.get(id.0 as usize).map(|account| account.owner)),
            );
        }
    }
}

fn is_linked(operation: &MemberOperation) -> bool {
    matches!(operation.operation, RowOperation::Transfer(Transfer { linked: true, .. }))
}

/// The changes of the batch so far, over the state before it.
struct Overlay<'a> {
    previous_accounts: &'a [Account],
    accounts: HashMap<AccountId, Account>,
    quotas: Vec<u32>,
    account_count: u32,
    /// The previous content of each account that the current group wrote.
    group_undo: Vec<(AccountId, Account)>,
}

impl Overlay<'_> {
    fn evaluate_group(&mut self, group: &[MemberOperation], outcomes: &mut Vec<RowOutcome>) {
        let start = outcomes.len();
        self.group_undo.clear();
        for (index, &MemberOperation { member, operation }) in group.iter().enumerate() {
            let result = match operation {
                RowOperation::Transfer(transfer) => self.apply_transfer(member, transfer),
                RowOperation::OpenAccount => self.open_account(member),
            };
            match result {
                Ok(outcome) => outcomes.push(outcome),
                Err(rejection) => {
                    self.accounts.extend(self.group_undo.drain(..).rev());
                    outcomes.truncate(start);
                    outcomes.resize(start + group.len(), RowOutcome::LinkedFailed);
                    outcomes[start + index] = rejection;
                    return;
                }
            }
        }
    }

    fn apply_transfer(
        &mut self,
        member: MemberIndex,
        transfer: Transfer,
    ) -> Result<RowOutcome, RowOutcome> {
        let amount = transfer.amount.0;
        if amount == 0 || transfer.from == transfer.to {
            return Err(RowOutcome::Invalid);
        }
        let accounts = self.get_account(transfer.from).zip(self.get_account(transfer.to));
        let (from, to) = accounts.ok_or(RowOutcome::UnknownAccount)?;
        if from.owner != member {
            return Err(RowOutcome::NotOwner);
        }
        let remainder = from.balance.0.checked_sub(amount).ok_or(RowOutcome::InsufficientFunds)?;
        self.group_undo.extend([(transfer.from, from), (transfer.to, to)]);
        self.accounts.insert(transfer.from, Account { balance: Amount(remainder), ..from });
        // The sum of all balances is below 2^63, so this cannot overflow.
        self.accounts.insert(transfer.to, Account { balance: Amount(to.balance.0 + amount), ..to });
        Ok(RowOutcome::Applied)
    }

    fn open_account(&mut self, member: MemberIndex) -> Result<RowOutcome, RowOutcome> {
        // Under circuit 1 a full tree implies that every quota is zero.
        if self.account_count == MAX_ACCOUNTS {
            return Err(RowOutcome::QuotaExceeded);
        }
        let quota = &mut self.quotas[member.as_usize()];
        *quota = quota.checked_sub(1).ok_or(RowOutcome::QuotaExceeded)?;
        let id = AccountId(self.account_count);
        self.account_count += 1;
        self.accounts.insert(id, Account { owner: member, balance: Amount(0) });
        Ok(RowOutcome::Opened(id))
    }

    fn get_account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(&id).or_else(|| self.previous_accounts.get(id.0 as usize)).copied()
    }
}
