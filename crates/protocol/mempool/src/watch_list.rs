//! The requests that peers have reported as overdue (rules R4 and R5).

use std::collections::{BTreeMap, VecDeque};

use silverbrook_types::{SignedRequest, Throttle, Time, ValidatorIndex};

use crate::report::{MAX_WATCHES_PER_REPORTER, ReportRateLimiter};
use crate::{Deadlines, ReportId, RequestHistory};

/// Watches are examined this many times per leader timeout, which bounds the rate of notices.
const POLLS_PER_TIMEOUT: u64 = 16;
/// A watch that has not replaced the leader within this many deadlines never will.
const LIFETIME_DEADLINES: u64 = 2;

#[derive(Default)]
pub struct WatchList {
    limiters: BTreeMap<ValidatorIndex, ReportRateLimiter>,
    /// By reporter, oldest first.
    watches: BTreeMap<ValidatorIndex, VecDeque<Watch>>,
    timer: Throttle,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct WatchActions {
    /// Reports that the leader may not have. Send it their ids.
    pub notices: Vec<ReportId>,
    /// Reports past their deadline, with all of their requests. Complain if the signatures are valid.
    pub expired: Vec<(ReportId, Vec<SignedRequest>)>,
}

struct Watch {
    id: ReportId,
    requests: Vec<SignedRequest>,
    /// The indexes of the `requests` that have been outstanding ever since the report arrived.
    outstanding: Vec<usize>,
    arrival_ms: u64,
    has_sent_notice: bool,
    has_expired: bool,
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
        if requests.len() > 1 && id.cost as usize > 2 * deadlines.get_quantum()
            || !self.limiters.entry(reporter).or_default().try_acquire(now, id, deadlines, 85)
        {
            return false;
        }
        let (outstanding, arrival_ms) = ((0..requests.len()).collect(), now.monotonic_ms);
        let (has_sent_notice, has_expired) = (false, false);
        let mut watch =
            Watch { id, requests, outstanding, arrival_ms, has_sent_notice, has_expired };
        if watch.retain_outstanding(now, history) {
            let watches = self.watches.entry(reporter).or_default();
            if watches.len() == MAX_WATCHES_PER_REPORTER {
                watches.pop_front();
            }
            watches.push_back(watch);
        }
        true
    }

    /// Repeats the notices and complaints, for a new leader or after a lost connection.
    pub fn restart_watches(&mut self) {
        for watch in self.watches.values_mut().flatten() {
            (watch.has_sent_notice, watch.has_expired) = (false, false);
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
        let mut poll_watch = |watch: &mut Watch| {
            let age_ms = deadlines.get_age_ms(now, watch.arrival_ms);
            let deadline_ms =
                deadlines.get_deadline_ms() + deadlines.get_queue_delay_ms(watch.id.cost as usize);
            if age_ms > LIFETIME_DEADLINES * deadline_ms || !watch.retain_outstanding(now, history)
            {
                return false;
            }
            let is_missing = |&index: &usize| !history.is_excluded(&watch.requests[index].request);
            if !watch.has_sent_notice && watch.outstanding.iter().any(is_missing) {
                watch.has_sent_notice = true;
                actions.notices.push(watch.id);
            }
            if age_ms >= deadline_ms && !std::mem::replace(&mut watch.has_expired, true) {
                actions.expired.push((watch.id, watch.requests.clone()));
            }
            true
        };
        self.watches.retain(|_, watches| {
            watches.retain_mut(&mut poll_watch);
            !watches.is_empty()
        });
        actions
    }

    pub fn get_requests(&self, id: ReportId) -> Option<&[SignedRequest]> {
        let watch = self.watches.get(&id.reporter)?.iter().find(|watch| watch.id == id)?;
        Some(&watch.requests)
    }

    pub fn is_empty(&self) -> bool {
        self.watches.is_empty()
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
