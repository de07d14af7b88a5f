//! The requests of a part's validators, which a collector sends the leader in one message (rule R6).

use std::collections::{BTreeMap, VecDeque};

use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{SignedRequest, Time, ValidatorIndex};

use crate::{Delivery, Source, compute_cost, sum_costs};

/// The validators of a part divide this cost per second. A larger flow is worth frames of its own.
const PART_COST_PER_SECOND: u64 = 64 * MAX_REQUEST_OPERATIONS as u64;
/// A collector sends at most one message per this interval.
const MERGE_INTERVAL_MS: u64 = 6;
/// A message takes requests until it has this cost.
const COST_PER_MESSAGE: usize = 2 * MAX_REQUEST_OPERATIONS;
/// Further requests are dropped, and their validators forward them directly.
const MAX_UNCHECKED_COST: usize = PART_COST_PER_SECOND as usize;

#[derive(Default)]
pub struct Merger {
    budgets: BTreeMap<ValidatorIndex, TokenBucket>,
    unchecked: VecDeque<Delivery<SignedRequest>>,
    unchecked_cost: usize,
    is_checking: bool,
    next_check_ms: u64,
}

/// The budget after `hop_count` hops. Each allows twice the previous rate, and four times the burst,
/// because a pause makes messages arrive together.
pub(crate) fn create_merge_budget(hop_count: u32) -> TokenBucket {
    let rate = PART_COST_PER_SECOND << hop_count;
    TokenBucket::new(rate, (rate / 2) << hop_count)
}

impl Merger {
    /// Returns false if `sender`, one of `part_size` validators, has exceeded its share.
    pub fn handle_requests(
        &mut self,
        now: Time,
        (sender, part_size): (ValidatorIndex, usize),
        requests: Vec<SignedRequest>,
    ) -> bool {
        let budget = self.budgets.entry(sender).or_insert_with(|| create_merge_budget(1));
        let total_cost = sum_costs(&requests);
        let is_within_share = budget.try_acquire(now.monotonic_ms, (total_cost * part_size) as u64);
        if is_within_share && self.unchecked_cost + total_cost <= MAX_UNCHECKED_COST {
            self.unchecked_cost += total_cost;
            self.unchecked.extend(requests.into_iter().map(|request| {
                let cost = compute_cost(&request.request);
                Delivery { sender, source: Source::Forward, cost, request }
            }));
        }
        is_within_share
    }

    /// The requests of the next message, whose signatures are to be checked. Answer with [`Self::finish_check`].
    pub fn start_check(&mut self, now: Time) -> Option<Vec<Delivery<SignedRequest>>> {
        self.get_next_check_ms().filter(|&next_ms| next_ms <= now.monotonic_ms)?;
        (self.is_checking, self.next_check_ms) = (true, now.monotonic_ms + MERGE_INTERVAL_MS);
        let (mut group, mut cost) = (Vec::new(), 0);
        while cost < COST_PER_MESSAGE
            && let Some(delivery) = self.unchecked.pop_front()
        {
            cost += delivery.cost;
            group.push(delivery);
        }
        self.unchecked_cost -= cost;
        Some(group)
    }

    pub fn finish_check(&mut self) {
        self.is_checking = false;
    }

    /// When [`Self::start_check`] has more, unless that takes another input.
    pub fn get_next_check_ms(&self) -> Option<u64> {
        (!self.is_checking && !self.unchecked.is_empty()).then_some(self.next_check_ms)
    }

    /// For a new term, or after the ban of `sender`.
    pub fn remove_requests(&mut self, is_removed: impl Fn(ValidatorIndex) -> bool) {
        self.unchecked.retain(|delivery| !is_removed(delivery.sender));
        self.unchecked_cost = self.unchecked.iter().map(|delivery| delivery.cost).sum();
    }
}
