//! Flow control between a validator and the leader (rule R1). The chain is the acknowledgement.

use std::cmp::Reverse;

use silverbrook_types::Time;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS};

use crate::decaying_sum::DecayingSum;

/// The initial windows of all validators together.
const TOTAL_INITIAL_COST: usize = 8 * MAX_BATCH_OPERATIONS;
pub const MAX_WINDOW_COST: usize = 2 * MAX_BATCH_OPERATIONS;
/// Growth decays with this time constant, so a steady window holds this period's requests. It
/// exceeds the ordering deadline, or a leader within that could still throttle a busy member.
const GROWTH_PERIOD_MS: u64 = 1000;
/// A validator asks for credit at most once per this interval.
pub const CREDIT_INTERVAL_MS: u64 = 250;
/// The first credit of an idle leader is the largest window.
const MIN_CREDIT_SHARE_COUNT: usize = TOTAL_INITIAL_COST / MAX_WINDOW_COST;

/// The cost per second that a validator forwards for other members than its own. Their clients may
/// send the same requests to every validator.
pub fn get_guest_rate(validator_count: usize) -> u64 {
    const TOTAL_GUEST_COST_PER_SECOND: usize = 100 * MAX_BATCH_OPERATIONS;
    (TOTAL_GUEST_COST_PER_SECOND / validator_count) as u64
}

/// A validator's share of the initial windows.
pub fn get_initial_cost(validator_count: usize) -> usize {
    TOTAL_INITIAL_COST / validator_count
}

/// The leader's division of its unused room among the validators whose windows are full.
#[derive(Default)]
pub struct CreditPool {
    /// The credits whose requests may not have arrived yet.
    recent_count: DecayingSum<CREDIT_INTERVAL_MS>,
}

impl CreditPool {
    /// `None` if the credit would not hold one full request. The leader holds `own_cost` of the
    /// requester, and `queued_costs` of all validators.
    pub fn grant_credit(
        &mut self,
        now: Time,
        own_cost: usize,
        mut queued_costs: Vec<usize>,
    ) -> Option<usize> {
        let share_count = MIN_CREDIT_SHARE_COUNT + self.recent_count.get_sum(now) as usize;
        // The share if each of the `capped_count` longest queues counts only for one share.
        let compute_share = |capped_count: usize, uncapped_cost: usize| {
            TOTAL_INITIAL_COST.saturating_sub(uncapped_cost) / (share_count + capped_count)
        };
        let mut uncapped_cost = queued_costs.iter().sum();
        let mut cost = compute_share(0, uncapped_cost);
        // A longer queue does not delay a shorter one (rule R2), so it must not take that one's credit.
        queued_costs.sort_unstable_by_key(|&queued_cost| Reverse(queued_cost));
        for (queued_cost, capped_count) in queued_costs.into_iter().zip(1..) {
            uncapped_cost -= queued_cost;
            let share = compute_share(capped_count, uncapped_cost);
            cost = if share > own_cost { cost.max(share) } else { cost };
        }
        (cost >= MAX_REQUEST_OPERATIONS).then(|| {
            self.recent_count.add_cost(now, 1);
            cost
        })
    }
}

/// One member's requests between this validator and a batch.
#[derive(Default)]
pub struct SendWindow {
    in_flight_cost: usize,
    growth: DecayingSum<GROWTH_PERIOD_MS>,
}

impl SendWindow {
    /// The last request may exceed the window.
    pub fn is_open(&self, now: Time, initial_cost: usize) -> bool {
        self.in_flight_cost < MAX_WINDOW_COST.min(initial_cost + self.growth.get_sum(now) as usize)
    }

    pub fn in_flight_cost(&self) -> usize {
        self.in_flight_cost
    }

    pub fn record_sent(&mut self, cost: usize) {
        self.in_flight_cost += cost;
    }

    /// The leader no longer holds a request of `cost`.
    pub fn release(&mut self, cost: usize) {
        self.in_flight_cost -= cost;
    }

    /// The leader has room for `cost`. That decays like the rest of the growth.
    pub fn record_credit(&mut self, now: Time, cost: usize) {
        let growth_cost = self.growth.get_sum(now) as usize;
        self.growth.add_cost(now, cost.min(MAX_WINDOW_COST).saturating_sub(growth_cost));
    }

    pub fn record_ordered(&mut self, now: Time, cost: usize) {
        self.growth.add_cost(now, cost);
    }
}
