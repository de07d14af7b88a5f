//! The leader's choice of parts and collectors (rule F5).
//!
//! The leader gets every sum and every repeated vote, so a certificate does not depend on collectors. It
//! never takes over a part: a leader that is late because it is overloaded would then get more work.
//!
//! A collector that omits or delays one vote looks like a slow voter. So if certificates stay overdue,
//! the leader blames nobody, and draws new collectors for all parts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::SliceRandom;
use silverbrook_mempool::DecayingSum;
use silverbrook_types::{Committee, SignerSet, Throttle, Time, ValidatorIndex};

use crate::PacingTuning;
use crate::collection::{CollectorPlan, MAX_COLLECTORS_PER_PART, MAX_PART_COUNT, Part};

/// One may pause or fail without a delay.
const COLLECTORS_PER_PART: usize = 2;
/// A larger site is divided.
const MAX_PART_SIZE: usize = 128;
/// The sites with a smaller share of the validators count as one, or are left to the leader.
const MAX_SITE_COUNT: usize = MAX_PART_COUNT / 2;
const REVIEW_INTERVAL_MS: u64 = 250;
const VOTER_WINDOW_MS: u64 = 750;
/// A collector has failed once its last sum is this many certified heights and this long ago.
const MAX_SILENT_HEIGHT_COUNT: u32 = 4;
const MAX_SILENCE_MS: u64 = 400;
/// One certificate counts for at most this long, so that one pause causes no draw.
const MAX_SAMPLE_MS: u64 = 300;
/// With a third of the validators faulty, a draw fails in one of 4 parts with a probability of 38%.
/// So after this many, the cause is a slow voter.
const MAX_DRAW_COUNT: u32 = 4;
const DRAW_PERIOD_MS: u64 = 60_000;
/// Votes may go to a part's earlier collectors for this long after a change.
const HANDOVER_MS: u64 = 500;
const FAILURE_MEMORY_MS: u64 = 120_000;
const MAX_DIVISION_INTERVAL_MS: u64 = 60_000;

/// A validator as the leader knows it. All but `is_usable` may rest on its own claims.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub site: u32,
    pub thread_count: u16,
    pub is_usable: bool,
    pub is_slow: bool,
}

#[derive(Clone, Copy)]
pub enum VoteKind {
    Ordering,
    Finality,
}

pub struct CollectorSelector {
    own_index: ValidatorIndex,
    committee: Committee,
    max_overdue_ms: u64,
    merge_request_rate: u64,
    /// The requests per second in this leader's batches.
    request_rate: DecayingSum<1000>,
    plan: CollectorPlan,
    records: BTreeMap<ValidatorIndex, CollectorRecord>,
    failure_times_ms: BTreeMap<ValidatorIndex, u64>,
    /// The validators that have voted in this window or the previous one, and those of this one.
    voters: SignerSet,
    window_voters: SignerSet,
    window_timer: Throttle,
    /// The voters that have asked for the leader's own proposals and certificates.
    unserved: SignerSet,
    /// By [`VoteKind`]: the time of the last certificate, and the balance of overdue time.
    overdue_timers_ms: [(u64, u64); 2],
    last_draw_ms: Option<u64>,
    /// The collectors that recent draws have replaced. Some of them were the cause.
    replaced: SignerSet,
    /// The draws of the current period.
    draw_count: u32,
    draw_timer: Throttle,
    first_review_ms: Option<u64>,
    review_timer: Throttle,
    division_timer: Throttle,
}

struct CollectorRecord {
    /// Its appointment, or the last change of its part's members.
    changed_ms: u64,
    silent_since_ms: u64,
    silent_height_count: u32,
}

impl CollectorSelector {
    pub fn new(own_index: ValidatorIndex, committee: Committee, tuning: &PacingTuning) -> Self {
        Self {
            own_index,
            committee,
            max_overdue_ms: tuning.max_overdue_ms,
            merge_request_rate: tuning.merge_request_rate,
            request_rate: DecayingSum::default(),
            plan: CollectorPlan::default(),
            records: BTreeMap::new(),
            failure_times_ms: BTreeMap::new(),
            voters: SignerSet::default(),
            window_voters: SignerSet::default(),
            window_timer: Throttle::default(),
            unserved: SignerSet::default(),
            overdue_timers_ms: Default::default(),
            last_draw_ms: None,
            replaced: SignerSet::default(),
            draw_count: 0,
            draw_timer: Throttle::default(),
            first_review_ms: None,
            review_timer: Throttle::default(),
            division_timer: Throttle::default(),
        }
    }

    pub fn plan(&self) -> &CollectorPlan {
        &self.plan
    }

    /// The peers that get the leader's own proposals and certificates, collectors first.
    pub fn list_audience(&self) -> Vec<ValidatorIndex> {
        let voters = self.committee.validators().filter(|&voter| {
            let is_collected =
                self.plan.find_part(voter).is_some_and(|part| !part.collectors.is_empty());
            (!is_collected || self.unserved.contains(voter))
                && voter != self.own_index
                && self.plan.find_collected_part(voter).is_none()
        });
        self.plan.iterate_collectors().chain(voters).collect()
    }

    pub fn record_batch(&mut self, now: Time, request_count: usize) {
        self.request_rate.add_cost(now, request_count);
    }

    pub fn record_vote(&mut self, now: Time, voter: ValidatorIndex) {
        if self.window_timer.try_acquire(now, VOTER_WINDOW_MS) {
            self.voters = std::mem::take(&mut self.window_voters);
        }
        self.voters.insert(voter);
        self.window_voters.insert(voter);
    }

    pub fn record_sums(&mut self, now: Time, collector: ValidatorIndex) {
        if let Some(record) = self.records.get_mut(&collector) {
            (record.silent_since_ms, record.silent_height_count) = (now.monotonic_ms, 0);
        }
    }

    pub fn record_certified_height(&mut self, now: Time) {
        let silent = self.records.extract_if(.., |_, record| {
            record.silent_height_count += 1;
            record.silent_height_count >= MAX_SILENT_HEIGHT_COUNT
                && now.since(record.silent_since_ms) >= MAX_SILENCE_MS
        });
        for (collector, _) in silent {
            self.failure_times_ms.insert(collector, now.monotonic_ms);
        }
    }

    /// A round or a height has its certificate. It `is_overdue` if the leader has had to repeat its
    /// proposal or its vote. If only a quorum votes, the absent validators are the faulty ones, and
    /// do not collect. A draw would then only give work to small machines that the quorum needs.
    pub fn record_certificate(&mut self, now: Time, kind: VoteKind, is_overdue: bool) {
        let (last_ms, balance_ms) = &mut self.overdue_timers_ms[kind as usize];
        let sample_ms = now.since(std::mem::replace(last_ms, now.monotonic_ms)).min(MAX_SAMPLE_MS);
        let is_settled = self.last_draw_ms.is_none_or(|draw_ms| now.since(draw_ms) >= HANDOVER_MS);
        let has_spare_voter = self.voters.count_signers() > self.committee.quorum();
        *balance_ms = match is_overdue && is_settled && has_spare_voter {
            true => *balance_ms + sample_ms,
            false => balance_ms.saturating_sub(sample_ms),
        };
        if *balance_ms < self.max_overdue_ms {
            return;
        }
        self.overdue_timers_ms.iter_mut().for_each(|timer_ms| timer_ms.1 = 0);
        if self.draw_timer.try_acquire(now, DRAW_PERIOD_MS) {
            self.draw_count = 0;
        }
        if self.draw_count < MAX_DRAW_COUNT && !self.records.is_empty() {
            tracing::info!("certificates are overdue; drawing new collectors");
            (self.draw_count, self.last_draw_ms) = (self.draw_count + 1, Some(now.monotonic_ms));
            self.records.keys().for_each(|&collector| self.replaced.insert(collector));
            self.records.clear();
        }
    }

    /// `voter` gets its certificates by gossip.
    pub fn record_unserved(&mut self, now: Time, voter: ValidatorIndex) {
        self.unserved.insert(voter);
        let has_failed = |part: &Part| {
            self.is_settled(now, part)
                && 2 * part.members.count_common(&self.unserved) > part.members.count_signers()
        };
        if let Some(index) = self.plan.parts.iter().position(has_failed) {
            self.record_failure(now, index);
        }
    }

    /// Replaces the collectors that have failed or have a better successor. Returns whether the plan has changed.
    pub fn review_plan(
        &mut self,
        now: Time,
        describe_candidate: impl Fn(ValidatorIndex) -> Candidate,
        rng: &mut impl Rng,
    ) -> bool {
        let is_lost = |collector| {
            !self.records.contains_key(&collector) || !describe_candidate(collector).is_usable
        };
        let is_urgent = self.plan.iterate_collectors().any(is_lost);
        if !self.review_timer.try_acquire(now, REVIEW_INTERVAL_MS) && !is_urgent {
            return false;
        }
        self.failure_times_ms.retain(|_, time_ms| now.since(*time_ms) < FAILURE_MEMORY_MS);
        if self.last_draw_ms.take_if(|draw_ms| now.since(*draw_ms) >= FAILURE_MEMORY_MS).is_some() {
            self.replaced = SignerSet::default();
        }
        // Labels settle soon after a start. A false one must not move votes in flight again and again.
        let age_ms = now.since(*self.first_review_ms.get_or_insert(now.monotonic_ms));
        let division = match self
            .division_timer
            .try_acquire(now, (age_ms / 2).min(MAX_DIVISION_INTERVAL_MS))
        {
            true => divide_by_site(&self.committee, |index| describe_candidate(index).site),
            false => self.plan.parts.iter().map(|part| part.members.clone()).collect(),
        };
        let create_part = |members| self.create_part(members, &describe_candidate, rng);
        let parts = Vec::from_iter(division.into_iter().map(create_part));
        // Few forwards are no more frames than their merged messages, and arrive sooner.
        let min_rate = self.merge_request_rate >> u8::from(self.plan.mergers.count_signers() > 0);
        let is_busy = self.request_rate.get_sum(now) as u64 >= min_rate;
        let mergers = parts
            .iter()
            .filter(|_| is_busy)
            .flat_map(|part| self.list_mergers(part, &describe_candidate));
        let plan = CollectorPlan { mergers: mergers.collect(), parts };
        self.records.retain(|&collector, _| plan.find_collected_part(collector).is_some());
        for part in &plan.parts {
            for &collector in &part.collectors {
                let record = self.records.entry(collector).or_insert(CollectorRecord {
                    changed_ms: now.monotonic_ms,
                    silent_since_ms: now.monotonic_ms,
                    silent_height_count: 0,
                });
                if self.plan.find_part(collector).is_none_or(|old| old.members != part.members) {
                    record.changed_ms = now.monotonic_ms;
                }
            }
        }
        std::mem::replace(&mut self.plan, plan) != self.plan
    }

    /// Every faulty validator may claim a large machine. So after a failure or a draw, only one collector of the
    /// part is chosen for its threads, and two at random.
    fn create_part(
        &self,
        members: SignerSet,
        describe_candidate: impl Fn(ValidatorIndex) -> Candidate,
        rng: &mut impl Rng,
    ) -> Part {
        let is_eligible =
            |&member: &_| member != self.own_index && describe_candidate(member).is_usable;
        let mut collectors: Vec<_> = members.iterate_signers().filter(is_eligible).collect();
        let mut sort_candidates = |candidates: &mut [ValidatorIndex], counts_threads: bool| {
            candidates.shuffle(rng);
            candidates.sort_by_cached_key(|member| {
                let Candidate { thread_count, is_slow, .. } = describe_candidate(*member);
                let has_failed = self.failure_times_ms.contains_key(member);
                let (is_absent, is_new) =
                    (!self.voters.contains(*member), !self.records.contains_key(member));
                (
                    has_failed,
                    is_slow,
                    is_absent,
                    Reverse(counts_threads.then_some(thread_count)),
                    is_new,
                    self.replaced.contains(*member),
                )
            });
        };
        sort_candidates(&mut collectors, true);
        let has_failure = self.last_draw_ms.is_some()
            || self.failure_times_ms.keys().any(|&index| members.contains(index));
        if let ([_, others @ ..], true) = (&mut collectors[..], has_failure) {
            sort_candidates(others, false);
        }
        collectors.truncate(if has_failure {
            MAX_COLLECTORS_PER_PART
        } else {
            COLLECTORS_PER_PART
        });
        collectors.sort_unstable();
        Part { members, collectors }
    }

    /// Rule R6. Work moves only to a larger machine than the leader's, and only within a site.
    fn list_mergers(
        &self,
        part: &Part,
        describe_candidate: impl Fn(ValidatorIndex) -> Candidate,
    ) -> Vec<ValidatorIndex> {
        let is_merger = |&collector: &_| {
            let Candidate { site, thread_count, .. } = describe_candidate(collector);
            let members = part.members.iterate_signers();
            let near_count = members.filter(|&it| describe_candidate(it).site == site).count();
            thread_count > describe_candidate(self.own_index).thread_count
                && 2 * near_count > part.members.count_signers()
        };
        part.collectors.iter().copied().filter(is_merger).collect()
    }

    /// Whether a collector has had time to get the votes of all of `part`.
    fn is_settled(&self, now: Time, part: &Part) -> bool {
        let mut records = part.collectors.iter().filter_map(|index| self.records.get(index));
        records.any(|record| now.since(record.changed_ms) >= HANDOVER_MS)
    }

    /// All collectors of the part at `index` have failed.
    fn record_failure(&mut self, now: Time, index: usize) {
        let part = &self.plan.parts[index];
        tracing::info!(collectors = ?part.collectors, "replacing the collectors of a part");
        part.members.iterate_signers().for_each(|member| self.unserved.remove(member));
        for &collector in &part.collectors {
            self.records.remove(&collector);
            self.failure_times_ms.insert(collector, now.monotonic_ms);
        }
    }
}

fn divide_by_site(
    committee: &Committee,
    get_site: impl Fn(ValidatorIndex) -> u32,
) -> Vec<SignerSet> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    committee.validators().for_each(|index| sites.entry(get_site(index)).or_default().push(index));
    let is_large = |site: &Vec<_>| site.len() * MAX_SITE_COUNT >= committee.size();
    let (mut sites, small_sites): (Vec<_>, Vec<_>) = sites.into_values().partition(is_large);
    // A few validators without a site are usually too slow to measure one, and so to collect.
    sites.extend(Some(small_sites.concat()).filter(is_large));
    let parts = (sites.iter())
        .flat_map(|site| site.chunks(site.len().div_ceil(site.len().div_ceil(MAX_PART_SIZE))));
    parts.take(MAX_PART_COUNT).map(|part| part.iter().copied().collect()).collect()
}
