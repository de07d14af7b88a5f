//! Each member's recent use of the ledger, from which the fair order of requests follows (rule R2).
//! It derives from the chain, so a follower knows what order an honest leader would choose.

use std::collections::BTreeMap;

use silverbrook_types::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS};
use silverbrook_types::{MemberIndex, Request, Time};

/// Usage decays exponentially with this time constant, so at a steady rate it is this period's cost.
pub const USAGE_PERIOD_MS: u64 = 500;
/// Leader and follower see a batch at different times, so their ranks differ by up to this factor.
pub const RANK_TOLERANCE: f64 = 1.25;
/// A request's envelope and signature cost as many bytes as this many transfers.
const REQUEST_COST: usize = 4;

/// The share of a batch's capacity that `request` takes, in operations.
pub fn compute_cost(request: &Request) -> usize {
    let extension_cost =
        request.count_extension_bytes() / (MAX_BATCH_EXTENSION_BYTES / MAX_BATCH_OPERATIONS);
    REQUEST_COST + request.operations.len() + extension_cost
}

#[derive(Default)]
pub struct Usage {
    /// Per member, its usage when its last request was ordered, and that monotonic time.
    members: BTreeMap<MemberIndex, (f64, u64)>,
    /// The cost per millisecond that every member is promised.
    fair_rate: f64,
}

impl Usage {
    pub fn set_fair_share(&mut self, floor_operations_per_second: u64, member_count: usize) {
        self.fair_rate = floor_operations_per_second as f64 / (1000 * member_count) as f64;
    }

    pub fn get_usage(&self, now: Time, member: MemberIndex) -> f64 {
        self.members.get(&member).map_or(0.0, |&(usage, ordered_ms)| {
            usage * (-(now.since(ordered_ms) as f64) / USAGE_PERIOD_MS as f64).exp()
        })
    }

    /// The position in the fair order, lowest first, of a request of `cost` whose member has had a
    /// backlog since `since_ms`. It is the usage that the request would cause, less the fair share
    /// that the member has not received while it waited.
    pub fn compute_rank(&self, now: Time, member: MemberIndex, cost: usize, since_ms: u64) -> u64 {
        let ordered_ms = self.members.get(&member).map_or(0, |&(_, ordered_ms)| ordered_ms);
        let deficit = self.fair_rate * now.since(since_ms.max(ordered_ms)) as f64;
        (self.get_usage(now, member) + (cost as f64 - deficit).max(0.0)) as u64
    }

    /// The highest rank of a request that is within its member's fair share.
    pub fn get_fair_rank(&self) -> u64 {
        (self.fair_rate * USAGE_PERIOD_MS as f64) as u64
    }

    pub fn charge_request(&mut self, now: Time, request: &Request) {
        let usage = self.get_usage(now, request.key.member) + compute_cost(request) as f64;
        self.members.insert(request.key.member, (usage, now.monotonic_ms));
    }
}
