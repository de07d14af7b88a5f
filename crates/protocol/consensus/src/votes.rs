//! Ordering votes. A round has at most one quorum certificate, so any collector will do.

use silverbrook_types::{
    Aggregation, AnyVoteSet, BlockStatement, Round, ValidatorIndex, Vote, VoteCollector, VoteSum,
};

use crate::Consensus;

/// Votes may overtake the certificates of this many rounds.
const MAX_ROUND_LEAD: u64 = 2;

impl Consensus {
    /// Returns whether `sum` is new. See [`VoteCollector::add_sum`].
    pub fn collect_sum(&mut self, sender: ValidatorIndex, sum: VoteSum<BlockStatement>) -> bool {
        let committee = self.committee.clone();
        let votes = self.find_votes(sum.statement.round);
        let Some(votes) = votes.filter(|votes| votes.is_new_sum(sender, &sum)) else {
            return false;
        };
        let set = votes.add_sum(&committee, sender, sum);
        self.request_aggregation(set.map(AnyVoteSet::Ordering));
        true
    }

    /// The votes of the rounds that have not ended, lowest first.
    pub fn iterate_votes(&mut self) -> impl Iterator<Item = &mut VoteCollector<BlockStatement>> {
        self.votes.range_mut(self.safety.get_round()..).map(|(_, votes)| votes)
    }

    pub(crate) fn collect_vote(&mut self, voter: ValidatorIndex, vote: Vote<BlockStatement>) {
        let committee = self.committee.clone();
        let votes = self.find_votes(vote.statement.round);
        let set = votes.and_then(|votes| votes.add_vote(&committee, voter, vote));
        self.request_aggregation(set.map(AnyVoteSet::Ordering));
    }

    pub(crate) fn handle_vote_aggregation(&mut self, aggregation: Aggregation<BlockStatement>) {
        if let Some(votes) = self.votes.get_mut(&aggregation.statement.round)
            && let collected = votes.handle_aggregation(&self.committee, aggregation)
            && let Some(certificate) = self.take_certificate(collected, AnyVoteSet::Ordering)
        {
            self.observe_quorum(certificate);
        }
    }

    fn find_votes(&mut self, round: Round) -> Option<&mut VoteCollector<BlockStatement>> {
        let rounds = self.get_round()..=self.get_round() + MAX_ROUND_LEAD;
        self.votes.retain(|round, _| rounds.contains(round));
        rounds.contains(&round).then(|| self.votes.entry(round).or_default())
    }
}
