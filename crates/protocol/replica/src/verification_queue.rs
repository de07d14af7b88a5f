//! Peers' requests that await a signature check, with a bound for each sender.

use std::collections::{BTreeMap, VecDeque};

use silverbrook_mempool::compute_cost;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{SignedRequest, ValidatorIndex};

use crate::job::Delivery;

const MAX_CONCURRENT_CHECKS: usize = 3;
/// A check takes deliveries until it has this many requests: about 5 ms of work.
const REQUESTS_PER_CHECK: usize = 256;
/// A sender's turn ends after this many requests.
const REQUESTS_PER_TURN: usize = 16;
/// The cost that may wait: the bound for all senders together, and the least for each.
const MAX_TOTAL_COST: usize = 64 * MAX_BATCH_OPERATIONS;
const MIN_COST_PER_SENDER: usize = MAX_BATCH_OPERATIONS;

type Unchecked = Delivery<Vec<SignedRequest>>;

pub struct VerificationQueue {
    /// Each sender's deliveries, and their cost.
    queues: BTreeMap<ValidatorIndex, (VecDeque<Unchecked>, usize)>,
    /// The senders of `queues`, in round-robin order.
    turns: VecDeque<ValidatorIndex>,
    max_cost_per_sender: usize,
    check_count: usize,
}

impl VerificationQueue {
    pub fn new(validator_count: usize) -> Self {
        let max_cost_per_sender = (MAX_TOTAL_COST / validator_count).max(MIN_COST_PER_SENDER);
        Self {
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            max_cost_per_sender,
            check_count: 0,
        }
    }

    /// Drops what exceeds the sender's bound. An honest sender repeats a request until it is ordered.
    pub fn push_delivery(&mut self, Delivery { sender, watcher, requests }: Unchecked) {
        let mut requests = requests.into_iter().peekable();
        while requests.peek().is_some() {
            let (deliveries, cost) = self.queues.entry(sender).or_insert_with(|| {
                self.turns.push_back(sender);
                Default::default()
            });
            if *cost >= self.max_cost_per_sender {
                return;
            }
            let requests: Vec<_> = requests.by_ref().take(REQUESTS_PER_TURN).collect();
            *cost += sum_costs(&requests);
            deliveries.push_back(Delivery { sender, watcher, requests });
        }
    }

    /// The deliveries of the next check, if one may start. Call `finish_check` when it ends.
    pub fn start_check(&mut self) -> Option<Vec<Unchecked>> {
        if self.check_count == MAX_CONCURRENT_CHECKS || self.turns.is_empty() {
            return None;
        }
        let (mut taken, mut request_count) = (Vec::new(), 0);
        while request_count < REQUESTS_PER_CHECK
            && let Some(sender) = self.turns.pop_front()
            && let Some((deliveries, cost)) = self.queues.get_mut(&sender)
            && let Some(delivery) = deliveries.pop_front()
        {
            request_count += delivery.requests.len();
            *cost -= sum_costs(&delivery.requests);
            taken.push(delivery);
            match deliveries.is_empty() {
                true => drop(self.queues.remove(&sender)),
                false => self.turns.push_back(sender),
            }
        }
        self.check_count += 1;
        Some(taken)
    }

    pub fn finish_check(&mut self) {
        self.check_count = self.check_count.saturating_sub(1);
    }

    pub fn remove_sender(&mut self, banned: ValidatorIndex) {
        self.queues.remove(&banned);
        self.turns.retain(|&sender| sender != banned);
    }
}

fn sum_costs(requests: &[SignedRequest]) -> usize {
    requests.iter().map(|signed| compute_cost(&signed.request)).sum()
}
