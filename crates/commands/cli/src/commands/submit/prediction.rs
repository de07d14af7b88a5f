//! Predicts a file's outcomes from the current balances.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use itertools::Itertools;
use silverbrook_client::Client;
use silverbrook_executor::compute_outcomes;
use silverbrook_state::State;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    Account, AccountId, Height, MemberIndex, MemberOperation, Operation, Outcome, Transfer,
};

use super::payment::{Payment, split_into_requests};

/// Up to this many accounts are read one by one instead of with the whole table.
const MAX_SINGLE_READS: usize = 256;

pub struct Prediction {
    /// For each payment, when all execute in order.
    pub outcomes: Vec<Vec<Outcome>>,
    /// An account whose debits sum to more than its balance. Without one, no row can lack funds, so
    /// every order of the requests gives each row the same outcome.
    pub uncovered_account: Option<AccountId>,
}

type Accounts = Vec<(AccountId, Option<Account>)>;

pub async fn predict_outcomes(
    client: &Client,
    member: MemberIndex,
    payments: &[&Payment],
    timeout: Duration,
) -> anyhow::Result<Prediction> {
    let ids = iterate_transfers(payments).flat_map(|it| [it.from, it.to]).unique().collect_vec();
    let accounts: Accounts = if ids.len() <= MAX_SINGLE_READS {
        let reads = ids.iter().map(|&id| client.get_account(id, Height(0), timeout));
        try_join_all(reads).await?.iter().map(|read| (read.id(), read.account())).collect()
    } else {
        let table = client.get_all_accounts(Height(0), timeout).await?;
        ids.iter().map(|&id| (id, table.accounts().get(id.0 as usize).copied())).collect()
    };
    Ok(Prediction {
        uncovered_account: find_uncovered_account(&accounts, iterate_transfers(payments)),
        outcomes: execute_payments(accounts, member, payments)?,
    })
}

/// Executes on a state of only these accounts, renumbered so that the unknown ones come last.
fn execute_payments(
    mut accounts: Accounts,
    member: MemberIndex,
    payments: &[&Payment],
) -> anyhow::Result<Vec<Vec<Outcome>>> {
    accounts.sort_by_key(|(_, account)| account.is_none());
    let new_ids: HashMap<_, _> =
        accounts.iter().map(|(id, _)| *id).zip((0..).map(AccountId)).collect();
    let existing = accounts.iter().filter_map(|(_, account)| *account).collect();
    let mut state = State::new(existing, vec![0; MAX_MEMBERS])?;
    let mut outcomes_by_payment = Vec::new();
    for request in split_into_requests(payments.iter().copied()) {
        let operations = iterate_transfers(&request).map(|transfer| {
            let (from, to) = (new_ids[&transfer.from], new_ids[&transfer.to]);
            MemberOperation {
                member,
                operation: Operation::Transfer(Transfer { from, to, ..transfer }),
            }
        });
        let operations = operations.collect_vec();
        let outcomes = compute_outcomes(&state, &operations)?;
        state.apply_outcomes(&operations, &outcomes)?;
        let mut outcomes = outcomes.into_iter();
        outcomes_by_payment
            .extend(request.iter().map(|it| outcomes.by_ref().take(it.rows.len()).collect()));
    }
    Ok(outcomes_by_payment)
}

fn find_uncovered_account(
    accounts: &Accounts,
    mut transfers: impl Iterator<Item = Transfer>,
) -> Option<AccountId> {
    let balances = accounts.iter().filter_map(|&(id, account)| Some((id, account?.balance.0)));
    let mut balances: HashMap<_, _> = balances.collect();
    let uncovered = transfers.find(|transfer| {
        balances.get_mut(&transfer.from).is_some_and(|balance| {
            let is_overdrawn;
            (*balance, is_overdrawn) = balance.overflowing_sub(transfer.amount.0);
            is_overdrawn
        })
    });
    uncovered.map(|transfer| transfer.from)
}

fn iterate_transfers(payments: &[&Payment]) -> impl Iterator<Item = Transfer> {
    let operations = payments.iter().flat_map(|payment| &payment.call.operations);
    operations.filter_map(|it| {
        if let Operation::Transfer(transfer) = it { Some(*transfer) } else { None }
    })
}

#[cfg(test)]
mod tests {
    use silverbrook_types::Amount;

    use super::*;

    #[test]
    fn order_matters_once_debits_exceed_the_balance_even_if_credits_cover_them() {
        let accounts = [(0, 10), (1, 5)].map(|(id, balance)| {
            (AccountId(id), Some(Account { owner: MemberIndex(0), balance: Amount(balance) }))
        });
        let find_account = |rows: &[(u32, u32, u64)]| {
            let transfers = rows.iter().map(|&(from, to, amount)| {
                let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
                Transfer { from, to, amount, ..Transfer::default() }
            });
            find_uncovered_account(&accounts.to_vec(), transfers)
        };
        assert_eq!(find_account(&[(0, 1, 4), (1, 0, 5), (0, 1, 6), (7, 0, 99)]), None);
        assert_eq!(find_account(&[(0, 1, 10), (1, 0, 3), (1, 0, 3)]), Some(AccountId(1)));
        assert_eq!(find_account(&[(0, 1, 1), (0, 1, u64::MAX)]), Some(AccountId(0)));
    }
}
