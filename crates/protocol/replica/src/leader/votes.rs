//! The leader's part in collecting votes (rules F5 and O6).

use silverbrook_consensus::ProposalMessage;
use silverbrook_types::{Height, Recipients, Round, SignerSet, Time, ValidatorIndex};

use super::LeaderState;
use super::collectors::{Candidate, VoteKind};
use crate::Message;
use crate::collection::VoteSums;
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
    pub fn route_proposal(&mut self, view: &View, message: &ProposalMessage) -> Recipients {
        let round = message.proposal.value.round;
        match round <= self.proposed_round {
            true => self.record_repeat(round),
            false => self.record_proposal(view.now, round),
        }
        match self.repeated_round == round || message.certificates.timeout.is_some() {
            true => Recipients::Peers,
            false => self.list_audience(),
        }
    }

    /// The blocks up to `round` are sent again.
    pub fn record_repeat(&mut self, round: Round) {
        (self.repeated_round, self.has_repeated) = (round, true);
    }

    pub(super) fn record_proposal(&mut self, now: Time, round: Round) {
        self.proposed_round = round;
        let is_overdue = std::mem::take(&mut self.has_repeated);
        self.collectors.record_certificate(now, VoteKind::Ordering, is_overdue);
    }

    /// Announces a new plan.
    pub fn review_collectors(&mut self, view: &View, outbox: &mut Outbox) {
        let describe_candidate = |index| Candidate {
            site: view.peers.get_site(index),
            thread_count: match index == self.own_index {
                true => view.context.prover_thread_count,
                false => view.peers.get_capacity_hint(index),
            }
            .min(MAX_CLAIMED_THREADS),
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

    /// Rule O6. The votes are not yet verified. Of rounds that overlap, only the first is timed.
    pub fn record_votes(&mut self, view: &View, voters: &[ValidatorIndex], round: Round) {
        voters.iter().for_each(|&voter| self.collectors.record_vote(view.now, voter));
        if !(view.consensus.get_round()..view.consensus.get_proposal_round()).contains(&round) {
            return;
        }
        let is_first = round > self.voted_round;
        self.voted_round = self.voted_round.max(round);
        if is_first && self.slow_voters.round() < view.consensus.get_round() {
            let quorum = view.consensus.get_certificates().quorum;
            // A slow voter ends several rounds at once, so the QC may be of a later one.
            let is_timed = quorum.statement.round >= self.slow_voters.round();
            let signers = if is_timed { quorum.signers } else { SignerSet::default() };
            self.slow_voters.start_round(round, &signers);
        }
        if round == self.slow_voters.round() {
            voters.iter().for_each(|&voter| self.slow_voters.record_vote(view.now, voter));
        }
    }

    pub fn record_finality_vote(&mut self, now: Time, voter: ValidatorIndex) {
        self.collectors.record_vote(now, voter);
    }

    pub fn record_sums(&mut self, view: &View, collector: ValidatorIndex, sums: &VoteSums) {
        self.collectors.record_sums(view.now, collector);
        for sum in &sums.ordering {
            self.record_votes(
                view,
                &Vec::from_iter(sum.signers.iterate_signers()),
                sum.statement.round,
            );
        }
    }

    pub fn record_certificate(&mut self, view: &View, height: Height, is_overdue: bool) {
        tracing::debug!(%height, "certified a height");
        // Faulty collectors can show some certificates and withhold those of lower heights.
        let contiguous_height = view.certificates.get_contiguous_height();
        self.policy.record_finality(view.now, contiguous_height, view.settings);
        self.collectors.record_certified_height(view.now);
        self.collectors.record_certificate(view.now, VoteKind::Finality, is_overdue);
    }
}
