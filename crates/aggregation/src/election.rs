//! Chooses the coordinator.
//!
//! All validators derive one ranking from the genesis root, and term `t` belongs to rank `t mod n`.
//! The term is the highest that f + 1 validators vote for, so faulty ones cannot change it alone.
//! The role moves instead of being duplicated: on an overloaded cluster, backups that start beside
//! the coordinator would only add load. Disagreement about the term wastes work and nothing else.

use std::collections::BTreeSet;

use silverbrook_types::{Committee, Digest, ValidatorIndex};

use crate::{Config, Position};

/// How long the link to the coordinator may be down while there is work.
const DISCONNECTION_TIMEOUT_MS: u64 = 3_000;
/// Least time between repetitions of a vote, which goes to every peer.
const VOTE_INTERVAL_MS: u64 = 10_000;
/// The timeout grows by half of its least value per failed period, up to this many times.
const MAX_FAILED_PERIODS: u64 = 30;
/// This many consecutive periods without any progress do not raise the timeout. They more likely
/// mean faulty coordinators than a slow cluster: with a third faulty, 99% of such runs are shorter.
const MAX_STALLED_PERIODS: u64 = 4;
/// A unit of the genesis proof takes several times as long as a step.
const GENESIS_FAILED_PERIODS: u64 = 4;
/// Rank `r` works alone after `r + 1` times this many timeouts without any progress.
const TIMEOUTS_PER_BACKUP_RANK: u64 = 6;

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub time_ms: u64,
    pub aggregate_end: Position,
    pub head: Position,
}

pub(crate) struct Election {
    config: Config,
    index: ValidatorIndex,
    max_faulty: usize,
    ranking: Vec<ValidatorIndex>,
    /// By validator index.
    votes: Vec<u64>,
    pub term: u64,
    next_repeat_time_ms: u64,
    /// The start of the period on which the coordinator is being judged.
    period_start: Progress,
    failed_periods: u64,
    /// Consecutive failed periods in which the aggregate did not grow.
    stalled_periods: u64,
    /// When the coordinator was last reachable or had no work.
    contact_time_ms: u64,
    /// When the aggregate last grew or was at the head.
    last_progress: Progress,
    /// Terms brought no progress, so this validator proves alone until the aggregate gets here.
    backup_target: Position,
}

impl Election {
    pub fn new(
        config: Config,
        committee: &Committee,
        index: ValidatorIndex,
        now: Progress,
    ) -> Self {
        let mut ranking: Vec<_> = committee.validators().collect();
        ranking.sort_by_cached_key(|validator| {
            Digest::compute("aggregation rank", &(committee.genesis_root(), validator))
        });
        Self {
            config,
            index,
            max_faulty: committee.max_faulty(),
            votes: vec![0; ranking.len()],
            ranking,
            term: 0,
            next_repeat_time_ms: 0,
            period_start: now,
            failed_periods: if now.aggregate_end == 0 { GENESIS_FAILED_PERIODS } else { 0 },
            stalled_periods: 0,
            contact_time_ms: now.time_ms,
            last_progress: now,
            backup_target: 0,
        }
    }

    pub fn get_coordinator(&self) -> ValidatorIndex {
        self.get_coordinator_of(self.term)
    }

    pub fn is_backup_active(&self) -> bool {
        self.last_progress.aggregate_end < self.backup_target
    }

    pub fn get_own_vote(&self) -> u64 {
        self.votes[self.index.as_usize()]
    }

    /// All validators by rank, from the coordinator on.
    pub fn list_ranking(&self) -> impl Iterator<Item = ValidatorIndex> {
        let ranks = 0..self.ranking.len() as u64;
        ranks.map(|rank| self.get_coordinator_of(self.term.wrapping_add(rank)))
    }

    pub fn record_vote(&mut self, validator: ValidatorIndex, term: u64) {
        let vote = &mut self.votes[validator.as_usize()];
        *vote = term.max(*vote);
    }

    /// Votes against a failing coordinator, and enters the term that has enough votes. Returns
    /// whether to send this validator's vote to all peers.
    pub fn update_term(
        &mut self,
        now: Progress,
        connected_peers: &BTreeSet<ValidatorIndex>,
    ) -> bool {
        let (index, previous_vote) = (self.index, self.get_own_vote());
        let is_reachable = |validator| validator == index || connected_peers.contains(&validator);
        if now.aggregate_end >= now.head || is_reachable(self.get_coordinator()) {
            self.contact_time_ms = now.time_ms;
        }
        self.update_backup(now);
        let has_failed = self.has_failed_period(now)
            || now.time_ms >= self.contact_time_ms + DISCONNECTION_TIMEOUT_MS;
        if has_failed {
            let terms = (1..=self.ranking.len() as u64).map(|step| self.term.saturating_add(step));
            let term = terms.into_iter().find(|&term| is_reachable(self.get_coordinator_of(term)));
            self.record_vote(index, term.unwrap_or(self.term));
        }
        if self.votes.iter().filter(|&&vote| vote > self.term).count() > self.max_faulty {
            let mut votes = self.votes.clone();
            self.term = *votes.select_nth_unstable_by(self.max_faulty, |a, b| b.cmp(a)).1;
            self.record_vote(index, self.term);
            (self.period_start, self.contact_time_ms) = (now, now.time_ms);
        }
        let must_send = self.get_own_vote() > previous_vote
            || (has_failed && now.time_ms >= self.next_repeat_time_ms);
        if must_send {
            self.next_repeat_time_ms = now.time_ms + VOTE_INTERVAL_MS;
        }
        must_send
    }

    /// A period succeeds if the aggregate reaches the head of the period's start, or gains on the
    /// head by a margin. Mere progress is not enough: a faulty coordinator could add one batch a period.
    fn has_failed_period(&mut self, now: Progress) -> bool {
        let start = self.period_start;
        let timeout_ms = self.config.coordinator_timeout_ms * (2 + self.failed_periods) / 2;
        if now.aggregate_end > start.aggregate_end {
            self.stalled_periods = 0;
        }
        if now.aggregate_end >= start.head {
            // The last increase is undone only with ample margin, or a steady lag near the least
            // timeout would replace one correct coordinator after another.
            let has_margin = now.time_ms < start.time_ms + timeout_ms / 2;
            if start.aggregate_end < start.head && (has_margin || self.failed_periods > 1) {
                self.failed_periods = self.failed_periods.saturating_sub(1);
            }
            self.period_start = now;
            return false;
        }
        if now.time_ms < start.time_ms + timeout_ms {
            return false;
        }
        self.period_start = now;
        let growth = now.head - start.head;
        let expected_progress = growth + (growth / 4).max(self.config.step_length);
        let has_failed = now.aggregate_end - start.aggregate_end < expected_progress;
        self.stalled_periods += u64::from(now.aggregate_end == start.aggregate_end);
        if has_failed && !(1..=MAX_STALLED_PERIODS).contains(&self.stalled_periods) {
            self.failed_periods = (self.failed_periods + 1).min(MAX_FAILED_PERIODS);
        }
        has_failed
    }

    fn update_backup(&mut self, now: Progress) {
        if now.aggregate_end >= now.head || now.aggregate_end > self.last_progress.aggregate_end {
            self.last_progress = now;
        }
        let ranks = self.ranking.iter().take_while(|&&validator| validator != self.index);
        let timeout_count = TIMEOUTS_PER_BACKUP_RANK * (ranks.count() as u64 + 1);
        if now.time_ms - self.last_progress.time_ms
            >= timeout_count * self.config.coordinator_timeout_ms
        {
            self.backup_target = now.head;
        }
    }

    fn get_coordinator_of(&self, term: u64) -> ValidatorIndex {
        self.ranking[(term % self.ranking.len() as u64) as usize]
    }
}
