//! Dry runs: what the ledger would do with a call of transfers, with every cause of a failure.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use silverbrook_api::{ErrorCode, GrantQuery, Problem};
use silverbrook_types::{
    Account, AccountId, Amount, Batch, GrantCondition, GrantFilter, GrantKey, GrantTable, Height,
    MemberIndex, Operation, Outcome, Request, RequestId, RequestKey, SignedRequest, Transfer,
};

use crate::{Client, ClientError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prediction {
    /// The height of the balances and grants.
    pub height: Height,
    pub transfers: Vec<PredictedTransfer>,
}

/// The ledger names only the first rejection in a linked group. A prediction names each one, as if the
/// earlier ones had been covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PredictedTransfer {
    pub outcome: Outcome,
    /// With `InsufficientFunds`: what the debited account lacks.
    pub shortfall: Option<Amount>,
}

type Accounts = HashMap<AccountId, Account>;

impl Client {
    /// Predicts one call of `signer`. Each of `operations` must be a transfer, or a delegated one.
    pub async fn predict_transfers(
        &self,
        signer: MemberIndex,
        operations: &[Operation],
        min_height: Height,
        timeout: Duration,
    ) -> Result<Prediction, ClientError> {
        let key = RequestKey { member: signer, id: RequestId::default() };
        let request = Request::new(key, 0, operations.into());
        self.confirm_form(&request).await?;
        let members = &self.epochs().get_latest().members;

        let debits = operations
            .iter()
            .map(|operation| Some((*operation.get_debit()?, operation.create_row(signer).member)));
        let debits: Vec<_> = debits.collect::<Option<_>>().ok_or_else(|| {
            ClientError::Refused(Problem::new(ErrorCode::Malformed, "expected only transfers"))
        })?;
        let keys =
            debits.iter().map(|&(transfer, owner)| GrantKey { owner, account: transfer.from });
        let ids: BTreeSet<_> = debits.iter().flat_map(|(it, _)| [it.from, it.to]).collect();
        let (condition, limit) = (GrantCondition::Keys(keys.collect()), debits.len());
        let filter = GrantFilter { condition, start: GrantKey::default(), limit };
        let query = GrantQuery { filter, accounts: Some(Vec::from_iter(ids)) };
        let read = self.read_grants(query, min_height, timeout).await?;
        let closed = self.read_closed_accounts(&read.header, timeout).await?;

        // An honest quorum certifies only valid tables.
        let table = GrantTable::from_grants(&read.grants).unwrap_or_default();
        let batch = Batch::new(vec![SignedRequest { request, signature: Default::default() }]);
        let timestamp_ms = read.get_next_timestamp_ms();
        let decisions = table
            .decide_batch(members, read.header.height.next(), timestamp_ms, &batch)
            .unwrap_or_default();
        let legs = debits.into_iter().zip(0..).map(|((transfer, payer), index)| Leg {
            transfer,
            payer,
            denial: decisions.get_verdict(index).map(Outcome::from).or_else(|| {
                let is_valid = transfer.amount != Amount(0) && transfer.from != transfer.to;
                closed.find_denial(transfer.to).filter(|_| is_valid).map(Outcome::Denied)
            }),
        });
        let transfers = predict_legs(read.accounts, &Vec::from_iter(legs));
        Ok(Prediction { height: read.header.height, transfers })
    }
}

struct Leg {
    transfer: Transfer,
    payer: MemberIndex,
    denial: Option<Outcome>,
}

fn predict_legs(mut accounts: Accounts, legs: &[Leg]) -> Vec<PredictedTransfer> {
    let mut predictions = Vec::with_capacity(legs.len());
    for group in legs.split_inclusive(|leg| !leg.transfer.linked) {
        let ids = group.iter().flat_map(|leg| [leg.transfer.from, leg.transfer.to]);
        let previous: Vec<_> = ids.filter_map(|id| Some((id, *accounts.get(&id)?))).collect();
        let mut results: Vec<_> =
            group.iter().map(|leg| leg.force_transfer(&mut accounts)).collect();
        if results.iter().any(|result| result.outcome != Outcome::Applied) {
            accounts.extend(previous);
            let applied = results.iter_mut().filter(|result| result.outcome == Outcome::Applied);
            applied.for_each(|result| result.outcome = Outcome::LinkedFailed);
        }
        predictions.extend(results);
    }
    predictions
}

impl Leg {
    /// Credits the payee even after a rejection, so that its own later legs are not blamed.
    fn force_transfer(&self, accounts: &mut Accounts) -> PredictedTransfer {
        let (Transfer { from, to, amount, .. }, mut shortfall) = (self.transfer, None);
        let has_payee = accounts.contains_key(&to);
        let outcome = match (self.denial, accounts.get_mut(&from).filter(|_| has_payee)) {
            (Some(denial), _) => denial,
            _ if amount == Amount(0) || from == to => Outcome::Invalid,
            (_, None) => Outcome::UnknownAccount,
            (_, Some(account)) if account.owner != self.payer => Outcome::NotOwner,
            (_, Some(Account { balance, .. })) => {
                shortfall = (amount > *balance).then(|| Amount(amount.0 - balance.0));
                balance.0 = balance.0.saturating_sub(amount.0);
                shortfall.map_or(Outcome::Applied, |_| Outcome::InsufficientFunds)
            }
        };
        if let Some(Account { balance, .. }) = accounts.get_mut(&to).filter(|_| from != to) {
            balance.0 = balance.0.saturating_add(amount.0);
        }
        PredictedTransfer { outcome, shortfall }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::Denial;

    use super::*;

    #[test]
    fn prediction_names_each_defaulter_but_not_the_clearing_account() {
        let accounts = [0, 10, 10, 10].into_iter().zip(0..).map(|(balance, id)| {
            (AccountId(id), Account { owner: MemberIndex(id as u16), balance: Amount(balance) })
        });
        let no_grant = Outcome::Denied(Denial::NoGrant);
        let (legs, expected): (Vec<_>, Vec<_>) = [
            ((1, 0, 12, true), Outcome::InsufficientFunds, Some(2)),
            ((2, 0, 10, true), Outcome::LinkedFailed, None),
            ((3, 0, 5, true), no_grant, None),
            ((2, 0, 1, true), Outcome::InsufficientFunds, Some(1)),
            ((0, 3, 28, false), Outcome::LinkedFailed, None),
            // The failed group has changed nothing.
            ((1, 9, 10, false), Outcome::UnknownAccount, None),
            ((1, 0, 10, false), Outcome::Applied, None),
            ((0, 3, 11, false), Outcome::InsufficientFunds, Some(1)),
        ]
        .into_iter()
        .map(|((from, to, amount, linked), outcome, shortfall)| {
            let payer = MemberIndex(from as u16);
            let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
            let transfer = Transfer { from, to, amount, reference: 0, linked };
            let leg = Leg { transfer, payer, denial: Some(outcome).filter(|&it| it == no_grant) };
            (leg, PredictedTransfer { outcome, shortfall: shortfall.map(Amount) })
        })
        .unzip();
        assert_eq!(predict_legs(accounts.collect(), &legs), expected);
    }
}
