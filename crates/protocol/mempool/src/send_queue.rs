//! The order in which a validator's requests leave for the leader (rule R1).
//!
//! A *guest* is any member but the validator's own. Each member has its own window: the leader orders
//! a heavy member's requests late, so in a shared window they would block a light member's.

use std::collections::BTreeMap;

use silverbrook_peers::TokenBucket;
use silverbrook_types::{MemberIndex, Throttle, Time};

use crate::send_window::{
    CREDIT_INTERVAL_MS, MAX_WINDOW_COST, SendWindow, get_guest_rate, get_initial_cost,
};

pub struct SendQueue {
    own_member: MemberIndex,
    /// Of the own member's window. Guests share another, and once it is full, each has an equal part.
    initial_cost: usize,
    /// The cost of each unsent request, by member and sequence number. No inner map is empty.
    unsent: BTreeMap<MemberIndex, BTreeMap<u64, usize>>,
    windows: BTreeMap<MemberIndex, SendWindow>,
    /// The guests with a request in flight, and the cost of those requests.
    guest_count: usize,
    guest_cost: usize,
    guest_budget: TokenBucket,
    credit_timer: Throttle,
}

impl SendQueue {
    pub fn new(own_member: MemberIndex, validator_count: usize) -> Self {
        Self {
            own_member,
            initial_cost: get_initial_cost(validator_count),
            unsent: BTreeMap::new(),
            windows: BTreeMap::new(),
            guest_count: 0,
            guest_cost: 0,
            guest_budget: TokenBucket::new(get_guest_rate(validator_count), MAX_WINDOW_COST as u64),
            credit_timer: Throttle::default(),
        }
    }

    pub fn set_validator_count(&mut self, validator_count: usize) {
        Self { initial_cost: self.initial_cost, guest_budget: self.guest_budget, .. } =
            Self::new(self.own_member, validator_count);
    }

    pub fn insert_request(&mut self, member: MemberIndex, sequence: u64, cost: usize) {
        self.unsent.entry(member).or_default().insert(sequence, cost);
    }

    pub fn remove_request(&mut self, member: MemberIndex, sequence: u64) {
        let costs = self.unsent.entry(member).or_default();
        costs.remove(&sequence);
        if costs.is_empty() {
            self.unsent.remove(&member);
        }
    }

    /// The sequence number of the next request to send: the own member's oldest, or else the oldest
    /// of the guest that would have the least in flight with it.
    pub fn find_next(&self, now: Time) -> Option<u64> {
        let may_send_guests =
            self.guest_cost < MAX_WINDOW_COST && self.guest_budget.has_tokens(now.monotonic_ms);
        let candidates = self.unsent.iter().filter_map(|(&member, costs)| {
            let (is_guest, window) = (member != self.own_member, self.windows.get(&member));
            let is_shared = is_guest && self.guest_cost >= self.initial_cost;
            let sharing_count = if is_shared { self.guest_count.max(1) } else { 1 };
            let initial_cost = self.initial_cost.div_ceil(sharing_count);
            let (&sequence, cost) = costs.first_key_value()?;
            ((may_send_guests || !is_guest)
                && window.is_none_or(|window| window.is_open(now, initial_cost)))
            .then(|| (is_guest, window.map_or(0, SendWindow::in_flight_cost) + cost, sequence))
        });
        candidates.min().map(|(.., sequence)| sequence)
    }

    /// Whether to ask the leader for credit, because the own member has a request that its window holds back.
    pub fn poll_credit_request(&mut self, now: Time) -> bool {
        let is_full = |window: &SendWindow| {
            window.in_flight_cost() < MAX_WINDOW_COST && !window.is_open(now, self.initial_cost)
        };
        self.unsent.contains_key(&self.own_member)
            && self.windows.get(&self.own_member).is_some_and(is_full)
            && self.credit_timer.try_acquire(now, CREDIT_INTERVAL_MS)
    }

    pub fn record_credit(&mut self, now: Time, cost: usize) {
        self.windows.entry(self.own_member).or_default().record_credit(now, cost);
    }

    pub fn charge_guest_budget(&mut self, now: Time, member: MemberIndex, cost: usize) {
        if member != self.own_member {
            self.guest_budget.charge(now.monotonic_ms, cost as u64);
        }
    }

    pub fn record_sent(&mut self, member: MemberIndex, cost: usize) {
        let window = self.windows.entry(member).or_default();
        if member != self.own_member {
            self.guest_count += usize::from(window.in_flight_cost() == 0);
            self.guest_cost += cost;
        }
        window.record_sent(cost);
    }

    /// The leader no longer holds a request of `cost`.
    pub fn release_cost(&mut self, member: MemberIndex, cost: usize) {
        let window = self.windows.entry(member).or_default();
        window.release(cost);
        if member != self.own_member {
            self.guest_count -= usize::from(window.in_flight_cost() == 0);
            self.guest_cost -= cost;
        }
    }

    pub fn record_ordered(&mut self, now: Time, member: MemberIndex, cost: usize) {
        // A guest's request may be a copy that other validators forward too.
        let cost = if member == self.own_member { cost } else { cost.div_ceil(2) };
        self.windows.entry(member).or_default().record_ordered(now, cost);
    }
}
