//! Bounds the first hedges that go to [`FAN_OUT`](crate::FAN_OUT) validators at once.
//!
//! With one hedge at a time, each faulty validator in a row costs a hedge delay. At the first hedge, a
//! client cannot yet tell such validators from a stalled or overloaded ledger, which copies slow down.
//! So only results refill the budget, and a stall of any length gets a fixed number of copies.

use std::time::Duration;

use crate::MIN_HEDGE_DELAY;

/// In operations: one full request.
const CAPACITY: usize = 1024;
/// The least cost of a request, because validators check each one's signature.
const MIN_COST: usize = CAPACITY / 8;
/// This many results pay for the fan-out of one request of their size.
const RESULTS_PER_FAN_OUT: usize = 16;

/// One member's budget, which starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyBudget {
    spent_cost: usize,
}

impl CopyBudget {
    pub fn record_result(&mut self, operation_count: usize) {
        let refund = operation_count.max(MIN_COST) / RESULTS_PER_FAN_OUT;
        self.spent_cost = self.spent_cost.saturating_sub(refund);
    }

    /// Returns whether a request fans out at its first hedge. `result_age` is the time since its member's
    /// last result: a recent one shows a validator that works.
    pub fn try_spend(&mut self, operation_count: usize, result_age: Duration) -> bool {
        let spent_cost = self.spent_cost + operation_count.max(MIN_COST);
        let is_allowed = result_age >= MIN_HEDGE_DELAY && spent_cost <= CAPACITY;
        if is_allowed {
            self.spent_cost = spent_cost;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_fan_outs(budget: &mut CopyBudget, operation_count: usize) -> usize {
        (0..100).filter(|_| budget.try_spend(operation_count, MIN_HEDGE_DELAY)).count()
    }

    #[test]
    fn only_results_refill_the_budget() {
        for (operation_count, expected) in [(1, 8), (300, 3), (1024, 1)] {
            let mut budget = CopyBudget::default();
            (0..100).for_each(|_| budget.record_result(operation_count));
            assert_eq!(count_fan_outs(&mut budget, operation_count), expected);
            (0..RESULTS_PER_FAN_OUT).for_each(|_| budget.record_result(operation_count));
            assert_eq!(count_fan_outs(&mut budget, operation_count), 1);
        }
    }

    #[test]
    fn member_with_a_recent_result_does_not_fan_out() {
        assert!(!CopyBudget::default().try_spend(1, MIN_HEDGE_DELAY / 2));
    }
}
