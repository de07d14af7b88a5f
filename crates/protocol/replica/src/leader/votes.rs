//! The leader's part in collecting votes (rules F5 and O6).

use silverbrook_consensus::ProposalMessage;
use silverbrook_types::{
    AnyAggregation, Height, Recipients, Round, SignerSet, Time, ValidatorIndex,
};

use super::LeaderState;
use super::collectors::Candidate;
use crate::Message;
use crate::collection::{VoteRouter, VoteSums};
use crate::outbox::Outbox;
use crate::settings::MAX_CLAIMED_THREADS;
use crate::view::View;

impl LeaderState {
    pub fn has_collectors(&self) -> bool {
        !self.collectors.plan().parts.is_empty()
    }

    /// The recipients of this leader's certificates.
    pub fn list_audience(&self) -> Recipients {
        Recipients::Listed(self.collectors.list_audience())
    }

    /// Collectors relay only a proposal that follows a QC, and only once.
    pub fn route_proposal(&mut self, message: &ProposalMessage) -> Recipients {
        let round = message.proposal.value.round;
        if std::mem::replace(&mut self.proposed_round, round) == round {
            self.repeated_round = round;
        }
        match self.repeated_round == round || message.certificates.timeout.is_some() {
            true => Recipients::Peers,
            false => self.list_audience(),
        }
    }

    /// Announces a new plan.
    pub fn review_collectors(&mut self, view: &View, outbox: &mut Outbox) {
        let describe_candidate = |index| Candidate {
            site: view.peers.get_site(index),
            thread_count: view.peers.get_capacity_hint(index).min(MAX_CLAIMED_THREADS),
            is_usable: view.peers.is_usable(index),
            is_slow: self.slow_voters.contains(index) || !view.peers.is_prompt(index),
        };
        if self.is_committee_large
            && self.collectors.review_plan(view.now, describe_candidate, &mut self.rng)
        {
            // A collector learns its role before its first votes arrive.
            let plan = self.collectors.plan();
            let collectors: Vec<_> = plan.iterate_collectors().collect();
            tracing::debug!(?collectors, "named collectors");
            let validators = view.context.committee.validators();
            let voters = validators.filter(|&index| plan.find_collected_part(index).is_none());
            self.announce_collectors(collectors.into_iter().chain(voters).collect(), outbox);
        }
    }

    pub fn announce_collectors(&self, to: Vec<ValidatorIndex>, outbox: &mut Outbox) {
        if self.is_committee_large {
            let message = Message::Collectors(self.collectors.plan().clone());
            outbox.send(Recipients::Listed(to), message);
        }
    }

    /// `voter` may have missed the plan.
    pub fn handle_unserved(&mut self, now: Time, voter: ValidatorIndex, outbox: &mut Outbox) {
        self.collectors.record_unserved(now, voter);
        self.announce_collectors(vec![voter], outbox);
    }

    /// Rule O6. The votes are not yet verified.
    pub fn record_votes(&mut self, view: &View, voters: &[ValidatorIndex], round: Round) {
        voters.iter().for_each(|&voter| self.collectors.record_vote(voter));
        if round != view.consensus.get_round() {
            return;
        }
        if round != self.slow_voters.round() {
            let quorum = view.consensus.get_certificates().quorum;
            let is_timed = quorum.statement.round == self.slow_voters.round();
            let signers = if is_timed { quorum.signers } else { SignerSet::default() };
            self.slow_voters.start_round(round, &signers);
        }
        voters.iter().for_each(|&voter| self.slow_voters.record_vote(view.now, voter));
    }

    pub fn record_sums(&mut self, view: &View, collector: ValidatorIndex, sums: &VoteSums) {
        let ordering = sums.ordering.iter().map(|sum| &sum.signers);
        for signers in ordering.chain(sums.finality.iter().map(|sum| &sum.signers)) {
            self.collectors.record_sum(view.now, collector, signers);
        }
        for sum in &sums.ordering {
            self.record_votes(
                view,
                &Vec::from_iter(sum.signers.iterate_signers()),
                sum.statement.round,
            );
        }
    }

    /// A certificate that is not overdue shows no omission: a faulty voter may vote only to the leader.
    pub fn record_aggregation(
        &mut self,
        now: Time,
        aggregation: &AnyAggregation,
        router: &VoteRouter,
    ) {
        let voters = match aggregation {
            AnyAggregation::Ordering(it) if it.statement.round == self.repeated_round => {
                &it.single_voters
            }
            AnyAggregation::Finality(it) if router.is_overdue(it.statement.height) => {
                &it.single_voters
            }
            _ => return,
        };
        if aggregation.invalid_voters().is_empty() {
            self.collectors.record_single_votes(now, voters);
        }
    }

    /// A collector sends the leader only the certificates that it has formed.
    pub fn record_certificate_sender(&mut self, sender: ValidatorIndex) {
        self.collectors.record_formed_certificate(sender);
    }

    pub fn record_certificate(&mut self, view: &View, height: Height) {
        tracing::debug!(%height, "certified a height");
        self.policy.record_finality(view.now, height, view.settings);
        self.collectors.record_certified_height(view.now);
    }
}
