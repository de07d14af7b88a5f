//! The leader's side of rule R4: it pulls each report that enough validators watch to replace it.

use std::collections::{BTreeMap, HashMap};

use rand::Rng;
use rand::seq::IndexedRandom;
use silverbrook_types::{Committee, Complaint, Throttle, Time, ValidatorIndex};

use crate::report::{LIFETIME_DEADLINES, ReportRateLimiter};
use crate::{Deadlines, ReportId};

const PULLS_PER_TIMEOUT: u64 = 8;
/// Up to half of a report's watchers may be faulty.
const TARGETS_PER_PULL: usize = 3;

pub struct ReportFetcher {
    /// A quorum of complaints needs this many honest watchers.
    threshold: usize,
    /// By watcher and reporter.
    limiters: HashMap<(ValidatorIndex, ValidatorIndex), ReportRateLimiter>,
    notices: HashMap<ReportId, Notices>,
    /// The reports that have reached the threshold and have not arrived, each with the time of its
    /// last new watcher.
    pulls: BTreeMap<ReportId, (Throttle, u64)>,
    eviction_timer: Throttle,
}

struct Notices {
    watchers: Vec<ValidatorIndex>,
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
            let new = Notices { watchers: Vec::new(), last_ms: 0 };
            let Notices { watchers, last_ms } = self.notices.entry(id).or_insert(new);
            *last_ms = now.monotonic_ms;
            if !watchers.contains(&watcher) {
                watchers.push(watcher);
                if watchers.len() >= self.threshold {
                    self.pulls.entry(id).or_default().1 = now.monotonic_ms;
                }
            }
        }
        is_within_limit
    }

    /// Returns whether the report `id` was being pulled, and so belongs in the leader's queue. Its
    /// notices count from zero again, because the queue drops a request that is not orderable yet.
    pub fn complete_pull(&mut self, id: ReportId) -> bool {
        self.pulls.remove(&id).is_some() && self.notices.remove(&id).is_some()
    }

    /// The reports to request now, each with a validator that watches it.
    pub fn poll_pulls(
        &mut self,
        now: Time,
        deadlines: &Deadlines,
        rng: &mut impl Rng,
    ) -> Vec<(ValidatorIndex, ReportId)> {
        if self.eviction_timer.try_acquire(now, deadlines.timeout_ms) {
            let deadline_ms = deadlines.get_deadline_ms();
            // A notice lasts as long as the complaints that may follow it.
            self.notices.retain(|id, notices| {
                let watch_ms = LIFETIME_DEADLINES * id.get_deadline_ms(deadlines);
                now.since(notices.last_ms) < watch_ms + Complaint::MAX_SPAN_MS
            });
            self.pulls
                .retain(|_, (_, time_ms)| now.since(*time_ms) < LIFETIME_DEADLINES * deadline_ms);
        }
        let mut pulls = Vec::new();
        for (&id, (retry, _)) in &mut self.pulls {
            if retry.try_acquire(now, deadlines.timeout_ms / PULLS_PER_TIMEOUT)
                && let Some(notices) = self.notices.get(&id)
            {
                let targets = notices.watchers.sample(rng, TARGETS_PER_PULL);
                pulls.extend(targets.map(|&watcher| (watcher, id)));
            }
        }
        pulls
    }
}
