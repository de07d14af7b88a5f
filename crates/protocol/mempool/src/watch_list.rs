//! The requests for whose delay this validator holds the leader responsible (rules R3 to R5).

use std::collections::{BTreeMap, HashSet};

use rand::{Rng, RngExt};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Batch, MemberIndex, SignedRequest, Throttle, Time, ValidatorIndex};

use crate::Mempool;
use crate::queue::get_size_class;
use crate::usage::{RANK_TOLERANCE, Usage, compute_cost};

/// Ordering this much of a member's other requests counts like ordering the watched one. So a member
/// cannot oblige the leader to order a different request for every follower.
const QUANTUM_COST: usize = 2 * MAX_REQUEST_OPERATIONS;
/// R5: the mean cost that a follower relays in its first attempt for a report, and the factor by
/// which that grows with each further one.
const RELAY_COST: usize = 6;
const RELAY_GROWTH: usize = 4;
/// R5: the attempts after which a request that this follower has never relayed is urgent.
const ROUTINE_RELAY_ATTEMPTS: u64 = 2;
/// R5: the number of attempts in one leader timeout.
const RELAY_ATTEMPTS_PER_TIMEOUT: u64 = 8;

/// Each watcher has at most one request watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Watcher {
    /// This validator, for the oldest request that a client of the member has submitted here.
    Local(MemberIndex),
    /// A peer, for its oldest overdue request or for a sample of the later ones.
    Peer { reporter: ValidatorIndex, is_sample: bool },
}

#[derive(Clone, Copy, Debug)]
pub struct WatchLimits {
    pub member_count: usize,
    pub leader_timeout_ms: u64,
    pub floor_operations_per_second: u64,
}

pub struct WatchList {
    watches: BTreeMap<Watcher, Watch>,
    relay_timer: Throttle,
    usage: Usage,
    limits: WatchLimits,
}

struct Watch {
    signed: SignedRequest,
    cost: usize,
    arrival_ms: u64,
    /// The time of arrival, plus the time that requests of a lower rank have excused.
    since_ms: u64,
    /// The cost of the member's requests that were ordered during the watch.
    ordered_cost: usize,
    relay_attempt_count: u64,
    is_relayed: bool,
}

impl WatchList {
    pub fn new(limits: WatchLimits) -> Self {
        let mut list = Self {
            watches: BTreeMap::new(),
            relay_timer: Throttle::default(),
            usage: Usage::default(),
            limits,
        };
        list.set_limits(limits);
        list
    }

    pub fn set_limits(&mut self, limits: WatchLimits) {
        self.limits = limits;
        self.usage.set_fair_share(limits.floor_operations_per_second, limits.member_count);
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    pub fn has_watch(&self, watcher: Watcher) -> bool {
        self.watches.contains_key(&watcher)
    }

    /// Watches `signed`, unless `watcher` has a watch.
    pub fn watch_request(&mut self, watcher: Watcher, signed: &SignedRequest, arrival_ms: u64) {
        self.watches.entry(watcher).or_insert_with(|| Watch::new(signed, arrival_ms));
    }

    /// Watches the oldest local request of `member`, unless the member has a local watch.
    pub fn watch_local(&mut self, mempool: &Mempool, member: MemberIndex) {
        if let Some((signed, arrival_ms)) = mempool.iterate_local(member).next() {
            self.watch_request(Watcher::Local(member), signed, arrival_ms);
        }
    }

    /// Charges `batch`, which `mempool` has appended. Returns the earliest time since which the
    /// leader owed something in it.
    pub fn append_batch(&mut self, now: Time, batch: &Batch, mempool: &Mempool) -> Option<u64> {
        let (mut ranks, mut member_costs) = (Vec::new(), BTreeMap::<_, usize>::new());
        for SignedRequest { request, .. } in &batch.requests {
            let (member, cost) = (request.key.member, compute_cost(request));
            // How long the request has waited is unknown, so this is the lowest rank that it can have.
            ranks.push((self.usage.compute_rank(now, member, cost, 0), cost));
            *member_costs.entry(member).or_default() += cost;
            self.usage.charge_request(now, request);
        }
        let keys: HashSet<_> = batch.requests.iter().map(|signed| signed.request.key).collect();
        let sum_costs = create_cumulative_sum(ranks);
        let mut earliest_ms = None;
        for (watcher, mut watch) in std::mem::take(&mut self.watches) {
            let key = watch.signed.request.key;
            watch.ordered_cost += member_costs.get(&key.member).unwrap_or(&0);
            let excused_ms = self.compute_excused_ms(now, &watch, &sum_costs);
            watch.since_ms = (watch.since_ms + excused_ms).min(now.monotonic_ms);
            if !keys.contains(&key) && watch.ordered_cost < QUANTUM_COST {
                self.watches.insert(watcher, watch);
                continue;
            }
            earliest_ms = Some(earliest_ms.unwrap_or(u64::MAX).min(watch.since_ms));
            if watcher == Watcher::Local(key.member)
                && let Some((signed, arrival_ms)) = mempool.iterate_local(key.member).next()
            {
                let (since_ms, ordered_cost) = match watch.ordered_cost {
                    QUANTUM_COST.. => (now.monotonic_ms, 0),
                    cost => (watch.since_ms.max(arrival_ms), cost),
                };
                let next = Watch { since_ms, ordered_cost, ..Watch::new(signed, arrival_ms) };
                self.watches.insert(watcher, next);
            }
        }
        earliest_ms
    }

    /// Ends the watches of requests that the leader cannot order, and starts those of members whose
    /// requests a reverted batch has returned. A new watch counts from `now`.
    pub fn refresh_watches(&mut self, now: Time, mempool: &Mempool) {
        self.watches.retain(|_, watch| mempool.is_orderable(now, &watch.signed.request));
        for member in mempool.iterate_members() {
            let (watcher, mut local) = (Watcher::Local(member), mempool.iterate_local(member));
            if !self.has_watch(watcher)
                && let Some((signed, _)) = local.next()
            {
                self.watch_request(watcher, signed, now.monotonic_ms);
            }
        }
    }

    /// A new leader has seen none of the requests yet.
    pub fn restart_watches(&mut self, now: Time) {
        for watch in self.watches.values_mut() {
            (watch.arrival_ms, watch.since_ms) = (now.monotonic_ms, now.monotonic_ms);
            (watch.relay_attempt_count, watch.is_relayed) = (0, false);
        }
    }

    /// The earliest time since which the leader owes a request.
    pub fn get_earliest_ms(&self) -> Option<u64> {
        self.watches.values().map(|watch| watch.since_ms).min()
    }

    /// Each member with a local watch, the time since which it is owed, and its time of arrival.
    pub fn iterate_local(&self) -> impl Iterator<Item = (MemberIndex, u64, u64)> {
        self.watches.iter().map_while(|(watcher, watch)| match *watcher {
            Watcher::Local(member) => Some((member, watch.since_ms, watch.arrival_ms)),
            Watcher::Peer { .. } => None,
        })
    }

    /// R5: the reported requests to forward now, because their reporter may have told everyone but
    /// the leader. All followers hold them, so each forwards a large one only with a low probability.
    /// `may_relay` receives each candidate, and whether it is urgent.
    pub fn take_relays(
        &mut self,
        now: Time,
        rng: &mut impl Rng,
        mut may_relay: impl FnMut(&SignedRequest, bool) -> bool,
    ) -> Vec<SignedRequest> {
        let WatchLimits { member_count, leader_timeout_ms, .. } = self.limits;
        let mut requests = Vec::new();
        // One message carries all that are due, or the leader would get one per report and follower.
        if !self.relay_timer.try_acquire(now, leader_timeout_ms / RELAY_ATTEMPTS_PER_TIMEOUT) {
            return requests;
        }
        for (watcher, watch) in &mut self.watches {
            let due_ms = watch.relay_attempt_count * leader_timeout_ms / RELAY_ATTEMPTS_PER_TIMEOUT;
            if matches!(watcher, Watcher::Peer { .. }) && now.since(watch.since_ms) >= due_ms {
                let mean_cost = RELAY_COST
                    .saturating_mul(RELAY_GROWTH.saturating_pow(watch.relay_attempt_count as u32));
                watch.relay_attempt_count += 1;
                let is_urgent =
                    watch.relay_attempt_count > ROUTINE_RELAY_ATTEMPTS && !watch.is_relayed;
                // With few followers, each one is needed.
                if rng.random_range(0..watch.cost.min(2 * member_count)) < mean_cost
                    && may_relay(&watch.signed, is_urgent)
                {
                    watch.is_relayed = true;
                    requests.push(watch.signed.clone());
                }
            }
        }
        requests
    }

    /// R3: the time that the floor throughput needs for the requests that an honest leader might put
    /// before the watched one. A request within its member's fair share is never excused.
    fn compute_excused_ms(
        &self,
        now: Time,
        watch: &Watch,
        sum_costs: impl Fn(u64) -> usize,
    ) -> u64 {
        // An honest leader has the request after one timeout at the latest.
        let since_ms = watch.arrival_ms + self.limits.leader_timeout_ms;
        let compute_rank =
            |cost| self.usage.compute_rank(now, watch.signed.request.key.member, cost, since_ms);
        if compute_rank(watch.cost) <= self.usage.get_fair_rank() {
            return 0;
        }
        let max_rank = RANK_TOLERANCE * compute_rank(get_size_class(watch.cost)) as f64;
        1000 * sum_costs(max_rank as u64) as u64 / self.limits.floor_operations_per_second.max(1)
    }
}

impl Watch {
    fn new(signed: &SignedRequest, arrival_ms: u64) -> Self {
        Self {
            signed: signed.clone(),
            cost: compute_cost(&signed.request),
            arrival_ms,
            since_ms: arrival_ms,
            ordered_cost: 0,
            relay_attempt_count: 0,
            is_relayed: false,
        }
    }
}

/// Returns a function that sums the costs of all ranks up to its argument.
fn create_cumulative_sum(mut ranks: Vec<(u64, usize)>) -> impl Fn(u64) -> usize {
    ranks.sort_unstable();
    (1..ranks.len()).for_each(|index| ranks[index].1 += ranks[index - 1].1);
    move |max_rank| {
        let count = ranks.partition_point(|&(rank, _)| rank <= max_rank);
        ranks[..count].last().map_or(0, |&(_, sum)| sum)
    }
}
