//! Where a validator sends votes, and a collector sums, certificates and proposals. It lasts one term.

use std::collections::VecDeque;

use silverbrook_types::{Height, Recipients, Round, SignerSet, ValidatorIndex};

use super::{CollectorPlan, Part, VoteSums};

/// A voter is unserved once this many more certificates came from other peers than from its collectors.
const MAX_MISS_COUNT: u32 = 6;
/// A replaced collector still sums the votes that were in flight.
const MAX_PLAN_COUNT: usize = 4;

pub struct VoteRouter {
    own_index: ValidatorIndex,
    leader: ValidatorIndex,
    /// Newest first.
    plans: VecDeque<CollectorPlan>,
    miss_count: u32,
    /// The highest height with a vote, and the highest with a repeated one.
    voted_height: Height,
    repeated_height: Height,
    /// The highest round in which the leader needs this validator's vote itself.
    direct_round: Round,
    /// The rounds of the last QC and the last proposal that this validator has relayed.
    relayed_rounds: (Round, Round),
}

impl VoteRouter {
    pub fn new(own_index: ValidatorIndex, leader: ValidatorIndex) -> Self {
        Self {
            own_index,
            leader,
            plans: VecDeque::new(),
            miss_count: 0,
            voted_height: Height(0),
            repeated_height: Height(0),
            direct_round: Round(0),
            relayed_rounds: (Round(0), Round(0)),
        }
    }

    pub fn set_plan(&mut self, plan: CollectorPlan) {
        self.plans.push_front(plan);
        self.plans.truncate(MAX_PLAN_COUNT);
    }

    /// The leader's own copy of the proposal of `round` has come first, so the collectors may have failed.
    pub fn record_direct_proposal(&mut self, round: Round) {
        self.direct_round = round;
    }

    /// A repeated vote also goes to the leader.
    pub fn route_ordering_vote(&mut self, round: Round) -> Recipients {
        let is_direct = round <= self.direct_round;
        self.direct_round = self.direct_round.max(round);
        self.list_own_collectors(is_direct)
    }

    /// A repeated vote also goes to the leader.
    pub fn route_finality_vote(&mut self, height: Height) -> Recipients {
        let is_repeat = height <= self.voted_height;
        let highest = if is_repeat { &mut self.repeated_height } else { &mut self.voted_height };
        *highest = height.max(*highest);
        self.list_own_collectors(is_repeat)
    }

    /// Whether this validator has had to repeat its vote for `height` or a later one.
    pub fn is_overdue(&self, height: Height) -> bool {
        height <= self.repeated_height
    }

    /// `source` was the first to supply a finality certificate. Returns whether to tell the leader
    /// that this validator is unserved.
    pub fn record_certificate(&mut self, source: ValidatorIndex) -> bool {
        let part = self.plans.front().and_then(|plan| plan.find_part(self.own_index));
        let is_served = [self.own_index, self.leader].contains(&source)
            || part.is_some_and(|part| part.collectors.contains(&source));
        self.miss_count =
            if is_served { self.miss_count.saturating_sub(1) } else { self.miss_count + 1 };
        let is_unserved = self.miss_count == MAX_MISS_COUNT;
        self.miss_count %= MAX_MISS_COUNT;
        is_unserved
    }

    /// One may occur several times.
    pub fn iterate_recent_collectors(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.plans.iter().flat_map(CollectorPlan::iterate_collectors)
    }

    /// Rule R6: the collectors that take this validator's forwards, and the size of their part.
    pub fn find_mergers(
        &self,
        is_usable: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<(Vec<ValidatorIndex>, usize)> {
        let plan = self.plans.front().filter(|_| self.own_index != self.leader)?;
        let part = plan.find_part(self.own_index)?;
        let is_merger = |&index: &_| plan.mergers.contains(index) && is_usable(index);
        let mergers = Vec::from_iter(part.collectors.iter().copied().filter(is_merger));
        (!mergers.is_empty()).then(|| (mergers, part.members.count_signers()))
    }

    /// The validators whose votes this one sums.
    pub fn find_summed_members(&self) -> Option<&SignerSet> {
        self.find_summed_part(self.own_index).map(|part| &part.members)
    }

    /// Whether `sender` is a recent collector, and its current part has all signers of `sums`. So it
    /// cannot displace the sums of another part.
    pub fn admits_sums(&self, sender: ValidatorIndex, sums: &VoteSums) -> bool {
        self.find_summed_part(sender).is_some_and(|part| sums.are_signed_within(&part.members))
    }

    /// The leader and the other parts' collectors. They get this one's sums, and the certificates that it forms.
    pub fn list_other_collectors(&self) -> Recipients {
        let parts = self.plans.front().into_iter().flat_map(|plan| &plan.parts);
        let others = parts.filter(|part| !part.collectors.contains(&self.own_index));
        let collectors = others.flat_map(|part| part.collectors.iter().copied());
        Recipients::Listed(std::iter::once(self.leader).chain(collectors).collect())
    }

    /// The followers in this collector's part. `None` if this validator is no collector.
    pub fn list_audience(&self) -> Option<Recipients> {
        let part = self.plans.front()?.find_collected_part(self.own_index)?;
        let is_follower = |member: &_| ![self.own_index, self.leader].contains(member);
        let mut audience: Vec<_> = part.members.iterate_signers().filter(is_follower).collect();
        // Each member is then early in the order of one of its collectors.
        if part.collectors.first() != Some(&self.own_index) {
            audience.reverse();
        }
        Some(Recipients::Listed(audience))
    }

    /// Returns whether the rounds of the highest QC and of the current proposal are new.
    pub fn record_rounds(&mut self, certified: Round, proposed: Option<Round>) -> bool {
        let rounds = (certified, proposed.unwrap_or(self.relayed_rounds.1));
        std::mem::replace(&mut self.relayed_rounds, rounds) != rounds
    }

    /// The current part of `validator`, if a recent plan has made it a collector.
    fn find_summed_part(&self, validator: ValidatorIndex) -> Option<&Part> {
        self.plans.iter().find_map(|plan| plan.find_collected_part(validator))?;
        self.plans.front()?.find_part(validator)
    }

    fn list_own_collectors(&self, includes_leader: bool) -> Recipients {
        let part = self.plans.front().and_then(|plan| plan.find_part(self.own_index));
        let mut collectors = part.map_or(Vec::new(), |part| part.collectors.clone());
        let is_direct = includes_leader || self.own_index == self.leader;
        if is_direct || collectors.is_empty() {
            collectors.push(self.leader);
        }
        Recipients::Listed(collectors)
    }
}
