//! The requests that peers have reported as overdue (rules R4 and R5).

use std::collections::{BTreeMap, VecDeque};

use silverbrook_types::{
    Committee, Complaint, MemberIndex, SignedRequest, Throttle, Time, ValidatorIndex,
};

use crate::report::{LIFETIME_DEADLINES, MAX_WATCHES_PER_REPORTER, ReportRateLimiter};
use crate::{Deadlines, ReportId, RequestHistory};

/// Watches are examined this many times per leader timeout, which bounds the rate of notices.
const POLLS_PER_TIMEOUT: u64 = 16;

/// The grace period while every validator has a backlog, in leader timeouts.
const MAX_GRACE_TIMEOUTS: u64 = 3;
/// Only large batches show a backlog, so it is also at most this many allowances.
const MAX_GRACE_ALLOWANCES: u64 = 8;
/// It falls by a millisecond in this many.
const GRACE_DECAY_DIVISOR: u64 = 2;

pub struct WatchList {
    validator_count: usize,
    max_faulty: usize,
    /// For each reporter, the last time at which the leader was seen to work on its reports.
    served_times_ms: BTreeMap<ValidatorIndex, u64>,
    /// The last peak of the grace period, and its time.
    grace_peak_ms: (u64, u64),
    limiters: BTreeMap<ValidatorIndex, ReportRateLimiter>,
    /// By reporter, oldest first.
    watches: BTreeMap<ValidatorIndex, VecDeque<Watch>>,
    /// The leader may pull a report for as long as a complaint about it counts. Each has the time of
    /// its last complaint.
    expired_reports: BTreeMap<ReportId, (u64, Vec<SignedRequest>)>,
    timer: Throttle,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct WatchActions {
    /// Reports that the leader may not have. Send it their ids.
    pub notices: Vec<ReportId>,
    /// Reports past their deadline, with their outstanding requests, once per time slot. Complain if the
    /// signatures are valid.
    pub expired: Vec<(ReportId, Vec<SignedRequest>)>,
}

struct Watch {
    id: ReportId,
    requests: Vec<SignedRequest>,
    /// The indexes of the `requests` that have been outstanding ever since the report arrived.
    outstanding: Vec<usize>,
    arrival_ms: u64,
    /// The end of the grace period, from which the leader has a whole deadline.
    start_ms: Option<u64>,
    has_sent_notice: bool,
    /// The time slot of the last complaint.
    complaint_slot: Option<u64>,
}

impl WatchList {
    pub fn new(committee: &Committee) -> Self {
        let (served_times_ms, grace_peak_ms, limiters, watches, timer) = Default::default();
        let (validator_count, max_faulty) = (committee.size(), committee.max_faulty());
        Self {
            validator_count,
            max_faulty,
            served_times_ms,
            grace_peak_ms,
            limiters,
            watches,
            expired_reports: BTreeMap::new(),
            timer,
        }
    }

    /// Rule R6: the further time for a leader that works on a general backlog.
    pub fn get_grace_ms(&self, now: Time) -> u64 {
        let (grace_ms, time_ms) = self.grace_peak_ms;
        grace_ms.saturating_sub(now.since(time_ms) / GRACE_DECAY_DIVISOR)
    }

    /// Returns false if the report exceeds the size or the rate that an honest validator keeps to.
    pub fn handle_report(
        &mut self,
        now: Time,
        reporter: ValidatorIndex,
        requests: Vec<SignedRequest>,
        history: &RequestHistory,
        deadlines: &Deadlines,
    ) -> bool {
        let id = ReportId::new(reporter, &requests);
        if requests.len() > 1 && id.cost as usize > 2 * deadlines.get_quantum()
            || !self.limiters.entry(reporter).or_default().try_acquire(now, id, deadlines, 85)
        {
            return false;
        }
        let (outstanding, arrival_ms) = ((0..requests.len()).collect(), now.monotonic_ms);
        let mut watch = Watch {
            id,
            requests,
            outstanding,
            arrival_ms,
            start_ms: None,
            has_sent_notice: false,
            complaint_slot: None,
        };
        if watch.retain_outstanding(now, history) {
            let watches = self.watches.entry(reporter).or_default();
            if watches.len() == MAX_WATCHES_PER_REPORTER {
                // The oldest is the nearest to its deadline.
                watches.remove(usize::from(
                    watches.front().is_some_and(|oldest| oldest.complaint_slot.is_none()),
                ));
            }
            watches.push_back(watch);
        }
        true
    }

    /// For a new connection to the leader. The leader can cause that, so no deadline moves.
    pub fn repeat_notices(&mut self) {
        self.watches.values_mut().flatten().for_each(|watch| watch.has_sent_notice = false);
    }

    /// Starts again with each reporter's last report, for a new leader.
    pub fn restart_watches(&mut self) {
        for watches in self.watches.values_mut() {
            let restart_watch = |watch| Watch {
                start_ms: None,
                has_sent_notice: false,
                complaint_slot: None,
                ..watch
            };
            *watches = watches.pop_back().map(restart_watch).into_iter().collect();
        }
    }

    /// Keeps the watches across a seal, but not for a request whose key it has retired. Complaints
    /// name their epoch, so they are repeated.
    pub fn start_epoch(
        &mut self,
        committee: &Committee,
        has_same_key: impl Fn(MemberIndex) -> bool,
    ) {
        (self.validator_count, self.max_faulty) = (committee.size(), committee.max_faulty());
        self.watches.retain(|&reporter, _| committee.is_continuing(reporter));
        for Watch { requests, outstanding, complaint_slot, .. } in
            self.watches.values_mut().flatten()
        {
            outstanding.retain(|&index| has_same_key(requests[index].request.key.member));
            *complaint_slot = None;
        }
    }

    pub fn poll_actions(
        &mut self,
        now: Time,
        history: &RequestHistory,
        deadlines: &Deadlines,
    ) -> WatchActions {
        let mut actions = WatchActions::default();
        if !self.timer.try_acquire(now, deadlines.timeout_ms / POLLS_PER_TIMEOUT) {
            return actions;
        }
        self.update_grace(now, history, deadlines);
        let grace_ms = self.get_grace_ms(now);
        let slot = Complaint::compute_slot(now.unix_ms);
        let mut poll_watch = |watch: &mut Watch| {
            let Some(age_ms) = deadlines.get_age_ms(now, watch.arrival_ms).checked_sub(grace_ms)
            else {
                return true;
            };
            let first_ms = if grace_ms == 0 { watch.arrival_ms } else { now.monotonic_ms };
            let age_ms = age_ms.min(now.since(*watch.start_ms.get_or_insert(first_ms)));
            let deadline_ms = watch.id.get_deadline_ms(deadlines);
            if age_ms > LIFETIME_DEADLINES * deadline_ms {
                return false;
            }
            let is_missing = |&index: &usize| !history.is_excluded(&watch.requests[index].request);
            if !watch.has_sent_notice && watch.outstanding.iter().any(is_missing) {
                watch.has_sent_notice = true;
                actions.notices.push(watch.id);
            }
            if age_ms >= deadline_ms && watch.complaint_slot.replace(slot) != Some(slot) {
                let outstanding =
                    watch.outstanding.iter().map(|&index| watch.requests[index].clone());
                actions.expired.push((watch.id, outstanding.collect()));
                self.expired_reports.insert(watch.id, (now.monotonic_ms, watch.requests.clone()));
            }
            true
        };
        self.watches.retain(|_, watches| {
            watches.retain_mut(&mut poll_watch);
            !watches.is_empty()
        });
        self.expired_reports.retain(|_, (time_ms, _)| now.since(*time_ms) < Complaint::MAX_SPAN_MS);
        actions
    }

    pub fn get_requests(&self, id: ReportId) -> Option<&[SignedRequest]> {
        let mut watches = self.watches.get(&id.reporter).into_iter().flatten();
        match watches.find(|watch| watch.id == id) {
            Some(watch) => Some(&watch.requests),
            None => Some(&self.expired_reports.get(&id)?.1),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }

    /// Also ends the watches that have no outstanding request.
    fn update_grace(&mut self, now: Time, history: &RequestHistory, deadlines: &Deadlines) {
        for (&reporter, watches) in &mut self.watches {
            let mut requests = watches
                .iter()
                .flat_map(|watch| watch.outstanding.iter().map(|&index| &watch.requests[index]));
            if deadlines.is_congested
                || requests.any(|signed| history.is_ordered(signed.request.key))
            {
                self.served_times_ms.insert(reporter, now.monotonic_ms);
            }
            watches.retain_mut(|watch| watch.retain_outstanding(now, history));
        }
        self.served_times_ms.retain(|_, time_ms| now.since(*time_ms) < deadlines.get_deadline_ms());
        let honest_count = self.served_times_ms.len().saturating_sub(self.max_faulty) as u64;
        let mut max_grace_ms = MAX_GRACE_TIMEOUTS * deadlines.timeout_ms;
        if !deadlines.is_congested {
            max_grace_ms = max_grace_ms.min(MAX_GRACE_ALLOWANCES * deadlines.allowance_ms);
        }
        let grace_ms =
            max_grace_ms * honest_count / (self.validator_count - self.max_faulty) as u64;
        if grace_ms >= self.get_grace_ms(now) {
            self.grace_peak_ms = (grace_ms, now.monotonic_ms);
        }
    }
}

impl Watch {
    /// Returns whether any request remains.
    fn retain_outstanding(&mut self, now: Time, history: &RequestHistory) -> bool {
        let requests = &self.requests;
        self.outstanding.retain(|&index| history.is_outstanding(now, &requests[index].request));
        !self.outstanding.is_empty()
    }
}
