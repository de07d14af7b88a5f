//! Ordering votes. A round has at most one quorum certificate, so any collector will do.

use silverbrook_types::{
    Aggregation, AnyVoteSet, BlockStatement, QuorumCertificate, Round, ValidatorIndex, Vote,
    VoteCollector, VoteSum,
};

use crate::Consensus;
use crate::safety::SafetyRules;

/// Votes may overtake the certificates of this many rounds, and those of two pipelines.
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

    /// The votes of the rounds whose certificates are needed, lowest first.
    pub fn iterate_votes(&mut self) -> impl Iterator<Item = &mut VoteCollector<BlockStatement>> {
        self.remove_unneeded_votes();
        self.votes.values_mut()
    }

    pub(crate) fn collect_vote(&mut self, voter: ValidatorIndex, vote: Vote<BlockStatement>) {
        let committee = self.committee.clone();
        let votes = self.find_votes(vote.statement.round);
        let set = votes.and_then(|votes| votes.add_vote(&committee, voter, vote));
        self.request_aggregation(set.map(AnyVoteSet::Ordering));
    }

    pub(crate) fn handle_vote_aggregation(
        &mut self,
        aggregation: Aggregation<BlockStatement>,
    ) -> Option<QuorumCertificate> {
        let round = aggregation.statement.round;
        let collected =
            self.votes.get_mut(&round)?.handle_aggregation(&self.committee, aggregation);
        let certificate = self.take_certificate(collected, AnyVoteSet::Ordering)?;
        let new = self.safety.needs_certificate(round).then(|| (*certificate).clone());
        self.observe_quorum(certificate);
        new
    }

    fn find_votes(&mut self, round: Round) -> Option<&mut VoteCollector<BlockStatement>> {
        self.remove_unneeded_votes();
        needs_votes(&self.safety, round).then(|| self.votes.entry(round).or_default())
    }

    fn remove_unneeded_votes(&mut self) {
        self.votes.retain(|&round, _| needs_votes(&self.safety, round));
    }
}

fn needs_votes(safety: &SafetyRules, round: Round) -> bool {
    round > safety.get_timeout_round()
        && round <= safety.get_round() + MAX_ROUND_LEAD + 2 * safety.pipeline_depth()
        && safety.needs_certificate(round)
}
