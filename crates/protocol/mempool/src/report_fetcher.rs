//! The leader's side of rule R4: it pulls each report that enough validators watch to replace it.

use std::collections::{BTreeMap, HashMap};

use rand::Rng;
use rand::seq::SliceRandom;
use silverbrook_types::{Committee, Complaint, Throttle, Time, ValidatorIndex};

use crate::report::ReportRateLimiter;
use crate::{Deadlines, ReportId};

const PULLS_PER_TIMEOUT: u64 = 10;
/// The first attempt asks this many watchers, and each later one twice as many as all before it. As few
/// as a third of them may answer.
const FIRST_TARGET_COUNT: usize = 4;

pub struct ReportFetcher {
    /// A quorum of complaints needs this many honest watchers.
    threshold: usize,
    /// By watcher and reporter.
    limiters: HashMap<(ValidatorIndex, ValidatorIndex), ReportRateLimiter>,
    notices: HashMap<ReportId, Notices>,
    /// The reports that have reached the threshold, and have watchers that were not asked.
    pulls: BTreeMap<ReportId, Throttle>,
    eviction_timer: Throttle,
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
        Self { threshold, limiters, notices, pulls, eviction_timer }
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
            if asked.len() + unasked.len() >= self.threshold {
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
