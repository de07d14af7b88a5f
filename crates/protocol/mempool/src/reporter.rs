//! Finds the requests of this validator's clients that the leader has passed over (rule R3).

use std::collections::{BTreeMap, HashMap};

use silverbrook_types::{Batch, MemberIndex, RequestKey, SignedRequest, Throttle, Time};

use crate::decaying_sum::DecayingSum;
use crate::report::MAX_WATCHES_PER_REPORTER;
use crate::{Deadlines, RequestHistory, compute_cost};

const SCAN_INTERVAL_MS: u64 = 20;
/// The leader is busy while it orders the sum of all fair shares, or this cost per second.
const MAX_BUSY_COST_PER_SECOND: u64 = 24_000;
const BUSY_PERIOD_MS: u64 = 500;
/// A run of unfair treatment ends after this many deadlines without any.
const RUN_GAP_DEADLINES: u64 = 2;

pub struct Reporter {
    own_member: MemberIndex,
    scan_timer: Throttle,
    report_timer: Throttle,
    /// The requests that the current leader's watchers have been sent, each with the reading of its
    /// clock at which rule R5 should have replaced it.
    reported_keys: HashMap<RequestKey, u64>,
    is_unheard: bool,
    /// What was ordered lately, on the leader's clock: in all, and per second of each member.
    total_cost: DecayingSum<BUSY_PERIOD_MS>,
    member_rates: HashMap<MemberIndex, DecayingSum<1000>>,
    /// The first and last times of the latest run of unfair treatment, on the leader's clock.
    unfair_run_ms: Option<(u64, u64)>,
}

/// An unfinalized request of a client.
#[derive(Clone, Copy)]
pub struct HeldRequest<'a> {
    pub signed: &'a SignedRequest,
    pub cost: usize,
    /// The member's backlog at the arrival, this request included.
    pub backlog_cost: usize,
    /// The arrival, on the leader's clock.
    pub clock_ms: u64,
    /// The time that collectors may have cost it. It is reported regardless, but shows no unfair leader.
    pub merge_delay_ms: u64,
    pub is_ordered: bool,
}

impl Reporter {
    pub fn new(own_member: MemberIndex) -> Self {
        let (scan_timer, report_timer, reported_keys, total_cost, member_rates) =
            Default::default();
        Self {
            own_member,
            scan_timer,
            report_timer,
            reported_keys,
            is_unheard: false,
            total_cost,
            member_rates,
            unfair_run_ms: None,
        }
    }

    pub fn start_term(&mut self) {
        self.reported_keys.clear();
        self.unfair_run_ms = None;
    }

    pub fn record_ordered(&mut self, now: Time, batch: &Batch, deadlines: &Deadlines) {
        let time = deadlines.clock.read_time(now);
        for SignedRequest { request, .. } in &batch.requests {
            let cost = compute_cost(request);
            self.total_cost.add_cost(time, cost);
            self.member_rates.entry(request.key.member).or_default().add_cost(time, cost);
        }
    }

    /// Whether the leader keeps passing over requests for which it has no excuse.
    pub fn is_leader_unfair(&self, now: Time, deadlines: &Deadlines) -> bool {
        let run_ms = self.find_unfair_run_ms(now, deadlines);
        run_ms.is_some_and(|(first_ms, last_ms)| {
            last_ms - first_ms >= deadlines.get_report_deadline_ms(0)
        })
    }

    /// Whether a report has had no effect for a leader timeout beyond its deadline. This validator's
    /// messages then do not arrive, and its clients are better off elsewhere.
    pub fn is_unheard(&self) -> bool {
        self.is_unheard
    }

    /// The requests to report to every validator. `held` is in the order of arrival.
    pub fn poll_report<'a>(
        &mut self,
        now: Time,
        held: impl Iterator<Item = HeldRequest<'a>> + Clone,
        history: &RequestHistory,
        deadlines: &Deadlines,
    ) -> Option<Vec<SignedRequest>> {
        if !self.scan_timer.try_acquire(now, SCAN_INTERVAL_MS) {
            return None;
        }
        let is_overdue = |held: &HeldRequest, cost| {
            deadlines.clock.get_passed_over_ms(now, held.clock_ms, held.is_ordered)
                >= deadlines.get_report_interval_ms(cost)
        };
        let old = held
            .clone()
            .take_while(|&held| is_overdue(&HeldRequest { is_ordered: false, ..held }, 0));
        let mut passed_over = old.filter(|held| is_overdue(held, 0));
        let time = deadlines.clock.read_time(now);
        let busy_rate = deadlines.total_share.min(MAX_BUSY_COST_PER_SECOND);
        let is_busy = self.total_cost.get_sum(time) as u64 >= busy_rate * BUSY_PERIOD_MS / 1000;
        // A member's backlog at other validators may be ahead of the request, so its rate counts too.
        let is_unfair = |held: HeldRequest| {
            let request = &held.signed.request;
            let rate = self.member_rates.get(&request.key.member);
            let is_served =
                || rate.is_some_and(|rate| 2 * rate.get_sum(time) as u64 >= deadlines.fair_share);
            let held = HeldRequest { clock_ms: held.clock_ms + held.merge_delay_ms, ..held };
            is_overdue(&held, 0)
                && (!is_busy || is_overdue(&held, held.backlog_cost) && !is_served())
                && history.is_outstanding(now, request)
        };
        if passed_over.clone().any(is_unfair) {
            let first_ms = self.find_unfair_run_ms(now, deadlines).map(|(first_ms, _)| first_ms);
            self.unfair_run_ms = Some((first_ms.unwrap_or(time.monotonic_ms), time.monotonic_ms));
        }
        self.is_unheard = passed_over.clone().any(|held| {
            let request = &held.signed.request;
            self.reported_keys.get(&request.key).is_some_and(|&deadline_ms| {
                deadlines.clock.get_passed_over_ms(now, deadline_ms, held.is_ordered)
                    >= deadlines.timeout_ms
            }) && history.is_outstanding(now, request)
        });
        let is_due = passed_over.any(|held| {
            self.is_reportable(&held, deadlines) && is_overdue(&held, held.backlog_cost)
        });
        (is_due && self.report_timer.try_acquire(now, 0))
            .then(|| self.create_report(now, held, deadlines))
            .filter(|requests| !requests.is_empty())
    }

    /// Takes requests that are not overdue yet too, so that a leader cannot delay them one by one.
    fn create_report<'a>(
        &mut self,
        now: Time,
        held: impl Iterator<Item = HeldRequest<'a>>,
        deadlines: &Deadlines,
    ) -> Vec<SignedRequest> {
        let mut queue_costs = BTreeMap::<_, usize>::new();
        let mut is_near_front = |held: &HeldRequest| {
            let queue_cost = queue_costs.entry(held.signed.request.key.member).or_default();
            std::mem::replace(queue_cost, *queue_cost + held.cost)
                < MAX_WATCHES_PER_REPORTER * deadlines.get_quantum()
        };
        let mut candidates: Vec<_> = held
            .filter(|held| is_near_front(held) && self.is_reportable(held, deadlines))
            .collect();
        let keys = candidates.iter().map(|held| held.signed.request.key);
        self.reported_keys =
            keys.filter_map(|key| Some((key, *self.reported_keys.get(&key)?))).collect();
        candidates.sort_by_key(|held| {
            let key = held.signed.request.key;
            (key.member != self.own_member, self.reported_keys.contains_key(&key))
        });
        let (mut requests, mut cost) = (Vec::new(), 0);
        for held in candidates {
            if cost > 0 && cost + held.cost > deadlines.get_quantum() {
                break;
            }
            cost += held.cost;
            requests.push(held.signed.clone());
        }
        let deadline_ms = deadlines.clock.read_ms(now) + deadlines.get_report_deadline_ms(cost);
        for signed in &requests {
            self.reported_keys.entry(signed.request.key).or_insert(deadline_ms);
        }
        self.report_timer = Throttle::after(now, deadlines.get_report_interval_ms(cost));
        requests
    }

    /// A guest's large request would delay the next report of the own member.
    fn is_reportable(&self, held: &HeldRequest, deadlines: &Deadlines) -> bool {
        held.signed.request.key.member == self.own_member || held.cost <= deadlines.get_quantum()
    }

    fn find_unfair_run_ms(&self, now: Time, deadlines: &Deadlines) -> Option<(u64, u64)> {
        let (time, gap_ms) =
            (deadlines.clock.read_time(now), RUN_GAP_DEADLINES * deadlines.get_deadline_ms());
        self.unfair_run_ms.filter(|&(_, last_ms)| time.since(last_ms) < gap_ms)
    }
}
