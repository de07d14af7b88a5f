//! The requests that peers have reported as overdue (rules R4 and R5).

use std::collections::{BTreeMap, VecDeque};

use silverbrook_types::{
    Committee, Complaint, Request, SignedRequest, Throttle, Time, ValidatorIndex,
};

use crate::report::{MAX_WATCHES_PER_REPORTER, ReportRateLimiter};
use crate::{Deadlines, ReportId, RequestHistory};

/// Watches are examined this many times per leader timeout, which bounds the rate of notices.
const POLLS_PER_TIMEOUT: u64 = 16;

#[derive(Default)]
pub struct WatchList {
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
    /// Absent until the first poll under the current leader.
    timing: Option<Timing>,
    has_sent_notice: bool,
    /// The time slot of the last complaint.
    complaint_slot: Option<u64>,
}

#[derive(Clone, Copy)]
struct Timing {
    start_ms: u64,
    /// The reading of the leader's clock at which it has had the time to serve all watched reports.
    due_ms: u64,
}

impl WatchList {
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
        if !id.has_valid_size(requests.len(), deadlines)
            || !self.limiters.entry(reporter).or_default().try_acquire(now, id, deadlines, 85)
        {
            return false;
        }
        let outstanding = (0..requests.len()).collect();
        let mut watch = Watch {
            id,
            requests,
            outstanding,
            timing: None,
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
                timing: None,
                has_sent_notice: false,
                complaint_slot: None,
                ..watch
            };
            *watches = watches.pop_back().map(restart_watch).into_iter().collect();
        }
    }

    /// Keeps the watches across a seal, but not for a request that it has made invalid. Complaints
    /// name their epoch, so they are repeated.
    pub fn start_epoch(&mut self, committee: &Committee, is_valid: impl Fn(&Request) -> bool) {
        self.watches.retain(|&reporter, _| committee.is_continuing(reporter));
        for Watch { requests, outstanding, complaint_slot, .. } in
            self.watches.values_mut().flatten()
        {
            outstanding.retain(|&index| is_valid(&requests[index].request));
            *complaint_slot = None;
        }
    }

    /// Call it after each finalized height: the id of a short-lived request may be free again after the next.
    pub fn remove_completed(&mut self, now: Time, history: &RequestHistory) {
        for watches in self.watches.values_mut() {
            watches.retain_mut(|watch| watch.retain_outstanding(now, history));
        }
    }

    pub fn poll_actions(
        &mut self,
        now: Time,
        history: &RequestHistory,
        deadlines: &Deadlines,
    ) -> WatchActions {
        let mut actions = WatchActions::default();
        let poll_interval_ms = deadlines.timeout_ms / POLLS_PER_TIMEOUT;
        if !self.timer.try_acquire(now, poll_interval_ms) {
            return actions;
        }
        self.remove_completed(now, history);
        let get_cost = |watch: &Watch| u64::from(watch.id.cost).min(deadlines.get_quantum() as u64);
        let total_cost: u64 = self.watches.values().flatten().map(get_cost).sum();
        let (clock_ms, slot) = (deadlines.clock.read_ms(now), Complaint::compute_slot(now.unix_ms));
        let due_ms = clock_ms + 1000 * total_cost / deadlines.total_share.max(1);
        // Under a backlog every validator reports. One frame then names the reports of a whole wait.
        // It leaves at the last poll before that wait ends, so the leader has the whole deadline.
        let has_due_notice = self.watches.values().flatten().any(|watch| {
            clock_ms + poll_interval_ms > watch.timing.map_or(due_ms, |timing| timing.due_ms)
                && !watch.has_sent_notice
                && !watch.is_ordered(history)
        });
        let mut poll_watch = |watch: &mut Watch| {
            let Timing { start_ms, due_ms } =
                *watch.timing.get_or_insert(Timing { start_ms: now.monotonic_ms, due_ms });
            if now.since(start_ms) > watch.id.get_lifetime_ms(deadlines) {
                return false;
            }
            let is_ordered = watch.is_ordered(history);
            if has_due_notice && !is_ordered && !watch.has_sent_notice {
                watch.has_sent_notice = true;
                actions.notices.push(watch.id);
            }
            let passed_over_ms = deadlines.clock.get_passed_over_ms(now, due_ms, is_ordered);
            if passed_over_ms >= deadlines.get_report_deadline_ms(watch.id.cost as usize)
                && watch.complaint_slot.replace(slot) != Some(slot)
            {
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

    /// The watched reports, each with its reporter.
    pub fn iterate_reports(&self) -> impl Iterator<Item = (ValidatorIndex, &[SignedRequest])> {
        self.watches.values().flatten().map(|watch| (watch.id.reporter, &watch.requests[..]))
    }

    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }
}

impl Watch {
    fn is_ordered(&self, history: &RequestHistory) -> bool {
        self.outstanding.iter().all(|&index| history.is_excluded(&self.requests[index].request))
    }

    /// Returns whether any request remains.
    fn retain_outstanding(&mut self, now: Time, history: &RequestHistory) -> bool {
        let requests = &self.requests;
        self.outstanding.retain(|&index| history.is_outstanding(now, &requests[index].request));
        !self.outstanding.is_empty()
    }
}
