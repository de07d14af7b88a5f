//! The leader's side of rule R4: it serves each report that enough validators watch to replace it.
//!
//! It pulls only a report that the reporter has not sent it. Under a backlog every validator reports,
//! and pulls of all reports from all watchers would take the time that the backlog needs.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::Rng;
use rand::seq::SliceRandom;
use silverbrook_types::{Committee, Complaint, SignedRequest, Throttle, Time, ValidatorIndex};

use crate::report::ReportRateLimiter;
use crate::{Deadlines, ReportId, RequestHistory};

const PULLS_PER_TIMEOUT: u64 = 10;
/// The first attempt asks this many watchers, and each later one twice as many as all before it. As few
/// as a third of them may answer.
const FIRST_TARGET_COUNT: usize = 4;
/// The due reports are compared with the leader's queue at most once per this interval.
const SCAN_INTERVAL_MS: u64 = 10;

pub struct ReportFetcher {
    /// A quorum of complaints needs this many honest watchers.
    threshold: usize,
    /// By watcher and reporter.
    limiters: HashMap<(ValidatorIndex, ValidatorIndex), ReportRateLimiter>,
    notices: HashMap<ReportId, Notices>,
    /// The reports that have reached the threshold, and have watchers that were not asked.
    pulls: BTreeMap<ReportId, Throttle>,
    eviction_timer: Throttle,
    /// The reports that need no pull, and the limit on their rate by reporter.
    copies: HashMap<ReportId, ReportCopy>,
    copy_limiters: HashMap<ValidatorIndex, ReportRateLimiter>,
    /// The `copies` that have arrived, or reached the threshold, since they were last queued.
    due_ids: BTreeSet<ReportId>,
    scan_timer: Throttle,
    copy_eviction_timer: Throttle,
}

struct ReportCopy {
    /// Without those that are finalized.
    requests: Vec<SignedRequest>,
    arrival_ms: u64,
}

/// A notice causes at most one pull.
#[derive(Default)]
struct Notices {
    asked: Vec<ValidatorIndex>,
    unasked: Vec<ValidatorIndex>,
    last_ms: u64,
}

impl ReportFetcher {
    pub fn new(committee: &Committee) -> Self {
        let (limiters, notices, pulls, eviction_timer) = Default::default();
        let threshold = committee.quorum() - committee.max_faulty();
        let (copies, copy_limiters, due_ids, scan_timer, copy_eviction_timer) = Default::default();
        Self {
            threshold,
            limiters,
            notices,
            pulls,
            eviction_timer,
            copies,
            copy_limiters,
            due_ids,
            scan_timer,
            copy_eviction_timer,
        }
    }

    /// Keeps a copy of a report, which is due at once. Returns false if the report exceeds the size or
    /// the rate that an honest `reporter` keeps to.
    pub fn insert_report(
        &mut self,
        now: Time,
        reporter: ValidatorIndex,
        requests: &[SignedRequest],
        deadlines: &Deadlines,
    ) -> bool {
        let id = ReportId::new(reporter, requests);
        let limiter = self.copy_limiters.entry(reporter).or_default();
        let is_admitted = !requests.is_empty()
            && id.has_valid_size(requests.len(), deadlines)
            && limiter.try_acquire(now, id, deadlines, 70);
        if is_admitted {
            let copy = ReportCopy { requests: requests.to_vec(), arrival_ms: now.monotonic_ms };
            self.copies.insert(id, copy);
            self.notices.remove(&id);
            self.due_ids.insert(id);
        }
        is_admitted
    }

    /// The copies that belong in the leader's queue now. One waits while `is_queued` says that the
    /// queue still has a part of it, because the queue may have dropped another part.
    pub fn poll_due_reports(
        &mut self,
        now: Time,
        history: &RequestHistory,
        deadlines: &Deadlines,
        is_queued: impl Fn(ReportId) -> bool,
    ) -> Vec<(ReportId, Vec<SignedRequest>)> {
        if self.copy_eviction_timer.try_acquire(now, deadlines.timeout_ms) {
            self.copies.retain(|id, ReportCopy { requests, arrival_ms }| {
                requests.retain(|signed| !history.is_finalized(signed.request.key));
                requests.shrink_to_fit();
                now.since(*arrival_ms) < 2 * id.get_lifetime_ms(deadlines)
                    || self.due_ids.contains(id)
            });
        }
        if self.due_ids.is_empty() || !self.scan_timer.try_acquire(now, SCAN_INTERVAL_MS) {
            return Vec::new();
        }
        let ids = self.due_ids.extract_if(.., |&id| !is_queued(id));
        ids.filter_map(|id| Some((id, self.copies.get(&id)?.requests.clone()))).collect()
    }

    /// Returns false if `watcher` names more reports than it may have admitted.
    pub fn handle_notice(
        &mut self,
        now: Time,
        watcher: ValidatorIndex,
        ids: &[ReportId],
        deadlines: &Deadlines,
    ) -> bool {
        let mut is_within_limit = !ids.is_empty();
        for &id in ids {
            let limiter = self.limiters.entry((watcher, id.reporter)).or_default();
            if !limiter.try_acquire(now, id, deadlines, 70) {
                is_within_limit = false;
                continue;
            }
            let Notices { asked, unasked, last_ms } = self.notices.entry(id).or_default();
            *last_ms = now.monotonic_ms;
            // A notice is repeated on a new connection, and the old one may have lost the pull.
            asked.retain(|&other| other != watcher);
            if !unasked.contains(&watcher) {
                unasked.push(watcher);
            }
            if asked.len() + unasked.len() < self.threshold {
                continue;
            } else if self.copies.contains_key(&id) {
                self.notices.remove(&id);
                self.due_ids.insert(id);
            } else {
                self.pulls.entry(id).or_default();
            }
        }
        is_within_limit
    }

    /// Returns whether the report `id` was being pulled, and so belongs in the leader's queue. Its
    /// notices count from zero again, because the queue drops a request that is not orderable yet.
    pub fn complete_pull(&mut self, id: ReportId) -> bool {
        let is_pulled = self
            .notices
            .get(&id)
            .is_some_and(|notices| notices.asked.len() + notices.unasked.len() >= self.threshold);
        if is_pulled {
            self.notices.remove(&id);
        }
        is_pulled
    }

    /// The reports to request now, each with a validator that watches it.
    pub fn poll_pulls(
        &mut self,
        now: Time,
        deadlines: &Deadlines,
        rng: &mut impl Rng,
    ) -> Vec<(ValidatorIndex, ReportId)> {
        if self.eviction_timer.try_acquire(now, deadlines.timeout_ms) {
            // A notice lasts as long as the complaints that may follow it.
            self.notices.retain(|id, notices| {
                now.since(notices.last_ms) < id.get_lifetime_ms(deadlines) + Complaint::MAX_SPAN_MS
            });
        }
        let mut pulls = Vec::new();
        self.pulls.retain(|id, retry| {
            let Some(Notices { asked, unasked, .. }) = self.notices.get_mut(id) else {
                return false;
            };
            if asked.len() + unasked.len() < self.threshold {
                return false;
            }
            if !retry.try_acquire(now, deadlines.timeout_ms / PULLS_PER_TIMEOUT) {
                return true;
            }
            unasked.shuffle(rng);
            let count = FIRST_TARGET_COUNT.max(2 * asked.len()).min(unasked.len());
            pulls.extend(unasked[..count].iter().map(|&watcher| (watcher, *id)));
            asked.extend(unasked.drain(..count));
            count > 0
        });
        pulls
    }
}
