//! Routes votes, their sums and certificates between voters, collectors and the leader (rule F5).

use silverbrook_consensus::{Certificates, ConsensusMessage};
use silverbrook_types::{
    AnyAggregation, AnyVoteSet, Collected, FinalityCertificate, Recipients, Time, ValidatorIndex,
    Verified,
};

use super::Replica;
use crate::Message;
use crate::collection::{PartialVoteSets, VoteSums};
use crate::job::Task;
use crate::leader::LARGE_COMMITTEE_SIZE;

impl Replica {
    /// Consensus addresses a vote to the leader, and a leader's proposal or QC to all peers.
    pub(super) fn route_consensus_message(
        &mut self,
        now: Time,
        to: Recipients,
        message: &ConsensusMessage,
    ) -> Recipients {
        match (message, &to, &mut self.leader) {
            (ConsensusMessage::Vote(vote), ..) => {
                self.vote_router.route_ordering_vote(vote.statement.round)
            }
            (ConsensusMessage::Proposal(message), Recipients::Peers, Some(leader)) => {
                leader.route_proposal(&self.shared.at(now), message)
            }
            (ConsensusMessage::PipelinedBlocks { blocks, .. }, _, Some(leader)) => {
                blocks.last().inspect(|block| leader.record_repeat(block.round));
                to
            }
            (ConsensusMessage::Sync(_), Recipients::Peers, Some(leader)) => leader.list_audience(),
            _ => to,
        }
    }

    /// Notes who has sent `message`, before consensus handles it.
    pub(super) fn observe_consensus_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: &ConsensusMessage,
    ) {
        let view = self.shared.at(now);
        match (message, &mut self.leader) {
            (ConsensusMessage::Vote(vote), Some(leader)) => {
                leader.record_votes(&view, &[from], vote.statement.round)
            }
            (ConsensusMessage::Proposal(message), None)
                if from == view.get_leader() && view.consensus.get_signed_block().is_none() =>
            {
                self.vote_router.record_direct_proposal(message.proposal.value.round)
            }
            (ConsensusMessage::PipelinedBlocks { blocks, .. }, None)
                if from == view.get_leader() =>
            {
                blocks.last().inspect(|block| self.vote_router.record_direct_proposal(block.round));
            }
            _ => {}
        }
    }

    /// Returns whether one of `sums` is new.
    pub(super) fn handle_sums(&mut self, now: Time, from: ValidatorIndex, sums: VoteSums) -> bool {
        if !self.vote_router.admits_sums(from, &sums) {
            return false;
        }
        if let Some(leader) = &mut self.leader {
            leader.record_sums(&self.shared.at(now), from, &sums);
        }
        let mut is_new = false;
        for sum in sums.ordering {
            is_new |= self.shared.consensus.collect_sum(from, sum);
        }
        for sum in sums.finality {
            let Some(set) = self.shared.certificates.add_sum(from, sum) else { continue };
            is_new = true;
            set.into_iter()
                .for_each(|set| self.outbox.start_job(Task::Votes(AnyVoteSet::Finality(set))));
        }
        is_new
    }

    /// A collector relays each new QC and signed proposal, and sums the new votes of its part.
    pub(super) fn collect_part(&mut self, now: Time) {
        for certificates in self.shared.consensus.take_overtaken_certificates() {
            let audience = self.leader.as_ref().map(|leader| leader.list_audience());
            if let Some(audience) = audience.or_else(|| self.vote_router.list_audience()) {
                self.outbox
                    .send(audience, Message::Consensus(ConsensusMessage::Sync(certificates)));
            }
        }
        let consensus = &self.shared.consensus;
        let proposed_round = consensus.get_signed_block().map(|block| block.round);
        if self.vote_router.record_rounds(consensus.get_certified().round, proposed_round) {
            // Neither comes about without the leader, whose own messages reach few validators.
            self.monitor.record_leader_message(now);
            if let Some(audience) = self.vote_router.list_audience() {
                let message = match consensus.create_relayed_proposal() {
                    Some(message) => ConsensusMessage::Proposal(message),
                    None => ConsensusMessage::Sync(consensus.get_certificates()),
                };
                self.outbox.send(audience, Message::Consensus(message));
            }
        }
        let Some(members) = self.vote_router.find_summed_members() else { return };
        match self.sum_timer.get_delay_ms(now) {
            Some(0) => {
                if let Some(sets) = PartialVoteSets::take_new(&mut self.shared, members) {
                    self.sum_timer.record_start(now, self.config.tuning.pacing.sum_interval_ms);
                    self.outbox.start_job(Task::Sums(sets));
                }
            }
            Some(delay_ms) => self.wake_after(now, delay_ms),
            None => {}
        }
    }

    pub(super) fn send_sums(&mut self, now: Time, sums: VoteSums, invalid: &[ValidatorIndex]) {
        self.sum_timer.record_end();
        self.exclude_voters(now, invalid);
        if !sums.is_empty() {
            self.outbox.send(self.vote_router.list_other_collectors(), Message::VoteSums(sums));
        }
    }

    pub(super) fn handle_aggregation(&mut self, now: Time, aggregation: AnyAggregation) {
        self.exclude_voters(now, aggregation.invalid_voters());
        let AnyAggregation::Finality(aggregation) = aggregation else {
            if let Some(quorum) = self.shared.consensus.handle_aggregation(aggregation) {
                let certificates = self.shared.consensus.get_certificates();
                let sync = ConsensusMessage::Sync(Certificates { quorum, ..certificates });
                self.share_own_certificate(Message::Consensus(sync));
            }
            return;
        };
        match self.shared.certificates.handle_aggregation(*aggregation) {
            Collected::Certified(certificate) => {
                let certificate = certificate.into_inner();
                self.share_own_certificate(Message::FinalityCertificate(certificate.clone()));
                self.pass_on_certificate(now, self.shared.context.index, certificate)
            }
            Collected::Retry(set) => self.outbox.start_job(Task::Votes(AnyVoteSet::Finality(set))),
            Collected::Pending => {}
        }
    }

    pub(super) fn handle_certificate(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        certificate: Verified<FinalityCertificate>,
    ) {
        if self.shared.certificates.is_new(&certificate) {
            self.shared.certificates.insert_certificate(certificate.clone());
            self.pass_on_certificate(now, from, certificate.into_inner());
        }
    }

    /// The last vote of a certificate is in no sum, and the other collectors may need it.
    fn share_own_certificate(&mut self, message: Message) {
        if self.vote_router.find_summed_members().is_some() {
            self.outbox.send(self.vote_router.list_other_collectors(), message);
        }
    }

    /// `source` was the first to supply `certificate`.
    fn pass_on_certificate(
        &mut self,
        now: Time,
        source: ValidatorIndex,
        certificate: FinalityCertificate,
    ) {
        let context = &self.shared.context;
        let (is_own, is_large) =
            (source == context.index, context.committee.size() >= LARGE_COMMITTEE_SIZE);
        let audience = match &mut self.leader {
            Some(leader) => {
                let height = certificate.statement.height;
                let is_overdue = self.vote_router.is_overdue(height);
                leader.record_certificate(&self.shared.at(now), height, is_overdue);
                match is_own && is_overdue {
                    // Repeated votes were needed, so some collectors may pass nothing on.
                    true => Some(Recipients::Peers),
                    false => (is_own || leader.has_collectors()).then(|| leader.list_audience()),
                }
            }
            // Votes may still arrive after the end of a term.
            None => self.vote_router.list_audience().or(is_own.then_some(Recipients::Peers)),
        };
        if let Some(audience) = audience {
            self.outbox.send(audience, Message::FinalityCertificate(certificate));
        }
        if self.vote_router.record_certificate(source) && is_large && self.leader.is_none() {
            self.outbox.send(self.shared.get_leader(), Message::Unserved);
        }
    }

    /// Rule B5. `voters` have sent an invalid vote or sum.
    fn exclude_voters(&mut self, now: Time, voters: &[ValidatorIndex]) {
        for &peer in voters {
            tracing::warn!(%peer, "ignoring the votes of a validator after an invalid one");
            self.budgets.ignore_votes(now, peer);
        }
        if !voters.is_empty() {
            self.shared.consensus.iterate_votes().for_each(|votes| votes.exclude_voters(voters));
            self.shared.certificates.iterate_votes().for_each(|votes| votes.exclude_voters(voters));
        }
    }
}
