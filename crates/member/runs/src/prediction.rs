//! Predicts a file's outcomes from the current balances and locks.

use std::collections::{HashMap, HashSet};
use std::error::Error;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_client::{Client, ClosedAccounts};
use silverbrook_executor::compute_outcomes;
use silverbrook_state::State;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_MEMBERS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    Account, AccountId, Amount, Denial, Height, MemberIndex, MemberOperation, Outcome,
    RowOperation, Transfer,
};

use crate::client_ledger::read_accounts;
use crate::error::Result;
use crate::payment::Payment;
use crate::{AccountRead, Ledger, PaymentFile, RunError};

pub(crate) struct Prediction {
    /// For each row of the file, when the unpaid ones execute in order.
    pub outcomes: Vec<Outcome>,
    /// Whether each account's balance covers all its debits, so that no row can lack funds.
    pub is_order_independent: bool,
}

type Accounts = Vec<(AccountId, Option<Account>)>;

/// The accounts that an earlier prediction has read, which may have taken the table of all accounts. No
/// outcome depends on the balance of an account that is only credited, so only payers are read again.
#[derive(Default)]
pub struct PayeeCache(HashMap<AccountId, Account>);

impl PayeeCache {
    /// The accounts of `transfers` that must be read.
    fn list_missing_ids(&self, transfers: &[Transfer]) -> Vec<AccountId> {
        let payees = transfers.iter().map(|it| it.to).filter(|id| !self.0.contains_key(id));
        payees.chain(transfers.iter().map(|it| it.from)).sorted_unstable().dedup().collect()
    }

    /// Adds `accounts`, which were read for `ids`, and returns those with the ones that were cached.
    fn merge_accounts(&mut self, ids: &[AccountId], accounts: Vec<Option<Account>>) -> Accounts {
        let mut merged: Accounts = ids.iter().copied().zip(accounts).collect();
        self.0.extend(merged.iter().filter_map(|&(id, account)| Some((id, account?))));
        let cached = self.0.iter().filter(|(id, _)| ids.binary_search(id).is_err());
        merged.extend(cached.map(|(&id, &account)| (id, Some(account))));
        merged
    }
}

/// The outcome of each row if `member` sent all of `file`, from balances at `min_height` or later.
pub async fn predict_file(
    client: &Client,
    member: MemberIndex,
    file: &PaymentFile,
    payees: &mut PayeeCache,
    min_height: Height,
    timeout: Duration,
) -> Result<Vec<Outcome>> {
    let transfers = file.rows.iter().map(|row| row.transfer).collect_vec();
    let ids = payees.list_missing_ids(&transfers);
    let AccountRead { accounts, locked_ids, closed } =
        read_accounts(client, member, &ids, min_height, timeout).await?;
    execute_transfers(
        payees.merge_accounts(&ids, accounts),
        &locked_ids,
        &closed,
        member,
        &transfers,
    )
    .map_err(|error| RunError::Prediction(error.to_string()))
}

pub(crate) async fn predict_outcomes(
    ledger: &impl Ledger,
    file: &PaymentFile,
    unpaid: &[&Payment],
    payees: &mut PayeeCache,
) -> Result<Prediction> {
    let row_indices = unpaid.iter().flat_map(|payment| payment.rows.clone());
    let transfers = row_indices.clone().map(|index| file.rows[index].transfer).collect_vec();
    let ids = payees.list_missing_ids(&transfers);
    let AccountRead { accounts, locked_ids, closed } = ledger.read_accounts(&ids).await?;
    let accounts = payees.merge_accounts(&ids, accounts);
    let is_order_independent = are_debits_covered(&accounts, &transfers);
    let predicted = execute_transfers(accounts, &locked_ids, &closed, ledger.member(), &transfers)
        .map_err(|error| RunError::Prediction(error.to_string()))?;
    let mut outcomes = vec![Outcome::Applied; file.rows.len()];
    row_indices.zip(predicted).for_each(|(index, outcome)| outcomes[index] = outcome);
    Ok(Prediction { outcomes, is_order_independent })
}

/// Executes on a state of only these accounts, renumbered so that the unknown ones come last.
fn execute_transfers(
    mut accounts: Accounts,
    locked_ids: &HashSet<AccountId>,
    closed: &ClosedAccounts,
    member: MemberIndex,
    transfers: &[Transfer],
) -> Result<Vec<Outcome>, Box<dyn Error>> {
    accounts.sort_by_key(|(_, account)| account.is_none());
    let new_ids: HashMap<_, _> =
        accounts.iter().map(|(id, _)| *id).zip((0..).map(AccountId)).collect();
    let existing = accounts.iter().filter_map(|(_, account)| *account).collect();
    let mut state = State::new(existing, vec![0; MAX_MEMBERS])?;
    let (mut outcomes, mut batch) = (Vec::new(), Vec::new());
    let find_denial = |&Transfer { from, to, amount, .. }: &Transfer| {
        let denial = locked_ids.contains(&from).then_some(Denial::AccountLocked);
        denial.or(closed.find_denial(to)).filter(|_| amount != Amount(0) && from != to)
    };
    for &transfer in transfers {
        let (from, to) = (new_ids[&transfer.from], new_ids[&transfer.to]);
        // As in a batch, a denied row has the amount 0, so that it fails its group.
        let amount = if find_denial(&transfer).is_some() { Amount(0) } else { transfer.amount };
        let operation = RowOperation::Transfer(Transfer { from, to, amount, ..transfer });
        batch.push(MemberOperation { member, operation });
        let is_full = batch.len() + MAX_REQUEST_OPERATIONS > MAX_BATCH_OPERATIONS;
        if (is_full && !transfer.linked) || outcomes.len() + batch.len() == transfers.len() {
            let batch_outcomes = compute_outcomes(&state, &batch)?;
            state.apply_outcomes(&batch, &batch_outcomes)?;
            outcomes.extend(batch_outcomes.into_iter().map(Outcome::from));
            batch.clear();
        }
    }
    for (outcome, transfer) in outcomes.iter_mut().zip(transfers) {
        if *outcome == Outcome::Invalid
            && let Some(denial) = find_denial(transfer)
        {
            *outcome = Outcome::Denied(denial);
        }
    }
    Ok(outcomes)
}

fn are_debits_covered(accounts: &Accounts, transfers: &[Transfer]) -> bool {
    let balances = accounts.iter().filter_map(|&(id, account)| Some((id, account?.balance.0)));
    let mut balances: HashMap<_, _> = balances.collect();
    transfers.iter().all(|transfer| {
        balances.get_mut(&transfer.from).is_none_or(|balance| {
            balance.checked_sub(transfer.amount.0).map(|rest| *balance = rest).is_some()
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_matters_once_debits_exceed_the_balance_even_if_credits_cover_them() {
        let accounts = [(0, 10), (1, 5)].map(|(id, balance)| {
            (AccountId(id), Some(Account { owner: MemberIndex(0), balance: Amount(balance) }))
        });
        let is_covered = |rows: &[(u32, u32, u64)]| {
            let transfers = rows.iter().map(|&(from, to, amount)| {
                let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
                Transfer { from, to, amount, ..Transfer::default() }
            });
            are_debits_covered(&accounts.to_vec(), &transfers.collect_vec())
        };
        assert!(is_covered(&[(0, 1, 4), (1, 0, 5), (0, 1, 6), (7, 0, 99)]));
        assert!(!is_covered(&[(0, 1, 10), (1, 0, 3), (1, 0, 3)]));
        assert!(!is_covered(&[(0, 1, 1), (0, 1, u64::MAX)]));
    }
}
