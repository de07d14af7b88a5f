//! A leg with the amount 0 would fail its linked group, so it is not sent.

use silverbrook_client::PredictedTransfer;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Amount, Call, Operation, Outcome};

/// The legs that a call has lost. Each has its index in the caller's list, and the index among the sent
/// legs of another leg of its group.
#[derive(Default)]
pub struct ZeroLegs(Vec<(usize, usize)>);

impl ZeroLegs {
    /// A group whose amounts are all 0 stays, and is `invalid`. So does one that lacks its last leg.
    /// A call of too many operations stays whole, and is refused.
    pub fn remove_from(call: &mut Call) -> Self {
        if call.operations.len() > MAX_REQUEST_OPERATIONS {
            return Self::default();
        }
        let is_zero = |leg: &Operation| leg.get_debit().is_some_and(|it| it.amount == Amount(0));
        let is_linked = |leg: &Operation| leg.get_debit().is_some_and(|it| it.linked);
        let (mut zero_legs, mut start) = (Vec::new(), 0);
        for group in call.operations.split_inclusive_mut(|leg| !is_linked(leg)) {
            let is_complete = group.last().is_some_and(|last| !is_linked(last));
            if let Some(last) = group.iter_mut().rfind(|leg| is_complete && !is_zero(leg)) {
                if let Operation::Transfer(transfer)
                | Operation::DelegatedTransfer { transfer, .. } = last
                {
                    transfer.linked = false;
                }
                let sent_index = start - zero_legs.len();
                let zeros = group.iter().zip(start..).filter(|(leg, _)| is_zero(leg));
                zero_legs.extend(zeros.map(|(_, index)| (index, sent_index)));
            }
            start += group.len();
        }
        if !zero_legs.is_empty() {
            let search = |index| zero_legs.binary_search_by_key(&index, |&(index, _)| index);
            let operations = std::mem::take(&mut call.operations).into_iter().enumerate();
            call.operations =
                operations.filter(|&(index, _)| search(index).is_err()).map(|it| it.1).collect();
            let references = std::mem::take(&mut call.references).into_iter();
            call.references = references
                .filter_map(|(index, text)| {
                    Some((index - search(index.into()).err()? as u16, text))
                })
                .collect();
        }
        Self(zero_legs)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `items` has one item per sent leg. `create_item` gets that of another leg of the group.
    pub fn insert_items<T>(&self, items: &mut Vec<T>, create_item: impl Fn(&T) -> T) {
        let created = self.0.iter().map(|&(index, peer)| (index, create_item(&items[peer])));
        Vec::from_iter(created).into_iter().for_each(|(index, item)| items.insert(index, item));
    }

    pub fn insert_predictions(&self, transfers: &mut Vec<PredictedTransfer>) {
        self.insert_items(transfers, |peer| PredictedTransfer {
            outcome: Self::get_outcome(peer.outcome == Outcome::Applied),
            shortfall: None,
        });
    }

    /// The outcome that is reported for a leg of zero.
    pub fn get_outcome(is_group_applied: bool) -> Outcome {
        if is_group_applied { Outcome::Applied } else { Outcome::LinkedFailed }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::Transfer;

    use super::*;

    /// A leg's reference is a text with its amount.
    fn create_call(legs: &[(u64, bool)]) -> Call {
        let mut call = Call::default();
        for &(amount, linked) in legs {
            let transfer = Transfer { amount: Amount(amount), linked, ..Transfer::default() };
            call.push_transfer(transfer, format!("leg {amount}").parse().unwrap());
        }
        call
    }

    #[test]
    fn zero_legs_leave_their_groups_intact_and_return_to_their_positions() {
        let groups: [&[_]; 5] = [
            &[(0, true), (1, true), (0, true), (2, true), (0, false)],
            &[(0, false)],
            &[(0, true), (0, false)],
            &[(0, true), (3, false)],
            &[(4, true), (0, true)],
        ];
        let mut call = create_call(&groups.concat());
        let zero_legs = ZeroLegs::remove_from(&mut call);
        let mut sent =
            [&[(1, true), (2, false)], groups[1], groups[2], &[(3, false)], groups[4]].concat();
        assert_eq!(call, create_call(&sent));
        zero_legs.insert_items(&mut sent, |peer| (10 * peer.0, false));
        let amounts = Vec::from_iter(sent.iter().map(|leg| leg.0));
        assert_eq!(amounts, [10, 1, 10, 2, 10, 0, 0, 0, 30, 3, 4, 0]);
    }
}
